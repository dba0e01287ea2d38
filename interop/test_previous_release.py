"""Clusters with nodes of this release and of release 0.4.0, whose binary the variable CURLEW_PREVIOUS_BIN names."""

import json
import os
import signal
import socket
from collections.abc import Iterator
from pathlib import Path

import pytest

from cluster import Cluster, run_nodes, wait_until
from known_issues import wait_for_nodes

PREVIOUS_BINARY = os.environ.get("CURLEW_PREVIOUS_BIN")
pytestmark = pytest.mark.skipif(PREVIOUS_BINARY is None, reason="CURLEW_PREVIOUS_BIN is not set")

APPLICATION = """
import { action, mutation } from "@curlew/server";
export const charge = action({
  retry: { maxAttempts: 10, backoffMs: 600000 },
  request: () => ({ url: "ORIGIN" }),
  handler() {},
});
export const pay = mutation({
  handler(ctx) {
    if (ctx.tasks.get("order")) return "pending";
    ctx.tasks.schedule(charge, {}, { key: "order" });
    return "scheduled";
  },
});
"""


def call_pay(cluster: Cluster) -> object:
    return json.loads(cluster.run_command("call", "pay"))


def has_failed_attempt(cluster: Cluster) -> bool:
    tasks = json.loads(cluster.run_command("call", "$listTasks", '{"state": "pending"}'))["tasks"]
    return [task["attempt"] for task in tasks] == [2]


def upgrade_node(cluster: Cluster, index: int) -> None:
    cluster.stop_node(index, signal.SIGTERM)
    cluster.start_node(index)
    wait_for_nodes(cluster)


@pytest.fixture
def mixed_cluster(tmp_path: Path) -> Iterator[Cluster]:
    """Release 0.4.0 has started the action with the key `order`, which waits for a retry. Only n0 is upgraded."""
    cluster = Cluster(tmp_path, 3)
    cluster.node_flags.append(f"--allow-egress={cluster.host}/32")
    with socket.socket() as origin, pytest.MonkeyPatch.context() as patch:
        # It does not listen, so it refuses each attempt.
        origin.bind((cluster.host, 0))
        (tmp_path / "app.ts").write_text(APPLICATION.replace("ORIGIN", "http://{}:{}/".format(*origin.getsockname())))
        patch.setattr("cluster.BINARY", PREVIOUS_BINARY)
        with run_nodes(cluster):
            cluster.run_command("init")
            wait_for_nodes(cluster)
            cluster.run_command("deploy", tmp_path)
            assert call_pay(cluster) == "scheduled"
            wait_until(lambda: has_failed_attempt(cluster), "the first attempt has failed")
            patch.undo()
            upgrade_node(cluster, 0)
            yield cluster


def test_an_upgraded_leader_finds_an_action_that_0_4_0_started(mixed_cluster: Cluster) -> None:
    mixed_cluster.run_command("verify")
    upgrade_node(mixed_cluster, 1)
    upgrade_node(mixed_cluster, 2)
    assert call_pay(mixed_cluster) == "pending"
    mixed_cluster.run_command("upgrade", "finalize")
    assert call_pay(mixed_cluster) == "pending"
