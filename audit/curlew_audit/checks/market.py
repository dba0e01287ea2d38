"""Replays the calls and tasks of app/market.ts in the order of `seq`, and compares every answer with the model."""

import itertools
from bisect import bisect_right
from collections import defaultdict
from collections.abc import Iterator

from curlew_audit.checks.calls import TRANSIENT_ERRORS
from curlew_audit.checks.order import check_session_order
from curlew_audit.history import Attempt, Finding, History, JsonObject, Snapshot
from curlew_audit.market_model import Change, Market, RejectionError, hash_items


def check_market(history: History) -> Iterator[Finding]:
    yield from check_session_order(history.market_attempts)
    yield from check_stream_order(history)
    for attempt in history.market_attempts:
        if attempt.error and "seq" not in attempt.response and attempt.error["code"] not in TRANSIENT_ERRORS:
            yield Finding("error_codes", f"a valid call got an unexpected error: {attempt}")
    yield from replay_market(history)


def check_stream_order(history: History) -> Iterator[Finding]:
    """A frame with a cursor follows every event up to its record."""
    last_position = (0, 0.0)
    for frame in history.market_frames:
        if frame.kind == "gap":
            yield Finding("history", f"a gap notice inside the history's retention: {frame}")
        elif frame.kind in ("event", "cursor"):
            position = (frame.body["seq"], frame.body.get("index", float("inf")))
            if position < last_position or (position == last_position and frame.kind == "event"):
                yield Finding("event_order", f"a frame follows the position {last_position}: {frame}")
            last_position = position


def check_call(market: Market, attempt: Attempt) -> Finding | None:
    """Runs `attempt` on `market`."""
    code, result = attempt.error.get("code"), attempt.response.get("result")
    if code == "time_limit_exceeded":
        market.changes = []
        return Finding("error_codes", f"a short procedure passed the time limit: {attempt}", is_deadline_miss=True)
    try:
        expected = (None, market.run_call(attempt.procedure, attempt.args, result))
    except RejectionError as rejection:
        expected = (rejection.args[0], None)
    if expected == (code, result):
        return None
    promise = {"readAisle": "live_tables", "readPrices": "backfill"}.get(attempt.procedure, "parallel")
    if "broken_reference" in (code, expected[0]):
        promise = "references"
    return Finding(promise, f"expected (code, result) {expected}: {attempt}")


def check_events(market: Market, seq: int, events: list[JsonObject]) -> Finding | None:
    """The order of the rows that one delete cascades to is unspecified, so a record's events are sorted."""
    changes: list[Change] = [(each["room"], each["data"].get("key"), each["data"].get("row")) for each in events]
    if sorted(changes, key=lambda each: each[:2]) == sorted(market.changes, key=lambda each: each[:2]):
        return None
    return Finding("live_tables", f"record {seq}: expected the changes {market.changes}, received {changes}")


def replay_market(history: History) -> Iterator[Finding]:
    """Stops at the first wrong mutation or task, because the model's later states mean nothing."""
    mutations: dict[int, Attempt] = {}
    seqs_by_operation: dict[str, int] = {}
    reads, events = defaultdict(list), defaultdict(list)
    for attempt in history.market_attempts:
        if (seq := attempt.response.get("seq")) is None:
            continue
        if attempt.operation_id is None:
            reads[seq].append(attempt)
            if seq < (attempt.after_seq or 0):
                yield Finding("own_writes", f"a read is older than its cursor: {attempt}")
        elif seqs_by_operation.setdefault(attempt.operation_id, seq) != seq:
            yield Finding("same_outcome", f"an earlier attempt got another seq: {attempt}")
        elif mutations.setdefault(seq, attempt).operation_id != attempt.operation_id:
            yield Finding("single_order", f"{mutations[seq]} has the seq of {attempt}")
    for frame in history.market_frames:
        if frame.kind == "event":
            events[frame.body["seq"]].append(frame.body)

    market = Market()
    hashes = [(0, market.items_hash)]
    for seq in sorted({*mutations, *events, *reads}):
        finding = None
        if seq in mutations:
            finding = check_call(market, mutations[seq])
            if finding is not None and finding.is_deadline_miss:
                yield finding
                finding = None
            finding = finding or check_events(market, seq, events[seq])
        elif seq in events:
            data = [event["data"] for event in events[seq]]
            if data != [expected := market.release_hold(data[0].get("id"))]:
                finding = Finding("parallel", f"record {seq} is no call: expected the task {expected}, received {data}")
        if finding is not None:
            yield finding
            return
        hashes.append((seq, market.items_hash))
        yield from filter(None, (check_call(market, read) for read in reads[seq]))
    if market.holds:
        yield Finding("task_runs", f"these holds were never released: {market.holds}")
    for snapshot in history.snapshots:
        yield from check_snapshot(history, snapshot, hashes)


def check_snapshot(history: History, snapshot: Snapshot, hashes: list[tuple[int, int]]) -> Iterator[Finding]:
    """`hashes` has the model's `(seq, items_hash)` after each record."""
    attempts = itertools.chain(history.attempts, history.market_attempts)
    seen_seq = max((each.response.get("seq", 0) for each in attempts if each.received_s < snapshot.start_s), default=0)
    if snapshot.seq is not None and snapshot.seq < seen_seq:
        yield Finding(snapshot.promise, f"a snapshot at seq {snapshot.seq} began after seq {seen_seq} was seen")
    index = bisect_right(hashes, snapshot.seq or seen_seq, key=lambda each: each[0]) - 1
    candidates = hashes[index:] if snapshot.seq is None else [hashes[index]]
    if hash_items(snapshot.items) not in {items_hash for _, items_hash in candidates}:
        yield Finding(snapshot.promise, f"the items at seq {snapshot.seq} are no committed state from {seen_seq} on")
