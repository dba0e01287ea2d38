// The application's option objects, which may be class instances.

import type { Codec } from "./codec.ts";
import type { OptimisticStore } from "./optimistic.ts";
import type { PersistenceOptions } from "./persistence.ts";
import type { WebSocketConstructor } from "./platform.ts";
import type { TokenProvider } from "./token.ts";

export interface ClientOptions {
  /** The base URLs of the cluster's nodes or gateways, such as `https://HOST:PORT`. */
  urls: readonly string[];
  /** A token, or a function that is called at the start, before each expiry and upon `token_expired` or `invalid_token`. */
  token?: string | TokenProvider | undefined;
  /** The user to whom the calls belong, as a `sub` claim or as `ctx.auth.subject`. The default is the first token's. */
  subject?: string | undefined;
  /** How long a call or join is retried before it fails. The default is 30,000. */
  timeoutMs?: number;
  /** With `false`, a request that a node refuses as `overloaded` fails at once, and starts no backoff. */
  retriesOverloaded?: boolean;
  /**
   * The silence after which the client pings its node, so that it leaves a frozen one about 300 ms later. The
   * default is 500 in a visible page that has a room or a live query, and otherwise there is no such ping.
   * `Infinity` also stops the ping that a client with live queries sends every second.
   */
  heartbeatMs?: number;
  /** The number of pending requests past which new ones fail with `overloaded`. The default is 16,384. */
  maxPendingRequests?: number;
  /** The same for their total size. The default is 64 MiB. */
  maxPendingBytes?: number;
  /** The default is JSON. `@curlew/client/msgpack` has the alternative. */
  codec?: Codec;
  /** The default is the global `WebSocket`, or `ws` in Node. */
  WebSocket?: WebSocketConstructor;
  /** Keeps the pending mutations and the cursor across restarts. */
  persistence?: PersistenceOptions;
  /** Gets what a listener or the storage throws or rejects with. The default is `console.error`. */
  onListenerError?(error: unknown): void;
}

export interface CallOptions {
  /** Overrides the client's `timeoutMs`. With `Infinity`, the retry budget does not fail the call either. */
  timeoutMs?: number;
  /**
   * With `false`, the call is not saved, is sent at most once, and fails at once during a backoff. Such a
   * mutation still runs after the client's earlier ones, but later ones do not wait for it, and it never
   * runs after one of them. That suits a value that the next call replaces.
   */
  retry?: boolean;
  /** For a mutation: called once, before it is sent, to say how live queries show it until they reflect it. */
  optimistic?(store: OptimisticStore): void;
}

export function checkPositive(parameter: string, value: number): number {
  if (!(value > 0)) throw new RangeError(`${parameter} is ${value}, expected a positive number`);
  return value;
}

/**
 * Returns a view of `options` for property reads, in which `overrides` take precedence. Unlike a spread, it keeps
 * inherited methods and getters, and runs them with `options` as `this`.
 */
export function overrideOptions<Options extends object>(
  options: Options,
  overrides: Partial<Options>,
): Options {
  return new Proxy(overrides as Options, {
    get(target, key) {
      if (key in target) return Reflect.get(target, key);
      const value: unknown = Reflect.get(options, key);
      return typeof value === "function" ? value.bind(options) : value;
    },
  });
}
