"""`curlew log` prints every retained change that it was asked for, or fails."""

import signal
from pathlib import Path

from cluster import DIRECTORY, wait_until
from known_issues import run_plain_ledger, wait_for_nodes
from test_archive import parse_lines, run_offline


def test_a_reader_of_a_replaced_table_gets_its_changes_or_an_error(tmp_path: Path) -> None:
    (tmp_path / "app.ts").write_text(
        (DIRECTORY / "archive_app/app.ts").read_text().replace("notes", "memos"), encoding="utf-8"
    )
    with run_plain_ledger(tmp_path) as ledger:
        cluster, seq = ledger.cluster, ledger.call_mutation("addNote", text="old")
        cursor = parse_lines(cluster.run_command("log", f"--from={seq}"))[0]["cursor"]
        delete_seq = ledger.call_mutation("deleteNote", id=1)
        arguments = ("log", "--table=notes", f"--after={cursor}")
        assert [record["seq"] for record in parse_lines(cluster.run_command(*arguments))] == [delete_seq]
        cluster.run_command("deploy", tmp_path, "--allow-drop=notes")
        cluster.run_command("deploy", DIRECTORY / "archive_app", "--allow-drop=memos")
        result = cluster.try_command(*arguments)
        assert (result.returncode, result.stdout) == (1, "")
        assert "another table has that name now" in result.stderr
        # A reader without a position means the present table.
        seq = ledger.call_mutation("addNote", text="new")
        [record] = parse_lines(cluster.run_command("log", "--table=notes"))
        assert record["seq"] == seq
        assert cluster.run_command("log", "--table=notes", f"--after={record['cursor']}") == ""
        assert cluster.run_command("log", "--table=items", f"--after={cursor}") == ""


def test_the_log_is_read_from_the_next_url_if_a_node_lacks_its_records(tmp_path: Path) -> None:
    with run_plain_ledger(tmp_path, 2) as ledger:
        cluster, seq = ledger.cluster, ledger.put_item()
        # Like a node that has fetched a checkpoint, n0 then has a shorter log than n1.
        cluster.stop_node(0, signal.SIGTERM)
        cluster.node_flags.append("--log-retention-time=1s")
        cluster.start_node(0)
        wait_for_nodes(cluster)
        ledger.put_item()
        arguments = ("log", f"--from={seq}", f"--secret-file={cluster.secret_file}")
        wait_until(lambda: "log_compacted" in run_offline(*arguments, f"--url={cluster.urls[0]}").stderr, "it expires")
        assert parse_lines(run_offline(*arguments, f"--url={cluster.urls[1]}").stdout)[0]["seq"] == seq
        # The command leaves a URL that is briefly unavailable.
        results = [cluster.try_command("log", f"--from={seq}") for _ in range(5)]
        assert parse_lines(cluster.run_command("log", "--table=items"))[0]["seq"] == seq
    for result in results:
        assert "log_compacted" not in result.stderr, f"log fails although n1 has seq {seq}"
        assert parse_lines(result.stdout)[0]["seq"] == seq


def test_a_record_names_the_subjects_that_it_revokes(tmp_path: Path) -> None:
    with run_plain_ledger(tmp_path) as ledger:
        seq = ledger.call_mutation("revokeSubject", subject="bob")
        ledger.put_item()
        records = parse_lines(ledger.cluster.run_command("log", f"--from={seq}"))
    assert [record.get("revokedSubjects") for record in records[:2]] == [["bob"], None]
