"""Starts, freezes and ends the clients of one key, as Node processes or as Chromium tabs."""

import asyncio
import itertools
import json
import os
import random
import signal
import time
from abc import ABC, abstractmethod
from collections import Counter
from contextlib import suppress
from pathlib import Path
from urllib.parse import urlencode, urlsplit

import aiohttp

from curlew_audit.history import JsonObject
from curlew_audit.persistence.checks import KeyRecord

# Chromium maps it to the cluster's loopback address. Its pages are no secure context, so they have no Web Locks.
INSECURE_HOST = "insecure.test"
COMMAND_TIMEOUT_S = 10
CRASH_TIMEOUT_S = 0.3
MAX_REPORT_BYTES = 1 << 24


class Host(ABC):
    """`client_ids` lists the running clients."""

    def __init__(self, record: KeyRecord, configuration: JsonObject, directory: Path, seed: int) -> None:
        self.record = record
        self.configuration = configuration | {"key": record.key, "directory": str(directory)}
        self.directory = directory
        self.generator = random.Random(f"{seed}:{record.key}")
        self.client_ids: list[str] = []
        self.fault_counts: Counter[str] = Counter()

    def add_report(self, report: JsonObject) -> None:
        self.record.reports.append(report | {"receivedMs": time.time() * 1000})

    def record_fault(self, name: str) -> None:
        self.fault_counts[name] += 1
        self.add_report({"kind": "fault", "name": name})

    @abstractmethod
    async def start_client(self, is_draining: bool = False) -> None: ...

    @abstractmethod
    async def end_client(self, client_id: str) -> None:
        """Kills or closes a client."""

    @abstractmethod
    async def freeze_client(self, client_id: str, duration_s: float) -> None: ...

    async def replace_client(self, client_id: str) -> None:
        await self.end_client(client_id)
        await self.start_client()

    async def end_all_clients(self) -> None:
        await asyncio.gather(*map(self.end_client, list(self.client_ids)))


class NodeHost(Host):
    """Each client is a process."""

    def __init__(self, record: KeyRecord, configuration: JsonObject, directory: Path, seed: int, script: Path) -> None:
        super().__init__(record, configuration, directory, seed)
        self.script = script
        self.processes: dict[str, tuple[asyncio.subprocess.Process, asyncio.Task[None]]] = {}

    async def start_client(self, is_draining: bool = False) -> None:
        argument, pipe = json.dumps(self.configuration | {"isDraining": is_draining}), asyncio.subprocess.PIPE
        process = await asyncio.create_subprocess_exec(
            "node", self.script, argument, stdout=pipe, stderr=pipe, limit=MAX_REPORT_BYTES
        )
        self.processes[str(process.pid)] = process, asyncio.create_task(self.read_reports(process))
        self.client_ids.append(str(process.pid))

    async def read_reports(self, process: asyncio.subprocess.Process) -> None:
        assert process.stdout is not None and process.stderr is not None
        async for line in process.stdout:
            self.add_report(json.loads(line))
        message = (await process.stderr.read()).decode()
        if await process.wait() not in (0, -signal.SIGKILL, -signal.SIGTERM):
            self.add_report({"kind": "crash", "status": process.returncode, "message": message})

    async def end_client(self, client_id: str) -> None:
        self.client_ids.remove(client_id)
        process, reader = self.processes.pop(client_id)
        signal_number = signal.SIGKILL if self.generator.random() < 0.8 else signal.SIGTERM
        self.record_fault(signal_number.name)
        with suppress(ProcessLookupError):
            process.send_signal(signal.SIGCONT)
            process.send_signal(signal_number)
        await reader

    async def freeze_client(self, client_id: str, duration_s: float) -> None:
        process, _ = self.processes[client_id]
        self.record_fault("SIGSTOP")
        with suppress(ProcessLookupError):
            process.send_signal(signal.SIGSTOP)
            await asyncio.sleep(duration_s)
            process.send_signal(signal.SIGCONT)


class BrowserHost(Host):
    """Each client is a tab of one Chromium, which is driven through the DevTools protocol."""

    def __init__(
        self,
        record: KeyRecord,
        configuration: JsonObject,
        directory: Path,
        seed: int,
        page_url: str,
        http: aiohttp.ClientSession,
    ) -> None:
        super().__init__(record, configuration, directory, seed)
        self.page_url = page_url
        self.http = http
        self.browser: tuple[asyncio.subprocess.Process, asyncio.Task[None]] | None = None
        self.command_ids = itertools.count(1)
        self.replies: dict[int, asyncio.Future[JsonObject]] = {}
        self.target_ids: dict[str, str] = {}

    async def start_browser(self) -> None:
        port_file = self.directory / "DevToolsActivePort"
        port_file.unlink(missing_ok=True)
        host = urlsplit(self.configuration["urls"][0]).hostname
        flags = ["--headless", "--no-sandbox", "--disable-gpu", "--disable-background-networking", "--no-proxy-server"]
        flags += ["--remote-debugging-port=0", f"--user-data-dir={self.directory}", "--disable-crash-reporter"]
        flags += [f"--host-resolver-rules=MAP {INSECURE_HOST} {host}, MAP * ~NOTFOUND, EXCLUDE {host}"]
        flags += ["--disable-background-timer-throttling", "about:blank"]
        with (self.directory / "chromium.log").open("ab") as log:
            process = await asyncio.create_subprocess_exec(
                "chromium", *flags, stdout=log, stderr=log, start_new_session=True
            )
        connected = asyncio.Event()
        self.browser = process, asyncio.create_task(self.read_messages(port_file, connected))
        await asyncio.wait_for(connected.wait(), 3 * COMMAND_TIMEOUT_S)

    async def read_messages(self, port_file: Path, connected: asyncio.Event) -> None:
        while not port_file.exists() or not port_file.read_text():
            await asyncio.sleep(0.02)
        port, path = port_file.read_text().split()
        async with self.http.ws_connect(f"http://127.0.0.1:{port}{path}") as self.socket:
            connected.set()
            async for frame in self.socket:
                if frame.type == aiohttp.WSMsgType.TEXT:
                    self.handle_message(frame.json())

    def handle_message(self, message: JsonObject) -> None:
        method, parameters = message.get("method"), message.get("params", {})
        if (reply := self.replies.pop(message.get("id", 0), None)) and not reply.done():
            reply.set_result(message.get("result", {}))
        elif method == "Runtime.bindingCalled":
            self.add_report(json.loads(parameters["payload"]))
        elif method == "Runtime.exceptionThrown":
            self.add_report({"kind": "crash", "message": parameters["exceptionDetails"]})
        elif method == "Page.frameNavigated" and parameters["type"] == "BackForwardCacheRestore":
            self.record_fault("return from the back/forward cache")

    async def send_command(
        self, client_id: str | None, method: str, timeout_s: float = COMMAND_TIMEOUT_S, **parameters: object
    ) -> JsonObject:
        """Returns an empty object if the tab has crashed or closed."""
        command_id = next(self.command_ids)
        reply = self.replies[command_id] = asyncio.Future[JsonObject]()
        session = {"sessionId": client_id} if client_id else {}
        await self.socket.send_json({"id": command_id, "method": method, "params": parameters, **session})
        try:
            return await asyncio.wait_for(reply, timeout_s)
        except TimeoutError:
            return {}

    async def start_client(self, is_draining: bool = False) -> None:
        if self.browser is None:
            await self.start_browser()
        target_id = (await self.send_command(None, "Target.createTarget", url="about:blank"))["targetId"]
        session = await self.send_command(None, "Target.attachToTarget", targetId=target_id, flatten=True)
        client_id = session["sessionId"]
        self.target_ids[client_id] = target_id
        await self.send_command(client_id, "Runtime.enable")
        await self.send_command(client_id, "Page.enable")
        await self.send_command(client_id, "Runtime.addBinding", name="sendReport")
        query = urlencode({"configuration": json.dumps(self.configuration | {"isDraining": is_draining})})
        await self.send_command(client_id, "Page.navigate", url=f"{self.page_url}?{query}")
        self.client_ids.append(client_id)

    async def end_client(self, client_id: str) -> None:
        self.client_ids.remove(client_id)
        fault = self.generator.choice(["tab crash", "tab crash", "tab close", "close() in a tab"])
        self.record_fault(fault)
        if fault == "tab crash":
            await self.send_command(client_id, "Page.crash", CRASH_TIMEOUT_S)
        elif fault == "close() in a tab":
            expression = "window.closeClient?.()"
            await self.send_command(client_id, "Runtime.evaluate", expression=expression, awaitPromise=True)
        target_id = self.target_ids.pop(client_id)
        # Chromium may keep a tab open after one request. The command fails once the tab is gone.
        async with asyncio.timeout(3 * COMMAND_TIMEOUT_S):
            while await self.send_command(None, "Target.closeTarget", targetId=target_id):
                await asyncio.sleep(0.1)

    async def replace_client(self, client_id: str) -> None:
        choice = self.generator.random()
        if choice < 0.4:
            self.record_fault("reload")
            await self.send_command(client_id, "Page.reload")
        elif choice < 0.6:
            self.record_fault("leave and return")
            await self.send_command(client_id, "Page.navigate", url=self.page_url.replace("page.html", "other.html"))
            await asyncio.sleep(self.generator.uniform(0.2, 2))
            history = await self.send_command(client_id, "Page.getNavigationHistory")
            for entry in [each for each in history.get("entries", []) if self.page_url in each["url"]][-1:]:
                await self.send_command(client_id, "Page.navigateToHistoryEntry", entryId=entry["id"])
        else:
            await super().replace_client(client_id)

    async def freeze_client(self, client_id: str, duration_s: float) -> None:
        """The browser freezes a tab between two tasks, and the debugger at any statement."""
        if self.generator.random() < 0.5:
            self.record_fault("tab freeze")
            await self.send_command(client_id, "Page.setWebLifecycleState", state="frozen")
            await asyncio.sleep(duration_s)
            await self.send_command(client_id, "Page.setWebLifecycleState", state="active")
        else:
            self.record_fault("debugger pause")
            await self.send_command(client_id, "Debugger.enable")
            await self.send_command(client_id, "Debugger.pause")
            await asyncio.sleep(duration_s)
            await self.send_command(client_id, "Debugger.disable")

    async def end_all_clients(self) -> None:
        if self.browser is not None:
            (process, reader), self.browser = self.browser, None
            self.record_fault("SIGKILL of the browser")
            os.killpg(process.pid, signal.SIGKILL)
            await process.wait()
            reader.cancel()
        self.client_ids.clear()
