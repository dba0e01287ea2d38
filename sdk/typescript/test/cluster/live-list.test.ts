// Live lists of a published table, compared with their queries' results on real nodes.

import { expect, test, vi } from "vitest";
import { LiveList, type LiveListOptions } from "../../src/node.ts";
import { createRandom, TEST_TIMEOUT_MS, WAIT_OPTIONS } from "./local-cluster.ts";
import { listAllOrders, listOrders, type Order, saveOrder, startOrderCluster } from "./orders.ts";

/** The last two are in the opposite order by UTF-16 code units. */
const TITLES = ["", "Z", "a", "ab", "é", "\uffee", "😀"];

vi.setConfig({ testTimeout: TEST_TIMEOUT_MS });

test("lists equal their queries through inserts, moves, deletes and a failover", async () => {
  const { cluster, client } = await startOrderCluster(3);
  const definitions: LiveListOptions<Order>[] = [
    { rooms: "shop:0", query: listOrders({ shop: 0 }) },
    { rooms: "shop:1", query: listOrders({ shop: 1, limit: 3 }), limit: 3 },
    { rooms: ["shop:0", "shop:1", "shop:2"], query: listAllOrders(), order: "desc" },
  ];
  const lists = definitions.map((definition) => {
    const list = new LiveList(client, { ...definition, table: "orders", orderBy: ["title"] });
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

test.fails("known issue: a list whose room does not get its rows' changes is not live", async () => {
  const { client } = await startOrderCluster(1);
  const [misroutedList, list] = ["shop:1", "shop:0"].map((rooms) => {
    const list = new LiveList(client, { rooms, query: listOrders({ shop: 0 }), table: "orders" });
    list.subscribe(() => {});
    return list;
  });
  for (const each of [misroutedList, list])
    await vi.waitUntil(() => each?.getSnapshot().status === "live", WAIT_OPTIONS);
  await client.mutate(saveOrder({ id: 1, shop: 0, title: "a" }));
  await vi.waitUntil(() => list?.getRow(1), WAIT_OPTIONS);
  expect(misroutedList?.getSnapshot()).not.toMatchObject({ status: "live", rows: [] });
});
