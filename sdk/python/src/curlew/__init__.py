"""The asynchronous client of Curlew. `docs/guide/clients.md` describes its guarantees."""

from . import _checkout  # noqa: F401 (it must run before `_core` is imported)
from ._client import Client
from ._errors import CurlewError, ErrorOutcome, ErrorSource
from ._session import TokenProvider
from ._state import Closed, Connected, Connecting, ConnectionState, Reconnecting
from ._subscription import Event, Gap, Removal, Subscription
from ._typed import MutationCall, QueryCall, Room
from ._watch import Watch, WatchSnapshot

__all__ = [
    "Client",
    "Closed",
    "Connected",
    "Connecting",
    "ConnectionState",
    "CurlewError",
    "ErrorOutcome",
    "ErrorSource",
    "Event",
    "Gap",
    "MutationCall",
    "QueryCall",
    "Reconnecting",
    "Removal",
    "Room",
    "Subscription",
    "TokenProvider",
    "Watch",
    "WatchSnapshot",
]
