"""Clients that follow a gateway's advice to move, as the section Moving of docs/reference/protocol.md prescribes."""

import asyncio
import itertools
import time
from collections.abc import AsyncIterator
from contextlib import AsyncExitStack, asynccontextmanager, suppress
from dataclasses import dataclass

from curlew_audit.callers import generate_operation
from curlew_audit.client import BACKOFF_S, Client, WebSocket, create_mutation_fields
from curlew_audit.cluster import NETWORK_ERRORS
from curlew_audit.history import Attempt, JsonObject, MovableConnection
from curlew_audit.listeners import Listener

CONNECT_TIMEOUT_S = 0.6
CALL_INTERVAL_S = 0.1
CALLS_PER_INTERVAL = 2
# Twice the surplus at which a gateway sheds connections.
CROWD_SIZE = 66


@dataclass
class Connection:
    """An open connection, and what closes it."""

    websocket: WebSocket
    welcome: JsonObject
    record: MovableConnection
    stack: AsyncExitStack


class MovingListener(Listener):
    """Listens to the ledger, and sends mutations that it never resends. It returns to `home` after each move."""

    def __init__(self, client: Client, home: str, start: JsonObject) -> None:
        super().__init__(client, ["ledger"])
        self.home = home
        self.cursor, self.position = start["cursor"], start["result"]["position"]
        self.session = client.generator.randbytes(16).hex()
        self.call_ids = itertools.count(1)
        self.unanswered: dict[int, Attempt] = {}
        self.call_due_s = 0.0
        self.record_frame("started", {"rooms": self.rooms, "position": self.position})

    async def open_connection(self, endpoint: str, max_connections: int | None = None) -> Connection:
        stack, is_binary = AsyncExitStack(), self.client.generator.random() < 0.5
        async with asyncio.timeout(CONNECT_TIMEOUT_S):
            opening = self.client.open_websocket(endpoint, is_binary, {"moves": True}, max_connections)
            websocket, welcome = await stack.enter_async_context(opening)
        record = MovableConnection(self.client.name, endpoint, time.monotonic())
        self.client.cluster.history.movable_connections.append(record)
        return Connection(websocket, welcome, record, stack)

    async def read_connection(self, frame_count: int) -> None:
        """Stays at `self.home` until it is advised to move, and then elsewhere for `frame_count` frames."""
        connection: Connection | None = await self.open_connection(self.home)
        while connection is not None:
            current, self.endpoint = connection, connection.record.endpoint
            try:
                connection = await self.use_connection(current, frame_count)
            finally:
                current.record.closed_s = time.monotonic()
                self.unanswered.clear()
                await current.stack.aclose()
            self.record_frame("disconnected", {"reason": "moved"})

    async def use_connection(self, connection: Connection, frame_count: int) -> Connection | None:
        """Returns the next connection, once this one has delivered its answers."""
        resume = {"id": next(self.call_ids), "rooms": self.rooms, "cursor": self.cursor}
        await connection.websocket.send_frame("resume", resume)
        for index in itertools.count():
            if index < frame_count or self.endpoint == self.home:
                await self.send_due_calls(connection)
            elif not self.unanswered:
                connection.record.has_moved = True
                break
            if (advice := await self.handle_frame(connection)) and (target := await self.move(connection, advice)):
                return target
        return None

    async def move(self, connection: Connection, advice: JsonObject) -> Connection | None:
        connection.record.advice = advice["reason"]
        endpoint = self.client.generator.choice(
            [name for name in self.client.cluster.endpoints if name != self.endpoint]
        )
        try:
            target = await self.open_connection(endpoint, advice.get("maxConnections"))
        except NETWORK_ERRORS:
            await connection.websocket.send_frame("stay", {})
            return None
        with suppress(*NETWORK_ERRORS):
            while self.unanswered and not advice.get("urgent"):
                advice = await self.handle_frame(connection) or advice
            connection.record.has_moved = True
        return target

    async def send_due_calls(self, connection: Connection) -> None:
        if time.monotonic() < self.call_due_s:
            return
        self.call_due_s = time.monotonic() + CALL_INTERVAL_S
        for call_id in itertools.islice(self.call_ids, CALLS_PER_INTERVAL):
            procedure, args = generate_operation(self.client.generator, f"{self.client.name}-{call_id}")
            attempt = Attempt(self.client.name, self.endpoint, procedure, args, time.monotonic())
            attempt.session_call_id, attempt.is_sent_once = call_id, True
            self.client.cluster.history.attempts.append(attempt)
            self.unanswered[call_id] = attempt
            fields = create_mutation_fields(self.session, connection.welcome, call_id, min(self.unanswered))
            await connection.websocket.send_frame("mutate", fields | {"name": procedure, "args": args})

    async def handle_frame(self, connection: Connection) -> JsonObject | None:
        """Receives one frame, and returns its fields if it is a `move`."""
        await connection.websocket.send_ping_if_due()
        name, fields = await connection.websocket.receive_frame()
        if name == "reply" and fields["id"] in self.unanswered:
            attempt = self.unanswered.pop(fields.pop("id"))
            attempt.response, attempt.received_s = fields, time.monotonic()
        elif name in ("reply", "left"):
            raise ConnectionError(f"{name}: {fields}")
        elif name == "events":
            for seq, index, _, data in fields["items"]:
                self.cursor = f"{connection.welcome['epoch']}-{seq}-{index}"
                self.record_frame("event", {"room": fields["room"], "data": data, "seq": seq})
        elif name == "heartbeat":
            self.cursor = fields.get("cursor", self.cursor)
        elif name in ("joined", "gap"):
            self.record_frame("connected" if name == "joined" else name, fields)
        return fields if name == "move" else None


class CrowdListener(MovingListener):
    """One of many that make the ledger a hot room. It makes no calls, and checks its events instead of storing them."""

    async def send_due_calls(self, connection: Connection) -> None:
        pass

    def record_frame(self, kind: str, body: JsonObject) -> None:
        if kind in ("event", "gap"):
            position = body.get("data", {}).get("position", self.position)
            is_next = position == self.position + 1
            message = "" if is_next else f"{self.endpoint} sent {body} after position {self.position}"
            self.client.cluster.history.require("hot_room", is_next, message)
            self.position = position


@asynccontextmanager
async def crowd_endpoint(client: Client, endpoint: str) -> AsyncIterator[None]:
    """Keeps `CROWD_SIZE` listeners connected, at first all to `endpoint`."""
    while "result" not in (start := (await client.call_procedure(endpoint, "readState", {})).response):
        await asyncio.sleep(BACKOFF_S)
    listeners = [CrowdListener(client, endpoint, start) for _ in range(CROWD_SIZE)]
    tasks = [asyncio.create_task(listener.run()) for listener in listeners]
    try:
        yield
    finally:
        for task in tasks:
            task.cancel()
        with suppress(asyncio.CancelledError):
            await asyncio.gather(*tasks)


async def check_connection_limit(client: Client, endpoint: str) -> None:
    """A gateway with a crowd must refuse a client that looks for a nearly empty one."""
    message = "was welcomed"
    try:
        async with client.open_websocket(endpoint, False, {"moves": True}, max_connections=1):
            pass
    except NETWORK_ERRORS as error:
        message = repr(error)
    client.cluster.history.require("balance", "unbalanced" in message, f"a hello with maxConnections 1: {message}")
