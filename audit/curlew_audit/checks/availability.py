"""Checks what a minority must refuse and what a majority must keep doing."""

import itertools
from collections.abc import Iterator

from curlew_audit.checks.calls import group_operations
from curlew_audit.history import FLOODING_SUBJECT, Attempt, Fault, Finding, History, Isolation

NOTICE_DEADLINE_S = 2
# The documents promise progress without a bound. This is several times their longest failover timer.
MAX_STALL_S = 5


def measure_notice_delays_s(history: History, isolation: Isolation) -> list[float]:
    """Returns how long each stream that was open on an isolated node stayed open."""
    delays_s = []
    connected_listeners = set()
    for frame in history.frames:
        if frame.kind == "connected" and frame.endpoint in isolation.nodes and frame.received_s < isolation.start_s:
            connected_listeners.add(frame.listener)
        elif frame.kind == "disconnected" and frame.listener in connected_listeners:
            connected_listeners.remove(frame.listener)
            if frame.received_s > isolation.start_s:
                delays_s.append(frame.received_s - isolation.start_s)
    return delays_s + [float("inf")] * len(connected_listeners)


def check_isolations(history: History) -> Iterator[Finding]:
    operations = group_operations(history)
    for isolation in history.isolations:
        new_operations = {name for name, attempts in operations.items() if attempts[0].sent_s > isolation.start_s}
        new_nonces = {each["nonce"] for each in history.journal if each["args"].get("operationId") in new_operations}
        for attempt in history.attempts:
            is_isolated = attempt.endpoint in isolation.nodes and attempt.received_s < isolation.end_s
            if is_isolated and attempt.operation_id in new_operations and "seq" in attempt.response:
                yield Finding("minority_refuses", f"an isolated node settled a new write: {attempt}")
        for frame in history.frames:
            is_isolated = frame.endpoint in isolation.nodes and frame.received_s < isolation.end_s
            if is_isolated and frame.kind == "event" and frame.body["data"]["nonce"] in new_nonces:
                yield Finding("minority_refuses", f"an isolated node emitted a new event: {frame}")
        for delay_s in measure_notice_delays_s(history, isolation):
            if delay_s > NOTICE_DEADLINE_S:
                yield Finding("notice", f"a stream ended {delay_s:.2f} s into {isolation}", is_deadline_miss=True)


def check_progress(history: History) -> Iterator[Finding]:
    times_s = sorted(each.received_s for each in history.attempts if each.operation_id and "seq" in each.response)
    # A stall can begin in one fault and end in the next.
    pairs = [
        Fault(f"{first.name}, {second.name}", first.start_s, second.end_s, keeps_majority=True)
        for first, second in itertools.pairwise(history.faults)
        if first.keeps_majority and second.keeps_majority
    ]
    for fault in [*history.faults, *pairs]:
        if fault.keeps_majority and fault.end_s < float("inf"):
            inside_s = [fault.start_s, *(each for each in times_s if fault.start_s < each < fault.end_s), fault.end_s]
            stall_s = max(later - earlier for earlier, later in itertools.pairwise(inside_s))
            if stall_s > MAX_STALL_S or (len(inside_s) == 2 and stall_s > NOTICE_DEADLINE_S):
                yield Finding("progress", f"no write settled for {stall_s:.1f} s in {fault}", is_deadline_miss=True)


def list_shed_attempts(history: History) -> list[Attempt]:
    """Returns the calls of the flooded procedure that a gateway refused to other callers than the flooding one."""
    return [
        each
        for each in history.guard_attempts
        if each.client != FLOODING_SUBJECT and "more calls of this procedure" in each.error.get("message", "")
    ]


def check_fairness(history: History) -> Iterator[Finding]:
    """The flooding caller's attempts are not recorded, and no other caller has more than 64 pending."""
    for fault in history.faults:
        if fault.name == "overload_by_one_caller":
            for attempt in itertools.chain(history.attempts, history.market_attempts, list_shed_attempts(history)):
                if fault.start_s < attempt.sent_s < fault.end_s and attempt.error.get("code") == "overloaded":
                    yield Finding("fairness", f"refused {attempt.sent_s - fault.start_s:.2f} s into a flood: {attempt}")
