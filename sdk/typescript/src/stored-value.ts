// The format in which the clients of one key save their state.

import type { MutationBody } from "./requests.ts";
import type { ValueFormat } from "./shared-key.ts";
import { getTypeTag } from "./values.ts";

const FIRST_FORMAT_VERSION = 1;
/** Marks a value with a `localId` or a `failure`, which a page that knows only version 1 would misread. */
const FORMAT_VERSION = 2;

export interface SavedMutation {
  /** The id in its session, and in its frames. */
  id: number;
  /** Its id among the requests of its owner, if that differs. Every client counts from 1. */
  localId?: number | undefined;
  timeoutMs: number;
  body: MutationBody;
}

export function getLocalId({ id, localId }: SavedMutation): number {
  return localId ?? id;
}

export function setLocalId<Mutation extends SavedMutation>(mutation: Mutation, localId: number): Mutation {
  return { ...mutation, localId: localId === mutation.id ? undefined : localId };
}

/** What one client saves and restores. */
export interface SavedState {
  /** Absent until a token has named it. */
  subject?: string | null | undefined;
  cursor?: string | undefined;
  /** The rooms whose events up to `cursor` were delivered, once for each subscription. */
  rooms: string[];
  /** Names the subscription of each of `rooms`. A value that an older library wrote has none. */
  memberships?: string[];
  /** In order of local id. */
  mutations: SavedMutation[];
  appState?: unknown;
}

export type StoredMutation = SavedMutation & {
  /** The one client that may send it. A value that an older library wrote has none. */
  owner?: string;
  /** The subject of `owner`, if it knew it. */
  subject?: string | null | undefined;
  /** Whether `owner` has closed. */
  isReleased?: boolean;
};

/** The mutations are those of every client. The rest of the state is that of the client that saved last. */
export interface StoredValue extends Omit<SavedState, "mutations"> {
  revision?: number;
  /** In the order of their first writes. */
  mutations: StoredMutation[];
  /** Each tells `owner`, in case it still runs, that its mutations up to the local id `lastId` are another client's. */
  takeovers?: { owner: string | undefined; lastId: number }[];
  /** The number of older records that have been removed from `takeovers`. */
  evictedTakeoverCount?: number;
}

export function countTakeovers({ takeovers = [], evictedTakeoverCount = 0 }: StoredValue): number {
  return evictedTakeoverCount + takeovers.length;
}

/** Returns an empty value with the newest takeovers of `values`, which a running owner may not have read yet. */
export function createClearedValue(values: StoredValue[]): StoredValue {
  const [newest] = [...values].sort((left, right) => countTakeovers(right) - countTakeovers(left));
  const { takeovers = [], evictedTakeoverCount = 0 } = newest ?? {};
  return { rooms: [], mutations: [], takeovers, evictedTakeoverCount };
}

/** What a running client must do once another has taken over its mutations. */
export interface Takeover {
  /** The mutations up to this id belong to the other client. */
  lastTakenId: number;
  /** The mutations past this id were never sent. */
  lastSendableId: number;
  /** Their new session. In the old one, the cluster would refuse the taken mutations after any later one. */
  session: string;
}

/** Moves those of `mutations` that were never sent to the new session of `takeover`. */
export function applyTakeover(mutations: SavedMutation[], { lastSendableId, session }: Takeover): void {
  for (const mutation of mutations)
    if (getLocalId(mutation) > lastSendableId) mutation.body.session = session;
}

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

/** Returns a text that differs for any two values that a call or the saved state can hold. */
function encodeTaggedJson(value: object): string {
  return JSON.stringify(value, tagValue);
}

/** As `encodeTaggedJson`, and also tells `NaN` and the infinities from `null`, as which they are saved. */
export function encodeComparisonKey(value: object): string {
  return JSON.stringify(value, function (this: Record<string, unknown>, key: string, item: unknown) {
    return typeof item === "number" && !Number.isFinite(item) ? String(item) : tagValue.call(this, key, item);
  });
}

/** A write waits for other clients' updates, and the application's state must not change meanwhile. */
export function copyAppState(appState: unknown): unknown {
  return JSON.parse(encodeTaggedJson({ appState }), untagValue).appState;
}

export function createValueFormat(key: string): ValueFormat<StoredValue> {
  return {
    parse(text) {
      if (text === undefined) return { rooms: [], mutations: [] };
      const value = JSON.parse(text, untagValue);
      if (value?.version !== FIRST_FORMAT_VERSION && value?.version !== FORMAT_VERSION) {
        const expected = `${FIRST_FORMAT_VERSION} or ${FORMAT_VERSION}`;
        throw new Error(`the value of key ${key} has version ${value?.version}, expected ${expected}`);
      }
      return value;
    },
    stringify(value) {
      const hasNewFields = value.mutations.some(({ localId, body }) => localId ?? body.failure);
      return encodeTaggedJson({ ...value, version: hasNewFields ? FORMAT_VERSION : FIRST_FORMAT_VERSION });
    },
    createClearedValue,
  };
}
