// Seeded values of every declared type, most of them at the boundaries of some encoding.

import { createHash } from "node:crypto";
import { createRange } from "../cluster/local-cluster.ts";

const CHARACTERS = [...'\ufeff\0a"\\\n\x7f\x80é\u07ff\u0800\u2028\ud7ff\ue000\ufffd\uffff🐦\u{10ffff}'];
/** Where MessagePack's headers change, and where decoders change their method. */
const LENGTHS = [0, 1, 2, 3, 9, 12, 13, 15, 16, 17, 31, 32, 50, 51, 63, 64, 197, 198, 200, 201, 255, 256];
const KEYS = [
  ...["__proto__", "constructor", "prototype", "toJSON", "toString", "then", "length", "", "0", "-1"],
  ...["$serde_json::private::Number", "$serde_json::private::RawValue", "\ufeff__proto__", '"\\ud800"'],
];
const FLOATS = [-0, 0, 1, -3, 0.1, 1e21, 1e23, 2 ** 53, 2 ** 60, -(2 ** 63), 2 ** 63, 2 ** 64, 5e-324];
const INTEGER_BIT_COUNTS = [0, 5, 7, 8, 15, 16, 31, 32, 52];

export class ValueGenerator {
  private drawCount = 0;

  constructor(private readonly seed: string) {}

  /** Returns the fields of a row of the table `samples`, in crates/curlew-client/tests/app/app.ts. */
  drawSample() {
    return {
      text: this.drawString(),
      int: this.drawInteger(),
      floats: [this.drawFloat(), this.drawFloat()],
      big: this.drawBigInt(),
      bytes: this.drawBytes(this.drawItem(LENGTHS)),
      json: this.drawJson(3),
    };
  }

  private drawBytes(length: number): Uint8Array {
    const hash = createHash("shake128", { outputLength: length });
    return Uint8Array.from(hash.update(`${this.seed} ${this.drawCount++}`).digest());
  }

  private drawBits(): DataView {
    return new DataView(this.drawBytes(8).buffer);
  }

  private drawItem<Item>(items: readonly Item[]): Item {
    return items[this.drawBits().getUint32(0) % items.length] as Item;
  }

  private drawString(): string {
    const filler = this.drawItem(["a", this.drawItem(CHARACTERS)]).repeat(this.drawItem(LENGTHS));
    const drawEnd = () => this.drawItem(["", "\ufeff", this.drawItem(CHARACTERS)]);
    return drawEnd() + filler + drawEnd();
  }

  private drawInteger(): number {
    const boundary = this.drawItem([1, -1]) * 2 ** this.drawItem(INTEGER_BIT_COUNTS);
    const limit = this.drawItem([Number.MAX_SAFE_INTEGER, Number.MIN_SAFE_INTEGER]);
    return this.drawItem([boundary - 1, boundary, boundary + 1, limit]);
  }

  private drawBigInt(): bigint {
    const limits = [2n ** 63n - 1n, -(2n ** 63n), 2n ** 53n + 1n];
    return this.drawItem([...limits, BigInt(this.drawInteger()), this.drawBits().getBigInt64(0)]);
  }

  private drawFloat(): number {
    const wholeFloat = Number(this.drawBits().getBigInt64(0));
    const value = this.drawItem([this.drawItem(FLOATS), -0, wholeFloat, this.drawBits().getFloat64(0)]);
    return Number.isFinite(value) ? value : Number.MAX_VALUE;
  }

  private drawJson(maxDepth: number): unknown {
    const drawItems = () =>
      createRange(0, this.drawItem([0, 1, 2, 3, 3, 17])).map(() => this.drawJson(maxDepth - 1));
    const drawKey = () => this.drawItem([this.drawItem(KEYS), this.drawString()]);
    const drawObject = () => Object.fromEntries(drawItems().map((item) => [drawKey(), item]));
    return this.drawItem<() => unknown>([
      () => this.drawItem([null, true, false]),
      () => this.drawString(),
      () => this.drawInteger(),
      () => this.drawFloat(),
      ...(maxDepth > 0 ? [drawItems, drawObject, drawObject] : []),
    ])();
  }
}
