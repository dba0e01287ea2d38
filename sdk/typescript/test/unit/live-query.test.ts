// The results and statuses of live queries, and what a mutation waits for.

import { expect, test, vi } from "vitest";
import { ClientStore, LiveQuery, type OptimisticStore } from "../../src/index.ts";
import { createErrorBody } from "./harness.ts";
import { LiveHarness, trackOutcome } from "./live-harness.ts";
import { TestStorage } from "./saved-state.ts";

type Job = { id: number; eta?: number };

async function watchJobs(options: Parameters<typeof LiveHarness.connect>[0] = {}) {
  const harness = await LiveHarness.connect(options);
  const jobs = harness.watchQuery<Job[]>("jobs");
  harness.deliverResults(5, { jobs: [{ id: 1 }, { id: 2 }] });
  return { harness, jobs };
}

test("no listener sees a job as both open and assigned, also after a reconnect", async () => {
  const harness = await LiveHarness.connect();
  const [open, assigned] = [harness.watchQuery<number[]>("open"), harness.watchQuery<number[]>("assigned")];
  harness.deliverResults(1, { open: [7, 8], assigned: [] });
  const seenPairs = new Set<string>();
  for (const { query } of [open, assigned])
    query.subscribe(() => seenPairs.add(`${open.getSnapshot().result}|${assigned.getSnapshot().result}`));
  harness.deliverResults(2, { open: [8], assigned: [7] });
  await harness.acceptConnection();
  harness.deliverResults(3, { assigned: [7, 8] });
  harness.deliverResults(3, { open: [] });
  expect([...seenPairs]).toEqual(["8|7", "|7,8"]);
});

test("a query that a new connection does not answer delays the others by 1 s", async () => {
  const { harness, jobs } = await watchJobs();
  const slow = harness.watchQuery("slow");
  harness.deliverResults(5, { slow: 1 });
  await harness.acceptConnection();
  harness.deliverResults(6, { jobs: [] });
  await harness.advanceTime(999);
  expect(jobs.getSnapshot()).toMatchObject({ status: "reloading", seq: 5 });
  await harness.advanceTime(1);
  expect(jobs.getSnapshot()).toMatchObject({ status: "live", seq: 6, result: [] });
  expect(slow.getSnapshot()).toMatchObject({ status: "reloading", result: 1 });
});

test("unchanged rows keep their identity through a patch, a reconnect and a new subscription", async () => {
  const { harness, jobs } = await watchJobs();
  const second = jobs.getSnapshot().result?.[1];
  harness.deliverUpdates(6, {
    jobs: { patch: { items: [[1, 1], { from: 0, fields: { eta: { set: 4 } } }] } },
  });
  const first = jobs.getSnapshot().result?.[1];
  expect(first).toEqual({ id: 1, eta: 4 });
  await harness.acceptConnection();
  harness.deliverResults(7, { jobs: [{ id: 3 }, { id: 1, eta: 4 }, { id: 2 }, { id: 4 }] });
  jobs.unsubscribe();
  await harness.advanceTime(0);
  jobs.query.subscribe(() => {});
  expect(jobs.getSnapshot()).toMatchObject({ status: "reloading", seq: 7, result: { length: 4 } });
  harness.deliverResults(8, { jobs: [{ id: 1, eta: 4 }, { id: 2 }] });
  expect(jobs.getSnapshot().result?.[0]).toBe(first);
  expect(jobs.getSnapshot().result?.[1]).toBe(second);
});

test("a frame that does not change a query keeps its snapshot and calls no listener", async () => {
  const { harness, jobs } = await watchJobs();
  harness.watchQuery("other");
  harness.deliverResults(6, { other: null });
  expect(jobs.snapshots).toHaveLength(1);
  expect(jobs.getSnapshot()).toBe(jobs.snapshots[0]);
});

test("an application that modifies a result cannot corrupt the next patch", async () => {
  const { harness, jobs } = await watchJobs();
  const rows = jobs.getSnapshot().result as Job[];
  rows.reverse();
  expect(() => Object.assign(rows[0] as Job, { id: 9 })).toThrow(TypeError);
  harness.deliverUpdates(6, { jobs: { patch: { items: [[1, 1]] } } });
  expect(jobs.getSnapshot().result).toEqual([{ id: 2 }]);
});

test("equal calls share one watch, which ends with the last listener", async () => {
  const harness = await LiveHarness.connect();
  const first = harness.watchQuery("jobs", { zone: 1, limit: 2 });
  harness.deliverResults(1, { jobs: null });
  const second = harness.watchQuery("jobs", { limit: 2, zone: 1, state: undefined });
  expect(second.getSnapshot()).toBe(first.getSnapshot());
  first.unsubscribe();
  await harness.advanceTime(0);
  expect(second.snapshots).toMatchObject([{ status: "live", result: null }]);
  expect([harness.takeWatchedCalls().length, harness.socket.takeFrames("unwatch")]).toEqual([1, []]);
  second.unsubscribe();
  await harness.advanceTime(0);
  expect(harness.socket.takeFrames("unwatch")).toEqual([{ id: harness.getWatchId("jobs") }]);
  harness.deliverResults(2, { jobs: 1 });
  expect(second.getSnapshot()).toMatchObject({ status: "reloading", result: null });
});

test("arguments that JSON spells alike get their own watches", async () => {
  const harness = await LiveHarness.connect();
  for (const id of ["1", 1n, 1]) harness.watchQuery("job", { id });
  expect(harness.socket.takeFrames("watch")).toEqual([
    { id: 1, name: "job", args: { id: "1" } },
    { id: 2, name: "job", args: { id: "1" }, argTypes: "n" },
    { id: 3, name: "job", args: { id: 1 } },
  ]);
});

test.each([
  [{ zone: Number.NaN }, "invalid_arguments"],
  [{ text: "x".repeat(5_000_000) }, "request_too_large"],
])("a call that cannot be sent fails alone (%#)", async (args, code) => {
  const harness = await LiveHarness.connect();
  const { snapshots } = harness.watchQuery("jobs", args);
  await harness.advanceTime(0);
  expect(snapshots).toMatchObject([{ status: "failed", error: { code } }]);
  expect(harness.takeWatchedCalls()).toEqual([]);
});

test("a patch against a result that the connection never delivered is not applied", async () => {
  const { harness, jobs } = await watchJobs();
  await harness.acceptConnection();
  harness.deliverUpdates(6, { jobs: { patch: { items: [[0, 1]] } } });
  await harness.advanceTime(50);
  expect(jobs.getSnapshot()).toMatchObject({ status: "reloading", seq: 5 });
  harness.deliverResults(7, { jobs: [] });
  expect(jobs.getSnapshot()).toMatchObject({ status: "live", result: [] });
});

test("a query that throws stays watched, and a refused one needs a reload", async () => {
  const { harness, jobs } = await watchJobs();
  harness.takeWatchedCalls();
  harness.deliverUpdates(6, { jobs: { error: createErrorBody("procedure_failed", "rejected") } });
  expect(jobs.getSnapshot()).toMatchObject({ status: "failed", seq: 5, error: { seq: 6 } });
  jobs.query.reload();
  harness.deliverResults(7, { jobs: [] });
  expect(jobs.getSnapshot()).toMatchObject({ status: "live", seq: 7, error: undefined });

  harness.refuseWatch("jobs", "access_denied");
  await harness.acceptConnection();
  await harness.advanceTime(5_000);
  expect(jobs.getSnapshot()).toMatchObject({ status: "failed", error: { code: "access_denied" } });
  expect(harness.takeWatchedCalls()).toEqual([]);
  jobs.query.reload();
  expect(jobs.getSnapshot().status).toBe("reloading");
  harness.deliverResults(8, { jobs: [{ id: 3 }] });
  expect(jobs.getSnapshot()).toMatchObject({ status: "live", seq: 8 });
});

test.each([
  ["overloaded", "failed"],
  ["unavailable", "reloading"],
])("after %s a query is %s, and is watched again after a backoff", async (code, status) => {
  const { harness, jobs } = await watchJobs();
  harness.takeWatchedCalls();
  harness.refuseWatch("jobs", code);
  expect([jobs.getSnapshot().status, harness.takeWatchedCalls()]).toEqual([status, []]);
  await harness.advanceTime(50);
  harness.deliverResults(6, { jobs: [] });
  expect(jobs.getSnapshot()).toMatchObject({ status: "live", error: undefined });
});

test("a query that is behind shows its late results, and is live only once it rejoins", async () => {
  const { harness, jobs } = await watchJobs();
  harness.markBehind("jobs");
  harness.deliverResults(6, { jobs: [] }, true);
  harness.deliverResults(8);
  harness.deliverUpdates(9, { jobs: {} });
  expect(jobs.snapshots.map(({ status, seq }) => `${status} ${seq}`)).toEqual([
    "live 5",
    "reloading 5",
    "reloading 6",
    "live 9",
  ]);
});

test("a lost connection ends the status live at once, and a new history may lower seq", async () => {
  const { harness, jobs } = await watchJobs();
  const statuses: string[] = [];
  harness.client.onStateChange(() => statuses.push(jobs.getSnapshot().status));
  await harness.acceptConnection({ epoch: "e2" });
  expect(statuses).toEqual(["reloading", "reloading"]);
  harness.answerPings();
  harness.deliverResults(2, { jobs: [] });
  expect(jobs.getSnapshot()).toMatchObject({ status: "live", seq: 2, result: [] });
});

test("a frozen node, a backlog or a lagging gateway ends the status live", async () => {
  const { harness, jobs } = await watchJobs();
  await vi.advanceTimersByTimeAsync(2_499);
  expect(jobs.getSnapshot().status).toBe("live");
  await vi.advanceTimersByTimeAsync(1);
  harness.deliverResults(6, { jobs: [] });
  expect(jobs.getSnapshot()).toMatchObject({ status: "reloading", result: [] });
  harness.answerPings();
  expect(jobs.getSnapshot().status).toBe("live");
  await vi.advanceTimersByTimeAsync(500);
  harness.answerPings(true);
  expect(jobs.getSnapshot().status).toBe("reloading");
});

test("a hidden page and heartbeatMs: Infinity send no probes", async () => {
  for (const isHidden of [false, true]) {
    if (isHidden) vi.stubGlobal("document", { visibilityState: "hidden" });
    const { harness } = await watchJobs(isHidden ? {} : { heartbeatMs: Infinity });
    await vi.advanceTimersByTimeAsync(9_000);
    expect(harness.socket.takeFrames("ping")).toEqual([]);
  }
});

test("a query reads at least what a live query has shown", async () => {
  const { harness } = await watchJobs();
  trackOutcome(harness.client.query("job"));
  expect(harness.socket.takeFrames("query")).toMatchObject([{ after: "cursor-5" }]);
});

test("a mutation resolves once the live queries reflect it, in the order of the replies", async () => {
  const { harness, jobs } = await watchJobs();
  const seenSeqs: number[] = [];
  for (const seq of [6, 8]) {
    harness.client.mutate("write", {}, { timeoutMs: 100 }).then(() => seenSeqs.push(jobs.getSnapshot().seq));
    harness.commitMutation(harness.takeMutationId(), seq);
  }
  await harness.advanceTime(200);
  expect(seenSeqs).toEqual([]);
  harness.deliverResults(7, { jobs: [] });
  await harness.advanceTime(0);
  expect(seenSeqs).toEqual([7]);
  harness.deliverResults(8);
  await harness.advanceTime(0);
  expect(seenSeqs).toEqual([7, 7]);
  expect(jobs.snapshots.map(({ status }) => status)).toEqual(["live", "live"]);
});

test("after 250 ms a mutation resolves, and no query is live until it reflects the mutation", async () => {
  const { harness, jobs } = await watchJobs();
  const mutation = trackOutcome(harness.client.mutate("write"));
  harness.commitMutation(harness.takeMutationId(), 8);
  await harness.advanceTime(249);
  expect([mutation.outcome, jobs.getSnapshot().status]).toEqual(["pending", "live"]);
  await harness.advanceTime(1);
  harness.deliverResults(7, { jobs: [] });
  expect([mutation.outcome, jobs.getSnapshot().status]).toEqual(["done", "reloading"]);
  harness.deliverResults(8);
  expect(jobs.getSnapshot().status).toBe("live");
});

test("a mutation also waits for a query that throws, because it may end the error", async () => {
  const { harness, jobs } = await watchJobs();
  harness.deliverUpdates(6, { jobs: { error: createErrorBody("procedure_failed", "rejected") } });
  const mutation = trackOutcome(harness.client.mutate("write").then(() => jobs.getSnapshot().status));
  harness.commitMutation(harness.takeMutationId(), 8);
  await harness.advanceTime(10);
  harness.deliverResults(8, { jobs: [] });
  await harness.advanceTime(0);
  expect(mutation.outcome).toBe("live");
});

test("a first result that precedes a resolved mutation is not live", async () => {
  const harness = await LiveHarness.connect();
  const jobs = harness.watchQuery("jobs");
  const mutation = harness.client.mutate("write");
  harness.commitMutation(harness.takeMutationId(), 8);
  await mutation;
  harness.deliverResults(7, { jobs: 1 });
  harness.deliverResults(8, { jobs: 2 });
  expect(jobs.snapshots).toMatchObject([{ status: "reloading" }, { status: "live", result: 2 }]);
});

test.each(["loss", "close"])("a mutation that waits keeps its result through a %s", async (event) => {
  const { harness, jobs } = await watchJobs();
  const mutation = trackOutcome(harness.client.mutate("write", {}, { retry: false }));
  harness.commitMutation(harness.takeMutationId(), 8);
  if (event === "close") harness.client.close();
  else harness.socket.onclose?.();
  await vi.advanceTimersByTimeAsync(0);
  expect([mutation.outcome, jobs.getSnapshot().status]).toEqual([
    "done",
    event === "close" ? "failed" : "reloading",
  ]);
});

test("a listener may throw or close the client, which fails every query and leaves no timer", async () => {
  const onListenerError = vi.fn();
  const { harness, jobs } = await watchJobs({ onListenerError });
  jobs.query.subscribe(() => {
    harness.client.close();
    throw new Error("the listener failed");
  });
  harness.deliverResults(6, { jobs: [] });
  const later = new LiveQuery(harness.client, { name: "other" });
  later.subscribe(() => {});
  expect([jobs.snapshots.at(-1)?.status, later.getSnapshot().status]).toEqual(["failed", "failed"]);
  expect(onListenerError).toHaveBeenCalledTimes(2);
  expect(vi.getTimerCount()).toBe(0);
});

test("a mutation that waits stays saved, so that a crash cannot lose its outcome", async () => {
  const storage = new TestStorage();
  const { harness } = await watchJobs({ persistence: { store: await ClientStore.open(storage, "key") } });
  const mutation = trackOutcome(harness.client.mutate("assignJob"));
  await harness.advanceTime(50);
  harness.commitMutation(harness.takeMutationId(), 8);
  await Promise.all([harness.client.saveState(), harness.advanceTime(100)]);
  expect(mutation.outcome).toBe("pending");
  expect(storage.text).toContain("assignJob");
  harness.deliverResults(8);
  await harness.advanceTime(50);
  expect(mutation.outcome).toBe("done");
  expect(storage.text).not.toContain("assignJob");
});

test("the order of keys distinguishes calls only inside an argument", async () => {
  const harness = await LiveHarness.connect();
  harness.watchQuery("rows", { zone: 1, sort: [{ title: 1, id: 1 }] });
  harness.watchQuery("rows", { sort: [{ title: 1, id: 1, fee: undefined }], zone: 1 });
  expect(harness.takeWatchedCalls()).toHaveLength(1);
  harness.watchQuery("rows", { zone: 1, sort: [{ id: 1, title: 1 }] });
  expect(harness.takeWatchedCalls()).toHaveLength(1);
});

test("reordering one live query's result changes neither another's nor a later one", async () => {
  const harness = await LiveHarness.connect();
  const [first, second] = [harness.watchQuery<number[]>("ids"), harness.watchQuery<number[]>("ids")];
  harness.deliverResults(1, { ids: [1, 2] });
  const addId = (id: number) => {
    const optimistic = (store: OptimisticStore) =>
      store.update<number[]>({ name: "ids" }, (ids) => [...ids, id]);
    trackOutcome(harness.client.mutate("add", {}, { optimistic }));
  };
  first.getSnapshot().result?.reverse();
  addId(3);
  first.getSnapshot().result?.reverse();
  expect(second.getSnapshot()).toMatchObject({ committedResult: [1, 2], result: [1, 2, 3] });
  addId(4);
  expect(first.getSnapshot().result).toEqual([1, 2, 3, 4]);
});

test("a live query without a listener keeps the result that an equal one has shown it", async () => {
  const { harness, jobs } = await watchJobs();
  const other = harness.watchQuery("jobs");
  jobs.unsubscribe();
  harness.deliverResults(6, { jobs: [] });
  expect(jobs.getSnapshot().seq).toBe(6);
  other.unsubscribe();
  expect(jobs.getSnapshot()).toMatchObject({ status: "reloading", seq: 6, result: [] });
});

test("a live query keeps its result if an equal one restores an older result", async () => {
  const harness = await LiveHarness.connect();
  const retainResult = async (seq: number) => {
    const watched = harness.watchQuery<number[]>("ids");
    harness.deliverResults(seq, { ids: [seq] });
    watched.unsubscribe();
    await harness.advanceTime(0);
    return watched.query;
  };
  const [older, newer] = [await retainResult(1), await retainResult(2)];
  older.subscribe(() => {});
  expect(newer.getSnapshot()).toMatchObject({ seq: 2, result: [2] });
  newer.subscribe(() => {});
  expect([older, newer].map((query) => query.getSnapshot().result)).toEqual([[2], [2]]);
});
