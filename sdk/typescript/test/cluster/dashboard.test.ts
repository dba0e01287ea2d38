// The demo's dashboard and tracking page in real Chromium.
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
  const [nodeUrl, adminToken] = await demo.waitForNotice(/console: (\S+)\/console\/#token=(\S+)/);
  const callProcedure = async (name: string, args: object, token = adminToken) =>
    JSON.parse(await runCurlew("call", name, JSON.stringify(args), `--url=${nodeUrl}`, `--token=${token}`));
  return { demo, page, pageErrors, url, callProcedure };
}

/** The only zone of a city that has no simulated couriers. */
const EMPTY_ZONE = { id: 900, city: 90, name: "Port", lat: 51.5, lng: -0.1 };
const JOB = {
  id: 9_000_000,
  zone: EMPTY_ZONE.id,
  address: "1 Dock Road",
  lat: 51.5,
  lng: -0.1,
  feeCents: 500,
};
const MARKUP = "<img/src=x>";
const PHONE_VIEWPORT = { width: 375, height: 740 };

type Point = { x: number; y: number };

/** Returns where the map draws its zones' names in the next frame, in the page's coordinates. */
function readLabelPoints(page: Page): Promise<Point[]> {
  return page.locator("#map").evaluate(async (canvas: HTMLCanvasElement) => {
    const context = canvas.getContext("2d") as CanvasRenderingContext2D;
    const { left, top } = canvas.getBoundingClientRect();
    const points: Point[] = [];
    context.fillText = (_text, x, y) => points.push({ x: left + x, y: top + y });
    await new Promise(requestAnimationFrame);
    Reflect.deleteProperty(context, "fillText");
    return points;
  });
}

/** Runs `action`, and checks that it moves each of the map's labels as `transformPoint` does. */
async function checkMapTransform(
  page: Page,
  action: () => Promise<unknown>,
  transformPoint: (point: Point) => Point,
) {
  const expected = (await readLabelPoints(page)).map(transformPoint);
  await action();
  await expect
    .poll(() => readLabelPoints(page))
    .toEqual(expected.map(({ x, y }) => ({ x: expect.closeTo(x, -0.5), y: expect.closeTo(y, -0.5) })));
}

function createZoom(anchor: Point, factor: number) {
  return ({ x, y }: Point) => ({
    x: anchor.x + (x - anchor.x) * factor,
    y: anchor.y + (y - anchor.y) * factor,
  });
}

function getMapCenter(page: Page): Promise<Point> {
  return page.locator("#map").evaluate((canvas) => {
    const { left, top } = canvas.getBoundingClientRect();
    return { x: left + canvas.clientWidth / 2, y: top + canvas.clientHeight / 2 };
  });
}

function getOverflowPx(page: Page): Promise<number> {
  return page.evaluate(() => document.documentElement.scrollWidth - innerWidth);
}

test("assignments keep appearing after the leader and the page's node are killed", async () => {
  const { demo, page, pageErrors, callProcedure } = await openDashboard();
  const history = await page.evaluateHandle(() => {
    const [assignments, countDifferences] = [new Set<string>(), new Set<number>()];
    new MutationObserver(() => {
      for (const item of Array.from(document.querySelectorAll<HTMLElement>("#feed li")))
        assignments.add(`${item.dataset.jobId} ${item.querySelector("strong")?.textContent}`);
      const assignedCount = Number(document.querySelector("#assigned-count")?.textContent);
      countDifferences.add(assignedCount - document.querySelectorAll("#feed .assigned").length);
    }).observe(document.body, { childList: true, subtree: true });
    return { assignments, countDifferences };
  });
  demo.killNode((await demo.waitForLeader()).name);
  await waitForAssignments(page, 5);

  await demo.waitForLeader();
  const killedNode = await getConnectedNode(page);
  demo.killNode(killedNode);
  await expect.poll(() => getConnectedNode(page), WAIT_OPTIONS).not.toBe(killedNode);
  await waitForAssignments(page, 5);

  // Each assignment that was ever shown has committed, and the count and the list were always of one state.
  const shownAssignments = await history.evaluate(({ assignments }) => [...assignments]);
  await demo.waitForLeader();
  const drivers: { id: string; name: string }[] = await callProcedure("exportDrivers", {
    fromId: "",
    toId: "~",
  });
  const jobs: { id: number; driverId: string }[] = await callProcedure("exportJobs", {
    fromId: 0,
    toId: JOB.id,
  });
  const committed = jobs.map((job) => `${job.id} ${drivers.find(({ id }) => id === job.driverId)?.name}`);
  expect(shownAssignments.length).toBeGreaterThanOrEqual(10);
  expect(committed).toEqual(expect.arrayContaining(shownAssignments));
  expect(await history.evaluate(({ countDifferences }) => [...countDifferences])).toEqual([0]);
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
  await pollTexts(page, "#staleness").toEqual([""]);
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
  const { demo, page, url, callProcedure } = await openDashboard();
  const courierCount = Number(await page.locator("#courier-count").innerText());
  const [driver] = await callProcedure("exportDrivers", { fromId: "", toId: "~" });
  await callProcedure("seedDrivers", { rows: [{ ...driver, id: "seeded" }] });
  await pollTexts(page, "#courier-count").toEqual([String(courierCount + 1)]);
  // The new courier has no connection.
  await pollTexts(page, "#online-count").toEqual([String(courierCount)]);

  await demo.stop();
  const restarted = new LocalCluster(["demo", `--port=${new URL(url).port}`]);
  onTestFinished(() => restarted.stop());
  await pollTexts(page, "#courier-count").toEqual([String(courierCount)]);
  await getConnectedNode(page);
});

test("the page names its new node after each freeze of the named one", async () => {
  let answeringNode = "";
  const { demo, page } = await openDashboard(async (page) =>
    page.on("websocket", (socket) => {
      const assembler = new FrameAssembler(jsonCodec);
      let node = "";
      socket.on("framereceived", ({ payload }) => {
        const { welcome, results } = assembler.decodeMessage(payload);
        node = welcome?.name ?? node;
        if (results) answeringNode = node;
      });
    }),
  );
  for (let freezeCount = 0; freezeCount < 2; freezeCount++) {
    await demo.waitForLeader();
    const frozenNode = await getConnectedNode(page);
    await demo.runWithFrozenNodes([frozenNode], async () => {
      await expect.poll(() => answeringNode, WAIT_OPTIONS).not.toBe(frozenNode);
      await vi.waitFor(async () => expect(await getConnectedNode(page)).toBe(answeringNode), WAIT_OPTIONS);
    });
  }
});

test("the URL names the city, and each city shows only its own data", async () => {
  const { page, pageErrors, url, callProcedure } = await openDashboard();
  expect(await page.locator("#city option").count()).toBe(3);
  await page.getByLabel("City").selectOption("1");
  await pollTexts(page, "#courier-count").toEqual(["24"]);
  await waitForAssignments(page, 1);
  const jobIds = await page
    .locator("#feed li")
    .evaluateAll((items) => items.map((item) => item.dataset.jobId));
  const zones: { id: number }[] = await callProcedure("listCityZones", { city: 1 });
  for (const jobId of jobIds.map(Number))
    expect(zones.map(({ id }) => id)).toContain((await callProcedure("getJob", { jobId })).zone);
  await page.reload();
  await pollTexts(page, "#courier-count").toEqual(["24"]);
  await page.goBack();
  await pollTexts(page, "#courier-count").toEqual(["42"]);
  expect(await page.getByLabel("City").inputValue()).toBe("0");
  await page.goto(`${url}?city=77`);
  await pollTexts(page, "#city :checked, #courier-count").toEqual(["Unknown city 77", "0"]);
  expect(pageErrors).toEqual([]);
});

test("a job far from its city does not move the map, and can be shown", async () => {
  const { page, pageErrors, callProcedure } = await openDashboard();
  const labelPoints = await readLabelPoints(page);
  expect(labelPoints).toHaveLength(6);
  await callProcedure("createJob", { ...JOB, zone: 0, lat: 0, lng: 0 });
  await callProcedure("createJob", { ...JOB, id: JOB.id + 1, zone: 0, lat: -90, lng: 180 });
  const button = page.getByRole("button", { name: "Show 2 jobs outside the view" });
  await button.waitFor();
  expect(await readLabelPoints(page)).toEqual(labelPoints);
  await saveScreenshot(page, "dashboard-outlier");
  await button.click();
  await page.locator("#show-all").waitFor({ state: "hidden" });
  await page.getByLabel("Reset the view").click();
  expect(await readLabelPoints(page)).toEqual(labelPoints);
  expect(pageErrors).toEqual([]);
});

test("the map zooms and pans by buttons, mouse, keys and touch", async () => {
  const { page, pageErrors } = await openDashboard();
  const { mouse } = page;
  let center = await getMapCenter(page);
  await checkMapTransform(page, () => page.getByLabel("Zoom in").click(), createZoom(center, 1.6));
  await checkMapTransform(page, () => page.getByLabel("Zoom out").click(), createZoom(center, 1 / 1.6));
  await mouse.move(300, 300);
  await checkMapTransform(page, () => mouse.wheel(0, -300), createZoom({ x: 300, y: 300 }, 2));
  await mouse.down();
  await checkMapTransform(
    page,
    () => mouse.move(350, 280),
    ({ x, y }) => ({ x: x + 50, y: y - 20 }),
  );
  await mouse.up();
  await checkMapTransform(
    page,
    () => mouse.move(400, 400),
    (point) => point,
  );
  await checkMapTransform(
    page,
    () => page.keyboard.press("ArrowLeft"),
    ({ x, y }) => ({ x: x + 80, y }),
  );

  await page.setViewportSize(PHONE_VIEWPORT);
  await page.getByLabel("Reset the view").click();
  expect(await getOverflowPx(page)).toBe(0);
  await saveScreenshot(page, "dashboard-phone");
  center = await getMapCenter(page);
  const session = await page.context().newCDPSession(page);
  await session.send("Emulation.setTouchEmulationEnabled", { enabled: true, maxTouchPoints: 2 });
  /** Each offset is one finger's distance below the map's center. */
  const moveFingers = async (startOffsets: number[], endOffsets: number[]) => {
    const createPoints = (offsets: number[]) =>
      offsets.map((offset, id) => ({ id, x: center.x, y: center.y + offset }));
    await session.send("Input.dispatchTouchEvent", {
      type: "touchStart",
      touchPoints: createPoints(startOffsets),
    });
    await session.send("Input.dispatchTouchEvent", {
      type: "touchMove",
      touchPoints: createPoints(endOffsets),
    });
    await session.send("Input.dispatchTouchEvent", { type: "touchEnd", touchPoints: [] });
  };
  await checkMapTransform(page, () => moveFingers([-30, 30], [-90, 90]), createZoom(center, 3));
  await checkMapTransform(
    page,
    () => moveFingers([0], [-60]),
    ({ x, y }) => ({ x, y: y - 60 }),
  );
  expect(pageErrors).toEqual([]);
});

test("a customer tracks one job to its end, and stored markup is shown as text", async () => {
  const { demo, page, pageErrors, url, callProcedure } = await openDashboard();
  const [driver] = await callProcedure("exportDrivers", { fromId: "", toId: "~" });
  await callProcedure("seedZones", { rows: [{ ...EMPTY_ZONE, name: MARKUP }] });
  const name = `${MARKUP} Surname`;
  await callProcedure("seedDrivers", {
    rows: [{ ...driver, id: "ann", name, zone: JOB.zone, lat: 51.505, lng: -0.11 }],
  });
  await callProcedure("createJob", { ...JOB, address: MARKUP });
  await page.getByLabel("City").selectOption({ label: MARKUP });
  await pollTexts(page, "#open-count, #courier-count").toEqual(["1", "1"]);
  // The job is at the center of the map.
  await readLabelPoints(page);
  await page.locator("#map").click();
  const [customerPage] = await Promise.all([
    page.waitForEvent("popup"),
    page.locator("#selection a").click(),
  ]);
  customerPage.on("pageerror", (error) => pageErrors.push(error));
  await customerPage.setViewportSize(PHONE_VIEWPORT);
  await pollTexts(customerPage, "#connection, #headline, #address").toEqual([
    "Live",
    "Finding a courier",
    MARKUP,
  ]);

  const [directory] = await demo.waitForNotice(/data, logs and secret: (\S+)/);
  const driverToken = await runCurlew(
    "token",
    "--subject=ann",
    "--role=driver",
    `--secret-file=${directory}/secret`,
  );
  await callProcedure("acceptJob", { jobId: JOB.id }, driverToken);
  await pollTexts(customerPage, "#headline").toEqual([`${MARKUP} is on the way`]);
  await pollTexts(page, "#feed strong, #feed .detail").toEqual([name, `Job ${JOB.id} · ${MARKUP}`]);
  for (const shownPage of [page, customerPage]) expect(await shownPage.locator("img").count()).toBe(0);
  expect(await getOverflowPx(customerPage)).toBe(0);
  await saveScreenshot(customerPage, "tracking-phone");
  await saveScreenshot(page, "dashboard-selection");

  const { token } = await (await fetch(`${url}config.json?job=${JOB.id}`)).json();
  const tracked = await callProcedure("trackJob", { jobId: JOB.id }, token);
  expect(tracked.driver).toMatchObject({ lat: 51.505, lng: -0.11 });
  expect(JSON.stringify(tracked)).not.toMatch(/Surname|"ann"|feeCents|note/);
  await expect(callProcedure("trackJob", { jobId: JOB.id + 1 }, token)).rejects.toThrow("access_denied");
  await expect(callProcedure("getJob", { jobId: JOB.id }, token)).rejects.toThrow("access_denied");
  await expect(callProcedure("listBoardJobs", { zones: [0] }, token)).rejects.toThrow("access_denied");
  await expect(callProcedure("trackJob", { jobId: JOB.id }, driverToken)).rejects.toThrow("access_denied");

  await demo.runWithFrozenNodes(["n1", "n2", "n3"], () =>
    pollTexts(customerPage, "#connection").toEqual([expect.stringMatching(/^Not live since \d/)]),
  );
  await demo.waitForLeader();
  await callProcedure("completeJob", { jobId: JOB.id }, driverToken);
  await pollTexts(customerPage, "#connection, #headline").toEqual(["Live", "Delivered"]);
  expect((await callProcedure("trackJob", { jobId: JOB.id }, token)).driver).toBeNull();

  await customerPage.goto(`${url}track?job=${JOB.id + 1}`);
  await pollTexts(customerPage, "#headline").toEqual(["Order not found"]);
  await callProcedure("createJob", { ...JOB, id: JOB.id + 1, timeoutMs: 1 });
  await pollTexts(customerPage, "#headline").toEqual(["Not delivered"]);
  await customerPage.goto(`${url}track?job=first`);
  await pollTexts(customerPage, "#headline").toEqual(["Invalid link"]);
  expect((await fetch(`${url}config.json?job=first`)).status).toBe(400);
  expect(pageErrors).toEqual([]);
});

/** Shows a city without simulated couriers. `seedJob` stores a job of its one courier, with the newest change. */
async function openEmptyCity() {
  const { page, url, callProcedure } = await openDashboard();
  const [driver] = await callProcedure("exportDrivers", { fromId: "", toId: "~" });
  await callProcedure("seedZones", { rows: [EMPTY_ZONE] });
  await callProcedure("seedDrivers", { rows: [{ ...driver, id: "ann", zone: JOB.zone, expiredCount: 0 }] });
  await page.getByLabel("City").selectOption({ label: EMPTY_ZONE.name });
  await pollTexts(page, "#courier-count").toEqual(["1"]);
  const seedJob = (idOffset: number, state: string, jobCount = 1) => {
    const [id, nowMs] = [JOB.id + idOffset, Date.now()];
    const times = { createdAtMs: nowMs, updatedAtMs: nowMs, deadlineMs: nowMs + 86_400_000 + 3_600_000 };
    const row = { ...JOB, ...times, state, driverId: "ann", revision: 1, note: "" };
    const rows = Array.from({ length: jobCount }, (_, index) => ({ ...row, id: id + index }));
    return callProcedure("seedJobs", { rows });
  };
  return { page, url, callProcedure, seedJob };
}

test("the tracking page gives the date of a deadline on another day", async () => {
  const { page, url, seedJob } = await openEmptyCity();
  await seedJob(0, "assigned");
  await page.goto(`${url}track?job=${JOB.id}`);
  await pollTexts(page, "#detail").toEqual([expect.stringMatching(/^Due by .*\d{4}/)]);
});

test("a job that expired without a courier counts as missed", async () => {
  const { page, callProcedure, seedJob } = await openEmptyCity();
  await callProcedure("createJob", { ...JOB, timeoutMs: 1 });
  await expect
    .poll(() => callProcedure("getJob", { jobId: JOB.id }), WAIT_OPTIONS)
    .toMatchObject({ state: "expired" });
  await seedJob(1, "assigned");
  await pollTexts(page, "#assigned-count").toEqual(["1"]);
  expect(await page.locator("#expired-count").innerText()).toBe("1");
});

test("the assignment under the pointer stays there", async () => {
  const { page, seedJob } = await openEmptyCity();
  await seedJob(0, "assigned");
  await page.locator("#feed li").hover();
  await seedJob(1, "assigned");
  await pollTexts(page, "#assigned-count").toEqual(["2"]);
  expect(await page.locator("#feed li:hover").getAttribute("data-job-id")).toBe(String(JOB.id));
  await page.locator("#assigned-count").hover();
  await expect
    .poll(() => page.locator("#feed li").first().getAttribute("data-job-id"), WAIT_OPTIONS)
    .toBe(String(JOB.id + 1));
});

test("a click on a later assignment opens its job, although rows arrive during it", async () => {
  const { page, seedJob } = await openEmptyCity();
  for (const idOffset of [0, 1, 2]) await seedJob(idOffset, "assigned");
  await pollTexts(page, "#feed li").toHaveLength(3);
  await page.locator(`#feed [data-job-id="${JOB.id + 1}"]`).hover();
  await page.mouse.down();
  for (const idOffset of [3, 4]) await seedJob(idOffset, "assigned");
  await pollTexts(page, "#feed li").toHaveLength(5);
  const jobIds = await page
    .locator("#feed li")
    .evaluateAll((items) => items.map((item) => Number(item.dataset.jobId)));
  expect(jobIds).toEqual([4, 1, 3, 2, 0].map((idOffset) => JOB.id + idOffset));
  const [popup] = await Promise.all([page.context().waitForEvent("page"), page.mouse.up()]);
  await popup.waitForURL(`**/track?job=${JOB.id + 1}`);
});

test("the row under a resting pointer keeps its job while the demo runs", async () => {
  const { page } = await openDashboard();
  await waitForAssignments(page, 5);
  const box = await page.locator("#feed").boundingBox();
  await page.mouse.move((box?.x ?? 0) + 50, (box?.y ?? 0) + 130);
  const getJobId = () => page.locator("#feed li:hover").getAttribute("data-job-id");
  const jobId = await getJobId();
  await waitForAssignments(page, 10);
  // The row is blank once its job has left the board.
  expect([jobId, null]).toContain(await getJobId());
});

test("no other job takes the position of one that leaves the board under the pointer", async () => {
  const { page, seedJob } = await openEmptyCity();
  await seedJob(0, "completed");
  await page.locator("#feed li").hover();
  for (let idOffset = 1; idOffset <= 6; idOffset++) await seedJob(idOffset, "completed");
  await seedJob(7, "assigned");
  await pollTexts(page, "#assigned-count").toEqual(["1"]);
  expect(await page.locator("#feed li:hover").innerText()).toBe("");
  await page.locator("#assigned-count").hover();
  await pollTexts(page, "#feed li").toHaveLength(7);
});

test("the list of assignments says how many it omits", async () => {
  const { page, seedJob } = await openEmptyCity();
  await seedJob(0, "assigned", 203);
  await pollTexts(page, "#feed-remainder").toEqual(["3 more are not listed."]);
});

test("the job that was completed last is listed, whatever its id", async () => {
  const { page, seedJob } = await openEmptyCity();
  for (const idOffset of [1, 2, 3, 4, 5, 6, 0]) await seedJob(idOffset, "completed");
  await seedJob(7, "assigned");
  await pollTexts(page, "#assigned-count").toEqual(["1"]);
  const jobId = await page.locator("#feed .completed").first().getAttribute("data-job-id");
  expect(jobId).toBe(String(JOB.id));
});
