// An empty page on a loopback origin, in which the global `curlew` is the client's main entry.

import { once } from "node:events";
import { readFile } from "node:fs/promises";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import typescript from "typescript";
import { onTestFinished } from "vitest";

const PAGE = `<script type="module">import * as curlew from "/index.ts"; window.curlew = curlew;</script>`;

async function compileSource(name: string): Promise<string> {
  const source = await readFile(new URL(`../../src/${name}`, import.meta.url), "utf8");
  const compilerOptions = { target: typescript.ScriptTarget.ES2020, module: typescript.ModuleKind.ES2020 };
  return typescript.transpileModule(source, { compilerOptions }).outputText;
}

/** Serves the page until the test ends, and returns its URL. */
export async function serveClientPage(): Promise<string> {
  const server = createServer(async (request, response) => {
    const [, sourceName] = /^\/([\w-]+\.ts)$/.exec(request.url ?? "") ?? [];
    response.setHeader("content-type", sourceName ? "text/javascript" : "text/html");
    response.end(sourceName ? await compileSource(sourceName) : PAGE);
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  onTestFinished(() => void server.close());
  return `http://127.0.0.1:${(server.address() as AddressInfo).port}`;
}
