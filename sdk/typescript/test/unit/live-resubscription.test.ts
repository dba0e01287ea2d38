// What a live query shows when it is subscribed again, and what its listener may send during a `welcome`.

import { expect, test, vi } from "vitest";
import type { OptimisticStore } from "../../src/index.ts";
import { createErrorBody, createPosition, settleCall } from "./harness.ts";
import { LiveHarness } from "./live-harness.ts";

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
