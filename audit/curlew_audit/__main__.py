"""The command line: runs one audit and prints a verdict for each promise."""

import argparse
import asyncio
import gc
import shutil
import sys
import tempfile
from pathlib import Path

from curlew_audit.checks import check_history
from curlew_audit.history import History
from curlew_audit.report import print_report
from curlew_audit.run import record_history


def main() -> int:
    parser = argparse.ArgumentParser(
        prog="curlew_audit",
        description="Audits a curlew binary. Exits with 1 after a violation, and with 3 after deadline misses alone.",
    )
    parser.add_argument("--binary", type=Path, required=True, help="a release build of curlew")
    parser.add_argument("--seed", type=int, default=1, help="chooses the faults and operations (default: 1)")
    parser.add_argument("--duration-s", type=float, default=240, help="time of fault injection (default: 240)")
    arguments = parser.parse_args()
    output_directory = Path(tempfile.mkdtemp(prefix=f"curlew-audit-{arguments.seed}-"))
    print(f"logs and history: {output_directory}", flush=True)
    # A full collection over the growing history would pause the clients and distort the measured deadlines.
    gc.set_threshold(700, 10, 1_000_000)
    history = History()
    try:
        binary = arguments.binary.resolve()
        asyncio.run(record_history(binary, output_directory, arguments.seed, arguments.duration_s, history))
    finally:
        history.write_json_lines(output_directory / "history.jsonl")
    findings = check_history(history)
    print_report(history, findings, output_directory)
    if any(not finding.is_deadline_miss for finding in findings):
        return 1
    shutil.rmtree(output_directory / "data")
    return 3 if findings else 0


if __name__ == "__main__":
    sys.exit(main())
