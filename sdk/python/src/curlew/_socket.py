"""One TCP or TLS connection, behind methods that never wait."""

import asyncio
import ssl
from collections.abc import Callable
from dataclasses import dataclass
from typing import cast
from urllib.parse import quote, urlsplit

from ._tcp import connect_to_host


@dataclass(frozen=True)
class Endpoint:
    url: str
    host: str
    port: int
    has_tls: bool
    socket_url: str


def parse_endpoint(url: str) -> Endpoint:
    parts = urlsplit(url)
    if parts.scheme not in ("http", "https", "ws", "wss") or not parts.hostname or parts.query or parts.fragment:
        raise ValueError(f"urls has {url!r}, expected http(s)://HOST:PORT or ws(s)://HOST:PORT")
    has_tls = parts.scheme in ("https", "wss")
    user_info, separator, address = parts.netloc.rpartition("@")
    authority = quote(user_info, safe=":%") + separator + address.encode("idna").decode()
    socket_url = f"{'wss' if has_tls else 'ws'}://{authority}{parts.path.rstrip('/')}/v1/ws"
    return Endpoint(url, parts.hostname, parts.port or (443 if has_tls else 80), has_tls, socket_url)


class Socket(asyncio.Protocol):
    """Connects in the background. The core's window of requests and its timeouts bound the unsent bytes."""

    def __init__(
        self,
        endpoint: Endpoint,
        attempt_index: int,
        ssl_context: ssl.SSLContext | None,
        on_data: Callable[[bytes], None],
        on_failure: Callable[[str], None],
    ) -> None:
        self._on_data = on_data
        self._on_failure = on_failure
        self._transport: asyncio.Transport | None = None
        self._early_output = b""
        self._task = asyncio.create_task(self._open_connection(endpoint, attempt_index, ssl_context))

    def send_bytes(self, data: bytes) -> None:
        if self._transport is None:
            self._early_output += data
        elif not self._transport.is_closing():
            self._transport.write(data)

    def close(self) -> None:
        self._task.cancel()
        if self._transport is not None:
            # A closing handshake would wait for a dead peer.
            self._transport.abort()

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)
        self.send_bytes(self._early_output)

    def data_received(self, data: bytes) -> None:
        self._on_data(data)

    def eof_received(self) -> None:
        self.connection_lost(None)

    def connection_lost(self, error: Exception | None) -> None:
        self._on_failure("the node closed the connection" if error is None else f"the connection failed: {error!r}")

    async def _open_connection(
        self, endpoint: Endpoint, attempt_index: int, ssl_context: ssl.SSLContext | None
    ) -> None:
        # An eager task would otherwise report a failure before the constructor has returned.
        await asyncio.sleep(0)
        tls = (ssl_context or True) if endpoint.has_tls else None
        try:
            tcp_socket = await connect_to_host(endpoint.host, endpoint.port, attempt_index)
            await asyncio.get_running_loop().create_connection(
                lambda: self, sock=tcp_socket, ssl=tls, server_hostname=endpoint.host if tls else None
            )
        except Exception as error:
            self.connection_lost(error)
