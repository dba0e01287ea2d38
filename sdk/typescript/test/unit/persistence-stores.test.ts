// The file and key-value stores against a model, and the recovery of damaged logs.

import { mkdtempSync, readFileSync, rmSync, statSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { expect, onTestFinished, test, vi } from "vitest";
import { ClientStore, FileStorage } from "../../src/node.ts";
import { hashKey } from "../../src/store-file-locks.ts";
import { FileStore } from "../../src/store-files.ts";
import { KeyValueStore } from "../../src/store-key-value.ts";
import { runExclusively } from "../../src/store-locks.ts";
import type { SlotStore, SlotWrite } from "../../src/stored-value.ts";
import { createRandom, createRange } from "../cluster/local-cluster.ts";

const KEY = "../Ann:1";

vi.setConfig({ testTimeout: 120_000 });

function createFileStorage(): { storage: FileStorage; getLogPath(id: string): string } {
  const directory = mkdtempSync(join(tmpdir(), "curlew-store-"));
  onTestFinished(() => rmSync(directory, { recursive: true }));
  return {
    storage: new FileStorage(directory),
    getLogPath: (id) => join(directory, hashKey(KEY), id, "log"),
  };
}

function createWrite(id: string, revision: number, changes: SlotWrite["changes"], state = "{}"): SlotWrite {
  return {
    header: { id, revision, savedMs: 0, queuedMs: 0, isClosed: false, state },
    changes,
    adoptedSlots: [],
  };
}

/** Returns a store that holds the slot `a`, with one write for each of `texts`. */
async function writeLog(storage: FileStorage, texts: string[]): Promise<FileStore> {
  const store = new FileStore(storage, KEY);
  const releaseLock = await store.lockSlot("a", true);
  onTestFinished(async () => void (await releaseLock?.()));
  for (const [index, text] of texts.entries())
    await store.commitWrite(createWrite("a", index + 1, [[0, text]]));
  return store;
}

test.for(["file", "key-value"])(
  "the %s store returns what seeded writes and adoptions left",
  async (kind) => {
    const { storage } = createFileStorage();
    const items = new Map<string, string>();
    const keyValueStorage = { getItem: items.get.bind(items), setItem: items.set.bind(items) };
    const openStore = (): SlotStore =>
      kind === "file" ? new FileStore(storage, KEY) : new KeyValueStore(keyValueStorage, KEY, runExclusively);
    const random = createRandom(27);
    const model = new Map<number, string>();
    let adoptedSlots: SlotWrite["adoptedSlots"] = [];
    for (const id of ["a", "b", "c", "d"]) {
      const store = openStore();
      const releaseLock = await store.lockSlot(id, true);
      expect(await openStore().lockSlot(id, false)).toBeUndefined();
      for (const revision of createRange(1, 30)) {
        const requestId = random.drawInteger(20) - 10;
        const text = random.drawItem([null, null, "", 'a\n"b"\\', "\u2028\0", "\ud800", "é😀"]);
        const write = createWrite(id, revision, [...(revision === 1 ? model : []), [requestId, text]]);
        expect(await store.commitWrite({ ...write, adoptedSlots: adoptedSlots.splice(0) })).toBe(true);
        if (text === null) model.delete(requestId);
        else model.set(requestId, text);
        const mutations = [...model].sort(([left], [right]) => left - right);
        expect(await openStore().readSlots()).toEqual([{ ...write.header, mutations }]);
      }
      const adoption = { ...createWrite(id, 31, []), adoptedSlots: [{ id: "missing", revision: 1 }] };
      expect(await store.commitWrite(adoption)).toBe(false);
      adoptedSlots = [{ id, revision: 30 }];
      await releaseLock?.();
    }
  },
);

test("a log whose last append is cut or zeroed at any byte has the write before it", async () => {
  const { storage, getLogPath } = createFileStorage();
  const store = await writeLog(storage, ["first", "second", "é😀"]);
  const bytes = readFileSync(getLogPath("a"));
  for (let length = bytes.lastIndexOf("\n", -2) + 1; length < bytes.length - 1; length++) {
    for (const damagedBytes of [bytes.subarray(0, length), Buffer.from(bytes).fill(0, length)]) {
      writeFileSync(getLogPath("a"), damagedBytes);
      expect(await store.readSlots()).toMatchObject([{ revision: 2, mutations: [[0, "second"]] }]);
    }
  }
});

test("a log that is corrupt before its last line is refused, until its key is removed", async () => {
  const { storage, getLogPath } = createFileStorage();
  await writeLog(storage, ["first", "second", "third"]);
  writeFileSync(getLogPath("a"), readFileSync(getLogPath("a"), "utf8").replace("second", "\0"));
  await expect(ClientStore.open(storage, KEY)).rejects.toThrow(`line 2 of ${getLogPath("a")} is corrupt`);
  await ClientStore.remove(storage, KEY);
  expect((await ClientStore.open(storage, KEY)).appState).toBeUndefined();
});

test("a log is compacted", async () => {
  const { storage, getLogPath } = createFileStorage();
  const texts = createRange(0, 50).map((index) => String(index).padEnd(100_000));
  expect(await (await writeLog(storage, texts)).readSlots()).toMatchObject([
    { mutations: [[0, texts.at(-1)]] },
  ]);
  expect(statSync(getLogPath("a")).size).toBeLessThan(1_500_000);
});

test("a storage of another kind is refused", async () => {
  await expect(ClientStore.open("./state" as never, KEY)).rejects.toThrow(
    "storage must be indexedDB, a FileStorage",
  );
});
