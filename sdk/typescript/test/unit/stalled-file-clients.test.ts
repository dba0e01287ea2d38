// A client of a `FileStorage` that is offline, or frozen in one of its file operations, while a later one waits for it.

import { AsyncLocalStorage } from "node:async_hooks";
import { mkdtempSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { expect, onTestFinished, test, vi } from "vitest";
import { ClientStore, FileStorage } from "../../src/node.ts";
import { FileStore } from "../../src/store-files.ts";
import { OwnedSlot } from "../../src/store-slot.ts";
import { encodeValue, type SavedMutation } from "../../src/stored-value.ts";
import { Harness, settleCall } from "./harness.ts";
import { closeClient, commitMutations, connectAnn, createToken, waitForSave } from "./saved-state.ts";

/** Holds a function that is awaited before each file operation of its async context. */
const operationHooks = new AsyncLocalStorage<() => unknown>();

vi.setConfig({ testTimeout: 300_000 });
vi.mock("node:fs/promises", async (importOriginal) => {
  const original = await importOriginal<typeof import("node:fs/promises")>();
  const addHook =
    <Arguments extends unknown[], Result>(operation: (...values: Arguments) => Promise<Result>) =>
    async (...values: Arguments) => {
      await operationHooks.getStore()?.();
      return operation(...values);
    };
  const open = addHook(async (path: string, flags: string | number, mode?: number) => {
    const file = await original.open(path, flags, mode);
    return Object.assign(file, { writeFile: addHook(file.writeFile.bind(file)) });
  });
  const { rename, rm, stat } = original;
  return { ...original, open, rename: addHook(rename), rm: addHook(rm), stat: addHook(stat) };
});

function createStorage(): FileStorage {
  const directory = mkdtempSync(join(tmpdir(), "curlew-adopter-"));
  onTestFinished(() => rmSync(directory, { recursive: true, force: true }));
  return new FileStorage(directory);
}

test("a stalled adopter of a FileStorage holds up no later client", async () => {
  const storage = createStorage();
  const startMutation = async (name: string) => {
    const store = await ClientStore.open(storage, "key");
    const harness = new Harness({ token: createToken("ann"), persistence: { store } });
    const outcome = settleCall(harness.client.mutate(name, {}, { timeoutMs: Infinity }));
    await waitForSave(harness);
    return Object.assign(harness, { outcome });
  };
  await closeClient(await startMutation("orphaned"), Infinity);
  // It never connects, so it finishes no adopted mutation.
  const adopter = await startMutation("stalled");
  const later = await startMutation("later");
  const socket = await connectAnn(later);
  const names: string[] = [];
  for (let step = 0; step < 16 && !names.includes("later"); step++) {
    socket.deliverFrame({ heartbeat: { timeMs: 0 } });
    await vi.advanceTimersByTimeAsync(500);
    await waitForSave(later);
    names.push(...(await commitMutations(socket)).map(({ name }) => name));
  }
  expect(names).toEqual(["orphaned", "stalled", "later"]);
  await waitForSave(adopter).catch(() => {});
  expect(await adopter.outcome).toMatchObject({ outcome: "unknown" });
  await closeClient(later, Infinity);
  await closeClient(adopter, Infinity);
  expect((await new FileStore(storage, "key").readSlots()).flatMap(({ mutations }) => mutations)).toEqual([]);
});

const STATE = encodeValue({ rooms: [] });

function createSlot(storage: FileStorage) {
  const slot = new OwnedSlot(new FileStore(storage, "key"), "key", []);
  let lastId = -100;
  const context = { subject: {}, isStarting: true, isConnected: true, hasMutations: true };
  const scanSlots = () => slot.scanSlots({ ...context, allocateRequestId: () => ++lastId });
  const saveMutation = (id: number, name: string) => {
    const body = { kind: "mutation", call: { name, args: {} }, session: "session" } as const;
    return slot.writeSlot(STATE, new Map<number, SavedMutation>([[id, { id, timeoutMs: 1, body }]]), false);
  };
  return { slot, scanSlots, saveMutation, close: () => slot.closeAfter(Promise.resolve()) };
}

/** Freezes an adopter before its file operation `freezeIndex`, until a later client has saved. Returns whether it froze. */
async function freezeAdopter(freezeIndex: number): Promise<boolean> {
  const storage = createStorage();
  const [orphan, adopter, later] = [createSlot(storage), createSlot(storage), createSlot(storage)];
  await orphan.saveMutation(1, "orphaned");
  await orphan.close();
  let operationCount = 0;
  const runLaterClient = async () => {
    await later.scanSlots();
    await vi.advanceTimersByTimeAsync(5_000);
    await later.scanSlots();
    expect(later.slot.isBlocked).toBe(false);
    expect(await later.saveMutation(1, "later")).toMatchObject({ status: "saved" });
  };
  let laterRun: Promise<void> | undefined;
  const freezeOnce = () => {
    if (operationCount++ === freezeIndex) laterRun = operationHooks.run(() => {}, runLaterClient);
    return laterRun;
  };
  const confirmedNames = ["orphaned"];
  await operationHooks.run(freezeOnce, async () => {
    await adopter.scanSlots();
    // The first write adopts, and the second is an append.
    for (const [id, name] of ["first", "second"].entries()) {
      let result = await adopter.saveMutation(id, name);
      while (result.status === "refused" && !result.lostIds.has(id))
        result = await adopter.saveMutation(id, name);
      if (result.status === "saved") confirmedNames.push(name);
    }
  });
  await laterRun;
  const slots = await new FileStore(storage, "key").readSlots();
  const names = slots.flatMap(({ mutations }) =>
    mutations.map(([, text]) => JSON.parse(text).body.call.name),
  );
  expect(names, `operation ${freezeIndex}`).toEqual([...new Set(names)]);
  expect(names, `operation ${freezeIndex}`).toEqual(
    expect.arrayContaining(confirmedNames.map((name) => `s${name}`)),
  );
  await Promise.all([adopter.close(), later.close()]);
  return laterRun !== undefined;
}

test("an adopter that freezes in any file operation blocks no later client, and each mutation is in one slot", async () => {
  let freezeIndex = 0;
  while (await freezeAdopter(freezeIndex)) freezeIndex++;
  expect(freezeIndex).toBeGreaterThan(15);
});

/** Revokes a slot before the file operation `revocationIndex` of `readStore`. Returns whether it has that many. */
async function revokeDuringRead(
  revocationIndex: number,
  readStore: (storage: FileStorage) => Promise<void>,
): Promise<boolean> {
  const storage = createStorage();
  const [orphan, adopter] = [createSlot(storage), createSlot(storage)];
  await orphan.saveMutation(1, "orphaned");
  await orphan.close();
  await adopter.scanSlots();
  await adopter.saveMutation(1, "stalled");
  const store = new FileStore(storage, "key");
  const [id = ""] = await store.listSlotIds();
  let operationCount = 0;
  const revokeOnce = async () => {
    if (operationCount++ !== revocationIndex) return;
    const revokeSlot = () => store.revokeSlot(id);
    expect(await operationHooks.run(() => {}, revokeSlot)).toBe(true);
  };
  await operationHooks.run(revokeOnce, () => readStore(storage));
  await adopter.close();
  return operationCount > revocationIndex;
}

test.for(["scan", "open"])(
  "a slot that is revoked during another client's %s is not overlooked",
  async (kind) => {
    const readStore = async (storage: FileStorage) => {
      if (kind === "open")
        return expect((await ClientStore.open(storage, "key")).claimSlot().slot.expectsMutations).toBe(true);
      const { slot, scanSlots, close } = createSlot(storage);
      await scanSlots();
      expect(slot.isBlocked || slot.isAdopting).toBe(true);
      await close();
    };
    let revocationIndex = 0;
    while (await revokeDuringRead(revocationIndex, readStore)) revocationIndex++;
    expect(revocationIndex).toBeGreaterThan(1);
  },
);

test("another waiting client's scan of an ended slot does not restart a stalled adopter's timeout", async () => {
  const storage = createStorage();
  const [orphan, adopter] = [createSlot(storage), createSlot(storage)];
  const [ended, later] = [createSlot(storage), createSlot(storage)];
  const store = new FileStore(storage, "key");
  await orphan.saveMutation(1, "orphaned");
  await orphan.close();
  await adopter.scanSlots();
  await adopter.saveMutation(1, "stalled");
  const [adopterId] = await store.listSlotIds();
  await ended.saveMutation(1, "ended");
  await ended.close();
  const endedId = (await store.listSlotIds()).find((id) => id !== adopterId) ?? "";
  await later.scanSlots();
  await vi.advanceTimersByTimeAsync(4_000);
  const releaseLock = await store.lockAdoption(endedId);
  await later.scanSlots();
  await vi.advanceTimersByTimeAsync(1_000);
  // The lock's holder may be adopting that slot, and has its own timeout.
  await later.scanSlots();
  expect(later.slot).toMatchObject({ isBlocked: true, isAdopting: false });
  await releaseLock?.();
  await later.scanSlots();
  expect(later.slot).toMatchObject({ isBlocked: false, isAdopting: true });
  await Promise.all([adopter.close(), later.close()]);
});
