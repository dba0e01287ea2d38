"""TCP proxies for the peer links, in a process of their own so that client load does not delay them.

The only argument is the host of all ports.
The first line of standard input lists the links as `[source, target, listen_port, target_port]`. Each later line is
`{"blocked": [[sender, receiver]], "reset": bool}`, or `{"delay_s": float}` for a delay before each forwarded chunk.
Every line is acknowledged on standard output once it is in effect.
A blocked direction holds its bytes, as TCP does during a partition, and `reset` discards them with their connection.
"""

import asyncio
import json
import sys
from dataclasses import dataclass, field
from functools import partial

CHUNK_BYTES = 256 * 1024
Direction = tuple[str, str]


@dataclass
class Proxy:
    """The state of all links."""

    host: str
    delay_s: float = 0
    open_directions: dict[Direction, asyncio.Event] = field(default_factory=dict)
    writers: dict[asyncio.StreamWriter, Direction] = field(default_factory=dict)

    async def forward_bytes(
        self, direction: Direction, reader: asyncio.StreamReader, writer: asyncio.StreamWriter
    ) -> None:
        """Copies one direction of a connection, holding data and the close while it is blocked."""
        is_open = self.open_directions[direction]
        self.writers[writer] = direction
        try:
            while chunk := await reader.read(CHUNK_BYTES):
                if self.delay_s:
                    await asyncio.sleep(self.delay_s)
                await is_open.wait()
                writer.write(chunk)
                await writer.drain()
        except OSError:
            pass  # A killed node resets its connections, which is forwarded as a close.
        await is_open.wait()
        del self.writers[writer]
        writer.close()

    async def serve_connection(
        self, direction: Direction, target_port: int, reader: asyncio.StreamReader, writer: asyncio.StreamWriter
    ) -> None:
        """Connects to `target_port` and forwards both directions."""
        await self.open_directions[direction].wait()
        try:
            target_reader, target_writer = await asyncio.open_connection(self.host, target_port)
        except OSError:
            writer.close()
            return
        await asyncio.gather(
            self.forward_bytes(direction, reader, target_writer),
            self.forward_bytes((direction[1], direction[0]), target_reader, writer),
        )

    def set_blocked(self, blocked: set[Direction], reset: bool) -> None:
        """Replaces the blocked directions. With `reset`, first aborts the connections that were blocked."""
        for writer, direction in list(self.writers.items()):
            if reset and not self.open_directions[direction].is_set():
                writer.transport.abort()
        for direction, is_open in self.open_directions.items():
            if direction in blocked:
                is_open.clear()
            else:
                is_open.set()


async def run_proxy(host: str) -> None:
    """Serves the links until standard input closes."""
    proxy = Proxy(host)
    for source, target, listen_port, target_port in json.loads(sys.stdin.readline()):
        proxy.open_directions[source, target] = asyncio.Event()
        proxy.open_directions[target, source] = asyncio.Event()
        serve = partial(proxy.serve_connection, (source, target), target_port)
        await asyncio.start_server(serve, host, listen_port)
    proxy.set_blocked(set(), reset=False)
    print("ready", flush=True)
    while line := await asyncio.to_thread(sys.stdin.readline):
        command = json.loads(line)
        if "delay_s" in command:
            proxy.delay_s = command["delay_s"]
        else:
            proxy.set_blocked({(sender, receiver) for sender, receiver in command["blocked"]}, command["reset"])
        print("applied", flush=True)


if __name__ == "__main__":
    asyncio.run(run_proxy(sys.argv[1]))
