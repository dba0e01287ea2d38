// The MessagePack encoding, in which `bigint` and `Uint8Array` values arrive as themselves.
//
// It uses no library, because the libraries change values: see journal/client-values.md.

import { type Codec, jsonCodec } from "./codec.ts";
import { MessagePackReader } from "./msgpack-reader.ts";
import { MessagePackWriter } from "./msgpack-writer.ts";

/** Pass it as the client's `codec`. It needs `TextEncoder` and `TextDecoder`. */
export const msgpackCodec: Codec = {
  encode: (frame) => MessagePackWriter.encodeValue(frame),
  // A gateway that refuses a connection before `hello` cannot know its encoding, and sends JSON.
  decode: (message) =>
    typeof message === "string"
      ? jsonCodec.decode(message)
      : MessagePackReader.decodeValue(message as ArrayBuffer),
};
