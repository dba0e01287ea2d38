// Prints the figures of docs/guide/persistence.md: `npx vitest run test/timing`.

import { mkdtemp, rm } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { expect, onTestFinished, test } from "vitest";
import * as portableEntry from "../../src/index.ts";
import * as nodeEntry from "../../src/node.ts";
import { launchProfile } from "../cluster/browser.ts";
import { serveClientPage } from "../cluster/client-page.ts";
import { ledgerCluster } from "../cluster/persistence-cluster.ts";

type Entry = Pick<typeof portableEntry, "ClientStore" | "CurlewClient">;

/** It also runs in a page, so it uses only its parameters. */
async function timeStore(entry: Entry, storage: portableEntry.ClientStorage, cluster: typeof ledgerCluster) {
  const [sampleCount, backlogCount] = [51, 10_000];
  const results: unknown[] = [];
  const offlineOptions = {
    WebSocket: class {
      close() {}
    },
  };
  const startClient = async (key: string, options: object = offlineOptions) => {
    const store = await entry.ClientStore.open(storage, key);
    const onRestoredMutation = ({ result }: { result?: unknown }) => results.push(result);
    const client = new entry.CurlewClient({
      ...cluster,
      ...options,
      timeoutMs: Infinity,
      persistence: { store, onRestoredMutation },
    });
    await client.saveState();
    return client;
  };
  const measureMs = async (action: () => Promise<unknown>) => {
    const startMs = performance.now();
    await action();
    return Number((performance.now() - startMs).toFixed(2));
  };
  let client: portableEntry.CurlewClient;
  const saveValue = (value: number) => {
    client.mutate("append", { value }).catch(() => {});
    return client.saveState();
  };
  const closeClient = () => Promise.all([client.close(), client.saveState()]);
  const [singleMs, backlogMs]: [number[], number[]] = [[], []];
  for (let index = 0; index < sampleCount; index++) {
    client = await startClient(`single${index}`);
    singleMs.push(await measureMs(() => saveValue(0)));
    await closeClient();
  }
  client = await startClient("backlog");
  await Promise.all(Array.from({ length: backlogCount }, (_, value) => saveValue(value)));
  for (let index = 0; index < sampleCount; index++)
    backlogMs.push(await measureMs(() => saveValue(backlogCount + index)));
  await closeClient();
  const adoptMs = await measureMs(async () => {
    client = await startClient("backlog", {});
  });
  const commitMs = await measureMs(async () => {
    while (results.length < backlogCount + sampleCount)
      await new Promise((resolve) => setTimeout(resolve, 5));
    await closeClient();
  });
  const getMedian = (values: number[]) => values.sort((left, right) => left - right)[sampleCount >> 1];
  const isInOrder = results.every((value, index) => value === index);
  return { singleMs: getMedian(singleMs), backlogMs: getMedian(backlogMs), adoptMs, commitMs, isInOrder };
}

const TIMERS: Record<string, (directory: string) => Promise<unknown>> = {
  file: (directory) => timeStore(nodeEntry, new nodeEntry.FileStorage(directory), ledgerCluster),
  "key-value"() {
    const items = new Map<string, string>();
    const storage = { getItem: items.get.bind(items), setItem: items.set.bind(items) };
    return timeStore({ ...nodeEntry, ClientStore: portableEntry.ClientStore }, storage, ledgerCluster);
  },
  async IndexedDB(directory) {
    const context = await launchProfile(directory);
    const page = await context.newPage();
    await page.goto(await serveClientPage());
    return page.evaluate(`(${timeStore})(curlew, indexedDB, ${JSON.stringify(ledgerCluster)})`);
  },
};

test.for(Object.entries(TIMERS))("the %s store", async ([name, runTimer]) => {
  const directory = await mkdtemp(join(tmpdir(), "curlew-timing-"));
  onTestFinished(() => rm(directory, { recursive: true, maxRetries: 10 }));
  const figures = await runTimer(directory);
  console.log(name, JSON.stringify(figures));
  expect(figures).toMatchObject({ isInOrder: true });
});
