// The entry that Node resolves to. It adds file locks, and defaults to the `ws` package, since Node 20 has no WebSocket.

import { WebSocket } from "ws";
import { CurlewClient as PortableClient } from "./client.ts";
import { type ClientOptions, overrideOptions } from "./options.ts";
import { type ClientStorage, ClientStore as PortableStore } from "./store.ts";
import { runExclusivelyOnMachine } from "./store-file-locks.ts";
import { FileStorage, FileStore } from "./store-files.ts";
import type { SlotStore } from "./stored-value.ts";

export * from "./index.ts";
export { FileStorage };

/** What earlier clients saved under one key, and where one new client saves. */
export class ClientStore<AppState = unknown> extends PortableStore<AppState> {
  protected static override createSlotStore(storage: ClientStorage, key: string): SlotStore {
    if (storage instanceof FileStorage) return new FileStore(storage, key);
    return PortableStore.createSlotStore(storage, key, runExclusivelyOnMachine);
  }
}

/** A connection to a cluster that moves between nodes by itself. Close it to let the process exit. */
export class CurlewClient extends PortableClient {
  constructor(options: ClientOptions) {
    super(overrideOptions(options, { WebSocket: options.WebSocket ?? WebSocket }));
  }
}
