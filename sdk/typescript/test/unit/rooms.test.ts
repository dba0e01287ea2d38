// Subscriptions: sharing rooms, resuming, gaps and listeners.

import { expect, test, vi } from "vitest";
import { CLUSTER_TIME_MS, createErrorBody, createPosition, Harness, settleCall } from "./harness.ts";

/** Returns a client that has joined `rooms` at record 10, with request 1. */
async function createJoinedHarness(rooms: string[]) {
  const harness = new Harness();
  const socket = await harness.acceptConnection();
  const { log, subscription } = harness.joinRooms(rooms);
  socket.deliverFrame({ joined: { id: 1, ...createPosition(10) } });
  log.length = 0;
  return { harness, socket, log, subscription: await subscription };
}

test("subscriptions that share a room each start at their own joined", async () => {
  const { harness, socket, log, subscription } = await createJoinedHarness(["a"]);
  const second = harness.joinRooms(["a"], { query: { name: "list" } });
  socket.deliverEvent("a", 11);
  socket.deliverFrame({ joined: { id: 2, result: "rows", ...createPosition(11) } });
  socket.deliverEvent("a", 12);
  subscription.leave();
  socket.deliverEvent("a", 13);
  expect(log).toEqual(["a 11", "a 12"]);
  expect(second.log).toEqual(["joined 11 rows", "a 12", "a 13"]);
  expect(socket.takeFrames("leave")).toEqual([]);
  (await second.subscription).leave();
  expect(socket.takeFrames("leave")).toEqual([{ rooms: ["a"] }]);
});

test("a room is not left while a join of it is unanswered", async () => {
  const { harness, socket, subscription } = await createJoinedHarness(["a"]);
  const join = settleCall(harness.joinRooms(["a", "b"]).subscription);
  subscription.leave();
  expect(socket.takeFrames("leave")).toEqual([]);
  socket.refuseRequest(2, "access_denied");
  expect(await join).toMatchObject({ code: "access_denied" });
  expect(socket.takeFrames("leave")).toEqual([{ rooms: ["a"] }]);
});

test("a join that timed out is left when its joined arrives", async () => {
  const harness = new Harness({ timeoutMs: 100 });
  const socket = await harness.acceptConnection();
  const { log, subscription } = harness.joinRooms(["a"]);
  const join = settleCall(subscription);
  await vi.advanceTimersByTimeAsync(100);
  socket.deliverFrame({ joined: { id: 1, ...createPosition(10) } });
  expect(await join).toMatchObject({ code: "unavailable" });
  expect(socket.takeFrames("leave")).toEqual([{ rooms: ["a"] }]);
  expect(log).toEqual([]);
});

test("a resume lists only joined rooms at the stream's cursor, and other joins follow it", async () => {
  const { harness, socket } = await createJoinedHarness(["a"]);
  socket.deliverEvent("a", 11);
  socket.deliverFrame({ heartbeat: { timeMs: CLUSTER_TIME_MS, ...createPosition(12) } });
  harness.client.mutate("add");
  socket.deliverFrame({ reply: { id: 2, result: null, ...createPosition(50) } });
  harness.joinRooms(["b"]);

  const next = await harness.acceptConnection();
  expect(next.takeFrames("resume")).toEqual([{ id: 4, rooms: ["a"], cursor: "cursor-12" }]);
  expect(next.takeFrames("join")).toEqual([]);
  expect(harness.client.state.status).toBe("reconnecting");
  next.deliverFrame({ joined: { id: 4, ...createPosition(12) } });
  expect(next.takeFrames("join")).toMatchObject([{ id: 3, rooms: ["b"], after: "cursor-50" }]);
  expect(harness.client.state).toMatchObject({ status: "connected", node: "n1" });
});

test("an overloaded resume is retried on the same connection", async () => {
  const { harness } = await createJoinedHarness(["a"]);
  const socket = await harness.acceptConnection();
  socket.refuseRequest(2, "overloaded");
  await vi.advanceTimersByTimeAsync(50);
  expect(socket.takeFrames("resume")).toMatchObject([2, 3].map((id) => ({ id, cursor: "cursor-10" })));
});

test("gaps and removals reach the subscriptions of their rooms", async () => {
  const { harness, socket, log } = await createJoinedHarness(["a", "b"]);
  socket.deliverFrame({ gap: { rooms: ["b", "c"], reason: "history_expired", seq: 20 } });
  socket.deliverFrame({ left: { room: "a", error: createErrorBody("access_denied") } });
  expect(log).toEqual(["gap b history_expired", "removed a access_denied"]);
  const next = await harness.acceptConnection();
  expect(next.takeFrames("resume")).toMatchObject([{ rooms: ["b"], cursor: "cursor-10" }]);
});

test("a listener that throws or rejects does not break the stream", async () => {
  const errors: unknown[] = [];
  const harness = new Harness({ onListenerError: (error) => errors.push(error) });
  const socket = await harness.acceptConnection();
  harness.joinRooms(["a"], { onEvent: ({ seq }) => expect.unreachable(`thrown ${seq}`) });
  harness.joinRooms(["a"], { onEvent: () => Promise.reject(new Error("rejected")) });
  const { log } = harness.joinRooms(["a"]);
  for (const id of [1, 2, 3]) socket.deliverFrame({ joined: { id, ...createPosition(10) } });
  socket.deliverEvent("a", 11);
  socket.deliverEvent("a", 12);
  await vi.advanceTimersByTimeAsync(0);
  expect(log).toEqual(["joined 10 undefined", "a 11", "a 12"]);
  expect(errors).toHaveLength(4);
});

test("a subscription that a listener leaves gets no later call, even for the same event", async () => {
  const harness = new Harness();
  const socket = await harness.acceptConnection();
  harness.joinRooms(["a"], { onEvent: () => subscription.leave() });
  const second = harness.joinRooms(["a"]);
  for (const id of [1, 2]) socket.deliverFrame({ joined: { id, ...createPosition(10) } });
  const subscription = await second.subscription;
  socket.deliverEvent("a", 11);
  expect(second.log).toEqual(["joined 10 undefined"]);
});

test("each item of an events frame is delivered, and the last one is the cursor of a resume", async () => {
  const { harness, socket, log } = await createJoinedHarness(["a"]);
  const items = [11, 12].map((seq): [number, number, string, null] => [seq, 3, "changed", null]);
  socket.deliverFrame({ events: { room: "a", items } });
  expect(log).toEqual(["a 11", "a 12"]);
  const next = await harness.acceptConnection();
  expect(next.takeFrames("resume")).toMatchObject([{ cursor: "e1-12-3" }]);
});

test("a resume names the branch that the connection last named before its event", async () => {
  const harness = new Harness();
  const first = await harness.acceptConnection({ branch: 0 });
  harness.joinRooms(["a"]);
  first.deliverFrame({ joined: { id: 1, ...createPosition(10) } });
  first.deliverEvent("a", 11);
  const second = await harness.acceptConnection({ branch: 0 });
  expect(second.takeFrames("resume")).toEqual([{ id: 2, rooms: ["a"], cursor: "e1-11-0-0" }]);
  second.deliverFrame({ heartbeat: { timeMs: CLUSTER_TIME_MS, branch: 3_000_000_000 } });
  second.deliverFrame({ joined: { id: 2, ...createPosition(11) } });
  second.deliverEvent("a", 12);
  const third = await harness.acceptConnection();
  expect(third.takeFrames("resume")).toMatchObject([{ cursor: "e1-12-0-3000000000" }]);
});
