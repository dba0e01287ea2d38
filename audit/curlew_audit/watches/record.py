"""What the writers and the watchers of one run sent and received. Times are monotonic."""

from dataclasses import dataclass, field

from curlew_audit.history import History, JsonObject


@dataclass
class Commit:
    """An acknowledged call of `writeRows`. A call over WebSocket has a `session` and a `call_id`."""

    seq: int
    writes: list[JsonObject]
    sent_s: float
    received_s: float
    session: str | None = None
    call_id: int = 0


@dataclass
class Deploy:
    """A deploy whose record is after `previous_seq` and before `next_seq`."""

    previous_seq: int
    next_seq: float = float("inf")


@dataclass
class Connection:
    """A WebSocket or an event stream. `frames` has the time, name and fields of what it sent and received."""

    subject: str
    endpoint: str
    frames: list[tuple[float, str, JsonObject]] = field(default_factory=list)


@dataclass
class WatchHistory(History):
    commits: list[Commit] = field(default_factory=list)
    deploys: list[Deploy] = field(default_factory=list)
    connections: list[Connection] = field(default_factory=list)
