// The MessagePack encoding, in which `bigint` and `Uint8Array` values arrive as themselves.

import { Decoder, Encoder, ExtensionCodec } from "@msgpack/msgpack";
import { type Codec, jsonCodec } from "./codec.ts";

const BIGINT_EXTENSION_TYPE = 1;
const BIGINT_BYTES = 8;
/** The library refuses these keys, but an application's data may have them. */
const RESERVED_KEYS = ["__proto__", "constructor", "prototype"];
/** Hides a reserved key from the library. No valid UTF-8 decodes to it. */
const KEY_ESCAPE = "\ud800";

/** Tells a decoded `bigint` extension apart from a 64-bit integer, which also decodes as a `bigint`. */
class DecodedBigInt {
  constructor(readonly value: bigint) {}
}

const extensionCodec = new ExtensionCodec();
extensionCodec.register({
  type: BIGINT_EXTENSION_TYPE,
  encode(value) {
    if (typeof value !== "bigint") return null;
    const bytes = new Uint8Array(BIGINT_BYTES);
    new DataView(bytes.buffer).setBigInt64(0, value);
    return bytes;
  },
  decode: (bytes) =>
    new DecodedBigInt(new DataView(bytes.buffer, bytes.byteOffset, bytes.length).getBigInt64(0)),
});

const textDecoder = new TextDecoder("utf-8", { ignoreBOM: true });
const encoder = new Encoder({ extensionCodec });
const decoder = new Decoder({
  extensionCodec,
  useBigInt64: true,
  keyDecoder: {
    canBeCached: (byteLength) => RESERVED_KEYS.some((key) => key.length === byteLength),
    decode(bytes, offset, byteLength) {
      const key = textDecoder.decode(bytes.subarray(offset, offset + byteLength));
      return RESERVED_KEYS.includes(key) ? KEY_ESCAPE + key : key;
    },
  },
});

/** Turns each integer that a `number` holds exactly into one, and undoes the wrapping and escaping above. */
function restoreValue(value: unknown): unknown {
  if (typeof value === "bigint") return Number.isSafeInteger(Number(value)) ? Number(value) : value;
  if (typeof value !== "object" || value === null || value instanceof Uint8Array) return value;
  if (value instanceof DecodedBigInt) return value.value;
  if (Array.isArray(value)) {
    for (let index = 0; index < value.length; index++) value[index] = restoreValue(value[index]);
    return value;
  }
  // The decoder's objects are changed in place, because copying them took most of the time.
  const object = value as Record<string, unknown>;
  let hasEscapedKey = false;
  for (const key of Object.keys(object)) {
    const item = object[key];
    if (typeof item === "object" || typeof item === "bigint") object[key] = restoreValue(item);
    hasEscapedKey ||= key[0] === KEY_ESCAPE;
  }
  if (!hasEscapedKey) return object;
  return Object.fromEntries(
    Object.entries(object).map(([key, item]) => [key[0] === KEY_ESCAPE ? key.slice(1) : key, item]),
  );
}

/** Pass it as the client's `codec`. It needs `@msgpack/msgpack`, `TextEncoder` and `TextDecoder`. */
export const msgpackCodec: Codec = {
  encode: (frame) => encoder.encode(frame),
  // A gateway that refuses a connection before `hello` cannot know its encoding, and sends JSON.
  decode: (message) =>
    typeof message === "string"
      ? jsonCodec.decode(message)
      : restoreValue(decoder.decode(message as ArrayBuffer)),
};
