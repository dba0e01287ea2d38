// The entry that Node resolves to. It defaults to the `ws` package, since Node 20 has no WebSocket.

import { WebSocket } from "ws";
import { type ClientOptions, CurlewClient as PortableClient } from "./client.ts";
import { overrideOptions } from "./options.ts";

export * from "./index.ts";

/** A connection to a cluster that moves between nodes by itself. Close it to let the process exit. */
export class CurlewClient extends PortableClient {
  constructor(options: ClientOptions) {
    super(overrideOptions(options, { WebSocket: options.WebSocket ?? WebSocket }));
  }
}
