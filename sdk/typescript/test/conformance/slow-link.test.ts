// Messages that take longer to cross a link than the client's timeout, and than it waits for a ping's answer.

import { setTimeout as sleep } from "node:timers/promises";
import { afterAll, beforeAll, expect, test, vi } from "vitest";
import { launchBrowser } from "../cluster/browser.ts";
import { serveClientPage } from "../cluster/client-page.ts";
import {
  type DevCluster,
  LEDGER_APP_DIRECTORY,
  startDevCluster,
  TEST_TIMEOUT_MS,
  WAIT_OPTIONS,
} from "../cluster/local-cluster.ts";
import { DRIVER_NAMES } from "./driver.ts";
import { NodeProxy } from "./proxy.ts";
import { TestedClient } from "./tested-client.ts";

/** 400 kbit/s. */
const BYTES_PER_S = 50_000;
const TIMEOUT_MS = 4_000;
/** Seven bytes, so that parts would end inside its characters. */
const TEXT = "aé🐦";
/** The repeated text takes 5 s. */
const COUNT = 36_000;
const LARGE_TEXT = TEXT.repeat(COUNT);

vi.setConfig({ testTimeout: TEST_TIMEOUT_MS, hookTimeout: TEST_TIMEOUT_MS, maxConcurrency: 16 });

let cluster: DevCluster;

beforeAll(async () => {
  cluster = await startDevCluster(LEDGER_APP_DIRECTORY, 1);
});

afterAll(() => cluster?.stop());

const SCENARIOS: Record<string, (client: TestedClient) => Promise<void>> = {
  async "a join's result"(client) {
    const request = { name: "getRepeatedText", args: { text: TEXT, count: COUNT } };
    const result = await client.sendRequest({ op: "join", rooms: [`textFeed:${client.key}`], ...request });
    expect(result === LARGE_TEXT).toBe(true);
  },

  async "a mutation's arguments, with a call behind them"(client) {
    const args = { key: client.key, text: LARGE_TEXT, count: 0 };
    await Promise.all([client.sendRequest({ op: "mutate", name: "emitText", args }), client.appendValues(1)]);
  },

  async "a mutation's arguments, while events arrive"(client) {
    await client.joinLedger();
    const args = { key: client.key, text: LARGE_TEXT, count: 0 };
    let isUploading = true;
    const emitEvents = async () => {
      while (isUploading) await Promise.all([client.callDirectly("append", { value: 0 }), sleep(20)]);
    };
    const upload = client.sendRequest({ op: "mutate", name: "emitText", args });
    await Promise.all([upload.finally(() => (isUploading = false)), emitEvents()]);
  },

  async "an event, with a reply behind it"(client) {
    const items: object[] = [];
    const request = { name: "listValues", args: { key: client.key } };
    await client.sendRequest({ op: "join", rooms: [`textFeed:${client.key}`], ...request }, (item) =>
      items.push(item),
    );
    await client.callDirectly("emitText", { text: TEXT, count: COUNT });
    await client.appendValues(1);
    await vi.waitUntil(() => items.length > 0, WAIT_OPTIONS);
    expect(JSON.stringify(items) === JSON.stringify([{ event: LARGE_TEXT }])).toBe(true);
  },
};

const CASES = DRIVER_NAMES.flatMap((name) =>
  Object.keys(SCENARIOS).map((scenario) => [name, scenario] as const),
);

test.concurrent.for(CASES)("%s: no reconnect or timeout interrupts %s", async ([name, scenario], context) => {
  const client = await TestedClient.start(name, cluster, context, {
    timeoutMs: TIMEOUT_MS,
    bytesPerS: BYTES_PER_S,
  });
  await client.waitForStatus("connected");
  const stateCount = client.states.length;
  await SCENARIOS[scenario]?.(client);
  expect(client.states.slice(stateCount)).toEqual([]);
});

test.concurrent.for(DRIVER_NAMES)(
  "%s: a link that dies inside a message is replaced",
  async (name, context) => {
    const client = await TestedClient.start(name, cluster, context, { bytesPerS: BYTES_PER_S });
    await client.waitForStatus("connected");
    const result = client.sendRequest({
      op: "query",
      name: "getRepeatedText",
      args: { text: TEXT, count: COUNT },
    });
    const [link] = client.listLinks();
    await vi.waitUntil(() => link && link.forwardedBytes > 30_000, WAIT_OPTIONS);
    for (const proxy of client.proxies) proxy.bytesPerS = Infinity;
    Object.assign(link ?? {}, { dropsRequests: true, dropsReplies: true });
    expect((await result) === LARGE_TEXT).toBe(true);
  },
);

test.concurrent.for(DRIVER_NAMES)(
  "%s: an event without parts arrives although it outlasts the probe of a short heartbeat",
  async (name, context) => {
    const client = await TestedClient.start(name, cluster, context, { bytesPerS: 4_000, heartbeatMs: 500 });
    const items: object[] = [];
    const request = { name: "listValues", args: { key: client.key } };
    await client.sendRequest({ op: "join", rooms: [`textFeed:${client.key}`], ...request }, (item) =>
      items.push(item),
    );
    await client.callDirectly("emitText", { text: "x", count: 11_900 });
    await vi.waitUntil(() => items.length > 0, WAIT_OPTIONS);
    expect(items).toEqual([{ event: "x".repeat(11_900) }]);
  },
);

// The upload takes 10 s, so the `authenticate` that queues behind it has expired too.
test.concurrent.for(DRIVER_NAMES)("%s: an upload that outlasts each token arrives", async (name, context) => {
  const fetchToken = () => cluster.mintToken("4s");
  const client = await TestedClient.start(name, cluster, context, { bytesPerS: BYTES_PER_S, fetchToken });
  await client.waitForStatus("connected");
  const args = { key: client.key, text: LARGE_TEXT.repeat(2), count: 0 };
  await client.sendRequest({ op: "mutate", name: "emitText", args });
  expect(client.states.filter(({ status }) => status === "reconnecting").length).toBeLessThan(2);
});

test("a browser sends and receives a large message without a reconnect or a timeout", async (context) => {
  const proxy = new NodeProxy(cluster.urls[0] as string);
  proxy.bytesPerS = BYTES_PER_S;
  context.onTestFinished(() => proxy.close());
  const options = { urls: [await proxy.listen()], token: await cluster.mintToken(), timeoutMs: TIMEOUT_MS };
  const page = await (await launchBrowser()).newPage();
  await page.goto(await serveClientPage());
  const report = await page.evaluate(`(async () => {
    const text = "${TEXT}".repeat(${COUNT});
    return Promise.all([{ text, count: 0 }, { text: "${TEXT}", count: ${COUNT} }].map(async (args) => {
      const client = new curlew.CurlewClient(${JSON.stringify(options)});
      await client.query("listValues", {}, { timeoutMs: Infinity });
      const states = [];
      client.onStateChange((state) => states.push(state));
      return { isExact: (await client.query("getRepeatedText", args)) === args.text.repeat(args.count), states };
    }));
  })()`);
  expect(report).toEqual([
    { isExact: true, states: [] },
    { isExact: true, states: [] },
  ]);
});
