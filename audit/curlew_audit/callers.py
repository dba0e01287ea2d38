"""Clients that call procedures over HTTP and over WebSocket sessions until they are cancelled."""

import asyncio
import itertools
import random
import time
from collections import deque
from contextlib import suppress

from curlew_audit.client import BACKOFF_S, IDLE_TIMEOUT_S, Client, WebSocket
from curlew_audit.cluster import NETWORK_ERRORS
from curlew_audit.history import Attempt, JsonObject
from curlew_audit.model import ACCOUNT_COUNT, SLOT_COUNT

PIPELINE_DEPTH = 6
THINK_TIME_S = 0.01
# Half of the documented retention of an idempotency key.
MAX_REPLAY_AGE_S = 300
# Takes about 7 ms.
SLOW_CALL_ITERATION_COUNT = 300_000
LARGE_BLOB_COUNT = 8
RESENT_CODES = ("overloaded", "unavailable", "outcome_unknown")
Operation = tuple[str, JsonObject]


def generate_operation(generator: random.Random, operation_id: str) -> Operation:
    """Returns a random mutation. Low slots are the most contended."""
    source, target = generator.sample(range(ACCOUNT_COUNT), 2)
    slot = int(SLOT_COUNT * generator.random() ** 3)
    operations: list[Operation] = [
        ("transfer", {"source": source, "target": target, "amount": generator.randint(1, 80)}),
        ("setAlias", {"account": source, "alias": generator.choice([None, *"abcdefgh"])}),
        ("claim", {"slot": slot, "delayMs": generator.randint(0, 1500), "replace": generator.random() < 0.2}),
        ("release", {"slot": slot}),
        ("writeBlob", {"id": generator.randrange(1 << 20), "size": generator.randint(1, 40_000)}),
        ("writeBlob", {"id": generator.randrange(LARGE_BLOB_COUNT), "size": generator.randint(70_000, 600_000)}),
        ("commitSlowly", {"iterationCount": SLOW_CALL_ITERATION_COUNT}),
    ]
    [(procedure, args)] = generator.choices(operations, weights=[6, 3, 6, 1, 4, 0.1, 0.1])
    return procedure, {"operationId": operation_id, **args}


async def settle_operation(client: Client, operation: Operation) -> Attempt:
    """Retries under one idempotency key until a response holds the stored outcome.

    Some attempts race on two endpoints, and some time out early so that their response is lost.
    """
    generator = client.generator
    while True:
        timeout_s = generator.uniform(0.001, 0.02) if generator.random() < 0.05 else IDLE_TIMEOUT_S
        endpoints = generator.sample(client.cluster.endpoints, 2 if generator.random() < 0.1 else 1)
        key = operation[1]["operationId"]
        calls = [client.call_procedure(endpoint, *operation, key=key, timeout_s=timeout_s) for endpoint in endpoints]
        for attempt in await asyncio.gather(*calls):
            if "seq" in attempt.response:
                return attempt
        await asyncio.sleep(BACKOFF_S)


async def run_http_caller(client: Client) -> None:
    """Mixes keyed mutations, replays of old keys, single attempts, and both kinds of read."""
    generator = client.generator
    settled: deque[Attempt] = deque()
    for index in itertools.count():
        operation = generate_operation(generator, f"{client.name}-{index}")
        while settled and settled[0].sent_s < time.monotonic() - MAX_REPLAY_AGE_S:
            settled.popleft()
        choice = generator.random()
        if choice < 0.3:
            endpoint, key = (
                generator.choice(client.cluster.endpoints),
                generator.choice([None, operation[1]["operationId"]]),
            )
            attempt = await client.call_procedure(
                endpoint, *operation, key=key, is_only_attempt=key is not None, timeout_s=12
            )
        elif choice < 0.4 and settled:
            old = generator.choice(settled)
            attempt = await settle_operation(client, (old.procedure, old.args))
        else:
            attempt = await settle_operation(client, operation)
            settled.append(attempt)
        after = attempt.response if "cursor" in attempt.response and generator.random() < 0.5 else None
        await client.call_procedure(generator.choice(client.cluster.endpoints), "readState", {}, after=after)
        await asyncio.sleep(THINK_TIME_S if "seq" in attempt.response else BACKOFF_S)


async def run_pinned_caller(client: Client, endpoint: str) -> None:
    """Keeps writing to and reading from one endpoint, whatever its state."""
    for index in itertools.count():
        operation = generate_operation(client.generator, f"{client.name}-{index}")
        await asyncio.gather(
            client.call_procedure(endpoint, *operation, timeout_s=2),
            client.call_procedure(endpoint, "readState", {}, timeout_s=2),
            asyncio.sleep(BACKOFF_S / 2),
        )


async def run_flooding_caller(client: Client, end_s: float) -> None:
    """Sends slow mutations until `end_s`. Hundreds of these at once overload the leader."""
    while time.monotonic() < end_s:
        endpoint, args = (
            client.generator.choice(client.cluster.endpoints),
            {"iterationCount": SLOW_CALL_ITERATION_COUNT},
        )
        attempt = await client.call_procedure(endpoint, "runSlowly", args, timeout_s=12, is_recorded=False)
        if attempt.error.get("code") == "overloaded":
            client.cluster.history.operation_counts["refusals of the flooding caller"] += 1
        await asyncio.sleep(client.generator.uniform(0, 1))


class SessionCaller:
    """A WebSocket session that pipelines mutations and resends them as docs/reference/protocol.md prescribes."""

    def __init__(self, client: Client, is_binary: bool) -> None:
        self.client = client
        self.is_binary = is_binary
        self.session = client.generator.randbytes(16).hex()
        self.call_ids = itertools.count(1)
        self.awaited: dict[int, JsonObject] = {}
        self.unanswered: dict[int, Attempt] = {}
        self.newest_reply: JsonObject | None = None
        self.attempts = client.cluster.history.attempts
        self.is_draining = False

    async def wait_for_free_slots(self) -> int:
        """Returns the number of new mutations to send."""
        return PIPELINE_DEPTH - len(self.awaited)

    async def wait_after_reply(self, reply: JsonObject) -> None:
        await asyncio.sleep(THINK_TIME_S / 2 if "cursor" in reply else BACKOFF_S)

    def generate_query(self) -> Operation:
        return "readState", {}

    def generate_mutation(self, operation_id: str) -> Operation:
        return generate_operation(self.client.generator, operation_id)

    async def run(self) -> None:
        """Returns once `is_draining` is set and every mutation has its outcome."""
        while self.awaited or not self.is_draining:
            endpoint = self.client.generator.choice(self.client.cluster.endpoints)
            with suppress(*NETWORK_ERRORS):
                async with self.client.open_websocket(endpoint, self.is_binary) as (websocket, welcome):
                    await self.use_connection(endpoint, websocket, welcome)
            self.unanswered.clear()
            await asyncio.sleep(BACKOFF_S)

    async def use_connection(self, endpoint: str, websocket: WebSocket, welcome: JsonObject) -> None:
        """Returns after a random number of replies, with mutations still in flight."""
        generator = self.client.generator
        offset_ms = welcome["timeMs"] - time.monotonic() * 1000
        for _ in range(generator.randint(1, 600)):
            if self.is_draining and not self.awaited:
                return
            for _ in range(0 if self.is_draining else await self.wait_for_free_slots()):
                call_id = next(self.call_ids)
                procedure, args = self.generate_mutation(f"{self.client.name}-{call_id}")
                self.awaited[call_id] = {
                    "id": call_id,
                    "name": procedure,
                    "args": args,
                    "session": self.session,
                    "epoch": welcome["epoch"],
                    "firstSentMs": int(time.monotonic() * 1000 + offset_ms),
                }
            for previous, call_id in itertools.pairwise([0, *self.awaited]):
                if call_id not in self.unanswered:
                    fields = self.awaited[call_id] | {"previous": previous, "lowest": min(self.awaited)}
                    self.record_attempt(endpoint, fields).session_call_id = call_id
                    await websocket.send_frame("mutate", fields)
            if self.newest_reply is not None and generator.random() < 0.2:
                procedure, args = self.generate_query()
                fields = {"id": next(self.call_ids), "name": procedure, "args": args}
                self.record_attempt(endpoint, fields).after_seq = self.newest_reply["seq"]
                await websocket.send_frame("query", fields | {"after": self.newest_reply["cursor"]})
            name, fields = await websocket.receive_frame()
            if name == "reply":
                self.handle_reply(fields)
                await self.wait_after_reply(fields)

    def record_attempt(self, endpoint: str, fields: JsonObject) -> Attempt:
        attempt = Attempt(self.client.name, endpoint, fields["name"], fields["args"], time.monotonic())
        self.attempts.append(attempt)
        self.unanswered[fields["id"]] = attempt
        return attempt

    def handle_reply(self, reply: JsonObject) -> None:
        call_id = reply.pop("id")
        attempt = self.unanswered.pop(call_id)
        attempt.response, attempt.received_s = reply, time.monotonic()
        if "cursor" in reply or attempt.error["code"] not in RESENT_CODES:
            self.awaited.pop(call_id, None)
        if "cursor" in reply and (self.newest_reply is None or reply["seq"] > self.newest_reply["seq"]):
            self.newest_reply = reply
