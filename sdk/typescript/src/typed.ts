// Calls and room addresses that carry their types. Generated code returns them.

/** Keys that exist only in types. */
declare const resultType: unique symbol;
declare const eventTypes: unique symbol;

/** A query's name and arguments. */
export interface QueryCall<Result = unknown> {
  readonly kind?: "query";
  readonly name: string;
  readonly args?: object;
  readonly [resultType]?: Result;
}

/** A mutation's name and arguments. */
export interface MutationCall<Result = unknown> {
  readonly kind: "mutation";
  readonly name: string;
  readonly args?: object;
  readonly [resultType]?: Result;
}

/** The events of a room without generated types. */
export type AnyEvents = Record<string, unknown>;

/** An address such as `zone:42`. `Events` maps each event's name to its data. */
export type RoomAddress<Events = AnyEvents> = string & { readonly [eventTypes]?: Events };

export type RoomAddresses<Events = AnyEvents> = RoomAddress<Events> | readonly RoomAddress<Events>[];

/** The data of the event `$change`, which a published table sends. `row` is `null` for a removal. */
export interface RowChange<Row = unknown, Key = unknown, Table extends string = string> {
  table: Table;
  key: Key;
  row: Row | null;
}
