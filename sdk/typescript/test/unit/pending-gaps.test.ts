// A gap notice stays in the saved state until the reload that it starts has succeeded.

import { expect, test, vi } from "vitest";
import type { Gap } from "../../src/index.ts";
import { createPosition } from "./harness.ts";
import { connectAnn, startAnn, TestStorage } from "./saved-state.ts";

/** Runs a client on a copy of `storage` until it has resumed, and returns that copy. */
async function resumeCopy(storage: TestStorage, onGap: (gap: Gap) => unknown): Promise<TestStorage> {
  const copy = new TestStorage(storage.text);
  const socket = await connectAnn(await startAnn(copy, { subscriptions: [{ rooms: "feed", onGap }] }));
  for (const { id } of socket.takeFrames("resume"))
    socket.deliverFrame({ joined: { id, ...createPosition(7) } });
  socket.deliverEvent("feed", 8);
  await vi.advanceTimersByTimeAsync(100);
  return copy;
}

const throwError = () => {
  throw new Error("the reload failed");
};

test.for([
  ["is running", () => new Promise(() => {}), 1],
  ["has rejected", async () => throwError(), 1],
  ["has thrown", throwError, 1],
  ["has resolved", () => new Promise((resolve) => setTimeout(resolve, 50)), 0],
  ["was synchronous", () => {}, 0],
] as const)("a restart after a reload that %s", async ([, reloadState, expectedCount]) => {
  const storage = new TestStorage();
  const socket = await connectAnn(
    await startAnn(storage, { subscriptions: [{ rooms: "feed", onGap: reloadState }] }),
  );
  socket.deliverFrame({ joined: { id: 1, ...createPosition(1) } });
  socket.deliverFrame({ gap: { rooms: ["feed"], reason: "history_expired", seq: 5 } });
  socket.deliverEvent("feed", 6);
  await vi.advanceTimersByTimeAsync(100);

  // The second client's reload ends as the first one's did, and the third one's succeeds.
  const onGap = vi.fn();
  await resumeCopy(await resumeCopy(await resumeCopy(storage, reloadState), onGap), onGap);
  const gap = { rooms: ["feed"], reason: "history_expired", seq: 7 };
  expect(onGap.mock.calls.flat()).toEqual(Array(expectedCount).fill(gap));
});

test("a gap notice stays saved while each client's synchronous listener closes it", async () => {
  const storage = new TestStorage();
  for (const isFirstRun of [true, false]) {
    const closeClient = vi.fn((): void => harness.client.close());
    const harness = await startAnn(storage, { subscriptions: [{ rooms: "feed", onGap: closeClient }] });
    const socket = await connectAnn(harness);
    for (const { id } of socket.takeFrames(isFirstRun ? "join" : "resume"))
      socket.deliverFrame({ joined: { id, ...createPosition(1) } });
    if (isFirstRun) socket.deliverFrame({ gap: { rooms: ["feed"], reason: "history_expired", seq: 5 } });
    await vi.advanceTimersByTimeAsync(100);
    expect(closeClient).toHaveBeenCalledOnce();
  }
  const onGap = vi.fn();
  await resumeCopy(storage, onGap);
  expect(onGap.mock.calls).toMatchObject([[{ reason: "history_expired" }]]);
});

test.for([
  ["the same branch", 0, [21]],
  ["another branch, as after a rollback", 3_000_000_000, [13, 21]],
] as const)("a handled gap notice and a restart in %s", async ([, branch, expectedSeqs]) => {
  const storage = new TestStorage();
  const subscriptions = [{ rooms: "other" }, { rooms: "feed" }, { rooms: "feed" }];
  const first = await startAnn(storage, { subscriptions });
  const oldSocket = await first.acceptConnection({ subject: "ann", branch: 0 });
  oldSocket.deliverFrame({ joined: { id: 1, ...createPosition(1) } });
  oldSocket.deliverFrame({ joined: { id: 2, ...createPosition(1) } });
  oldSocket.deliverFrame({ gap: { rooms: ["feed"], reason: "history_expired", seq: 20 } });
  oldSocket.deliverFrame({ joined: { id: 3, ...createPosition(2) } });
  oldSocket.deliverEvent("other", 12);
  await vi.advanceTimersByTimeAsync(100);

  const seqs: number[][] = [[], [], []];
  const next = await startAnn(new TestStorage(storage.text), {
    subscriptions: subscriptions.map(({ rooms }, index) => ({
      rooms,
      onEvent: ({ seq }) => seqs[index]?.push(seq),
    })),
  });
  const socket = await next.acceptConnection({ subject: "ann", branch });
  for (const { id } of socket.takeFrames("resume"))
    socket.deliverFrame({ joined: { id, ...createPosition(12) } });
  for (const seq of [12, 13, 21]) socket.deliverEvent("feed", seq);
  socket.deliverEvent("other", 22);
  expect(seqs).toEqual([[22], expectedSeqs, [12, 13, 21]]);
});

test("after a repeated gap notice, a subscription gets every event past that notice's seq", async () => {
  const storage = new TestStorage();
  const rooms = ["feed", "other"];
  const first = await startAnn(storage, { subscriptions: [{ rooms, onGap: () => new Promise(() => {}) }] });
  const oldSocket = await first.acceptConnection({ subject: "ann", branch: 0 });
  oldSocket.deliverFrame({ joined: { id: 1, ...createPosition(1) } });
  oldSocket.deliverFrame({ gap: { rooms: ["feed"], reason: "history_expired", seq: 20 } });
  oldSocket.deliverEvent("other", 12);
  await vi.advanceTimersByTimeAsync(100);

  const items: string[] = [];
  const next = await startAnn(new TestStorage(storage.text), {
    subscriptions: [
      {
        rooms,
        onEvent: ({ seq }) => items.push(`event ${seq}`),
        onGap: ({ seq }) => items.push(`gap ${seq}`),
      },
    ],
  });
  const socket = await next.acceptConnection({ subject: "ann", branch: 0 });
  for (const { id } of socket.takeFrames("resume"))
    socket.deliverFrame({ joined: { id, ...createPosition(12) } });
  for (const seq of [12, 13, 21]) socket.deliverEvent("feed", seq);
  expect(items).toEqual(["gap 12", "event 13", "event 21"]);
});
