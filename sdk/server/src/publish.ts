// Live tables: the rooms that a table's `publish` function maps a row to.

import type { Declaration, Room, RoomKey, Table } from "./declarations.js";
import { checkObject } from "./options.js";
import type { Value } from "./types.js";

/** An object that a room gets in place of a row. */
type View = { readonly [name: string]: Value | undefined };

/** One room that a row is in. */
export class PublishTarget {
  constructor(
    readonly room: Room,
    readonly key: unknown,
    readonly view: View | undefined,
  ) {}
}

/** Maps a row to the rooms that get its changes. It must depend on nothing but the row. */
export type Publish<Row> = (row: Row) => PublishTarget | readonly PublishTarget[] | null;

/** The data of a `$change` event. `row` is `null` if the row was deleted or has left the room. */
export interface RowChange<Row = View, Key = Value> {
  readonly table: string;
  readonly key: Key;
  readonly row: Row | null;
}

/** Names a room in the result of a table's `publish`. The room gets `view` in place of the row, if it is given. */
export function publishTo<R extends Room>(room: R, key: RoomKey<R>, view?: View): PublishTarget {
  if (view !== undefined) checkObject("the view of publishTo", view);
  return new PublishTarget(room, key, view);
}

/** A row's value before or after a call. */
export type PublishedRow = [tableName: string, row: never, isPrevious: boolean];

/**
 * Returns the `[room, key, view]` list of each row, as `Transaction::publish_changes` reads it. It is `null` for a
 * previous value that `publish` throws for, which was stored before that function was deployed. An error that
 * `publish` caught, and that `takeFailure` returns, is thrown for any row.
 */
export function mapRows(
  declarations: { readonly [name: string]: Declaration },
  names: ReadonlyMap<Declaration, string>,
  rows: readonly PublishedRow[],
  takeFailure: () => Error | undefined,
): unknown[] {
  const mapRow = (tableName: string, row: never): unknown[] => {
    const result = (declarations[tableName] as Table).publish?.(row) ?? [];
    return (Array.isArray(result) ? result : [result]).map((target: unknown) => {
      if (!(target instanceof PublishTarget) || target.room?.kind !== "room" || !names.has(target.room)) {
        throw new TypeError(
          `publish of ${tableName} must return null, or publishTo(..) of rooms that app.ts exports`,
        );
      }
      return [names.get(target.room), target.key ?? null, target.view ?? null];
    });
  };
  // A node of release 0.4.0 accepts a top level that leaves a failure.
  takeFailure();
  return rows.map(([tableName, row, isPrevious]) => {
    let targets: unknown[];
    try {
      targets = mapRow(tableName, row);
    } catch (error) {
      takeFailure();
      if (isPrevious) return null;
      throw error;
    }
    const failure = takeFailure();
    if (failure) throw failure;
    return targets;
  });
}
