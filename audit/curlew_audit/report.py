"""The numbered promises, and the report of one run."""

from collections import Counter
from pathlib import Path

from curlew_audit.checks.availability import measure_notice_delays_s
from curlew_audit.checks.calls import group_operations
from curlew_audit.checks.guards import is_final_refusal
from curlew_audit.history import Finding, History

PROMISES = {
    "durable": "An acknowledged write is never lost or rolled back",
    "serial": "Mutations are atomic and serial; unique indexes and claims hold",
    "single_order": "All nodes report one order of sequence numbers",
    "equal_replicas": "All nodes have the same state hash",
    "prefix_reads": "Reads and rejections reflect a committed prefix",
    "own_writes": "A read includes the cursor that it was given",
    "linearizable": "Writes and reads without a cursor include all earlier commits",
    "at_most_once": "A retried call commits at most once",
    "same_outcome": "A retry returns the original outcome and seq",
    "no_effect": "A rejected or not_executed call has no effect",
    "session_order": "A session's mutations keep their order",
    "committed_events": "Events come only from committed changes",
    "event_order": "Events arrive in commit order across rooms, without duplicates",
    "no_silent_gap": "A join or resume misses nothing without a gap notice",
    "history": "Event history survives restarts and checkpoint transfers",
    "task_once": "A task occurrence commits at most once, not early, not after replacement",
    "task_runs": "Due tasks run once a majority is up; intervals keep their times",
    "time": "Cluster time never goes backwards",
    "minority_refuses": "A minority settles no write and emits no new event",
    "notice": "Listeners are told within 2 s of losing the majority",
    "progress": "A connected majority keeps committing",
    "recovery": "Nodes rejoin unaided in the same epoch, after disk and membership changes too",
    "deploy": "A deploy is atomic and in effect when it returns",
    "error_codes": "Valid calls get only the documented transient errors",
    "no_crash": "No process exits by itself, and SIGTERM exits cleanly",
    "parallel": "A backlog of calls and tasks has the results of serial execution",
    "references": "References restrict, cascade and set null",
    "live_tables": "A join's result plus its $change events is the table's state",
    "cron": "A cron task runs once at each match, across deploys and failovers",
    "backfill": "An index built under writes and faults has exactly the table's rows",
    "failed_deploy": "A backfill that finds a violation fails the deploy and changes nothing",
    "import": "An import commits each row once, also through a failover",
    "export": "An export is one committed state, with every earlier write",
    "backup": "A restore has the backup's state and outcomes, and old cursors get a gap",
    "revocation": "A revoked token gets no later commit, read or event; a new one works",
    "fairness": "One caller's overload gets no other caller's call refused",
    "withdrawal": "A listener gets no event after the record that withdrew its access",
    "record_ends": "The state at each end of a record is a committed one",
    "honest_refusal": "A committed call's retry is never refused for good: after an expiry, a revocation or a deploy",
    "refusal_adds_nothing": "A refused caller adds nothing to the log",
    "order_across_refusals": "Session order holds across refusals, overload and failovers",
    "pause": "A paused mutation or task does not run",
    "drain": "In a drain, a client that can move is advised to, and none of its calls fails",
    "isolation_advice": "A node that is cut off advises its clients to move",
    "balance": "A crowded node sheds connections, and refuses a client that looks for an emptier one",
    "hot_room": "A hot room's listeners miss nothing while they or their gateway's streams move",
    "skipped": "Only a call that a later one has passed gets call_skipped, and no awaited call expires",
    "heavy_tasks": "A slow, large or burst task commits once, and never after its replacement",
    "identity": "A call sees the identity of its connection's current token, however large",
    "field_names": "Rows, results, retries, tasks and events keep their field names across deploys",
    "action_committed": "An action sends no request for an uncommitted, rejected or cancelled occurrence",
    "action_key": "An occurrence's requests have one idempotency key, which no other occurrence has",
    "action_once": "An action's handler commits exactly once",
    "action_response": "The handler gets the origin's response, and isUncertain if an attempt went unanswered",
    "presence": "onOnline and onOffline alternate for each subject",
    "rate_limit": "No window has more calls than its rate limit, across gateways and failovers",
}
RETRY_CAUSES = ("expiry", "revocation", "deploy")
MAX_PRINTED_FINDINGS = 3
MAX_PRINTED_MESSAGE_LENGTH = 1000
# Above the error of the estimate, whose metrics can be 200 ms old.
MIN_SPECULATION_COUNT = 200
LARGE_RECORD_BYTES = 64 * 1024


def count_coverage(history: History, output_directory: Path) -> dict[str, int]:
    """Counts what the run exercised."""
    operations = group_operations(history).values()
    kinds = Counter(entry["kind"] for entry in history.journal)
    frames = Counter(frame.kind for frame in history.frames)
    moves = Counter(each.advice for each in history.movable_connections if each.has_moved)
    logs = "".join(path.read_text(errors="replace") for path in output_directory.glob("*.log"))
    return {
        "attempts": len(history.attempts),
        "mutations": len(operations),
        "retried mutations": sum(len(attempts) > 1 for attempts in operations),
        "commits": len(history.journal),
        "task commits": kinds["expire"] + kinds["tick"],
        "reads": sum(each.operation_id is None and each.head is not None for each in history.attempts),
        "events": frames["event"],
        "joins and resumes": frames["connected"],
        "isolated streams": sum(len(measure_notice_delays_s(history, each)) for each in history.isolations),
        "hash comparisons": history.verified_hash_count,
        "checkpoint installs": logs.count("installing a checkpoint"),
        "redirected connections": logs.count("audit: redirected"),
        "deploys": len(history.deploy_times_s),
        "faults": len(history.faults),
        "market mutations": len({each.operation_id for each in history.market_attempts} - {None}),
        "market reads": sum(each.operation_id is None and "seq" in each.response for each in history.market_attempts),
        "market events": sum(frame.kind == "event" for frame in history.market_frames),
        "cron commits": kinds["cronTick"],
        "revocations": kinds["revokeSubject"],
        "refusals of revoked tokens": sum(
            use.code == "token_revoked" for token in history.revoked_tokens for use in token.uses
        ),
        "withdrawals": sum(each.is_told and each.last_event_seq > 0 for each in history.withdrawals),
        "record ends": len(history.record_ends),
        **{
            f"retries after {cause}": sum(
                each.cause == cause and bool(each.attempt.response) for each in history.retries
            )
            for cause in RETRY_CAUSES
        },
        "final refusals": sum(map(is_final_refusal, history.guard_attempts)),
        "sampled records": history.logged_subjects.total(),
        "overloaded session calls": sum(
            each.session_call_id is not None and each.error.get("code") == "overloaded"
            for each in history.guard_attempts
        ),
        "pauses": len(history.pauses),
        "paused calls": sum(each.error.get("code") == "paused" for each in history.guard_attempts),
        "drained connections": moves["shutting_down"],
        "moves from isolated nodes": moves["no_majority"],
        "moves for balance": moves["unbalanced"],
        "skipped calls": sum(
            each.error.get("code") == "call_skipped" for each in [*history.attempts, *history.guard_attempts]
        ),
        "jobs": len(history.expected_job_runs),
        "replaced jobs": Counter(history.expected_job_runs.values())[0],
        "logged runs of jobs on workers": sum("runJob" in line and "run_time_ms" in line for line in logs.splitlines()),
        "large commits": sum(entry["args"].get("size", 0) >= LARGE_RECORD_BYTES for entry in history.journal),
        "slow commits": kinds["commitSlowly"],
        "action requests": len(history.origin_requests),
        "orders": len(history.orders),
        "cancelled orders": sum(row["isCancelled"] for row in history.orders),
        "uncertain responses": sum(each["isUncertain"] for row in history.orders for each in row["responses"]),
        "presence changes": len(history.presence_changes),
        **history.operation_counts,
    }


def print_report(history: History, findings: list[Finding], output_directory: Path) -> None:
    """Prints the counts, and for each promise its verdict and first findings."""
    coverage = count_coverage(history, output_directory)
    print("counts:", coverage)
    attempts = [*history.attempts, *history.market_attempts, *history.guard_attempts]
    print("errors:", dict(Counter(attempt.error["code"] for attempt in attempts if attempt.error)))
    print("faults:", dict(Counter(fault.name for fault in history.faults)))
    is_exercised = {
        "equal_replicas": coverage["hash comparisons"] > 0,
        "history": coverage["checkpoint installs"] > 0,
        "minority_refuses": bool(history.isolations),
        "notice": coverage["isolated streams"] > 0,
        "deploy": coverage["deploys"] > 1,
        "parallel": history.operation_counts["speculations in the warm-up"] > MIN_SPECULATION_COUNT,
        "cron": coverage["cron commits"] > 1,
        "backfill": history.operation_counts["interrupted backfill"] > 0,
        "failed_deploy": history.operation_counts["failed_deploy"] > 0,
        "import": history.operation_counts["interrupted import"] > 0,
        "backup": history.operation_counts["backup"] > 0,
        "revocation": coverage["refusals of revoked tokens"] > 0,
        "fairness": history.operation_counts["refusals of the flooding caller"] > 0,
        "withdrawal": coverage["withdrawals"] > 0,
        "record_ends": coverage["record ends"] > 0,
        "honest_refusal": all(coverage[f"retries after {cause}"] > 0 for cause in RETRY_CAUSES),
        "refusal_adds_nothing": coverage["final refusals"] > 0 and coverage["sampled records"] > 0,
        "order_across_refusals": coverage["overloaded session calls"] > 0,
        "pause": coverage["paused calls"] > 0,
        "drain": coverage["drained connections"] > 0,
        "isolation_advice": coverage["moves from isolated nodes"] > 0,
        "balance": coverage["moves for balance"] > 0 and history.operation_counts["balance"] > 0,
        "hot_room": history.operation_counts["hot_room"] > 0,
        "skipped": coverage["skipped calls"] > 0,
        "heavy_tasks": coverage["replaced jobs"] > 0 and coverage["logged runs of jobs on workers"] > 0,
        "identity": history.operation_counts["identity"] > 0,
        "field_names": history.operation_counts["values of earlier deploys"] > 0,
        "action_committed": coverage["action requests"] > 0 and coverage["cancelled orders"] > 0,
        "action_key": coverage["action requests"] > coverage["orders"] - coverage["cancelled orders"],
        "action_once": coverage["orders"] > 0,
        "action_response": coverage["uncertain responses"] > 0,
        "presence": any(not row["isOnline"] for row in history.presence_changes),
        "rate_limit": history.operation_counts["rate_limited calls"] > 0,
    }
    print_verdicts(PROMISES, findings, is_exercised)


def print_verdicts(promises: dict[str, str], findings: list[Finding], is_exercised: dict[str, bool]) -> None:
    """Prints each promise's verdict and first findings. A promise that `is_exercised` lacks is always exercised."""
    for number, (promise, description) in enumerate(promises.items(), 1):
        matching = sorted(
            (each for each in findings if each.promise == promise), key=lambda each: each.is_deadline_miss
        )
        if matching:
            verdict = f"{'LATE' if matching[0].is_deadline_miss else 'VIOLATED'} ({len(matching)})"
        else:
            verdict = "held" if is_exercised.get(promise, True) else "not exercised"
        print(f"{number:2} {verdict:14} {description}")
        for finding in matching[:MAX_PRINTED_FINDINGS]:
            print(f"     {finding.message[:MAX_PRINTED_MESSAGE_LENGTH]}")
