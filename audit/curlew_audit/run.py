"""One run: starts the cluster and the clients, injects faults, drains the listeners and reads the final journal."""

import asyncio
import random
import time
from pathlib import Path

import aiohttp

from curlew_audit.callers import SessionCaller, run_http_caller, run_pinned_caller, settle_operation
from curlew_audit.client import BACKOFF_S, Client
from curlew_audit.cluster import ENDPOINTS, RECOVERY_TIMEOUT_S, Cluster, ClusterError
from curlew_audit.faults import FaultInjector
from curlew_audit.history import Finding, History, JsonObject
from curlew_audit.listeners import EventStreamListener, Listener, WebSocketListener

HTTP_CALLER_COUNT = 16
SESSION_COUNT = 4
TICK_INTERVALS_MS = [70, 250, 1000]


async def create_client(cluster: Cluster, seed: int, name: str) -> Client:
    token = await cluster.create_token(name, "teller", "auditor")
    return Client(name, token, cluster, random.Random(f"{seed}:{name}"))


async def read_journal(client: Client) -> list[JsonObject]:
    """Reads the whole journal, each page from a random endpoint."""
    journal: list[JsonObject] = []
    while True:
        endpoint = client.generator.choice(ENDPOINTS)
        args = {"from": journal[-1]["position"] + 1 if journal else 0}
        attempt = await client.call_procedure(endpoint, "readJournal", args, is_recorded=False)
        page = attempt.response.get("result")
        if page == []:
            return journal
        if page is None:
            await asyncio.sleep(BACKOFF_S)
        journal += page or []


async def drain_listeners(listeners: list[Listener], position: int) -> None:
    """Waits until every listener has passed `position`. The event check reports those that have not."""
    deadline_s = time.monotonic() + RECOVERY_TIMEOUT_S
    while time.monotonic() < deadline_s:
        if all(listener.position > position for listener in listeners):
            return
        await asyncio.sleep(BACKOFF_S)


async def run_workload(cluster: Cluster, seed: int, duration_s: float) -> None:
    """Fills `cluster.history`."""
    history = cluster.history
    auditor = await create_client(cluster, seed, "auditor")
    await settle_operation(auditor, ("setUp", {"operationId": "setUp", "intervalsMs": TICK_INTERVALS_MS}))
    clients = await asyncio.gather(*(create_client(cluster, seed, f"http{i}") for i in range(HTTP_CALLER_COUNT)))
    sessions = await asyncio.gather(*(create_client(cluster, seed, f"session{i}") for i in range(SESSION_COUNT)))
    pinned = await asyncio.gather(*(create_client(cluster, seed, f"pinned-{name}") for name in ENDPOINTS))
    listeners: list[Listener] = []
    for index, client in enumerate(clients[:8]):
        rooms = [f"branch:{index % 4}", f"owner:{client.name}", "ledger" if index < 2 else f"branch:{(index + 1) % 4}"]
        listener_type = WebSocketListener if index % 2 else EventStreamListener
        listener_client = Client(client.name, client.token, cluster, random.Random(f"{seed}:listener{index}"))
        listeners.append(listener_type(listener_client, rooms, offline_s=15 if index >= 6 else 0))

    async with asyncio.TaskGroup() as group:
        listener_tasks = [group.create_task(listener.run()) for listener in listeners]
        callers = [
            *map(run_http_caller, clients),
            *map(run_pinned_caller, pinned, ENDPOINTS),
            *(SessionCaller(client, is_binary=index % 2 == 1).run() for index, client in enumerate(sessions)),
        ]
        caller_tasks = [group.create_task(caller) for caller in callers]
        try:
            await FaultInjector(cluster, seed).run_schedule(duration_s)
        except ClusterError as error:
            history.live_findings.append(Finding("recovery", f"after {history.faults[-1].name}: {error}"))
            cluster.block_links([])
            cluster.start_stopped_processes()
        for task in caller_tasks:
            task.cancel()
        async with asyncio.timeout(RECOVERY_TIMEOUT_S):
            last = await settle_operation(auditor, ("writeBlob", {"operationId": "last", "id": 0, "size": 1}))
        history.drained_position = last.response["result"]["position"]
        await drain_listeners(listeners, history.drained_position)
        for task in listener_tasks:
            task.cancel()
    async with asyncio.timeout(RECOVERY_TIMEOUT_S):
        history.journal = await read_journal(auditor)


async def record_history(binary: Path, directory: Path, seed: int, duration_s: float, history: History) -> None:
    """Runs the audit's workload against `binary`, with all files in `directory`."""
    async with aiohttp.ClientSession(connector=aiohttp.TCPConnector(limit=0)) as http:
        cluster = Cluster(binary, directory, http, history)
        try:
            await cluster.create()
            await run_workload(cluster, seed, duration_s)
        finally:
            cluster.close()
