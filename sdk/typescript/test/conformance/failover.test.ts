// The scenarios in which nodes fail. The clients of all languages live through each fault together.

import { expect, type TestContext, test, vi } from "vitest";
import { LEDGER_APP_DIRECTORY, startDevCluster, TEST_TIMEOUT_MS } from "../cluster/local-cluster.ts";
import { DRIVER_NAMES } from "./driver.ts";
import { TestedClient } from "./tested-client.ts";

const BATCH_SIZE = 200;

vi.setConfig({ testTimeout: TEST_TIMEOUT_MS });

async function startCluster(nodeCount: number, { onTestFinished }: TestContext) {
  const devCluster = await startDevCluster(LEDGER_APP_DIRECTORY, nodeCount);
  onTestFinished(devCluster.stop);
  return devCluster;
}

test("mutations, events and joins are exact across kills of the leader and each client's node", async (context) => {
  const devCluster = await startCluster(5, context);
  const { cluster } = devCluster;
  const runs = await Promise.all(
    DRIVER_NAMES.map(async (name) => {
      const client = await TestedClient.start(name, devCluster, context);
      return { client, copies: [await client.joinLedger()] };
    }),
  );
  for (const { client: target } of runs) {
    const leader = await cluster.waitForLeader();
    const ownNode = await target.waitForStatus("connected");
    const firstBatches = runs.map(({ client }) => client.appendValues(BATCH_SIZE));
    await Promise.race(firstBatches);
    // These are in flight at the kill, however fast the first ones committed.
    const secondBatches = runs.map(({ client }) => client.appendValues(BATCH_SIZE));
    for (const name of new Set([leader.name, ownNode])) cluster.killNode(name);
    await Promise.all(runs.map(async ({ client, copies }) => copies.push(await client.joinLedger())));
    await Promise.all([...firstBatches, ...secondBatches]);
  }
  for (const { client, copies } of runs) await client.checkLedger(...copies);
});

test("a listener of a node without a majority is told, and later resumes on another", async (context) => {
  const devCluster = await startCluster(3, context);
  const [survivor, ...others] = ["n1", "n2", "n3"].map((name) => devCluster.cluster.getNode(name));
  await devCluster.cluster.waitForLeader(3);
  const runs = await Promise.all(
    DRIVER_NAMES.map(async (name) => {
      const client = await TestedClient.start(name, devCluster, context);
      for (const proxy of client.proxies) proxy.isRefusing = proxy.targetUrl !== survivor?.url;
      for (const link of client.listLinks()) link.destroy();
      const copy = await client.joinLedger();
      await client.appendValues(1);
      return { client, copy };
    }),
  );
  const calls = [];
  try {
    for (const { pid } of others) process.kill(pid, "SIGSTOP");
    for (const { client, copy } of runs) {
      await client.waitForStatus("reconnecting");
      const hasNotice = () => client.states.some(({ detail }) => /no.?majority/i.test(detail));
      await vi.waitUntil(hasNotice, { timeout: TEST_TIMEOUT_MS });
      calls.push(client.appendValues(5));
      expect(copy.values).toEqual([0]);
      client.setReachable(false);
      for (const proxy of client.proxies) proxy.isRefusing = proxy.targetUrl === survivor?.url;
    }
  } finally {
    for (const { pid } of others) process.kill(pid, "SIGCONT");
  }
  await Promise.all(calls);
  for (const { client, copy } of runs) {
    await client.checkLedger(copy);
    expect(await client.waitForStatus("connected")).not.toBe(survivor?.name);
  }
});
