// Whose saved mutations a client sends, when login services prefix their subjects.

import { expect, test, vi } from "vitest";
import { ClientStore } from "../../src/index.ts";
import { expectKnownIssue } from "../known-issue.ts";
import { createErrorBody, Harness, settleCall } from "./harness.ts";
import {
  closeClient,
  commitMutations,
  connectAnn,
  createToken,
  startClient,
  TestStorage,
} from "./saved-state.ts";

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

const provideAfterDelay = (token: string) => () =>
  new Promise<string>((resolve) => setTimeout(resolve, 500, token));
const provideNothing = () => Promise.reject(new Error("offline"));

test.for([undefined, "ann"])(
  "a mutation that precedes another service's first token is never saved (option: %s)",
  async (subject) => {
    const storage = new TestStorage();
    await saveMutation(storage, true);
    const persistence = { store: await ClientStore.open(storage, "key") };
    const token = provideAfterDelay(createToken("ann", "drivers"));
    const { client } = new Harness({ token, subject, persistence });
    const outcome = settleCall(client.mutate("foreign"));
    for (const delayMs of [400, 400]) {
      await vi.advanceTimersByTimeAsync(delayMs);
      expect(storage.text).not.toContain("foreign");
    }
    client.close();
    await vi.advanceTimersByTimeAsync(100);
    expect(await outcome).toMatchObject({ outcome: "not_executed" });
    expect(await listCommittedNames(storage, "staff", "staff:ann")).toEqual(["saved", "own"]);
  },
);

test.for([
  ["the owner's token arrives", provideAfterDelay(createToken("ann", "staff")), false],
  ["the provider fails", provideNothing, false],
  ["the provider times out", () => new Promise<string>(() => {}), false],
  ["the client closes", provideAfterDelay(createToken("ann", "staff")), true],
] as const)("a mutation that precedes the first token is saved once %s", async ([, token, isClosed]) => {
  const storage = new TestStorage();
  await saveMutation(storage, true);
  const { client } = await startClient(storage, {}, token);
  settleCall(client.mutate("early"));
  const savedText = client.saveState().then(() => storage.text);
  if (isClosed) client.close();
  await vi.advanceTimersByTimeAsync(11_000);
  expect(await savedText).toContain("early");
});

test("no saved mutation times out in a client without a token", async () => {
  const [storage, onRestoredMutation] = [new TestStorage(), vi.fn()];
  await saveMutation(storage, true);
  const { client } = await startClient(storage, { onRestoredMutation }, provideNothing);
  await vi.advanceTimersByTimeAsync(70_000);
  client.close();
  await vi.advanceTimersByTimeAsync(100);
  expect(onRestoredMutation).not.toHaveBeenCalled();
  expect(await listCommittedNames(storage, "staff", "staff:ann")).toEqual(["saved", "own"]);
});

test("a saved mutation has its whole timeout after a new issuer's welcome", async () => {
  const [storage, onRestoredMutation] = [new TestStorage(), vi.fn()];
  await saveMutation(storage, true);
  const harness = await startClient(storage, { onRestoredMutation }, createToken("ann", "renamed"));
  await vi.advanceTimersByTimeAsync(50_000);
  await harness.acceptConnection({ subject: "staff:ann" });
  await vi.advanceTimersByTimeAsync(29_000);
  expect(onRestoredMutation).not.toHaveBeenCalled();
  await vi.advanceTimersByTimeAsync(2_000);
  expect(onRestoredMutation).toHaveBeenCalledOnce();
});

/** Returns the store of `ann` with one mutation. A token without claims leaves it without an issuer, as 0.4.0 does. */
async function createStorageWithoutIssuer(): Promise<TestStorage> {
  const storage = new TestStorage();
  const owner = await startClient(storage);
  await connectAnn(owner);
  settleCall(owner.client.mutate("saved"));
  await closeClient(owner);
  return storage;
}

/** Saves the mutation `offline` with a token of `issuer`, and stays offline for longer than the default timeout. */
async function saveOffline(storage: TestStorage, issuer: string, kind: string) {
  const token = createToken("ann", issuer);
  const persistence = { store: await ClientStore.open(storage, "key") };
  const subject = kind === "option" ? "ann" : undefined;
  const harness = new Harness({
    token: kind === "fixed" ? token : provideAfterDelay(token),
    subject,
    persistence,
  });
  settleCall(harness.client.mutate("offline", {}, { timeoutMs: Infinity }));
  await vi.advanceTimersByTimeAsync(70_000);
  expect(storage.text).toContain("soffline");
  return harness;
}

test.for(["fixed", "provided", "option", "refused"])(
  "another service's user does not own a store that has no issuer (%s)",
  async (kind) => {
    const storage = await createStorageWithoutIssuer();
    const driver = await saveOffline(storage, "drivers", kind);
    if (kind === "refused") {
      await driver.acceptConnection({ subject: "drivers:ann" });
      expect(driver.client.state).toMatchObject({ status: "closed", error: { code: "invalid_token" } });
    }
    await closeClient(driver);
    expect(await listCommittedNames(storage, "staff", "ann")).toEqual(["saved", "own"]);
  },
);

test.for(["fixed", "provided", "option"])(
  "the owner of a store that has no issuer saves while offline (%s)",
  async (kind) => {
    const storage = await createStorageWithoutIssuer();
    await closeClient(await saveOffline(storage, "staff", kind));
    expect(await listCommittedNames(storage, "staff", "ann")).toEqual(["saved", "offline", "own"]);
  },
);

test.for(["fixed", "provided", "option"])(
  "a store that has no issuer keeps the mutation of the cluster's own token for a login service's (%s)",
  async (kind) => {
    const storage = await createStorageWithoutIssuer();
    await closeClient(await saveOffline(storage, "", kind));
    // That token proves the owner, so `saved` has timed out.
    expect(await listCommittedNames(storage, "staff", "ann")).toEqual(["offline", "own"]);
  },
);

test("known issue: a store that has no issuer keeps its owner's mutation if the issuer is renamed", async () => {
  const storage = await createStorageWithoutIssuer();
  await closeClient(await saveOffline(storage, "staff", "fixed"));
  const names = await listCommittedNames(storage, "renamed", "ann");
  expect(names).toContain("own");
  expectKnownIssue(() => expect(names).toEqual(["saved", "offline", "own"]));
});

test.for([true, false])(
  "another service's mutation does not run with a later token of the owner (saved issuer: %s)",
  async (hasIssuer) => {
    const storage = hasIssuer ? new TestStorage() : await createStorageWithoutIssuer();
    const subject = hasIssuer ? "staff:ann" : "ann";
    if (hasIssuer) await saveMutation(storage, true);
    const provider = vi.fn(async () => createToken("ann", "staff"));
    const driver = await startClient(
      storage,
      {},
      provider.mockResolvedValueOnce(createToken("ann", "drivers")),
    );
    await vi.advanceTimersByTimeAsync(0);
    const outcome = driver.client.mutate("driver").catch((error) => error);
    const socket = await driver.waitForSocket();
    socket.onopen?.();
    socket.deliverFrame({ closed: { error: createErrorBody("token_expired") } });
    await vi.waitUntil(() => provider.mock.calls.length === 2, { timeout: 10_000 });
    await vi.advanceTimersByTimeAsync(100);
    expect(driver.client.state).toMatchObject({ status: "closed", error: { code: "invalid_token" } });
    expect(await outcome).toMatchObject({ code: "invalid_token", outcome: "not_executed" });
    expect(await listCommittedNames(storage, "staff", subject)).toEqual(["saved", "own"]);
  },
);

test("a running owner does not send another service's mutation from a store that had no issuer", async () => {
  const [storage, onRestoredMutation] = [await createStorageWithoutIssuer(), vi.fn()];
  const driverStore = await ClientStore.open(storage, "key");
  const socket = await connectAnn(
    await startClient(storage, { onRestoredMutation }, createToken("ann", "staff")),
  );
  await commitMutations(socket);
  const driver = new Harness({ token: createToken("ann", "drivers"), persistence: { store: driverStore } });
  settleCall(driver.client.mutate("foreign"));
  await closeClient(driver);
  await vi.advanceTimersByTimeAsync(2_000);
  expect(await commitMutations(socket)).toEqual([]);
  expect(onRestoredMutation.mock.lastCall).toMatchObject([{ name: "foreign", error: expect.anything() }]);
});
