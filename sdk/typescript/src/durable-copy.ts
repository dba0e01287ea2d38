// A copy in IndexedDB of the values of `localStorage`, whose own writes reach the disk up to a minute after `setItem`.

import { host, Timer } from "./platform.ts";

const DATABASE_NAME = "curlew";
const STORE_NAME = "values";
/** A page gets no event for its own removal of a key, so it polls. */
const REMOVAL_POLL_MS = 1_000;

interface DatabaseRequest<Result> {
  result: Result;
  error: unknown;
  onsuccess: (() => void) | null;
  onerror: (() => void) | null;
  onupgradeneeded?: (() => void) | null;
}

interface ObjectStore {
  get(key: string): DatabaseRequest<string | undefined>;
  put(text: string, key: string): DatabaseRequest<unknown>;
}

interface Transaction {
  error: unknown;
  oncomplete: (() => void) | null;
  onabort: (() => void) | null;
  objectStore(name: string): ObjectStore;
  commit?(): void;
}

interface Database {
  onversionchange: (() => void) | null;
  createObjectStore(name: string): unknown;
  transaction(name: string, mode: string, options: { durability: string }): Transaction;
  close(): void;
}

/** The part of the IndexedDB API that is used. */
export interface DatabaseFactory {
  open(name: string): DatabaseRequest<Database>;
}

interface WatchedKey {
  /** The last text that this page has seen in `localStorage`. */
  text: string;
  /** Returns the text of an empty value that is newer than `removedText`. `durableText` is the copy that it replaces. */
  createTombstone(removedText: string, durableText?: string): string;
}

export class DurableCopy {
  private database: Promise<Database> | undefined;
  /** The keys that this page has seen in `localStorage`. One that is absent later was removed, not lost in a crash. */
  private readonly watchedKeys = new Map<string, WatchedKey>();
  private readonly pollTimer = new Timer();

  private constructor(private readonly factory: DatabaseFactory) {
    const pollKeys = () => this.pollKeys();
    for (const type of ["storage", "pagehide"]) host.addEventListener?.(type, pollKeys);
    host.document?.addEventListener?.("visibilitychange", pollKeys);
  }

  /** Returns `undefined` unless `storage` is the `localStorage` of a host that has IndexedDB. */
  static createFor(storage: object): DurableCopy | undefined {
    try {
      return host.indexedDB && storage === host.localStorage ? new DurableCopy(host.indexedDB) : undefined;
    } catch {
      // The getter of `localStorage` throws if access is denied, so `storage` is another object.
      return undefined;
    }
  }

  /**
   * Replaces the copy of `key`, which `localStorage` now has, with a tombstone once the application removes the key
   * there. The removal also reaches the disk late, so a crash can bring back any earlier value.
   */
  watchKey(key: string, watchedKey: WatchedKey): void {
    this.watchedKeys.set(key, watchedKey);
    if (!this.pollTimer.isRunning) this.pollTimer.start(REMOVAL_POLL_MS, () => this.pollKeys());
  }

  isWatching(key: string): boolean {
    return this.watchedKeys.has(key);
  }

  async readText(key: string): Promise<string | undefined> {
    await this.deleteIfRemoved(key);
    return this.runTransaction("readonly", (store) => store.get(key));
  }

  /** Writes `text` if the key still has `expectedText`, and resolves once it is on the disk. Returns whether it did. */
  async replaceText(key: string, expectedText: string | undefined, text: string): Promise<boolean> {
    await this.deleteIfRemoved(key);
    const oldText = await this.runTransaction("readwrite", (store) => {
      const request = store.get(key);
      request.onsuccess = () => {
        if (request.result === expectedText) store.put(text, key);
      };
      return request;
    });
    return oldText === expectedText;
  }

  private pollKeys(): void {
    // A deletion that fails is retried by the next poll or read.
    for (const key of [...this.watchedKeys.keys()]) this.deleteIfRemoved(key).catch(() => {});
    if (this.watchedKeys.size > 0) this.pollTimer.start(REMOVAL_POLL_MS, () => this.pollKeys());
  }

  private async deleteIfRemoved(key: string): Promise<void> {
    const watchedKey = this.watchedKeys.get(key);
    if (watchedKey === undefined) return;
    const text = host.localStorage?.getItem(key);
    if (typeof text === "string") watchedKey.text = text;
    if (text !== null) return;
    this.watchedKeys.delete(key);
    try {
      const tombstone = watchedKey.createTombstone(watchedKey.text);
      const durableText = await this.runTransaction("readwrite", (store, transaction) => {
        const request = store.get(key);
        store.put(tombstone, key);
        // A page that is being left runs no further task, in which the transaction would commit by itself.
        transaction.commit?.();
        return request;
      });
      // The copy may have had writes that this page has not seen.
      const mergedTombstone = watchedKey.createTombstone(watchedKey.text, durableText);
      if (mergedTombstone !== tombstone) await this.replaceText(key, tombstone, mergedTombstone);
    } catch (error) {
      this.watchKey(key, watchedKey);
      throw error;
    }
  }

  /** Returns the result of the request that `startRequest` makes, once the transaction is complete. */
  private async runTransaction<Result>(
    mode: "readonly" | "readwrite",
    startRequest: (store: ObjectStore, transaction: Transaction) => DatabaseRequest<Result>,
  ): Promise<Result> {
    this.database ??= this.openDatabase();
    try {
      const transaction = (await this.database).transaction(STORE_NAME, mode, { durability: "strict" });
      const request = startRequest(transaction.objectStore(STORE_NAME), transaction);
      return await new Promise((resolve, reject) => {
        transaction.oncomplete = () => resolve(request.result);
        transaction.onabort = () => reject(transaction.error);
      });
    } catch (error) {
      // The browser may have closed the connection.
      this.closeDatabase();
      throw error;
    }
  }

  private openDatabase(): Promise<Database> {
    return new Promise((resolve, reject) => {
      const request = this.factory.open(DATABASE_NAME);
      request.onupgradeneeded = () => request.result.createObjectStore(STORE_NAME);
      request.onerror = () => reject(request.error);
      request.onsuccess = () => {
        request.result.onversionchange = () => this.closeDatabase();
        resolve(request.result);
      };
    });
  }

  private closeDatabase(): void {
    this.database?.then((database) => database.close()).catch(() => {});
    this.database = undefined;
  }
}
