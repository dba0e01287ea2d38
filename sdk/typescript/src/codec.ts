// The encoding of frames, and its JSON implementation.

import { encodeBase64 } from "./base64.ts";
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

function encodeJson(frame: unknown): string {
  let hasNegativeZero = false;
  const text = JSON.stringify(frame, (_key, value: unknown) => {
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

export function measureEncodedBytes(codec: Codec, value: unknown): number {
  const encoded = codec.encode(value);
  return typeof encoded === "string" ? countUtf8Bytes(encoded) : encoded.byteLength;
}
