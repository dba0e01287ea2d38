"""The command line: runs one audit of live queries, and prints a verdict for each promise."""

import argparse
import asyncio
import gc
import shutil
import sys
import tempfile
from pathlib import Path

from curlew_audit.report import print_verdicts
from curlew_audit.watches.checks import PROMISES, check_history
from curlew_audit.watches.record import WatchHistory
from curlew_audit.watches.run import record_history


def run_audit(binary: Path, seed: int, duration_s: float) -> int:
    """Returns the exit status."""
    output_directory = Path(tempfile.mkdtemp(prefix=f"curlew-audit-watches-{seed}-"))
    print(f"logs and history after a finding: {output_directory}", flush=True)
    history = WatchHistory()
    # A collection over the growing history would pause the watchers.
    gc.disable()
    asyncio.run(record_history(binary.resolve(), output_directory, seed, duration_s, history))
    findings = check_history(history)
    print({name: len(getattr(history, name)) for name in ("faults", "commits", "deploys", "connections")})
    print("checks and frames:", dict(history.operation_counts))
    is_exercised = {promise: history.operation_counts[promise] > 0 for promise in PROMISES}
    print_verdicts(PROMISES, findings, is_exercised | {"no_crash": True, "recovery": bool(history.faults)})
    if not findings:
        shutil.rmtree(output_directory)
        return 0
    history.write_json_lines(output_directory / "history.jsonl")
    return 3 if all(finding.is_deadline_miss for finding in findings) else 1


if __name__ == "__main__":
    parser = argparse.ArgumentParser(
        prog="curlew_audit.watches",
        description="Audits live queries. Exits with 1 after a violation, and with 3 after deadline misses alone.",
    )
    parser.add_argument("--binary", type=Path, required=True, help="a build of curlew")
    parser.add_argument("--seed", type=int, default=1, help="chooses the faults, writes and watches (default: 1)")
    parser.add_argument("--duration-s", type=float, default=120, help="time of fault injection (default: 120)")
    sys.exit(run_audit(**vars(parser.parse_args())))
