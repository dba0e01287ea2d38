"""The log that nodes retain on disk: its filter, and its limits of size and time."""

import secrets
import shutil
import signal
from contextlib import suppress
from pathlib import Path

from cluster import create_session, run_cluster, wait_until
from known_issues import check_known_issue, mark_known_issue, poll_condition, run_faulty_ledger, wait_for_nodes
from test_archive import Ledger, create_cluster, parse_lines, run_offline


def test_the_log_shows_only_the_changes_of_the_named_tables(tmp_path: Path) -> None:
    with run_cluster(create_cluster(tmp_path / "source", 1), "archive_app") as cluster:
        ledger = Ledger(cluster)
        item_seqs = [ledger.put_item()]
        # Whole pages have no line.
        ledger.write_filler(10)
        item_seqs += [ledger.put_item(), ledger.call_mutation("deleteItems")]
        text = cluster.run_command("log", "--table=items")
        assert [record["seq"] for record in parse_lines(text)] == item_seqs
        assert {change["table"] for record in parse_lines(text) for change in record["mutations"]} == {"items"}
        assert len(parse_lines(cluster.run_command("log", "--table=items", "--table=notes"))) == len(ledger.calls)
        url = f"{cluster.urls[0]}/v1/log"
        assert create_session().get(url, params={"table": "items"}, headers=ledger.headers).text == text
        response = create_session().get(url, params={"table": "item"}, headers=ledger.headers)
        assert response.status_code == 404
        assert 'no table "item"' in response.json()["error"]["message"]
    assert run_offline("log", "--table=items", f"--data-dir={cluster.directory}/n0").stdout == text


def test_a_member_and_a_reader_get_the_log_that_is_only_on_disk(tmp_path: Path) -> None:
    with run_cluster(create_cluster(tmp_path / "source", 3), "archive_app") as cluster:
        ledger, text = Ledger(cluster), secrets.token_urlsafe(600 << 10)
        first_seq = ledger.put_item()
        cluster.stop_node(2, signal.SIGKILL)
        # Over 300 MiB, of which a node keeps 256 MiB in memory.
        for note_id in range(1, 400):
            ledger.call_mutation("addNote", text=text)
            ledger.call_mutation("deleteNote", id=note_id)
        cluster.start_node(2)
        wait_until(lambda: cluster.is_ready(2), "the member has caught up")
        assert "\ncurlew_checkpoint_installs_total 0\n" in create_session().get(f"{cluster.urls[2]}/metrics").text
        cluster.run_command("verify")
        cluster.stop_node(0, signal.SIGKILL)
        cluster.start_node(0)
        wait_until(lambda: cluster.is_ready(0), "the node has restarted")
        assert [record["seq"] for record in parse_lines(cluster.run_command("log", "--table=items"))] == [first_seq]
    shutil.rmtree(cluster.directory)


def test_a_deleted_value_leaves_the_disks_of_an_idle_cluster_after_the_retention_time(tmp_path: Path) -> None:
    with run_cluster(create_cluster(tmp_path / "source", 3, "--log-retention-time=4s"), "archive_app") as cluster:
        ledger, value = Ledger(cluster), secrets.token_urlsafe(24)

        def is_value_stored() -> bool:
            # A file that compaction has just renamed may still hold it.
            with suppress(FileNotFoundError):
                return any(value.encode() in path.read_bytes() for path in cluster.directory.glob("n*/*"))
            return True

        seq = ledger.call_mutation("addNote", text=value)
        assert is_value_stored()
        ledger.call_mutation("deleteNote", id=1)
        last_seq = ledger.put_item()
        wait_until(lambda: not is_value_stored(), "no file holds the deleted value")
        assert "log_compacted" in cluster.try_command("log", f"--from={seq}").stderr
        for index in range(3):
            cluster.stop_node(index, signal.SIGKILL)
        for index in range(3):
            cluster.start_node(index)
        assert ledger.put_item() > last_seq
        wait_until(lambda: all(map(cluster.is_ready, range(3))), "all nodes are ready")
        assert len(parse_lines(cluster.run_command("export", "items"))) == len(ledger.compute_items(max(ledger.calls)))


def test_a_record_expires_although_its_node_restarts_often(tmp_path: Path) -> None:
    # A node first checks its log after a sixteenth of the retention time. The last note outlasts the wait.
    with run_faulty_ledger(tmp_path, 1, "--log-retention-time=160s") as (ledger, faults), faults.preload_library():
        cluster, seq = ledger.cluster, ledger.put_item()
        for hour_count in (2, 4, 6):
            cluster.stop_node(0, signal.SIGTERM)
            faults.set_fault("wall_offset_s", hour_count * 3600)
            cluster.start_node(0)
            wait_for_nodes(cluster)
            cluster.run_command("call", "addNote", '{"text": ""}')
        assert poll_condition(lambda: "log_compacted" in cluster.try_command("log", f"--from={seq}").stderr, 90)


@mark_known_issue
def test_a_record_expires_although_its_node_never_serves_for_a_minute(tmp_path: Path) -> None:
    with run_faulty_ledger(tmp_path, 1, "--log-retention-time=1h") as (ledger, faults), faults.preload_library():
        cluster, seq = ledger.cluster, ledger.put_item()

        def is_expired() -> bool:
            return "log_compacted" in cluster.try_command("log", f"--from={seq}").stderr

        for hour_count in (2, 4, 6, 8):
            cluster.stop_node(0, signal.SIGTERM)
            faults.set_fault("wall_offset_s", hour_count * 3600)
            cluster.start_node(0)
            wait_for_nodes(cluster)
            cluster.run_command("call", "addNote", '{"text": ""}')
        check_known_issue(poll_condition(is_expired, 4), "the log has a record of 8 times --log-retention-time ago")
