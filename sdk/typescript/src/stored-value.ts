// What a client saves, and the interface of the stores that hold it. docs/guide/persistence.md has the rules.

import type { MutationBody } from "./requests.ts";
import type { ReleaseLock } from "./store-locks.ts";
import { getTypeTag } from "./values.ts";

export const FORMAT_VERSION = 3;

export interface SavedMutation {
  /** The id in its session, and in its frames. */
  id: number;
  timeoutMs: number;
  body: MutationBody;
}

/** It is `null` for an anonymous client, and `undefined` until a token has named it. */
export type Subject = string | null | undefined;

/** What is known of the user to whom a client's calls belong. */
export interface SavedSubject {
  /** The option `subject`, or else the first token's `sub`. */
  subject?: Subject;
  /** The `iss` of the tokens whose `sub` is `subject`. */
  issuer?: string | undefined;
  /** The subject of every `welcome`. */
  clusterSubject?: Subject;
}

/** What a client saves beside its mutations. */
export interface SavedState extends SavedSubject {
  /** The epoch of the last `welcome`. The next client uses no node that lacks it and has not retired it. */
  epoch?: string | undefined;
  cursor?: string | undefined;
  /** The rooms whose events up to `cursor` were delivered, once for each subscription. */
  rooms: string[];
  /** Names the subscription of each of `rooms`. A value that an older library wrote has none. */
  memberships?: string[] | undefined;
  /** For each of `memberships`, the last record that its gap notices have covered, or 0. */
  gapSeqs?: number[] | undefined;
  /** The branch in which `gapSeqs` are valid, as in a cursor. */
  branchSuffix?: string | undefined;
  /** Whether `appState` may lack events up to `cursor`, so that a resume needs a gap notice. */
  hasGap?: boolean | undefined;
  /** The reason of that notice. The default is `state_changed_after_close`. */
  gapReason?: string | undefined;
  appState?: unknown;
}

export interface SlotHeader {
  id: string;
  /** The number of writes to the slot. A slot that does not exist has revision 0. */
  revision: number;
  /** The device's time of the last write. A new client starts from the `state` of the latest slot. */
  savedMs: number;
  /** The device's time since which the slot has had mutations. Slots are adopted in this order. */
  queuedMs: number;
  isClosed: boolean;
  /** How many of the mutations were adopted. Clients that start later wait for these. */
  adoptedCount?: number;
  /** An encoded `SavedState`. */
  state: string;
}

/** Everything that one client has saved. */
export interface Slot extends SlotHeader {
  /** Each `SavedMutation`, encoded, in ascending order of the id of its request in that client. */
  mutations: [requestId: number, text: string][];
}

export interface SlotWrite {
  header: SlotHeader;
  /** A `text` of `null` deletes the mutation. */
  changes: [requestId: number, text: string | null][];
  /** The slots to delete, whose mutations are among `changes`. */
  adoptedSlots: Pick<SlotHeader, "id" | "revision">[];
}

/** The slots of one key. */
export interface SlotStore {
  /** Whether `lockSlot` excludes every client of the store, and not only those of this process. */
  readonly hasSharedLocks: boolean;
  /** Resolves with `undefined` if another client holds the lock. */
  lockSlot(id: string, isNew: boolean): Promise<ReleaseLock | undefined>;
  /** As `lockSlot`, for the lock that an adopter takes first. It tells a slot in adoption from one whose client runs. */
  lockAdoption(id: string): Promise<ReleaseLock | undefined>;
  /**
   * Gives a slot a new id, whose locks are free, and returns whether it did. A store without this method checks the
   * revisions in `commitWrite`, and so may adopt a slot whose lock another client holds.
   */
  revokeSlot?(id: string): Promise<boolean>;
  listSlotIds(): Promise<string[]>;
  /** Returns those of `ids` that exist. Without `ids`, it returns all slots, imported ones included. */
  readSlots(ids?: string[]): Promise<Slot[]>;
  /**
   * Applies `write` atomically and durably, or returns `false` if `listExpectedRevisions` does not hold. With
   * `revokeSlot`, the caller holds the locks of those slots. A write that rejects may have taken effect. So may one that
   * returns `revoked`, whose slot was revoked or deleted meanwhile.
   */
  commitWrite(write: SlotWrite): Promise<boolean | "revoked">;
  /** Replaces all slots, also locked and unreadable ones, with the empty slot `header`. */
  replaceSlots(header: SlotHeader): Promise<void>;
}

export function listExpectedRevisions({ header, adoptedSlots }: SlotWrite): SlotWrite["adoptedSlots"] {
  return [{ id: header.id, revision: header.revision - 1 }, ...adoptedSlots];
}

/** Returns the slot that `writes` make of one with the mutations `rows`. */
export function applyWrites(writes: SlotWrite[], rows: Slot["mutations"] = []): Slot {
  const newRows = [...new Map([...rows, ...writes.flatMap(({ changes }) => changes)])];
  const mutations = newRows.filter((row): row is [number, string] => row[1] !== null);
  mutations.sort((left, right) => left[0] - right[0]);
  return { ...(writes[writes.length - 1] as SlotWrite).header, mutations };
}

/** `ClientStore.remove` leaves an empty slot with this prefix, from which running clients learn of it. */
export const TOMBSTONE_PREFIX = "removed-";

/** Gives every string a prefix, so that a `bigint`, a `Uint8Array` and -0 can have their own. */
function tagValue(this: Record<string, unknown>, key: string, value: unknown): unknown {
  // `value` is the result of `toJSON`, which a `Buffer` has.
  const original = this[key];
  if (getTypeTag(original) === "Uint8Array") return `b${(original as Uint8Array).join()}`;
  if (typeof value === "string") return `s${value}`;
  if (typeof value === "bigint") return `n${value}`;
  if (Object.is(value, -0)) return "z";
  return value instanceof Uint8Array ? `b${value.join()}` : value;
}

function untagValue(_key: string, value: unknown): unknown {
  if (typeof value !== "string") return value;
  if (value === "z") return -0;
  const text = value.slice(1);
  if (value.startsWith("n")) return BigInt(text);
  return value.startsWith("b") ? Uint8Array.from(text === "" ? [] : text.split(","), Number) : text;
}

export function encodeValue(value: SavedState | SavedMutation): string {
  return JSON.stringify(value, tagValue);
}

export function decodeValue<Value>(text: string): Value {
  return JSON.parse(text, untagValue);
}
