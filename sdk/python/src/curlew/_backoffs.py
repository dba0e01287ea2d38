"""The backoff of each procedure whose calls a node has refused, and the client's retry budget."""

from collections import OrderedDict
from collections.abc import Callable
from dataclasses import dataclass, field
from typing import Literal

from ._errors import CurlewError, has_system_code
from ._timing import Timer, draw_backoff_s, get_monotonic_s

# Keeps the backoff that a procedure's calls share below a second, unless a node names a longer one.
MAX_CALL_DOUBLINGS = 4
# The longest `retryAfterMs` that is honoured.
MAX_RETRY_AFTER_S = 60.0
# The `retryAfterMs` of a caller's own rate limit. That of an overload is random.
RATE_LIMIT_RETRY_AFTER_S = 1.0
# The time for which a client may hold back calls that have not run, because of an overload.
MAX_BUDGET_S = 5.0
# What each call that ran adds to that budget.
BUDGET_PER_ADMISSION_S = 0.25
# A budget that no call has needed for this long is full again.
BUDGET_RESET_DELAY_S = 60.0

# Only `overload` spends the budget. `failure` is an error without `retryAfterMs`, as during a failover.
BackoffCause = Literal["overload", "rate_limit", "failure"]


@dataclass
class Backoff:
    cause: BackoffCause
    ends_at_s: float
    # Until this time, waiting takes nothing more from the budget.
    paid_until_s: float
    # The admitted calls that have ended during it and were not replaced yet. Each frees a credit at the
    # gateway, so a client whose own backlog is the overload keeps the node busy without being refused.
    replacement_count: int = 0
    # The queries and joins that wait for it. Mutations wait in the session's one queue.
    held_ids: OrderedDict[int, None] = field(default_factory=OrderedDict)
    timer: Timer = field(default_factory=Timer)


def read_retry_after_s(error: CurlewError) -> float | None:
    """Returns the delay that an `overloaded` error names."""
    match error.data:
        case {"retryAfterMs": int(delay_ms)} if delay_ms >= 0 and has_system_code(error, "overloaded"):
            return min(delay_ms / 1000, MAX_RETRY_AFTER_S)
    return None


class Backoffs:
    """`on_end` gets the ids of the requests that a backoff held."""

    def __init__(self, on_end: Callable[[list[int]], None]) -> None:
        self._on_end = on_end
        self._by_procedure: dict[str, Backoff] = {}
        self._spent_s = 0.0
        self._last_needed_at_s = 0.0

    def start_backoff(self, procedure: str, error: CurlewError, failure_count: int) -> None:
        """Starts the backoff of `procedure` for the transient `error`, after `failure_count` earlier ones.

        A delay that a node has named prolongs a running backoff of the same cause, and replaces one of another cause.
        """
        delay_s = read_retry_after_s(error)
        cause: BackoffCause = "rate_limit" if delay_s == RATE_LIMIT_RETRY_AFTER_S else "overload"
        if delay_s is None:
            cause, delay_s = "failure", draw_backoff_s(min(failure_count, MAX_CALL_DOUBLINGS))
        now_s = get_monotonic_s()
        running = self._by_procedure.get(procedure)
        if running and (cause == "failure" or (cause == running.cause and now_s + delay_s <= running.ends_at_s)):
            return
        backoff = self._by_procedure[procedure] = running or Backoff(cause, now_s, now_s)
        backoff.cause, backoff.ends_at_s = cause, now_s + delay_s
        backoff.timer.start(delay_s, lambda: self._on_end(list(self._by_procedure.pop(procedure).held_ids)))

    def is_running(self, procedure: str) -> bool:
        return procedure in self._by_procedure

    def pay_for_wait(self, procedure: str) -> bool:
        """Returns whether the budget lets calls wait out the backoff of `procedure`. They all share one payment."""
        backoff = self._by_procedure.get(procedure)
        if backoff is None or backoff.cause != "overload":
            return True
        now_s = get_monotonic_s()
        if now_s >= self._last_needed_at_s + BUDGET_RESET_DELAY_S:
            self._spent_s = 0.0
        self._last_needed_at_s = now_s
        cost_s = max(0.0, backoff.ends_at_s - max(backoff.paid_until_s, now_s))
        if self._spent_s + cost_s > MAX_BUDGET_S:
            return False
        self._spent_s += cost_s
        backoff.paid_until_s = backoff.ends_at_s
        return True

    def take_permit(self, procedure: str) -> bool:
        """Returns whether a request of `procedure` may be sent now, and counts it if so."""
        if backoff := self._by_procedure.get(procedure):
            if backoff.replacement_count == 0:
                return False
            backoff.replacement_count -= 1
        return True

    def grant_permit(self, procedure: str) -> bool:
        """Lets one request of `procedure` pass its backoff. Returns False if that has another cause than overload."""
        if backoff := self._by_procedure.get(procedure):
            if backoff.cause != "overload":
                return False
            backoff.replacement_count += 1
        return True

    def hold_request(self, procedure: str, request_id: int) -> None:
        self._by_procedure[procedure].held_ids[request_id] = None

    def forget_request(self, procedure: str, request_id: int) -> None:
        if backoff := self._by_procedure.get(procedure):
            backoff.held_ids.pop(request_id, None)

    def record_admission(self, procedure: str) -> int | None:
        """Records that a call of `procedure` has run. Returns the id of the held request that may replace it."""
        self._spent_s = max(0.0, self._spent_s - BUDGET_PER_ADMISSION_S)
        backoff = self._by_procedure.get(procedure)
        if backoff is None or backoff.cause != "overload":
            return None
        backoff.replacement_count += 1
        return next(iter(backoff.held_ids), None)

    def cancel_backoffs(self, *, keeps_overload: bool) -> None:
        """Drops the backoffs. With `keeps_overload`, those for overload stay, because another node has it too."""
        for procedure, backoff in list(self._by_procedure.items()):
            if not (keeps_overload and backoff.cause == "overload"):
                self._by_procedure.pop(procedure).timer.cancel()
