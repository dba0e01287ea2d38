// The scenarios that disturb only a client's own connection or token, and so share one healthy cluster.

import { afterAll, beforeAll, describe, expect, test, vi } from "vitest";
import {
  type DevCluster,
  LEDGER_APP_DIRECTORY,
  runCurlew,
  startDevCluster,
  TEST_TIMEOUT_MS,
  WAIT_OPTIONS,
} from "../cluster/local-cluster.ts";
import { DRIVER_NAMES } from "./driver.ts";
import { TestedClient } from "./tested-client.ts";

vi.setConfig({ testTimeout: TEST_TIMEOUT_MS, hookTimeout: TEST_TIMEOUT_MS });

let cluster: DevCluster;
/** It accepts the same tokens and has another epoch, like a restored cluster. */
let otherCluster: DevCluster;
/** It has another secret, like a cluster after a rotation. */
let rotatedCluster: DevCluster;

beforeAll(async () => {
  const secret = await runCurlew("secret");
  cluster = await startDevCluster(LEDGER_APP_DIRECTORY, 3, secret);
  otherCluster = await startDevCluster(LEDGER_APP_DIRECTORY, 1, secret);
  rotatedCluster = await startDevCluster(LEDGER_APP_DIRECTORY, 1);
});

afterAll(() => Promise.all([cluster?.stop(), otherCluster?.stop(), rotatedCluster?.stop()]));

/**
 * Submits a mutation that commits while its reply is lost. The client can open no other connection.
 * It stops waiting for the commit once `shouldAbort` returns true.
 */
async function commitWithoutReply(
  client: TestedClient,
  shouldAbort = () => false,
): Promise<{ outcome: Promise<unknown>; isCommitted: boolean }> {
  await client.listValues();
  for (const proxy of client.proxies) proxy.isRefusing = true;
  for (const link of client.listLinks()) link.dropsReplies = true;
  const value = client.appendedCount++;
  const outcome = client.appendValue(value).catch((error) => error);
  const isCommitted = await vi.waitFor(async () => {
    const values = (await client.callDirectly("listValues")) as number[];
    if (!shouldAbort()) expect(values).toContain(value);
    return values.includes(value);
  }, WAIT_OPTIONS);
  client.setReachable(false);
  return { outcome, isCommitted };
}

describe.for(DRIVER_NAMES)("%s", { concurrent: true }, (name) => {
  test("an idle listener notices a dead socket by the missing heartbeats", async (context) => {
    const client = await TestedClient.start(name, cluster, context);
    const copy = await client.joinLedger();
    for (const link of client.listLinks()) link.dropsRequests = link.dropsReplies = true;
    await client.callDirectly("append", { value: client.appendedCount++ });
    await vi.waitUntil(() => copy.values.length > 0, WAIT_OPTIONS);
    await client.checkLedger(copy);
  });

  test("a call leaves a dead socket, whose late close does not affect its replacement", async (context) => {
    const client = await TestedClient.start(name, cluster, context);
    const copy = await client.joinLedger();
    const deadLinks = client.listLinks();
    for (const link of deadLinks) link.dropsRequests = link.dropsReplies = true;
    await client.appendValues(10);
    for (const link of deadLinks) link.destroy();
    await client.appendValues(10);
    await client.checkLedger(copy);
  });

  test("pipelined invalid mutations are each not executed, and the valid ones run in order", async (context) => {
    const client = await TestedClient.start(name, cluster, context);
    const sendInvalid = () =>
      client.sendRequest({ op: "mutate", name: "append", args: { key: 0 } }).catch((error) => error);
    const errors = [sendInvalid(), sendInvalid()];
    const firstAppend = client.appendValues(1);
    errors.push(sendInvalid());
    await Promise.all([firstAppend, client.appendValues(1)]);
    for (const error of await Promise.all(errors))
      expect(error).toMatchObject({ code: "invalid_arguments", outcome: "not_executed" });
    await client.checkLedger();
  });

  test("64-bit integers and bytes are exact, and a larger int is refused", async (context) => {
    const client = await TestedClient.start(name, cluster, context);
    for (const big of ["-9223372036854775808", "9223372036854775807", "9007199254740993", "0"]) {
      const count = Number.MAX_SAFE_INTEGER;
      const result = await client.sendRequest({ op: "echo", big, bytes: [0, 255], count });
      expect(result).toEqual({ big, bytes: "AP8=", count });
    }
    const zero = await client.sendRequest({ op: "echo", big: "0", bytes: [], count: -0 });
    expect(zero).toEqual({ big: "0", bytes: "", count: 0 });
    await expect(client.appendValue(2 ** 53)).rejects.toMatchObject({ code: "invalid_arguments" });
  });

  test("errors have their source, code, outcome and data, and later calls run", async (context) => {
    const client = await TestedClient.start(name, cluster, context);
    const rejection = { source: "app", code: "negative", outcome: "rejected", data: { value: -1 } };
    await expect(client.appendValue(-1)).rejects.toEqual(rejection);
    const refusal = { source: "system", code: "invalid_arguments", outcome: "not_executed" };
    await expect(client.appendValue("1")).rejects.toMatchObject(refusal);
    const join = client.sendRequest({ op: "join", rooms: ["missing:1"], name: "listValues", args: {} });
    await expect(join).rejects.toMatchObject({ code: "unknown_room" });
    await client.appendValues(1);
    await client.checkLedger();
  });

  test("a lost reply gives the stored result, and calls past the window keep their order", async (context) => {
    const client = await TestedClient.start(name, cluster, context);
    const copy = await client.joinLedger();
    const { outcome } = await commitWithoutReply(client);
    const calls = client.appendValues(1_500);
    client.setReachable(true);
    expect(await outcome).toBe(0);
    await calls;
    await client.checkLedger(copy);
  });

  test("a call whose refusal was lost is not_executed once the next one has run", async (context) => {
    const client = await TestedClient.start(name, cluster, context);
    await client.listValues();
    for (const proxy of client.proxies) proxy.isRefusing = true;
    for (const link of client.listLinks()) link.dropsReplies = true;
    const refusal = client.sendRequest({ op: "mutate", name: "append", args: {} }).catch((error) => error);
    const outcome = client.appendValue(0);
    await vi.waitFor(async () => expect(await client.callDirectly("listValues")).toEqual([0]), WAIT_OPTIONS);
    client.setReachable(false);
    client.setReachable(true);
    expect(await refusal).toMatchObject({ code: "call_skipped", outcome: "not_executed" });
    expect(await outcome).toBe(0);
  });

  test("a timeout is unknown after a send, and not_executed without one", async (context) => {
    const client = await TestedClient.start(name, cluster, context, { timeoutMs: 8_000 });
    const { outcome } = await commitWithoutReply(client);
    await client.waitForStatus("reconnecting");
    await expect(client.appendValue(7)).rejects.toMatchObject({
      code: "unavailable",
      outcome: "not_executed",
    });
    expect(await outcome).toMatchObject({ outcome: "unknown" });
    client.setReachable(true);
    await client.waitForStatus("connected");
    await client.appendValues(1);
    await client.checkLedger();
  });

  test("subscriptions share a room, and each resumes or leaves by itself", async (context) => {
    const client = await TestedClient.start(name, cluster, context);
    const first = await client.joinLedger();
    await client.appendValues(2);
    const second = await client.joinLedger();
    await client.appendValues(1);
    await client.checkLedger(first, second);
    first.leave();
    await client.listValues();
    client.setReachable(false);
    await client.callDirectly("append", { value: client.appendedCount++ });
    client.setReachable(true);
    // A query may miss another caller's write until the client has seen its event.
    await vi.waitUntil(() => second.values.length >= client.appendedCount, WAIT_OPTIONS);
    await client.checkLedger(second);
    expect(first.values).toEqual([0, 1, 2]);
  });

  test("a new epoch gives a gap notice, and a sent mutation is not resent", async (context) => {
    const client = await TestedClient.start(name, cluster, context);
    const copy = await client.joinLedger();
    const { outcome } = await commitWithoutReply(client);
    for (const proxy of client.proxies) proxy.targetUrl = otherCluster.urls[0] as string;
    client.setReachable(true);
    expect(await outcome).toMatchObject({ outcome: "unknown" });
    expect(await client.appendValue(7)).toBe(7);
    expect(await client.listValues()).toEqual([7]);
    await vi.waitUntil(() => copy.values.includes(7), WAIT_OPTIONS);
    expect(copy.values[0]).toEqual({ gap: "epoch_changed" });
    expect(copy.values.filter((value) => typeof value === "number")).toEqual([7]);
  });

  test("a token is refreshed before it expires, and a lost role removes the room", async (context) => {
    const fetchToken = () => cluster.mintToken("3s");
    const client = await TestedClient.start(name, cluster, context, { fetchToken });
    const copy = await client.joinLedger();
    await vi.waitUntil(() => client.appendValues(1).then(() => client.tokenRequestCount >= 3), WAIT_OPTIONS);
    await client.checkLedger(copy);
    client.fetchToken = () => cluster.mintToken("1h", "reader");
    const removal = { removed: "access_denied" };
    await vi.waitFor(() => expect(copy.values.at(-1)).toEqual(removal), WAIT_OPTIONS);
    // A gap notice precedes the removal if the old token has expired first, or if the gateway's stream lags.
    expect([[removal], [{ gap: "history_expired" }, removal]]).toContainEqual(
      copy.values.slice(client.appendedCount),
    );
  });

  test("calls that are pending when the token expires commit once after a refresh", async (context) => {
    let token = "";
    const fetchToken = async () => {
      token = await cluster.mintToken("3s");
      return token;
    };
    // On a loaded machine the token can expire before the mutation is sent. A new client then repeats the setup.
    const { client, copy, outcome } = await vi.waitUntil(async () => {
      const client = await TestedClient.start(name, cluster, context, { fetchToken });
      const copy = await client.joinLedger();
      const isDisconnected = () => client.listLinks().every((link) => link.isClosed());
      const { outcome, isCommitted } = await commitWithoutReply(client, isDisconnected);
      client.fetchToken = async () => null;
      return isCommitted && { client, copy, outcome };
    }, WAIT_OPTIONS);
    const laterCalls = client.appendValues(2);
    const observer = await TestedClient.start(name, cluster, context, { token });
    expect(await observer.waitForStatus("closed")).toBe("token_expired");
    client.fetchToken = async () => token;
    client.setReachable(true);
    await vi.waitUntil(
      () => client.states.some(({ detail }) => detail.includes("token_expired")),
      WAIT_OPTIONS,
    );
    client.fetchToken = cluster.mintToken;
    expect(await outcome).toBe(0);
    await laterCalls;
    await client.checkLedger(copy);
  });

  test("a token whose key was removed during an outage is replaced, each time", async (context) => {
    const client = await TestedClient.start(name, cluster, context);
    await client.listValues();
    for (const [value, nextCluster] of [rotatedCluster, cluster].entries()) {
      client.setReachable(false);
      await client.waitForStatus("reconnecting");
      const outcome = client.appendValue(value);
      for (const proxy of client.proxies) proxy.targetUrl = nextCluster.urls[0] as string;
      client.fetchToken = nextCluster.mintToken;
      client.setReachable(true);
      expect(await outcome).toBe(value);
      expect(await client.listValues()).toEqual([value]);
      await client.waitForStatus("connected");
    }
  });

  test("a second invalid token in a row closes the client", async (context) => {
    const client = await TestedClient.start(name, cluster, context, { fetchToken: rotatedCluster.mintToken });
    expect(await client.waitForStatus("closed")).toBe("invalid_token");
    expect(client.tokenRequestCount).toBeGreaterThan(1);
  });

  test("a token of another subject closes the client", async (context) => {
    const fetchToken = () => cluster.mintToken("3s");
    const client = await TestedClient.start(name, cluster, context, { fetchToken });
    await client.appendValues(1);
    client.fetchToken = () => cluster.mintToken("1h", "writer", "bob");
    expect(await client.waitForStatus("closed")).toBe("invalid_token");
    await expect(client.appendValue(1)).rejects.toMatchObject({ outcome: "not_executed" });
  });

  test("requests that were queued before any connection are not sent for another subject", async (context) => {
    const expiredToken = await cluster.mintToken("1s", "writer", "änn>?");
    const observer = await TestedClient.start(name, cluster, context, { token: expiredToken });
    expect(await observer.waitForStatus("closed")).toBe("token_expired");
    const fetchToken = async () => expiredToken;
    const client = await TestedClient.start(name, cluster, context, { fetchToken, isReachable: false });
    await vi.waitUntil(() => client.tokenRequestCount > 0, WAIT_OPTIONS);
    const outcomes = Promise.allSettled([client.appendValue(1), client.listValues(), client.joinLedger()]);
    client.fetchToken = () => cluster.mintToken("1h", "writer", "bob");
    client.setReachable(true);
    const refusal = { reason: { code: "invalid_token", outcome: "not_executed" } };
    expect(await outcomes).toMatchObject([refusal, refusal, refusal]);
    expect(await client.callDirectly("listValues")).toEqual([]);
  });

  test("without the option subject, a mutation does not outlast a failed first fetch", async (context) => {
    const client = await TestedClient.start(name, cluster, context, { fetchToken: async () => null });
    const values = client.listValues();
    await expect(client.appendValue(0)).rejects.toMatchObject({
      code: "invalid_token",
      outcome: "not_executed",
    });
    client.fetchToken = () => cluster.mintToken("1h", "writer", "bob");
    expect(await values).toEqual([]);
    await client.appendValues(1);
  });

  test.for(["änn>?", "bob"])(
    "the option subject binds calls before a token of %s",
    async (subject, context) => {
      const options = { subject: "änn>?", fetchToken: async () => null };
      const client = await TestedClient.start(name, cluster, context, options);
      const outcome = client.appendValue(1).catch((error) => error.code);
      await client.waitForStatus("reconnecting");
      client.fetchToken = () => cluster.mintToken("1h", "writer", subject);
      expect(await outcome).toBe(subject === "bob" ? "invalid_token" : 1);
    },
  );
});
