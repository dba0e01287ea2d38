"""The Python client's driver for `scripts/time_features.py`, which specifies its input and output."""

import asyncio
import json
import sys
import time
from typing import Any

from curlew import Client, Event


async def time_rounds(client: Client, case: dict[str, Any]) -> list[float]:
    async def send_call() -> None:
        if case["kind"] == "join":
            (await client.join(case["rooms"])).leave()
        elif case["kind"] == "query":
            await client.query(case["name"], case["args"])
        else:
            await client.mutate(case["name"], case["args"])

    subscription = await client.join(case["rooms"]) if case["eventCount"] else None
    times_ms: list[float] = []
    end_s = time.perf_counter() + case["durationMs"] / 1000
    while len(times_ms) < 3 or time.perf_counter() < end_s:
        start_s = time.perf_counter()
        await asyncio.gather(*(send_call() for _ in range(case["callCount"])))
        for _ in range(case["callCount"] * case["eventCount"]):
            assert subscription is not None
            item = await anext(subscription)
            assert isinstance(item, Event), item
        times_ms.append((time.perf_counter() - start_s) * 1000)
    if subscription is not None:
        subscription.leave()
    return times_ms


async def run_driver(url: str, token: str) -> None:
    async with Client([url], token=token) as client:
        while line := await asyncio.to_thread(sys.stdin.readline):
            print(json.dumps(await time_rounds(client, json.loads(line))), flush=True)


if __name__ == "__main__":
    asyncio.run(run_driver(*sys.argv[1:]))
