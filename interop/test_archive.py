"""Continuous backup and point-in-time restore, in a directory and in a real S3 server."""

import itertools
import json
import random
import secrets
import shutil
import signal
import subprocess
import threading
import time
import uuid
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from datetime import UTC, datetime
from pathlib import Path
from typing import Any

import pytest
import requests

from cluster import BINARY, TIMEOUT_S, Cluster, create_session, run_cluster, run_nodes, wait_until
from s3_server import BUCKET, S3Server, run_s3_server

ITEM_COUNT = 300
WRITER_COUNT = 8


class Ledger:
    """Calls mutations until each is acknowledged, and derives the expected items from the acknowledgements alone."""

    def __init__(self, cluster: Cluster) -> None:
        self.cluster, self.headers = cluster, cluster.create_headers("admin")
        self.calls: dict[int, tuple[str, dict[str, Any]]] = {}

    def call_mutation(self, name: str, **arguments: Any) -> int:
        headers, deadline = {**self.headers, "Idempotency-Key": str(uuid.uuid4())}, time.monotonic() + TIMEOUT_S
        while time.monotonic() < deadline:
            url = f"{random.choice(self.cluster.urls)}/v1/call/{name}"
            with suppress(requests.RequestException), create_session() as session:
                response = session.post(url, json=arguments, headers=headers, timeout=5)
                if response.status_code < 429:
                    assert response.ok, response.text
                    seq: int = response.json()["seq"]
                    self.calls[seq] = name, arguments
                    return seq
        raise TimeoutError(f"{name} was not acknowledged within {TIMEOUT_S} s")

    def put_item(self) -> int:
        return self.call_mutation("putItem", id=random.randrange(ITEM_COUNT), text=secrets.token_hex(8))

    def write_filler(self, size_mib: int) -> int:
        return [self.call_mutation("addNote", text=secrets.token_urlsafe(192 << 10)) for _ in range(4 * size_mib)][-1]

    def wait_for_calls(self, call_count: int) -> None:
        expected_count = len(self.calls) + call_count
        wait_until(lambda: len(self.calls) >= expected_count, f"{call_count} more calls have committed")

    @contextmanager
    def run_load(self) -> Iterator[None]:
        stopped = threading.Event()

        def put_items() -> None:
            while not stopped.is_set():
                self.put_item()

        with ThreadPoolExecutor(WRITER_COUNT) as pool:
            writers = [pool.submit(put_items) for _ in range(WRITER_COUNT)]
            try:
                yield
            finally:
                stopped.set()
        for writer in writers:
            writer.result()

    def compute_items(self, last_seq: int) -> dict[int, str]:
        items: dict[int, str] = {}
        for name, arguments in (self.calls[seq] for seq in sorted(self.calls) if seq <= last_seq):
            if name == "putItem":
                items[arguments["id"]] = arguments["text"]
            elif name == "deleteItems":
                items.clear()
        return items


def run_offline(*arguments: str) -> subprocess.CompletedProcess[str]:
    return subprocess.run([BINARY, *arguments], capture_output=True, encoding="utf-8", timeout=TIMEOUT_S)


def parse_lines(text: str) -> list[Any]:
    return [json.loads(line) for line in text.splitlines()]


def parse_items(text: str) -> dict[int, str]:
    return {row["id"]: row["text"] for row in parse_lines(text)}


def export_items(target: str, *flags: str) -> dict[int, str]:
    result = run_offline("export", "items", f"--from-backup={target}", *flags)
    assert result.returncode == 0, result.stderr
    return parse_items(result.stdout)


def assert_export_fails(target: str, expected_text: str, *flags: str) -> None:
    result = run_offline("export", "items", f"--from-backup={target}", *flags)
    assert (result.returncode, result.stdout) == (1, "")
    assert expected_text in result.stderr


def list_timelines(target: str) -> list[Any]:
    return parse_lines(run_offline("backup", target, "--list").stdout)


def wait_for_archive(target: str, seq: int, timeline: int = 1) -> None:
    def is_archived() -> bool:
        timelines = [listed for listed in list_timelines(target) if listed["timeline"] == timeline]
        return any(listed["bases"] and listed["end"]["seq"] >= seq for listed in timelines)

    wait_until(is_archived, f"timeline {timeline} has record {seq}")


@contextmanager
def follow_cluster(cluster: Cluster, target: str, *flags: str) -> Iterator[subprocess.Popen[bytes]]:
    process = subprocess.Popen([BINARY, "backup", target, "--follow", *flags, *cluster.create_flags()])
    try:
        yield process
    finally:
        process.kill()
        process.wait()


def stop_follower(process: subprocess.Popen[bytes]) -> None:
    process.terminate()
    assert process.wait(TIMEOUT_S) == 0


def create_cluster(directory: Path, node_count: int, *node_flags: str) -> Cluster:
    directory.mkdir()
    cluster = Cluster(directory, node_count)
    cluster.node_flags += node_flags
    return cluster


def read_tasks(cluster: Cluster) -> dict[int, str]:
    tasks, arguments = {}, {"state": "pending"}
    while True:
        page = json.loads(cluster.run_command("call", "$listTasks", json.dumps(arguments)))
        tasks.update({int(task["key"]): task["args"]["text"] for task in page["tasks"]})
        if page["next"] is None:
            return tasks
        arguments["after"] = page["next"]


def format_time(time_ms: int) -> str:
    return datetime.fromtimestamp(time_ms / 1000, UTC).isoformat()


@pytest.fixture(scope="module")
def s3_server(tmp_path_factory: pytest.TempPathFactory) -> Iterator[S3Server]:
    with run_s3_server(tmp_path_factory.mktemp("s3")) as server:
        yield server


@pytest.fixture(params=["directory", "s3"])
def target(request: pytest.FixtureRequest, tmp_path: Path) -> str:
    if request.param == "directory":
        return str(tmp_path / "archive")
    request.getfixturevalue("s3_server")
    return f"s3://{BUCKET}/{uuid.uuid4()}/archive"


@pytest.fixture
def ledger(tmp_path: Path) -> Iterator[Ledger]:
    with run_cluster(create_cluster(tmp_path / "source", 3, "--log-retention=256KiB"), "archive_app") as cluster:
        yield Ledger(cluster)


def test_a_restore_to_the_record_before_a_delete_has_its_rows_and_tasks(
    ledger: Ledger, target: str, tmp_path: Path
) -> None:
    with follow_cluster(ledger.cluster, target) as follower:
        with ledger.run_load():
            wait_for_archive(target, 0)
            ledger.wait_for_calls(600)
            delete_seq = ledger.call_mutation("deleteItems")
            records = parse_lines(ledger.cluster.run_command("log", f"--from={delete_seq - 100}"))
            ledger.wait_for_calls(200)
        wait_for_archive(target, max(ledger.calls))
        # Some of these records are inside a batch.
        for seq in range(delete_seq - 8, delete_seq + 8):
            assert export_items(target, f"--until={seq}") == ledger.compute_items(seq)
        for time_ms in (records[20]["timeMs"], records[100]["timeMs"] - 1):
            seq = max(record["seq"] for record in records if record["timeMs"] <= time_ms)
            assert export_items(target, f"--until={format_time(time_ms)}") == ledger.compute_items(seq)
        assert "another `curlew backup`" in ledger.cluster.try_command("backup", target).stderr
        last_seq, idle_time_ms = ledger.put_item(), time.time_ns() // 10**6 + 1
        wait_until(lambda: list_timelines(target)[0]["end"]["time"] > format_time(idle_time_ms), "the time is covered")
        stop_follower(follower)
    assert export_items(target) == export_items(target, f"--until={format_time(idle_time_ms)}")
    assert export_items(target) == ledger.compute_items(last_seq)
    for point in (0, 10**9, "2001-01-01T00:00:00Z", format_time(idle_time_ms + 3_600_000)):
        assert_export_fails(target, "does not cover", f"--until={point}")

    expected_items, note_ids = ledger.compute_items(delete_seq - 1), set()
    assert len(expected_items) > ITEM_COUNT / 2
    for name, node_count in (("restored", 3), ("staging", 1)):
        with run_nodes(create_cluster(tmp_path / name, node_count)) as cluster:
            summary = json.loads(cluster.run_command("restore", target, f"--until={delete_seq - 1}"))
            assert summary["seq"] == delete_seq - 1
            assert parse_items(cluster.run_command("export", "items")) == read_tasks(cluster) == expected_items
            note_ids.add(cluster.run_command("call", "addNote", '{"text": ""}'))
            cluster.run_command("verify")
    assert len(note_ids) == 2


def test_a_failover_and_a_restart_of_the_backup_leave_no_hole(target: str, tmp_path: Path) -> None:
    with run_cluster(create_cluster(tmp_path / "source", 3), "archive_app") as cluster:
        ledger = Ledger(cluster)
        with ledger.run_load():
            # The leader and the node that the backup reads from each die at least once.
            for index in range(3):
                with follow_cluster(cluster, target):
                    wait_for_archive(target, ledger.put_item())
                    cluster.stop_node(index, signal.SIGKILL)
                    wait_for_archive(target, ledger.put_item())
                cluster.start_node(index)
                wait_until(lambda: all(map(cluster.is_ready, range(3))), "all nodes are ready")
        cluster.run_command("backup", target)
    [timeline] = list_timelines(target)
    first_seq, last_seq = timeline["bases"][0]["seq"], max(ledger.calls)
    for seq in (first_seq, (first_seq + last_seq) // 2, last_seq - 1, last_seq):
        assert export_items(target, f"--until={seq}") == ledger.compute_items(seq)


def test_an_outage_of_the_store_past_the_retention_leaves_no_hole(ledger: Ledger, s3_server: S3Server) -> None:
    target, cluster = f"s3://{BUCKET}/{uuid.uuid4()}", ledger.cluster
    with follow_cluster(cluster, target):
        wait_for_archive(target, ledger.put_item())
        s3_server.kill_process()
        seqs = []
        # More pages than the backup buffers.
        for _ in range(20):
            seqs.append(ledger.put_item())
            ledger.write_filler(1)
            time.sleep(0.5)

        def is_compacted() -> bool:
            ledger.write_filler(1)
            return not any(cluster.directory.glob("n*/wal-0000000000000004"))

        wait_until(is_compacted, "only a hold keeps the first 15 MiB")
        # The other nodes have the hold too.
        cluster.stop_node(0, signal.SIGKILL)
        s3_server.start_process()
        wait_for_archive(target, ledger.put_item())
    assert len(list_timelines(target)) == 1
    for seq in seqs[::6]:
        assert export_items(target, f"--until={seq}") == ledger.compute_items(seq)


def test_a_directory_that_disappears_for_a_while_gets_no_hole(ledger: Ledger, tmp_path: Path) -> None:
    directory, moved_directory = tmp_path / "archive", tmp_path / "moved"
    with follow_cluster(ledger.cluster, str(directory)):
        wait_for_archive(str(directory), ledger.put_item())
        directory.rename(moved_directory)
        seq = ledger.put_item()
        time.sleep(2)
        # A write that had begun may have created it again.
        shutil.rmtree(directory, ignore_errors=True)
        moved_directory.rename(directory)
        wait_for_archive(str(directory), seq)
    assert export_items(str(directory)) == ledger.compute_items(seq)


def test_a_forced_recovery_starts_the_next_timeline(ledger: Ledger, tmp_path: Path) -> None:
    target, cluster = str(tmp_path / "archive"), ledger.cluster
    with follow_cluster(cluster, target):
        wait_for_archive(target, 0)
        old_seq = ledger.put_item()
        wait_for_archive(target, old_seq)
        cluster.run_command("verify")
        for index in (1, 2):
            cluster.stop_node(index, signal.SIGKILL)
        wait_until(lambda: not cluster.is_ready(0), "the majority is lost")
        cluster.run_command("recover", "--accept-data-loss", "--lost=n1,n2")
        new_seq = ledger.put_item()
        wait_for_archive(target, new_seq, timeline=2)
    assert export_items(target, f"--until={old_seq}") == ledger.compute_items(old_seq)
    assert export_items(target) == ledger.compute_items(new_seq)


def test_a_gap_starts_a_new_base_and_is_not_covered(ledger: Ledger, target: str) -> None:
    ledger.put_item()
    first_seq = json.loads(ledger.cluster.run_command("backup", target, "--retain=1d"))["seq"]
    lost_seq = ledger.put_item()

    def has_first_segment() -> bool:
        ledger.write_filler(1)
        return any(ledger.cluster.directory.glob("n*/*-0000000000000001*"))

    wait_until(lambda: not has_first_segment(), "no node has its first segment")
    with follow_cluster(ledger.cluster, target):
        last_seq = ledger.put_item()
        wait_for_archive(target, last_seq, timeline=2)
    assert_export_fails(target, f"does not cover seq {lost_seq}", f"--until={lost_seq}")
    assert export_items(target, f"--until={first_seq}") == ledger.compute_items(first_seq)
    assert export_items(target) == ledger.compute_items(last_seq)


def test_a_restored_cluster_continues_the_archive_and_an_unrelated_one_is_refused(
    ledger: Ledger, tmp_path: Path
) -> None:
    target, cluster = str(tmp_path / "archive"), ledger.cluster
    with follow_cluster(cluster, target):
        wait_for_archive(target, 0)
        old_seqs = [ledger.put_item() for _ in range(30)]
        wait_for_archive(target, old_seqs[-1])
        for index in range(3):
            cluster.stop_node(index, signal.SIGKILL)
            shutil.rmtree(cluster.directory / f"n{index}")
        for index in range(3):
            cluster.start_node(index)
        cluster.run_command("restore", target, f"--until={old_seqs[5]}")
        wait_for_archive(target, 0, timeline=2)
        new_ledger = Ledger(cluster)
        new_ledger.calls = {seq: ledger.calls[seq] for seq in old_seqs[:6]}
        seq = new_ledger.put_item()
        wait_for_archive(target, seq, timeline=2)
    assert_export_fails(target, "ambiguous", f"--until={seq}")
    assert export_items(target, f"--until={seq}", "--timeline=1") == ledger.compute_items(seq)
    assert export_items(target, f"--until={seq}", "--timeline=2") == new_ledger.compute_items(seq)
    with run_cluster(create_cluster(tmp_path / "unrelated", 1), "archive_app") as unrelated:
        assert "archive of another cluster" in unrelated.try_command("backup", target, "--follow").stderr
    assert export_items(target) == new_ledger.compute_items(seq)


def test_a_restore_reuses_no_serial_key_of_another_timeline(ledger: Ledger, tmp_path: Path) -> None:
    target, cluster = str(tmp_path / "archive"), ledger.cluster
    keys: list[int] = []

    def add_note(timeline: int) -> None:
        with follow_cluster(cluster, target):
            wait_for_archive(target, 0, timeline)
            wait_for_archive(target, ledger.call_mutation("addNote", text="note"), timeline)
        keys.append(max(row["id"] for row in parse_lines(cluster.run_command("export", "notes"))))

    def restore_timeline(timeline: int) -> None:
        for index in range(3):
            cluster.stop_node(index, signal.SIGKILL)
            shutil.rmtree(cluster.directory / f"n{index}")
        for index in range(3):
            cluster.start_node(index)
        cluster.run_command("restore", target, f"--timeline={timeline}")

    add_note(timeline=1)
    cluster.run_command("verify")
    for index in (1, 2):
        cluster.stop_node(index, signal.SIGKILL)
        shutil.rmtree(cluster.directory / f"n{index}")
    wait_until(lambda: not cluster.is_ready(0), "the majority is lost")
    cluster.run_command("recover", "--accept-data-loss", "--lost=n1,n2")
    for index in (1, 2):
        cluster.start_node(index)
    add_note(timeline=2)
    for new_timeline, restored_timeline in enumerate((1, 2, 1), start=3):
        restore_timeline(restored_timeline)
        add_note(new_timeline)
    assert keys[0] == 1
    assert all(later >= earlier + 2**32 for earlier, later in itertools.pairwise(keys))


def test_retain_removes_old_points_and_keeps_the_whole_window(ledger: Ledger, target: str) -> None:
    with follow_cluster(ledger.cluster, target, "--retain=3s") as follower:
        with ledger.run_load():
            wait_for_archive(target, 0)
            old_seq = ledger.put_item()
            wait_until(lambda: list_timelines(target)[0]["bases"][0]["seq"] > old_seq, "the first base is removed")
        stop_follower(follower)
    [timeline] = list_timelines(target)
    first_base = timeline["bases"][0]
    window = datetime.fromisoformat(timeline["end"]["time"]) - datetime.fromisoformat(first_base["time"])
    assert window.total_seconds() >= 3
    assert_export_fails(target, "does not cover", f"--until={old_seq}")
    for seq in (first_base["seq"], first_base["seq"] + 1, max(ledger.calls)):
        assert export_items(target, f"--until={seq}") == ledger.compute_items(seq)


def test_every_damaged_or_missing_file_is_named_and_never_restored(ledger: Ledger, tmp_path: Path) -> None:
    directory = tmp_path / "archive"
    target = str(directory)
    with follow_cluster(ledger.cluster, target) as follower:
        for _ in range(4):
            wait_for_archive(target, ledger.put_item())
        stop_follower(follower)
    logs, [base] = sorted(directory.glob("timelines/*/log/*")), directory.glob("timelines/*/bases/*")
    assert len(logs) >= 3
    # Its parity makes up for any one log file.
    expected_items = ledger.compute_items(max(ledger.calls))
    for path in logs:
        contents = path.read_bytes()
        for damage_file in (lambda path: path.write_bytes(b"decayed"), Path.unlink):
            damage_file(path)
            result = run_offline("export", "items", f"--from-backup={target}")
            assert f"{path} is damaged" in result.stderr
            assert (result.returncode, parse_items(result.stdout)) == (0, expected_items)
        path.write_bytes(contents)
    # It does not for several of one group.
    saved_contents = {path: path.read_bytes() for path in logs[:3]}
    for path in saved_contents:
        path.write_bytes(b"decayed")
    assert_export_fails(target, "is damaged")
    for path, contents in saved_contents.items():
        path.write_bytes(contents)
    shutil.rmtree(logs[0].parent.with_name("parity"))
    with run_nodes(create_cluster(tmp_path / "restored", 1)) as cluster:
        for path in [*logs, base, *directory.glob("ranges/*")]:
            contents = path.read_bytes()
            for damaged in (contents[:-1], contents[:20] + bytes([contents[20] ^ 1]) + contents[21:]):
                path.write_bytes(damaged)
                assert_export_fails(target, f"{path} is damaged")
            assert f"{path} is damaged" in cluster.try_command("restore", target).stderr
            path.unlink()
            assert_export_fails(target, "no complete base" if path == base else str(path.parent / path.name[:20]))
            path.write_bytes(contents)
        cluster.run_command("restore", target)
        assert parse_items(cluster.run_command("export", "items")) == expected_items

    # An earlier base replaces a damaged one.
    ledger.cluster.run_command("backup", target)
    newest_base = max(directory.glob("timelines/*/bases/*"))
    newest_base.write_bytes(b"")
    result = run_offline("export", "items", f"--from-backup={target}")
    assert f"{newest_base} is damaged" in result.stderr
    assert parse_items(result.stdout) == expected_items
