"""Support for tests that assert the right behaviour of an open bug, and are expected to fail at that assertion."""

import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path

import pytest

from cluster import Cluster, run_cluster, wait_until
from fault_library import FaultLibrary
from test_archive import Ledger, create_cluster


class KnownIssueError(Exception):
    """Unlike an `AssertionError` of the set-up, this counts as the expected failure."""


mark_known_issue = pytest.mark.xfail(strict=True, raises=KnownIssueError, reason="known issue")


def check_known_issue(is_correct: bool, message: str) -> None:
    if not is_correct:
        raise KnownIssueError(message)


def poll_condition(condition: Callable[[], object], timeout_s: float) -> bool:
    """Returns whether `condition` was seen to hold within `timeout_s`."""
    deadline = time.monotonic() + timeout_s
    while time.monotonic() < deadline:
        if condition():
            return time.monotonic() < deadline
        time.sleep(0.1)
    return False


def wait_for_nodes(cluster: Cluster) -> None:
    wait_until(lambda: all(map(cluster.is_ready, range(len(cluster.urls)))), "all nodes are ready")


class FaultyCluster(Cluster):
    """A cluster whose first node has `faults` preloaded."""

    def __init__(self, directory: Path, node_count: int) -> None:
        super().__init__(directory, node_count)
        self.faults = FaultLibrary(directory / "faults")

    def start_node(self, index: int) -> None:
        if index > 0:
            return super().start_node(index)
        with self.faults.preload_library():
            super().start_node(index)


@contextmanager
def run_faulty_ledger(directory: Path, node_count: int, *node_flags: str) -> Iterator[tuple[Ledger, FaultLibrary]]:
    cluster = FaultyCluster(directory, node_count)
    cluster.node_flags += node_flags
    with run_cluster(cluster, "archive_app"):
        yield Ledger(cluster), cluster.faults


@contextmanager
def run_plain_ledger(directory: Path, node_count: int = 1) -> Iterator[Ledger]:
    with run_cluster(create_cluster(directory / "source", node_count), "archive_app") as cluster:
        yield Ledger(cluster)
