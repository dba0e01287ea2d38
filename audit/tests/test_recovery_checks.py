"""Plants one violation at a time in the valid record of a recovery, and expects a finding for the matching promise."""

from collections.abc import Callable
from math import inf

import pytest

from curlew_audit.history import Attempt, JsonObject, StreamFrame
from curlew_audit.recovery.checks import check_history
from curlew_audit.recovery.record import EpochEnd, Export, RecoveryHistory


def create_entry(key: int, position: int, nonce: str, parent: str, time_ms: int) -> JsonObject:
    return {"id": key, "position": position, "nonce": nonce, "parent": parent, "operationId": nonce, "timeMs": time_ms}


SHARED = create_entry(1, 1, "shared", "", 10)
LOST = create_entry(2, 2, "lost", "shared", 20)
RECOVERED = create_entry(2**32 + 2, 2, "recovered", "shared", 40)
REFUSAL = {"error": {"code": "unavailable", "outcome": "not_executed"}}


def create_body(epoch: str, entry: JsonObject) -> JsonObject:
    return {"result": entry, "seq": entry["position"], "cursor": f"{epoch}-{entry['position']}"}


def add_read(history: RecoveryHistory, endpoint: str, epoch: str, entry: JsonObject, after: str | None = None) -> None:
    time_s = len(history.attempts)
    attempt = Attempt("ann", endpoint, "readHead", {}, time_s, time_s + 0.5, create_body(epoch, entry))
    if after:
        attempt.after_cursor, attempt.after_seq = after, int(after.split("-")[1])
    history.attempts.append(attempt)


def create_history() -> RecoveryHistory:
    history = RecoveryHistory(epochs=["old", "new"], ready_times_ms={"new": 30})
    for epoch, entry in [("old", SHARED), ("old", LOST), ("new", RECOVERED)]:
        add_read(history, "n1", epoch, entry)
        history.frames.append(StreamFrame("ann", "n1", 3, "event", create_body(epoch, entry)))
    history.frames.insert(2, StreamFrame("ann", "n1", 3, "gap", {}))
    add_read(history, "n3", "old", LOST)
    history.exports.append(Export("cluster", "new", 100, {"old": 1, "new": inf}, [SHARED, RECOVERED]))
    history.exports.append(Export("files", None, 100, {"old": inf}, [SHARED, LOST]))
    return history


VIOLATIONS: list[tuple[str, Callable[[RecoveryHistory], object]]] = [
    ("durable", lambda history: history.exports[0].entries.pop()),
    ("durable", lambda history: history.exports[0].required_seqs.update(old=2)),
    ("durable", lambda history: add_read(history, "n2", "unreported", SHARED)),
    ("kept_files", lambda history: history.exports[1].entries.pop()),
    ("one_history", lambda history: add_read(history, "n2", "new", LOST)),
    ("one_history", lambda history: history.exports[0].entries.pop(0)),
    ("linearizable", lambda history: add_read(history, "n2", "new", SHARED)),
    ("linearizable", lambda history: add_read(history, "n2", "new", SHARED, after="new-2")),
    ("at_most_once", lambda history: history.exports[0].entries.append(SHARED | {"position": 3})),
    (
        "no_effect",
        lambda history: history.attempts.append(Attempt("ann", "n1", "append", {"operationId": "lost"}, 0, 1, REFUSAL)),
    ),
    (
        "no_effect",
        lambda history: history.attempts.append(
            Attempt("ann", "n1", "append", {"operationId": "lost"}, 1, 2, REFUSAL, has_idempotency_key=True)
        ),
    ),
    ("unknown_epoch", lambda history: add_read(history, "n3", "old", LOST, after="new-2")),
    ("unknown_epoch", lambda history: history.rival_epochs.append(("old", "new"))),
    ("gateway", lambda history: add_read(history, "n1", "old", LOST)),
    ("no_silent_gap", lambda history: history.frames.pop(2)),
    ("serial_keys", lambda history: add_read(history, "n1", "new", create_entry(2, 3, "later", "recovered", 50))),
    ("sealed", lambda history: history.epoch_ends.append(EpochEnd("old", 2))),
]


def test_valid_history_has_no_finding() -> None:
    assert check_history(create_history()) == []


@pytest.mark.parametrize(("promise", "plant_violation"), VIOLATIONS)
def test_planted_violation_is_found(promise: str, plant_violation: Callable[[RecoveryHistory], object]) -> None:
    history = create_history()
    plant_violation(history)
    assert promise in {finding.promise for finding in check_history(history)}
