"""Sends each notification of the outbox to a webhook, at least once. It keeps no state of its own."""

import asyncio
import contextlib
import json
import logging
import os
import urllib.request
from collections.abc import AsyncIterator
from concurrent.futures import Executor, ThreadPoolExecutor
from http.client import HTTPException
from pathlib import Path

from api import OutboxRow, list_due_notifications, outbox_signal, record_attempt
from curlew import Client, Closed, CurlewError

POLL_INTERVAL_S = 1
WEBHOOK_TIMEOUT_S = 30
MAX_DELIVERY_COUNT = 256

logger = logging.getLogger("outbox")


def post_notification(webhook_url: str, notification: OutboxRow) -> bool:
    """Returns whether the receiver has accepted `notification`."""
    body = json.dumps({"recipient": notification["recipient"], "text": notification["text"]}).encode()
    headers = {"Content-Type": "application/json", "Idempotency-Key": notification["id"]}
    # It has no redirect handler, which would repeat the POST as a GET and report that as success.
    opener = urllib.request.OpenerDirector()
    opener.add_handler(urllib.request.HTTPHandler())
    opener.add_handler(urllib.request.HTTPSHandler())
    opener.add_handler(urllib.request.UnknownHandler())
    try:
        with opener.open(urllib.request.Request(webhook_url, body, headers), timeout=WEBHOOK_TIMEOUT_S) as response:
            if 200 <= response.status < 300:
                return True
            logger.warning("notification %s got status %d", notification["id"], response.status)
    except (OSError, HTTPException) as error:
        logger.warning("cannot send notification %s: %s", notification["id"], error)
    return False


@contextlib.asynccontextmanager
async def pause_after_error(client: Client) -> AsyncIterator[None]:
    """Suppresses a call's error unless `client` is closed. The rows stay due, so a later query retries them."""
    try:
        yield
    except CurlewError as error:
        if isinstance(client.state, Closed):
            raise
        logger.warning("retrying after %s", error)
        await asyncio.sleep(POLL_INTERVAL_S)


async def deliver_notification(client: Client, webhook_url: str, notification: OutboxRow, threads: Executor) -> None:
    """A crash between the two steps repeats the notification. The opposite order would lose it."""
    loop = asyncio.get_running_loop()
    is_delivered = await loop.run_in_executor(threads, post_notification, webhook_url, notification)
    async with pause_after_error(client):
        await client.mutate(record_attempt(id=notification["id"], is_delivered=is_delivered))


async def poll_notifications(client: Client, skipped_ids: list[str]) -> list[OutboxRow]:
    """Returns the due notifications. If there are none, it first waits for a new one or for the next poll."""
    with await client.join(outbox_signal(), list_due_notifications(skipped_ids=skipped_ids)) as subscription:
        if not subscription.result:
            with contextlib.suppress(TimeoutError):
                await asyncio.wait_for(anext(subscription, None), POLL_INTERVAL_S)
    return subscription.result


async def run_worker(urls: list[str], token_file: Path, webhook_url: str) -> None:
    """Each delivery has its own task and thread, so one that hangs delays no other."""

    async def read_token() -> str:
        return (await asyncio.to_thread(token_file.read_text)).strip()

    threads = ThreadPoolExecutor(MAX_DELIVERY_COUNT)
    deliveries: dict[str, asyncio.Task[None]] = {}
    async with Client(urls, token=read_token) as client, asyncio.TaskGroup() as tasks:
        while True:
            if len(deliveries) == MAX_DELIVERY_COUNT:
                await asyncio.wait(deliveries.values(), return_when=asyncio.FIRST_COMPLETED)
            deliveries = {row_id: task for row_id, task in deliveries.items() if not task.done()}
            async with pause_after_error(client):
                rows = await poll_notifications(client, list(deliveries))
                for row in rows[: MAX_DELIVERY_COUNT - len(deliveries)]:
                    deliveries[row["id"]] = tasks.create_task(deliver_notification(client, webhook_url, row, threads))


if __name__ == "__main__":
    logging.basicConfig()
    urls = os.environ["CURLEW_URL"].split(",")
    asyncio.run(run_worker(urls, Path(os.environ["TOKEN_FILE"]), os.environ["WEBHOOK_URL"]))
