"""An operator who follows docs/operations/recovery.md, and records what each step must keep."""

import asyncio
import itertools
import json
import random
import re
import shutil
import time
from collections.abc import Callable, Sequence
from math import inf
from pathlib import Path

from curlew_audit.cluster import ENDPOINTS, NODES, Cluster, ClusterError
from curlew_audit.history import JsonObject
from curlew_audit.recovery.record import EpochEnd, Export, RecoveryHistory, get_epoch

STATUS_TIMEOUT_S = 30
POLL_INTERVAL_S = 0.05
MAX_COMMAND_COUNT = 4
# How long the operator waits for a command to take effect, before it repeats the command.
REPEAT_DELAY_S = 10


def format_lost_flag(names: Sequence[str]) -> list[str]:
    return ["--lost", ",".join(sorted(names))] if names else []


class RecoveryOperator:
    """Prints each step, so that a scenario's output is a reproduction."""

    def __init__(self, cluster: Cluster, history: RecoveryHistory, generator: random.Random) -> None:
        self.cluster = cluster
        self.history = history
        self.generator = generator
        self.start_s = time.monotonic()
        # For each epoch, the part of each other epoch that it must hold.
        self.required_seqs: dict[str, dict[str, float]] = {}

    def print_step(self, text: str) -> None:
        print(f"{time.strftime('%T')} {time.monotonic() - self.start_s:6.2f} {text}", flush=True)

    async def sleep_between(self, minimum_s: float, maximum_s: float) -> None:
        await asyncio.sleep(self.generator.uniform(minimum_s, maximum_s))

    async def kill_nodes(self, names: Sequence[str]) -> None:
        self.print_step(f"kill {names}")
        await self.cluster.stop_processes(list(names))

    def start_nodes(self, names: Sequence[str]) -> None:
        self.print_step(f"start {names}")
        self.cluster.start_stopped_processes(names)

    def wipe_disks(self, names: Sequence[str]) -> None:
        self.print_step(f"wipe {names}")
        for name in names:
            shutil.rmtree(self.cluster.get_data_directory(name))

    def isolate_endpoints(self, names: Sequence[str]) -> None:
        """Blocks exactly the links between `names` and the other endpoints."""
        is_reset = self.generator.random() < 0.5
        self.print_step(f"isolate {names}, reset={is_reset}")
        pairs = itertools.permutations(ENDPOINTS, 2)
        self.cluster.block_links([pair for pair in pairs if (pair[0] in names) != (pair[1] in names)], is_reset)

    async def run_command(self, node: str, *arguments: str) -> tuple[bool, str]:
        """Returns whether the command succeeded on `node`, and its output or error."""
        self.print_step(f"{node}$ curlew {' '.join(arguments)}")
        try:
            result = True, await self.cluster.run_admin_command(*arguments, nodes=[node])
        except ClusterError as error:
            result = False, str(error)
        self.print_step(f"{node}> {result[1]}")
        return result

    async def run_recover(self, node: str, lost: Sequence[str], *flags: str) -> tuple[bool, str]:
        return await self.run_command(node, "recover", "--accept-data-loss", *format_lost_flag(lost), *flags)

    async def expect_refusal(self, node: str, lost: Sequence[str], expected_text: str) -> None:
        was_sealed = await self.list_sealed_nodes()
        is_accepted, output = await self.run_recover(node, lost)
        is_refused = not is_accepted and expected_text in output
        self.history.require("refusals", is_refused, f"expected {expected_text!r}, got {output!r}")
        is_unchanged = was_sealed == await self.list_sealed_nodes()
        self.history.require("refusals", is_unchanged, f"the sealed nodes changed with {output!r}")

    async def expect_unknown_epoch(self, recovered_name: str, lost_name: str) -> None:
        """Gives a cursor of one node to each streaming HTTP route of the other, which must answer without data."""
        http, get_url = self.cluster.http, self.cluster.get_url
        async with http.post(f"{get_url(recovered_name)}/v1/call/readHead", json={}) as response:
            cursor = (await response.json())["cursor"]
        headers = {"Authorization": f"Bearer {self.cluster.admin_token}", "Last-Event-ID": cursor}
        for route in ("events?room=chain", "watch/readHead", f"log?after={cursor}"):
            async with http.get(f"{get_url(lost_name)}/v1/{route}", headers=headers) as response:
                text = (await response.content.readuntil(b"}")).decode()
            is_refused = "unknown_epoch" in text or "unavailable" in text
            self.history.require("unknown_epoch", is_refused, f"{lost_name} answered {route} with {text!r}")

    async def list_sealed_nodes(self) -> list[str]:
        return [name for name in NODES if (await self.cluster.get_status(name)).get("role") == "sealed"]

    async def wait_for_statuses(
        self, names: Sequence[str], is_expected: Callable[[JsonObject], object], timeout_s: float = STATUS_TIMEOUT_S
    ) -> list[JsonObject]:
        deadline_s = time.monotonic() + timeout_s
        while True:
            self.cluster.report_exited_processes()
            statuses = await asyncio.gather(*map(self.cluster.get_status, names))
            if all(map(is_expected, statuses)):
                return statuses
            if time.monotonic() > deadline_s:
                summaries = [[each.get(key) for key in ("name", "role", "epoch", "detail")] for each in statuses]
                raise ClusterError(f"unexpected statuses of {names} after {timeout_s} s: {summaries}")
            await asyncio.sleep(POLL_INTERVAL_S)

    async def wait_until_ready(self, names: Sequence[str], timeout_s: float = STATUS_TIMEOUT_S) -> str:
        """Returns the epoch in which all of `names` are ready."""
        [first] = await self.wait_for_statuses(names[:1], lambda status: status.get("ready"), timeout_s)
        epoch: str = first["epoch"]
        await self.wait_for_statuses(names, lambda status: status.get("ready") and status["epoch"] == epoch, timeout_s)
        self.print_step(f"{names} are ready in epoch {epoch}")
        return epoch

    async def wait_until_sealed(self, names: Sequence[str], *ended_epochs: str) -> None:
        await self.wait_for_statuses(names, lambda status: status.get("role") == "sealed")
        self.print_step(f"{names} are sealed")
        self.history.operation_counts["sealed"] += 1
        self.history.epoch_ends += [EpochEnd(epoch, time.monotonic()) for epoch in ended_epochs]

    async def get_applied_seq(self, names: Sequence[str]) -> int:
        statuses = await self.wait_for_statuses(names, bool)
        return max(int(status.get("appliedSeq") or 0) for status in statuses)

    def inherit_requirements(self, parent_epoch: str, parent_seq: float) -> dict[str, float]:
        return self.required_seqs.get(parent_epoch, {}) | {parent_epoch: parent_seq}

    async def recover_cluster(self, kept: Sequence[str], parent_epoch: str, parent_seq: float, *flags: str) -> str:
        """Steps 3 and 4. Returns the new epoch, which must continue `parent_epoch` through `parent_seq`."""
        lost = [name for name in NODES if name not in kept]
        await self.wait_for_statuses(kept, bool)
        for command_count in itertools.count(1):
            is_accepted, output = await self.run_recover(self.generator.choice(kept), lost, *flags)
            try:
                is_pending = is_accepted or "needs no forced recovery" in output or "is running" in output
                epoch = await self.wait_until_ready(kept, REPEAT_DELAY_S if is_pending else 1)
                break
            except ClusterError as error:
                self.print_step(str(error))
                self.history.operation_counts["repeated commands"] += 1
                if command_count == MAX_COMMAND_COUNT:
                    raise ClusterError(f"{output}; {error}") from error
        await self.record_epoch(kept, epoch, parent_epoch, parent_seq)
        return epoch

    async def record_epoch(self, names: Sequence[str], epoch: str, parent_epoch: str, parent_seq: float) -> None:
        """An interrupted command may have started an epoch that served, so `epoch` must hold all of that one too."""
        if epoch in self.history.epochs:
            raise ClusterError(f"after the recovery, {names} report that they are ready in the retired epoch {epoch}")
        cursors = (each.response.get("cursor") for each in self.history.attempts)
        served_epochs = dict.fromkeys(get_epoch(cursor) for cursor in cursors if cursor)
        new_epochs = [each for each in served_epochs if each not in [*self.history.epochs, epoch]] + [epoch]
        self.history.epochs += new_epochs
        self.required_seqs[epoch] = self.inherit_requirements(parent_epoch, parent_seq) | dict.fromkeys(new_epochs, inf)
        if time.monotonic() > self.history.upgrade_s:
            self.history.ready_times_ms[epoch] = time.time() * 1000
        self.history.operation_counts["recoveries"] += 1
        await self.export_epoch(names, epoch)

    async def export_epoch(self, names: Sequence[str], epoch: str) -> list[JsonObject]:
        start_s = time.monotonic()
        output = await self.cluster.run_admin_command("export", "entries", nodes=names)
        entries = [json.loads(line) for line in output.splitlines()]
        required_seqs = self.inherit_requirements(epoch, inf)
        self.history.exports.append(Export(f"epoch {epoch}", epoch, start_s, required_seqs, entries))
        return entries

    async def export_files(self, path: Path) -> Export:
        start_s = time.monotonic()
        output = await self.cluster.run_command("export", "entries", "--data-dir", str(path))
        export = Export(str(path), None, start_s, {}, [json.loads(line) for line in output.splitlines()])
        self.history.exports.append(export)
        return export

    async def readmit_member(self, name: str, ready_names: Sequence[str], epoch: str) -> Export | None:
        """Steps 5 and 6 for a member that has its data. Returns the contents of its kept files."""
        is_accepted, output = await self.run_command(self.generator.choice(ready_names), "member", "readmit", name)
        if not is_accepted:
            raise ClusterError(output)
        await self.wait_until_ready([*ready_names, name])
        prefix = re.search(r"DIR/(\S+)", output)
        if prefix is None:
            return None
        export = await self.export_files(self.cluster.get_data_directory(name) / prefix[1])
        if count := re.search(r"lacks (\d+) of", output):
            nonces = {entry["nonce"] for entry in await self.export_epoch(ready_names, epoch)}
            entry_count = sum(entry["nonce"] not in nonces for entry in export.entries)
            self.print_step(f"the cluster lacks {entry_count} entries of {name}")
            # Each entry is one record, and the cluster adds a few records of its own.
            is_right = entry_count <= int(count[1]) <= entry_count * 1.1 + 5
            self.history.require("missing_count", is_right, f"{entry_count} entries are missing: {output}")
        return export

    async def readmit_majority(self, names: Sequence[str], ready_names: Sequence[str], old_epoch: str) -> None:
        """`names` include a node of every quorum of `old_epoch`, so the longest of their logs must hold all of it."""
        epoch = await self.wait_until_ready(ready_names)
        if self.generator.random() < 0.5:
            exports = await asyncio.gather(*(self.readmit_member(name, ready_names, epoch) for name in names))
        else:
            exports = [await self.readmit_member(name, ready_names, epoch) for name in names]
        self.require_whole_epoch([export for export in exports if export], old_epoch)

    async def export_kept_files(self, names: Sequence[str], epoch_pattern: str) -> list[Export]:
        """Finds the sets of kept files by their documented names."""
        directories = map(self.cluster.get_data_directory, names)
        paths = [path for directory in directories for path in directory.glob(f"node-superseded-{epoch_pattern}-*")]
        prefixes = {path.with_name(path.name.split(".")[0]) for path in paths}
        return [await self.export_files(prefix) for prefix in sorted(prefixes)]

    async def check_kept_files(self, names: Sequence[str], epoch: str) -> None:
        """As `readmit_majority`, for nodes that have rejoined."""
        self.require_whole_epoch(await self.export_kept_files(names, epoch), epoch)

    def require_whole_epoch(self, exports: list[Export], epoch: str) -> None:
        self.history.require("kept_files", bool(exports), f"no member has kept files of epoch {epoch}")
        if exports:
            max(exports, key=lambda export: len(export.entries)).required_seqs = {epoch: inf}
