// Rows in a fixed order, which can be replaced and removed by key.

import { jsonCodec } from "./codec.ts";

type Field<Row> = keyof Row & string;

export interface RowOrder<Row> {
  /** The table's primary key: a field, or the fields of a tuple key. The default is `id`. */
  primaryKey?: Field<Row> | readonly Field<Row>[];
  /** The fields that order the rows, as those of an index do. The primary key follows them. */
  orderBy?: readonly Field<Row>[];
  order?: "asc" | "desc";
  /** Precedes `orderBy`. JSON delivers a `t.bigint()` or `t.bytes()` field as text, which needs this. */
  compare?(left: Row, right: Row): number;
}

/** Maps a UTF-16 code unit so that surrogates sort last, as their code points do in UTF-8. */
function rankCodeUnit(unit: number): number {
  return unit >= 0xd800 && unit <= 0xdfff ? unit + 0x10000 : unit;
}

/** Compares two values of one field as the cluster's indexes do. */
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
  return jsonCodec.encode([key].flat()) as string;
}

export class SortedRows<Row> {
  private rows: Row[] = [];
  private readonly rowsByKey = new Map<string, Row>();
  private readonly keyFields: readonly Field<Row>[];
  private readonly orderFields: readonly Field<Row>[];

  constructor(private readonly options: RowOrder<Row>) {
    this.keyFields = [options.primaryKey ?? "id"].flat() as Field<Row>[];
    this.orderFields = [...(options.orderBy ?? []), ...this.keyFields];
  }

  get items(): readonly Row[] {
    return this.rows;
  }

  compareRows(left: Row, right: Row): number {
    let result = this.options.compare?.(left, right) ?? 0;
    for (const field of this.orderFields) result ||= compareValues(left[field], right[field]);
    return this.options.order === "desc" ? -result : result;
  }

  /** Throws if the row lacks a field that identifies or orders it. */
  encodeRowKey(row: Row): string {
    const missingField = this.orderFields.find((field) => row[field] === undefined);
    if (missingField !== undefined)
      throw new TypeError(`a row has no field ${missingField}, which primaryKey or orderBy names`);
    return encodeKey(this.keyFields.map((field) => row[field]));
  }

  getRow(encodedKey: string): Row | undefined {
    return this.rowsByKey.get(encodedKey);
  }

  replaceRows(rows: readonly Row[]): void {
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
