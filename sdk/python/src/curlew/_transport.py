"""Keeps one authenticated WebSocket open to some node, and replaces it when it fails."""

import math
import re
from collections.abc import Sequence
from dataclasses import dataclass
from ssl import SSLContext
from typing import Protocol

from ._errors import CurlewError, has_system_code, is_transient, parse_error
from ._liveness import PROBE_REASON, Liveness
from ._protocol import FEATURES, PROTOCOL_VERSION, Fields, FrameAssembler, encode_value
from ._socket import Socket
from ._timing import Timer, draw_backoff_s, get_monotonic_s, jitter
from ._token import Token, TokenProvider, read_subject

# How long a connection may take to reach `welcome`. Each failure in a row adds a second.
CONNECT_TIMEOUT_S = 3.0
MAX_CONNECT_TIMEOUT_S = 10.0
# How long a connection must last to reset the backoff.
STABLE_CONNECTION_AGE_S = 1.0
# How often one node may refuse one request as `unavailable` before the client tries another.
MAX_REFUSALS_PER_NODE = 3


class TransportListener(Protocol):
    def accept_subject(self, subject: str) -> bool:
        """Gets the subject of each of the provider's tokens, and returns whether the token may be used."""

    def handle_welcome(self, welcome: Fields) -> None: ...

    def handle_frame(self, name: str, fields: Fields) -> None:
        """Gets the frames about requests and rooms."""

    def handle_transfer(self, elapsed_s: float) -> None:
        """A large message has been moving for another `elapsed_s`."""

    def handle_loss(self, reason: str) -> None:
        """The connection or an attempt failed, and another follows."""

    def close(self, error: CurlewError) -> None:
        """A node refused the client permanently."""

    def is_answer_owed(self) -> bool: ...


@dataclass
class Connection:
    """The state of a socket whose `welcome` has arrived."""

    opened_at_s: float
    liveness: Liveness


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
        listener: TransportListener,
    ) -> None:
        self._urls = list(urls)
        self._socket_urls = [build_socket_url(url) for url in urls]
        self._url_index = jitter.randrange(len(urls))
        self._ssl = ssl
        self._listener = listener
        self._socket: Socket | None = None
        self._assembler = FrameAssembler()
        self._connection: Connection | None = None
        # Cluster time minus monotonic time.
        self._clock_offset_ms = 0.0
        # The connections in a row that failed before they were stable.
        self._failure_count = 0
        # The connections since the last answer that were dropped for an unanswered ping.
        self._failed_probe_count = 0
        self._connect_started_at_s = 0.0
        # The backoff while there is no socket, and then the timeout for `welcome`.
        self._connect_timer = Timer()
        self._connect_timer.start(0, self._open_socket)
        self._token = Token(token, self._handle_new_token, self._handle_fetch_failure)

    @property
    def is_open(self) -> bool:
        return self._connection is not None

    @property
    def url(self) -> str:
        return self._urls[self._url_index]

    def estimate_cluster_time_ms(self) -> int:
        """Only meaningful while the connection is open. It never reads the machine's wall clock."""
        return math.floor(get_monotonic_s() * 1000 + self._clock_offset_ms)

    def send_frame(self, name: str, fields: Fields) -> None:
        if self._socket is not None:
            self._socket.send_message(encode_value({name: fields}))

    def send_request(self, name: str, fields: Fields) -> None:
        """Sends a frame that the node must answer."""
        self.send_frame(name, fields)
        if self._connection is not None:
            self._connection.liveness.record_request()

    def check_for_suspension(self) -> None:
        if self._connection is not None:
            self._connection.liveness.check_for_suspension()

    def should_reconnect(self, error: CurlewError, earlier_failure_count: int) -> bool:
        """Returns whether a request that got `error` after `earlier_failure_count` others needs a new connection."""
        is_node_exhausted = len(self._urls) > 1 and earlier_failure_count + 1 >= MAX_REFUSALS_PER_NODE
        return self._can_refresh_token(error) or (is_node_exhausted and has_system_code(error, "unavailable"))

    def handle_connection_error(self, error: CurlewError) -> None:
        if self._can_refresh_token(error):
            self._token.discard_expired()
            self._reconnect(str(error))
        elif is_transient(error):
            self._reconnect(str(error))
        else:
            self._listener.close(error)

    def close(self) -> None:
        self._token.cancel_fetch()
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

    def _open_socket(self) -> None:
        if self._token.is_missing:
            return
        self._socket = Socket(self._socket_urls[self._url_index], self._ssl, self._handle_message, self._reconnect)
        self._connect_started_at_s = get_monotonic_s()
        self._assembler = FrameAssembler()
        self.send_frame("hello", {"version": PROTOCOL_VERSION, "token": self._token.take_value(), "features": FEATURES})
        timeout_s = min(CONNECT_TIMEOUT_S + self._failure_count, MAX_CONNECT_TIMEOUT_S)
        self._connect_timer.start(timeout_s, lambda: self._reconnect("the connection attempt timed out"))

    def _drop_socket(self) -> None:
        self._connect_timer.cancel()
        if self._connection is not None:
            self._connection.liveness.stop_timer()
        if self._socket is not None:
            self._socket.close()
        self._connection = self._socket = None

    def _reconnect(self, reason: str) -> None:
        if self._connection and get_monotonic_s() - self._connection.opened_at_s >= STABLE_CONNECTION_AGE_S:
            self._failure_count = 0
        if reason == PROBE_REASON:
            self._failed_probe_count += 1
        self._drop_socket()
        # A random first step spreads a dead node's clients. Later steps visit every URL.
        url_count = len(self._urls)
        step = jitter.randrange(1, url_count) if self._failure_count == 0 and url_count > 1 else 1
        self._url_index = (self._url_index + step) % url_count
        self._connect_timer.start(draw_backoff_s(self._failure_count), self._open_socket)
        self._failure_count += 1
        self._listener.handle_loss(reason)

    def _handle_message(self, message: str | bytes) -> None:
        """A malformed frame raises, which the socket reports as its failure."""
        name, fields = self._assembler.decode_message(message)
        connection = self._connection
        if name == "unavailable":
            self._reconnect(f"the node is unavailable: {fields['reason']}")
        elif name == "closed":
            self.handle_connection_error(parse_error(fields["error"]))
        elif name == "welcome" and connection is None:
            self._handle_welcome(fields)
        elif name == "welcome" or connection is None:
            self._reconnect("the node did not send welcome as its first frame only")
        elif name in ("parts", "progress"):
            self._listener.handle_transfer(connection.liveness.record_transfer())
        else:
            if name == "heartbeat":
                self._synchronize_clock(fields["timeMs"])
            elif name == "authenticated":
                self._schedule_token_refresh(fields.get("tokenExpiresMs"))
            elif name in ("reply", "joined"):
                self._failed_probe_count = 0
            connection.liveness.record_received()
            self._listener.handle_frame(name, fields)

    def _handle_welcome(self, welcome: Fields) -> None:
        self._connect_timer.cancel()
        now_s = get_monotonic_s()
        liveness = Liveness(
            heartbeat_s=welcome["heartbeatMs"] / 1000,
            failed_probe_count=self._failed_probe_count,
            handshake_s=now_s - self._connect_started_at_s if len(self._urls) > 1 else math.inf,
            is_answer_owed=self._listener.is_answer_owed,
            send_ping=lambda: self.send_frame("ping", {}),
            on_dead=self._reconnect,
        )
        self._connection = Connection(now_s, liveness)
        self._synchronize_clock(welcome["timeMs"])
        self._schedule_token_refresh(welcome.get("tokenExpiresMs"))
        self._send_new_token()
        self._listener.handle_welcome(welcome)

    def _synchronize_clock(self, cluster_time_ms: int) -> None:
        self._clock_offset_ms = cluster_time_ms - get_monotonic_s() * 1000

    def _schedule_token_refresh(self, expires_ms: int | None) -> None:
        if expires_ms is not None:
            self._token.schedule_refresh((expires_ms - self.estimate_cluster_time_ms()) / 1000)

    def _send_new_token(self) -> None:
        if self.is_open and self._token.is_unsent:
            self.send_frame("authenticate", {"token": self._token.take_value()})
