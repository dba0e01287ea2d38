// One client's part of a saved value, and how the mutations of a client that has ended pass to another.
//
// Each saved mutation has one owner, which alone may send it. A client takes over all the mutations of
// another at once. The previous owner, should it still run, learns of that in its next write, and every first
// send waits for a write. So no mutation is ever sent under two identities.

import { createSessionId } from "./platform.ts";
import { type KeyValueStorage, SharedKey, sleep } from "./shared-key.ts";
import {
  applyTakeover,
  countTakeovers,
  createClearedValue,
  createValueFormat,
  getLocalId,
  type SavedMutation,
  type SavedState,
  type StoredMutation,
  type StoredValue,
  setLocalId,
  type Takeover,
} from "./stored-value.ts";

/** Each restart with pending mutations adds a takeover, which matters only while the old owner runs. */
const MAX_TAKEOVER_COUNT = 64;
/** Without locks, how long after a write another process's concurrent update may still overwrite it. */
const VERIFICATION_DELAY_MS = 50;
/** The local ids for the mutations of clients that close between a store's `open` and the start of its client. */
const RESERVED_ID_COUNT = 65_536;

type Subject = SavedState["subject"];

/** The store that was last opened for each storage and key in this process, until it gets a client. */
const unclaimedStoresByStorage = new WeakMap<KeyValueStorage, Map<string, ClientStore>>();

function describeMutations(mutations: StoredMutation[]): string {
  return mutations.map(({ id, body }) => `${id} ${body.firstSend?.firstSentMs}`).join();
}

function getLastLocalId(mutations: SavedMutation[]): number {
  return mutations.reduce((maximum, mutation) => Math.max(maximum, getLocalId(mutation)), 0);
}

/** Returns `mutation` with `unknown` in place of its failure, if it has one. */
function markFailureUnknown(mutation: SavedMutation): SavedMutation {
  if (!mutation.body.failure) return mutation;
  const message = "another client of the same persistence key may have taken over the call";
  const failure = { source: "system", code: "outcome_unknown", message, outcome: "unknown" } as const;
  return { ...mutation, body: { ...mutation.body, failure } };
}

/** Returns the name under which the cluster runs the mutation at most once. */
function getCallId({ id, body }: SavedMutation): string {
  return `${body.session} ${id}`;
}

/** The mutations of one owner that has ended, and the local ids that they get in the next. */
export interface Adoption {
  owner: string | undefined;
  mutations: StoredMutation[];
  localIds: number[];
}

/** Returns a local id that is above all earlier ones, and at least `minimumId`. */
export type IdAllocator = (minimumId: number) => number;

/** Allocates local ids in the order of `orphans`, and groups them by owner. */
export function planAdoptions(orphans: StoredMutation[], allocateId: IdAllocator): Adoption[] {
  const localIds = orphans.map(({ id }) => allocateId(id));
  return [...new Set(orphans.map(({ owner }) => owner))].map((owner) => ({
    owner,
    mutations: orphans.filter((mutation) => mutation.owner === owner),
    localIds: localIds.filter((_, index) => orphans[index]?.owner === owner),
  }));
}

/** As `planAdoptions`, with the lowest local ids above `lastUsedId`. */
function planAdoptionsAfter(orphans: StoredMutation[], lastUsedId: number): Adoption[] {
  let lastId = lastUsedId;
  return planAdoptions(orphans, (minimumId) => {
    lastId = Math.max(lastId + 1, minimumId);
    return lastId;
  });
}

/** Returns `mutations` with `ownMutations` for those of `owner`. Each keeps its position, and new ones are appended. */
function replaceMutations(
  mutations: StoredMutation[],
  owner: string,
  ownMutations: StoredMutation[],
): StoredMutation[] {
  const remaining = new Map(ownMutations.map((mutation) => [getLocalId(mutation), mutation]));
  const keptMutations = mutations.flatMap((mutation) => {
    if (mutation.owner !== owner) return mutation;
    const replacement = remaining.get(getLocalId(mutation));
    remaining.delete(getLocalId(mutation));
    return replacement ?? [];
  });
  return [...keptMutations, ...remaining.values()];
}

/** What earlier clients saved under one key, and where one new client saves. */
export class ClientStore<AppState = unknown> {
  private owner = createSessionId();
  private readonly unclaimedStores: Map<string, ClientStore>;
  private readonly sharedKey: SharedKey<StoredValue>;
  private loadedState: SavedState = { rooms: [], mutations: [] };
  private registration: Promise<() => void> | undefined;
  /** The result of `describeMutations` for this client's mutations in its last write. */
  private writtenMutations = "";
  /** The highest local id in any of this client's writes. */
  private lastWrittenId = 0;
  /** The highest local id in this client's last successful write, or 0 if that had none of its mutations. */
  private lastSavedId = 0;
  /** The highest local id that was saved and then missing from the value, with or without a takeover record. */
  private lastMissingId = 0;
  /** The highest local id that was taken over, unless that is presumed from the deletion of the key. */
  private lastTransferredId = 0;
  /** The highest local id that was restored, or written with a `firstSend`. */
  private lastSendableId = 0;
  /** The local ids of the mutations that a write, which may have failed, took over and the client has yet to get. */
  private readonly unclaimedIds = new Set<number>();
  /** The number of takeovers, evicted ones included, that preceded this client's last update. */
  private seenTakeoverCount = 0;
  /** The owners at the time of `open`. Without global locks, they are presumed to have crashed. */
  private earlierOwners = new Set<string | undefined>();
  private readonly closedIdBoundAtOpen: number;
  /** Set by `reserveIds`, until a write has succeeded. `adoptions` is planned once, since a failed write may take effect. */
  private reservation: { lastId: number; finalWrites: Promise<void>; adoptions?: Adoption[] } | undefined;
  /** For the client only. The latest takeover of its mutations that a write has found. */
  takeover: Takeover | undefined;

  private constructor(
    storage: KeyValueStorage,
    private readonly key: string,
  ) {
    this.unclaimedStores = unclaimedStoresByStorage.get(storage) ?? new Map();
    unclaimedStoresByStorage.set(storage, this.unclaimedStores);
    this.sharedKey = new SharedKey(storage, key, createValueFormat(key));
    this.closedIdBoundAtOpen = this.sharedKey.closedIdBound;
  }

  /** Use a different `key` for each user. Rejects if the value cannot be read or written. */
  static async open<AppState = unknown>(
    storage: KeyValueStorage,
    key: string,
  ): Promise<ClientStore<AppState>> {
    const store = new ClientStore<AppState>(storage, key);
    await store.loadState();
    store.unclaimedStores.set(key, store);
    return store;
  }

  /** Deletes the mutations, the cursor and the application's state of `key`. Close its clients first. */
  static async remove(storage: KeyValueStorage, key: string): Promise<void> {
    const { sharedKey, unclaimedStores } = new ClientStore(storage, key);
    await sharedKey.waitForFinalWrites();
    await sharedKey.updateValue((value) => createClearedValue([value]));
    unclaimedStores.delete(key);
  }

  /** What `captureState` returned for the last save, or `undefined` at the first start. */
  get appState(): AppState | undefined {
    return this.loadedState.appState as AppState | undefined;
  }

  /** For the client only. Returns whether its mutation with the local id `id` belongs to another client. */
  isTaken(id: number): boolean {
    return id <= (this.takeover?.lastTakenId ?? 0);
  }

  /** For the client only. As `isTaken`, and also true if the record of a takeover may have been deleted. */
  mayBeTaken(id: number): boolean {
    return this.isTaken(id) || id <= this.lastMissingId;
  }

  /** For the client only. As `isTaken`, but false if the key was deleted, since no other client may have it then. */
  isTransferred(id: number): boolean {
    return id <= this.lastTransferredId;
  }

  /** For the client only. A second client would start from an outdated state. */
  claimState(): SavedState {
    if (this.registration) throw new Error("a ClientStore serves one client: call ClientStore.open again");
    const lastStore = this.unclaimedStores.get(this.key);
    if (lastStore === this) this.unclaimedStores.delete(this.key);
    else if (lastStore) this.takeOwnership(lastStore);
    this.lastSavedId = this.lastWrittenId;
    this.registration = this.sharedKey.registerOwner(this.owner);
    return this.loadedState;
  }

  /**
   * For the client only, before its first request. If a client of this process has closed since `open`, the first
   * write takes its mutations over, under ids below those of this client's own.
   */
  reserveIds(allocateId: IdAllocator): void {
    const { closedIdBound } = this.sharedKey;
    if (closedIdBound === this.closedIdBoundAtOpen) return;
    const lastId = allocateId(Math.max(closedIdBound, this.lastWrittenId) + RESERVED_ID_COUNT);
    this.reservation = { lastId, finalWrites: this.sharedKey.waitForFinalWrites() };
  }

  /** For the client only, whose last request id is `lastId`. Lets others take over its mutations after `finalWrite`. */
  releaseState(finalWrite: Promise<void>, lastId: number): void {
    const release = async () => (await this.registration)?.();
    // A failure of the write or of the registration is reported by the write.
    this.sharedKey.addFinalWrite(
      finalWrite.then(release, release).catch(() => {}),
      lastId,
    );
  }

  /**
   * For the client only. `isReleased` marks its last write. Returns the mutations that the client has taken
   * over with this write or a failed one, and must save from now on.
   */
  async writeState(
    savedState: SavedState,
    isReleased: boolean,
    polledAdoptions: Adoption[],
  ): Promise<SavedMutation[]> {
    await this.registration;
    const adoptions = [...(await this.planReservedAdoptions(savedState.subject)), ...polledAdoptions];
    const { mutations, ...state } = savedState;
    const { owner } = this;
    let isShared = false;
    let lastOwnId = 0;
    let adoptedMutations: StoredMutation[] = [];
    const { writtenMutations, lastWrittenId, lastSendableId } = this;
    await this.sharedKey.updateValue((oldValue) => {
      // The function is called again only after an attempt that wrote nothing.
      Object.assign(this, { writtenMutations, lastWrittenId, lastSendableId });
      this.detectTakeover(oldValue, mutations);
      const keptMutations = mutations
        .filter((mutation) => !this.isTaken(getLocalId(mutation)))
        .map((mutation) => (this.mayBeTaken(getLocalId(mutation)) ? markFailureUnknown(mutation) : mutation));
      const value = this.applyAdoptions(oldValue, adoptions);
      adoptedMutations = value.mutations.filter(
        (mutation) => mutation.owner === owner && this.unclaimedIds.has(getLocalId(mutation)),
      );
      const ownMutations = [...keptMutations, ...adoptedMutations]
        .map((mutation) => ({ ...mutation, owner, subject: state.subject, isReleased }))
        .sort((left, right) => getLocalId(left) - getLocalId(right));
      const newMutations = replaceMutations(value.mutations, owner, ownMutations);
      this.recordWrite(newMutations.filter((mutation) => mutation.owner === owner));
      lastOwnId = getLastLocalId(ownMutations);
      const otherCount = newMutations.length - ownMutations.length;
      isShared = otherCount + adoptions.length > 0 || (isReleased && ownMutations.length > 0);
      return { ...value, ...state, mutations: newMutations };
    });
    this.lastSavedId = lastOwnId;
    if (isShared && !this.sharedKey.hasGlobalLocks) {
      await sleep(VERIFICATION_DELAY_MS);
      if (await this.isOutdated()) return this.writeState(savedState, isReleased, polledAdoptions);
    }
    this.reservation = undefined;
    return this.claimMutations(adoptedMutations, adoptions);
  }

  /** For the client only. Returns whether another client has taken over or overwritten its mutations. */
  async isOutdated(): Promise<boolean> {
    const { mutations } = await this.sharedKey.readValue();
    return describeMutations(mutations.filter(({ owner }) => owner === this.owner)) !== this.writtenMutations;
  }

  /** For the client only. Returns the mutations of `subject` whose owners have ended. */
  async listOrphans(subject: Subject): Promise<StoredMutation[]> {
    return this.findOrphans(await this.sharedKey.readValue(), subject);
  }

  /** Loads the state, and takes over the mutations of every owner that has ended. */
  private async loadState(): Promise<void> {
    await this.sharedKey.waitForFinalWrites();
    let adoptions: Adoption[] = [];
    await this.sharedKey.updateValue(async (oldValue) => {
      this.earlierOwners = new Set(oldValue.mutations.map(({ owner }) => owner));
      this.seenTakeoverCount = countTakeovers(oldValue);
      const owned = [oldValue, ...oldValue.mutations].find(({ subject }) => subject !== undefined);
      const orphans = await this.findOrphans(oldValue, owned?.subject);
      adoptions = planAdoptionsAfter(orphans, 0);
      const value = this.applyAdoptions(oldValue, adoptions);
      const mutations = value.mutations.filter(({ owner }) => owner === this.owner);
      this.recordWrite(mutations);
      this.loadedState = { ...value, subject: owned?.subject, mutations };
      return orphans.length > 0 ? value : undefined;
    });
    this.loadedState.mutations = this.claimMutations(this.loadedState.mutations, adoptions);
  }

  /** Leaves the mutations to the client's poll if they do not fit the reserved ids. */
  private async planReservedAdoptions(subject: Subject): Promise<Adoption[]> {
    const { reservation } = this;
    if (reservation === undefined) return [];
    await reservation.finalWrites;
    reservation.adoptions ??= planAdoptionsAfter(await this.listOrphans(subject), this.lastWrittenId);
    return reservation.adoptions.filter(({ localIds }) => localIds.every((id) => id <= reservation.lastId));
  }

  /** Becomes the owner of the mutations that `laterStore`, which may never get a client, took over when it was opened. */
  private takeOwnership(laterStore: ClientStore): void {
    const { owner, writtenMutations, lastWrittenId, lastSendableId, seenTakeoverCount } = laterStore;
    const { mutations, subject } = laterStore.loadedState;
    if (mutations.length === 0 || subject !== this.loadedState.subject) return;
    Object.assign(this, { owner, writtenMutations, lastWrittenId, lastSendableId, seenTakeoverCount });
    this.loadedState.mutations = mutations;
    Object.assign(laterStore, { owner: createSessionId(), writtenMutations: "" });
    laterStore.loadedState.mutations = [];
    laterStore.lastWrittenId = laterStore.lastSendableId = 0;
  }

  private recordWrite(ownMutations: StoredMutation[]): void {
    this.writtenMutations = describeMutations(ownMutations);
    for (const mutation of ownMutations) {
      const localId = getLocalId(mutation);
      this.lastWrittenId = Math.max(this.lastWrittenId, localId);
      if (mutation.body.firstSend) this.lastSendableId = Math.max(this.lastSendableId, localId);
    }
  }

  /** Returns copies of `mutations`, which the client gets as the result of `adoptions`. */
  private claimMutations(mutations: StoredMutation[], adoptions: Adoption[]): SavedMutation[] {
    this.unclaimedIds.clear();
    // An owner that saves again is still running.
    for (const { owner } of adoptions) this.earlierOwners.delete(owner);
    for (const mutation of mutations)
      this.lastSendableId = Math.max(this.lastSendableId, getLocalId(mutation));
    return mutations.map((mutation) => ({ ...mutation, body: { ...mutation.body } }));
  }

  /** Records a new takeover, and applies it to `mutations`, which are about to be written. */
  private detectTakeover(value: StoredValue, mutations: SavedMutation[]): void {
    const { takeovers = [], evictedTakeoverCount = 0 } = value;
    const ids = takeovers.flatMap(({ owner, lastId }) => (owner === this.owner ? lastId : []));
    // If a record was evicted or deleted unread, mutations that have left the value may have been taken over.
    const isKeyDeleted = value.revision === undefined && this.lastSavedId > 0;
    const hasMissedRecord = isKeyDeleted || evictedTakeoverCount > this.seenTakeoverCount;
    const areMutationsGone = !value.mutations.some(({ owner }) => owner === this.owner);
    if (hasMissedRecord && areMutationsGone && this.writtenMutations !== "") ids.push(this.lastWrittenId);
    if (areMutationsGone) {
      // A key that was deleted and written again looks like an overlapping write, so the mutations stay pending.
      this.lastMissingId = Math.max(this.lastMissingId, this.lastSavedId);
      this.lastSavedId = 0;
    }
    this.seenTakeoverCount = countTakeovers(value);
    const lastTakenId = Math.max(0, ...ids);
    if (this.isTaken(lastTakenId)) return;
    if (!isKeyDeleted) this.lastTransferredId = lastTakenId;
    this.takeover = { lastTakenId, lastSendableId: this.lastSendableId, session: createSessionId() };
    applyTakeover(mutations, this.takeover);
  }

  /** Returns the mutations of `subject` whose owners have ended. A mutation with an unknown subject matches any. */
  private async findOrphans(value: StoredValue, subject: Subject): Promise<StoredMutation[]> {
    const candidates = value.mutations.filter(
      (mutation) =>
        mutation.owner !== this.owner && (mutation.subject === subject || mutation.subject === undefined),
    );
    if (candidates.length === 0) return [];
    const runningOwners = new Set<string | undefined>(await this.sharedKey.listRunningOwners());
    const unclaimedStore = this.unclaimedStores.get(this.key);
    const mayHaveEnded = (owner: string | undefined) =>
      !runningOwners.has(owner) &&
      (this.sharedKey.hasGlobalLocks ||
        this.earlierOwners.has(owner) ||
        (owner !== undefined && owner === unclaimedStore?.owner));
    return candidates.filter(({ owner, isReleased }) => isReleased || mayHaveEnded(owner));
  }

  /** Returns the value in which the mutations of `adoptions` are this client's. It skips an outdated adoption. */
  private applyAdoptions(oldValue: StoredValue, adoptions: Adoption[]): StoredValue {
    let value = oldValue;
    for (const { owner, mutations: expectedMutations, localIds } of adoptions) {
      const orphans = value.mutations.filter((mutation) => mutation.owner === owner);
      if (String(orphans.map(getCallId)) !== String(expectedMutations.map(getCallId))) continue;
      // Overlapping writes can leave one mutation with two owners.
      const ownCallIds = new Set(value.mutations.filter(({ owner }) => owner === this.owner).map(getCallId));
      let orphanIndex = 0;
      const mutations = value.mutations.flatMap((mutation) => {
        if (mutation.owner !== owner) return mutation;
        const adopted = setLocalId(mutation, localIds[orphanIndex++] as number);
        return ownCallIds.has(getCallId(mutation))
          ? []
          : { ...adopted, owner: this.owner, isReleased: false };
      });
      for (const localId of localIds) this.unclaimedIds.add(localId);
      const lastId = getLastLocalId(orphans);
      const takeovers = [...(value.takeovers ?? []), { owner, lastId }].slice(-MAX_TAKEOVER_COUNT);
      const evictedTakeoverCount = countTakeovers(value) + 1 - takeovers.length;
      value = {
        ...value,
        mutations,
        takeovers,
        evictedTakeoverCount,
      };
    }
    return value;
  }
}
