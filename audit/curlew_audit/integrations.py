"""The clients of app/integrations.ts, and the HTTP origin that its action calls."""

import asyncio
import itertools
import random
import time
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager, suppress

from aiohttp import web

from curlew_audit.client import BACKOFF_S, Client
from curlew_audit.cluster import FIRST_PORT, NETWORK_ERRORS, RECOVERY_TIMEOUT_S, Cluster
from curlew_audit.guard_clients import settle_call
from curlew_audit.history import OriginRequest
from curlew_audit.operations import export_table

ORIGIN_PORT = FIRST_PORT - 1
# Longer than the action's `timeoutMs`.
HANG_DURATION_S = 1.5


@asynccontextmanager
async def serve_origin(cluster: Cluster, seed: int) -> AsyncIterator[None]:
    """Records each request, and then accepts it, refuses it, fails, hangs or closes its connection."""
    generator, requests = random.Random(f"{seed}:origin"), cluster.history.origin_requests

    async def handle_request(request: web.BaseRequest) -> web.Response:
        try:
            body = await request.json()
        except ConnectionError:
            return web.Response(status=400)  # The leader died between the headers and the body.
        [status] = generator.choices([200, 400, 503, None], weights=[12, 1, 5, 2])
        recorded = OriginRequest(body["id"], body["nonce"], request.headers["Idempotency-Key"], status, len(requests))
        requests.append(recorded)
        await asyncio.sleep(generator.choice([0, 0.02, 0.3] if status else [0, HANG_DURATION_S]))
        if status is None and request.transport is not None:
            request.transport.abort()
        return web.Response(status=status or 500, text=str(recorded.receipt))

    runner = web.ServerRunner(web.Server(handle_request), shutdown_timeout=HANG_DURATION_S)
    await runner.setup()
    try:
        await web.TCPSite(runner, cluster.host, ORIGIN_PORT).start()
        yield
    finally:
        await runner.cleanup()


async def run_order_caller(client: Client) -> None:
    """Places orders, and cancels some of them near the time of their first request."""
    generator, url = client.generator, f"http://{client.cluster.host}:{ORIGIN_PORT}/"
    for index in itertools.count():
        order_id = f"{client.name}-{index}"
        args = {"id": order_id, "url": url, "delayMs": generator.choice([0, 0, 10, 50])}
        await settle_call(client, ("placeOrder", args | {"shouldReject": generator.random() < 0.1}), order_id)
        if generator.random() < 0.4:
            await settle_call(client, ("cancelOrder", {"id": order_id}), f"cancel-{order_id}")
        await asyncio.sleep(generator.uniform(0, BACKOFF_S))


async def run_present_client(client: Client) -> None:
    """Connects to random endpoints, and leaves for less or more than the grace period."""
    generator = client.generator
    while True:
        with suppress(*NETWORK_ERRORS):
            async with client.open_websocket(generator.choice(client.cluster.endpoints), is_binary=False):
                await asyncio.sleep(generator.uniform(0, 1))
        await asyncio.sleep(generator.uniform(0, 0.6))


async def run_limited_caller(client: Client) -> None:
    """Calls random endpoints faster than the rate limit allows."""
    for index in itertools.count():
        endpoint = client.generator.choice(client.cluster.endpoints)
        attempt = await client.call_procedure(endpoint, "runLimited", {}, key=f"limited{index}", is_recorded=False)
        client.cluster.history.operation_counts["rate_limited calls"] += attempt.error.get("code") == "rate_limited"
        await asyncio.sleep(BACKOFF_S)


async def export_integration_tables(cluster: Cluster) -> None:
    """Waits until each order is cancelled or has a response. The checks report those that remain."""
    history, deadline_s = cluster.history, time.monotonic() + RECOVERY_TIMEOUT_S
    while True:
        history.orders = await export_table(cluster, "orders")
        if time.monotonic() > deadline_s or all(row["isCancelled"] or row["responses"] for row in history.orders):
            break
        await asyncio.sleep(1)
    history.presence_changes = await export_table(cluster, "presenceChanges")
    history.limited_times_ms = [row["timeMs"] for row in await export_table(cluster, "limitedCalls")]
