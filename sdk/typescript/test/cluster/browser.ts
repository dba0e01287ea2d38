// Real Chromium. `CHROMIUM_BIN` overrides the browser on PATH.

import { existsSync } from "node:fs";
import { delimiter, join } from "node:path";
import { type Browser, type BrowserContext, chromium, type Locator, type Page } from "playwright-core";
import { expect, onTestFinished } from "vitest";
import { WAIT_OPTIONS } from "./local-cluster.ts";

function findChromium(): string {
  const candidates = (process.env.PATH ?? "")
    .split(delimiter)
    .flatMap((directory) =>
      ["chromium", "chromium-browser", "google-chrome"].map((name) => join(directory, name)),
    );
  const path = process.env.CHROMIUM_BIN ?? candidates.find(existsSync);
  if (path === undefined) throw new Error("no chromium is on PATH: install it, or set CHROMIUM_BIN");
  return path;
}

function getLaunchOptions() {
  return { executablePath: findChromium(), args: ["--disable-gpu", "--disable-quic"] };
}

/** Starts a browser that closes with the test. Playwright's default is to disable the back/forward cache. */
export async function launchBrowser({ hasBackForwardCache = false } = {}): Promise<Browser> {
  const ignoreDefaultArgs = hasBackForwardCache ? ["--disable-back-forward-cache"] : [];
  const browser = await chromium.launch({ ...getLaunchOptions(), ignoreDefaultArgs });
  onTestFinished(() => browser.close());
  return browser;
}

/** Starts a browser that keeps its data in `profileDirectory`, and closes with the test. */
export async function launchProfile(profileDirectory: string): Promise<BrowserContext> {
  const context = await chromium.launchPersistentContext(profileDirectory, getLaunchOptions());
  onTestFinished(() => context.close());
  return context;
}

export function pollTexts(page: Page, selector: string) {
  return expect.poll(() => page.locator(selector).allInnerTexts(), WAIT_OPTIONS);
}

/** Clicks twice at one point, and runs `waitBetween` so that the second click meets what the first has changed. */
export async function doubleClick(target: Locator, waitBetween: () => Promise<unknown>): Promise<void> {
  const { mouse } = target.page();
  await target.click();
  await waitBetween();
  await mouse.down({ clickCount: 2 });
  await mouse.up({ clickCount: 2 });
}

/** Saves the page as `NAME.png` if `SCREENSHOT_DIRECTORY` is set. */
export async function saveScreenshot(page: Page, name: string): Promise<void> {
  const directory = process.env.SCREENSHOT_DIRECTORY;
  if (directory) await page.screenshot({ path: join(directory, `${name}.png`) });
}

/** Lets the next call of `name` reach the node, and drops its response. */
export function dropNextResponse(page: Page, name: string) {
  return page.route(
    (url) => url.pathname === `/v1/call/${encodeURIComponent(name)}`,
    (route) => route.fetch().then(() => route.abort()),
    { times: 1 },
  );
}
