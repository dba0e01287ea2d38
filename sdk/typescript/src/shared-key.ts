// One key of the host's storage, which several clients may read and update at the same time.

import { DurableCopy } from "./durable-copy.ts";
import { listOwnersOfLeftPages, trackPage } from "./left-pages.ts";
import { host, type LockManager, Timer } from "./platform.ts";

/**
 * `localStorage` and React Native's `AsyncStorage` are such objects. `setItem` must be atomic, and durable
 * when it returns or resolves. That of `localStorage` is not, so the client keeps a copy of it in IndexedDB.
 */
export interface KeyValueStorage {
  getItem(key: string): string | null | undefined | Promise<string | null | undefined>;
  setItem(key: string, value: string): unknown;
}

export interface ValueFormat<Value> {
  /** `text` is `undefined` if the key has no value. */
  parse(text: string | undefined): Value;
  stringify(value: Value): string;
  /** Returns the value of a removed key, given those of its earlier values that are known. */
  createClearedValue(values: Value[]): Value;
}

/** How long another tab's write may take to become visible. */
const PROPAGATION_TIMEOUT_MS = 2_000;
const PROPAGATION_POLL_MS = 5;
/**
 * The removal of a key advances its revision to the next multiple of this, past any write that the page has not seen.
 * A new key starts at the first multiple, past the removed values of a library without the durable copy.
 */
const REVISIONS_PER_REMOVAL = 2 ** 32;

/** What the clients of one storage object in this process share. */
interface LocalState {
  lastUpdate: Promise<unknown>;
  runningOwners: Set<string>;
  /** The last writes of the clients that are closing. They never reject. */
  finalWrites: Set<Promise<void>>;
  /** At least the last request id of each client that has closed. It increases with each. */
  closedIdBound: number;
  durableCopy: DurableCopy | undefined;
}

/** The newer of the storage's value and that of its durable copy, with the texts of both. */
interface Snapshot<Value> {
  text: string | undefined;
  durableText: string | undefined;
  value: Value;
}

const localStates = new WeakMap<KeyValueStorage, LocalState>();

export function sleep(delayMs: number): Promise<void> {
  return new Promise((resolve) => new Timer().start(delayMs, resolve));
}

/** Resolves, once the lock is held, with the function that releases it. */
function acquireLock(locks: LockManager, name: string, mode: "shared" | "exclusive"): Promise<() => void> {
  return new Promise((resolve, reject) => {
    locks.request(name, { mode }, () => new Promise<void>((release) => resolve(release))).catch(reject);
  });
}

/** Updates exclude each other within a process, and among the tabs of a browser that has Web Locks. */
export class SharedKey<Value extends { revision?: number }> {
  /** Servers have Web Locks too, but those do not span processes. */
  private readonly locks = host.isSecureContext ? host.navigator?.locks : undefined;
  private readonly localState: LocalState;
  private cache: Snapshot<Value> | undefined;
  private releaseRevisionLock: (() => void) | undefined;
  private readonly revisionTimer = new Timer();

  constructor(
    private readonly storage: KeyValueStorage,
    private readonly key: string,
    private readonly format: ValueFormat<Value>,
  ) {
    this.localState = localStates.get(storage) ?? {
      lastUpdate: Promise.resolve(),
      runningOwners: new Set(),
      finalWrites: new Set(),
      closedIdBound: 0,
      durableCopy: DurableCopy.createFor(storage),
    };
    localStates.set(storage, this.localState);
  }

  /** Whether the exclusion and `listRunningOwners` cover every client of the storage. */
  get hasGlobalLocks(): boolean {
    return this.locks !== undefined;
  }

  /** Marks `owner` as running until the result's function is called, or the page or process ends. */
  async registerOwner(owner: string): Promise<() => void> {
    this.localState.runningOwners.add(owner);
    const stopTracking = trackPage(owner);
    const release = this.locks && (await acquireLock(this.locks, this.getLockName("owner", owner), "shared"));
    return () => {
      this.localState.runningOwners.delete(owner);
      stopTracking();
      release?.();
    };
  }

  async listRunningOwners(): Promise<string[]> {
    const lockHolders = await this.listLockSuffixes("owner");
    const leftOwners = listOwnersOfLeftPages();
    return [...this.localState.runningOwners, ...lockHolders.filter((owner) => !leftOwners.includes(owner))];
  }

  get closedIdBound(): number {
    return this.localState.closedIdBound;
  }

  /**
   * Makes `waitForFinalWrites` of this process wait for `finalWrite`, which must not reject. `lastId` is the last
   * request id of its client.
   */
  addFinalWrite(finalWrite: Promise<void>, lastId: number): void {
    const { finalWrites, closedIdBound } = this.localState;
    this.localState.closedIdBound = Math.max(closedIdBound + 1, lastId);
    finalWrites.add(finalWrite);
    finalWrite.then(() => finalWrites.delete(finalWrite));
  }

  async waitForFinalWrites(): Promise<void> {
    await Promise.all(this.localState.finalWrites);
  }

  async readValue(): Promise<Value> {
    return (await this.readSnapshot()).value;
  }

  /**
   * Replaces the value with the result of `update`, unless that is `undefined`. `update` is called again if
   * the durable copy shows that another client has written meanwhile.
   */
  updateValue(update: (value: Value) => Promise<Value | undefined> | Value | undefined): Promise<void> {
    const runUpdate = async () => {
      for (;;) {
        const newestRevision = Math.max(0, ...(await this.listLockSuffixes("revision")).map(Number));
        const snapshot = await this.readRevision(newestRevision);
        const value = await update(snapshot.value);
        const revision = Math.max(snapshot.value.revision ?? REVISIONS_PER_REMOVAL, newestRevision) + 1;
        if (value === undefined) return;
        if (await this.writeValue({ ...value, revision }, snapshot)) return this.publishRevision(revision);
      }
    };
    const { locks, localState } = this;
    const result = localState.lastUpdate.then(() =>
      locks ? locks.request(this.getLockName("update"), { mode: "exclusive" }, runUpdate) : runUpdate(),
    );
    localState.lastUpdate = result.catch(() => {});
    return result;
  }

  /**
   * A browser passes a lock and a write of `localStorage` to the next tab separately, and in any order. So
   * each writer publishes its revision as the name of a lock, and the next one waits to read that revision.
   */
  private async readRevision(revision: number): Promise<Snapshot<Value>> {
    for (let waitedMs = 0; ; waitedMs += PROPAGATION_POLL_MS) {
      const snapshot = await this.readSnapshot();
      // The revision never appears if the application has removed the key.
      if ((snapshot.value.revision ?? 0) >= revision || waitedMs >= PROPAGATION_TIMEOUT_MS) return snapshot;
      await sleep(PROPAGATION_POLL_MS);
    }
  }

  /** The storage's own value is the newer one if a library without the durable copy wrote it. */
  private async readSnapshot(): Promise<Snapshot<Value>> {
    const durableText = await this.localState.durableCopy?.readText(this.key);
    const text = (await this.storage.getItem(this.key)) ?? undefined;
    if (text !== undefined) this.watchKey(text);
    if (this.cache && this.cache.text === text && this.cache.durableText === durableText) return this.cache;
    let value = this.format.parse(text);
    if (durableText !== undefined && durableText !== text) {
      const durableValue = this.format.parse(durableText);
      if ((durableValue.revision ?? 0) >= (value.revision ?? 0)) value = durableValue;
    }
    this.cache = { text, durableText, value };
    return this.cache;
  }

  /** Returns `false`, and writes nothing, if the durable copy has changed since `snapshot`. */
  private async writeValue(value: Value, snapshot: Snapshot<Value>): Promise<boolean> {
    const { durableCopy } = this.localState;
    const text = this.format.stringify(value);
    if (durableCopy && snapshot.text === undefined && !durableCopy.isWatching(this.key)) {
      // Only the removal of a key that `localStorage` has can be detected, and `text` may exceed its quota.
      const revision = snapshot.value.revision ?? REVISIONS_PER_REMOVAL;
      const placeholder = this.format.stringify({ ...this.format.parse(undefined), revision });
      await this.storage.setItem(this.key, placeholder);
      this.watchKey(placeholder);
    }
    if (durableCopy && !(await durableCopy.replaceText(this.key, snapshot.durableText, text))) return false;
    try {
      await this.storage.setItem(this.key, text);
      this.watchKey(text);
    } catch (error) {
      // The write has taken effect if the durable copy has it, even past the quota of `localStorage`.
      if (durableCopy === undefined) throw error;
    }
    this.cache = { text, durableText: durableCopy && text, value };
    return true;
  }

  private watchKey(text: string): void {
    const createTombstone = this.createTombstone.bind(this);
    this.localState.durableCopy?.watchKey(this.key, { text, createTombstone });
  }

  /** All tabs compute the same revision, so one that sees the removal late does not supersede a later write. */
  private createTombstone(removedText: string, durableText?: string): string {
    const parseIfReadable = (text: string | undefined) => {
      try {
        return this.format.parse(text);
      } catch {
        // Removing the key is also how an application discards an unreadable value.
        return this.format.parse(undefined);
      }
    };
    const removedValue = parseIfReadable(removedText);
    const removedRevision = removedValue.revision ?? 0;
    const revision = (Math.floor(removedRevision / REVISIONS_PER_REMOVAL) + 1) * REVISIONS_PER_REMOVAL;
    const value = this.format.createClearedValue([removedValue, parseIfReadable(durableText)]);
    return this.format.stringify({ ...value, revision });
  }

  private async publishRevision(revision: number): Promise<void> {
    if (this.locks === undefined) return;
    const release = await acquireLock(this.locks, this.getLockName("revision", String(revision)), "shared");
    this.releaseRevisionLock?.();
    this.releaseRevisionLock = release;
    this.revisionTimer.start(PROPAGATION_TIMEOUT_MS, release);
  }

  private getLockName(purpose: string, suffix = ""): string {
    return `curlew ${purpose} ${JSON.stringify(this.key)} ${suffix}`;
  }

  private async listLockSuffixes(purpose: string): Promise<string[]> {
    const prefix = this.getLockName(purpose);
    const { held = [] } = (await this.locks?.query()) ?? {};
    return held.flatMap(({ name }) => (name?.startsWith(prefix) ? name.slice(prefix.length) : []));
  }
}
