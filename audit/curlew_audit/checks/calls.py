"""Checks each call's responses against the final journal and the model."""

from collections import defaultdict
from collections.abc import Iterator

from curlew_audit.history import Attempt, Finding, History, JsonObject
from curlew_audit.model import State

# The only system errors that a valid call may get, with their outcome and HTTP status.
TRANSIENT_ERRORS = {
    "overloaded": ("not_executed", 429),
    "unavailable": ("not_executed", 503),
    "outcome_unknown": ("unknown", 504),
}
# How long a refusal waits for another attempt of its call, before it gets the outcome `unknown`.
REFUSAL_HOLD_S = 1


def group_operations(history: History) -> dict[str, list[Attempt]]:
    """Returns the attempts of each mutation, in the order in which they were sent."""
    operations = defaultdict(list)
    for attempt in history.attempts:
        if attempt.operation_id is not None:
            operations[attempt.operation_id].append(attempt)
    return operations


def is_committed_head(history: History, head: JsonObject) -> bool:
    """Says whether the final journal has `head`'s random nonce at `head`'s position."""
    position = head["position"]
    return bool(0 < position <= len(history.journal) and history.journal[position - 1]["nonce"] == head["nonce"])


def check_operations(history: History) -> Iterator[Finding]:
    operations = group_operations(history)
    entries = defaultdict(list)
    for entry in history.journal:
        if operation_id := entry["args"].get("operationId"):
            entries[operation_id].append(entry)
            sent = [(each.client, each.procedure, each.args) for each in operations.get(operation_id, [])]
            if (entry["subject"], entry["kind"], entry["args"]) not in sent:
                yield Finding("serial", f"no client sent this entry: {entry}")
    for operation_id, attempts in operations.items():
        committed = entries[operation_id]
        if len(committed) > 1:
            yield Finding("at_most_once", f"{operation_id} committed {len(committed)} times: {committed}")
        # Whatever its outcome says of the call, an attempt with one of these statuses has not run.
        outcomes = [
            "not_executed" if each.http_status in (429, 503) or each.is_keyed_refusal else each.error.get("outcome")
            for each in attempts
        ]
        if committed and ("rejected" in outcomes or set(outcomes) == {"not_executed"}):
            yield Finding("no_effect", f"{operation_id} has effects after the outcomes {outcomes}: {committed}")
        if committed and any(attempt.error.get("code") in ("call_expired", "call_skipped") for attempt in attempts):
            yield Finding("same_outcome", f"{operation_id} committed, but its session has passed it: {attempts}")
        settled = [attempt for attempt in attempts if "seq" in attempt.response]
        if any(attempt.response != settled[0].response for attempt in settled):
            yield Finding("same_outcome", f"retries of {operation_id} got different outcomes: {settled}")
        for attempt in settled:
            if "result" in attempt.response and attempt.response["result"] not in committed:
                yield Finding("durable", f"an acknowledged write is not in the journal: {attempt}")


def has_waited_for_other_attempt(attempt: Attempt, attempts: list[Attempt]) -> bool:
    """Says whether `attempt` and another of `attempts`, its call's, were unanswered `REFUSAL_HOLD_S` after it began."""
    hold_end_s = attempt.sent_s + REFUSAL_HOLD_S
    return attempt.received_s >= hold_end_s and any(
        each is not attempt and each.sent_s < attempt.received_s and each.received_s >= hold_end_s for each in attempts
    )


def check_error_shape(attempt: Attempt, attempts: list[Attempt]) -> Iterator[Finding]:
    error = attempt.error
    if error["code"] == "time_limit_exceeded":
        # The limit is in wall time, so a paused node reaches it. The call's lack of effects is checked elsewhere.
        yield Finding("error_codes", f"a short procedure passed the time limit: {attempt}", is_deadline_miss=True)
        return
    if error["code"] == "access_denied" and attempt.procedure == "setAlias":
        # Another attempt with the same key may be anywhere in the network.
        is_undecided = attempt.may_have_other_request or (
            error["outcome"] == "unknown" and has_waited_for_other_attempt(attempt, attempts)
        )
        expected: tuple[str, int] | None = ("unknown" if is_undecided else "not_executed", 403)
    elif error["code"] == "call_skipped" and attempt.procedure == "setAlias" and attempt.session_call_id is not None:
        # The session's next call has run, after a refusal whose reply was lost.
        expected = ("not_executed", 409)
    elif error["code"] == "call_skipped" and attempt.is_sent_once:
        expected = ("not_executed", 409)
    elif attempt.has_idempotency_key and error["source"] == "system" and error["code"] in TRANSIENT_ERRORS:
        # The gateway cannot know whether another attempt with the key has run.
        expected = ("unknown", TRANSIENT_ERRORS[error["code"]][1])
    else:
        expected = ("rejected", 422) if error["source"] == "app" else TRANSIENT_ERRORS.get(error["code"])
    if expected is None or error["outcome"] != expected[0] or attempt.http_status not in (None, expected[1]):
        yield Finding("error_codes", f"a valid call got an unexpected error: {attempt}")


def check_responses(history: History, states: list[State]) -> Iterator[Finding]:
    operations = group_operations(history)
    for attempt in history.attempts:
        if attempt.error:
            yield from check_error_shape(attempt, operations.get(attempt.operation_id or "", []))
        head = attempt.head
        if head is None or (attempt.operation_id is not None and not attempt.error):
            continue
        if not is_committed_head(history, head):
            yield Finding("prefix_reads", f"a response reveals a state that never committed: {attempt}")
            continue
        state = states[head["position"]]
        if attempt.error:
            if state.get_rejection_code(attempt.procedure, attempt.args) != attempt.error["code"]:
                yield Finding("serial", f"{state} does not justify the rejection: {attempt}")
        elif head["state"] != state.to_query_result():
            yield Finding("prefix_reads", f"expected {state.to_query_result()}: {attempt}")
