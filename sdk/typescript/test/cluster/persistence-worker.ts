// An application process for persistence-processes.test.ts. It appends consecutive values to one ledger.

import { appendFileSync } from "node:fs";
import files, { type FileHandle } from "node:fs/promises";
import { syncBuiltinESMExports } from "node:module";
import { setTimeout as sleep } from "node:timers/promises";
import { ClientStore, CurlewClient, FileStorage, type KeyValueStorage } from "../../src/node.ts";

export interface WorkerConfig {
  urls: string[];
  token: string;
  directory: string;
  ledger: string;
  appendCount: number;
  /** With `exit`, it closes once every value has its outcome and event. With `close`, it closes once they are saved. */
  ending?: "exit" | "close";
  /** The process kills itself at this file operation, counted from 0. */
  killIndex?: number;
  isKeyValue?: boolean;
}

export interface WorkerState {
  submittedCount: number;
  results: unknown[];
  events: unknown[];
}

export type WorkerMessage = { savedCount?: number; error?: string; closure?: string; state?: WorkerState };

const config: WorkerConfig = JSON.parse(process.argv[2] as string);
const sendMessage = (message: WorkerMessage) => new Promise((resolve) => process.send?.(message, resolve));

/** Each change of a file is an operation, and a write is another after half of its text. */
async function killAtOperation(killIndex: number): Promise<void> {
  let operationCount = 0;
  const countOperation = (name: string) => {
    if (operationCount++ !== killIndex) return false;
    appendFileSync(`${config.directory}/../killed-operations`, `${name}\n`);
    return process.kill(process.pid, "SIGKILL");
  };
  const file = await files.open(process.execPath);
  const prototype = Object.getPrototypeOf(file);
  await file.close();
  const { writeFile } = prototype;
  prototype.writeFile = async function (this: FileHandle, text: string) {
    await writeFile.call(this, text.slice(0, text.length >> 1));
    countOperation("partialWrite");
    await writeFile.call(this, text.slice(text.length >> 1));
  };
  for (const [target, names] of [
    [prototype, ["writeFile", "datasync", "sync"]],
    [files, ["rename", "rm"]],
  ])
    for (const name of names)
      target[name] = new Proxy(target[name], {
        apply: (...call) => countOperation(name) || Reflect.apply(...call),
      });
  syncBuiltinESMExports();
}

/** Its slow writes make those of two processes overlap. */
function createKeyValueStorage(path: string): KeyValueStorage {
  return {
    getItem: () => files.readFile(path, "utf8").catch(() => null),
    async setItem(_key, text) {
      await sleep(10);
      await files.writeFile(`${path}.${process.pid}`, text);
      await files.rename(`${path}.${process.pid}`, path);
    },
  };
}

if (config.killIndex !== undefined) await killAtOperation(config.killIndex);
const { urls, token, directory, ledger } = config;
const storage = config.isKeyValue ? createKeyValueStorage(`${directory}/value`) : new FileStorage(directory);
const store = await ClientStore.open<WorkerState>(storage, "worker");
const state = store.appState ?? { submittedCount: 0, results: [], events: [] };
const client = new CurlewClient({
  urls,
  token,
  timeoutMs: Infinity,
  onListenerError: (error) => sendMessage({ error: String(error) }),
  persistence: {
    store,
    captureState: () => state,
    onRestoredMutation: ({ result, error }) => state.results.push(error?.code ?? result),
    subscriptions: [
      {
        rooms: `ledger:${ledger}`,
        query: { name: "listValues", args: { key: ledger } },
        onJoined: (values) => state.events.push(...(values as number[])),
        onEvent: ({ data }) => state.events.push(data),
        onGap: (gap) => state.events.push(gap),
      },
    ],
  },
});
client.onStateChange((next) => next.status === "closed" && sendMessage({ closure: next.error.message }));
process.on("disconnect", () => process.exit());

for (let index = 0; index < config.appendCount; index++) {
  const outcome = client.mutate("append", { key: ledger, value: state.submittedCount++ });
  outcome.catch((error) => error.code).then((result) => state.results.push(result));
  while (await client.saveState().catch(() => true));
  await sendMessage({ savedCount: state.submittedCount });
}
const isComplete = () => Math.min(state.results.length, state.events.length) >= state.submittedCount;
while (config.ending === "exit" && !isComplete()) await sleep(5);
if (config.ending !== undefined) {
  client.close();
  await client.saveState();
  await sendMessage({ state });
  // Nothing of the closed client may keep the process running.
  process.channel?.unref();
}
