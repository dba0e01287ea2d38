// How each client moves to another node: on `move`, and when its node falls silent.

import { setTimeout as sleep } from "node:timers/promises";
import { describe, expect, type TestContext, test, vi } from "vitest";
import {
  LEDGER_APP_DIRECTORY,
  startDevCluster,
  TEST_TIMEOUT_MS,
  WAIT_OPTIONS,
} from "../cluster/local-cluster.ts";
import { DRIVER_NAMES, type DriverConfig, type DriverName } from "./driver.ts";
import { ScriptedNode } from "./scripted-node.ts";
import { TestedClient } from "./tested-client.ts";

vi.setConfig({ testTimeout: TEST_TIMEOUT_MS });

const STABLE_CONNECTION_AGE_MS = 1_000;

/** Returns a client that listens to a room on `oldNode`, and also knows `newNode`. */
async function startScenario(
  driverName: DriverName,
  context: TestContext,
  config: Partial<DriverConfig> = {},
) {
  const nodes = [new ScriptedNode(), new ScriptedNode()];
  context.onTestFinished(() => {
    for (const node of nodes) node.close();
  });
  const cluster = {
    urls: await Promise.all(nodes.map((node) => node.listen())),
    mintToken: async () => "opaque",
  };
  const client = await TestedClient.start(driverName, cluster, context, config);
  const joining = client.joinLedger();
  const oldNode = await vi.waitUntil(() => nodes.find((node) => node.hasFrame("join")), WAIT_OPTIONS);
  const { id } = await oldNode.receiveFrame("join");
  oldNode.sendFrame({ joined: { id, result: [], seq: 1, cursor: "e-1" } });
  const { values } = await joining;
  const sendEvent = (node: ScriptedNode, seq: number, partial = false) =>
    node.sendFrame({ events: { room: `ledger:${client.key}`, items: [[seq, 0, "appended", seq]], partial } });
  return {
    client,
    oldNode,
    newNode: nodes.find((node) => node !== oldNode) as ScriptedNode,
    values,
    sendEvent,
  };
}

function listStatuses(client: TestedClient): string[] {
  return [...new Set(client.states.map(({ status }) => status))];
}

describe.for(DRIVER_NAMES)("%s", { concurrent: true }, (name) => {
  test("a move reads the old stream until the welcome, and resumes after its last whole record", async (context) => {
    const { client, oldNode, newNode, values, sendEvent } = await startScenario(name, context);
    newNode.answersHello = false;
    oldNode.sendFrame({ move: { reason: "unbalanced", maxConnections: 7 } });
    expect(await newNode.receiveFrame("hello")).toMatchObject({
      maxConnections: 7,
      features: { moves: true },
    });
    sendEvent(oldNode, 2);
    sendEvent(oldNode, 3, true);
    const result = client.listValues();
    oldNode.answerCall(await oldNode.receiveCall());
    await result;

    newNode.sendWelcome();
    const { id, cursor } = await newNode.receiveFrame("resume");
    expect(cursor).toBe("e-2-0");
    sendEvent(oldNode, 4);
    newNode.sendFrame({ joined: { id, seq: 2, cursor } });
    for (const seq of [3, 4, 5]) sendEvent(newNode, seq);
    await vi.waitUntil(() => values.includes(5), WAIT_OPTIONS);
    expect(values).toEqual([2, 3, 4, 5]);
    expect(listStatuses(client)).toEqual(["connected"]);
  });

  test("a client stays if the other node refuses it, or while a call that it cannot resend is unanswered", async (context) => {
    const { client, oldNode, newNode } = await startScenario(name, context);
    newNode.answersHello = false;
    const result = client.sendRequest({ op: "mutate", name: "locate", args: {}, retry: false });
    const call = await oldNode.receiveCall();
    for (const isRefused of [true, false]) {
      oldNode.sendFrame({ move: { reason: "shutting_down" } });
      await newNode.receiveFrame("hello");
      if (isRefused) newNode.sendFrame({ unavailable: { reason: "unbalanced" } });
      else newNode.sendWelcome();
      await oldNode.receiveFrame("stay");
    }
    oldNode.answerCall(call);
    expect(await result).toBe("done");
    expect(listStatuses(client)).toEqual(["connected"]);
  });

  test("a client that gets unknown_epoch keeps its cursor, and resumes on another node", async (context) => {
    const { oldNode, newNode, values, sendEvent } = await startScenario(name, context);
    newNode.answersHello = false;
    oldNode.dropConnection();
    expect(await newNode.receiveFrame("hello")).toMatchObject({ epoch: "e" });
    const error = { source: "system", code: "unknown_epoch", message: "", outcome: "not_executed" };
    newNode.sendFrame({ closed: { error } });
    const { id, cursor } = await oldNode.receiveFrame("resume");
    expect(cursor).toBe("e-1");
    oldNode.sendFrame({ joined: { id, seq: 1, cursor } });
    sendEvent(oldNode, 2);
    await vi.waitFor(() => expect(values).toEqual([2]), WAIT_OPTIONS);
  });

  test("events after a move have the branch that the new node named while the move waited", async (context) => {
    const { client, oldNode, newNode, values, sendEvent } = await startScenario(name, context);
    newNode.answersHello = false;
    // A move is abandoned if it waits 500 ms for the answer, as it may on a busy machine.
    while (!newNode.hasFrame("resume")) {
      const result = client.sendRequest({ op: "mutate", name: "locate", args: {}, retry: false });
      const call = await oldNode.receiveCall();
      oldNode.sendFrame({ move: { reason: "shutting_down" } });
      await newNode.receiveFrame("hello");
      newNode.sendWelcome();
      newNode.sendFrame({ heartbeat: { timeMs: 0, branch: 7 } });
      newNode.sendFrame({ heartbeat: { timeMs: 0 } });
      await newNode.waitForDelivery();
      oldNode.answerCall(call);
      await result;
      await vi.waitUntil(() => newNode.hasFrame("resume") || oldNode.hasFrame("stay"), WAIT_OPTIONS);
      if (oldNode.hasFrame("stay")) await oldNode.receiveFrame("stay");
    }
    const { id, cursor } = await newNode.receiveFrame("resume");
    newNode.sendFrame({ joined: { id, seq: 1, cursor } });
    sendEvent(newNode, 2);
    await vi.waitUntil(() => values.includes(2), WAIT_OPTIONS);
    newNode.sendFrame({ move: { reason: "no_majority", urgent: true } });
    expect(await oldNode.receiveFrame("resume")).toMatchObject({ cursor: "e-2-0-7" });
  });

  test("an urgent move resends the unanswered mutations in order", async (context) => {
    const { client, oldNode, newNode } = await startScenario(name, context);
    const results = Promise.all([client.appendValue(0), client.appendValue(1)]);
    const calls = await oldNode.receiveCalls(2);
    oldNode.sendFrame({ move: { reason: "no_majority", urgent: true } });
    const resent = await newNode.receiveCalls(2);
    expect(resent.map(({ id, previous }) => [id, previous])).toEqual(
      calls.map(({ id, previous }) => [id, previous]),
    );
    for (const call of resent) newNode.answerCall(call);
    expect(await results).toEqual(["done", "done"]);
  });

  // The node's own heartbeat interval is a minute, so only the short one can explain the move.
  test("a listener with a short heartbeat leaves a frozen node", async (context) => {
    const { oldNode, newNode } = await startScenario(name, context, { heartbeatMs: 500 });
    await oldNode.receiveFrame("ping");
    oldNode.answersPing = false;
    const frozenAtMs = performance.now();
    expect(await newNode.receiveFrame("resume")).toMatchObject({ cursor: "e-1" });
    expect(performance.now() - frozenAtMs).toBeLessThan(30_000);
  });

  test("a read after an unknown_cursor gap does not carry the unknown cursor", async (context) => {
    const { client, oldNode, values } = await startScenario(name, context);
    oldNode.sendFrame({ gap: { rooms: [`ledger:${client.key}`], reason: "unknown_cursor", seq: 0 } });
    await vi.waitUntil(() => values.length > 0, WAIT_OPTIONS);
    // The call is still pending when the client stops.
    client.listValues().catch(() => {});
    expect(await oldNode.receiveCall()).not.toMatchObject({ after: "e-1" });
  });

  test("answers on a stable connection restore the short probe after a frozen node", async (context) => {
    const { client, oldNode, newNode } = await startScenario(name, context);
    oldNode.answersPing = false;
    const firstResult = client.listValues();
    newNode.sendFrame({ joined: { id: (await newNode.receiveFrame("resume")).id, seq: 1, cursor: "e-1" } });
    const firstCall = await newNode.receiveCall();
    let answeredAtMs = performance.now();
    newNode.answerCall(firstCall);
    await firstResult;
    await sleep(STABLE_CONNECTION_AGE_MS);
    // The long probe pings 2 s after an answer, so one earlier ping proves the short one, however slow others are.
    await vi.waitUntil(async () => {
      // The last call is still pending when the client stops.
      const result = client.listValues().catch(() => {});
      const call = await newNode.receiveCall();
      await newNode.receiveFrame("ping");
      if (performance.now() - answeredAtMs < 1_900) return true;
      answeredAtMs = performance.now();
      newNode.answerCall(call);
      await result;
      return false;
    }, WAIT_OPTIONS);
  });
});

test("mutations, events and calls without a retry are exact across drains of each client's node", async (context) => {
  const devCluster = await startDevCluster(LEDGER_APP_DIRECTORY, 3);
  context.onTestFinished(devCluster.stop);
  for (const name of DRIVER_NAMES) {
    await devCluster.cluster.waitForLeader(3);
    const client = await TestedClient.start(name, devCluster, context);
    const copy = await client.joinLedger();
    const ownNode = await client.waitForStatus("connected");
    const { pid } = devCluster.cluster.getNode(ownNode);
    process.kill(pid, "SIGTERM");
    while (client.states.at(-1)?.detail === ownNode) {
      const value = client.appendedCount++;
      const args = { key: client.key, value };
      const result = client.sendRequest({ op: "mutate", name: "append", args, retry: false });
      await client.appendValues(5);
      expect(await result, name).toBe(value);
    }
    await client.appendValues(5);
    await client.checkLedger(copy);
    expect(listStatuses(client), name).toEqual(["connected"]);
    await vi.waitUntil(() => devCluster.cluster.getNode(ownNode).pid !== pid, WAIT_OPTIONS);
  }
});
