// The worker of examples/outbox and `GET /v1/log`, on a real cluster.

import { spawn } from "node:child_process";
import { once } from "node:events";
import { createServer, type RequestListener } from "node:http";
import type { AddressInfo } from "node:net";
import { join } from "node:path";
import { json } from "node:stream/consumers";
import { expect, onTestFinished, test, vi } from "vitest";
import { CurlewClient } from "../../src/node.ts";
import {
  createRange,
  REPOSITORY_DIRECTORY,
  startDevCluster,
  TEST_TIMEOUT_MS,
  WAIT_OPTIONS,
} from "./local-cluster.ts";
import { Shell } from "./shell.ts";

vi.setConfig({ testTimeout: TEST_TIMEOUT_MS });

const EXAMPLE_DIRECTORY = join(REPOSITORY_DIRECTORY, "examples/outbox");
const ORDER_COUNT = 100;

async function startExample() {
  const dev = await startDevCluster(EXAMPLE_DIRECTORY, 1);
  onTestFinished(dev.stop);
  const adminToken = await dev.mintToken("1h", "admin");
  const client = new CurlewClient({ urls: dev.urls, token: adminToken });
  onTestFinished(() => client.close());
  return { dev, client, adminToken };
}

/** Serves `receive` on loopback, and returns a function that starts a worker which sends to it. */
async function startReceiver(workerToken: string, receive: RequestListener, urls: string[]) {
  const shell = new Shell();
  shell.writeFile("token", workerToken);
  const receiver = createServer(receive).listen(0, "127.0.0.1");
  await once(receiver, "listening");
  onTestFinished(() => receiver.close().closeAllConnections());
  const env = {
    CURLEW_URL: urls.join(),
    TOKEN_FILE: join(shell.directory, "token"),
    WEBHOOK_URL: `http://127.0.0.1:${(receiver.address() as AddressInfo).port}/`,
    PYTHONPATH: join(REPOSITORY_DIRECTORY, "sdk/python/src"),
  };
  const python = join(REPOSITORY_DIRECTORY, "target/tools/python/bin/python");
  return () => spawn(python, ["-B", "worker.py"], { cwd: EXAMPLE_DIRECTORY, env, stdio: "inherit" });
}

test("requests on which the receiver hangs delay no other notification", async () => {
  const { dev, client } = await startExample();
  const hangingCount = 40;
  let [requestCount, abortedCount] = [0, 0];
  const receive: RequestListener = (_, response) => {
    if (++requestCount > hangingCount) response.end();
    else response.on("close", () => abortedCount++);
  };
  const worker = (await startReceiver(await dev.mintToken("1h", "worker"), receive, dev.urls))();
  onTestFinished(() => void worker.kill("SIGKILL"));

  for (const _ of createRange(0, ORDER_COUNT)) await client.mutate("placeOrder", { item: "tea" });
  await expect.poll(() => requestCount, WAIT_OPTIONS).toBe(ORDER_COUNT);
  expect(abortedCount).toBe(0);
});

test("a worker that is killed before and after the receiver accepts loses no notification", async () => {
  const { dev, client } = await startExample();
  await new Shell().runSuccessful(
    `curlew codegen ${EXAMPLE_DIRECTORY} --output ${EXAMPLE_DIRECTORY}/api.py --check`,
  );

  const acceptedTexts = new Map<unknown, string>();
  let [requestCount, repetitionCount, crashCount] = [0, 0, 0];
  const receive: RequestListener = async (request, response) => {
    const body = (await json(request).catch(() => null)) as { text: string } | null;
    if (body === null) return;
    const [requestNumber, key] = [++requestCount, request.headers["idempotency-key"]];
    if (requestNumber === 10) return worker.kill("SIGKILL");
    if (requestNumber === 20) return response.writeHead(503).end();
    if (requestNumber === 30) return response.writeHead(302, { location: "/" }).end();
    if (acceptedTexts.has(key)) repetitionCount++;
    acceptedTexts.set(key, body.text);
    // The first worker may have sent the 70th request before it died.
    return requestNumber >= 70 && crashCount === 1 ? worker.kill("SIGKILL") : response.end();
  };
  const spawnWorker = await startReceiver(await dev.mintToken("1h", "worker"), receive, dev.urls);
  const startWorker = () =>
    spawnWorker().on("exit", (_, signal) => {
      if (signal !== "SIGKILL") return;
      crashCount++;
      worker = startWorker();
    });
  let worker: ReturnType<typeof spawn> = startWorker();
  onTestFinished(() => void worker.removeAllListeners("exit").kill());

  await Promise.all(createRange(0, ORDER_COUNT).map(() => client.mutate("placeOrder", { item: "tea" })));
  await expect.poll(() => acceptedTexts.size, WAIT_OPTIONS).toBe(ORDER_COUNT);
  await expect.poll(() => client.query("listDueNotifications"), WAIT_OPTIONS).toEqual([]);
  const expectedTexts = createRange(1, ORDER_COUNT).map((id) => `Order ${id} is confirmed`);
  expect([...acceptedTexts.values()].sort()).toEqual(expectedTexts.sort());
  expect(crashCount).toBe(2);
  expect(repetitionCount).toBeGreaterThan(0);
});

test("GET /v1/log gives admins what `curlew log` prints, and follows until the token expires", async () => {
  const { dev, client, adminToken } = await startExample();
  const readLog = (query: string, token?: string) =>
    fetch(`${dev.urls[0]}/v1/log${query}`, { headers: token ? { authorization: `Bearer ${token}` } : {} });
  const parseLines = (text: string) =>
    text
      .trimEnd()
      .split("\n")
      .map((line) => JSON.parse(line));
  expect((await readLog("")).status).toBe(401);
  expect((await readLog("", await dev.mintToken())).status).toBe(403);
  expect((await readLog("?form=1", adminToken)).status).toBe(400);

  // These records fill several pages. A client would acknowledge the last result, in a record that may fall between two reads.
  for (const _ of createRange(0, 6)) {
    const placed = await fetch(`${dev.urls[0]}/v1/call/placeOrder`, {
      method: "POST",
      headers: { authorization: `Bearer ${adminToken}`, "content-type": "application/json" },
      body: JSON.stringify({ item: "x".repeat(300_000) }),
    });
    expect(await placed.json()).toHaveProperty("result");
  }
  const response = await readLog("", adminToken);
  expect(response.headers.get("content-type")).toBe("application/x-ndjson; charset=utf-8");
  const text = await response.text();
  const records = parseLines(text);
  expect(records.map(({ seq }) => seq)).toEqual(createRange(1, records.length));
  expect(records.filter(({ procedure }) => procedure === "placeOrder")).toHaveLength(6);
  const printed = await new Shell().runSuccessful(`curlew log --url ${dev.urls[0]} --token ${adminToken}`);
  expect(printed === text.trimEnd()).toBe(true);

  const stream = await readLog(
    `?from=${records.length + 1}&follow=true`,
    await dev.mintToken("10s", "admin"),
  );
  await client.mutate("placeOrder", { item: "tea" });
  expect(parseLines(await stream.text())).toMatchObject([
    { seq: records.length + 1, procedure: "placeOrder", result: { item: "tea" } },
    { error: { code: "token_expired" } },
  ]);
});
