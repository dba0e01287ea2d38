"""Open bugs that make `--until` choose another point, or stop a continuous backup."""

import signal
import socket
import subprocess
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from pathlib import Path

import pytest

from cluster import BINARY, Cluster, choose_loopback_host, create_session, run_nodes, wait_until
from fault_library import FaultLibrary
from known_issues import (
    check_known_issue,
    mark_known_issue,
    poll_condition,
    run_faulty_ledger,
    run_plain_ledger,
    wait_for_nodes,
)
from s3_server import BUCKET, S3Server, run_s3_server
from test_archive import (
    Ledger,
    create_cluster,
    export_items,
    follow_cluster,
    format_time,
    list_timelines,
    parse_items,
    parse_lines,
    run_offline,
    wait_for_archive,
)

HOUR_S = 3600
LINK_BYTES_PER_S = 4096


def read_time_ms() -> int:
    return time.time_ns() // 10**6


def count_bases(target: str) -> int:
    return sum(len(timeline["bases"]) for timeline in list_timelines(target))


def has_record(target: str, seq: int) -> bool:
    return any(timeline["bases"] and timeline["end"]["seq"] >= seq for timeline in list_timelines(target))


def has_time(target: str, time_ms: int) -> bool:
    return bool(list_timelines(target)[-1]["end"]["time"] > format_time(time_ms + 1))


def check_export(target: str, point: int | str, expected_items: dict[int, str]) -> None:
    """A refusal is correct too, unless it is one of the command line."""
    result = run_offline("export", "items", f"--from-backup={target}", f"--until={point}")
    assert result.returncode in (0, 1), result.stderr
    items = parse_items(result.stdout)
    is_correct = result.returncode == 1 or items == expected_items
    check_known_issue(is_correct, f"--until={point} exports {items}, expected {expected_items}")


@contextmanager
def restore_cluster(directory: Path, target: str, seq: int) -> Iterator[Cluster]:
    with run_nodes(create_cluster(directory / "restored", 1)) as cluster:
        cluster.run_command("restore", target, f"--until={seq}")
        yield cluster


def stall_cluster_time(ledger: Ledger, faults: FaultLibrary) -> None:
    """Leaves two voters, one with a slow clock, and waits for the effect on the records' times if there is one."""
    faults.set_fault("wall_offset_s", -2 * HOUR_S)
    ledger.cluster.stop_node(2, signal.SIGKILL)

    def is_stalled() -> bool:
        start_ms = read_time_ms()
        record = parse_lines(ledger.cluster.run_command("log", f"--from={ledger.put_item()}"))[0]
        return bool(record["timeMs"] < start_ms - 500)

    poll_condition(is_stalled, 30)


@mark_known_issue
def test_a_time_between_two_timelines_does_not_export_the_restored_rows(tmp_path: Path) -> None:
    target = str(tmp_path / "archive")
    with run_plain_ledger(tmp_path) as ledger:
        first_seq = ledger.put_item()
        ledger.cluster.run_command("backup", target, "--retain=1h")
        last_seq = ledger.put_item()
        ledger.cluster.run_command("backup", target, "--retain=1h")
    time.sleep(0.01)
    outage_time_ms = read_time_ms()
    with restore_cluster(tmp_path, target, first_seq) as cluster:
        cluster.run_command("backup", target, "--retain=1h")
    check_export(target, format_time(outage_time_ms), ledger.compute_items(last_seq))


@mark_known_issue
def test_a_seq_of_the_restored_cluster_does_not_export_the_abandoned_rows(tmp_path: Path) -> None:
    target = str(tmp_path / "archive")
    with run_plain_ledger(tmp_path) as ledger:
        ledger.cluster.run_command("backup", target, "--retain=1h")
        seqs = [ledger.put_item() for _ in range(20)]
        ledger.cluster.run_command("backup", target, "--retain=1h")
    with restore_cluster(tmp_path, target, seqs[0]) as cluster:
        restored_ledger = Ledger(cluster)
        seq = restored_ledger.put_item()
        expected_items = parse_items(cluster.run_command("export", "items"))
        restored_ledger.put_item()
        cluster.run_command("backup", target, "--retain=1h")
    assert seq in seqs
    check_export(target, seq, expected_items)


@mark_known_issue
def test_a_time_at_which_cluster_time_stood_still_exports_no_later_write(tmp_path: Path) -> None:
    target = str(tmp_path / "archive")
    with run_faulty_ledger(tmp_path, 3) as (ledger, faults), follow_cluster(ledger.cluster, target):
        wait_for_archive(target, ledger.put_item())
        stall_cluster_time(ledger, faults)
        expected_items, time_ms = ledger.compute_items(ledger.put_item()), read_time_ms() + 200
        time.sleep(0.5)
        delete_seq = ledger.call_mutation("deleteItems")
        ledger.cluster.start_node(2)
        wait_for_archive(target, delete_seq)
        wait_until(lambda: has_time(target, time_ms), "the archive has passed the time")
    check_export(target, format_time(time_ms), expected_items)


@mark_known_issue
def test_a_time_exports_the_same_rows_before_and_after_a_slow_sync(tmp_path: Path) -> None:
    target = str(tmp_path / "archive")
    with (
        run_faulty_ledger(tmp_path, 1) as (ledger, faults),
        follow_cluster(ledger.cluster, target),
        ThreadPoolExecutor() as pool,
    ):

        def compare_exports() -> None:
            wait_for_archive(target, ledger.put_item())
            faults.set_fault("blocked_sync_pattern", "*/wal-0*")
            write = pool.submit(ledger.put_item)
            wait_until(faults.has_blocked_sync, "the write waits for its sync")
            time_ms = read_time_ms()
            is_covered = poll_condition(lambda: has_time(target, time_ms), 5)
            first_items = export_items(target, f"--until={format_time(time_ms)}") if is_covered else None
            faults.clear_fault("blocked_sync_pattern")
            wait_for_archive(target, write.result())
            wait_until(lambda: has_time(target, time_ms), "the archive has passed the time")
            if first_items is not None:
                check_export(target, format_time(time_ms), first_items)

        # On a busy machine, the archive may not reach the time in a round.
        for _ in range(5):
            compare_exports()


@mark_known_issue
def test_a_full_archive_is_pruned(tmp_path: Path) -> None:
    target, faults = str(tmp_path / "archive"), FaultLibrary(tmp_path / "faults")
    with run_plain_ledger(tmp_path) as ledger:
        for _ in range(3):
            ledger.put_item()
            ledger.cluster.run_command("backup", target, "--retain=1h")
        time.sleep(2.1)
        ledger.put_item()
        assert count_bases(target) == 3
        faults.set_fault("full_disk_pattern", "*/archive/@(ranges|timelines)/*")
        with faults.preload_library():
            result = ledger.cluster.try_command("backup", target, "--retain=2s")
    assert "No space left" in result.stderr
    check_known_issue(count_bases(target) < 3, "a full archive keeps the bases that --retain makes obsolete")


@mark_known_issue
def test_a_base_comes_from_the_next_url_if_a_node_cannot_write_a_checkpoint(tmp_path: Path) -> None:
    with run_faulty_ledger(tmp_path, 2) as (ledger, faults):
        faults.set_fault("full_disk_pattern", "*/n0/*checkpoint-*")
        ledger.put_item()
        flags = [f"--url={ledger.cluster.urls[0]}", f"--secret-file={ledger.cluster.secret_file}"]
        result = run_offline("backup", str(tmp_path / "probe"), *flags)
        assert "the disk is full" in result.stderr

        def take_base(target: str) -> None:
            with follow_cluster(ledger.cluster, target) as follower:
                has_base = poll_condition(lambda: count_bases(target), 5)
                assert follower.poll() is None
            check_known_issue(has_base, "--follow has no base after 5 s, although the second URL's node has space")

        # A backup also leaves a URL that is briefly unavailable.
        for index in range(3):
            take_base(str(tmp_path / f"archive{index}"))


@mark_known_issue
def test_a_backup_continues_on_the_next_url_if_a_node_has_a_fast_clock(tmp_path: Path) -> None:
    target = str(tmp_path / "archive")
    with run_faulty_ledger(tmp_path, 3) as (ledger, faults):
        url = f"{ledger.cluster.urls[0]}/metrics"
        faults.set_fault("wall_offset_s", 48 * HOUR_S)
        wait_until(lambda: "token_expired" in create_session().get(url, headers=ledger.headers).text, "n0 is ahead")
        with follow_cluster(ledger.cluster, target) as follower:
            wait_until(lambda: follower.poll() is not None or count_bases(target), "the backup exits or has a base")
            check_known_issue(follower.poll() is None, "--follow exits although two URLs accept its token")


@mark_known_issue
def test_a_backup_continues_after_a_rotation_of_the_secret(tmp_path: Path) -> None:
    target = str(tmp_path / "archive")
    with run_plain_ledger(tmp_path) as ledger, follow_cluster(ledger.cluster, target) as follower:
        cluster, url = ledger.cluster, f"{ledger.cluster.urls[0]}/metrics"
        wait_for_archive(target, ledger.put_item())
        new_secret = subprocess.check_output([BINARY, "secret"])
        cluster.secret_file.write_bytes(new_secret + cluster.secret_file.read_bytes())
        new_ledger = Ledger(cluster)
        wait_until(lambda: create_session().get(url, headers=new_ledger.headers).ok, "the new secret is accepted")
        cluster.secret_file.write_bytes(new_secret)
        wait_until(lambda: create_session().get(url, headers=ledger.headers).status_code == 401, "the old one is not")

        def archive_write() -> None:
            seq = new_ledger.put_item()
            wait_until(lambda: follower.poll() is not None or has_record(target, seq), "the backup exits or continues")

        # A request from before the rotation may still return the first write.
        for _ in range(3):
            archive_write()
        check_known_issue(follower.poll() is None, "--follow exits although its --secret-file has the new secret")


@mark_known_issue
def test_a_frozen_node_delays_the_archive_by_under_four_seconds(tmp_path: Path) -> None:
    target = str(tmp_path / "archive")
    with run_plain_ledger(tmp_path, 3) as ledger, follow_cluster(ledger.cluster, target):
        cluster, urls = ledger.cluster, ledger.cluster.urls

        def freeze_node(index: int) -> None:
            leader_index = (index + 1) % 3
            arguments = ("leader", "transfer", f"n{leader_index}")
            wait_for_nodes(cluster)
            wait_until(lambda: cluster.try_command(*arguments).returncode == 0, "the next node leads")
            wait_for_archive(target, ledger.put_item())
            cluster.urls, deadline = [urls[leader_index]], time.monotonic() + 4
            cluster.processes[index].send_signal(signal.SIGSTOP)
            seq = ledger.put_item()
            is_archived = poll_condition(lambda: has_record(target, seq), deadline - time.monotonic())
            check_known_issue(is_archived, f"the archive lacks seq {seq} 4 s after n{index} was frozen")
            cluster.processes[index].send_signal(signal.SIGCONT)
            cluster.urls = urls

        # The backup reads from one of them.
        for index in range(3):
            freeze_node(index)


@mark_known_issue
def test_a_slow_clock_of_one_of_two_voters_adds_no_bases(tmp_path: Path) -> None:
    target = str(tmp_path / "archive")
    with run_faulty_ledger(tmp_path, 3) as (ledger, faults):
        stall_cluster_time(ledger, faults)
        with follow_cluster(ledger.cluster, target, "--retain=1h") as follower:
            wait_for_archive(target, 0)
            poll_condition(lambda: ledger.put_item() and count_bases(target) > 1, 30)
            assert follower.poll() is None
    check_known_issue(count_bases(target) == 1, "--retain=1h adds a second base within seconds")


@contextmanager
def run_slow_proxy(server: S3Server, faults: FaultLibrary) -> Iterator[str]:
    """Yields an endpoint whose responses advance the client's monotonic clock by 1 s for each `LINK_BYTES_PER_S`."""
    lock, total_bytes = threading.Lock(), 0

    def copy_bytes(source: socket.socket, destination: socket.socket, is_response: bool) -> None:
        nonlocal total_bytes
        with suppress(OSError), source:
            while chunk := source.recv(LINK_BYTES_PER_S):
                with lock:
                    total_bytes += len(chunk) * is_response
                    faults.set_fault("monotonic_offset_s", total_bytes // LINK_BYTES_PER_S)
                    time.sleep(0.005)
                destination.sendall(chunk)
            destination.shutdown(socket.SHUT_WR)

    def accept_connections(listener: socket.socket) -> None:
        with suppress(OSError):
            while True:
                client, upstream = listener.accept()[0], socket.create_connection((server.host, server.ports["s3"]))
                for arguments in ((client, upstream, False), (upstream, client, True)):
                    threading.Thread(target=copy_bytes, args=arguments, daemon=True).start()

    with socket.create_server((choose_loopback_host(), 0)) as listener:
        threading.Thread(target=accept_connections, args=[listener], daemon=True).start()
        yield "http://{}:{}".format(*listener.getsockname())
        listener.shutdown(socket.SHUT_RDWR)


@mark_known_issue
def test_a_slow_link_to_s3_that_makes_progress_does_not_time_out(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    target, faults = f"s3://{BUCKET}/archive", FaultLibrary(tmp_path / "faults")
    with run_s3_server(tmp_path) as server:
        with run_plain_ledger(tmp_path) as ledger:
            ledger.put_item()
            last_seq = ledger.write_filler(1)
            ledger.cluster.run_command("backup", target, "--retain=1h")
        with run_slow_proxy(server, faults) as endpoint, faults.preload_library(), monkeypatch.context() as patch:
            patch.setenv("AWS_ENDPOINT", endpoint)
            result = run_offline("export", "items", f"--from-backup={target}")
    check_known_issue("timed out" not in result.stderr, f"a download that makes progress fails: {result.stderr}")
    assert parse_items(result.stdout) == ledger.compute_items(last_seq)
