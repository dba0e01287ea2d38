// Real Chromium. `CHROMIUM_BIN` overrides the browser on PATH.

import { existsSync } from "node:fs";
import { delimiter, join } from "node:path";
import { type Browser, chromium } from "playwright-core";
import { onTestFinished } from "vitest";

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

/** Starts a browser that closes with the test. */
export async function launchBrowser(): Promise<Browser> {
  const browser = await chromium.launch({
    executablePath: findChromium(),
    args: ["--disable-gpu", "--disable-quic"],
  });
  onTestFinished(() => browser.close());
  return browser;
}
