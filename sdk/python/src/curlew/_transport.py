"""Keeps one authenticated WebSocket open to some node, and replaces it when it fails.

To move, it opens a *standby* socket while the connection still serves. The two never deliver at the same time:
the connection is closed before the standby sends `resume`.
"""

import math
import re
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from ssl import SSLContext
from typing import Literal, Protocol

from ._errors import CurlewError, has_system_code, is_transient, parse_error
from ._liveness import PROBE_REASON, Liveness, LivenessOptions
from ._protocol import FEATURES, PROTOCOL_VERSION, Fields
from ._socket import Socket
from ._timing import Timer, draw_backoff_s, get_monotonic_s, jitter
from ._token import Token, TokenProvider, read_subject

# How long a connection may take to reach `welcome`. Each failure in a row adds a second.
CONNECT_TIMEOUT_S = 3.0
MAX_CONNECT_TIMEOUT_S = 10.0
# How long a connection must last to reset the backoff.
STABLE_CONNECTION_AGE_S = 1.0
# A client that has made no request and got no event for this long is idle. It spreads its reconnect over as long,
# so that the busy clients of a dead node do not queue behind the idle ones.
IDLE_TIME_S = 1.0
# How long new requests wait for the connection's last answers, before a move is given up.
ANSWER_TIMEOUT_S = 0.5
# How often one node may refuse one request as `unavailable` before the client tries another.
MAX_REFUSALS_PER_NODE = 3


class TransportListener(Protocol):
    def accept_subject(self, subject: str) -> bool:
        """Gets the subject of each of the provider's tokens, and returns whether the token may be used."""

    def refuse_unbound_mutations(self) -> None:
        """The provider has failed, and is about to be called again."""

    def handle_welcome(self, welcome: Fields) -> None: ...

    def handle_frame(self, name: str, fields: Fields) -> None:
        """Gets the frames about requests and rooms."""

    def handle_transfer(self, elapsed_s: float) -> None:
        """A large message has been moving for another `elapsed_s`."""

    def handle_loss(self, reason: str) -> None:
        """The connection or an attempt failed, and another follows."""

    def reset_connection(self) -> None:
        """The connection was closed for another, whose `welcome` follows."""

    def schedule_flush(self) -> None:
        """A move was given up, so the requests that it held may be sent."""

    def close(self, error: CurlewError) -> None:
        """A node refused the client permanently."""

    def is_answer_owed(self) -> bool: ...

    def has_requests(self) -> bool: ...

    def has_watches(self) -> bool: ...

    def get_seen_epoch(self) -> str | None:
        """Returns the epoch that a node must have or have retired to welcome the client."""


@dataclass
class Connection:
    """The state of a socket whose `welcome` has arrived."""

    opened_at_s: float
    # When the last frame other than a heartbeat arrived.
    active_at_s: float
    liveness: Liveness


# After `advice` the node still answers requests, and after `urgent_advice` it does not. `silence` is an unanswered
# ping, and any frame from the node cancels that move.
MoveCause = Literal["advice", "urgent_advice", "silence"]


@dataclass
class Standby:
    """A move in progress."""

    socket: Socket
    cause: MoveCause
    # The socket's `welcome`, and when it arrived.
    welcome: tuple[Fields, float] | None = None


def build_socket_url(url: str) -> str:
    match = re.fullmatch(r"(?:http|ws)(s?)(://[^/?#\s][^?#\s]*?)/*", url, re.IGNORECASE)
    if match is None:
        raise ValueError(f"urls has {url!r}, expected http(s)://HOST:PORT or ws(s)://HOST:PORT")
    return f"ws{match[1].lower()}{match[2]}/v1/ws"


class Transport:
    def __init__(
        self,
        urls: Sequence[str],
        token: str | TokenProvider | None,
        ssl: SSLContext | None,
        heartbeat_s: float,
        listener: TransportListener,
    ) -> None:
        self._urls = list(urls)
        self._socket_urls = [build_socket_url(url) for url in urls]
        self._url_index = jitter.randrange(len(urls))
        self._ssl = ssl
        self._listener = listener
        self._socket: Socket | None = None
        self._standby: Standby | None = None
        self._standby_timer = Timer()
        self._heartbeat_s = heartbeat_s
        self._connection: Connection | None = None
        # Cluster time minus monotonic time.
        self._clock_offset_ms = 0.0
        # The connections in a row that failed before they were stable.
        self._failure_count = 0
        # The connections that were dropped for an unanswered ping, since the last answer on a stable one.
        self._failed_probe_count = 0
        # When the backoff would end, while an idle client waits longer.
        self._backoff_end_s: float | None = None
        # The backoff while there is no socket, and then the timeout for `welcome`.
        self._connect_timer = Timer()
        self._connect_timer.start(0, self._open_socket)
        self._token = Token(
            token, self._handle_new_token, listener.refuse_unbound_mutations, self._handle_fetch_failure
        )

    @property
    def is_open(self) -> bool:
        return self._connection is not None

    @property
    def accepts_requests(self) -> bool:
        """A welcomed standby holds new requests until it replaces the connection."""
        return self.is_open and not (self._standby and self._standby.welcome)

    @property
    def url(self) -> str:
        return self._urls[self._url_index]

    def estimate_cluster_time_ms(self) -> int:
        """Only meaningful while the connection is open. It never reads the machine's wall clock."""
        return math.floor(get_monotonic_s() * 1000 + self._clock_offset_ms)

    def send_frame(self, name: str, fields: Fields) -> None:
        if self._socket is not None:
            self._socket.send_frame(name, fields)

    def send_request(self, name: str, fields: Fields) -> None:
        """Sends a frame that the node must answer."""
        self.send_frame(name, fields)
        if self._connection is not None:
            self._connection.liveness.record_request()

    def cancel_idle_delay(self) -> None:
        """Shortens an idle client's wait for its next connection, if it now has a request."""
        if self._backoff_end_s is not None and self._listener.has_requests():
            self._connect_timer.start(self._backoff_end_s - get_monotonic_s(), self._open_socket)
            self._backoff_end_s = None

    def check_for_suspension(self) -> None:
        if self._connection is not None:
            self._connection.liveness.check_for_suspension()

    def should_reconnect(self, error: CurlewError, earlier_failure_count: int) -> bool:
        """Returns whether a request that got `error` after `earlier_failure_count` others needs a new connection."""
        is_node_exhausted = len(self._urls) > 1 and earlier_failure_count + 1 >= MAX_REFUSALS_PER_NODE
        return self._can_refresh_token(error) or (is_node_exhausted and has_system_code(error, "unavailable"))

    def handle_connection_error(self, error: CurlewError) -> None:
        is_invalid = has_system_code(error, "invalid_token")
        is_expired = self._can_refresh_token(error) or (is_invalid and self._token.record_invalid())
        if is_expired or is_transient(error):
            self._reconnect(str(error), is_token_expired=is_expired)
        else:
            self._listener.close(error)

    def close(self) -> None:
        self._token.cancel_fetch()
        self._close_standby()
        self._drop_socket()

    def _can_refresh_token(self, error: CurlewError) -> bool:
        return self._token.has_provider and has_system_code(error, "token_expired")

    def _handle_new_token(self, token: str) -> None:
        subject = read_subject(token)
        if subject is not None and not self._listener.accept_subject(subject):
            return
        if self._socket is not None:
            self._send_new_token()
        elif not self._connect_timer.is_running:
            self._open_socket()

    def _handle_fetch_failure(self, reason: str) -> None:
        if self._socket is None:
            self._listener.handle_loss(reason)

    def _create_socket(self, url_index: int, token: str | None, max_connections: int | None = None) -> Socket:
        socket = Socket(self._socket_urls[url_index], url_index, self._ssl, self._handle_frame, self._handle_failure)
        hello = {"version": PROTOCOL_VERSION, "token": token, "features": FEATURES, "maxConnections": max_connections}
        socket.send_frame("hello", {**hello, "epoch": self._listener.get_seen_epoch()})
        return socket

    def _open_socket(self) -> None:
        self._backoff_end_s = None
        if not self._token.is_missing:
            self._await_welcome(self._create_socket(self._url_index, self._token.take_value()))

    def _await_welcome(self, socket: Socket) -> None:
        self._socket, self._url_index = socket, socket.url_index
        timeout_s = min(CONNECT_TIMEOUT_S + self._failure_count, MAX_CONNECT_TIMEOUT_S)
        self._connect_timer.start(timeout_s, lambda: self._reconnect("the connection attempt timed out"))

    def _drop_socket(self) -> None:
        self._connect_timer.cancel()
        if self._connection is not None:
            self._connection.liveness.stop_timer()
        if self._socket is not None:
            self._socket.close()
        self._connection = self._socket = None

    def _draw_other_url_index(self) -> int:
        """Returns a random URL's index, which is the current one only if there is no other."""
        url_count = len(self._urls)
        return (self._url_index + jitter.randrange(1, max(url_count, 2))) % url_count

    def _reconnect(self, reason: str, *, is_token_expired: bool = False) -> None:
        if self._connection and get_monotonic_s() - self._connection.opened_at_s >= STABLE_CONNECTION_AGE_S:
            self._failure_count = 0
        if reason == PROBE_REASON:
            self._failed_probe_count += 1
        if is_token_expired:
            # The standby has the same token.
            self._close_standby()
        if self._standby:
            self._promote_standby(self._standby, lambda: self._listener.handle_loss(reason))
            return
        is_idle = not is_token_expired and self._is_idle()
        self._drop_socket()
        # A random first step spreads a dead node's clients. Later steps visit every URL.
        is_first_step = self._failure_count == 0
        self._url_index = self._draw_other_url_index() if is_first_step else (self._url_index + 1) % len(self._urls)
        backoff_s = draw_backoff_s(self._failure_count)
        self._backoff_end_s = get_monotonic_s() + backoff_s if is_idle else None
        self._connect_timer.start(backoff_s + (jitter.uniform(0, IDLE_TIME_S) if is_idle else 0), self._open_socket)
        if is_token_expired:
            self._token.discard_expired(backoff_s)
        self._failure_count += 1
        self._listener.handle_loss(reason)

    def _is_idle(self) -> bool:
        if self._connection is None or self._heartbeat_s < math.inf:
            return False
        return get_monotonic_s() >= self._connection.active_at_s + IDLE_TIME_S and not self._listener.has_requests()

    def _start_move(self, cause: MoveCause, max_connections: int | None = None) -> None:
        if self._standby and self._standby.cause != "silence":
            # A node that advised a move and then fell silent will not send the answers that the move waits for.
            if cause != "advice":
                self._standby.cause = "urgent_advice"
            self._try_finish_move()
            return
        self._close_standby()
        socket = self._create_socket(self._draw_other_url_index(), self._token.value, max_connections)
        self._standby = Standby(socket, cause)
        self._standby_timer.start(CONNECT_TIMEOUT_S, self._abandon_move)

    def _handle_standby_frame(self, standby: Standby, name: str, fields: Fields) -> None:
        if name == "welcome" and standby.welcome is None:
            standby.welcome = fields, get_monotonic_s()
            self._standby_timer.start(ANSWER_TIMEOUT_S, self._abandon_move)
            self._try_finish_move()
        elif name != "heartbeat":
            self._abandon_move()
        elif standby.welcome is not None and "branch" in fields:
            welcome, received_at_s = standby.welcome
            standby.welcome = {**welcome, "branch": fields["branch"]}, received_at_s

    def _try_finish_move(self) -> None:
        """An advised move waits for the connection's answers, so it resends no request and fails none."""
        standby = self._standby
        if standby is None or standby.welcome is None:
            return
        if standby.cause == "advice" and self._listener.is_answer_owed():
            return
        if standby.cause == "silence":
            self._failed_probe_count += 1
        self._promote_standby(standby, self._listener.reset_connection)

    def _promote_standby(self, standby: Standby, report_loss: Callable[[], None]) -> None:
        self._standby = None
        self._standby_timer.cancel()
        self._drop_socket()
        self._await_welcome(standby.socket)
        report_loss()
        if standby.welcome:
            self._handle_welcome(standby.socket, *standby.welcome)

    def _abandon_move(self) -> None:
        if self._standby and self._standby.cause != "silence":
            self.send_frame("stay", {})
        self._close_standby()
        self._listener.schedule_flush()

    def _close_standby(self) -> None:
        self._standby_timer.cancel()
        if self._standby:
            self._standby.socket.close()
        self._standby = None

    def _handle_failure(self, socket: Socket, reason: str) -> None:
        if socket is self._socket:
            self._reconnect(reason)
        else:
            self._abandon_move()

    def _handle_frame(self, socket: Socket, name: str, fields: Fields) -> None:
        if self._standby and socket is self._standby.socket:
            self._handle_standby_frame(self._standby, name, fields)
            return
        if self._standby and self._standby.cause == "silence" and name != "unavailable":
            self._close_standby()
        connection = self._connection
        if name == "unavailable":
            self._reconnect(f"the node is unavailable: {fields['reason']}")
        elif name == "closed":
            self.handle_connection_error(parse_error(fields["error"]))
        elif name == "welcome" and connection is None:
            self._handle_welcome(socket, fields, get_monotonic_s())
        elif name == "welcome" or connection is None:
            self._reconnect("the node did not send welcome as its first frame only")
        elif name in ("parts", "progress"):
            if fields.get("needsToken"):
                self._token.schedule_refresh(0)
            self._listener.handle_transfer(connection.liveness.record_transfer())
        else:
            if name == "heartbeat":
                self._clock_offset_ms = fields["timeMs"] - get_monotonic_s() * 1000
            elif name == "authenticated":
                self._schedule_token_refresh(fields.get("tokenExpiresMs"))
            if self._failed_probe_count > 0 and self._is_link_clear(connection, name, fields):
                self._failed_probe_count = 0
            if name != "heartbeat":
                connection.active_at_s = get_monotonic_s()
            connection.liveness.record_received()
            if name == "move":
                self._start_move("urgent_advice" if fields.get("urgent") else "advice", fields.get("maxConnections"))
            else:
                self._listener.handle_frame(name, fields)
            self._try_finish_move()

    def _is_link_clear(self, connection: Connection, name: str, fields: Fields) -> bool:
        """Returns whether the frame shows that the message which delayed the last ping has passed.

        A connection's first answers do not, because they can precede the events of its resume.
        """
        if name == "heartbeat":
            is_answer = not fields.get("behind") and not self._listener.has_requests()
        else:
            is_answer = name in ("reply", "joined")
        return is_answer and get_monotonic_s() >= connection.opened_at_s + STABLE_CONNECTION_AGE_S

    def _handle_welcome(self, socket: Socket, welcome: Fields, received_at_s: float) -> None:
        self._connect_timer.cancel()
        options = LivenessOptions(
            heartbeat_s=welcome["heartbeatMs"] / 1000,
            idle_probe_delay_s=self._heartbeat_s,
            handshake_s=received_at_s - socket.started_at_s,
            has_other_url=len(self._urls) > 1,
        )
        liveness = Liveness(
            options,
            is_answer_owed=self._listener.is_answer_owed,
            has_watches=self._listener.has_watches,
            get_failed_probe_count=lambda: self._failed_probe_count,
            send_ping=lambda: self.send_frame("ping", {}),
            on_suspect=lambda: self._start_move("silence"),
            on_dead=self._reconnect,
        )
        self._connection = Connection(received_at_s, received_at_s, liveness)
        self._clock_offset_ms = welcome["timeMs"] - received_at_s * 1000
        self._schedule_token_refresh(welcome.get("tokenExpiresMs"))
        self._send_new_token()
        self._listener.handle_welcome(welcome)

    def _schedule_token_refresh(self, expires_ms: int | None) -> None:
        if expires_ms is not None:
            self._token.schedule_refresh((expires_ms - self.estimate_cluster_time_ms()) / 1000)

    def _send_new_token(self) -> None:
        if self.is_open and self._token.is_unsent:
            self.send_frame("authenticate", {"token": self._token.take_value()})
