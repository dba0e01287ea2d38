// The web console in real Chromium, on the fixture application of the end-to-end tests.

import { mkdtemp, rm } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join } from "node:path";
import type { Page } from "playwright-core";
import { expect, onTestFinished, test, vi } from "vitest";
import { launchBrowser } from "./browser.ts";
import {
  LocalCluster,
  REPOSITORY_DIRECTORY,
  runCurlew,
  TEST_TIMEOUT_MS,
  WAIT_OPTIONS,
} from "./local-cluster.ts";

vi.setConfig({ testTimeout: TEST_TIMEOUT_MS });

const FIXTURE_DIRECTORY = join(REPOSITORY_DIRECTORY, "crates/curlew/tests/fixture");
const MARKUP = "<img src=x onerror=alert(1)>";

/** Starts `curlew dev`, and opens the link that it prints. */
async function openConsole(nodeCount: number) {
  const directory = await mkdtemp(join(tmpdir(), "curlew-console-"));
  const cluster = new LocalCluster([
    "dev",
    FIXTURE_DIRECTORY,
    `--nodes=${nodeCount}`,
    `--data-dir=${directory}`,
  ]);
  onTestFinished(() => cluster.stop().then(() => rm(directory, { recursive: true })));
  await cluster.firstLine;
  const [, url = "", token = ""] = /console: (\S+)#token=(\S+)/.exec(cluster.notices.join("\n")) ?? [];
  const page = await (await launchBrowser()).newPage();
  page.setDefaultTimeout(WAIT_OPTIONS.timeout);
  const problems: string[] = [];
  page.on("pageerror", (error) => problems.push(error.message));
  page.on(
    "console",
    (message) => /Content Security|Trusted/.test(message.text()) && problems.push(message.text()),
  );
  page.on(
    "request",
    (request) => request.url().split("#")[0]?.includes(token) && problems.push(request.url()),
  );
  await page.goto(`${url}#token=${token}`);
  const callProcedure = (name: string, args: object) =>
    runCurlew("call", name, JSON.stringify(args), `--url=${new URL(url).origin}`, `--token=${token}`);
  return { cluster, directory, page, problems, url, callProcedure };
}

function pollTexts(page: Page, selector: string) {
  return expect.poll(() => page.locator(selector).allInnerTexts(), WAIT_OPTIONS);
}

test("the overview follows members and calls, and only an admin gets in", async () => {
  const { cluster, directory, page, problems, url, callProcedure } = await openConsole(3);
  await pollTexts(page, "#members .badge").toEqual(["ready", "ready", "ready"]);
  expect(page.url()).toBe(url);
  await vi.waitFor(async () => {
    await callProcedure("increment", { name: "a" });
    expect(await page.locator("#procedure-rates").innerText()).toContain("increment");
    expect(await page.locator(".legend span", { hasText: "mutation p99" }).innerText()).toMatch(/\d [µm]?s$/);
  }, WAIT_OPTIONS);

  // Without a majority no query is answered, and the members must still be shown.
  const pids = ["n2", "n3"].map((name) => cluster.getNode(name).pid);
  for (const pid of pids) process.kill(pid, "SIGSTOP");
  try {
    await pollTexts(page, "#members .badge").toEqual(["not ready", "unreachable", "unreachable"]);
    await page.reload();
    await pollTexts(page, "#members .badge").toEqual(["not ready", "unreachable", "unreachable"]);
  } finally {
    for (const pid of pids) process.kill(pid, "SIGCONT");
  }

  await page.getByRole("button", { name: "Sign out" }).click();
  const secretFile = `--secret-file=${join(directory, "secret")}`;
  const metricsToken = await runCurlew("token", secretFile, "--subject=ann", "--role=metrics");
  for (const [token, expected] of [
    ["forged", "token"],
    [metricsToken, "`admin` role"],
  ] as const) {
    await page.getByLabel("Admin token").fill(token);
    await page.getByRole("button", { name: "Sign in" }).click();
    await pollTexts(page, "#notice").toEqual([expect.stringContaining(expected)]);
    expect(await page.locator("nav a").count()).toBe(0);
  }
  expect(problems).toEqual([]);
  await expect(page.evaluate("document.body.innerHTML = '<b>'")).rejects.toThrow("TrustedHTML");
});

test("an admin runs a procedure, and pages through a table whose markup stays text", async () => {
  const { page, problems, callProcedure } = await openConsole(1);
  for (let index = 10; index < 60; index++) await callProcedure("increment", { name: `n${index}` });
  await page.getByRole("link", { name: "Procedures" }).click();
  await page.getByLabel("Procedure").selectOption("increment");
  for (const [name, expected] of [
    [7, "invalid_arguments"],
    [MARKUP, "Status 200"],
  ] as const) {
    await page.getByLabel("Arguments").fill(JSON.stringify({ name }));
    await page.getByRole("button", { name: "Run mutation" }).click();
    await pollTexts(page, "#result").toEqual([expect.stringContaining(expected)]);
  }

  await page.getByRole("link", { name: "Tables" }).click();
  await page.getByRole("button", { name: "counters 51" }).click();
  await pollTexts(page, "tbody tr:first-child td").toEqual([MARKUP, "1"]);
  expect(await page.locator("main img").count()).toBe(0);
  await page.getByRole("button", { name: "Next" }).click();
  await pollTexts(page, "tbody td").toEqual(["n59", "1"]);
  await page.getByRole("button", { name: "Previous" }).click();
  await pollTexts(page, "tbody tr").toHaveLength(50);
  await page.getByLabel("name =").fill("n42");
  await page.getByRole("button", { name: "Load" }).click();
  await pollTexts(page, "tbody td").toEqual(["n42", "1"]);
  expect(problems).toEqual([]);
});

test("a room's tail resumes after a restart, and tasks are retried and cancelled", async () => {
  const { cluster, page, problems, callProcedure } = await openConsole(1);
  const scheduleTick = (key: string, delayMs: number, failingAttempts = 0) =>
    callProcedure("scheduleTick", { schedule: { key, delayMs }, failingAttempts });
  await page.getByRole("link", { name: "Rooms" }).click();
  await page.getByLabel("Rooms").fill("ticks");
  await page.getByRole("button", { name: "Listen" }).click();
  await pollTexts(page, "#tail-state").toEqual(["live"]);
  await scheduleTick(MARKUP, 0);
  await pollTexts(page, "#events tr").toHaveLength(1);
  cluster.killNode("n1");
  await vi.waitFor(() => callProcedure("getTask", { key: "second" }), WAIT_OPTIONS);
  await scheduleTick("second", 0);
  await pollTexts(page, "#events tr").toEqual(["second", MARKUP].map((key) => expect.stringContaining(key)));

  await scheduleTick("later", 3_600_000);
  await scheduleTick("broken", 0, 3);
  const expectFailed = async () =>
    expect(JSON.parse(await callProcedure("getTask", { key: "broken" })).failed).toBe(true);
  await vi.waitFor(expectFailed, WAIT_OPTIONS);
  await page.getByRole("link", { name: "Tasks" }).click();
  await pollTexts(page, "tbody td:first-child").toEqual(["key:later"]);
  page.once("dialog", (dialog) => dialog.accept());
  await page.getByRole("button", { name: "Cancel" }).click();
  await page.getByText("No pending tasks.").waitFor();
  await page.getByLabel("State").selectOption("failed");
  await pollTexts(page, "tbody td:first-child").toEqual(["key:broken"]);
  const retried = page.waitForResponse(/retryTask/);
  await page.getByRole("button", { name: "Retry" }).click();
  expect((await retried).status()).toBe(200);
  expect(problems).toEqual([]);
});
