// Decodes a gateway's messages, and joins those that follow a `parts` frame.

import type { Codec } from "./codec.ts";
import type { ServerFrame } from "./protocol.ts";

function joinParts(parts: unknown[]): string | ArrayBuffer {
  if (typeof parts[0] === "string") return parts.join("");
  const buffers = parts as ArrayBuffer[];
  const bytes = new Uint8Array(buffers.reduce((byteCount, buffer) => byteCount + buffer.byteLength, 0));
  let offset = 0;
  for (const buffer of buffers) {
    bytes.set(new Uint8Array(buffer), offset);
    offset += buffer.byteLength;
  }
  return bytes.buffer;
}

/** It serves one socket. */
export class FrameAssembler {
  /** The bytes or characters of the last complete frame, in all of its parts. */
  frameLength = 0;
  private partCount = 0;
  private parts: unknown[] = [];

  constructor(private readonly codec: Codec) {}

  /** Returns the frame that `message` holds or completes, or `progress` for any earlier part. */
  decodeMessage(message: unknown): ServerFrame {
    if (this.partCount === 0) return this.decodeFrame(message);
    if (this.parts.push(message) < this.partCount) return { progress: {} };
    const { parts } = this;
    this.parts = [];
    return this.decodeFrame(joinParts(parts));
  }

  private decodeFrame(message: unknown): ServerFrame {
    const frame = { ...(this.codec.decode(message) as ServerFrame) };
    this.frameLength = typeof message === "string" ? message.length : (message as ArrayBuffer).byteLength;
    this.partCount = frame.parts?.count ?? 0;
    return frame;
  }
}
