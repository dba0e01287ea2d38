// Strings that are equal exactly when two values, or two calls, are equal.

import { getTypeTag } from "./values.ts";

/** Returns a string that differs for any two different values of the protocol. The order of keys counts. */
export function encodeComparisonKey(value: unknown): string {
  return encodeValue(value, Object.keys);
}

/**
 * As `encodeComparisonKey`, but ignores the order of the arguments, and the properties that are `undefined`. The order
 * of an argument's own keys counts, because a handler sees that of a JSON value.
 */
export function encodeCallKey({ name, args = {} }: { name: string; args?: unknown }): string {
  const listKeys = (fields: Record<string, unknown>) => {
    const keys = Object.keys(fields).filter((key) => fields[key] !== undefined);
    return fields === args ? keys.sort() : keys;
  };
  return encodeValue([name, args], listKeys);
}

function encodeValue(value: unknown, listKeys: (fields: Record<string, unknown>) => string[]): string {
  if (typeof value === "string") return `"${value.length}:${value}`;
  if (typeof value === "bigint") return `${value}n`;
  if (typeof value !== "object" || value === null) return Object.is(value, -0) ? "-0" : String(value);
  if (Array.isArray(value)) return `[${value.map((item) => encodeValue(item, listKeys))}]`;
  const typeTag = getTypeTag(value);
  if (typeTag !== "Object")
    return `${typeTag}(${typeTag === "Uint8Array" ? (value as Uint8Array).join() : ""})`;
  const fields = value as Record<string, unknown>;
  return `{${listKeys(fields).map((key) => `${key.length}:${key}${encodeValue(fields[key], listKeys)}`)}}`;
}
