// Identifies a list's rows, and sorts them as an index would.

import { decodeBase64 } from "./base64.ts";
import { jsonCodec } from "./codec.ts";
import { diffItems, subtractItems } from "./live-values.ts";
import type { FieldTypes } from "./protocol.ts";

type Field<Row> = keyof Row & string;

export interface RowOrder<Row> {
  /** The field that identifies a row, or the fields of a tuple key. The default is `id`. */
  primaryKey?: Field<Row> | readonly Field<Row>[];
  /** Sorts the rows by these fields and then the primary key, as an index does. The default is the query's order. */
  orderBy?: readonly Field<Row>[];
  order?: "asc" | "desc";
  /** Precedes `orderBy`, for an order that no index has. */
  compare?(left: Row, right: Row): number;
}

/** Maps a UTF-16 code unit so that surrogates sort last, as their code points do in UTF-8. */
function rankCodeUnit(unit: number): number {
  return unit >= 0xd800 && unit <= 0xdfff ? unit + 0x10000 : unit;
}

function parseText(value: unknown, textType: FieldTypes[string] | undefined): unknown {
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

/** Returns the value of `primaryKey` in `row`: an array for a tuple key. */
export function getRowKey<Row>(row: Row, { primaryKey = "id" as Field<Row> }: RowOrder<Row>): unknown {
  return typeof primaryKey === "string"
    ? getField(row, primaryKey)
    : primaryKey.map((field) => getField(row, field));
}

function getField<Row>(row: Row, field: Field<Row>): unknown {
  if (row?.[field] === undefined)
    throw new TypeError(`a row has no field ${field}, which primaryKey or orderBy names`);
  return row[field];
}

/** Sorts the successive results of a list. It compares only the rows that are new in each. */
export class RowSorter<Row> {
  private readonly fields: Field<Row>[];
  private lastRows: readonly Row[] = [];
  private lastSortedRows: readonly Row[] = [];

  constructor(private readonly options: RowOrder<Row>) {
    this.fields = [options.orderBy ?? [], options.primaryKey ?? "id"].flat() as Field<Row>[];
  }

  /** Returns `rows` itself if the options name no order. */
  sortRows(rows: readonly Row[], fieldTypes: FieldTypes | undefined): readonly Row[] {
    const { options, fields } = this;
    if (!options.orderBy && !options.order && !options.compare) return rows;
    const compareRows = (left: Row, right: Row) => {
      let result = options.compare?.(left, right) ?? 0;
      for (const field of fields) {
        const type = fieldTypes?.[field];
        result ||= compareValues(parseText(left[field], type), parseText(right[field], type));
      }
      return options.order === "desc" ? -result : result;
    };
    const { removedItems, addedItems } = diffItems(this.lastRows, rows);
    for (const row of addedItems) for (const field of fields) getField(row, field);
    const keptRows = subtractItems(this.lastSortedRows, removedItems);
    const sortedRows = mergeRows(keptRows, addedItems.sort(compareRows), compareRows);
    // The application may reorder the arrays that it gets.
    [this.lastRows, this.lastSortedRows] = [[...rows], [...sortedRows]];
    return sortedRows;
  }
}

/** Merges two sorted arrays, with a binary search for each of `addedRows`. */
function mergeRows<Row>(
  rows: Row[],
  addedRows: Row[],
  compareRows: (left: Row, right: Row) => number,
): Row[] {
  const mergedRows: Row[] = [];
  let start = 0;
  for (const addedRow of addedRows) {
    let [low, high] = [start, rows.length];
    while (low < high) {
      const middle = (low + high) >>> 1;
      if (compareRows(rows[middle] as Row, addedRow) <= 0) low = middle + 1;
      else high = middle;
    }
    while (start < low) mergedRows.push(rows[start++] as Row);
    mergedRows.push(addedRow);
  }
  return mergedRows.concat(rows.slice(start));
}
