// The error that an application raises for its callers.

import type { Value } from "./types.js";

/** Rejects the call. The caller receives `code`, `message` and `data`, and the call changes nothing. */
export class AppError extends Error {
  override readonly name = "AppError";
  readonly code: string;
  readonly data: Value | undefined;

  constructor(code: string, message: string, data?: Value) {
    super(message);
    this.code = code;
    this.data = data;
  }
}
