"""Checks that the final journal is a legal serial execution, tasks included."""

from collections.abc import Iterator

from curlew_audit.history import Finding, History, JsonObject
from curlew_audit.model import ACCESS_PERIOD, Claim, State

# A task is overdue if it is still pending after this many commits that are each this far past its due time.
OVERDUE_MS = 2000
OVERDUE_COMMIT_COUNT = 200
# How long after a slow run an occurrence that it has delayed may start, and still skip no later one.
CATCH_UP_WINDOW_MS = 1000
# A run that starts this many intervals late skips the missed occurrences, even after a slow run.
MAX_CATCH_UP_COUNT = 4


def check_entries(history: History, states: list[State]) -> Iterator[Finding]:
    previous = {"timeMs": 0, "version": 0}
    for index, entry in enumerate(history.journal):
        if entry["position"] != index + 1:
            yield Finding("serial", f"the journal has position {entry['position']} at index {index}")
        if code := states[index].get_rejection_code(entry["kind"], entry["args"]):
            yield Finding("serial", f"expected the rejection {code}, but this committed: {entry}")
        if entry["kind"] == "setAlias" and index % ACCESS_PERIOD == 0:
            yield Finding("serial", f"the access rule refuses this entry at its position: {entry}")
        if entry["timeMs"] < previous["timeMs"]:
            yield Finding("time", f"timeMs went back from {previous['timeMs']}: {entry}")
        if entry["version"] < previous["version"]:
            yield Finding("deploy", f"the code went back from version {previous['version']}: {entry}")
        if entry["timeMs"] < entry["args"].get("dueMs", 0):
            yield Finding("task_once", f"a task ran before its due time: {entry}")
        previous = entry


def is_overdue(history: History, index: int, due_ms: int) -> bool:
    """Says whether a task that is pending at journal index `index` should have run."""
    if index < OVERDUE_COMMIT_COUNT:
        return False
    earlier_time_ms: int = history.journal[index - OVERDUE_COMMIT_COUNT]["timeMs"]
    return earlier_time_ms > due_ms + OVERDUE_MS


def check_expiry_tasks(history: History, states: list[State]) -> Iterator[Finding]:
    overdue_claims: set[Claim] = set()
    for index, entry in enumerate(history.journal):
        args, claims = entry["args"], states[index].claims
        if entry["kind"] == "expire" and claims.get(args["slot"]) != Claim(args["holder"], args["dueMs"]):
            yield Finding("task_once", f"a consumed, replaced or cancelled task ran: {entry}")
        overdue_claims.update(claim for claim in claims.values() if is_overdue(history, index, claim.due_ms))
    for claim in overdue_claims:
        yield Finding("task_runs", f"the task of {claim} was overdue while other calls committed")


def find_next_due_times(entry: JsonObject, slow_entries: list[JsonObject], previous_run_ms: int) -> range:
    """Returns the times at which the occurrence after that of `entry` may be due.

    Missed ones coalesce. But a slow run's `timeMs` is ahead of its start, and the occurrences that it delays catch up.
    The run started after `previous_run_ms`, the time of the previous one. One interval allows for a new leader's clock.
    """
    every_ms, due_ms, time_ms = entry["args"]["everyMs"], entry["args"]["dueMs"], entry["timeMs"]
    coalesced_ms = time_ms - (time_ms - due_ms) % every_ms + every_ms
    is_slow = coalesced_ms > due_ms + every_ms and any(
        other["kind"] == entry["kind"]
        and other["args"]["dueMs"] <= time_ms
        and other["timeMs"] >= due_ms - CATCH_UP_WINDOW_MS
        for other in slow_entries
    )
    missed_count = (previous_run_ms - due_ms) // every_ms - 1
    earliest_ms = due_ms + (missed_count + 1 if missed_count >= MAX_CATCH_UP_COUNT else 1) * every_ms
    return range(min(earliest_ms, coalesced_ms) if is_slow else coalesced_ms, coalesced_ms + 1, every_ms)


def check_interval_tasks(history: History) -> Iterator[Finding]:
    next_due_ms: dict[int, int] = {}
    early_due_times: dict[int, range] = {}
    run_times_ms: dict[int, int] = {}
    repeated = set(history.repeated_occurrences)
    slow_entries = [
        each for each in history.journal if (each["args"].get("everyMs"), each["args"].get("dueMs")) in repeated
    ]
    for index, entry in enumerate(history.journal):
        args = entry["args"]
        if entry["kind"] in ("tick", "cronTick") and args["dueMs"] in early_due_times.get(args["everyMs"], ()):
            next_due_ms[args["everyMs"]] = args["dueMs"]
        if entry["kind"] == "setUp":
            next_due_ms |= {every_ms: entry["timeMs"] + every_ms for every_ms in args["intervalsMs"]}
        elif entry["kind"] == "cronTick":
            every_ms = args["everyMs"]
            if args["dueMs"] != next_due_ms.get(every_ms, args["dueMs"] - args["dueMs"] % every_ms):
                yield Finding("cron", f"expected the first match after the last run, {next_due_ms}: {entry}")
        elif entry["kind"] == "tick":
            every_ms = args["everyMs"]
            expected_ms = next_due_ms.get(every_ms, args["dueMs"])
            if args["dueMs"] < expected_ms:
                yield Finding("task_once", f"expected dueMs >= {expected_ms}; repeated or not coalesced: {entry}")
            elif (args["dueMs"] - expected_ms) % every_ms:
                yield Finding("task_runs", f"an interval task left its original times: {entry}")
        if entry["kind"] in ("tick", "cronTick"):
            due_times = find_next_due_times(entry, slow_entries, run_times_ms.get(every_ms, 0))
            run_times_ms[every_ms] = entry["timeMs"]
            early_due_times[every_ms], next_due_ms[every_ms] = due_times[:-1], due_times[-1]
        for every_ms, due_ms in list(next_due_ms.items()):
            if is_overdue(history, index, due_ms):
                del next_due_ms[every_ms]
                yield Finding("task_runs", f"the {every_ms} ms interval task due at {due_ms} was overdue")


def check_job_runs(history: History) -> Iterator[Finding]:
    for job_id in history.expected_job_runs | history.job_runs:
        expected_count, count = history.expected_job_runs.get(job_id, 0), history.job_runs.get(job_id, 0)
        if count != expected_count:
            yield Finding("heavy_tasks", f"job {job_id} has {count} runs, expected {expected_count}")
