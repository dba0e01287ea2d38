// A copy in IndexedDB of the values of `localStorage`, whose own writes reach the disk up to a minute after `setItem`.

import { host } from "./platform.ts";

const DATABASE_NAME = "curlew";
const STORE_NAME = "values";

interface DatabaseRequest<Result> {
  result: Result;
  error: unknown;
  onsuccess: (() => void) | null;
  onerror: (() => void) | null;
  onupgradeneeded?: (() => void) | null;
}

interface ObjectStore {
  get(key: string): DatabaseRequest<string | undefined>;
  put(text: string, key: string): unknown;
}

interface Transaction {
  error: unknown;
  oncomplete: (() => void) | null;
  onabort: (() => void) | null;
  objectStore(name: string): ObjectStore;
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

export class DurableCopy {
  private database: Promise<Database> | undefined;

  private constructor(private readonly factory: DatabaseFactory) {}

  /** Returns `undefined` unless `storage` is the `localStorage` of a host that has IndexedDB. */
  static createFor(storage: object): DurableCopy | undefined {
    try {
      return host.indexedDB && storage === host.localStorage ? new DurableCopy(host.indexedDB) : undefined;
    } catch {
      // The getter of `localStorage` throws if access is denied, so `storage` is another object.
      return undefined;
    }
  }

  readText(key: string): Promise<string | undefined> {
    return this.runTransaction("readonly", key, () => {});
  }

  /** Writes `text` if the key still has `expectedText`, and resolves once it is on the disk. Returns whether it did. */
  async replaceText(key: string, expectedText: string | undefined, text: string): Promise<boolean> {
    const oldText = await this.runTransaction("readwrite", key, (store, oldText) => {
      if (oldText === expectedText) store.put(text, key);
    });
    return oldText === expectedText;
  }

  /** Returns the text that `key` had when the transaction began. */
  private async runTransaction(
    mode: "readonly" | "readwrite",
    key: string,
    onRead: (store: ObjectStore, text: string | undefined) => void,
  ): Promise<string | undefined> {
    this.database ??= this.openDatabase();
    try {
      const transaction = (await this.database).transaction(STORE_NAME, mode, { durability: "strict" });
      const store = transaction.objectStore(STORE_NAME);
      const request = store.get(key);
      request.onsuccess = () => onRead(store, request.result);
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
