#!/usr/bin/env python3
"""Times each feature through each client on five local nodes, and prints Markdown tables.

docs/reference/feature-timing.md has the commands.
Each client has a driver, which gets a URL and a token as its arguments. For
each line of its input, a `Case` as JSON, it runs rounds for `durationMs`, at least three, and prints the list of their
times in milliseconds. A round sends `callCount` calls at once, and ends when their replies and events have arrived.
"""

import argparse
import http.client
import json
import os
import random
import re
import statistics
import subprocess
import tempfile
import time
import uuid
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from typing import Literal

from local_cluster import BINARY, NODE_COUNT, ROOT, Cluster

APP_DIRECTORY = ROOT / "scripts/timing_app"
TYPESCRIPT_DIRECTORY = ROOT / "sdk/typescript"
TYPESCRIPT_OUTPUT_DIRECTORY = TYPESCRIPT_DIRECTORY / "node_modules/.cache/timing"
RUST_DRIVER = ROOT / "target/release/examples/timing_driver"
KOTLIN_JAR = ROOT / "target/kotlin/curlew.jar"
NPM_PACKAGE = "zod@4"
PROCEDURE_COUNT = 300
SEED_PART_COUNT = 20
BATCH_CALL_COUNT = 16
IMPORT_ROW_COUNT = 1_000_000
PEAK_FLAGS = ["--rows=200000", "--tasks=50000", "--connections=10000", "--duration-s=11"]
# As on machines of their own, the five nodes together get query workers for half of the cores.
PEAK_FLAGS.append(f"--node-argument=--query-threads={max(2, (os.cpu_count() or 1) // 2 // NODE_COUNT)}")
WORK_START_S = 5
OUTCOME_CALL_COUNT = 200
METRICS_DELAY_S = 0.5


@dataclass(frozen=True)
class Case:
    label: str
    kind: Literal["query", "mutate", "join"]
    name: str
    args: dict[str, object]
    room_count: int = 0
    event_count: int = 0


def generate_text(length: int) -> str:
    return "".join(random.Random(length).choices("abcdefghijklmnopqrstuvwxyz ", k=length))


def generate_item(item_id: int) -> dict[str, object]:
    return {"id": item_id, "group": item_id % 100, "title": f"the title of item {item_id}", "price": item_id / 7}


def define_event_case(label: str, count: int, room_count: int, text_length: int) -> Case:
    args = {"count": count, "roomCount": room_count, "text": generate_text(text_length)}
    return Case(label, "mutate", "emitEvents", args, room_count, count)


LARGE_TEXT = generate_text(60_000)
ITEMS = [generate_item(item_id) for item_id in range(1000)]
CASES = [
    Case("Get a row", "query", "getItem", {}),
    Case("Get by a 200-byte key", "query", "getFile", {}),
    Case("Scan 20 rows", "query", "scanItems", {"count": 20}),
    Case("Scan 1,000 rows", "query", "scanItems", {"count": 1000}),
    Case("Count 10,000 rows", "query", "countItems", {"count": 10_000}),
    Case("Update a row", "mutate", "updateItems", {"count": 1}),
    Case("Update 1,000 rows", "mutate", "updateItems", {"count": 1000}),
    Case("Update 1,000 rows by 200-byte keys", "mutate", "updateFiles", {"count": 1000}),
    Case("Send and upsert 1,000 rows", "mutate", "putItems", {"rows": ITEMS}),
    Case("Get a 60 KB row of text", "query", "getDocument", {}),
    Case("Put a 60 KB row of text", "mutate", "putDocument", {"body": LARGE_TEXT}),
    Case("Put a 60 KB row of 750 objects", "mutate", "putDocument", {"body": ITEMS[:750]}),
    define_event_case("Deliver an event", 1, 1, 100),
    define_event_case("Deliver a 60 KB event", 1, 1, 60_000),
    define_event_case("Deliver 1,000 events in one room", 1000, 1, 100),
    define_event_case("Deliver 1,000 events in 1,000 rooms", 1000, 1000, 100),
    Case("Join a room", "join", "", {}, room_count=1),
    Case("Join 1,000 rooms", "join", "", {}, room_count=1000),
    Case("Deliver a live row", "mutate", "putLiveItems", {"count": 1}, 1, 1),
    Case("Deliver 1,000 live rows", "mutate", "putLiveItems", {"count": 1000}, 1, 1000),
    Case("Insert and cascade 1 reference", "mutate", "replaceParent", {"count": 1}),
    Case("Insert and cascade 1,000 references", "mutate", "replaceParent", {"count": 1000}),
    Case("Replace 1,000 tasks", "mutate", "replaceTasks", {"count": 1000}),
    Case("Schedule, run and deliver a task", "mutate", "scheduleDueTasks", {"count": 1}, 1, 1),
    Case("Schedule, run and deliver 1,000 tasks", "mutate", "scheduleDueTasks", {"count": 1000}, 1, 1000),
]
LARGE_APP_CASES = [
    Case("300 procedures: get a row", "query", "getItem", {}),
    Case("300 procedures: update a row", "mutate", "updateItems", {"count": 1}),
    Case("300 procedures: validate with Zod and put", "mutate", "putValidated7", {"row": ITEMS[7]}),
]


def write_large_app(directory: Path) -> None:
    """Writes the timing application with 300 more procedures, each with its own schema of an npm package."""
    directory.mkdir()
    subprocess.run(["npm", "install", "--silent", "--prefix", directory, NPM_PACKAGE], check=True)
    source = json.dumps(str(APP_DIRECTORY / "app"))
    procedures = "".join(
        f"const schema{index} = z.object({{ id: z.int(), group: z.int().max({index + 100}), "
        f"title: z.string().min(1), price: z.number() }});\n"
        f'export const putValidated{index} = mutation({{ args: {{ row: t.json() }}, access: ["user"], '
        f"handler: (ctx, {{ row }}) => ctx.db.upsert(items, schema{index}.parse(row)) }});\n"
        for index in range(PROCEDURE_COUNT)
    )
    (directory / "app.ts").write_text(
        f'import {{ mutation, t }} from "@curlew/server";\nimport * as z from "zod";\n'
        f"import {{ items }} from {source};\nexport * from {source};\n{procedures}"
    )


def write_import_file(path: Path) -> None:
    with path.open("w") as rows_file:
        rows_file.writelines(f"{json.dumps(generate_item(item_id))}\n" for item_id in range(IMPORT_ROW_COUNT))


def start_drivers(url: str, token: str) -> dict[str, subprocess.Popen[str]]:
    tsc_flags = ["--noEmit", "false", "--noCheck", "--rootDir", ".", "--outDir", str(TYPESCRIPT_OUTPUT_DIRECTORY)]
    subprocess.run(["node_modules/.bin/tsc", *tsc_flags], cwd=TYPESCRIPT_DIRECTORY, check=True)
    (TYPESCRIPT_OUTPUT_DIRECTORY / "package.json").write_text('{"type": "module"}')
    node_driver = TYPESCRIPT_OUTPUT_DIRECTORY / "test/timing/driver.js"
    commands: dict[str, list[str | Path]] = {
        "Rust": [RUST_DRIVER, url, token, "websocket"],
        "HTTP": [RUST_DRIVER, url, token, "http"],
        "TypeScript": ["node", node_driver, url, token, "json"],
        "TypeScript, MessagePack": ["node", node_driver, url, token, "msgpack"],
        "Python": [ROOT / "target/tools/python/bin/python", ROOT / "sdk/python/tests/timing_driver.py", url, token],
        "Kotlin": [ROOT / "sdk/kotlin/test/run", "TimingDriverKt", url, token],
    }
    environment = {**os.environ, "PYTHONPATH": str(ROOT / "sdk/python/src"), "CURLEW_JAR": str(KOTLIN_JAR)}
    return {
        name: subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, env=environment)
        for name, command in commands.items()
    }


def measure_call_ms(driver: subprocess.Popen[str], case: Case, call_count: int, duration_ms: int) -> float:
    """Returns the median round's time, divided by its calls."""
    assert driver.stdin is not None and driver.stdout is not None
    rooms = [f"channel:{index}" for index in range(case.room_count)]
    request = {"kind": case.kind, "name": case.name, "args": case.args, "rooms": rooms}
    counts = {"eventCount": case.event_count, "callCount": call_count, "durationMs": duration_ms}
    print(json.dumps(request | counts), file=driver.stdin, flush=True)
    if not (line := driver.stdout.readline()):
        raise RuntimeError(f"a driver failed in the case {case.label!r}")
    times_ms: list[float] = json.loads(line)
    return statistics.median(times_ms) / call_count


def format_number(number: float) -> str:
    return f"{number:,.0f}" if number >= 10 else f"{number:.2g}"


def print_row(*cells: str) -> None:
    print(f"| {' | '.join(cells)} |", flush=True)


def print_heading(*cells: str) -> None:
    print()
    print_row(*cells)
    print("|---|" + "--:|" * (len(cells) - 1))


def measure_duration_s(run_step: Callable[[], None]) -> float:
    start_s = time.perf_counter()
    run_step()
    return time.perf_counter() - start_s


def mint_token(cluster: Cluster) -> str:
    flags = ["--subject=ann", "--role=user", f"--secret-file={cluster.directory / 'secret'}"]
    return subprocess.check_output([BINARY, "token", *flags], text=True).strip()


def time_calls(cluster: Cluster, options: argparse.Namespace) -> None:
    drivers = start_drivers(f"http://{cluster.addresses[1]}", mint_token(cluster))
    for case in CASES:
        # The JVM compiles only code that has run.
        measure_call_ms(drivers["Kotlin"], case, BATCH_CALL_COUNT, options.duration_ms)
    print_heading(f"Milliseconds for a call: alone / among {BATCH_CALL_COUNT}", *drivers)
    for cases in (CASES, LARGE_APP_CASES):
        selected_cases = [case for case in cases if re.search(options.filter, case.label)]
        if selected_cases and cases is LARGE_APP_CASES:
            write_large_app(cluster.directory / "large")
            cluster.run_command("deploy", cluster.directory / "large")
        for case in selected_cases:
            cells = (
                " / ".join(
                    format_number(measure_call_ms(driver, case, call_count, options.duration_ms))
                    for call_count in (1, BATCH_CALL_COUNT)
                )
                for driver in drivers.values()
            )
            print_row(case.label, *cells)


def time_commands(cluster: Cluster, _: argparse.Namespace) -> None:
    rows_path = cluster.directory / "rows.jsonl"
    write_import_file(rows_path)
    write_large_app(cluster.directory / "large")
    commands: dict[str, list[str | Path]] = {
        "`call`, one query": ["call", "getItem"],
        "`deploy`, a small application": ["deploy", APP_DIRECTORY],
        "`deploy`, 300 procedures with Zod": ["deploy", cluster.directory / "large"],
        f"`import`, {IMPORT_ROW_COUNT:,} rows of JSON Lines": ["import", "imported", rows_path],
        "`export` of those rows": ["export", "imported"],
        "`log` of that import": ["log"],
        "`verify`": ["verify"],
        "`backup`": ["backup", cluster.directory / "backup"],
    }
    print_heading("Command", "Seconds")
    for label, arguments in commands.items():
        print_row(label, format_number(measure_duration_s(partial(cluster.run_command, *arguments))))


def measure_outcomes(cluster: Cluster, _: argparse.Namespace) -> None:
    """Measures what HTTP mutations add to the outcome table, and derives the rate that fills one subject's share."""
    connection = http.client.HTTPConnection(cluster.addresses[0])
    authorization = {"Authorization": f"Bearer {mint_token(cluster)}"}

    def read_outcome_bytes() -> float:
        time.sleep(METRICS_DELAY_S)
        connection.request("GET", "/metrics")
        metrics = connection.getresponse().read().decode()
        return float(metrics.split('curlew_state_bytes{kind="outcomes"}')[1].split()[0])

    print_heading("An HTTP mutation", "Stored bytes", "Kept for, s", "Calls a second that fill 1 GiB")
    for has_key, retention_s in ((False, 70), (True, 640)):
        for text_length in (0, 200, 60_000):
            body, start_bytes = json.dumps({"text": generate_text(text_length)}), read_outcome_bytes()
            for _index in range(OUTCOME_CALL_COUNT):
                key_header = {"Idempotency-Key": str(uuid.uuid4())} if has_key else {}
                connection.request("POST", "/v1/call/returnText", body, authorization | key_header)
                response = connection.getresponse()
                response_body = response.read()
                assert response.status == 200, response_body
            size_bytes = (read_outcome_bytes() - start_bytes) / OUTCOME_CALL_COUNT
            label = f"{'With' if has_key else 'Without'} a key, and a result of {text_length:,} bytes"
            print_row(label, *map(format_number, (size_bytes, retention_s, 2**30 / size_bytes / retention_s)))


def run_on_new_cluster(options: argparse.Namespace, directory: Path) -> None:
    cluster = Cluster(directory)
    try:
        for index in range(NODE_COUNT):
            cluster.start_node(index)
        cluster.run_command("init")
        cluster.run_command("deploy", APP_DIRECTORY)
        for part in range(SEED_PART_COUNT):
            cluster.run_command("call", "seedRows", json.dumps({"part": part, "body": LARGE_TEXT}))
        {"calls": time_calls, "commands": time_commands, "outcomes": measure_outcomes}[options.suite](cluster, options)
    finally:
        cluster.stop_all_nodes(is_wiped=False)


def time_peak_beside_other_work(options: argparse.Namespace, directory: Path) -> None:
    """Runs `curlew-bench peak` with an action that deploys the timing application, waits, and does the work."""
    write_large_app(directory / "large")
    for name, app_directory in (("small", APP_DIRECTORY), ("both", directory / "large")):
        sources = (json.dumps(str(path / "app")) for path in (app_directory, ROOT / "examples/dispatch"))
        (directory / name).mkdir()
        (directory / name / "app.ts").write_text("".join(f"export * from {source};\n" for source in sources))
    write_import_file(directory / "rows.jsonl")
    queries = "for _ in $(seq 8); do $CURLEW_BIN call runLoop '{\"count\": 10000000}'; done"
    actions = {
        f"An import of {IMPORT_ROW_COUNT:,} rows": f"$CURLEW_BIN import imported {directory}/rows.jsonl",
        "Slow queries, four at a time": f"for _ in 1 2 3 4; do ({queries}) & done; wait",
        "A deploy of 300 procedures with Zod": f"$CURLEW_BIN deploy {directory}/both",
    }
    print_heading("Beside `peak`", "Seconds", "Write p99 before, ms", "During, ms", "Slowest write, ms", "Late share")
    for label, action in actions.items():
        if not re.search(options.filter, label):
            continue
        command = f"$CURLEW_BIN deploy {directory}/small && sleep {WORK_START_S} && {{ {action}; }} >/dev/null"
        flags = [*PEAK_FLAGS, f"--action={command}", "--action-at-s=0.01", "--json"]
        summary = json.loads(subprocess.check_output([f"{BINARY}-bench", "peak", *flags]).splitlines()[-1])
        series, end_s = summary["series"], summary["action_ms"] / 1000
        before = [index for index, time_s in enumerate(series["time_s"]) if 1 <= time_s < WORK_START_S]
        during = [index for index, time_s in enumerate(series["time_s"]) if WORK_START_S <= time_s < end_s]
        figures = [
            end_s - WORK_START_S,
            *(statistics.median(series["write_p99_ms"][index] for index in window) for window in (before, during)),
            max(series["write_max_ms"][index] for index in during),
        ]
        late_share = statistics.mean(series["late_share"][index] for index in during)
        print_row(label, *map(format_number, figures), f"{late_share:.2%}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("suite", choices=["calls", "commands", "outcomes", "peak"])
    parser.add_argument("--filter", default="", help="a regular expression that selects calls or actions by label")
    parser.add_argument("--duration-ms", type=int, default=100, help="the least time for each figure of `calls`")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        (time_peak_beside_other_work if options.suite == "peak" else run_on_new_cluster)(options, Path(directory))


if __name__ == "__main__":
    main()
