// The `t` builders, and the TypeScript types that they stand for.

import { checkObject, checkStrings } from "./options.js";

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
  | { readonly kind: "object"; readonly fields: Fields };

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

  /** @deprecated Reserved for references between tables. This version refuses it. */
  ref(_table: never): never {
    throw new TypeError("t.ref is not supported by this version of Curlew");
  },
};
