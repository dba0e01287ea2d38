// Seeded properties of the patch decoder, and of the reuse of unchanged rows.

import { expect, test } from "vitest";
import { encodeComparisonKey } from "../../src/comparison-key.ts";
import { freezeValue, isRecord, reuseEqualParts } from "../../src/live-values.ts";
import { applyPatch } from "../../src/watch-patch.ts";
import { createRandom, createRange } from "../cluster/local-cluster.ts";

const KEYS = ["id", "a", "", "7", "0", "__proto__", "constructor", "set", "fields", "from", "😀"];
const SCALARS = [
  null,
  true,
  0,
  -0,
  1,
  1.5,
  1n,
  "",
  "1",
  "1n",
  '"1:1',
  ",",
  new Uint8Array([1]),
  new Uint8Array(),
];

class ValueGenerator {
  readonly random: ReturnType<typeof createRandom>;

  constructor(seed: number) {
    this.random = createRandom(seed * 104_729);
  }

  drawSubset<Item>(items: readonly Item[], oneIn: number): Item[] {
    return items.filter(() => this.random.drawInteger(oneIn) === 0);
  }

  shuffleItems<Item>(items: readonly Item[]): Item[] {
    const remaining = [...items];
    return items.flatMap(() => remaining.splice(this.random.drawInteger(remaining.length), 1));
  }

  drawValue(depth: number): unknown {
    const kind = depth === 0 ? 0 : this.random.drawInteger(5);
    if (kind === 0) return this.random.drawItem(SCALARS);
    if (kind <= 2) return createRange(0, this.random.drawInteger(6)).map(() => this.drawValue(depth - 1));
    return Object.fromEntries(
      this.shuffleItems(this.drawSubset(KEYS, 3)).map((key) => [key, this.drawValue(depth - 1)]),
    );
  }

  /** Returns a new value, and a patch that builds it from `oldValue`. */
  drawEdit(oldValue: unknown): { value: unknown; patch: object } {
    if (this.random.drawInteger(6) > 0) {
      if (Array.isArray(oldValue)) return this.drawArrayEdit(oldValue);
      if (isRecord(oldValue)) return this.drawObjectEdit(new Map(Object.entries(oldValue)));
    }
    const value = this.drawValue(1);
    return { value, patch: { set: value } };
  }

  private drawArrayEdit(oldItems: unknown[]) {
    const runs: { step: unknown; items: unknown[] }[] = [];
    for (let start = 0; start < oldItems.length;) {
      const count = 1 + this.random.drawInteger(oldItems.length - start);
      const edit = this.drawEdit(oldItems[start]);
      const choices = [
        [{ step: [start, count], items: oldItems.slice(start, start + count) }],
        [{ step: { from: start, ...edit.patch }, items: [edit.value] }],
        [{ step: { set: edit.value }, items: [edit.value] }],
        [],
      ];
      runs.push(...this.random.drawItem(choices));
      start += count;
    }
    const order = this.shuffleItems(runs);
    return { value: order.flatMap(({ items }) => items), patch: { items: order.map(({ step }) => step) } };
  }

  private drawObjectEdit(fields: Map<string, unknown>) {
    const remove = this.drawSubset([...fields.keys()], 4);
    const fieldPatches = this.drawSubset(KEYS, 4)
      .filter((key) => !remove.includes(key))
      .map((key) => {
        const edit = this.drawEdit(fields.get(key));
        fields.set(key, edit.value);
        return [key, edit.patch];
      });
    const entries = [...fields].filter(([key]) => !remove.includes(key));
    const patch = { fields: Object.fromEntries(fieldPatches) };
    if (this.random.drawInteger(2) === 0)
      return { value: Object.fromEntries(entries), patch: { ...patch, remove } };
    const order = this.shuffleItems(entries);
    return { value: Object.fromEntries(order), patch: { ...patch, keys: order.map(([key]) => key) } };
  }

  /** Replaces a few parts of `value` with arbitrary ones. */
  corruptValue(value: unknown): unknown {
    if (this.random.drawInteger(8) === 0)
      return this.random.drawItem([-1, 0.5, 2 ** 53, 3, this.drawValue(1)]);
    if (Array.isArray(value)) return value.map((item) => this.corruptValue(item));
    if (!isRecord(value)) return value;
    return Object.fromEntries(Object.entries(value).map(([key, item]) => [key, this.corruptValue(item)]));
  }
}

/** Returns a form in which `toEqual` also compares the order of keys and the prototype. */
function describeValue(value: unknown): unknown {
  if (Array.isArray(value)) return { items: value.map(describeValue) };
  if (!isRecord(value)) return value;
  expect(Object.getPrototypeOf(value)).toBe(Object.prototype);
  return Object.entries(value).map(([key, item]) => [key, describeValue(item)]);
}

test.each(createRange(1, 10))("a patch builds its value, and reuse does not change it (seed %i)", (seed) => {
  const generator = new ValueGenerator(seed);
  for (let round = 0; round < 200; round++) {
    const oldValue = freezeValue(generator.drawValue(3));
    const { value, patch } = generator.drawEdit(oldValue);
    expect(describeValue(applyPatch(oldValue, patch))).toEqual(describeValue(value));
    const reused = reuseEqualParts(oldValue, structuredClone(value));
    expect(describeValue(reused)).toEqual(describeValue(value));
    expect(reuseEqualParts(oldValue, structuredClone(oldValue))).toBe(oldValue);
    if (!Array.isArray(oldValue) || !Array.isArray(value)) continue;
    const patched = applyPatch(oldValue, patch) as unknown[];
    // A whole result does not say which of several equal items is the old one.
    const reusedKeys = (reused as unknown[])
      .filter((item) => oldValue.includes(item))
      .map(encodeComparisonKey);
    for (const [index, item] of value.entries()) {
      if (!oldValue.some((oldItem) => Object.is(oldItem, item))) continue;
      expect(patched[index]).toBe(item);
      expect(reusedKeys).toContain(encodeComparisonKey(item));
    }
  }
});

test.each(createRange(1, 10))(
  "a corrupted patch is refused, or builds a complete value (seed %i)",
  (seed) => {
    const generator = new ValueGenerator(seed);
    let refusalCount = 0;
    for (let round = 0; round < 1_000; round++) {
      const oldValue = freezeValue(generator.drawValue(3));
      const patch = generator.corruptValue(generator.drawEdit(oldValue).patch);
      let value: unknown = null;
      try {
        value = applyPatch(oldValue, patch);
      } catch (error) {
        expect((error as Error).message).toMatch(/^a patch /);
        refusalCount++;
      }
      expect(encodeComparisonKey(value)).not.toContain("undefined");
    }
    expect(refusalCount).toBeGreaterThan(100);
  },
);
