"""Checks that a client which can move loses nothing in a drain, and is advised to leave an isolated node."""

from collections.abc import Iterator

from curlew_audit.history import Finding, History


def check_drains(history: History) -> Iterator[Finding]:
    for drain in history.drains:
        for each in history.movable_connections:
            if each.endpoint == drain.endpoint and each.opened_s < drain.start_s < each.closed_s and not each.has_moved:
                # A client that was advised has 2 s to move.
                yield Finding("drain", f"{each} did not move in {drain}", is_deadline_miss=each.advice is not None)
        for attempt in history.attempts:
            is_drained = attempt.endpoint == drain.endpoint and drain.start_s < attempt.sent_s < drain.end_s
            has_failed = not attempt.response or attempt.error.get("code") in ("unavailable", "outcome_unknown")
            if attempt.is_sent_once and is_drained and has_failed:
                yield Finding("drain", f"a call failed in {drain}: {attempt}", is_deadline_miss=not attempt.response)


def check_isolated_connections(history: History) -> Iterator[Finding]:
    for isolation in history.isolations:
        for each in history.movable_connections:
            is_isolated = each.endpoint in isolation.nodes and each.opened_s < isolation.start_s < each.closed_s
            if is_isolated and each.advice != "no_majority" and not each.has_moved:
                yield Finding("isolation_advice", f"{each} got no advice in {isolation}", is_deadline_miss=True)


def check_moves(history: History) -> Iterator[Finding]:
    yield from check_drains(history)
    yield from check_isolated_connections(history)
