// A `bigint` or bytes are never stored as text, with either codec.

import { afterAll, beforeAll, expect, onTestFinished, test, vi } from "vitest";
import { jsonCodec } from "../../src/codec.ts";
import { msgpackCodec } from "../../src/msgpack.ts";
import { CurlewClient } from "../../src/node.ts";
import { type DevCluster, LEDGER_APP_DIRECTORY, startDevCluster, TEST_TIMEOUT_MS } from "./local-cluster.ts";

const CODECS = { json: jsonCodec, msgpack: msgpackCodec };
const SAMPLE = { text: "1", int: 2, floats: [-0], big: 3n, bytes: Uint8Array.of(4), json: { 5: "6" } };

vi.setConfig({ testTimeout: TEST_TIMEOUT_MS, hookTimeout: TEST_TIMEOUT_MS });

let cluster: DevCluster;

beforeAll(async () => {
  cluster = await startDevCluster(LEDGER_APP_DIRECTORY, 1);
});

afterAll(() => cluster?.stop());

test.for(["json", "msgpack"] as const)(
  "a bigint or bytes of another declared type are refused (%s)",
  async (key) => {
    const client = new CurlewClient({
      urls: cluster.urls,
      token: await cluster.mintToken(),
      codec: CODECS[key],
    });
    onTestFinished(() => client.close());
    for (const value of [7n, Uint8Array.of(7)]) {
      for (const [path, fields] of [
        ["text", { text: value }],
        ["json.list[1]", { json: { list: ["7", value] } }],
      ] as const) {
        const args = { key, ...SAMPLE, ...fields };
        const refusal = { code: "invalid_arguments", message: expect.stringContaining(path) };
        await expect(client.mutate("saveSample", args)).rejects.toMatchObject(refusal);
        await expect(client.query("rejectSample", args)).rejects.toMatchObject(refusal);
        const query = { kind: "query", name: "rejectSample", args } as const;
        await expect(client.join(`sampleFeed:${key}`, { query })).rejects.toMatchObject(refusal);
      }
    }
    await client.mutate("saveSample", { key, ...SAMPLE });
    expect(await client.query("listSamples", { key })).toMatchObject([{ text: "1", json: { 5: "6" } }]);
  },
);
