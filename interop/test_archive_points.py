"""`--until` gives the state that the cluster had at that point, or fails."""

import signal
import subprocess
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path

import requests

from cluster import (
    BINARY,
    FIRST_CLIENT_PORT,
    FIRST_PEER_PORT,
    TIMEOUT_S,
    Cluster,
    create_session,
    run_cluster,
    run_nodes,
    wait_until,
)
from fault_library import FaultLibrary
from known_issues import check_known_issue, mark_known_issue, poll_condition, run_faulty_ledger, run_plain_ledger
from test_archive import (
    Ledger,
    assert_export_fails,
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
ENDLESS_APPLICATION = """
import { mutation } from "@curlew/server";
export const runForever = mutation({ handler() { for (;;); } });
"""


def read_time_ms() -> int:
    return time.time_ns() // 10**6


def count_bases(target: str) -> int:
    return sum(len(timeline["bases"]) for timeline in list_timelines(target))


def has_time(target: str, time_ms: int) -> bool:
    return bool(list_timelines(target)[-1]["end"]["time"] > format_time(time_ms + 1))


def check_export(target: str, point: int | str, expected_items: dict[int, str]) -> None:
    """A refusal of an uncertain time is correct too."""
    result = run_offline("export", "items", f"--from-backup={target}", f"--until={point}")
    if "is uncertain" not in result.stderr:
        assert (result.returncode, parse_items(result.stdout)) == (0, expected_items), result.stderr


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

    poll_condition(is_stalled, 5)


def test_a_time_between_two_timelines_does_not_export_the_restored_rows(tmp_path: Path) -> None:
    target, new_target = str(tmp_path / "archive"), str(tmp_path / "new")
    with run_plain_ledger(tmp_path) as ledger:
        first_seq = ledger.put_item()
        ledger.cluster.run_command("backup", target, "--retain=1h")
        last_seq = ledger.put_item()
        ledger.cluster.run_command("backup", target, "--retain=1h")
    time.sleep(0.01)
    outage_time_ms = read_time_ms()
    with restore_cluster(tmp_path, target, first_seq) as cluster:
        for archive in (target, new_target):
            cluster.run_command("backup", archive, "--retain=1h")
        last_time_ms = read_time_ms()
        cluster.run_command("backup", target)
    for archive in (target, new_target):
        assert_export_fails(archive, "does not cover", f"--until={format_time(outage_time_ms)}")
    assert export_items(target, f"--until={format_time(last_time_ms)}") == ledger.compute_items(first_seq)
    assert export_items(target, "--timeline=1") == ledger.compute_items(last_seq)


def test_a_seq_of_the_restored_cluster_does_not_export_the_abandoned_rows(tmp_path: Path) -> None:
    target = str(tmp_path / "archive")
    with run_plain_ledger(tmp_path) as ledger:
        ledger.cluster.run_command("backup", target, "--retain=1h")
        seqs = [ledger.put_item() for _ in range(20)]
        ledger.cluster.run_command("backup", target, "--retain=1h")
    with restore_cluster(tmp_path, target, seqs[0]) as cluster:
        restored_ledger = Ledger(cluster)
        seq = restored_ledger.put_item()
        restored_ledger.put_item()
        cluster.run_command("backup", target, "--retain=1h")
    assert seq in seqs
    # The restored cluster may have reached the last one since its backup.
    for abandoned_seq in (seq, seqs[-1]):
        assert_export_fails(target, "is ambiguous", f"--until={abandoned_seq}")
        assert export_items(target, f"--until={abandoned_seq}", "--timeline=1") == ledger.compute_items(abandoned_seq)
    for shared_seq in (seqs[0] - 1, seqs[0]):
        assert export_items(target, f"--until={shared_seq}") == ledger.compute_items(shared_seq)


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
            is_covered = poll_condition(lambda: has_time(target, time_ms), 2)
            first_items = export_items(target, f"--until={format_time(time_ms)}") if is_covered else None
            faults.clear_fault("blocked_sync_pattern")
            wait_for_archive(target, write.result())
            wait_until(lambda: has_time(target, time_ms), "the archive has passed the time")
            assert first_items in (None, export_items(target, f"--until={format_time(time_ms)}"))

        # On a busy machine, the archive may not reach the time in a round.
        for _ in range(3):
            compare_exports()


def test_a_slow_clock_of_one_of_two_voters_adds_no_bases(tmp_path: Path) -> None:
    target = str(tmp_path / "archive")
    with run_faulty_ledger(tmp_path, 3) as (ledger, faults):
        stall_cluster_time(ledger, faults)
        with follow_cluster(ledger.cluster, target, "--retain=1h") as follower:
            wait_for_archive(target, 0)
            poll_condition(lambda: ledger.put_item() and count_bases(target) > 1, 5)
            assert follower.poll() is None
    assert count_bases(target) == 1


def test_a_time_that_a_fast_clock_has_skipped_exports_no_earlier_state(tmp_path: Path) -> None:
    target = str(tmp_path / "archive")
    with run_faulty_ledger(tmp_path, 1) as (ledger, faults), follow_cluster(ledger.cluster, target):
        wait_for_archive(target, ledger.put_item())
        faults.set_fault("wall_offset_s", 600)

        def is_ahead() -> bool:
            record = parse_lines(ledger.cluster.run_command("log", f"--from={ledger.put_item()}"))[0]
            return bool(record["timeMs"] > read_time_ms() + 300_000)

        wait_until(is_ahead, "a record has the time of the fast clock")
        wait_for_archive(target, max(ledger.calls))
    assert_export_fails(target, "clock was ahead", f"--until={format_time(read_time_ms() + 5000)}")


@mark_known_issue
def test_the_end_of_an_archive_does_not_pass_the_time_of_a_running_call(tmp_path: Path) -> None:
    """An export at the end's time would lack the call's record, and a later one at that time would have it."""
    target, application = str(tmp_path / "archive"), tmp_path / "application"
    application.mkdir()
    (application / "app.ts").write_text(ENDLESS_APPLICATION)
    cluster = create_cluster(tmp_path / "source", 1)
    cluster.node_flags = ["--query-threads=2", "--speculation-threads=0"]
    with run_cluster(cluster, str(application)), follow_cluster(cluster, target), ThreadPoolExecutor() as pool:
        wait_for_archive(target, 0)

        def has_late_record() -> bool:
            call, ends = pool.submit(cluster.try_command, "call", "runForever"), []
            while not call.done():
                ends.append(list_timelines(target)[-1]["end"])
            record = parse_lines(cluster.run_command("log"))[-1]
            return any(end["seq"] < record["seq"] and end["time"] >= format_time(record["timeMs"]) for end in ends)

        # On a busy machine, the backup may not read during a call.
        check_known_issue(not any(has_late_record() for _ in range(40)), "a record has committed behind the end")


def is_time_stalled(ledger: Ledger) -> bool:
    first_seq = ledger.call_mutation("addNote", text="")
    time.sleep(0.1)
    ledger.call_mutation("addNote", text="")
    records = parse_lines(ledger.cluster.run_command("log", f"--from={first_seq}"))
    return bool(records[0]["timeMs"] == records[-1]["timeMs"])


def test_a_time_exports_no_later_write_after_a_stall_that_the_backup_did_not_follow(tmp_path: Path) -> None:
    target = str(tmp_path / "archive")
    with run_faulty_ledger(tmp_path, 1) as (ledger, faults):
        ledger.cluster.run_command("backup", target, "--retain=1h")
        expected_items = ledger.compute_items(ledger.put_item())
        faults.set_fault("wall_offset_s", -600)
        wait_until(lambda: is_time_stalled(ledger), "cluster time stands still")
        time_ms = read_time_ms()
        time.sleep(0.1)
        ledger.call_mutation("deleteItems")
        faults.clear_fault("wall_offset_s")
        wait_until(lambda: not is_time_stalled(ledger), "cluster time advances")
        later_items, later_time_ms = ledger.compute_items(ledger.put_item()), read_time_ms() + 1
        ledger.cluster.run_command("backup", target, "--retain=1h")
    check_export(target, format_time(time_ms), expected_items)
    assert export_items(target, f"--until={format_time(later_time_ms)}") == later_items


def send_note(url: str, headers: dict[str, str]) -> str | None:
    """Calls a mutation once, and returns the code of its error, if any."""
    with create_session() as session:
        body = session.post(f"{url}/v1/call/addNote", json={"text": ""}, headers=headers, timeout=TIMEOUT_S).json()
    return str(body["error"]["code"]) if "error" in body else None


@mark_known_issue
def test_a_token_stays_valid_when_a_slow_clock_is_corrected_by_more_than_its_lifetime(tmp_path: Path) -> None:
    with run_faulty_ledger(tmp_path, 1) as (ledger, faults):
        # On a busy machine, the next status may precede the call.
        for _ in range(40):
            faults.set_fault("wall_offset_s", -48 * HOUR_S)
            wait_until(lambda: is_time_stalled(ledger), "cluster time stands still")
            faults.clear_fault("wall_offset_s")
            code = send_note(ledger.cluster.urls[0], ledger.headers)
            check_known_issue(code != "token_expired", "the correction expired a valid token")
            wait_until(lambda: send_note(ledger.cluster.urls[0], ledger.headers) is None, "a call commits")
            wait_until(lambda: not is_time_stalled(ledger), "cluster time advances")


def test_a_gateway_with_a_slow_clock_refuses_a_token_that_expired_during_its_suspension(tmp_path: Path) -> None:
    faults, lifetime_s = FaultLibrary(tmp_path / "faults"), 3
    faults.set_fault("wall_offset_s", -600)
    with run_plain_ledger(tmp_path) as ledger, ExitStack() as stack:
        cluster, secret_flag = ledger.cluster, f"--secret-file={ledger.cluster.secret_file}"
        address, node = f"{cluster.host}:{FIRST_CLIENT_PORT + 1}", cluster.processes[0]
        flags = [f"--listen={address}", f"--nodes={cluster.host}:{FIRST_PEER_PORT}", secret_flag]
        with faults.preload_library():
            gateway = stack.enter_context(subprocess.Popen([BINARY, "gateway", *flags]))
        stack.callback(gateway.kill)

        def is_serving() -> bool:
            with suppress(requests.ConnectionError):
                return send_note(f"http://{address}", ledger.headers) is None
            return False

        wait_until(is_serving, "the gateway serves")
        flags = ["--subject=ann", "--role=admin", f"--ttl={lifetime_s}s", secret_flag]
        token = subprocess.check_output([BINARY, "token", *flags], text=True).strip()
        # The node sends no status, and the gateway's monotonic clock omits the pause.
        for process in (node, gateway):
            process.send_signal(signal.SIGSTOP)
        time.sleep(lifetime_s + 3)
        faults.set_fault("monotonic_offset_s", -lifetime_s - 2)
        gateway.send_signal(signal.SIGCONT)
        assert send_note(f"http://{address}", {"Authorization": f"Bearer {token}"}) == "token_expired"
