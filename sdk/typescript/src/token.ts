// Holds the client's token, and fetches another before it expires.

import { decodeBase64 } from "./base64.ts";
import { describeError } from "./errors.ts";
import { drawBackoffMs, Timer } from "./platform.ts";

/** Returns a fresh token. All of its tokens must have one subject. If it fails, it is called again. */
export type TokenProvider = () => string | Promise<string>;

/** How long the provider may take before it is asked again. */
const FETCH_TIMEOUT_MS = 10_000;
/** The most that a refresh precedes the expiry. */
const MAX_REFRESH_LEAD_MS = 120_000;
/** Bounds the rate of refreshes when the provider keeps returning a token that is about to expire. */
const MIN_REFRESH_DELAY_MS = 250;

export interface TokenClaims {
  /** It is empty if the token has none. */
  iss: string;
  sub: string;
}

/** Returns the claims of `token` unverified, or `undefined` if it has no `sub`, in which case nodes refuse it. */
export function readClaims(token: string): TokenClaims | undefined {
  try {
    const bytes = decodeBase64(token.split(".")[1] ?? "");
    // `decodeURIComponent` is the only UTF-8 decoder that every host has.
    const escapes = Array.from(bytes, (byte) => `%${byte.toString(16).padStart(2, "0")}`);
    const { iss, sub } = JSON.parse(decodeURIComponent(escapes.join("")));
    return typeof sub === "string" ? { iss: typeof iss === "string" ? iss : "", sub } : undefined;
  } catch {
    return undefined;
  }
}

interface TokenListener {
  onFetched(token: string): void;
  onFetchFailed(reason: string): void;
}

export class Token {
  value: string | null = null;
  private provider: TokenProvider | undefined;
  /** Whether the current connection has yet to see `value`. */
  isUnsent = false;
  private failureCount = 0;
  /** Whether a node has refused a token as invalid since one was last accepted. */
  private wasInvalid = false;
  private readonly fetchTimer = new Timer();

  constructor(
    source: string | TokenProvider | undefined,
    private readonly listener: TokenListener,
  ) {
    if (typeof source === "function") {
      this.provider = source;
      // The first token decides the client's subject, so it is requested before the user can change.
      this.fetchToken();
    } else {
      this.value = source ?? null;
    }
  }

  get hasProvider(): boolean {
    return this.provider !== undefined;
  }

  /** Whether a connection must wait for the provider. */
  get isMissing(): boolean {
    return this.hasProvider && this.value === null;
  }

  takeValue(): string | null {
    this.isUnsent = false;
    return this.value;
  }

  /** Schedules the refresh of a token that a node has accepted for `lifetimeMs` more. */
  scheduleRefresh(lifetimeMs: number): void {
    this.failureCount = 0;
    this.wasInvalid = false;
    const leadMs = Math.min(lifetimeMs / 2, MAX_REFRESH_LEAD_MS) * (0.5 + Math.random() / 2);
    if (this.hasProvider) this.scheduleFetch(Math.max(lifetimeMs - leadMs, MIN_REFRESH_DELAY_MS));
  }

  /**
   * Records a refusal as invalid, and returns whether to try one new token. The refused one may have outlived its
   * signing key while the client was offline, unless it is malformed.
   */
  recordInvalid(): boolean {
    const canReplace = this.hasProvider && !this.wasInvalid && readClaims(this.value ?? "") !== undefined;
    this.wasInvalid = true;
    return canReplace;
  }

  /**
   * Drops the token that a node refused as expired, unless a newer one has replaced it. The next one is
   * fetched after the connection's `backoffMs`, because a token that was fetched before may expire in it.
   */
  discardExpired(backoffMs: number): void {
    if (this.isUnsent) return;
    this.value = null;
    this.scheduleFetch(backoffMs);
  }

  stopRefreshing(): void {
    this.provider = undefined;
    this.fetchTimer.cancel();
  }

  private scheduleFetch(delayMs: number): void {
    this.fetchTimer.start(delayMs, () => this.fetchToken());
  }

  private async fetchToken(): Promise<void> {
    this.scheduleFetch(FETCH_TIMEOUT_MS);
    let token: unknown;
    try {
      // The wrapper defers a synchronous exception, so that the constructor calls no listener.
      token = await (async () => this.provider?.())();
      if (typeof token !== "string") throw new TypeError(`it returned ${typeof token}, expected a string`);
    } catch (error) {
      if (!this.hasProvider) return;
      this.scheduleFetch(drawBackoffMs(this.failureCount++));
      return this.listener.onFetchFailed(`the token provider failed: ${describeError(error)}`);
    }
    if (!this.hasProvider) return;
    this.fetchTimer.cancel();
    this.value = token;
    this.isUnsent = true;
    this.listener.onFetched(token);
  }
}
