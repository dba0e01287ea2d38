// What the next client finds: the order of saved mutations, the state beside the cursor, and the first format.

import { readFileSync } from "node:fs";
import { expect, test, vi } from "vitest";
import { ClientStore } from "../../src/index.ts";
import { expectKnownIssue } from "../known-issue.ts";
import { CLUSTER_TIME_MS, createPosition, Harness, settleCall } from "./harness.ts";
import {
  commitMutations,
  commitNames,
  connectAnn,
  createToken,
  readAppState,
  startAnn,
  TestStorage,
} from "./saved-state.ts";

const POLL_MS = 1_100;

/** Returns another storage object on the same value, as a separate process has. */
function shareStorage(storage: TestStorage): TestStorage {
  return Object.assign(new TestStorage(), {
    getItem: () => storage.getItem(),
    setItem: (key: string, text: string) => storage.setItem(key, text),
  });
}

async function saveAndClose({ client }: Harness, name: string): Promise<void> {
  settleCall(client.mutate(name));
  client.close();
  await vi.advanceTimersByTimeAsync(100);
}

test("the state of a version 1 library loads whole", async () => {
  // Commit a382b02 wrote it, with two clients. It never changes.
  const storage = new TestStorage(
    readFileSync(new URL("../fixtures/saved-state-version-1.txt", import.meta.url), "utf8"),
  );
  expect(await readAppState(storage)).toEqual({
    offers: ["a"],
    total: 2n ** 60n,
    photo: Uint8Array.of(0, 255),
    offset: -0,
  });
  const socket = await connectAnn(await startAnn(storage, { subscriptions: [{ rooms: "feed" }] }));
  const [resume] = socket.takeFrames("resume");
  expect(resume).toMatchObject({ rooms: ["feed"], cursor: "cursor-7" });
  socket.deliverFrame({ joined: { id: resume?.id ?? 0, ...createPosition(7) } });
  expect(await commitMutations(socket)).toMatchObject([
    { name: "otherTab", id: 2, args: { bytes: "Bw==" } },
    { name: "sent", id: 2, args: { amount: "5" }, firstSentMs: 900_000 },
    { name: "unsent", id: 4, args: { text: "n1" } },
  ]);
});

test("hello names the last epoch that an earlier client saw, also without a subscription", async () => {
  const storage = new TestStorage();
  const first = await startAnn(storage);
  for (const epoch of ["e1", "e2"]) {
    await first.acceptConnection({ subject: "ann", epoch });
    await vi.advanceTimersByTimeAsync(100);
  }
  // This client saves the state again without a `welcome`.
  const offlineStorage = new TestStorage(storage.text);
  await startAnn(offlineStorage);
  await vi.advanceTimersByTimeAsync(100);
  const socket = await connectAnn(await startAnn(new TestStorage(offlineStorage.text)));
  expect(socket.takeFrames("hello")).toMatchObject([{ epoch: "e2" }]);
});

test("the mutations of every ended client precede the next client's own", async () => {
  const storage = new TestStorage();
  const [first, second, third] = [await startAnn(storage), await startAnn(storage), await startAnn(storage)];
  await vi.advanceTimersByTimeAsync(10);
  await saveAndClose(first, "first");
  await saveAndClose(second, "second");
  settleCall(third.client.mutate("third"));
  third.client.close();
  const starting = startAnn(storage);
  await vi.advanceTimersByTimeAsync(100);
  const next = await starting;
  settleCall(next.client.mutate("own"));
  const frames = await commitMutations(await connectAnn(next));
  expect(frames.map(({ name, id }) => `${name} ${id}`)).toEqual(["first 1", "second 1", "third 1", "own 2"]);
  expect(new Set(frames.map(({ session }) => session)).size).toBe(4);
});

test("a mutation that is taken over waits for a request with its id, and later queries see it", async () => {
  const storage = new TestStorage();
  const onRestoredMutation = vi.fn();
  const [survivor, other] = [await startAnn(storage, { onRestoredMutation }), await startAnn(storage)];
  const socket = await connectAnn(survivor);
  const query = survivor.client.query("read");
  await saveAndClose(other, "taken");
  for (let step = 0; step < POLL_MS / 100; step++) {
    socket.deliverFrame({ heartbeat: { timeMs: 0 } });
    await vi.advanceTimersByTimeAsync(100);
  }
  expect(socket.takeFrames("query")).toMatchObject([{ id: 1 }]);
  expect(socket.takeFrames("mutate")).toEqual([]);
  socket.deliverFrame({ reply: { id: 1, result: "read", ...createPosition(3) } });
  expect(await query).toBe("read");
  expect(await commitMutations(socket)).toMatchObject([{ name: "taken", id: 1 }]);
  expect(onRestoredMutation.mock.calls).toEqual([[{ name: "taken", args: {}, result: "taken" }]]);
  settleCall(survivor.client.query("read"));
  expect(socket.takeFrames("query")).toMatchObject([{ after: "cursor-9" }]);
});

test("a takeover whose write takes effect and then fails loses no mutation", async () => {
  const storage = new TestStorage();
  const [survivor, other] = [await startAnn(storage), await startAnn(storage)];
  await saveAndClose(other, "taken");
  vi.spyOn(storage, "setItem").mockImplementationOnce(async (_key, text) => {
    storage.text = text;
    throw new Error("the sync failed");
  });
  await vi.advanceTimersByTimeAsync(2 * POLL_MS);
  expect(await commitMutations(await connectAnn(survivor))).toMatchObject([{ name: "taken" }]);
});

test("a restarted client reads without a cursor until one query is answered", async () => {
  const harness = await startAnn(new TestStorage());
  const socket = await connectAnn(harness);
  socket.deliverFrame({ heartbeat: { timeMs: 0, ...createPosition(2) } });
  settleCall(harness.client.query("read"));
  socket.deliverFrame({ reply: { id: 1, ...createPosition(8) } });
  settleCall(harness.client.query("read"));
  expect(socket.takeFrames("query")).toMatchObject([{ after: null }, { after: "cursor-8" }]);
});

test("a paused client sends no mutation whose takeover is too old to be recorded", async () => {
  const storage = new TestStorage();
  const pausedStorage = shareStorage(storage);
  const paused = await startAnn(pausedStorage);
  const outcome = settleCall(paused.client.mutate("pay", {}, { timeoutMs: Infinity }));
  await vi.advanceTimersByTimeAsync(10);
  const { text } = storage;
  pausedStorage.getItem = () => text;
  for (let run = 0; run < 70; run++) {
    const harness = await startAnn(storage);
    await commitMutations(await connectAnn(harness));
    await saveAndClose(harness, "other");
  }
  pausedStorage.getItem = () => storage.text;
  const frames = await commitMutations(await connectAnn(paused));
  expect(frames.map(({ name }) => name)).not.toContain("pay");
  expect(await outcome).toMatchObject({ outcome: "unknown" });
});

test("the last write has no reaction to the closure", async () => {
  const storage = new TestStorage();
  const log: string[] = [];
  const subscriptions = [
    { rooms: "feed", onJoined: () => log.push("joined"), onRemoved: () => log.push("removed") },
  ];
  const harness = await startAnn(storage, { subscriptions, captureState: () => log });
  const socket = await connectAnn(harness);
  socket.deliverFrame({ joined: { id: 1, ...createPosition(1) } });
  harness.client.onStateChange(({ status }) => log.push(status));
  harness.client.mutate("answered").then(() => log.push("answered"));
  harness.client.mutate("pending").catch(({ outcome }) => log.push(outcome));
  await vi.advanceTimersByTimeAsync(10);
  socket.deliverFrame({ reply: { id: 2, ...createPosition(2) } });
  await vi.advanceTimersByTimeAsync(0);
  harness.client.close();
  await vi.advanceTimersByTimeAsync(100);
  expect(await readAppState(storage)).toEqual(["joined", "answered"]);
  expect(log.slice(2).sort()).toEqual(["closed", "removed", "unknown"]);
});

/** Returns what is saved if the client is closed and the state is cleared, by `trigger`, after an event and an outcome. */
async function saveClearedState(trigger: "task" | "handler" | "listener"): Promise<unknown> {
  const storage = new TestStorage();
  let log: string[] = [];
  const closeAndClear = (caller: typeof trigger) => {
    if (caller !== trigger) return;
    harness.client.close();
    log = [];
  };
  const onJoined = () => {
    log.push("joined");
    closeAndClear("listener");
  };
  const harness = await startAnn(storage, {
    subscriptions: [{ rooms: "feed", onJoined }],
    captureState: () => log,
  });
  const socket = await connectAnn(harness);
  socket.deliverFrame({ joined: { id: 1, ...createPosition(1) } });
  settleCall(
    harness.client.mutate("answered").then(() => {
      log.push("answered");
      closeAndClear("handler");
    }),
  );
  await vi.advanceTimersByTimeAsync(10);
  if (trigger !== "listener") socket.deliverFrame({ reply: { id: 2, ...createPosition(2) } });
  await vi.advanceTimersByTimeAsync(10);
  closeAndClear("task");
  await vi.advanceTimersByTimeAsync(100);
  return readAppState(storage);
}

test.for(["task", "handler"] as const)("state that a %s clears after close is not saved", async (trigger) => {
  expect(await saveClearedState(trigger)).toEqual(["joined", "answered"]);
});

test("state that a listener clears after close is not saved", async () => {
  expect(await saveClearedState("listener")).toEqual(["joined"]);
});

test("the last write has the reaction to each outcome of the task in which a handler closes the client", async () => {
  const storage = new TestStorage();
  const log: string[] = [];
  const harness = await startAnn(storage, { captureState: () => log });
  const socket = await connectAnn(harness);
  harness.client
    .mutate("first")
    .then(String)
    .then(String)
    .then(() => log.push("first"));
  harness.client.mutate("second").then(() => harness.client.close());
  await vi.advanceTimersByTimeAsync(10);
  for (const id of [1, 2]) socket.deliverFrame({ reply: { id, ...createPosition(id) } });
  await vi.advanceTimersByTimeAsync(100);
  expect(await readAppState(storage)).toEqual(["first"]);
});

test.for(["with", "without"])(
  "only the subscription that had joined a shared room resumes (%s names)",
  async (kind) => {
    const storage = new TestStorage();
    const subscriptions = [{ rooms: "feed" }, { rooms: "feed", query: { name: "list", args: {} } }];
    const socket = await connectAnn(await startAnn(storage, { subscriptions }));
    socket.deliverFrame({ joined: { id: 1, ...createPosition(1) } });
    socket.refuseRequest(2, "paused");
    await vi.advanceTimersByTimeAsync(10);
    const value = JSON.parse(storage.text as string);
    const { memberships, ...unnamedState } = JSON.parse(value.headers[0].state);
    expect(memberships).toHaveLength(1);
    if (kind === "without") value.headers[0].state = JSON.stringify(unnamedState);

    const nextSocket = await connectAnn(
      await startAnn(new TestStorage(JSON.stringify(value)), { subscriptions }),
    );
    for (const { id } of nextSocket.takeFrames("resume"))
      nextSocket.deliverFrame({ joined: { id, ...createPosition(1) } });
    const queryNames = nextSocket.takeFrames("join").map(({ query }) => query?.name);
    expect(queryNames).toEqual(kind === "with" ? ["list"] : [undefined, "list"]);
  },
);

test("a Buffer in the application's state is restored as its bytes", async () => {
  const storage = new TestStorage();
  await saveAndClose(await startAnn(storage, { captureState: () => [Buffer.from([1, 2])] }), "save");
  expect(await readAppState(storage)).toEqual([Uint8Array.of(1, 2)]);
});

test("remove deletes the mutations and the application's state", async () => {
  const storage = new TestStorage();
  await saveAndClose(await startAnn(storage, { captureState: () => "secret" }), "secret");
  expect(storage.text).toContain("secret");
  await ClientStore.remove(storage, "key");
  expect(storage.text).not.toContain("secret");
});

/** Returns an offline client, and another that has taken over its mutation `first`. */
async function startTakeover(firstStorage: TestStorage, storage: TestStorage): Promise<[Harness, Harness]> {
  const oldHarness = await startAnn(firstStorage);
  settleCall(oldHarness.client.mutate("first"));
  await vi.advanceTimersByTimeAsync(10);
  const newHarness = await startAnn(shareStorage(storage));
  await vi.advanceTimersByTimeAsync(10);
  return [oldHarness, newHarness];
}

async function closeAndRestart(harnesses: Harness[], storage: TestStorage) {
  for (const { client } of harnesses) {
    client.close();
    await vi.advanceTimersByTimeAsync(100);
  }
  await vi.advanceTimersByTimeAsync(500);
  return commitMutations(await connectAnn(await startAnn(shareStorage(storage))));
}

test("mutations that a takeover gave two owners are restored in the order of their calls", async () => {
  const storage = new TestStorage();
  const harnesses = await startTakeover(shareStorage(storage), storage);
  settleCall(harnesses[0].client.mutate("second"));
  await vi.advanceTimersByTimeAsync(100);
  expect((await closeAndRestart(harnesses, storage)).map(({ name }) => name)).toEqual(["first", "second"]);
});

test("a client that closes during the write that finds a takeover leaves the taken session", async () => {
  const storage = new TestStorage();
  const slowStorage = shareStorage(storage);
  const harnesses = await startTakeover(slowStorage, storage);
  slowStorage.setItem = async (key, text) => {
    await new Promise((resolve) => setTimeout(resolve, 20));
    await storage.setItem(key, text);
  };
  settleCall(harnesses[0].client.mutate("second"));
  await vi.advanceTimersByTimeAsync(10);
  const sessions = (await closeAndRestart(harnesses, storage)).map(({ session }) => session);
  expect(new Set(sessions).size).toBe(2);
});

test("a delayed write through another storage object keeps the mutation of a client that has ended", async () => {
  const storage = new TestStorage();
  const slowStorage = shareStorage(storage);
  const [slow, fast] = [await startAnn(slowStorage), await startAnn(shareStorage(storage))];
  slowStorage.setItem = async (key, text) => {
    await new Promise((resolve) => setTimeout(resolve, 500));
    await storage.setItem(key, text);
  };
  settleCall(slow.client.mutate("slow"));
  await vi.advanceTimersByTimeAsync(10);
  await saveAndClose(fast, "fast");
  await vi.advanceTimersByTimeAsync(5_000);
  expect(storage.text).toContain("fast");
});

test("a mutation keeps its time of first send if the storage returns to an older value", async () => {
  const storage = new TestStorage();
  const harness = await startAnn(storage);
  settleCall(harness.client.mutate("pay"));
  await vi.advanceTimersByTimeAsync(10);
  const olderStorage = new TestStorage(storage.text);
  const frames = await commitMutations(await connectAnn(harness));
  // The cluster has forgotten the outcome by then, so only `firstSentMs` could keep the mutation from running again.
  const timeMs = CLUSTER_TIME_MS + 3 * 3_600_000;
  const socket = await (await startAnn(olderStorage)).acceptConnection({ subject: "ann", timeMs });
  frames.push(...(await commitMutations(socket)));
  // Each time is that of a `welcome`, plus the few milliseconds until the send.
  const hours = frames.map(({ firstSentMs }) =>
    Math.round((Number(firstSentMs) - CLUSTER_TIME_MS) / 3_600_000),
  );
  expect([[0], [0, 0], [0, 3]]).toContainEqual(hours);
  expectKnownIssue(() => expect(new Set(frames.map(({ firstSentMs }) => firstSentMs)).size).toBe(1));
});

test.for(["refused", "unsent"])(
  "a mutation that is %s at a loss gets a new time of first send",
  async (kind) => {
    const harness = await startAnn(new TestStorage());
    const socket = await connectAnn(harness);
    await vi.advanceTimersByTimeAsync(10);
    settleCall(harness.client.mutate("pay", {}, { timeoutMs: Infinity }));
    if (kind === "refused") await vi.advanceTimersByTimeAsync(10);
    const frames = socket.takeFrames("mutate");
    expect(frames).toHaveLength(kind === "refused" ? 1 : 0);
    for (const { id } of frames) socket.refuseRequest(id, "overloaded");
    const timeMs = CLUSTER_TIME_MS + 3 * 3_600_000;
    const nextSocket = await harness.acceptConnection({ subject: "ann", timeMs });
    await vi.advanceTimersByTimeAsync(2_000);
    const [frame] = await commitMutations(nextSocket);
    expect(Number(frame?.firstSentMs)).toBeGreaterThanOrEqual(timeMs);
  },
);

test("a client that closes inside a record saves the whole record", async () => {
  const storage = new TestStorage();
  const [stagedNames, appliedNames]: [string[], string[]] = [[], []];
  const harness = await startAnn(storage, {
    captureState: () => appliedNames,
    subscriptions: [
      {
        rooms: "feed",
        onEvent({ name }) {
          stagedNames.push(name);
          harness.client.close();
        },
        onRecordEnd: () => appliedNames.push(...stagedNames.splice(0)),
      },
    ],
  });
  const socket = await connectAnn(harness);
  socket.deliverFrame({ joined: { id: 1, ...createPosition(1) } });
  socket.deliverFrame({
    events: {
      room: "feed",
      items: [
        [2, 0, "first", null],
        [2, 1, "second", null],
        [3, 0, "later", null],
      ],
    },
  });
  await vi.advanceTimersByTimeAsync(100);
  expect(await readAppState(storage)).toEqual(["first", "second"]);
  const nextSocket = await connectAnn(await startAnn(storage, { subscriptions: [{ rooms: "feed" }] }));
  expect(nextSocket.takeFrames("resume")).toMatchObject([{ cursor: "e1-2-1" }]);
});

function startAnnWithStore(store: ClientStore): Harness {
  return new Harness({ token: createToken("ann"), persistence: { store } });
}

test.for([0, 1, 2])("store %i of three gives the saved mutations to the first client", async (index) => {
  const storage = new TestStorage();
  await saveAndClose(await startAnn(storage), "saved");
  const stores = await Promise.all([0, 1, 2].map(() => ClientStore.open(storage, "key")));
  const harness = startAnnWithStore(stores.splice(index, 1)[0] as ClientStore);
  settleCall(harness.client.mutate("own"));
  expect(await commitNames(harness)).toEqual(["saved", "own"]);
  for (const store of stores) {
    const laterHarness = startAnnWithStore(store);
    settleCall(laterHarness.client.mutate("later"));
    expect(await commitNames(laterHarness)).toEqual(["later"]);
  }
});

test.for([
  [0, "at once"],
  [0, "after a write"],
  [1, "at once"],
  [1, "after a write"],
] as const)(
  "the mutations of the client of store %i of two go first if it closes %s",
  async ([index, time]) => {
    const storage = new TestStorage();
    await saveAndClose(await startAnn(storage), "saved");
    const stores = await Promise.all([0, 1].map(() => ClientStore.open(storage, "key")));
    const { client } = startAnnWithStore(stores[index] as ClientStore);
    settleCall(client.mutate("closed"));
    if (time === "after a write") await vi.advanceTimersByTimeAsync(100);
    client.close();
    if (time === "after a write") await vi.advanceTimersByTimeAsync(100);
    const harness = startAnnWithStore(stores[1 - index] as ClientStore);
    settleCall(harness.client.mutate("own"));
    expect(await commitNames(harness)).toEqual(["saved", "closed", "own"]);
    await vi.advanceTimersByTimeAsync(2 * POLL_MS);
    expect(storage.text).toContain('"mutations":[]');
  },
);

test.for(["succeeds", "fails"])(
  "the mutations of a client that ran during open go first if the first write %s",
  async (result) => {
    const storage = new TestStorage();
    const earlierHarness = await startAnn(storage);
    const persistence = { store: await ClientStore.open(storage, "key") };
    await saveAndClose(earlierHarness, "saved");
    storage.isFailing = result === "fails";
    const harness = new Harness({ token: createToken("ann"), persistence, onListenerError: () => {} });
    settleCall(harness.client.mutate("own"));
    await vi.advanceTimersByTimeAsync(10);
    storage.isFailing = false;
    await vi.advanceTimersByTimeAsync(2 * POLL_MS);
    expect(await commitNames(harness)).toEqual(["saved", "own"]);
  },
);

/** Opens a store that gets no client, and whose write takes 20 ms. */
function startSlowOpen(storage: TestStorage): void {
  vi.spyOn(storage, "setItem").mockImplementationOnce(async (_key, text) => {
    await new Promise((resolve) => setTimeout(resolve, 20));
    storage.text = text;
  });
  ClientStore.open(storage, "key");
}

test("a client recovers the mutations that a store without a client was taking over at its start", async () => {
  const storage = new TestStorage();
  await saveAndClose(await startAnn(storage), "saved");
  const store = await ClientStore.open(storage, "key");
  startSlowOpen(storage);
  await vi.advanceTimersByTimeAsync(10);
  const harness = startAnnWithStore(store);
  await vi.advanceTimersByTimeAsync(2 * POLL_MS);
  expect(await commitNames(harness)).toEqual(["saved"]);
});

test("a client recovers the mutations that another process took over without starting a client", async () => {
  const storage = new TestStorage();
  const harness = await startAnn(storage);
  settleCall(harness.client.mutate("saved"));
  await vi.advanceTimersByTimeAsync(10);
  await ClientStore.open(shareStorage(storage), "key");
  await vi.advanceTimersByTimeAsync(2 * POLL_MS);
  expect(await commitNames(harness)).toEqual(["saved"]);
});

test("a closed client's mutations go first despite an open before the next one's first write", async () => {
  const storage = new TestStorage();
  const earlierHarness = await startAnn(storage);
  const store = await ClientStore.open(storage, "key");
  await saveAndClose(earlierHarness, "saved");
  const harness = startAnnWithStore(store);
  settleCall(harness.client.mutate("own"));
  startSlowOpen(storage);
  await vi.advanceTimersByTimeAsync(2 * POLL_MS);
  expect(await commitNames(harness)).toEqual(["saved", "own"]);
});

/** Another process takes over and commits a mutation of an offline client. The key is deleted before that one's poll. */
async function deleteKeyAfterTakeover(isWrittenAgain: boolean, wasConnected = false) {
  const storage = new TestStorage();
  const harness = await startAnn(storage);
  if (wasConnected) (await connectAnn(harness)).onclose?.();
  const outcome = harness.client.mutate("saved", {}, { timeoutMs: 5_000 }).catch((error) => error.outcome);
  await vi.advanceTimersByTimeAsync(10);
  const otherHarness = await startAnn(shareStorage(storage));
  expect(await commitNames(otherHarness)).toEqual(["saved"]);
  otherHarness.client.close();
  await vi.advanceTimersByTimeAsync(100);
  storage.text = null;
  if (isWrittenAgain) (await startAnn(shareStorage(storage))).client.close();
  await vi.advanceTimersByTimeAsync(POLL_MS);
  return { harness, outcome, storage };
}

test.each([false, true])(
  "a mutation that was taken over is unknown after its key was deleted (written again: %s)",
  async (isWrittenAgain) => {
    const { outcome } = await deleteKeyAfterTakeover(isWrittenAgain);
    await vi.advanceTimersByTimeAsync(6_000);
    expect(await outcome).toBe("unknown");
  },
);

test("a client whose key was deleted sends only its later mutations", async () => {
  const { harness } = await deleteKeyAfterTakeover(false);
  settleCall(harness.client.mutate("later"));
  expect(await commitNames(harness)).toEqual(["later"]);
});

test("a restored mutation is reported as unknown after its key was deleted", async () => {
  const storage = new TestStorage();
  await saveAndClose(await startAnn(storage), "saved");
  const onRestoredMutation = vi.fn();
  await startAnn(storage, { onRestoredMutation });
  await vi.advanceTimersByTimeAsync(10);
  storage.text = null;
  await vi.advanceTimersByTimeAsync(POLL_MS);
  expect(onRestoredMutation.mock.calls).toMatchObject([[{ name: "saved", error: { outcome: "unknown" } }]]);
});

test("no failure is saved as not_executed after its key was deleted and written again", async () => {
  const { outcome, storage } = await deleteKeyAfterTakeover(true);
  const textAtFailure = outcome.then(() => storage.text);
  await vi.advanceTimersByTimeAsync(6_000);
  const onRestoredMutation = vi.fn();
  const nextHarness = await startAnn(new TestStorage(await textAtFailure), { onRestoredMutation });
  expect(await commitNames(nextHarness)).toEqual([]);
  expect(await outcome).toBe("unknown");
  expect(onRestoredMutation.mock.calls).toEqual([]);
});

test("a mutation is not sent in a new epoch after its key was deleted and written again", async () => {
  const { harness } = await deleteKeyAfterTakeover(true, true);
  const frames = await commitMutations(await harness.acceptConnection({ subject: "ann", epoch: "e2" }));
  expect(frames).toEqual([]);
});

test("a mutation gets no later time of first send after its key was deleted and written again", async () => {
  const { harness } = await deleteKeyAfterTakeover(true);
  // The cluster has forgotten the outcome by then, so only `firstSentMs` could keep the mutation from running again.
  const timeMs = CLUSTER_TIME_MS + 3 * 3_600_000;
  const frames = await commitMutations(await harness.acceptConnection({ subject: "ann", timeMs }));
  expect(frames.filter(({ firstSentMs }) => Number(firstSentMs) >= timeMs)).toEqual([]);
});
