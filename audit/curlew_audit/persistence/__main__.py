"""The command line: ends and freezes persistent clients while the cluster fails over, and prints the verdicts."""

import argparse
import asyncio
import json
import random
import shutil
import sys
import tempfile
import time
from collections import Counter
from collections.abc import Callable
from contextlib import AsyncExitStack, suppress
from functools import partial
from pathlib import Path

import aiohttp
from aiohttp import web

from curlew_audit.cluster import ENDPOINTS, FIRST_PORT, GATEWAY, PACKAGE_PARENT, RECOVERY_TIMEOUT_S, Cluster
from curlew_audit.faults import FaultInjector, Injection
from curlew_audit.history import History, JsonObject
from curlew_audit.operations import Operator, export_table
from curlew_audit.persistence.checks import PROMISES, KeyRecord, check_key, get_start_ms
from curlew_audit.persistence.hosts import INSECURE_HOST, BrowserHost, Host, NodeHost
from curlew_audit.report import print_verdicts

CLIENT_DIRECTORY = PACKAGE_PARENT / "app" / "persistent"
PAGE_PORT = FIRST_PORT - 1
MAX_CLIENT_COUNT = 3


async def wait_for_report(host: Host, is_expected: Callable[[JsonObject], bool]) -> None:
    """The checks report what is missing after the timeout."""
    first_index = len(host.record.reports)
    with suppress(TimeoutError):
        async with asyncio.timeout(RECOVERY_TIMEOUT_S):
            while not any(map(is_expected, host.record.reports[first_index:])):
                await asyncio.sleep(0.05)


async def restart_alone(host: Host, is_draining: bool = False) -> None:
    """Ends all clients, and starts one that must adopt all their slots."""
    await host.end_all_clients()
    restart_ms = time.time() * 1000
    host.record.restart_times_ms.append(restart_ms)

    def is_own_result(report: JsonObject) -> bool:
        return "operationId" in report and "result" in report and get_start_ms(report["operationId"]) >= restart_ms

    is_expected = (lambda report: report["kind"] == "drained") if is_draining else is_own_result
    await asyncio.gather(wait_for_report(host, is_expected), host.start_client(is_draining))


async def inject_client_faults(host: Host, end_s: float) -> None:
    generator = host.generator
    await restart_alone(host)
    while time.monotonic() < end_s:
        await asyncio.sleep(generator.uniform(0, generator.choice([0.4, 2])))
        client_id, *other_ids = generator.sample(host.client_ids, len(host.client_ids))
        choice = generator.random()
        if choice < 0.06:
            await restart_alone(host)
        elif choice < 0.25:
            freeze = host.freeze_client(client_id, generator.uniform(0.2, 4))
            await asyncio.gather(freeze, *map(host.replace_client, other_ids))
        elif host.record.is_shared and len(host.client_ids) < MAX_CLIENT_COUNT:
            host.record_fault("duplicate")
            await host.start_client()
        elif other_ids and choice < 0.5:
            await host.end_client(client_id)
        else:
            await host.replace_client(client_id)
    await restart_alone(host, is_draining=True)


async def inject_node_faults(cluster: Cluster, seed: int, end_s: float) -> None:
    injector = FaultInjector(cluster, Operator(cluster, seed), seed)
    injections: list[Injection] = [
        partial(injector.stop_nodes, 1, with_leader=True),
        partial(injector.stop_nodes, 5, with_leader=True),
        partial(injector.pause_nodes, 1),
        partial(injector.isolate_nodes, 2),
        partial(injector.damage_disks, is_wipe=True),
        partial(cluster.stop_processes, [GATEWAY]),
        injector.kill_successive_leaders,
    ]
    generator = random.Random(seed)
    while time.monotonic() < end_s:
        await injector.sleep_between(1, 3)
        await generator.choice(injections)()
        cluster.history.operation_counts["cluster faults"] += 1
        cluster.block_links([])
        await cluster.wait_until_ready()


async def create_hosts(cluster: Cluster, library: Path, seed: int) -> list[Host]:
    """Returns, for each kind of storage, a key with one client at a time and a shared one."""
    hosts: list[Host] = []
    for kind in ("files", "key-value", "secure-tabs", "insecure-tabs"):
        for is_shared in (False, True):
            key = f"{kind}-{'shared' if is_shared else 'exclusive'}"
            record = KeyRecord(key, is_shared, has_slot_locks=kind in ("files", "secure-tabs"))
            directory = cluster.directory / key
            directory.mkdir()
            urls = [cluster.get_url(name) for name in ENDPOINTS]
            configuration = {"urls": urls, "token": await cluster.create_token(key)}
            if kind.endswith("tabs"):
                configuration["storage"] = "indexedDB"
                page_url = f"http://{cluster.host if record.has_slot_locks else INSECURE_HOST}:{PAGE_PORT}/page.html"
                hosts.append(BrowserHost(record, configuration, directory, seed, page_url, cluster.http))
            else:
                configuration |= {"storage": kind, "libraryUrl": (library / "node.js").as_uri()}
                hosts.append(NodeHost(record, configuration, directory, seed, CLIENT_DIRECTORY / "process.js"))
    return hosts


async def run_audit(binary: Path, library: Path, directory: Path, seed: int, duration_s: float) -> bool:
    """Returns whether every promise held."""
    history = History()
    async with AsyncExitStack() as stack:
        http = await stack.enter_async_context(aiohttp.ClientSession())
        cluster = Cluster(binary, directory, http, history, has_gateway_credential=False)
        stack.callback(cluster.close)
        cluster.allowed_origins = [f"http://{host}:{PAGE_PORT}" for host in (cluster.host, INSECURE_HOST)]
        await cluster.create_with_chain_app()
        application = web.Application()
        application.add_routes([web.static("/library", library), web.static("/", CLIENT_DIRECTORY)])
        runner = web.AppRunner(application)
        await runner.setup()
        stack.push_async_callback(runner.cleanup)
        await web.TCPSite(runner, cluster.host, PAGE_PORT).start()
        hosts = await create_hosts(cluster, library, seed)
        end_s = time.monotonic() + duration_s
        async with asyncio.TaskGroup() as group:
            group.create_task(inject_node_faults(cluster, seed, end_s))
            for host in hosts:
                stack.push_async_callback(host.end_all_clients)
                group.create_task(inject_client_faults(host, end_s))
        entries = await export_table(cluster, "entries")
    (directory / "entries.json").write_text(json.dumps(entries))
    for record in (host.record for host in hosts):
        (directory / f"{record.key}.jsonl").write_text("".join(json.dumps(each) + "\n" for each in record.reports))
        kinds = Counter("restored outcome" if each.get("isRestored") else each["kind"] for each in record.reports)
        print(f"{record.key}: {dict(kinds)}")
    print("commits:", len(entries))
    print("faults:", dict(sum((host.fault_counts for host in hosts), history.operation_counts)))
    findings = history.live_findings + [finding for host in hosts for finding in check_key(host.record, entries)]
    print_verdicts(PROMISES, findings, {})
    return not findings


def main() -> int:
    parser = argparse.ArgumentParser(
        prog="curlew_audit.persistence", description="Audits client persistence. Exits with 1 after a violation."
    )
    parser.add_argument("--binary", type=Path, required=True, help="a release build of curlew")
    parser.add_argument("--library", type=Path, required=True, help="the directory dist of a built @curlew/client")
    parser.add_argument("--seed", type=int, default=1, help="chooses the faults (default: 1)")
    parser.add_argument("--duration-s", type=float, default=120, help="time of fault injection (default: 120)")
    arguments = parser.parse_args()
    binary, library = arguments.binary.resolve(), arguments.library.resolve()
    if not (library / "node.js").exists():
        parser.error(f"--library {library} has no node.js: run `npm run build` in sdk/typescript")
    output_directory = Path(tempfile.mkdtemp(prefix=f"curlew-audit-persistence-{arguments.seed}-"))
    print(f"logs, reports and stores after a violation: {output_directory}", flush=True)
    if not asyncio.run(run_audit(binary, library, output_directory, arguments.seed, arguments.duration_s)):
        return 1
    shutil.rmtree(output_directory)
    return 0


if __name__ == "__main__":
    sys.exit(main())
