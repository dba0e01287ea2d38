// Checks and copies the calls that the application passes in.

import { createSystemError } from "./errors.ts";
import { type Call, MAX_NAME_BYTES, MAX_REQUEST_BYTES } from "./protocol.ts";
import { checkIdentifier, copyValue } from "./values.ts";

/** An upper bound on a frame's bytes apart from its names, rooms and arguments. */
const FRAME_OVERHEAD_BYTES = 256;

export function copyCall(name: string, args: object = {}): Call {
  return { name: checkIdentifier("name", name, MAX_NAME_BYTES), args: copyValue(args, "args") };
}

/** Throws if no frame can hold a call and rooms of `byteCount` bytes. */
export function checkRequestSize(byteCount: number): void {
  const frameBytes = byteCount + FRAME_OVERHEAD_BYTES;
  if (frameBytes <= MAX_REQUEST_BYTES) return;
  const message = `the request has ${frameBytes} bytes, and the limit is ${MAX_REQUEST_BYTES}`;
  throw createSystemError("request_too_large", message);
}
