// The assertions of tests.

import { refuseUnknownMembers } from "./options.js";

class AssertionError extends Error {
  override readonly name = "AssertionError";
}

/** The assertions about one value. */
export interface Matchers<T> {
  /** Compares with `Object.is`. */
  toBe(expected: T): void;
  /** Compares by contents, and maps and sets in any order. An `undefined` property is absent. */
  toEqual(expected: T): void;
  /** Like `toEqual`, but ignores the properties that `expected` omits, at any depth. */
  toMatchObject(expected: object): void;
  toBeNull(): void;
  toBeUndefined(): void;
  toBeDefined(): void;
  toBeTruthy(): void;
  toBeFalsy(): void;
  toHaveLength(expected: number): void;
  /** Finds a substring, or an item that is equal as in `toEqual`. */
  toContain(expected: T extends readonly (infer Item)[] ? Item : string): void;
  toBeGreaterThan(expected: number | bigint): void;
  toBeGreaterThanOrEqual(expected: number | bigint): void;
  toBeLessThan(expected: number | bigint): void;
  toBeLessThanOrEqual(expected: number | bigint): void;
  /** Calls the function. A string is the error's `code`, a pattern matches its message, and an object its properties. */
  toThrow(expected?: string | RegExp | object): void;
}

function isObject(value: unknown): value is object {
  return typeof value === "object" && value !== null;
}

/** Returns the contents of an object that keeps them outside its properties. */
function convertToPlain(value: object): object {
  if (value instanceof Date) return [value.getTime()];
  if (value instanceof RegExp || value instanceof URL || value instanceof URLSearchParams)
    return [String(value)];
  if (value instanceof Number || value instanceof String || value instanceof Boolean)
    return [value.valueOf()];
  if (value instanceof Error)
    return { ...value, name: value.name, message: value.message, cause: value.cause };
  if (value instanceof ArrayBuffer) return [...new Uint8Array(value)];
  if (value instanceof DataView) return [...new Uint8Array(value.buffer, value.byteOffset, value.byteLength)];
  const isIterable = value instanceof Map || value instanceof Set || ArrayBuffer.isView(value);
  return isIterable ? [...(value as Iterable<unknown>)] : value;
}

function formatValue(value: unknown): string {
  if (typeof value === "string") return JSON.stringify(value);
  if (typeof value === "bigint") return `${value}n`;
  if (!isObject(value) || value instanceof Error || value instanceof RegExp) return String(value);
  const plain = convertToPlain(value);
  if (plain !== value) return `${value.constructor.name} ${formatValue(plain)}`;
  if (Array.isArray(value)) return `[${value.map(formatValue).join(", ")}]`;
  const entries = Object.entries(value).map(([name, item]) => `${name}: ${formatValue(item)}`);
  return `{${entries.join(", ")}}`;
}

/** Returns whether the contents of `value` cannot be read without changing it, so that only the same object is equal. */
function isOpaque(value: object): boolean {
  const hasNextMethod = "next" in value && typeof value.next === "function";
  const isIterator = hasNextMethod && (Symbol.iterator in value || Symbol.asyncIterator in value);
  return isIterator || [Promise, WeakMap, WeakSet].some((kind) => value instanceof kind);
}

/** Describes the first difference, with its path. */
function findDifference(
  actual: unknown,
  expected: unknown,
  isPartial: boolean,
  path = "",
): string | undefined {
  const describe = () =>
    `${path && `at ${path}: `}expected ${formatValue(expected)}, but got ${formatValue(actual)}`;
  if (!isObject(actual) || !isObject(expected)) {
    return actual === expected || Object.is(actual, expected) ? undefined : describe();
  }
  const [actualItems, expectedItems] = [convertToPlain(actual), convertToPlain(expected)];
  const isList = Array.isArray(actualItems) || Array.isArray(expectedItems);
  if (isList && actual.constructor !== expected.constructor) return describe();
  if (isList && Reflect.get(actualItems, "length") !== Reflect.get(expectedItems, "length"))
    return describe();
  if (expected instanceof Map || expected instanceof Set) {
    const unmatched = actualItems as unknown[];
    const removeMatch = (item: unknown) => {
      const index = unmatched.findIndex((candidate) => !findDifference(candidate, item, isPartial));
      return index >= 0 && unmatched.splice(index, 1);
    };
    return [...expected].every(removeMatch) ? undefined : describe();
  }
  if ((isOpaque(actual) || isOpaque(expected)) && actual !== expected) return describe();
  for (const name of Object.keys(isPartial ? expectedItems : { ...actualItems, ...expectedItems })) {
    const actualItem = Reflect.get(isList ? actualItems : actual, name);
    const expectedItem = Reflect.get(expectedItems, name);
    const itemPath = isList ? `${path}[${name}]` : `${path}.${name}`;
    const difference = findDifference(actualItem, expectedItem, isPartial, itemPath);
    if (difference) return difference;
  }
  return undefined;
}

function isMatchingError(error: unknown, expected: string | RegExp | object | undefined): boolean {
  if (expected === undefined) return true;
  if (expected instanceof RegExp)
    return expected.test(error instanceof Error ? error.message : String(error));
  return !findDifference(error, typeof expected === "string" ? { code: expected } : expected, true);
}

function createMatchers<T>(actual: T, isNegated: boolean): Matchers<T> {
  function checkCondition(isTrue: boolean, description: string): void {
    if (isTrue !== isNegated) return;
    throw new AssertionError(`expected ${formatValue(actual)} ${isNegated ? "not " : ""}to ${description}`);
  }

  function checkContents(expected: unknown, isPartial: boolean): void {
    const difference = findDifference(actual, expected, isPartial);
    if (difference && !isNegated) throw new AssertionError(difference);
    checkCondition(!difference, `${isPartial ? "match" : "equal"} ${formatValue(expected)}`);
  }

  function getNumber(): number | bigint {
    if (typeof actual === "number" || typeof actual === "bigint") return actual;
    throw new AssertionError(`expected a number, but got ${formatValue(actual)}`);
  }

  function getSequence(): string | unknown[] | Uint8Array {
    if (typeof actual === "string" || Array.isArray(actual) || actual instanceof Uint8Array) return actual;
    throw new AssertionError(`expected a string or an array, but got ${formatValue(actual)}`);
  }

  return {
    toBe: (expected) => checkCondition(Object.is(actual, expected), `be ${formatValue(expected)}`),
    toEqual: (expected) => checkContents(expected, false),
    toMatchObject: (expected) => checkContents(expected, true),
    toBeNull: () => checkCondition(actual === null, "be null"),
    toBeUndefined: () => checkCondition(actual === undefined, "be undefined"),
    toBeDefined: () => checkCondition(actual !== undefined, "be defined"),
    toBeTruthy: () => checkCondition(Boolean(actual), "be truthy"),
    toBeFalsy: () => checkCondition(!actual, "be falsy"),
    toHaveLength: (expected) => checkCondition(getSequence().length === expected, `have length ${expected}`),
    toBeGreaterThan: (expected) => checkCondition(getNumber() > expected, `be greater than ${expected}`),
    toBeLessThan: (expected) => checkCondition(getNumber() < expected, `be less than ${expected}`),
    toBeGreaterThanOrEqual: (expected) => checkCondition(getNumber() >= expected, `be at least ${expected}`),
    toBeLessThanOrEqual: (expected) => checkCondition(getNumber() <= expected, `be at most ${expected}`),
    toContain(expected) {
      const sequence = getSequence();
      const isFound =
        typeof sequence === "string"
          ? typeof expected === "string" && sequence.includes(expected)
          : [...sequence].some((item) => !findDifference(item, expected, false));
      checkCondition(isFound, `contain ${formatValue(expected)}`);
    },
    toThrow(expected) {
      if (typeof actual !== "function") throw new TypeError("toThrow needs a function: expect(() => ..)");
      const description = expected === undefined ? "an error" : formatValue(expected);
      let result: unknown;
      try {
        result = actual();
      } catch (error) {
        if (isMatchingError(error, expected) !== isNegated) return;
        const verb = isNegated ? "not to throw" : "to throw";
        throw new AssertionError(`expected the function ${verb} ${description}, but it threw ${error}`);
      }
      if (isNegated) return;
      const problem = `it returned ${formatValue(result)}`;
      throw new AssertionError(`expected the function to throw ${description}, but ${problem}`);
    },
  };
}

/** Returns the assertions about `actual`. Those under `not` hold where the others fail. */
export function expect<T>(actual: T): Matchers<T> & { readonly not: Matchers<T> } {
  const not = refuseUnknownMembers("expect(..).not", createMatchers(actual, true));
  return refuseUnknownMembers("expect(..)", { ...createMatchers(actual, false), not });
}
