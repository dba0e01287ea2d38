"""The writers and the watchers. They only record, and interpret no result."""

import asyncio
import itertools
import json
import random
import time
from contextlib import suppress

from curlew_audit.client import BACKOFF_S, Client, WebSocket, create_mutation_fields
from curlew_audit.cluster import ENDPOINTS, NETWORK_ERRORS
from curlew_audit.history import JsonObject
from curlew_audit.watches.model import LAST_MUTATION_ID_QUERY
from curlew_audit.watches.record import Commit, Connection, WatchHistory

SUBJECTS = ["ann", "bo", "cy"]
KEY_COUNT = 4
JOB_COUNT = 40
QUERIES = [
    "listOpenJobs",
    "listOwnJobs",
    "sumFees",
    "countOpenJobs",
    "getViewer",
    "requireJob",
    "sumGuardedFees",
    "getVersion",
]
HEAVY_QUERIES = ["sumFeesSlowly", "listPaddedJobs"]
WATCHES_PER_CONNECTION = 6
# Two heartbeat intervals.
STREAM_TIMEOUT_S = 20


def draw_write(generator: random.Random) -> JsonObject:
    [table] = generator.choices(["jobs", "merchants", "bans"], [90, 8, 2])
    key = generator.randrange(JOB_COUNT if table == "jobs" else KEY_COUNT)
    row: JsonObject = {"id": key}
    if table == "jobs":
        row |= {"zone": generator.randrange(KEY_COUNT), "driver": generator.choice(["", "", "", *SUBJECTS])}
        row |= {"merchant": generator.randrange(KEY_COUNT), "fee": generator.randrange(-5, 20)}
    elif table == "merchants":
        row["name"] = f"café\n\n\u2028{generator.random()}"
    else:
        row["subject"] = generator.choice(SUBJECTS)
    return {"table": table, "id": key, "row": row if generator.random() < 0.75 else None}


def draw_writes(generator: random.Random) -> list[JsonObject]:
    return [draw_write(generator) for _ in range(generator.randint(1, 3))]


async def commit_writes(client: Client, history: WatchHistory, writes: list[JsonObject]) -> int:
    """Retries one call over HTTP until it has committed, and returns its seq."""
    key, sent_s = client.generator.randbytes(16).hex(), time.monotonic()
    while True:
        endpoint = client.generator.choice(ENDPOINTS)
        attempt = await client.call_procedure(
            endpoint, "writeRows", {"writes": writes}, key=key, timeout_s=1, is_recorded=False
        )
        if attempt.http_status == 200:
            history.commits.append(Commit(attempt.response["seq"], writes, sent_s, attempt.received_s))
            return history.commits[-1].seq
        await asyncio.sleep(BACKOFF_S)


class Watcher:
    """Reconnects to `endpoint` for ever. It starts no mutation and changes no watch once `is_draining`."""

    def __init__(self, client: Client, history: WatchHistory, endpoint: str, queries: list[str]) -> None:
        self.client, self.history, self.endpoint, self.queries = client, history, endpoint, queries
        self.generator = client.generator
        self.connection = Connection(client.name, endpoint)
        self.is_draining = False
        # The fields of the mutation that has no outcome yet, and when it was first sent.
        self.pending: tuple[JsonObject, float] | None = None

    def record_frame(self, name: str, fields: JsonObject) -> None:
        self.connection.frames.append((time.monotonic(), name, fields))

    def draw_call(self) -> JsonObject:
        return {"name": self.generator.choice(self.queries), "args": {"key": self.generator.randrange(KEY_COUNT)}}

    async def run_connection(self) -> None:
        raise NotImplementedError

    async def run_connections(self) -> None:
        while True:
            self.history.connections.append(self.connection)
            with suppress(*NETWORK_ERRORS):
                await self.run_connection()
            self.connection = Connection(self.client.name, self.endpoint)
            await asyncio.sleep(BACKOFF_S)


class EventStreamWatcher(Watcher):
    async def run_connection(self) -> None:
        call, cluster = self.draw_call(), self.client.cluster
        self.record_frame("watch", call | {"id": 0})
        url = f"{cluster.get_url(self.endpoint)}/v1/watch/{call['name']}"
        parameters = {"args": json.dumps(call["args"]), "access_token": self.client.token}
        async with asyncio.timeout(STREAM_TIMEOUT_S) as timeout, cluster.http.get(url, params=parameters) as response:
            if response.status != 200:
                return self.record_frame("closed", (await response.json())["error"])
            event_name = ""
            async for line in response.content:
                timeout.reschedule(asyncio.get_running_loop().time() + STREAM_TIMEOUT_S)
                field_name, _, value = line.decode().partition(": ")
                if field_name == "event":
                    event_name = value.strip()
                elif field_name == "data" and value.endswith("\n"):
                    self.record_frame(event_name, json.loads(value))


class WebSocketWatcher(Watcher):
    """Also mutates, replaces its watches and its token, and sometimes stops reading."""

    def __init__(self, client: Client, history: WatchHistory, endpoint: str, queries: list[str]) -> None:
        super().__init__(client, history, endpoint, queries)
        self.session = self.generator.randbytes(16).hex()
        self.ids = itertools.count(1)
        self.newest_results: JsonObject = {"seq": 0}
        self.watch_ids: list[int] = []
        self.sent_call_id: int | None = None

    async def start_watch(self, websocket: WebSocket, call: JsonObject) -> int:
        watch_id = next(self.ids)
        after = self.newest_results if self.generator.random() < 0.5 else {}
        self.record_frame("watch", call | {"id": watch_id, "afterSeq": after.get("seq")})
        await websocket.send_frame("watch", call | {"id": watch_id, "after": after.get("cursor")})
        return watch_id

    async def send_requests(self, websocket: WebSocket, welcome: JsonObject) -> None:
        await self.start_watch(websocket, {"name": LAST_MUTATION_ID_QUERY, "args": {"session": self.session}})
        while True:
            while len(self.watch_ids) < WATCHES_PER_CONNECTION:
                self.watch_ids.append(await self.start_watch(websocket, self.draw_call()))
            if not self.is_draining and self.generator.random() < 0.1:
                fields = {"id": self.watch_ids.pop(0)}
                self.record_frame("unwatch", fields)
                await websocket.send_frame("unwatch", fields)
            if not self.is_draining and self.generator.random() < 0.02:
                await websocket.send_frame("authenticate", {"token": self.client.token})
            if not self.is_draining and self.pending is None:
                call_id = next(self.ids)
                call = {"name": "writeRows", "args": {"writes": draw_writes(self.generator)}}
                self.pending = create_mutation_fields(self.session, welcome, call_id, call_id) | call, time.monotonic()
            if self.pending and self.sent_call_id != self.pending[0]["id"]:
                self.sent_call_id = self.pending[0]["id"]
                await websocket.send_frame("mutate", self.pending[0])
            await websocket.send_frame("ping", {"id": int(time.monotonic() * 1000)})
            await asyncio.sleep(self.generator.uniform(0.05, 0.4))

    def handle_frame(self, name: str, fields: JsonObject) -> None:
        self.record_frame(name, fields)
        if name == "results" and fields["seq"] > self.newest_results["seq"]:
            self.newest_results = fields
        elif name == "unwatched" and fields["id"] in self.watch_ids:
            self.watch_ids.remove(fields["id"])
        elif name == "reply" and self.pending:
            self.sent_call_id = None
            if "error" not in fields:
                (call, sent_s), self.pending = self.pending, None
                commit = Commit(
                    fields["seq"], call["args"]["writes"], sent_s, time.monotonic(), self.session, call["id"]
                )
                self.history.commits.append(commit)

    async def run_connection(self) -> None:
        self.watch_ids, self.sent_call_id = [], None
        async with self.client.open_websocket(self.endpoint, self.generator.random() < 0.5) as (websocket, welcome):
            sender = asyncio.create_task(self.send_requests(websocket, welcome))
            try:
                while not sender.done():
                    self.handle_frame(*await websocket.receive_frame())
                    if self.generator.random() < 0.0005:
                        await asyncio.sleep(1)
            finally:
                if not sender.cancel():
                    sender.result()
