"""What the client takes from its process: TLS settings, the resolver, randomness after a fork, and the task factory."""

import asyncio
import socket
import ssl
import subprocess
import types
from collections.abc import Generator
from concurrent.futures import ProcessPoolExecutor
from multiprocessing import get_context
from pathlib import Path
from typing import Any

import pytest
from scripted_node import ScriptedNode, connect_client
from websockets.asyncio.server import ServerConnection, serve

from curlew import Client, Connected, ConnectionState, Reconnecting


def test_tls_trusts_a_private_certificate_only_through_the_ssl_option(tmp_path: Path) -> None:
    command = "openssl req -x509 -newkey ed25519 -nodes -keyout key -out certificate -subj /CN=node"
    subprocess.run([*command.split(), "-addext", "subjectAltName=IP:127.0.0.1"], cwd=tmp_path, check=True)
    server_ssl = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH)
    server_ssl.load_cert_chain(tmp_path / "certificate", tmp_path / "key")

    async def run_test() -> None:
        client_ssl = ssl.create_default_context(cafile=tmp_path / "certificate")
        async with connect_client(server_ssl, ssl=client_ssl) as (client, node):
            subscription, _ = await asyncio.gather(client.join("a"), node.accept_join())
            assert subscription.seq == 1
        async with serve(lambda connection: connection.wait_closed(), "127.0.0.1", 0, ssl=server_ssl) as server:
            states: asyncio.Queue[ConnectionState] = asyncio.Queue()
            async with Client([f"https://127.0.0.1:{next(iter(server.sockets)).getsockname()[1]}"]) as client:
                client.on_state_change(states.put_nowait)
                state = await states.get()
                assert isinstance(state, Reconnecting)
                assert "CERTIFICATE_VERIFY_FAILED" in state.reason

    asyncio.run(run_test())


def read_session_id() -> object:
    async def receive_session_id() -> object:
        async with connect_client() as (client, node):
            client.mutate("save").cancel()
            return (await node.receive_frame("mutate"))["session"]

    return asyncio.run(receive_session_id())


def test_forked_processes_have_their_own_sessions() -> None:
    session_ids = {read_session_id()}
    for _ in range(2):
        with ProcessPoolExecutor(1, get_context("fork")) as executor:
            session_ids.add(executor.submit(read_session_id).result())
    assert len(session_ids) == 3


def start_task_eagerly(loop: asyncio.AbstractEventLoop, coroutine: Any, **options: Any) -> asyncio.Future[Any]:
    """Runs the first step of `coroutine` at once, as `asyncio.eager_task_factory` does from Python 3.12 on."""

    @types.coroutine
    def continue_coroutine(awaited: object) -> Generator[object, None, None]:
        yield awaited
        yield from coroutine.__await__()

    async def run_remaining_steps(awaited: object) -> None:
        await continue_coroutine(awaited)

    try:
        return asyncio.Task(run_remaining_steps(coroutine.send(None)), loop=loop, **options)
    except Exception as error:
        if not isinstance(error, StopIteration):
            loop.call_exception_handler({"message": "an eager task failed", "exception": error})
        return asyncio.Task(asyncio.sleep(0), loop=loop)


def test_an_eager_task_reports_a_connection_that_fails_at_once(monkeypatch: pytest.MonkeyPatch) -> None:
    def refuse_connection(*_arguments: object, **_options: object) -> None:
        raise OSError("no route")

    async def run_test() -> None:
        loop = asyncio.get_running_loop()
        monkeypatch.setattr(socket, "getaddrinfo", refuse_connection)
        loop.set_task_factory(getattr(asyncio, "eager_task_factory", start_task_eagerly))
        errors: list[object] = []
        loop.set_exception_handler(lambda _loop, context: errors.append(context))
        states: asyncio.Queue[ConnectionState] = asyncio.Queue()
        async with asyncio.timeout(60), Client(["http://127.0.0.1:1"]) as client:
            client.on_state_change(states.put_nowait)
            for _ in range(3):
                state = await states.get()
                assert isinstance(state, Reconnecting)
                assert "no route" in state.reason
        loop.set_task_factory(None)
        assert errors == []

    asyncio.run(run_test())


@pytest.mark.parametrize("is_accepting", [False, True])
def test_a_silent_first_address_is_left_for_the_next(monkeypatch: pytest.MonkeyPatch, is_accepting: bool) -> None:
    async def welcome_client(connection: ServerConnection) -> None:
        await ScriptedNode(connection).send_frame("welcome", name="n2", epoch="e", timeMs=0, heartbeatMs=60_000)
        await connection.wait_closed()

    async def run_test(frozen_address: tuple[str, int]) -> None:
        loop = asyncio.get_running_loop()
        connect_socket = loop.sock_connect

        async def drop_packets(tcp_socket: socket.socket, address: tuple[str, int]) -> None:
            is_dropped = address == frozen_address and not is_accepting
            await (loop.create_future() if is_dropped else connect_socket(tcp_socket, address))

        async with asyncio.timeout(30), serve(welcome_client, "127.0.0.1", 0) as server:

            async def resolve_host(*_arguments: object, **_options: object) -> list[object]:
                addresses = [frozen_address, next(iter(server.sockets)).getsockname()]
                return [(socket.AF_INET, socket.SOCK_STREAM, socket.IPPROTO_TCP, "", address) for address in addresses]

            monkeypatch.setattr(loop, "getaddrinfo", resolve_host)
            monkeypatch.setattr(loop, "sock_connect", drop_packets)
            states: asyncio.Queue[ConnectionState] = asyncio.Queue()
            async with Client(["http://localhost:1"]) as client:
                client.on_state_change(states.put_nowait)
                while not isinstance(await states.get(), Connected):
                    pass

    with socket.create_server(("127.0.0.1", 0)) as frozen_listener:
        asyncio.run(run_test(frozen_listener.getsockname()))
