// Live queries on a real cluster. The clients of all languages live through each fault together.

import { join } from "node:path";
import { afterAll, beforeAll, expect, test, vi } from "vitest";
import {
  createRange,
  type DevCluster,
  LEDGER_APP_DIRECTORY,
  REPOSITORY_DIRECTORY,
  startDevCluster,
  TEST_TIMEOUT_MS,
  WAIT_OPTIONS,
} from "../cluster/local-cluster.ts";
import { DRIVER_NAMES, type SnapshotReport } from "./driver.ts";
import { ScriptedNode } from "./scripted-node.ts";
import { TestedClient } from "./tested-client.ts";

const BATCH_SIZE = 100;

vi.setConfig({ testTimeout: TEST_TIMEOUT_MS, hookTimeout: TEST_TIMEOUT_MS });

let devCluster: DevCluster;
beforeAll(async () => {
  devCluster = await startDevCluster(LEDGER_APP_DIRECTORY, 5);
});
afterAll(() => devCluster.stop());

/** Watches a client's ledger, and compares each snapshot with the mutations that had been answered before it. */
class WatchedLedger {
  private readonly snapshots: SnapshotReport[] = [];
  private readonly problems: string[] = [];
  private answeredCount = 0;

  constructor(readonly client: TestedClient) {
    client
      .sendRequest({ op: "watch", name: "listValues", args: { key: client.key } }, (item) => {
        this.snapshots.push(item as SnapshotReport);
        const { result, isLive } = item as { result: number[]; isLive: boolean };
        if (isLive && result.length < this.answeredCount) {
          this.problems.push(`a live result has ${result.length} of ${this.answeredCount} answered values`);
        }
      })
      .catch((error) => this.problems.push(`the watch ended with ${error.code}`));
  }

  async appendValues(count: number): Promise<void> {
    await this.client.appendValues(count);
    this.answeredCount += count;
  }

  async waitUntilCurrent(): Promise<void> {
    const expected = { result: createRange(0, this.client.appendedCount), isLive: true };
    await vi.waitFor(
      () => expect(this.snapshots.at(-1), this.client.name).toMatchObject(expected),
      WAIT_OPTIONS,
    );
  }

  checkSnapshots(): void {
    expect(this.problems, this.client.name).toEqual([]);
    let previous = { seq: 0, length: 0 };
    for (const { result, seq } of this.snapshots) {
      const { length } = result as number[];
      expect(result, this.client.name).toEqual(createRange(0, length));
      expect(seq, this.client.name).toBeGreaterThanOrEqual(previous.seq + length - previous.length);
      expect(length, this.client.name).toBeGreaterThanOrEqual(previous.length);
      previous = { seq, length };
    }
  }
}

test("a watch stays exact across kills of the leader and each client's node", async (context) => {
  const { cluster } = devCluster;
  const ledgers = await Promise.all(
    DRIVER_NAMES.map(async (name) => new WatchedLedger(await TestedClient.start(name, devCluster, context))),
  );
  for (const target of ledgers) {
    const leader = await cluster.waitForLeader();
    await target.waitUntilCurrent();
    const ownNode = await target.client.waitForStatus("connected");
    const firstBatches = ledgers.map((ledger) => ledger.appendValues(BATCH_SIZE));
    await Promise.race(firstBatches);
    const secondBatches = ledgers.map((ledger) => ledger.appendValues(BATCH_SIZE));
    for (const name of new Set([leader.name, ownNode])) cluster.killNode(name);
    await Promise.all([...firstBatches, ...secondBatches]);
  }
  await cluster.waitForLeader();
  for (const ledger of ledgers) {
    await ledger.waitUntilCurrent();
    ledger.checkSnapshots();
  }
});

test.for(DRIVER_NAMES)(
  "%s: a watch is not live while its client is offline, and then catches up",
  async (name, context) => {
    const client = await TestedClient.start(name, devCluster, context);
    const snapshots: object[] = [];
    client
      .sendRequest({ op: "watch", name: "listValues", args: { key: client.key } }, (item) =>
        snapshots.push(item),
      )
      .catch((error) => snapshots.push(error));
    const waitForSnapshot = (expected: object) =>
      vi.waitFor(() => expect(snapshots.at(-1)).toMatchObject(expected), WAIT_OPTIONS);
    await waitForSnapshot({ result: [], isLive: true });
    client.setReachable(false);
    await waitForSnapshot({ result: [], isLive: false });
    await client.callDirectly("append", { value: 7 });
    client.setReachable(true);
    await waitForSnapshot({ result: [7], isLive: true });
  },
);

test.for(DRIVER_NAMES)("%s: a watch with an unknown name or wrong arguments ends", async (name, context) => {
  const client = await TestedClient.start(name, devCluster, context);
  await expect(client.sendRequest({ op: "watch", name: "missing", args: {} })).rejects.toMatchObject({
    code: "unknown_procedure",
  });
  await expect(
    client.sendRequest({ op: "watch", name: "listValues", args: { key: 1 } }),
  ).rejects.toMatchObject({ code: "invalid_arguments" });
});

test("a watch reports its access function's timeout, and recovers", async (context) => {
  const cluster = await startDevCluster(
    join(REPOSITORY_DIRECTORY, "sdk/typescript/test/app/access-timeout"),
    1,
  );
  context.onTestFinished(() => cluster.stop());
  for (const name of DRIVER_NAMES) {
    const client = await TestedClient.start(name, cluster, context);
    const snapshots: object[] = [];
    client
      .sendRequest({ op: "watch", name: "readGuarded", args: { key: client.key } }, (item) =>
        snapshots.push(item),
      )
      .catch((error) => snapshots.push(error));
    const waitForSnapshot = (expected: object) =>
      vi.waitFor(() => expect(snapshots.at(-1), name).toMatchObject(expected), WAIT_OPTIONS);
    for (const hasResult of [false, true]) {
      if (hasResult) await client.callDirectly("setGrant", { isGranted: false });
      await waitForSnapshot({ error: "overloaded", isLive: false });
      await client.callDirectly("setGrant", { isGranted: true });
      await waitForSnapshot({ result: 7, isLive: true });
    }
  }
});

test.concurrent.for(DRIVER_NAMES)(
  "%s: a watch is not live while its link has a backlog",
  async (name, context) => {
    const node = new ScriptedNode();
    context.onTestFinished(() => node.close());
    node.answersPing = false;
    const client = await TestedClient.start(name, { ...devCluster, urls: [await node.listen()] }, context, {
      token: "opaque",
      heartbeatMs: 2_000,
    });
    const snapshots: SnapshotReport[] = [];
    client
      .sendRequest({ op: "watch", name: "count", args: {} }, (item) => snapshots.push(item as SnapshotReport))
      .catch(() => {});
    const waitForLiveness = (isLive: boolean) =>
      vi.waitUntil(() => snapshots.at(-1)?.isLive === isLive, WAIT_OPTIONS);
    const { id } = await node.receiveFrame("watch");
    let seq = 0;
    const sendResult = () =>
      node.sendFrame({ results: { seq: ++seq, cursor: `e-${seq}`, updates: [{ id, result: seq }] } });
    const timer = setInterval(sendResult, 50);
    context.onTestFinished(() => clearInterval(timer));
    await waitForLiveness(true);
    await waitForLiveness(false);
    const staleIndex = snapshots.length;
    await vi.waitUntil(() => snapshots.length > staleIndex + 10, WAIT_OPTIONS);
    expect(snapshots.slice(staleIndex).filter(({ isLive }) => isLive)).toEqual([]);
    node.answerPings();
    await waitForLiveness(true);
    expect(client.states.map(({ status }) => status)).not.toContain("reconnecting");
  },
);

test.concurrent.for(DRIVER_NAMES)(
  "%s: the order of an argument's keys distinguishes two watches",
  async (name, context) => {
    const node = new ScriptedNode();
    context.onTestFinished(() => node.close());
    const client = await TestedClient.start(
      name,
      { urls: [await node.listen()], mintToken: async () => "opaque" },
      context,
    );
    for (const sort of [
      { fee: 1, eta: 1 },
      { eta: 1, fee: 1 },
    ]) {
      client.sendRequest({ op: "watch", name: "listJobs", args: { sort } }).catch(() => {});
      expect(JSON.stringify((await node.receiveFrame("watch")).args)).toBe(JSON.stringify({ sort }));
    }
  },
);
