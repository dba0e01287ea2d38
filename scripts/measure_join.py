#!/usr/bin/env python3
"""Adds an empty replica to the cluster of a running benchmark, times its catch-up, and removes it.

Usage: curlew-bench PROFILE --data-dir DIR --action "scripts/measure_join.py CURLEW_BINARY DIR"
It prints one JSON object, and needs Linux.
"""

import json
import re
import socket
import subprocess
import sys
import time
import urllib.request
from pathlib import Path

TIMEOUT_S = 120
POLL_INTERVAL_S = 0.05
LOG_MESSAGES = {"fetch_start_s": "fetching a checkpoint", "install_start_s": "installing a checkpoint"}


def list_node_arguments(data_directory: Path) -> list[list[str]]:
    """Returns the command line of each running node whose directory is in `data_directory`."""
    command_lines = []
    for path in Path("/proc").glob("[0-9]*/cmdline"):
        try:
            arguments = path.read_text(errors="replace").split("\0")
        except OSError:
            continue
        if arguments[1:2] == ["node"] and any(Path(value).parent == data_directory for value in arguments):
            command_lines.append(arguments)
    return command_lines


def get_option(arguments: list[str], name: str) -> str:
    return arguments[arguments.index(name) + 1]


def find_free_address() -> str:
    with socket.create_server(("127.0.0.1", 0)) as server:
        return f"127.0.0.1:{server.getsockname()[1]}"


def is_ready(address: str) -> bool:
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    try:
        opener.open(f"http://{address}/readyz", timeout=1).close()
    except OSError:
        return False
    return True


def main() -> None:
    binary, data_directory = sys.argv[1], Path(sys.argv[2])
    nodes = list_node_arguments(data_directory)
    secret = ["--secret-file", get_option(nodes[0], "--secret-file")]
    connection = ["--url", ",".join(f"http://{get_option(node, '--listen')}" for node in nodes), *secret]
    peer_address, client_address = find_free_address(), find_free_address()
    command = [binary, "node", "--name", "joiner", "--data-dir", str(data_directory / "joiner"), *secret]
    command += ["--peer-listen", peer_address, "--listen", client_address]
    command += ["--peers", f"{get_option(nodes[0], '--peers')},joiner={peer_address}"]
    log_path = data_directory / "joiner.log"
    result: dict[str, float | None] = {"ready_s": None}
    with log_path.open("w") as log, subprocess.Popen(command, stdout=log, stderr=log) as node:
        try:
            start_s = time.monotonic()
            add_member = [binary, "member", "add", "joiner", peer_address, "--replica", *connection]
            subprocess.run(add_member, check=True, stdout=log)
            while result["ready_s"] is None and time.monotonic() < start_s + TIMEOUT_S:
                time.sleep(POLL_INTERVAL_S)
                elapsed_s, log_text = round(time.monotonic() - start_s, 2), log_path.read_text()
                for name, message in LOG_MESSAGES.items():
                    if message in log_text:
                        result.setdefault(name, elapsed_s)
                if is_ready(client_address):
                    result["ready_s"] = elapsed_s
            peak = re.search(r"VmHWM:\s*(\d+)", Path(f"/proc/{node.pid}/status").read_text())
            result["max_rss_bytes"] = int(peak[1]) * 1024 if peak else None
            files = (data_directory / "joiner").glob("checkpoint-*")
            result["checkpoint_bytes"] = sum(path.stat().st_size for path in files)
            print(json.dumps(result), flush=True)
            subprocess.run([binary, "member", "remove", "joiner", *connection], check=True, stdout=log)
        finally:
            node.kill()


if __name__ == "__main__":
    main()
