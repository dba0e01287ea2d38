"""One WebSocket, behind methods that never wait."""

import asyncio
from collections.abc import Callable
from contextlib import suppress
from ssl import SSLContext

from websockets.asyncio.client import ClientConnection, connect
from websockets.exceptions import ConnectionClosed

# Far above any frame that a node sends.
MAX_MESSAGE_BYTES = 256 * 1024 * 1024


class Socket:
    """Connects in the background. After `close`, it calls no callback, so it cannot affect its replacement."""

    def __init__(
        self,
        url: str,
        ssl: SSLContext | None,
        on_message: Callable[[str | bytes], None],
        on_failure: Callable[[str], None],
    ) -> None:
        self._on_message = on_message
        self._on_failure = on_failure
        self._is_closed = False
        # The window of unanswered requests and the liveness timeouts bound it.
        self._outgoing: asyncio.Queue[bytes] = asyncio.Queue()
        self._task = asyncio.get_running_loop().create_task(self._run_connection(url, ssl))

    def send_message(self, message: bytes) -> None:
        self._outgoing.put_nowait(message)

    def close(self) -> None:
        self._is_closed = True
        self._task.cancel()

    async def _run_connection(self, url: str, ssl: SSLContext | None) -> None:
        try:
            connection = await connect(
                url,
                ssl=(ssl or True) if url.startswith("wss:") else None,
                proxy=None,
                compression=None,
                open_timeout=None,
                ping_interval=None,
                max_size=MAX_MESSAGE_BYTES,
            )
            await self._read_messages(connection)
            reason = "the node closed the connection"
        except Exception as error:
            reason = f"the connection failed: {error!r}"
        if not self._is_closed:
            self._on_failure(reason)

    async def _read_messages(self, connection: ClientConnection) -> None:
        writer = asyncio.create_task(self._write_messages(connection))
        try:
            async for message in connection:
                if self._is_closed:
                    break
                self._on_message(message)
        finally:
            writer.cancel()
            # A closing handshake would wait for a dead peer.
            connection.transport.abort()

    async def _write_messages(self, connection: ClientConnection) -> None:
        # The reader reports the close, after the frames that precede it.
        with suppress(ConnectionClosed):
            while True:
                await connection.send(await self._outgoing.get())
