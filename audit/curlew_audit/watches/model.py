"""The state after each record, rebuilt from the acknowledged writes, and what each query returns on it."""

import itertools
from bisect import bisect_left, bisect_right
from typing import NamedTuple

from curlew_audit.history import JsonObject
from curlew_audit.watches.record import WatchHistory

LAST_MUTATION_ID_QUERY = "$getLastMutationId"
PADDING = [str(index).ljust(100) for index in range(2000)]

State = dict[str, dict[int, JsonObject]]


class Call(NamedTuple):
    """`argument` is the session of `LAST_MUTATION_ID_QUERY`, and the `key` of any other query."""

    name: str
    argument: int | str
    subject: str


class Failure(NamedTuple):
    """The result of a query that throws."""

    code: str


def run_query(state: State, name: str, key: int, subject: str) -> object:
    jobs = state["jobs"]
    zone_jobs = (job for job in jobs.values() if job["zone"] == key)
    open_jobs = (job for job in zone_jobs if not job["driver"])
    match name:
        case "listOpenJobs":
            top_jobs = sorted(open_jobs, key=lambda job: (job["fee"], job["id"]), reverse=True)[:3]
            return [job | {"merchantName": state["merchants"].get(job["merchant"], {}).get("name")} for job in top_jobs]
        case "listOwnJobs":
            return [job for job in jobs.values() if job["driver"] == subject]
        case "sumFees" | "sumGuardedFees" | "sumFeesSlowly":
            return sum(job["fee"] for job in zone_jobs)
        case "countOpenJobs":
            return len(list(open_jobs))
        case "getViewer":
            return subject if jobs.get(key, {}).get("driver") else None
        case "requireJob":
            return jobs.get(key, Failure("missing"))
        case "listPaddedJobs":
            return [*jobs.values(), *PADDING]
    raise ValueError(f"the model has no query {name}")


class Model:
    def __init__(self, history: WatchHistory) -> None:
        commits = sorted(history.commits, key=lambda commit: commit.seq)
        self.deploys = history.deploys
        self.seqs = [commit.seq for commit in commits]
        self.states: list[State] = [{"jobs": {}, "merchants": {}, "bans": {}}]
        self.session_calls: dict[int | str | None, list[tuple[int, int]]] = {}
        for commit in commits:
            state = dict(self.states[-1])
            for write in commit.writes:
                rows = state[write["table"]] | {write["id"]: write["row"]}
                state[write["table"]] = {key: row for key, row in sorted(rows.items()) if row is not None}
            self.states.append(state)
            self.session_calls.setdefault(commit.session, []).append((commit.seq, commit.call_id))
        # For each commit, when it or a later one was first acknowledged, and when all through it had been sent.
        self.acknowledged_times_s = list(itertools.accumulate((each.received_s for each in commits[::-1]), min))[::-1]
        self.sent_times_s = list(itertools.accumulate((each.sent_s for each in commits), max))

    def get_acknowledged_seq(self, time_s: float) -> int:
        """Returns the newest record that is known to have committed before `time_s`."""
        commit_count = bisect_left(self.acknowledged_times_s, time_s)
        return self.seqs[commit_count - 1] if commit_count else 0

    def list_seqs(self, first_seq: int, time_s: float) -> list[int]:
        """Returns `first_seq`, and the later writes that may have committed by `time_s`."""
        return [first_seq, *self.seqs[bisect_right(self.seqs, first_seq) : bisect_right(self.sent_times_s, time_s)]]

    def get_state(self, seq: int) -> State:
        return self.states[bisect_right(self.seqs, seq)]

    def is_allowed(self, call: Call, seq: int) -> bool:
        ban = self.get_state(seq)["bans"].get(int(call.argument), {}) if call.name == "sumGuardedFees" else {}
        return ban.get("subject") != call.subject

    def list_results(self, call: Call, seq: int) -> list[object]:
        """Returns the one right result, or the versions that are possible around a deploy."""
        if call.name == "getVersion":
            min_version = 1 + sum(deploy.next_seq <= seq for deploy in self.deploys)
            return list(range(min_version, 2 + sum(deploy.previous_seq < seq for deploy in self.deploys)))
        if call.name == LAST_MUTATION_ID_QUERY:
            calls = self.session_calls.get(call.argument, [])
            call_count = bisect_left(calls, (seq + 1, 0))
            return [calls[call_count - 1][1] if call_count else 0]
        return [run_query(self.get_state(seq), call.name, int(call.argument), call.subject)]
