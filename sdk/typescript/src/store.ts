// The format of a client's saved state, and its key in the host's storage.

import type { MutationBody } from "./requests.ts";

const FORMAT_VERSION = 1;

/** `localStorage` and React Native's `AsyncStorage` are such objects. `setItem` must be atomic. */
export interface KeyValueStorage {
  getItem(key: string): string | null | undefined | Promise<string | null | undefined>;
  setItem(key: string, value: string): unknown;
}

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

/** What an earlier client saved under one key, and where one new client saves. */
export class ClientStore<AppState = unknown> {
  private isClaimed = false;

  private constructor(
    private readonly storage: KeyValueStorage,
    private readonly key: string,
    private readonly loadedState: SavedState,
  ) {}

  /** Use a different `key` for each user. Rejects if the value cannot be read. */
  static async open<AppState = unknown>(
    storage: KeyValueStorage,
    key: string,
  ): Promise<ClientStore<AppState>> {
    const text = await storage.getItem(key);
    const state = text == null ? { rooms: [], mutations: [] } : JSON.parse(text, untagValue);
    if (text != null && state?.version !== FORMAT_VERSION)
      throw new Error(`the value of key ${key} has version ${state?.version}, expected ${FORMAT_VERSION}`);
    return new ClientStore(storage, key, state);
  }

  /** What `captureState` returned for the last save, or `undefined` at the first start. */
  get appState(): AppState | undefined {
    return this.loadedState.appState as AppState | undefined;
  }

  /** For the client only. A second client would start from an outdated state. */
  claimState(): SavedState {
    if (this.isClaimed) throw new Error("a ClientStore serves one client: call ClientStore.open again");
    this.isClaimed = true;
    return this.loadedState;
  }

  /** For the client only. */
  async writeState(state: SavedState): Promise<void> {
    await this.storage.setItem(this.key, JSON.stringify({ version: FORMAT_VERSION, ...state }, tagValue));
  }
}
