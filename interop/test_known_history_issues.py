"""Open bugs of serial keys after a restore, of the log's readers and retention, and of data that 0.3.0 stored."""

import json
import tarfile
from collections.abc import Iterator
from datetime import UTC, datetime
from pathlib import Path

import pytest

from cluster import DIRECTORY, Cluster, run_nodes, wait_until
from known_issues import (
    check_known_issue,
    mark_known_issue,
    wait_for_nodes,
)
from test_archive import parse_lines


def add_note(cluster: Cluster) -> str:
    return cluster.run_command("call", "addNote", '{"text": ""}').strip()


@pytest.fixture
def upgraded_cluster(tmp_path: Path) -> Iterator[Cluster]:
    """Release 0.3.0 ran `upgraded_app`, and restored a backup with note 1. Note 2, which followed it, was lost."""
    with tarfile.open(DIRECTORY / "upgraded_app/restored-by-0.3.0.tar.gz") as archive:
        archive.extractall(tmp_path, filter="data")
    with run_nodes(Cluster(tmp_path, 1)) as cluster:
        wait_until(lambda: "copied files" in cluster.try_command("status").stdout, "the node has read its files")
        cluster.run_command("recover", "--accept-data-loss", "--latest-copies")
        wait_for_nodes(cluster)
        cluster.run_command("upgrade", "finalize")
        yield cluster


@mark_known_issue
def test_a_cluster_that_0_3_0_restored_does_not_assign_a_lost_serial_key(upgraded_cluster: Cluster) -> None:
    assert [row["id"] for row in parse_lines(upgraded_cluster.run_command("export", "notes"))] == [1]
    check_known_issue(add_note(upgraded_cluster) != "2", "a new row gets the key of the lost note 2")


def test_a_schedule_that_0_3_0_stored_runs_only_on_its_weekday_after_a_deploy(
    upgraded_cluster: Cluster, tmp_path: Path
) -> None:
    source = (DIRECTORY / "upgraded_app/app.ts").read_text() + "export const noop = mutation({ handler() {} });"
    (tmp_path / "app.ts").write_text(source)
    upgraded_cluster.run_command("deploy", tmp_path)

    def list_due_times() -> list[datetime]:
        tasks = json.loads(upgraded_cluster.run_command("call", "$listTasks", '{"state": "pending"}'))["tasks"]
        assert len(tasks) == 2
        return [datetime.fromtimestamp(task["dueMs"] / 1000, UTC) for task in tasks]

    wait_until(lambda: min(list_due_times()) > datetime.now(UTC), "the overdue occurrences have run")
    weekdays = sorted(due_time.isoweekday() for due_time in list_due_times())
    assert weekdays == [1, 4]
