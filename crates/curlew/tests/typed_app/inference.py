"""Uses the generated api.py on a cluster. Under `mypy --strict`, each `type: ignore` must suppress an error."""

import asyncio
import enum
import sys
from typing import assert_type

import api
from curlew import Client, Event


class Team(str, enum.Enum):  # noqa: UP042
    RED = "red"


assert api.untyped(Team.RED) == api.untyped("red")


def check_wrong_code(client: Client, item: api.ItemsRow) -> None:
    api.put_item(shop="a")  # type: ignore[call-arg]
    api.put_item(shop="a", code=1, state="used")  # type: ignore[arg-type]
    api.shelf("a")  # type: ignore[arg-type]
    client.mutate(api.list())  # type: ignore[call-overload]
    item["title"]  # type: ignore[typeddict-item]


async def call_procedures(url: str) -> None:
    async with Client([url]) as client:
        subscription = await client.join(api.shelf(True), api.list(from_=1))
        assert assert_type(subscription.result, list[int | None]) == [1, 7]
        assert await client.query(api.list(get_http_status=None)) == [5, None]
        call = api.put_item(shop="a", code=2**62, state='say "old"\\', photo=b"x", sizes=[{"width-cm": 1.5}])
        item = assert_type(await client.mutate(call), api.ItemsRow)
        assert (item["code"], item["photo"], item["sizes"]) == (2**62, b"x", [{"width-cm": 1.5, "from": True}])
        event = await anext(subscription)
        assert isinstance(event, Event)
        assert event.name == "$change"
        assert assert_type(event.data["row"], api.ItemsRow | None) == item


asyncio.run(call_procedures(sys.argv[1]))
