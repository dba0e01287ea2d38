"""The promises of docs/operations/recovery.md about a forced recovery, and their pure checks."""

from collections import Counter, defaultdict
from collections.abc import Iterator
from dataclasses import dataclass
from math import inf

from curlew_audit.history import Attempt, Finding, JsonObject
from curlew_audit.recovery.record import RecoveryHistory, get_epoch

PROMISES = {
    "durable": "A recovery keeps what a remaining member held, and nothing later undoes its epoch's writes",
    "one_history": "All replies, events and live results of one epoch come from one history",
    "linearizable": "Within an epoch, a call includes its cursor, or without one every earlier reply",
    "at_most_once": "A keyed call or a task occurrence is in a history once, also across a recovery",
    "no_effect": "A call that got not_executed is in no history",
    "unknown_epoch": "A cursor gets no data from an epoch that has not retired its own",
    "gateway": "A running gateway never returns to an epoch that it has left",
    "foreign": "A node does not serve another cluster's directory while its peers are silent",
    "no_silent_gap": "A listener's events are consecutive, or it gets a gap notice",
    "serial_keys": "No serial key is given out again after a recovery",
    "sealed": "Lost members seal at first contact, stay sealed, and then answer nothing",
    "kept_files": "The lost members' files hold every write that they acknowledged",
    "missing_count": "A readmission says how many records the cluster lacks",
    "refusals": "A command is refused exactly as documented, and then changes nothing",
    "procedure": "The documented commands end with all members ready, and tasks running",
    "equal_replicas": "All nodes have the same state hash",
    "no_crash": "No process exits by itself",
}


@dataclass
class Observation:
    """An entry that a client got from the state of `epoch` at `seq`."""

    time_s: float
    endpoint: str
    epoch: str
    seq: int
    entry: JsonObject


def list_observations(history: RecoveryHistory) -> list[Observation]:
    """Returns the entries of all replies, events and live results, in the order of their arrival."""
    bodies = [(each.received_s, each.endpoint, each.response) for each in history.attempts]
    live_results: dict[str, JsonObject] = {}
    for frame in history.frames:
        body = frame.body
        for update in body.get("updates", []):
            patch = update.get("patch", {})
            changed_fields = {name: change["set"] for name, change in patch.get("fields", {}).items()}
            result = update.get("result") or patch.get("set") or live_results[frame.listener] | changed_fields
            live_results[frame.listener], body = result, body | {"result": result}
        bodies.append((frame.received_s, frame.endpoint, body))
    observations = [
        Observation(time_s, endpoint, get_epoch(body["cursor"]), body["seq"], body["result"])
        for time_s, endpoint, body in bodies
        if body.get("result")
    ]
    return sorted(observations, key=lambda each: each.time_s)


def check_exports(history: RecoveryHistory, observations: list[Observation]) -> Iterator[Finding]:
    # With a key, the outcome covers every attempt. The earlier release gave it for one.
    refused_ids = {
        each.operation_id
        for each in history.attempts
        if each.error.get("outcome") == "not_executed"
        and (not each.has_idempotency_key or each.sent_s > history.upgrade_s)
    }
    for export in history.exports:
        entries = {entry["position"]: entry for entry in export.entries}
        for position, entry in entries.items():
            if entry["parent"] != entries.get(position - 1, {"nonce": ""})["nonce"]:
                yield Finding("one_history", f"{export.source} lacks the parent of {entry}")
        for operation_id, count in Counter(entry["operationId"] for entry in export.entries).items():
            if count > 1:
                yield Finding("at_most_once", f"{export.source} has {operation_id} {count} times")
            if operation_id in refused_ids:
                yield Finding("no_effect", f"{export.source} has {operation_id}, which got not_executed")
        for each in observations:
            is_required = each.time_s < export.start_s and each.seq <= export.required_seqs.get(each.epoch, 0)
            if is_required and entries.get(each.entry["position"]) != each.entry:
                yield Finding("durable" if export.epoch else "kept_files", f"{export.source} lacks {each}")


def check_histories(observations: list[Observation]) -> Iterator[Finding]:
    first_observations: dict[tuple[str, int], Observation] = {}
    for each in observations:
        first = first_observations.setdefault((each.epoch, each.entry["position"]), each)
        if first.entry != each.entry:
            yield Finding("one_history", f"{first} contradicts {each}")


def check_serial_keys(history: RecoveryHistory, observations: list[Observation]) -> Iterator[Finding]:
    """A key that an epoch assigns must exceed all keys of the epochs that it has retired."""
    highest_keys: Counter[str] = Counter()
    for each in observations:
        highest_keys[each.epoch] = max(highest_keys[each.epoch], each.entry["id"])
    for each in observations:
        if each.entry["timeMs"] > history.ready_times_ms.get(each.epoch, inf):
            for epoch, key in highest_keys.items():
                if epoch != each.epoch and each.entry["id"] <= key and may_follow(history, epoch, each.epoch):
                    yield Finding("serial_keys", f"epoch {epoch} has key {key}, which is not below that of {each}")


def are_rivals(history: RecoveryHistory, epoch: str, other: str) -> bool:
    return any({epoch, other} == set(pair) for pair in history.rival_epochs)


def may_follow(history: RecoveryHistory, seen_epoch: str, epoch: str) -> bool:
    """Returns whether a client that has seen `seen_epoch` may get data of `epoch`."""
    if not {seen_epoch, epoch} <= set(history.epochs):
        return True
    is_later = history.epochs.index(epoch) >= history.epochs.index(seen_epoch)
    return is_later and not are_rivals(history, seen_epoch, epoch)


def check_calls(history: RecoveryHistory, observations: list[Observation]) -> Iterator[Finding]:
    newest_positions: Counter[str] = Counter()
    observation_index = 0
    for attempt in sorted(history.attempts, key=lambda each: each.sent_s):
        while observation_index < len(observations) and observations[observation_index].time_s < attempt.sent_s:
            earlier = observations[observation_index]
            newest_positions[earlier.epoch] = max(newest_positions[earlier.epoch], earlier.entry["position"])
            observation_index += 1
        if not attempt.response.get("result"):
            continue
        epoch = get_epoch(attempt.response["cursor"])
        seen_epoch = attempt.after_cursor and get_epoch(attempt.after_cursor)
        if seen_epoch and attempt.sent_s > history.upgrade_s and not may_follow(history, seen_epoch, epoch):
            yield Finding("unknown_epoch", f"a cursor of another epoch got data: {attempt}")
        if any(end.epoch == epoch and end.time_s < attempt.sent_s for end in history.epoch_ends):
            yield Finding("sealed", f"an epoch answered after its nodes were sealed: {attempt}")
        if attempt.has_idempotency_key:
            continue  # A retry returns the result of an earlier attempt.
        if attempt.operation_id is None and seen_epoch == epoch:
            is_current = attempt.response["seq"] >= attempt.after_seq
        else:
            is_current = attempt.response["result"]["position"] >= newest_positions[epoch]
        if not is_current:
            yield Finding("linearizable", f"position {newest_positions[epoch]} was seen before {attempt}")


def check_gateways(history: RecoveryHistory) -> Iterator[Finding]:
    first_replies: dict[tuple[str, int], dict[str, Attempt]] = defaultdict(dict)
    for attempt in sorted(history.attempts, key=lambda each: each.received_s):
        if attempt.response.get("result") and attempt.sent_s > history.upgrade_s:
            starts = [name for name, time_s in history.process_starts if time_s < attempt.received_s]
            replies = first_replies[attempt.endpoint, starts.count(attempt.endpoint)]
            epoch = get_epoch(attempt.response["cursor"])
            replies.setdefault(epoch, attempt)
            for seen_epoch, reply in replies.items():
                if reply.received_s < attempt.sent_s and not may_follow(history, seen_epoch, epoch):
                    yield Finding("gateway", f"{attempt} follows {reply}")


def check_streams(history: RecoveryHistory) -> Iterator[Finding]:
    last_events: dict[str, JsonObject] = {}
    listeners_with_gap: set[str] = set()
    for frame in history.frames:
        last = last_events.get(frame.listener)
        if frame.kind == "gap":
            listeners_with_gap.add(frame.listener)
        elif (
            last
            and frame.received_s > history.upgrade_s
            and not may_follow(history, get_epoch(last["cursor"]), get_epoch(frame.body["cursor"]))
        ):
            yield Finding("unknown_epoch", f"{frame} follows {last}")
        if frame.kind == "event":
            is_consecutive = last is None or frame.body["result"]["parent"] == last["result"]["nonce"]
            if not is_consecutive and frame.listener not in listeners_with_gap:
                yield Finding("no_silent_gap", f"{frame} follows {last}")
            last_events[frame.listener] = frame.body
            listeners_with_gap.discard(frame.listener)


def check_history(history: RecoveryHistory) -> list[Finding]:
    """Returns every finding, including those made during the run."""
    observations = list_observations(history)
    unexpected_epochs = {each.epoch for each in observations} - set(history.epochs)
    findings = [
        *history.live_findings,
        *(Finding("durable", f"epoch {epoch} served, and no command reported it") for epoch in unexpected_epochs),
        *check_exports(history, observations),
        *check_histories(observations),
        *check_serial_keys(history, observations),
        *check_calls(history, observations),
        *check_gateways(history),
        *check_streams(history),
    ]
    return [finding for finding in findings if finding.promise not in history.unchecked_promises]
