// A user's terminal outside the checkout, with `curlew` and `tsc` on its PATH.

import { spawn } from "node:child_process";
import { once } from "node:events";
import { mkdirSync, mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { delimiter, dirname, join } from "node:path";
import { text } from "node:stream/consumers";
import { onTestFinished } from "vitest";
import { BINARY, REPOSITORY_DIRECTORY } from "./local-cluster.ts";

/** The working directory and exported variables carry over from one command to the next. */
export class Shell {
  private readonly rootDirectory = mkdtempSync(join(tmpdir(), "curlew-shell-"));
  directory = this.rootDirectory;
  environment: NodeJS.ProcessEnv;

  constructor() {
    onTestFinished(() => rmSync(this.rootDirectory, { recursive: true }));
    const toolDirectories = ["sdk/typescript/node_modules/.bin", "target/tools/python/bin"];
    const paths = toolDirectories.map((path) => join(REPOSITORY_DIRECTORY, path));
    // `npm run` sets variables that would point a nested npm at this package.
    const inherited = Object.entries(process.env).filter(
      ([name]) => !/^npm_config_.*prefix$|^CURLEW_/.test(name),
    );
    this.environment = {
      ...Object.fromEntries(inherited),
      PATH: [dirname(BINARY), process.env.PATH, ...paths].join(delimiter),
      XDG_STATE_HOME: join(this.rootDirectory, ".state"),
      CURLEW_SOURCE: REPOSITORY_DIRECTORY,
    };
  }

  async runCommand(command: string): Promise<{ status: number; stdout: string; stderr: string }> {
    const stateFile = join(this.rootDirectory, ".environment");
    const script = `${command}\nstatus=$?; env -0 > '${stateFile}'; exit $status`;
    const child = spawn("bash", ["-c", script], { cwd: this.directory, env: this.environment });
    child.stdin.end();
    const [stdout, stderr, [status]] = await Promise.all([
      text(child.stdout),
      text(child.stderr),
      once(child, "close"),
    ]);
    const variables = readFileSync(stateFile, "utf8").split("\0").slice(0, -1);
    this.environment = Object.fromEntries(variables.map((variable) => variable.split(/=(.*)/s)));
    this.directory = this.environment.PWD as string;
    return { status, stdout, stderr };
  }

  /** Returns the standard output of a command that must succeed. */
  async runSuccessful(command: string): Promise<string> {
    const { status, stdout, stderr } = await this.runCommand(command);
    if (status !== 0) throw new Error(`${command} exited with ${status}:\n${stdout}${stderr}`);
    return stdout.trimEnd();
  }

  writeFile(relativePath: string, content: string, flag: "w" | "a" = "w"): void {
    const path = join(this.directory, relativePath);
    mkdirSync(dirname(path), { recursive: true });
    writeFileSync(path, content, { flag });
  }
}
