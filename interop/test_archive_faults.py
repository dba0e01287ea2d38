"""An archive under faults of its files and of the nodes: what `curlew backup` reports can be restored."""

import json
import shutil
import signal
import subprocess
import tarfile
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager
from pathlib import Path

import pytest

from cluster import BINARY, DIRECTORY, TIMEOUT_S, Cluster, create_session, run_cluster, run_nodes, wait_until
from known_issues import check_known_issue, mark_known_issue
from test_archive import (
    Ledger,
    assert_export_fails,
    create_cluster,
    export_items,
    list_timelines,
    parse_items,
    parse_lines,
    read_tasks,
    run_offline,
    wait_for_archive,
)

FIXTURE_PATH = DIRECTORY / "archive-0.4.0.tar.gz"


class Follower:
    """A `curlew backup --follow` whose standard error is in a file."""

    def __init__(self, process: subprocess.Popen[bytes], log_path: Path) -> None:
        self.process, self.log_path = process, log_path

    def wait_for_text(self, text: str, count: int = 1) -> None:
        wait_until(lambda: self.log_path.read_text().count(text) >= count, f"the backup has printed {text!r}")

    def stop_process(self) -> int:
        self.process.terminate()
        return self.process.wait(TIMEOUT_S)


@contextmanager
def run_follower(cluster: Cluster, directory: Path, url: str | None = None) -> Iterator[Follower]:
    flags = [f"--url={url or ','.join(cluster.urls)}", f"--secret-file={cluster.secret_file}"]
    log_path = directory.with_suffix(".log")
    with log_path.open("w") as log:
        process = subprocess.Popen([BINARY, "backup", directory, "--follow", *flags], stderr=log)
    try:
        yield Follower(process, log_path)
    finally:
        process.kill()
        process.wait()
        print(log_path.read_text())


@contextmanager
def run_ledger(directory: Path, node_count: int, *node_flags: str) -> Iterator[Ledger]:
    cluster = create_cluster(directory / "source", node_count, "--log-retention=256KiB", *node_flags)
    with run_cluster(cluster, "archive_app") as cluster:
        yield Ledger(cluster)


def corrupt_file(path: Path) -> None:
    path.write_bytes(b"decayed")


def make_unreadable(path: Path) -> None:
    """A link to itself fails with ELOOP, even for root."""
    path.unlink()
    path.symlink_to(path)


def find_file(directory: Path, pattern: str) -> Path:
    return max(path for path in directory.glob(pattern) if "#" not in path.name)


def restart_node(cluster: Cluster, index: int) -> None:
    cluster.stop_node(index, signal.SIGKILL)
    cluster.start_node(index)
    wait_until(lambda: cluster.is_ready(index), f"n{index} is ready")


def write_past_retention(ledger: Ledger) -> None:
    """Returns once no node needs its first segment, so that only a hold keeps it."""

    def is_compacted() -> bool:
        ledger.write_filler(1)
        return not any(ledger.cluster.directory.glob("n*/wal-000000000000000[1-4]"))

    wait_until(is_compacted, "every node has compacted its first segments")


@pytest.mark.parametrize("pattern", ["timelines/*/bases/*", "ranges/*", "timelines/*/log/*"])
@pytest.mark.parametrize("damage_file", [corrupt_file, Path.unlink])
def test_a_stop_succeeds_only_if_the_last_record_can_be_restored(
    tmp_path: Path, pattern: str, damage_file: Callable[[Path], None]
) -> None:
    directory = tmp_path / "archive"
    with run_ledger(tmp_path, 1) as ledger, run_follower(ledger.cluster, directory) as follower:
        follower.wait_for_text("has a new base")
        seq = ledger.put_item()
        wait_for_archive(str(directory), seq)
        damage_file(find_file(directory, pattern))
        # On a slow machine, a scrub may have added a base already.
        if follower.stop_process() == 0:
            assert export_items(str(directory)) == ledger.compute_items(seq)
        else:
            follower.wait_for_text("cannot be restored")


def test_a_timeline_without_a_base_fails_the_stop_the_alert_and_a_plain_restore(tmp_path: Path) -> None:
    directory, target = tmp_path / "archive", str(tmp_path / "archive")
    with run_ledger(tmp_path, 1) as ledger:
        cluster, seq = ledger.cluster, ledger.put_item()
        cluster.run_command("backup", target, "--retain=1d")
        cluster.stop_node(0, signal.SIGKILL)
        shutil.rmtree(cluster.directory / "n0")
        cluster.start_node(0)
        cluster.run_command("restore", target)
        # No range file can be stored while a file has the name of their directory.
        (directory / "ranges").rename(tmp_path / "ranges")
        (directory / "ranges").touch()
        with run_follower(cluster, directory) as follower:
            follower.wait_for_text("cannot add a base")
            assert follower.stop_process() == 1
        (directory / "ranges").unlink()
        (tmp_path / "ranges").rename(directory / "ranges")
    assert list_timelines(target)[1]["end"]["time"].startswith("1970")
    assert_export_fails(target, "choose an earlier timeline with --timeline")
    assert export_items(target, "--timeline=1") == ledger.compute_items(seq)


@pytest.mark.parametrize(
    ("pattern", "damage_file"), [("timelines/*/bases/*", Path.unlink), ("ranges/*", make_unreadable)]
)
def test_a_deleted_or_unreadable_file_gets_a_warning_and_a_new_base(
    tmp_path: Path, pattern: str, damage_file: Callable[[Path], None]
) -> None:
    directory = tmp_path / "archive"
    with run_ledger(tmp_path, 1) as ledger:
        seq = ledger.put_item()
        with run_follower(ledger.cluster, directory) as follower:
            follower.wait_for_text("has a new base")
            path = find_file(directory, pattern)
            damage_file(path)
            follower.wait_for_text(f"warning: the file {path} is")
            follower.wait_for_text("has a new base", 2)
            assert follower.stop_process() == 0
    assert export_items(str(directory)) == ledger.compute_items(seq)


def test_the_listed_end_is_old_until_a_damaged_base_is_replaced(tmp_path: Path) -> None:
    directory, target = tmp_path / "archive", str(tmp_path / "archive")
    with run_ledger(tmp_path, 1) as ledger, run_follower(ledger.cluster, directory) as follower:
        follower.wait_for_text("has a new base")
        (directory / "ranges").rename(tmp_path / "ranges")
        (directory / "ranges").touch()
        follower.wait_for_text("cannot add a base")
        assert list_timelines(target)[0]["end"] == {"seq": 0, "time": "1970-01-01T00:00:00.000Z"}
        (directory / "ranges").unlink()
        wait_for_archive(target, ledger.put_item())


@pytest.mark.parametrize("damage_file", [corrupt_file, Path.unlink])
def test_a_log_file_before_the_newest_base_is_copied_from_the_nodes_again(
    tmp_path: Path, damage_file: Callable[[Path], None]
) -> None:
    directory, target = tmp_path / "archive", str(tmp_path / "archive")
    with run_ledger(tmp_path, 1) as ledger:
        ledger.cluster.run_command("backup", target, "--retain=1d")
        seqs = [ledger.put_item() for _ in range(3)]
        ledger.cluster.run_command("backup", target)
        path = find_file(directory, "timelines/*/log/*")
        damage_file(path)
        shutil.rmtree(path.parent.with_name("parity"))
        assert_export_fails(target, "is damaged", f"--until={seqs[1]}")
        with run_follower(ledger.cluster, directory) as follower:
            follower.wait_for_text(path.name[:20])
            follower.wait_for_text("copied from the cluster again")
    assert export_items(target, f"--until={seqs[1]}") == ledger.compute_items(seqs[1])


def lose_old_log_file(ledger: Ledger, directory: Path) -> int:
    """Corrupts a log file whose records the node no longer has, and returns the first of them."""
    ledger.cluster.run_command("backup", directory, "--retain=1d")
    seq = ledger.put_item()
    ledger.put_item()
    ledger.cluster.run_command("backup", directory)
    write_past_retention(ledger)
    wait_until(lambda: ledger.cluster.try_command("log", f"--from={seq}").returncode != 0, "the record is removed")
    corrupt_file(find_file(directory, "timelines/*/log/*"))
    return seq


def test_a_damaged_log_file_that_no_node_has_is_named(tmp_path: Path) -> None:
    directory = tmp_path / "archive"
    with run_ledger(tmp_path, 1) as ledger:
        lose_old_log_file(ledger, directory)
        path = find_file(directory, "timelines/*/log/*")
        corrupt_file(find_file(directory, "timelines/*/parity/*"))
        with run_follower(ledger.cluster, directory) as follower:
            follower.wait_for_text(f"{path} is damaged")
            follower.wait_for_text("to the next base cannot be restored")


@pytest.mark.parametrize("is_deleted", [False, True])
def test_the_points_of_a_damaged_log_file_that_no_node_has_are_restored(tmp_path: Path, is_deleted: bool) -> None:
    directory = tmp_path / "archive"
    with run_ledger(tmp_path, 1) as ledger:
        seq = lose_old_log_file(ledger, directory)
        if is_deleted:
            find_file(directory, "timelines/*/log/*").unlink()
        assert export_items(str(directory), f"--until={seq}") == ledger.compute_items(seq)
        with run_follower(ledger.cluster, directory) as follower:
            follower.wait_for_text("it was rebuilt from its parity")
    shutil.rmtree(min(directory.glob("timelines/*/parity")))
    assert export_items(str(directory), f"--until={seq}") == ledger.compute_items(seq)


def test_a_sealed_node_keeps_its_log_past_the_retention_time(tmp_path: Path) -> None:
    with run_ledger(tmp_path, 3) as ledger:
        cluster = ledger.cluster
        cluster.stop_node(2, signal.SIGKILL)
        lost_seq = ledger.put_item()
        # A checkpoint then covers the record.
        cluster.run_command("backup", tmp_path / "backup")
        for index in (0, 1):
            cluster.stop_node(index, signal.SIGKILL)
        cluster.node_flags.append("--log-retention-time=2s")
        cluster.start_node(2)
        recover_arguments = ("recover", "--accept-data-loss", "--lost=n0,n1")
        wait_until(lambda: cluster.try_command(*recover_arguments).returncode == 0, "n2 is recovered")
        wait_until(lambda: cluster.is_ready(2), "n2 is ready")

        def wait_for_expiry() -> None:
            seq = Ledger(cluster).put_item()
            wait_until(lambda: "log_compacted" in cluster.try_command("log", f"--from={seq}").stderr, "n2 expires it")

        wait_for_expiry()
        cluster.start_node(0)
        wait_for_expiry()
        assert create_session().get(f"{cluster.urls[0]}/v1/status").json()["role"] == "sealed"
        wait_for_expiry()
    records = parse_lines(run_offline("log", f"--data-dir={cluster.directory}/n0").stdout)
    assert lost_seq in [record["seq"] for record in records]


def test_a_hold_survives_a_restart_of_the_node(tmp_path: Path) -> None:
    directory, target = tmp_path / "archive", str(tmp_path / "archive")
    with run_ledger(tmp_path, 1) as ledger:
        with run_follower(ledger.cluster, directory) as follower:
            follower.wait_for_text("has a new base")
        seq = ledger.put_item()
        restart_node(ledger.cluster, 0)
        write_past_retention(ledger)
        restart_node(ledger.cluster, 0)
        ledger.cluster.run_command("backup", target)
    assert len(list_timelines(target)) == 1
    assert export_items(target, f"--until={seq}") == ledger.compute_items(seq)


def replace_disks(cluster: Cluster, indexes: Sequence[int]) -> None:
    """Has each of the nodes `indexes` fetch a checkpoint, one after the other."""
    for index in indexes:
        cluster.stop_node(index, signal.SIGKILL)
        shutil.rmtree(cluster.directory / f"n{index}")
        cluster.start_node(index)
        wait_until(lambda: all(map(cluster.is_ready, indexes)), "the replaced nodes are ready")
        assert "\ncurlew_checkpoint_installs_total 1\n" in create_session().get(f"{cluster.urls[index]}/metrics").text


def stop_only_holder(ledger: Ledger, directory: Path) -> int:
    """Returns a record that the archive lacks, and that only the stopped n2 has."""
    cluster = ledger.cluster
    with run_follower(cluster, directory) as follower:
        follower.wait_for_text("has a new base")
    seq = ledger.put_item()
    write_past_retention(ledger)
    replace_disks(cluster, [index for index in range(len(cluster.urls)) if index != 2])
    cluster.stop_node(2, signal.SIGKILL)
    return seq


def test_a_node_gets_the_records_from_a_member_and_waits_for_one_that_is_down(tmp_path: Path) -> None:
    directory, target = tmp_path / "archive", str(tmp_path / "archive")
    with run_ledger(tmp_path, 3) as ledger:
        seq, last_seq = stop_only_holder(ledger, directory), ledger.put_item()
        with run_follower(ledger.cluster, directory, ledger.cluster.urls[0]) as follower:
            follower.wait_for_text("n2 has not said whether it has record")
            ledger.cluster.start_node(2)
            wait_for_archive(target, last_seq)
    assert export_items(target, f"--until={seq}") == ledger.compute_items(seq)


@pytest.mark.parametrize("should_follow", [True, False])
def test_a_member_that_returns_after_the_next_timeline_has_begun_fills_the_gap(
    tmp_path: Path, should_follow: bool
) -> None:
    directory, target = tmp_path / "archive", str(tmp_path / "archive")
    with run_ledger(tmp_path, 3) as ledger:
        seq = stop_only_holder(ledger, directory)
        with run_follower(ledger.cluster, directory, ledger.cluster.urls[0]) as follower:
            follower.wait_for_text("n2 has not said whether it has record")
            follower.wait_for_text("timeline 1 ends")
            follower.wait_for_text("timeline 2 has a new base")
            if should_follow:
                ledger.cluster.start_node(2)
                follower.wait_for_text("timeline 1 now reaches")
        if not should_follow:
            ledger.cluster.start_node(2)
            wait_until(lambda: ledger.cluster.is_ready(2), "n2 is ready")
            ledger.cluster.run_command("backup", directory)
    for point in (seq, list_timelines(target)[1]["bases"][0]["seq"]):
        assert export_items(target, f"--until={point}") == ledger.compute_items(point)


def create_gap(ledger: Ledger, directory: Path) -> int:
    """Returns a record between timelines 1 and 2 that only the stopped n2 has."""
    seq = stop_only_holder(ledger, directory)
    with run_follower(ledger.cluster, directory, ledger.cluster.urls[0]) as follower:
        follower.wait_for_text("n2 has not said whether it has record")
        follower.wait_for_text("timeline 1 ends")
        follower.wait_for_text("timeline 2 has a new base")
    return seq


def test_a_gap_is_filled_after_a_recovery_has_ended_the_next_timeline(tmp_path: Path) -> None:
    directory, target = tmp_path / "archive", str(tmp_path / "archive")
    with run_ledger(tmp_path, 3) as ledger:
        cluster, seq = ledger.cluster, create_gap(ledger, directory)
        cluster.start_node(2)
        wait_until(lambda: cluster.is_ready(2), "n2 is ready")
        for index in (0, 1):
            cluster.stop_node(index, signal.SIGKILL)
        flags = [f"--url={cluster.urls[2]}", f"--secret-file={cluster.secret_file}"]
        arguments = ("recover", "--accept-data-loss", "--lost=n0,n1", *flags)
        wait_until(lambda: run_offline(*arguments).returncode == 0, "n2 is recovered")
        wait_until(lambda: cluster.is_ready(2), "n2 is ready")
        assert run_offline("backup", target, *flags).returncode == 0
    assert len(list_timelines(target)) == 3
    assert export_items(target, f"--until={seq}") == ledger.compute_items(seq)


@mark_known_issue
def test_a_member_that_returns_after_a_second_gap_fills_the_first(tmp_path: Path) -> None:
    directory, target = tmp_path / "archive", str(tmp_path / "archive")
    with run_ledger(tmp_path, 5) as ledger:
        cluster, seq = ledger.cluster, create_gap(ledger, directory)
        ledger.put_item()
        segments = list(cluster.directory.glob("n[0134]/wal-0*"))

        def is_compacted() -> bool:
            ledger.write_filler(1)
            return not any(path.exists() for path in segments)

        wait_until(is_compacted, "the running nodes have compacted the record after timeline 2")
        replace_disks(cluster, [0, 1, 3, 4])
        cluster.start_node(2)
        wait_until(lambda: cluster.is_ready(2), "n2 is ready")
        cluster.run_command("backup", target)
    timelines = list_timelines(target)
    assert len(timelines) == 3
    check_known_issue(timelines[0]["end"]["seq"] >= seq, "a member that fetches a checkpoint discards its held log")
    assert export_items(target, f"--until={seq}") == ledger.compute_items(seq)


def test_a_backup_of_an_older_cluster_version_gets_no_batches(tmp_path: Path) -> None:
    with run_ledger(tmp_path, 1) as ledger:
        url, session = f"{ledger.cluster.urls[0]}/v1/admin", create_session()
        cursor = session.post(url, json={"archive": {"getHead": {}}}, headers=ledger.headers).json()["cursor"]
        # Release 0.4.0 names no version.
        for fields, expected_status in (({}, 409), ({"maxVersion": 1}, 200)):
            body = {"archive": {"readBatches": {"after": cursor, **fields}}}
            response = session.post(url, json=body, headers=ledger.headers)
            assert response.status_code == expected_status
            assert "run the newer release" in response.text


def test_an_archive_of_release_0_4_0_is_restored_and_continued(tmp_path: Path) -> None:
    """The fixture has two timelines and three bases, and `points.json` has the items after each of its mutations."""
    with tarfile.open(FIXTURE_PATH) as fixture:
        fixture.extractall(tmp_path, filter="data")
    target, points = str(tmp_path / "archive"), json.loads((tmp_path / "points.json").read_text())

    def check_points() -> dict[int, str]:
        for point in points:
            items = export_items(target, f"--timeline={point['timeline']}", f"--until={point['seq']}")
            assert items == dict(point["items"])
        return items

    expected_items = check_points()
    with run_nodes(create_cluster(tmp_path / "restored", 1)) as cluster:
        # The tasks have become due since the fixture was written.
        cluster.run_command("restore", target, "--pause-tasks")
        assert parse_items(cluster.run_command("export", "items")) == read_tasks(cluster) == expected_items
        with run_follower(cluster, tmp_path / "archive") as follower:
            follower.wait_for_text("timeline 3 has a new base")
            Ledger(cluster).call_mutation("putItem", id=-1, text="new")
            assert follower.stop_process() == 0
            assert "warning: the file" not in follower.log_path.read_text()
    assert export_items(target) == {**expected_items, -1: "new"}
    check_points()
