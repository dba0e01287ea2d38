"""The Python client's driver for the conformance suite.

`sdk/typescript/test/conformance/driver.ts` specifies its input and output.
"""

import asyncio
import base64
import json
import math
import struct
import sys
from collections import deque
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

MAX_LINE_BYTES = 64 * 1024 * 1024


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


def untag_value(tagged: object) -> object:
    """Reads the form that `sdk/typescript/test/conformance/tagged-value.ts` specifies."""
    match tagged:
        case list():
            return [untag_value(item) for item in tagged]
        case dict():
            return {untag_value(key): untag_value(item) for key, item in tagged.items()}
        case str() if tagged[0] in "in":
            return int(tagged[1:])
        case str() if tagged[0] == "f":
            return struct.unpack(">d", bytes.fromhex(tagged[1:]))[0]
        case str():
            data = bytes.fromhex(tagged[1:])
            return data.decode() if tagged[0] == "s" else data
    return tagged


def tag_value(value: object) -> object:
    match value:
        case list():
            return [tag_value(item) for item in value]
        case dict():
            return {tag_value(key): tag_value(item) for key, item in value.items()}
        case int() if not isinstance(value, bool):
            return f"i{value}"
        case float():
            return f"f{struct.pack('>d', value).hex()}"
        case str():
            return f"s{value.encode().hex()}"
        case bytes():
            return f"b{value.hex()}"
    return value


class Driver:
    def __init__(self, config: dict[str, Any]) -> None:
        self.token_receivers: deque[asyncio.Future[str | None]] = deque()
        self.subscriptions: dict[int, Subscription[Any, Any]] = {}
        token = config.get("token", self.fetch_token)
        timeout_s = config["timeoutMs"] / 1000
        heartbeat_s = config.get("heartbeatMs", math.inf) / 1000
        self.client = Client(
            config["urls"], token=token, subject=config.get("subject"), timeout_s=timeout_s, heartbeat_s=heartbeat_s
        )
        self.has_tagged_values = config.get("hasTaggedValues", False)
        self.client.on_state_change(print_state)

    def write_value(self, value: object) -> object:
        return tag_value(value) if self.has_tagged_values else value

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
        if self.has_tagged_values and "args" in command:
            command["args"] = untag_value(command["args"])
        match command["op"]:
            case "token":
                self.token_receivers.popleft().set_result(command["token"])
            case "leave":
                self.subscriptions[request_id].leave()
            case "query" | "mutate" as method:
                result = await getattr(client, method)(
                    command["name"], command["args"], retry=command.get("retry", True)
                )
                print_output("result", id=request_id, result=self.write_value(result))
            case "echo":
                args = {"big": int(command["big"]), "bytes": bytes(command["bytes"]), "count": command["count"]}
                result = await client.query("echo", args)
                result.update(big=f"{result['big']:d}", bytes=base64.b64encode(result["bytes"]).decode())
                print_output("result", id=request_id, result=result)
            case "watch":
                async for snapshot in client.watch(command["name"], command["args"]):
                    outcome = (
                        {"error": snapshot.error.code}
                        if snapshot.error
                        else {"result": self.write_value(snapshot.result)}
                    )
                    print_output(
                        "item", id=request_id, item={**outcome, "seq": snapshot.seq, "isLive": snapshot.is_live}
                    )
            case "join":
                subscription = await client.join(command["rooms"], QueryCall(command["name"], command["args"]))
                self.subscriptions[request_id] = subscription
                print_output("result", id=request_id, result=self.write_value(subscription.result))
                async for item in subscription:
                    if isinstance(item, Event):
                        print_output("item", id=request_id, item={"event": self.write_value(item.data)})
                    elif isinstance(item, Gap):
                        print_output("item", id=request_id, item={"gap": item.reason})
                    else:
                        print_output("item", id=request_id, item={"removed": item.error.code})

    async def run_and_report_failure(self, command: dict[str, Any]) -> None:
        try:
            await self.run_command(command)
        except CurlewError as error:
            data = self.write_value(error.data)
            report = {"source": error.source, "code": error.code, "outcome": error.outcome, "data": data}
            print_output("error", id=command.get("id"), error=report)


async def run_driver() -> None:
    driver = Driver(json.loads(sys.argv[1]))
    lines = asyncio.StreamReader(limit=MAX_LINE_BYTES)
    await asyncio.get_running_loop().connect_read_pipe(lambda: asyncio.StreamReaderProtocol(lines), sys.stdin)
    async with asyncio.TaskGroup() as tasks, driver.client:
        async for line in lines:
            tasks.create_task(driver.run_and_report_failure(json.loads(line)))


if __name__ == "__main__":
    asyncio.run(run_driver())
