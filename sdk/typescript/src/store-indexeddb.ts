// The store for browsers. One object store has these records:
//
//   [key, generation, "header", slot id]                 a `SlotHeader`
//   [key, generation, "mutation", slot id, request id]   an item of `Slot.mutations`
//   key                                                  the value of an older library, or `MARKER` once it is imported
//
// A key has at most one generation, which is random. It lets a page delete, without a read, exactly what it has seen.

import { createSessionId, host, Timer } from "./platform.ts";
import { importSharedValue } from "./store-import.ts";
import { acquireSlotLock, getWebLocks, type ReleaseLock } from "./store-locks.ts";
import {
  FORMAT_VERSION,
  listExpectedRevisions,
  type Slot,
  type SlotHeader,
  type SlotStore,
  type SlotWrite,
} from "./stored-value.ts";

const DATABASE_NAME = "curlew";
const STORE_NAME = "values";
/** Older libraries refuse this value, so a tab that still runs one cannot save or first send a mutation. */
const MARKER = JSON.stringify({ version: FORMAT_VERSION });
/** A page gets no event for its own change of `localStorage`. */
const MARKER_POLL_MS = 1_000;

interface DatabaseRequest<Result> {
  result: Result;
  error: unknown;
  addEventListener(type: string, listener: () => void): void;
}

interface Records {
  transaction: {
    error: unknown;
    addEventListener(type: string, listener: () => void): void;
    abort(): void;
    commit?(): void;
  };
  get<Value>(key: unknown): DatabaseRequest<Value | undefined>;
  getAll<Value>(range: unknown): DatabaseRequest<Value[]>;
  getAllKeys(range: unknown, count?: number): DatabaseRequest<string[][]>;
  put(value: unknown, key: unknown): unknown;
  delete(keyOrRange: unknown): unknown;
}

interface Database {
  addEventListener(type: string, listener: () => void): void;
  createObjectStore(name: string): unknown;
  transaction(name: string, mode: string, options: object): { objectStore(name: string): Records };
  close(): void;
}

/** The type of the global `indexedDB`. */
export interface DatabaseFactory {
  open(name: string): unknown;
}

let openingDatabase: Promise<Database> | undefined;
let database: Database | undefined;
/** The prefix of each key whose marker this page has seen. A marker that is absent later was not lost in a crash. */
const markedPrefixes = new Map<string, string[]>();
const markerTimer = new Timer();

/** Returns `undefined` in a worker, and if access is denied. */
export function getLocalStorage(): typeof host.localStorage {
  try {
    return host.localStorage;
  } catch {
    return undefined;
  }
}

/** An array sorts after every string and number. */
function createPrefixRange(...prefix: string[]): unknown {
  return host.IDBKeyRange?.bound(prefix, [...prefix, []]);
}

function waitForResult<Result>(request: DatabaseRequest<Result>): Promise<Result> {
  return new Promise((resolve, reject) => {
    request.addEventListener("success", () => resolve(request.result));
    request.addEventListener("error", () => reject(request.error));
  });
}

async function openDatabase(): Promise<Database> {
  const request = host.indexedDB?.open(DATABASE_NAME) as DatabaseRequest<Database>;
  request.addEventListener("upgradeneeded", () => request.result.createObjectStore(STORE_NAME));
  database = await waitForResult(request);
  for (const type of ["versionchange", "close"]) database.addEventListener(type, closeDatabase);
  return database;
}

function closeDatabase(): void {
  database?.close();
  database = openingDatabase = undefined;
}

/** Resolves once the requests of `action` are on the disk. If `action` throws, none takes effect. */
async function runTransaction<Result>(
  mode: string,
  action: (records: Records) => Promise<Result>,
): Promise<Result> {
  try {
    openingDatabase ??= openDatabase();
    const records = (await openingDatabase)
      .transaction(STORE_NAME, mode, { durability: "strict" })
      .objectStore(STORE_NAME);
    const { transaction } = records;
    return await new Promise((resolve, reject) => {
      const result = action(records);
      transaction.addEventListener("complete", () => resolve(result));
      transaction.addEventListener("abort", () => reject(transaction.error));
      result.catch(reject);
      // A page that is being left runs no further task, in which the transaction would commit by itself.
      result
        .then(
          () => transaction.commit?.(),
          () => transaction.abort(),
        )
        .catch(reject);
    });
  } catch (error) {
    // The browser may have closed the connection.
    closeDatabase();
    throw error;
  }
}

/** Deletes the slots of each key that the application has removed from `localStorage`. */
async function deleteUnmarkedKeys(): Promise<void> {
  const entries = [...markedPrefixes].filter(([key]) => getLocalStorage()?.getItem(key) === null);
  if (entries.length === 0) return;
  await runTransaction("readwrite", async (records) => {
    for (const [, prefix] of entries) records.delete(createPrefixRange(...prefix));
  });
  for (const [key, prefix] of entries) if (markedPrefixes.get(key) === prefix) markedPrefixes.delete(key);
}

function pollMarkers(): void {
  // The next poll or transaction repeats a deletion that fails.
  deleteUnmarkedKeys().catch(() => {});
  if (markedPrefixes.size > 0) markerTimer.start(MARKER_POLL_MS, pollMarkers);
}

function putSlot(
  records: Records,
  prefix: string[],
  header: SlotHeader,
  changes: SlotWrite["changes"],
): void {
  records.put(header, [...prefix, "header", header.id]);
  for (const change of changes) {
    const recordKey = [...prefix, "mutation", header.id, change[0]];
    if (change[1] === null) records.delete(recordKey);
    else records.put(change, recordKey);
  }
}

async function readSlotIds(records: Records, prefix: string[]): Promise<string[]> {
  const recordKeys = await waitForResult(records.getAllKeys(createPrefixRange(...prefix, "header")));
  return recordKeys.map(([, , , id]) => id as string);
}

export class IndexedDbStore implements SlotStore {
  readonly hasSharedLocks = getWebLocks() !== undefined;

  /** With `followsLocalStorage`, `key` has a marker in `localStorage`, whose removal deletes the slots. */
  constructor(
    private readonly key: string,
    private readonly followsLocalStorage: boolean,
  ) {}

  lockSlot(id: string): Promise<ReleaseLock | undefined> {
    return acquireSlotLock(IndexedDbStore, this.key, id);
  }

  listSlotIds(): Promise<string[]> {
    return this.accessRecords("readonly", readSlotIds);
  }

  async readSlots(ids?: string[]): Promise<Slot[]> {
    if (ids === undefined) await this.importValue();
    return this.accessRecords("readonly", async (records, prefix) => {
      const slots: Slot[] = [];
      for (const id of ids ?? (await readSlotIds(records, prefix))) {
        const header = await waitForResult(records.get<SlotHeader>([...prefix, "header", id]));
        const range = createPrefixRange(...prefix, "mutation", id);
        if (header) slots.push({ ...header, mutations: await waitForResult(records.getAll(range)) });
      }
      return slots;
    });
  }

  commitWrite(write: SlotWrite): Promise<boolean> {
    return this.accessRecords("readwrite", async (records, prefix) => {
      if (this.followsLocalStorage && !markedPrefixes.has(this.key))
        getLocalStorage()?.setItem(this.key, MARKER);
      this.watchMarker(prefix);
      for (const { id, revision } of listExpectedRevisions(write)) {
        const header = await waitForResult(records.get<SlotHeader>([...prefix, "header", id]));
        if ((header?.revision ?? 0) !== revision) return false;
      }
      for (const { id } of write.adoptedSlots)
        for (const kind of ["header", "mutation"]) records.delete(createPrefixRange(...prefix, kind, id));
      putSlot(records, prefix, write.header, write.changes);
      return true;
    });
  }

  async replaceSlots(header: SlotHeader): Promise<void> {
    await this.accessRecords("readwrite", async (records, prefix) => {
      records.delete(createPrefixRange(this.key));
      records.put(MARKER, this.key);
      putSlot(records, prefix, header, []);
    });
    this.overwriteLocalValue();
  }

  /** Older libraries wrote to `localStorage`, or first to IndexedDB and then there. The higher revision is the newer. */
  private async importValue(): Promise<void> {
    await this.accessRecords("readwrite", async (records, prefix) => {
      const durableText = await waitForResult(records.get<string>(this.key));
      if (durableText === MARKER) return;
      const [slots] = [durableText, getLocalStorage()?.getItem(this.key)]
        .flatMap((text) => (text && text !== MARKER ? [importSharedValue(this.key, text)] : []))
        .sort(([left], [right]) => (right as Slot).revision - (left as Slot).revision);
      if (slots === undefined) return;
      for (const { mutations, ...header } of slots) putSlot(records, prefix, header, mutations);
      records.put(MARKER, this.key);
    });
    this.overwriteLocalValue();
  }

  private overwriteLocalValue(): void {
    if (getLocalStorage()?.getItem(this.key)) getLocalStorage()?.setItem(this.key, MARKER);
  }

  private watchMarker(prefix: string[]): void {
    if (!this.followsLocalStorage || !getLocalStorage()?.getItem(this.key)) return;
    markedPrefixes.set(this.key, prefix);
    if (markerTimer.isRunning) return;
    markerTimer.start(MARKER_POLL_MS, pollMarkers);
    for (const type of ["storage", "pagehide", "visibilitychange"])
      host.addEventListener?.(type, pollMarkers);
  }

  /** Runs `action` in a transaction. `prefix` is the key and its generation. */
  private async accessRecords<Result>(
    mode: "readonly" | "readwrite",
    action: (records: Records, prefix: string[]) => Promise<Result>,
  ): Promise<Result> {
    await deleteUnmarkedKeys();
    return runTransaction(mode, async (records) => {
      const [firstKey] = await waitForResult(records.getAllKeys(createPrefixRange(this.key), 1));
      const prefix = [this.key, firstKey?.[1] ?? createSessionId()];
      this.watchMarker(prefix);
      return action(records, prefix);
    });
  }
}
