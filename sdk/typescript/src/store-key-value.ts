// The store for React Native and other key-value storages. All slots of a key are one value, so a write is atomic.

import { importSharedValue } from "./store-import.ts";
import { acquireSlotLock, getWebLocks, type ReleaseLock, type RunExclusively } from "./store-locks.ts";
import {
  FORMAT_VERSION,
  listExpectedRevisions,
  type Slot,
  type SlotHeader,
  type SlotStore,
  type SlotWrite,
} from "./stored-value.ts";

/** React Native's `AsyncStorage` is such an object. `setItem` must be atomic, and durable when it returns or resolves. */
export interface KeyValueStorage {
  getItem(key: string): string | null | undefined | Promise<string | null | undefined>;
  setItem(key: string, value: string): unknown;
}

type MutationRow = [slotId: string, requestId: number, text: string];

interface Tables {
  slots: SlotHeader[];
  mutations: MutationRow[];
}

function parseTables(key: string, text: string | undefined): Tables {
  if (text === undefined) return { slots: [], mutations: [] };
  const value = JSON.parse(text);
  if (value?.version === FORMAT_VERSION) return value;
  const slots = importSharedValue(key, text);
  return {
    slots: slots.map(({ mutations, ...header }) => header),
    mutations: slots.flatMap(({ id, mutations }) => mutations.map((row): MutationRow => [id, ...row])),
  };
}

export class KeyValueStore implements SlotStore {
  readonly hasSharedLocks = getWebLocks() !== undefined;
  private cache: { text: string | undefined; tables: Tables } | undefined;

  constructor(
    private readonly storage: KeyValueStorage,
    private readonly key: string,
    private readonly runExclusively: RunExclusively,
  ) {}

  lockSlot(id: string): Promise<ReleaseLock | undefined> {
    return acquireSlotLock(this.storage, this.key, id);
  }

  async listSlotIds(): Promise<string[]> {
    return (await this.readTables()).slots.map(({ id }) => id);
  }

  async readSlots(ids?: string[]): Promise<Slot[]> {
    const { slots, mutations } = await this.readTables();
    return slots
      .filter(({ id }) => ids?.includes(id) ?? true)
      .map((header) => {
        const rows = mutations
          .filter(([slotId]) => slotId === header.id)
          .sort((left, right) => left[1] - right[1]);
        return { ...header, mutations: rows.map(([, requestId, text]) => [requestId, text]) };
      });
  }

  commitWrite(write: SlotWrite): Promise<boolean> {
    return this.runExclusively(this.key, async () => {
      const tables = await this.readTables();
      const slots = new Map(tables.slots.map((header) => [header.id, header]));
      for (const { id, revision } of listExpectedRevisions(write)) {
        if ((slots.get(id)?.revision ?? 0) !== revision) return false;
        slots.delete(id);
      }
      const { header } = write;
      const changes = new Map(write.changes);
      const mutations = tables.mutations.filter(([slotId, requestId]) =>
        slotId === header.id ? !changes.has(requestId) : slots.has(slotId),
      );
      for (const [requestId, text] of changes)
        if (text !== null) mutations.push([header.id, requestId, text]);
      await this.writeTables({ slots: [...slots.values(), header], mutations });
      return true;
    });
  }

  replaceSlots(header: SlotHeader): Promise<void> {
    return this.runExclusively(this.key, () => this.writeTables({ slots: [header], mutations: [] }));
  }

  private async readTables(): Promise<Tables> {
    const text = (await this.storage.getItem(this.key)) ?? undefined;
    if (!this.cache || this.cache.text !== text) this.cache = { text, tables: parseTables(this.key, text) };
    return this.cache.tables;
  }

  private async writeTables(tables: Tables): Promise<void> {
    const text = JSON.stringify({ version: FORMAT_VERSION, ...tables });
    await this.storage.setItem(this.key, text);
    this.cache = { text, tables };
  }
}
