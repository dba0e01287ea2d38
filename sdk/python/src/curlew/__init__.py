"""The asynchronous client of Curlew. `docs/clients.md` describes its guarantees."""

from ._client import Client
from ._errors import CurlewError, ErrorOutcome, ErrorSource
from ._state import Closed, Connected, Connecting, ConnectionState, Reconnecting
from ._subscription import Event, Gap, Removal, Subscription
from ._token import TokenProvider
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
