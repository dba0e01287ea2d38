// Rows in a fixed order, which can be replaced and removed by key.

import { decodeBase64 } from "./base64.ts";
import { jsonCodec } from "./codec.ts";
import type { FieldTypes } from "./protocol.ts";

type Field<Row> = keyof Row & string;

export interface RowOrder<Row> {
  /** The table's primary key: a field, or the fields of a tuple key. The default is `id`. */
  primaryKey?: Field<Row> | readonly Field<Row>[];
  /** The fields that order the rows, as those of an index do. The primary key follows them. */
  orderBy?: readonly Field<Row>[];
  order?: "asc" | "desc";
  /** Precedes `orderBy`, for an order that no index has. */
  compare?(left: Row, right: Row): number;
}

/** What a field's text stands for. */
type TextType = "string" | FieldTypes[string];

const DECIMAL_OR_BASE64 = /^(-\d+|[A-Za-z0-9+/]*={0,2})$/;

/** Maps a UTF-16 code unit so that surrogates sort last, as their code points do in UTF-8. */
function rankCodeUnit(unit: number): number {
  return unit >= 0xd800 && unit <= 0xdfff ? unit + 0x10000 : unit;
}

function parseText(value: unknown, textType: TextType | undefined): unknown {
  if (typeof value !== "string") return value;
  if (textType === "bigint") return BigInt(value);
  return textType === "bytes" ? decodeBase64(value) : value;
}

/** Compares two values of one field as the cluster's indexes do. An enum's values are strings. */
function compareValues(left: unknown, right: unknown): number {
  if (left === null || right === null) return Number(right === null) - Number(left === null);
  if (typeof left !== "string" && typeof left !== "object")
    return Number((left as number) > (right as number)) - Number((left as number) < (right as number));
  type Sequence = string | Uint8Array;
  const [leftItems, rightItems] = [left as Sequence, right as Sequence];
  const getRank = (items: Sequence, index: number) =>
    typeof items === "string" ? rankCodeUnit(items.charCodeAt(index)) : (items[index] as number);
  for (let index = 0; index < leftItems.length && index < rightItems.length; index++) {
    const difference = getRank(leftItems, index) - getRank(rightItems, index);
    if (difference !== 0) return difference;
  }
  return leftItems.length - rightItems.length;
}

export function encodeKey(key: unknown): string {
  // An index has one entry for 0 and -0.
  return jsonCodec.encode([key].flat().map((value) => (value === 0 ? 0 : value))) as string;
}

export class SortedRows<Row> {
  private rows: Row[] = [];
  private readonly rowsByKey = new Map<string, Row>();
  private readonly keyFields: readonly Field<Row>[];
  private readonly orderFields: readonly Field<Row>[];
  /** The types of the order's fields that the last load had a value of. `undefined` unless it was JSON. */
  private loadedTypes: Map<Field<Row>, TextType> | undefined;

  constructor(private readonly options: RowOrder<Row>) {
    this.keyFields = [options.primaryKey ?? "id"].flat() as Field<Row>[];
    this.orderFields = [...(options.orderBy ?? []), ...this.keyFields];
  }

  get items(): readonly Row[] {
    return this.rows;
  }

  compareRows(left: Row, right: Row): number {
    let result = this.options.compare?.(left, right) ?? 0;
    for (const field of this.orderFields) {
      const textType = this.loadedTypes?.get(field);
      result ||= compareValues(parseText(left[field], textType), parseText(right[field], textType));
    }
    return this.options.order === "desc" ? -result : result;
  }

  /**
   * Returns whether the order of `row` is known. It is not if JSON has delivered text that could be a `bigint`
   * or bytes, in a field of which the last load had no value. The next load has one, and names its type.
   */
  canOrderRow(row: Row): boolean {
    const { loadedTypes } = this;
    const isAmbiguous = (value: unknown) => typeof value === "string" && DECIMAL_OR_BASE64.test(value);
    return this.orderFields.every((field) => loadedTypes?.has(field) !== false || !isAmbiguous(row[field]));
  }

  /** Returns `row`, or throws if it lacks a field that identifies or orders it. */
  checkRow(row: Row): Row {
    const missingField = this.orderFields.find((field) => row[field] === undefined);
    if (missingField !== undefined)
      throw new TypeError(`a row has no field ${missingField}, which primaryKey or orderBy names`);
    return row;
  }

  encodeRowKey(row: Row): string {
    return encodeKey(this.keyFields.map((field) => row[field]));
  }

  /** Returns whether a change's `key` fits `primaryKey`, and is that of its `row` if it has one. */
  matchesKey(key: unknown, row: Row | null): boolean {
    if (row === null) return [key].flat().length === this.keyFields.length;
    return encodeKey(key) === this.encodeRowKey(this.checkRow(row));
  }

  getRow(encodedKey: string): Row | undefined {
    return this.rowsByKey.get(encodedKey);
  }

  replaceRows(rows: readonly Row[], fieldTypes: FieldTypes | undefined): void {
    for (const row of rows) this.checkRow(row);
    const types = new Map(Object.entries(fieldTypes ?? {}));
    const loadedFields = this.orderFields.filter((field) => rows.some((row) => row[field] !== null));
    this.loadedTypes =
      fieldTypes && new Map(loadedFields.map((field) => [field, types.get(field) ?? "string"]));
    this.rowsByKey.clear();
    for (const row of rows) this.rowsByKey.set(this.encodeRowKey(row), row);
    this.rows = [...this.rowsByKey.values()].sort((left, right) => this.compareRows(left, right));
  }

  upsertRow(row: Row): void {
    const encodedKey = this.encodeRowKey(row);
    this.removeRow(encodedKey);
    this.rowsByKey.set(encodedKey, row);
    this.rows.splice(this.findIndex(row), 0, row);
  }

  removeRow(encodedKey: string): void {
    const row = this.rowsByKey.get(encodedKey);
    if (row === undefined) return;
    this.rowsByKey.delete(encodedKey);
    this.rows.splice(this.findIndex(row), 1);
  }

  /** Returns the index of the first row that does not precede `row`. */
  private findIndex(row: Row): number {
    let [low, high] = [0, this.rows.length];
    while (low < high) {
      const middle = (low + high) >>> 1;
      if (this.compareRows(this.rows[middle] as Row, row) < 0) low = middle + 1;
      else high = middle;
    }
    return low;
  }
}
