// Reconnects, liveness and tokens.

import { expect, test, vi } from "vitest";
import { CurlewClient } from "../../src/index.ts";
import { FEATURES } from "../../src/protocol.ts";
import {
  CLUSTER_TIME_MS,
  createErrorBody,
  type FakeSocket,
  Harness,
  HEARTBEAT_MS,
  settleCall,
} from "./harness.ts";

test.each<[string, (socket: FakeSocket) => void]>([
  ["a close", (socket) => socket.onclose?.()],
  ["an error", (socket) => socket.onerror?.({})],
  ["unavailable", (socket) => socket.deliverFrame({ unavailable: { reason: "no_majority" } })],
  ["a malformed frame", (socket) => socket.onmessage?.({ data: "{" })],
])("the client tries another node within 50 ms of %s", async (_description, failSocket) => {
  const harness = new Harness();
  const socket = await harness.acceptConnection();
  failSocket(socket);
  expect(harness.client.state.status).toBe("reconnecting");
  await vi.advanceTimersByTimeAsync(50);
  expect(harness.sockets).toHaveLength(2);
  expect(harness.sockets[1]?.url).not.toBe(socket.url);
  expect(socket.isClosed).toBe(true);
});

test("attempts that time out visit every node", async () => {
  const harness = new Harness();
  await vi.advanceTimersByTimeAsync(20_000);
  const urls = new Set(harness.sockets.map((socket) => socket.url));
  expect(urls).toEqual(new Set(["a", "b", "c"].map((name) => `ws://${name}:1/v1/ws`)));
});

test("attempts repeat no URL, and do not follow the list, in which a lost zone's URLs may be adjacent", async () => {
  const urls = Array.from({ length: 90 }, (_, index) => `ws://gateway:${index + 1000}`);
  const harness = new Harness({ urls });
  await vi.advanceTimersByTimeAsync(400_000);
  const ports = harness.sockets.slice(0, 30).map((socket) => Number(new URL(socket.url).port));
  expect(new Set(ports).size).toBe(30);
  expect(ports.filter((port, index) => port + 1 === ports[index + 1]).length).toBeLessThan(15);
});

test("an idle client pings, and drops a node that is silent for two heartbeats", async () => {
  const socket = await new Harness().acceptConnection();
  await vi.advanceTimersByTimeAsync(2 * HEARTBEAT_MS - 1);
  expect(socket.takeFrames("ping")).toHaveLength(1);
  expect(socket.isClosed).toBe(false);
  await vi.advanceTimersByTimeAsync(1);
  expect(socket.isClosed).toBe(true);
});

test("a node that owes a reply is kept only while it answers pings", async () => {
  const harness = new Harness();
  const socket = await harness.acceptConnection();
  harness.client.query("get");
  await vi.advanceTimersByTimeAsync(150);
  expect(socket.takeFrames("ping")).toHaveLength(1);
  socket.deliverFrame({ heartbeat: { timeMs: CLUSTER_TIME_MS } });
  await vi.advanceTimersByTimeAsync(449);
  expect(harness.sockets).toHaveLength(1);
  await vi.advanceTimersByTimeAsync(1);
  expect(harness.sockets).toHaveLength(2);
  await vi.advanceTimersByTimeAsync(300);
  expect(harness.sockets.map(({ isClosed }) => isClosed)).toEqual([true, false]);
});

test("a listening page has a short heartbeat only while it is visible, and stays if its node answers late", async () => {
  const document = Object.assign(new EventTarget(), { visibilityState: "hidden" });
  vi.stubGlobal("document", document);
  const harness = new Harness({ urls: ["http://balancer:1"] });
  const socket = await harness.acceptConnection();
  harness.joinRooms(["a"]);
  socket.deliverFrame({ joined: { id: 1, seq: 1, cursor: "cursor-1" } });
  await vi.advanceTimersByTimeAsync(5_000);
  expect(socket.takeFrames("ping")).toHaveLength(0);

  document.visibilityState = "visible";
  document.dispatchEvent(new Event("visibilitychange"));
  await vi.advanceTimersByTimeAsync(300);
  expect(harness.sockets).toHaveLength(2);
  socket.deliverFrame({ heartbeat: { timeMs: CLUSTER_TIME_MS } });
  expect(harness.sockets.map(({ isClosed }) => isClosed)).toEqual([false, true]);

  // The heartbeat's 500 ms, and four times the last round trip.
  await vi.advanceTimersByTimeAsync(500 + 4 * 300 - 1);
  expect(harness.sockets).toHaveLength(2);
  await vi.advanceTimersByTimeAsync(1);
  const welcome = { name: "n2", epoch: "e1", timeMs: CLUSTER_TIME_MS, heartbeatMs: HEARTBEAT_MS };
  harness.sockets[2]?.deliverFrame({ welcome });
  expect(socket.isClosed).toBe(true);
  expect(harness.sockets[2]?.takeFrames("resume")).toMatchObject([{ cursor: "cursor-1" }]);
});

test("a growing delay opens no socket, and the short timeout returns after it", async () => {
  const harness = new Harness();
  const socket = await harness.acceptConnection();
  const runDelayedQuery = async (delayMs: number) => {
    harness.client.query("get");
    await vi.advanceTimersByTimeAsync(delayMs);
    for (const { id } of socket.takeFrames("query"))
      socket.deliverFrame({ reply: { id, result: null, seq: 1, cursor: "cursor-1" } });
    if (socket.takeFrames("ping").length === 0) return;
    await vi.advanceTimersByTimeAsync(150);
    socket.deliverFrame({ heartbeat: { timeMs: CLUSTER_TIME_MS } });
  };
  for (const delayMs of [200, 400, 800, ...Array(60).fill(1_600), ...Array(200).fill(100)])
    await runDelayedQuery(delayMs);
  expect(harness.sockets).toHaveLength(1);
  await runDelayedQuery(450);
  expect(harness.sockets).toHaveLength(2);
});

test.each([true, false])(
  "a stalled client reads its input before it suspects the node (frozen: %s)",
  async (isFrozen) => {
    const harness = new Harness({ heartbeatMs: 500 });
    const socket = await harness.acceptConnection();
    await vi.advanceTimersByTimeAsync(500);
    expect(socket.takeFrames("ping")).toHaveLength(1);
    const readClockMs = performance.now.bind(performance);
    const clock = vi.spyOn(performance, "now").mockImplementation(() => readClockMs() + 1_000);
    await vi.advanceTimersByTimeAsync(300);
    expect(harness.sockets).toHaveLength(1);
    if (!isFrozen) socket.deliverFrame({ heartbeat: { timeMs: CLUSTER_TIME_MS } });
    await vi.advanceTimersByTimeAsync(50);
    clock.mockRestore();
    expect(harness.sockets).toHaveLength(isFrozen ? 2 : 1);
  },
);

test("the token that replaces an expired one is fetched after the backoff", async () => {
  const harness = new Harness({ token: () => String(Date.now()) });
  let socket = await harness.acceptConnection();
  for (let attempt = 0; attempt < 10; attempt++) {
    socket.deliverFrame({ closed: { error: createErrorBody("token_expired") } });
    socket = await harness.waitForSocket();
    socket.onopen?.();
    expect(socket.takeFrames("hello")[0]?.token).toBe(String(Date.now()));
  }
});

test("an idle client delays its reconnect by up to a second, until it makes a request", async () => {
  vi.spyOn(Math, "random").mockReturnValue(0.9);
  const harness = new Harness();
  const socket = await harness.acceptConnection();
  await vi.advanceTimersByTimeAsync(1_000);
  socket.onclose?.();
  await vi.advanceTimersByTimeAsync(800);
  expect(harness.sockets).toHaveLength(1);
  harness.client.query("get");
  await vi.advanceTimersByTimeAsync(0);
  expect(harness.sockets).toHaveLength(2);
  vi.restoreAllMocks();
});

test("a node that keeps refusing a call as unavailable is replaced", async () => {
  const harness = new Harness();
  const socket = await harness.acceptConnection();
  harness.client.query("get");
  for (let attempt = 0; attempt < 3; attempt++) {
    expect(socket.takeFrames("query")).toHaveLength(1);
    socket.refuseRequest(1, "unavailable");
    await vi.advanceTimersByTimeAsync(200);
  }
  expect(socket.isClosed).toBe(true);
});

test("the token is refreshed before it expires", async () => {
  let tokenCount = 0;
  const harness = new Harness({ token: async () => `token-${++tokenCount}` });
  const socket = await harness.acceptConnection({ tokenExpiresMs: CLUSTER_TIME_MS + 8_000 });
  expect(socket.takeFrames("hello")).toEqual([{ version: 2, token: "token-1", features: FEATURES }]);
  await vi.advanceTimersByTimeAsync(6_001);
  expect(socket.takeFrames("authenticate")).toEqual([{ token: "token-2" }]);
});

test("token_expired fetches a token, despite a failing and a hanging provider, and resends the call", async () => {
  const token = vi.fn<() => Promise<string>>();
  token.mockResolvedValueOnce("old").mockRejectedValueOnce(new Error("offline"));
  token.mockReturnValueOnce(new Promise(() => {})).mockResolvedValue("new");
  const harness = new Harness({ token });
  const first = await harness.acceptConnection();
  harness.client.mutate("add");
  first.deliverFrame({ closed: { error: createErrorBody("token_expired") } });
  const second = await harness.acceptConnection();
  expect(second.takeFrames("hello")).toMatchObject([{ token: "new" }]);
  expect(second.takeFrames("mutate")).toEqual(first.takeFrames("mutate"));
});

test("an expired fixed token closes the client", async () => {
  const harness = new Harness({ token: "fixed" });
  const socket = await harness.acceptConnection();
  const call = settleCall(harness.client.mutate("add"));
  const statuses: string[] = [];
  harness.client.onStateChange((state) => statuses.push(state.status));
  socket.deliverFrame({ closed: { error: createErrorBody("token_expired") } });
  expect(await call).toMatchObject({ outcome: "unknown" });
  expect(harness.client.state).toMatchObject({ status: "closed", error: { code: "token_expired" } });
  expect(statuses).toEqual(["closed"]);
  expect(vi.getTimerCount()).toBe(0);
});

test("the client works without crypto, performance, URL and TextEncoder", async () => {
  for (const name of ["crypto", "performance", "URL", "TextEncoder", "TextDecoder"])
    vi.stubGlobal(name, undefined);
  const harness = new Harness({ urls: ["https://example.test/prefix/"] });
  const socket = await harness.acceptConnection();
  harness.client.mutate("add");
  expect(socket.url).toBe("wss://example.test/prefix/v1/ws");
  expect(socket.takeFrames("mutate")).toMatchObject([{ session: expect.stringMatching(/^[0-9a-f]{32}$/) }]);
});

test("invalid options are refused by name", () => {
  expect(() => new Harness({ urls: [] })).toThrow("urls");
  expect(() => new Harness({ urls: ["localhost:7000"] })).toThrow('"localhost:7000"');
  expect(() => new Harness({ timeoutMs: Number.NaN })).toThrow("timeoutMs is NaN");
  vi.stubGlobal("WebSocket", undefined);
  expect(() => new CurlewClient({ urls: ["http://a:1"] })).toThrow("pass the WebSocket option");
});
