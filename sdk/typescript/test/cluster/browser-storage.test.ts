// `persistence` in real Chromium: crashes, navigations, several tabs, sign-outs and imports.

import { mkdtemp, rm } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import type { BrowserContext, Page } from "playwright-core";
import { expect, onTestFinished, test } from "vitest";
import { createSessionId } from "../../src/platform.ts";
import { readFixture } from "../fixtures/read-fixture.ts";
import { launchBrowser, launchProfile } from "./browser.ts";
import { serveClientPage } from "./client-page.ts";
import { createRange, WAIT_OPTIONS } from "./local-cluster.ts";
import { ledgerCluster, listValues } from "./persistence-cluster.ts";

/** Opens `pageUrl`, and gives it the globals `store` and `append`, and a `client` whose ledger and storage key is `key`. */
async function startClient(page: Page, pageUrl: string, key: string, isOnline: boolean): Promise<void> {
  await page.goto(pageUrl);
  await page.evaluate(`(async () => {
    window.store = await curlew.ClientStore.open(indexedDB, "${key}");
    Object.assign(window, { restoredCount: 0, errors: [], isOnline: ${isOnline} });
    const persistence = { store, captureState: () => window.appState, onRestoredMutation: () => restoredCount++ };
    function WebSocket(url) {
      if (isOnline) return new window.WebSocket(url);
      this.close = () => {};
      setTimeout(() => this.onclose?.());
    }
    const options = { ...${JSON.stringify(ledgerCluster)}, onListenerError: (error) => errors.push(error.name) };
    window.client = new curlew.CurlewClient({ ...options, WebSocket, timeoutMs: Infinity, persistence });
    window.append = (value, options) => client.mutate("append", { key: "${key}", value }, options);
  })()`);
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

test("a browser that is killed before or after each commit loses and repeats nothing", async () => {
  const directory = await mkdtemp(join(tmpdir(), "curlew-profile-"));
  onTestFinished(() => rm(directory, { recursive: true, force: true, maxRetries: 10 }));
  const pageUrl = await serveClientPage();
  let savedCount = 0;
  for (let killIndex = 0; ; killIndex++) {
    const context = await launchProfile(directory);
    const page = await context.newPage();
    await page.goto(pageUrl);
    // A dialog stops the page at an exact statement.
    const killed = new Promise<undefined>((resolve) => {
      page.once("dialog", (dialog) => {
        savedCount = Math.max(savedCount, Number(dialog.message()));
        resolve(killBrowser(context).then(() => undefined));
      });
    });
    const state = await page
      .evaluate<{ initialCount: number }>(`(async () => {
      let [stepCount, savedCount] = [0, 0];
      const runStep = () => stepCount++ === ${killIndex} && alert(savedCount);
      const store = await curlew.ClientStore.open(indexedDB, "steps");
      const { commit } = IDBTransaction.prototype;
      IDBTransaction.prototype.commit = function () {
        if (this.mode === "readwrite") runStep(), this.addEventListener("complete", runStep, true);
        commit.call(this);
      };
      const state = store.appState ?? { count: 0, results: [], events: [] };
      if (state.count < ${savedCount}) return { lostState: state };
      state.initialCount = state.count;
      const subscription = {
        rooms: "ledger:steps",
        query: { name: "listValues", args: { key: "steps" } },
        onJoined: (values) => state.events.push(...values),
        onEvent: ({ data }) => state.events.push(data),
      };
      const onRestoredMutation = ({ result }) => state.results.push(result);
      const persistence = { store, captureState: () => state, subscriptions: [subscription], onRestoredMutation };
      const client = new curlew.CurlewClient({ ...${JSON.stringify(ledgerCluster)}, persistence });
      client.mutate("append", { key: "steps", value: state.count++ }).then((result) => state.results.push(result));
      await client.saveState();
      savedCount = state.count;
      while (Math.min(state.results.length, state.events.length) < state.count) await new Promise(setTimeout);
      client.close();
      await client.saveState();
      return state;
    })()`)
      .catch((error) => (/closed|crashed/.test(error.message) ? killed : Promise.reject(error)));
    if (state === undefined) continue;
    const values = createRange(0, state.initialCount + 1);
    expect(state).toMatchObject({ results: values, events: values });
    expect(await listValues("steps")).toEqual(values);
    // Every run writes at least its mutation, its outcome and its closure.
    expect(killIndex).toBeGreaterThanOrEqual(6);
    return;
  }
});

async function openTabs(hasWebLocks = true): Promise<[Page, Page, Page]> {
  const context = await (await launchBrowser()).newContext();
  if (!hasWebLocks) await context.addInitScript("delete Navigator.prototype.locks");
  return [await context.newPage(), await context.newPage(), await context.newPage()];
}

test("a frozen tab keeps its slot", async () => {
  const pageUrl = await serveClientPage();
  const [owner, other] = await openTabs();
  await startClient(owner, pageUrl, "frozen", false);
  const dialogOpening = owner.waitForEvent("dialog");
  const outcome = owner.evaluate("client.saveState().then(() => (alert(), (isOnline = true))), append(0)");
  const dialog = await dialogOpening;
  await startClient(other, pageUrl, "frozen", true);
  await other.evaluate("append(1)");
  await sleep(2_500);
  expect(await listValues("frozen")).toEqual([1]);
  await dialog.dismiss();
  expect(await outcome).toBe(0);
  expect(await other.evaluate("restoredCount")).toBe(0);
});

test("a duplicated tab gets a slot of its own", async () => {
  const pageUrl = await serveClientPage();
  const [original] = await openTabs();
  await startClient(original, pageUrl, "duplicated", false);
  await original.evaluate("window.outcome = append(0), client.saveState()");
  // As a duplicate does, this tab gets a copy of `sessionStorage`.
  const [duplicate] = await Promise.all([
    original.waitForEvent("popup"),
    original.evaluate("void open(location)"),
  ]);
  await startClient(duplicate, pageUrl, "duplicated", true);
  await duplicate.evaluate("append(1)");
  expect(await original.evaluate("isOnline = true, outcome")).toBe(0);
  expect(await duplicate.evaluate("restoredCount")).toBe(0);
  expect(await listValues("duplicated")).toEqual([1, 0]);
});

test("one of two tabs that start at once adopts a slot", async () => {
  const pageUrl = await serveClientPage();
  const [owner, ...adopters] = await openTabs();
  for (const key of createRange(0, 5).map((round) => `adopters${round}`)) {
    await startClient(owner, pageUrl, key, false);
    await owner.evaluate("append(0), append(1), client.saveState()");
    await owner.goto("about:blank");
    await Promise.all(adopters.map((tab) => startClient(tab, pageUrl, key, true)));
    const listCounts = async () =>
      (await Promise.all(adopters.map((tab) => tab.evaluate("restoredCount")))).sort();
    await Promise.all(adopters.map((tab) => tab.evaluate("append(-1).catch(() => {})")));
    await expect.poll(listCounts, WAIT_OPTIONS).toEqual([0, 2]);
    expect(await listValues(key)).toEqual([0, 1]);
  }
});

test("a page that returns after its slot was adopted sends only its later mutations", async () => {
  const pageUrl = await serveClientPage();
  const [page, other] = await openTabs();
  const dispatchEvent = (type: string) =>
    page.evaluate(`dispatchEvent(new PageTransitionEvent("${type}", { persisted: true }))`);
  await startClient(page, pageUrl, "returned", false);
  await page.evaluate("window.outcome = append(0).catch((error) => error.outcome), client.saveState()");
  await dispatchEvent("pagehide");
  await startClient(other, pageUrl, "returned", true);
  await other.evaluate("append(1)");
  await dispatchEvent("pageshow");
  expect(await page.evaluate("isOnline = true, Promise.all([outcome, append(2)])")).toEqual(["unknown", 2]);
  expect(await listValues("returned")).toEqual([0, 1, 2]);
});

test.for([
  ["reloads", "continues"],
  ["reloads", "stays offline"],
  ["reloads twice", "stays offline"],
  ["returns", "continues"],
  ["returns", "stays offline"],
])("a page that %s keeps its order if the adopter of its slot %s", async ([navigation, adopterState]) => {
  const key = `${navigation} ${adopterState}`;
  const pageUrl = await serveClientPage();
  const [page, adopter] = await openTabs();
  const dispatchEvent = (type: string) =>
    page.evaluate(`dispatchEvent(new PageTransitionEvent("${type}", { persisted: true }))`);
  await startClient(page, pageUrl, key, false);
  await page.evaluate("append(0).catch(() => {}), client.saveState()");
  await dispatchEvent("pagehide");
  await startClient(adopter, pageUrl, key, false);
  await adopter.evaluate("client.saveState()");
  if (navigation === "returns") await dispatchEvent("pageshow");
  else await startClient(page, pageUrl, key, true);
  await page.evaluate("isOnline = true, append(1), client.saveState().catch(() => client.saveState())");
  if (navigation === "reloads twice") await startClient(page, pageUrl, key, true);
  const outcome = page.evaluate("append(2)");
  await sleep(1_000);
  if (adopterState === "continues") await adopter.evaluate("isOnline = true");
  expect(await outcome).toBe(2);
  await adopter.evaluate("isOnline = true, append(3)");
  expect(await listValues(key)).toEqual([0, 1, 2, 3]);
});

test("tabs without Web Locks lose no mutation when their writes and adoptions overlap", async () => {
  const pageUrl = await serveClientPage();
  const tabs = await openTabs(false);
  await Promise.all(
    tabs.map(async (tab, index) => {
      for (const value of createRange(10 * index, 10)) {
        await startClient(tab, pageUrl, "unlocked", false);
        await tab.evaluate(`(async () => {
          append(${value}).catch(() => {});
          while (await client.saveState().catch(() => true));
        })()`);
      }
    }),
  );
  await Promise.all(tabs.slice(1).map((tab) => tab.close()));
  await startClient(tabs[0], pageUrl, "unlocked", true);
  await tabs[0].evaluate("append(30)");
  expect((await listValues("unlocked")).sort((left, right) => left - right)).toEqual(createRange(0, 31));
});

test("a tab without Web Locks whose slot was adopted leaves the adopted session", async () => {
  const pageUrl = await serveClientPage();
  const [oldTab, newTab] = await openTabs(false);
  await startClient(oldTab, pageUrl, "raced", true);
  await oldTab.evaluate("append(0)");
  // The mutation with the value 1 is saved, and its frame is lost.
  await oldTab.evaluate(`new Promise((onSend) => {
    const { send } = WebSocket.prototype;
    WebSocket.prototype.send = function (frame) {
      if (frame.includes('"value":1')) onSend();
      else send.call(this, frame);
    };
    append(1).catch(() => {});
  })`);
  await oldTab.evaluate("client.saveState()");
  await startClient(newTab, pageUrl, "raced", false);
  await newTab.evaluate("client.saveState()");
  const outcome = oldTab.evaluate("append(2)");
  await sleep(1_000);
  await newTab.evaluate("isOnline = true");
  await outcome;
  await startClient(newTab, pageUrl, "raced", true);
  await newTab.evaluate("append(3)");
  expect(await listValues("raced")).toEqual([0, 1, 2, 3]);
});

test("a tab without Web Locks learns of an adoption although the key was removed before its next read", async () => {
  const pageUrl = await serveClientPage();
  const [oldTab, newTab] = await openTabs(false);
  await startClient(oldTab, pageUrl, "cleared", false);
  const dialogOpening = oldTab.waitForEvent("dialog");
  const outcome = oldTab.evaluate(
    "client.saveState().then(() => (alert(), (isOnline = true))), append(0).catch((error) => error.outcome)",
  );
  const dialog = await dialogOpening;
  await startClient(newTab, pageUrl, "cleared", true);
  await newTab.evaluate("append(1).then(() => (client.close(), client.saveState()))");
  await newTab.evaluate(`new Promise((resolve) => {
    indexedDB.open("curlew").onsuccess = ({ target }) => {
      const transaction = target.result.transaction("values", "readwrite");
      transaction.objectStore("values").clear();
      transaction.oncomplete = () => resolve();
    };
  })`);
  await startClient(newTab, pageUrl, "cleared", true);
  await newTab.evaluate("append(2)");
  await dialog.dismiss();
  expect(await outcome).toBe("unknown");
  expect(await listValues("cleared")).toEqual([0, 1, 2]);
});

test("a page over its quota sends no unsaved mutation, and continues once its state fits", async () => {
  const [page] = await openTabs();
  const pageUrl = await serveClientPage();
  const session = await page.context().newCDPSession(page);
  await session.send("Storage.overrideQuotaForOrigin", { origin: pageUrl, quotaSize: 1_000_000 });
  await startClient(page, pageUrl, "quota", true);
  await page.evaluate("append(0)");
  const save =
    "appState = 'x'.repeat(5e6), outcome = append(1), client.saveState().catch((error) => error.name)";
  expect(await page.evaluate(save)).toBe("QuotaExceededError");
  await page.waitForFunction("errors.length > 2");
  expect(await listValues("quota")).toEqual([0]);
  expect(await page.evaluate("appState = '', outcome")).toBe(1);
});

test.for([
  ["only localStorage", "46df65c-version-2", undefined, [1, 2, 3]],
  ["a newer IndexedDB", "46df65c-version-1", "46df65c-version-2", [1, 2, 3]],
  ["only IndexedDB", undefined, "46df65c-version-2", [1, 2, 3]],
  ["a newer localStorage", "46df65c-version-2", "46df65c-version-1", [1, 2, 3]],
  ["the first library", "4f74857", undefined, [1]],
] as const)("the value of %s is imported once", async ([key, localName, durableName, values]) => {
  const [page] = await openTabs();
  const pageUrl = await serveClientPage();
  // Each case needs its own ledger and sessions. The value 0 was sent in another epoch, so it is not sent again.
  const sessionPrefix = createSessionId().slice(-8);
  const quoteFixture = (name: string) =>
    JSON.stringify(
      readFixture(`saved-state-${name}.txt`)
        .replaceAll("imported", key)
        // The fixtures have the cursors of a scripted node. A real cursor starts with its epoch.
        .replaceAll('"scursor-', '"se1-')
        .replace(/(?<="session":"s).{8}/g, sessionPrefix),
    );
  const writeLocalValue = () =>
    localName && page.evaluate(`localStorage["${key}"] = ${quoteFixture(localName)}`);
  await page.goto(pageUrl);
  await writeLocalValue();
  if (durableName)
    await page.evaluate(`new Promise((resolve) => {
      const request = indexedDB.open("curlew");
      request.onupgradeneeded = () => request.result.createObjectStore("values").put(${quoteFixture(durableName)}, "${key}");
      request.onsuccess = () => resolve();
    })`);
  await startClient(page, pageUrl, key, true);
  expect(await page.evaluate("store.appState.total")).toBe(2n ** 60n);
  await page.evaluate("append(8).then(() => client.saveState())");
  expect(await page.evaluate(`String(localStorage["${key}"])`)).not.toContain("append");
  // A crash can return `localStorage` to an earlier value.
  await writeLocalValue();
  await startClient(page, pageUrl, key, true);
  expect(await page.evaluate("append(9).then(() => restoredCount)")).toBe(0);
  expect(await listValues(key)).toEqual([...values, 8, 9]);
});

const SAVE_AND_CLOSE = "append(0).catch(() => {}); client.close(); await client.saveState();";

test.for([
  ["no call", 1, "", [9]],
  ["a saved call", 1, "append(7); await client.saveState();", [7, 9]],
  ["a second removal", 2, "append(7); await client.saveState();", [7, 9]],
] as const)(
  "a removed value that a crash returns to localStorage is ignored after %s",
  async ([key, removalCount, script, expectedValues]) => {
    const page = await (await launchBrowser()).newPage();
    const pageUrl = await serveClientPage();
    const removedText = readFixture("saved-state-46df65c-version-2.txt").replaceAll("imported", key);
    for (const _ of createRange(0, removalCount)) {
      await startClient(page, pageUrl, key, false);
      await page.evaluate(`(async () => {
        for (let count = 0; count < 10; count++) await client.saveState();
        ${SAVE_AND_CLOSE}
        await curlew.ClientStore.remove(indexedDB, "${key}");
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
  ["remove with localStorage", "curlew.ClientStore.remove(localStorage, key)"],
  ["remove with indexedDB", "curlew.ClientStore.remove(indexedDB, key)"],
  ["deleteDatabase", "new Promise((resolve) => (indexedDB.deleteDatabase('curlew').onsuccess = resolve))"],
])("a page that has not opened the key signs out by %s", async ([key = "", signOut]) => {
  expect(await signOutInOtherPage(key, `(async (key) => { await ${signOut}; })("${key}")`)).toEqual([1]);
});

test("no state is saved through localStorage, whose clear() would not remove it", async () => {
  const page = await (await launchBrowser()).newPage();
  await page.goto(await serveClientPage());
  await expect(page.evaluate("curlew.ClientStore.open(localStorage, 'key')")).rejects.toThrow(
    /TypeError.*pass indexedDB/,
  );
});

/** Saves the value 0, runs `script` in the next page, and appends 1 in a third. Returns the committed values. */
async function signOutInOtherPage(key: string, script: string): Promise<number[]> {
  const page = await (await launchBrowser()).newPage();
  const pageUrl = await serveClientPage();
  await startClient(page, pageUrl, key, false);
  await page.evaluate(`(async () => { ${SAVE_AND_CLOSE} })()`);
  await page.goto(`${pageUrl}/sign-out`);
  await page.evaluate(script);
  await startClient(page, pageUrl, key, true);
  await page.evaluate("append(1)");
  return listValues(key);
}

test("a sign-out closes the client of another tab, which saves nothing afterwards", async () => {
  const pageUrl = await serveClientPage();
  const [running, other] = await openTabs();
  await startClient(running, pageUrl, "removed", false);
  await running.evaluate(
    "appState = 'secret', outcome = append(0).catch((error) => error.outcome), client.saveState()",
  );
  await other.goto(pageUrl);
  await other.evaluate("curlew.ClientStore.remove(indexedDB, 'removed')");
  expect(await running.evaluate("outcome")).toBe("unknown");
  await running.waitForFunction("client.state.status === 'closed'");
  await expect(running.evaluate("client.saveState()")).rejects.toThrow("ClientStore.remove");
  await startClient(other, pageUrl, "removed", true);
  expect(await other.evaluate("append(1).then(() => store.appState)")).toBeUndefined();
  expect(await listValues("removed")).toEqual([1]);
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
