#!/usr/bin/env python3
"""Runs one `curlew-bench` command on Linux, and prints a short digest of its summary and of its threads' CPU use.

profile_benchmark.py --window 20 30 -- target/release/curlew-bench peak --scale 0.1
"""

import argparse
import contextlib
import json
import os
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
from collections import Counter
from collections.abc import Iterable
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

Summary = dict[str, Any]
# The run time and the run-queue wait in seconds, by the thread's name and id.
ThreadTimes = dict[tuple[str, str], tuple[float, float]]

PERCENTILE_SUFFIXES = ("_p50_ms", "_p99_ms", "_p999_ms", "_max_ms")
PARAMETER_PATTERN = "profile|seed|start_unix_s|duration_s|(row|task|connection|worker)_count"
MIN_LISTED_CORES = 0.1
BUSIEST_THREAD_COUNT = 5
SYMBOL_COUNT = 8
MAX_SYMBOL_LENGTH = 32
PERF_DURATION_S = 2
MAX_ERROR_LENGTH = 700
WINDOW_HELP = "the seconds to profile, from the first progress line of the load, which comes after up to 5 s"


@dataclass
class Observations:
    error_lines: list[str] = field(default_factory=list)
    profile_lines: list[str] = field(default_factory=list)
    load_started: threading.Event = field(default_factory=threading.Event)
    min_memory_bytes: float = float("inf")
    min_disk_bytes: float = float("inf")


def format_value(value: object) -> str:
    """Rounds a number to three significant digits, or to an integer with an SI suffix from a million."""
    if isinstance(value, list):
        return ",".join(map(format_value, value))
    if isinstance(value, bool) or not isinstance(value, int | float):
        return str(value).replace(" ", "")
    for factor, suffix in ((1e9, "G"), (1e6, "M")):
        if abs(value) >= factor:
            return f"{value / factor:.4g}{suffix}"
    return f"{value:.0f}" if abs(value) >= 100 else f"{value:.3g}"


def format_summary(summary: Summary, omitted_pattern: str) -> str:
    """Joins the p50, p99, p99.9 and maximum of each latency with slashes, and omits zero counts but the violations."""
    words = []
    for name, value in summary.items():
        if name in ("series", "thread_cores") or re.fullmatch(f"(peer_)?({PARAMETER_PATTERN})|{omitted_pattern}", name):
            continue
        if name in ("steps", "peer_steps"):
            words.append(f"{name}={' '.join(map(format_step, value))}")
        elif name.endswith(PERCENTILE_SUFFIXES[0]):
            stem = name.removesuffix(PERCENTILE_SUFFIXES[0])
            words.append(f"{stem}={'/'.join(format_value(summary[stem + suffix]) for suffix in PERCENTILE_SUFFIXES)}")
        elif not name.endswith(PERCENTILE_SUFFIXES) and (value or not name.endswith("_count") or "violation" in name):
            words.append(f"{name.removesuffix('_bytes')}={format_value(value)}")
    return " ".join(words)


def format_step(step: Summary) -> str:
    latencies = "/".join(format_value(step.get(name, "-")) for name in ("write_p50_ms", "write_p99_ms"))
    return f"{step['target_writes_per_s']:.0f}:{latencies}"


def format_crash_series(summary: Summary, crash_number: int) -> str:
    """Lists the write p50 and p99 from 0.3 s before the crash until 1 s after it, after the first entry's offset."""
    series, crash_s = summary["series"], summary["crash_times_s"][crash_number - 1]
    columns = zip(series["time_s"], series["write_p50_ms"], series["write_p99_ms"], strict=True)
    entries = [(time_s - crash_s, p50, p99) for time_s, p50, p99 in columns if -0.3 <= time_s - crash_s <= 1]
    latencies = " ".join(f"{format_value(p50)}/{format_value(p99)}" for _, p50, p99 in entries)
    return f"crash {crash_number} from {entries[0][0]:.3f} s: {latencies}"


def read_thread_times(session_id: int) -> ThreadTimes:
    """Reads the threads of the processes of `session_id`. Those of the load generator are all named `generator`."""
    times = {}
    for process in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError):
            if os.getsid(int(process.name)) != session_id:
                continue
            is_generator = (process / "exe").resolve().name == "curlew-bench"
            for thread in (process / "task").iterdir():
                name = "generator" if is_generator else re.sub(r"-?\d+$", "", (thread / "comm").read_text().strip())
                run_ns, wait_ns, _ = map(int, (thread / "schedstat").read_text().split())
                times[name, thread.name] = (run_ns / 1e9, wait_ns / 1e9)
    return times


def read_idle_time_s() -> float:
    idle_ticks, io_wait_ticks = map(int, Path("/proc/stat").read_text().split()[4:6])
    return (idle_ticks + io_wait_ticks) / os.sysconf("SC_CLK_TCK")


def sample_symbols(thread_id: str, directory: Path) -> str:
    """Returns the functions in which the thread spends the most CPU time."""
    path = str(directory / "perf.data")
    record = ["perf", "record", "-e", "cpu-clock", "-F", "999", "-o", path, "-t", thread_id]
    subprocess.run([*record, "--", "sleep", str(PERF_DURATION_S)], capture_output=True, check=False)
    report = ["perf", "report", "-i", path, "--stdio", "--sort", "symbol"]
    text = subprocess.run(report, capture_output=True, text=True, check=False).stdout
    shares = re.findall(r"([\d.]+)%\s+\[.\] (.+?)(?:\s{2,}|$)", text, re.MULTILINE)[:SYMBOL_COUNT]
    return " ".join(f"{name[-MAX_SYMBOL_LENGTH:]}:{float(share):.0f}%" for share, name in shares)


def profile_threads(session_id: int, arguments: argparse.Namespace, directory: Path, seen: Observations) -> None:
    start_s, end_s = arguments.window
    if not arguments.from_start:
        seen.load_started.wait()
    time.sleep(start_s)
    before, idle_before_s, before_s = read_thread_times(session_id), read_idle_time_s(), time.monotonic()
    time.sleep(end_s - start_s)
    after, idle_after_s, elapsed_s = read_thread_times(session_id), read_idle_time_s(), time.monotonic() - before_s
    cores = Counter({key: (after[key][0] - before.get(key, (0, 0))[0]) / elapsed_s for key in after})
    totals: dict[str, float] = {}
    for (name, _), core_count in cores.items():
        totals[name] = totals.get(name, 0) + core_count
    listed = [f"{name}:{total:.1f}" for name, total in Counter(totals).most_common() if total >= MIN_LISTED_CORES]
    seen.profile_lines.append(f"cores idle:{(idle_after_s - idle_before_s) / elapsed_s:.1f} {' '.join(listed)}")
    # One thread of each name, with its shares of the time running and waiting for a core.
    busiest: dict[str, tuple[str, str]] = {}
    for key, _ in cores.most_common():
        busiest.setdefault(key[0], key)
    keys = list(busiest.values())[:BUSIEST_THREAD_COUNT]
    waits = {key: (after[key][1] - before.get(key, (0, 0))[1]) / elapsed_s for key in keys}
    seen.profile_lines.append("busiest " + " ".join(f"{key[0]}:{cores[key]:.0%}+{waits[key]:.0%}" for key in keys))
    server_keys = [key for key in keys if key[0] != "generator"]
    if arguments.symbols and server_keys:
        seen.profile_lines.append(f"{server_keys[0][0]} {sample_symbols(server_keys[0][1], directory)}")


def read_progress(lines: Iterable[str], seen: Observations) -> None:
    for line in lines:
        seen.error_lines.append(line.strip())
        if line.startswith(("load", "broadcast")):
            seen.load_started.set()


def sample_free_space(directory: Path, seen: Observations) -> None:
    memory_kib = Path("/proc/meminfo").read_text().split("MemAvailable:")[1].split()[0]
    seen.min_memory_bytes = min(seen.min_memory_bytes, int(memory_kib) * 1024)
    seen.min_disk_bytes = min(seen.min_disk_bytes, shutil.disk_usage(directory).free)


def count_warnings(directory: Path) -> str:
    """Returns the most frequent warnings and errors in the servers' logs, without their numbers."""
    text = "".join(path.read_text(errors="replace") for path in directory.glob("*.log"))
    messages = re.findall(r"(?:WARN|ERROR|panicked at) (?:\S+: )?(.*)", text)
    counts = Counter(re.sub(r"\d+", "", message)[:60] for message in messages)
    return "; ".join(f"{count}x {message}" for message, count in counts.most_common(3))


def run_benchmark(arguments: argparse.Namespace, directory: Path) -> int:
    seen, start_s, output_path = Observations(), time.monotonic(), directory / "summary.json"
    command = [*arguments.command, "--json", "--data-dir", str(directory / "cluster")]
    with output_path.open("w") as output:
        process = subprocess.Popen(command, stdout=output, stderr=subprocess.PIPE, text=True, start_new_session=True)
    reader = threading.Thread(target=read_progress, args=(process.stderr, seen), daemon=True)
    reader.start()
    threading.Thread(target=profile_threads, args=(process.pid, arguments, directory, seen), daemon=True).start()
    try:
        while process.poll() is None and time.monotonic() < start_s + arguments.timeout_s:
            sample_free_space(directory, seen)
            time.sleep(0.5)
    finally:
        with contextlib.suppress(ProcessLookupError):
            os.killpg(process.pid, signal.SIGKILL)
    status = process.wait()
    reader.join(timeout=5)

    phases = re.findall(r"^(\D+): done in ([\d.]+) s", "\n".join(seen.error_lines), re.MULTILINE)
    durations = " ".join(f"{name.split()[0]}:{float(time_s):.0f}" for name, time_s in phases if float(time_s) >= 3)
    free_space = f"{format_value(seen.min_memory_bytes)} memory, {format_value(seen.min_disk_bytes)} disk"
    lines = [f"exit {status} after {time.monotonic() - start_s:.0f} s ({durations}), min free {free_space}"]
    lines += [count_warnings(directory / "cluster"), *seen.profile_lines]
    for summary in (json.loads(line) for line in output_path.read_text().splitlines() if line.startswith("{")):
        lines.append(format_summary(summary, arguments.omit))
        if arguments.crash and len(summary.get("crash_times_s", [])) >= arguments.crash:
            lines.append(format_crash_series(summary, arguments.crash))
    if status != 0:
        lines.append("\n".join(seen.error_lines)[-MAX_ERROR_LENGTH:])
    print("\n".join(filter(None, lines)))
    return status


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("command", nargs="+", help="curlew-bench and its arguments, without --json and --data-dir")
    parser.add_argument("--window", nargs=2, type=float, default=(5, 10), help=WINDOW_HELP)
    parser.add_argument("--from-start", action="store_true", help="counts --window from the command's start")
    parser.add_argument("--symbols", action="store_true", help="then samples the busiest server thread with perf")
    parser.add_argument("--crash", type=int, metavar="N", help="lists the write latencies around crash N, from 1")
    parser.add_argument("--omit", default="", metavar="REGEX", help="the names of the fields to leave out")
    parser.add_argument("--timeout-s", type=float, default=float("inf"), help="kills the benchmark after this time")
    with tempfile.TemporaryDirectory() as directory:
        sys.exit(run_benchmark(parser.parse_args(), Path(directory)))


if __name__ == "__main__":
    main()
