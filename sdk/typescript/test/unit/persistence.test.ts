// The order between writes to the storage, sends and reported outcomes.

import { expect, test, vi } from "vitest";
import { ClientStore } from "../../src/index.ts";
import { createPosition, Harness, settleCall } from "./harness.ts";
import { commitNames, createToken, startAnn, startClient, TestStorage } from "./saved-state.ts";

test("a mutation is sent only after it is saved, and a restart resends it before new ones", async () => {
  const storage = new TestStorage();
  const first = await startClient(storage);
  const socket = await first.acceptConnection();
  storage.isFailing = true;
  const args = { big: 2n ** 60n, bytes: Uint8Array.of(0, 7), empty: new Uint8Array(), text: "n1" };
  settleCall(first.client.mutate("save", args));
  await vi.advanceTimersByTimeAsync(100);
  expect(socket.takeFrames("mutate")).toEqual([]);
  storage.isFailing = false;
  await vi.advanceTimersByTimeAsync(2_000);
  const [frame] = socket.takeFrames("mutate");

  const onRestoredMutation = vi.fn();
  const second = await startClient(new TestStorage(storage.text), { onRestoredMutation });
  settleCall(second.client.mutate("later"));
  const secondSocket = await second.acceptConnection({ timeMs: 5 });
  await vi.advanceTimersByTimeAsync(10);
  expect(secondSocket.takeFrames("mutate")).toEqual([frame]);
  secondSocket.deliverFrame({ reply: { id: 1, result: "done", ...createPosition(1) } });
  await vi.advanceTimersByTimeAsync(10);
  expect(onRestoredMutation.mock.calls).toEqual([[{ name: "save", args, result: "done" }]]);
  const [later] = secondSocket.takeFrames("mutate");
  expect(later).toMatchObject({ name: "later", previous: 0 });
  expect(later?.session).not.toBe(frame?.session);
});

test("a mutation that stays in the storage is never reported as not_executed", async () => {
  const storage = new TestStorage();
  const { client } = await startClient(storage);
  const removed = settleCall(client.mutate("removed", {}, { timeoutMs: 10 }));
  const unremoved = settleCall(client.mutate("unremoved", {}, { timeoutMs: 50 }));
  const closed = settleCall(client.mutate("closed"));
  await vi.advanceTimersByTimeAsync(20);
  expect(await removed).toMatchObject({ outcome: "not_executed" });
  expect(storage.text).not.toContain('"sremoved"');
  storage.isFailing = true;
  await vi.advanceTimersByTimeAsync(40);
  expect(await unremoved).toMatchObject({ outcome: "unknown" });
  storage.isFailing = false;
  client.close();
  await vi.advanceTimersByTimeAsync(5_000);
  expect(await closed).toMatchObject({ outcome: "unknown" });
  expect(storage.text).toContain("closed");
});

test("saved mutations are not sent for another subject or in another epoch", async () => {
  const storage = new TestStorage();
  const first = await startClient(storage);
  await first.acceptConnection({ subject: "ann" });
  settleCall(first.client.mutate("save"));
  await vi.advanceTimersByTimeAsync(10);
  const onRestoredMutation = vi.fn();
  for (const welcome of [{ subject: "bob" }, { subject: "ann", epoch: "e2" }]) {
    const harness = await startClient(new TestStorage(storage.text), { onRestoredMutation });
    const socket = await harness.acceptConnection(welcome);
    await vi.advanceTimersByTimeAsync(10);
    expect(socket.takeFrames("mutate")).toEqual([]);
    expect(harness.client.state.status).toBe(welcome.epoch ? "connected" : "closed");
  }
  expect(onRestoredMutation.mock.calls).toMatchObject([[{ error: { outcome: "unknown" } }]]);
});

test.for(["fixed", "provider"])(
  "mutations that were saved before any connection keep their subject (%s token)",
  async (kind) => {
    const storage = new TestStorage();
    const startUser = (subject: string) =>
      startClient(storage, {}, kind === "fixed" ? createToken(subject) : () => createToken(subject));
    const ann = await startUser("ann");
    settleCall(ann.client.mutate("callOfAnn"));
    ann.client.close();
    await vi.advanceTimersByTimeAsync(100);

    const store = await ClientStore.open(storage, "key");
    const token = kind === "fixed" ? createToken("bob") : () => createToken("bob");
    const bob = new Harness({ token, persistence: { store } });
    const outcome = settleCall(bob.client.mutate("callOfBob"));
    await vi.advanceTimersByTimeAsync(100);
    expect(await outcome).toMatchObject({ code: "invalid_token", outcome: "not_executed" });
    expect(bob.sockets).toEqual([]);
    expect(storage.text).not.toContain("callOfBob");

    const socket = await (await startUser("ann")).acceptConnection({ subject: "ann" });
    await vi.advanceTimersByTimeAsync(100);
    expect(socket.takeFrames("mutate")).toMatchObject([{ name: "callOfAnn" }]);
  },
);

test("a value of another format is refused", async () => {
  await expect(ClientStore.open(new TestStorage('{"version":4}'), "key")).rejects.toThrow("version 4");
});

test("a mutation with retry: false is not saved, but follows an earlier one that is being saved", async () => {
  const storage = new TestStorage();
  const harness = await startClient(storage);
  const socket = await harness.acceptConnection();
  storage.isFailing = true;
  settleCall(harness.client.mutate("moveFirst", {}, { retry: false }));
  settleCall(harness.client.mutate("accept"));
  settleCall(harness.client.mutate("moveLast", {}, { retry: false }));
  expect(socket.takeFrames("mutate")).toMatchObject([{ name: "moveFirst" }]);
  storage.isFailing = false;
  await vi.advanceTimersByTimeAsync(10);
  expect(socket.takeFrames("mutate")).toMatchObject([{ previous: 0 }, { name: "moveLast", previous: 2 }]);
  expect(storage.text).toContain("accept");
  expect(storage.text).not.toContain("move");
});

test("a mutation with retry: false does not run after a later one that another client adopted", async () => {
  const storage = new TestStorage();
  // Another storage object on the same value is another process, which cannot see the owner's lock.
  const owner = await startAnn(
    Object.assign(new TestStorage(), {
      getItem: () => storage.getItem(),
      setItem: storage.setItem.bind(storage),
    }),
  );
  const outcome = settleCall(owner.client.mutate("earlier", {}, { retry: false, timeoutMs: Infinity }));
  settleCall(owner.client.mutate("later", {}, { timeoutMs: Infinity }));
  settleCall(owner.client.mutate("last", {}, { retry: false, timeoutMs: Infinity }));
  await vi.advanceTimersByTimeAsync(10);
  expect(await commitNames(await startAnn(storage))).toEqual(["later"]);
  // The owner notices the adoption while it is offline. Before that, the cluster would order both in one session.
  owner.client.saveState().catch(() => {});
  await vi.advanceTimersByTimeAsync(100);
  expect(await commitNames(owner)).toEqual(["last"]);
  expect(await outcome).toMatchObject({ code: "call_skipped", outcome: "not_executed" });
});
