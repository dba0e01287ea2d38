// What a live list does with gaps, failures and its last listener.

import { expect, test, vi } from "vitest";
import { LiveList, type LiveListOptions } from "../../src/index.ts";
import { createPosition, Harness } from "./harness.ts";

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
  return { socket, list, listener, unsubscribe, answerJoin, deliverChange };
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
  expect(socket.takeFrames("leave")).toEqual([{ rooms: ["a"] }]);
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
