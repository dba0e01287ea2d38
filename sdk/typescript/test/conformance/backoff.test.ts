// What each client does when a node refuses its calls: backoffs, the retry budget and `retry: false`.

import { describe, expect, type TestContext, test, vi } from "vitest";
import { createRange, TEST_TIMEOUT_MS } from "../cluster/local-cluster.ts";
import { DRIVER_NAMES, type DriverName } from "./driver.ts";
import { ScriptedNode } from "./scripted-node.ts";
import { TestedClient } from "./tested-client.ts";

vi.setConfig({ testTimeout: TEST_TIMEOUT_MS });

const OVERLOADED = { code: "overloaded", outcome: "not_executed" };
/** A timer may fire this much before its time on another clock. */
const TIMER_TOLERANCE_MS = 20;

async function startScenario(driverName: DriverName, context: TestContext) {
  const node = new ScriptedNode();
  const cluster = { urls: [await node.listen()], mintToken: async () => "opaque" };
  context.onTestFinished(() => node.close());
  const client = await TestedClient.start(driverName, cluster, context);
  /** Resolves to the call's result or error. */
  const startCall = (op: "query" | "mutate", name: string, retry = true) =>
    client.sendRequest({ op, name, args: {}, retry }).catch((error) => error);
  /** Checks that the client sends nothing ahead of a new query. It has then read all earlier replies. */
  const expectNoCall = async () => {
    const result = startCall("query", "marker");
    const call = await node.receiveCall();
    expect(call.name).toBe("marker");
    node.answerCall(call);
    await result;
  };
  return { node, startCall, expectNoCall };
}

describe.for(DRIVER_NAMES)("%s", { concurrent: true }, (driverName) => {
  test.for(["query", "mutate"] as const)(
    "retryAfterMs holds each %s of its procedure only",
    async (op, context) => {
      const { node, startCall, expectNoCall } = await startScenario(driverName, context);
      const results = [startCall(op, "busy")];
      const refusedCall = await node.receiveCall();
      node.shedCall(refusedCall, 3_000);
      await expectNoCall();
      results.push(startCall(op, "busy"));
      await expectNoCall();
      for (const call of await node.receiveCalls(2)) {
        expect(call.receivedAtMs - refusedCall.receivedAtMs).toBeGreaterThan(3_000 - TIMER_TOLERANCE_MS);
        node.answerCall(call);
      }
      expect(await Promise.all(results)).toEqual(["done", "done"]);
    },
  );

  test("a spent budget fails the calls that have not run, and not one that may have", async (context) => {
    const { node, startCall, expectNoCall } = await startScenario(driverName, context);
    const [mutationResult, queryResult] = [startCall("mutate", "save"), startCall("query", "read")];
    const [mutation, query] = [await node.receiveCall(), await node.receiveCall()];
    node.shedCall(query, 3_000);
    node.shedCall(await node.receiveCall(), 60_000);
    expect(await queryResult).toMatchObject(OVERLOADED);
    expect(await startCall("query", "read")).toMatchObject(OVERLOADED);
    await expectNoCall();

    node.failCall(mutation, "outcome_unknown", "unknown");
    node.shedCall(await node.receiveCall(), 3_000);
    node.answerCall(await node.receiveCall());
    expect(await mutationResult).toBe("done");
  });

  test("a rate limit outlasts the budget without failing a call", async (context) => {
    const { node, startCall } = await startScenario(driverName, context);
    const result = startCall("mutate", "save");
    for (const _ of createRange(0, 6)) node.shedCall(await node.receiveCall(), 1_000);
    node.answerCall(await node.receiveCall());
    expect(await result).toBe("done");
  });

  test("during a backoff, each mutation that ends is replaced by the next", async (context) => {
    const { node, startCall, expectNoCall } = await startScenario(driverName, context);
    const results = createRange(0, 10).map(() => startCall("mutate", "save"));
    let admittedCall = await node.receiveCall();
    const refusedCalls = await node.receiveCalls(9);
    for (const call of refusedCalls) node.shedCall(call, 4_900);
    await expectNoCall();
    for (const [index, { id }] of refusedCalls.entries()) {
      node.answerCall(admittedCall);
      admittedCall = await node.receiveCall();
      expect(admittedCall).toMatchObject({ id, previous: 0 });
      if (index === 0) await expectNoCall();
    }
    node.answerCall(admittedCall);
    expect(new Set(await Promise.all(results))).toEqual(new Set(["done"]));
  });

  test("a mutation of another procedure releases a held one, once", async (context) => {
    const { node, startCall, expectNoCall } = await startScenario(driverName, context);
    startCall("mutate", "move");
    node.shedCall(await node.receiveCall(), 4_900);
    await expectNoCall();
    startCall("mutate", "accept");
    const calls = await node.receiveCalls(2);
    expect(calls).toMatchObject([{ name: "move" }, { name: "accept", previous: 1 }]);
    for (const call of calls) node.shedCall(call, 20);
    await expectNoCall();
    await expectNoCall();
  });

  test("a call with retry: false follows earlier ones, and is never named or resent", async (context) => {
    const { node, startCall, expectNoCall } = await startScenario(driverName, context);
    startCall("mutate", "first");
    const results = [startCall("mutate", "move", false), startCall("query", "read", false)];
    startCall("mutate", "last");
    const calls = await node.receiveCalls(4);
    expect(calls.map(({ previous }) => previous)).toEqual([0, 1, undefined, 1]);
    node.dropConnection();
    expect(await Promise.all(results)).toMatchObject([
      { code: "outcome_unknown", outcome: "unknown" },
      { code: "unavailable", outcome: "not_executed" },
    ]);
    expect(await node.receiveCalls(2)).toMatchObject([{ name: "first" }, { name: "last", previous: 1 }]);
    await expectNoCall();
  });

  test("a call with retry: false fails locally during a backoff, and delays no other", async (context) => {
    const { node, startCall } = await startScenario(driverName, context);
    const result = startCall("mutate", "move", false);
    node.shedCall(await node.receiveCall(), 60_000);
    expect(await result).toMatchObject(OVERLOADED);
    expect(await startCall("mutate", "move", false)).toMatchObject(OVERLOADED);
    startCall("mutate", "accept");
    expect(await node.receiveCall()).toMatchObject({ name: "accept", previous: 0 });
  });

  test.for([
    ["invalid_arguments", 0],
    ["request_too_large", 1],
  ] as const)(
    "the refusal of a mutation that follows %s is not_executed",
    async ([code, resendCount], context) => {
      const { node, startCall, expectNoCall } = await startScenario(driverName, context);
      const results = [startCall("mutate", "save"), startCall("mutate", "save")];
      const [first, second] = [await node.receiveCall(), await node.receiveCall()];
      node.failCall(first, code, "not_executed");
      await results[0];
      for (const call of [second, ...(await node.receiveCalls(resendCount))])
        node.failCall(call, "forbidden", "not_executed");
      expect(await results[1]).toMatchObject({ code: "forbidden", outcome: "not_executed" });
      await expectNoCall();
    },
  );
});
