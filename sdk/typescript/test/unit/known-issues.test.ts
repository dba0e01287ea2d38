// Open bugs of live queries, rooms and persistence. Each test asserts the right behaviour.

import { describe, expect, test, vi } from "vitest";
import { LiveList, type QueryCall } from "../../src/index.ts";
import { expectKnownIssue } from "../known-issue.ts";
import { createPosition, settleCall } from "./harness.ts";
import { LiveHarness } from "./live-harness.ts";
import { commitNames, startAnn, TestStorage } from "./saved-state.ts";

interface Row {
  id: number | string;
  title?: string;
}

const ROWS: QueryCall<Row[]> = { name: "rows" };

describe("known issue", () => {
  test("calls whose JSON arguments differ in key order have separate watches", async () => {
    const harness = await LiveHarness.connect();
    harness.watchQuery("rows", { sort: { title: 1, id: 1 } });
    expect(harness.takeWatchedCalls()).toHaveLength(1);
    harness.watchQuery("rows", { sort: { id: 1, title: 1 } });
    await harness.advanceTime(0);
    const calls = harness.takeWatchedCalls();
    expectKnownIssue(() => expect(calls).toHaveLength(1));
  });

  /** Returns a list whose first page has changed at record 5, while its second page is loading. */
  async function changeRowDuringLoadMore() {
    const [harness, onChange] = [await LiveHarness.connect(), vi.fn()];
    const list = new LiveList(harness.client, { query: ROWS, pageSize: 1, onChange });
    list.subscribe(() => {});
    harness.deliverResults(1, { rows: [{ id: 1, title: "old" }] });
    const updates = [{ id: harness.getWatchId("rows"), result: [{ id: 1, title: "new" }] }];
    list.loadMore();
    harness.socket.deliverFrame({ results: { ...createPosition(5), updates, late: false } });
    expect([list.getSnapshot().seq, onChange.mock.calls.length]).toEqual([5, 1]);
    return { harness, list, onChange };
  }

  test("loadMore does not return to an earlier record", async () => {
    const { harness, list } = await changeRowDuringLoadMore();
    harness.deliverResults(2, { rows: [{ id: 1, title: "old" }, { id: 2 }] }, true);
    const { seq } = list.getSnapshot();
    expectKnownIssue(() => expect(seq).toBe(5));
  });

  test("loadMore reports a concurrent change once", async () => {
    const { harness, onChange } = await changeRowDuringLoadMore();
    harness.deliverResults(5, { rows: [{ id: 1, title: "new" }, { id: 2 }] });
    const keys = onChange.mock.calls.map(([{ key }]) => key);
    expect(keys).toContain(2);
    expectKnownIssue(() => expect(keys).toEqual([1, 2]));
  });

  test("reordering one live query's result leaves another's unchanged", async () => {
    const harness = await LiveHarness.connect();
    const [first, second] = [harness.watchQuery<number[]>("ids"), harness.watchQuery<number[]>("ids")];
    harness.deliverResults(1, { ids: [1, 2] });
    expect(second.getSnapshot().committedResult).toEqual([1, 2]);
    const { result = [] } = first.getSnapshot();
    if (!Object.isFrozen(result)) result.reverse();
    const { committedResult } = second.getSnapshot();
    expectKnownIssue(() => expect(committedResult).toEqual([1, 2]));
  });

  test("a mutation with retry: false does not run after a later one that another client adopted", async () => {
    const storage = new TestStorage();
    // Another storage object on the same value is another process, which cannot see the owner's lock.
    const owner = await startAnn(
      Object.assign(new TestStorage(), {
        getItem: () => storage.getItem(),
        setItem: storage.setItem.bind(storage),
      }),
    );
    settleCall(owner.client.mutate("earlier", {}, { retry: false, timeoutMs: Infinity }));
    settleCall(owner.client.mutate("later", {}, { timeoutMs: Infinity }));
    await vi.advanceTimersByTimeAsync(10);
    expect(await commitNames(await startAnn(storage))).toEqual(["later"]);
    const names = await commitNames(owner);
    expectKnownIssue(() => expect(names).not.toContain("earlier"));
  });
});
