// The locks of Node. The operating system releases them when their process dies, and a frozen process keeps them.

import { createHash } from "node:crypto";
import { mkdir, open } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { type ReleaseLock, type RunExclusively, runExclusively } from "./store-locks.ts";

/** Its version is pinned, because 1.6.0 crashes Node 20 when it is loaded. */
const ADDON_NAME = "fs-native-extensions";
const LOCK_POLL_MS = 2;
const LOCK_TIMEOUT_MS = 5_000;

/** Returns a file name for any `key`, also on a file system that ignores case. */
export function hashKey(key: string): string {
  return createHash("sha256").update(key, "utf16le").digest("hex").slice(0, 32);
}

/** Resolves with `undefined` if `path` is locked, by this process or another. */
export async function acquireFileLock(path: string): Promise<ReleaseLock | undefined> {
  // Node has no file locks. A program without `persistence` never loads the addon.
  const addon: { tryLock(fd: number): boolean } = await import(ADDON_NAME).catch((cause) => {
    throw new Error(`persistence needs the addon ${ADDON_NAME}, and on Linux glibc`, { cause });
  });
  const file = await open(path, "a", 0o600);
  let isLocked = false;
  try {
    isLocked = addon.tryLock(file.fd);
    return isLocked ? () => file.close() : undefined;
  } finally {
    if (!isLocked) await file.close();
  }
}

/** As `runExclusively`, among the processes that have this one's user and temporary directory. */
export const runExclusivelyOnMachine: RunExclusively = (key, action) =>
  runExclusively(key, async () => {
    const directory = join(tmpdir(), `curlew-locks-${process.getuid?.() ?? 0}`);
    await mkdir(directory, { recursive: true, mode: 0o700 }).catch((cause) => {
      throw new Error(`cannot create ${directory} for locks: set TMPDIR, or use a FileStorage`, { cause });
    });
    for (let waitedMs = 0; waitedMs < LOCK_TIMEOUT_MS; waitedMs += LOCK_POLL_MS) {
      const releaseLock = await acquireFileLock(join(directory, hashKey(key)));
      if (releaseLock) return action().finally(releaseLock);
      await sleep(LOCK_POLL_MS);
    }
    throw new Error(`another process has locked key ${key} for ${LOCK_TIMEOUT_MS} ms: use a FileStorage`);
  });
