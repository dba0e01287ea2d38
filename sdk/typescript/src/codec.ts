// The encoding of frames, and its JSON implementation.

import { encodeBase64 } from "./base64.ts";
import type { Call } from "./protocol.ts";
import { countUtf8Bytes } from "./values.ts";

/** Converts between frames and WebSocket messages. */
export interface Codec {
  encode(frame: unknown): string | Uint8Array;
  /** `message` is a string or an `ArrayBuffer`. */
  decode(message: unknown): unknown;
}

/**
 * Stands for -0, which `JSON.stringify` would print as 0. No string of a frame equals it, because
 * `copyValue` refuses an unpaired surrogate.
 */
const NEGATIVE_ZERO_PLACEHOLDER = "\ud800";
const NEGATIVE_ZERO_PLACEHOLDER_JSON = JSON.stringify(NEGATIVE_ZERO_PLACEHOLDER);

/** Appends a letter for each value that JSON carries as a string, in the order of the text. */
function listStringTypes(value: unknown, types: string[]): void {
  if (typeof value === "string") types.push("s");
  else if (typeof value === "bigint") types.push("n");
  else if (value instanceof Uint8Array) types.push("b");
  else if (typeof value === "object" && value !== null)
    for (const item of Object.values(value)) listStringTypes(item, types);
}

/** Adds `argTypes` if the arguments have a `bigint` or bytes, so that the node does not take those for strings. */
function addArgumentTypes(frame: unknown): unknown {
  const bodies = (frame ?? {}) as Record<string, { args?: unknown; query?: Call | null } | undefined>;
  const name = ["query", "mutate", "join", "watch"].find((frameName) => bodies[frameName]);
  if (name === undefined) return frame;
  const types: string[] = [];
  listStringTypes((bodies[name]?.query ?? bodies[name])?.args, types);
  while (types[types.length - 1] === "s") types.pop();
  return types.length === 0 ? frame : { [name]: { ...bodies[name], argTypes: types.join("") } };
}

function encodeJson(frame: unknown): string {
  let hasNegativeZero = false;
  const text = JSON.stringify(addArgumentTypes(frame), (_key, value: unknown) => {
    if (typeof value === "bigint") return value.toString();
    if (value instanceof Uint8Array) return encodeBase64(value);
    if (!Object.is(value, -0)) return value;
    hasNegativeZero = true;
    return NEGATIVE_ZERO_PLACEHOLDER;
  });
  return hasNegativeZero ? text.split(NEGATIVE_ZERO_PLACEHOLDER_JSON).join("-0.0") : text;
}

export const jsonCodec: Codec = {
  encode: encodeJson,
  decode: (message) => JSON.parse(message as string),
};

/** Returns about the size that `call` and `rooms` take in a frame. */
export function measureEncodedBytes(codec: Codec, call: Call | null, rooms: string[] = []): number {
  const encoded = codec.encode({ join: { query: call, rooms } });
  return typeof encoded === "string" ? countUtf8Bytes(encoded) : encoded.byteLength;
}
