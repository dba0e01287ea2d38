// Everything that the client takes from its host. Only the timers must exist as globals.

/** The part of the WebSocket API that browsers, React Native and `ws` share. */
export interface WebSocketLike {
  binaryType: string;
  onopen: (() => void) | null;
  onmessage: ((event: { data: unknown }) => void) | null;
  onerror: ((event: { message?: string }) => void) | null;
  onclose: (() => void) | null;
  send(data: string | Uint8Array): void;
  close(): void;
  /** Only `ws` has it. Its `close` would wait 30 s for a dead peer. */
  terminate?(): void;
}

/** A WebSocket class. It is typed loosely because each host declares its own event types. */
export type WebSocketConstructor = new (url: string) => { close(): void };

/** The part of the Web Locks API that is used. */
export interface LockManager {
  request<Result>(name: string, options: object, run: (lock: unknown) => Promise<Result>): Promise<Result>;
}

type TaskChannel = Record<"port1" | "port2", { onmessage: unknown; postMessage(message: null): void }>;

interface Host {
  setTimeout(callback: () => void, delayMs: number): unknown;
  clearTimeout(handle: unknown): void;
  WebSocket?: WebSocketConstructor;
  document?: {
    visibilityState?: string;
    addEventListener?(type: string, listener: () => void): void;
    removeEventListener?(type: string, listener: () => void): void;
  };
  addEventListener?(type: string, listener: (event: { persisted?: boolean }) => void): void;
  removeEventListener?(type: string, listener: (event: { persisted?: boolean }) => void): void;
  setImmediate?(callback: () => void): unknown;
  MessageChannel?: new () => TaskChannel;
  localStorage?: { getItem(key: string): string | null; setItem(key: string, value: string): void };
  indexedDB?: object;
  isSecureContext?: boolean;
  navigator?: { locks?: LockManager };
  performance?: { now(): number };
  crypto?: { getRandomValues?(array: Uint32Array): unknown };
  console?: { error(...values: unknown[]): void };
}

export const host = globalThis as unknown as Host;

/** The longest delay that `setTimeout` takes. */
export const MAX_TIMER_DELAY_MS = 2 ** 31 - 1;

/** Returns a time of which only differences have a meaning. */
export function getMonotonicMs(): number {
  return host.performance?.now() ?? Date.now();
}

/** Returns 128 random bits in hex. It is scoped to a subject, so it must be unique but not secret. */
export function createSessionId(): string {
  const words = new Uint32Array(4).map(() => Math.random() * 2 ** 32);
  // The time keeps ids apart even on an engine that seeds `Math.random` poorly.
  words[0] = Date.now();
  host.crypto?.getRandomValues?.(words);
  return Array.from(words, (word) => word.toString(16).padStart(8, "0")).join("");
}

const taskCallbacks: (() => void)[] = [];
let taskChannel: TaskChannel | undefined;

/** Unlike a timer, it adds no delay, which is a second or more in a hidden page. */
export function runInNextTask(callback: () => void): void {
  // React Native has no `MessageChannel`, and its `setImmediate` does not wait for the microtasks.
  if (host.MessageChannel === undefined) host.setTimeout(callback, 0);
  else if (host.setImmediate) host.setImmediate(callback);
  else {
    taskChannel ??= new host.MessageChannel();
    taskChannel.port1.onmessage ??= () => taskCallbacks.shift()?.();
    taskCallbacks.push(callback);
    taskChannel.port2.postMessage(null);
  }
}

/** A timer with at most one pending callback. */
export class Timer {
  private handle: unknown;

  get isRunning(): boolean {
    return this.handle !== undefined;
  }

  start(delayMs: number, callback: () => void): void {
    this.cancel();
    const run = () => {
      this.handle = undefined;
      callback();
    };
    this.handle = host.setTimeout(run, Math.min(Math.ceil(Math.max(delayMs, 0)), MAX_TIMER_DELAY_MS));
  }

  cancel(): void {
    if (this.isRunning) host.clearTimeout(this.handle);
    this.handle = undefined;
  }
}

const FIRST_BACKOFF_CEILING_MS = 50;
const MAX_BACKOFF_CEILING_MS = 3_000;

/** Draws the delay after `failureCount` earlier failures, so that clients do not retry together. */
export function drawBackoffMs(failureCount: number): number {
  const ceilingMs = Math.min(FIRST_BACKOFF_CEILING_MS * 2 ** failureCount, MAX_BACKOFF_CEILING_MS);
  return ceilingMs * (0.1 + 0.9 * Math.random());
}
