"""Checked by mypy only: types flow from generated functions, and wrong code is an error.

With `--strict`, a `type: ignore` comment that suppresses nothing is itself an error.
"""

from typing import Any, Literal, TypedDict, assert_type

from curlew import Client, Event, Gap, MutationCall, QueryCall, Removal, Room


class Job(TypedDict):
    id: int


async def check_types(
    client: Client,
    list_jobs: QueryCall[list[Job]],
    accept_job: MutationCall[Job],
    zone: Room[Event[Literal["assigned"], Job] | Event[Literal["renamed"], str]],
) -> None:
    assert_type(await client.query(list_jobs), list[Job])
    assert_type(await client.mutate(accept_job), Job)
    assert_type(await client.query("listJobs", {"zone": 1}), Any)
    await client.query(accept_job)  # type: ignore[call-overload]
    await client.mutate(list_jobs)  # type: ignore[call-overload]
    assert_type((await client.join([zone])).result, None)
    subscription = await client.join(zone, list_jobs)
    assert_type(subscription.result, list[Job])
    async for item in subscription:
        if isinstance(item, Gap | Removal):
            continue
        if item.name == "assigned":
            assert_type(item.data, Job)
        else:
            assert_type(item.data, str)
