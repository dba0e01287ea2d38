"""What a restored cluster knows of the time after its backup."""

import json
import shutil
import signal
import subprocess
import time
from pathlib import Path

import pytest

from cluster import BINARY, TIMEOUT_S, Cluster, create_session, run_nodes, wait_until
from fault_library import FaultLibrary
from known_issues import FaultyCluster, check_known_issue, mark_known_issue, run_faulty_ledger, run_plain_ledger
from test_archive import create_cluster, follow_cluster, parse_items, parse_lines, stop_follower, wait_for_archive


def add_note(cluster: Cluster) -> str:
    return cluster.run_command("call", "addNote", '{"text": ""}').strip()


def get_call_status(cluster: Cluster, headers: dict[str, str]) -> int:
    """Repeats the call if the gateway has resent it to another node, whose refusal leaves the outcome unknown."""
    url, statuses = f"{cluster.urls[-1]}/v1/call/deleteNote", []

    def send_call() -> bool:
        response = create_session().post(url, json={"id": 1}, headers=headers)
        statuses.append(response.status_code)
        return response.status_code != 504 or not response.json()["error"]["message"].endswith("(token_revoked)")

    wait_until(send_call, "the call has a known outcome")
    return statuses[-1]


def create_headers(cluster: Cluster, subject: str) -> dict[str, str]:
    command = [BINARY, "token", f"--secret-file={cluster.secret_file}", f"--subject={subject}", "--role=admin"]
    return {"Authorization": f"Bearer {subprocess.check_output(command).decode().strip()}"}


def create_backup_copies(directory: Path) -> tuple[Path, Path]:
    with run_plain_ledger(directory) as ledger:
        add_note(ledger.cluster)
        ledger.cluster.run_command("backup", directory / "backup")
    return directory / "backup", shutil.copytree(directory / "backup", directory / "copy")


def restore_and_add_note(directory: Path, backup: Path, *flags: str) -> str:
    with run_nodes(create_cluster(directory, 1)) as cluster:
        cluster.run_command("restore", backup, *flags)
        return add_note(cluster)


def test_restores_from_two_copies_of_a_backup_assign_different_serial_keys(tmp_path: Path) -> None:
    backup, copy = create_backup_copies(tmp_path)
    keys = [restore_and_add_note(tmp_path / "first", backup), restore_and_add_note(tmp_path / "second", copy)]
    assert int(keys[0]) + 2048 < int(keys[1])


def get_term(cluster: Cluster) -> int:
    wait_until(lambda: cluster.is_ready(0), "the node is ready")
    return int(create_session().get(f"{cluster.urls[0]}/v1/status").json()["term"])


def test_a_cluster_restored_from_an_archive_repeats_no_term_of_the_archived_log(tmp_path: Path) -> None:
    target = str(tmp_path / "archive")
    with run_plain_ledger(tmp_path) as ledger, follow_cluster(ledger.cluster, target):
        wait_for_archive(target, ledger.put_item())
        for _ in range(2):
            ledger.cluster.stop_node(0, signal.SIGTERM)
            ledger.cluster.start_node(0)
            last_term = get_term(ledger.cluster)
        wait_for_archive(target, ledger.put_item())
    with run_nodes(create_cluster(tmp_path / "restored", 1)) as cluster:
        cluster.run_command("restore", target)
        assert get_term(cluster) > last_term
        add_note(cluster)


def test_a_refused_restore_does_not_count_for_serial_blocks(tmp_path: Path) -> None:
    backup, copy = create_backup_copies(tmp_path)
    with run_nodes(create_cluster(tmp_path / "first", 2)) as cluster:
        cluster.stop_node(1, signal.SIGKILL)

        def is_refused() -> bool:
            result = cluster.try_command("restore", backup, "--timeout=2s")
            assert result.returncode == 1, result.stderr
            # On a busy machine, an attempt can time out before its last request.
            return "n1" in result.stderr or any(backup.glob("restored-*"))

        wait_until(is_refused, "the restore is refused")
        cluster.start_node(1)
        cluster.run_command("restore", backup)
        first_key = add_note(cluster)
    # Release 0.4.0 documented one more than the number of restores.
    second_key = restore_and_add_note(tmp_path / "second", copy, "--serial-blocks=2")
    assert first_key != second_key


def test_restores_of_a_table_with_few_remaining_keys_assign_different_ones(tmp_path: Path) -> None:
    highest_key, backup = 9 * 10**15, tmp_path / "backup"
    (tmp_path / "notes.jsonl").write_text(json.dumps({"id": highest_key, "text": ""}))
    with run_plain_ledger(tmp_path) as ledger:
        ledger.cluster.run_command("import", "notes", tmp_path / "notes.jsonl")
        ledger.cluster.run_command("backup", backup)
    keys = [int(restore_and_add_note(tmp_path / name, backup)) for name in ("first", "second")]
    assert all(highest_key + 2**32 < key < 2**53 for key in keys)
    assert abs(keys[0] - keys[1]) >= 2**32


def restore_later_and_earlier_backup(tmp_path: Path, used_key_count: int) -> tuple[int, int, int]:
    """Returns the source's last key, and the first key of each restore."""
    (tmp_path / "notes.jsonl").write_text(json.dumps({"id": used_key_count, "text": ""}))
    with run_plain_ledger(tmp_path) as ledger:
        ledger.cluster.run_command("backup", tmp_path / "monday")
        ledger.cluster.run_command("import", "notes", tmp_path / "notes.jsonl")
        ledger.cluster.run_command("backup", tmp_path / "tuesday")
        last_key = int(add_note(ledger.cluster))
    keys = [restore_and_add_note(tmp_path / f"from-{name}", tmp_path / name) for name in ("tuesday", "monday")]
    return last_key, int(keys[0]), int(keys[1])


@pytest.mark.parametrize("used_key_count", [1, 4_000_000_000])
def test_a_restore_of_an_earlier_backup_passes_the_keys_of_a_later_one(tmp_path: Path, used_key_count: int) -> None:
    last_key, first_restore_key, second_restore_key = restore_later_and_earlier_backup(tmp_path, used_key_count)
    assert last_key + 2**32 < first_restore_key < second_restore_key


@mark_known_issue
def test_a_restore_passes_the_keys_of_a_backup_from_a_later_block(tmp_path: Path) -> None:
    _, first_restore_key, second_restore_key = restore_later_and_earlier_backup(tmp_path, 5_000_000_000)
    check_known_issue(first_restore_key < second_restore_key, "the second restore starts below the first")


@pytest.mark.parametrize("has_log", [True, False])
def test_a_restore_keeps_every_later_revocation_of_the_archive(tmp_path: Path, has_log: bool) -> None:
    target = str(tmp_path / "archive")
    with run_plain_ledger(tmp_path) as ledger:
        source = ledger.cluster

        def revoke_new_token(subject: str) -> dict[str, str]:
            headers = create_headers(source, subject)
            status = get_call_status(source, headers)
            # A token's issue time may lie in the second of the subject's last revocation.
            if status == 401:
                return revoke_new_token(subject)
            assert status == 200
            ledger.call_mutation("revokeSubject", subject=subject)
            return headers

        revoked_headers = [revoke_new_token("amy")]
        seq = json.loads(source.run_command("backup", target, "--retain=1d"))["seq"]
        seq = ledger.put_item() if has_log else seq
        # These are in a later base, and the last is only in the log after it.
        revoked_headers += [revoke_new_token("amy"), revoke_new_token("bob")]
        source.run_command("backup", target)
        with follow_cluster(source, target):
            revoked_headers.append(revoke_new_token("cid"))
            wait_for_archive(target, max(ledger.calls))
    restored = create_cluster(tmp_path / "restored", 2)
    shutil.copy(source.secret_file, restored.secret_file)
    with run_nodes(restored):
        restored.run_command("restore", target, f"--until={seq}")
        assert parse_items(restored.run_command("export", "items")) == ledger.compute_items(seq)
        assert [get_call_status(restored, headers) for headers in revoked_headers] == [401] * 4
        assert get_call_status(restored, ledger.headers) == 200
        restored.run_command("call", "revokeSubject", '{"subject": "bob"}')
        restored.run_command("verify")


def test_a_restore_keeps_the_revocation_of_a_missing_log_file(tmp_path: Path) -> None:
    target = str(tmp_path / "archive")
    with run_plain_ledger(tmp_path) as ledger:
        headers = create_headers(ledger.cluster, "amy")
        seq = json.loads(ledger.cluster.run_command("backup", target, "--retain=1d"))["seq"]
        with follow_cluster(ledger.cluster, target) as follower:
            wait_for_archive(target, ledger.call_mutation("revokeSubject", subject="amy"))
            # The stop writes the parity.
            stop_follower(follower)
    max(tmp_path.glob("archive/timelines/*/log/*")).unlink()
    restored = create_cluster(tmp_path / "restored", 1)
    shutil.copy(ledger.cluster.secret_file, restored.secret_file)
    with run_nodes(restored):
        restored.run_command("restore", target, f"--until={seq}")
        assert [get_call_status(restored, headers), get_call_status(restored, ledger.headers)] == [401, 200]


def test_a_revocation_by_a_fast_clock_refuses_no_token_from_after_the_restore(tmp_path: Path) -> None:
    target = str(tmp_path / "archive")
    with run_faulty_ledger(tmp_path, 1) as (ledger, faults):
        source = ledger.cluster
        revoked_headers = create_headers(source, "amy")
        seq = json.loads(source.run_command("backup", target, "--retain=1d"))["seq"]
        faults.set_fault("wall_offset_s", 86_400)
        with faults.preload_library():

            def revoke_in_future() -> bool:
                result = source.try_command("call", "revokeSubject", '{"subject": "amy"}')
                records = parse_lines(source.try_command("log").stdout)
                return result.returncode == 0 and records[-1]["timeMs"] > (time.time() + 80_000) * 1000

            wait_until(revoke_in_future, "a revocation has the time of the fast clock")
            source.run_command("backup", target)
    restored = create_cluster(tmp_path / "restored", 1)
    shutil.copy(source.secret_file, restored.secret_file)
    with run_nodes(restored):
        restored.run_command("restore", target, f"--until={seq}")
        assert get_call_status(restored, revoked_headers) == 401
        wait_until(lambda: get_call_status(restored, create_headers(restored, "amy")) == 200, "a new token works")


def test_a_slow_clock_of_the_command_does_not_date_a_restore_too_early(tmp_path: Path) -> None:
    """Actions that are due before that time get `isUncertain`."""
    backup, _ = create_backup_copies(tmp_path)
    faults = FaultLibrary(tmp_path / "command_faults")
    faults.set_fault("wall_offset_s", -600)
    with run_nodes(create_cluster(tmp_path / "restored", 1)) as cluster:
        start_ms = int(time.time() * 1000)
        with faults.preload_library():
            cluster.run_command("restore", backup)
        url, headers = f"{cluster.urls[0]}/v1/admin", cluster.create_headers("admin")
        head = create_session().post(url, json={"archive": {"getHead": {}}}, headers=headers).json()
    assert head["restoredAtMs"] >= start_ms


@mark_known_issue
def test_one_fast_clock_of_three_nodes_does_not_date_a_restore_in_the_future(tmp_path: Path) -> None:
    """Until that time, new actions get `isUncertain`, and an archive accepts a copy beside its source."""
    backup, _ = create_backup_copies(tmp_path)
    (tmp_path / "restored").mkdir()
    cluster = FaultyCluster(tmp_path / "restored", 3)
    cluster.faults.set_fault("wall_offset_s", 1800)
    with run_nodes(cluster):
        command = [BINARY, "restore", str(backup), f"--url={cluster.urls[0]}", f"--secret-file={cluster.secret_file}"]
        subprocess.run(command, check=True, timeout=TIMEOUT_S)
        url, headers = f"{cluster.urls[0]}/v1/admin", cluster.create_headers("admin")
        head = create_session().post(url, json={"archive": {"getHead": {}}}, headers=headers).json()
    check_known_issue(head["restoredAtMs"] <= time.time() * 1000, "the restore has the time of the fast clock")


def test_resume_ends_a_restores_pause_of_a_former_action(tmp_path: Path) -> None:
    def deploy_declarations(cluster: Cluster, **kinds: str) -> None:
        options = {"action": 'request: () => ({ url: "http://127.0.0.1:1/" }), handler() {}', "task": "handler() {}"}
        lines = [f"export const {name} = {kind}({{ {options[kind]} }});" for name, kind in kinds.items()]
        (tmp_path / "app").mkdir(exist_ok=True)
        (tmp_path / "app/app.ts").write_text('import { action, task } from "@curlew/server";' + "".join(lines))
        cluster.run_command("deploy", tmp_path / "app")

    with run_nodes(create_cluster(tmp_path / "source", 1)) as source:
        source.run_command("init")
        deploy_declarations(source, changed="action", dropped="action", harmful="action", plain="task")
        source.run_command("pause", "harmful", "plain")
        source.run_command("backup", tmp_path / "backup")
    with run_nodes(create_cluster(tmp_path / "restored", 1)) as cluster:
        cluster.run_command("restore", tmp_path / "backup")
        deploy_declarations(cluster, changed="task", plain="task")
        assert cluster.run_command("resume").splitlines() == ["resumed changed", "resumed dropped"]
        assert cluster.run_command("pause", "--list").splitlines() == ["harmful", "plain"]
