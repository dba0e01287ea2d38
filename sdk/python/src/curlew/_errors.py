"""The error that calls and joins fail with, and which errors are retried."""

from collections.abc import Mapping
from typing import Any, Literal

ErrorSource = Literal["app", "system"]
ErrorOutcome = Literal["rejected", "not_executed", "unknown"]


class CurlewError(Exception):
    """The failure of a call, a join or a connection.

    Attributes:
        code: The application's code, or a stable system code.
        outcome: `rejected` if the procedure ran and changed nothing, `not_executed` if it never ran and
            never will, and `unknown` if the mutation may have committed or may still commit.
        source: `app` for an `AppError`, and otherwise `system`.
        data: The third argument of `AppError`.
        seq: The record that stores a mutation's outcome, or the prefix that a query read.
    """

    def __init__(
        self,
        code: str,
        message: str,
        outcome: ErrorOutcome = "not_executed",
        source: ErrorSource = "system",
        data: Any = None,
        seq: int | None = None,
    ) -> None:
        super().__init__(code, message)
        self.code = code
        self.message = message
        self.outcome: ErrorOutcome = outcome
        self.source: ErrorSource = source
        self.data = data
        self.seq = seq

    def __str__(self) -> str:
        return f"{self.code}: {self.message}"


def parse_error(body: Mapping[str, Any], seq: int | None = None) -> CurlewError:
    return CurlewError(body["code"], body["message"], body["outcome"], body["source"], body.get("data"), seq)


def has_system_code(error: CurlewError, *codes: str) -> bool:
    return error.source == "system" and error.code in codes


def is_transient(error: CurlewError) -> bool:
    """Returns whether another attempt may succeed, given that `error` is not a stored outcome."""
    return has_system_code(error, "overloaded", "unavailable", "unknown_epoch", "outcome_unknown")


def is_skipped_by_leader(error: CurlewError) -> bool:
    """Returns whether the leader runs a session's next mutation without the one that ended with `error`."""
    if has_system_code(error, "call_expired"):
        # The session is past that mutation, or the next one is about as old and expires too.
        return True
    return error.outcome == "not_executed" and not (is_transient(error) or has_system_code(error, "request_too_large"))


def refuses_only_attempt(error: CurlewError) -> bool:
    """Returns whether `error`, which is not a stored outcome, says nothing of the call's other attempts."""
    return error.outcome != "unknown" and not has_system_code(error, "call_skipped")
