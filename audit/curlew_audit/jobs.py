"""The client of app/jobs.ts, which replaces slow and large tasks while they may be running."""

import asyncio
import itertools

from curlew_audit.callers import SLOW_CALL_ITERATION_COUNT
from curlew_audit.client import Client
from curlew_audit.guard_clients import settle_call

BURST_PERIOD = 100
BURST_TASK_COUNT = 800
# `(iterationCount, size)`
JOB_COSTS = [(2 * SLOW_CALL_ITERATION_COUNT, 0), (0, 70_000), (0, 300_000), (SLOW_CALL_ITERATION_COUNT, 70_000)]


class JobScheduler:
    """Records how often each job must run: never if a later call has found it pending, and otherwise once."""

    def __init__(self, client: Client) -> None:
        self.client = client
        self.is_draining = False

    async def run(self) -> None:
        client, generator = self.client, self.client.generator
        expected_runs = client.cluster.history.expected_job_runs
        for index in itertools.takewhile(lambda _: not self.is_draining, itertools.count(1)):
            job_id = f"{client.name}-{index}"
            if index % BURST_PERIOD == 0:
                await settle_call(client, ("scheduleBurst", {"id": job_id, "count": BURST_TASK_COUNT}), job_id)
                expected_runs[job_id] = BURST_TASK_COUNT
                continue
            iteration_count, size = generator.choice(JOB_COSTS)
            args = {"id": job_id, "iterationCount": iteration_count, "size": size}
            replaced_id = (await settle_call(client, ("replaceJob", args), job_id))["result"]
            expected_runs[job_id] = 1
            if replaced_id is not None:
                expected_runs[replaced_id] = 0
            await asyncio.sleep(generator.uniform(0, generator.choice([0.02, 0.5])))
