"""Chromium's `EventSource` through real HAProxy and nginx, with the configurations in examples/deployment."""

import json
import os
import re
import signal
import ssl
import subprocess
import threading
import time
import uuid
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from typing import Any

import pytest
import requests
from websockets.sync.client import connect

from cluster import DIRECTORY, Cluster, create_session, run_cluster, wait_until

NODE_COUNT = 5
PROXY_PORT = 17_399
PAGE_PORT = 17_398
OPEN, CLOSED = 1, 2
# Two heartbeat intervals, the longest `retry`, and a margin.
MAX_SILENCE_S = 30


@contextmanager
def run_process_group(command: list[str]) -> Iterator[None]:
    process = subprocess.Popen(command, start_new_session=True)
    try:
        yield
    finally:
        os.killpg(process.pid, signal.SIGKILL)
        process.wait()


def write_configuration(cluster: Cluster, file_name: str) -> str:
    """Copies an example with the cluster's addresses and directory, and returns the copy's path."""
    text = (DIRECTORY.parent / "examples/deployment" / file_name).read_text()
    text = text.replace("10.0.0.100:7400", f"{cluster.host}:{PROXY_PORT}")
    text = re.sub(r"10\.0\.0\.(\d):7400", lambda match: cluster.addresses[int(match[1]) - 1], text)
    text = re.sub("/etc/curlew|/var/log/nginx", str(cluster.directory), text)
    modules = ["client_body", "proxy", "fastcgi", "uwsgi", "scgi"]
    text = text.replace("\nhttp {", "\nhttp {" + "".join(f"{module}_temp_path {module};" for module in modules))
    path = cluster.directory / file_name
    path.write_text(text.replace("worker_processes auto", "worker_processes 2"))
    return str(path)


def create_proxy_command(cluster: Cluster, program: str) -> list[str]:
    if program == "haproxy":
        return ["haproxy", "-db", "-f", write_configuration(cluster, "haproxy.cfg")]
    flags = ["-p", str(cluster.directory), "-e", "stderr", "-g", "daemon off; pid nginx.pid;"]
    return ["nginx", *flags, "-c", write_configuration(cluster, "nginx.conf")]


class Deployment:
    """A cluster behind a proxy, and what the browser's listeners have reported."""

    def __init__(self, cluster: Cluster) -> None:
        self.cluster = cluster
        self.url = f"https://{cluster.host}:{PROXY_PORT}"
        self.listeners: list[dict[str, Any]] = []
        self.posted_texts: list[str] = []

    def try_request(self, method: str, path: str, **options: Any) -> bool:
        with suppress(requests.RequestException):
            return create_session(self.cluster.ca_file).request(method, self.url + path, timeout=3, **options).ok
        return False

    def post_text(self, text: str) -> None:
        options = {"json": {"text": text}, "headers": {"Idempotency-Key": str(uuid.uuid4())}}
        wait_until(lambda: self.try_request("POST", "/v1/call/postText", **options), f"{text!r} commits")
        self.posted_texts.append(text)

    def has_delivered_all_texts(self) -> bool:
        listeners, expected = self.listeners, {"readyState": OPEN, "texts": self.posted_texts}
        assert all(listener["readyState"] != CLOSED for listener in listeners), "an EventSource has given up"
        return bool(listeners) and all(listener == expected for listener in listeners)


@contextmanager
def run_browser(deployment: Deployment) -> Iterator[None]:
    class PageHandler(BaseHTTPRequestHandler):
        def do_GET(self) -> None:
            self.send_response_only(200)
            self.send_header("Content-Type", "text/html")
            self.end_headers()
            self.wfile.write((DIRECTORY / "listeners.html").read_bytes())

        def do_POST(self) -> None:
            deployment.listeners = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
            self.send_response_only(204)
            self.end_headers()

    cluster = deployment.cluster
    command = [os.environ.get("CHROMIUM_BIN", "chromium"), "--headless", "--disable-gpu", "--no-first-run"]
    command += ["--disable-background-networking", "--disable-component-update", "--disable-sync", "--no-proxy-server"]
    command += [f"--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE {cluster.host}", "--ignore-certificate-errors"]
    command += [f"--user-data-dir={cluster.directory}/browser", *["--no-sandbox"] * (os.geteuid() == 0)]
    token = cluster.create_headers("guest")["Authorization"].removeprefix("Bearer ")
    command += [f"http://{cluster.host}:{PAGE_PORT}/#{deployment.url}/v1/events?room=feed&access_token={token}"]
    with ThreadingHTTPServer((cluster.host, PAGE_PORT), PageHandler) as server, run_process_group(command):
        threading.Thread(target=server.serve_forever).start()
        try:
            yield
        finally:
            server.shutdown()
    assert not any(token in path.read_text() for path in cluster.directory.glob("*.log"))


@pytest.fixture(params=["haproxy", "nginx"])
def deployment(request: pytest.FixtureRequest, tmp_path: Path) -> Iterator[Deployment]:
    cluster = Cluster(tmp_path, NODE_COUNT, uses_tls=True)
    cluster.node_flags.append(f"--allow-origin=http://{cluster.host}:{PAGE_PORT}")
    with run_cluster(cluster, "feed_app"), run_process_group(create_proxy_command(cluster, request.param)):
        deployment = Deployment(cluster)
        wait_until(lambda: deployment.try_request("GET", "/readyz"), "the proxy answers")
        with run_browser(deployment):
            wait_until(deployment.has_delivered_all_texts, "every listener has joined")
            yield deployment


def test_listeners_leave_frozen_nodes(deployment: Deployment) -> None:
    # The proxy has spread five listeners over five nodes.
    for index in (1, 3):
        deployment.cluster.processes[index].send_signal(signal.SIGSTOP)
    frozen_at = time.monotonic()
    deployment.post_text("after the freeze")
    wait_until(deployment.has_delivered_all_texts, "every listener has the event")
    assert time.monotonic() - frozen_at < MAX_SILENCE_S


def test_listeners_miss_nothing_in_rolling_restarts_and_an_outage(deployment: Deployment) -> None:
    cluster, indexes = deployment.cluster, list(range(NODE_COUNT))
    for index in 2 * indexes:
        cluster.stop_node(index, signal.SIGTERM)
        for number in range(NODE_COUNT):
            deployment.post_text(f"text {number} without n{index}")
        cluster.start_node(index)
        wait_until(lambda: all(map(cluster.is_ready, indexes)), "all nodes are ready")
    wait_until(deployment.has_delivered_all_texts, "every listener has every event")

    for index in indexes:
        cluster.stop_node(index, signal.SIGKILL)
    # Longer than any `retry`, so that every listener tries to reconnect meanwhile.
    time.sleep(4)
    for index in indexes:
        cluster.start_node(index)
    deployment.post_text("after the outage")
    wait_until(deployment.has_delivered_all_texts, "every listener has every event")


def test_a_websocket_passes_the_proxy(deployment: Deployment) -> None:
    context = ssl.create_default_context(cafile=deployment.cluster.ca_file)
    with connect(deployment.url.replace("https", "wss") + "/v1/ws", ssl=context, proxy=None) as websocket:
        websocket.send(json.dumps({"hello": {"version": 2}}))
        assert "welcome" in json.loads(websocket.recv(MAX_SILENCE_S))
