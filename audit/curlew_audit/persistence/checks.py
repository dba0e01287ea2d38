"""The promises of docs/guide/persistence.md, and their checks. An operation's id is `KEY/START_MS.RANDOM/NUMBER`."""

import itertools
from collections import Counter, defaultdict
from collections.abc import Iterator
from dataclasses import dataclass, field

from curlew_audit.history import Finding, JsonObject

PROMISES = {
    "saved": "A mutation that saveState confirmed commits, whatever happens to its client",
    "at_most_once": "No mutation commits twice",
    "outcomes": "A reported result is the committed one, and a not_executed mutation never commits",
    "client_order": "A client's mutations commit in order, also if another client adopts some",
    "adoption_order": "A client's mutations follow those of the ended clients that it finds at its start",
    "cursor": "Saved state is from the end of a record, and the next event continues it",
    "outcome_once": "With one client at a time, the state reflects each outcome exactly once",
    "reads": "A query sees what earlier clients of the key have seen",
    "no_crash": "Every store opens, no client or node crashes, and the last client sends all mutations",
}
# Each mutation whose number is a multiple of this has a short timeout, and may be given up.
SHORT_TIMEOUT_PERIOD = 10


@dataclass
class KeyRecord:
    """What the clients of one key reported. Each report has `receivedMs`, in Unix time."""

    key: str
    is_shared: bool
    # Whether a running client holds a lock that keeps others from adopting its slot.
    has_slot_locks: bool
    reports: list[JsonObject] = field(default_factory=list)
    # The Unix times at which no client ran, and after which one ran alone until it had its own first outcome.
    restart_times_ms: list[float] = field(default_factory=list)

    def list_reports(self, kind: str) -> list[JsonObject]:
        return [report for report in self.reports if report["kind"] == kind]


def get_start_ms(name: str) -> int:
    """Returns the start time in the name of a client, or in the id of its operation."""
    return int(name.split("/")[1].split(".")[0])


def check_commits(record: KeyRecord, entries: list[JsonObject]) -> Iterator[Finding]:
    committed = {entry["operationId"]: entry for entry in entries}
    for operation_id, count in Counter(entry["operationId"] for entry in entries).items():
        if count > 1:
            yield Finding("at_most_once", f"{operation_id} committed {count} times")
    for client, saved_count in {each["client"]: each["savedCount"] for each in record.list_reports("saved")}.items():
        for number in range(1, saved_count + 1):
            if number % SHORT_TIMEOUT_PERIOD and f"{client}/{number}" not in committed:
                yield Finding("saved", f"{client}/{number} was saved, and never committed")
    for report in record.list_reports("outcome"):
        is_certain = "result" in report or report["error"]["outcome"] != "unknown"
        if is_certain and committed.get(report["operationId"]) != report.get("result"):
            yield Finding("outcomes", f"{report} differs from {committed.get(report['operationId'])}")


def check_order(record: KeyRecord, entries: list[JsonObject]) -> Iterator[Finding]:
    """A client's order also holds for the mutations that it makes after another client has adopted its slot."""
    last_numbers: dict[str, int] = defaultdict(int)
    for entry in entries:
        client, number = entry["operationId"].rsplit("/", 1)
        if int(number) < last_numbers[client]:
            yield Finding("client_order", f"{entry} follows mutation {last_numbers[client]}")
        last_numbers[client] = int(number)
    for earlier, later in itertools.pairwise(entries):
        newer_ms, older_ms = get_start_ms(earlier["operationId"]), get_start_ms(later["operationId"])
        is_across_restart = any(older_ms < time_ms <= newer_ms for time_ms in record.restart_times_ms)
        if older_ms < newer_ms and (is_across_restart or not record.is_shared):
            yield Finding("adoption_order", f"{earlier} overtook {later}")


def check_states(record: KeyRecord) -> Iterator[Finding]:
    for report in record.list_reports("opened"):
        if len({head["nonce"] for head in report["heads"].values()}) > 1:
            yield Finding("cursor", f"the state is from inside a record: {report}")
    for report in record.list_reports("event"):
        if report["entry"]["parent"] != report["previous"]["nonce"]:
            yield Finding("cursor", f"an event does not continue the state: {report}")
    for report in record.list_reports("gap"):
        yield Finding("cursor", f"a gap notice within the event history: {report}")
    for report in record.list_reports("crash"):
        yield Finding("no_crash", f"{record.key}: {report}")
    if not record.list_reports("drained"):
        yield Finding("no_crash", f"the last client of {record.key} did not finish")
    for report in [] if record.is_shared else record.reports:
        if report.get("wasPending") is False or report.get("pendingIds"):
            yield Finding("outcome_once", f"an outcome was repeated or never reported: {report}")


def check_reads(record: KeyRecord) -> Iterator[Finding]:
    results = [report for report in record.reports if "result" in report]
    for read in record.list_reports("read"):
        seen = max((each["result"]["position"] for each in results if each["receivedMs"] < read["sentMs"]), default=0)
        if read["result"]["position"] < seen:
            yield Finding("reads", f"position {seen} was seen before {read}")


def check_key(record: KeyRecord, all_entries: list[JsonObject]) -> list[Finding]:
    """`all_entries` is the table `entries` at the end of the run, in commit order."""
    entries = [entry for entry in all_entries if entry["operationId"].startswith(f"{record.key}/")]
    return [*check_commits(record, entries), *check_order(record, entries), *check_states(record), *check_reads(record)]
