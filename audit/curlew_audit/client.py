"""What the audit's clients share: identity, recorded HTTP calls and WebSocket framing."""

import asyncio
import json
import random
import time
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager, suppress
from dataclasses import dataclass

import aiohttp
import msgpack

from curlew_audit.cluster import NETWORK_ERRORS, Cluster
from curlew_audit.history import Attempt, JsonObject

IDLE_TIMEOUT_S = 4
BACKOFF_S = 0.1


@dataclass
class WebSocket:
    """A connection that speaks docs/reference/protocol.md in JSON or MessagePack."""

    socket: aiohttp.ClientWebSocketResponse
    is_binary: bool
    ping_due_s: float = 0

    async def send_frame(self, name: str, fields: JsonObject) -> None:
        if self.is_binary:
            await self.socket.send_bytes(msgpack.packb({name: fields}))
        else:
            await self.socket.send_json({name: fields})

    async def send_ping_if_due(self) -> None:
        if time.monotonic() > self.ping_due_s:
            self.ping_due_s = time.monotonic() + 1
            await self.send_frame("ping", {})

    async def receive_frame(self) -> tuple[str, JsonObject]:
        """Returns the next frame's name and fields. Raises ConnectionError at the end of the connection."""
        message = await self.socket.receive(IDLE_TIMEOUT_S)
        if message.type not in (aiohttp.WSMsgType.TEXT, aiohttp.WSMsgType.BINARY):
            raise ConnectionError(message.type.name)
        decode = json.loads if message.type == aiohttp.WSMsgType.TEXT else msgpack.unpackb
        [(name, fields)] = decode(message.data).items()
        if name in ("unavailable", "closed"):
            raise ConnectionError(f"{name}: {fields}")
        return name, fields

    async def receive_until(self, expected_name: str) -> JsonObject:
        """Returns the fields of the next frame that is called `expected_name`."""
        while (frame := await self.receive_frame())[0] != expected_name:
            pass
        return frame[1]


def create_mutation_fields(session: str, welcome: JsonObject, call_id: int, lowest: int) -> JsonObject:
    """Returns the session's fields of a mutation that waits for no earlier one."""
    fields = {"id": call_id, "session": session, "previous": 0, "lowest": lowest}
    return fields | {"epoch": welcome["epoch"], "firstSentMs": welcome["timeMs"]}


@dataclass
class Client:
    """One subject. `name` is also the subject of `token`."""

    name: str
    token: str
    cluster: Cluster
    generator: random.Random

    async def call_procedure(
        self,
        endpoint: str,
        procedure: str,
        args: JsonObject,
        *,
        key: str | None = None,
        is_only_attempt: bool = False,
        after: JsonObject | None = None,
        timeout_s: float = IDLE_TIMEOUT_S,
        is_recorded: bool = True,
    ) -> Attempt:
        """Makes one HTTP attempt. `after` is an earlier response, whose cursor the query must include."""
        attempt = Attempt(self.name, endpoint, procedure, args, time.monotonic())
        headers = {"Authorization": f"Bearer {self.token}"}
        if key is not None:
            headers["Idempotency-Key"] = key
            attempt.has_idempotency_key = True
        if is_only_attempt:
            headers["Curlew-Only-Attempt"] = "true"
            attempt.is_only_attempt = True
        if after is not None:
            headers["Curlew-After"] = after["cursor"]
            attempt.after_seq, attempt.after_cursor = after["seq"], after["cursor"]
        if is_recorded:
            self.cluster.history.attempts.append(attempt)
        url = f"{self.cluster.get_url(endpoint)}/v1/call/{procedure}"
        with suppress(*NETWORK_ERRORS):
            async with asyncio.timeout(timeout_s), self.cluster.http.post(url, json=args, headers=headers) as response:
                attempt.response = await response.json()
                attempt.http_status = response.status
                attempt.received_s = time.monotonic()
        return attempt

    @asynccontextmanager
    async def open_websocket(
        self,
        endpoint: str,
        is_binary: bool,
        features: JsonObject | None = None,
        max_connections: int | None = None,
        epoch: str | None = None,
    ) -> AsyncIterator[tuple[WebSocket, JsonObject]]:
        """Yields an authenticated connection and its `welcome`."""
        async with asyncio.timeout(IDLE_TIMEOUT_S):
            socket = await self.cluster.http.ws_connect(
                f"{self.cluster.get_url(endpoint)}/v1/ws", timeout=aiohttp.ClientWSTimeout(ws_close=0.05)
            )
        async with socket:
            websocket = WebSocket(socket, is_binary)
            hello = {"version": 2, "token": self.token, "features": features, "maxConnections": max_connections}
            await websocket.send_frame("hello", hello | {"epoch": epoch})
            _, welcome = await websocket.receive_frame()
            yield websocket, welcome


async def create_client(cluster: Cluster, seed: int, name: str, *extra_roles: str) -> Client:
    token = await cluster.create_token(name, "teller", "auditor", *extra_roles)
    return Client(name, token, cluster, random.Random(f"{seed}:{name}"))
