// Several clients on one persistence key: tabs of a real browser, and clients that share no locks.

import { setTimeout as sleep } from "node:timers/promises";
import type { Page } from "playwright-core";
import { expect, onTestFinished, test, vi } from "vitest";
import { ClientStore, CurlewClient, type KeyValueStorage } from "../../src/node.ts";
import { launchBrowser } from "./browser.ts";
import { serveClientPage } from "./client-page.ts";
import { createRange, WAIT_OPTIONS } from "./local-cluster.ts";
import { ledgerCluster, listValues, startOfflineProxy } from "./persistence-cluster.ts";

const CALLS_PER_CLIENT = 20;

/** Checks that each of `keys` names a ledger that gets each value once, in order. */
async function checkLedgers(keys: string[]): Promise<void> {
  for (const key of keys) {
    await vi.waitUntil(async () => (await listValues(key)).length >= CALLS_PER_CLIENT, WAIT_OPTIONS);
    expect(await listValues(key), key).toEqual(createRange(0, CALLS_PER_CLIENT));
  }
}

test("the saved mutations of closed tabs commit through the tab that stays open", async () => {
  const { proxy, urls } = await startOfflineProxy();
  const context = await (await launchBrowser()).newContext();
  const pageUrl = await serveClientPage();
  const openTab = async () => {
    const page = await context.newPage();
    await page.goto(pageUrl);
    await page.evaluate(`(async () => {
      const store = await curlew.ClientStore.open(indexedDB, "ann");
      window.outcomes = { own: [], restored: [] };
      const onRestoredMutation = ({ result, error }) => outcomes.restored.push(error?.code ?? result);
      const options = ${JSON.stringify({ ...ledgerCluster, urls })};
      window.client = new curlew.CurlewClient({ ...options, timeoutMs: Infinity, persistence: { store, onRestoredMutation } });
    })()`);
    return page;
  };
  const appendValues = (page: Page, key: string) =>
    page.evaluate(`(async () => {
      for (let value = 0; value < ${CALLS_PER_CLIENT}; value++) {
        client.mutate("append", { key: "${key}", value }).then((result) => outcomes.own.push(result));
        await client.saveState();
      }
    })()`);
  const [survivor, first, second] = [await openTab(), await openTab(), await openTab()];
  await Promise.all([
    appendValues(survivor, "tab0"),
    appendValues(first, "tab1"),
    appendValues(second, "tab2"),
  ]);
  // A tab that opens later leaves the running tabs' mutations alone.
  const lateTab = await openTab();
  await Promise.all([first.close(), second.close(), lateTab.close()]);

  proxy.isRefusing = false;
  await checkLedgers(["tab0", "tab1", "tab2"]);
  await survivor.waitForFunction(`outcomes.own.length + outcomes.restored.length >= ${3 * CALLS_PER_CLIENT}`);
  const { own, restored } = await survivor.evaluate<Record<string, number[]>>("outcomes");
  const values = createRange(0, CALLS_PER_CLIENT);
  expect(own).toEqual(values);
  expect(restored?.sort((left, right) => left - right)).toEqual(values.flatMap((value) => [value, value]));
});

/** Each result is a separate object on the same items, as in separate processes. */
function createStorage(items: Map<string, string>): KeyValueStorage {
  return {
    getItem: (key) => items.get(key),
    setItem: (key, text) => sleep(1).then(() => items.set(key, text)),
  };
}

async function startClient(storage: KeyValueStorage, urls: string[]): Promise<CurlewClient> {
  const persistence = { store: await ClientStore.open(storage, "ann") };
  const client = new CurlewClient({ ...ledgerCluster, urls, timeoutMs: Infinity, persistence });
  onTestFinished(() => client.close());
  return client;
}

function appendValues(client: CurlewClient, key: string, values: number[]): Promise<unknown[]> {
  return Promise.all(
    values.map((value) => client.mutate("append", { key, value }).catch(({ outcome }) => outcome)),
  );
}

test.for(["one process", "two processes"])("clients of %s that save at once both commit", async (kind) => {
  const { proxy, urls } = await startOfflineProxy();
  const items = new Map<string, string>();
  const storage = createStorage(items);
  const keys = [`${kind} 0`, `${kind} 1`];
  const storages = [storage, kind === "one process" ? storage : createStorage(items)];
  const clients = await Promise.all(storages.map((storage) => startClient(storage, urls)));
  await Promise.all(
    clients.map(async (client, index) => {
      appendValues(client, keys[index] as string, createRange(0, CALLS_PER_CLIENT));
      await client.saveState();
      client.close();
      await client.saveState();
    }),
  );
  proxy.isRefusing = false;
  await startClient(createStorage(items), urls);
  await checkLedgers(keys);
});

test("a running client whose mutations another process takes over reports them as unknown", async () => {
  const [firstLink, secondLink] = [await startOfflineProxy(), await startOfflineProxy()];
  const items = new Map<string, string>();
  const first = await startClient(createStorage(items), firstLink.urls);
  const values = createRange(0, CALLS_PER_CLIENT);
  const takenOutcomes = appendValues(first, "taken", values);
  await first.saveState();
  await (await startClient(createStorage(items), secondLink.urls)).saveState();
  const laterOutcomes = appendValues(first, "later", values);
  firstLink.proxy.isRefusing = false;
  expect(await takenOutcomes).toEqual(values.map(() => "unknown"));
  expect(await laterOutcomes).toEqual(values);
  secondLink.proxy.isRefusing = false;
  await checkLedgers(["taken", "later"]);
});
