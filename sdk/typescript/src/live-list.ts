// A query's rows, kept current and in order by the changes that their rooms get.

import { type CurlewClient, checkPositive } from "./client.ts";
import type { Gap, RoomEvent, Subscription } from "./rooms.ts";
import { encodeKey, type RowOrder, SortedRows } from "./sorted-rows.ts";
import type { AnyEvents, QueryCall, RoomAddresses, RowChange } from "./typed.ts";

const CHANGE_EVENT = "$change";

type Change<Row> = Pick<RowChange<Row>, "key" | "row">;

/** With generated types, a misspelled table does not compile. Such a list would load, and then never change. */
type PublishedTable<Events> = Events extends { $change: { table: infer Table } } ? Table : string;

export interface LiveListOptions<Row, Events = AnyEvents> extends RowOrder<Row> {
  rooms: RoomAddresses<Events>;
  /** Returns the rows that are in `rooms`, in the form in which they are published. */
  query: QueryCall<readonly Row[]>;
  /** The published table whose changes apply. */
  table?: PublishedTable<Events>;
  /** For rows that are not published: returns the change that an event stands for, if any. */
  mapEvent?(event: RoomEvent<Events>, getRow: (key: unknown) => Row | undefined): Change<Row> | undefined;
  /** The condition by which `query` returns fewer rows than `rooms` hold. */
  filter?(row: Row): boolean;
  /** The limit of `query`, which must then return the first rows in this list's order. */
  limit?: number;
  /** Called after an event has changed a row or removed it. */
  onChange?(change: Change<Row>, event: RoomEvent<Events>): void;
  /** Called before the list reloads because of a gap. */
  onGap?(gap: Gap): void;
}

export interface LiveListSnapshot<Row> {
  /** While it is `reloading` after a gap, and once it has `failed`, `rows` may be out of date. */
  readonly status: "loading" | "live" | "reloading" | "failed";
  readonly rows: readonly Row[];
  /** The record of the last load or change. */
  readonly seq: number;
  /** Why it has `failed`. */
  readonly error?: unknown;
}

/** It is in its rooms while it has a listener. */
export class LiveList<Row, Events = AnyEvents> {
  private readonly rows: SortedRows<Row>;
  private readonly limit: number;
  private readonly listeners = new Set<() => void>();
  private state: Omit<LiveListSnapshot<Row>, "rows"> = { status: "loading", seq: 0 };
  private snapshot: LiveListSnapshot<Row> | undefined;
  private isNotificationScheduled = false;
  /** Ends the join whose events apply. */
  private leaveCurrent: (() => void) | undefined;
  /** Ends the join that is to replace it. */
  private leavePending: (() => void) | undefined;
  /** Rows that follow this one may exist without the list knowing them, because of `limit`. */
  private boundary: Row | undefined;
  /** The keys that record `state.seq` has put into a room. */
  private readonly upsertedKeys = new Set<string>();

  constructor(
    private readonly client: CurlewClient,
    private readonly options: LiveListOptions<Row, Events>,
  ) {
    if (options.table === undefined && options.mapEvent === undefined)
      throw new TypeError("a live list needs the option table or mapEvent");
    this.limit = checkPositive("limit", options.limit ?? Infinity);
    this.rows = new SortedRows(options);
  }

  /** Returns the same object until the list changes. */
  readonly getSnapshot = (): LiveListSnapshot<Row> => {
    this.snapshot ??= { ...this.state, rows: [...this.rows.items] };
    return this.snapshot;
  };

  /** Calls `listener` after each batch of changes, until the returned function is called. */
  readonly subscribe = (listener: () => void): (() => void) => {
    const entry = () => listener();
    this.listeners.add(entry);
    if (this.listeners.size === 1) this.reload();
    return () => {
      if (this.listeners.delete(entry) && this.listeners.size === 0) this.leaveRooms();
    };
  };

  /** Returns the row with the primary key `key`. */
  readonly getRow = (key: unknown): Row | undefined => this.rows.getRow(encodeKey(key));

  /** Loads the rows again, which is the way to retry after a failure. */
  readonly reload = (): void => {
    if (this.listeners.size === 0) return;
    if (this.state.status !== "loading") this.setState({ status: "reloading", seq: this.state.seq });
    this.joinRooms();
  };

  /** A pending join's result follows every frame so far in the stream, so one at a time is enough. */
  private joinRooms(): void {
    if (this.leavePending) return;
    let hasLeft = false;
    const leave = () => {
      hasLeft = true;
      subscription.then((joined) => joined?.leave());
    };
    // An exception leaves the rows in an unknown state, so it fails the list.
    const guardListener =
      <Arguments extends unknown[]>(listener: (...values: Arguments) => void) =>
      (...values: Arguments): undefined => {
        try {
          if (!hasLeft) listener(...values);
        } catch (error) {
          this.failWith(error);
        }
      };
    this.leavePending = leave;
    const subscription: Promise<Subscription | undefined> = this.client
      .join(this.options.rooms, {
        query: this.options.query,
        timeoutMs: Infinity,
        onJoined: guardListener((rows, seq) => this.loadRows(rows, seq)),
        onEvent: guardListener((event) => this.handleEvent(event)),
        onGap: guardListener((gap) => {
          this.options.onGap?.(gap);
          this.reload();
        }),
        onRemoved: guardListener(({ error }) => this.failWith(error)),
      })
      .catch(guardListener((error: unknown) => this.failWith(error)));
  }

  private loadRows(rows: readonly Row[], seq: number): void {
    this.leaveCurrent?.();
    [this.leaveCurrent, this.leavePending] = [this.leavePending, undefined];
    if (!Array.isArray(rows)) throw new TypeError(`${this.options.query.name} must return an array of rows`);
    this.rows.replaceRows(rows);
    this.boundary = undefined;
    this.upsertedKeys.clear();
    this.enforceLimit();
    this.setState({ status: "live", seq });
  }

  private handleEvent(event: RoomEvent<Events>): void {
    const { table, mapEvent, onChange } = this.options;
    const published = event.name === CHANGE_EVENT ? (event.data as RowChange<Row>) : undefined;
    const change = published && published.table === table ? published : mapEvent?.(event, this.getRow);
    if (change === undefined) return;
    const encodedKey = encodeKey(change.key);
    if (event.seq !== this.state.seq) this.upsertedKeys.clear();
    if (change === published) {
      // A row that moves between two of the rooms is removed from one, maybe after it entered the other.
      if (change.row !== null) this.upsertedKeys.add(encodedKey);
      else if (this.upsertedKeys.has(encodedKey)) return;
    }
    if (change.row !== null && this.isIncluded(change.row)) this.rows.upsertRow(change.row);
    else this.rows.removeRow(encodedKey);
    if (this.rows.items.length > this.limit) this.enforceLimit();
    if (this.boundary !== undefined && this.rows.items.length < this.limit) this.joinRooms();
    this.setState({ ...this.state, seq: event.seq });
    onChange?.(change, event);
  }

  private isIncluded(row: Row): boolean {
    const isPastBoundary = this.boundary !== undefined && this.rows.compareRows(row, this.boundary) > 0;
    return !isPastBoundary && (this.options.filter?.(row) ?? true);
  }

  private enforceLimit(): void {
    for (const row of this.rows.items.slice(this.limit)) this.rows.removeRow(this.rows.encodeRowKey(row));
    this.boundary = this.rows.items[this.limit - 1];
  }

  private leaveRooms(): void {
    this.leaveCurrent?.();
    this.leavePending?.();
    this.leaveCurrent = this.leavePending = undefined;
  }

  private failWith(error: unknown): void {
    this.leaveRooms();
    this.setState({ status: "failed", seq: this.state.seq, error });
  }

  private setState(state: typeof this.state): void {
    this.state = state;
    this.snapshot = undefined;
    if (this.isNotificationScheduled) return;
    this.isNotificationScheduled = true;
    Promise.resolve().then(() => {
      this.isNotificationScheduled = false;
      for (const listener of this.listeners) this.client.runListener(listener);
    });
  }
}
