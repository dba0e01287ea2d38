#!/usr/bin/env python3
"""Runs the cases of docs/reference/performance.md, and prints one line of figures for each.

It needs `cargo build --release --bin curlew --bin curlew-bench --example timing_driver`. To compare two releases, copy
this file into the other checkout's scripts directory, and run both copies alternately.
"""

import argparse
import json
import os
import re
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial
from pathlib import Path

from local_cluster import BINARY, NODE_COUNT, ROOT, Cluster
from time_features import APP_DIRECTORY, CASES, RUST_DRIVER, SEED_PART_COUNT, measure_call_ms, mint_token

BULK_ROW_COUNT = 2_000_000
IDLE_DURATION_S = 4
LONE_CALL_DURATION_MS = 1000
RATE_FIELDS = "uniform_writes_per_s zipf_writes_per_s"
LATENCY_FIELDS = "write_p50_ms write_p99_ms delivery_p99_ms read_p99_ms"
FAILURE_FIELDS = "failed_write_count failed_read_count"
CAPACITY_FIELDS = (
    f"capacity_passed late_share late_seconds remaining_late_share writes_per_s delivery_p99_ms {FAILURE_FIELDS}"
)
LINK_LOAD = "national --link-load --duration-s 12"
MAX_WRITES = "max-writes --rows 1000000 --connections 15000 --duration-s 10"
SMALL_SIZES = "--rows 200000 --tasks 50000 --connections 10000"


@dataclass(frozen=True)
class Profile:
    """One run of curlew-bench. A field `a.b` is the `b` of each item of the summary's list `a`."""

    arguments: str
    fields: str
    # The cores that each node has, if not all.
    node_core_count: int | None = None


PROFILES = {
    "transfer": Profile("transfer --duration-s 6", RATE_FIELDS),
    "forum": Profile("forum --duration-s 4", RATE_FIELDS),
    "forum-no-compile": Profile("forum --duration-s 4 --node-argument=--no-compile", RATE_FIELDS),
    "peak": Profile(
        "peak --rows 2000000 --duration-s 6 --restart",
        f"late_share node_cores server_cores {LATENCY_FIELDS} max_rss_bytes restart_ms",
    ),
    "capacity-7": Profile("capacity --multiple 7 --rows 2000000 --duration-s 14", CAPACITY_FIELDS),
    "capacity-8": Profile("capacity --multiple 8 --rows 2000000 --duration-s 14", CAPACITY_FIELDS),
    "capacity-10": Profile("capacity --multiple 10 --rows 2000000 --duration-s 14", CAPACITY_FIELDS),
    "national": Profile("national --scale 0.3 --rows 3000000 --duration-s 14", CAPACITY_FIELDS),
    "link-load-1": Profile(f"{LINK_LOAD} --scale 0.5 --multiple 2 --rows 3000000 --tasks 600000", CAPACITY_FIELDS),
    "link-load-2": Profile(f"{LINK_LOAD} --multiple 2 --rows 20000000", CAPACITY_FIELDS),
    "max-writes": Profile(MAX_WRITES, "writes_per_s write_p99_ms server_cores"),
    "valkey": Profile(f"{MAX_WRITES} --peer valkey --peer-only", "peer_writes_per_s peer_write_p99_ms"),
    "live-queries": Profile(
        "live-queries --rows 2000000 --duration-s 12",
        "node_cores watch_p50_ms watch_late_share watch_remaining_late_share watch_recovery_ms write_p50_ms",
    ),
    "timer-burst": Profile(
        "timer-burst --rows 1000000 --duration-s 12", "burst_lateness_max_ms burst_write_p99_ms failed_write_count"
    ),
    "hot-room": Profile(
        "hot-room --rows 700000 --duration-s 6", "hot_delivery_p99_ms write_p99_ms ordinary_delivery_p99_ms"
    ),
    "failover": Profile(
        f"failover {SMALL_SIZES} --kills 3 --duration-s 12",
        f"crash_write_stalls_ms late_share mass_resume_ms write_p50_ms {FAILURE_FIELDS}",
    ),
    "fan-out": Profile("fan-out --duration-s 5", "server_cores delivery_p99_ms rss_bytes_per_connection"),
    "interference": Profile(
        f"interference {SMALL_SIZES} --duration-s 15", "interference_steps.late_share interference_steps.write_p99_ms"
    ),
    "two-cores": Profile(
        f"peak {SMALL_SIZES} --duration-s 6", f"server_cores {LATENCY_FIELDS} max_rss_bytes", node_core_count=2
    ),
}


def write_pinning_wrapper(directory: Path, core_count: int) -> Path:
    """Writes a program that runs `curlew`, and gives each node its own `core_count` cores."""
    path = directory / "curlew"
    path.write_text(
        f'#!/bin/bash\n[[ $1 == node ]] || exec {BINARY} "$@"\n'
        f'index=0\nuntil mkdir "{directory}/$index" 2>/dev/null; do ((index += {core_count})); done\n'
        f'exec taskset --cpu-list "$index-$((index + {core_count - 1}))" {BINARY} "$@"\n'
    )
    path.chmod(0o755)
    return path


def format_figure(figure: object) -> str:
    if isinstance(figure, list):
        return "/".join(map(format_figure, figure))
    if isinstance(figure, float):
        return f"{figure:.0f}" if figure >= 100 else f"{figure:.3g}"
    return str(figure)


def run_profile(profile: Profile) -> str:
    with tempfile.TemporaryDirectory() as directory:
        command = [f"{BINARY}-bench", *profile.arguments.split(), "--json"]
        if profile.node_core_count:
            command.append(f"--curlew-binary={write_pinning_wrapper(Path(directory), profile.node_core_count)}")
        process = subprocess.run(command, capture_output=True, text=True, check=False)
    if not process.stdout:
        return f"no result: {process.stderr.strip()[-120:]!r}"
    summary = json.loads(process.stdout.splitlines()[-1])
    figures = []
    for field in ["violation_count", *profile.fields.split()]:
        name, _, item_name = field.partition(".")
        if name in summary:
            figure = [item[item_name] for item in summary[name]] if item_name else summary[name]
            figures.append(f"{(item_name or name).removesuffix('_count')}={format_figure(figure)}")
    return " ".join(figures)


def read_cpu_time_s(cluster: Cluster) -> float:
    paths = [path for node in cluster.processes.values() for path in Path(f"/proc/{node.pid}/task").glob("*/schedstat")]
    return sum(int(path.read_text().split()[0]) for path in paths) / 1e9


def measure_lone_calls(cluster: Cluster) -> list[str]:
    """Returns the median time of a write and of a read through each node, for WebSocket and HTTP."""
    figures, token = [], mint_token(cluster)
    for transport in ("websocket", "http"):
        for kind, label in (("write", "Update a row"), ("read", "Get a row")):
            case, times_ms = next(case for case in CASES if case.label == label), []
            for address in cluster.addresses[:NODE_COUNT]:
                command = [str(RUST_DRIVER), f"http://{address}", token, transport]
                with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as driver:
                    times_ms.append(measure_call_ms(driver, case, 1, LONE_CALL_DURATION_MS // NODE_COUNT))
            figures.append(f"{transport}_{kind}_ms={format_figure(sorted(times_ms))}")
    return figures


def measure_light_load() -> str:
    with tempfile.TemporaryDirectory() as directory:
        cluster = Cluster(Path(directory))
        try:
            for index in range(NODE_COUNT):
                cluster.start_node(index)
            cluster.run_command("init")
            cluster.run_command("deploy", APP_DIRECTORY)
            for part in range(SEED_PART_COUNT):
                cluster.run_command("call", "seedRows", json.dumps({"part": part, "body": ""}))
            time.sleep(1)
            start_s = read_cpu_time_s(cluster)
            time.sleep(IDLE_DURATION_S)
            idle_cores = (read_cpu_time_s(cluster) - start_s) / IDLE_DURATION_S
            statistics = [Path(f"/proc/{node.pid}/statm").read_text() for node in cluster.processes.values()]
            rss_mb = max(int(text.split()[1]) for text in statistics) * os.sysconf("SC_PAGE_SIZE") / 1e6
            return " ".join([f"idle_cores={idle_cores:.3f} idle_rss_mb={rss_mb:.0f}", *measure_lone_calls(cluster)])
        finally:
            cluster.stop_all_nodes(is_wiped=False)


def measure_bulk_data() -> str:
    command = [sys.executable, str(ROOT / "scripts/measure_bulk_data.py"), str(BULK_ROW_COUNT)]
    output = subprocess.run(command, capture_output=True, text=True, check=False).stdout
    return " ".join(f"{name}_s={time_s}" for name, time_s in re.findall(r"^(\S+?)(?: .*)?: ([\d.]+) s", output, re.M))


def main() -> None:
    cases: dict[str, Callable[[], str]] = {name: partial(run_profile, profile) for name, profile in PROFILES.items()}
    cases |= {"light-load": measure_light_load, "bulk-data": measure_bulk_data}
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cases", nargs="+", choices=cases)
    for name in parser.parse_args().cases:
        start_s = time.monotonic()
        try:
            figures = cases[name]()
        except (OSError, RuntimeError, subprocess.CalledProcessError) as error:
            figures = f"no result: {error}"
        print(f"{name} ({time.monotonic() - start_s:.0f} s): {figures}", flush=True)


if __name__ == "__main__":
    main()
