"""Plants one violation at a time in the valid reports of two clients, and expects a finding for its promise."""

import pytest

from curlew_audit.history import JsonObject
from curlew_audit.persistence.checks import KeyRecord, check_key

FIRST, SECOND, SUCCESSOR = "key/100.a/1", "key/100.a/2", "key/200.b/1"
COMMIT_ORDER = [FIRST, SECOND, SUCCESSOR]
OUTCOME = {"kind": "outcome", "client": "key/200.b", "operationId": FIRST, "isRestored": True, "receivedMs": 210}
RESULT = {"result": {"operationId": FIRST, "position": 1}}


def find_broken_promises(operation_ids: list[str], *extra_reports: JsonObject) -> set[str]:
    saved = {"kind": "saved", "client": "key/100.a", "savedCount": 2}
    record = KeyRecord("key", False, True, [saved, OUTCOME | RESULT, {"kind": "drained"}, *extra_reports])
    entries = [{"operationId": each, "position": position} for position, each in enumerate(operation_ids, 1)]
    return {finding.promise for finding in check_key(record, entries)}


def test_valid_reports_have_no_finding() -> None:
    assert find_broken_promises(COMMIT_ORDER) == set()


@pytest.mark.parametrize(
    ("promise", "operation_ids"),
    [
        ("saved", [FIRST, SUCCESSOR]),
        ("at_most_once", [*COMMIT_ORDER, SUCCESSOR]),
        ("client_order", [SECOND, FIRST, SUCCESSOR]),
        ("adoption_order", [FIRST, SUCCESSOR, SECOND]),
    ],
)
def test_wrong_commits_are_found(promise: str, operation_ids: list[str]) -> None:
    assert promise in find_broken_promises(operation_ids)


@pytest.mark.parametrize(
    ("promise", "report"),
    [
        ("outcomes", OUTCOME | {"error": {"outcome": "not_executed"}}),
        ("outcomes", OUTCOME | {"result": {"operationId": FIRST, "position": 7}}),
        ("cursor", {"kind": "opened", "heads": {"chain": {"nonce": "b"}, "mirror": {"nonce": "a"}}}),
        ("cursor", {"kind": "event", "previous": {"nonce": "a"}, "entry": {"parent": "b"}}),
        ("cursor", {"kind": "gap"}),
        ("outcome_once", OUTCOME | RESULT | {"wasPending": False}),
        ("outcome_once", {"kind": "drained", "pendingIds": [SECOND]}),
        ("reads", {"kind": "read", "result": {"position": 0}, "sentMs": 220, "receivedMs": 230}),
        ("no_crash", {"kind": "crash"}),
    ],
)
def test_wrong_report_is_found(promise: str, report: JsonObject) -> None:
    assert find_broken_promises(COMMIT_ORDER, report) == {promise}


def test_mutation_that_overtakes_the_adopted_slot_of_its_client_is_found() -> None:
    error = {"outcome": "unknown", "message": "it was adopted by another client"}
    slot_loss = OUTCOME | {"client": "key/100.a", "isRestored": False, "error": error}
    assert "client_order" in find_broken_promises([SECOND, FIRST, SUCCESSOR], slot_loss)
