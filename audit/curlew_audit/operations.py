"""What an operator does to a cluster under load: deploys with a backfill, imports, exports, backups and restores."""

import asyncio
import json
import random
import shutil
import time
from contextlib import suppress

from curlew_audit.callers import settle_operation
from curlew_audit.client import BACKOFF_S, Client, create_client
from curlew_audit.cluster import NODES, Cluster, ClusterError
from curlew_audit.history import History, JsonObject, Snapshot

IMPORT_ROW_COUNT = 30_000
POLL_INTERVAL_S = 0.005


class Operator:
    """Runs one operation at a time, and records a finding for each answer that it can check at once."""

    def __init__(self, cluster: Cluster, seed: int) -> None:
        self.cluster = cluster
        self.history = cluster.history
        self.admin = Client("admin", cluster.admin_token, cluster, random.Random(f"{seed}:operator"))
        # The rows of each import. A row's price is its id, so a range of the price index counts one import.
        self.imports: list[list[JsonObject]] = []

    async def run_query(self, procedure: str, args: JsonObject) -> JsonObject | None:
        """Retries on the nodes until one answers."""
        while True:
            node = self.admin.generator.choice(NODES)
            attempt = await self.admin.call_procedure(node, procedure, args, is_recorded=False)
            if "result" in attempt.response:
                result: JsonObject | None = attempt.response["result"]
                return result
            if attempt.http_status not in (None, 429, 503):
                raise ClusterError(f"a query failed: {attempt}")
            await asyncio.sleep(POLL_INTERVAL_S)

    async def count_parcels(self, import_index: int) -> JsonObject:
        first_id = import_index * IMPORT_ROW_COUNT
        return await self.run_query("countParcels", {"from": first_id, "to": first_id + IMPORT_ROW_COUNT}) or {}

    async def wait_for_backfill(self) -> None:
        while await self.run_query("$getDeployProgress", {}) is None:
            await asyncio.sleep(POLL_INTERVAL_S)

    async def wait_for_imported_rows(self) -> None:
        while (await self.count_parcels(len(self.imports) - 1))["count"] == 0:
            await asyncio.sleep(POLL_INTERVAL_S)

    async def check_parcel_index(self, promise: str) -> None:
        expected = {"version": self.cluster.version, "count": IMPORT_ROW_COUNT}
        counts = [await self.count_parcels(index) for index in range(len(self.imports))]
        self.history.require(
            promise, all(each == expected for each in counts), f"expected {expected}, the index has {counts}"
        )

    async def deploy_with_backfill(self) -> None:
        await self.cluster.deploy_next_version()
        await self.check_parcel_index("backfill")

    async def deploy_invalid_index(self) -> None:
        message = "the deploy succeeded"
        try:
            await self.cluster.deploy_version(self.cluster.version + 1, has_invalid_index=True)
        except ClusterError as error:
            message = str(error)
        self.history.require(
            "failed_deploy", "byUniqueShelf: the rows" in message, f"expected two rows' keys: {message}"
        )
        await self.check_parcel_index("failed_deploy")

    async def import_parcels(self) -> None:
        first_id = len(self.imports) * IMPORT_ROW_COUNT
        ids = range(first_id, first_id + IMPORT_ROW_COUNT)
        self.imports.append([{"id": each, "price": each, "text": f'é"{each}\n'} for each in ids])
        path = self.cluster.directory / "parcels.jsonl"
        await asyncio.to_thread(path.write_text, "".join(json.dumps(row) + "\n" for row in self.imports[-1]))
        await self.cluster.run_admin_command("import", "parcels", str(path))
        await self.check_parcel_index("import")

    async def check_imported_rows(self) -> None:
        rows = await export_table(self.cluster, "parcels")
        expected = [row for imported_rows in self.imports for row in imported_rows]
        self.history.require(
            "import", rows == expected, f"{len(rows)} exported rows differ from {len(expected)} imported"
        )

    async def export_items(self) -> None:
        start_s = time.monotonic()
        self.history.snapshots.append(Snapshot("export", start_s, None, await export_table(self.cluster, "items")))

    async def back_up_and_restore(self, node: str) -> None:
        """Backs up `node`, and restores the backup into a second cluster with another secret."""
        client = await create_client(self.cluster, 0, "backup")
        operation = ("writeBlob", {"operationId": f"backup{len(self.history.snapshots)}", "id": 0, "size": 1})
        earlier = await settle_operation(client, operation)
        directory = self.cluster.directory / "restored"
        directory.mkdir()
        start_s = time.monotonic()
        backup = await self.cluster.run_admin_command("backup", str(directory / "backup"), nodes=[node])
        restored = Cluster(self.cluster.binary, directory, self.cluster.http, History(), has_gateway_credential=False)
        try:
            await restored.start()
            restore = await restored.run_admin_command("restore", str(directory / "backup"))
            self.history.require("backup", restore == backup, f"the backup printed {backup}, and the restore {restore}")
            items = await export_table(restored, "items")
            self.history.snapshots.append(Snapshot("backup", start_s, json.loads(backup)["seq"], items))
            client = await create_client(restored, 0, "backup")
            retry = await settle_operation(client, operation)
            is_same = all(retry.response[name] == earlier.response[name] for name in ("result", "seq"))
            self.history.require("backup", is_same, f"after a restore, {retry} differs from {earlier}")
            frame = await resume_once(client, earlier.response["cursor"])
            self.history.require(
                "backup", frame.get("reason") == "epoch_changed", f"an old cursor got {frame}, not a gap"
            )
        finally:
            restored.close()
        await asyncio.to_thread(shutil.rmtree, directory)


async def export_table(cluster: Cluster, table: str) -> list[JsonObject]:
    return [json.loads(line) for line in (await cluster.run_admin_command("export", table)).splitlines()]


async def resume_once(client: Client, cursor: str) -> JsonObject:
    """Returns the fields of the first frame that answers a resume from `cursor`."""
    while True:
        with suppress(ConnectionError):
            async with client.open_websocket(NODES[0], is_binary=False) as (websocket, _):
                await websocket.send_frame("resume", {"id": 1, "rooms": ["ledger"], "cursor": cursor})
                return (await websocket.receive_frame())[1]
        await asyncio.sleep(BACKOFF_S)
