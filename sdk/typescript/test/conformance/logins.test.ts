// Each documented set-up of outside logins, through each client.

import { spawn } from "node:child_process";
import { generateKeyPairSync, sign } from "node:crypto";
import { once } from "node:events";
import { mkdtemp, readFile, rm, writeFile } from "node:fs/promises";
import { createServer, type Server } from "node:http";
import type { AddressInfo } from "node:net";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { afterAll, beforeAll, describe, expect, test, vi } from "vitest";
import {
  BINARY,
  LEDGER_APP_DIRECTORY,
  REPOSITORY_DIRECTORY,
  runCurlew,
  TEST_TIMEOUT_MS,
  WAIT_OPTIONS,
} from "../cluster/local-cluster.ts";
import { DRIVER_NAMES } from "./driver.ts";
import { TestedClient } from "./tested-client.ts";

vi.setConfig({ testTimeout: TEST_TIMEOUT_MS, hookTimeout: TEST_TIMEOUT_MS });

interface Service {
  issuer: string;
  audience: string;
  subjectPrefix?: string;
}

const guide = await readFile(join(REPOSITORY_DIRECTORY, "docs/guide/logins.md"), "utf8");
const [STAFF, DRIVERS] = JSON.parse(/```json([^`]*)/.exec(guide)?.[1] ?? "") as [Service, Service];
const UNPREFIXED = { issuer: "https://unprefixed.example/", audience: "dispatch", subjectPrefix: "" };
/** The service of `--jwt-issuer`. */
const FLAG_SERVICE = { issuer: "https://flags.example/", audience: "dispatch", subjectPrefix: "" };
const { publicKey, privateKey } = generateKeyPairSync("rsa", { modulusLength: 2048 });

const cleanups: (() => unknown)[] = [];
let loginFileUrl: string;
let flagUrl: string;

function signToken({ issuer, audience }: Service, sub = "ann", lifetimeS = 3_600): string {
  const [iat, roles] = [Math.floor(Date.now() / 1_000), ["writer"]];
  const claims = {
    iss: issuer,
    aud: audience,
    sub,
    roles,
    realm_access: { roles },
    iat,
    exp: iat + lifetimeS,
  };
  const parts = [{ alg: "RS256", kid: "1" }, claims].map((part) => Buffer.from(JSON.stringify(part)));
  const text = parts.map((part) => part.toString("base64url")).join(".");
  return `${text}.${sign("sha256", Buffer.from(text), privateKey).toString("base64url")}`;
}

async function listenOnFreePort(server: Server): Promise<string> {
  await once(server.listen(0, "127.0.0.1"), "listening");
  return `127.0.0.1:${(server.address() as AddressInfo).port}`;
}

/** Starts a cluster of one node with the ledger application, and returns its URL. `curlew dev` takes no login flags. */
async function startNode(directory: string, ...flags: string[]): Promise<string> {
  const dataDirectory = await mkdtemp(join(directory, "node-"));
  const secretFlag = `--secret-file=${join(directory, "secret")}`;
  // Another process can take a port before the node binds it, and the node then exits.
  for (let attemptCount = 1; ; attemptCount++) {
    const servers = [createServer(), createServer()];
    const [address, peerAddress] = await Promise.all(servers.map(listenOnFreePort));
    await Promise.all(servers.map((server) => once(server.close(), "close")));
    const addressFlags = [`--listen=${address}`, `--peer-listen=${peerAddress}`, `--peers=n1=${peerAddress}`];
    const nodeFlags = ["--name=n1", `--data-dir=${dataDirectory}`, secretFlag, ...addressFlags, ...flags];
    const child = spawn(BINARY, ["node", ...nodeFlags], { stdio: "ignore" });
    const exit = once(child, "close");
    cleanups.push(() => Promise.all([child.kill("SIGKILL"), exit]));
    const url = `http://${address}`;
    const initialization = runCurlew("init", `--url=${url}`, secretFlag).then(() => true);
    if (await Promise.race([initialization, exit.then(() => false)])) {
      await runCurlew("deploy", LEDGER_APP_DIRECTORY, `--url=${url}`, secretFlag);
      return url;
    }
    expect(attemptCount, `curlew node ${nodeFlags.join(" ")} exited`).toBeLessThan(3);
  }
}

beforeAll(async () => {
  const directory = await mkdtemp(join(tmpdir(), "curlew-logins-"));
  cleanups.push(() => rm(directory, { recursive: true }));
  const keySet = JSON.stringify({ keys: [{ ...publicKey.export({ format: "jwk" }), kid: "1" }] });
  const keyServer = createServer((_request, response) => response.end(keySet));
  cleanups.push(() => keyServer.close());
  const jwksUrl = `http://${await listenOnFreePort(keyServer)}/`;
  const loginFile = join(directory, "logins.json");
  const services = [STAFF, DRIVERS, UNPREFIXED].map((service) => ({ ...service, jwksUrl }));
  await writeFile(loginFile, JSON.stringify(services));
  await writeFile(join(directory, "secret"), await runCurlew("secret"), { mode: 0o600 });
  loginFileUrl = await startNode(directory, `--login-file=${loginFile}`);
  const flags = [`--jwks-url=${jwksUrl}`, `--jwt-issuer=${FLAG_SERVICE.issuer}`, "--jwt-audience=dispatch"];
  flagUrl = await startNode(directory, ...flags);
});

afterAll(async () => {
  for (const runCleanup of cleanups.reverse()) await runCleanup();
});

function describeCluster(service: Service) {
  return {
    urls: [service === FLAG_SERVICE ? flagUrl : loginFileUrl],
    mintToken: async () => signToken(service),
  };
}

describe.for(DRIVER_NAMES)("%s", { concurrent: true }, (name) => {
  test.for([STAFF, DRIVERS, UNPREFIXED, FLAG_SERVICE])(
    "the tokens of $issuer work fixed or from a provider, with each form of the option subject",
    async (service, context) => {
      const prefixedSubject = `${service.subjectPrefix ?? `${service.issuer}|`}ann`;
      for (const subjectOption of [{}, { subject: "ann" }, { subject: prefixedSubject }]) {
        for (const tokenOption of [{}, { token: signToken(service) }]) {
          const options = { ...subjectOption, ...tokenOption };
          await (await TestedClient.start(name, describeCluster(service), context, options)).appendValues(1);
        }
      }
    },
  );

  test("a prefixed subject outlasts refreshes and reconnects", async (context) => {
    const fetchToken = async () => signToken(STAFF, "ann", 4);
    const client = await TestedClient.start(name, describeCluster(STAFF), context, { fetchToken });
    await vi.waitUntil(() => client.appendValues(1).then(() => client.tokenRequestCount >= 3), WAIT_OPTIONS);
    client.setReachable(false);
    client.setReachable(true);
    await client.appendValues(1);
    await client.checkLedger();
  });

  test.for([true, false])(
    "a call is not sent for another service's user with an equal sub (connected before: %s)",
    async (isReachable, context) => {
      const fetchToken = async () => signToken(STAFF, "ann", isReachable ? 4 : -1);
      const client = await TestedClient.start(name, describeCluster(STAFF), context, {
        fetchToken,
        isReachable,
      });
      if (isReachable) await client.listValues();
      client.setReachable(false);
      await vi.waitUntil(() => client.tokenRequestCount > 0, WAIT_OPTIONS);
      await client.waitForStatus("reconnecting");
      const outcome = client.appendValue(1).catch((error) => error);
      const tokenRequestCount = client.tokenRequestCount;
      client.fetchToken = async () => signToken(DRIVERS);
      if (isReachable) await vi.waitUntil(() => client.tokenRequestCount > tokenRequestCount, WAIT_OPTIONS);
      client.setReachable(true);
      expect(await outcome).toMatchObject({ code: "invalid_token", outcome: "not_executed" });
      expect(await client.callDirectly("listValues")).toEqual([]);
    },
  );

  test.for(["joann", `${DRIVERS.issuer}|ann`])(
    "the option subject %s refuses a token whose sub only ends it",
    async (subject, context) => {
      const client = await TestedClient.start(name, describeCluster(STAFF), context, { subject });
      await expect(client.appendValue(1)).rejects.toMatchObject({ code: "invalid_token" });
    },
  );
});
