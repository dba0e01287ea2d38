// The client against five real nodes.

import { expect, onTestFinished, test, vi } from "vitest";
import { jsonCodec } from "../../src/codec.ts";
import { msgpackCodec } from "../../src/msgpack.ts";
import { type ClientOptions, CurlewClient } from "../../src/node.ts";
import type { ServerFrame } from "../../src/protocol.ts";
import {
  createRange,
  LEDGER_APP_DIRECTORY,
  startDevCluster,
  TEST_TIMEOUT_MS,
  WAIT_OPTIONS,
} from "./local-cluster.ts";

const BATCH_SIZE = 400;

vi.setConfig({ testTimeout: TEST_TIMEOUT_MS });

async function startCluster() {
  const { cluster, urls, mintToken, stop } = await startDevCluster(LEDGER_APP_DIRECTORY, 5);
  onTestFinished(stop);
  const createClient = (options: Partial<ClientOptions> = {}) => {
    const client = new CurlewClient({
      urls,
      token: () => mintToken(),
      timeoutMs: WAIT_OPTIONS.timeout,
      ...options,
    });
    onTestFinished(() => client.close());
    return client;
  };
  return { cluster, mintToken, createClient };
}

/** Returns a list that gets the result of the join's query, and then every event or notice. */
async function joinLedger(client: CurlewClient): Promise<unknown[]> {
  const values: unknown[] = [];
  await client.join<number[]>("ledger:main", {
    query: { name: "listValues" },
    onJoined: (result) => values.push(...result),
    onEvent: ({ data }) => values.push(data),
    onGap: (gap) => values.push(gap),
    onRemoved: (removal) => values.push(removal),
  });
  return values;
}

async function checkLedger(client: CurlewClient, copies: unknown[][], count: number): Promise<void> {
  const expected = createRange(0, count);
  expect(await client.query("listValues")).toEqual(expected);
  for (const values of copies) {
    await vi.waitUntil(() => values.length >= count, WAIT_OPTIONS);
    expect(values).toEqual(expected);
  }
}

test.for([
  ["JSON", jsonCodec],
  ["MessagePack", msgpackCodec],
] as const)("mutations and events are exact across node and leader kills in %s", async ([, codec]) => {
  const { cluster, createClient } = await startCluster();
  const [writer, listener] = [createClient({ codec }), createClient({ codec })];
  const copies = [await joinLedger(writer), await joinLedger(listener)];
  let count = 0;
  for (let round = 0; round < 3; round++) {
    const leader = await cluster.waitForLeader();
    const ownNode = await vi.waitUntil(
      () => writer.state.status === "connected" && writer.state.node,
      WAIT_OPTIONS,
    );
    const values = createRange(count, BATCH_SIZE);
    const calls = [];
    for (const value of values) {
      // The second half is in flight at the kill, however fast the first one committed.
      if (calls.length === BATCH_SIZE / 2) await calls[0];
      calls.push(writer.mutate("append", { value }));
    }
    for (const name of new Set([leader.name, ownNode])) cluster.killNode(name);
    copies.push(await joinLedger(writer));
    expect(await Promise.all(calls)).toEqual(values);
    count += BATCH_SIZE;
  }
  await checkLedger(writer, copies, count);
});

test("calls past the window commit once although their replies are lost", async () => {
  const { createClient } = await startCluster();
  const lostReplyIds = new Set([100, 1_500, 2_900]);
  const decode = (message: unknown) => {
    const frame = jsonCodec.decode(message) as ServerFrame;
    if (frame.reply && lostReplyIds.delete(frame.reply.id)) throw new Error("the test drops the connection");
    return frame;
  };
  const client = createClient({ codec: { ...jsonCodec, decode } });
  const copy = await joinLedger(client);
  const values = createRange(0, 3_000);
  expect(await Promise.all(values.map((value) => client.mutate("append", { value })))).toEqual(values);
  expect(lostReplyIds.size).toBe(0);
  await checkLedger(client, [copy], values.length);
});

test("tokens are refreshed before and after they expire", async () => {
  const { createClient, mintToken } = await startCluster();
  const fixedClient = createClient({ token: await mintToken("2s") });
  const token = vi.fn(() => mintToken("2s"));
  const client = createClient({ token });
  const values = await joinLedger(client);
  let count = 0;
  await vi.waitUntil(async () => {
    await client.mutate("append", { value: count++ });
    return token.mock.calls.length >= 3;
  }, WAIT_OPTIONS);

  token.mockRejectedValue(new Error("offline"));
  await vi.waitUntil(() => client.state.status === "reconnecting", WAIT_OPTIONS);
  const call = client.mutate("append", { value: count++ });
  token.mockImplementation(() => mintToken());
  await call;
  await checkLedger(client, [values], count);
  await vi.waitUntil(() => fixedClient.state.status === "closed", WAIT_OPTIONS);
  expect(fixedClient.state).toMatchObject({ error: { code: "token_expired" } });
});

test("values and errors cross both encodings exactly", async () => {
  const { createClient } = await startCluster();
  const args = { big: -(2n ** 63n) + 1n, bytes: Uint8Array.of(0, 255), count: Number.MAX_SAFE_INTEGER };
  expect(await createClient({ codec: msgpackCodec }).query("echo", args)).toEqual(args);
  const client = createClient();
  expect(await client.query("echo", args)).toEqual({ ...args, big: "-9223372036854775807", bytes: "AP8=" });
  await expect(client.mutate("append", { value: -1 })).rejects.toMatchObject({
    source: "app",
    code: "negative",
    outcome: "rejected",
    data: { value: -1 },
  });
  await expect(client.mutate("append", { value: "1" })).rejects.toMatchObject({ code: "invalid_arguments" });
  await expect(client.join("missing:1", {})).rejects.toMatchObject({ code: "unknown_room" });
});
