// Encodes one value as MessagePack without changing any part of it.

import { BIGINT_EXTENSION_TYPE } from "./protocol.ts";
import { countUtf8Bytes } from "./values.ts";

const SCRATCH_BYTES = 4096;
/** Below this length, a loop encodes ASCII faster than a call of `TextEncoder`. */
const SHORT_STRING_BYTES = 64;

const textEncoder = new TextEncoder();
/** Every value starts here, and a larger one moves to a buffer of its own. */
const scratchBytes = new Uint8Array(SCRATCH_BYTES);
const scratchView = new DataView(scratchBytes.buffer);

export class MessagePackWriter {
  private bytes = scratchBytes;
  private view = scratchView;
  private length = 0;

  /** `value` must be a frame, or a result of `copyValue`. */
  static encodeValue(value: unknown): Uint8Array {
    const writer = new MessagePackWriter();
    writer.writeValue(value);
    return writer.bytes.slice(0, writer.length);
  }

  /** Returns the offset of the reserved bytes. It may replace `bytes` and `view`. */
  private reserveBytes(byteCount: number): number {
    const start = this.length;
    this.length += byteCount;
    if (this.length > this.bytes.length) {
      const bytes = new Uint8Array(2 * this.length);
      bytes.set(this.bytes);
      this.bytes = bytes;
      this.view = new DataView(bytes.buffer);
    }
    return start;
  }

  /** Writes `marker`, and returns the offset of the `byteCount` bytes that it reserves behind it. */
  private writeMarker(marker: number, byteCount = 0): number {
    const offset = this.reserveBytes(1 + byteCount);
    this.bytes[offset] = marker;
    return offset + 1;
  }

  /** Writes `marker + widthIndex`, and the lowest `2 ** widthIndex` bytes of `value`. */
  private writeFixedWidth(marker: number, widthIndex: number, value: number): void {
    const offset = this.writeMarker(marker + widthIndex, 1 << widthIndex);
    if (widthIndex === 0) this.view.setUint8(offset, value);
    else if (widthIndex === 1) this.view.setUint16(offset, value);
    else if (widthIndex === 2) this.view.setUint32(offset, value);
    else this.view.setBigInt64(offset, BigInt(value));
  }

  /** `marker` is that of the form with one byte. */
  private writeUnsigned(marker: number, value: number): void {
    this.writeFixedWidth(marker, value < 2 ** 8 ? 0 : value < 2 ** 16 ? 1 : value < 2 ** 32 ? 2 : 3, value);
  }

  /** `longMarker` is that of the form with a length of two bytes. */
  private writeContainerHeader(shortMarker: number, longMarker: number, length: number): void {
    if (length < 16) this.writeMarker(shortMarker + length);
    else this.writeFixedWidth(longMarker - 1, length < 2 ** 16 ? 1 : 2, length);
  }

  private writeValue(value: unknown): void {
    if (typeof value === "string") {
      this.writeString(value);
    } else if (typeof value === "number") {
      this.writeNumber(value);
    } else if (typeof value === "boolean") {
      this.writeMarker(value ? 0xc3 : 0xc2);
    } else if (value === null || value === undefined) {
      this.writeMarker(0xc0);
    } else if (typeof value === "bigint") {
      const offset = this.writeMarker(0xd7, 9);
      this.bytes[offset] = BIGINT_EXTENSION_TYPE;
      this.view.setBigInt64(offset + 1, value);
    } else if (value instanceof Uint8Array) {
      this.writeUnsigned(0xc4, value.length);
      const offset = this.reserveBytes(value.length);
      this.bytes.set(value, offset);
    } else if (Array.isArray(value)) {
      this.writeContainerHeader(0x90, 0xdc, value.length);
      for (const item of value) this.writeValue(item);
    } else {
      const keys = Object.keys(value);
      this.writeContainerHeader(0x80, 0xde, keys.length);
      for (const key of keys) {
        this.writeString(key);
        this.writeValue((value as Record<string, unknown>)[key]);
      }
    }
  }

  private writeNumber(value: number): void {
    if (!Number.isSafeInteger(value) || Object.is(value, -0)) {
      const offset = this.writeMarker(0xcb, 8);
      this.view.setFloat64(offset, value);
    } else if (value >= -32 && value < 0x80) {
      this.writeMarker(value & 0xff);
    } else if (value > 0) {
      this.writeUnsigned(0xcc, value);
    } else {
      const widthIndex = value >= -(2 ** 7) ? 0 : value >= -(2 ** 15) ? 1 : value >= -(2 ** 31) ? 2 : 3;
      this.writeFixedWidth(0xd0, widthIndex, value);
    }
  }

  private writeString(text: string): void {
    const byteCount = countUtf8Bytes(text);
    if (byteCount < 32) this.writeMarker(0xa0 + byteCount);
    else this.writeUnsigned(0xd9, byteCount);
    const offset = this.reserveBytes(byteCount);
    if (byteCount === text.length && byteCount < SHORT_STRING_BYTES) {
      for (let index = 0; index < byteCount; index++) this.bytes[offset + index] = text.charCodeAt(index);
    } else {
      this.bytes.set(textEncoder.encode(text), offset);
    }
  }
}
