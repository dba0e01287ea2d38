// What a client reads and delivers after a gap notice.

import { describe, expect, type TestContext, test, vi } from "vitest";
import { TEST_TIMEOUT_MS, WAIT_OPTIONS } from "../cluster/local-cluster.ts";
import { DRIVER_NAMES, type DriverName } from "./driver.ts";
import { ScriptedNode } from "./scripted-node.ts";
import { TestedClient } from "./tested-client.ts";

vi.setConfig({ testTimeout: TEST_TIMEOUT_MS });

const GAP = { gap: "history_expired" };

/** Starts a client that has joined the rooms `a` and `b` at record 10. */
async function joinRooms(name: DriverName, context: TestContext) {
  const node = new ScriptedNode();
  context.onTestFinished(() => node.close());
  const cluster = { urls: [await node.listen()], mintToken: async () => "opaque" };
  const client = await TestedClient.start(name, cluster, context);
  const items: object[] = [];
  const request = { op: "join" as const, rooms: ["a", "b"], name: "listValues", args: {} };
  const joined = client.sendRequest(request, (item) => items.push(item));
  const { id } = await node.receiveFrame("join");
  node.sendFrame({ joined: { id, result: [], seq: 10, cursor: "e-10" } });
  await joined;
  return {
    node,
    client,
    items,
    sendEvent: (room: string, seq: number, index: number, partial = false) =>
      node.sendFrame({ events: { room, items: [[seq, index, "added", `${room}${seq}`]], partial } }),
    sendGap: (seq: number) => node.sendFrame({ gap: { rooms: ["a"], reason: GAP.gap, seq } }),
    waitForItem: (item: object) => vi.waitFor(() => expect(items).toContainEqual(item), WAIT_OPTIONS),
  };
}

describe.for(DRIVER_NAMES)("%s", { concurrent: true }, (name) => {
  test("a query after a gap notice cannot read a state from before the gap's end", async (context) => {
    const { node, client, sendEvent, sendGap, waitForItem } = await joinRooms(name, context);
    const startQuery = async () => ({ result: client.listValues(), call: await node.receiveCall() });
    const finishQuery = ({ call, result }: Awaited<ReturnType<typeof startQuery>>, seq: number) => {
      node.sendFrame({ reply: { id: call.id, result: [], seq, cursor: `e-${seq}` } });
      return result;
    };
    const earlier = await startQuery();
    expect(earlier.call.after).toBe("e-10");
    sendGap(20);
    // Neither another room's event nor the reply to an earlier query reaches the gap's end.
    sendEvent("b", 12, 0);
    await waitForItem({ event: "b12" });
    await finishQuery(earlier, 15);
    const reload = await startQuery();
    await finishQuery(reload, 20);
    const later = await startQuery();
    await finishQuery(later, 20);
    expect([reload.call.after ?? null, later.call.after]).toEqual([null, "e-20"]);
  });

  test("no part of a record that a gap covers follows the notice", async (context) => {
    const { items, sendEvent, sendGap, waitForItem } = await joinRooms(name, context);
    sendEvent("a", 11, 0, true);
    sendGap(20);
    sendEvent("b", 12, 0);
    sendEvent("a", 20, 8);
    sendEvent("a", 21, 0);
    await waitForItem({ event: "a21" });
    expect(items).toEqual([GAP, { event: "b12" }, { event: "a21" }]);
  });
});
