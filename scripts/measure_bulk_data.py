#!/usr/bin/env python3
"""Times import, verify, export, backup, restart, catch-up and restore on five idle local nodes.

Usage: scripts/measure_bulk_data.py ROW_COUNT, after `cargo build --release`. The rows are jobs of the dispatch example.
"""

import multiprocessing
import random
import sys
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

from local_cluster import NODE_COUNT, ROOT, Cluster

PART_ROW_COUNT = 100_000
HEADER = b"id,zone,state,driverId,revision,address,note,lat,lng,feeCents,createdAtMs,updatedAtMs,deadlineMs\n"


def generate_rows(ids: range) -> bytes:
    source = random.Random(ids.start)
    words = ["".join(source.choices("abcdefghijklmnop", k=source.randint(3, 9))) for _ in range(5000)]
    lines = []
    for job_id in ids:
        time_ms = 1_700_000_000_000 + job_id * 997
        address, note = (" ".join(source.choices(words, k=count)) for count in (4, 3))
        lines.append(
            f"{job_id},{source.randrange(12_000)},completed,d{source.randrange(197_000)},3,{address},{note},"
            f"{source.uniform(0, 90):.6f},{source.uniform(0, 180):.6f},{source.randrange(5000)},"
            f"{time_ms},{time_ms + source.randrange(10**6)},{time_ms + 400_000}\n"
        )
    return "".join(lines).encode()


class MeasuredCluster(Cluster):
    def measure_step(self, name: str, run_step: Callable[[], None]) -> None:
        """Prints the step's duration, and each node's highest resident memory since it started."""
        started_at = time.monotonic()
        run_step()
        duration_s = time.monotonic() - started_at
        statuses = [Path(f"/proc/{process.pid}/status").read_text() for _, process in sorted(self.processes.items())]
        peaks_gb = [round(int(status.split("VmHWM:")[1].split()[0]) * 1024 / 1e9, 1) for status in statuses]
        print(f"{name}: {duration_s:.1f} s, peak GB {peaks_gb}", flush=True)


def measure_all_steps(cluster: MeasuredCluster, row_count: int) -> None:
    csv_path, backup_path = cluster.directory / "jobs.csv", cluster.directory / "backup"
    parts = [range(start, min(start + PART_ROW_COUNT, row_count)) for start in range(0, row_count, PART_ROW_COUNT)]
    with multiprocessing.Pool() as pool, csv_path.open("wb") as csv_file:
        csv_file.write(HEADER)
        csv_file.writelines(pool.imap(generate_rows, parts))
    for index in range(NODE_COUNT):
        cluster.start_node(index)
    cluster.run_command("init")
    cluster.run_command("deploy", ROOT / "examples/dispatch")
    cluster.measure_step("import", lambda: cluster.run_command("import", "jobs", csv_path))
    csv_path.unlink()
    cluster.measure_step("verify", lambda: cluster.run_command("verify"))
    cluster.measure_step("export", lambda: cluster.run_command("export", "jobs"))
    cluster.measure_step("backup", lambda: cluster.run_command("backup", backup_path))
    print(f"backup size: {sum(path.stat().st_size for path in backup_path.iterdir()) / 1e9:.2f} GB")
    cluster.stop_node(1, is_wiped=False)
    cluster.measure_step("restart", lambda: cluster.restart_node(1))
    cluster.stop_node(2, is_wiped=True)
    cluster.measure_step("catch-up of a wiped node", lambda: cluster.restart_node(2))
    cluster.stop_all_nodes(is_wiped=True)
    for index in range(NODE_COUNT):
        cluster.start_node(index)
    cluster.measure_step("restore", lambda: cluster.run_command("restore", backup_path))
    cluster.measure_step("verify", lambda: cluster.run_command("verify"))


def main() -> None:
    with tempfile.TemporaryDirectory() as directory:
        cluster = MeasuredCluster(Path(directory))
        try:
            measure_all_steps(cluster, int(sys.argv[1]))
        finally:
            cluster.stop_all_nodes(is_wiped=False)


if __name__ == "__main__":
    main()
