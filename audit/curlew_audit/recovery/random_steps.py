"""An operator who gives commands at random during faults, and then one who repairs the cluster by its messages."""

import asyncio
import re
from contextlib import suppress

from curlew_audit.cluster import ENDPOINTS, GATEWAY, NODES, ClusterError
from curlew_audit.recovery.checks import list_observations
from curlew_audit.recovery.operator import RecoveryOperator

MAX_REPAIR_COUNT = 6
REPAIR_DELAY_S = 5


async def recover_as_advised(operator: RecoveryOperator, node: str) -> None:
    """Adds the flags that the command's errors ask for."""
    flags: dict[str, list[str]] = {}
    for _ in range(4):
        parts = (part for flag, values in flags.items() for part in (flag, *values))
        _, output = await operator.run_recover(node, [], *parts)
        if advice := re.search(r"otherwise .*--lost ([\w,]+)", output):
            flags["--lost"] = [advice[1]]
        elif "--from NAME" in output:
            flags["--from"] = [node]
        elif "--skip-damaged" in output:
            flags["--skip-damaged"] = []
        else:
            return


async def run_random_steps(operator: RecoveryOperator, step_count: int) -> None:
    """Commands run in the background, so they overlap each other and the faults."""
    generator = operator.generator
    async with asyncio.TaskGroup() as group:
        for _ in range(step_count):
            node = generator.choice(NODES)
            [step] = generator.choices(["kill", "start", "isolate", "heal", "recover", "readmit"], [2, 2, 3, 1, 4, 2])
            if step == "kill":
                await operator.kill_nodes(generator.sample(NODES, generator.randint(1, 3)))
            elif step == "start":
                operator.start_nodes(NODES)
            elif step in ("isolate", "heal"):
                operator.isolate_endpoints(generator.sample(ENDPOINTS, generator.randint(1, 3) * (step == "isolate")))
            elif step == "recover":
                operator.start_nodes([node])
                await operator.wait_for_statuses([node], bool)
                group.create_task(recover_as_advised(operator, node))
            else:
                for name in await operator.list_sealed_nodes():
                    group.create_task(operator.run_command(node, "member", "readmit", name))
            await operator.sleep_between(0, 4)
    operator.isolate_endpoints([])
    operator.start_nodes(NODES)


async def repair_cluster(operator: RecoveryOperator) -> None:
    """Follows the table "Sealed nodes". No disk was wiped, so each entry that a client saw must still be readable."""
    history = operator.history
    for _ in range(MAX_REPAIR_COUNT):
        await asyncio.sleep(REPAIR_DELAY_S)
        with suppress(ClusterError):
            await operator.wait_until_ready(NODES, 0)
            break
        statuses = await operator.wait_for_statuses(NODES, bool)
        for status in statuses:
            operator.print_step(f"{status['name']} {status['role']} {status['epoch']}: {status.get('detail')}")
        if not any(status["ready"] for status in statuses):
            await recover_as_advised(operator, operator.generator.choice(NODES))
            continue
        for status in statuses:
            if "member readmit" in (status.get("detail") or ""):
                await operator.run_command(operator.generator.choice(NODES), "member", "readmit", status["name"])
    epoch = await operator.wait_until_ready([*NODES, GATEWAY])
    observations = list_observations(history)
    history.epochs = [*dict.fromkeys(each.epoch for each in observations if each.epoch != epoch), epoch]
    history.operation_counts["recoveries"] += len(history.epochs) - 1
    entries = list(await operator.export_epoch(NODES, epoch))
    entries += [entry for export in await operator.export_kept_files(NODES, "*") for entry in export.entries]
    nonces = {entry["nonce"] for entry in entries}
    missing = [each for each in observations if each.entry["nonce"] not in nonces]
    history.require("kept_files", not missing, f"{len(missing)} observations are in no file, such as {missing[:1]}")
