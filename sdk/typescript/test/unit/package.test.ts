// The built package, as Node resolves it through `exports`.

import { execFileSync } from "node:child_process";
import { readdirSync } from "node:fs";
import { join } from "node:path";
import { fileURLToPath } from "node:url";
import { expect, test } from "vitest";
import { expectKnownIssue } from "../known-issue.ts";

const PACKAGE_DIRECTORY = fileURLToPath(new URL("../..", import.meta.url));

test("all entries load in Node, and a closed client lets the process exit", { timeout: 120_000 }, () => {
  const script = `
    import { CurlewClient } from "@curlew/client";
    import { msgpackCodec } from "@curlew/client/msgpack";
    import { useLiveList } from "@curlew/client/react";
    delete globalThis.WebSocket;
    const client = new CurlewClient({ urls: ["http://127.0.0.1:1"], codec: msgpackCodec });
    client.close();
    console.log(client.state.status);
  `;
  const options = { cwd: PACKAGE_DIRECTORY, encoding: "utf8", timeout: 100_000 } as const;
  execFileSync("npm", ["run", "build"], options);
  expect(execFileSync(process.execPath, ["--input-type=module", "--eval", script], options)).toBe("closed\n");
});

test("known issue: the addon for file locks has a build for musl", () => {
  const prebuildDirectory = join(PACKAGE_DIRECTORY, "node_modules/fs-native-extensions/prebuilds");
  const platforms = readdirSync(prebuildDirectory);
  expect(platforms).toContain("linux-x64");
  expectKnownIssue(() => expect(platforms).toContain("linux-x64-musl"));
});
