// The example in examples/booking, by the commands of its README.

import { expect, onTestFinished, test, vi } from "vitest";
import { launchBrowser } from "./browser.ts";
import { LocalCluster, TEST_TIMEOUT_MS, WAIT_OPTIONS } from "./local-cluster.ts";
import { Shell } from "./shell.ts";

vi.setConfig({ testTimeout: TEST_TIMEOUT_MS });

test("the example has no type error, and two users share its schedule", async () => {
  const shell = new Shell();
  await shell.runSuccessful("cp -r $CURLEW_SOURCE/examples/booking/* .");
  await shell.runSuccessful("curlew vendor && curlew codegen --output web/api.ts && tsc && tsc -p web");
  const dev = new LocalCluster(["dev"], { cwd: shell.directory, env: shell.environment });
  onTestFinished(() => dev.stop());
  await dev.firstLine;
  expect(await shell.runSuccessful("curlew import meetingRooms meeting-rooms.csv")).toBe("imported 4 rows");

  const pageUrl = /open the page at (\S+)/.exec(dev.notices.join("\n"))?.[1];
  const browser = await launchBrowser();
  const bookRoomAs = async (user: string) => {
    const page = await browser.newPage();
    await page.goto(`${pageUrl}?user=${user}`);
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
