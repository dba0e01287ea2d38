"""The serial keys after recoveries with wrong clocks."""

import signal
from pathlib import Path

from cluster import Cluster, run_cluster, wait_until
from fault_library import FaultLibrary
from test_archive import create_cluster


def recover_and_insert(cluster: Cluster, index: int) -> int:
    """Recovers node `index` of two stopped nodes, and returns the key of an insert. It stops the node again."""
    cluster.start_node(index)
    arguments = ["recover", "--accept-data-loss", f"--lost=n{1 - index}"]
    wait_until(lambda: cluster.is_ready(index) or cluster.try_command(*arguments).returncode == 0, "it is recovered")
    wait_until(lambda: cluster.is_ready(index), "the recovered node is ready")
    key = int(cluster.run_command("call", "addNote", '{"text": ""}'))
    cluster.stop_node(index, signal.SIGKILL)
    return key


def test_separate_recoveries_assign_different_keys_while_cluster_time_stands_still(tmp_path: Path) -> None:
    cluster, faults = create_cluster(tmp_path / "source", 2), FaultLibrary(tmp_path / "faults")
    faults.set_fault("wall_offset_s", 1800)
    with faults.preload_library(), run_cluster(cluster, "archive_app"):
        for index in range(2):
            cluster.stop_node(index, signal.SIGKILL)
        faults.clear_fault("wall_offset_s")
        first_key, second_key = (recover_and_insert(cluster, index) for index in range(2))
    assert second_key > first_key
