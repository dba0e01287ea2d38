"""A continuous backup continues through faults of its store, its link and the node that it reads from."""

import signal
import socket
import subprocess
import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

import pytest

from cluster import BINARY, TIMEOUT_S, choose_loopback_host, create_session, wait_until
from fault_library import FaultLibrary
from known_issues import (
    poll_condition,
    run_faulty_ledger,
    run_plain_ledger,
    wait_for_nodes,
)
from s3_server import BUCKET, S3Server, run_s3_server
from test_archive import (
    Ledger,
    export_items,
    follow_cluster,
    list_timelines,
    parse_items,
    run_offline,
    wait_for_archive,
)
from test_archive_points import HOUR_S, count_bases

LINK_BYTES_PER_S = 4096


def has_record(target: str, seq: int) -> bool:
    return any(timeline["bases"] and timeline["end"]["seq"] >= seq for timeline in list_timelines(target))


def add_three_bases(ledger: Ledger, target: str) -> None:
    for _ in range(3):
        ledger.put_item()
        ledger.cluster.run_command("backup", target, "--retain=1h")


def test_a_full_archive_is_pruned(tmp_path: Path) -> None:
    target, faults = str(tmp_path / "archive"), FaultLibrary(tmp_path / "faults")
    with run_plain_ledger(tmp_path) as ledger:
        add_three_bases(ledger, target)
        time.sleep(2.1)
        ledger.put_item()
        assert count_bases(target) == 3
        faults.set_fault("full_disk_pattern", "*/archive/@(ranges|timelines)/*")
        with faults.preload_library():
            result = ledger.cluster.try_command("backup", target, "--retain=2s")
    assert "No space left" in result.stderr
    assert count_bases(target) < 3, "a full archive keeps the bases that --retain makes obsolete"


def test_a_follower_prunes_a_full_archive(tmp_path: Path) -> None:
    target, faults = str(tmp_path / "archive"), FaultLibrary(tmp_path / "faults")
    with run_plain_ledger(tmp_path) as ledger:
        add_three_bases(ledger, target)
        seq = ledger.put_item()
        faults.set_fault("full_disk_pattern", "*/archive/@(ranges|timelines)/*")
        with faults.preload_library(), follow_cluster(ledger.cluster, target, "--retain=2s"):
            wait_until(lambda: len(list(tmp_path.glob("archive/timelines/*/bases/*"))) == 1, "one base is left")
            faults.clear_fault("full_disk_pattern")
            wait_for_archive(target, seq)
    assert export_items(target) == ledger.compute_items(seq)


def test_a_base_comes_from_the_next_url_if_a_node_cannot_write_a_checkpoint(tmp_path: Path) -> None:
    with run_faulty_ledger(tmp_path, 2) as (ledger, faults):
        faults.set_fault("full_disk_pattern", "*/n0/*checkpoint-*")
        ledger.put_item()
        flags = [f"--url={ledger.cluster.urls[0]}", f"--secret-file={ledger.cluster.secret_file}"]
        result = run_offline("backup", str(tmp_path / "probe"), *flags)
        assert "the disk is full" in result.stderr

        def take_base(target: str) -> None:
            with follow_cluster(ledger.cluster, target) as follower:
                has_base = poll_condition(lambda: count_bases(target), TIMEOUT_S)
                assert follower.poll() is None
            assert has_base, "--follow has no base, although the second URL's node has space"

        # A backup also leaves a URL that is briefly unavailable.
        for index in range(3):
            take_base(str(tmp_path / f"archive{index}"))


def test_a_backup_continues_on_the_next_url_if_a_node_has_a_fast_clock(tmp_path: Path) -> None:
    target = str(tmp_path / "archive")
    with run_faulty_ledger(tmp_path, 3) as (ledger, faults):
        url = f"{ledger.cluster.urls[0]}/metrics"
        faults.set_fault("wall_offset_s", 48 * HOUR_S)
        wait_until(lambda: "token_expired" in create_session().get(url, headers=ledger.headers).text, "n0 is ahead")
        with follow_cluster(ledger.cluster, target) as follower:
            wait_until(lambda: follower.poll() is not None or count_bases(target), "the backup exits or has a base")
            assert follower.poll() is None, "--follow exits although two URLs accept its token"


def test_a_backup_continues_after_a_rotation_of_the_secret(tmp_path: Path) -> None:
    target = str(tmp_path / "archive")
    with run_plain_ledger(tmp_path) as ledger, follow_cluster(ledger.cluster, target) as follower:
        cluster, url = ledger.cluster, f"{ledger.cluster.urls[0]}/metrics"
        wait_for_archive(target, ledger.put_item())
        new_secret = subprocess.check_output([BINARY, "secret"])

        def replace_secret(contents: bytes) -> None:
            (tmp_path / "next").write_bytes(contents)
            (tmp_path / "next").replace(cluster.secret_file)

        replace_secret(new_secret + b"accept " + cluster.secret_file.read_bytes())
        new_ledger = Ledger(cluster)
        wait_until(lambda: create_session().get(url, headers=new_ledger.headers).ok, "the new secret is accepted")
        replace_secret(new_secret)
        wait_until(lambda: create_session().get(url, headers=ledger.headers).status_code == 401, "the old one is not")

        def archive_write() -> None:
            seq = new_ledger.put_item()
            wait_until(lambda: follower.poll() is not None or has_record(target, seq), "the backup exits or continues")

        # A request from before the rotation may still return the first write.
        for _ in range(3):
            archive_write()
        assert follower.poll() is None, "--follow exits although its --secret-file has the new secret"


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
            assert is_archived, f"the archive lacks seq {seq} 4 s after n{index} was frozen"
            cluster.processes[index].send_signal(signal.SIGCONT)
            cluster.urls = urls

        # The backup reads from one of them.
        for index in range(3):
            freeze_node(index)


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
    assert "timed out" not in result.stderr, f"a download that makes progress fails: {result.stderr}"
    assert parse_items(result.stdout) == ledger.compute_items(last_seq)
