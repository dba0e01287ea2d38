// The store for Node. Each slot is a directory with a `log` and two lock files, so no write waits for another client.
//
// Each line of a log is one write in JSON. A log is created, and later compacted, by renaming a synced file of one line.
// That rename also commits an adoption: the line names the adopted slots, and whoever reads it deletes them.
//
// A stalled client keeps its locks, so its slot is *revoked* by renaming the directory. A write is confirmed only if the
// slot still has its name afterwards, so the next reader of the renamed log sees every confirmed write.

import { constants, mkdir, open, readdir, readFile, rename, rm, stat } from "node:fs/promises";
import { dirname, join, resolve } from "node:path";
import { acquireFileLock, hashKey } from "./store-file-locks.ts";
import type { ReleaseLock } from "./store-locks.ts";
import type { Slot, SlotHeader, SlotStore, SlotWrite } from "./stored-value.ts";
import { applyWrites, FORMAT_VERSION, TOMBSTONE_PREFIX } from "./stored-value.ts";

/** A log is compacted once its later lines exceed its first by this many characters. */
const COMPACTION_SLACK_LENGTH = 1024 * 1024;
/** Without `O_CREAT`, so that an append to a deleted log fails. */
const APPEND_FLAGS = constants.O_WRONLY | constants.O_APPEND;

const REVOKED_PREFIX = "revoked-";
/** Matches one `REVOKED_PREFIX` for each revocation of a slot. */
const REVOCATIONS_PATTERN = new RegExp(`^(?:${REVOKED_PREFIX})*`);

/** Names the directory, on a local file system, in which `ClientStore` keeps its files. */
export class FileStorage {
  constructor(readonly directory: string) {
    if (!directory) throw new TypeError(`directory is ${JSON.stringify(directory)}, expected a path`);
  }
}

function ignoreMissingFile(error: NodeJS.ErrnoException): undefined {
  if (error.code !== "ENOENT") throw error;
}

function getOriginalId(id: string): string {
  return id.replace(REVOCATIONS_PATTERN, "");
}

async function syncDirectory(path: string): Promise<void> {
  // Windows cannot sync a directory.
  if (process.platform === "win32") return;
  const directory = await open(path, "r");
  await directory.sync().finally(() => directory.close());
}

async function createDirectory(path: string): Promise<void> {
  const firstCreatedPath = (await mkdir(path, { recursive: true, mode: 0o700 })) ?? path;
  for (let child = path; child.length >= firstCreatedPath.length; child = dirname(child))
    await syncDirectory(dirname(child));
}

/** Returns the length of the line. */
async function writeLine(path: string, flags: string | number, write: SlotWrite): Promise<number> {
  const line = `${JSON.stringify({ version: FORMAT_VERSION, ...write })}\n`;
  const file = await open(path, flags, 0o600);
  try {
    await file.writeFile(line);
    await file.datasync();
    return line.length;
  } finally {
    await file.close();
  }
}

function parseLog(path: string, text: string): SlotWrite[] {
  const lines = text.trimEnd().split("\n");
  return lines.flatMap((line, index) => {
    let write: SlotWrite & { version: number };
    try {
      write = JSON.parse(line);
    } catch (cause) {
      // Only the last append can be torn, and it was not confirmed.
      if (index > 0 && index === lines.length - 1) return [];
      throw new Error(`line ${index + 1} of ${path} is corrupt`, { cause });
    }
    if (write?.version === FORMAT_VERSION) return write;
    throw new Error(`line ${index + 1} of ${path} has version ${write?.version}, expected ${FORMAT_VERSION}`);
  });
}

/** One client writes through it. Only a lock's holder changes a slot, so a slot that exists has the expected revision. */
export class FileStore implements SlotStore {
  readonly hasSharedLocks = true;
  private readonly directory: string;
  /** How much may be appended before a compaction. It is 0 after a failed write, which may have left a torn line. */
  private remainingLength = 0;

  constructor(storage: FileStorage, key: string) {
    this.directory = resolve(storage.directory, hashKey(key));
  }

  async lockSlot(id: string, isNew: boolean): Promise<ReleaseLock | undefined> {
    if (isNew) await createDirectory(this.getPath(id));
    const releaseLock = await this.acquireLock(id, "lock");
    try {
      if (releaseLock && id.startsWith(REVOKED_PREFIX)) await this.abortRewrites();
      return releaseLock;
    } catch (error) {
      await releaseLock?.();
      throw error;
    }
  }

  lockAdoption(id: string): Promise<ReleaseLock | undefined> {
    return this.acquireLock(id, "adoption-lock");
  }

  /** Windows renames no directory with an open file, so there the caller keeps waiting. */
  async revokeSlot(id: string): Promise<boolean> {
    const [renaming] = await Promise.allSettled([
      rename(this.getPath(id), this.getPath(REVOKED_PREFIX + id)),
    ]);
    return renaming.status === "fulfilled";
  }

  /** The mutations of a directory without a log may have just moved, so such a listing must repeat to be complete. */
  async listSlotIds(): Promise<string[]> {
    for (let previousListing: string | undefined; ;) {
      const [names, ids] = [await this.listDirectories(), [] as string[]];
      for (const name of names) if (await this.hasLog(name)) ids.push(name);
      const listing = JSON.stringify([names, ids]);
      if (ids.length === names.length || listing === previousListing) return ids;
      previousListing = listing;
    }
  }

  /** Reads every log, since any of them may have adopted one of `ids`, until a listing has no new one. */
  async readSlots(ids?: string[]): Promise<Slot[]> {
    const logs = new Map<string, SlotWrite[] | undefined>();
    for (;;) {
      const allIds = await this.listSlotIds();
      const unreadIds = allIds.filter((id) => logs.get(id) === undefined);
      for (const id of unreadIds) logs.set(id, await this.readLog(id).catch(ignoreMissingFile));
      if (unreadIds.length > 0) continue;
      const selectedIds = allIds.filter((id) => ids?.includes(id) ?? true);
      return selectedIds.map((id) => ({ ...applyWrites(logs.get(id) ?? []), id }));
    }
  }

  async commitWrite(write: SlotWrite): Promise<boolean | "revoked"> {
    const { header, adoptedSlots } = write;
    const { remainingLength } = this;
    this.remainingLength = 0;
    const appendLine = () => writeLine(this.getPath(header.id, "log"), APPEND_FLAGS, write);
    const isAppend = header.revision > 1 && remainingLength > 0 && adoptedSlots.length === 0;
    const length = await (isAppend ? appendLine() : this.rewriteLog(write)).catch(ignoreMissingFile);
    if (length === undefined) return false;
    if (!isAppend) await this.finishRewrite(write).catch(ignoreMissingFile);
    if (!(await this.hasLog(header.id))) return "revoked";
    this.remainingLength = isAppend ? remainingLength - length : length + COMPACTION_SLACK_LENGTH;
    return true;
  }

  async replaceSlots(header: SlotHeader): Promise<void> {
    // Deleting first frees the space that the write may need.
    await this.deleteSlots(await this.listDirectories());
    await createDirectory(this.getPath(header.id));
    await this.commitWrite({ header, changes: [], adoptedSlots: [] });
    // A running client may have started a new slot before it could see `header`.
    await this.deleteSlots((await this.listDirectories()).filter((id) => !id.startsWith(TOMBSTONE_PREFIX)));
  }

  /** A revoked slot has new lock files, since the stalled client holds the previous ones. */
  private acquireLock(id: string, fileName: string): Promise<ReleaseLock | undefined> {
    const path = this.getPath(id, `${id.match(REVOCATIONS_PATTERN)?.[0]}${fileName}`);
    return acquireFileLock(path).catch(ignoreMissingFile);
  }

  /** Returns the length of the new log, or `undefined` if an adopted slot is gone. */
  private async rewriteLog(write: SlotWrite): Promise<number | undefined> {
    const { id, revision } = write.header;
    const { mutations } = applyWrites([...(revision > 1 ? await this.readLog(id) : []), write]);
    const newPath = this.getPath(id, "log.new");
    const length = await writeLine(newPath, "w", { ...write, changes: mutations });
    // The new log exists before this check, so `abortRewrites` finds it if a revocation follows.
    for (const adoptedSlot of write.adoptedSlots)
      if (!(await this.hasLog(adoptedSlot.id))) return void (await rm(newPath, { force: true }));
    await rename(newPath, this.getPath(id, "log"));
    return length;
  }

  private async finishRewrite(write: SlotWrite): Promise<void> {
    await syncDirectory(this.getPath(write.header.id));
    await this.deleteSlots(await this.listAdoptedIds(write));
  }

  /** Makes each rewrite in progress fail, because it may adopt a slot that was revoked since. Its client repeats it. */
  private async abortRewrites(): Promise<void> {
    for (const id of await this.listDirectories())
      if (!id.startsWith(TOMBSTONE_PREFIX)) await rm(this.getPath(id, "log.new"), { force: true });
  }

  /** Also completes an adoption whose client has not deleted the adopted slots. */
  private async readLog(id: string): Promise<SlotWrite[]> {
    const path = this.getPath(id, "log");
    const writes = parseLog(path, await readFile(path, "utf8"));
    const adoptedIds = writes[0] ? await this.listAdoptedIds(writes[0]) : [];
    if (adoptedIds.length > 0) await syncDirectory(this.getPath(id));
    await this.deleteSlots(adoptedIds);
    return writes;
  }

  /** Returns the present ids of the slots that `write` adopts. */
  private async listAdoptedIds({ adoptedSlots }: SlotWrite): Promise<string[]> {
    if (adoptedSlots.length === 0) return [];
    const originalIds = new Set(adoptedSlots.map(({ id }) => getOriginalId(id)));
    return (await this.listSlotIds()).filter((id) => originalIds.has(getOriginalId(id)));
  }

  private async listDirectories(): Promise<string[]> {
    const entries = await readdir(this.directory, { withFileTypes: true }).catch(ignoreMissingFile);
    return (entries ?? []).flatMap((entry) => (entry.isDirectory() ? entry.name : []));
  }

  private async deleteSlots(ids: string[]): Promise<void> {
    for (const id of ids) await rm(this.getPath(id), { recursive: true, force: true, maxRetries: 3 });
    if (ids.length > 0) await syncDirectory(this.directory);
  }

  private async hasLog(id: string): Promise<boolean> {
    return (await stat(this.getPath(id, "log")).catch(ignoreMissingFile)) !== undefined;
  }

  private getPath(id: string, fileName = ""): string {
    return join(this.directory, id, fileName);
  }
}
