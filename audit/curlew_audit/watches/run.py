"""One run: writers and watchers work on a cluster while faults come and go."""

import asyncio
import random
import signal
import time
from dataclasses import replace
from functools import partial
from pathlib import Path

import aiohttp

from curlew_audit.client import BACKOFF_S, Client, create_client
from curlew_audit.cluster import ENDPOINTS, GATEWAY, PACKAGE_PARENT, RECOVERY_TIMEOUT_S, Cluster, ClusterError
from curlew_audit.faults import FaultInjector, Injection
from curlew_audit.history import Fault
from curlew_audit.operations import Operator
from curlew_audit.preload import PreloadedLibrary
from curlew_audit.watches import clients
from curlew_audit.watches.record import Deploy, WatchHistory

WRITER_COUNT = 8
# The time from the last write to the check that every watcher has its result.
DRAIN_DURATION_S = 4


class WatchCluster(Cluster):
    async def deploy_version(self, version: int, has_invalid_index: bool = False) -> None:
        app_directory = self.directory / "app"
        app_directory.mkdir(exist_ok=True)
        source = (PACKAGE_PARENT / "app" / "watches" / "app.ts").read_text()
        (app_directory / "app.ts").write_text(source.replace("VERSION = 0", f"VERSION = {version}"))
        await self.run_admin_command("deploy", str(app_directory))


class WatchFaultInjector(FaultInjector):
    def __init__(self, client: Client, history: WatchHistory, seed: int) -> None:
        super().__init__(client.cluster, Operator(client.cluster, seed), seed)
        self.client, self.history = client, history

    async def deploy_next_version(self) -> None:
        deploy = Deploy(await clients.commit_writes(self.client, self.history, []))
        self.history.deploys.append(deploy)
        await self.cluster.deploy_next_version()
        deploy.next_seq = await clients.commit_writes(self.client, self.history, [])

    async def deploy_during(self, inject: Injection) -> None:
        await asyncio.gather(self.deploy_next_version(), inject())

    async def pause_endpoint(self) -> None:
        names = [self.generator.choice(ENDPOINTS)]
        self.cluster.send_signal(names, signal.SIGSTOP)
        await self.sleep_between(1, 3.8)
        self.cluster.send_signal(names, signal.SIGCONT)

    async def isolate_endpoint(self, name: str) -> None:
        self.cluster.block_links(pair for other in ENDPOINTS for pair in [(name, other), (other, name)])
        await self.sleep_between(3, 5)

    async def run_schedule(self, duration_s: float) -> None:
        injections: dict[str, Injection] = {
            "kill_follower": partial(self.stop_nodes, 1, with_leader=False),
            "kill_leader": partial(self.stop_nodes, 1, with_leader=True),
            "kill_all": partial(self.stop_nodes, 5, with_leader=True),
            "terminate_followers": partial(self.stop_nodes, 2, with_leader=False, signal_number=signal.SIGTERM),
            "kill_gateway": partial(self.cluster.stop_processes, [GATEWAY]),
            "terminate_gateway": partial(self.cluster.stop_processes, [GATEWAY], signal.SIGTERM),
            "pause_endpoint": self.pause_endpoint,
            "pause_majority": partial(self.pause_nodes, 3),
            "isolate_gateway": partial(self.isolate_endpoint, GATEWAY),
            "isolate_leader_and_follower": partial(self.isolate_nodes, 2),
            "block_leader_outbound": partial(self.block_one_way, is_outbound=True),
            "block_random_links": self.block_random_links,
            "lag_then_kill_leader": self.lag_then_kill_leader,
            "stall_syncs_and_kill_leader": self.stall_syncs_and_kill_leader,
            "transfer_during_slow_syncs": self.transfer_during_slow_syncs,
            "transfer_leadership": self.transfer_leadership,
            "wipe_disks": partial(self.damage_disks, is_wipe=True),
            "restore_old_copies": partial(self.restore_old_copies, keep_inodes=False),
            "remove_and_add_member": self.remove_and_add_member,
            "deploy": self.deploy_next_version,
            "deploy_and_kill_leader": partial(self.deploy_during, partial(self.stop_nodes, 1, with_leader=True)),
            "deploy_and_block_gateway_links": partial(self.deploy_during, self.block_gateway_links),
        }
        end_s = time.monotonic() + duration_s
        names: list[str] = []
        while time.monotonic() < end_s:
            names = names or self.generator.sample(list(injections), len(injections))
            fault = Fault(names.pop(), time.monotonic(), float("inf"), keeps_majority=False)
            print(f"{time.strftime('%T')} fault: {fault.name}", flush=True)
            self.history.faults.append(fault)
            await injections[fault.name]()
            fault.end_s = time.monotonic()
            self.cluster.block_links([], reset=self.generator.random() < 0.5)
            await self.cluster.wait_until_ready()
            await self.sleep_between(0.5, 2)


async def run_writer(client: Client, history: WatchHistory, stop: asyncio.Event) -> None:
    while not stop.is_set():
        await clients.commit_writes(client, history, clients.draw_writes(client.generator))
        await asyncio.sleep(client.generator.expovariate(20))


async def run_workload(cluster: Cluster, history: WatchHistory, seed: int, duration_s: float) -> None:
    subjects = [await create_client(cluster, seed, name) for name in clients.SUBJECTS]
    generator, stop = random.Random(seed), asyncio.Event()

    def draw_client() -> Client:
        return replace(generator.choice(subjects), generator=random.Random(generator.random()))

    kinds: list[tuple[type[clients.Watcher], list[str]]] = [
        *[(clients.WebSocketWatcher, clients.QUERIES), (clients.EventStreamWatcher, clients.QUERIES)] * 2,
        (clients.WebSocketWatcher, clients.QUERIES + clients.HEAVY_QUERIES),
    ]
    watchers = [kind(draw_client(), history, endpoint, queries) for endpoint in ENDPOINTS for kind, queries in kinds]
    async with asyncio.TaskGroup() as group:
        watcher_tasks = [group.create_task(watcher.run_connections()) for watcher in watchers]
        writer_tasks = [group.create_task(run_writer(draw_client(), history, stop)) for _ in range(WRITER_COUNT)]
        try:
            await WatchFaultInjector(draw_client(), history, seed).run_schedule(duration_s)
        except ClusterError as error:
            history.require("recovery", False, f"after {history.faults[-1].name}: {error}")
            cluster.block_links([])
            cluster.start_stopped_processes()
        stop.set()
        for watcher in watchers:
            watcher.is_draining = True
        # The model needs the outcome of every write.
        async with asyncio.timeout(RECOVERY_TIMEOUT_S):
            await asyncio.wait(writer_tasks)
            while any(watcher.pending for watcher in watchers):
                await asyncio.sleep(BACKOFF_S)
            unbans = [{"table": "bans", "id": key, "row": None} for key in range(clients.KEY_COUNT)]
            await clients.commit_writes(draw_client(), history, unbans)
        await asyncio.sleep(DRAIN_DURATION_S)
        for watcher, task in zip(watchers, watcher_tasks, strict=True):
            history.require("current", bool(watcher.connection.frames), f"{watcher.endpoint} accepts no watcher")
            watcher.record_frame("end", {})
            task.cancel()


async def record_history(binary: Path, directory: Path, seed: int, duration_s: float, history: WatchHistory) -> None:
    async with aiohttp.ClientSession(connector=aiohttp.TCPConnector(limit=0)) as http:
        cluster = WatchCluster(binary, directory, http, history, has_gateway_credential=seed % 2 == 0)
        cluster.engine_generator = random.Random(f"{seed}:engines")
        cluster.preload = PreloadedLibrary(directory)
        try:
            await cluster.create()
            await run_workload(cluster, history, seed, duration_s)
        finally:
            cluster.close()
