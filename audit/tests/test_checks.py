"""Plants one violation at a time in a valid history, and expects a finding for the matching promise."""

from collections.abc import Callable
from copy import deepcopy
from dataclasses import replace

import pytest
from test_integration_checks import VIOLATIONS as INTEGRATION_VIOLATIONS

from curlew_audit.checks import check_history
from curlew_audit.history import (
    REFUSED_SUBJECT,
    Attempt,
    Drain,
    Fault,
    History,
    Isolation,
    JsonObject,
    MovableConnection,
    Pause,
    RecordEnd,
    Retry,
    RevokedToken,
    Snapshot,
    StreamFrame,
    TokenUse,
    Withdrawal,
)
from curlew_audit.market_model import Market
from curlew_audit.model import replay_journal
from curlew_audit.report import PROMISES

TRANSFER, CLAIM, READ, REJECTION = 1, 2, 3, 4
FILL, MOVE, HOLD, DROP, PRICES, AISLE = range(6)
FIRST_CALL, REFUSED_CALL, LAST_CALL, FIRST_COUNTS, LAST_COUNTS, PAUSABLE_CALL = range(6)
OVERLOADED = {"error": {"source": "system", "code": "overloaded", "outcome": "not_executed"}}
UNAVAILABLE = {"error": {"source": "system", "code": "unavailable", "outcome": "not_executed"}}


def append_commit(history: History, kind: str, args: JsonObject, time_ms: int) -> None:
    """Appends a journal entry, its event and, for a mutation, its acknowledged attempt."""
    position = len(history.journal) + 1
    head = {"position": position, "nonce": f"nonce{position}"}
    subject = "ann" if "operationId" in args else None
    entry = {**head, "kind": kind, "args": args, "subject": subject, "timeMs": time_ms, "version": 1}
    history.journal.append(entry)
    event = {"room": "ledger", "data": head, "seq": position * 10}
    history.frames.append(StreamFrame("ann", "n1", position + 0.5, "event", event))
    if subject:
        response = {"result": deepcopy(entry), "seq": position * 10}
        attempt = Attempt("ann", "n1", kind, deepcopy(args), position, position + 0.5, response, 200)
        history.attempts.append(replace(attempt, session_call_id=position))


def append_market_calls(history: History) -> None:
    """Fills the market, moves item 1 to a hidden price, holds it, fails to drop its shelf, reads, and releases it."""
    market = Market()
    market.run_call("fillMarket", {}, None)
    events = [(100, room, {"key": key, "row": row}) for room, key, row in market.changes]
    events += [
        (101, "aisle:1", {"key": 1, "row": None}),
        (101, "aisle:2", {"key": 2, "row": {"id": 2, "price": 103, "twin": None}}),
        (104, "releases", {"id": 1, "holder": "102", "dueMs": 500, "price": 50}),
    ]
    for index, (seq, room, data) in enumerate(events):
        body = {"seq": seq, "index": index, "room": room, "data": data}
        history.market_frames.append(StreamFrame("eve", "n1", seq, "event", body))
    aisle = market.run_call("readAisle", {"id": 3}, None)
    items = deepcopy(market.items)
    items[1]["price"], items[2]["price"] = 50, 103
    for procedure, args, response in [
        ("fillMarket", {}, {"seq": 100, "result": None}),
        ("movePrice", {"source": 1, "target": 2, "amount": 1}, {"seq": 101, "result": [50, 103]}),
        ("holdItem", {"id": 1}, {"seq": 102, "result": 500}),
        ("dropShelf", {"id": 1}, {"seq": 103, "error": {"code": "broken_reference"}}),
        ("readPrices", {"from": 1}, {"seq": 103, "result": [items[1]]}),
        ("readAisle", {"id": 3}, {"seq": 103, "result": aisle}),
    ]:
        seq = response["seq"]
        identity = {} if procedure.startswith("read") else {"operationId": str(seq)}
        history.market_attempts.append(Attempt("eve", "n1", procedure, args | identity, seq, seq + 0.5, response))
    history.snapshots.append(Snapshot("export", 101.9, None, list(items.values())))
    history.snapshots.append(Snapshot("backup", 101.9, 101, deepcopy(list(items.values()))))


def create_error(code: str, outcome: str) -> JsonObject:
    return {"error": {"source": "system", "code": code, "outcome": outcome}}


def append_guard_records(history: History) -> None:
    """Appends a session with a refused call, a pause from seq 210 to 220, a retry, a withdrawal and a record end."""
    for procedure, call_id, response in [
        ("runSlowly", 1, {"seq": 200, "result": 0}),
        ("runForbidden", 2, create_error("access_denied", "not_executed")),
        ("runSlowly", 3, {"seq": 201, "result": 0}),
        ("readRunCounts", None, {"seq": 210, "result": {"runPausable": 4}}),
        ("readRunCounts", None, {"seq": 219, "result": {"runPausable": 4}}),
        ("runPausable", None, {"seq": 221, "result": 5}),
    ]:
        history.guard_attempts.append(Attempt("joe", "n1", procedure, {}, 1, 2, response, session_call_id=call_id))
    history.pauses.append(Pause("runPausable", 210, 220))
    retry = Attempt("joe", "n2", "runVersioned", {}, 3, 4, create_error("token_expired", "unknown"))
    history.retries.append(Retry("expiry", {"seq": 230, "result": 1}, retry))
    history.withdrawals.append(Withdrawal("guest", seq=30, last_event_seq=30))
    history.record_ends.append(RecordEnd("n1", 30, 3, 3))


def create_valid_history() -> History:
    history = History(drained_position=5)
    history.frames.append(StreamFrame("ann", "n1", 0, "started", {"rooms": ["ledger"], "position": 0}))
    append_commit(history, "setUp", {"operationId": "a", "intervalsMs": [500]}, 1000)
    append_commit(history, "transfer", {"operationId": "b", "source": 0, "target": 1, "amount": 60}, 1100)
    append_commit(history, "claim", {"operationId": "c", "slot": 0, "delayMs": 100, "replace": False}, 1200)
    append_commit(history, "expire", {"slot": 0, "holder": "c", "dueMs": 1300}, 1300)
    append_commit(history, "tick", {"everyMs": 500, "dueMs": 1500}, 1510)
    head = {"position": 2, "nonce": "nonce2"}
    result = {**head, "state": replay_journal(history.journal)[2].to_query_result()}
    history.attempts.append(Attempt("bob", "n2", "readState", {}, 2.6, 2.7, {"result": result, "seq": 20}))
    error = {"source": "app", "code": "insufficient_funds", "outcome": "rejected", "data": head}
    args = {"operationId": "d", "source": 0, "target": 1, "amount": 60}
    history.attempts.append(Attempt("bob", "n2", "transfer", args, 2.6, 2.7, {"error": error, "seq": 21}, 422))
    append_market_calls(history)
    append_guard_records(history)
    history.drains.append(Drain("n1", 1.5, 2.5))
    history.movable_connections.append(MovableConnection("ann", "n1", 0, 2.4, "shutting_down", has_moved=True))
    history.expected_job_runs, history.job_runs = {"kept": 1, "replaced": 0}, {"kept": 1}
    uses = [TokenUse("event", "n1", 1, 3, 20, None), TokenUse("query", "n1", 3, 4, None, "token_revoked")]
    history.revoked_tokens.append(RevokedToken("bob", uses, 2, 2.5, 20))
    return history


def get_broken_promises(history: History) -> set[str]:
    return {finding.promise for finding in check_history(history)}


def repeat_entry(history: History, index: int) -> None:
    append_commit(history, history.journal[index]["kind"], history.journal[index]["args"], 1600)


def update_attempt(history: History, index: int, **changes: object) -> None:
    vars(history.attempts[index]).update(changes)


def append_late_commits(history: History) -> None:
    for index in range(300):
        append_commit(history, "writeBlob", {"operationId": f"late{index}"}, 9000)


def keep_isolated_stream_open(history: History) -> None:
    history.frames.append(StreamFrame("ann", "n3", 9, "connected", {}))
    history.frames.append(StreamFrame("ann", "n3", 13, "disconnected", {}))
    history.isolations.append(Isolation(["n3"], 10, 14))


def replace_event_with_gap(history: History) -> None:
    history.frames[2] = StreamFrame("ann", "n1", 2, "gap", {"rooms": ["ledger"], "seq": 20})


def append_cron_runs(history: History, *due_times_ms: int) -> None:
    for due_ms in due_times_ms:
        append_commit(history, "cronTick", {"everyMs": 100, "dueMs": due_ms}, due_ms + 10)


def refuse_call_during_flood(history: History) -> None:
    history.faults.append(Fault("overload_by_one_caller", 2.5, 3, keeps_majority=True))
    update_attempt(history, READ, response=OVERLOADED, http_status=429)


def refuse_flooded_procedure(history: History) -> None:
    history.faults.append(Fault("overload_by_one_caller", 2.5, 3, keeps_majority=True))
    error = {**OVERLOADED["error"], "message": "the cluster gets more calls of this procedure than it can run"}
    history.guard_attempts.append(replace(history.attempts[READ], response={"error": error}, http_status=429))


def add_token_use(history: History, *fields: object) -> None:
    history.revoked_tokens[0].uses.append(TokenUse(*fields))


def refuse_retry(history: History, code: str, outcome: str) -> None:
    history.attempts.append(replace(history.attempts[TRANSFER], sent_s=8, response=create_error(code, outcome)))


def refuse_keyed_attempt(attempt: Attempt) -> None:
    vars(attempt).update(response=create_error("access_denied", "unknown"), http_status=403, has_idempotency_key=True)


def add_keyed_denial(attempts: list[Attempt], procedure: str, outcome: str, is_only_attempt: bool) -> None:
    attempt = Attempt("bob", "n1", procedure, {}, 6, 6.1, create_error("access_denied", outcome), 403)
    attempts.append(replace(attempt, has_idempotency_key=True, is_only_attempt=is_only_attempt))


def commit_abandoned_call_late(history: History) -> None:
    update_attempt(history, TRANSFER, response={}, session_call_id=9)


def replace_response(attempt: Attempt, response: JsonObject) -> None:
    attempt.response = response


def isolate_unadvised_connection(history: History) -> None:
    history.movable_connections.append(MovableConnection("ann", "n4", 0, 9))
    history.isolations.append(Isolation(["n4"], 7, 10))


def skip_call(history: History, index: int, code: str, outcome: str) -> None:
    replace_response(history.guard_attempts[index], create_error(code, outcome))


PLANTED_VIOLATIONS: list[tuple[str, Callable[[History], object]]] = [
    ("durable", lambda history: history.journal[1].update(nonce="forked")),
    ("durable", lambda history: history.journal.__delitem__(slice(2, None))),
    ("serial", lambda history: history.attempts[REJECTION].args.update(amount=1)),
    ("serial", lambda history: append_commit(history, "release", {"operationId": "e", "slot": 0}, 1600)),
    ("serial", lambda history: history.attempts.pop(CLAIM)),
    ("single_order", lambda history: history.frames[2].body.update(seq=35)),
    ("single_order", lambda history: history.attempts[READ].response.update(seq=30)),
    ("prefix_reads", lambda history: history.attempts[READ].response["result"]["state"]["balances"].reverse()),
    ("prefix_reads", lambda history: history.attempts[REJECTION].error["data"].update(nonce="uncommitted")),
    ("own_writes", lambda history: update_attempt(history, READ, after_seq=30)),
    ("linearizable", lambda history: update_attempt(history, READ, sent_s=3.6, received_s=3.7)),
    ("at_most_once", lambda history: repeat_entry(history, 1)),
    ("same_outcome", lambda history: repeat_entry(history, 1)),
    ("no_effect", lambda history: update_attempt(history, TRANSFER, response=UNAVAILABLE, http_status=503)),
    ("no_effect", lambda history: refuse_keyed_attempt(history.attempts[TRANSFER])),
    ("no_effect", lambda history: history.attempts[REJECTION].args.update(operationId="b")),
    ("session_order", lambda history: update_attempt(history, TRANSFER, session_call_id=9)),
    ("committed_events", lambda history: history.frames[2].body["data"].update(nonce="uncommitted")),
    ("event_order", lambda history: history.frames.insert(2, history.frames[2])),
    ("event_order", lambda history: history.frames.append(history.frames.pop(2))),
    ("no_silent_gap", lambda history: history.frames.pop(2)),
    ("no_silent_gap", lambda history: history.frames.pop()),
    ("history", replace_event_with_gap),
    ("task_once", lambda history: repeat_entry(history, 3)),
    ("task_once", lambda history: repeat_entry(history, 4)),
    ("task_once", lambda history: history.journal[3].update(timeMs=1299)),
    ("task_runs", lambda history: history.journal[4]["args"].update(dueMs=1505)),
    ("task_runs", append_late_commits),
    ("time", lambda history: history.journal[3].update(timeMs=1600)),
    ("minority_refuses", lambda history: history.isolations.append(Isolation(["n1"], 1.9, 2.9))),
    ("notice", keep_isolated_stream_open),
    ("progress", lambda history: history.faults.append(Fault("kill_leader", 10, 13, keeps_majority=True))),
    ("deploy", lambda history: history.deploy_times_s.update({2: 1.9})),
    ("deploy", lambda history: history.journal[3].update(version=2)),
    ("error_codes", lambda history: update_attempt(history, REJECTION, http_status=500)),
    (
        "error_codes",
        lambda history: update_attempt(history, READ, response=OVERLOADED, http_status=429, has_idempotency_key=True),
    ),
    ("parallel", lambda history: history.market_attempts[MOVE].response.update(result=[50, 102])),
    ("parallel", lambda history: history.market_frames[-1].body["data"].update(price=51)),
    ("parallel", lambda history: history.market_attempts.pop(MOVE)),
    ("single_order", lambda history: history.market_attempts[HOLD].response.update(seq=101)),
    ("references", lambda history: history.market_attempts.pop(HOLD)),
    ("live_tables", lambda history: history.market_frames.pop(-2)),
    ("live_tables", lambda history: history.market_attempts[AISLE].response["result"].pop()),
    ("event_order", lambda history: history.market_frames.append(history.market_frames.pop(-2))),
    ("task_runs", lambda history: history.market_frames.pop()),
    ("backfill", lambda history: history.market_attempts[PRICES].response.update(result=[])),
    ("cron", lambda history: append_cron_runs(history, 1600, 1600)),
    ("cron", lambda history: append_cron_runs(history, 1600, 1800)),
    ("cron", lambda history: append_cron_runs(history, 1650)),
    ("export", lambda history: history.snapshots[0].items[1].update(price=51)),
    ("export", lambda history: history.snapshots[0].items.pop()),
    ("backup", lambda history: vars(history.snapshots[1]).update(start_s=102.9)),
    ("backup", lambda history: vars(history.snapshots[1]).update(start_s=0, seq=100)),
    ("revocation", lambda history: add_token_use(history, "event", "n1", 1, 3, 21, None)),
    ("revocation", lambda history: add_token_use(history, "query", "n1", 2.6, 3, 19, None)),
    ("revocation", lambda history: add_token_use(history, "query", "n1", 1, 1.5, None, "token_revoked")),
    ("fairness", refuse_call_during_flood),
    ("fairness", refuse_flooded_procedure),
    ("session_order", commit_abandoned_call_late),
    ("same_outcome", lambda history: refuse_retry(history, "call_expired", "unknown")),
    ("withdrawal", lambda history: vars(history.withdrawals[0]).update(last_event_seq=31)),
    ("record_ends", lambda history: vars(history.record_ends[0]).update(branch_position=2)),
    ("honest_refusal", lambda history: history.retries[0].attempt.error.update(outcome="not_executed")),
    ("honest_refusal", lambda history: replace_response(history.retries[0].attempt, {"seq": 231, "result": 2})),
    ("honest_refusal", lambda history: refuse_keyed_attempt(history.retries[0].attempt)),
    ("honest_refusal", lambda history: refuse_retry(history, "access_denied", "not_executed")),
    ("refusal_adds_nothing", lambda history: history.logged_subjects.update([REFUSED_SUBJECT])),
    ("refusal_adds_nothing", lambda history: history.guard_attempts[REFUSED_CALL].response.update(seq=200)),
    ("error_codes", lambda history: history.guard_attempts[REFUSED_CALL].error.update(code="unknown_procedure")),
    ("order_across_refusals", lambda history: history.guard_attempts[FIRST_CALL].response.update(seq=202)),
    (
        "order_across_refusals",
        lambda history: replace_response(history.guard_attempts[FIRST_CALL], create_error("call_expired", "unknown")),
    ),
    ("pause", lambda history: history.guard_attempts[LAST_COUNTS].response["result"].update(runPausable=5)),
    ("pause", lambda history: history.guard_attempts[PAUSABLE_CALL].response.update(seq=215)),
    ("drain", lambda history: vars(history.movable_connections[0]).update(has_moved=False)),
    ("drain", lambda history: update_attempt(history, TRANSFER, is_sent_once=True, response=UNAVAILABLE)),
    ("progress", lambda history: history.faults.extend([Fault("a", 7, 8, True), Fault("b", 12, 13, True)])),
    ("isolation_advice", isolate_unadvised_connection),
    ("skipped", lambda history: skip_call(history, LAST_CALL, "call_skipped", "not_executed")),
    ("skipped", lambda history: skip_call(history, REFUSED_CALL, "call_skipped", "unknown")),
    ("skipped", lambda history: skip_call(history, REFUSED_CALL, "call_expired", "unknown")),
    ("same_outcome", lambda history: refuse_retry(history, "call_skipped", "not_executed")),
    ("heavy_tasks", lambda history: history.job_runs.update(replaced=1)),
    ("heavy_tasks", lambda history: history.job_runs.update(kept=2)),
    ("heavy_tasks", lambda history: history.job_runs.clear()),
]


def test_valid_history_has_no_findings() -> None:
    assert check_history(create_valid_history()) == []


def test_consecutive_cron_runs_are_valid() -> None:
    history = create_valid_history()
    append_cron_runs(history, 1600, 1700)
    assert "cron" not in get_broken_promises(history)


@pytest.mark.parametrize(
    ("repeated_due_times_ms", "next_due_ms", "is_valid"),
    [([], 2500, False), ([], 3500, True), ([2000], 2500, True), ([1500], 3000, True), ([2000], 2000, False)],
)
def test_missed_occurrences_coalesce_unless_a_run_was_slow(
    repeated_due_times_ms: list[int], next_due_ms: int, is_valid: bool
) -> None:
    history = create_valid_history()
    history.repeated_occurrences = [(500, due_ms) for due_ms in repeated_due_times_ms]
    append_commit(history, "tick", {"everyMs": 500, "dueMs": 2000}, 3100)
    append_commit(history, "tick", {"everyMs": 500, "dueMs": next_due_ms}, 3510)
    assert ("task_once" not in get_broken_promises(history)) == is_valid


@pytest.mark.parametrize(
    ("first_run_ms", "next_due_ms", "is_valid"), [(4100, 3000, True), (12_100, 3000, False), (12_100, 12_500, True)]
)
def test_a_slow_run_excuses_no_catch_up_of_over_four_intervals(
    first_run_ms: int, next_due_ms: int, is_valid: bool
) -> None:
    history = create_valid_history()
    history.repeated_occurrences = [(500, 2000)]
    append_commit(history, "tick", {"everyMs": 500, "dueMs": 2000}, first_run_ms)
    append_commit(history, "tick", {"everyMs": 500, "dueMs": 2500}, first_run_ms + 10)
    append_commit(history, "tick", {"everyMs": 500, "dueMs": next_due_ms}, first_run_ms + 410)
    assert ("task_once" not in get_broken_promises(history)) == is_valid


def test_lost_response_may_commit() -> None:
    history = create_valid_history()
    update_attempt(history, TRANSFER, response={})
    assert check_history(history) == []


def test_retry_delay_of_a_refusal_is_not_a_journal_position() -> None:
    history = create_valid_history()
    error = {"source": "system", "code": "overloaded", "outcome": "not_executed", "data": {"retryAfterMs": 1303}}
    update_attempt(history, READ, response={"error": error}, http_status=429)
    assert get_broken_promises(history) == set()


def test_refused_call_that_a_later_one_has_passed_may_be_skipped() -> None:
    history = create_valid_history()
    skip_call(history, REFUSED_CALL, "call_skipped", "not_executed")
    assert check_history(history) == []


@pytest.mark.parametrize(
    ("duration_s", "other_received_s", "is_valid"), [(1, 9, True), (0.9, 9, False), (1, 6.9, False), (1, 7.9, False)]
)
def test_denial_is_unknown_only_after_waiting_for_another_attempt(
    duration_s: float, other_received_s: float, is_valid: bool
) -> None:
    history = create_valid_history()
    args = {"operationId": "e", "account": 0, "alias": None}
    history.attempts += [
        Attempt("bob", "n1", "setAlias", args, 6, other_received_s, UNAVAILABLE),
        Attempt("bob", "n2", "setAlias", args, 7, 7 + duration_s, create_error("access_denied", "unknown")),
    ]
    assert get_broken_promises(history) == (set() if is_valid else {"error_codes"})


@pytest.mark.parametrize("outcome", ["not_executed", "unknown"])
@pytest.mark.parametrize("is_only_attempt", [False, True])
@pytest.mark.parametrize("procedure", ["setAlias", "runDenied"])
def test_keyed_denial_is_not_executed_exactly_for_an_only_attempt(
    procedure: str, is_only_attempt: bool, outcome: str
) -> None:
    history = create_valid_history()
    attempts = history.attempts if procedure == "setAlias" else history.guard_attempts
    add_keyed_denial(attempts, procedure, outcome, is_only_attempt)
    is_valid = is_only_attempt == (outcome == "not_executed")
    assert get_broken_promises(history) == (set() if is_valid else {"error_codes"})


def test_gap_notice_permits_missing_events() -> None:
    history = create_valid_history()
    replace_event_with_gap(history)
    assert "no_silent_gap" not in get_broken_promises(history)


@pytest.mark.parametrize(("promise", "plant_violation"), PLANTED_VIOLATIONS, ids=[p for p, _ in PLANTED_VIOLATIONS])
def test_planted_violation_is_found(promise: str, plant_violation: Callable[[History], object]) -> None:
    history = create_valid_history()
    plant_violation(history)
    assert promise in get_broken_promises(history)


def test_every_promise_has_a_planted_violation() -> None:
    checked_during_the_run = {"equal_replicas", "recovery", "no_crash", "failed_deploy", "import"}
    checked_during_the_run |= {"balance", "hot_room", "identity", "field_names"}
    violations = [*PLANTED_VIOLATIONS, *INTEGRATION_VIOLATIONS]
    assert {promise for promise, _ in violations} | checked_during_the_run == PROMISES.keys()
