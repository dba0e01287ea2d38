// What a client saves when it is closed in a listener or beside a due handler, and when its key is removed.

import { expect, test, vi } from "vitest";
import { ClientStore } from "../../src/index.ts";
import { createPosition, settleCall } from "./harness.ts";
import { commitNames, connectAnn, readAppState, startAnn, startClient, TestStorage } from "./saved-state.ts";

test.for([
  ["apply close", ["changed"], 0],
  ["apply close clear", ["changed"], 1],
  ["close apply", [], 1],
] as const)(
  "a listener with the steps '%s' saves %j, and %i gap notices",
  async ([steps, expectedState, gapCount]) => {
    const storage = new TestStorage();
    const names: string[] = [];
    const onEvent = ({ name }: { name: string }) => {
      settleCall(harness.client.mutate("acknowledge"));
      for (const step of steps.split(" ")) {
        if (step === "apply") names.push(name);
        else if (step === "close") harness.client.close();
        else names.length = 0;
      }
    };
    const harness = await startAnn(storage, {
      captureState: () => names,
      subscriptions: [{ rooms: "feed", onEvent }],
    });
    const socket = await connectAnn(harness);
    socket.deliverFrame({ joined: { id: 1, ...createPosition(1) } });
    socket.deliverEvent("feed", 2);
    await vi.advanceTimersByTimeAsync(100);
    expect(await readAppState(storage)).toEqual(expectedState);

    const onGap = vi.fn();
    for (const expectedNames of [["acknowledge"], []]) {
      const next = await startAnn(storage, { subscriptions: [{ rooms: "feed", onGap }] });
      const nextSocket = await connectAnn(next);
      const [resume] = nextSocket.takeFrames("resume");
      expect(resume?.cursor).toBe("e1-2-0");
      nextSocket.deliverFrame({ joined: { id: resume?.id ?? 0, ...createPosition(2) } });
      expect(await commitNames(next)).toEqual(expectedNames);
      next.client.close();
      await vi.advanceTimersByTimeAsync(100);
    }
    const gap = { rooms: ["feed"], reason: "state_changed_after_close", seq: 2 };
    expect(onGap.mock.calls.flat()).toEqual(Array(gapCount).fill(gap));
  },
);

test.for([0, 1, 2])(
  "each outcome is saved once if handler %i of one task closes and clears",
  async (closingIndex) => {
    const storage = new TestStorage();
    const names = ["first", "second", "third"];
    const log: string[] = [];
    const harness = await startAnn(storage, { captureState: () => log });
    const socket = await connectAnn(harness);
    const outcomes = names.map(async (name, index) => {
      await harness.client.mutate(name).then(String);
      log.push(name);
      if (index !== closingIndex) return;
      harness.client.close();
      log.length = 0;
    });
    await vi.advanceTimersByTimeAsync(10);
    for (const id of [1, 2, 3]) socket.deliverFrame({ reply: { id, ...createPosition(id) } });
    await vi.advanceTimersByTimeAsync(100);
    await Promise.all(outcomes);
    expect(await readAppState(storage)).toEqual(names.slice(0, closingIndex + 1));
    expect(await commitNames(await startAnn(storage))).toEqual(names.slice(closingIndex + 1));
  },
);

test("a mutation whose handler is due at close stays saved", async () => {
  const storage = new TestStorage();
  const log = ["pending"];
  const harness = await startAnn(storage, { captureState: () => log });
  const socket = await connectAnn(harness);
  harness.client.mutate("answered").then(() => log.push("answered"));
  await vi.advanceTimersByTimeAsync(10);
  socket.deliverFrame({ reply: { id: 1, ...createPosition(1) } });
  harness.client.close();
  log.length = 0;
  await vi.advanceTimersByTimeAsync(100);
  expect(await readAppState(storage)).toEqual(["pending"]);
  expect(await commitNames(await startAnn(storage))).toEqual(["answered"]);
});

test("remove closes a running client, which saves nothing afterwards", async () => {
  const storage = new TestStorage();
  const { client } = await startAnn(storage, { captureState: () => "secret" });
  const outcome = settleCall(client.mutate("secret"));
  await vi.advanceTimersByTimeAsync(10);
  await ClientStore.remove(storage, "key");
  await vi.advanceTimersByTimeAsync(1_100);
  expect(client.state).toMatchObject({
    status: "closed",
    error: { message: expect.stringContaining("ClientStore.remove") },
  });
  expect(await outcome).toMatchObject({ outcome: "unknown" });
  expect(storage.text).not.toContain("secret");
});

test("a closed client's mutations go first although the next one's subject was unknown", async () => {
  const storage = new TestStorage();
  const earlier = await startAnn(storage);
  const next = await startClient(storage, {}, "opaque");
  settleCall(next.client.mutate("own"));
  settleCall(earlier.client.mutate("saved"));
  earlier.client.close();
  await vi.advanceTimersByTimeAsync(100);
  expect(await commitNames(next)).toEqual(["saved", "own"]);
});
