// `persistence` on `localStorage` in real Chromium: crashes, navigations, and tabs without Web Locks.

import { mkdtemp, rm } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join } from "node:path";
import type { BrowserContext, Page } from "playwright-core";
import { afterAll, beforeAll, expect, onTestFinished, test, vi } from "vitest";
import { CurlewClient } from "../../src/node.ts";
import { launchBrowser, launchProfile } from "./browser.ts";
import { serveClientPage } from "./client-page.ts";
import {
  createRange,
  type DevCluster,
  LEDGER_APP_DIRECTORY,
  startDevCluster,
  TEST_TIMEOUT_MS,
} from "./local-cluster.ts";

vi.setConfig({ testTimeout: TEST_TIMEOUT_MS, hookTimeout: TEST_TIMEOUT_MS });

let cluster: DevCluster;
let token: string;

beforeAll(async () => {
  cluster = await startDevCluster(LEDGER_APP_DIRECTORY, 1);
  token = await cluster.mintToken();
});

afterAll(() => cluster?.stop());

/** Opens `pageUrl`, and gives it the globals `store` and `append`, and a `client` whose ledger and storage key is `key`. */
async function startClient(page: Page, pageUrl: string, key: string, isOnline: boolean): Promise<void> {
  await page.goto(pageUrl);
  await page.evaluate(`(async () => {
    window.store = await curlew.ClientStore.open(localStorage, "${key}");
    window.restoredCount = 0;
    const persistence = { store, onRestoredMutation: () => restoredCount++ };
    const WebSocket = ${isOnline} ? window.WebSocket : class { close() {} };
    const options = ${JSON.stringify({ urls: cluster.urls, token })};
    window.client = new curlew.CurlewClient({ ...options, WebSocket, timeoutMs: Infinity, persistence });
    window.append = (value, options) => client.mutate("append", { key: "${key}", value }, options);
  })()`);
}

async function listValues(key: string): Promise<number[]> {
  const client = new CurlewClient({ urls: cluster.urls, token });
  return client.query<number[]>("listValues", { key }).finally(() => client.close());
}

async function killBrowser(context: BrowserContext): Promise<void> {
  const session = await context.browser()?.newBrowserCDPSession();
  const { processInfo = [] } = (await session?.send("SystemInfo.getProcessInfo")) ?? {};
  const closed = new Promise((resolve) => context.once("close", resolve));
  // Playwright starts the browser as the leader of a process group.
  process.kill(-(processInfo.find(({ type }) => type === "browser")?.id as number), "SIGKILL");
  await closed;
}

test("a browser that is killed after a write restores exactly that write", async () => {
  const directory = await mkdtemp(join(tmpdir(), "curlew-profile-"));
  onTestFinished(() => rm(directory, { recursive: true, force: true, maxRetries: 10 }));
  const pageUrl = await serveClientPage();
  const runUntilKilled = async (isOnline: boolean, script: string) => {
    const context = await launchProfile(directory);
    const page = await context.newPage();
    await startClient(page, pageUrl, "killed", isOnline);
    const result = await page.evaluate(`(async () => { ${script} })()`);
    await killBrowser(context);
    return result;
  };
  await runUntilKilled(false, "append(0); await client.saveState();");
  const refusal = "return append(-1, { timeoutMs: 200 }).catch((error) => error.outcome);";
  expect(await runUntilKilled(false, refusal)).toBe("not_executed");
  await runUntilKilled(true, "await append(1); await client.saveState();");
  expect(await runUntilKilled(true, "await append(2); return restoredCount;")).toBe(0);
  expect(await listValues("killed")).toEqual([0, 1, 2]);
});

test("the next page of a tab sends the saved mutation before its own", async () => {
  const page = await (await launchBrowser({ hasBackForwardCache: true })).newPage();
  const pageUrl = await serveClientPage();
  for (let value = 0; value < 10; value += 2) {
    await startClient(page, `${pageUrl}/offline${value}`, "navigated", false);
    await page.evaluate(`append(${value}), client.saveState()`);
    await startClient(page, `${pageUrl}/online${value}`, "navigated", true);
    await page.evaluate(`append(${value + 1})`);
  }
  expect(await listValues("navigated")).toEqual(createRange(0, 10));
});

test("a page that is left in the middle of a write does not block the next", async () => {
  const page = await (await launchBrowser({ hasBackForwardCache: true })).newPage();
  const pageUrl = await serveClientPage();
  for (const value of createRange(0, 10)) {
    await startClient(page, `${pageUrl}/page${value}`, "interrupted", true);
    await page.evaluate(`append(${value})`);
    await page.evaluate("void (async () => { for (;;) await client.saveState(); })()");
  }
  expect(await listValues("interrupted")).toEqual(createRange(0, 10));
});

async function openTabsWithoutLocks(): Promise<[Page, Page]> {
  const context = await (await launchBrowser()).newContext();
  await context.addInitScript("delete Navigator.prototype.locks");
  return [await context.newPage(), await context.newPage()];
}

/** Appends `value`. Its write gets the stored value that it reads now, and continues when the page calls `resume`. */
async function startPausedAppend(tab: Page, value: number): Promise<void> {
  await tab.evaluate(`new Promise((onRead) => {
    const { getItem } = Storage.prototype;
    const resumed = new Promise((resolve) => (window.resume = resolve));
    Storage.prototype.getItem = function (key) {
      const text = getItem.call(this, key);
      if (this !== localStorage || !client.persistence.isWriting) return text;
      onRead();
      return resumed.then(() => text);
    };
    window.pausedAppend = append(${value}).catch(() => {});
  })`);
}

test("tabs without Web Locks lose no mutation when their writes overlap", async () => {
  const pageUrl = await serveClientPage();
  const [slowTab, fastTab] = await openTabsWithoutLocks();
  for (const tab of [slowTab, fastTab]) await startClient(tab, pageUrl, "unlocked", false);
  await slowTab.evaluate("client.saveState()");
  await startPausedAppend(slowTab, 0);
  await fastTab.evaluate("append(1).catch(() => {}), client.close(), client.saveState()");
  await fastTab.close();
  await slowTab.evaluate("resume(), client.saveState()");
  await startClient(slowTab, pageUrl, "unlocked", true);
  await slowTab.evaluate("append(2)");
  expect((await listValues("unlocked")).sort()).toEqual([0, 1, 2]);
});

test("a write that loses to a takeover moves its mutation out of the taken session", async () => {
  const pageUrl = await serveClientPage();
  const [oldTab, newTab] = await openTabsWithoutLocks();
  await startClient(oldTab, pageUrl, "raced", true);
  await oldTab.evaluate("append(0)");
  // The mutation with the value 1 is saved, and its frame is lost.
  await oldTab.evaluate(`new Promise((onSend) => {
    const { send } = WebSocket.prototype;
    window.isDropping = true;
    WebSocket.prototype.send = function (frame) {
      if (isDropping && frame.includes('"value":1')) onSend();
      else send.call(this, frame);
    };
    append(1).catch(() => (isDropping = false));
  })`);
  await oldTab.evaluate("client.saveState()");
  await startPausedAppend(oldTab, 2);
  await startClient(newTab, pageUrl, "raced", false);
  await oldTab.evaluate("resume(), pausedAppend");
  await startClient(newTab, pageUrl, "raced", true);
  await newTab.evaluate("append(3)");
  expect((await listValues("raced")).sort()).toEqual([0, 1, 2, 3]);
});

test("a tab learns of a takeover although the key was removed before its next read", async () => {
  const pageUrl = await serveClientPage();
  const [oldTab, newTab] = await openTabsWithoutLocks();
  await startClient(oldTab, pageUrl, "cleared", false);
  await oldTab.evaluate("window.outcome = append(0).catch((error) => error.outcome), client.saveState()");
  // As in a frozen tab, the library reads nothing new until `resume`, and its poll for a removal sees the old value.
  await oldTab.evaluate(`new Promise((onRead) => {
    const { getItem } = Storage.prototype;
    const oldText = localStorage.cleared;
    Storage.prototype.getItem = function (key) {
      return this === localStorage ? oldText : getItem.call(this, key);
    };
    const resumed = new Promise((resolve) => (window.resume = resolve));
    resumed.then(() => (Storage.prototype.getItem = getItem));
    const readSnapshot = store.sharedKey.readSnapshot.bind(store.sharedKey);
    store.sharedKey.readSnapshot = () => (onRead(), resumed.then(readSnapshot));
  })`);
  await startClient(newTab, pageUrl, "cleared", true);
  await newTab.evaluate(`(async () => {
    await append(1);
    client.close();
    await client.saveState();
    localStorage.clear();
    await curlew.ClientStore.open(localStorage, "cleared");
  })()`);
  await oldTab.waitForFunction("localStorage.length === 0");
  const savedText = await oldTab.evaluate("resume(), client.saveState().then(() => localStorage.cleared)");
  expect(savedText).toContain('"mutations":[]');
  expect(await oldTab.evaluate("outcome")).toBe("unknown");
  expect(await listValues("cleared")).toEqual([0, 1]);
});

test("a value that only localStorage has is loaded", async () => {
  const browser = await launchBrowser();
  const pageUrl = await serveClientPage();
  const [oldPage, newPage] = [await browser.newPage(), await browser.newPage()];
  await oldPage.addInitScript("delete window.indexedDB");
  await startClient(oldPage, pageUrl, "upgraded", false);
  const text = await oldPage.evaluate("append(0), client.saveState().then(() => localStorage.upgraded)");
  await newPage.goto(pageUrl);
  await newPage.evaluate(`localStorage.upgraded = ${JSON.stringify(text)}`);
  await startClient(newPage, pageUrl, "upgraded", true);
  await newPage.evaluate("append(1)");
  expect(await listValues("upgraded")).toEqual([0, 1]);
});

const SAVE_AND_CLOSE = "append(0).catch(() => {}); client.close(); await client.saveState();";

test.for([
  ["the same page", "localStorage.clear(); await curlew.ClientStore.open(localStorage, key);"],
  ["the next page", "addEventListener('beforeunload', () => localStorage.removeItem(key));"],
])("a key that the application removes from localStorage is empty for %s", async ([key = "", signOut]) => {
  const page = await (await launchBrowser()).newPage();
  const pageUrl = await serveClientPage();
  await startClient(page, pageUrl, key, false);
  await page.evaluate(`(async (key) => { ${SAVE_AND_CLOSE} ${signOut} })("${key}")`);
  await startClient(page, `${pageUrl}/next`, key, true);
  await page.evaluate("append(1)");
  expect(await listValues(key)).toEqual([1]);
});

test.for([
  ["no call", 1, "", [9]],
  ["a saved call", 1, "append(7); await client.saveState();", [7, 9]],
  ["a second removal", 2, "append(7); await client.saveState();", [7, 9]],
] as const)(
  "a removed value that a crash returns to localStorage is ignored after %s",
  async ([key, removalCount, script, expectedValues]) => {
    const page = await (await launchBrowser()).newPage();
    const pageUrl = await serveClientPage();
    let removedText: unknown;
    for (const _ of createRange(0, removalCount)) {
      await startClient(page, pageUrl, key, false);
      removedText = await page.evaluate(`(async () => {
        for (let count = 0; count < 10; count++) await client.saveState();
        ${SAVE_AND_CLOSE}
        const text = localStorage.getItem("${key}");
        localStorage.clear();
        await curlew.ClientStore.open(localStorage, "${key}");
        return text;
      })()`);
    }
    await startClient(page, pageUrl, key, false);
    await page.evaluate(`(async () => { ${script} })()`);
    await page.goto(`${pageUrl}/crash`);
    await page.evaluate(`localStorage.setItem("${key}", ${JSON.stringify(removedText)})`);
    await startClient(page, pageUrl, key, true);
    await page.evaluate("append(9)");
    expect(await listValues(key)).toEqual(expectedValues);
  },
);

test("a removed value of a library without the durable copy does not replace a later one", async () => {
  const page = await (await launchBrowser()).newPage();
  const pageUrl = await serveClientPage();
  await startClient(page, pageUrl, "legacy", false);
  await page.evaluate("append(0), client.saveState()");
  await page.goto(`${pageUrl}/crash`);
  await page.evaluate(`localStorage.legacy = '{"version":1,"revision":500,"rooms":[],"mutations":[]}'`);
  await startClient(page, pageUrl, "legacy", true);
  await page.evaluate("append(1)");
  expect(await listValues("legacy")).toEqual([0, 1]);
});

test.for([
  [0, "QuotaExceededError"],
  [100, "saved"],
] as const)(
  "clearing a localStorage with %i free characters removes the state",
  async ([freeLength, result]) => {
    const key = `full${freeLength}`;
    const page = await (await launchBrowser()).newPage();
    const pageUrl = await serveClientPage();
    await page.goto(pageUrl);
    await page.evaluate(`
    localStorage.filler = "";
    for (let length = 2 ** 23; length > 0; length >>= 1)
      try { localStorage.filler += "x".repeat(length); } catch {}
    void (localStorage.filler = localStorage.filler.slice(${freeLength}));`);
    await startClient(page, pageUrl, key, false);
    const save = `(async () => { ${SAVE_AND_CLOSE} })().then(() => "saved", (error) => error.name)`;
    const saveResult = await page.evaluate(save);
    await page.evaluate(
      `localStorage.clear(), curlew.ClientStore.open(localStorage, "${key}").then(() => {})`,
    );
    await startClient(page, pageUrl, key, true);
    await page.evaluate("append(1)");
    expect(await listValues(key)).toEqual([1]);
    expect(saveResult).toBe(result);
  },
);

test.fails("known issue: a key that a page without the library removes from localStorage is empty", async () => {
  const page = await (await launchBrowser()).newPage();
  const pageUrl = await serveClientPage();
  await startClient(page, pageUrl, "unwatched", false);
  await page.evaluate(`(async () => { ${SAVE_AND_CLOSE} })()`);
  await page.goto(`${pageUrl}/sign-out`);
  await page.evaluate("localStorage.clear()");
  await startClient(page, pageUrl, "unwatched", true);
  await page.evaluate("append(1)");
  expect(await listValues("unwatched")).toEqual([1]);
});

test("another tab takes over from a page that was left for another site", async () => {
  const context = await (await launchBrowser({ hasBackForwardCache: true })).newContext();
  const [pageUrl, otherOriginUrl] = [await serveClientPage(), await serveClientPage()];
  const [leftTab, otherTab] = [await context.newPage(), await context.newPage()];
  await startClient(leftTab, pageUrl, "cached", false);
  await leftTab.evaluate("append(0), client.saveState()");
  await leftTab.goto(otherOriginUrl);
  await startClient(otherTab, pageUrl, "cached", true);
  await otherTab.waitForFunction("restoredCount === 1");
  expect(await listValues("cached")).toEqual([0]);
});
