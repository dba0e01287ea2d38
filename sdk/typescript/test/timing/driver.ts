// The TypeScript client's driver for `scripts/time_features.py`, which specifies its input and output.

import { createInterface } from "node:readline";
import { msgpackCodec } from "../../src/msgpack.ts";
import { CurlewClient } from "../../src/node.ts";

interface Case {
  kind: "query" | "mutate" | "join";
  name: string;
  args: object;
  rooms: string[];
  eventCount: number;
  callCount: number;
  durationMs: number;
}

async function timeRounds(client: CurlewClient, timedCase: Case): Promise<number[]> {
  const { kind, name, args, rooms, eventCount, callCount, durationMs } = timedCase;
  let owedCount = 0;
  let onDelivered = () => {};
  const onEvent = () => {
    if (--owedCount === 0) onDelivered();
  };
  const subscription = eventCount > 0 ? await client.join(rooms, { onEvent }) : undefined;
  const sendCall = async () =>
    kind === "join" ? (await client.join(rooms, { onEvent })).leave() : client[kind](name, args);
  const timesMs: number[] = [];
  for (const end = performance.now() + durationMs; timesMs.length < 3 || performance.now() < end;) {
    const start = performance.now();
    owedCount = callCount * eventCount;
    await Promise.all(Array.from({ length: callCount }, sendCall));
    if (owedCount > 0) {
      await new Promise<void>((resolve) => {
        onDelivered = resolve;
      });
    }
    timesMs.push(performance.now() - start);
  }
  subscription?.leave();
  return timesMs;
}

const [url = "", token = "", encoding] = process.argv.slice(2);
const client = new CurlewClient({
  urls: [url],
  token,
  ...(encoding === "msgpack" && { codec: msgpackCodec }),
});
for await (const line of createInterface(process.stdin)) {
  console.log(JSON.stringify(await timeRounds(client, JSON.parse(line))));
}
client.close();
