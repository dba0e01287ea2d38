// Selects the store for a storage, and reads what a new client starts from.
// biome-ignore-all lint/complexity/noThisInStatic: Node has a subclass.

import { createSessionId, host } from "./platform.ts";
import { getLocalStorage, IndexedDbStore } from "./store-indexeddb.ts";
import { type KeyValueStorage, KeyValueStore } from "./store-key-value.ts";
import { runExclusively } from "./store-locks.ts";
import { OwnedSlot, waitForClosingSlots } from "./store-slot.ts";
import type { SavedState, SlotStore } from "./stored-value.ts";
import { decodeValue, encodeValue, TOMBSTONE_PREFIX } from "./stored-value.ts";
import { readSavedSubject } from "./subject.ts";

/** `indexedDB`, a key-value storage, or in Node a `FileStorage`. */
export type ClientStorage = { open(name: string): unknown } | KeyValueStorage | { directory: string };

/** A browser crash can lose its last writes, so the data that was saved through it is in IndexedDB. */
function isLocalStorage(storage: ClientStorage): boolean {
  return host.indexedDB !== undefined && storage !== undefined && storage === getLocalStorage();
}

/** What earlier clients saved under one key, and where one new client saves. */
export class ClientStore<AppState = unknown> {
  protected constructor(
    private readonly state: SavedState,
    private slot: OwnedSlot | undefined,
  ) {}

  /** Use a different `key` for each user. It takes no lock and no mutation. Rejects if `storage` cannot be read. */
  static async open<AppState = unknown>(storage: ClientStorage, key: string): Promise<ClientStore<AppState>> {
    if (isLocalStorage(storage))
      throw new TypeError(
        "storage is localStorage, whose clear() would not delete the saved state: pass indexedDB, which has the same data, and sign out with ClientStore.remove",
      );
    const slotStore = this.createSlotStore(storage, key);
    await waitForClosingSlots(key);
    const slots = (await slotStore.readSlots()).sort((left, right) => left.savedMs - right.savedMs);
    const states = slots.map(({ state }) => decodeValue<SavedState>(state)).reverse();
    const subject = states.find((state) => state.subject !== undefined)?.subject;
    const candidates = states.filter((state) => state.subject === subject).map(readSavedSubject);
    const { issuer, clusterSubject } =
      candidates.find((saved) => (saved.issuer ?? saved.clusterSubject) !== undefined) ?? {};
    const state = { ...(states[0] ?? { rooms: [] }), subject, issuer, clusterSubject };
    return new this(state, new OwnedSlot(slotStore, key, slots));
  }

  /** Deletes the mutations, the cursor and the application's state of `key`. Its running clients then close. */
  static async remove(storage: ClientStorage, key: string): Promise<void> {
    const slotStore = this.createSlotStore(storage, key);
    await waitForClosingSlots(key);
    const [id, state] = [TOMBSTONE_PREFIX + createSessionId(), encodeValue({ rooms: [] })];
    await slotStore.replaceSlots({ id, revision: 1, savedMs: 0, queuedMs: 0, isClosed: true, state });
  }

  protected static createSlotStore(
    storage: ClientStorage,
    key: string,
    runWrite = runExclusively,
  ): SlotStore {
    if (isLocalStorage(storage) || (host.indexedDB && storage === host.indexedDB))
      return new IndexedDbStore(key);
    if (!("getItem" in Object(storage) && "setItem" in storage))
      throw new TypeError("storage must be indexedDB, a FileStorage, or an object with getItem and setItem");
    return new KeyValueStore(storage, key, runWrite);
  }

  /** What `captureState` returned for the last save, or `undefined` at the first start. */
  get appState(): AppState | undefined {
    return this.state.appState as AppState | undefined;
  }

  /** For the client only. A second client would start from an outdated state. */
  claimSlot(): { state: SavedState; slot: OwnedSlot } {
    const { state, slot } = this;
    if (slot === undefined) throw new Error("a ClientStore serves one client: call ClientStore.open again");
    this.slot = undefined;
    return { state, slot };
  }
}
