// The demo's dashboard in real Chromium.
// `DASHBOARD_SCREENSHOT` names a file to save the page's last state to.

import type { Page, WebSocketRoute } from "playwright-core";
import { expect, onTestFinished, test, vi } from "vitest";
import { jsonCodec } from "../../src/codec.ts";
import { FrameAssembler } from "../../src/frame-assembler.ts";
import type { ServerFrame } from "../../src/protocol.ts";
import { launchBrowser, pollTexts, saveScreenshot } from "./browser.ts";
import { LocalCluster, runCurlew, TEST_TIMEOUT_MS, WAIT_OPTIONS } from "./local-cluster.ts";

vi.setConfig({ testTimeout: TEST_TIMEOUT_MS });

/** Waits until the feed shows `count` assignments that it does not show now. */
async function waitForAssignments(page: Page, count: number): Promise<void> {
  const listJobIds = () =>
    page.locator("#feed li").evaluateAll((items) => items.map((item) => item.dataset.jobId));
  const oldJobIds = new Set(await listJobIds());
  const countNewJobs = async () => (await listJobIds()).filter((jobId) => !oldJobIds.has(jobId)).length;
  await expect.poll(countNewJobs, WAIT_OPTIONS).toBeGreaterThanOrEqual(count);
  const jobIds = await listJobIds();
  expect(new Set(jobIds).size).toBe(jobIds.length);
}

async function getConnectedNode(page: Page): Promise<string> {
  const text = await page.locator('#connection[data-status="connected"]').innerText();
  return text.replace("Live on ", "");
}

/** Starts the demo and a browser, lets `preparePage` intercept traffic, and waits for an assignment. */
async function openDashboard(preparePage?: (page: Page) => Promise<unknown>) {
  const demo = new LocalCluster(["demo"]);
  onTestFinished(() => demo.stop());
  const url = await demo.firstLine;
  const browser = await launchBrowser();
  const page = await browser.newPage({ viewport: { width: 1280, height: 760 } });
  page.setDefaultTimeout(WAIT_OPTIONS.timeout);
  const pageErrors: Error[] = [];
  page.on("pageerror", (error) => pageErrors.push(error));
  await preparePage?.(page);
  await page.goto(url);
  await waitForAssignments(page, 1);
  return { demo, page, pageErrors, url };
}

test("assignments keep appearing after the leader and the page's node are killed", async () => {
  const { demo, page, pageErrors } = await openDashboard();
  demo.killNode((await demo.waitForLeader()).name);
  await waitForAssignments(page, 5);

  await demo.waitForLeader();
  const killedNode = await getConnectedNode(page);
  demo.killNode(killedNode);
  await expect.poll(() => getConnectedNode(page), WAIT_OPTIONS).not.toBe(killedNode);
  await waitForAssignments(page, 5);

  expect(pageErrors).toEqual([]);
  if (process.env.DASHBOARD_SCREENSHOT) await page.screenshot({ path: process.env.DASHBOARD_SCREENSHOT });
});

test("the board says since when it is not live while a majority is down, and recovers", async () => {
  const { demo, page, pageErrors } = await openDashboard();
  await demo.runWithFrozenNodes(["n1", "n2", "n3"], async () => {
    for (const name of ["n4", "n5"]) {
      const fetchReadiness = async () => (await fetch(`${demo.getNode(name).url}/readyz`)).ok;
      await expect.poll(fetchReadiness, WAIT_OPTIONS).toBe(false);
    }
    await pollTexts(page, "#staleness").toEqual([expect.stringContaining("no_majority")]);
    const label = await page.locator("#connection").innerText();
    expect(label).toMatch(/^Not live since \d/);
    await saveScreenshot(page, "dashboard-no-majority");
    // Later attempts to connect must not advance the time.
    await page.waitForTimeout(2_000);
    expect(await page.locator("#connection").innerText()).toBe(label);
  });
  await getConnectedNode(page);
  await waitForAssignments(page, 2);
  await pollTexts(page, "#staleness, #notice").toEqual(["", ""]);
  expect(pageErrors).toEqual([]);
});

test("the board says that it is not live while its messages keep arriving late", async () => {
  const delayedMessages: (() => void)[] = [];
  let isLinkSlow = false;
  const { page, pageErrors } = await openDashboard((page) =>
    page.routeWebSocket(/\/v1\/ws$/, (socket) => {
      let remainingPartCount = 0;
      socket.connectToServer().onMessage((message) => {
        if (isLinkSlow && remainingPartCount === 0) {
          delayedMessages.push(() => socket.send(message));
        } else {
          remainingPartCount =
            remainingPartCount > 0
              ? remainingPartCount - 1
              : (JSON.parse(message as string).parts?.count ?? 0);
          socket.send(message);
        }
      });
      // These frames keep the connection alive, as the events of a backlog do.
      const timer = setInterval(
        () => isLinkSlow && remainingPartCount === 0 && socket.send('{"progress":{}}'),
        100,
      );
      onTestFinished(() => clearInterval(timer));
    }),
  );
  await getConnectedNode(page);
  isLinkSlow = true;
  await pollTexts(page, "#staleness").toEqual([expect.stringContaining("catching up")]);
  expect(await page.locator("#connection").innerText()).toMatch(/^Not live since \d/);
  isLinkSlow = false;
  for (const sendMessage of delayedMessages) sendMessage();
  await getConnectedNode(page);
  await waitForAssignments(page, 2);
  expect(pageErrors).toEqual([]);
});

/** Forwards the node's frames whole, after `editFrame` has changed them. */
function editFrames(socket: WebSocketRoute, editFrame: (frame: ServerFrame) => void): void {
  const assembler = new FrameAssembler(jsonCodec);
  socket.connectToServer().onMessage((message) => {
    const frame = assembler.decodeMessage(message);
    if (frame.parts) return;
    editFrame(frame);
    socket.send(JSON.stringify(frame));
  });
}

test("a gap notice reloads the feed, and stored markup is shown as text", async () => {
  const markup = "<img src=x>";
  let [injectsGap, joinCount] = [false, 0];
  const { page, pageErrors } = await openDashboard((page) =>
    page.routeWebSocket(/\/v1\/ws$/, (socket) =>
      editFrames(socket, ({ results, joined, events }) => {
        for (const row of (results?.updates ?? []).flatMap(({ result = [] }) => result as object[]))
          if ("headingDegrees" in row) Object.assign(row, { name: markup });
        if (joined?.result) [injectsGap, joinCount] = [false, joinCount + 1];
        if (injectsGap && events)
          socket.send(JSON.stringify({ gap: { rooms: [events.room], reason: "history_expired", seq: 1 } }));
      }),
    ),
  );
  [injectsGap, joinCount] = [true, 0];
  await page.getByText("events were missed").waitFor();
  await expect.poll(() => joinCount, WAIT_OPTIONS).toBeGreaterThan(0);
  await expect.poll(() => page.locator("#feed li strong").first().innerText(), WAIT_OPTIONS).toBe(markup);
  await waitForAssignments(page, 2);
  expect(await page.locator("img").count()).toBe(0);
  expect(pageErrors).toEqual([]);
});

test("the feed is emptied when a reload finds no zones", async () => {
  let hasZones = true;
  const sockets: WebSocketRoute[] = [];
  const { page } = await openDashboard((page) =>
    page.routeWebSocket(/\/v1\/ws$/, (socket) => {
      sockets.push(socket);
      editFrames(socket, ({ results }) => {
        for (const update of results?.updates ?? []) if (!hasZones && update.result) update.result = [];
      });
    }),
  );
  hasZones = false;
  await Promise.all(sockets.map((socket) => socket.close()));
  await pollTexts(page, "#feed li").toEqual([]);
});

test("the board shows a bulk load, and follows a restarted demo", async () => {
  const { demo, page, url } = await openDashboard();
  const courierCount = Number(await page.locator("#courier-count").innerText());
  const [nodeUrl, token] = await demo.waitForNotice(/console: (\S+)\/console\/#token=(\S+)/);
  const callProcedure = (name: string, args: object) =>
    runCurlew("call", name, JSON.stringify(args), `--url=${nodeUrl}`, `--token=${token}`);
  const [driver] = JSON.parse(await callProcedure("exportDrivers", { fromId: "", toId: "~" }));
  await callProcedure("seedDrivers", { rows: [{ ...driver, id: "seeded" }] });
  await pollTexts(page, "#courier-count").toEqual([String(courierCount + 1)]);

  await demo.stop();
  const restarted = new LocalCluster(["demo", `--port=${new URL(url).port}`]);
  onTestFinished(() => restarted.stop());
  await pollTexts(page, "#courier-count").toEqual([String(courierCount)]);
  await getConnectedNode(page);
});
