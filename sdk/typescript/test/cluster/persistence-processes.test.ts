// `persistence` in real Node processes that are killed, frozen and run side by side, against a real cluster.

import { execFileSync, fork } from "node:child_process";
import { once } from "node:events";
import {
  mkdirSync,
  mkdtempSync,
  readdirSync,
  readFileSync,
  rmSync,
  symlinkSync,
  writeFileSync,
} from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import typescript from "typescript";
import { afterAll, beforeAll, expect, onTestFinished, test, vi } from "vitest";
import { ClientStore, FileStorage } from "../../src/node.ts";
import { hashKey } from "../../src/store-file-locks.ts";
import { createRange, REPOSITORY_DIRECTORY, WAIT_OPTIONS } from "./local-cluster.ts";
import { ledgerCluster, listValues, startOfflineProxy } from "./persistence-cluster.ts";
import type { WorkerConfig, WorkerMessage } from "./persistence-worker.ts";

const PACKAGE_DIRECTORY = join(REPOSITORY_DIRECTORY, "sdk/typescript");
const WORKER_PATH = "test/cluster/persistence-worker";
const rootDirectory = mkdtempSync(join(tmpdir(), "curlew-processes-"));

// Node 20 cannot run TypeScript.
beforeAll(() => {
  const sourcePaths = readdirSync(join(PACKAGE_DIRECTORY, "src")).map((name) => `src/${name.slice(0, -3)}`);
  const compilerOptions = { target: typescript.ScriptTarget.ES2022, module: typescript.ModuleKind.ES2022 };
  for (const path of [...sourcePaths, WORKER_PATH]) {
    const source = readFileSync(join(PACKAGE_DIRECTORY, `${path}.ts`), "utf8").replaceAll('.ts";', '.js";');
    mkdirSync(join(rootDirectory, path, ".."), { recursive: true });
    writeFileSync(join(rootDirectory, `${path}.js`), typescript.transpile(source, compilerOptions));
  }
  writeFileSync(join(rootDirectory, "package.json"), '{"type": "module"}');
  symlinkSync(join(PACKAGE_DIRECTORY, "node_modules"), join(rootDirectory, "node_modules"));
});

afterAll(() => rmSync(rootDirectory, { recursive: true }));

/** `name` is that of the storage's directory, and by default of the ledger. */
function startWorker(name: string, overrides: Partial<WorkerConfig>) {
  const directory = join(rootDirectory, name);
  mkdirSync(directory, { recursive: true });
  const config = { ...ledgerCluster, directory, ledger: name, appendCount: 0, ...overrides };
  const child = fork(join(rootDirectory, `${WORKER_PATH}.js`), [JSON.stringify(config)], { execArgv: [] });
  const messages: WorkerMessage = {};
  child.on("message", (message) => Object.assign(messages, message));
  const exit = once(child, "close").then(([code, signal]) => code ?? signal);
  const killWorker = async () => void (await Promise.all([child.kill("SIGKILL"), exit]));
  onTestFinished(killWorker);
  const waitForSave = (count: number) => vi.waitUntil(() => messages.savedCount === count, WAIT_OPTIONS);
  return { child, messages, exit, killWorker, waitForSave };
}

/** Runs a worker to its end, and checks that it has each value's outcome and event once. Returns their number. */
async function checkFinalState(name: string): Promise<number> {
  const { exit, messages } = startWorker(name, { ending: "exit" });
  expect(await exit).toBe(0);
  const values = createRange(0, messages.state?.submittedCount ?? 0);
  expect(messages.state).toMatchObject({ results: values, events: values });
  expect(await listValues(name)).toEqual(values);
  return values.length;
}

test("a process that is killed at each file operation loses and repeats nothing", async () => {
  const { urls } = await startOfflineProxy();
  const runUntilKilled = async (killIndex: number) => {
    const name = `killed${killIndex}`;
    expect(await startWorker(name, { urls, appendCount: 2, ending: "close" }).exit).toBe(0);
    const { exit, messages } = startWorker(name, { appendCount: 2, ending: "exit", killIndex });
    expect([0, "SIGKILL"]).toContain(await exit);
    expect(await checkFinalState(name)).toBeGreaterThanOrEqual(messages.savedCount ?? 2);
    return exit;
  };
  const exits: unknown[] = [];
  // The number of operations varies with the batching of writes, so a whole group must run to its end.
  while (exits.length === 0 || exits.slice(-6).includes("SIGKILL"))
    exits.push(...(await Promise.all(createRange(exits.length, 6).map(runUntilKilled))));
  const names = readFileSync(join(rootDirectory, "killed-operations"), "utf8").trim().split("\n");
  expect(new Set(names)).toEqual(new Set(["writeFile", "partialWrite", "datasync", "rename", "sync", "rm"]));
});

test("a frozen process keeps its slot, and blocks no other", async () => {
  const { proxy, urls } = await startOfflineProxy();
  const owner = startWorker("frozen", { urls, appendCount: 3, ending: "exit" });
  await owner.waitForSave(3);
  owner.child.kill("SIGSTOP");
  startWorker("frozen", { ledger: "beside", appendCount: 1 });
  await expect.poll(() => listValues("beside"), WAIT_OPTIONS).toEqual([3]);
  await sleep(2_500);
  expect(await listValues("frozen")).toEqual([]);
  proxy.isRefusing = false;
  owner.child.kill("SIGCONT");
  expect(await owner.exit).toBe(0);
  expect(owner.messages.state?.results).toEqual([0, 1, 2]);
});

test.for(["offline", "frozen"])("an adopter that is %s blocks no later process", async (kind) => {
  const { proxy, urls } = await startOfflineProxy();
  const name = `${kind}Adopter`;
  expect(await startWorker(name, { urls, appendCount: 1, ending: "close" }).exit).toBe(0);
  const adopter = startWorker(name, { urls, appendCount: 1 });
  await vi.waitUntil(() => adopter.messages.savedCount, WAIT_OPTIONS);
  const keyDirectory = join(rootDirectory, name, hashKey("worker"));
  await expect.poll(() => readdirSync(keyDirectory), WAIT_OPTIONS).toHaveLength(1);
  if (kind === "frozen") adopter.child.kill("SIGSTOP");
  startWorker(name, { appendCount: 1 });
  await expect.poll(() => listValues(name), WAIT_OPTIONS).toEqual([0, 1, 2]);
  proxy.isRefusing = false;
  adopter.child.kill("SIGCONT");
  // It starts a new slot once it has noticed the loss.
  await expect.poll(() => readdirSync(keyDirectory), WAIT_OPTIONS).toHaveLength(2);
  expect(await listValues(name)).toEqual([0, 1, 2]);
});

test.for(["running", "starting"])(
  "the slot of a killed process goes to one of four %s adopters",
  async (name) => {
    const { proxy, urls } = await startOfflineProxy();
    const owner = startWorker(name, { urls, appendCount: 20 });
    await owner.waitForSave(20);
    if (name === "starting") await owner.killWorker();
    const adopters = createRange(0, 4).map(() =>
      startWorker(name, { urls, ledger: "adopter", appendCount: 1 }),
    );
    await vi.waitUntil(() => adopters.every(({ messages }) => messages.savedCount), WAIT_OPTIONS);
    await owner.killWorker();
    const keyDirectory = join(rootDirectory, name, hashKey("worker"));
    await expect.poll(() => readdirSync(keyDirectory), WAIT_OPTIONS).toHaveLength(4);
    await sleep(1_500);
    const logs = readdirSync(keyDirectory).map((id) => readFileSync(join(keyDirectory, id, "log"), "utf8"));
    expect(logs.filter((text) => text.includes(`"s${name}`))).toHaveLength(1);
    proxy.isRefusing = false;
    await expect.poll(() => listValues(name), WAIT_OPTIONS).toEqual(createRange(0, 20));
    expect(adopters.flatMap(({ messages }) => messages.error ?? [])).toEqual([]);
  },
);

test("processes whose writes of one key-value storage overlap lose no mutation", async () => {
  const { urls } = await startOfflineProxy();
  const ledgers = ["overlap0", "overlap1", "overlap2"];
  const options = { urls, isKeyValue: true, appendCount: 20, ending: "close" } as const;
  const exits = ledgers.map((ledger) => startWorker("overlap", { ...options, ledger }).exit);
  expect(await Promise.all(exits)).toEqual([0, 0, 0]);
  startWorker("overlap", { isKeyValue: true });
  for (const ledger of ledgers) {
    await expect.poll(() => listValues(ledger), WAIT_OPTIONS).toHaveLength(20);
    expect(new Set(await listValues(ledger)).size).toBe(20);
  }
});

test("a sign-out closes the client of another process, and leaves none of its data", async () => {
  const { messages, waitForSave } = startWorker("removed", {
    urls: (await startOfflineProxy()).urls,
    appendCount: 3,
  });
  await waitForSave(3);
  await ClientStore.remove(new FileStorage(join(rootDirectory, "removed")), "worker");
  await expect.poll(() => messages.closure, WAIT_OPTIONS).toContain("ClientStore.remove");
  expect(await checkFinalState("removed")).toBe(0);
});

test("a process whose files cannot grow sends no unsaved mutation, and continues once they can", async () => {
  const { proxy, urls } = await startOfflineProxy();
  const { child, messages, exit, waitForSave } = startWorker("full", {
    urls,
    appendCount: 3,
    ending: "exit",
  });
  await waitForSave(3);
  const limitFileSize = (limit: string) =>
    execFileSync("prlimit", [`--pid=${child.pid}`, `--fsize=${limit}:`]);
  limitFileSize("100");
  proxy.isRefusing = false;
  await expect.poll(() => messages.error, WAIT_OPTIONS).toContain("EFBIG");
  await sleep(500);
  expect(await listValues("full")).toEqual([]);
  limitFileSize("unlimited");
  expect(await exit).toBe(0);
  expect(await checkFinalState("full")).toBe(3);
});
