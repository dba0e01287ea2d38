"""The seeded fault schedule. Every fault stays inside the fault model of docs/operations/recovery.md."""

import asyncio
import itertools
import random
import re
import shutil
import signal
import time
from collections.abc import Awaitable, Callable, Coroutine
from contextlib import suppress
from functools import partial

from curlew_audit.callers import run_flooding_caller
from curlew_audit.client import create_client
from curlew_audit.cluster import GATEWAY, NODES, Cluster, ClusterError
from curlew_audit.disk_faults import corrupt_files, restore_copy
from curlew_audit.history import FLOODING_SUBJECT, Fault, Isolation
from curlew_audit.movers import check_connection_limit, crowd_endpoint
from curlew_audit.operations import Operator

Injection = Callable[[], Awaitable[None]]
FLOODING_CALLER_COUNT = 700
FLOOD_DURATION_S = 4
TRANSFER_DURATION_S = 5
ELECTION_TIMEOUT_S = 5
FETCH_TIMEOUT_S = 10
REPEATED_DEPLOY_COUNT = 3
# The faults between two samples of the log.
LOG_SAMPLE_PERIOD = 4


class FaultInjector:
    """Injects one fault at a time, and waits after each until all nodes are ready."""

    def __init__(self, cluster: Cluster, operator: Operator, seed: int) -> None:
        self.cluster = cluster
        self.operator = operator
        self.seed = seed
        self.generator = random.Random(seed)

    async def run_schedule(self, duration_s: float) -> None:
        """Runs shuffled rounds of every fault until `duration_s` has passed."""
        with_majority: dict[str, Injection] = {
            "kill_follower": partial(self.stop_nodes, 1, with_leader=False),
            "kill_leader": partial(self.stop_nodes, 1, with_leader=True),
            "terminate_leader": partial(self.stop_nodes, 1, with_leader=True, signal_number=signal.SIGTERM),
            "kill_gateway": partial(self.cluster.stop_processes, [GATEWAY]),
            "terminate_gateway": partial(self.cluster.stop_processes, [GATEWAY], signal.SIGTERM),
            "crowd_and_terminate_follower": self.crowd_and_terminate_follower,
            "crowd_gateway_and_pause_followers": self.crowd_gateway_and_pause_followers,
            "block_gateway_links": self.block_gateway_links,
            "pause_leader": partial(self.pause_nodes, 1),
            "isolate_leader": partial(self.isolate_nodes, 1),
            "isolate_leader_and_follower": partial(self.isolate_nodes, 2),
            "isolate_replicas": partial(self.isolate_nodes, 0, with_replicas=True),
            "isolate_minority_with_replicas": partial(self.isolate_nodes, 2, with_replicas=True),
            "wipe_replica": self.wipe_replica,
            "demote_and_promote_voter": self.demote_and_promote_voter,
            "transfer_leadership": self.transfer_leadership,
            "deploy_repeatedly": self.deploy_repeatedly,
            "block_leader_outbound": partial(self.block_one_way, is_outbound=True),
            "block_leader_inbound": partial(self.block_one_way, is_outbound=False),
            "remove_and_add_member": self.remove_and_add_member,
            "deploy_and_kill_leader": self.deploy_and_kill_leader,
            "overload_by_one_caller": self.overload_by_one_caller,
            "overload_and_kill_leader": self.overload_and_kill_leader,
            "export_and_pause_leader": self.export_and_pause_leader,
            "back_up_and_kill_leader": self.back_up_and_kill_leader,
        }
        without_majority: dict[str, Injection] = {
            "kill_majority": partial(self.stop_nodes, 3, with_leader=True),
            "kill_all": partial(self.stop_nodes, 5, with_leader=True),
            "terminate_all": partial(self.stop_nodes, 5, with_leader=True, signal_number=signal.SIGTERM),
            "pause_majority": partial(self.pause_nodes, 3),
            "pause_majority_past_call_timeout": partial(self.pause_nodes, 3, minimum_s=11),
            "restart_bare_majority": self.restart_bare_majority,
            "wipe_during_partitions": self.wipe_during_partitions,
            "remove_member_during_partitions": self.remove_member_during_partitions,
            "transfer_during_slow_syncs": self.transfer_during_slow_syncs,
            "stall_syncs_and_kill_leader": self.stall_syncs_and_kill_leader,
            "transfer_during_partitions": self.transfer_during_partitions,
            "block_random_links": self.block_random_links,
            "kill_successive_leaders": self.kill_successive_leaders,
            "lag_then_kill_leader": self.lag_then_kill_leader,
            "interrupt_catch_up": self.interrupt_catch_up,
            "wipe_disks": partial(self.damage_disks, is_wipe=True),
            "corrupt_disks": partial(self.damage_disks, is_wipe=False),
            "restore_old_copies": partial(self.restore_old_copies, keep_inodes=False),
            "roll_back_in_place": partial(self.restore_old_copies, keep_inodes=True),
            "interrupt_backfill": partial(self.interrupt_operation, "backfill"),
            "interrupt_failing_backfill": partial(self.interrupt_operation, "failing backfill"),
            "interrupt_import": partial(self.interrupt_operation, "import"),
        }
        injections = with_majority | without_majority
        order_generator = random.Random(self.seed)
        rounds = (order_generator.sample(list(injections), len(injections)) for _ in itertools.count())
        start_s = time.monotonic()
        for index, name in enumerate(itertools.chain.from_iterable(rounds)):
            fault = Fault(name, time.monotonic(), float("inf"), keeps_majority=name in with_majority)
            if fault.start_s - start_s > duration_s:
                return
            # A fault draws a number of values that depends on the files, which must not shift the later faults.
            self.generator = random.Random(f"{self.seed}:{index}")
            print(f"{time.strftime('%T')} fault {index}: {name}", flush=True)
            self.cluster.history.faults.append(fault)
            await injections[name]()
            fault.end_s = time.monotonic()
            self.cluster.block_links([], reset=self.generator.random() < 0.5)
            await self.cluster.wait_until_ready()
            await self.cluster.compare_state_hashes()
            if index % LOG_SAMPLE_PERIOD == 0:
                await self.cluster.sample_log()
            await self.sleep_between(0.2, 1)

    async def sleep_between(self, minimum_s: float, maximum_s: float) -> None:
        await asyncio.sleep(self.generator.uniform(minimum_s, maximum_s))

    async def choose_nodes(self, count: int, with_leader: bool) -> list[str]:
        leader = await self.cluster.find_leader()
        followers = [name for name in self.generator.sample(NODES, len(NODES)) if name != leader]
        return ([leader, *followers] if with_leader else followers)[:count]

    async def choose_minority(self) -> list[str]:
        return await self.choose_nodes(self.generator.randint(1, 2), with_leader=self.generator.random() < 0.6)

    async def stop_nodes(self, count: int, with_leader: bool, signal_number: signal.Signals = signal.SIGKILL) -> None:
        await self.cluster.stop_processes(await self.choose_nodes(count, with_leader), signal_number)
        await self.sleep_between(0, 3)

    async def pause_nodes(self, count: int, minimum_s: float = 0.3) -> None:
        names = await self.choose_nodes(count, with_leader=True)
        self.cluster.send_signal(names, signal.SIGSTOP)
        await self.sleep_between(minimum_s, minimum_s + 3.5)
        self.cluster.send_signal(names, signal.SIGCONT)

    async def crowd_and_terminate_follower(self) -> None:
        [name] = await self.choose_nodes(1, with_leader=False)
        client = await create_client(self.cluster, self.seed, "crowd")
        async with crowd_endpoint(client, name):
            await self.sleep_between(4, 5)
            await check_connection_limit(client, name)
            await self.cluster.stop_processes([name], signal.SIGTERM)
            await self.sleep_between(0.5, 1)

    async def crowd_gateway_and_pause_followers(self) -> None:
        """The gateway's streams and queries must leave each follower in turn."""
        async with crowd_endpoint(await create_client(self.cluster, self.seed, "crowd"), GATEWAY):
            for name in await self.choose_nodes(len(NODES) - 1, with_leader=False):
                await self.sleep_between(0.2, 0.5)
                self.cluster.send_signal([name], signal.SIGSTOP)
                await self.sleep_between(0.1, 1.2)
                self.cluster.send_signal([name], signal.SIGCONT)

    async def block_gateway_links(self) -> None:
        """Holds back the bytes that two nodes at a time send to the gateway, so that they arrive after newer ones."""
        for _ in range(8):
            self.cluster.block_links((name, GATEWAY) for name in self.generator.sample(NODES, 2))
            await self.sleep_between(0.05, 1)

    async def isolate_nodes(self, count: int, with_replicas: bool = False) -> None:
        """Two voters and two replicas are most of the seven members, but no majority of the voters."""
        names = await self.choose_nodes(count, with_leader=True) + (self.cluster.replicas if with_replicas else [])
        self.cluster.block_links(
            pair
            for pair in itertools.permutations(self.cluster.endpoints, 2)
            if (pair[0] in names) != (pair[1] in names)
        )
        start_s = time.monotonic()
        await self.sleep_between(3, 5)
        self.cluster.history.isolations.append(Isolation(names, start_s, time.monotonic()))

    async def wipe_replica(self) -> None:
        name = self.generator.choice(self.cluster.replicas)
        await self.cluster.stop_processes([name])
        await asyncio.to_thread(shutil.rmtree, self.cluster.get_data_directory(name))

    async def demote_and_promote_voter(self) -> None:
        [name] = await self.choose_nodes(1, with_leader=self.generator.random() < 0.5)
        await self.cluster.run_admin_command("member", "demote", name)
        await self.sleep_between(0.5, 2)
        await self.cluster.run_admin_command("member", "promote", name)

    async def transfer_leadership(self) -> None:
        """Moves the leadership between random voters for `TRANSFER_DURATION_S`. A single transfer may fail."""
        end_s = time.monotonic() + TRANSFER_DURATION_S
        while time.monotonic() < end_s:
            [name] = await self.choose_nodes(1, with_leader=False)
            with suppress(ClusterError):
                await self.cluster.run_admin_command("leader", "transfer", name, "--timeout", "2s")
                self.cluster.history.operation_counts["leader transfers"] += 1
            await self.sleep_between(0, 0.1)

    async def transfer_during_partitions(self) -> None:
        await asyncio.gather(self.block_random_links(), self.transfer_leadership())

    async def transfer_during_slow_syncs(self) -> None:
        assert self.cluster.preload is not None
        with self.cluster.preload.delay_syncs(NODES, self.generator.choice([50, 200, 400])):
            await self.transfer_leadership()

    async def stall_syncs_and_kill_leader(self) -> None:
        """Two of the four survivors stall once a successor leads. They answer its heartbeats, but it cannot commit."""
        assert self.cluster.preload is not None
        preload, leader = self.cluster.preload, await self.cluster.find_leader()
        survivors = [name for name in NODES if name != leader]
        # The slow syncs leave time between the election and its first commit.
        with preload.delay_syncs(survivors, 200):
            await self.sleep_between(0.5, 1)
            # The leader can still commit and answer the entries that are being synced, and no survivor learns of that.
            self.cluster.block_links((leader, name) for name in survivors)
            await self.sleep_between(0.2, 0.25)
            await self.cluster.stop_processes([leader])
            deadline_s = time.monotonic() + ELECTION_TIMEOUT_S
            while time.monotonic() < deadline_s:
                successor = await self.cluster.find_leader()
                if (await self.cluster.get_status(successor)).get("role") == "leader":
                    break
            stalled = self.generator.sample([name for name in survivors if name != successor], 2)
            with preload.delay_syncs(stalled, 60_000):
                await self.sleep_between(4, 5)

    async def deploy_repeatedly(self) -> None:
        """Changes the fields of app/layouts.ts while the leader changes and the gateway switches nodes."""

        async def deploy_versions() -> None:
            for _ in range(REPEATED_DEPLOY_COUNT):
                await self.operator.deploy_with_backfill()

        await asyncio.gather(deploy_versions(), self.transfer_leadership(), self.block_gateway_links())

    async def block_one_way(self, is_outbound: bool) -> None:
        leader = await self.cluster.find_leader()
        self.cluster.block_links((leader, name) if is_outbound else (name, leader) for name in self.cluster.endpoints)
        await self.sleep_between(2, 4)

    async def block_random_links(self) -> None:
        for _ in range(8):
            directions = [
                pair for pair in itertools.permutations(self.cluster.endpoints, 2) if self.generator.random() < 0.3
            ]
            self.cluster.block_links(directions, reset=self.generator.random() < 0.3)
            await self.sleep_between(0.1, 1.2)

    async def kill_successive_leaders(self) -> None:
        for _ in range(5):
            await self.cluster.stop_processes([await self.cluster.find_leader()])
            await self.sleep_between(0, 0.5)
            self.cluster.start_stopped_processes()
            await self.sleep_between(0.1, 0.8)

    async def restart_then_kill_leader(self) -> None:
        """Forces an election while the restarted nodes catch up."""
        self.cluster.start_stopped_processes()
        await self.sleep_between(0, 1)
        await self.cluster.stop_processes([await self.cluster.find_leader()])

    async def lag_then_kill_leader(self) -> None:
        await self.cluster.stop_processes(await self.choose_minority())
        await self.sleep_between(8, 12)
        await self.restart_then_kill_leader()

    async def damage_disks(self, is_wipe: bool) -> None:
        names = await self.choose_minority()
        await self.cluster.stop_processes(names)
        for directory in map(self.cluster.get_data_directory, names):
            if is_wipe:
                await asyncio.to_thread(shutil.rmtree, directory)
            else:
                await asyncio.to_thread(corrupt_files, directory, self.generator)
        await self.restart_then_kill_leader()

    async def interrupt_catch_up(self) -> None:
        """Wipes a node, and kills it or its source while the checkpoint arrives. A short log needs no checkpoint."""
        [name] = await self.choose_nodes(1, with_leader=False)
        await self.cluster.stop_processes([name])
        await asyncio.to_thread(shutil.rmtree, self.cluster.get_data_directory(name))
        log_path, deadline_s = self.cluster.directory / f"{name}.log", time.monotonic() + FETCH_TIMEOUT_S
        with log_path.open(errors="replace") as log:
            log.seek(log_path.stat().st_size)
            self.cluster.start_stopped_processes()
            while not (fetch := re.search(r"fetching a checkpoint source=(\w+)", log.read())):
                if time.monotonic() > deadline_s:
                    return
                await self.sleep_between(0.002, 0.01)
            await self.cluster.stop_processes([self.generator.choice([name, fetch[1], fetch[1]])])
            self.cluster.history.operation_counts["interrupted catch-ups"] += "installing a" not in log.read()
        await self.sleep_between(0, 7)

    async def restore_old_copies(self, keep_inodes: bool) -> None:
        names = await self.choose_minority()
        directories = [self.cluster.get_data_directory(name) for name in names]
        await self.cluster.stop_processes(names)
        for directory in directories:
            await asyncio.to_thread(shutil.copytree, directory, directory.with_suffix(".copy"))
        await self.cluster.wait_until_ready()
        await self.sleep_between(0.5, 2)
        await self.cluster.stop_processes(names)
        for directory in directories:
            await asyncio.to_thread(restore_copy, directory.with_suffix(".copy"), directory, keep_inodes)
        # A rollback without a trace is inside the fault model only while a leader can commit without the node.
        if not keep_inodes:
            await self.restart_then_kill_leader()

    async def restart_bare_majority(self) -> None:
        await self.cluster.stop_processes(NODES)
        await self.cluster.wait_until_ready(self.generator.sample(NODES, 3))
        await self.sleep_between(1, 2)

    async def wipe_during_partitions(self) -> None:
        await asyncio.gather(self.block_random_links(), self.damage_disks(is_wipe=True))

    async def remove_member_during_partitions(self) -> None:
        [name] = await self.choose_nodes(1, with_leader=self.generator.random() < 0.5)
        partitions = asyncio.create_task(self.block_random_links())
        await self.sleep_between(0, 1)
        # The removal may be refused, or time out and take effect later. It is repeated after the partitions.
        with suppress(ClusterError):
            await self.cluster.run_admin_command("member", "remove", name, "--timeout", "5s")
        await partitions
        self.cluster.block_links([], reset=True)
        await self.cluster.wait_until_ready([node for node in NODES if node != name])
        await self.remove_and_add_member(name)

    async def remove_and_add_member(self, name: str | None = None) -> None:
        if name is None:
            [name] = await self.choose_nodes(1, with_leader=self.generator.random() < 0.5)
        await self.cluster.run_admin_command("member", "remove", name)
        await self.sleep_between(0.5, 2)
        await self.cluster.stop_processes([name])
        if self.generator.random() < 0.5:
            await asyncio.to_thread(shutil.rmtree, self.cluster.get_data_directory(name))
        self.cluster.start_stopped_processes()
        await self.cluster.run_admin_command("member", "add", name, self.cluster.get_peer_address(name, name))

    async def deploy_and_kill_leader(self) -> None:
        async def kill_leader() -> None:
            await self.sleep_between(0, 0.3)
            await self.stop_nodes(1, with_leader=True)

        await asyncio.gather(self.operator.deploy_with_backfill(), kill_leader())

    async def interrupt_operation(self, name: str) -> None:
        """Once the operation has committed a record, kills the leader or all nodes, or wipes disks."""
        operator = self.operator
        operations: dict[str, list[Callable[[], Coroutine[None, None, None]]]] = {
            "backfill": [operator.deploy_with_backfill, operator.wait_for_backfill],
            "failing backfill": [operator.deploy_invalid_index, operator.wait_for_backfill],
            "import": [operator.import_parcels, operator.wait_for_imported_rows],
        }
        operation, progress = (asyncio.create_task(start()) for start in operations[name])
        await asyncio.wait([operation, progress], return_when=asyncio.FIRST_COMPLETED)
        progress.cancel()
        self.cluster.history.operation_counts[f"interrupted {name}"] += not operation.done()
        if self.generator.random() < 0.3:
            await self.damage_disks(is_wipe=True)
        else:
            await self.stop_nodes(self.generator.choice([1, 1, len(NODES)]), with_leader=True)
        self.cluster.start_stopped_processes()
        await operation

    async def export_and_pause_leader(self) -> None:
        await asyncio.gather(self.operator.export_items(), self.pause_nodes(1))

    async def back_up_and_kill_leader(self) -> None:
        async def kill_leader() -> None:
            await self.sleep_between(0, 0.3)
            await self.cluster.stop_processes([leader])

        leader, follower = await self.choose_nodes(2, with_leader=True)
        await asyncio.gather(self.operator.back_up_and_restore(follower), kill_leader())

    async def overload_and_kill_leader(self) -> None:
        async def kill_leader() -> None:
            await self.sleep_between(FLOOD_DURATION_S / 2, FLOOD_DURATION_S)
            await self.stop_nodes(1, with_leader=True)

        await asyncio.gather(self.overload_by_one_caller(), kill_leader())

    async def overload_by_one_caller(self) -> None:
        client = await create_client(self.cluster, self.seed, FLOODING_SUBJECT)
        end_s = time.monotonic() + FLOOD_DURATION_S
        await asyncio.gather(*(run_flooding_caller(client, end_s) for _ in range(FLOODING_CALLER_COUNT)))
