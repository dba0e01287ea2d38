// Gives the test file that imports it one node with the ledger application.

import { afterAll, beforeAll, onTestFinished, vi } from "vitest";
import { CurlewClient } from "../../src/node.ts";
import { NodeProxy } from "../conformance/proxy.ts";
import { type DevCluster, LEDGER_APP_DIRECTORY, startDevCluster, TEST_TIMEOUT_MS } from "./local-cluster.ts";

vi.setConfig({ testTimeout: TEST_TIMEOUT_MS, hookTimeout: TEST_TIMEOUT_MS });

/** It is filled in before the first test. */
export const ledgerCluster = { urls: [] as string[], token: "" };
let cluster: DevCluster | undefined;

beforeAll(async () => {
  cluster = await startDevCluster(LEDGER_APP_DIRECTORY, 1);
  Object.assign(ledgerCluster, { urls: cluster.urls, token: await cluster.mintToken() });
});

afterAll(() => cluster?.stop());

export async function startOfflineProxy(): Promise<{ proxy: NodeProxy; urls: string[] }> {
  const proxy = new NodeProxy(ledgerCluster.urls[0] as string);
  proxy.isRefusing = true;
  onTestFinished(() => proxy.close());
  return { proxy, urls: [await proxy.listen()] };
}

export async function listValues(key: string): Promise<number[]> {
  const client = new CurlewClient(ledgerCluster);
  return client.query<number[]>("listValues", { key }).finally(() => client.close());
}
