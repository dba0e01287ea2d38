// Seeded values cross each client in both directions, as arguments, results, event data and error data.

import { afterAll, beforeAll, expect, test, vi } from "vitest";
import {
  createRange,
  type DevCluster,
  LEDGER_APP_DIRECTORY,
  startDevCluster,
  TEST_TIMEOUT_MS,
  WAIT_OPTIONS,
} from "../cluster/local-cluster.ts";
import { DRIVER_NAMES, type DriverName } from "./driver.ts";
import { mapLeaves, tagFloat, tagValue, untagValue } from "./tagged-value.ts";
import { TestedClient } from "./tested-client.ts";
import { ValueGenerator } from "./value-generator.ts";

const SAMPLE_COUNT = 150;

vi.setConfig({ testTimeout: TEST_TIMEOUT_MS, hookTimeout: TEST_TIMEOUT_MS });

let cluster: DevCluster;

beforeAll(async () => {
  cluster = await startDevCluster(LEDGER_APP_DIRECTORY, 1);
});

afterAll(() => cluster?.stop());

/** Returns `value` with the types in which docs/guide/clients.md says that the client `name` receives it. */
function convertForClient(name: DriverName, value: unknown): unknown {
  return mapLeaves(value, (leaf) => {
    if (name === "typescript-json" && leaf instanceof Uint8Array) return Buffer.from(leaf).toString("base64");
    if (typeof leaf !== "bigint" || name === "typescript-msgpack") return leaf;
    return name === "typescript-json" ? String(leaf) : untagValue(`i${leaf}`);
  });
}

/** A whole number is the same whether it arrives as an integer or as a float. */
function checkValue({ name }: TestedClient, tagged: unknown, expected: unknown, description: string): void {
  const actual = tagValue(untagValue(tagged));
  expect(actual, `${description} in ${name}`).toEqual(tagValue(convertForClient(name, expected)));
}

// Every client reads what each one wrote, so that two mistakes in one client cannot cancel each other.
test.for(DRIVER_NAMES)("values that %s sends reach every client unchanged", async (name, context) => {
  const startClient = (name: DriverName) =>
    TestedClient.start(name, cluster, context, { hasTaggedValues: true });
  const readers = await Promise.all(DRIVER_NAMES.map(startClient));
  const writer = await startClient(name);
  const { key } = writer;
  const listRequest = { name: "listSamples", args: tagValue({ key }) as object };
  const joinRoom = (reader: TestedClient, onItem?: (item: object) => void) =>
    reader.sendRequest({ op: "join", rooms: [`sampleFeed:${key}`], ...listRequest }, onItem);
  const listeners = readers.map((reader) => ({ reader, items: [] as object[] }));
  await Promise.all(listeners.map(({ reader, items }) => joinRoom(reader, (item) => items.push(item))));

  const generator = new ValueGenerator(name);
  const samples = createRange(0, SAMPLE_COUNT).map(() => generator.drawSample());
  const calls = samples.map(async (sample, index) => {
    // Whole floats are sent as floats too, by the languages that tell them from integers.
    const floats = { [tagValue("floats") as string]: sample.floats.map(tagFloat) };
    const args = { ...(tagValue({ key, ...sample }) as object), ...floats };
    const [result, rejection] = await Promise.all([
      writer.sendRequest({ op: "mutate", name: "saveSample", args }),
      writer.sendRequest({ op: "query", name: "rejectSample", args }).catch((error) => error),
    ]);
    checkValue(writer, result, sample, `the result of sample ${index}`);
    checkValue(writer, (rejection as { data: unknown }).data, sample, `the error data of sample ${index}`);
  });
  await Promise.all(calls);

  for (const { reader, items } of listeners) {
    await vi.waitUntil(() => items.length >= SAMPLE_COUNT, WAIT_OPTIONS);
    const rows = (await joinRoom(reader)) as unknown[];
    for (const [index, sample] of samples.entries()) {
      checkValue(reader, (items[index] as { event: unknown }).event, sample, `the event of sample ${index}`);
      checkValue(reader, rows[index], sample, `the row of sample ${index}`);
    }
  }
});
