"""A sequential model of app/market.ts."""

from bisect import bisect_left, insort
from collections import defaultdict
from collections.abc import Iterable
from dataclasses import dataclass, field
from typing import Any

from curlew_audit.history import JsonObject

SHELF_COUNT = 1000
ITEM_COUNT = 2000
SHELF_CAPACITY = 4
AISLE_COUNT = 4
HIDDEN_PRICE_PERIOD = 5
PRICE_RANGE = 100
INITIAL_PRICE_STEP = 51
# The room, key and row of a `$change` event.
Change = tuple[str, int, JsonObject | None]


class RejectionError(Exception):
    """The model rejects the call. The argument is the error's code."""


def hash_items(rows: Iterable[JsonObject]) -> int:
    """Returns a sum, which the model can update for each write."""
    return sum(hash(repr(sorted(row.items()))) for row in rows)


def get_views(row: JsonObject | None) -> dict[str, JsonObject]:
    """Returns the result of the table's `publish`, by room."""
    if row is None or row["price"] % HIDDEN_PRICE_PERIOD == 0:
        return {}
    return {f"aisle:{row['shelf'] % AISLE_COUNT}": {name: row[name] for name in ("id", "price", "twin")}}


@dataclass
class Market:
    """The tables, and the events of the last call. A call writes only after its last check."""

    shelves: set[int] = field(default_factory=set)
    items: dict[int, JsonObject] = field(default_factory=dict)
    # The holder and due time of each held item.
    holds: dict[int, tuple[str, int]] = field(default_factory=dict)
    last_receipt_id: int = 0
    items_hash: int = 0
    changes: list[Change] = field(default_factory=list)
    prices: list[tuple[int, int]] = field(default_factory=list)
    # The ids of the items with each `(field, value)`.
    index: defaultdict[tuple[str, object], set[int]] = field(default_factory=lambda: defaultdict(set))

    def write_items(self, rows: dict[int, JsonObject | None]) -> None:
        for item_id, row in rows.items():
            old_row = self.items.pop(item_id, None)
            if old_row is not None:
                self.items_hash -= hash_items([old_row])
                del self.prices[bisect_left(self.prices, (old_row["price"], item_id))]
                for name in ("shelf", "code", "twin"):
                    self.index[name, old_row[name]].remove(item_id)
            if row is not None:
                self.items[item_id] = row
                self.items_hash += hash_items([row])
                insort(self.prices, (row["price"], item_id))
                for name in ("shelf", "code", "twin"):
                    self.index[name, row[name]].add(item_id)
            old_views, views = get_views(old_row), get_views(row)
            rooms = [room for room in old_views | views if old_views.get(room) != views.get(room)]
            self.changes += [(room, item_id, views.get(room)) for room in rooms]

    def delete_items(self, item_ids: set[int]) -> None:
        if item_ids & self.holds.keys():
            raise RejectionError("broken_reference")
        twins = {twin: self.items[twin] | {"twin": None} for each in item_ids for twin in self.index["twin", each]}
        self.write_items({**twins, **dict.fromkeys(item_ids)})

    def scan_prices(self, first_price: int) -> list[JsonObject]:
        start, end = (bisect_left(self.prices, (price, -1)) for price in (first_price, first_price + PRICE_RANGE))
        return [self.items[item_id] for _, item_id in self.prices[start:end]]

    def put_item(self, row: JsonObject) -> int:
        count = len(self.index["shelf", row["shelf"]])
        if count >= SHELF_CAPACITY:
            raise RejectionError("full")
        if row["code"] is not None and self.index["code", row["code"]] - {row["id"]}:
            raise RejectionError("duplicate_key")
        if row["shelf"] not in self.shelves or not (row["twin"] in (None, row["id"]) or row["twin"] in self.items):
            raise RejectionError("broken_reference")
        self.write_items({row["id"]: row})
        return count

    def move_price(self, source: int, target: int, amount: int) -> list[int]:
        if source not in self.items or target not in self.items:
            raise RejectionError("row_not_found")
        rows = {item_id: dict(self.items[item_id]) for item_id in (source, target)}
        prices = []
        for item_id, change in [(source, -amount), (target, amount)]:
            rows[item_id]["price"] += change
            prices.append(rows[item_id]["price"])
        self.write_items({**rows})
        return prices

    def run_call(self, procedure: str, args: JsonObject, actual_result: Any) -> object:
        """Returns the expected result. `actual_result` gives what the cluster may choose: a time or a serial key."""
        self.changes = []
        match procedure:
            case "fillMarket":
                self.shelves = set(range(SHELF_COUNT))
                for item_id in range(ITEM_COUNT):
                    row = {"id": item_id, "shelf": item_id % SHELF_COUNT, "price": item_id * INITIAL_PRICE_STEP}
                    self.write_items({item_id: row | {"code": None, "twin": None}})
                return None
            case "putShelf":
                self.shelves.add(args["id"])
                return args["id"]
            case "dropShelf":
                has_shelf = args["id"] in self.shelves
                self.delete_items(set(self.index["shelf", args["id"]]))
                self.shelves.discard(args["id"])
                return has_shelf
            case "putItem":
                return self.put_item(args["row"])
            case "movePrice":
                return self.move_price(args["source"], args["target"], args["amount"])
            case "takeItem":
                rows = self.scan_prices(args["from"])
                if not rows:
                    return None
                taken_row = rows[0 if args["order"] == "asc" else -1]
                self.delete_items({taken_row["id"]})
                return taken_row
            case "holdItem":
                if args["id"] in self.holds:
                    raise RejectionError("duplicate_key")
                if args["id"] not in self.items:
                    raise RejectionError("broken_reference")
                self.holds[args["id"]] = (args["operationId"], actual_result)
                return actual_result
            case "issueReceipt":
                self.last_receipt_id = max(self.last_receipt_id + 1, actual_result or 0)
                return self.last_receipt_id
            case "readPrices":
                return self.scan_prices(args["from"])
            case "readAisle":
                views = (get_views(self.items[item_id]).get(f"aisle:{args['id']}") for item_id in sorted(self.items))
                return [view for view in views if view is not None]
        raise ValueError(f"the model has no procedure {procedure}")

    def release_hold(self, item_id: int) -> JsonObject | None:
        """Returns the data of the task's event, or None if the item has no pending task."""
        self.changes = []
        if item_id not in self.holds:
            return None
        holder, due_ms = self.holds.pop(item_id)
        return {"id": item_id, "holder": holder, "dueMs": due_ms, "price": self.items[item_id]["price"]}
