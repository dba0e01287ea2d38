"""The Python client's driver for the conformance suite.

`sdk/typescript/test/conformance/driver.ts` specifies its input and output.
"""

import asyncio
import base64
import json
import sys
from collections import deque
from collections.abc import Coroutine
from typing import Any

from curlew import (
    Client,
    Closed,
    Connected,
    ConnectionState,
    CurlewError,
    Event,
    Gap,
    QueryCall,
    Reconnecting,
    Subscription,
)


def print_output(output_type: str, **fields: object) -> None:
    print(json.dumps({"type": output_type, **fields}), flush=True)


def print_state(state: ConnectionState) -> None:
    match state:
        case Connected(node):
            print_output("state", status="connected", detail=node)
        case Reconnecting(reason):
            print_output("state", status="reconnecting", detail=reason)
        case Closed(error):
            print_output("state", status="closed", detail=error.code)


class Driver:
    def __init__(self, config: dict[str, Any]) -> None:
        self.token_receivers: deque[asyncio.Future[str | None]] = deque()
        self.subscriptions: dict[int, Subscription[Any, Any]] = {}
        token = config.get("token", self.fetch_token)
        self.client = Client(config["urls"], token=token, timeout_s=config["timeoutMs"] / 1000)
        self.client.on_state_change(print_state)

    async def fetch_token(self) -> str:
        receiver = asyncio.get_running_loop().create_future()
        self.token_receivers.append(receiver)
        print_output("tokenRequest")
        token: str | None = await asyncio.shield(receiver)
        if token is None:
            raise OSError("offline")
        return token

    async def run_command(self, command: dict[str, Any]) -> None:
        client, request_id = self.client, command.get("id", 0)
        match command["op"]:
            case "token":
                self.token_receivers.popleft().set_result(command["token"])
            case "leave":
                self.subscriptions[request_id].leave()
            case "query":
                print_output("result", id=request_id, result=await client.query(command["name"], command["args"]))
            case "mutate":
                print_output("result", id=request_id, result=await client.mutate(command["name"], command["args"]))
            case "echo":
                args = {"big": int(command["big"]), "bytes": bytes(command["bytes"]), "count": command["count"]}
                result = await client.query("echo", args)
                result.update(big=f"{result['big']:d}", bytes=base64.b64encode(result["bytes"]).decode())
                print_output("result", id=request_id, result=result)
            case "join":
                subscription = await client.join(command["rooms"], QueryCall(command["name"], command["args"]))
                self.subscriptions[request_id] = subscription
                print_output("result", id=request_id, result=subscription.result)
                async for item in subscription:
                    if isinstance(item, Event):
                        print_output("item", id=request_id, item={"event": item.data})
                    elif isinstance(item, Gap):
                        print_output("item", id=request_id, item={"gap": item.reason})
                    else:
                        print_output("item", id=request_id, item={"removed": item.error.code})


async def report_failure(request_id: int | None, request: Coroutine[None, None, None]) -> None:
    try:
        await request
    except CurlewError as error:
        report = {"source": error.source, "code": error.code, "outcome": error.outcome, "data": error.data}
        print_output("error", id=request_id, error=report)


async def run_driver() -> None:
    driver = Driver(json.loads(sys.argv[1]))
    lines = asyncio.StreamReader()
    await asyncio.get_running_loop().connect_read_pipe(lambda: asyncio.StreamReaderProtocol(lines), sys.stdin)
    async with asyncio.TaskGroup() as tasks, driver.client:
        async for line in lines:
            command = json.loads(line)
            tasks.create_task(report_failure(command.get("id"), driver.run_command(command)))


if __name__ == "__main__":
    asyncio.run(run_driver())
