// A query's rows, kept current and in order by the changes that their rooms get.

import { type CurlewClient, checkPositive } from "./client.ts";
import { CurlewError, hasSystemCode } from "./errors.ts";
import { Timer } from "./platform.ts";
import type { FieldTypes } from "./protocol.ts";
import type { Gap, RoomEvent, Subscription } from "./rooms.ts";
import { encodeKey, type RowOrder, SortedRows } from "./sorted-rows.ts";
import type { AnyEvents, QueryCall, RoomAddresses, RowChange } from "./typed.ts";

const CHANGE_EVENT = "$change";
const DEPLOY_EVENT = "$deploy";
/** Each deploy sends that event to this room, and to one that has each published table's name as its key. */
const DEPLOYS_ROOM = "$deploys";
/**
 * After a deploy, every open list reloads. Each waits a random part of a window that grows with its rows, and
 * so with the cost of its query.
 */
const RELOAD_WINDOW = { minMs: 500, perRowMs: 5, maxMs: 5_000 };
/** How long a list may wait for a query in place of a change, before it is `reloading`. */
const MAX_LIVE_FREEZE_MS = 250;

type Change<Row> = Pick<RowChange<Row>, "key" | "row">;

/** With generated types, a misspelled table does not compile. */
type PublishedTable<Events> = Events extends { $change: { table: infer Table } } ? Table : string;

export interface LiveListOptions<Row, Events = AnyEvents> extends RowOrder<Row> {
  rooms: RoomAddresses<Events>;
  /** Returns the rows that are in `rooms`, in the form in which they are published. */
  query: QueryCall<readonly Row[]>;
  /** The published table whose changes apply. The list fails if a deploy stops publishing it. */
  table?: PublishedTable<Events>;
  /** For rows that are not published: returns the change that an event stands for, if any. */
  mapEvent?(event: RoomEvent<Events>, getRow: (key: unknown) => Row | undefined): Change<Row> | undefined;
  /** The condition by which `query` returns fewer rows than `rooms` hold. */
  filter?(row: Row): boolean;
  /** The limit of `query`, which must then return the first rows in this list's order. */
  limit?: number;
  /** Called for each event that changes a row or removes it, after all changes of its record. */
  onChange?(change: Change<Row>, event: RoomEvent<Events>): void;
  /** Called before the list reloads because of a gap. */
  onGap?(gap: Gap): void;
}

/** `rows` is always what the query returned, or would have returned, at the end of record `seq`. */
export interface LiveListSnapshot<Row> {
  /** While it is `reloading`, and once it has `failed`, `rows` does not change. */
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
  /** Whether `table` was published at any load. From then on, the list fails without it. */
  private wasTablePublished = false;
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
  /** The events of the record that is being delivered. */
  private recordEvents: RoomEvent<Events>[] = [];
  /** The changes that `rows` lacks, by encoded key: those of one record, or of all since the list froze. */
  private readonly stagedRows = new Map<string, Row | null>();
  /** Whether changes cannot make `rows` equal the query, so that it stays as it is until the next load. */
  private isFrozen = false;
  /** Whether a change since the last deploy contradicted the options, so that only the query knows the rows. */
  private hasContradiction = false;
  private readonly reloadTimer = new Timer();
  private readonly freezeTimer = new Timer();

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
      if (!this.listeners.delete(entry) || this.listeners.size > 0) return;
      this.leaveRooms();
      if (this.state.status === "live") this.markReloading();
    };
  };

  /** Returns the row with the primary key `key`. */
  readonly getRow = (key: unknown): Row | undefined => this.rows.getRow(encodeKey(key));

  /** Loads the rows again, which is the way to retry after a failure. */
  readonly reload = (): void => {
    if (this.listeners.size === 0) return;
    this.markReloading();
    this.joinRooms();
  };

  private markReloading(): void {
    this.isFrozen = true;
    if (this.state.status !== "loading") this.setState({ status: "reloading", seq: this.state.seq });
  }

  /** A pending join's result follows every frame so far in the stream, so one at a time is enough. */
  private joinRooms(expectsTable = this.options.table !== undefined): void {
    if (this.leavePending) return;
    const deployRoom = expectsTable ? `${DEPLOYS_ROOM}:${this.options.table}` : DEPLOYS_ROOM;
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
      .join([this.options.rooms, deployRoom].flat() as RoomAddresses<Events>, {
        query: this.options.query,
        timeoutMs: Infinity,
        onJoined: guardListener((rows, seq, fieldTypes) => {
          this.wasTablePublished ||= expectsTable;
          this.loadRows(rows, seq, fieldTypes);
        }),
        onEvent: guardListener((event) => this.recordEvents.push(event)),
        onRecordEnd: guardListener((seq) => this.handleRecord(seq)),
        onGap: guardListener((gap) => {
          this.options.onGap?.({ ...gap, rooms: gap.rooms.filter((room) => room !== deployRoom) });
          this.reload();
        }),
        onRemoved: guardListener(({ error }) => this.failWith(error)),
      })
      .catch(
        guardListener((error: unknown) => {
          const isUnknownRoom = error instanceof CurlewError && hasSystemCode(error, "unknown_room");
          if (!isUnknownRoom || !expectsTable || this.wasTablePublished) throw error;
          this.leavePending = undefined;
          this.joinRooms(false);
        }),
      );
  }

  private loadRows(rows: readonly Row[], seq: number, fieldTypes: FieldTypes | undefined): void {
    this.leaveCurrent?.();
    [this.leaveCurrent, this.leavePending] = [this.leavePending, undefined];
    if (!Array.isArray(rows)) throw new TypeError(`${this.options.query.name} must return an array of rows`);
    this.rows.replaceRows(rows, fieldTypes);
    // Several rooms may each have a view of one row.
    if (this.rows.items.length < rows.length && [this.options.rooms].flat().length === 1)
      throw new TypeError(`${this.options.query.name} returned several rows with the same primaryKey`);
    this.boundary = undefined;
    this.isFrozen = false;
    this.stagedRows.clear();
    this.reloadTimer.cancel();
    this.freezeTimer.cancel();
    this.enforceLimit();
    // Duplicates count toward the query's limit.
    if (rows.length >= this.limit) this.boundary = this.rows.items[this.rows.items.length - 1];
    this.setState({ status: "live", seq });
  }

  private handleRecord(seq: number): void {
    const changes: [Change<Row>, RoomEvent<Events>][] = [];
    for (const event of this.recordEvents.splice(0)) {
      if (event.name === DEPLOY_EVENT) {
        this.hasContradiction = false;
        this.scheduleReload();
        continue;
      }
      const change = this.convertEvent(event);
      if (change === undefined) {
        // A `table` that was never published may be this table's earlier name, so only the query knows the rows.
        const isTableUnknown = this.options.table !== undefined && !this.wasTablePublished;
        if (isTableUnknown && event.name === CHANGE_EVENT) this.scheduleReload();
        continue;
      }
      const { key, row } = change;
      const includedRow = row !== null && this.isIncluded(row) ? row : null;
      if (change === event.data) this.checkChange(key, includedRow, row === null);
      if (this.hasContradiction) this.scheduleReload();
      this.stagedRows.set(encodeKey(key), includedRow);
      changes.push([change, event]);
    }
    if (changes.length > 0 && !this.isFrozen) this.applyStagedRows(seq);
    for (const [change, event] of changes) this.options.onChange?.(change, event);
  }

  /** Reports a published change that contradicts `primaryKey` or the query. `row` is `null` unless it is included. */
  private checkChange(key: unknown, row: Row | null, isRemoval: boolean): void {
    if (this.hasContradiction || this.isFrozen) return;
    const { table, query, filter } = this.options;
    const encodedKey = encodeKey(key);
    const hasAllRows = filter === undefined && this.boundary === undefined;
    let cause: string;
    if (!this.rows.matchesKey(key, row)) {
      cause = "does not match primaryKey";
    } else if (isRemoval && hasAllRows && !this.stagedRows.has(encodedKey) && !this.rows.getRow(encodedKey)) {
      cause = `removes a row that ${query.name} did not return; check primaryKey, filter and limit`;
    } else {
      return;
    }
    this.hasContradiction = true;
    const message = `the change of ${table} with the key ${encodedKey} ${cause}. The list now reloads at each change`;
    this.client.runListener(() => Promise.reject(new TypeError(message)));
  }

  private convertEvent(event: RoomEvent<Events>): Change<Row> | undefined {
    const published = event.name === CHANGE_EVENT ? (event.data as RowChange<Row>) : undefined;
    if (published && published.table === this.options.table) return published;
    return this.options.mapEvent?.(event, (key) => {
      const staged = this.stagedRows.get(encodeKey(key));
      return staged === undefined ? this.getRow(key) : (staged ?? undefined);
    });
  }

  /** Applies all of a record's changes, or none if only the query knows their result. */
  private applyStagedRows(seq: number): void {
    let rowCount = this.rows.items.length;
    for (const [encodedKey, row] of this.stagedRows) {
      rowCount += Number(row !== null) - Number(this.rows.getRow(encodedKey) !== undefined);
      if (row === null) continue;
      this.rows.checkRow(row);
      this.isFrozen ||= !this.rows.canOrderRow(row);
    }
    this.isFrozen ||= this.boundary !== undefined && rowCount < this.limit;
    if (this.isFrozen) {
      this.freezeTimer.start(MAX_LIVE_FREEZE_MS, () => this.markReloading());
      this.joinRooms();
      return;
    }
    for (const [encodedKey, row] of this.stagedRows) {
      if (row === null) this.rows.removeRow(encodedKey);
      else this.rows.upsertRow(row);
    }
    this.stagedRows.clear();
    if (rowCount > this.limit) this.enforceLimit();
    this.setState({ status: "live", seq });
  }

  private scheduleReload(): void {
    this.markReloading();
    if (this.reloadTimer.isRunning) return;
    const { minMs, perRowMs, maxMs } = RELOAD_WINDOW;
    const windowMs = Math.min(maxMs, minMs + perRowMs * this.rows.items.length);
    this.reloadTimer.start(Math.random() * windowMs, () => this.joinRooms());
  }

  private isIncluded(row: Row): boolean {
    const { boundary, rows } = this;
    const canCompare = boundary !== undefined && !this.isFrozen && rows.canOrderRow(row);
    const isPastBoundary = canCompare && rows.compareRows(rows.checkRow(row), boundary) > 0;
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
    this.recordEvents = [];
    this.reloadTimer.cancel();
    this.freezeTimer.cancel();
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
