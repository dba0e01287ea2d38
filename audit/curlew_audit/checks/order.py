"""Checks that sequence numbers, real time and sessions agree with the journal's order."""

import itertools
from bisect import bisect_left
from collections import defaultdict
from collections.abc import Iterator

from curlew_audit.checks.calls import group_operations
from curlew_audit.history import Attempt, Finding, History


def is_commit(attempt: Attempt) -> bool:
    return attempt.operation_id is not None and "result" in attempt.response


def check_sequence_numbers(history: History) -> Iterator[Finding]:
    """All observations must fit one non-decreasing map from `seq` to position, which rises at each commit."""
    observations = {
        (attempt.response["seq"], attempt.head["position"], is_commit(attempt))
        for attempt in history.attempts
        if attempt.head is not None
    }
    observations |= {
        (frame.body["seq"], frame.body["data"]["position"], True) for frame in history.frames if frame.kind == "event"
    }
    for earlier, later in itertools.pairwise(sorted(observations, key=lambda each: (each[0], not each[2], each[1]))):
        is_consistent = later[1] == earlier[1] if later[0] == earlier[0] else later[1] >= earlier[1] + later[2]
        if not is_consistent:
            yield Finding("single_order", f"(seq, position, is_commit) {earlier} contradicts {later}")


def check_real_time_order(history: History) -> Iterator[Finding]:
    """A mutation or a read without a cursor includes whatever any client had seen before it was first sent."""
    observations = [(attempt.received_s, attempt.head["position"]) for attempt in history.attempts if attempt.head]
    observations += [
        (each.received_s, each.body["data"]["position"]) for each in history.frames if each.kind == "event"
    ]
    observations.sort()
    times_s = [time_s for time_s, _ in observations]
    highest_positions = list(itertools.accumulate((position for _, position in observations), max, initial=0))
    operations = group_operations(history)
    for attempt in history.attempts:
        if attempt.head is None:
            continue
        if attempt.after_seq is not None:
            if attempt.response["seq"] < attempt.after_seq:
                yield Finding("own_writes", f"a read is older than its cursor: {attempt}")
            continue
        sent_s = operations[attempt.operation_id][0].sent_s if attempt.operation_id else attempt.sent_s
        expected_position = highest_positions[bisect_left(times_s, sent_s)]
        if attempt.head["position"] - is_commit(attempt) < expected_position:
            yield Finding("linearizable", f"position {expected_position} was seen before the first send: {attempt}")
        for version, deployed_s in history.deploy_times_s.items():
            if is_commit(attempt) and deployed_s < sent_s and attempt.head["version"] < version:
                yield Finding("deploy", f"old code ran after version {version} was acknowledged: {attempt}")


def check_session_order(attempts: list[Attempt]) -> Iterator[Finding]:
    sessions: defaultdict[str, dict[int, int]] = defaultdict(dict)
    for attempt in attempts:
        if attempt.session_call_id is not None and "seq" in attempt.response:
            sessions[attempt.client][attempt.session_call_id] = attempt.response["seq"]
    for client, sequence_numbers in sessions.items():
        for earlier, later in itertools.pairwise(sorted(sequence_numbers.items())):
            if later[1] <= earlier[1]:
                yield Finding("session_order", f"{client}: (id, seq) {later} did not run after {earlier}")


def check_journal_session_order(history: History) -> Iterator[Finding]:
    """Unlike the replies, the journal also has the calls that committed after their session gave them up."""
    call_ids = {each.operation_id: each.session_call_id for each in history.attempts if each.session_call_id}
    last_ids: dict[str, int] = {}
    for entry in history.journal:
        if (call_id := call_ids.get(entry["args"].get("operationId"))) is not None:
            if call_id <= last_ids.get(entry["subject"], 0):
                yield Finding("session_order", f"it follows call {last_ids[entry['subject']]} of its session: {entry}")
            last_ids[entry["subject"]] = call_id
