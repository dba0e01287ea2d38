// A live query whose result is a list of rows, with paging and lookup by key.

import type { CurlewClient } from "./client.ts";
import { LiveQuery } from "./live-query.ts";
import { diffItems, freezeNewParts, reuseEqualParts } from "./live-values.ts";
import type { LiveQuerySnapshot, LiveStatus } from "./live-view.ts";
import { checkPositive } from "./options.ts";
import { encodeKey, getRowKey, type RowOrder, RowSorter } from "./row-order.ts";
import type { QueryCall, RowChange } from "./typed.ts";

export interface LiveListOptions<Row> extends RowOrder<Row> {
  /** Returns the rows. */
  query: QueryCall<readonly Row[]>;
  /** The number of rows by which `loadMore` raises the argument `limit` of `query`. It is also that argument's default. */
  pageSize?: number;
  /** The most rows that the list shows. A paged list ignores it. */
  limit?: number;
  /** Called for each committed row that differs from the previous result's. `row` is `null` for a removal. */
  onChange?(change: Pick<RowChange<Row>, "key" | "row">, record: { seq: number }): void;
}

export interface LiveListSnapshot<Row> {
  readonly status: LiveStatus;
  /** `committedResult` with the optimistic updates. */
  readonly rows: readonly Row[];
  /** The rows that the query returned at the end of record `seq`. */
  readonly committedResult: readonly Row[];
  readonly seq: number;
  /** Why it has `failed`. */
  readonly error?: unknown;
  readonly isOptimistic: boolean;
  /** Whether a paged list has as many rows as it asked for, so that `loadMore` may find more. */
  readonly hasMore: boolean;
}

/** The live query of one value of the argument `limit`. */
interface Page<Row> {
  readonly query: LiveQuery<readonly Row[]>;
  readonly limit: number;
  unsubscribe?: (() => void) | undefined;
  /** The snapshot at which a previous page has stopped, so that the next page's late results can overtake it. */
  finalSnapshot?: LiveQuerySnapshot<readonly Row[]>;
  /** The `seq` of its result when it replaced the previous page, and the previous page's, at which a live result holds too. */
  firstSeqs?: { own: number; previous: number };
}

function createEmptySnapshot(status: LiveStatus): LiveListSnapshot<never> {
  return { status, rows: [], committedResult: [], seq: 0, isOptimistic: false, hasMore: false };
}

/** It watches its query while it has a listener. */
export class LiveList<Row> {
  private readonly listeners = new Set<() => void>();
  private readonly maxRowCount: number;
  private readonly sorter: RowSorter<Row>;
  private page: Page<Row>;
  /** The page whose rows are shown until `page` has a result that is as new. */
  private previousPage: Page<Row> | undefined;
  private hasLoadedMore = false;
  private snapshot: LiveListSnapshot<Row> = createEmptySnapshot("loading");
  /** What `snapshot` was computed from: the snapshots of `page` and of the page whose rows are shown. */
  private sources: Record<"requested" | "shown", LiveQuerySnapshot<readonly Row[]>> | undefined;
  /** The sorted form of each result, so that `rows` keeps its identity when only the status changes. */
  private readonly rowsByResult = new WeakMap<readonly Row[], readonly Row[]>();
  private rowIndex: { rows: readonly Row[]; rowsByKey: Map<string, Row> } | undefined;
  /** The committed rows whose changes `onChange` has got. */
  private reportedRows: readonly Row[] | undefined;

  constructor(
    private readonly client: CurlewClient,
    private readonly options: LiveListOptions<Row>,
  ) {
    const { query, pageSize, limit = Infinity } = options;
    this.sorter = new RowSorter(options);
    this.maxRowCount = pageSize === undefined ? checkPositive("limit", limit) : Infinity;
    if (pageSize === undefined) {
      this.page = { query: new LiveQuery(client, query), limit: Infinity };
      return;
    }
    if (!Number.isSafeInteger(pageSize) || pageSize <= 0)
      throw new RangeError(`pageSize is ${pageSize}, expected a positive integer`);
    this.page = this.createPage((query.args as { limit?: number } | undefined)?.limit ?? pageSize);
  }

  /** Returns the same object until the list changes. */
  readonly getSnapshot = (): LiveListSnapshot<Row> => {
    const requested = this.page.query.getSnapshot();
    const shownPage = this.findShownPage();
    const shown = this.getPageSnapshot(shownPage);
    if (requested !== this.sources?.requested || shown !== this.sources.shown) {
      this.sources = { requested, shown };
      this.snapshot = this.createSnapshot(requested, shownPage);
    }
    return this.snapshot;
  };

  /** Calls `listener` after each change, until the returned function is called. */
  readonly subscribe = (listener: () => void): (() => void) => {
    const entry = () => listener();
    this.listeners.add(entry);
    this.updateSubscriptions();
    return () => {
      this.listeners.delete(entry);
      this.updateSubscriptions();
    };
  };

  /** Returns the row of the snapshot's `rows` that has the primary key `key`. */
  readonly getRow = (key: unknown): Row | undefined => {
    const { rows } = this.getSnapshot();
    this.rowIndex ??= { rows: [], rowsByKey: new Map() };
    const { rowsByKey } = this.rowIndex;
    for (const [encodedKey, { row }] of this.listChanges(this.rowIndex.rows, rows)) {
      if (row === null) rowsByKey.delete(encodedKey);
      else rowsByKey.set(encodedKey, row);
    }
    this.rowIndex.rows = rows;
    return rowsByKey.get(encodeKey(key));
  };

  /** Watches the query again after a refusal. */
  readonly reload = (): void => this.page.query.reload();

  /** Raises the query's argument `limit` by `pageSize`. The list is `reloading`, with its rows, until the result arrives. */
  readonly loadMore = (): void => {
    const { page, options } = this;
    if (options.pageSize === undefined) throw new TypeError("loadMore needs the option pageSize");
    const isShown = this.findShownPage() === page && page.query.getSnapshot().result !== undefined;
    (isShown ? this.previousPage : page)?.unsubscribe?.();
    if (isShown) this.previousPage = page;
    this.hasLoadedMore = true;
    this.page = this.createPage(page.limit + options.pageSize);
    this.updateSubscriptions();
    this.handleChange();
  };

  /** A page that has stopped still follows its optimistic updates at the same `seq`, and whenever the client is offline. */
  private getPageSnapshot(page: Page<Row>): LiveQuerySnapshot<readonly Row[]> {
    const snapshot = page.query.getSnapshot();
    if (page.finalSnapshot === undefined) return snapshot;
    if (snapshot.seq === page.finalSnapshot.seq || this.client.state.status !== "connected")
      page.finalSnapshot = snapshot;
    return page.finalSnapshot;
  }

  private getPageSeq(page: Page<Row>): number {
    const { seq } = this.getPageSnapshot(page);
    return seq === page.firstSeqs?.own ? Math.max(seq, page.firstSeqs.previous) : seq;
  }

  private findShownPage(): Page<Row> {
    const { page, previousPage } = this;
    if (previousPage === undefined) return page;
    const { result, status, seq } = page.query.getSnapshot();
    const previousSeq = this.getPageSeq(previousPage);
    const isAsNew = status === "live" || seq >= previousSeq;
    if (result === undefined || !isAsNew) return previousPage;
    // After a restore, the previous page's `seq` may be one that the new history has not reached.
    page.firstSeqs ??= {
      own: seq,
      previous: previousSeq <= this.client.liveStore.groupSeq ? previousSeq : seq,
    };
    return page;
  }

  private createPage(limit: number): Page<Row> {
    const listCall = this.options.query;
    const previousResult = this.previousPage?.query.getSnapshot().committedResult;
    const call = { name: listCall.name, args: { ...listCall.args, limit } };
    return { query: new LiveQuery(this.client, call, { listCall, previousResult }), limit };
  }

  /** The previous page stays subscribed, so that its rows and their optimistic updates stay current. */
  private updateSubscriptions(): void {
    for (const page of this.previousPage ? [this.previousPage, this.page] : [this.page]) {
      if (this.listeners.size > 0) {
        page.unsubscribe ??= page.query.subscribe(() => this.handleChange());
      } else {
        page.unsubscribe?.();
        page.unsubscribe = undefined;
      }
    }
  }

  private handleChange(): void {
    const { page, previousPage } = this;
    if (previousPage && this.findShownPage() === page) {
      previousPage.unsubscribe?.();
      this.previousPage = undefined;
    } else if (previousPage && page.query.getSnapshot().result !== undefined) {
      previousPage.finalSnapshot ??= previousPage.query.getSnapshot();
    }
    if (this.options.onChange) this.client.runListener(() => this.reportRowChanges());
    for (const listener of [...this.listeners])
      if (this.listeners.has(listener)) this.client.runListener(listener);
  }

  private reportRowChanges(): void {
    const { status, committedResult, seq } = this.getSnapshot();
    if (status === "loading" || status === "failed") return;
    const changes = this.listChanges(this.reportedRows ?? committedResult, committedResult);
    this.reportedRows = committedResult;
    for (const change of changes.values())
      this.client.runListener(() => this.options.onChange?.(change, { seq }));
  }

  /** Returns the changes by encoded key. Unchanged rows are identical, so only the others' keys are encoded. */
  private listChanges(oldRows: readonly Row[], newRows: readonly Row[]) {
    const changes = new Map<string, Pick<RowChange<Row>, "key" | "row">>();
    const { removedItems, addedItems } = diffItems(oldRows, newRows);
    for (const [index, row] of [...removedItems, ...addedItems].entries()) {
      const key = getRowKey(row, this.options);
      changes.set(encodeKey(key), { key, row: index < removedItems.length ? null : row });
    }
    return changes;
  }

  private createSnapshot(requested: LiveQuerySnapshot<unknown>, shownPage: Page<Row>): LiveListSnapshot<Row> {
    const { result, committedResult, isOptimistic } = this.getPageSnapshot(shownPage);
    const failure = requested.error && { error: requested.error };
    if (result === undefined || committedResult === undefined)
      return { ...createEmptySnapshot(requested.status), ...failure };
    try {
      return {
        status: requested.status === "loading" ? "reloading" : requested.status,
        committedResult: this.arrangeRows(committedResult, shownPage, true),
        rows: this.arrangeRows(result, shownPage, false),
        seq: this.getPageSeq(shownPage),
        ...failure,
        isOptimistic,
        hasMore: committedResult.length >= shownPage.limit,
      };
    } catch (error) {
      const rows = this.snapshot.committedResult;
      return { ...this.snapshot, status: "failed", error, rows, isOptimistic: false };
    }
  }

  private arrangeRows(result: readonly Row[], page: Page<Row>, isCommitted: boolean): readonly Row[] {
    if (!Array.isArray(result))
      throw new TypeError(`${this.options.query.name} must return an array of rows`);
    let rows = this.rowsByResult.get(result);
    if (rows === undefined) {
      rows = this.sorter.sortRows(result, page.query.fieldTypes);
      if (rows.length > this.maxRowCount) rows = rows.slice(0, this.maxRowCount);
      if (this.hasLoadedMore) {
        // Each page's watch has its own objects for equal rows.
        const previousRows = isCommitted ? this.snapshot.committedResult : this.snapshot.rows;
        rows = reuseEqualParts(previousRows, rows) as readonly Row[];
        if (isCommitted) freezeNewParts(previousRows, rows);
      }
      this.rowsByResult.set(result, rows);
    }
    return rows;
  }
}
