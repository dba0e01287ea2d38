// The format in which the clients of one key save their state.

import type { MutationBody } from "./requests.ts";
import type { ValueFormat } from "./shared-key.ts";

const FORMAT_VERSION = 1;

/** What one client saves and restores. */
export interface SavedState {
  /** Absent until a token has named it. */
  subject?: string | null | undefined;
  cursor?: string | undefined;
  /** The rooms whose events up to `cursor` were delivered. */
  rooms: string[];
  /** In order of id. */
  mutations: { id: number; timeoutMs: number; body: MutationBody }[];
  appState?: unknown;
}

export type StoredMutation = SavedState["mutations"][number] & {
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
  mutations: StoredMutation[];
  /** Each tells `owner`, in case it still runs, that its mutations up to `lastId` are another client's. */
  takeovers?: { owner: string | undefined; lastId: number }[];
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

/** Gives every string a prefix, so that a `bigint`, a `Uint8Array` and -0 can have their own. */
function tagValue(_key: string, value: unknown): unknown {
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

/** A write waits for other clients' updates, and the application's state must not change meanwhile. */
export function copyAppState(appState: unknown): unknown {
  return JSON.parse(JSON.stringify({ appState }, tagValue), untagValue).appState;
}

export function createValueFormat(key: string): ValueFormat<StoredValue> {
  return {
    parse(text) {
      if (text === undefined) return { rooms: [], mutations: [] };
      const value = JSON.parse(text, untagValue);
      if (value?.version !== FORMAT_VERSION)
        throw new Error(`the value of key ${key} has version ${value?.version}, expected ${FORMAT_VERSION}`);
      return value;
    },
    stringify: (value) => JSON.stringify({ version: FORMAT_VERSION, ...value }, tagValue),
  };
}
