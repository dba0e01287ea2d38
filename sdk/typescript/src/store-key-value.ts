// The store for React Native and other key-value storages. All slots of a key are one value, so a write is atomic.

import { acquireLock, getWebLocks, type ReleaseLock, type RunExclusively } from "./store-locks.ts";
import { formatSlots, parseSlots } from "./store-text.ts";
import type { Slot, SlotHeader, SlotStore, SlotWrite } from "./stored-value.ts";
import { applyWrites, listExpectedRevisions } from "./stored-value.ts";

/** React Native's `AsyncStorage` is such an object. `setItem` must be atomic, and durable when it returns or resolves. */
export interface KeyValueStorage {
  getItem(key: string): string | null | undefined | Promise<string | null | undefined>;
  setItem(key: string, value: string): unknown;
}

export class KeyValueStore implements SlotStore {
  readonly hasSharedLocks = getWebLocks() !== undefined;
  private cache: { text: string | null | undefined; slots: Slot[] } = { text: null, slots: [] };

  constructor(
    private readonly storage: KeyValueStorage,
    private readonly key: string,
    private readonly runExclusively: RunExclusively,
  ) {}

  lockSlot(id: string): Promise<ReleaseLock | undefined> {
    return acquireLock(this.storage, `curlew slot ${id} ${this.key}`);
  }

  lockAdoption(id: string): Promise<ReleaseLock | undefined> {
    return acquireLock(this.storage, `curlew adoption ${id} ${this.key}`);
  }

  async listSlotIds(): Promise<string[]> {
    return (await this.readSlots()).map(({ id }) => id);
  }

  async readSlots(ids?: string[]): Promise<Slot[]> {
    const text = await this.storage.getItem(this.key);
    if (this.cache.text !== text) this.cache = { text, slots: parseSlots(this.key, text) };
    return this.cache.slots.filter(({ id }) => ids?.includes(id) ?? true);
  }

  commitWrite(write: SlotWrite): Promise<boolean> {
    return this.runExclusively(this.key, async () => {
      const slots = new Map((await this.readSlots()).map((slot) => [slot.id, slot]));
      const newSlot = applyWrites([write], slots.get(write.header.id)?.mutations);
      for (const { id, revision } of listExpectedRevisions(write)) {
        if ((slots.get(id)?.revision ?? 0) !== revision) return false;
        slots.delete(id);
      }
      await this.writeSlots([...slots.values(), newSlot]);
      return true;
    });
  }

  replaceSlots(header: SlotHeader): Promise<void> {
    return this.runExclusively(this.key, () => this.writeSlots([{ ...header, mutations: [] }]));
  }

  private async writeSlots(slots: Slot[]): Promise<void> {
    this.cache = { text: formatSlots(slots), slots };
    await this.storage.setItem(this.key, this.cache.text as string);
  }
}
