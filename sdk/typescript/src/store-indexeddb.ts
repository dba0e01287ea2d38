// The store for browsers. One object store has these records:
//
//   [key, generation, "header", slot id]                 a `SlotHeader`
//   [key, generation, "mutation", slot id, request id]   an item of `Slot.mutations`
//   key                                                  the value of an older library, or `MARKER` once it is imported
//
// A key has at most one generation, which is random.

import { createSessionId, host } from "./platform.ts";
import { acquireLock, getWebLocks, type ReleaseLock } from "./store-locks.ts";
import { formatSlots, parseSlots } from "./store-text.ts";
import type { Slot, SlotHeader, SlotStore, SlotWrite } from "./stored-value.ts";
import { listExpectedRevisions } from "./stored-value.ts";

const DATABASE_NAME = "curlew";
const STORE_NAME = "values";
/** Older libraries refuse this value, so a tab that still runs one cannot save or first send a mutation. */
const MARKER = formatSlots([]);

type Prefix = [key: string, generation: string];
type Action<Result> = (records: IDBObjectStore, prefix: Prefix) => Promise<Result>;

let database: Promise<IDBDatabase> | undefined;

/** Returns `undefined` in a worker, and if access is denied. */
export function getLocalStorage(): typeof host.localStorage {
  try {
    return host.localStorage;
  } catch {
    return undefined;
  }
}

/** An array sorts after every string and number. */
function createPrefixRange(...prefix: string[]): IDBKeyRange {
  return IDBKeyRange.bound(prefix, [...prefix, []]);
}

function waitForResult<Result>(request: IDBRequest<Result>): Promise<Result> {
  return new Promise((resolve, reject) => {
    request.onsuccess = () => resolve(request.result);
    request.onerror = () => reject(request.error);
  });
}

async function openDatabase(): Promise<IDBDatabase> {
  const request = indexedDB.open(DATABASE_NAME);
  request.onupgradeneeded = () => request.result.createObjectStore(STORE_NAME);
  const connection = await waitForResult<IDBDatabase>(request);
  connection.onversionchange = connection.onclose = closeDatabase;
  return connection;
}

function closeDatabase(): void {
  database?.then((connection) => connection.close()).catch(() => {});
  database = undefined;
}

/** Resolves once the requests of `action` are on the disk. If `action` throws, none takes effect. */
async function runTransaction<Result>(isWrite: boolean, action: (records: IDBObjectStore) => Result) {
  let transaction: IDBTransaction | undefined;
  try {
    database ??= openDatabase();
    const mode = isWrite ? "readwrite" : "readonly";
    transaction = (await database).transaction(STORE_NAME, mode, { durability: "strict" });
    const end = new Promise<{ type: string }>((resolve) => {
      Object.assign(transaction as IDBTransaction, { oncomplete: resolve, onabort: resolve });
    });
    const result = await action(transaction.objectStore(STORE_NAME));
    // A page that is being left runs no further task, in which the transaction would commit by itself.
    transaction.commit?.();
    if ((await end).type === "complete") return result;
    throw transaction.error ?? new Error("the IndexedDB transaction was aborted");
  } catch (error) {
    // The browser may have closed the connection, and `abort` throws if the transaction has ended.
    closeDatabase();
    await new Promise((resolve) => resolve(transaction?.abort())).catch(() => {});
    throw error;
  }
}

function putSlot(records: IDBObjectStore, prefix: Prefix, header: SlotHeader, rows: SlotWrite["changes"]) {
  records.put(header, [...prefix, "header", header.id]);
  for (const row of rows) {
    if (row[1] === null) records.delete([...prefix, "mutation", header.id, row[0]]);
    else records.put(row, [...prefix, "mutation", header.id, row[0]]);
  }
}

async function readSlotIds(records: IDBObjectStore, prefix: Prefix): Promise<string[]> {
  const keys = await waitForResult(records.getAllKeys(createPrefixRange(...prefix, "header")));
  return (keys as [...Prefix, "header", string][]).map(([, , , id]) => id);
}

export class IndexedDbStore implements SlotStore {
  readonly hasSharedLocks = getWebLocks() !== undefined;

  constructor(private readonly key: string) {}

  lockSlot(id: string): Promise<ReleaseLock | undefined> {
    return acquireLock(indexedDB, `curlew slot ${id} ${this.key}`);
  }

  lockAdoption(id: string): Promise<ReleaseLock | undefined> {
    return acquireLock(indexedDB, `curlew adoption ${id} ${this.key}`);
  }

  listSlotIds(): Promise<string[]> {
    return this.accessRecords(false, readSlotIds);
  }

  async readSlots(ids?: string[]): Promise<Slot[]> {
    if (ids === undefined) await this.importValue();
    return this.accessRecords(false, async (records, prefix) => {
      const slots: Slot[] = [];
      for (const id of ids ?? (await readSlotIds(records, prefix))) {
        const header = await waitForResult<SlotHeader | undefined>(records.get([...prefix, "header", id]));
        const range = createPrefixRange(...prefix, "mutation", id);
        if (header) slots.push({ ...header, mutations: await waitForResult(records.getAll(range)) });
      }
      return slots;
    });
  }

  commitWrite(write: SlotWrite): Promise<boolean> {
    return this.accessRecords(true, async (records, prefix) => {
      for (const { id, revision } of listExpectedRevisions(write)) {
        const header = await waitForResult<SlotHeader | undefined>(records.get([...prefix, "header", id]));
        if ((header?.revision ?? 0) !== revision) return false;
      }
      for (const { id } of write.adoptedSlots)
        for (const kind of ["header", "mutation"]) records.delete(createPrefixRange(...prefix, kind, id));
      putSlot(records, prefix, write.header, write.changes);
      return true;
    });
  }

  async replaceSlots(header: SlotHeader): Promise<void> {
    await this.accessRecords(true, async (records, prefix) => {
      records.delete(createPrefixRange(this.key));
      records.put(MARKER, this.key);
      putSlot(records, prefix, header, []);
    });
    await this.importValue();
  }

  /** Older libraries wrote to `localStorage`, or first to IndexedDB and then there. The higher revision is the newer. */
  private async importValue(): Promise<void> {
    await this.accessRecords(true, async (records, prefix) => {
      const durableText = await waitForResult<string | undefined>(records.get(this.key));
      const texts = durableText === MARKER ? [] : [durableText, getLocalStorage()?.getItem(this.key)];
      const [slots = []] = texts
        .map((text) => parseSlots(this.key, text))
        .sort(([left], [right]) => (right?.revision ?? 0) - (left?.revision ?? 0));
      for (const { mutations, ...header } of slots) putSlot(records, prefix, header, mutations);
      if (slots.length > 0) records.put(MARKER, this.key);
    });
    if (getLocalStorage()?.getItem(this.key)) getLocalStorage()?.setItem(this.key, MARKER);
  }

  private async accessRecords<Result>(isWrite: boolean, action: Action<Result>): Promise<Result> {
    return runTransaction(isWrite, async (records) => {
      const keys = await waitForResult(records.getAllKeys(createPrefixRange(this.key), 1));
      const prefix: Prefix = [this.key, (keys as Prefix[])[0]?.[1] ?? createSessionId()];
      return action(records, prefix);
    });
  }
}
