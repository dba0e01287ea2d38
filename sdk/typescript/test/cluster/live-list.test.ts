// Live queries and lists, compared with their queries' results on real nodes.

import { setTimeout as sleep } from "node:timers/promises";
import { expect, onTestFinished, test, vi } from "vitest";
import {
  CurlewClient,
  LiveList,
  type LiveListOptions,
  LiveQuery,
  type OptimisticStore,
} from "../../src/node.ts";
import { createRandom, createRange, TEST_TIMEOUT_MS, WAIT_OPTIONS } from "./local-cluster.ts";
import {
  countOrders,
  listAllOrders,
  listOrders,
  type Order,
  saveOrder,
  startOrderCluster,
} from "./orders.ts";

/** The last two are in the opposite order by UTF-16 code units. */
const TITLES = ["", "Z", "a", "ab", "é", "\uffee", "😀"];

vi.setConfig({ testTimeout: TEST_TIMEOUT_MS });

test("lists equal their queries through inserts, moves, deletes and a failover", async () => {
  const { cluster, client } = await startOrderCluster(3);
  const definitions: LiveListOptions<Order>[] = [
    { query: listOrders({ shop: 0 }) },
    { query: listOrders({ shop: 1, limit: 3 }), limit: 3 },
    { query: listAllOrders(), order: "desc" },
  ];
  const lists = definitions.map((definition) => {
    const list = new LiveList(client, { ...definition, orderBy: ["title"] });
    list.subscribe(() => {});
    return { list, query: definition.query };
  });
  const { drawInteger } = createRandom(1);
  for (let round = 0; round < 60; round++) {
    const calls = Array.from({ length: 1 + drawInteger(8) }, () => {
      const order = {
        id: drawInteger(20),
        shop: drawInteger(3),
        title: TITLES[drawInteger(TITLES.length)] ?? "",
      };
      return drawInteger(4) === 0
        ? client.mutate("deleteOrder", { id: order.id })
        : client.mutate(saveOrder(order));
    });
    if (round === 30 && client.state.status === "connected") cluster.killNode(client.state.node);
    await Promise.all(calls);
    for (const { list, query } of lists) {
      const rows = await client.query(query);
      await expect.poll(list.getSnapshot, WAIT_OPTIONS).toMatchObject({ status: "live", rows });
    }
  }
});

test("a list equals its query whatever room it names, and has its client's write when that resolves", async () => {
  const { client } = await startOrderCluster(3);
  await Promise.all(createRange(0, 60).map((id) => client.mutate(saveOrder({ id, shop: 0, title: "a" }))));
  const options = { rooms: "shop:1", query: listOrders({ shop: 0, limit: 10 }), table: "orders" };
  const list = new LiveList(client, options);
  list.subscribe(() => {});
  let liveCount = 0;
  for (const id of createRange(0, 50)) {
    await vi.waitUntil(() => list.getSnapshot().status === "live", WAIT_OPTIONS);
    await client.mutate("deleteOrder", { id });
    const { status, rows } = list.getSnapshot();
    if (status !== "live") continue;
    liveCount++;
    expect(rows.map((row) => row.id)).toEqual(createRange(id + 1, 10));
  }
  expect(liveCount).toBeGreaterThan(25);
});

test("a paged list loads every row, and never shows fewer than before", async () => {
  const { client } = await startOrderCluster(1);
  await Promise.all(createRange(0, 25).map((id) => client.mutate(saveOrder({ id, shop: 0, title: "a" }))));
  const list = new LiveList(client, { query: listOrders({ shop: 0 }), pageSize: 10 });
  const rowCounts = new Set<number>();
  list.subscribe(() => {
    const { status, rows, hasMore } = list.getSnapshot();
    rowCounts.add(rows.length);
    if (status === "live" && hasMore) list.loadMore();
  });
  await expect.poll(() => [...rowCounts], WAIT_OPTIONS).toEqual([10, 20, 25]);
});

test("each optimistic order is in every snapshot once, through the deaths of the leader and the client's node", async () => {
  const { cluster, client } = await startOrderCluster(5);
  const [orders, count] = [
    new LiveQuery(client, listOrders({ shop: 0 })),
    new LiveQuery(client, countOrders()),
  ];
  const calls: Promise<unknown>[] = [];
  let orderCount = 0;
  const mismatches: unknown[] = [];
  const statuses = new Set<string>();
  const checkSnapshots = () => {
    const [{ result = [], committedResult = [], status }, counted] = [
      orders.getSnapshot(),
      count.getSnapshot(),
    ];
    const isConsistent =
      status !== "live" || counted.status !== "live" || counted.committedResult === committedResult.length;
    const hasEachOnce = result.length === orderCount && result.every(({ id }, index) => id === index);
    if (!isConsistent || !hasEachOnce || (counted.result ?? 0) !== orderCount)
      mismatches.push({ orderCount, result, counted });
    statuses.add(status);
  };
  const waitUntilSettled = async () => {
    for (const query of [orders, count])
      await expect
        .poll<object>(query.getSnapshot, WAIT_OPTIONS)
        .toMatchObject({ status: "live", isOptimistic: false });
  };
  for (const query of [orders, count]) query.subscribe(checkSnapshots);
  await waitUntilSettled();
  for (const id of createRange(0, 300)) {
    const leader = id % 100 === 50 ? await cluster.waitForLeader() : undefined;
    const order = { id, shop: 0, title: "a" };
    orderCount++;
    const optimistic = (store: OptimisticStore) => {
      store.update(listOrders({ shop: 0 }), (rows) => [...rows, order]);
      store.update(countOrders(), (total) => total + 1);
    };
    calls.push(client.mutate(saveOrder(order), { optimistic }));
    if (leader)
      cluster.killNode(id === 150 && client.state.status === "connected" ? client.state.node : leader.name);
    await sleep(id % 10);
  }
  await Promise.all(calls);
  await waitUntilSettled();
  expect(mismatches.slice(0, 1)).toEqual([]);
  expect(count.getSnapshot().result).toBe(300);
  expect(statuses).toContain("reloading");
});

test("a query is not live while its node is frozen, or cut off from the majority", async () => {
  const { cluster, mintToken } = await startOrderCluster(3);
  const client = new CurlewClient({ urls: [cluster.getNode("n1").url], token: mintToken });
  onTestFinished(() => client.close());
  const count = new LiveQuery(client, countOrders());
  count.subscribe(() => {});
  const pollStatus = (timeout: number) => expect.poll(() => count.getSnapshot().status, { timeout });
  for (const frozenNodes of [["n1"], ["n2", "n3"]]) {
    await cluster.waitForLeader(3);
    await pollStatus(WAIT_OPTIONS.timeout).toBe("live");
    await cluster.runWithFrozenNodes(frozenNodes, () => pollStatus(4_000).toBe("reloading"));
  }
  await pollStatus(WAIT_OPTIONS.timeout).toBe("live");
});

test("a query follows a key that was missing, its own error, each caller and the time", async () => {
  const { cluster, client, mintToken } = await startOrderCluster(1);
  const bobClient = new CurlewClient({
    urls: [cluster.getNode("n1").url],
    token: await mintToken("1h", "writer", "bob"),
  });
  onTestFinished(() => bobClient.close());
  const call = { name: "describeOrder", args: { id: 1 } };
  const queries = [client, bobClient].map((each) => new LiveQuery(each, call));
  const time = new LiveQuery<number>(client, { name: "getTime" });
  for (const query of [...queries, time]) query.subscribe(() => {});
  const pollOutcomes = () =>
    expect.poll(
      () => queries.map(({ getSnapshot }) => getSnapshot().error?.code ?? getSnapshot().result),
      WAIT_OPTIONS,
    );
  await pollOutcomes().toEqual([null, null]);
  await client.mutate(saveOrder({ id: 1, shop: 0, title: "" }));
  await pollOutcomes().toEqual(["empty_title", "empty_title"]);
  await client.mutate(saveOrder({ id: 1, shop: 0, title: "tea" }));
  await pollOutcomes().toEqual(["tea for ann", "tea for bob"]);
  await expect.poll(() => time.getSnapshot().result, WAIT_OPTIONS).toBeGreaterThan(Date.now() + 100);
});
