// The encoding of frames, and its JSON implementation.

import { countUtf8Bytes } from "./values.ts";

/** Converts between frames and WebSocket messages. */
export interface Codec {
  encode(frame: unknown): string | Uint8Array;
  /** `message` is a string or an `ArrayBuffer`. */
  decode(message: unknown): unknown;
}

const BASE64_DIGITS = "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789+/";

/** Neither `btoa` nor `Buffer` exists on every host. */
function encodeBase64(bytes: Uint8Array): string {
  let text = "";
  for (let offset = 0; offset < bytes.length; offset += 3) {
    const bits = ((bytes[offset] ?? 0) << 16) | ((bytes[offset + 1] ?? 0) << 8) | (bytes[offset + 2] ?? 0);
    for (let index = 0; index < 4; index++) {
      text += index <= bytes.length - offset ? BASE64_DIGITS.charAt((bits >> (18 - 6 * index)) & 63) : "=";
    }
  }
  return text;
}

function replaceNonJsonValue(_key: string, value: unknown): unknown {
  if (typeof value === "bigint") return value.toString();
  return value instanceof Uint8Array ? encodeBase64(value) : value;
}

export const jsonCodec: Codec = {
  encode: (frame) => JSON.stringify(frame, replaceNonJsonValue),
  decode: (message) => JSON.parse(message as string),
};

export function measureEncodedBytes(codec: Codec, value: unknown): number {
  const encoded = codec.encode(value);
  return typeof encoded === "string" ? countUtf8Bytes(encoded) : encoded.byteLength;
}
