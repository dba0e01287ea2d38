"""Which cluster and which epoch an archive follows, after recoveries and restores."""

import shutil
import signal
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

import pytest

from cluster import TIMEOUT_S, Cluster, choose_loopback_host, create_session, run_nodes, wait_until
from known_issues import check_known_issue, mark_known_issue
from test_archive import Ledger, create_cluster, export_items, list_timelines, parse_items, run_offline
from test_archive_faults import restart_node, run_follower, run_ledger


def recover_first_node(cluster: Cluster) -> None:
    flags = [f"--url={cluster.urls[0]}", f"--secret-file={cluster.secret_file}"]
    arguments = ("recover", "--accept-data-loss", "--lost=n1,n2", *flags)
    wait_until(lambda: run_offline(*arguments).returncode == 0, "n0 is recovered")
    wait_until(lambda: cluster.is_ready(0), "n0 is ready")


def isolate_first_node(cluster: Cluster) -> None:
    """Restarts n0 with its peer addresses on another host, so that only clients reach it."""
    cluster.stop_node(0, signal.SIGKILL)
    host, cluster.host = cluster.host, choose_loopback_host()
    cluster.start_node(0)
    cluster.host = host


def export_live_items(cluster: Cluster) -> dict[int, str]:
    return parse_items(cluster.run_command("export", "items"))


@pytest.mark.parametrize("should_follow", [True, False])
def test_the_next_timeline_follows_an_abandoned_recovery(tmp_path: Path, should_follow: bool) -> None:
    directory, target = tmp_path / "archive", str(tmp_path / "archive")
    with run_ledger(tmp_path, 3) as ledger:
        cluster = ledger.cluster
        for index in (1, 2):
            cluster.stop_node(index, signal.SIGKILL)
        recover_first_node(cluster)
        cluster.run_command("backup", target, "--retain=1d")
        cluster.stop_node(0, signal.SIGKILL)
        shutil.rmtree(cluster.directory / "n0")
        for index in range(3):
            cluster.start_node(index)
        wait_until(lambda: all(map(cluster.is_ready, range(3))), "all nodes are ready")
        ledger.put_item()
        if should_follow:
            with run_follower(cluster, directory) as follower:
                follower.wait_for_text("timeline 2 has a new base")
                assert follower.stop_process() == 0
        else:
            cluster.run_command("backup", target)
        assert export_items(target) == export_live_items(cluster) != {}


@pytest.mark.parametrize("should_follow", [True, False])
def test_the_backup_leaves_lost_members_that_still_run_and_never_returns(tmp_path: Path, should_follow: bool) -> None:
    directory, target = tmp_path / "archive", str(tmp_path / "archive")
    with run_ledger(tmp_path, 3) as ledger:
        cluster = ledger.cluster
        cluster.run_command("backup", target, "--retain=1d")
        isolate_first_node(cluster)
        recover_first_node(cluster)
        # Only the backup uses the lost members, and it starts with them.
        urls, cluster.urls = ",".join(reversed(cluster.urls)), cluster.urls[:1]
        ledger.put_item()
        expected_items = export_live_items(cluster)
        arguments = ("backup", target, f"--url={urls}", f"--secret-file={cluster.secret_file}")
        if should_follow:
            with run_follower(cluster, directory, urls) as follower:
                follower.wait_for_text("timeline 2 has a new base")
        else:
            assert run_offline(*arguments).returncode == 0
        assert export_items(target) == expected_items != {}
        for other_target in (target, str(tmp_path / "single")):
            assert run_offline("backup", other_target, *arguments[2:]).returncode == 0
            assert export_items(other_target) == expected_items

        cluster.stop_node(0, signal.SIGKILL)
        assert run_offline(*arguments, "--timeout=4s").returncode == 1
    assert len(list_timelines(target)) == 2


@contextmanager
def run_proxy(url: str, should_forward: Callable[[bytes], bool]) -> Iterator[str]:
    """Yields a proxy of `url`, which closes the connection of a request whose body `should_forward` refuses."""

    class Handler(BaseHTTPRequestHandler):
        def handle_request(self) -> None:
            body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
            if should_forward(body):
                response = create_session().request(
                    self.command, url + self.path, data=body, headers=dict(self.headers)
                )
                self.send_response_only(response.status_code)
                self.end_headers()
                self.wfile.write(response.content)

        do_GET = do_POST = handle_request  # noqa: N815

    with ThreadingHTTPServer((choose_loopback_host(), 0), Handler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        yield "http://{}:{}".format(*server.socket.getsockname())
        server.shutdown()


def test_a_base_that_a_lost_member_has_written_is_not_stored(tmp_path: Path) -> None:
    target = str(tmp_path / "archive")
    with run_ledger(tmp_path, 3) as ledger:
        cluster = ledger.cluster
        isolate_first_node(cluster)
        recover_first_node(cluster)
        recovered_url, lost_url, _ = cluster.urls
        cluster.urls = [lost_url]
        ledger.put_item()
        cluster.urls = [recovered_url]
        Ledger(cluster).put_item()
        cluster.run_command("backup", target, "--retain=1d")
        has_begun, has_returned = threading.Event(), threading.Event()

        def forward_to_recovered(body: bytes) -> bool:
            if has_begun.is_set() and b"readBatches" in body:
                has_returned.set()
            return b"begin" not in body

        def forward_to_lost(body: bytes) -> bool:
            # The base is complete only once the log is read from the recovered node again.
            if b"getStatus" in body:
                has_begun.set()
                has_returned.wait(TIMEOUT_S)
            return True

        with run_proxy(recovered_url, forward_to_recovered) as first, run_proxy(lost_url, forward_to_lost) as second:
            result = run_offline("backup", target, f"--url={first},{second}", f"--secret-file={cluster.secret_file}")
        assert (has_returned.is_set(), result.returncode) == (True, 1), result.stderr
        assert export_items(target) == export_live_items(cluster)


def test_the_backup_waits_for_a_stopped_node_that_the_lost_members_have_removed(tmp_path: Path) -> None:
    target = str(tmp_path / "archive")
    with run_ledger(tmp_path, 3) as ledger:
        cluster, secret_flag = ledger.cluster, f"--secret-file={ledger.cluster.secret_file}"
        isolate_first_node(cluster)
        all_urls, lost_urls, cluster.urls = ",".join(cluster.urls), ",".join(cluster.urls[1:]), cluster.urls[:1]
        removal = ("member", "remove", "n0", f"--url={lost_urls}", secret_flag)
        wait_until(lambda: run_offline(*removal).returncode == 0, "the lost members have removed n0")
        recover_first_node(cluster)
        ledger.put_item()
        expected_items = export_live_items(cluster)
        cluster.run_command("backup", target, "--retain=1d")

        cluster.stop_node(0, signal.SIGKILL)
        with run_follower(cluster, tmp_path / "archive", all_urls) as follower:
            follower.wait_for_text("archiving to timeline 1")
            # The backup checks the epoch once a second, and prints nothing if it stays.
            time.sleep(4)
    assert len(list_timelines(target)) == 1
    assert export_items(target) == expected_items != {}


@pytest.mark.parametrize("should_follow", [True, False])
def test_the_records_before_a_recovery_are_archived_after_it(tmp_path: Path, should_follow: bool) -> None:
    target = str(tmp_path / "archive")
    with run_ledger(tmp_path, 3) as ledger:
        cluster = ledger.cluster
        cluster.run_command("backup", target, "--retain=1d")
        seqs = [ledger.put_item() for _ in range(2)]
        # The read barrier of n0 waits for both records.
        export_live_items(cluster)
        for index in (1, 2):
            cluster.stop_node(index, signal.SIGKILL)
        recover_first_node(cluster)
        cluster.urls = cluster.urls[:1]
        ledger.put_item()
        if should_follow:
            with run_follower(cluster, tmp_path / "archive") as follower:
                follower.wait_for_text("timeline 1 now reaches")
                follower.wait_for_text("timeline 2 has a new base")
        else:
            cluster.run_command("backup", target)
    assert list_timelines(target)[0]["end"]["seq"] == seqs[-1]
    for seq in seqs:
        assert export_items(target, f"--until={seq}") == ledger.compute_items(seq)


def restore_beside_source(ledger: Ledger, copy: Cluster, source: Path, target: str) -> None:
    """Restores `copy` from `source`, after which the cluster of `ledger` continues the archive `target`."""
    copy.run_command("restore", source)
    ledger.put_item()
    ledger.cluster.run_command("backup", target)


def test_a_copy_that_runs_beside_the_archived_cluster_needs_permission_to_replace_it(tmp_path: Path) -> None:
    directory, target = tmp_path / "archive", str(tmp_path / "archive")
    with run_ledger(tmp_path, 1) as ledger, run_nodes(create_cluster(tmp_path / "copy", 1)) as copy:
        ledger.cluster.run_command("backup", target, "--retain=1d")
        restore_beside_source(ledger, copy, directory, target)
        result = copy.try_command("backup", target, "--retain=0s")
        assert result.returncode == 1
        assert export_items(target) == export_live_items(ledger.cluster)
        assert "--after-timeline 1" in result.stderr
        copy.run_command("backup", target, "--after-timeline=1")
    assert export_items(target) == {}


def test_a_copy_from_a_single_backup_does_not_take_over_the_archive(tmp_path: Path) -> None:
    target = str(tmp_path / "archive")
    with run_ledger(tmp_path, 1) as ledger, run_nodes(create_cluster(tmp_path / "copy", 1)) as copy:
        ledger.cluster.run_command("backup", target, "--retain=1d")
        ledger.cluster.run_command("backup", tmp_path / "backup")
        restore_beside_source(ledger, copy, tmp_path / "backup", target)
        restart_node(copy, 0)
        for _ in range(2):
            result = copy.try_command("backup", target, "--retain=0s")
            assert result.returncode == 1
        assert export_items(target) == export_live_items(ledger.cluster)
        assert "--after-timeline 1" in result.stderr
        copy.run_command("backup", target, "--after-timeline=1")
    assert export_items(target) == {}


def test_a_cluster_from_a_single_backup_continues_the_archive_of_the_one_that_it_replaces(tmp_path: Path) -> None:
    target = str(tmp_path / "archive")
    with run_ledger(tmp_path, 1) as ledger:
        ledger.cluster.run_command("backup", tmp_path / "backup")
        ledger.put_item()
        ledger.cluster.run_command("backup", target, "--retain=1d")
    with run_nodes(create_cluster(tmp_path / "restored", 1)) as cluster:
        cluster.run_command("restore", tmp_path / "backup")
        cluster.run_command("backup", target)
    assert len(list_timelines(target)) == 2


@pytest.mark.parametrize("is_pruned", [False, True])
def test_a_replaced_cluster_that_returns_does_not_take_the_archive_back(tmp_path: Path, is_pruned: bool) -> None:
    target = str(tmp_path / "archive")
    with run_ledger(tmp_path, 1) as ledger, run_nodes(create_cluster(tmp_path / "successor", 1)) as successor:
        ledger.cluster.run_command("backup", target, "--retain=1d")
        successor.run_command("restore", target)
        successor.run_command("backup", target)
        Ledger(successor).put_item()
        if is_pruned:
            shutil.rmtree(min(tmp_path.glob("archive/timelines/*")))
        successor.run_command("backup", target)
        for flags in ([], ["--after-timeline=1"]):
            assert "--after-timeline 2" in ledger.cluster.try_command("backup", target, "--retain=0s", *flags).stderr
        assert export_items(target) == export_live_items(successor) != {}
        ledger.cluster.run_command("backup", target, "--after-timeline=2")
        ledger.cluster.run_command("backup", target)
    assert export_items(target) == {}


@mark_known_issue
def test_a_copy_that_is_archived_before_its_source_does_not_take_over_the_archive(tmp_path: Path) -> None:
    target = str(tmp_path / "archive")
    with run_ledger(tmp_path, 1) as ledger, run_nodes(create_cluster(tmp_path / "copy", 1)) as copy:
        ledger.cluster.run_command("backup", target, "--retain=1d")
        copy.run_command("restore", target)
        ledger.put_item()
        check_known_issue(copy.try_command("backup", target).returncode == 1, "the copy has started the next timeline")


@mark_known_issue
def test_a_recovered_copy_of_a_data_directory_does_not_take_over_the_archive(tmp_path: Path) -> None:
    target, copy = str(tmp_path / "archive"), create_cluster(tmp_path / "copy", 1)
    with run_ledger(tmp_path, 1) as ledger:
        ledger.cluster.stop_node(0, signal.SIGTERM)
        shutil.copytree(ledger.cluster.directory / "n0", copy.directory / "n0")
        ledger.cluster.start_node(0)
        wait_until(lambda: ledger.cluster.is_ready(0), "the source is ready")
        with run_nodes(copy):
            wait_until(lambda: copy.try_command("recover", "--accept-data-loss").returncode == 0, "the copy recovers")
            wait_until(lambda: copy.is_ready(0), "the copy is ready")
            ledger.put_item()
            ledger.cluster.run_command("backup", target, "--retain=1d")
            result = copy.try_command("backup", target)
            check_known_issue(result.returncode == 1, "the copy has started a timeline")
