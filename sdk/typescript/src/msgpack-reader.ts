// Decodes one MessagePack value without changing any part of it.

import { BIGINT_EXTENSION_TYPE } from "./protocol.ts";

/** Below this length, a loop decodes ASCII faster than a call of `TextDecoder`. */
const SHORT_STRING_BYTES = 13;

/** Without `ignoreBOM`, it would drop a string's leading U+FEFF. */
const textDecoder = new TextDecoder("utf-8", { ignoreBOM: true });

function narrowInteger(value: bigint): number | bigint {
  return Number.isSafeInteger(Number(value)) ? Number(value) : value;
}

export class MessagePackReader {
  private readonly bytes: Uint8Array;
  private readonly view: DataView;
  private offset = 0;

  private constructor(buffer: ArrayBuffer) {
    this.bytes = new Uint8Array(buffer);
    this.view = new DataView(buffer);
  }

  /** Throws unless `buffer` holds exactly one value. */
  static decodeValue(buffer: ArrayBuffer): unknown {
    const reader = new MessagePackReader(buffer);
    const value = reader.readValue();
    if (reader.offset < buffer.byteLength) throw new RangeError(`the value ends at offset ${reader.offset}`);
    return value;
  }

  /** Returns the offset of the consumed bytes. */
  private consumeBytes(byteCount: number): number {
    const start = this.offset;
    this.offset += byteCount;
    if (this.offset > this.bytes.length) throw new RangeError(`the value at offset ${start} is truncated`);
    return start;
  }

  /** Reads an unsigned integer of `2 ** widthIndex` bytes, for a `widthIndex` from 0 to 2. */
  private readUnsigned(widthIndex: number): number {
    const offset = this.consumeBytes(1 << widthIndex);
    if (widthIndex === 0) return this.view.getUint8(offset);
    return widthIndex === 1 ? this.view.getUint16(offset) : this.view.getUint32(offset);
  }

  private readValue(): unknown {
    const marker = this.readUnsigned(0);
    if (marker < 0x80) return marker;
    if (marker < 0x90) return this.readMap(marker - 0x80);
    if (marker < 0xa0) return this.readArray(marker - 0x90);
    if (marker < 0xc0) return this.readString(marker - 0xa0);
    if (marker >= 0xe0) return marker - 0x100;
    switch (marker) {
      case 0xc0:
        return null;
      case 0xc2:
      case 0xc3:
        return marker === 0xc3;
      case 0xc4:
      case 0xc5:
      case 0xc6:
        return this.bytes.slice(this.consumeBytes(this.readUnsigned(marker - 0xc4)), this.offset);
      case 0xca:
        return this.view.getFloat32(this.consumeBytes(4));
      case 0xcb:
        return this.view.getFloat64(this.consumeBytes(8));
      case 0xcc:
      case 0xcd:
      case 0xce:
        return this.readUnsigned(marker - 0xcc);
      case 0xcf:
        return narrowInteger(this.view.getBigUint64(this.consumeBytes(8)));
      case 0xd0:
        return this.view.getInt8(this.consumeBytes(1));
      case 0xd1:
        return this.view.getInt16(this.consumeBytes(2));
      case 0xd2:
        return this.view.getInt32(this.consumeBytes(4));
      case 0xd3:
        return narrowInteger(this.view.getBigInt64(this.consumeBytes(8)));
      case 0xd9:
      case 0xda:
      case 0xdb:
        return this.readString(this.readUnsigned(marker - 0xd9));
      case 0xdc:
      case 0xdd:
        return this.readArray(this.readUnsigned(marker - 0xdc + 1));
      case 0xde:
      case 0xdf:
        return this.readMap(this.readUnsigned(marker - 0xde + 1));
    }
    if (marker === 0xd7 && this.readUnsigned(0) === BIGINT_EXTENSION_TYPE)
      return this.view.getBigInt64(this.consumeBytes(8));
    throw new RangeError(`the marker 0x${marker.toString(16)} starts no value of the protocol`);
  }

  private readString(byteCount: number): string {
    const { bytes } = this;
    const start = this.consumeBytes(byteCount);
    if (byteCount < SHORT_STRING_BYTES) {
      let text = "";
      for (let index = start; index < this.offset && (bytes[index] as number) < 0x80; index++)
        text += String.fromCharCode(bytes[index] as number);
      if (text.length === byteCount) return text;
    }
    return textDecoder.decode(bytes.subarray(start, this.offset));
  }

  private readArray(length: number): unknown[] {
    const array: unknown[] = [];
    while (array.length < length) array.push(this.readValue());
    return array;
  }

  private readMap(length: number): object {
    const object: Record<string, unknown> = {};
    for (let index = 0; index < length; index++) {
      const key = this.readValue();
      if (typeof key !== "string") throw new TypeError(`a key has type ${typeof key}, expected a string`);
      const value = this.readValue();
      // An assignment to `__proto__` would replace the object's prototype.
      if (key !== "__proto__") object[key] = value;
      else
        Object.defineProperty(object, key, { value, enumerable: true, writable: true, configurable: true });
    }
    return object;
  }
}
