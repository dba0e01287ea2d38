// One key of the host's storage, which several clients may read and update at the same time.

import { host, type LockManager, Timer } from "./platform.ts";

/** `localStorage` and React Native's `AsyncStorage` are such objects. `setItem` must be atomic. */
export interface KeyValueStorage {
  getItem(key: string): string | null | undefined | Promise<string | null | undefined>;
  setItem(key: string, value: string): unknown;
}

export interface ValueFormat<Value> {
  /** `text` is `undefined` if the key has no value. */
  parse(text: string | undefined): Value;
  stringify(value: Value): string;
}

/** How long another tab's write may take to become visible. */
const PROPAGATION_TIMEOUT_MS = 2_000;
const PROPAGATION_POLL_MS = 5;

/** What the clients of one storage object in this process share. */
interface LocalState {
  lastUpdate: Promise<unknown>;
  runningOwners: Set<string>;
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
  private cache: { text: string | undefined; value: Value } | undefined;
  private releaseRevisionLock: (() => void) | undefined;
  private readonly revisionTimer = new Timer();

  constructor(
    private readonly storage: KeyValueStorage,
    private readonly key: string,
    private readonly format: ValueFormat<Value>,
  ) {
    this.localState = localStates.get(storage) ?? { lastUpdate: Promise.resolve(), runningOwners: new Set() };
    localStates.set(storage, this.localState);
  }

  /** Whether the exclusion and `listRunningOwners` cover every client of the storage. */
  get hasGlobalLocks(): boolean {
    return this.locks !== undefined;
  }

  /** Marks `owner` as running until the result's function is called, or the tab or process ends. */
  async registerOwner(owner: string): Promise<() => void> {
    this.localState.runningOwners.add(owner);
    const release = this.locks && (await acquireLock(this.locks, this.getLockName("owner", owner), "shared"));
    return () => {
      this.localState.runningOwners.delete(owner);
      release?.();
    };
  }

  async listRunningOwners(): Promise<string[]> {
    return [...this.localState.runningOwners, ...(await this.listLockSuffixes("owner"))];
  }

  async readValue(): Promise<Value> {
    const text = (await this.storage.getItem(this.key)) ?? undefined;
    if (this.cache === undefined || this.cache.text !== text)
      this.cache = { text, value: this.format.parse(text) };
    return this.cache.value;
  }

  /** Replaces the value with the result of `update`, unless that is `undefined`. */
  updateValue(update: (value: Value) => Promise<Value | undefined> | Value | undefined): Promise<void> {
    const runUpdate = async () => {
      const newestRevision = Math.max(0, ...(await this.listLockSuffixes("revision")).map(Number));
      const oldValue = await this.readRevision(newestRevision);
      const value = await update(oldValue);
      const revision = Math.max(oldValue.revision ?? 0, newestRevision) + 1;
      if (value) await this.writeValue({ ...value, revision }, revision);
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
  private async readRevision(revision: number): Promise<Value> {
    for (let waitedMs = 0; ; waitedMs += PROPAGATION_POLL_MS) {
      const value = await this.readValue();
      // The revision never appears if the application has removed the key.
      if ((value.revision ?? 0) >= revision || waitedMs >= PROPAGATION_TIMEOUT_MS) return value;
      await sleep(PROPAGATION_POLL_MS);
    }
  }

  private async writeValue(value: Value, revision: number): Promise<void> {
    const text = this.format.stringify(value);
    await this.storage.setItem(this.key, text);
    this.cache = { text, value };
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
