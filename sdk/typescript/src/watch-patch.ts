// Applies the patches of docs/reference/protocol.md to a live query's result.

import { isRecord } from "./live-values.ts";

/** Returns the new value, which shares its unchanged parts with `oldValue`. Throws if `patch` does not fit. */
export function applyPatch(oldValue: unknown, patch: unknown): unknown {
  if (!isRecord(patch)) throw new TypeError("a patch is not an object");
  if ("set" in patch) return patch.set;
  const { items, fields, remove = [], keys } = patch;
  if (Array.isArray(items) && Array.isArray(oldValue)) return applySteps(oldValue, items);
  if (
    !isRecord(fields) ||
    !isRecord(oldValue) ||
    !isKeyList(remove) ||
    !(keys === undefined || isKeyList(keys))
  )
    throw new TypeError("a patch is malformed, or does not fit the type of the old value");

  const newFields = new Map(Object.entries(oldValue));
  for (const key of remove) newFields.delete(key);
  for (const [key, fieldPatch] of Object.entries(fields))
    newFields.set(key, applyPatch(newFields.get(key), fieldPatch));
  if (keys === undefined) return Object.fromEntries(newFields);
  if (!keys.every((key) => newFields.has(key))) throw new RangeError("a patch lists a key that has no value");
  return Object.fromEntries(keys.map((key) => [key, newFields.get(key)]));
}

function isKeyList(value: unknown): value is string[] {
  return Array.isArray(value) && value.every((key) => typeof key === "string");
}

function applySteps(oldItems: readonly unknown[], steps: readonly unknown[]): unknown[] {
  const items: unknown[] = [];
  let unusedCount = oldItems.length;
  // No old item is used twice, so a patch cannot build a value that is larger than its inputs.
  const claimRange = (start: unknown, count: unknown): [start: number, end: number] => {
    if (!isIndex(start) || !isIndex(count) || start + count > oldItems.length || count > unusedCount)
      throw new RangeError(`a patch uses items that the old array of ${oldItems.length} does not have`);
    unusedCount -= count;
    return [start, start + count];
  };
  for (const step of steps) {
    if (Array.isArray(step)) {
      const [start, end] = claimRange(step[0], step[1]);
      for (let index = start; index < end; index++) items.push(oldItems[index]);
    } else {
      const hasSource = isRecord(step) && step.from !== undefined;
      items.push(applyPatch(hasSource ? oldItems[claimRange(step.from, 1)[0]] : undefined, step));
    }
  }
  return items;
}

function isIndex(value: unknown): value is number {
  return Number.isSafeInteger(value) && (value as number) >= 0;
}
