"""One WebSocket, behind methods that never wait."""

import asyncio
from collections.abc import Callable
from contextlib import suppress
from ssl import SSLContext

from websockets.asyncio.client import ClientConnection, connect
from websockets.exceptions import ConnectionClosed

from ._protocol import Fields, FrameAssembler, encode_value
from ._timing import get_monotonic_s

# Far above any frame that a node sends.
MAX_MESSAGE_BYTES = 256 * 1024 * 1024


class Socket:
    """Connects in the background. After `close`, it calls no callback, so it cannot affect its replacement."""

    def __init__(
        self,
        url: str,
        url_index: int,
        ssl: SSLContext | None,
        on_frame: Callable[["Socket", str, Fields], None],
        on_failure: Callable[["Socket", str], None],
    ) -> None:
        self.url_index = url_index
        self.started_at_s = get_monotonic_s()
        self._on_frame = on_frame
        self._on_failure = on_failure
        self._is_closed = False
        # The window of unanswered requests and the liveness timeouts bound it.
        self._outgoing: asyncio.Queue[bytes] = asyncio.Queue()
        self._task = asyncio.get_running_loop().create_task(self._run_connection(url, ssl))

    def send_frame(self, name: str, fields: Fields) -> None:
        self._outgoing.put_nowait(encode_value({name: fields}))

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
            self._on_failure(self, reason)

    async def _read_messages(self, connection: ClientConnection) -> None:
        """A malformed frame raises, which is reported as the socket's failure."""
        assembler = FrameAssembler()
        writer = asyncio.create_task(self._write_messages(connection))
        try:
            async for message in connection:
                if self._is_closed:
                    break
                self._on_frame(self, *assembler.decode_message(message))
        finally:
            writer.cancel()
            # A closing handshake would wait for a dead peer.
            connection.transport.abort()

    async def _write_messages(self, connection: ClientConnection) -> None:
        # The reader reports the close, after the frames that precede it.
        with suppress(ConnectionClosed):
            while True:
                await connection.send(await self._outgoing.get())
