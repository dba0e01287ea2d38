// The pages of examples/booking, by the commands of its README, and of `curlew new`.

import type { Page } from "playwright-core";
import { expect, onTestFinished, test, vi } from "vitest";
import { doubleClick, launchBrowser, pollTexts, saveScreenshot } from "./browser.ts";
import { LocalCluster, TEST_TIMEOUT_MS, WAIT_OPTIONS } from "./local-cluster.ts";
import { Shell } from "./shell.ts";

vi.setConfig({ testTimeout: TEST_TIMEOUT_MS });

const PHONE_VIEWPORT = { width: 360, height: 640 };

/** Starts `curlew dev` with one node in the shell's directory, and a browser for its page. */
async function startPage(shell: Shell) {
  const dev = new LocalCluster(["dev", "--nodes=1"], { cwd: shell.directory, env: shell.environment });
  onTestFinished(() => dev.stop());
  await dev.firstLine;
  const pageUrl = await dev.waitForPageUrl();
  const browser = await launchBrowser();
  const openPage = async (user: string) => {
    const page = await browser.newPage();
    page.setDefaultTimeout(WAIT_OPTIONS.timeout);
    await page.goto(`${pageUrl}?user=${user}`);
    return page;
  };
  return { browser, dev, openPage, pageUrl };
}

async function startBookingExample() {
  const shell = new Shell();
  await shell.runSuccessful("cp -r $CURLEW_SOURCE/examples/booking/* .");
  await shell.runSuccessful("curlew vendor && curlew codegen --output web/api.ts");
  const started = await startPage(shell);
  expect(await shell.runSuccessful("curlew import meetingRooms meeting-rooms.csv")).toBe("imported 4 rows");
  return { shell, ...started };
}

function waitUntilLive(page: Page) {
  return pollTexts(page, "#staleness").toEqual([""]);
}

test("the example has no type error, and two users share its schedule", async () => {
  const { shell, openPage } = await startBookingExample();
  await shell.runSuccessful("tsc && tsc -p web");
  const bookRoomAs = async (user: string) => {
    const page = await openPage(user);
    await page.getByLabel("Meeting room").selectOption("B1");
    await page.getByLabel("Title").fill("Salaries");
    await page.getByLabel("Start").fill("2099-01-01T09:00");
    await page.getByLabel("private").check();
    await page.getByRole("button", { name: "Book" }).click();
    await page.getByText("Private (ann)").waitFor(WAIT_OPTIONS);
    return page;
  };
  const [annPage, bobPage] = [await bookRoomAs("ann"), await bookRoomAs("bob")];
  await bobPage.getByText("ann has booked B1 in that interval").waitFor(WAIT_OPTIONS);
  await annPage.getByRole("button", { name: "Cancel" }).click();
  await bobPage.getByText("Private (ann)").waitFor({ ...WAIT_OPTIONS, state: "detached" });
});

test("a double click changes one booking, and no schedule is shown under another room's name", async () => {
  const { dev, openPage } = await startBookingExample();
  const page = await openPage("ann");
  await page.getByLabel("Meeting room").selectOption("B1");
  // Check-in is open for the first, which has begun.
  const now = await page.evaluate(() =>
    new Date(Date.now() - new Date().getTimezoneOffset() * 60_000).toISOString(),
  );
  for (const [index, start] of [now.slice(0, 16), "2099-01-01T09:00", "2099-01-02T09:00"].entries()) {
    await page.getByLabel("Title").fill(`Meeting ${index}`);
    await page.getByLabel("Start").fill(start);
    await doubleClick(page.getByRole("button", { name: "Book" }), () =>
      pollTexts(page, "li").toHaveLength(index + 1),
    );
  }
  await doubleClick(page.getByRole("button", { name: "Check in" }).first(), () =>
    page.getByText("You checked in").waitFor(),
  );
  await doubleClick(page.getByRole("button", { name: "Cancel" }).nth(1), () =>
    pollTexts(page, "li").toHaveLength(2),
  );
  await page.reload();
  await page.getByLabel("Meeting room").selectOption("B1");
  const expectedRows = ["Meeting 0", "Meeting 2"].map((title) => expect.stringContaining(title));
  await pollTexts(page, "li").toEqual(expectedRows);
  await waitUntilLive(page);

  await dev.runWithFrozenNodes(["n1"], async () => {
    await page.getByText("Not live since").waitFor();
    await saveScreenshot(page, "booking-frozen-node");
    await page.getByLabel("Meeting room").selectOption("A1");
    expect(await page.locator("li").count()).toBe(0);
  });
  await waitUntilLive(page);
  await page.getByLabel("Meeting room").selectOption("B1");
  await pollTexts(page, "li").toEqual(expectedRows);
});

test("the to-do page shows only committed changes during an outage, and saves each once", async () => {
  const shell = new Shell();
  await shell.runSuccessful("curlew new .");
  const { dev, openPage } = await startPage(shell);
  const page = await openPage("ann");
  await waitUntilLive(page);
  const [longTitle, addButton] = ["x".repeat(300), page.getByRole("button", { name: "Add" })];
  await page.getByLabel("Title").fill(longTitle);
  await addButton.dblclick();
  await pollTexts(page, "li").toHaveLength(1);
  expect(await page.evaluate("document.documentElement.scrollWidth <= innerWidth")).toBe(true);

  await dev.runWithFrozenNodes(["n1"], async () => {
    await page.getByRole("checkbox").click();
    await page.getByLabel("Title").fill("Cook");
    await addButton.dblclick();
    await page.getByText("Not live since").waitFor();
    await saveScreenshot(page, "todo-frozen-node");
    expect(await page.getByRole("checkbox").isChecked()).toBe(false);
    expect(await page.getByText("not confirmed yet").filter({ visible: true }).count()).toBe(2);
  });
  await waitUntilLive(page);
  await page.locator("fieldset:enabled").waitFor();
  await page.reload();
  await pollTexts(page, "li").toEqual([longTitle, "Cook"].map((title) => expect.stringContaining(title)));
  expect(await page.getByRole("checkbox").first().isChecked()).toBe(true);
});

test("a double click on Cancel spares the booking that moves under the pointer", async () => {
  const page = await (await startBookingExample()).openPage("ann");
  await page.getByLabel("Meeting room").selectOption("B1");
  const bookDay = async (day: number) => {
    await submitBooking(page, `Meeting ${day}`, `2099-01-0${day}T09:00`);
    await page.locator("li", { hasText: `Meeting ${day}` }).waitFor();
  };
  for (const day of [1, 2]) await bookDay(day);
  await doubleClick(page.getByRole("button", { name: "Cancel" }).first(), () =>
    pollTexts(page, "li").toHaveLength(1),
  );
  // One client's mutations commit in order, so a second cancellation would precede this booking.
  await bookDay(3);
  const expectedRows = ["Meeting 2", "Meeting 3"].map((title) => expect.stringContaining(title));
  expect(await page.locator("li").allInnerTexts()).toEqual(expectedRows);
});

test("a tick that has not committed is not shown, even before the page notices the outage", async () => {
  const shell = new Shell();
  await shell.runSuccessful("curlew new .");
  const { dev, openPage } = await startPage(shell);
  const page = await openPage("ann");
  await page.getByLabel("Title").fill("Cook");
  await page.getByRole("button", { name: "Add" }).click();
  await pollTexts(page, "li").toHaveLength(1);
  await dev.runWithFrozenNodes(["n1"], async () => {
    await page.getByRole("checkbox").click();
    expect(await page.getByRole("checkbox").isChecked()).toBe(false);
  });
});

test("no message moves a to-do", async () => {
  const shell = new Shell();
  await shell.runSuccessful("curlew new .");
  const { dev, openPage } = await startPage(shell);
  const page = await openPage("ann");
  await page.setViewportSize({ width: 240, height: 800 });
  const addTodo = async (title: string) => {
    await page.getByLabel("Title").fill(title);
    await page.getByRole("button", { name: "Add" }).click();
  };
  for (const title of ["Cook dinner", "Wash up"]) await addTodo(title);
  await pollTexts(page, "li").toHaveLength(2);
  await page.locator("fieldset:enabled").waitFor();
  const getLastBox = () => page.getByRole("checkbox").last().boundingBox();
  const expectedBox = await getLastBox();
  await addTodo(" ");
  await page.getByText("Not saved").waitFor();
  expect(await getLastBox()).toEqual(expectedBox);
  await dev.runWithFrozenNodes(["n1"], async () => {
    await page.getByRole("checkbox").first().click();
    await page.getByText("Not live since").waitFor();
    await saveScreenshot(page, "todo-phone");
    expect(await getLastBox()).toEqual(expectedBox);
  });
});

test("a restart keeps the page's address, and a missing import deploys once it exists", async () => {
  const shell = new Shell();
  await shell.runSuccessful("curlew new . && mkdir lib");
  const first = await startPage(shell);
  await first.dev.stop();
  await shell.runSuccessful(`echo 'import "./lib/pricing";' >> app.ts`);
  const { dev, pageUrl } = await startPage(shell);
  expect(pageUrl).toBe(first.pageUrl);
  await shell.runSuccessful(`echo 'import "./tax";' > lib/pricing.ts && mkdir lib/tax`);
  await dev.waitForNotice(/\.\/tax/);
  await shell.runSuccessful("touch lib/tax/index.ts");
  await dev.waitForNotice(/\.\/tax.*\ndeployed$/ms);
});

async function submitBooking(page: Page, title: string, start: string): Promise<void> {
  await page.getByLabel("Title").fill(title);
  await page.getByLabel("Start").fill(start);
  await page.getByRole("button", { name: "Book", exact: true }).click();
}

test("the booking page shows one message, which a concurrent success does not replace if it is a failure", async () => {
  const { dev, openPage } = await startBookingExample();
  const page = await openPage("ann");
  await page.setViewportSize(PHONE_VIEWPORT);
  await waitUntilLive(page);
  for (const title of [" ", "  ", "   "]) await submitBooking(page, title, "2099-01-01T09:00");
  await pollTexts(page, "footer p:visible").toEqual(["Not saved: title must have 1 to 200 characters."]);
  await submitBooking(page, "Planning", "2099-01-01T09:00");
  await pollTexts(page, "footer p:visible").toEqual([expect.stringMatching(/^You booked/)]);
  await saveScreenshot(page, "booking-phone");
  expect(await page.evaluate("document.documentElement.scrollWidth <= innerWidth")).toBe(true);

  await dev.runWithFrozenNodes(["n1"], async () => {
    await page.getByRole("button", { name: "Check in" }).click();
    await submitBooking(page, "Review", "2099-01-02T09:00");
  });
  await page.locator("fieldset:enabled").waitFor();
  await pollTexts(page, "li").toHaveLength(2);
  await pollTexts(page, "footer p:visible").toEqual([expect.stringMatching(/^Not saved: check-in opens/)]);
});

test("a booking that is unconfirmed at a reload is sent once, although /config.json fails", async () => {
  const page = await (await startBookingExample()).openPage("ann");
  // The first page's booking reaches no node, so it can come only from the saved state.
  let [dropsBookings, droppedCount] = [true, 0];
  await page.routeWebSocket(/\/v1\/ws$/, (socket) => {
    const server = socket.connectToServer();
    socket.onMessage((message) => {
      if (dropsBookings && message.includes("bookRoom")) droppedCount++;
      else server.send(message);
    });
  });
  await page.reload();
  await waitUntilLive(page);
  await submitBooking(page, "Planning", "2099-01-01T09:00");
  await expect.poll(() => droppedCount, WAIT_OPTIONS).toBeGreaterThan(0);
  await page.route(/config\.json/, (route) => route.fulfill({ status: 503 }), { times: 1 });
  await page.reload({ waitUntil: "commit" });
  dropsBookings = false;
  await page.getByText("You booked").waitFor();
  await pollTexts(page, "li").toEqual([expect.stringContaining("Planning")]);
});

test("the booking page books no room that the user did not choose", async () => {
  const { shell, openPage } = await startBookingExample();
  const page = await openPage("ann");
  await page.getByLabel("Meeting room").selectOption("B1");
  await shell.runSuccessful(`curlew call removeMeetingRoom '{"code": "B1"}'`);
  await page.getByText("The meeting room B1 was removed.").waitFor();
  expect(await page.locator("select:invalid").count()).toBe(1);
});

test("a time that no date holds is refused, and a stored one leaves the schedule live", async () => {
  const { shell, openPage } = await startBookingExample();
  const booking = { roomCode: "B1", title: "Far", startMs: 8.7e15, endMs: 8.7e15 + 1 };
  const output = await shell.runSuccessful(`curlew call bookRoom '${JSON.stringify(booking)}' 2>&1 || true`);
  expect(output).toContain("invalid_interval");
  await shell.runSuccessful(`echo '${JSON.stringify({ ...booking, id: 1, organizer: "bob" })}' > far.jsonl`);
  await shell.runSuccessful("curlew import bookings far.jsonl");
  const page = await openPage("ann");
  await page.getByLabel("Meeting room").selectOption("B1");
  await pollTexts(page, "li").toEqual(["An invalid time: Far (bob)"]);
  await page.getByLabel("Start").fill("12099-01-01T09:00");
  expect(await page.locator("[name=start]:invalid").count()).toBe(1);
});

test("a title is limited in characters, and its direction override ends with it", async () => {
  const page = await (await startBookingExample()).openPage("ann");
  await waitUntilLive(page);
  const title = `\u202e${"🚲".repeat(150)}`;
  await submitBooking(page, title, "2099-01-01T09:00");
  await pollTexts(page, "li bdi").toEqual([title, "ann"]);
});

test("the booking page names a failure of the browser's storage", async () => {
  const page = await (await startBookingExample()).openPage("ann");
  await page.addInitScript("indexedDB.open = () => { throw new Error('the profile is damaged'); }");
  await page.reload();
  await pollTexts(page, "#staleness").toEqual([expect.stringContaining("the profile is damaged")]);
});

test("a reload shows an unconfirmed booking and its meeting room until it commits", async () => {
  const page = await (await startBookingExample()).openPage("ann");
  let droppedCount = 0;
  let isDropping = true;
  await page.routeWebSocket(/\/v1\/ws$/, (socket) => {
    const server = socket.connectToServer();
    socket.onMessage((message) =>
      isDropping && message.includes("bookRoom") ? droppedCount++ : server.send(message),
    );
  });
  await page.reload();
  await page.getByLabel("Meeting room").selectOption("B1");
  await submitBooking(page, "Planning", "2099-01-01T09:00");
  await expect.poll(() => droppedCount, WAIT_OPTIONS).toBeGreaterThan(0);
  await page.reload();
  await expect.poll(() => page.locator("option").count(), WAIT_OPTIONS).toBe(4);
  expect(await page.getByLabel("Meeting room").inputValue()).toBe("B1");
  expect(await page.locator("#notice").innerText()).toMatch(/B1 .* is not confirmed yet/);
  isDropping = false;
  await page.reload();
  await pollTexts(page, "#notice").toEqual([expect.stringContaining("You booked B1")]);
  await page.reload();
  await expect.poll(() => page.locator("option").count(), WAIT_OPTIONS).toBe(4);
  expect(await page.locator("#notice").innerText()).toBe("");
});

test("a booking whose outcome another tab received is no longer shown as unconfirmed", async () => {
  const { browser, pageUrl } = await startBookingExample();
  const context = await browser.newContext();
  const [page, otherPage] = [await context.newPage(), await context.newPage()];
  let droppedCount = 0;
  await page.routeWebSocket(/\/v1\/ws$/, (socket) => {
    const server = socket.connectToServer();
    socket.onMessage((message) => (message.includes("bookRoom") ? droppedCount++ : server.send(message)));
  });
  await page.goto(`${pageUrl}?user=ann`);
  await page.getByLabel("Meeting room").selectOption("B1");
  await submitBooking(page, "Planning", "2099-01-01T09:00");
  await expect.poll(() => droppedCount, WAIT_OPTIONS).toBeGreaterThan(0);
  // The next page has no client until the other tab has adopted the mutation.
  await page.route("**/config.json*", (route) => route.abort());
  await page.reload({ waitUntil: "commit" });
  await pollTexts(page, "#notice").toEqual([expect.stringContaining("is not confirmed yet")]);
  await otherPage.goto(`${pageUrl}?user=ann`);
  await pollTexts(otherPage, "#notice").toEqual([expect.stringContaining("You booked B1")]);
  await pollTexts(page, "#notice").toEqual([expect.stringMatching(/^Another tab .* B1/)]);
  await page.unrouteAll();
  await page.reload();
  await expect.poll(() => page.locator("option").count(), WAIT_OPTIONS).toBe(4);
  expect(await page.locator("#notice").innerText()).toBe("");
});

test("a row's control keeps the focus while another user adds a row", async () => {
  const { openPage } = await startBookingExample();
  const [annPage, bobPage] = [await openPage("ann"), await openPage("bob")];
  for (const page of [annPage, bobPage]) await page.getByLabel("Meeting room").selectOption("B1");
  await submitBooking(annPage, "Planning", "2099-01-01T09:00");
  await annPage.getByRole("button", { name: "Cancel" }).focus();
  await submitBooking(bobPage, "Review", "2099-01-02T09:00");
  await pollTexts(annPage, "li").toHaveLength(2);
  const tagName = await annPage.evaluate(() => document.activeElement?.tagName);
  expect(tagName).toBe("BUTTON");
});
