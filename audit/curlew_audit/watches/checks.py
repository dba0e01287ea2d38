"""Replays each connection by protocol.md and http.md of docs/reference, and checks it against the model."""

import itertools
from dataclasses import dataclass
from typing import Any

from curlew_audit.history import Finding, JsonObject
from curlew_audit.watches.model import LAST_MUTATION_ID_QUERY, Call, Failure, Model
from curlew_audit.watches.record import Connection, WatchHistory

PROMISES = {
    "result": "Each result or error is the query's at its seq, for its caller",
    "together": "All live watches of a connection, also the unchanged ones, are right at each frame's seq",
    "heartbeat": "An event stream's last result holds at each heartbeat's seq",
    "order": "The seq of a watch, and that of a connection's live watches, never decreases",
    "first_result": "A first result includes `after`, or without it every write that committed before the request",
    "patch": "A patch fits the previous result, and a first result or one after an error is whole",
    "unchanged": "An unchanged result is not sent again",
    "own_writes": "A mutation's reply is followed by a frame at its seq, unless no watch is live",
    "last_mutation_id": "$getLastMutationId tells exactly which of a session's mutations the live results reflect",
    "access": "Access holds at the seq of every result",
    "refusal": "A watch ends only with a temporary error, or because a state refuses its caller",
    "deploy": "All watchers see a deploy at one record",
    "staleness": "A watch that misses a commit for 2.5 s is not live, or the answer to a ping says `behind`",
    "current": "After the last write, every watcher is live and has the final result",
    "no_crash": "No process exits by itself",
    "recovery": "The cluster is ready within 90 s of each fault",
}
MAX_STALENESS_S = 2.5
NO_RESULT = object()


def apply_patch(old: Any, patch: JsonObject) -> Any:
    """Raises LookupError, TypeError or ValueError if `patch` does not fit `old`."""
    if "set" in patch:
        return patch["set"]
    if "fields" in patch:
        fields = dict(old)
        fields |= {key: apply_patch(fields.get(key), change) for key, change in patch["fields"].items()}
        return {key: fields[key] for key in patch.get("keys", fields) if key not in patch.get("remove", [])}
    items, unused_items = [], dict(enumerate(old))
    for step in patch["items"]:
        if isinstance(step, list):
            items += [unused_items.pop(index) for index in range(step[0], sum(step))]
        else:
            items.append(apply_patch(unused_items.pop(step["from"]) if "from" in step else None, step))
    return items


@dataclass
class Watch:
    call: Call
    # The record at which `result` holds, or that the first result must include.
    seq: int
    result: object = NO_RESULT
    is_live: bool = False


class ConnectionCheck:
    """Adds its findings to `history.live_findings`, and each observed `(seq, version)` to `versions`."""

    def __init__(
        self, history: WatchHistory, model: Model, connection: Connection, versions: set[tuple[int, Any]]
    ) -> None:
        self.history, self.model, self.connection, self.versions = history, model, connection, versions
        self.watches: dict[int, Watch] = {}
        self.group_seq = 0
        # The time and the seq of each reply that no frame has reached.
        self.unreflected_replies: list[tuple[float, int]] = []
        self.time_s = 0.0

    def require(self, promise: str, holds: bool, *details: object) -> None:
        self.history.operation_counts[promise] += 1
        if not holds:
            location = f"{self.connection.subject} on {self.connection.endpoint} at {self.time_s:.3f}"
            is_deadline_miss = promise in ("staleness", "own_writes")
            self.history.live_findings.append(Finding(promise, f"{location}: {details}", is_deadline_miss))

    def check_frames(self) -> None:
        for time_s, name, fields in self.connection.frames:
            self.time_s = time_s
            self.history.operation_counts[f"{name} frames"] += 1
            self.check_frame(name, fields)

    def check_frame(self, name: str, fields: JsonObject) -> None:
        match name:
            case "watch":
                [argument] = fields["args"].values()
                min_seq = fields.get("afterSeq") or self.model.get_acknowledged_seq(self.time_s)
                self.watches[fields["id"]] = Watch(Call(fields["name"], argument, self.connection.subject), min_seq)
            case "unwatch":
                del self.watches[fields["id"]]
            case "results":
                self.check_results(fields)
            case "result" | "error":
                self.check_update(self.watches[0], fields, fields["seq"])
                self.watches[0].is_live = True
            case "heartbeat" if "seq" in fields:
                self.check_watch("heartbeat", self.watches[0], fields["seq"])
            case "behind":
                for watch_id in self.watches.keys() & fields["ids"]:
                    self.watches[watch_id].is_live = False
            case "unwatched" if fields["id"] in self.watches:
                self.check_refusal(self.watches.pop(fields["id"]), fields["error"]["code"])
            case "closed":
                self.check_refusal(self.watches.pop(0), fields["code"])
            case "reply" if fields.get("seq", 0) > self.group_seq:
                self.unreflected_replies.append((self.time_s, fields["seq"]))
            case "heartbeat" if "pingId" in fields and not fields.get("behind"):
                self.check_staleness(fields["pingId"] / 1000 - MAX_STALENESS_S)
            case "end":
                for watch in self.watches.values():
                    self.require("current", watch.is_live and self.is_right(watch, self.model.seqs[-1]), watch)

    def is_right(self, watch: Watch, seq: int) -> bool:
        return self.model.is_allowed(watch.call, seq) and watch.result in self.model.list_results(watch.call, seq)

    def check_results(self, fields: JsonObject) -> None:
        seq, is_late = fields["seq"], fields.get("late", False)
        updates = {update["id"]: update for update in fields["updates"]}
        self.history.operation_counts["late results"] += is_late
        for watch_id, watch in self.watches.items():
            if watch_id in updates:
                self.require("together", not (is_late and watch.is_live), "a live watch has a late result", watch)
                self.check_update(watch, updates[watch_id], seq)
                watch.is_live = not is_late
            elif watch.is_live and not is_late:
                self.check_watch("together", watch, seq)
        if not is_late:
            self.require("order", seq >= self.group_seq, self.group_seq, seq)
            self.group_seq = seq
            self.unreflected_replies = [reply for reply in self.unreflected_replies if reply[1] > seq]

    def check_update(self, watch: Watch, update: JsonObject, seq: int) -> None:
        previous = watch.result
        if "error" in update:
            watch.result = Failure(update["error"]["code"])
        elif "result" in update:
            watch.result = update["result"]
        elif "patch" in update:
            self.require("patch", previous is not NO_RESULT and not isinstance(previous, Failure), update, watch)
            try:
                watch.result = apply_patch(previous, update["patch"])
            except (LookupError, TypeError, ValueError) as error:
                self.require("patch", False, error, update, watch)
        if update.keys() != {"id"}:
            self.require("unchanged", watch.result != previous, seq, watch)
        if previous is NO_RESULT:
            self.require("first_result", seq >= watch.seq, seq, watch)
            watch.seq = seq
        self.check_watch("result", watch, seq)

    def check_watch(self, promise: str, watch: Watch, seq: int) -> None:
        """Checks the claim that `watch` has its result at `seq`."""
        promise = {LAST_MUTATION_ID_QUERY: "last_mutation_id", "getVersion": "deploy"}.get(watch.call.name, promise)
        expected = self.model.list_results(watch.call, seq)
        self.require(promise, watch.result in expected, seq, watch, "expected", expected)
        self.require("access", self.model.is_allowed(watch.call, seq), seq, watch)
        self.require("order", seq >= watch.seq, seq, watch)
        watch.seq = seq
        if promise == "deploy" and watch.result in expected:
            self.versions.add((seq, watch.result))

    def check_refusal(self, watch: Watch, code: str) -> None:
        self.history.operation_counts[f"watches ended with {code}"] += 1
        seqs = self.model.list_seqs(watch.seq, self.time_s)
        is_denied = code == "access_denied" and not all(self.model.is_allowed(watch.call, seq) for seq in seqs)
        self.require("refusal", is_denied or code in ("unavailable", "overloaded", "unknown_epoch"), code, watch)

    def check_staleness(self, due_s: float) -> None:
        """Checks that the live watches reflect what was acknowledged before `due_s`."""
        due_seq = self.model.get_acknowledged_seq(due_s)
        for watch in (watch for watch in self.watches.values() if watch.is_live):
            seqs = self.model.list_seqs(due_seq, self.time_s)
            is_recent = watch.seq >= due_seq or any(self.is_right(watch, seq) for seq in seqs)
            self.require("staleness", is_recent, due_seq, watch)
            overdue_replies = [reply for reply in self.unreflected_replies if reply[0] < due_s]
            self.require("own_writes", not overdue_replies, overdue_replies, watch)


def check_history(history: WatchHistory) -> list[Finding]:
    model = Model(history)
    versions: set[tuple[int, Any]] = set()
    for connection in history.connections:
        ConnectionCheck(history, model, connection, versions).check_frames()
    for earlier, later in itertools.pairwise(sorted(versions)):
        is_ordered = earlier[0] < later[0] and earlier[1] <= later[1]
        history.require("deploy", is_ordered, f"watchers saw the (seq, version) {earlier} and {later}")
    return history.live_findings
