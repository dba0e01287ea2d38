"""The clients of app/guards.ts, whose calls and rooms the cluster must refuse at the right moment."""

import asyncio
import itertools
import time
from collections.abc import Sequence
from contextlib import suppress

from curlew_audit.callers import MAX_REPLAY_AGE_S, Operation, SessionCaller, settle_operation
from curlew_audit.client import BACKOFF_S, Client, create_client
from curlew_audit.cluster import NETWORK_ERRORS, NODES
from curlew_audit.history import Attempt, JsonObject, Pause, RecordEnd, Retry, Withdrawal
from curlew_audit.listeners import Listener

REFUSED_OPERATIONS: list[Operation] = [
    ("runForbidden", {}),
    ("runDenied", {}),
    ("runMissing", {}),
    ("runSlowly", {"iterationCount": "many"}),
]
SHORT_TOKEN_LIFETIME_S = 3
# Longer than the period of `pausableTask`.
PAUSE_DURATION_S = 2
WITHDRAWAL_TIMEOUT_S = 2


async def settle_call(client: Client, operation: Operation, key: str, endpoints: Sequence[str] = ()) -> JsonObject:
    """Retries a mutation that is not in the journal until it has an outcome, and returns that response."""
    while True:
        endpoint = client.generator.choice(endpoints or client.cluster.endpoints)
        attempt = await client.call_procedure(endpoint, *operation, key=key, is_recorded=False)
        if "seq" in attempt.response:
            return attempt.response
        await asyncio.sleep(BACKOFF_S)


async def call_guarded_procedure(
    client: Client, operation: Operation, key: str | None = None, is_only_attempt: bool = False
) -> Attempt:
    endpoint = client.generator.choice(client.cluster.endpoints)
    attempt = await client.call_procedure(
        endpoint, *operation, key=key, is_only_attempt=is_only_attempt, timeout_s=1, is_recorded=False
    )
    client.cluster.history.guard_attempts.append(attempt)
    return attempt


async def listen_to_vault(client: Client, withdrawal: Withdrawal) -> None:
    """Listens, and resumes on other endpoints, until it is told that it has left the room."""
    cursor = None
    while not withdrawal.is_told:
        with suppress(*NETWORK_ERRORS):
            async with client.open_websocket(client.generator.choice(client.cluster.endpoints), True) as (
                websocket,
                welcome,
            ):
                request = {"id": 1, "rooms": ["vault"]}
                await websocket.send_frame(*(("resume", request | {"cursor": cursor}) if cursor else ("join", request)))
                for _ in range(client.generator.randint(1, 400)):
                    await websocket.send_ping_if_due()
                    name, fields = await websocket.receive_frame()
                    if name == "events":
                        seq, index, *_ = fields["items"][-1]
                        withdrawal.last_event_seq, cursor = seq, f"{welcome['epoch']}-{seq}-{index}"
                    elif name in ("left", "reply"):
                        withdrawal.is_told = fields["error"]["code"] == "access_denied"
                        break
        await asyncio.sleep(BACKOFF_S / 5)


async def run_withdrawals(granter: Client) -> None:
    """Grants each new subject access to `vault`, and withdraws it for good while three connections listen."""
    for index in itertools.count():
        guest = await create_client(granter.cluster, index, f"guest{index}")
        await settle_call(granter, ("setGrant", {"subject": guest.name, "isGranted": True}), f"grant{index}")
        withdrawals = [Withdrawal(guest.name) for _ in range(3)]
        async with asyncio.TaskGroup() as group:
            listeners = [group.create_task(listen_to_vault(guest, each)) for each in withdrawals]
            await asyncio.sleep(granter.generator.uniform(0.1, 1))
            operation = ("setGrant", {"subject": guest.name, "isGranted": False})
            response = await settle_call(granter, operation, f"withdraw{index}")
            for withdrawal in withdrawals:
                withdrawal.seq = response["seq"]
            granter.cluster.history.withdrawals += withdrawals
            await asyncio.wait(listeners, timeout=WITHDRAWAL_TIMEOUT_S)
            for task in listeners:
                task.cancel()


class RecordEndListener(Listener):
    """Notes its rooms' positions at each end of a record. It also resumes from inside records."""

    def __init__(self, client: Client, cursor: str) -> None:
        super().__init__(client, ["ledger", *(f"branch:{index}" for index in range(4))])
        self.cursor = cursor
        self.positions = {"ledger": 0, "branch": 0}
        self.open_seq: int | None = None

    def record_frame(self, kind: str, body: JsonObject) -> None:
        """Other listeners cover the order of events."""

    def end_record(self) -> None:
        if self.open_seq is not None:
            end = RecordEnd(self.endpoint, self.open_seq, self.positions["ledger"], self.positions["branch"])
            self.client.cluster.history.record_ends.append(end)
        self.open_seq = None

    async def read_connection(self, frame_count: int) -> None:
        is_binary = self.client.generator.random() < 0.5
        async with self.client.open_websocket(self.endpoint, is_binary, {"recordEnds": True}) as (websocket, welcome):
            await websocket.send_frame("resume", {"id": 1, "rooms": self.rooms, "cursor": self.cursor})
            for _ in range(frame_count):
                await websocket.send_ping_if_due()
                name, fields = await websocket.receive_frame()
                if name in ("reply", "left", "gap"):
                    raise ConnectionError(f"{name}: {fields}")
                if name == "events":
                    for seq, index, _, data in fields["items"]:
                        if seq != self.open_seq:
                            self.end_record()
                        self.open_seq, self.cursor = seq, f"{welcome['epoch']}-{seq}-{index}"
                        self.positions[fields["room"].partition(":")[0]] = data["position"]
                    if not fields.get("partial"):
                        self.end_record()
                elif name == "heartbeat" and "cursor" in fields:
                    self.end_record()


async def run_retries(revoker: Client) -> None:
    """Commits calls, and retries them after their token has expired or was revoked, or after a deploy."""
    cluster, generator = revoker.cluster, revoker.generator
    committed: list[tuple[Client, Attempt, str]] = []
    for index in itertools.count():
        cause = generator.choice(["expiry", "revocation", "deploy"])
        lifetime = f"{SHORT_TOKEN_LIFETIME_S}s" if cause == "expiry" else "24h"
        name = f"retrier{index}"
        client = Client(name, await cluster.create_token(name, "teller", lifetime=lifetime), cluster, generator)
        first = await call_guarded_procedure(client, ("runVersioned", {"version": f"v{cluster.version}"}), name)
        if "result" in first.response:
            if cause == "revocation":
                await settle_operation(revoker, ("revokeSubject", {"operationId": name, "subject": name}))
            committed.append((client, first, cause))
        committed = [each for each in committed if each[1].sent_s > time.monotonic() - MAX_REPLAY_AGE_S]
        for _ in committed[:8]:
            client, first, cause = generator.choice(committed)
            is_due = {
                "expiry": time.monotonic() > first.sent_s + SHORT_TOKEN_LIFETIME_S,
                "deploy": f"v{max(cluster.history.deploy_times_s)}" != first.args["version"],
            }.get(cause, True)
            if is_due:
                attempt = await call_guarded_procedure(client, (first.procedure, first.args), client.name)
                cluster.history.retries.append(Retry(cause, first.response, attempt))
        await asyncio.sleep(2 * BACKOFF_S)


async def run_refused_caller(client: Client) -> None:
    """Makes only calls that must be refused: without a key, with one, and as its only attempt."""
    for index in itertools.count():
        key = f"key{index}" if index % 3 else None
        await call_guarded_procedure(client, client.generator.choice(REFUSED_OPERATIONS), key, index % 3 == 2)
        await asyncio.sleep(BACKOFF_S / 2)


class MixedSession(SessionCaller):
    """Pipelines calls of the flooded procedure, of another one, and calls that must be refused."""

    def __init__(self, client: Client, is_binary: bool, refused_share: float) -> None:
        super().__init__(client, is_binary)
        self.attempts = client.cluster.history.guard_attempts
        self.refused_share = refused_share

    async def wait_after_reply(self, reply: JsonObject) -> None:
        await asyncio.sleep(BACKOFF_S / 5)

    def generate_query(self) -> Operation:
        return "readRunCounts", {}

    def generate_mutation(self, operation_id: str) -> Operation:
        generator = self.client.generator
        if generator.random() < self.refused_share:
            return generator.choice(REFUSED_OPERATIONS)
        if generator.random() < 0.5:
            return "runSlowly", {"iterationCount": 0}
        return "setGrant", {"subject": self.client.name, "isGranted": False}


async def run_pauses(admin: Client) -> None:
    """Pauses and resumes a mutation and a task in turn."""
    for index, name in enumerate(itertools.cycle(["runPausable", "pausableTask"])):
        start = await settle_call(admin, ("$pause", {"name": name}), f"pause{index}", NODES)
        await asyncio.sleep(PAUSE_DURATION_S)
        end = await settle_call(admin, ("$resume", {"name": name}), f"resume{index}", NODES)
        admin.cluster.history.pauses.append(Pause(name, start["seq"], end["seq"]))


async def run_pausable_caller(client: Client) -> None:
    while True:
        for procedure in ("runPausable", "readRunCounts"):
            await call_guarded_procedure(client, (procedure, {}))
        await asyncio.sleep(BACKOFF_S / 2)
