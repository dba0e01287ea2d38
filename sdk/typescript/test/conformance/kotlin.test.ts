// What only the Kotlin client has: its example driver under faults, and its jar and generated code outside the checkout.

import { execFile, spawn } from "node:child_process";
import { once } from "node:events";
import { copyFileSync, mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { type AddressInfo, connect } from "node:net";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { pipeline } from "node:stream";
import { createServer } from "node:tls";
import { promisify } from "node:util";
import { expect, onTestFinished, test, vi } from "vitest";
import { CurlewClient } from "../../src/node.ts";
import {
  createRange,
  REPOSITORY_DIRECTORY,
  runCurlew,
  startDevCluster,
  TEST_TIMEOUT_MS,
  WAIT_OPTIONS,
} from "../cluster/local-cluster.ts";
import { HAS_KOTLIN } from "./driver.ts";
import { NodeProxy } from "./proxy.ts";

const JOBS_PER_ROUND = 100;

vi.setConfig({ testTimeout: TEST_TIMEOUT_MS });

function createDirectory(): string {
  const directory = mkdtempSync(join(tmpdir(), "curlew-kotlin-"));
  onTestFinished(() => rmSync(directory, { recursive: true }));
  return directory;
}

/** Returns an `https` URL of `url`, and writes its `key` and `certificate` to `directory`. */
async function startTlsProxy(url: string, directory: string): Promise<string> {
  const request = `req -x509 -newkey rsa:2048 -nodes -keyout key -out certificate -subj /CN=node
    -addext subjectAltName=IP:127.0.0.1 -addext basicConstraints=CA:FALSE`;
  await promisify(execFile)("openssl", request.split(/\s+/), { cwd: directory });
  const [key, cert] = ["key", "certificate"].map((name) => readFileSync(join(directory, name)));
  const { port, hostname } = new URL(url);
  const server = createServer({ key, cert }, (socket) =>
    pipeline(socket, connect(Number(port), hostname), socket, () => {}),
  );
  await once(server.listen(0, "127.0.0.1"), "listening");
  onTestFinished(() => void server.close());
  return `https://127.0.0.1:${(server.address() as AddressInfo).port}`;
}

/** Starts the example driver. Its lines are appended to `lines`. */
function startDriver(driverArguments: string[], lines: string[]) {
  const program = join(REPOSITORY_DIRECTORY, "sdk/kotlin/test/run");
  const child = spawn(program, ["DriverKt", ...driverArguments], { stdio: ["ignore", "pipe", "inherit"] });
  const output = createInterface(child.stdout).on("line", (line) => lines.push(line));
  const exit = once(child, "close");
  const killDriver = async () => void (await Promise.all([child.kill("SIGKILL"), exit]));
  onTestFinished(killDriver);
  const waitForLine = (prefix: string) =>
    new Promise<void>((resolve) => output.on("line", (line) => line.startsWith(prefix) && resolve()));
  return { killDriver, waitForLine };
}

test.runIf(HAS_KOTLIN)(
  "a driver accepts each job once through the leader's death, a lost network and its own kills",
  async () => {
    const dev = await startDevCluster(join(REPOSITORY_DIRECTORY, "examples/dispatch"), 3);
    onTestFinished(dev.stop);
    const [admin, dispatcher] = ["admin", "dispatcher"].map(
      (role) =>
        new CurlewClient({
          urls: dev.urls,
          token: () => dev.mintToken("1h", role),
          timeoutMs: WAIT_OPTIONS.timeout,
        }),
    ) as [CurlewClient, CurlewClient];
    onTestFinished(() => admin.close());
    onTestFinished(() => dispatcher.close());
    const position = { lat: 51.5, lng: 0 };
    const motion = { headingDegrees: 0, speedKph: 0, sampledAtMs: 0, updatedAtMs: 0 };
    const counts = { revision: 1, acceptedCount: 0, completedCount: 0, expiredCount: 0 };
    await admin.mutate("seedZones", { rows: [{ id: 1, city: 1, name: "Soho", ...position }] });
    await admin.mutate("seedDrivers", {
      rows: [{ id: "ann", name: "Ann", zone: 1, ...position, ...motion, ...counts }],
    });
    let jobCount = 0;
    const createJob = () =>
      dispatcher.mutate("createJob", { id: jobCount++, zone: 1, address: "", feeCents: 1, ...position });
    const createJobs = () => Promise.all(createRange(0, JOBS_PER_ROUND).map(createJob));
    // Only a query without a cursor must see the answered writes of other clients, so each has a new client.
    const adminToken = await dev.mintToken("1h", "admin");
    const countAccepted = async () => {
      const reader = new CurlewClient({ urls: dev.urls, token: adminToken, timeoutMs: WAIT_OPTIONS.timeout });
      const query = reader.query<{ acceptedCount: number }[]>("exportDrivers", { fromId: "a", toId: "b" });
      return (await query.finally(() => reader.close()))[0]?.acceptedCount;
    };

    const proxies = dev.urls.map((url) => new NodeProxy(url));
    for (const proxy of proxies) onTestFinished(() => proxy.close());
    const listLinks = () => proxies.flatMap((proxy) => [...proxy.links]);
    const setReachable = (isReachable: boolean) => {
      for (const proxy of proxies) proxy.isRefusing = !isReachable;
    };
    const directory = createDirectory();
    writeFileSync(join(directory, "token"), await dev.mintToken("1h", "driver"));
    const urls = await Promise.all(proxies.map((proxy) => proxy.listen()));
    const driverArguments = [urls.join(), "ann", join(directory, "token"), join(directory, "store"), "1"];
    const lines: string[] = [];
    let driver = startDriver(driverArguments, lines);
    const restartDriver = async () => {
      await driver.killDriver();
      driver = startDriver(driverArguments, lines);
    };
    const runRound = async (triggerPrefix: string, injectFault: () => unknown) => {
      await Promise.all([driver.waitForLine(triggerPrefix).then(injectFault), createJobs()]);
      await Promise.all([driver.waitForLine(`accepted ${jobCount}`), createJob()]);
      expect(await countAccepted()).toBe(jobCount);
    };

    const leader = await dev.cluster.waitForLeader(3);
    await runRound("saved", () => dev.cluster.killNode(leader.name));
    await runRound("saved", () => {
      for (const link of listLinks()) link.dropsRequests = link.dropsReplies = true;
      setReachable(false);
      setTimeout(() => setReachable(true), 3_000);
    });
    for (const triggerPrefix of ["saved", "accepted"]) await runRound(triggerPrefix, restartDriver);
    // The driver dies while its call has committed unanswered, and then while its call has not arrived.
    for (const direction of ["dropsReplies", "dropsRequests"] as const) {
      const jobId = jobCount;
      setReachable(false);
      const requestArrival = new Promise<void>((resolve) => {
        for (const link of listLinks())
          link.onRequest = (bytes) => {
            // A ping is shorter.
            if (bytes.length < 64) return;
            link[direction] = true;
            resolve();
          };
      });
      await Promise.all([requestArrival, createJob()]);
      await expect.poll(countAccepted, WAIT_OPTIONS).toBe(direction === "dropsReplies" ? jobCount : jobId);
      await restartDriver();
      await driver.waitForLine(`restored ${jobId}`);
      setReachable(true);
      await driver.waitForLine(`accepted ${jobId}`);
      await runRound("saved", () => {});
    }
    // A second run of any call would have failed with `not_open`.
    expect(lines.filter((line) => line.startsWith("failed"))).toEqual([]);
  },
);

test.runIf(HAS_KOTLIN)("the jar and generated code work outside the checkout", async () => {
  const appDirectory = join(REPOSITORY_DIRECTORY, "crates/curlew/tests/typed_app");
  const dev = await startDevCluster(appDirectory, 1);
  onTestFinished(dev.stop);
  const directory = createDirectory();
  copyFileSync(join(REPOSITORY_DIRECTORY, "target/kotlin-tests/curlew.jar"), join(directory, "curlew.jar"));
  copyFileSync(join(appDirectory, "Inference.kt"), join(directory, "Inference.kt"));
  const codegenArguments = ["codegen", appDirectory, `--output=${join(directory, "Api.kt")}`];
  await expect(runCurlew(...codegenArguments, "--package=a;b")).rejects.toThrow("--package is");
  await runCurlew(...codegenArguments);
  await runCurlew(
    "codegen",
    join(REPOSITORY_DIRECTORY, "examples/dispatch"),
    `--output=${directory}/Dispatch.kt`,
    "--package=com.example.dispatch",
  );
  const tlsUrl = await startTlsProxy(dev.urls[0] as string, directory);
  const script = `source sdk/kotlin/environment && cd "$0" && jars=curlew.jar:$KOTLIN_LIBRARIES &&
    kotlinc -Werror -classpath "$jars" -d app.jar *.kt && java -classpath "app.jar:$jars" InferenceKt "$1" store "$2" certificate`;
  await promisify(execFile)("bash", ["-c", script, directory, ...dev.urls, tlsUrl], {
    cwd: REPOSITORY_DIRECTORY,
  });
});
