"""Plants one violation at a time in a valid record of live queries, and expects a finding for its promise."""

import pytest

from curlew_audit.history import JsonObject
from curlew_audit.watches.checks import apply_patch, check_history
from curlew_audit.watches.record import Commit, Connection, WatchHistory

Frame = tuple[float, str, JsonObject]
JOB = {"id": 0, "zone": 0, "driver": "ann", "merchant": 0, "fee": 5}
COMMITS = [
    Commit(2, [], 0, 0.5),
    Commit(3, [{"table": "jobs", "id": 0, "row": JOB}], 2, 2.1, "session", 7),
    Commit(4, [{"table": "bans", "id": 0, "row": {"id": 0, "subject": "ann"}}], 3, 3.1),
]


def create_results(seq: int, **update: object) -> Frame:
    return 3.5, "results", {"seq": seq, "updates": [{"id": 0, **update}] if update else []}


def find_broken_promises(query: str, frames: list[Frame]) -> set[str]:
    args = {"session": "session"} if query.startswith("$") else {"key": 0}
    connection = Connection("ann", "n1", [(1, "watch", {"id": 0, "name": query, "args": args}), *frames])
    return {finding.promise for finding in check_history(WatchHistory(commits=COMMITS, connections=[connection]))}


FIRST = create_results(2, result=0)
PING_ANSWER = (9, "heartbeat", {"pingId": 9000})
DENIAL = {"id": 0, "error": {"code": "access_denied"}}


@pytest.mark.parametrize(
    ("expected", "query", "frames"),
    [
        (None, "sumFees", [FIRST, (3, "reply", {"seq": 3}), create_results(3, result=5), PING_ANSWER, (9, "end", {})]),
        (None, "sumFees", [FIRST, (3, "behind", {"ids": [0]}), create_results(3), PING_ANSWER]),
        (None, "sumGuardedFees", [FIRST, (4, "unwatched", DENIAL)]),
        ("result", "getViewer", [create_results(3, result="bo")]),
        ("together", "sumFees", [FIRST, create_results(3)]),
        ("heartbeat", "sumFees", [(1, "result", {"seq": 2, "result": 0}), (3, "heartbeat", {"seq": 3})]),
        ("order", "sumFees", [create_results(3, result=5), FIRST]),
        ("first_result", "sumFees", [create_results(1, result=0)]),
        ("patch", "sumFees", [create_results(2, patch={"set": 0})]),
        ("unchanged", "sumFees", [FIRST, FIRST]),
        ("own_writes", "countOpenJobs", [FIRST, (3, "reply", {"seq": 3}), PING_ANSWER]),
        ("last_mutation_id", "$getLastMutationId", [create_results(3, result=0)]),
        ("access", "sumGuardedFees", [create_results(4, result=5)]),
        ("refusal", "sumGuardedFees", [(1.5, "unwatched", DENIAL)]),
        ("deploy", "getVersion", [create_results(2, result=2)]),
        ("staleness", "sumFees", [FIRST, PING_ANSWER]),
        ("current", "sumFees", [FIRST, (9, "end", {})]),
    ],
)
def test_each_violation_breaks_only_its_promise(expected: str | None, query: str, frames: list[Frame]) -> None:
    assert find_broken_promises(query, frames) == {expected} - {None}


def test_a_patch_moves_changes_and_adds_items_but_uses_none_twice() -> None:
    old = [{"id": 1, "eta": 5, "note": ""}, {"id": 2}]
    steps = [[1, 1], {"from": 0, "fields": {"eta": {"set": 4}}, "remove": ["note"]}, {"set": 3}]
    assert apply_patch(old, {"items": steps}) == [{"id": 2}, {"id": 1, "eta": 4}, 3]
    with pytest.raises(LookupError):
        apply_patch(old, {"items": [[0, 2], [1, 1]]})
