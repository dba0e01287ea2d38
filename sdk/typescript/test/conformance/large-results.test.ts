// A client acknowledges a large result, so that the cluster frees it without a further mutation.

import { afterAll, beforeAll, expect, test, vi } from "vitest";
import {
  type DevCluster,
  LEDGER_APP_DIRECTORY,
  startDevCluster,
  TEST_TIMEOUT_MS,
  WAIT_OPTIONS,
} from "../cluster/local-cluster.ts";
import { DRIVER_NAMES } from "./driver.ts";
import { TestedClient } from "./tested-client.ts";

vi.setConfig({ testTimeout: TEST_TIMEOUT_MS, hookTimeout: TEST_TIMEOUT_MS });

let cluster: DevCluster;

beforeAll(async () => {
  cluster = await startDevCluster(LEDGER_APP_DIRECTORY, 1);
});

afterAll(() => cluster?.stop());

async function readMetric(series: string): Promise<number> {
  const lines = (await (await fetch(`${cluster.urls[0]}/metrics`)).text()).split("\n");
  return Number(lines.find((line) => line.startsWith(`${series} `))?.slice(series.length));
}

test.for(DRIVER_NAMES)("%s frees its large results", async (name, context) => {
  const client = await TestedClient.start(name, cluster, context);
  const repeatText = (length: number) =>
    client.sendRequest({ op: "mutate", name: "repeatText", args: { length } });
  for (const lengths of [[2_000], [100_000], [2_000, 100_000, 1]]) {
    const initialSeq = await readMetric("curlew_applied_seq");
    expect(await Promise.all(lengths.map(repeatText))).toEqual(lengths.map((length) => "x".repeat(length)));
    await vi.waitFor(async () => {
      // The sequence number shows that the metric is not from before the calls.
      expect(await readMetric("curlew_applied_seq")).toBeGreaterThan(initialSeq + lengths.length - 1);
      expect(await readMetric('curlew_state_bytes{kind="large_outcomes"}')).toBe(0);
    }, WAIT_OPTIONS);
  }
  await client.appendValues(3);
  await client.checkLedger();
});
