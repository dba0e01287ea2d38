// What a live list does with gaps, failures and its last listener.

import { expect, onTestFinished, test, vi } from "vitest";
import { LiveList, type LiveListOptions } from "../../src/index.ts";
import type { ServerFrame } from "../../src/protocol.ts";
import { CLUSTER_TIME_MS, createPosition, type FakeSocket, Harness } from "./harness.ts";

interface Row {
  id: number;
  isOpen?: boolean;
}

function deliverKeyedChange(
  socket: FakeSocket,
  seq: number,
  key: unknown,
  row: Row | null,
  table = "jobs",
): void {
  socket.deliverFrame({ events: { room: "a", items: [[seq, 0, "$change", { table, key, row }]] } });
}

async function openList(options: Partial<LiveListOptions<Row>> = {}) {
  const onListenerError = vi.fn();
  const harness = new Harness({ onListenerError });
  const socket = await harness.acceptConnection();
  const list = new LiveList<Row>(harness.client, {
    rooms: "a",
    query: { name: "list" },
    table: "jobs",
    ...options,
  });
  const listener = vi.fn();
  const unsubscribe = list.subscribe(listener);
  const answerJoin = async (seq: number, result: unknown) => {
    const [join, ...others] = socket.takeFrames("join");
    expect(others).toEqual([]);
    socket.deliverFrame({ joined: { id: join?.id ?? 0, result, ...createPosition(seq) } });
    await vi.advanceTimersByTimeAsync(0);
  };
  const deliverChange = (seq: number, row: Row, table = "jobs") =>
    deliverKeyedChange(socket, seq, row.id, row, table);
  return { harness, socket, list, listener, onListenerError, unsubscribe, answerJoin, deliverChange };
}

test("gaps cause one reload, after which each change applies once", async () => {
  const onChange = vi.fn();
  const { socket, list, unsubscribe, answerJoin, deliverChange } = await openList({ onChange });
  await answerJoin(1, [{ id: 1 }]);
  for (const seq of [5, 6]) socket.deliverFrame({ gap: { rooms: ["a"], reason: "history_expired", seq } });
  expect(list.getSnapshot()).toMatchObject({ status: "reloading", rows: [{ id: 1 }] });
  await answerJoin(7, [{ id: 3 }]);
  deliverChange(8, { id: 2 });
  expect(list.getSnapshot()).toEqual({ status: "live", seq: 8, rows: [{ id: 2 }, { id: 3 }] });
  expect(onChange).toHaveBeenCalledOnce();
  expect(socket.takeFrames("leave")).toEqual([]);
  unsubscribe();
  await vi.advanceTimersByTimeAsync(0);
  expect(socket.takeFrames("leave")).toEqual([{ rooms: ["a", "$deploys:jobs"] }]);
});

test("filter removes rows, other tables are ignored, and changes share a notification", async () => {
  const { list, listener, answerJoin, deliverChange } = await openList({
    filter: (row) => row.isOpen === true,
  });
  await answerJoin(1, [{ id: 1, isOpen: true }]);
  const before = list.getSnapshot();
  listener.mockClear();
  deliverChange(2, { id: 5, isOpen: true }, "drivers");
  expect(list.getSnapshot()).toBe(before);
  deliverChange(3, { id: 1, isOpen: false });
  deliverChange(4, { id: 2, isOpen: true });
  await vi.advanceTimersByTimeAsync(0);
  expect(list.getSnapshot().rows).toEqual([{ id: 2, isOpen: true }]);
  expect(before.rows).toEqual([{ id: 1, isOpen: true }]);
  expect(listener).toHaveBeenCalledOnce();
});

test("a refused join or a row without its key fails the list, and reload retries", async () => {
  const { socket, list, answerJoin } = await openList();
  socket.refuseRequest(socket.takeFrames("join")[0]?.id ?? 0, "access_denied");
  await vi.advanceTimersByTimeAsync(0);
  expect(list.getSnapshot()).toMatchObject({ status: "failed", error: { code: "access_denied" } });
  list.reload();
  await answerJoin(1, [{ name: "x" }]);
  expect(String(list.getSnapshot().error)).toContain("no field id");
  list.reload();
  await answerJoin(2, []);
  expect(list.getSnapshot()).toEqual({ status: "live", seq: 2, rows: [] });
});

test("a record that spans frames and a reconnect is applied whole", async () => {
  const snapshots: unknown[] = [];
  const { harness, socket, list, answerJoin } = await openList({
    onChange: () => snapshots.push(list.getSnapshot().rows),
  });
  await answerJoin(1, [{ id: 1 }]);
  const createFrame = (index: number, key: number, row: Row | null): ServerFrame => ({
    events: { room: "a", items: [[2, index, "$change", { table: "jobs", key, row }]], partial: true },
  });
  socket.deliverFrame(createFrame(0, 1, null));
  socket.deliverFrame({ heartbeat: { timeMs: CLUSTER_TIME_MS } });
  const nextSocket = await harness.acceptConnection();
  const [resume] = nextSocket.takeFrames("resume");
  expect(resume?.cursor).toBe("cursor-1");
  nextSocket.deliverFrame({ joined: { id: resume?.id ?? 0, ...createPosition(1) } });
  nextSocket.deliverFrame(createFrame(0, 1, null));
  nextSocket.deliverFrame(createFrame(1, 2, { id: 2 }));
  expect(list.getSnapshot()).toEqual({ status: "live", seq: 1, rows: [{ id: 1 }] });
  nextSocket.deliverFrame({ heartbeat: { timeMs: CLUSTER_TIME_MS, ...createPosition(2) } });
  expect(list.getSnapshot()).toEqual({ status: "live", seq: 2, rows: [{ id: 2 }] });
  expect(snapshots).toEqual([[{ id: 2 }], [{ id: 2 }]]);
});

test("rows do not change between a gap and the reload", async () => {
  const { socket, list, answerJoin, deliverChange } = await openList();
  await answerJoin(1, [{ id: 1 }]);
  socket.deliverFrame({ gap: { rooms: ["a"], reason: "history_expired", seq: 5 } });
  deliverChange(6, { id: 2 });
  expect(list.getSnapshot()).toEqual({ status: "reloading", seq: 1, rows: [{ id: 1 }] });
});

test.each([
  [1, 252],
  [100, 500],
  [5_000, 2_500],
])("after two deploys, a list of %i rows reloads once, on average %i ms later", async (rowCount, delayMs) => {
  const random = vi.spyOn(Math, "random").mockReturnValue(0.5);
  onTestFinished(() => random.mockRestore());
  const { socket, list, answerJoin } = await openList();
  await answerJoin(
    1,
    Array.from({ length: rowCount }, (_, id) => ({ id })),
  );
  for (const seq of [2, 3])
    socket.deliverFrame({ events: { room: "$deploys:jobs", items: [[seq, 1, "$deploy", null]] } });
  await vi.advanceTimersByTimeAsync(delayMs - 1);
  expect([list.getSnapshot().status, socket.takeFrames("join")]).toEqual(["reloading", []]);
  await vi.advanceTimersByTimeAsync(2);
  await answerJoin(3, []);
  expect(list.getSnapshot()).toEqual({ status: "live", seq: 3, rows: [] });
});

test("a table that was never published loads, reloads upon other changes, and is required once it is", async () => {
  const { socket, list, answerJoin, deliverChange } = await openList();
  const random = vi.spyOn(Math, "random").mockReturnValue(0);
  onTestFinished(() => random.mockRestore());
  const refuseJoin = async () => {
    const [join] = socket.takeFrames("join");
    expect(join?.rooms).toEqual(["a", "$deploys:jobs"]);
    socket.refuseRequest(join?.id ?? 0, "unknown_room");
    await vi.advanceTimersByTimeAsync(0);
  };
  const deliverDeploy = async (room: string, seq: number) => {
    socket.deliverFrame({ events: { room, items: [[seq, 0, "$deploy", null]] } });
    await vi.advanceTimersByTimeAsync(1);
  };
  await refuseJoin();
  await answerJoin(1, [{ id: 1 }]);
  expect(list.getSnapshot()).toMatchObject({ status: "live", rows: [{ id: 1 }] });

  deliverChange(2, { id: 2 }, "renamedJobs");
  await vi.advanceTimersByTimeAsync(1);
  await refuseJoin();
  await answerJoin(2, [{ id: 1 }, { id: 2 }]);
  expect(list.getSnapshot()).toMatchObject({ status: "live", rows: [{ id: 1 }, { id: 2 }] });

  await deliverDeploy("$deploys", 3);
  await answerJoin(3, []);
  await deliverDeploy("$deploys:jobs", 4);
  await refuseJoin();
  expect(list.getSnapshot()).toMatchObject({ status: "failed", error: { code: "unknown_room" } });
});

test("a full list that waits for the query after a removal does not stay live", async () => {
  const { socket, list, answerJoin } = await openList({ limit: 2 });
  await answerJoin(1, [{ id: 1 }, { id: 2 }]);
  deliverKeyedChange(socket, 2, 1, null);
  await vi.advanceTimersByTimeAsync(250);
  expect(list.getSnapshot()).toEqual({ status: "reloading", seq: 1, rows: [{ id: 1 }, { id: 2 }] });
  await answerJoin(2, [{ id: 2 }, { id: 3 }]);
  deliverKeyedChange(socket, 3, 2, null);
  await answerJoin(3, [{ id: 3 }]);
  await vi.advanceTimersByTimeAsync(250);
  expect(list.getSnapshot()).toEqual({ status: "live", seq: 3, rows: [{ id: 3 }] });
});

test("a list without a listener is not live", async () => {
  const { list, unsubscribe, answerJoin } = await openList();
  await answerJoin(1, [{ id: 1 }]);
  unsubscribe();
  expect(list.getSnapshot().status).toBe("reloading");
});

test.each([
  ["a removal with a tuple key", ["north", 1], null, "does not match primaryKey"],
  ["a row with another key", "code-2", { id: 2 }, "does not match primaryKey"],
  ["a removal of a row that the query omitted", 5, null, "removes a row that list did not return"],
])("after %s, the list reports it once and takes its rows from the query", async (_, key, row, cause) => {
  const { socket, list, onListenerError, answerJoin, deliverChange } = await openList();
  await answerJoin(1, [{ id: 1 }]);
  for (const [seq, deliver] of [
    [2, () => deliverKeyedChange(socket, 2, key, row)],
    [3, () => deliverChange(3, { id: 9 })],
  ] as const) {
    deliver();
    expect(list.getSnapshot().status).toBe("reloading");
    await vi.advanceTimersByTimeAsync(505);
    await answerJoin(seq, [{ id: seq }]);
    expect(list.getSnapshot()).toEqual({ status: "live", seq, rows: [{ id: seq }] });
  }
  expect(onListenerError.mock.calls).toEqual([
    [expect.objectContaining({ message: expect.stringContaining(cause) })],
  ]);
});

test.each([{ filter: () => true }, { limit: 1 }])(
  "a list with %o ignores a removal of another row",
  async (options) => {
    const { socket, list, onListenerError, answerJoin } = await openList(options);
    await answerJoin(1, [{ id: 1 }]);
    deliverKeyedChange(socket, 2, 5, null);
    await vi.advanceTimersByTimeAsync(0);
    expect(list.getSnapshot()).toEqual({ status: "live", seq: 2, rows: [{ id: 1 }] });
    expect(onListenerError).not.toHaveBeenCalled();
  },
);

test("a query that returns two rows with one key fails the list", async () => {
  const { list, answerJoin } = await openList();
  await answerJoin(1, [
    { id: 1, isOpen: true },
    { id: 1, isOpen: false },
  ]);
  expect(String(list.getSnapshot().error)).toContain("several rows with the same primaryKey");
});

test("a row that several rooms share counts toward the query's limit for each", async () => {
  const { list, answerJoin, deliverChange } = await openList({ rooms: ["a", "b"], limit: 3 });
  await answerJoin(1, [{ id: 1 }, { id: 1 }, { id: 2 }]);
  deliverChange(2, { id: 9 });
  expect(list.getSnapshot().rows).toEqual([{ id: 1 }, { id: 2 }]);
});
