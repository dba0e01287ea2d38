// Runs `curlew dev` or `curlew demo`, both of which restart a node that is killed.

import {
  type ChildProcessWithoutNullStreams,
  execFile,
  type SpawnOptionsWithoutStdio,
  spawn,
} from "node:child_process";
import { once } from "node:events";
import { mkdtemp, rm, writeFile } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join, resolve } from "node:path";
import { createInterface } from "node:readline";
import { fileURLToPath } from "node:url";
import { promisify } from "node:util";
import { expect, vi } from "vitest";

export const REPOSITORY_DIRECTORY = resolve(fileURLToPath(import.meta.url), "../../../../..");
export const WAIT_OPTIONS = { timeout: 90_000, interval: 50 };
export const TEST_TIMEOUT_MS = 300_000;

export const BINARY = resolve(REPOSITORY_DIRECTORY, process.env.CURLEW_BIN ?? "target/debug/curlew");

interface NodeProcess {
  name: string;
  pid: number;
  url: string;
}

export async function runCurlew(...commandArguments: string[]): Promise<string> {
  return (await promisify(execFile)(BINARY, commandArguments)).stdout.trim();
}

export class LocalCluster {
  private readonly child: ChildProcessWithoutNullStreams;
  private readonly nodes = new Map<string, NodeProcess>();
  private readonly closed: Promise<unknown>;
  /** The first line of standard output, which the command prints once it serves. */
  readonly firstLine: Promise<string>;
  /** The lines of standard error so far. */
  readonly notices: string[] = [];

  constructor(commandArguments: string[], options?: SpawnOptionsWithoutStdio) {
    this.child = spawn(BINARY, commandArguments, options);
    this.closed = once(this.child, "close");
    createInterface(this.child.stderr).on("line", (line) => {
      this.notices.push(line);
      const [, name, pid, url] = /(\S+) pid=(\d+) url=(\S+)/.exec(line) ?? [];
      if (name && url) this.nodes.set(name, { name, pid: Number(pid), url });
    });
    this.firstLine = Promise.race([
      once(createInterface(this.child.stdout), "line").then(([line]) => line),
      this.closed.then(() => Promise.reject(new Error(`${BINARY} exited:\n${this.notices.join("\n")}`))),
    ]);
  }

  /** Waits until `nodeCount` nodes are ready, and returns the leader. */
  waitForLeader(nodeCount = 5): Promise<NodeProcess> {
    return vi.waitFor(async () => {
      const nodes = [...this.nodes.values()];
      const statuses = await Promise.all(
        nodes.map(async ({ url }) => (await fetch(`${url}/v1/status`)).json()),
      );
      expect(statuses.filter((status) => status.ready)).toHaveLength(nodeCount);
      return this.getNode(statuses.find((status) => status.role === "leader")?.name);
    }, WAIT_OPTIONS);
  }

  /** Waits until standard error matches `pattern`, and returns its groups. `firstLine` can overtake earlier notices. */
  async waitForNotice(pattern: RegExp): Promise<string[]> {
    const match = await vi.waitUntil(() => pattern.exec(this.notices.join("\n")), WAIT_OPTIONS);
    return match.slice(1);
  }

  /** Waits for the address at which `curlew dev` serves the application's `web` directory. */
  async waitForPageUrl(): Promise<string> {
    const [url = ""] = await this.waitForNotice(/open the page at (\S+)/);
    return url;
  }

  getNode(name: string): NodeProcess {
    const node = this.nodes.get(name);
    if (node === undefined) throw new Error(`no running node is named ${name}`);
    return node;
  }

  killNode(name: string): void {
    process.kill(this.getNode(name).pid, "SIGKILL");
    this.nodes.delete(name);
  }

  /** Stops the processes of the nodes `names` with SIGSTOP while `action` runs. */
  async runWithFrozenNodes(names: string[], action: () => Promise<unknown>): Promise<void> {
    const pids = names.map((name) => this.getNode(name).pid);
    for (const pid of pids) process.kill(pid, "SIGSTOP");
    try {
      await action();
    } finally {
      for (const pid of pids) process.kill(pid, "SIGCONT");
    }
  }

  async stop(): Promise<void> {
    this.child.kill("SIGTERM");
    await this.closed;
  }
}

export const LEDGER_APP_DIRECTORY = join(REPOSITORY_DIRECTORY, "crates/curlew-client/tests/app");

export function createRange(start: number, count: number): number[] {
  return Array.from({ length: count }, (_, index) => start + index);
}

/** Returns a generator that gives the same values for the same positive `seed`. */
export function createRandom(seed: number) {
  let state = seed;
  const drawInteger = (bound: number) => {
    state = (state * 48_271) % 2_147_483_647;
    return state % bound;
  };
  return {
    drawInteger,
    drawItem: <Item>(items: readonly Item[]) => items[drawInteger(items.length)] as Item,
  };
}

/** Starts `curlew dev` in a temporary directory. Clusters with one `secret` accept the same tokens. */
export async function startDevCluster(appDirectory: string, nodeCount: number, secret?: string) {
  const directory = await mkdtemp(join(tmpdir(), "curlew-client-"));
  const secretFile = join(directory, "secret");
  if (secret !== undefined) await writeFile(secretFile, secret, { mode: 0o600 });
  const cluster = new LocalCluster(["dev", appDirectory, `--nodes=${nodeCount}`, `--data-dir=${directory}`]);
  const urlList = await cluster.firstLine;
  return {
    cluster,
    urls: urlList.split(","),
    deployApp: (sourceDirectory: string, ...flags: string[]) =>
      runCurlew("deploy", sourceDirectory, `--url=${urlList}`, `--secret-file=${secretFile}`, ...flags),
    mintToken: (ttl = "1h", role = "writer", subject = "ann") =>
      runCurlew(
        "token",
        `--subject=${subject}`,
        `--role=${role}`,
        `--ttl=${ttl}`,
        `--secret-file=${secretFile}`,
      ),
    async stop() {
      await cluster.stop();
      await rm(directory, { recursive: true });
    },
  };
}

export type DevCluster = Awaited<ReturnType<typeof startDevCluster>>;
