"""The command line: runs recovery scenarios in parallel, and prints a verdict for each promise."""

import argparse
import asyncio
import random
import shutil
import sys
import tempfile
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from contextlib import redirect_stdout
from dataclasses import dataclass
from math import inf
from pathlib import Path

import aiohttp

from curlew_audit.client import create_client
from curlew_audit.cluster import ENDPOINTS, NODES, Cluster, ClusterError
from curlew_audit.history import Finding
from curlew_audit.recovery.checks import PROMISES, check_history
from curlew_audit.recovery.operator import RecoveryOperator
from curlew_audit.recovery.record import RecoveryHistory
from curlew_audit.recovery.scenarios import SCENARIOS, Scenarios
from curlew_audit.recovery.workload import choose_old_events, create_workload, resume_after_event
from curlew_audit.report import print_verdicts

UPGRADE_PREFIX = "upgrade"
# The promises that only some scenarios exercise.
COUNTED_PROMISES = ("foreign", "sealed", "kept_files", "missing_count", "refusals", "unknown_epoch", "equal_replicas")


@dataclass
class Run:
    """One scenario with one seed."""

    scenario: str
    seed: int
    binary: Path
    first_binary: Path
    directory: Path


async def check_final_state(operator: RecoveryOperator) -> None:
    """All members must serve the last epoch and run tasks, also after they are all killed."""
    expected_epoch = operator.history.epochs[-1]
    await operator.wait_until_ready(ENDPOINTS)
    await operator.kill_nodes(NODES)
    operator.start_nodes(NODES)
    epoch = await operator.wait_until_ready(ENDPOINTS)
    operator.history.require("procedure", epoch == expected_epoch, f"the epoch is {epoch}, expected {expected_epoch}")
    entry_count = len(await operator.export_epoch(NODES, expected_epoch))
    await asyncio.sleep(1.5)
    await operator.cluster.compare_state_hashes()
    entries = await operator.export_epoch(NODES, expected_epoch)
    has_tick = any(entry["operationId"].startswith("tick") for entry in entries[entry_count:])
    operator.history.require("procedure", has_tick, "no task ran in the last 1.5 s")
    client = await create_client(operator.cluster, 0, "resumer")
    for event in choose_old_events(operator.history.frames):
        await resume_after_event(client, event)


async def record_scenario(run: Run, history: RecoveryHistory) -> None:
    async with aiohttp.ClientSession(connector=aiohttp.TCPConnector(limit=0)) as http:
        cluster = Cluster(run.first_binary, run.directory, http, history, has_gateway_credential=run.seed % 2 == 0)
        if run.first_binary != run.binary:
            cluster.has_live_queries, history.upgrade_s = False, inf
        operator = RecoveryOperator(cluster, history, random.Random(f"{run.seed}:{run.scenario}"))
        try:
            await cluster.create_with_chain_app()
            history.epochs.append(await operator.wait_until_ready(ENDPOINTS))
            async with asyncio.TaskGroup() as group:
                tasks = [group.create_task(client) for client in await create_workload(cluster, run.seed)]
                try:
                    await operator.sleep_between(1, 5)
                    await SCENARIOS[run.scenario](Scenarios(operator, run.binary))
                    await check_final_state(operator)
                except ClusterError as error:
                    history.live_findings.append(Finding("procedure", str(error)))
                for task in tasks:
                    task.cancel()
        finally:
            cluster.close()


def audit_scenario(run: Run) -> tuple[list[Finding], Counter[str]]:
    """Returns the findings and the counts of what was exercised. Only a run with findings keeps its directory."""
    run.directory.mkdir()
    history = RecoveryHistory()
    with (run.directory / "steps.txt").open("w") as steps, redirect_stdout(steps):
        asyncio.run(record_scenario(run, history))
    findings = [Finding(each.promise, f"{run.directory.name}: {each.message}") for each in check_history(history)]
    print(f"{run.directory.name}: {dict(Counter(each.promise for each in findings)) or 'held'}", flush=True)
    if findings:
        history.write_json_lines(run.directory / "history.jsonl")
    else:
        shutil.rmtree(run.directory)
    counts = history.operation_counts + Counter(frame.kind for frame in history.frames)
    counts.update(each.procedure if each.head else each.error.get("code", "no reply") for each in history.attempts)
    counts["equal_replicas"] = history.verified_hash_count
    return findings, counts


def main() -> int:
    parser = argparse.ArgumentParser(
        prog="curlew_audit.recovery", description="Audits forced recoveries. Exits with 1 after a violation."
    )
    parser.add_argument("--binary", type=Path, required=True, help="a release build of curlew")
    parser.add_argument("--old-binary", type=Path, help="a build of 46df65c, which adds the upgrade scenarios")
    parser.add_argument("--seeds", type=int, nargs="+", default=[1], help="each runs every scenario (default: 1)")
    parser.add_argument("--scenarios", nargs="+", choices=SCENARIOS, help="the scenarios to run (default: all)")
    parser.add_argument("--jobs", type=int, default=4, help="clusters that run at once (default: 4)")
    arguments = parser.parse_args()
    available = [name for name in SCENARIOS if arguments.old_binary or not name.startswith(UPGRADE_PREFIX)]
    scenarios = arguments.scenarios or available
    if not set(scenarios) <= set(available):
        parser.error("the upgrade scenarios need --old-binary")
    output_directory = Path(tempfile.mkdtemp(prefix="curlew-audit-recovery-"))
    print(f"steps, logs and histories of failed scenarios: {output_directory}", flush=True)
    runs = []
    for seed in arguments.seeds:
        for name in scenarios:
            first_binary = arguments.old_binary if name.startswith(UPGRADE_PREFIX) else arguments.binary
            directory = output_directory / f"{name}-{seed}"
            runs.append(Run(name, seed, arguments.binary.resolve(), first_binary.resolve(), directory))
    with ProcessPoolExecutor(arguments.jobs) as pool:
        results = list(pool.map(audit_scenario, runs))
    findings = [finding for run_findings, _ in results for finding in run_findings]
    counts = sum((run_counts for _, run_counts in results), Counter[str]())
    print("counts:", dict(counts))
    print_verdicts(PROMISES, findings, {promise: counts[promise] > 0 for promise in COUNTED_PROMISES})
    if not findings:
        output_directory.rmdir()
    return 1 if findings else 0


if __name__ == "__main__":
    sys.exit(main())
