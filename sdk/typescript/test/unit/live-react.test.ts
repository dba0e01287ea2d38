// @vitest-environment happy-dom
// The hooks of live queries, on a scripted socket.

import { act, cleanup, render, renderHook } from "@testing-library/react";
import { createElement, memo, Profiler, type ReactNode, StrictMode } from "react";
import { afterEach, expect, test } from "vitest";
import { CurlewProvider, useLiveList, useLiveQuery } from "../../src/react.ts";
import { LiveHarness } from "./live-harness.ts";

afterEach(cleanup);

async function connectProvider() {
  const harness = await LiveHarness.connect();
  const wrapper = ({ children }: { children?: ReactNode }) =>
    createElement(StrictMode, null, createElement(CurlewProvider, { client: harness.client }, children));
  return { harness, wrapper };
}

/** The rows that React has rendered. */
const renderedIds = new Set<number>();

const Row = memo(({ row }: { row: { id: number } }) => {
  renderedIds.add(row.id);
  return row.id;
});

function Rows({ name }: { name: string }) {
  const { rows } = useLiveList<{ id: number }>({ query: { name } });
  return [...rows.map((row) => createElement(Row, { key: row.id, row })), "|"];
}

function Count() {
  return useLiveQuery<unknown[]>({ name: "open" }).result?.length;
}

test("components change in one commit, share a watch, and do not render an unchanged row again", async () => {
  const { harness, wrapper } = await connectProvider();
  const committedTexts = new Set<string | null>();
  const onRender = () => committedTexts.add(document.body.textContent);
  const lists = ["open", "assigned"].map((name) => createElement(Rows, { name }));
  render(createElement(Profiler, { id: "page", onRender }, ...lists, createElement(Count)), { wrapper });
  await act(async () => harness.deliverResults(1, { open: [{ id: 7 }, { id: 8 }], assigned: [] }));
  renderedIds.clear();
  await act(async () => harness.deliverResults(2, { open: [{ id: 8 }], assigned: [{ id: 7 }] }));
  expect([...committedTexts]).toEqual(["||", "78||2", "8|7|1"]);
  expect([...renderedIds]).toEqual([7]);
  expect(harness.takeWatchedCalls().map(({ name }) => name)).toEqual(["open", "assigned"]);
  expect(harness.socket.takeFrames("unwatch")).toEqual([]);
});

test("previousResult holds the last result while other arguments load", async () => {
  const { harness, wrapper } = await connectProvider();
  const { result, rerender } = renderHook((zone: number) => useLiveQuery({ name: "count", args: { zone } }), {
    initialProps: 1,
    wrapper,
  });
  await act(async () => harness.deliverResults(1, { count: 10 }));
  await act(async () => harness.deliverResults(2, { count: 11 }));
  const state = result.current;
  rerender(1);
  expect(result.current).toBe(state);
  expect(state.previousResult).toBeUndefined();
  for (const zone of [2, 3]) {
    rerender(zone);
    expect(result.current).toMatchObject({ status: "loading", result: undefined, previousResult: 11 });
  }
  await act(async () => harness.deliverResults(2, { count: 30 }));
  expect(result.current).toMatchObject({ status: "live", result: 30, previousResult: 11 });
  expect(harness.socket.takeFrames("unwatch")).toHaveLength(2);
});

test("a paged list never renders fewer rows while it loads more", async () => {
  const { harness, wrapper } = await connectProvider();
  const rowCounts: number[] = [];
  const { result } = renderHook(
    () => {
      const list = useLiveList({ query: { name: "list" }, pageSize: 1 });
      if (rowCounts.at(-1) !== list.rows.length) rowCounts.push(list.rows.length);
      return list;
    },
    { wrapper },
  );
  await act(async () => harness.deliverResults(1, { list: [1] }));
  await act(async () => result.current.loadMore());
  await act(async () => harness.deliverResults(1, { list: [1, 2] }));
  expect(rowCounts).toEqual([0, 1, 2]);
});

test("useLiveList calls an inherited compare and compares the values of getters", async () => {
  class Options {
    readonly #direction: number;
    constructor(direction: number) {
      this.#direction = direction;
    }
    get query() {
      return { name: "list", args: { direction: this.#direction } };
    }
    compare(left: { id: number }, right: { id: number }): number {
      return this.#direction * (left.id - right.id);
    }
  }
  const { harness, wrapper } = await connectProvider();
  const { result, rerender } = renderHook((direction: number) => useLiveList(new Options(direction)), {
    initialProps: -1,
    wrapper,
  });
  await act(async () => harness.deliverResults(1, { list: [{ id: 1 }, { id: 2 }] }));
  expect(result.current.rows).toEqual([{ id: 2 }, { id: 1 }]);
  rerender(1);
  expect(harness.takeWatchedCalls().map(({ args }) => args)).toEqual([{ direction: -1 }, { direction: 1 }]);
});
