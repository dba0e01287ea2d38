// The locks of browsers and React Native: Web Locks where the host has them, and otherwise locks within the process.

import { host, type LockManager } from "./platform.ts";

export type ReleaseLock = () => unknown;
export type RunExclusively = <Result>(key: string, action: () => Promise<Result>) => Promise<Result>;

const lockedNamesByStorage = new WeakMap<object, Set<string>>();
const lastActionsByKey = new Map<string, Promise<unknown>>();

/** Servers have Web Locks too, but those do not span processes. */
export function getWebLocks(): LockManager | undefined {
  return (host.isSecureContext && host.navigator?.locks) || undefined;
}

function requestWebLock(locks: LockManager, name: string): Promise<ReleaseLock | undefined> {
  return new Promise((resolve, reject) => {
    const request = locks.request(name, { ifAvailable: true }, async (lock) => {
      if (lock === null) return resolve(undefined);
      await new Promise<void>((release) => resolve(() => Promise.all([release(), request])));
    });
    request.catch(reject);
  });
}

/** Resolves with `undefined` if another client holds the lock. */
export async function acquireLock(storage: object, name: string): Promise<ReleaseLock | undefined> {
  const locks = getWebLocks();
  if (locks === undefined) {
    const lockedNames = lockedNamesByStorage.get(storage) ?? new Set();
    if (lockedNames.has(name)) return undefined;
    lockedNamesByStorage.set(storage, lockedNames.add(name));
    return () => lockedNames.delete(name);
  }
  let lock = requestWebLock(locks, name);
  if ((await lock) === undefined) return undefined;
  // The browser releases the locks of a page that was left only after the next page has started.
  const releaseLock = async () => (await lock)?.();
  const reacquireLock = ({ persisted }: { persisted?: boolean }) => {
    if (persisted) lock = requestWebLock(locks, name);
  };
  host.addEventListener?.("pagehide", releaseLock);
  host.addEventListener?.("pageshow", reacquireLock);
  return () => {
    host.removeEventListener?.("pagehide", releaseLock);
    host.removeEventListener?.("pageshow", reacquireLock);
    return releaseLock();
  };
}

/** Runs the actions of `key` one at a time, whatever their storage, since two objects may wrap the same one. */
export const runExclusively: RunExclusively = (key, action) => {
  const locks = getWebLocks();
  // Older libraries use the same name.
  if (locks) return locks.request(`curlew update ${JSON.stringify(key)} `, {}, action);
  const result = (lastActionsByKey.get(key) ?? Promise.resolve()).then(action);
  const forgetKey = () => lastActionsByKey.get(key) === lastAction && lastActionsByKey.delete(key);
  const lastAction: Promise<unknown> = result.then(forgetKey, forgetKey);
  lastActionsByKey.set(key, lastAction);
  return result;
};
