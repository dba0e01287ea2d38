#!/usr/bin/env python3
"""Measures actions, endpoints, presence and rate limits on five local nodes, after `cargo build --release`.

Usage: scripts/measure_integrations.py COMMAND
  latency                              one call at a time, through each feature
  actions RATE [--stalling] [FLAG...]  RATE actions a second to an origin that takes 200 ms, beside
                                       `curlew-bench peak FLAG...`; --stalling adds a silent and an endless origin
  presence CLIENT_COUNT                kills one gateway, half of whose clients reconnect, and then the leader
"""

import asyncio
import base64
import hmac
import http.client
import json
import multiprocessing
import os
import re
import resource
import shutil
import socket
import statistics
import subprocess
import sys
import tempfile
import time
from multiprocessing.connection import Connection
from pathlib import Path

from local_cluster import BINARY, NODE_COUNT, ROOT, Cluster, find_free_addresses

KEY = b"measurement-key"
ORIGIN_DELAY_S = 0.2
SCHEDULE_INTERVAL_MS = 20
CLIENTS_PER_GATEWAY = 16_000
PEAK_CLIENT_COUNT = 200_000


def encode_base64url(data: bytes) -> str:
    return base64.urlsafe_b64encode(data).decode().rstrip("=")


class Admin:
    """An admin's HTTP connection to the first node."""

    def __init__(self, cluster: Cluster, index: int = 0) -> None:
        self.address = cluster.addresses[index]
        self.connection = http.client.HTTPConnection(self.address)
        self.token = mint_token(derive_token_key(cluster), "admin", "admin")

    def send_request(self, path: str, body: bytes | None = None, **headers: str) -> bytes:
        headers["authorization"] = f"Bearer {self.token}"
        self.connection.request("GET" if body is None else "POST", path, body, headers)
        response = self.connection.getresponse()
        data = response.read()
        assert response.status == 200, data
        return data

    def call_procedure(self, name: str, **arguments: object) -> None:
        self.send_request(f"/v1/call/{name}", json.dumps(arguments).encode())

    def sum_metric(self, pattern: str) -> float:
        self.connection.close()
        return sum(map(float, re.findall(rf"^{pattern} (\S+)$", self.send_request("/metrics").decode(), re.M)))


def derive_token_key(cluster: Cluster) -> bytes:
    """Repeats the HKDF of `curlew token`, which is too slow to run for each client."""
    key = hmac.digest(b"curlew cluster secret v1", (cluster.directory / "secret").read_bytes().strip(), "sha256")
    return hmac.digest(key, b"token\x01", "sha256")


def mint_token(key: bytes, subject: str, role: str) -> str:
    claims = {"sub": subject, "roles": [role], "exp": time.time() + 3600}
    text = ".".join(encode_base64url(json.dumps(part).encode()) for part in ({"alg": "HS256"}, claims))
    return f"{text}.{encode_base64url(hmac.digest(key, text.encode(), 'sha256'))}"


def deploy_application(cluster: Cluster, has_presence: bool) -> None:
    directory = shutil.copytree(ROOT / "examples/dispatch", cluster.directory / "app")
    (directory / "tsconfig.json").unlink()
    shutil.copy(ROOT / "scripts/timing_app/integrations.ts", directory)
    lines = [line for line in (directory / "app.ts").read_text().splitlines() if has_presence or "presence" not in line]
    (directory / "app.ts").write_text("\n".join([*lines, 'export * from "./integrations";']))
    cluster.run_command("deploy", directory)


def print_quantiles(description: str, values_ms: list[float]) -> None:
    quantiles = statistics.quantiles(values_ms, n=100)
    print(f"{description}: p50 {quantiles[49]:.2f} ms, p99 {quantiles[98]:.2f} ms")


class Origin:
    """Notes how long after its due time each request arrives."""

    def __init__(self, behavior: str) -> None:
        self.behavior = behavior
        self.delays_ms: list[float] = []

    async def start_server(self) -> str:
        self.server = await asyncio.start_server(self.serve_connection, "127.0.0.1", 0, backlog=4096)
        return f"http://127.0.0.1:{self.server.sockets[0].getsockname()[1]}/"

    async def serve_connection(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        try:
            while await reader.readuntil(b"\r\n\r\n"):
                due_ms = int(await reader.readexactly(13))
                self.delays_ms.append(time.time() * 1000 - due_ms)
                await asyncio.sleep(3600 if self.behavior == "silent" else ORIGIN_DELAY_S)
                while self.behavior == "endless":
                    writer.write(b"HTTP/1.1 200 OK\r\n\r\n" + bytes(1 << 16))
                    await writer.drain()
                    # `drain` yields only if the socket is full.
                    await asyncio.sleep(0)
                writer.write(b"HTTP/1.1 200 OK\r\ncontent-length: 2\r\n\r\n{}")
        except (OSError, asyncio.IncompleteReadError, asyncio.CancelledError):
            writer.close()


def start_origin_process(behavior: str) -> str:
    """Returns the URL of an origin whose work cannot delay this process's origin."""
    pipe, child_pipe = multiprocessing.Pipe()
    context = multiprocessing.get_context("spawn")
    context.Process(target=run_origin, args=(behavior, child_pipe), daemon=True).start()
    return str(pipe.recv())


def run_origin(behavior: str, pipe: Connection) -> None:
    loop, origin = asyncio.new_event_loop(), Origin(behavior)
    pipe.send(loop.run_until_complete(origin.start_server()))
    loop.run_forever()


async def measure_latency(cluster: Cluster) -> None:
    deploy_application(cluster, has_presence=False)
    admin = Admin(cluster)
    cases = [("/v1/call/writeReply", b"{}"), ("/v1/call/writeLimitedReply", b"{}")]
    cases += [("/v1/call/signToken", json.dumps({"algorithm": name}).encode()) for name in (None, "ES256", "RS256")]
    cases += [("/v1/http/hook", bytes(size_bytes)) for size_bytes in (2_000, 20_000, 200_000, 4_000_000)]
    for path, body in cases:
        durations_ms, headers = [], {"x-signature": hmac.digest(KEY, body, "sha256").hex()}
        for _ in range(200):
            start_s = time.perf_counter()
            admin.send_request(path, body, **headers)
            durations_ms.append((time.perf_counter() - start_s) * 1000)
        print_quantiles(f"{path} {body.decode() if len(body) < 100 else len(body)}", durations_ms)
    origin = Origin("answering")
    admin.call_procedure("startCalls", key="a", urls=[await origin.start_server()], count=1, everyMs=20)
    await asyncio.sleep(5)
    print_quantiles("from an action's due time to its origin", origin.delays_ms)


def start_gateways(cluster: Cluster, client_count: int) -> list[str]:
    """Returns the addresses of enough new gateways for `client_count` clients."""
    addresses = find_free_addresses(1 + max(1, client_count // CLIENTS_PER_GATEWAY))
    for index, address in enumerate(addresses):
        flags = [f"--listen={address}", f"--nodes={','.join(cluster.addresses[NODE_COUNT:])}", "--gateway-threads=1"]
        flags += [f"--secret-file={cluster.directory / 'secret'}"]
        cluster.processes[NODE_COUNT + index] = subprocess.Popen([BINARY, "gateway", *flags], stderr=subprocess.DEVNULL)
    time.sleep(2)
    return addresses


async def measure_actions(cluster: Cluster, rate: int, flags: list[str]) -> None:
    urls = ",".join(f"http://{address}" for address in start_gateways(cluster, PEAK_CLIENT_COUNT))
    arguments = [f"--url={urls}", f"--secret-file={cluster.directory / 'secret'}", "--json"]
    arguments += [flag for flag in flags if flag != "--stalling"]
    bench = await asyncio.create_subprocess_exec(
        BINARY.with_name("curlew-bench"), "peak", *arguments, stdout=subprocess.PIPE, stderr=subprocess.PIPE
    )
    assert bench.stderr is not None
    await bench.stderr.readuntil(b"the measured time is from Unix time ")
    start_s, end_s = map(float, (await bench.stderr.readline()).split(b" to "))
    deploy_application(cluster, has_presence=False)
    admin, origin = Admin(cluster), Origin("answering")
    count = rate * SCHEDULE_INTERVAL_MS // 1000
    admin.call_procedure(
        "startCalls", key="a", urls=[await origin.start_server()], count=count, everyMs=SCHEDULE_INTERVAL_MS
    )
    if "--stalling" in flags:
        other_urls = [await asyncio.to_thread(start_origin_process, name) for name in ("silent", "endless")]
        admin.call_procedure("startCalls", key="b", urls=other_urls, count=4, everyMs=SCHEDULE_INTERVAL_MS)
    await asyncio.sleep(start_s - time.time())
    leader = Admin(cluster, find_leader(admin))
    origin.delays_ms, start_cpu_s = [], await asyncio.to_thread(leader.sum_metric, "process_cpu_seconds_total")
    await asyncio.sleep(end_s - time.time())
    delays_ms, cpu_s = origin.delays_ms[:], await asyncio.to_thread(leader.sum_metric, "process_cpu_seconds_total")
    print(f"the leader uses {(cpu_s - start_cpu_s) / (end_s - start_s):.2f} cores", end=" ")
    print(f"and {leader.sum_metric('process_resident_memory_bytes') / 1e6:.0f} MB")
    if delays_ms:
        print_quantiles(
            f"{len(delays_ms) / (end_s - start_s):.0f} requests a second, after their due times by", delays_ms
        )
    print((await bench.communicate())[0].decode())
    # Otherwise connections keep arriving while the event loop closes.
    cluster.stop_all_nodes(is_wiped=False)
    await asyncio.sleep(1)


def find_leader(admin: Admin) -> int:
    admin.connection.close()
    return int(json.loads(admin.send_request("/v1/status"))["leader"][1:])


def hold_streams(key: bytes, address: str, numbers: range, pipe: Connection) -> None:
    """Opens an event stream for each driver, says so, and keeps them until `pipe` closes."""
    host, port = address.split(":")
    # One source address has too few ports for all the processes.
    streams, source_host = [], f"127.77.{os.getpid() >> 8 & 255}.{os.getpid() & 255}"
    for number in numbers:
        stream = socket.create_connection((host, int(port)), source_address=(source_host, 0))
        token = mint_token(key, f"d{number}", "driver")
        stream.sendall(
            f"GET /v1/events?room=driver:d{number}&access_token={token} HTTP/1.1\r\nhost: a\r\n\r\n".encode()
        )
        streams.append(stream)
    assert all(b"joined" in stream.recv(4096) for stream in streams)
    pipe.send(None)
    pipe.recv()


def connect_drivers(cluster: Cluster, addresses: list[str], numbers: range) -> None:
    pipes = []
    for index, address in enumerate(addresses):
        pipe, child_pipe = multiprocessing.Pipe()
        arguments = (derive_token_key(cluster), address, numbers[index :: len(addresses)], child_pipe)
        multiprocessing.Process(target=hold_streams, args=arguments, daemon=True).start()
        child_pipe.close()
        pipes.append(pipe)
    for pipe in pipes:
        pipe.recv()


def wait_for_online_count(admin: Admin, description: str, expected_count: int, start_s: float) -> None:
    while (count := admin.sum_metric("curlew_online_subjects")) != expected_count:
        assert time.time() < start_s + 90, f"{count} subjects are online, expected {expected_count}"
        time.sleep(0.1)
    print(f"{description}: {expected_count} are online after {time.time() - start_s:.1f} s", flush=True)


def measure_presence(cluster: Cluster, client_count: int) -> None:
    deploy_application(cluster, has_presence=True)
    addresses = start_gateways(cluster, client_count)
    leader_index = find_leader(Admin(cluster))
    admin, start_s = Admin(cluster, (leader_index + 1) % NODE_COUNT), time.time()
    connect_drivers(cluster, addresses, range(client_count))
    wait_for_online_count(admin, "connecting", client_count, start_s)

    lost_numbers, start_s = range(client_count)[:: len(addresses)], time.time()
    cluster.stop_node(NODE_COUNT, is_wiped=False)
    connect_drivers(cluster, addresses[1:], lost_numbers[::2])
    wait_for_online_count(admin, "killing a gateway", client_count - len(lost_numbers[1::2]), start_s)
    leader_index = find_leader(admin)
    cluster.stop_node(leader_index, is_wiped=False)
    cluster.restart_node(leader_index)
    time.sleep(40)
    flags = [f"--url=http://{admin.address}", f"--secret-file={cluster.directory / 'secret'}"]
    records = [json.loads(line) for line in subprocess.check_output([BINARY, "log", *flags]).splitlines()]
    for name, numbers in (("onOnline", range(client_count)), ("onOffline", lost_numbers[1::2])):
        keys = [
            row["key"]
            for record in records
            if record["procedure"] == f"driverPresence.{name}"
            for row in record["mutations"]
        ]
        assert sorted(keys) == sorted(f"d{number}" for number in numbers), f"{name} ran {len(keys)} times"
        print(f"after killing the leader too, {name} has committed once for exactly the {len(keys)} expected drivers")


def main() -> None:
    command, *arguments = sys.argv[1:] or [""]
    if command not in ("latency", "actions", "presence"):
        sys.exit(__doc__)
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    with tempfile.TemporaryDirectory() as directory:
        variables, env_file = f"KEY={KEY.decode()}\n", Path(directory) / "env"
        for name, flags in (("RS256", ["RSA"]), ("ES256", ["EC", "-pkeyopt", "ec_paramgen_curve:P-256"])):
            key = subprocess.check_output(["openssl", "genpkey", "-quiet", "-algorithm", *flags], text=True)
            variables += f"{name}='{key}'\n"
        env_file.write_text(variables)
        cluster = Cluster(Path(directory), [f"--env-file={env_file}", "--allow-egress=127.0.0.1"])
        try:
            for index in range(NODE_COUNT):
                cluster.start_node(index)
            cluster.run_command("init")
            if command == "latency":
                asyncio.run(measure_latency(cluster))
            elif command == "actions":
                asyncio.run(measure_actions(cluster, int(arguments[0]), arguments[1:]))
            else:
                measure_presence(cluster, int(arguments[0]))
        finally:
            cluster.stop_all_nodes(is_wiped=False)


if __name__ == "__main__":
    main()
