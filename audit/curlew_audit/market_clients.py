"""The clients of app/market.ts: sessions that send bursts of calls, and one listener of all of its rooms."""

import asyncio
import itertools
import random
import time

from curlew_audit.callers import Operation, SessionCaller
from curlew_audit.client import BACKOFF_S, Client
from curlew_audit.history import Attempt, JsonObject
from curlew_audit.listeners import Listener
from curlew_audit.market_model import AISLE_COUNT, INITIAL_PRICE_STEP, ITEM_COUNT, SHELF_COUNT

BURST_SIZE = 60
BURST_PERIOD_S = 0.25
# Calls on these keys conflict. Their share must be low, or the leader stops running the procedure in parallel.
HOT_KEY_COUNT = 6
HOT_KEY_SHARE = 0.12
ROOMS = ["releases", *(f"aisle:{index}" for index in range(AISLE_COUNT))]


def choose_key(generator: random.Random, key_count: int) -> int:
    return generator.randrange(HOT_KEY_COUNT if generator.random() < HOT_KEY_SHARE else key_count)


def choose_price(generator: random.Random) -> int:
    return choose_key(generator, ITEM_COUNT) * INITIAL_PRICE_STEP + generator.randrange(INITIAL_PRICE_STEP)


class BurstCaller(SessionCaller):
    """Sends its calls at the same moment as the other instances, which gives the leader a backlog."""

    def __init__(self, client: Client, is_binary: bool) -> None:
        super().__init__(client, is_binary)
        self.attempts = client.cluster.history.market_attempts

    async def wait_for_free_slots(self) -> int:
        if self.awaited:
            return 0
        await asyncio.sleep(BURST_PERIOD_S - time.monotonic() % BURST_PERIOD_S)
        return BURST_SIZE

    async def wait_after_reply(self, reply: JsonObject) -> None:
        if "cursor" not in reply:
            await asyncio.sleep(BACKOFF_S / 10)

    def generate_query(self) -> Operation:
        return "readPrices", {"from": choose_price(self.client.generator)}

    def generate_mutation(self, operation_id: str) -> Operation:
        generator = self.client.generator
        item, other_item = choose_key(generator, ITEM_COUNT), choose_key(generator, ITEM_COUNT)
        shelf, price = choose_key(generator, SHELF_COUNT), choose_price(generator)
        code = generator.choice([None, f"code{choose_key(generator, ITEM_COUNT)}"])
        twin = other_item if generator.random() < 0.3 else None
        operations: list[Operation] = [
            ("putItem", {"row": {"id": item, "shelf": shelf, "price": price, "code": code, "twin": twin}}),
            ("movePrice", {"source": item, "target": other_item, "amount": generator.randint(0, 60)}),
            ("takeItem", {"from": price, "order": generator.choice(["asc", "desc"])}),
            ("holdItem", {"id": item}),
            ("putShelf", {"id": shelf}),
            ("dropShelf", {"id": shelf}),
            ("issueReceipt", {}),
        ]
        [(procedure, args)] = generator.choices(operations, weights=[16, 8, 3, 4, 4, 1, 1])
        return procedure, {"operationId": operation_id, **args}


class MarketListener(Listener):
    """Reloads one aisle with a join on each connection."""

    def __init__(self, client: Client, cursor: str) -> None:
        super().__init__(client, ROOMS)
        self.cursor = cursor
        self.seq = 0
        self.call_ids = itertools.count(1)

    def record_frame(self, kind: str, body: JsonObject) -> None:
        self.client.cluster.history.market_frames.append(self.create_frame(kind, body))

    async def read_connection(self, frame_count: int) -> None:
        generator = self.client.generator
        async with self.client.open_websocket(self.endpoint, generator.random() < 0.5) as (websocket, welcome):
            await websocket.send_frame("resume", {"id": next(self.call_ids), "rooms": ROOMS, "cursor": self.cursor})
            join: Attempt | None = None
            for _ in range(frame_count):
                await websocket.send_ping_if_due()
                name, fields = await websocket.receive_frame()
                if name in ("reply", "left"):
                    raise ConnectionError(f"{name}: {fields}")
                if name == "gap":
                    self.record_frame(name, fields)
                elif name == "events":
                    for seq, index, _, data in fields["items"]:
                        self.cursor = f"{welcome['epoch']}-{seq}-{index}"
                        self.record_frame("event", {"room": fields["room"], "seq": seq, "index": index, "data": data})
                elif name == "joined" and join is None:
                    args = {"id": generator.randrange(AISLE_COUNT)}
                    join = Attempt(self.client.name, self.endpoint, "readAisle", args, time.monotonic())
                    self.client.cluster.history.market_attempts.append(join)
                    request = {"rooms": [f"aisle:{args['id']}"], "query": {"name": "readAisle", "args": args}}
                    await websocket.send_frame("join", {"id": next(self.call_ids), **request})
                elif join is not None and "cursor" in fields:
                    # An idle stream's heartbeats repeat its cursor.
                    if fields["cursor"] != self.cursor:
                        self.record_frame("cursor", {"seq": fields["seq"], "cursor": fields["cursor"]})
                    self.cursor, self.seq = fields["cursor"], fields["seq"]
                    if name == "joined":
                        join.response, join.received_s = fields, time.monotonic()
