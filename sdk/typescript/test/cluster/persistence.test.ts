// An application that crashes again and again, with a slow storage, against a real node.

import { setTimeout as sleep } from "node:timers/promises";
import { expect, onTestFinished, test, vi } from "vitest";
import { ClientStore, CurlewClient } from "../../src/node.ts";
import {
  createRange,
  LEDGER_APP_DIRECTORY,
  startDevCluster,
  TEST_TIMEOUT_MS,
  WAIT_OPTIONS,
} from "./local-cluster.ts";

const RUN_COUNT = 12;

vi.setConfig({ testTimeout: TEST_TIMEOUT_MS });

test("a crashed application loses and repeats no mutation, outcome or event", async () => {
  const { urls, mintToken, stop } = await startDevCluster(LEDGER_APP_DIRECTORY, 1);
  onTestFinished(stop);
  const token = await mintToken();
  let savedText: string | undefined;
  let restoredCount = 0;

  async function startApplication() {
    let hasCrashed = false;
    const storage = {
      getItem: () => savedText,
      async setItem(_key: string, text: string) {
        await sleep(2);
        if (!hasCrashed) savedText = text;
        // The process is gone, so nothing that waits for this write ever happens.
        else throw new Error("the process has crashed");
      },
    };
    const initialState = { submittedCount: 0, results: [] as unknown[], events: [] as unknown[] };
    const store = await ClientStore.open<typeof initialState>(storage, "ann");
    const state = store.appState ?? initialState;
    const client = new CurlewClient({
      urls,
      token,
      timeoutMs: Infinity,
      onListenerError: (error) => hasCrashed || console.error(error),
      persistence: {
        store,
        captureState: () => state,
        onRestoredMutation({ result, error }) {
          restoredCount++;
          state.results.push(error ?? result);
        },
        subscriptions: [
          {
            rooms: "ledger:main",
            query: { name: "listValues" },
            onJoined: (values) => state.events.push("joined", ...(values as number[])),
            onEvent: ({ data }) => state.events.push(data),
            onGap: (gap) => state.events.push(gap),
          },
        ],
      },
    });
    onTestFinished(() => client.close());
    const crash = () => {
      hasCrashed = true;
      client.close();
    };
    return { client, state, crash };
  }

  for (let run = 0; run < RUN_COUNT; run++) {
    const { client, state, crash } = await startApplication();
    const recordOutcome = (outcome: unknown) => state.results.push(outcome);
    const targetCount = state.submittedCount + run;
    // Odd runs crash while older calls are answered, and even runs before any connection.
    do {
      client.mutate("append", { value: state.submittedCount++ }).then(recordOutcome, recordOutcome);
      await (run % 2 === 0 ? client.saveState() : sleep(1));
    } while (run % 2 === 1 && state.results.length <= targetCount);
    crash();
  }

  const { client, state } = await startApplication();
  const expected = createRange(0, state.submittedCount);
  const isComplete = () => state.results.length >= expected.length && state.events.length > expected.length;
  await vi.waitUntil(isComplete, WAIT_OPTIONS);
  expect(state).toMatchObject({ results: expected, events: ["joined", ...expected] });
  expect(await client.query("listValues")).toEqual(expected);
  expect(restoredCount).toBeGreaterThanOrEqual(RUN_COUNT / 2);
});
