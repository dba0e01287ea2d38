"""Starts, signals and administers five voters, optional replicas and a standalone gateway on loopback."""

import asyncio
import itertools
import json
import random
import re
import shutil
import signal
import subprocess
import sys
import time
from collections.abc import Iterable, Sequence
from contextlib import suppress
from pathlib import Path

import aiohttp

from curlew_audit.history import Drain, Finding, History, JsonObject
from curlew_audit.preload import PreloadedLibrary

NODES = ["n1", "n2", "n3", "n4", "n5"]
REPLICAS = ["r1", "r2"]
GATEWAY = "gateway"
ENDPOINTS = [*NODES, GATEWAY]
NETWORK_ERRORS = (aiohttp.ClientError, OSError, TimeoutError)
RECOVERY_TIMEOUT_S = 90
FIRST_PORT = 17_400
PACKAGE_PARENT = Path(__file__).parent.parent


class ClusterError(Exception):
    """The cluster did not recover or refused a command, so the run cannot continue."""


def choose_loopback_host() -> str:
    """Returns a random loopback address, so that no other program takes the port of a stopped node."""
    generator = random.SystemRandom()
    return "127." + ".".join(str(generator.randint(2, 254)) for _ in range(3))


class Cluster:
    """The processes of one run. Each ordered pair of processes has a proxy port of its own."""

    def __init__(
        self,
        binary: Path,
        directory: Path,
        http: aiohttp.ClientSession,
        history: History,
        has_gateway_credential: bool,
        replicas: Sequence[str] = (),
    ) -> None:
        self.replicas = list(replicas)
        self.members = [*NODES, *replicas]
        self.endpoints = [*self.members, GATEWAY]
        # If set, chooses at each start of a node whether it gets `--no-compile`.
        self.engine_generator: random.Random | None = None
        self.preload: PreloadedLibrary | None = None
        self.node_arguments: list[str] = []
        self.binary = binary
        self.directory = directory
        self.http = http
        self.history = history
        self.secret_file = directory / "secret"
        self.gateway_secret_file = directory / "credential" if has_gateway_credential else self.secret_file
        self.admin_token = ""
        self.allowed_origins: list[str] = []
        # The names in each node's `--peers` at its next start.
        self.peer_names = dict.fromkeys(self.members, NODES)
        self.version = 0
        self.has_live_queries = True
        self.epoch: str | None = None
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        self.host = choose_loopback_host()
        ports = itertools.count(FIRST_PORT)
        self.client_ports = {name: next(ports) for name in self.endpoints}
        self.peer_ports = {name: next(ports) for name in self.members}
        self.link_ports = {
            (source, target): next(ports) for source in self.endpoints for target in self.members if source != target
        }
        self.proxy = subprocess.Popen(
            [sys.executable, "-m", "curlew_audit.proxy", self.host],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            text=True,
            cwd=PACKAGE_PARENT,
            # Linux shares CPU time between sessions first. In that of the nodes, the proxy would wait behind them.
            start_new_session=True,
        )

    async def start(self) -> None:
        """Starts the voters and the gateway, with empty data directories."""
        self.send_proxy_command([[*link, port, self.peer_ports[link[1]]] for link, port in self.link_ports.items()])
        self.secret_file.touch(mode=0o600)
        self.secret_file.write_text(await self.run_command("secret"))
        if self.gateway_secret_file != self.secret_file:
            self.gateway_secret_file.touch(mode=0o600)
            self.gateway_secret_file.write_text(await self.run_command("secret", "--gateway", str(self.secret_file)))
        self.admin_token = await self.create_token("admin", "admin")
        self.start_stopped_processes(ENDPOINTS)

    async def create(self) -> None:
        """Starts every process, initializes the cluster and deploys the application."""
        await self.start()
        await self.run_admin_command("init")
        await self.deploy_next_version()
        if self.replicas:
            await self.add_replicas()
        await self.wait_until_ready()

    async def add_replicas(self) -> None:
        """Restarts the voters with the replicas' proxy ports in `--peers`, where `init` would have made them voters."""
        await self.wait_until_ready(NODES)
        await self.stop_processes(NODES)
        self.peer_names = dict.fromkeys(self.members, self.members)
        self.start_stopped_processes()
        for name in self.replicas:
            await self.run_admin_command("member", "add", name, self.get_peer_address(name, name), "--replica")

    async def create_with_chain_app(self) -> None:
        """As `create`, with the application in app/chain, whose task it starts."""
        await self.start()
        await self.run_admin_command("init")
        await self.run_admin_command("deploy", str(PACKAGE_PARENT / "app" / "chain"))
        await self.run_admin_command("call", "startTicks")
        await self.wait_until_ready()

    def close(self) -> None:
        """Kills every process that this object started."""
        for process in self.processes.values():
            process.kill()
            process.wait()
        self.proxy.kill()
        self.proxy.wait()

    def get_url(self, name: str) -> str:
        """Returns the client URL of a node or the gateway."""
        return f"http://{self.host}:{self.client_ports[name]}"

    def get_peer_address(self, source: str, target: str) -> str:
        """Returns the address at which `source` reaches `target`."""
        return f"{self.host}:{self.link_ports.get((source, target), self.peer_ports[target])}"

    def map_foreign_ports(self, source: str) -> dict[int, int]:
        """Maps every other port that leads to a member to the proxy port of `source` for that member."""
        ports = {(name, name): port for name, port in self.peer_ports.items()} | self.link_ports
        return {
            port: self.link_ports[source, target]
            for (other, target), port in ports.items()
            if source not in (other, target)
        }

    def get_data_directory(self, name: str) -> Path:
        """Returns a node's `--data-dir`."""
        return self.directory / "data" / name

    def send_proxy_command(self, command: object) -> None:
        """Returns once the proxy process has applied `command`."""
        assert self.proxy.stdin is not None and self.proxy.stdout is not None
        print(json.dumps(command), file=self.proxy.stdin, flush=True)
        if not self.proxy.stdout.readline():
            raise RuntimeError(f"the proxy process exited with status {self.proxy.wait()}")

    def block_links(self, directions: Iterable[tuple[str, str]], reset: bool = False) -> None:
        """Blocks exactly the `(sender, receiver)` directions."""
        self.send_proxy_command({"blocked": list(directions), "reset": reset})

    def start_stopped_processes(self, names: Sequence[str] | None = None) -> None:
        """Starts those of `names`, by default of all processes, that are not running."""
        for name in self.endpoints if names is None else names:
            if name in self.processes:
                continue
            if name == GATEWAY:
                arguments = ["gateway", "--nodes", ",".join(self.get_peer_address(name, node) for node in self.members)]
                arguments += ["--gateway-threads", "3"]
            else:
                arguments = ["node", "--data-dir", str(self.get_data_directory(name))]
                arguments += ["--peer-listen", self.get_peer_address(name, name)]
                peers = [f"{node}={self.get_peer_address(name, node)}" for node in self.peer_names[name]]
                arguments += ["--peers", ",".join(peers)]
                arguments += ["--log-retention", "1MiB", "--query-threads", "2", "--speculation-threads", "3"]
                arguments += self.node_arguments
                if self.engine_generator is not None and self.engine_generator.random() < 0.5:
                    arguments.append("--no-compile")
                    self.history.operation_counts["starts with --no-compile"] += 1
            arguments += ["--name", name, "--listen", f"{self.host}:{self.client_ports[name]}"]
            arguments += ["--secret-file", str(self.gateway_secret_file if name == GATEWAY else self.secret_file)]
            arguments += [f"--allow-origin={origin}" for origin in self.allowed_origins]
            self.history.process_starts.append((name, time.monotonic()))
            environment = self.preload.build_environment(name, self.map_foreign_ports(name)) if self.preload else None
            with (self.directory / f"{name}.log").open("ab") as log:
                self.processes[name] = subprocess.Popen(
                    [self.binary, *arguments], stdout=log, stderr=log, env=environment
                )

    def report_exited_processes(self) -> None:
        """Records and forgets each process that exited without a signal from the harness."""
        for name, process in list(self.processes.items()):
            if process.poll() is not None:
                del self.processes[name]
                message = f"{name} exited by itself with status {process.returncode}; see {name}.log"
                self.history.live_findings.append(Finding("no_crash", message))

    def send_signal(self, names: Iterable[str], signal_number: signal.Signals) -> None:
        """Signals those of `names` that are running."""
        self.report_exited_processes()
        for name in set(names) & self.processes.keys():
            self.processes[name].send_signal(signal_number)

    async def stop_processes(self, names: list[str], signal_number: signal.Signals = signal.SIGKILL) -> None:
        """Signals all of `names` at once, and waits until they have exited."""
        start_s = time.monotonic()
        self.send_signal(names, signal_number)
        for name, process in [(name, self.processes.pop(name)) for name in names if name in self.processes]:
            try:
                status = await asyncio.to_thread(process.wait, RECOVERY_TIMEOUT_S)
            except subprocess.TimeoutExpired:
                process.kill()
                status = process.wait()
            if signal_number == signal.SIGTERM and status != 0:
                self.history.live_findings.append(Finding("no_crash", f"{name} exited with {status} after SIGTERM"))
            if signal_number == signal.SIGTERM and len(names) == 1:
                self.history.drains.append(Drain(name, start_s, time.monotonic()))

    async def run_command(self, *arguments: str) -> str:
        """Runs the binary and returns its standard output."""
        command = [str(self.binary), *arguments]
        result = await asyncio.to_thread(lambda: subprocess.run(command, capture_output=True, text=True))
        if result.returncode != 0:
            raise ClusterError(f"`curlew {' '.join(arguments[:3])}` failed: {result.stderr.strip()}")
        return result.stdout.strip()

    async def run_admin_command(self, *arguments: str, nodes: Sequence[str] = NODES) -> str:
        """Runs a client command as the admin."""
        urls = ",".join(self.get_url(name) for name in nodes)
        return await self.run_command(*arguments, "--url", urls, "--secret-file", str(self.secret_file))

    async def create_token(self, subject: str, *roles: str, lifetime: str = "24h") -> str:
        """Returns a token, which by default outlives any run."""
        flags = [f"--role={role}" for role in roles]
        return await self.run_command(
            "token", "--subject", subject, *flags, "--ttl", lifetime, "--secret-file", str(self.secret_file)
        )

    async def deploy_version(self, version: int, has_invalid_index: bool = False) -> None:
        """Deploys code that has a defaulted field and an index for each version up to `version`."""
        app_directory = self.directory / "app"
        shutil.copytree(PACKAGE_PARENT / "app", app_directory, dirs_exist_ok=True)
        source = f"export const version = {version}, hasInvalidIndex = {json.dumps(has_invalid_index)};\n"
        (app_directory / "schema-version.ts").write_text(source)
        await self.run_admin_command("deploy", str(app_directory))

    async def deploy_next_version(self) -> None:
        self.version += 1
        await self.deploy_version(self.version)
        self.history.deploy_times_s[self.version] = time.monotonic()

    async def get_status(self, name: str) -> JsonObject:
        """Returns the body of `/v1/status`, or an empty object if there is no response."""
        try:
            async with asyncio.timeout(2), self.http.get(f"{self.get_url(name)}/v1/status") as response:
                status: JsonObject = await response.json()
                return status
        except NETWORK_ERRORS:
            return {}

    async def count_records_without_execution(self, name: str) -> int:
        """Returns the applied records less the runs on the executor's thread. On a leader, speculations raise it."""
        async with self.http.get(f"{self.get_url(name)}/metrics") as response:
            samples = dict(line.rsplit(" ", 1) for line in (await response.text()).splitlines() if line)
        run_count = samples['curlew_stage_duration_seconds_count{stage="execute"}']
        return round(float(samples["curlew_applied_seq"]) - float(run_count))

    async def find_leader(self) -> str:
        """Returns the running node that leads the highest term, or during an election any running node."""
        names = [name for name in NODES if name in self.processes]
        statuses = dict(zip(names, await asyncio.gather(*map(self.get_status, names)), strict=True))
        return max(names, key=lambda name: (statuses[name].get("role") == "leader", statuses[name].get("term") or 0))

    async def wait_until_ready(self, names: Sequence[str] | None = None) -> None:
        """Starts `names`, waits until they are ready, and checks that the epoch is still the first one."""
        names = self.endpoints if names is None else names
        deadline_s = time.monotonic() + RECOVERY_TIMEOUT_S
        while True:
            self.report_exited_processes()
            self.start_stopped_processes(names)
            statuses = await asyncio.gather(*map(self.get_status, names))
            if all(status.get("ready") for status in statuses):
                break
            if time.monotonic() > deadline_s:
                raise ClusterError(f"not ready after {RECOVERY_TIMEOUT_S} s: {statuses}")
            await asyncio.sleep(0.2)
        self.epoch = self.epoch or statuses[0]["epoch"]
        if epochs := {status["epoch"] for status in statuses} - {self.epoch}:
            raise ClusterError(f"the epoch changed from {self.epoch} to {epochs} inside the fault model")

    async def sample_log(self) -> None:
        """Counts the subjects of the records that one node retains. A compaction may interrupt that."""
        with suppress(ClusterError):
            output = await self.run_admin_command("log", nodes=NODES[:1])
            self.history.logged_subjects.update(re.findall(r'"subject":"([^"]*)"', output))

    async def compare_state_hashes(self) -> None:
        """Records a finding if two nodes report different state hashes at one sequence number."""
        headers = {"Authorization": f"Bearer {self.admin_token}"}
        try:
            async with self.http.post(
                f"{self.get_url(NODES[0])}/v1/admin", json={"verify": {}}, headers=headers
            ) as reply:
                body = await reply.json()
        except NETWORK_ERRORS:
            return
        hashes = [state_hash for _, state_hash in body.get("hashes", []) if state_hash is not None]
        self.history.verified_hash_count += len(hashes) == len(self.members)
        if len(set(hashes)) > 1:
            self.history.live_findings.append(Finding("equal_replicas", f"state hashes differ: {body}"))
