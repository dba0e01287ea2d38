// What a live list does with gaps, failures and its last listener.

import { expect, onTestFinished, test, vi } from "vitest";
import { LiveList, type LiveListOptions } from "../../src/index.ts";
import type { ServerFrame } from "../../src/protocol.ts";
import { CLUSTER_TIME_MS, createPosition, Harness } from "./harness.ts";

interface Row {
  id: number;
  isOpen?: boolean;
}

async function openList(options: Partial<LiveListOptions<Row>> = {}) {
  const harness = new Harness();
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
    socket.deliverFrame({ events: { room: "a", items: [[seq, 0, "$change", { table, key: row.id, row }]] } });
  return { harness, socket, list, listener, unsubscribe, answerJoin, deliverChange };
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
