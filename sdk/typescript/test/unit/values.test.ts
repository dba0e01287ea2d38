// Arguments and the two encodings.

import { runInNewContext } from "node:vm";
import { decode, encode } from "@msgpack/msgpack";
import { expect, test } from "vitest";
import { jsonCodec } from "../../src/codec.ts";
import { msgpackCodec } from "../../src/msgpack.ts";
import { copyValue, countUtf8Bytes } from "../../src/values.ts";

function encodeHex(value: unknown): string {
  return Buffer.from(msgpackCodec.encode(value)).toString("hex");
}

function decodeHex(hex: string): unknown {
  return msgpackCodec.decode(Uint8Array.from(Buffer.from(hex, "hex")).buffer);
}

function nestArrays(depth: number): unknown {
  return depth === 0 ? 1 : [nestArrays(depth - 1)];
}

class Price {
  readonly #cents = 250;

  getCents(): number {
    return this.#cents;
  }
}

test.each([
  [{ a: new Price() }, "args.a is an instance with methods or getters"],
  [{ a: new (class extends Price {})() }, "args.a is an instance with methods or getters"],
  [{ a: Object.create({ inherited: 1 }) }, "args.a is an instance with methods or getters"],
  [{ a: [Number.NaN] }, "args.a[0] is NaN"],
  [{ a: 2n ** 63n }, "expected a signed 64-bit integer"],
  [{ a: "\ud800" }, "args.a has an unpaired surrogate"],
  [{ a: new Date() }, "args.a has type Date"],
  [{ a: [undefined] }, "args.a[0] has type Undefined"],
  [{ a: nestArrays(64) }, "deeper than 64"],
])("a value that cannot be sent exactly is refused with its path (%#)", (args, message) => {
  expect(() => copyValue(args, "args")).toThrow(message);
});

test("an object that has only its own fields is copied, whatever its class or realm", () => {
  class Point {
    x = 1;
  }
  const objects = [new Point(), Object.assign(Object.create(null), { x: 1 }), runInNewContext("({ x: 1 })")];
  expect(copyValue(objects, "args")).toEqual([{ x: 1 }, { x: 1 }, { x: 1 }]);
});

test("JSON spells a bigint as a decimal string and bytes as base64", () => {
  const buffers = [0, 1, 2, 3, 4].map((length) => Buffer.from([255, 0, 128, 7]).subarray(0, length));
  const args = copyValue({ big: -(2n ** 63n), buffers, omitted: undefined, text: "🐦" }, "args");
  expect(JSON.parse(jsonCodec.encode(args) as string)).toEqual({
    big: "-9223372036854775808",
    buffers: buffers.map((buffer) => buffer.toString("base64")),
    text: "🐦",
  });
});

test("MessagePack sends a bigint as extension 1, and a large number as an integer", () => {
  expect(encodeHex(-2n)).toBe("d701fffffffffffffffe");
  expect(encodeHex(Number.MAX_SAFE_INTEGER)).toBe("cf001fffffffffffff");
});

test("MessagePack never rounds an integer", () => {
  expect(decodeHex("d7010000000000000005")).toBe(5n);
  expect(decodeHex("cf001fffffffffffff")).toBe(Number.MAX_SAFE_INTEGER);
  expect(decodeHex("cf0020000000000001")).toBe(2n ** 53n + 1n);
});

test("MessagePack keeps keys that name prototypes as plain data", () => {
  const text = '{"__proto__":{"polluted":1},"constructor":2,"prototype":3,"nineBytes":4}';
  const decoded = decodeHex(encodeHex(copyValue(JSON.parse(text), "args")));
  expect(JSON.stringify(decoded)).toBe(text);
  expect(Object.getPrototypeOf(decoded)).toBe(Object.prototype);
});

test("MessagePack agrees with the reference library at every width of header", { timeout: 60_000 }, () => {
  const lengths = [0, 15, 16, 31, 32, 255, 256, 65_535, 65_536];
  const values = lengths.flatMap((length) => [
    "é".repeat(length / 2),
    new Uint8Array(length).fill(7),
    Array.from({ length }, (_, index) => index - 200),
    Object.fromEntries(Array.from({ length }, (_, index) => [`key${index}`, null])),
  ]);
  const integers = [5, 7, 8, 15, 16, 31, 32].flatMap((bits) => [
    2 ** bits - 1,
    2 ** bits,
    -(2 ** bits),
    -(2 ** bits) - 1,
  ]);
  for (const value of [...values, ...integers, 0.1, true, false]) {
    const hex = Buffer.from(encode(value)).toString("hex");
    expect(encodeHex(value)).toBe(hex);
    expect(JSON.stringify(decodeHex(hex))).toBe(JSON.stringify(decode(encode(value))));
  }
});

test.each(["", "c1", "a261", "ddffffffff", "810101", "0101", "d7020000000000000000"])(
  "MessagePack refuses the malformed message %s",
  (hex) => expect(() => decodeHex(hex)).toThrow(),
);

test("countUtf8Bytes agrees with Buffer", () => {
  const text = "a\u007f\u0080\u07ff\u0800\uffff🐦";
  expect(countUtf8Bytes(text)).toBe(Buffer.byteLength(text));
});

test.each([0, 300])("MessagePack keeps a leading U+FEFF before %i more characters", (length) => {
  const text = `\ufeff${"x".repeat(length)}`;
  expect(decodeHex(encodeHex(text))).toBe(text);
});
