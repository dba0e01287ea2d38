"""Checks withdrawn access, record ends, refusals and pauses."""

from collections import defaultdict
from collections.abc import Iterator

from curlew_audit.checks.order import check_session_order
from curlew_audit.history import REFUSED_SUBJECT, Attempt, Finding, History

RETRYABLE_CODES = ("overloaded", "unavailable")
REFUSAL_CODES = {
    "runForbidden": "access_denied",
    "runDenied": "access_denied",
    "runMissing": "unknown_procedure",
}


def get_refusal_code(attempt: Attempt) -> str | None:
    """Returns the code with which the call must be refused, or None for a call that may run."""
    has_invalid_arguments = isinstance(attempt.args.get("iterationCount"), str)
    return "invalid_arguments" if has_invalid_arguments else REFUSAL_CODES.get(attempt.procedure)


def is_final_refusal(attempt: Attempt) -> bool:
    is_refused = attempt.error.get("outcome") == "not_executed" or attempt.is_keyed_refusal
    return is_refused and attempt.error["code"] not in RETRYABLE_CODES


def check_withdrawals(history: History) -> Iterator[Finding]:
    for withdrawal in history.withdrawals:
        if withdrawal.last_event_seq > withdrawal.seq:
            yield Finding("withdrawal", f"an event follows the record that withdrew the access: {withdrawal}")


def check_record_ends(history: History) -> Iterator[Finding]:
    """Every journal entry has an event in the ledger and one in a branch."""
    for end in history.record_ends:
        if end.ledger_position != end.branch_position:
            yield Finding("record_ends", f"a record ended between its events: {end}")


def check_retries(history: History) -> Iterator[Finding]:
    for retry in history.retries:
        response = retry.attempt.response
        if is_final_refusal(retry.attempt) or ("seq" in response and response != retry.first_response):
            yield Finding("honest_refusal", f"a committed call's retry was refused, or got another outcome: {retry}")
    settled_s: dict[str, float] = {}
    for attempt in history.attempts:
        if attempt.operation_id is not None and "seq" in attempt.response:
            settled_s[attempt.operation_id] = min(attempt.received_s, settled_s.get(attempt.operation_id, float("inf")))
    for attempt in history.attempts:
        if is_final_refusal(attempt) and attempt.sent_s > settled_s.get(attempt.operation_id or "", float("inf")):
            yield Finding("honest_refusal", f"a call was refused for good after it had an outcome: {attempt}")


def check_refused_calls(history: History) -> Iterator[Finding]:
    if count := history.logged_subjects[REFUSED_SUBJECT]:
        yield Finding("refusal_adds_nothing", f"the log has {count} records of the subject {REFUSED_SUBJECT}")
    for attempt in history.guard_attempts:
        if (expected_code := get_refusal_code(attempt)) is None:
            continue
        if "seq" in attempt.response:
            yield Finding("refusal_adds_nothing", f"a call that must be refused has a record: {attempt}")
        elif attempt.session_call_id is not None and attempt.error.get("code") == "call_skipped":
            # The session's next call has run, after a refusal whose reply was lost.
            continue
        elif (is_final_refusal(attempt) or 400 <= (attempt.http_status or 0) < 429) and attempt.error[
            "code"
        ] != expected_code:
            yield Finding("error_codes", f"expected the code {expected_code}: {attempt}")
        elif attempt.has_idempotency_key and attempt.error.get("code") == expected_code:
            expected_outcome = "unknown" if attempt.may_have_other_request else "not_executed"
            if attempt.error["outcome"] != expected_outcome:
                yield Finding("error_codes", f"expected the outcome {expected_outcome}: {attempt}")


def check_mixed_sessions(history: History) -> Iterator[Finding]:
    """A valid call that a later one has overtaken gets `call_skipped` or `call_expired`."""
    for finding in check_session_order(history.guard_attempts):
        yield Finding("order_across_refusals", finding.message)
    for attempt in history.guard_attempts:
        is_valid_call = attempt.session_call_id is not None and get_refusal_code(attempt) is None
        if is_valid_call and (is_final_refusal(attempt) or attempt.error.get("code") == "call_expired"):
            yield Finding("order_across_refusals", f"a session's valid call did not run: {attempt}")


def check_skipped_calls(history: History) -> Iterator[Finding]:
    """`call_skipped` needs a later call that may have run. No awaited call is old enough for `call_expired`."""
    sessions = defaultdict(list)
    for attempt in [*history.attempts, *history.guard_attempts]:
        if attempt.session_call_id is not None:
            sessions[attempt.client].append(attempt)
    for attempts in sessions.values():
        runs = [
            (each.session_call_id or 0, each.sent_s)
            for each in attempts
            if get_refusal_code(each) is None and each.error.get("outcome") != "not_executed"
        ]
        for attempt in attempts:
            if attempt.error.get("code") == "call_expired":
                yield Finding("skipped", f"an awaited call expired: {attempt}")
            elif attempt.error.get("code") == "call_skipped":
                skipped_id = attempt.session_call_id or 0
                is_passed = any(call_id > skipped_id and sent_s < attempt.received_s for call_id, sent_s in runs)
                if not is_passed or attempt.error["outcome"] != "not_executed":
                    yield Finding("skipped", f"expected not_executed, and a later call that has run: {attempt}")


def check_pauses(history: History) -> Iterator[Finding]:
    answered = [each for each in history.guard_attempts if "result" in each.response]
    for pause in history.pauses:
        inside = [each for each in answered if pause.start_seq <= each.response["seq"] < pause.end_seq]
        counts = {each.response["result"].get(pause.name) for each in inside if each.procedure == "readRunCounts"}
        if len(counts) > 1 or any(each.procedure == pause.name for each in inside):
            yield Finding("pause", f"it ran during {pause}, in which its counts were {counts}")


def check_guards(history: History) -> Iterator[Finding]:
    yield from check_withdrawals(history)
    yield from check_record_ends(history)
    yield from check_retries(history)
    yield from check_refused_calls(history)
    yield from check_mixed_sessions(history)
    yield from check_skipped_calls(history)
    yield from check_pauses(history)
