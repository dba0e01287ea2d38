// The error that calls and joins fail with, and which errors are retried.

/** Who raised an error: the application with `AppError`, or Curlew. */
export type ErrorSource = "app" | "system";

/**
 * What an error says about the call's effects.
 *
 * - `rejected`: the procedure ran and changed nothing.
 * - `not_executed`: the call never ran, and never will.
 * - `unknown`: the mutation may have committed, or may still commit.
 */
export type ErrorOutcome = "rejected" | "not_executed" | "unknown";

export interface ErrorBody {
  source: ErrorSource;
  code: string;
  message: string;
  outcome: ErrorOutcome;
  data?: unknown;
}

/** The failure of a call, a join or a connection. */
export class CurlewError extends Error {
  override readonly name = "CurlewError";
  readonly source: ErrorSource;
  /** The application's code, or a stable system code. */
  readonly code: string;
  readonly outcome: ErrorOutcome;
  /** The third argument of `AppError`. */
  readonly data: unknown;
  /** The record that stores a mutation's outcome, or the prefix that a query read. */
  readonly seq: number | undefined;

  constructor(body: ErrorBody, seq?: number) {
    super(body.message);
    this.source = body.source;
    this.code = body.code;
    this.outcome = body.outcome;
    this.data = body.data;
    this.seq = seq;
  }
}

export function createSystemError(
  code: string,
  message: string,
  outcome: ErrorOutcome = "not_executed",
): CurlewError {
  return new CurlewError({ source: "system", code, message, outcome });
}

export function hasSystemCode(error: CurlewError, ...codes: string[]): boolean {
  return error.source === "system" && codes.includes(error.code);
}

/** Returns whether another attempt may succeed, given that `error` is not a stored outcome. */
export function isTransient(error: CurlewError): boolean {
  return hasSystemCode(error, "overloaded", "unavailable", "unknown_epoch", "outcome_unknown");
}

/** Returns whether the leader runs a session's next mutation without the one that ended with `error`. */
export function isSkippedByLeader(error: CurlewError): boolean {
  // The session is past that mutation, or the next one is about as old and expires too.
  if (hasSystemCode(error, "call_expired")) return true;
  return (
    error.outcome === "not_executed" && !isTransient(error) && !hasSystemCode(error, "request_too_large")
  );
}

/** Returns whether `error`, which is not a stored outcome, says nothing of the call's other attempts. */
export function refusesOnlyAttempt(error: CurlewError): boolean {
  return error.outcome !== "unknown" && !hasSystemCode(error, "call_skipped");
}

export function describeError(error: unknown): string {
  if (error instanceof CurlewError) return `${error.code}: ${error.message}`;
  return error instanceof Error ? error.message : String(error);
}
