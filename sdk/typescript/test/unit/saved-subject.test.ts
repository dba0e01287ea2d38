// Whose saved mutations a client sends, when login services prefix their subjects.

import { expect, test, vi } from "vitest";
import { settleCall } from "./harness.ts";
import { commitMutations, createToken, startClient, TestStorage } from "./saved-state.ts";

/** Starts a client of `issuer`'s user `ann` with the mutation `name`. */
async function startMutation(storage: TestStorage, issuer: string, name: string) {
  const harness = await startClient(storage, {}, createToken("ann", issuer));
  return { harness, outcome: settleCall(harness.client.mutate(name)) };
}

async function saveMutation(storage: TestStorage, isWelcomed: boolean): Promise<void> {
  const { harness } = await startMutation(storage, "staff", "saved");
  if (isWelcomed) await harness.acceptConnection({ subject: "staff:ann" });
  harness.client.close();
  await vi.advanceTimersByTimeAsync(100);
}

async function listCommittedNames(storage: TestStorage, issuer: string, subject: string): Promise<string[]> {
  const { harness } = await startMutation(storage, issuer, "own");
  const isClosed = harness.client.state.status === "closed";
  const frames = isClosed ? [] : await commitMutations(await harness.acceptConnection({ subject }));
  await vi.advanceTimersByTimeAsync(100);
  return frames.map(({ name }) => name);
}

test.for([false, true])(
  "another service's user neither sends nor adds any (welcomed: %s)",
  async (isWelcomed) => {
    const storage = new TestStorage();
    await saveMutation(storage, isWelcomed);
    expect(await listCommittedNames(storage, "drivers", "drivers:ann")).toEqual([]);
    expect(await listCommittedNames(storage, "staff", "staff:ann")).toEqual(["saved", "own"]);
  },
);

test("a new issuer with the same subjects sends them", async () => {
  const storage = new TestStorage();
  await saveMutation(storage, true);
  expect(await listCommittedNames(storage, "renamed", "staff:ann")).toEqual(["saved", "own"]);
});

test.for([false, true])(
  "a running client of another service adopts none (welcomed: %s)",
  async (isWelcomed) => {
    const storage = new TestStorage();
    const { harness } = await startMutation(storage, "drivers", "own");
    // No timer has run, so this client opens an empty store too.
    await saveMutation(storage, isWelcomed);
    const socket = await harness.acceptConnection({ subject: "drivers:ann" });
    await vi.advanceTimersByTimeAsync(2_000);
    expect((await commitMutations(socket)).map(({ name }) => name)).toEqual(["own"]);
    expect(storage.text).toContain("ssaved");
  },
);

test("another service's user saves none while offline", async () => {
  const storage = new TestStorage();
  await saveMutation(storage, true);
  const { harness, outcome } = await startMutation(storage, "drivers", "offline");
  const onSaved = vi.fn();
  const saveError = harness.client.saveState().then(onSaved, (error) => error);
  await vi.advanceTimersByTimeAsync(100);
  expect(onSaved).not.toHaveBeenCalled();
  expect(storage.text).not.toContain("offline");
  harness.client.close();
  await vi.advanceTimersByTimeAsync(100);
  expect(await outcome).toMatchObject({ outcome: "not_executed" });
  expect(await saveError).toBe(await outcome);
  await harness.client.saveState();
  expect(await listCommittedNames(storage, "staff", "staff:ann")).toEqual(["saved", "own"]);
});

test("a new issuer's mutation is saved after the welcome, although it cannot be sent yet", async () => {
  const storage = new TestStorage();
  await saveMutation(storage, true);
  const { harness } = await startMutation(storage, "renamed", "deferred");
  const savedText = harness.client.saveState().then(() => storage.text);
  await harness.acceptConnection({ subject: "staff:ann" });
  await vi.advanceTimersByTimeAsync(100);
  expect(await savedText).toContain("deferred");
});

test("saveState rejects if one of two deferred mutations times out", async () => {
  const storage = new TestStorage();
  await saveMutation(storage, true);
  const { harness } = await startMutation(storage, "renamed", "deferred");
  settleCall(harness.client.mutate("expired", {}, { timeoutMs: 50 }));
  const saveError = harness.client.saveState().catch((error) => error);
  await vi.advanceTimersByTimeAsync(100);
  await harness.acceptConnection({ subject: "staff:ann" });
  await vi.advanceTimersByTimeAsync(100);
  expect(await saveError).toMatchObject({ outcome: "not_executed" });
});

test.for(["fixed", "provided"])(
  "no saved mutation times out in an offline client of another service (%s token)",
  async (kind) => {
    const storage = new TestStorage();
    await saveMutation(storage, true);
    const [token, onRestoredMutation] = [createToken("ann", "drivers"), vi.fn()];
    const provideToken = () => new Promise<string>((resolve) => setTimeout(resolve, 500, token));
    const { client } = await startClient(
      storage,
      { onRestoredMutation },
      kind === "fixed" ? token : provideToken,
    );
    await vi.advanceTimersByTimeAsync(1_000);
    const outcome = settleCall(client.mutate("offline"));
    await vi.advanceTimersByTimeAsync(70_000);
    expect(await outcome).toMatchObject({ outcome: "not_executed" });
    client.close();
    await vi.advanceTimersByTimeAsync(100);
    expect(onRestoredMutation).not.toHaveBeenCalled();
    expect(await listCommittedNames(storage, "staff", "staff:ann")).toEqual(["saved", "own"]);
  },
);
