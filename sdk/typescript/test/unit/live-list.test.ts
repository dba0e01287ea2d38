// What a live list adds to its live query: order, lookup by key, changes and paging.

import { expect, test, vi } from "vitest";
import {
  LiveList,
  type LiveListOptions,
  LiveQuery,
  type OptimisticStore,
  type QueryCall,
} from "../../src/index.ts";
import { LAST_MUTATION_ID_QUERY } from "../../src/protocol.ts";
import { createRandom, createRange } from "../cluster/local-cluster.ts";
import { createPosition } from "./harness.ts";
import { LiveHarness, trackOutcome } from "./live-harness.ts";

interface Row {
  id: number | string;
  title?: string;
}

const QUERY: QueryCall<Row[]> = { name: "list", args: { zone: 1 } };
const createRows = (...ids: Row["id"][]): Row[] => ids.map((id) => ({ id }));

async function openList(options: Partial<LiveListOptions<Row>> = {}) {
  const harness = await LiveHarness.connect();
  const list = new LiveList(harness.client, { query: QUERY, ...options });
  /** The status and the ids that each call of the listener saw. */
  const log: string[] = [];
  const unsubscribe = list.subscribe(() => {
    const { status, rows } = list.getSnapshot();
    log.push(`${status} ${rows.map((row) => row.id)}`);
  });
  return { harness, list, log, unsubscribe };
}

test("the rows are the query's, in its order, whatever the removed options say", async () => {
  const removedOptions = {
    rooms: "a",
    table: "jobs",
    filter: () => false,
    mapEvent: vi.fn(),
    onGap: vi.fn(),
  };
  const { harness, log } = await openList(removedOptions as object);
  harness.deliverResults(1, { list: createRows(3, 1, 1, 2) });
  expect([log, harness.socket.takeFrames("join")]).toEqual([["live 3,1,1,2"], []]);
});

test("orderBy, order and limit arrange the rows as an index would", async () => {
  const { harness, list, log } = await openList({ orderBy: ["title"], order: "desc", limit: 3 });
  const titles = { 8: "a", 9: "\uffee", 10: "\uffee", 11: "😀" };
  const result = Object.entries(titles).map(([id, title]) => ({ id, title }));
  harness.deliverUpdates(1, { list: { result, fieldTypes: { id: "bigint" } } });
  const { rows } = list.getSnapshot();
  harness.markBehind("list");
  expect(log).toEqual(["live 11,10,9", "reloading 11,10,9"]);
  expect(list.getSnapshot().rows).toBe(rows);
});

test.each([
  [{}, 7, "list must return an array of rows"],
  [{ orderBy: ["title"] as const }, createRows(1), "a row has no field title"],
])("a list with %j fails while the result is %j", async (options, result, message) => {
  const { harness, list } = await openList(options);
  harness.deliverResults(1, { list: result });
  expect(list.getSnapshot()).toMatchObject({
    status: "failed",
    rows: [],
    error: { message: expect.stringContaining(message) },
  });
  harness.deliverResults(2, { list: [] });
  expect(list.getSnapshot().status).toBe("live");
});

test("a refusal fails the list, reload retries, and a list without a listener is not live", async () => {
  const { harness, list, log, unsubscribe } = await openList();
  harness.refuseWatch("list", "access_denied");
  expect(list.getSnapshot().error).toMatchObject({ code: "access_denied" });
  list.reload();
  harness.deliverResults(1, { list: createRows(1) });
  unsubscribe();
  expect(log).toEqual(["failed ", "loading ", "live 1"]);
  expect(list.getSnapshot()).toMatchObject({ status: "reloading", rows: createRows(1) });
});

test("onChange and getRow follow each changed row once, also across a reconnect", async () => {
  const onChange = vi.fn();
  const { harness, list } = await openList({ onChange });
  harness.deliverResults(1, { list: createRows(1, 2, 3) });
  expect([list.getRow(1), onChange.mock.calls]).toEqual([{ id: 1 }, []]);
  await harness.acceptConnection();
  const changedRow = { id: 2, title: "a" };
  harness.deliverResults(2, { list: [{ id: 3 }, changedRow, { id: 4 }] });
  expect(onChange.mock.calls).toEqual([
    [{ key: 1, row: null }, { seq: 2 }],
    [{ key: 2, row: changedRow }, { seq: 2 }],
    [{ key: 4, row: { id: 4 } }, { seq: 2 }],
  ]);
  expect([1, 2, 3].map(list.getRow)).toEqual([undefined, changedRow, { id: 3 }]);
});

test("loadMore raises the limit, and keeps the old rows and their identity", async () => {
  const { harness, list, log } = await openList({ pageSize: 2 });
  harness.deliverResults(1, { list: createRows(1, 2) });
  const firstPage = list.getSnapshot();
  list.loadMore();
  list.loadMore();
  harness.deliverResults(1, { list: createRows(1, 2, 3) });
  await harness.advanceTime(0);
  expect(harness.takeWatchedCalls().map(({ args }) => args)).toEqual(
    [2, 4, 6].map((limit) => ({ zone: 1, limit })),
  );
  expect(harness.socket.takeFrames("unwatch")).toHaveLength(2);
  expect(log).toEqual(["live 1,2", "reloading 1,2", "reloading 1,2", "live 1,2,3"]);
  expect([firstPage.hasMore, list.getSnapshot().hasMore]).toEqual([true, false]);
  expect(list.getSnapshot().rows[1]).toBe(firstPage.rows[1]);
});

test("loadMore keeps the seq if another live query already watches the next page", async () => {
  const { harness, list } = await openList({ pageSize: 1 });
  harness.deliverResults(1, { list: createRows(1) });
  const firstPageId = harness.getWatchId("list");
  new LiveQuery(harness.client, { ...QUERY, args: { zone: 1, limit: 2 } }).subscribe(() => {});
  harness.deliverResults(2, { list: createRows(1, 2) });
  harness.socket.deliverFrame({
    results: { ...createPosition(5), updates: [{ id: firstPageId, result: createRows(1) }], late: false },
  });
  expect(list.getSnapshot().seq).toBe(5);
  list.loadMore();
  expect(list.getSnapshot()).toMatchObject({ status: "live", rows: createRows(1, 2), seq: 5 });
  harness.markBehind("list");
  expect(list.getSnapshot()).toMatchObject({ status: "reloading", seq: 5 });
  harness.deliverResults(6, { list: createRows(1, 3) });
  expect(list.getSnapshot().seq).toBe(6);
});

test("a page from a restored cluster does not keep the previous history's seq", async () => {
  const { harness, list } = await openList({ pageSize: 1 });
  harness.deliverResults(100, { list: createRows(1) });
  await harness.acceptConnection({ epoch: "e2" });
  list.loadMore();
  harness.deliverResults(2, { list: createRows(2, 3) });
  await harness.advanceTime(1_000);
  expect(list.getSnapshot()).toMatchObject({ status: "live", rows: createRows(2, 3), seq: 2 });
});

test("a page that is refused fails the list, which keeps its rows", async () => {
  const { harness, list, log } = await openList({ pageSize: 1 });
  harness.deliverResults(1, { list: createRows(1) });
  list.loadMore();
  harness.refuseWatch("list", "invalid_arguments");
  expect(log.at(-1)).toBe("failed 1");
});

test("an optimistic update of the list's call applies once to each page", async () => {
  const { harness, list, log } = await openList({ pageSize: 1 });
  harness.deliverResults(1, { list: createRows(1) });
  const prependRow = (rows: Row[]) => [{ id: 0 }, ...rows];
  trackOutcome(
    harness.client.mutate(
      "add",
      {},
      {
        optimistic(store) {
          store.update(QUERY, prependRow);
          store.update({ ...QUERY, args: { zone: 1, limit: 3 } }, prependRow);
        },
      },
    ),
  );
  for (const ids of [
    [1, 2],
    [1, 2, 3],
  ]) {
    list.loadMore();
    harness.deliverResults(1, { list: createRows(...ids), [LAST_MUTATION_ID_QUERY]: 0 });
  }
  expect(log).toEqual([
    "live 1",
    "live 0,1",
    "reloading 0,1",
    "live 0,1,2",
    "reloading 0,1,2",
    "live 0,1,2,3",
  ]);
  expect(list.getSnapshot()).toMatchObject({ isOptimistic: true, committedResult: createRows(1, 2, 3) });
});

test("invalid paging options are refused", async () => {
  const { harness, list } = await openList();
  expect(list.loadMore).toThrow("loadMore needs the option pageSize");
  expect(() => new LiveList(harness.client, { query: QUERY, pageSize: 0.5 })).toThrow("pageSize is 0.5");
});

test("a sorted list equals a full sort after each of 500 seeded results with duplicates", async () => {
  const { harness, list } = await openList({ orderBy: ["title"] });
  const { drawInteger, drawItem } = createRandom(1);
  const result: Row[] = [];
  for (const seq of createRange(1, 500)) {
    const newRows = createRange(0, drawInteger(14)).map(() => ({
      id: drawInteger(9),
      title: drawItem(["a", "b", "c"]),
    }));
    result.splice(drawInteger(result.length + 1), drawInteger(16), ...newRows);
    harness.deliverResults(seq, { list: result });
    const formatRow = ({ title, id }: Row) => `${title}${id}`;
    expect(list.getSnapshot().rows.map(formatRow)).toEqual(result.map(formatRow).sort());
  }
});

/** Returns a list whose first page has changed at record 5, while its second page is loading. */
async function changeRowDuringLoadMore() {
  const onChange = vi.fn();
  const { harness, list } = await openList({ pageSize: 1, onChange });
  harness.deliverResults(1, { list: [{ id: 1, title: "old" }] });
  const id = harness.getWatchId("list");
  const changeFirstPage = (seq: number, title: string) =>
    harness.socket.deliverFrame({
      results: { ...createPosition(seq), updates: [{ id, result: [{ id: 1, title }] }], late: false },
    });
  list.loadMore();
  changeFirstPage(5, "new");
  return {
    harness,
    list,
    changeFirstPage,
    listChangedKeys: () => onChange.mock.calls.map(([{ key }]) => key),
  };
}

test("loadMore returns to no earlier record, and ends although the larger page is always late", async () => {
  const { harness, list, changeFirstPage, listChangedKeys } = await changeRowDuringLoadMore();
  harness.deliverResults(2, { list: [{ id: 1, title: "old" }, { id: 2 }] }, true);
  expect(list.getSnapshot()).toMatchObject({ status: "reloading", seq: 5, rows: [{ title: "new" }] });
  changeFirstPage(9, "newest");
  harness.deliverResults(6, { list: [{ id: 1, title: "new" }, { id: 2 }] }, true);
  expect(list.getSnapshot()).toMatchObject({ seq: 6, rows: [{ title: "new" }, { id: 2 }] });
  expect(listChangedKeys()).toEqual([1, 2]);
});

test("a second loadMore does not show the page that was behind", async () => {
  const { harness, list } = await changeRowDuringLoadMore();
  harness.deliverResults(2, { list: [{ id: 1, title: "old" }, { id: 2 }] }, true);
  list.loadMore();
  expect(list.getSnapshot()).toMatchObject({ seq: 5, rows: [{ title: "new" }] });
});

test("loadMore reports a concurrent change once, and keeps that row's object", async () => {
  const { harness, list, listChangedKeys } = await changeRowDuringLoadMore();
  const row = list.getRow(1);
  harness.deliverResults(5, { list: [{ id: 1, title: "new" }, { id: 2 }] });
  harness.deliverResults(6, { list: [{ id: 1, title: "new" }, { id: 3 }] });
  expect(listChangedKeys()).toEqual([1, 2, 2, 3]);
  expect(list.getRow(1)).toBe(row);
});

test("loadMore reports only the new rows of a page that another query watches", async () => {
  const onChange = vi.fn();
  const { harness, list } = await openList({ pageSize: 1, onChange });
  harness.deliverResults(1, { list: createRows(1) });
  harness.watchQuery("list", { zone: 1, limit: 2 });
  harness.deliverResults(1, { list: createRows(1, 2) });
  list.loadMore();
  expect(onChange.mock.calls.map(([{ key }]) => key)).toEqual([2]);
});

test.for([
  ["its first page is unchanged", false],
  ["the client is offline", true],
] as const)(
  "a list whose larger page is late has current optimistic updates if %s",
  async ([, isOffline]) => {
    const { harness, list, changeFirstPage } = await changeRowDuringLoadMore();
    const addRow = (id: number, timeoutMs: number) => {
      const optimistic = (store: OptimisticStore) =>
        store.update<Row[]>({ name: "list", args: { zone: 1 } }, (rows) => [...rows, { id }]);
      trackOutcome(harness.client.mutate("add", {}, { optimistic, timeoutMs }));
    };
    const listIds = () => list.getSnapshot().rows.map(({ id }) => id);
    harness.deliverResults(2, { list: [{ id: 1, title: "old" }, { id: 2 }] }, true);
    if (isOffline) {
      changeFirstPage(9, "newest");
      harness.socket.onclose?.();
    }
    addRow(7, 100);
    expect(listIds()).toEqual([1, 7]);
    addRow(8, Infinity);
    await harness.advanceTime(200);
    expect(listIds()).toEqual([1, 8]);
  },
);
