// Times the client's own work for live queries: from a message's text to the return of its last listener.
// docs/guide/live-queries.md has the command.

import { setTimeout as sleep } from "node:timers/promises";
import { CurlewClient, LiveList, type LiveListOptions, LiveQuery, type QueryCall } from "../../src/index.ts";
import type { WebSocketLike } from "../../src/platform.ts";
import type { ServerFrame, WatchUpdate } from "../../src/protocol.ts";

const ROW_COUNT = 10_000;
const WATCH_COUNT = 1_000;

interface Job {
  id: number;
  address: string;
  state: string;
  etaMs: number;
  lat: number;
  lng: number;
}

const JOBS: QueryCall<Job[]> = { name: "jobs" };
const drawInteger = (bound: number) => Math.floor(Math.random() * bound);
const createJobs = (count: number): Job[] =>
  Array.from({ length: count }, (_, id) => ({
    id,
    address: `${drawInteger(900)} Baker Street`,
    state: "open",
    etaMs: drawInteger(1e6),
    lat: Math.random(),
    lng: Math.random(),
  }));

/** A socket without a network. */
class LocalSocket implements Pick<WebSocketLike, "onmessage" | "send" | "close"> {
  static last: LocalSocket;
  onmessage: WebSocketLike["onmessage"] = null;
  readonly watchIds: number[] = [];
  private seq = 0;

  constructor() {
    LocalSocket.last = this;
  }

  send(data: string | Uint8Array): void {
    const { watch } = JSON.parse(data as string);
    if (watch) this.watchIds.push(watch.id);
  }

  close(): void {}

  /** Encodes `frame`, and returns a function that delivers it. */
  prepareFrame(frame: ServerFrame): () => void {
    const data = JSON.stringify(frame);
    return () => this.onmessage?.({ data });
  }

  prepareUpdates(updates: WatchUpdate[]): () => void {
    return this.prepareFrame({ results: { seq: ++this.seq, cursor: "cursor", updates } });
  }
}

async function connectClient() {
  const client = new CurlewClient({
    urls: ["http://localhost"],
    WebSocket: LocalSocket,
    heartbeatMs: Infinity,
  });
  await sleep(10);
  LocalSocket.last.prepareFrame({ welcome: { name: "n1", epoch: "e", timeMs: 0, heartbeatMs: 600_000 } })();
  return { client, socket: LocalSocket.last };
}

/** Prints the median and the slowest time of the actions that `prepareAction` returns. */
function printTimes(name: string, count: number, prepareAction: () => () => void): void {
  const timesMs = Array.from({ length: count }, () => {
    const runAction = prepareAction();
    const startMs = performance.now();
    runAction();
    return performance.now() - startMs;
  }).sort((left, right) => left - right);
  console.log(
    `${name}: median ${timesMs[count >> 1]?.toFixed(3)} ms, slowest ${timesMs.at(-1)?.toFixed(3)} ms`,
  );
}

async function timeList(name: string, options: Partial<LiveListOptions<Job>>): Promise<void> {
  const { client, socket } = await connectClient();
  const list = new LiveList(client, { query: JOBS, ...options });
  list.subscribe(list.getSnapshot);
  const [id = 0] = socket.watchIds;
  const result = createJobs(ROW_COUNT);
  const prepareSteps = (items: unknown[]) => socket.prepareUpdates([{ id, patch: { items } }]);
  const prepareChange = () => {
    const index = drawInteger(ROW_COUNT);
    const change = { from: index, fields: { etaMs: { set: drawInteger(1e6) } } };
    return prepareSteps([[0, index], change, [index + 1, ROW_COUNT - index - 1]]);
  };
  printTimes(`${name}, first result`, 1, () => socket.prepareUpdates([{ id, result }]));
  printTimes(`${name}, whole result with 100 changed rows`, 20, () => {
    for (const job of createJobs(100))
      Object.assign(result[drawInteger(ROW_COUNT)] as Job, { etaMs: job.etaMs });
    return socket.prepareUpdates([{ id, result }]);
  });
  printTimes(`${name}, one row changes`, 300, prepareChange);
  printTimes(`${name}, the last row moves to the top`, 300, () =>
    prepareSteps([
      [ROW_COUNT - 1, 1],
      [0, ROW_COUNT - 1],
    ]),
  );
  printTimes(`${name}, optimistic update`, 10, () => () => {
    const takenId = drawInteger(ROW_COUNT);
    const takeJob = (jobs: Job[]) =>
      jobs.map((job) => (job.id === takenId ? { ...job, state: "taken" } : job));
    client.mutate("take", {}, { optimistic: (store) => store.update(JOBS, takeJob) }).catch(() => {});
  });
  socket.prepareUpdates([{ id: socket.watchIds[1] as number, result: 0 }])();
  printTimes(`${name}, one row changes under 10 optimistic updates`, 100, prepareChange);
  const { status, rows, isOptimistic } = list.getSnapshot();
  if (status !== "live" || rows.length !== ROW_COUNT || !isOptimistic)
    throw new Error(`the list is ${status}`);
  client.close();
}

async function timeWatches(): Promise<void> {
  const { client, socket } = await connectClient();
  const name = `${WATCH_COUNT} watches of 10 rows`;
  printTimes(`${name}, subscribing`, 1, () => () => {
    for (let zone = 0; zone < WATCH_COUNT; zone++) {
      const query = new LiveQuery(client, { ...JOBS, args: { zone } });
      query.subscribe(query.getSnapshot);
    }
  });
  const prepareChanges = (ids: number[]) =>
    socket.prepareUpdates(ids.map((id) => ({ id, patch: { items: [{ set: createJobs(1)[0] }, [0, 9]] } })));
  const prepareChange = () => prepareChanges([socket.watchIds[drawInteger(WATCH_COUNT)] as number]);
  printTimes(`${name}, first results`, 1, () =>
    socket.prepareUpdates(socket.watchIds.map((id) => ({ id, result: createJobs(10) }))),
  );
  printTimes(`${name}, one changes`, 2_000, prepareChange);
  printTimes(`${name}, all change`, 50, () => prepareChanges(socket.watchIds));
  client
    .mutate("take", {}, { optimistic: (store) => store.update({ ...JOBS, args: { zone: 0 } }, () => []) })
    .catch(() => {});
  socket.prepareUpdates([{ id: socket.watchIds[WATCH_COUNT] as number, result: 0 }])();
  printTimes(`${name}, one changes under an optimistic update`, 500, prepareChange);
  client.close();
}

await timeList(`${ROW_COUNT} rows`, {});
await timeList(`${ROW_COUNT} rows with orderBy`, { orderBy: ["etaMs"] });
await timeWatches();
