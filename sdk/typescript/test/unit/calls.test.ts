// Queries and mutations: resends, retries, outcomes and limits.

import { expect, test, vi } from "vitest";
import { CLUSTER_TIME_MS, createErrorBody, createPosition, Harness, settleCall } from "./harness.ts";

test("a reconnect resends pending mutations in order, changing only previous and lowest", async () => {
  const harness = new Harness();
  const first = await harness.acceptConnection();
  await vi.advanceTimersByTimeAsync(700);
  const args = { value: 1 };
  const calls = [1, 2, 3].map(() => harness.client.mutate("add", args));
  args.value = 2;
  const sent = first.takeFrames("mutate");
  expect(sent).toMatchObject(
    [0, 1, 2].map((previous) => ({ previous, lowest: 1, firstSentMs: CLUSTER_TIME_MS + 700 })),
  );
  first.deliverFrame({ reply: { id: 1, result: "done", ...createPosition(5) } });
  expect(await calls[0]).toBe("done");

  const second = await harness.acceptConnection({ timeMs: CLUSTER_TIME_MS + 9_000 });
  expect(second.takeFrames("mutate")).toEqual([
    { ...sent[1], args: { value: 1 }, previous: 0, lowest: 2 },
    { ...sent[2], args: { value: 1 }, previous: 2, lowest: 2 },
  ]);
});

test("firstSentMs ignores the device's wall clock", async () => {
  const harness = new Harness();
  const socket = await harness.acceptConnection();
  vi.setSystemTime(0);
  harness.client.mutate("add");
  expect(socket.takeFrames("mutate")).toMatchObject([{ firstSentMs: CLUSTER_TIME_MS }]);
});

test("a mutation after a suspension waits for a new connection's time", async () => {
  const harness = new Harness();
  const first = await harness.acceptConnection();
  vi.setSystemTime(Date.now() + 7_200_000);
  harness.client.mutate("add");
  expect(first.takeFrames("mutate")).toEqual([]);
  const second = await harness.acceptConnection({ timeMs: 9_000_000 });
  expect(second.takeFrames("mutate")).toMatchObject([{ firstSentMs: 9_000_000 }]);
});

test("overloaded is reported at once on request, unless an attempt may have run", async () => {
  const harness = new Harness({ retriesOverloaded: false });
  await harness.acceptConnection();
  harness.client.mutate("add");
  const socket = await harness.acceptConnection();
  const call = harness.client.mutate("add");
  socket.takeFrames("mutate");
  socket.refuseRequest(1, "overloaded");
  socket.refuseRequest(2, "overloaded");
  await expect(call).rejects.toMatchObject({ code: "overloaded", outcome: "not_executed" });
  await vi.advanceTimersByTimeAsync(50);
  expect(socket.takeFrames("mutate")).toMatchObject([{ id: 1 }]);
});

test("a stored error is final even if its code is transient", async () => {
  const harness = new Harness();
  const socket = await harness.acceptConnection();
  const call = harness.client.mutate("add");
  socket.deliverFrame({ reply: { id: 1, error: createErrorBody("overloaded"), ...createPosition(5) } });
  await expect(call).rejects.toMatchObject({ code: "overloaded", outcome: "not_executed", seq: 5 });
});

test.each([
  ["overloaded", "not_executed"],
  ["unavailable", "not_executed"],
  ["outcome_unknown", "unknown"],
] as const)("an unstored %s is retried after a backoff", async (code, outcome) => {
  const harness = new Harness();
  const socket = await harness.acceptConnection();
  const call = harness.client.mutate("add");
  const sent = socket.takeFrames("mutate");
  socket.refuseRequest(1, code, outcome);
  expect(socket.takeFrames("mutate")).toEqual([]);
  await vi.advanceTimersByTimeAsync(50);
  expect(socket.takeFrames("mutate")).toEqual(sent);
  socket.deliverFrame({ reply: { id: 1, result: null, ...createPosition(5) } });
  expect(await call).toBeNull();
});

test("a refusal is not_executed only if every attempt was refused", async () => {
  const harness = new Harness();
  await harness.acceptConnection();
  const resentCall = settleCall(harness.client.mutate("add"));
  const socket = await harness.acceptConnection();
  socket.refuseRequest(1, "request_too_large");
  const newCall = settleCall(harness.client.mutate("add"));
  socket.refuseRequest(2, "request_too_large");
  expect(await resentCall).toMatchObject({ code: "outcome_unknown", outcome: "unknown" });
  expect(await newCall).toMatchObject({ code: "request_too_large", outcome: "not_executed" });
});

test("a timeout is unknown only for a mutation that may have run", async () => {
  const harness = new Harness({ timeoutMs: 1_000 });
  const socket = await harness.acceptConnection();
  const calls = [harness.client.mutate("add"), harness.client.query("get")].map(settleCall);
  socket.onclose?.();
  calls.push(settleCall(harness.client.mutate("add")));
  await vi.advanceTimersByTimeAsync(1_000);
  expect(await Promise.all(calls)).toMatchObject([
    { outcome: "unknown" },
    { outcome: "not_executed" },
    { outcome: "not_executed" },
  ]);
});

test("giving up on a mutation resends its successor with a new previous", async () => {
  const harness = new Harness();
  const socket = await harness.acceptConnection();
  for (const timeoutMs of [9_000, 100, 9_000, 9_000])
    settleCall(harness.client.mutate("add", {}, { timeoutMs }));
  socket.takeFrames("mutate");
  await vi.advanceTimersByTimeAsync(100);
  expect(socket.takeFrames("mutate")).toMatchObject([{ id: 3, previous: 1, lowest: 1 }]);
});

test("a new epoch fails the sent mutations and starts a new session for the others", async () => {
  const harness = new Harness();
  const first = await harness.acceptConnection();
  first.deliverFrame({ heartbeat: { timeMs: CLUSTER_TIME_MS, ...createPosition(9) } });
  const sentCall = settleCall(harness.client.mutate("sent"));
  const [oldFrame] = first.takeFrames("mutate");
  first.onclose?.();
  harness.client.mutate("unsent");
  harness.client.query("get");
  const second = await harness.acceptConnection({ epoch: "e2" });
  expect(await sentCall).toMatchObject({ code: "call_expired", outcome: "unknown" });
  const frames = second.takeFrames("mutate");
  expect(frames).toMatchObject([{ name: "unsent", epoch: "e2", previous: 0, lowest: 2 }]);
  expect(frames[0]?.session).not.toBe(oldFrame?.session);
  expect(second.takeFrames("query")).toMatchObject([{ after: null }]);
});

test("queries pass the newest cursor of any frame", async () => {
  const harness = new Harness();
  const socket = await harness.acceptConnection();
  harness.client.mutate("add");
  harness.client.query("get");
  socket.deliverFrame({ reply: { id: 1, result: null, ...createPosition(10) } });
  socket.deliverFrame({ reply: { id: 2, result: null, ...createPosition(9) } });
  harness.client.query("get");
  expect(socket.takeFrames("query")).toMatchObject([{ after: null }, { after: "cursor-10" }]);
});

test("the window holds back requests, and a retry precedes them", async () => {
  const harness = new Harness();
  const socket = await harness.acceptConnection();
  for (let index = 0; index < 2_000; index++) harness.client.mutate("add");
  expect(socket.takeFrames("mutate")).toHaveLength(1_023);
  socket.refuseRequest(1, "overloaded");
  await vi.advanceTimersByTimeAsync(50);
  expect(socket.takeFrames("mutate")).toMatchObject([{ id: 1 }]);
  socket.deliverFrame({ reply: { id: 1, result: null, ...createPosition(5) } });
  expect(socket.takeFrames("mutate")).toMatchObject([{ id: 1_024, previous: 1_023, lowest: 2 }]);
});

test("a full queue and an oversized request are refused locally", async () => {
  const { client } = new Harness({ maxPendingRequests: 1 });
  const oversizedCall = client.mutate("add", { text: "é".repeat(2_100_000) });
  await expect(oversizedCall).rejects.toMatchObject({ code: "request_too_large", outcome: "not_executed" });
  client.mutate("add");
  await expect(client.query("get")).rejects.toMatchObject({ code: "overloaded", outcome: "not_executed" });
});

test("close fails pending and later calls, and leaves no timer", async () => {
  const harness = new Harness({ token: () => "token" });
  const socket = await harness.acceptConnection({ tokenExpiresMs: CLUSTER_TIME_MS + 60_000 });
  const call = harness.client.mutate("add");
  harness.client.close();
  await expect(call).rejects.toMatchObject({ outcome: "unknown" });
  await expect(harness.client.mutate("add")).rejects.toMatchObject({ outcome: "not_executed" });
  expect(socket.isClosed).toBe(true);
  expect(vi.getTimerCount()).toBe(0);
});

test("another subject closes the client before anything is resent", async () => {
  const harness = new Harness({ token: "opaque" });
  await harness.acceptConnection({ subject: "ann" });
  const call = settleCall(harness.client.mutate("add"));
  const socket = await harness.acceptConnection({ subject: "bob" });
  expect(socket.takeFrames("mutate")).toEqual([]);
  expect(await call).toMatchObject({ outcome: "unknown" });
  expect(harness.client.state).toMatchObject({ status: "closed", error: { code: "invalid_token" } });
});

test("a reply costs the same however many calls are pending", async () => {
  const harness = new Harness();
  const socket = await harness.acceptConnection();
  const calls = Array.from({ length: 3_000 }, () => harness.client.mutate("add"));
  // Any scan of the pending calls goes through an iterator of their map.
  const iterator = Object.getPrototypeOf(new Map().values());
  const { next } = iterator;
  let stepCount = 0;
  iterator.next = function () {
    stepCount++;
    return next.call(this);
  };
  try {
    for (let id = 1; id <= calls.length; id++)
      socket.deliverFrame({ reply: { id, result: id, ...createPosition(id) } });
  } finally {
    iterator.next = next;
  }
  expect(stepCount).toBeLessThan(10 * calls.length);
  expect(socket.takeFrames("mutate").map(({ id, previous }) => id - previous)).toEqual(calls.map(() => 1));
});
