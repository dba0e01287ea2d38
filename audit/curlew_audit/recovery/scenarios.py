"""The recovery scenarios. Each starts with a healthy cluster under load, and ends once all members can rejoin."""

import asyncio
import re
import shutil
import signal
import time
from collections.abc import Awaitable, Callable, Sequence
from contextlib import suppress
from math import inf
from pathlib import Path

from curlew_audit.cluster import ENDPOINTS, GATEWAY, NODES, ClusterError
from curlew_audit.disk_faults import corrupt_files, restore_copy, restore_snapshot, take_snapshot
from curlew_audit.recovery.operator import RecoveryOperator
from curlew_audit.recovery.random_steps import repair_cluster, run_random_steps

# What a node logs at the steps of a recovery or a readmission.
STEP_PATTERNS = [rb"sealed, because", rb"starting a new epoch", rb"joining under a new id"]
READMISSION_PATTERNS = [rb"superseded", rb"installing a checkpoint", rb"joining under a new id"]
STEP_TIMEOUT_S = 8
RANDOM_STEP_COUNT = 20
# Lets a stopped process finish its system calls.
SIGNAL_DELAY_S = 0.2
LOG_POLL_INTERVAL_S = 0.001
# Stretches the steps of a command, so that a fault can fall between them.
LINK_DELAY_S = 0.015


class Scenarios:
    """`kept` is a random minority, and `lost` the other members."""

    def __init__(self, operator: RecoveryOperator, binary: Path) -> None:
        self.operator = operator
        self.binary = binary
        self.cluster = operator.cluster
        self.generator = operator.generator
        self.first_epoch = operator.history.epochs[0]
        names = self.generator.sample(NODES, len(NODES))
        self.kept, self.lost = names[:2], names[2:]

    def keep_one_or_two_members(self) -> None:
        if self.generator.random() < 0.3:
            self.lost.append(self.kept.pop())

    def isolate_kept_members(self) -> None:
        self.operator.isolate_endpoints(self.kept + [GATEWAY] * (self.generator.random() < 0.5))

    async def recover_kept_members(self, parent_seq: float | None = None) -> str:
        parent_seq = await self.operator.get_applied_seq(self.kept) if parent_seq is None else parent_seq
        epoch = await self.operator.recover_cluster(self.kept, self.first_epoch, parent_seq)
        await self.operator.sleep_between(0.5, 3)
        return epoch

    async def kill_majority_without_loss(self) -> None:
        """Kills `lost` in an order that leaves every acknowledged write on `kept[0]`, and `kept[1]` behind."""
        operator = self.operator
        await operator.kill_nodes([self.lost[0], self.kept[1]])
        await operator.sleep_between(1, 4)
        await operator.wait_until_ready([self.kept[0], *self.lost[1:]])
        await operator.kill_nodes(self.lost)
        operator.start_nodes(self.kept)

    async def return_lost_members(self) -> None:
        self.operator.start_nodes(self.lost)
        self.operator.isolate_endpoints([])
        await self.operator.wait_until_sealed(self.lost, self.first_epoch)
        await self.operator.sleep_between(0, 1.5)
        await self.operator.readmit_majority(self.lost, self.kept, self.first_epoch)

    def copy_disks(self, names: Sequence[str]) -> None:
        self.operator.print_step(f"copy the directories of {names}")
        for directory in map(self.cluster.get_data_directory, names):
            shutil.copytree(directory, directory.with_suffix(".copy"))

    async def take_snapshots(self, names: Sequence[str]) -> None:
        self.operator.print_step(f"take snapshots of {names}")
        self.cluster.send_signal(names, signal.SIGSTOP)
        await asyncio.sleep(SIGNAL_DELAY_S)
        for name in names:
            take_snapshot(self.cluster.get_data_directory(name))
        self.cluster.send_signal(names, signal.SIGCONT)

    def restore_snapshots(self, names: Sequence[str]) -> None:
        self.operator.print_step(f"restore the snapshots of {names}")
        for name in names:
            restore_snapshot(self.cluster.get_data_directory(name))

    def restore_disks(self, names: Sequence[str]) -> None:
        self.operator.print_step(f"restore the copies of {names}")
        for directory in map(self.cluster.get_data_directory, names):
            restore_copy(directory.with_suffix(".copy"), directory, keep_inodes=False)

    async def wait_for_step(self, names: Sequence[str], patterns: list[bytes]) -> None:
        """Returns shortly after one of `names` has logged a random one of `patterns`."""
        pattern, delay_s = self.generator.choice(patterns), self.generator.choice([0, 0, 0.01, 0.04, 0.1, 0.2])
        offsets = {path: path.stat().st_size for path in (self.cluster.directory / f"{name}.log" for name in names)}
        with suppress(TimeoutError):
            async with asyncio.timeout(STEP_TIMEOUT_S):
                while not any(re.search(pattern, path.read_bytes()[offset:]) for path, offset in offsets.items()):
                    await asyncio.sleep(LOG_POLL_INTERVAL_S)
                await asyncio.sleep(delay_s)
                self.operator.print_step(f"{delay_s} s have passed since {pattern!r}")
                self.cluster.history.operation_counts["interrupted steps"] += 1

    async def interrupt_nodes(self, candidates: Sequence[str]) -> None:
        """Kills, pauses or isolates some of `candidates`, and then ends that fault."""
        operator = self.operator
        names = self.generator.sample(candidates, self.generator.randint(1, len(candidates)))
        fault = self.generator.choice(["kill", "kill", "pause", "isolate"])
        if fault == "kill":
            await operator.kill_nodes(names)
            await operator.sleep_between(0, 1)
            operator.start_nodes(names)
        elif fault == "pause":
            self.cluster.send_signal(names, signal.SIGSTOP)
            operator.print_step(f"pause {names}")
            await operator.sleep_between(0.2, 11)
            self.cluster.send_signal(names, signal.SIGCONT)
        else:
            operator.isolate_endpoints(names[:1])
            await operator.sleep_between(0.2, 11)
            operator.isolate_endpoints([])

    async def run_dead_majority(self) -> None:
        """The manual's procedure and its refusals, with each of the three ways to bring a member back."""
        operator = self.operator
        await operator.expect_refusal(self.kept[0], [], "needs no forced recovery")
        await self.kill_majority_without_loss()
        await operator.wait_for_statuses(self.kept, bool)
        await operator.expect_refusal(self.kept[1], self.lost[1:], f"--lost {','.join(sorted(self.lost))}")
        await operator.expect_refusal(self.kept[1], [*self.lost, self.kept[0]], "but answers")
        epoch = await self.recover_kept_members(inf)
        wiped, readmitted, removed = self.generator.sample(self.lost, 3)
        operator.wipe_disks([wiped, removed])
        operator.start_nodes([wiped, readmitted])
        await operator.run_command(self.kept[0], "member", "remove", removed)
        await operator.wait_until_sealed([readmitted], self.first_epoch)
        await operator.run_command(self.kept[0], "status")
        await operator.readmit_member(readmitted, self.kept, epoch)
        operator.start_nodes([removed])
        address = self.cluster.get_peer_address(removed, removed)
        await operator.run_command(self.kept[0], "member", "add", removed, address)

    async def run_cut_off_majority(self) -> None:
        """The lost members keep serving during the recovery."""
        self.keep_one_or_two_members()
        self.isolate_kept_members()
        await self.operator.sleep_between(0, 2)
        await self.recover_kept_members()
        await self.operator.expect_unknown_epoch(self.kept[0], self.lost[0])
        await self.return_lost_members()

    async def run_gateway_on_both_sides(self) -> None:
        """The standalone gateway reaches both epochs, must follow the new one, and must find it after a restart."""
        operator = self.operator
        self.keep_one_or_two_members()
        links = [(kept, lost) for kept in self.kept for lost in self.lost]
        self.cluster.block_links(links + [(lost, kept) for kept, lost in links])
        await self.recover_kept_members()
        await operator.wait_until_ready([*self.kept, GATEWAY])
        await operator.sleep_between(1, 2)
        await operator.kill_nodes([GATEWAY])
        operator.start_nodes([GATEWAY])
        await operator.wait_until_ready([*self.kept, GATEWAY])
        await self.return_lost_members()

    async def run_returning_majority(self) -> None:
        """The lost members boot and run tasks without the recovered ones, before and after their first contact."""
        operator = self.operator
        self.keep_one_or_two_members()
        await operator.kill_nodes(self.lost)
        await self.recover_kept_members()
        await operator.kill_nodes(self.kept)
        operator.start_nodes(self.lost)
        await operator.wait_until_ready(self.lost)
        await operator.sleep_between(0.5, 2)
        operator.start_nodes(self.kept)
        await operator.wait_until_sealed(self.lost, self.first_epoch)
        await operator.sleep_between(0.3, 1)
        await operator.kill_nodes(self.lost)
        self.isolate_kept_members()
        operator.start_nodes(self.lost)
        await operator.sleep_between(4, 5)
        await self.return_lost_members()

    async def run_removed_majority(self) -> None:
        """One side removes the other, also from `--peers`. The lost members must stop at first contact all the same."""
        operator = self.operator
        self.isolate_kept_members()
        await self.recover_kept_members()
        remaining, removed = self.generator.sample([self.kept, self.lost], 2)
        for name in removed:
            await operator.run_command(remaining[0], "member", "remove", name)
        await operator.kill_nodes(remaining)
        self.cluster.peer_names |= dict.fromkeys(remaining, remaining)
        operator.start_nodes(remaining)
        await operator.wait_until_ready(remaining)
        operator.isolate_endpoints([])
        await operator.wait_until_sealed(self.lost, self.first_epoch)
        for name in self.lost if removed == self.lost else []:
            await operator.run_command(self.kept[0], "member", "add", name, self.cluster.get_peer_address(name, name))
        await operator.readmit_majority(self.lost, self.kept, self.first_epoch)

    async def run_foreign_directory(self) -> None:
        """An isolated member starts on the directory of a cluster of one node with its name."""
        operator, names = self.operator, self.kept[:1]
        await operator.kill_nodes(names)
        operator.wipe_disks(names)
        operator.isolate_endpoints(names)
        self.cluster.peer_names[names[0]] = names
        operator.start_nodes(names)
        await operator.run_command(names[0], "init")
        await operator.wait_until_ready(names)
        await operator.kill_nodes(names)
        self.cluster.peer_names[names[0]] = NODES
        operator.start_nodes(names)
        for _ in range(2):
            await operator.sleep_between(4, 5)
            status = await self.cluster.get_status(names[0])
            is_ignored = not status["ready"] and not await operator.list_sealed_nodes()
            operator.history.require("foreign", is_ignored, f"the node is ready, or a node is sealed: {status}")
            operator.isolate_endpoints([])
        await operator.kill_nodes(names)
        operator.wipe_disks(names)
        operator.start_nodes(names)

    async def run_interrupted_command(self) -> None:
        """Members are killed, paused or isolated between the steps of two commands in a row."""
        await self.kill_majority_without_loss()
        self.cluster.send_proxy_command({"delay_s": LINK_DELAY_S})
        for _ in range(2):
            await self.operator.wait_for_statuses(self.kept, bool)
            command = asyncio.create_task(self.operator.run_recover(self.generator.choice(self.kept), self.lost))
            await self.wait_for_step(self.kept, STEP_PATTERNS)
            await self.interrupt_nodes(self.kept)
            await command
        await self.recover_kept_members(inf)
        self.cluster.send_proxy_command({"delay_s": 0})
        await self.return_lost_members()

    async def run_return_during_command(self) -> None:
        """A serving majority comes back between two steps. Its epoch then continues, or its files are kept."""
        operator = self.operator
        self.isolate_kept_members()
        self.cluster.send_proxy_command({"delay_s": LINK_DELAY_S})
        parent_seq = await operator.get_applied_seq(self.kept)
        command = asyncio.create_task(operator.run_recover(self.kept[0], self.lost))
        await self.wait_for_step(self.kept, STEP_PATTERNS)
        await operator.kill_nodes(self.generator.sample(self.kept, self.generator.randint(0, 2)))
        operator.isolate_endpoints([])
        await operator.sleep_between(0, 1)
        operator.start_nodes(self.kept)
        await command
        self.cluster.send_proxy_command({"delay_s": 0})
        await operator.sleep_between(5, 6)
        if set(self.lost) <= set(await operator.list_sealed_nodes()):
            epoch = await operator.wait_until_ready(self.kept)
            await operator.record_epoch(self.kept, epoch, self.first_epoch, parent_seq)
            await self.return_lost_members()
            return
        for name in self.kept:
            detail = (await self.cluster.get_status(name)).get("detail") or ""
            operator.print_step(f"{name}: {detail}")
            if "member readmit" in detail:
                await operator.readmit_member(name, self.lost, self.first_epoch)

    async def run_concurrent_commands(self) -> None:
        """Four operators give the command at about the same time."""

        async def recover_after_delay(node: str) -> None:
            await asyncio.sleep(self.generator.choice([0, 0, 0.03, 1.95, 2.05]))
            await self.operator.run_recover(node, self.lost)

        await self.kill_majority_without_loss()
        self.cluster.send_proxy_command({"delay_s": LINK_DELAY_S})
        await self.operator.sleep_between(0.5, 4)
        await asyncio.gather(*map(recover_after_delay, self.kept * 2))
        await self.recover_kept_members(inf)
        self.cluster.send_proxy_command({"delay_s": 0})
        await self.return_lost_members()

    async def run_rival_recoveries(self) -> None:
        """Both sides of a partition are recovered and serve. They seal each other, and `--from` chooses one."""
        operator = self.operator
        stopped, *rivals = self.lost
        await operator.kill_nodes([stopped])
        self.isolate_kept_members()
        sides = self.generator.sample([self.kept, rivals], 2)
        epochs = [
            await operator.recover_cluster(side, self.first_epoch, await operator.get_applied_seq(side))
            for side in sides
        ]
        operator.history.rival_epochs.append((epochs[0], epochs[1]))
        await operator.sleep_between(1, 3)
        operator.start_nodes([stopped])
        operator.isolate_endpoints([])
        await operator.wait_until_sealed(NODES, self.first_epoch, *epochs)
        await operator.expect_refusal(self.generator.choice(NODES), [], "--from NAME")
        flags = ["--from", self.generator.choice(self.kept)]
        if self.generator.random() < 0.6:
            command = asyncio.create_task(operator.run_recover(self.generator.choice(NODES), [], *flags))
            await self.wait_for_step(NODES, STEP_PATTERNS[1:] + READMISSION_PATTERNS)
            await self.interrupt_nodes(NODES)
            await command
        await operator.recover_cluster(NODES, epochs[sides.index(self.kept)], inf, *flags)
        await operator.check_kept_files(rivals, epochs[sides.index(rivals)])

    async def run_second_recovery(self) -> None:
        """One of the two recovered members is lost too, while the first lost members return with their data."""
        operator = self.operator
        await self.kill_majority_without_loss()
        epoch = await self.recover_kept_members(inf)
        survivor, stopped = self.generator.sample(self.kept, 2)
        await operator.kill_nodes([stopped])
        operator.start_nodes(self.lost)
        await operator.wait_until_sealed(self.lost, self.first_epoch)
        _, output = await operator.run_recover(self.generator.choice(self.lost), [stopped])
        flags = ["--from", survivor] if "--from NAME" in output else []
        await operator.recover_cluster([survivor, *self.lost], epoch, inf, *flags)
        operator.start_nodes([stopped])
        await operator.wait_until_sealed([stopped], epoch)
        await operator.readmit_majority([stopped], self.lost, epoch)

    async def run_abandoned_recovery(self) -> None:
        """The recovered members are lost after they have sealed the others, which are then recovered in turn."""
        operator = self.operator
        self.keep_one_or_two_members()
        self.isolate_kept_members()
        epoch = await self.recover_kept_members()
        operator.isolate_endpoints([])
        await operator.wait_until_sealed(self.lost, self.first_epoch)
        await operator.kill_nodes(self.kept)
        await operator.recover_cluster(self.lost, self.first_epoch, inf)
        await operator.wait_until_ready([*self.lost, GATEWAY])
        operator.start_nodes(self.kept)
        await operator.wait_until_sealed(self.kept, epoch)
        await operator.readmit_majority(self.kept, self.lost, epoch)

    async def run_damaged_majority(self) -> None:
        """A majority restarts on wiped, corrupted or old disks, so the command needs no `--lost`."""
        operator = self.operator
        await operator.kill_nodes(self.lost[:1])
        self.copy_disks(self.lost[:1])
        operator.start_nodes(self.lost)
        await operator.wait_until_ready(NODES)
        await self.kill_majority_without_loss()
        self.restore_disks(self.lost[:1])
        if self.generator.random() < 0.5:
            corrupt_files(self.cluster.get_data_directory(self.lost[0]), self.generator)
        operator.wipe_disks(self.lost[1:])
        operator.start_nodes(self.lost)
        await operator.sleep_between(0.5, 4)
        if self.generator.random() < 0.6:
            command = asyncio.create_task(operator.run_recover(self.generator.choice(NODES), []))
            await self.wait_for_step(NODES, STEP_PATTERNS)
            await self.interrupt_nodes(NODES)
            await command
        await operator.recover_cluster(NODES, self.first_epoch, inf)

    async def run_moved_directories(self) -> None:
        """Every node restarts on a copy of its latest files, and nothing may be lost."""
        await self.operator.kill_nodes(NODES)
        self.copy_disks(NODES)
        self.restore_disks(NODES)
        self.operator.start_nodes(NODES)
        await self.operator.recover_cluster(NODES, self.first_epoch, inf)

    async def run_interrupted_readmission(self) -> None:
        """Members are killed, paused or isolated while a sealed one keeps its files and fetches the state."""
        operator = self.operator
        self.isolate_kept_members()
        await self.recover_kept_members()
        operator.isolate_endpoints([])
        await operator.wait_until_sealed(self.lost, self.first_epoch)
        for name in self.lost:
            command = asyncio.create_task(operator.run_command(self.kept[0], "member", "readmit", name))
            await self.wait_for_step([name], READMISSION_PATTERNS)
            await self.interrupt_nodes([name] if self.generator.random() < 0.6 else [name, *self.kept])
            is_accepted, _ = await command
            await operator.wait_until_ready(self.kept)
            if not is_accepted:
                await operator.run_command(self.kept[0], "member", "readmit", name)
            await operator.wait_until_ready([*self.kept, name])
        await operator.check_kept_files(self.lost, self.first_epoch)

    async def run_rollback_past_recovery(self) -> None:
        """After the readmissions, two members are rolled back to before the recovery, or to one of its steps."""
        operator = self.operator
        await self.kill_majority_without_loss()
        names = self.generator.sample(NODES, 2)
        await operator.wait_for_statuses(self.kept, bool)
        command = asyncio.create_task(operator.run_recover(self.kept[0], self.lost))
        if self.generator.random() < 0.5:
            await self.wait_for_step(self.kept, STEP_PATTERNS)
        await self.take_snapshots(names)
        await command
        epoch = await self.recover_kept_members(inf)
        await self.return_lost_members()
        await operator.kill_nodes(NODES if self.generator.random() < 0.5 else names)
        self.restore_snapshots(names)
        operator.start_nodes(NODES)
        others = [name for name in NODES if name not in names]
        await operator.wait_until_ready(others)
        await operator.sleep_between(2, 3)
        for name in await operator.list_sealed_nodes():
            await operator.readmit_member(name, others, epoch)

    async def run_rollback_beside_holder(self) -> None:
        """A rolled-back node must not elect two lagging ones, while it alone reaches a node with the newer entries."""
        operator = self.operator
        rolled_back, holder, stopped = self.lost
        await operator.kill_nodes(self.kept)
        await self.take_snapshots([rolled_back])
        await operator.sleep_between(2, 3)
        await operator.kill_nodes(self.lost if self.generator.random() < 0.7 else [rolled_back, stopped])
        self.restore_snapshots([rolled_back])
        self.cluster.block_links([link for name in self.kept for link in ((name, holder), (holder, name))])
        operator.start_nodes([holder])
        await operator.wait_for_statuses([holder], bool)
        operator.start_nodes([rolled_back, *self.kept])
        await operator.sleep_between(13, 14)
        operator.isolate_endpoints([])
        operator.start_nodes(NODES)

    async def run_rollback_of_all_nodes(self) -> None:
        """The epoch loses records and uses their sequence numbers again, so listeners must get gap notices."""
        operator = self.operator
        operator.history.unchecked_promises += ["durable", "one_history", "linearizable"]
        await self.take_snapshots(NODES)
        await operator.kill_nodes([await self.cluster.find_leader()])
        await operator.sleep_between(0.1, 1)
        await operator.kill_nodes(ENDPOINTS)
        self.restore_snapshots(NODES)
        operator.start_nodes(ENDPOINTS)

    async def run_random_commands(self) -> None:
        """Recoveries and readmissions at random, on any side of changing partitions."""
        self.operator.history.unchecked_promises.append("serial_keys")
        await run_random_steps(self.operator, RANDOM_STEP_COUNT)
        await repair_cluster(self.operator)

    async def upgrade_processes(self, names: Sequence[str]) -> None:
        await self.cluster.stop_processes(list(ENDPOINTS), self.generator.choice([signal.SIGTERM, signal.SIGKILL]))
        self.operator.print_step("upgrade")
        self.cluster.binary, self.cluster.has_live_queries = self.binary, True
        history = self.operator.history
        history.upgrade_s = time.monotonic()
        # An epoch that the earlier release recovered skips its serial keys now.
        history.ready_times_ms |= dict.fromkeys(history.epochs[1:], time.time() * 1000)
        self.operator.start_nodes(names)

    async def recover_with_old_release(self) -> str:
        parent_seq = await self.operator.get_applied_seq(self.kept)
        await self.operator.sleep_between(1.5, 2)
        await self.operator.run_recover(self.kept[0], [])
        # That release can briefly report that it is ready in the retired epoch.
        await self.operator.wait_for_statuses(self.kept, lambda status: status and status["epoch"] != self.first_epoch)
        epoch = await self.operator.wait_until_ready(self.kept)
        await self.operator.record_epoch(self.kept, epoch, self.first_epoch, parent_seq)
        await self.operator.sleep_between(0.5, 4)
        return epoch

    async def run_upgrade(self) -> None:
        """A cluster of the earlier release is upgraded, and then recovered beside a cut-off majority."""
        await self.upgrade_processes(ENDPOINTS)
        if await self.operator.wait_until_ready(ENDPOINTS) != self.first_epoch:
            raise ClusterError("the upgrade changed the epoch")
        await self.operator.export_epoch(NODES, self.first_epoch)
        await self.run_cut_off_majority()

    async def run_upgrade_with_lost_members(self) -> None:
        """The earlier release has recovered the cluster, and its lost members first return after the upgrade."""
        self.keep_one_or_two_members()
        self.isolate_kept_members()
        await self.operator.sleep_between(1, 2)
        await self.operator.kill_nodes(self.lost)
        self.cluster.block_links([], reset=True)
        await self.recover_with_old_release()
        await self.upgrade_processes(ENDPOINTS)
        await self.return_lost_members()

    async def run_upgrade_with_rivals(self) -> None:
        """Under the earlier release, a recovery has met the majority that kept serving."""
        self.operator.history.unchecked_promises.append("serial_keys")
        self.isolate_kept_members()
        await self.recover_with_old_release()
        self.operator.isolate_endpoints([])
        await self.operator.sleep_between(0.5, 8)
        await self.upgrade_processes(ENDPOINTS)
        await repair_cluster(self.operator)

    async def run_upgrade_after_rejoin(self) -> None:
        """The earlier release has recovered the cluster and taken its lost members back. This one recovers it again."""
        operator = self.operator
        await operator.kill_nodes(self.lost)
        epoch = await self.recover_with_old_release()
        for index, name in enumerate(self.lost):
            operator.start_nodes([name])
            await operator.wait_until_ready(self.kept + self.lost[: index + 1])
        self.first_epoch = epoch
        await self.run_upgrade()


Scenario = Callable[[Scenarios], Awaitable[None]]
SCENARIOS: dict[str, Scenario] = {
    name.removeprefix("run_"): method for name, method in vars(Scenarios).items() if name.startswith("run_")
}
