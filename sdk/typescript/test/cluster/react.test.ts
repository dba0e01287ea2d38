// @vitest-environment happy-dom
// The hooks, rendered in strict mode against a real node.

import { cleanup, fireEvent, render, screen } from "@testing-library/react";
import { createElement, StrictMode } from "react";
import { afterEach, expect, test, vi } from "vitest";
import type { CurlewError } from "../../src/node.ts";
import { CurlewProvider, useConnectionState, useLiveList, useMutation, useQuery } from "../../src/react.ts";
import { TEST_TIMEOUT_MS, WAIT_OPTIONS } from "./local-cluster.ts";
import { listOrders, type Order, saveOrder, startOrderCluster } from "./orders.ts";

vi.setConfig({ testTimeout: TEST_TIMEOUT_MS });
afterEach(cleanup);

function Shop({ shop }: { shop: number }) {
  const query = listOrders({ shop });
  const list = useLiveList({ query, orderBy: ["title"] });
  const loaded = useQuery(query);
  const { mutate, isPending, error } = useMutation();
  const joinTitles = (orders: readonly Order[] = []) => orders.map((order) => order.title).join();
  const addOrder = () => void mutate(saveOrder({ id: 9, shop, title: "added" }));
  return createElement(
    "div",
    null,
    createElement("p", null, `connection ${useConnectionState().status}`),
    createElement("p", null, `list ${list.status} [${joinTitles(list.rows)}]`),
    createElement("p", null, `query ${loaded.status} [${joinTitles(loaded.result)}]`),
    createElement("p", null, `mutation ${isPending ? "pending" : ((error as CurlewError)?.code ?? "idle")}`),
    createElement("button", { type: "button", onClick: addOrder }, "add"),
    createElement("button", { type: "button", onClick: loaded.reload }, "reload"),
  );
}

function Orders({ limit }: { limit: number }) {
  const { rows } = useLiveList<Order>({ query: { name: "listOrdersAfter", args: { id: 0n } }, limit });
  return `${rows.length} rows`;
}

function QueryStatus({ shop }: { shop: number | null }) {
  return useQuery({ name: "listOrders", args: { shop } }).status;
}

async function waitForTexts(...texts: string[]): Promise<void> {
  for (const text of texts) await screen.findByText(text, undefined, WAIT_OPTIONS);
}

test("a list whose query has a bigint argument follows its other options", async () => {
  const { client } = await startOrderCluster(1);
  for (const id of [1, 2]) await client.mutate(saveOrder({ id, shop: 1, title: "" }));
  const createPage = (limit: number) =>
    createElement(CurlewProvider, { client }, createElement(Orders, { limit }));
  const { rerender } = render(createPage(1));
  await waitForTexts("1 rows");
  rerender(createPage(2));
  await waitForTexts("2 rows");
});

test("a query runs again when an argument changes from null to NaN", async () => {
  const { client } = await startOrderCluster(1);
  const query = vi.spyOn(client, "query");
  const createPage = (shop: number | null) =>
    createElement(CurlewProvider, { client }, createElement(QueryStatus, { shop }));
  render(createPage(null)).rerender(createPage(Number.NaN));
  expect(query.mock.calls).toMatchObject([[{ args: { shop: null } }], [{ args: { shop: Number.NaN } }]]);
});

test("a component follows its list, its props, its mutations and the connection", async () => {
  const { client } = await startOrderCluster(1);
  await client.mutate(saveOrder({ id: 1, shop: 1, title: "first" }));
  await client.mutate(saveOrder({ id: 2, shop: 2, title: "other" }));
  const createPage = (shop: number) =>
    createElement(StrictMode, null, createElement(CurlewProvider, { client }, createElement(Shop, { shop })));
  const { rerender } = render(createPage(1));
  screen.getByText("list loading []");
  await waitForTexts("connection connected", "list live [first]", "query loaded [first]");

  const subscribeToCall = vi.spyOn(client.liveStore, "subscribeToCall");
  fireEvent.click(screen.getByText("add"));
  screen.getByText("mutation pending");
  await waitForTexts("mutation idle", "list live [added,first]", "query loaded [first]");
  fireEvent.click(screen.getByText("reload"));
  await waitForTexts("query loaded [added,first]");
  expect(subscribeToCall).not.toHaveBeenCalled();

  rerender(createPage(2));
  screen.getByText("list loading []");
  screen.getByText("query loading []");
  await waitForTexts("list live [other]", "query loaded [other]");

  rerender(createPage(-1));
  fireEvent.click(screen.getByText("add"));
  await waitForTexts("mutation unknown_shop", "list live []");
  client.close();
  await waitForTexts("connection closed", "list failed []");
});
