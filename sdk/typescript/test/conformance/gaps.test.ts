// What a client reads and delivers after a gap notice.

import { describe, expect, type TestContext, test, vi } from "vitest";
import { TEST_TIMEOUT_MS, WAIT_OPTIONS } from "../cluster/local-cluster.ts";
import { expectKnownIssue } from "../known-issue.ts";
import { DRIVER_NAMES, type DriverName } from "./driver.ts";
import { ScriptedNode } from "./scripted-node.ts";
import { TestedClient } from "./tested-client.ts";

vi.setConfig({ testTimeout: TEST_TIMEOUT_MS });

const GAP = { gap: "history_expired" };
const OTHER_BRANCH = 3_000_000_000;

/** Starts a client that has joined the rooms `a` and `b` at record 10. */
async function joinRooms(name: DriverName, context: TestContext) {
  const node = new ScriptedNode();
  node.welcomeFields = { branch: 0 };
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
    /** Returns once the client has resumed on a new connection. `gap` precedes the resume's `joined`. */
    resumeRooms: async (welcomeFields: ScriptedNode["welcomeFields"] = {}, gap?: object) => {
      Object.assign(node.welcomeFields, welcomeFields);
      node.dropConnection();
      const { id, cursor } = await node.receiveFrame("resume");
      if (gap) node.sendFrame({ gap: { rooms: ["a", "b"], ...gap } });
      node.sendFrame({ joined: { id, seq: Number(String(cursor).split("-")[1]), cursor } });
    },
    sendEvent: (room: string, seq: number, index: number, partial = false) =>
      node.sendFrame({ events: { room, items: [[seq, index, "added", `${room}${seq}`]], partial } }),
    sendGap: (seq: number) => node.sendFrame({ gap: { rooms: ["a"], reason: GAP.gap, seq } }),
    waitForItem: (item: object) => vi.waitFor(() => expect(items).toContainEqual(item), WAIT_OPTIONS),
  };
}

/** As `joinRooms`. Room `a` then has a gap through record 20, and the stream's cursor is inside record 12. */
async function enterGap(name: DriverName, context: TestContext) {
  const scenario = await joinRooms(name, context);
  scenario.sendGap(20);
  scenario.sendEvent("a", 12, 0, true);
  scenario.sendEvent("b", 12, 1);
  await scenario.waitForItem({ event: "b12" });
  scenario.items.length = 0;
  return scenario;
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

  test("a gap notice replaces its events after reconnects, and after a notice with a lower seq", async (context) => {
    const { items, resumeRooms, sendEvent, sendGap, waitForItem } = await enterGap(name, context);
    await resumeRooms();
    await resumeRooms();
    sendEvent("a", 12, 2);
    sendGap(14);
    sendEvent("b", 15, 0);
    sendEvent("a", 20, 0);
    sendGap(30);
    sendGap(25);
    sendEvent("a", 30, 0);
    sendEvent("a", 31, 0);
    await waitForItem({ event: "a31" });
    expect(items).toEqual([GAP, { event: "b15" }, GAP, GAP, { event: "a31" }]);
  });

  test("a gap notice replaces events only for the subscriptions that got it", async (context) => {
    const { node, client, items, sendEvent, waitForItem } = await enterGap(name, context);
    const newItems: object[] = [];
    const request = { op: "join" as const, rooms: ["a"], name: "listValues", args: {} };
    const joined = client.sendRequest(request, (item) => newItems.push(item));
    const { id } = await node.receiveFrame("join");
    node.sendFrame({ joined: { id, result: [], seq: 15, cursor: "e-15" } });
    await joined;
    sendEvent("a", 16, 0);
    sendEvent("a", 21, 0);
    await waitForItem({ event: "a21" });
    await vi.waitFor(() => expect(newItems).toEqual([{ event: "a16" }, { event: "a21" }]), WAIT_OPTIONS);
    expect(items).toEqual([{ event: "a21" }]);
  });

  test.for(["welcome", "heartbeat"])(
    "a gap ends with the cursor's record if a new connection's %s has another branch, as after a rollback",
    async (frameName, context) => {
      const { node, items, resumeRooms, sendEvent, waitForItem } = await enterGap(name, context);
      await resumeRooms(frameName === "welcome" ? { branch: OTHER_BRANCH } : {});
      if (frameName === "heartbeat") node.sendFrame({ heartbeat: { timeMs: 0, branch: OTHER_BRANCH } });
      sendEvent("a", 12, 2);
      sendEvent("a", 13, 0);
      await waitForItem({ event: "a13" });
      expect(items).toEqual([{ event: "a13" }]);
    },
  );

  test("a gap outlasts a change of branch on its own connection", async (context) => {
    const { node, items, sendEvent, waitForItem } = await enterGap(name, context);
    node.sendFrame({ heartbeat: { timeMs: 0, branch: OTHER_BRANCH } });
    sendEvent("a", 20, 0);
    sendEvent("a", 21, 0);
    await waitForItem({ event: "a21" });
    expect(items).toEqual([{ event: "a21" }]);
  });

  test("a gap outlasts a reconnect to another branch without a rollback", async (context) => {
    const { items, resumeRooms, sendEvent, waitForItem } = await enterGap(name, context);
    await resumeRooms({ branch: OTHER_BRANCH });
    sendEvent("a", 20, 0);
    sendEvent("a", 21, 0);
    await waitForItem({ event: "a21" });
    expectKnownIssue(() => expect(items).toEqual([{ event: "a21" }]));
  });

  test.for([
    ["epoch_changed", { epoch: "f" }],
    ["unknown_cursor", { branch: OTHER_BRANCH }],
  ] as const)("a notice with reason %s ends the earlier gaps", async ([reason, welcomeFields], context) => {
    const { items, resumeRooms, sendEvent, waitForItem } = await enterGap(name, context);
    await resumeRooms(welcomeFields, { reason, seq: 5 });
    sendEvent("a", 6, 0);
    await waitForItem({ event: "a6" });
    expect(items).toEqual([{ gap: reason }, { event: "a6" }]);
  });
});
