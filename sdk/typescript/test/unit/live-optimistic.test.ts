// An optimistic update shows at once, never applies twice and never disappears before its mutation shows.

import { expect, test, vi } from "vitest";
import type { OptimisticStore, QueryCall } from "../../src/index.ts";
import { LAST_MUTATION_ID_QUERY as LAST_ID } from "../../src/protocol.ts";
import { createRandom, createRange } from "../cluster/local-cluster.ts";
import { createErrorBody, createPosition } from "./harness.ts";
import { LiveHarness, trackOutcome } from "./live-harness.ts";

const NAMES: QueryCall<string[]> = { name: "names" };

async function watchNames() {
  const onListenerError = vi.fn();
  const harness = await LiveHarness.connect({ onListenerError });
  const names = harness.watchQuery<string[]>("names");
  harness.deliverResults(1, { names: [] });
  const mutate = (optimistic: (store: OptimisticStore) => void) => {
    const call = trackOutcome(harness.client.mutate("write", {}, { optimistic, timeoutMs: Infinity }));
    return { call, id: harness.takeMutationId() };
  };
  const addName = (name: string) => mutate((store) => store.update(NAMES, (rows) => [...rows, name]));
  /** Returns the different results so far, with `?` after an optimistic one. */
  const listResults = () =>
    names.snapshots
      .map(({ result, isOptimistic }) => `${result}${isOptimistic ? "?" : ""}`)
      .filter((text, index, texts) => text !== texts[index - 1]);
  return { harness, names, mutate, addName, listResults, onListenerError };
}

test("an update shows at once and on top of later results, until one reflects its mutation", async () => {
  const { harness, names, addName, listResults } = await watchNames();
  const { id } = addName("mine");
  expect(names.getSnapshot()).toMatchObject({ status: "live", result: ["mine"], committedResult: [] });
  harness.deliverResults(2, { names: ["a"], [LAST_ID]: 0 });
  harness.commitMutation(id, 4);
  harness.deliverResults(3, { names: ["a", "b"] });
  await harness.advanceTime(300);
  harness.deliverResults(4, { names: ["a", "b", "mine"], [LAST_ID]: id });
  expect(listResults()).toEqual(["", "mine?", "a,mine?", "a,b,mine?", "a,b,mine"]);
});

test("a result that overtakes the reply does not get the update again", async () => {
  const { harness, addName, listResults } = await watchNames();
  const [first, second] = [addName("a"), addName("b")];
  harness.deliverResults(2, { names: ["a"], [LAST_ID]: first.id });
  harness.deliverResults(3, { names: ["a", "b"], [LAST_ID]: second.id });
  expect(listResults()).toEqual(["", "a?", "a,b?", "a,b"]);
});

test("without the last mutation's id, every query waits for the reply, and is not live after 1 s", async () => {
  const { harness, names, addName, listResults } = await watchNames();
  const count = harness.watchQuery("count");
  harness.deliverResults(1, { count: 0 });
  const { id } = addName("a");
  harness.refuseWatch(LAST_ID, "request_too_large");
  harness.deliverResults(2, { names: ["a"], count: 1 });
  harness.deliverResults(3, { count: 2 });
  await harness.advanceTime(1_000);
  expect(count.getSnapshot()).toMatchObject({ status: "reloading", result: 0 });
  harness.commitMutation(id, 2);
  expect(count.getSnapshot()).toMatchObject({ status: "live", result: 2 });
  expect([names.getSnapshot().status, listResults()]).toEqual(["live", ["", "a?", "a"]]);
});

test("a late result from before the mutation keeps the update", async () => {
  const { harness, addName, listResults } = await watchNames();
  const { id } = addName("mine");
  harness.markBehind("names");
  harness.deliverResults(5, { [LAST_ID]: id });
  harness.deliverResults(2, { names: ["a"] }, true);
  harness.commitMutation(id, 3);
  harness.deliverResults(3, { names: ["a", "mine"] }, true);
  expect(listResults()).toEqual(["", "mine?", "a,mine?", "a,mine"]);
});

test("an update outlasts the connection that lost its reply, and applies once on the next", async () => {
  const { harness, addName, listResults } = await watchNames();
  const { id } = addName("a");
  harness.deliverResults(2, { names: ["a"] });
  await harness.acceptConnection();
  harness.deliverResults(2, { names: ["a"] });
  harness.deliverResults(2, { [LAST_ID]: id });
  expect(listResults()).toEqual(["", "a?", "a"]);
});

test("a new history ends the update of a mutation that the old one committed", async () => {
  const { harness, addName, listResults } = await watchNames();
  harness.commitMutation(addName("a").id, 9);
  await harness.acceptConnection({ epoch: "e2" });
  harness.deliverResults(1, { names: ["restored"] });
  expect(listResults()).toEqual(["", "a?", "restored"]);
});

test("a refusal or a rejection ends only its own update", async () => {
  const { harness, addName, listResults } = await watchNames();
  const [refused, rejected] = [addName("a"), addName("b"), addName("c")];
  harness.socket.refuseRequest(refused.id, "access_denied");
  const error = createErrorBody("procedure_failed", "rejected");
  harness.socket.deliverFrame({ reply: { id: rejected.id, error, ...createPosition(2) } });
  await harness.advanceTime(250);
  expect([refused.call.outcome, rejected.call.outcome]).toEqual(["access_denied", "procedure_failed"]);
  expect(listResults()).toEqual(["", "a?", "a,b?", "a,b,c?", "b,c?", "c?"]);
});

test("a query that is watched later gets the pending update, and one without a listener has none", async () => {
  const { harness, names, addName } = await watchNames();
  addName("a");
  names.unsubscribe();
  await harness.advanceTime(0);
  expect(names.getSnapshot()).toMatchObject({ result: [], isOptimistic: false });
  const later = harness.watchQuery("names");
  harness.deliverResults(1, { names: [], [LAST_ID]: 0 });
  expect(later.snapshots).toMatchObject([{ result: ["a"], isOptimistic: true }]);
});

test("a faulty update changes no committed result", async () => {
  const { harness, names, mutate, onListenerError } = await watchNames();
  const failure = Object.assign(new Error("the update failed"), { code: "thrown" });
  const throwFailure = () => {
    throw failure;
  };
  const unsent = mutate(throwFailure);
  mutate((store) => {
    store.update(NAMES, throwFailure);
    store.update(NAMES, (() => undefined) as never);
    store.update(NAMES, (rows) => Object.assign(rows, ["in place"]));
  });
  await harness.advanceTime(0);
  expect([unsent.id, unsent.call.outcome]).toEqual([undefined, "thrown"]);
  expect(names.getSnapshot()).toMatchObject({ result: ["in place"], committedResult: [] });
  expect(onListenerError).toHaveBeenCalledTimes(2);
});

test.each(createRange(1, 100))(
  "every snapshot has each mutation once, in any order of frames (seed %i)",
  async (seed) => {
    const { drawInteger } = createRandom(seed * 7_919);
    const { harness, names, addName } = await watchNames();
    const log: { name: string; id?: number }[] = [];
    const uncommitted: typeof log = [];
    const unsentReplies: [id: number, seq: number][] = [];
    const calls: { outcome: unknown }[] = [];
    const deliveredSeqs = { names: 1, group: 1 };
    const group = new Set(["names"]);
    let mutationCount = 0;
    const mismatches: unknown[] = [];
    const listEntries = (seq: number) => log.slice(0, seq - 1);
    names.query.subscribe(() => {
      const { result = [], committedResult, seq } = names.getSnapshot();
      const expected = [createRange(1, mutationCount), listEntries(seq).map(({ name }) => name)];
      const actual = [result.filter((name) => name !== "other").map(Number), committedResult];
      if (JSON.stringify(actual) !== JSON.stringify(expected)) mismatches.push({ actual, expected });
    });
    const getResult = (name: string, seq: number) =>
      name === LAST_ID
        ? Math.max(0, ...listEntries(seq).map(({ id = 0 }) => id))
        : listEntries(seq).map((entry) => entry.name);
    const drawSeq = (lowestSeq: number) => lowestSeq + drawInteger(log.length + 2 - lowestSeq);
    const advanceGroup = (seq = drawSeq(Math.max(deliveredSeqs.names, deliveredSeqs.group))) => {
      deliveredSeqs.group = seq;
      if (group.has("names")) deliveredSeqs.names = seq;
      harness.deliverResults(seq, Object.fromEntries([...group].map((name) => [name, getResult(name, seq)])));
    };
    const commitNext = () => {
      for (const entry of uncommitted.splice(0, 1))
        unsentReplies.push([entry.id as number, log.push(entry) + 1]);
    };
    const sendReply = () => {
      for (const reply of unsentReplies.splice(drawInteger(2), 1)) harness.commitMutation(...reply);
    };
    const toggleMembership = (name: string) => {
      if (group.delete(name)) return harness.markBehind(name);
      group.add(name);
      advanceGroup();
    };
    const actions = [
      () => {
        const name = String(++mutationCount);
        const { id, call } = addName(name);
        uncommitted.push({ name, id });
        calls.push(call);
      },
      () => log.push({ name: "other" }),
      commitNext,
      sendReply,
      () => advanceGroup(),
      () => toggleMembership("names"),
      () => toggleMembership(LAST_ID),
      () => harness.advanceTime(drawInteger(400)),
      () => {
        if (group.has("names")) return;
        deliveredSeqs.names = drawSeq(deliveredSeqs.names);
        harness.deliverResults(deliveredSeqs.names, { names: getResult("names", deliveredSeqs.names) }, true);
      },
      async () => {
        if (drawInteger(3) > 0) return;
        await harness.acceptConnection();
        group.clear();
        deliveredSeqs.names = deliveredSeqs.group = log.length + 1;
      },
    ];
    for (let step = 0; step < 200; step++) await actions[step === 0 ? 0 : drawInteger(actions.length)]?.();
    while (uncommitted.length > 0) commitNext();
    while (unsentReplies.length > 0) sendReply();
    group.add("names").add(LAST_ID);
    advanceGroup(log.length + 1);
    await harness.advanceTime(0);
    expect(mismatches).toEqual([]);
    expect(names.getSnapshot()).toMatchObject({ status: "live", isOptimistic: false });
    expect(calls).toEqual(Array(mutationCount).fill({ outcome: "done" }));
  },
);

test("a client stays closed if a listener closes it at the loss of the connection", async () => {
  const { harness, names } = await watchNames();
  const optimistic = (store: OptimisticStore) => store.update(NAMES, () => ["mine"]);
  trackOutcome(harness.client.mutate("write", {}, { optimistic, retry: false }));
  names.query.subscribe(() => names.getSnapshot().isOptimistic || harness.client.close());
  harness.socket.onclose?.();
  await harness.advanceTime(5_000);
  expect(harness.client.state.status).toBe("closed");
  expect(harness.sockets).toHaveLength(1);
});

test("an update stays while its watch is refused as overloaded, also after the commit", async () => {
  const { harness, names, addName, listResults } = await watchNames();
  const { id } = addName("mine");
  await harness.acceptConnection();
  harness.refuseWatch("names", "overloaded");
  harness.deliverResults(1, { [LAST_ID]: 0 });
  expect(names.getSnapshot()).toMatchObject({ status: "failed", result: ["mine"] });
  harness.commitMutation(id, 2);
  await harness.advanceTime(1_000);
  harness.deliverResults(2, { names: ["mine"], [LAST_ID]: id });
  expect(listResults()).toEqual(["", "mine?", "mine"]);
});

test("a late result keeps the update of a mutation that committed while its query had failed", async () => {
  const { harness, names, addName, listResults } = await watchNames();
  harness.deliverUpdates(2, { names: { error: createErrorBody("procedure_failed") } });
  const { id } = addName("mine");
  harness.markBehind("names");
  harness.deliverResults(5, { [LAST_ID]: id });
  harness.commitMutation(id, 4);
  await harness.advanceTime(300);
  expect(names.getSnapshot()).toMatchObject({ status: "failed", result: [], isOptimistic: false });
  harness.deliverResults(3, { names: ["a"] }, true);
  harness.deliverResults(4, { names: ["a", "mine"] }, true);
  expect(listResults()).toEqual(["", "a,mine?", "a,mine"]);
});

test("a failed query releases a committed update once its error is as new", async () => {
  const { harness, addName } = await watchNames();
  harness.deliverUpdates(2, { names: { error: createErrorBody("procedure_failed") } });
  const { id } = addName("mine");
  harness.deliverResults(3, { [LAST_ID]: id });
  harness.commitMutation(id, 3);
  await harness.advanceTime(300);
  // No gateway sends a result from before the error. It shows whether the update is still stored.
  harness.deliverResults(2, { names: ["a"] }, true);
  expect(harness.watchQuery("names").getSnapshot().isOptimistic).toBe(false);
});
