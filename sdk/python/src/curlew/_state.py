"""The states of a client's connection."""

from dataclasses import dataclass

from ._errors import CurlewError


@dataclass(frozen=True)
class Connecting:
    """The first connection is being opened."""


@dataclass(frozen=True)
class Connected:
    """A node has accepted the connection and resumed its rooms."""

    node: str
    url: str


@dataclass(frozen=True)
class Reconnecting:
    """The last connection or attempt failed, and another follows."""

    reason: str


@dataclass(frozen=True)
class Closed:
    """The client has stopped permanently."""

    error: CurlewError


ConnectionState = Connecting | Connected | Reconnecting | Closed
