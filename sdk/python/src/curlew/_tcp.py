"""Opens a TCP connection to a host name, some of whose addresses may be silent."""

import asyncio
import socket
from typing import Any

# How long an address is tried alone, as in RFC 8305.
ATTEMPT_DELAY_S = 0.25


async def connect_to_host(host: str, port: int, attempt_index: int) -> socket.socket:
    """Starts at another address for each `attempt_index`, because a frozen node still accepts connections."""
    addresses = await _resolve_host(host, port)
    first_index = attempt_index % len(addresses)
    untried_addresses = addresses[first_index:] + addresses[:first_index]
    attempts: set[asyncio.Task[socket.socket]] = set()
    try:
        while True:
            if untried_addresses:
                attempts.add(asyncio.create_task(_connect_to_address(*untried_addresses.pop(0))))
            finished, _ = await asyncio.wait(attempts, timeout=ATTEMPT_DELAY_S, return_when=asyncio.FIRST_COMPLETED)
            for attempt in finished:
                attempts.remove(attempt)
                if attempt.exception() is None or not (attempts or untried_addresses):
                    return attempt.result()
    finally:
        for attempt in attempts:
            if not attempt.cancel() and attempt.exception() is None:
                attempt.result().close()


async def _resolve_host(host: str, port: int) -> list[tuple[int, Any]]:
    """A numeric address needs no thread of the loop's executor, which the application may have filled."""
    try:
        records = socket.getaddrinfo(host, port, type=socket.SOCK_STREAM, flags=socket.AI_NUMERICHOST)
    except socket.gaierror:
        records = await asyncio.get_running_loop().getaddrinfo(host, port, type=socket.SOCK_STREAM)
    return [(family, address) for family, _, _, _, address in records]


async def _connect_to_address(family: int, address: Any) -> socket.socket:
    tcp_socket = socket.socket(family, socket.SOCK_STREAM, socket.IPPROTO_TCP)
    try:
        tcp_socket.setblocking(False)
        await asyncio.get_running_loop().sock_connect(tcp_socket, address)
    except BaseException:
        tcp_socket.close()
        raise
    return tcp_socket
