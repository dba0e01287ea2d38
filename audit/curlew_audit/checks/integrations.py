"""Checks the action, the presence and the rate limit of app/integrations.ts."""

from collections import Counter, defaultdict
from collections.abc import Iterator

from curlew_audit.history import Finding, History, JsonObject, OriginRequest

# The `rateLimit` of `runLimited`.
LIMIT_COUNT = 3
LIMIT_WINDOW_MS = 2000
RETRIED_STATUS = 503


def check_requests(history: History) -> Iterator[Finding]:
    nonces = {row["id"]: row["nonce"] for row in history.orders if not row["isCancelled"]}
    for request in history.origin_requests:
        if nonces.get(request.order_id) != request.nonce:
            yield Finding("action_committed", f"its order is uncommitted, rejected or cancelled: {request}")
    pairs = {(request.order_id, request.idempotency_key) for request in history.origin_requests}
    for column in zip(*pairs, strict=True):
        for value, count in Counter(column).items():
            if count > 1:
                yield Finding("action_key", f"{value} is in {count} pairs of an order and a key, expected 1")


def is_possible_response(response: JsonObject, requests: list[OriginRequest]) -> bool:
    """A response is one that the origin sent. Without `isUncertain`, every other request got a retried status."""
    others = [
        each for each in requests if (each.status, str(each.receipt)) != (response["status"], response["receipt"])
    ]
    is_from_origin = response["status"] == 0 or len(others) < len(requests)
    return is_from_origin and (response["isUncertain"] or all(each.status == RETRIED_STATUS for each in others))


def check_responses(history: History) -> Iterator[Finding]:
    requests = defaultdict(list)
    for request in history.origin_requests:
        requests[request.order_id].append(request)
    for row in history.orders:
        if len(row["responses"]) != (expected_count := 0 if row["isCancelled"] else 1):
            yield Finding("action_once", f"expected {expected_count} commits of the handler: {row}")
        elif not all(is_possible_response(response, requests[row["id"]]) for response in row["responses"]):
            yield Finding("action_response", f"{row} contradicts the origin's {requests[row['id']]}")


def check_presence(history: History) -> Iterator[Finding]:
    is_online: dict[str, bool] = defaultdict(bool)
    for row in history.presence_changes:
        if row["isOnline"] == is_online[row["subject"]]:
            yield Finding("presence", f"a change repeats its subject's state: {row}")
        is_online[row["subject"]] = row["isOnline"]


def check_rate_limit(history: History) -> Iterator[Finding]:
    window_end_ms, count = 0, 0
    for time_ms in history.limited_times_ms:
        if time_ms >= window_end_ms:
            window_end_ms, count = time_ms + LIMIT_WINDOW_MS, 0
        count += 1
        if count > LIMIT_COUNT:
            yield Finding("rate_limit", f"call {count} at {time_ms} is in the window that ends at {window_end_ms}")


def check_integrations(history: History) -> Iterator[Finding]:
    yield from check_requests(history)
    yield from check_responses(history)
    yield from check_presence(history)
    yield from check_rate_limit(history)
