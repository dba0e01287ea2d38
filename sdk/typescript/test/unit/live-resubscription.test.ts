// A live query keeps its field types and its optimistic updates across subscriptions.

import { expect, test } from "vitest";
import { LiveList, type QueryCall } from "../../src/index.ts";
import { settleCall } from "./harness.ts";
import { LiveHarness } from "./live-harness.ts";

type Row = { id: number | string };

const ROWS: QueryCall<Row[]> = { name: "rows" };

test("an unsubscribed list sorts bigints as numbers", async () => {
  const harness = await LiveHarness.connect();
  const list = new LiveList(harness.client, { query: ROWS, orderBy: ["id"] });
  const unsubscribe = list.subscribe(() => {});
  harness.deliverUpdates(1, {
    rows: { result: [{ id: "10" }, { id: "7" }], fieldTypes: { id: "bigint" } },
  });
  unsubscribe();
  await harness.advanceTime(0);
  const ids = list.getSnapshot().rows.map(({ id }) => id);
  expect(ids).toHaveLength(2);
  expect(ids).toEqual(["7", "10"]);
});

test("a resubscribed query shows optimistic updates before its new result", async () => {
  const harness = await LiveHarness.connect();
  const { query, unsubscribe } = harness.watchQuery<Row[]>("rows");
  harness.deliverResults(1, { rows: [{ id: 1 }] });
  unsubscribe();
  await harness.advanceTime(0);
  query.subscribe(() => {});
  settleCall(harness.client.mutate("clear", {}, { optimistic: (store) => store.update(ROWS, () => []) }));
  const { committedResult, result } = query.getSnapshot();
  expect(committedResult).toEqual([{ id: 1 }]);
  expect(result).toEqual([]);
});
