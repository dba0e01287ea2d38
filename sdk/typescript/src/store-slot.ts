// One client's slot: its lock, its writes, and the adoption of slots whose clients have ended.
//
// A mutation is in exactly one slot, because an adoption moves it in one transaction. Its first send, and a report that
// it will never run, each wait for a write of that slot, which fails if the slot is gone. So no mutation is sent under
// two identities, even if a slot is adopted or deleted while its client runs.
//
// Adopted mutations may be the earlier ones of a page that has reloaded. So while one client has or is taking any, the
// others are *blocked*: they adopt nothing, and one that has just started or lost its slot sends no mutation.

import { createSessionId, getMonotonicMs } from "./platform.ts";
import type { ReleaseLock } from "./store-locks.ts";
import type { SavedMutation, SavedState, SavedSubject, Slot, SlotStore, SlotWrite } from "./stored-value.ts";
import { decodeValue, encodeValue, TOMBSTONE_PREFIX } from "./stored-value.ts";
import { canAdoptMutations, readSavedSubject } from "./subject.ts";

/** Maps the id of a request to its mutation, or to `null` for a deletion. */
export type MutationChanges = Map<number, SavedMutation | null>;
export type MutationEntry = [requestId: number, mutation: SavedMutation];

export type WriteResult =
  | { status: "saved"; adoptedMutations: MutationEntry[] }
  /** An orphan has changed, or this slot is gone with the mutations of `lostIds`, and the next write starts a new one. */
  | { status: "refused"; lostIds: Set<number> }
  /** `ClientStore.remove` was called after `ClientStore.open`. */
  | { status: "removed" };

/** A blocked client adopts the slots that block it once they have finished no adopted mutation for this long. */
const STALLED_ADOPTER_TIMEOUT_MS = 5_000;

export interface ScanContext {
  subject: SavedSubject;
  /** Whether the client's mutations wait while it is blocked. */
  isStarting: boolean;
  isConnected: boolean;
  hasMutations: boolean;
  allocateRequestId(): number;
}

/** The key of each slot of this process whose client has closed, by the release of its lock. */
const closingKeys = new Map<Promise<void>, string>();

export async function waitForClosingSlots(key: string): Promise<void> {
  await Promise.all([...closingKeys].map(([release, closingKey]) => closingKey === key && release));
}

/** Calls of `scanSlots` and `writeSlot` must not overlap. */
export class OwnedSlot {
  private id = createSessionId();
  private revision = 0;
  private savedMs: number;
  private queuedMs = Infinity;
  private readonly revisionsAtOpen: Map<string, number>;
  /** Whether any slot had a mutation at `ClientStore.open`, or this client has lost one since. */
  private hasEarlierMutations: boolean;
  /** Maps each slot that blocked the last scan, with its count of adopted mutations, to when a scan first saw that count. */
  private blockage: Map<string, number> | undefined;
  /** The request ids of the adopted mutations in the slot. */
  private readonly adoptedIds = new Set<number>();
  private readonly heldLocks = new Map<string, ReleaseLock>();
  /** The locked slots of clients that have ended, which the next write deletes. */
  private orphans: SlotWrite["adoptedSlots"] = [];
  /** Their mutations, until a write has succeeded. */
  private adoptedMutations: MutationEntry[] = [];
  /** How many of those a rejected write has already moved to this slot. */
  private movedCount = 0;
  /** Whether the last write was rejected, and so may have taken effect. */
  private hasFailed = false;
  /** The mutations that may be in the slot, by request id, in the order of their first writes. */
  private readonly writtenMutations = new Map<number, SavedMutation>();

  constructor(
    private readonly store: SlotStore,
    private readonly key: string,
    slotsAtOpen: Slot[],
  ) {
    this.revisionsAtOpen = new Map(slotsAtOpen.map(({ id, revision }) => [id, revision]));
    this.hasEarlierMutations = slotsAtOpen.some(({ mutations }) => mutations.length > 0);
    // The device's clock may have been set back.
    this.savedMs = Math.max(0, ...slotsAtOpen.map(({ savedMs }) => savedMs + 1));
  }

  get isAdopting(): boolean {
    return this.adoptedMutations.length > 0;
  }

  get isBlocked(): boolean {
    return this.blockage !== undefined;
  }

  /** Whether other slots may have mutations that precede those of this client. */
  get expectsMutations(): boolean {
    return this.hasEarlierMutations || this.isBlocked;
  }

  /** Returns the id from which the outcomes of `session` must be kept, because the next client would ask for them. */
  getLowestSavedId(session: string): number | undefined {
    for (const { id, body } of this.writtenMutations.values()) if (body.session === session) return id;
    return undefined;
  }

  /** Locks the slots of `subject` whose clients have ended, for the next write to adopt. Returns whether a write is due. */
  async scanSlots(context: ScanContext): Promise<boolean> {
    await waitForClosingSlots(this.key);
    await this.resolveFailedWrite();
    const ids = await this.store.listSlotIds();
    const otherIds = ids.filter((id) => !this.heldLocks.has(id) && !id.startsWith(TOMBSTONE_PREFIX));
    let hasRevoked = false;
    try {
      if (this.orphans.length === 0) hasRevoked = await this.findOrphans(otherIds, context);
    } finally {
      await this.releaseLocks();
    }
    if (hasRevoked) return this.scanSlots(context);
    return this.orphans.length > 0 || !ids.includes(this.id);
  }

  /** Returns whether it has revoked a slot instead, which the next scan finds under its new id. */
  private async findOrphans(ids: string[], context: ScanContext): Promise<boolean> {
    const holders = new Map<string, "owner" | "adopter" | undefined>();
    for (const id of ids) holders.set(id, await this.lockOrphan(id));
    const needsSlots = ids.some((id) => context.isStarting || holders.get(id) === undefined);
    const allSlots = needsSlots ? await this.store.readSlots(ids) : [];
    const slots = allSlots
      .filter(({ state }) =>
        canAdoptMutations(context.subject, readSavedSubject(decodeValue<SavedState>(state))),
      )
      .sort((left, right) => left.queuedMs - right.queuedMs);
    // Without shared locks, the client of a slot that is unchanged since `open` is presumed to have crashed.
    const hasEnded = ({ id, revision, isClosed }: Slot) =>
      holders.get(id) === undefined &&
      (this.store.hasSharedLocks || isClosed || this.revisionsAtOpen.get(id) === revision);
    const countAdopted = ({ id, isClosed, mutations, adoptedCount = 0 }: Slot) =>
      isClosed || holders.get(id) === "adopter" ? mutations.length : adoptedCount;
    const blockers = slots.filter((slot) => !hasEnded(slot) && countAdopted(slot) > 0);
    // The mutations of a slot that has vanished may be in one that `ids` lacks.
    const isComplete = !needsSlots || allSlots.length === ids.length;
    if (blockers.length > 0 || !isComplete) {
      // Each blocker has its own timeout, because another client's scan makes an ended slot a blocker for a moment.
      const [nowMs, previous] = [getMonotonicMs(), context.isConnected ? this.blockage : undefined];
      const descriptions = blockers.map((slot) => `${slot.id} ${countAdopted(slot)}`);
      this.blockage = new Map(descriptions.map((text) => [text, previous?.get(text) ?? nowMs]));
      const isStalled = nowMs - Math.max(...this.blockage.values()) >= STALLED_ADOPTER_TIMEOUT_MS;
      const delaysMutations =
        (context.isStarting && context.hasMutations) ||
        slots.some((slot) => hasEnded(slot) && slot.mutations.length > 0);
      if (!(isComplete && isStalled && delaysMutations)) return false;
      const revokeSlot = this.store.revokeSlot?.bind(this.store);
      if (revokeSlot) return (await Promise.all(blockers.map(({ id }) => revokeSlot(id)))).includes(true);
    }
    this.blockage = undefined;
    for (const slot of slots.filter((slot) => hasEnded(slot) || blockers.includes(slot))) {
      const { id, revision, queuedMs, mutations } = slot;
      this.orphans.push({ id, revision });
      this.hasEarlierMutations ||= mutations.length > 0;
      if (mutations.length > 0) this.queuedMs = Math.min(this.queuedMs, queuedMs);
      for (const [, text] of mutations)
        this.adoptedMutations.push([context.allocateRequestId(), decodeValue(text)]);
    }
    return false;
  }

  /** Writes `state` and `changes`, and adopts the orphans. Unless it succeeds, the next write must repeat `changes`. */
  async writeSlot(state: string, changes: MutationChanges, isClosed: boolean): Promise<WriteResult> {
    await this.resolveFailedWrite();
    // A removal can delete the lock of a slot that has no write yet.
    while (!this.heldLocks.has(this.id) && !(await this.acquireLock(this.id))) this.id = createSessionId();
    for (const id of this.revision === 0 ? await this.store.listSlotIds() : [])
      if (id.startsWith(TOMBSTONE_PREFIX) && !this.revisionsAtOpen.has(id)) return { status: "removed" };
    this.savedMs = Math.max(this.savedMs, Date.now());
    this.queuedMs = Math.min(this.queuedMs, this.savedMs);
    const { id, revision, savedMs, queuedMs } = this;
    const allChanges = [...this.adoptedMutations, ...changes];
    const finishedIds = [...changes.keys()].filter((id) => this.adoptedIds.has(id) && !changes.get(id));
    const adoptedCount = this.adoptedIds.size + this.adoptedMutations.length - finishedIds.length;
    const write: SlotWrite = {
      header: { id, revision: revision + 1, savedMs, queuedMs, isClosed, adoptedCount, state },
      changes: allChanges.map(([requestId, mutation]) => [requestId, mutation && encodeValue(mutation)]),
      adoptedSlots: this.orphans,
    };
    const recordUncertainChanges = () => {
      for (const [requestId, mutation] of changes)
        if (mutation) this.writtenMutations.set(requestId, mutation);
    };
    const result = await this.store.commitWrite(write).catch((error) => {
      this.hasFailed = true;
      recordUncertainChanges();
      throw error;
    });
    const [isCommitted, isRevoked] = [result === true, result === "revoked"];
    if (isRevoked) recordUncertainChanges();
    const isLost = !isCommitted && (revision === 0 || (await this.readRevision()) !== revision);
    const lostIds = new Set(isLost && (revision > 0 || isRevoked) ? this.writtenMutations.keys() : []);
    for (const requestId of lostIds) this.writtenMutations.delete(requestId);
    if (isLost) [this.id, this.revision, this.queuedMs] = [createSessionId(), 0, Infinity];
    if (isLost) this.adoptedIds.clear();
    this.hasEarlierMutations ||= lostIds.size > 0;
    const adoptedMutations = this.adoptedMutations.splice(isCommitted || isLost ? 0 : this.movedCount);
    [this.orphans, this.movedCount] = [[], this.adoptedMutations.length];
    await this.releaseLocks();
    if (!isCommitted) return { status: "refused", lostIds };
    this.revision++;
    for (const [requestId] of adoptedMutations) this.adoptedIds.add(requestId);
    for (const requestId of finishedIds) this.adoptedIds.delete(requestId);
    for (const [requestId, mutation] of allChanges) {
      if (mutation) this.writtenMutations.set(requestId, mutation);
      else this.writtenMutations.delete(requestId);
    }
    if (this.writtenMutations.size === 0) this.queuedMs = Infinity;
    return { status: "saved", adoptedMutations };
  }

  /** Releases all locks once `finalWrite` has ended, and then settles as it did. */
  closeAfter(finalWrite: Promise<void>): Promise<void> {
    const result = finalWrite.finally(() => this.releaseLocks([]));
    const forgetKey = () => void closingKeys.delete(release);
    const release: Promise<void> = result.then(forgetKey, forgetKey);
    closingKeys.set(release, this.key);
    return result;
  }

  private async resolveFailedWrite(): Promise<void> {
    if (this.hasFailed && (await this.readRevision()) > this.revision) {
      this.revision++;
      [this.orphans, this.movedCount] = [[], this.adoptedMutations.length];
    }
    this.hasFailed = false;
  }

  private async readRevision(): Promise<number> {
    return (await this.store.readSlots([this.id]))[0]?.revision ?? 0;
  }

  private async acquireLock(id: string): Promise<boolean> {
    const releaseLock = await this.store.lockSlot(id, id === this.id);
    if (releaseLock) this.heldLocks.set(id, releaseLock);
    return releaseLock !== undefined;
  }

  /** Takes both locks of another client's slot, or neither. Returns who else holds one. */
  private async lockOrphan(id: string): Promise<"owner" | "adopter" | undefined> {
    const releaseAdoption = await this.store.lockAdoption(id);
    if (releaseAdoption === undefined) return "adopter";
    this.heldLocks.set(id, releaseAdoption);
    const releaseSlot = await this.store.lockSlot(id, false);
    if (releaseSlot === undefined) {
      await this.releaseLocks([...this.heldLocks.keys()].filter((heldId) => heldId !== id));
      return "owner";
    }
    this.heldLocks.set(id, () => Promise.resolve(releaseSlot()).finally(releaseAdoption));
    return undefined;
  }

  /** A release frees its lock even if its cleanup fails, so it must not fail the write that precedes it. */
  private async releaseLocks(keptIds = [this.id, ...this.orphans.map(({ id }) => id)]): Promise<void> {
    const locks = [...this.heldLocks].filter(([id]) => !keptIds.includes(id));
    for (const [id] of locks) this.heldLocks.delete(id);
    await Promise.allSettled(locks.map(([, releaseLock]) => releaseLock()));
  }
}
