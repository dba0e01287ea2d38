// Checks and copies what the application passes in. A node closes a connection that sends a
// malformed frame, which would fail every other request too.

import { createSystemError } from "./errors.ts";
import { MAX_NESTING_DEPTH } from "./protocol.ts";

/** With the `u` flag, a surrogate pair is one code point and does not match. */
const LONE_SURROGATE = /[\ud800-\udfff]/u;

export function countUtf8Bytes(text: string): number {
  let byteCount = text.length;
  for (let index = 0; index < text.length; index++) {
    const unit = text.charCodeAt(index);
    const isSurrogate = unit >= 0xd800 && unit <= 0xdfff;
    if (unit >= 0x80) byteCount += unit < 0x800 || isSurrogate ? 1 : 2;
  }
  return byteCount;
}

export function checkIdentifier(parameter: string, text: string, maxBytes: number): string {
  if (typeof text !== "string" || LONE_SURROGATE.test(text)) {
    throw createSystemError("malformed_request", `${parameter} must be a well-formed string`);
  }
  const byteCount = countUtf8Bytes(text);
  if (byteCount > maxBytes) {
    throw createSystemError(
      "request_too_large",
      `${parameter} has ${byteCount} bytes, and the limit is ${maxBytes}`,
    );
  }
  return text;
}

/** The tag, unlike `instanceof`, also identifies values from another realm. */
export function getTypeTag(value: unknown): string {
  return Object.prototype.toString.call(value).slice("[object ".length, -1);
}

/** Private fields cannot be listed, but only an inherited method or getter can expose them. */
function hasInheritedMembers(value: object): boolean {
  const prototype: object | null = Object.getPrototypeOf(value);
  if (prototype === null) return false;
  // It is the `Object.prototype` of some realm.
  if (Object.getPrototypeOf(prototype) === null && "isPrototypeOf" in prototype) return false;
  return Reflect.ownKeys(prototype).some((key) => key !== "constructor") || hasInheritedMembers(prototype);
}

/**
 * Returns a deep copy, so that a resend has the same arguments even if the application changes them.
 * Properties that are `undefined` are omitted. Nothing else is dropped or coerced.
 */
export function copyValue(value: unknown, path: string, depth = 0): unknown {
  const refuse = (problem: string) => createSystemError("invalid_arguments", `${path} ${problem}`);
  if (value === null || typeof value === "boolean") return value;
  if (typeof value === "number") {
    if (!Number.isFinite(value)) throw refuse(`is ${value}, expected a finite number`);
    return value;
  }
  if (typeof value === "bigint") {
    if (BigInt.asIntN(64, value) !== value) throw refuse(`is ${value}, expected a signed 64-bit integer`);
    return value;
  }
  if (typeof value === "string") {
    if (LONE_SURROGATE.test(value)) throw refuse("has an unpaired surrogate");
    return value;
  }
  const tag = getTypeTag(value);
  if (tag === "Uint8Array") return new Uint8Array(value as Uint8Array);
  if (tag !== "Array" && tag !== "Object") throw refuse(`has type ${tag}, which cannot be sent`);
  if (depth === MAX_NESTING_DEPTH) throw refuse(`is nested deeper than ${MAX_NESTING_DEPTH} levels`);
  if (Array.isArray(value))
    return Array.from(value, (item, index) => copyValue(item, `${path}[${index}]`, depth + 1));
  if (hasInheritedMembers(value as object))
    throw refuse("is an instance with methods or getters, whose fields may be private: pass a plain object");
  const entries = Object.entries(value as object).filter(([, item]) => item !== undefined);
  return Object.fromEntries(
    entries.map(([key, item]) => [
      copyValue(key, `a key of ${path}`),
      copyValue(item, `${path}.${key}`, depth + 1),
    ]),
  );
}
