#!/usr/bin/env python3
"""Measures the latency of admitted calls under open-loop overload. Refused calls are not sent again.

Usage: scripts/measure_overload.py CURLEW_BINARY mutate|query STEP_COUNT CALLS_PER_S [DURATION_S]

It starts five nodes and connects 100 subjects. Each call spins for STEP_COUNT steps, which sets the
capacity. Mutations go to all nodes and queries to the first, which has two query workers.
"""

import json
import os
import selectors
import socket
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

# A call's scheduled time, its latency and its error code.
Answer = tuple[float, float, str | None]

APP_DIRECTORY = Path(__file__).parent.parent / "crates/curlew/tests/faults/app"
CONNECTION_COUNT = 100
SETTLING_TIME_S = 4
HANDSHAKE = (
    b"GET /v1/ws HTTP/1.1\r\nHost: test\r\nConnection: Upgrade\r\nUpgrade: websocket\r\n"
    b"Sec-WebSocket-Version: 13\r\nSec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\n\r\n"
)


class Connection:
    """A JSON WebSocket whose frames are all under 64 KiB."""

    def __init__(self, port: int, token: str) -> None:
        self.socket = socket.create_connection(("127.0.0.1", port))
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.socket.sendall(HANDSHAKE)
        self.socket.recv(4096)
        self.buffer = b""
        self.send_frame({"hello": {"version": 2, "token": token}})
        self.welcome = next(self.read_frames())["welcome"]

    def send_frame(self, frame: dict[str, Any]) -> None:
        text = json.dumps(frame).encode().ljust(126)
        self.socket.sendall(b"\x81\xfe" + len(text).to_bytes(2, "big") + bytes(4) + text)

    def read_frames(self) -> Iterator[dict[str, Any]]:
        self.buffer += self.socket.recv(1 << 16)
        while len(self.buffer) >= 4:
            is_long = self.buffer[1] == 126
            start = 4 if is_long else 2
            end = start + (int.from_bytes(self.buffer[2:4], "big") if is_long else self.buffer[1])
            if len(self.buffer) < end:
                return
            text, self.buffer = self.buffer[start:end], self.buffer[end:]
            yield json.loads(text)


def find_free_port() -> int:
    with socket.create_server(("127.0.0.1", 0)) as server:
        return int(server.getsockname()[1])


def run_load(
    connections: list[Connection], kind: str, step_count: int, calls_per_s: int, duration_s: int
) -> list[Answer]:
    """Returns each answered call's scheduled time, latency and error code."""
    selector = selectors.DefaultSelector()
    for connection in connections:
        selector.register(connection.socket, selectors.EVENT_READ, connection)
    name = {"mutate": "spinInMutation", "query": "spinInQuery"}[kind]
    answers: list[Answer] = []
    call_count, sent_count, start_s = calls_per_s * duration_s, 0, time.monotonic()
    while len(answers) < call_count and time.monotonic() < start_s + duration_s + 12:
        while sent_count < min(call_count, (time.monotonic() - start_s) * calls_per_s):
            sent_count += 1
            connection = connections[sent_count % len(connections)]
            call = {"id": sent_count, "name": name, "args": {"stepCount": step_count}}
            if kind == "mutate":
                call |= {"session": f"{sent_count:032x}", "previous": 0, "lowest": sent_count}
                call |= {"epoch": connection.welcome["epoch"], "firstSentMs": connection.welcome["timeMs"]}
            connection.send_frame({kind: call})
        for key, _ in selector.select(0.001):
            for reply in filter(None, (frame.get("reply") for frame in key.data.read_frames())):
                scheduled_s = (reply["id"] - 1) / calls_per_s
                error_code = (reply.get("error") or {}).get("code")
                answers.append((scheduled_s, time.monotonic() - start_s - scheduled_s, error_code))
    return answers


def print_summary(answers: list[Answer], duration_s: int) -> None:
    def format_latency(rows: list[Answer], share: float) -> str:
        latencies = sorted(row[1] for row in rows)
        return f"{latencies[int(share * (len(latencies) - 1))] * 1000:.0f}" if rows else "-"

    settled = [row for row in answers if row[0] >= SETTLING_TIME_S]
    admitted, refused = ([row for row in settled if row[2] == code] for code in (None, "overloaded"))
    completed_count = sum(not row[2] and SETTLING_TIME_S <= row[0] + row[1] < duration_s for row in answers)
    print(
        f"completed/s {completed_count // (duration_s - SETTLING_TIME_S)}",
        f"admitted p50 {format_latency(admitted, 0.5)} p99 {format_latency(admitted, 0.99)} ms",
        f"refused {len(refused)} p99 {format_latency(refused, 0.99)} ms",
        f"unknown {len(settled) - len(admitted) - len(refused)}",
        f"max with the onset {format_latency([row for row in answers if not row[2]], 1)} ms",
        sep=", ",
    )


def main(binary: str, kind: str, step_count: str, calls_per_s: str, duration_s: str = "10") -> None:
    with tempfile.TemporaryDirectory() as directory:
        secret_file = Path(directory, "secret")
        secret_file.write_bytes(subprocess.check_output([binary, "secret"]))
        ports, peer_ports = ([find_free_port() for _ in range(5)] for _ in range(2))
        peers = ",".join(f"n{index}=127.0.0.1:{port}" for index, port in enumerate(peer_ports))
        environment = os.environ | {"CURLEW_URL": f"http://127.0.0.1:{ports[0]}"}

        def run_command(*arguments: str) -> str:
            command = [binary, *arguments, f"--secret-file={secret_file}"]
            return subprocess.check_output(command, env=environment, text=True, stderr=subprocess.DEVNULL)

        def start_node(index: int) -> subprocess.Popen[bytes]:
            command = [binary, "node", f"--name=n{index}", f"--data-dir={directory}/{index}"]
            command += [f"--listen=127.0.0.1:{ports[index]}", f"--peer-listen=127.0.0.1:{peer_ports[index]}"]
            command += [f"--peers={peers}", f"--secret-file={secret_file}", "--query-threads=2"]
            return subprocess.Popen(command, stderr=subprocess.DEVNULL)

        nodes = [start_node(index) for index in range(5)]
        try:
            run_command("init")
            run_command("deploy", str(APP_DIRECTORY))
            tokens = [run_command("token", f"--subject=s{index}").strip() for index in range(CONNECTION_COUNT)]
            node_count = 5 if kind == "mutate" else 1
            connections = [Connection(ports[index % node_count], token) for index, token in enumerate(tokens)]
            answers = run_load(connections, kind, int(step_count), int(calls_per_s), int(duration_s))
            print_summary(answers, int(duration_s))
        finally:
            for node in nodes:
                node.kill()
                node.wait()


if __name__ == "__main__":
    main(*sys.argv[1:])
