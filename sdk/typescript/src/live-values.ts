// Keeps the unchanged parts of a live query's result identical, and protects them from modification.

import { encodeComparisonKey } from "./comparison-key.ts";

type Fields = Record<string, unknown>;

/** A run of fewer removed or changed items than this keeps the later ones aligned. */
const LOOKAHEAD_ITEM_COUNT = 8;

export function isRecord(value: unknown): value is Fields {
  return typeof value === "object" && value !== null && !Array.isArray(value) && !ArrayBuffer.isView(value);
}

/** Freezes the objects and arrays of `value`, because later patches build on them. It skips frozen parts. */
export function freezeValue<Value>(value: Value): Value {
  if ((Array.isArray(value) || isRecord(value)) && !Object.isFrozen(value)) {
    for (const item of Object.values(value)) freezeValue(item);
    Object.freeze(value);
  }
  return value;
}

/** Freezes what `result` adds to `previous`, except an outer array, of which the application gets only copies. */
export function freezeNewParts(previous: unknown, result: unknown): void {
  if (Array.isArray(result))
    diffItems(Array.isArray(previous) ? previous : [], result).addedItems.forEach(freezeValue);
  else freezeValue(result);
}

/** Returns the form of `result` that the application gets: its own copy of an array, which it may sort. */
export function copyOuterArray(result: unknown): unknown {
  return Array.isArray(result) ? [...result] : result;
}

/** Returns a value equal to `next`, made of the objects of `previous` wherever those are equal. */
export function reuseEqualParts(previous: unknown, next: unknown): unknown {
  if (previous === next || typeof next !== "object" || next === null) return next;
  if (Array.isArray(next)) return Array.isArray(previous) ? reuseItems(previous, next) : next;
  if (isRecord(next)) return isRecord(previous) ? reuseFields(previous, next) : next;
  return isEqual(previous, next) ? previous : next;
}

function isEqual(left: unknown, right: unknown): boolean {
  if (Object.is(left, right)) return true;
  if (isRecord(left) && isRecord(right)) {
    const [leftKeys, rightKeys] = [Object.keys(left), Object.keys(right)];
    const isFieldEqual = (key: string, index: number) =>
      key === rightKeys[index] && isEqual(left[key], right[key]);
    return leftKeys.length === rightKeys.length && leftKeys.every(isFieldEqual);
  }
  if (Array.isArray(left) && Array.isArray(right))
    return left.length === right.length && left.every((item, index) => isEqual(item, right[index]));
  if (left instanceof Uint8Array && right instanceof Uint8Array)
    return left.length === right.length && left.every((byte, index) => byte === right[index]);
  return false;
}

function reuseFields(previous: Fields, next: Fields): Fields {
  if (isEqual(previous, next)) return previous;
  const previousFields = new Map(Object.entries(previous));
  const entries = Object.entries(next).map(
    ([key, value]) => [key, reuseEqualParts(previousFields.get(key), value)] as const,
  );
  return entries.every(([key, value]) => value === next[key]) ? next : Object.fromEntries(entries);
}

function reuseItems(previous: readonly unknown[], next: readonly unknown[]): readonly unknown[] {
  const { items, unmatchedItems, newIndexes } = alignItems(previous, next, isEqual);
  if (newIndexes.length === 0) return unmatchedItems.length === 0 ? previous : items;
  const unusedItems = new Set(unmatchedItems);
  // The items that a patch has moved are identical already, and need no comparison by content.
  const unknownIndexes = newIndexes.filter(
    (index) => !unusedItems.delete(next[index]) && typeof next[index] === "object",
  );
  if (unknownIndexes.length === 0 || unusedItems.size === 0) return items;
  const unusedByContent = new Map([...unusedItems].map((item) => [encodeComparisonKey(item), item]));
  for (const index of unknownIndexes)
    items[index] =
      unusedByContent.get(encodeComparisonKey(next[index])) ?? reuseEqualParts(previous[index], next[index]);
  return items;
}

/**
 * Pairs the items of two arrays in one pass, as far as they have kept their order. `items` is `next` with each paired
 * item replaced by its counterpart. The others are `unmatchedItems` of `previous`, and at `newIndexes` of `next`.
 */
function alignItems<Item>(
  previous: readonly Item[],
  next: readonly Item[],
  isMatch: (left: Item, right: Item) => boolean,
) {
  const items = [...next];
  const [unmatchedItems, newIndexes]: [Item[], number[]] = [[], []];
  let start = 0;
  for (let index = 0; index < items.length; index++) {
    const item = items[index] as Item;
    if (typeof item === "object" && item === previous[start]) {
      start++;
      continue;
    }
    const end = Math.min(start + LOOKAHEAD_ITEM_COUNT, previous.length);
    let matchIndex = start;
    while (matchIndex < end && !isMatch(previous[matchIndex] as Item, item)) matchIndex++;
    if (matchIndex === end) {
      newIndexes.push(index);
      continue;
    }
    while (start < matchIndex) unmatchedItems.push(previous[start++] as Item);
    items[index] = previous[start++] as Item;
  }
  return { items, unmatchedItems: [...unmatchedItems, ...previous.slice(start)], newIndexes };
}

/** Returns the items that are in only one of the two arrays, compared by identity. */
export function diffItems<Item>(
  oldItems: readonly Item[],
  newItems: readonly Item[],
): { removedItems: Item[]; addedItems: Item[] } {
  if (oldItems === newItems) return { removedItems: [], addedItems: [] };
  const { unmatchedItems, newIndexes } = alignItems(oldItems, newItems, Object.is);
  const candidates = newIndexes.map((index) => newItems[index] as Item);
  return {
    removedItems: subtractItems(unmatchedItems, candidates),
    addedItems: subtractItems(candidates, unmatchedItems),
  };
}

/** Returns `items` without one occurrence for each of `removedItems`. */
export function subtractItems<Item>(items: readonly Item[], removedItems: readonly Item[]): Item[] {
  if (items.length === 0 || removedItems.length === 0) return [...items];
  const counts = new Map<Item, number>();
  for (const item of removedItems) counts.set(item, (counts.get(item) ?? 0) + 1);
  return items.filter((item) => {
    const count = counts.get(item);
    if (count) counts.set(item, count - 1);
    return !count;
  });
}
