// Runs `curlew dev` or `curlew demo`, both of which restart a node that is killed.

import { type ChildProcessWithoutNullStreams, execFile, spawn } from "node:child_process";
import { once } from "node:events";
import { resolve } from "node:path";
import { createInterface } from "node:readline";
import { fileURLToPath } from "node:url";
import { promisify } from "node:util";
import { expect, vi } from "vitest";

export const REPOSITORY_DIRECTORY = fileURLToPath(new URL("../../../..", import.meta.url));
export const WAIT_OPTIONS = { timeout: 90_000, interval: 50 };
export const TEST_TIMEOUT_MS = 300_000;

const BINARY = resolve(REPOSITORY_DIRECTORY, process.env.CURLEW_BIN ?? "target/debug/curlew");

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

  constructor(...commandArguments: string[]) {
    this.child = spawn(BINARY, commandArguments);
    this.closed = once(this.child, "close");
    const log: string[] = [];
    createInterface(this.child.stderr).on("line", (line) => {
      log.push(line);
      const [, name, pid, url] = /(\S+) pid=(\d+) url=(\S+)/.exec(line) ?? [];
      if (name && url) this.nodes.set(name, { name, pid: Number(pid), url });
    });
    this.firstLine = Promise.race([
      once(createInterface(this.child.stdout), "line").then(([line]) => line),
      this.closed.then(() => Promise.reject(new Error(`${BINARY} exited:\n${log.join("\n")}`))),
    ]);
  }

  /** Waits until all five nodes are ready, and returns the leader. */
  waitForLeader(): Promise<NodeProcess> {
    return vi.waitFor(async () => {
      const nodes = [...this.nodes.values()];
      const statuses = await Promise.all(
        nodes.map(async ({ url }) => (await fetch(`${url}/v1/status`)).json()),
      );
      expect(statuses.filter((status) => status.ready)).toHaveLength(5);
      return this.getNode(statuses.find((status) => status.role === "leader")?.name);
    }, WAIT_OPTIONS);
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

  async stop(): Promise<void> {
    this.child.kill("SIGTERM");
    await this.closed;
  }
}
