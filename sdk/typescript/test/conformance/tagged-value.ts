// A JSON form of values that keeps their types, and that no JSON library or pipe can change.
//
// `null`, booleans, arrays and objects stand for themselves. Every other value, and every key, is a string
// whose first character is its tag:
//
//   i  an integer, in decimal          f  a float, as 16 hexadecimal digits      b  bytes, in hexadecimal
//   n  a `bigint`, in decimal          s  a string, as its UTF-8 in hexadecimal
//
// A language without a separate `bigint` type reads `n` as `i`.

/** Returns a copy of `value` in which `convert` has replaced each key and each value without items. */
export function mapLeaves(value: unknown, convert: (leaf: unknown) => unknown): unknown {
  if (Array.isArray(value)) return value.map((item) => mapLeaves(item, convert));
  if (typeof value !== "object" || value === null || value instanceof Uint8Array) return convert(value);
  if (Object.getPrototypeOf(value) !== Object.prototype) throw new TypeError("an object has a prototype");
  return Object.fromEntries(
    Object.entries(value).map(([key, item]) => [convert(key), mapLeaves(item, convert)]),
  );
}

export function tagFloat(value: number): string {
  const bytes = Buffer.alloc(8);
  bytes.writeDoubleBE(value);
  return `f${bytes.toString("hex")}`;
}

export function tagValue(value: unknown): unknown {
  return mapLeaves(value, (leaf) => {
    if (typeof leaf === "string") return `s${Buffer.from(leaf).toString("hex")}`;
    if (leaf instanceof Uint8Array) return `b${Buffer.from(leaf).toString("hex")}`;
    if (typeof leaf === "bigint") return `n${leaf}`;
    if (typeof leaf !== "number") return leaf;
    return Number.isSafeInteger(leaf) && !Object.is(leaf, -0) ? `i${leaf}` : tagFloat(leaf);
  });
}

/** An integer that no `number` holds becomes a `bigint`. */
export function untagValue(tagged: unknown): unknown {
  return mapLeaves(tagged, (leaf) => {
    if (typeof leaf !== "string") return leaf;
    const [tag, text] = [leaf[0], leaf.slice(1)];
    if (tag === "i" && Number.isSafeInteger(Number(text))) return Number(text);
    if (tag === "i" || tag === "n") return BigInt(text);
    const bytes = Buffer.from(text, "hex");
    return tag === "f" ? bytes.readDoubleBE() : tag === "s" ? bytes.toString() : Uint8Array.from(bytes);
  });
}
