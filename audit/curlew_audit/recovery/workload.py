"""The clients that run through a recovery. Unlike those of one epoch, they keep a cursor that a node refuses."""

import asyncio
import itertools
import json
import time
from collections import defaultdict
from collections.abc import Coroutine
from contextlib import suppress
from dataclasses import replace

from curlew_audit.client import BACKOFF_S, Client, create_client
from curlew_audit.cluster import ENDPOINTS, NETWORK_ERRORS, Cluster
from curlew_audit.history import JsonObject, StreamFrame
from curlew_audit.listeners import parse_event_stream

ROAMING_CALLER_COUNT = 6
THINK_TIME_S = 0.02
CALL_TIMEOUT_S = 1.5
LARGE_UUID_COUNT = 600
MAX_FRAMES_PER_CONNECTION = 1000


async def run_caller(client: Client, endpoints: list[str], keeps_cursor: bool) -> None:
    """Alternates mutations and reads. Half of the mutations have a key, and are retried until they have a result."""
    generator = client.generator
    after: JsonObject | None = None

    async def call_once(procedure: str, args: JsonObject, key: str | None = None) -> bool:
        nonlocal after
        endpoint = generator.choice(endpoints)
        attempt = await client.call_procedure(endpoint, procedure, args, key=key, after=after, timeout_s=CALL_TIMEOUT_S)
        has_result = "result" in attempt.response
        if has_result and keeps_cursor:
            after = attempt.response
        await asyncio.sleep(THINK_TIME_S if has_result else BACKOFF_S)
        return has_result

    for index in itertools.count():
        operation_id = f"{client.name}-{index}"
        args = {"operationId": operation_id, "uuidCount": LARGE_UUID_COUNT * (generator.random() < 0.15)}
        key = operation_id if generator.random() < 0.5 else None
        while not await call_once("append", args, key) and key:
            pass
        await call_once("readHead", {})


async def run_listener(client: Client, endpoints: list[str], names_epoch: bool) -> None:
    """Listens to the room `chain` and watches `readHead`. Without `names_epoch`, only its cursors name its epoch."""
    cursor: str | None = None
    epoch: str | None = None

    def record_frame(kind: str, body: JsonObject) -> None:
        client.cluster.history.frames.append(StreamFrame(client.name, endpoint, time.monotonic(), kind, body))

    while True:
        endpoint = client.generator.choice(endpoints)
        with suppress(*NETWORK_ERRORS):
            async with client.open_websocket(endpoint, False, epoch=epoch) as (websocket, welcome):
                epoch, branch = welcome["epoch"] if names_epoch else None, welcome["branch"]
                name, fields = ("resume", {"cursor": cursor}) if cursor else ("join", {})
                await websocket.send_frame(name, {"id": 1, "rooms": ["chain"], **fields})
                if client.cluster.has_live_queries:
                    await websocket.send_frame("watch", {"id": 2, "name": "readHead", "after": cursor})
                for _ in range(client.generator.randint(1, MAX_FRAMES_PER_CONNECTION)):
                    await websocket.send_ping_if_due()
                    name, body = await websocket.receive_frame()
                    if name in ("reply", "left", "unwatched"):
                        break
                    if name == "heartbeat":
                        branch = body.get("branch", branch)
                    elif name in ("gap", "results"):
                        record_frame(name, body)
                    for seq, index, _, entry in body["items"] if name == "events" else []:
                        cursor = f"{welcome['epoch']}-{seq}-{index}-{branch}"
                        record_frame("event", {"result": entry, "seq": seq, "cursor": cursor})
        await asyncio.sleep(BACKOFF_S)


def choose_old_events(frames: list[StreamFrame]) -> list[StreamFrame]:
    """Returns the first and the last events of each branch, where lost records and their replacements lie."""
    branches: dict[tuple[str, str], dict[int, StreamFrame]] = defaultdict(dict)
    for frame in frames:
        if frame.kind == "event":
            epoch, _, _, branch = frame.body["cursor"].split("-")
            branches[epoch, branch][frame.body["seq"]] = frame
    return [events[seq] for events in branches.values() for seq in {min(events), max(events)}]


async def resume_after_event(client: Client, event: StreamFrame) -> None:
    """Records `event`, and the first event or gap notice after its cursor, as a stream of their own."""
    endpoint, cursor = client.generator.choice(ENDPOINTS), event.body["cursor"]
    url = f"{client.cluster.get_url(endpoint)}/v1/events"
    async with client.cluster.http.get(url, params={"room": "chain", "after": cursor}) as response:
        async for fields in parse_event_stream(response.content):
            name, body = fields.get("event"), json.loads(fields["data"])
            if name == "message":
                name, body = "event", {"result": body["data"], "seq": body["seq"], "cursor": fields["id"]}
            if name in ("event", "gap"):
                frame = StreamFrame(cursor, endpoint, time.monotonic(), name, body)
                client.cluster.history.frames += [replace(event, listener=cursor), frame]
                client.cluster.history.operation_counts["resumes from old cursors"] += 1
                return


async def create_workload(cluster: Cluster, seed: int) -> list[Coroutine[None, None, None]]:
    """Returns a caller and a listener for each endpoint, and others that move between all endpoints."""
    clients = []
    for endpoint in ENDPOINTS:
        client = await create_client(cluster, seed, f"pinned-{endpoint}")
        clients += [run_caller(client, [endpoint], keeps_cursor=False), run_listener(client, [endpoint], True)]
    for index in range(ROAMING_CALLER_COUNT):
        client = await create_client(cluster, seed, f"roaming{index}")
        clients.append(run_caller(client, ENDPOINTS, keeps_cursor=True))
        if index < 2:
            clients.append(run_listener(client, ENDPOINTS, names_epoch=index == 0))
    return clients
