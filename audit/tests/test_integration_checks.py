"""Plants one violation at a time in the record of an action, a presence and a rate limit."""

from collections.abc import Callable

import pytest

from curlew_audit.checks.integrations import check_integrations
from curlew_audit.history import History, OriginRequest


def create_history() -> History:
    response = {"status": 200, "receipt": "1", "isUncertain": False}
    return History(
        origin_requests=[OriginRequest("a", "nonce", "key", 503, 0), OriginRequest("a", "nonce", "key", 200, 1)],
        orders=[
            {"id": "a", "nonce": "nonce", "isCancelled": False, "responses": [response]},
            {"id": "b", "nonce": "other", "isCancelled": True, "responses": []},
        ],
        presence_changes=[{"subject": "ann", "isOnline": is_online} for is_online in (True, False, True)],
        limited_times_ms=[1000, 1001, 2999, 3000, 3001, 3002],
    )


VIOLATIONS: list[tuple[str, Callable[[History], object]]] = [
    ("action_committed", lambda history: setattr(history.origin_requests[0], "nonce", "uncommitted")),
    ("action_committed", lambda history: history.origin_requests.append(OriginRequest("b", "other", "b", 200, 2))),
    ("action_key", lambda history: setattr(history.origin_requests[0], "idempotency_key", "other")),
    ("action_once", lambda history: history.orders[0]["responses"].clear()),
    ("action_once", lambda history: history.orders[0]["responses"].extend(history.orders[0]["responses"])),
    ("action_response", lambda history: history.orders[0]["responses"][0].update(receipt="7", isUncertain=True)),
    ("action_response", lambda history: setattr(history.origin_requests[0], "status", None)),
    ("action_response", lambda history: setattr(history.origin_requests[0], "status", 200)),
    ("presence", lambda history: history.presence_changes.pop(1)),
    ("rate_limit", lambda history: history.limited_times_ms.append(4999)),
]


def test_a_valid_history_has_no_finding() -> None:
    assert list(check_integrations(create_history())) == []


@pytest.mark.parametrize(("promise", "plant_violation"), VIOLATIONS)
def test_a_planted_violation_is_found(promise: str, plant_violation: Callable[[History], object]) -> None:
    history = create_history()
    plant_violation(history)
    assert {finding.promise for finding in check_integrations(history)} == {promise}
