"""One run: starts the cluster and the clients, injects faults, drains the listeners and reads the final journal."""

import asyncio
import random
import re
import time
from collections import Counter
from collections.abc import Coroutine
from pathlib import Path

import aiohttp

from curlew_audit import guard_clients, integrations
from curlew_audit.callers import SessionCaller, run_http_caller, run_pinned_caller, settle_operation
from curlew_audit.client import BACKOFF_S, Client, create_client
from curlew_audit.cluster import RECOVERY_TIMEOUT_S, REPLICAS, Cluster, ClusterError
from curlew_audit.faults import FaultInjector
from curlew_audit.history import FLOODING_SUBJECT, REFUSED_SUBJECT, Attempt, Finding, History, JsonObject
from curlew_audit.identities import run_identity_caller
from curlew_audit.jobs import JobScheduler
from curlew_audit.layouts import LayoutListener, run_layout_caller
from curlew_audit.listeners import EventStreamListener, Listener, WebSocketListener
from curlew_audit.market_clients import BurstCaller, MarketListener
from curlew_audit.movers import MovingListener
from curlew_audit.operations import Operator, export_table
from curlew_audit.preload import PreloadedLibrary
from curlew_audit.revocations import run_revocations

HTTP_CALLER_COUNT = 16
SESSION_COUNT = 4
BURST_SESSION_COUNT = 3
IDENTITY_CALLER_COUNT = 4
ORDER_CALLER_COUNT = 3
PRESENT_CLIENT_COUNT = 3
# Longer than any hold of app/market.ts lasts.
HOLD_TIMEOUT_S = 3
WARM_UP_S = 3
TICK_INTERVALS_MS = [70, 250, 1000]


async def read_journal(client: Client) -> list[JsonObject]:
    """Reads the whole journal, each page from a random endpoint."""
    journal: list[JsonObject] = []
    while True:
        endpoint = client.generator.choice(client.cluster.endpoints)
        args = {"from": journal[-1]["position"] + 1 if journal else 0}
        attempt = await client.call_procedure(endpoint, "readJournal", args, is_recorded=False)
        page = attempt.response.get("result")
        if page == []:
            return journal
        if page is None:
            await asyncio.sleep(BACKOFF_S)
        journal += page or []


async def drain_listeners(listeners: list[Listener], market_listener: MarketListener, last: Attempt) -> None:
    """Waits until every listener has passed `last`. The event checks report those that have not."""
    position, seq = last.response["result"]["position"], last.response["seq"]
    deadline_s = time.monotonic() + RECOVERY_TIMEOUT_S
    while time.monotonic() < deadline_s:
        if all(listener.position > position for listener in listeners) and market_listener.seq >= seq:
            return
        await asyncio.sleep(BACKOFF_S)


async def estimate_speculations(cluster: Cluster) -> None:
    """Counts the records that workers executed in an interval without faults, to show that the load has a backlog."""
    leader = await cluster.find_leader()
    first_count = await cluster.count_records_without_execution(leader)
    await asyncio.sleep(WARM_UP_S)
    count = await cluster.count_records_without_execution(leader) - first_count
    cluster.history.operation_counts["speculations in the warm-up"] = count


async def create_integration_callers(cluster: Cluster, seed: int) -> list[Coroutine[None, None, None]]:
    ordering = [await create_client(cluster, seed, f"orders{index}") for index in range(ORDER_CALLER_COUNT)]
    present = [await create_client(cluster, seed, f"driver{index}", "driver") for index in range(PRESENT_CLIENT_COUNT)]
    limited = await create_client(cluster, seed, "limited")
    return [
        *map(integrations.run_order_caller, ordering),
        *map(integrations.run_present_client, present),
        integrations.run_limited_caller(limited),
    ]


async def run_workload(cluster: Cluster, seed: int, duration_s: float) -> None:
    """Fills `cluster.history`."""
    history = cluster.history
    auditor = await create_client(cluster, seed, "auditor")
    set_up = await settle_operation(auditor, ("setUp", {"operationId": "setUp", "intervalsMs": TICK_INTERVALS_MS}))
    clients = await asyncio.gather(*(create_client(cluster, seed, f"http{i}") for i in range(HTTP_CALLER_COUNT)))
    sessions = await asyncio.gather(*(create_client(cluster, seed, f"session{i}") for i in range(SESSION_COUNT)))
    pinned = await asyncio.gather(*(create_client(cluster, seed, f"pinned-{name}") for name in cluster.endpoints))
    operator = Operator(cluster, seed)
    await operator.import_parcels()
    await settle_operation(auditor, ("fillMarket", {"operationId": "fillMarket"}))
    history.market_attempts += [each for each in history.attempts if each.procedure == "fillMarket"]
    history.attempts = [each for each in history.attempts if each.procedure != "fillMarket"]
    market_listener = MarketListener(await create_client(cluster, seed, "market"), set_up.response["cursor"])
    burst_callers = [
        BurstCaller(await create_client(cluster, seed, f"burst{index}"), is_binary=index % 2 == 0)
        for index in range(BURST_SESSION_COUNT)
    ]
    refused_client = await create_client(cluster, seed, REFUSED_SUBJECT)
    mixed_sessions = [
        guard_clients.MixedSession(await create_client(cluster, seed, name), is_binary, refused_share)
        for name, is_binary, refused_share in [("mixed", True, 0.3), (FLOODING_SUBJECT, False, 0.1)]
    ]
    schedulers = [JobScheduler(await create_client(cluster, seed, f"jobs{index}")) for index in range(2)]
    draining_sessions: list[SessionCaller | JobScheduler] = [*burst_callers, *mixed_sessions, *schedulers]
    record_end_listener = guard_clients.RecordEndListener(
        await create_client(cluster, seed, "recordEnds"), set_up.response["cursor"]
    )
    listeners: list[Listener] = []
    for index, client in enumerate(clients[:8]):
        rooms = [f"branch:{index % 4}", f"owner:{client.name}", "ledger" if index < 2 else f"branch:{(index + 1) % 4}"]
        listener_type = WebSocketListener if index % 2 else EventStreamListener
        listener_client = Client(client.name, client.token, cluster, random.Random(f"{seed}:listener{index}"))
        listeners.append(listener_type(listener_client, rooms, offline_s=15 if index >= 6 else 0))
    movers = [
        MovingListener(await create_client(cluster, seed, f"mover-{name}"), name, set_up.response)
        for name in cluster.endpoints
    ]
    listeners += movers

    async with asyncio.TaskGroup() as group:
        listener_tasks = [
            group.create_task(listener.run()) for listener in [*listeners, market_listener, record_end_listener]
        ]
        draining_tasks = [group.create_task(session.run()) for session in draining_sessions]
        callers = [
            run_revocations(await create_client(cluster, seed, "revoker")),
            guard_clients.run_withdrawals(await create_client(cluster, seed, "granter")),
            guard_clients.run_retries(await create_client(cluster, seed, "retryRevoker")),
            guard_clients.run_refused_caller(refused_client),
            guard_clients.MixedSession(refused_client, is_binary=False, refused_share=1).run(),
            guard_clients.run_pauses(operator.admin),
            guard_clients.run_pausable_caller(await create_client(cluster, seed, "pausable")),
            run_layout_caller(await create_client(cluster, seed, "layoutCaller")),
            LayoutListener(await create_client(cluster, seed, "layoutListener"), set_up.response["cursor"]).run(),
            *(run_identity_caller(cluster, seed, f"identity{index}") for index in range(IDENTITY_CALLER_COUNT)),
            *map(run_http_caller, clients),
            *map(run_pinned_caller, pinned, cluster.endpoints),
            *(SessionCaller(client, is_binary=index % 2 == 1).run() for index, client in enumerate(sessions)),
        ]
        caller_tasks = [group.create_task(caller) for caller in callers]
        try:
            await estimate_speculations(cluster)
            # An action's claims are records without an execution, which that estimate would count.
            caller_tasks += map(group.create_task, await create_integration_callers(cluster, seed))
            await FaultInjector(cluster, operator, seed).run_schedule(duration_s)
        except ClusterError as error:
            history.live_findings.append(Finding("recovery", f"after {history.faults[-1].name}: {error}"))
            cluster.block_links([])
            cluster.start_stopped_processes()
        for task in caller_tasks:
            task.cancel()
        for mover in movers:
            mover.call_due_s = float("inf")
        for session in draining_sessions:
            session.is_draining = True
        async with asyncio.timeout(RECOVERY_TIMEOUT_S):
            await asyncio.wait(draining_tasks)
            await asyncio.sleep(HOLD_TIMEOUT_S)
            last = await settle_operation(auditor, ("writeBlob", {"operationId": "last", "id": 0, "size": 1}))
        history.drained_position = last.response["result"]["position"]
        await drain_listeners(listeners, market_listener, last)
        for task in listener_tasks:
            task.cancel()
    async with asyncio.timeout(RECOVERY_TIMEOUT_S):
        history.journal = await read_journal(auditor)
        history.job_runs = {row["id"]: row["count"] for row in await export_table(cluster, "jobRuns")}
        await operator.export_items()
        await operator.check_imported_rows()
    await integrations.export_integration_tables(cluster)


async def record_history(binary: Path, directory: Path, seed: int, duration_s: float, history: History) -> None:
    """Runs the audit's workload against `binary`, with all files in `directory`."""
    async with aiohttp.ClientSession(connector=aiohttp.TCPConnector(limit=0)) as http:
        cluster = Cluster(binary, directory, http, history, has_gateway_credential=seed % 2 == 0, replicas=REPLICAS)
        cluster.engine_generator = random.Random(f"{seed}:engines")
        cluster.preload = PreloadedLibrary(directory)
        cluster.node_arguments = ["--allow-egress", f"{cluster.host}/32"]
        try:
            await cluster.create()
            async with integrations.serve_origin(cluster, seed):
                await run_workload(cluster, seed, duration_s)
        finally:
            cluster.close()
    for path in directory.glob("*.log"):
        runs = Counter(re.findall(r"recurring task run (\d+) (\d+)", path.read_text(errors="replace")))
        history.repeated_occurrences += [(int(every), int(due)) for (every, due), count in runs.items() if count > 1]
    history.operation_counts["repeated occurrences of recurring tasks"] = len(history.repeated_occurrences)
