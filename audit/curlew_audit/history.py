"""The record of one run: what clients sent and received, and which faults were injected."""

import json
from collections import Counter
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

JsonObject = dict[str, Any]
# The subject that makes only calls that must be refused.
REFUSED_SUBJECT = "refused"
# The subject that overloads the leader.
FLOODING_SUBJECT = "flooding"


@dataclass
class Attempt:
    """One request and its response. `response` is empty if none arrived. Times are monotonic."""

    client: str
    endpoint: str
    procedure: str
    args: JsonObject
    sent_s: float
    received_s: float = float("inf")
    response: JsonObject = field(default_factory=dict)
    http_status: int | None = None
    after_seq: int | None = None
    session_call_id: int | None = None
    # A mutation that is never resent, and that no later one names as `previous`.
    is_sent_once: bool = False
    has_idempotency_key: bool = False
    after_cursor: str | None = None
    # Whether it has the header `Curlew-Only-Attempt`.
    is_only_attempt: bool = False

    @property
    def may_have_other_request(self) -> bool:
        """Whether the cluster must assume that another request with its idempotency key is in the network."""
        return self.has_idempotency_key and not self.is_only_attempt

    @property
    def operation_id(self) -> str | None:
        """The unique name of a mutation across its attempts, or None for a query."""
        return self.args.get("operationId")

    @property
    def error(self) -> JsonObject:
        """The response's error, or an empty object."""
        error: JsonObject = self.response.get("error", {})
        return error

    @property
    def is_keyed_refusal(self) -> bool:
        """Whether it was refused for good, and has the outcome `unknown` only because of its idempotency key."""
        is_refused = self.http_status is not None and 400 <= self.http_status < 429 and "seq" not in self.response
        # These two are `unknown` also for a call that has committed.
        may_have_committed = self.http_status == 401 or self.error.get("code") == "call_expired"
        return self.has_idempotency_key and is_refused and not may_have_committed

    @property
    def head(self) -> JsonObject | None:
        """The journal position and nonce that a result or an application's rejection reveals."""
        if (self.error.get("source"), self.error.get("code")) == ("system", "overloaded"):
            return None  # Its data is `retryAfterMs`.
        head: JsonObject | None = self.response.get("result") or self.error.get("data")
        return head


@dataclass
class StreamFrame:
    """A listener's observation. `kind` is connected, started, event, gap or disconnected."""

    listener: str
    endpoint: str
    received_s: float
    kind: str
    body: JsonObject


@dataclass
class Isolation:
    """An interval in which no byte passed between `nodes`, a minority, and any other process."""

    nodes: list[str]
    start_s: float
    end_s: float


@dataclass
class Fault:
    """One fault. `keeps_majority` says that a connected, intact majority existed throughout."""

    name: str
    start_s: float
    end_s: float
    keeps_majority: bool


@dataclass
class Snapshot:
    """The table `items` in an export or a restored backup. `seq` is None if the command does not report it."""

    promise: str
    start_s: float
    seq: int | None
    items: list[JsonObject]


@dataclass
class TokenUse:
    """A mutation, a query or a connection's last event. `seq` is None unless it succeeded."""

    kind: str
    endpoint: str
    sent_s: float
    received_s: float
    seq: int | None
    code: str | None


@dataclass
class RevokedToken:
    """One token's uses, and the call that revoked its subject."""

    subject: str
    uses: list[TokenUse] = field(default_factory=list)
    revocation_sent_s: float = float("inf")
    revocation_received_s: float = float("inf")
    revocation_seq: int | None = None


@dataclass
class Withdrawal:
    """One listener of a room, and the record that withdrew its subject's access for good."""

    subject: str
    seq: int = 0
    last_event_seq: int = 0
    is_told: bool = False


@dataclass
class RecordEnd:
    """The newest journal position in the ledger and in any branch, when the stream said that record `seq` had ended."""

    endpoint: str
    seq: int
    ledger_position: int
    branch_position: int


@dataclass
class Retry:
    """An attempt of a committed call. `cause` says why a new call would be refused: expiry, revocation or deploy."""

    cause: str
    first_response: JsonObject
    attempt: Attempt


@dataclass
class Pause:
    """The records that paused and resumed a mutation or a task."""

    name: str
    start_seq: int
    end_seq: int


@dataclass
class Drain:
    """The time from a SIGTERM of `endpoint` alone to its exit."""

    endpoint: str
    start_s: float
    end_s: float


@dataclass
class MovableConnection:
    """A connection with the feature `moves`. `advice` is the reason of its last `move` frame."""

    client: str
    endpoint: str
    opened_s: float
    closed_s: float = float("inf")
    advice: str | None = None
    has_moved: bool = False


@dataclass
class OriginRequest:
    """An action's request, and the status and body of the origin's response. `status` is None if it sent none."""

    order_id: str
    nonce: str
    idempotency_key: str
    status: int | None
    receipt: int


@dataclass
class Finding:
    """A broken promise. A deadline miss is a late answer; anything else is a violation."""

    promise: str
    message: str
    is_deadline_miss: bool = False


@dataclass
class History:
    """Everything that the checks read."""

    attempts: list[Attempt] = field(default_factory=list)
    frames: list[StreamFrame] = field(default_factory=list)
    market_attempts: list[Attempt] = field(default_factory=list)
    market_frames: list[StreamFrame] = field(default_factory=list)
    snapshots: list[Snapshot] = field(default_factory=list)
    revoked_tokens: list[RevokedToken] = field(default_factory=list)
    guard_attempts: list[Attempt] = field(default_factory=list)
    withdrawals: list[Withdrawal] = field(default_factory=list)
    record_ends: list[RecordEnd] = field(default_factory=list)
    retries: list[Retry] = field(default_factory=list)
    pauses: list[Pause] = field(default_factory=list)
    drains: list[Drain] = field(default_factory=list)
    movable_connections: list[MovableConnection] = field(default_factory=list)
    # The runs that each job of app/jobs.ts must have, and those that it has in the end.
    expected_job_runs: dict[str, int] = field(default_factory=dict)
    job_runs: dict[str, int] = field(default_factory=dict)
    origin_requests: list[OriginRequest] = field(default_factory=list)
    # The final tables of app/integrations.ts.
    orders: list[JsonObject] = field(default_factory=list)
    presence_changes: list[JsonObject] = field(default_factory=list)
    limited_times_ms: list[int] = field(default_factory=list)
    # The records of each subject in the samples of `curlew log`.
    logged_subjects: Counter[str] = field(default_factory=Counter)
    # The interval and the due time of each occurrence of a recurring task that one node ran more than once.
    repeated_occurrences: list[tuple[int, int]] = field(default_factory=list)
    process_starts: list[tuple[str, float]] = field(default_factory=list)
    faults: list[Fault] = field(default_factory=list)
    isolations: list[Isolation] = field(default_factory=list)
    deploy_times_s: dict[int, float] = field(default_factory=dict)
    journal: list[JsonObject] = field(default_factory=list)
    drained_position: int = 0
    verified_hash_count: int = 0
    # How often each check during the run was made, and each operation was interrupted.
    operation_counts: Counter[str] = field(default_factory=Counter)
    live_findings: list[Finding] = field(default_factory=list)

    def require(self, promise: str, holds: bool, message: str) -> None:
        """Counts a check that is made during the run, and records a finding unless it `holds`."""
        self.operation_counts[promise] += 1
        if not holds:
            self.live_findings.append(Finding(promise, message))

    def write_json_lines(self, path: Path) -> None:
        """Writes one `{field: item}` object per line."""
        with path.open("w") as file:
            for name, value in vars(self).items():
                for item in value if isinstance(value, list) else [value]:
                    file.write(json.dumps({name: item}, default=vars) + "\n")
