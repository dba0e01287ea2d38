// The console shows only what is true, acts on the item that it shows, and shows nothing without a valid token.

import { mkdtemp, rm, writeFile } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join } from "node:path";
import type { Page } from "playwright-core";
import { expect, onTestFinished, test, vi } from "vitest";
import { dropNextResponse, launchBrowser, pollTexts, saveScreenshot } from "./browser.ts";
import {
  createRange,
  LocalCluster,
  runCurlew,
  startDevCluster,
  TEST_TIMEOUT_MS,
  WAIT_OPTIONS,
} from "./local-cluster.ts";

vi.setConfig({ testTimeout: TEST_TIMEOUT_MS });

/** The second version redefines an index, turns a query into a mutation, and removes a room. */
function createSource(version: 1 | 2): string {
  return `
    import { mutation, query, room, t, table, task } from "@curlew/server";
    export const notes = table(
      { id: t.serial(), text: t.nullable(t.string()), author: t.string().default("ann") },
      { primaryKey: "id", indexes: { byValue: { fields: ["${version === 1 ? "text" : "author"}"] } } },
    );
    export const chat = room({ key: t.string(), events: { said: t.float() }, access: "public" });
    ${version === 1 ? `export const lobby = room({ key: null, events: {}, access: "public" });` : ""}
    export const addNote = mutation({
      args: { text: t.nullable(t.string()) },
      handler: (ctx, args) => ctx.db.insert(notes, args).id,
    });
    export const countNotes = query({ handler: (ctx) => ctx.db.count(notes) });
    export const visit = ${version === 1 ? "query({ handler: () => 0 })" : "mutation({ handler: (ctx) => ctx.db.insert(notes, {}).id })"};
    export const say = mutation({
      args: { key: t.string(), value: t.float() },
      handler: (ctx, { key, value }) => ctx.emit(chat, key, "said", value),
    });
    export const remind = task({ args: { text: t.string() }, handler() {} });
    export const scheduleReminder = mutation({
      args: { text: t.string(), repeatCount: t.int().default(1) },
      handler: (ctx, { text, repeatCount }) =>
        ctx.tasks.schedule(remind, { text: text.repeat(repeatCount) }, { key: "reminder", atMs: 4e12 }),
    });
    export const scheduleReminders = mutation({
      args: { count: t.int() },
      handler(ctx, { count }) {
        for (let index = 0; index < count; index++) {
          ctx.tasks.schedule(remind, { text: "" }, { key: "r" + index, atMs: 4e12 + index });
          ctx.db.insert(notes, {});
        }
      },
    });
    export const deleteNote = mutation({ args: { id: t.int() }, handler: (ctx, { id }) => ctx.db.delete(notes, id) });
    export const fail = task({
      args: { text: t.string() },
      retry: { maxAttempts: 1 },
      handler(ctx, { text }) { throw new Error("failed at " + ctx.now + ": " + text); },
    });
    export const scheduleFailure = mutation({
      handler: (ctx) => ctx.tasks.schedule(fail, { text: "a long message ".repeat(20) + "x".repeat(200) }, { key: "failure" }),
    });
    export const scheduleRecurringFailure = mutation({
      handler: (ctx) => ctx.tasks.schedule(fail, { text: "" }, { key: "hourly", delayMs: 0, everyMs: 3_600_000 }),
    });
    export const getReminder = query({ handler: (ctx) => ctx.tasks.get("reminder") !== null });`;
}

const SECRET = "0123456789abcdef".repeat(4);

async function writeApplication(version: 1 | 2, extraSource = ""): Promise<string> {
  const directory = await mkdtemp(join(tmpdir(), "curlew-console-app-"));
  onTestFinished(() => rm(directory, { recursive: true }));
  await writeFile(join(directory, "app.ts"), createSource(version) + extraSource);
  return directory;
}

async function openView(name: string, nodeCount = 1, extraSource = "") {
  const dev = await startDevCluster(await writeApplication(1, extraSource), nodeCount, SECRET);
  onTestFinished(() => dev.stop());
  const token = await dev.mintToken("1h", "admin");
  const context = await (await launchBrowser()).newContext();
  context.setDefaultTimeout(WAIT_OPTIONS.timeout);
  const openTab = async () => {
    const page = await context.newPage();
    await page.goto(`${dev.urls[0]}/console/#token=${token}`);
    await page.getByRole("link", { name }).click();
    return page;
  };
  return {
    ...dev,
    token,
    page: await openTab(),
    openTab,
    deploySecondVersion: async () => dev.deployApp(await writeApplication(2)),
    callProcedure: (procedure: string, args: object | string = {}) => {
      const argsText = typeof args === "string" ? args : JSON.stringify(args);
      return runCurlew("call", procedure, argsText, `--url=${dev.urls[0]}`, `--token=${token}`);
    },
  };
}

async function runProcedure(page: Page, name: string, argsText: string) {
  await page.getByLabel("Procedure").selectOption(name);
  await page.getByLabel("Arguments").fill(argsText);
  await page.getByRole("button", { name: /^Run / }).click();
}

async function signIn(page: Page, token: string) {
  await page.getByLabel("Admin token").fill(token);
  await page.getByRole("button", { name: "Sign in" }).click();
}

async function tailRooms(page: Page, addresses: string[]) {
  await page.getByLabel("Rooms").fill(addresses.join("\n"));
  await page.getByRole("button", { name: "Listen" }).click();
  await pollTexts(page, "#tail-state").toEqual(["live"]);
}

test("no call is shown after Sign out, to an unchecked token, or to another admin", async () => {
  const { page, mintToken } = await openView("Procedures");
  await runProcedure(page, "addNote", '{"text": "resolved secret"}');
  await pollTexts(page, "#calls .badge").toEqual(["ok"]);
  const heldRequest = new Promise<() => Promise<void>>((resolve) =>
    page.route("**/v1/call/addNote", (route) => resolve(() => route.abort()), { times: 1 }),
  );
  await runProcedure(page, "addNote", '{"text": "pending secret"}');
  const failRequest = await heldRequest;
  await page.getByRole("button", { name: "Sign out" }).click();
  await Promise.all([page.waitForEvent("requestfailed"), failRequest()]);

  await page.route("**/console/session", (route) => route.abort());
  await signIn(page, `x.${btoa('{"sub":"ann"}')}.x`);
  await page.getByText("This view has not loaded yet").waitFor();
  expect(await page.content()).not.toContain("secret");
  await page.unroute("**/console/session");

  await signIn(page, await mintToken("1h", "admin", "bob"));
  await pollTexts(page, "#calls li").toEqual([expect.stringContaining("Another admin's call")]);
  expect(await page.content()).not.toContain("secret");
  await page.getByRole("button", { name: "Sign out" }).click();
  await signIn(page, await mintToken("1h", "admin"));
  await page.getByText("pending secret").waitFor();
});

test.for(["answers", "is silent"])("an expired token clears the page while the node %s", async (state) => {
  const { page, callProcedure } = await openView("Tables");
  await callProcedure("addNote", { text: "secret" });
  await page.getByRole("button", { name: "Load" }).click();
  await page.getByText("secret").waitFor();
  const error = { code: "token_expired", message: "the token has expired", outcome: "not_executed" };
  await page.route("**/console/session", (route) =>
    state === "answers" ? route.fulfill({ status: 401, json: { error } }) : route.abort(),
  );
  // The token's `exp` is rounded up to a whole second, so one hour from now can still precede it.
  if (state !== "answers") await page.clock.setFixedTime(Date.now() + 2 * 3_600_000);
  await page.getByLabel("Admin token").waitFor();
  expect(await page.content()).not.toContain("secret");
});

test("a refusal that follows the browser's own resend is unknown, and says why", async () => {
  const { page, cluster, urls, callProcedure } = await openView("Procedures", 3);
  const isReady = async () => (await fetch(`${urls[0]}/readyz`)).ok;
  // The page's timeout must not decide the outcome, however long the refusal takes.
  await page.evaluate("AbortSignal.timeout = () => new AbortController().signal");
  await page.route(
    "**/v1/call/addNote",
    async (route) => {
      await route.fetch();
      await cluster.runWithFrozenNodes(["n2", "n3"], async () => {
        await expect.poll(isReady, WAIT_OPTIONS).toBe(false);
        await route.fulfill({ response: await route.fetch() });
      });
    },
    { times: 1 },
  );
  await runProcedure(page, "addNote", "{}");
  await pollTexts(page, "#calls li").toEqual([expect.stringMatching(/^unknown.*The last attempt: /s)]);
  await cluster.waitForLeader(3);
  await runProcedure(page, "addNote", "{}");
  await pollTexts(page, "#calls .badge").toEqual(["ok"]);
  expect(await callProcedure("countNotes")).toBe("1");
});

test("a query that a deploy has made a mutation commits once after a lost response", async () => {
  const { page, callProcedure, deploySecondVersion } = await openView("Procedures");
  await page.getByLabel("Procedure").waitFor();
  await deploySecondVersion();
  await dropNextResponse(page, "visit");
  await runProcedure(page, "visit", "{}");
  await pollTexts(page, "#result .badge").toEqual(["unknown"]);
  await runProcedure(page, "visit", "{}");
  await pollTexts(page, "#result .badge").toEqual(["ok"]);
  expect(await callProcedure("countNotes")).toBe("1");
});

test("Cancel spares a task that has replaced the one shown", async () => {
  const { page, callProcedure } = await openView("Tasks");
  await callProcedure("scheduleReminder", { text: "first" });
  await page.getByRole("button", { name: "Load" }).click();
  await page.getByText("first").waitFor();
  await callProcedure("scheduleReminder", { text: "second", repeatCount: 20_000 });
  page.on("dialog", (dialog) => dialog.accept());
  await page.getByRole("button", { name: "Cancel" }).click();
  await pollTexts(page, "#calls li").toEqual([expect.stringContaining("has changed")]);
  expect(await callProcedure("getReminder")).toBe("true");
  await page.getByText("over 64 KiB").waitFor();
  await page.getByRole("button", { name: "Cancel" }).click();
  await page.getByText("No pending tasks.").waitFor();
});

test("a filter tells null from the text null, and is reset when a deploy redefines its index", async () => {
  const { page, callProcedure, deploySecondVersion } = await openView("Tables");
  for (const text of [null, "null"]) await callProcedure("addNote", { text });
  await page.getByLabel("Index").selectOption("byValue");
  const loadButton = page.getByRole("button", { name: "Load" });
  await page.getByLabel("text =").fill("null");
  await loadButton.click();
  await pollTexts(page, "tbody td:first-child").toEqual(["2"]);
  await page.getByLabel("text is null").check();
  await loadButton.click();
  await pollTexts(page, "tbody td:first-child").toEqual(["1"]);

  await deploySecondVersion();
  await loadButton.click();
  await pollTexts(page, "#notice").toEqual([expect.stringContaining("A deploy has changed notes")]);
  await page.getByLabel("Index").selectOption("byValue");
  await page.getByLabel("author =").waitFor();
});

test("numbers are shown exactly", async () => {
  const { page } = await openView("Procedures");
  await runProcedure(page, "say", '{"key": 9007199254740993, "value": -0.0}');
  await pollTexts(page, "#calls .value").toEqual(['say {"key":9007199254740993,"value":-0.0}']);
});

test("a tail takes any key, and says which rooms it has lost", async () => {
  const { page, callProcedure, deploySecondVersion } = await openView("Rooms");
  await tailRooms(page, ["chat:a,b", "chat:c ", "lobby"]);
  for (const key of ["a,b", "c", "c "]) await callProcedure("say", `{"key": "${key}", "value": -0.0}`);
  await expect
    .poll(() => page.locator("#events .value").allTextContents(), WAIT_OPTIONS)
    .toEqual(["chat:c ", "-0.0", "chat:a,b", "-0.0"]);
  await deploySecondVersion();
  await pollTexts(page, "#tail-state").toEqual(["not live in lobby"]);
});

test.for(["behind", "late"])("a tail is not live while the answers to its probes are %s", async (fault) => {
  const { openTab, page: firstPage } = await openView("Rooms");
  let hasFault = false;
  await firstPage.context().routeWebSocket("**/v1/ws", (socket) => {
    socket.connectToServer().onMessage((message) => {
      const { heartbeat } = JSON.parse(String(message));
      if (!hasFault || heartbeat?.pingId === undefined) socket.send(message);
      else if (fault === "behind") socket.send(JSON.stringify({ heartbeat: { ...heartbeat, behind: true } }));
    });
  });
  const page = await openTab();
  await tailRooms(page, ["lobby"]);
  hasFault = true;
  await pollTexts(page, "#tail-state").toEqual([expect.stringContaining("catching up")]);
  hasFault = false;
  await pollTexts(page, "#tail-state").toEqual(["live"]);
});

test("seven tabs tail one node, and their other requests are still answered", async () => {
  const { page, openTab, callProcedure } = await openView("Rooms");
  // A status poll that timed out would end its tab's tail, and so free a connection.
  await page
    .context()
    .route("**/v1/status", (route) => route.fulfill({ json: { ready: true, members: [] } }));
  const pages = [page, ...(await Promise.all(createRange(0, 6).map(openTab)))];
  for (const tab of pages) await tailRooms(tab, ["chat:a"]);
  expect(await page.evaluate("fetch('../healthz').then((response) => response.status)")).toBe(200);
  await callProcedure("say", { key: "a", value: 1 });
  for (const tab of pages) await pollTexts(tab, "#events tr").toHaveLength(1);
});

test("every view keeps its input while another is shown, and a tail keeps listening until Sign out", async () => {
  const { page, mintToken, deploySecondVersion } = await openView("Tables");
  const showView = (name: string) => page.getByRole("link", { name }).click();
  await page.getByLabel("Index").selectOption("byValue");
  await showView("Rooms");
  await tailRooms(page, ["chat:a"]);
  await showView("Procedures");
  await runProcedure(page, "addNote", '{"text": "new"}');
  await pollTexts(page, "#result .badge").toEqual(["ok"]);
  const argsText = '{"key": "a", "value": 7.5}';
  await runProcedure(page, "say", argsText);
  await showView("Rooms");
  await pollTexts(page, "#events .value").toEqual(["chat:a", "7.5"]);
  expect(await page.getByLabel("Rooms").inputValue()).toBe("chat:a");
  await showView("Tables");
  await pollTexts(page, "tbody td").toEqual(["1", "new", "ann"]);
  expect(await page.getByLabel("Index").inputValue()).toBe("byValue");
  await showView("Procedures");
  expect(await page.getByLabel("Arguments").inputValue()).toBe(argsText);

  await page.getByLabel("Procedure").selectOption("visit");
  await showView("Tasks");
  await deploySecondVersion();
  await showView("Procedures");
  await page.getByRole("button", { name: "Run mutation" }).waitFor();

  await page.getByRole("button", { name: "Sign out" }).click();
  await signIn(page, await mintToken("1h", "admin", "bob"));
  await showView("Rooms");
  expect(await page.getByLabel("Rooms").inputValue()).toBe("");
  await pollTexts(page, "#events tr").toEqual([]);
});

test("a tail lists the exact rooms that it joined, and warns of likely mistakes", async () => {
  const { page } = await openView("Rooms");
  await page.getByLabel("Rooms").fill(" \n");
  await page.getByRole("button", { name: "Listen" }).click();
  await pollTexts(page, "#notice").toEqual(["Enter at least one room address."]);
  await tailRooms(page, [
    "chat:a ",
    "chat:a, chat:b",
    "chat:a chat:b",
    "chat:a\u200b",
    "chat:*",
    " ",
    "chat:New York",
  ]);
  await pollTexts(page, "#joined-rooms li").toEqual([
    expect.stringMatching(/^Joined "chat:a " .*space/),
    expect.stringMatching(/^Joined "chat:a, chat:b" .*one address/),
    expect.stringMatching(/^Joined "chat:a chat:b" .*one address/),
    expect.stringMatching(/^Joined "chat:a\\u\{200b\}" .*invisible/),
    expect.stringMatching(/^Joined "chat:\*" .*wildcards/),
    'Joined "chat:New York"',
  ]);
  await saveScreenshot(page, "console-joined-rooms");
  await page.getByLabel("Rooms").fill("lobby, chat:a");
  await page.getByRole("button", { name: "Listen" }).click();
  await pollTexts(page, "#notice").toEqual([expect.stringContaining("lobby, chat")]);
  await pollTexts(page, "#joined-rooms li").toHaveLength(6);
  await page.getByRole("button", { name: "Stop" }).click();
  await pollTexts(page, "#joined-rooms li").toEqual([]);
});

test("Resend shows the call's result, also after a reload", async () => {
  const { page } = await openView("Procedures");
  const loseResponse = async () => {
    await dropNextResponse(page, "addNote");
    await runProcedure(page, "addNote", "{}");
    await pollTexts(page, "#result .badge").toEqual(["unknown"]);
  };
  await loseResponse();
  await page.getByRole("button", { name: "Resend" }).click();
  await pollTexts(page, "#result .badge, #result pre, .call-result .value").toEqual(["ok", "1", "1"]);
  await saveScreenshot(page, "console-resend");
  await loseResponse();
  await page.reload();
  await page.getByRole("button", { name: "Resend" }).click();
  await pollTexts(page, ".call-result .value").toEqual(["2"]);
});

/** Opens the list of failed tasks, which has one. Each of its attempts has another error. */
async function openFailedTask() {
  const { page, callProcedure } = await openView("Tasks");
  const waitForNewError = (previousError?: string): Promise<string> =>
    vi.waitUntil(async () => {
      const [task] = JSON.parse(await callProcedure("$listTasks", { state: "failed" })).tasks;
      return task?.lastError !== previousError && task?.lastError;
    }, WAIT_OPTIONS);
  await callProcedure("scheduleFailure");
  const firstError = await waitForNewError();
  await page.getByLabel("State").selectOption("failed");
  return { page, firstError, waitForNewError };
}

test("Retry makes a new attempt after the response of an earlier Retry was lost", async () => {
  const { page, firstError, waitForNewError } = await openFailedTask();
  await dropNextResponse(page, "$retryTask");
  await page.getByRole("button", { name: "Retry" }).click();
  await pollTexts(page, "#calls .badge").toEqual(["unknown"]);
  const secondError = await waitForNewError(firstError);
  await page.getByRole("button", { name: "Retry" }).click();
  await pollTexts(page, "#calls .badge").toEqual(["unknown", "ok"]);
  await waitForNewError(secondError);
});

test("a task's expanded error and its buttons fit the page side by side or stacked", async () => {
  const { page } = await openFailedTask();
  await page.locator("summary", { hasText: "failed at" }).click();
  for (const width of [1_280, 1_000, 375]) {
    await page.setViewportSize({ width, height: 900 });
    const [error, buttons] = await Promise.all(
      (["tbody pre", ".actions"] as const).map((selector) =>
        page.locator(selector).evaluate((element) => element.getBoundingClientRect().toJSON()),
      ),
    );
    expect(error.right <= buttons.left || error.bottom <= buttons.top).toBe(true);
    expect(Math.max(error.right, buttons.right)).toBeLessThanOrEqual(width);
    const overflowsPx = await page
      .locator("html, .scroll, tbody pre")
      .evaluateAll((elements) => elements.map((element) => element.scrollWidth - element.clientWidth));
    expect(overflowsPx).toEqual([0, 0, 0]);
    await saveScreenshot(page, `console-task-error-${width}`);
  }
});

test("the previous page replaces a last page that has become empty", async () => {
  const { page, callProcedure } = await openView("Overview");
  await callProcedure("scheduleReminders", { count: 51 });
  page.on("dialog", (dialog) => dialog.accept());
  for (const view of ["Tasks", "Tables"]) {
    await page.getByRole("link", { name: view }).click();
    await page.getByRole("heading", { name: view }).waitFor();
    await page.getByRole("button", { name: "Next" }).click();
    await pollTexts(page, "tbody tr").toHaveLength(1);
    if (view === "Tasks") {
      await page.getByRole("button", { name: "Cancel" }).click();
    } else {
      await page.getByRole("link", { name: "Overview" }).click();
      await callProcedure("deleteNote", { id: 51 });
      await page.goBack();
    }
    await pollTexts(page, "tbody tr").toHaveLength(50);
    await pollTexts(page, ".pager span").toEqual([expect.stringMatching(/^Page 1,/)]);
    expect(await page.getByRole("button", { name: "Next" }).isDisabled()).toBe(true);
  }
});

test("an unknown call shows the key that settles it elsewhere, and has no Resend once that has expired", async () => {
  const { page, urls, token, callProcedure } = await openView("Procedures");
  await dropNextResponse(page, "addNote");
  await runProcedure(page, "addNote", "{}");
  await pollTexts(page, "#calls .badge").toEqual(["unknown"]);
  const [flag = ""] = /--idempotency-key [\d-]+/.exec(await page.locator("#calls").innerText()) ?? [];
  await runCurlew("call", "addNote", "{}", `--url=${urls[0]}`, `--token=${token}`, flag.replace(" ", "="));
  expect(await callProcedure("countNotes")).toBe("1");
  await page.clock.setFixedTime(Date.now() + 600_000);
  await page.reload();
  await pollTexts(page, "#calls button").toEqual(["Dismiss"]);
});

test("a chart of one node's figures names that node", async () => {
  const { page } = await openView("Overview");
  await pollTexts(page, "h2").toContain("Calls per second, on n1");
});

test("the task list names what Cancel ends, and says when a filter matches nothing", async () => {
  const source = `export const sweep = task({ cron: "0 3 1 1 *", timeZone: "UTC", handler() {} });`;
  const { page } = await openView("Tasks", 1, source);
  const questions: string[] = [];
  page.on("dialog", (dialog) => dialog.dismiss().then(() => questions.push(dialog.message())));
  await page.getByRole("button", { name: "Cancel" }).click();
  await expect.poll(() => questions, WAIT_OPTIONS).toEqual([expect.stringMatching(/sweep.*next deploy/)]);
  await page.getByLabel("Key prefix").fill("absent");
  await page.getByRole("button", { name: "Load" }).click();
  await page.getByText("No pending tasks match the filter.").waitFor();
});

test("a key lookup takes an empty string before a filled field, and a refused one shows no rows", async () => {
  const source = `
    export const pairs = table({ name: t.string(), rank: t.int(), tag: t.string() }, { primaryKey: ["name", "rank", "tag"] });
    export const addPairs = mutation({
      handler(ctx) { for (const rank of [1, 2]) ctx.db.insert(pairs, { name: "", rank, tag: "a" }); },
    });`;
  const { page, callProcedure } = await openView("Tables", 1, source);
  await callProcedure("addPairs");
  await page.getByRole("button", { name: /^pairs/ }).click();
  await page.getByLabel("rank =").fill("2");
  await page.getByRole("button", { name: "Load" }).click();
  await pollTexts(page, "tbody td:nth-child(2)").toEqual(["2"]);
  await page.getByLabel("rank =").fill("");
  await page.getByLabel("tag =").fill("a");
  await page.getByLabel("Order").selectOption("descending");
  await pollTexts(page, "#notice").toEqual([expect.stringContaining("fill in rank")]);
  expect(await page.locator("tbody tr").count()).toBe(0);
});

test("a standalone gateway's overview shows no figure that it lacks, and names a lost majority", async () => {
  const { page, urls, token, cluster } = await openView("Overview");
  const headers = { authorization: `Bearer ${token}` };
  const { members } = await (await fetch(`${urls[0]}/v1/status`, { headers })).json();
  const secretFile = join(await writeApplication(1), "secret");
  await writeFile(secretFile, SECRET, { mode: 0o600 });
  const flags = [`--nodes=${members[0].peerAddress}`, "--listen=127.0.0.1:0", `--secret-file=${secretFile}`];
  const gateway = new LocalCluster(["gateway", ...flags], { env: { NO_COLOR: "1" } });
  gateway.firstLine.catch(() => {});
  onTestFinished(() => gateway.stop());
  const url = `http://${await gateway.waitForNotice(/listening for clients address=(\S+)/)}`;
  await page.goto(`${url}/console/#token=${token}`);
  await pollTexts(page, "#members .badge").toEqual(["ready"]);
  expect(await page.locator("#procedure-rates").innerText()).toContain("does not measure calls");
  expect(await page.locator("canvas:visible").count()).toBe(1);
  await cluster.runWithFrozenNodes(["n1"], () =>
    pollTexts(page, "#staleness").toEqual([expect.stringContaining("the majority is lost")]),
  );
});

test("a query without a majority is not listed as a possible commit", async () => {
  const { page, cluster, urls } = await openView("Procedures", 3);
  await page.getByLabel("Procedure").waitFor();
  await cluster.runWithFrozenNodes(["n2", "n3"], async () => {
    await expect.poll(async () => (await fetch(`${urls[0]}/readyz`)).ok, WAIT_OPTIONS).toBe(false);
    await runProcedure(page, "countNotes", "{}");
    await page.locator("#result .badge").waitFor();
  });
  expect(await page.locator("#result .badge").innerText()).toBe("not_executed");
  expect(await page.locator("#calls li").allInnerTexts()).toEqual([]);
});

test("Retry says that it only scheduled an attempt", async () => {
  const { page, firstError, waitForNewError } = await openFailedTask();
  await page.getByRole("button", { name: "Retry" }).click();
  await waitForNewError(firstError);
  await pollTexts(page, "#calls .badge").toEqual(["ok"]);
  const text = await page.locator("#calls li").innerText();
  expect(text).toContain("scheduled");
});

test("a recurring task that has used all its attempts is listed as failed", async () => {
  const { page, callProcedure } = await openView("Tasks");
  await callProcedure("scheduleRecurringFailure");
  await expect
    .poll(() => callProcedure("$listTasks", { state: "pending" }), WAIT_OPTIONS)
    .toContain("failed at");
  await page.getByLabel("State").selectOption("failed");
  await pollTexts(page, ".pager span").toEqual([expect.stringMatching(/^Page 1,/)]);
  await pollTexts(page, "tbody tr").toEqual([expect.stringContaining("failed at")]);
});

test("a refused address leaves the events of the previous tail", async () => {
  const { page, callProcedure } = await openView("Rooms");
  await tailRooms(page, ["chat:a"]);
  await callProcedure("say", { key: "a", value: 1 });
  await pollTexts(page, "#events tr").toHaveLength(1);
  await page.getByLabel("Rooms").fill("chat:a\nlobbby");
  await page.getByRole("button", { name: "Listen" }).click();
  await pollTexts(page, "#notice").toEqual([expect.stringContaining("lobbby")]);
  expect(await page.locator("#events tr").count()).toBe(1);
  await tailRooms(page, ["lobby"]);
  expect(await page.locator("#events tr").count()).toBe(0);
});

test("another member's console does not commit an unknown call again", async () => {
  const { page, urls, token, callProcedure } = await openView("Procedures", 3);
  await dropNextResponse(page, "addNote");
  await runProcedure(page, "addNote", "{}");
  await pollTexts(page, "#calls .badge").toEqual(["unknown"]);
  await page.route("**/v1/status", (route) => route.abort());
  const link = page.locator("#staleness a").first();
  const url = new URL((await link.getAttribute("href")) ?? "");
  expect(urls.slice(1)).toContain(url.origin);
  await page.unroute("**/v1/status");
  await page.goto(url.href);
  await signIn(page, token);
  await page.getByRole("link", { name: "Procedures" }).click();
  await runProcedure(page, "addNote", "{}");
  await pollTexts(page, "#result .badge").toEqual(["ok"]);
  expect(await callProcedure("countNotes")).toBe("1");
  expect(url.href).not.toContain("addNote");
  await runProcedure(page, "addNote", "{}");
  await expect.poll(() => callProcedure("countNotes"), WAIT_OPTIONS).toBe("2");
});

test("a refusal is unknown if a delayed copy of the request can still commit", async () => {
  const { page, urls, token, callProcedure } = await openView("Procedures");
  const runAdminCommand = (command: string) =>
    runCurlew(command, "addNote", `--url=${urls[0]}`, `--token=${token}`);
  await runAdminCommand("pause");
  const pendingRequest = page.waitForRequest("**/v1/call/addNote");
  await runProcedure(page, "addNote", "{}");
  await pollTexts(page, "#result").toEqual([expect.stringContaining("paused")]);
  expect(await page.locator("#result .badge").innerText()).toBe("unknown");
  await runAdminCommand("resume");
  expect((await page.request.fetch(await pendingRequest)).status()).toBe(200);
  await runProcedure(page, "addNote", "{}");
  await pollTexts(page, "#result .badge").toEqual(["ok"]);
  expect(await callProcedure("countNotes")).toBe("1");
});

test("an invalid call commits once if a deploy makes it and its delayed copy valid", async () => {
  const { page, deployApp, callProcedure } = await openView(
    "Procedures",
    1,
    "export const add = mutation({ handler() {} });",
  );
  const pendingRequest = page.waitForRequest("**/v1/call/add");
  await runProcedure(page, "add", '{"text": "new"}');
  await pollTexts(page, "#result").toEqual([expect.stringContaining("invalid_arguments")]);
  expect(await page.locator("#result .badge").innerText()).toBe("invalid");
  await runProcedure(page, "add", '{ "text": "new" }');
  await expect.poll(() => page.getByRole("button", { name: /^Run / }).isEnabled(), WAIT_OPTIONS).toBe(true);
  await pollTexts(page, "#calls .badge").toEqual(["invalid"]);
  const source =
    "export const add = mutation({ args: { text: t.nullable(t.string()) }, handler: (ctx, args) => ctx.db.insert(notes, args).id });";
  await deployApp(await writeApplication(1, source));
  await page.request.fetch(await pendingRequest);
  expect(await callProcedure("countNotes")).toBe("1");
  await runProcedure(page, "add", '{"text": "new"}');
  await pollTexts(page, "#result .badge").toEqual(["ok"]);
  expect(await callProcedure("countNotes")).toBe("1");
});

test("the list of failed tasks shows the failure of a retried task", async () => {
  const { page, callProcedure } = await openView("Tasks");
  const countFailures = async () =>
    JSON.parse(await callProcedure("$listTasks", { state: "failed" })).tasks.length;
  await callProcedure("scheduleFailure");
  await expect.poll(countFailures, WAIT_OPTIONS).toBe(1);
  await page.getByLabel("State").selectOption("failed");
  // The pause delays the attempt until the list has reloaded.
  await callProcedure("$pause", { name: "fail" });
  await page.getByRole("button", { name: "Retry" }).click();
  await page.getByText("No failed tasks.").waitFor();
  await callProcedure("$resume", { name: "fail" });
  await expect.poll(countFailures, WAIT_OPTIONS).toBe(1);
  await pollTexts(page, "tbody tr").toEqual([expect.stringContaining("failed at")]);
});

test("a refused address leaves the previous tail running", async () => {
  const { page, callProcedure } = await openView("Rooms");
  await tailRooms(page, ["chat:a"]);
  await page.getByLabel("Rooms").fill("chat:a\nlobbby");
  await page.getByRole("button", { name: "Listen" }).click();
  await pollTexts(page, "#notice").toEqual([expect.stringContaining("lobbby")]);
  await callProcedure("say", { key: "a", value: 1 });
  await pollTexts(page, "#events tr").toHaveLength(1);
  await pollTexts(page, "#tail-state, #joined-rooms li").toEqual(["live", 'Joined "chat:a"']);
  await page.getByRole("button", { name: "Stop" }).click();
  await pollTexts(page, "#tail-state").toEqual([expect.stringContaining("stopped")]);
});
