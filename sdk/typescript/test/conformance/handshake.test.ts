// What a client sends before `welcome`, and which refusals there it outlasts.

import { describe, expect, type TestContext, test, vi } from "vitest";
import { TEST_TIMEOUT_MS } from "../cluster/local-cluster.ts";
import { DRIVER_NAMES } from "./driver.ts";
import { ScriptedNode } from "./scripted-node.ts";
import { TestedClient } from "./tested-client.ts";

vi.setConfig({ testTimeout: TEST_TIMEOUT_MS });

async function startNode(context: TestContext) {
  const node = new ScriptedNode();
  context.onTestFinished(() => node.close());
  return { node, cluster: { urls: [await node.listen()], mintToken: async () => "opaque" } };
}

describe.for(DRIVER_NAMES)("%s", { concurrent: true }, (name) => {
  test("the refusal of a late hello by a gateway of 0.4.0 causes a reconnect", async (context) => {
    const { node, cluster } = await startNode(context);
    node.answersHello = false;
    const client = await TestedClient.start(name, cluster, context);
    const result = client.listValues();
    await node.receiveFrame("hello");
    node.answersHello = true;
    const error = { source: "system", code: "unauthenticated", message: "late", outcome: "not_executed" };
    node.sendFrame({ closed: { error } });
    node.answerCall(await Promise.race([node.receiveCall(), result as Promise<never>]));
    expect(await result).toBe("done");
  });

  test.for([
    [`ann:p%40ss%3A%C3%A9${"x".repeat(80)}`, `ann:p@ss:é${"x".repeat(80)}`],
    ["ann", "ann:"],
  ] as const)("a URL's user and password are sent as Basic authentication (%#)", async (strings, context) => {
    const [userInfo, credentials] = strings;
    const { node, cluster } = await startNode(context);
    await (await TestedClient.start(name, cluster, context, { userInfo })).waitForStatus("connected");
    expect(node.authorization).toBe(`Basic ${Buffer.from(credentials).toString("base64")}`);
  });
});
