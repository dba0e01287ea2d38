// The backoff of each procedure whose calls a node has refused, and the client's retry budget.

import { type CurlewError, hasSystemCode } from "./errors.ts";
import { drawBackoffMs, getMonotonicMs, Timer } from "./platform.ts";

/** Keeps the backoff that a procedure's calls share below a second, unless a node names a longer one. */
const MAX_CALL_DOUBLINGS = 4;
/** The longest `retryAfterMs` that is honoured. */
const MAX_RETRY_AFTER_MS = 60_000;
/** The `retryAfterMs` of a caller's own rate limit. That of an overload is random. */
const RATE_LIMIT_RETRY_AFTER_MS = 1_000;
/** The time for which a client may hold back calls that have not run, because of an overload. */
const MAX_BUDGET_MS = 5_000;
/** What each call that ran adds to that budget. */
const BUDGET_PER_ADMISSION_MS = 250;
/** A budget that no call has needed for this long is full again. */
const BUDGET_RESET_DELAY_MS = 60_000;

interface Backoff<Request> {
  timer: Timer;
  endsAtMs: number;
  /** Until this time, waiting takes nothing more from the budget. */
  paidUntilMs: number;
  /** Only `overload` spends the budget. `failure` is an error without `retryAfterMs`, as during a failover. */
  cause: "overload" | "rateLimit" | "failure";
  /**
   * The admitted calls that have ended during it and were not replaced yet. Each frees a credit at the
   * gateway, so a client whose own backlog is the overload keeps the node busy without being refused.
   */
  replacementCount: number;
  /** The queries and joins that wait for it. Mutations wait in the session's one queue. */
  heldRequests: Set<Request>;
}

/** Returns the delay that an `overloaded` error names. */
export function readRetryAfterMs(error: CurlewError): number | undefined {
  const delayMs = (error.data as { retryAfterMs?: unknown } | null | undefined)?.retryAfterMs;
  const isValid = hasSystemCode(error, "overloaded") && typeof delayMs === "number" && delayMs >= 0;
  return isValid ? Math.min(delayMs, MAX_RETRY_AFTER_MS) : undefined;
}

export class Backoffs<Request> {
  private readonly byProcedure = new Map<string, Backoff<Request>>();
  private spentMs = 0;
  private lastNeededAtMs = 0;

  /** `onEnd` gets the requests that a backoff held. */
  constructor(private readonly onEnd: (requests: Iterable<Request>) => void) {}

  /**
   * Starts the backoff of `procedure` for the transient `error`, after `failureCount` earlier ones. A delay
   * that a node has named prolongs a running backoff of the same cause, and replaces one of another cause.
   */
  startBackoff(procedure: string, error: CurlewError, failureCount: number): void {
    const hintMs = readRetryAfterMs(error);
    const running = this.byProcedure.get(procedure);
    const hintCause = hintMs === RATE_LIMIT_RETRY_AFTER_MS ? "rateLimit" : "overload";
    const cause = hintMs === undefined ? "failure" : hintCause;
    const nowMs = getMonotonicMs();
    const delayMs = hintMs ?? drawBackoffMs(Math.min(failureCount, MAX_CALL_DOUBLINGS));
    const endsAtMs = nowMs + delayMs;
    if (running && (cause === "failure" || (cause === running.cause && endsAtMs <= running.endsAtMs))) return;
    const backoff: Backoff<Request> = {
      ...(running ?? {
        timer: new Timer(),
        paidUntilMs: nowMs,
        replacementCount: 0,
        heldRequests: new Set(),
      }),
      endsAtMs,
      cause,
    };
    this.byProcedure.set(procedure, backoff);
    backoff.timer.start(delayMs, () => {
      this.byProcedure.delete(procedure);
      this.onEnd(backoff.heldRequests);
    });
  }

  isRunning(procedure: string): boolean {
    return this.byProcedure.has(procedure);
  }

  /** Returns whether the budget lets calls wait out the backoff of `procedure`. They all share one payment. */
  payForWait(procedure: string): boolean {
    const backoff = this.byProcedure.get(procedure);
    if (backoff?.cause !== "overload") return true;
    const nowMs = getMonotonicMs();
    if (nowMs >= this.lastNeededAtMs + BUDGET_RESET_DELAY_MS) this.spentMs = 0;
    this.lastNeededAtMs = nowMs;
    const costMs = Math.max(0, backoff.endsAtMs - Math.max(backoff.paidUntilMs, nowMs));
    if (this.spentMs + costMs > MAX_BUDGET_MS) return false;
    this.spentMs += costMs;
    backoff.paidUntilMs = backoff.endsAtMs;
    return true;
  }

  /** Returns whether a request of `procedure` may be sent now, and counts it if so. */
  takePermit(procedure: string): boolean {
    const backoff = this.byProcedure.get(procedure);
    if (backoff?.replacementCount === 0) return false;
    if (backoff) backoff.replacementCount--;
    return true;
  }

  /** Lets one request of `procedure` pass its backoff. Returns false if that has another cause than overload. */
  grantPermit(procedure: string): boolean {
    const backoff = this.byProcedure.get(procedure);
    if (backoff?.cause === "overload") backoff.replacementCount++;
    return backoff === undefined || backoff.cause === "overload";
  }

  holdRequest(procedure: string, request: Request): void {
    this.byProcedure.get(procedure)?.heldRequests.add(request);
  }

  forgetRequest(procedure: string, request: Request): void {
    this.byProcedure.get(procedure)?.heldRequests.delete(request);
  }

  /** Records that a call of `procedure` has run. Returns the held request that may replace it. */
  recordAdmission(procedure: string): Request | undefined {
    this.spentMs = Math.max(0, this.spentMs - BUDGET_PER_ADMISSION_MS);
    const backoff = this.byProcedure.get(procedure);
    if (backoff?.cause !== "overload") return undefined;
    backoff.replacementCount++;
    return backoff.heldRequests.values().next().value;
  }

  /** Drops the backoffs. With `keepsOverload`, those for overload stay, because another node has it too. */
  cancelBackoffs(keepsOverload: boolean): void {
    for (const [procedure, { cause, timer }] of this.byProcedure) {
      if (keepsOverload && cause === "overload") continue;
      timer.cancel();
      this.byProcedure.delete(procedure);
    }
  }
}
