// What a live query shows when it is subscribed again, and what its listener may send during a `welcome`.

import { expect, test, vi } from "vitest";
import { LiveList, type OptimisticStore, type QueryCall } from "../../src/index.ts";
import { createErrorBody, createPosition, settleCall } from "./harness.ts";
import { LiveHarness } from "./live-harness.ts";

type Row = { id: number | string };

const ROWS: QueryCall<Row[]> = { name: "rows" };

function appendZero(store: OptimisticStore): void {
  store.update<number[]>({ name: "list", args: {} }, (values) => [...values, 0]);
}

async function startIdleQuery() {
  const harness = await LiveHarness.connect();
  const { query, unsubscribe } = harness.watchQuery<number[]>("list");
  harness.deliverResults(5, { list: [7] });
  unsubscribe();
  await vi.advanceTimersByTimeAsync(0);
  return { harness, query };
}

test.for(["throws", "overloaded", "access_denied"])(
  "the last result stays if the new watch's first answer is: %s",
  async (answer) => {
    const { harness, query } = await startIdleQuery();
    query.subscribe(() => {});
    if (answer === "throws")
      harness.deliverUpdates(6, { list: { error: createErrorBody("failed", "rejected") } });
    else harness.refuseWatch("list", answer);
    expect(query.getSnapshot()).toMatchObject({
      status: "failed",
      result: [7],
      committedResult: [7],
      seq: 5,
    });
  },
);

test("the last result gets optimistic updates before the new watch has loaded", async () => {
  const { harness, query } = await startIdleQuery();
  query.subscribe(() => {});
  settleCall(harness.client.mutate("append", {}, { optimistic: appendZero }));
  expect(query.getSnapshot()).toMatchObject({ status: "reloading", result: [7, 0], committedResult: [7] });
});

test.for(["commits", "fails"])(
  "the last result keeps an update only if its mutation %s unwatched",
  async (end) => {
    const harness = await LiveHarness.connect();
    const { query, unsubscribe } = harness.watchQuery<number[]>("list");
    harness.deliverResults(5, { list: [7] });
    settleCall(harness.client.mutate("append", {}, { optimistic: appendZero }));
    unsubscribe();
    await vi.advanceTimersByTimeAsync(0);
    const id = harness.takeMutationId();
    const error = end === "fails" ? createErrorBody("failed", "rejected") : undefined;
    harness.socket.deliverFrame({ reply: { id, ...(error && { error }), ...createPosition(6) } });
    query.subscribe(() => {});
    const result = end === "commits" ? [7, 0] : [7];
    expect(query.getSnapshot()).toMatchObject({ status: "reloading", result, committedResult: [7] });
    harness.deliverResults(6, { list: result });
    expect(query.getSnapshot()).toMatchObject({ result, isOptimistic: false });
  },
);

test("a join in a listener that a new epoch calls follows the resume", async () => {
  const harness = await LiveHarness.connect();
  harness.joinRooms(["feed"]);
  for (const { id } of harness.socket.takeFrames("join"))
    harness.socket.deliverFrame({ joined: { id, ...createPosition(1) } });
  const { query } = harness.watchQuery<number[]>("list");
  harness.deliverResults(5, { list: [7] });
  settleCall(harness.client.mutate("append", {}, { optimistic: appendZero }));
  query.subscribe(
    () => query.getSnapshot().isOptimistic || settleCall(harness.joinRooms(["row"]).subscription),
  );
  const socket = await harness.acceptConnection({ epoch: "e2" });
  const [resume] = socket.takeFrames("resume");
  expect(socket.takeFrames("join")).toEqual([]);
  socket.deliverFrame({ joined: { id: resume?.id ?? 0, ...createPosition(1) } });
  expect(socket.takeFrames("join")).toMatchObject([{ rooms: ["row"] }]);
});

test("an unsubscribed list sorts bigints as numbers", async () => {
  const harness = await LiveHarness.connect();
  const list = new LiveList(harness.client, { query: ROWS, orderBy: ["id"] });
  const unsubscribe = list.subscribe(() => {});
  harness.deliverUpdates(1, {
    rows: { result: [{ id: "10" }, { id: "7" }], fieldTypes: { id: "bigint" } },
  });
  unsubscribe();
  await harness.advanceTime(0);
  const ids = list.getSnapshot().rows.map(({ id }) => id);
  expect(ids).toHaveLength(2);
  expect(ids).toEqual(["7", "10"]);
});

test("a resubscribed query shows optimistic updates before its new result", async () => {
  const harness = await LiveHarness.connect();
  const { query, unsubscribe } = harness.watchQuery<Row[]>("rows");
  harness.deliverResults(1, { rows: [{ id: 1 }] });
  unsubscribe();
  await harness.advanceTime(0);
  query.subscribe(() => {});
  settleCall(harness.client.mutate("clear", {}, { optimistic: (store) => store.update(ROWS, () => []) }));
  const { committedResult, result } = query.getSnapshot();
  expect(committedResult).toEqual([{ id: 1 }]);
  expect(result).toEqual([]);
});
