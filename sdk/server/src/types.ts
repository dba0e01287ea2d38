// The `t` builders, and the TypeScript types that they stand for.

import type { Key, Table } from "./declarations.js";
import { checkObject, checkOptions, checkStrings, refuseUnknownMembers } from "./options.js";

/** A value of `t.json()`. */
export type Json = null | boolean | number | string | Json[] | { [key: string]: Json };

/** Any value that can leave a procedure. */
export type Value =
  | null
  | boolean
  | number
  | bigint
  | string
  | Uint8Array
  | readonly Value[]
  | { readonly [key: string]: Value | undefined };

/** The structure of a type, without its default. */
export type Shape =
  | { readonly kind: "int" | "bigint" | "float" | "string" | "bool" | "bytes" | "json" | "serial" }
  | { readonly kind: "enum"; readonly values: readonly string[] }
  | { readonly kind: "nullable" | "array"; readonly item: Type }
  | { readonly kind: "object"; readonly fields: Fields }
  | { readonly kind: "ref"; readonly getTable: () => unknown; readonly onDelete: OnDelete };

const ON_DELETE_ACTIONS = ["restrict", "cascade", "setNull"] as const;

/** What deleting a row does to the rows that refer to it. */
export type OnDelete = (typeof ON_DELETE_ACTIONS)[number];

type ReferenceOptions = { readonly onDelete?: OnDelete };

/**
 * A declared type. A procedure reads it as `Output` and may write it as `Input`, which includes `undefined`
 * if a field of this type can be omitted.
 */
export class Type<Output = unknown, Input = Output> {
  /** Exists only for the type checker. */
  declare readonly types: { readonly output: Output; readonly input: Input };

  constructor(
    readonly shape: Shape,
    readonly defaultValue?: unknown,
    readonly previousName?: string,
  ) {}

  /** Returns this type with the value that an omitted field gets. */
  default(value: Exclude<Input, undefined>): Type<Output, Input | undefined> {
    if (value === undefined) throw new TypeError("the value of default() must not be undefined");
    return new Type(this.shape, value, this.previousName);
  }

  /** Returns this type as that of a table's field which the previous deploy called `previousName`. */
  renamedFrom(previousName: string): Type<Output, Input> {
    return new Type(this.shape, this.defaultValue, previousName);
  }
}

refuseUnknownMembers("a type", Type.prototype, ". For an optional field, write t.nullable(TYPE)");

/** Named types: a table's fields, an object's fields or a procedure's arguments. */
export type Fields = { readonly [name: string]: Type };

/** The value that a procedure reads for type `T`. */
export type Infer<T extends Type> = T["types"]["output"];

/** The value that may be written for type `T`. */
export type InferInput<T extends Type> = Exclude<T["types"]["input"], undefined>;

/** The object that a procedure reads for `F`. */
export type InferFields<F extends Fields> = { -readonly [K in keyof F]: Infer<F[K]> } & {};

type OptionalNames<F extends Fields> = {
  [K in keyof F]: undefined extends F[K]["types"]["input"] ? K : never;
}[keyof F];

/** The object that may be written for `F`: nullable, defaulted and serial fields are optional. */
export type InferInputFields<F extends Fields> = {
  [K in Exclude<keyof F, OptionalNames<F>>]: InferInput<F[K]>;
} & { [K in OptionalNames<F>]?: InferInput<F[K]> | undefined };

/** Throws unless `value` was built with `t`. */
export function checkType(description: string, value: unknown): asserts value is Type {
  if (!(value instanceof Type)) throw new TypeError(`${description} must be a type, such as t.int()`);
}

/** Throws unless `fields` is an object of types. */
export function checkFields(description: string, fields: unknown): void {
  checkObject(description, fields);
  if (fields instanceof Type) throw new TypeError(`${description} must be an object of types, not a type`);
  for (const [name, type] of Object.entries(fields))
    checkType(`${JSON.stringify(name)} in ${description}`, type);
}

/**
 * The primary key of a row of the table that `getTable` returns, which may be this table or a later one.
 * TypeScript cannot infer a table's type from itself, so `K` states the key's type.
 */
function declareReference<K = number>(getTable: () => void, options?: ReferenceOptions): Type<K>;
/** The primary key of a row of `table`. As a table's field, it is checked when a call commits. */
function declareReference<T extends Table<Fields, string>>(
  table: T,
  options?: ReferenceOptions,
): Type<Key<T>>;
function declareReference(table: unknown, options: ReferenceOptions = {}): Type {
  checkOptions("t.ref", options, ["onDelete"]);
  const { onDelete = "restrict" } = options;
  if (!ON_DELETE_ACTIONS.includes(onDelete)) {
    throw new TypeError(`onDelete of t.ref must be one of ${ON_DELETE_ACTIONS.join(", ")}`);
  }
  return new Type({ kind: "ref", getTable: () => (typeof table === "function" ? table() : table), onDelete });
}

/** The builders of declared types. */
export const t = {
  /** An integer within ±(2^53 − 1). */
  int: (): Type<number> => new Type({ kind: "int" }),
  /** A signed 64-bit integer. */
  bigint: (): Type<bigint> => new Type({ kind: "bigint" }),
  /** A finite 64-bit floating-point number. */
  float: (): Type<number> => new Type({ kind: "float" }),
  /** Unicode text. */
  string: (): Type<string> => new Type({ kind: "string" }),
  /** `true` or `false`. */
  bool: (): Type<boolean> => new Type({ kind: "bool" }),
  /** A byte string. */
  bytes: (): Type<Uint8Array> => new Type({ kind: "bytes" }),
  /** Any JSON value. */
  json: (): Type<Json> => new Type({ kind: "json" }),
  /** A positive, increasing primary key that `insert` assigns. */
  serial: (): Type<number, number | undefined> => new Type({ kind: "serial" }),

  /** One of the strings in `values`. */
  enum<const Values extends readonly string[]>(values: Values): Type<Values[number]> {
    checkStrings("the values of t.enum", values);
    return new Type({ kind: "enum", values });
  },

  /** A value of `item`, or `null`. An omitted field is `null`. */
  nullable<T extends Type>(item: T): Type<Infer<T> | null, InferInput<T> | null | undefined> {
    checkType("the argument of t.nullable", item);
    return new Type({ kind: "nullable", item }, undefined, item.previousName);
  },

  /** A list of values of `item`. */
  array<T extends Type>(item: T): Type<Infer<T>[], readonly InferInput<T>[]> {
    checkType("the argument of t.array", item);
    return new Type({ kind: "array", item });
  },

  /** An object with exactly `fields`. */
  object<F extends Fields>(fields: F): Type<InferFields<F>, InferInputFields<F>> {
    checkFields("the fields of t.object", fields);
    return new Type({ kind: "object", fields });
  },

  /** An object with the fields of a row of `table`, as for `returns`. */
  row<T extends Table>(table: T): Type<InferFields<T["fields"]>> {
    if (table?.kind !== "table") throw new TypeError("the argument of t.row must be a table");
    const entries = Object.entries(table.fields).map(([name, { shape }]) => [
      name,
      new Type(shape.kind === "serial" ? { kind: "int" } : shape),
    ]);
    return new Type({ kind: "object", fields: Object.fromEntries(entries) });
  },

  ref: declareReference,
};

refuseUnknownMembers("t", t);
