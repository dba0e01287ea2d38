// The line protocol between the scenarios and a client, and the process that speaks it for each language.
//
// A driver gets its `DriverConfig` as its only argument, creates one client, reads one `Command` from each line
// of standard input, and prints one `Output` on each line. It exits at the end of its input.

import { spawn } from "node:child_process";
import { existsSync } from "node:fs";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { jsonCodec } from "../../src/codec.ts";
import { msgpackCodec } from "../../src/msgpack.ts";
import { REPOSITORY_DIRECTORY } from "../cluster/local-cluster.ts";
import { startTypeScriptDriver } from "./typescript-driver.ts";

export interface DriverConfig {
  urls: string[];
  timeoutMs: number;
  /** Without it, the client has a provider that prints `tokenRequest` and waits for `token`. */
  token?: string;
  subject?: string;
  heartbeatMs?: number;
  /** Whether arguments, results, event data and error data have the form of tagged-value.ts. */
  hasTaggedValues?: boolean;
}

export type Command =
  | { op: "query" | "mutate"; id: number; name: string; args: object; retry?: boolean }
  /** Queries `echo` with the language's own 64-bit integer and bytes, and prints the result's `big` as text. */
  | { op: "echo"; id: number; big: string; bytes: number[]; count: number }
  | { op: "join"; id: number; rooms: string[]; name: string; args: object }
  /** Prints each snapshot that has a result or an error as an item, and the end of the watch as an error. */
  | { op: "watch"; id: number; name: string; args: object }
  | { op: "leave"; id: number }
  /** With `null`, the provider fails. */
  | { op: "token"; token: string | null };

export interface ErrorReport {
  source: string;
  code: string;
  outcome: string;
  data?: unknown;
}

export interface SnapshotReport {
  result?: unknown;
  /** The code of what the query throws, or `overloaded` while its access function times out. */
  error?: string;
  seq: number;
  isLive: boolean;
}

export type Output =
  | { type: "result"; id: number; result: unknown }
  | { type: "error"; id: number; error: ErrorReport }
  | {
      type: "item";
      id: number;
      item: { event: unknown } | { gap: string } | { removed: string } | SnapshotReport;
    }
  /** `detail` is the node's name, the reason for reconnecting, or the code of the closing error. */
  | { type: "state"; status: string; detail: string }
  | { type: "tokenRequest" };

export interface Driver {
  sendCommand(command: Command): void;
  stop(): void;
}

type StartDriver = (config: DriverConfig, onOutput: (output: Output) => void) => Driver;

function defineProcessDriver(program: string, ...programArguments: string[]): StartDriver {
  return (config, onOutput) => {
    const child = spawn(program, [...programArguments, JSON.stringify(config)], {
      // Without a buffer, Python drops the rest of a line after a partial write.
      env: { ...process.env, PYTHONPATH: join(REPOSITORY_DIRECTORY, "sdk/python/src"), PYTHONUNBUFFERED: "" },
      stdio: ["pipe", "pipe", "inherit"],
    });
    createInterface(child.stdout).on("line", (line) => onOutput(JSON.parse(line)));
    return {
      sendCommand: (command) => child.stdin.writable && child.stdin.write(`${JSON.stringify(command)}\n`),
      stop: () => child.stdin.end(),
    };
  };
}

export const DRIVERS = {
  rust: defineProcessDriver(join(REPOSITORY_DIRECTORY, "target/debug/examples/conformance_driver")),
  python: defineProcessDriver(
    join(REPOSITORY_DIRECTORY, "target/tools/python/bin/python"),
    join(REPOSITORY_DIRECTORY, "sdk/python/tests/conformance_driver.py"),
  ),
  kotlin: defineProcessDriver(join(REPOSITORY_DIRECTORY, "sdk/kotlin/test/run"), "ConformanceDriverKt"),
  "typescript-json": (config, onOutput) => startTypeScriptDriver(jsonCodec, config, onOutput),
  "typescript-msgpack": (config, onOutput) => startTypeScriptDriver(msgpackCodec, config, onOutput),
} satisfies Record<string, StartDriver>;

export type DriverName = keyof typeof DRIVERS;
export const HAS_KOTLIN = existsSync(join(REPOSITORY_DIRECTORY, "target/kotlin-tests/tests.jar"));
if (!HAS_KOTLIN) console.warn("the Kotlin client is not tested: run sdk/kotlin/build --tests");
export const DRIVER_NAMES = (Object.keys(DRIVERS) as DriverName[]).filter(
  (name) => HAS_KOTLIN || name !== "kotlin",
);
