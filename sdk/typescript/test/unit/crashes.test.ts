// An application that crashes at a seeded write, again and again, against a model of the cluster's sessions.

import { expect, test, vi } from "vitest";
import { ClientStore, type CurlewError } from "../../src/index.ts";
import { createRandom, createRange } from "../cluster/local-cluster.ts";
import { createErrorBody, createPosition, type FakeSocket, Harness } from "./harness.ts";
import { createToken, TestStorage } from "./saved-state.ts";

const SEED_COUNT = 60;
const RUN_COUNT = 10;
const STEP_MS = 10;

type Random = ReturnType<typeof createRandom>;

interface AppState {
  submittedCount: number;
  outcomes: [value: number, outcome: string][];
  events: unknown[];
}

/** Each commit emits its value to the room `feed`. It refuses some first attempts, and runs any resend. */
class ClusterModel {
  readonly committedValues: number[] = [];
  private readonly sessions = new Map<string, { highestId: number; lowestId: number; ids: Set<number> }>();
  private readonly attemptedValues = new Set<number>();
  private readonly streamSeqs = new Map<FakeSocket, number>();

  constructor(private readonly random: Random) {}

  serveSocket(socket: FakeSocket): void {
    const { committedValues } = this;
    for (const { id, cursor } of socket.takeFrames("resume")) {
      this.streamSeqs.set(socket, Number(cursor.split("-")[1]));
      socket.deliverFrame({ joined: { id, ...createPosition(committedValues.length) } });
    }
    for (const { id } of socket.takeFrames("join")) {
      this.streamSeqs.set(socket, committedValues.length);
      socket.deliverFrame({
        joined: { id, result: committedValues, ...createPosition(committedValues.length) },
      });
    }
    for (const { id, session, lowest, args } of socket.takeFrames("mutate")) {
      const error = this.runMutation(session, id, lowest, (args as { value: number }).value);
      socket.deliverFrame({
        reply: error ? { id, error } : { id, ...createPosition(committedValues.length) },
      });
    }
    const seq = this.streamSeqs.get(socket) ?? Infinity;
    if (seq >= committedValues.length) return;
    this.streamSeqs.set(socket, seq + 1);
    socket.deliverFrame({ events: { room: "feed", items: [[seq + 1, 0, "added", committedValues[seq]]] } });
  }

  private runMutation(sessionId: string, id: number, lowest: number, value: number) {
    const session = this.sessions.get(sessionId) ?? { highestId: 0, lowestId: 0, ids: new Set() };
    this.sessions.set(sessionId, session);
    if (id < session.lowestId) return createErrorBody("call_expired", "unknown");
    if (session.ids.has(id)) return undefined;
    if (id < session.highestId) return createErrorBody("call_skipped");
    const isFirstAttempt = !this.attemptedValues.has(value);
    this.attemptedValues.add(value);
    if (isFirstAttempt && this.random.drawInteger(4) === 0) return createErrorBody("paused");
    Object.assign(session, { highestId: id, lowestId: Math.max(session.lowestId, lowest) });
    session.ids.add(id);
    this.committedValues.push(value);
    return undefined;
  }
}

/** One process, which crashes just before or after one of its writes. */
class CrashingStorage extends TestStorage {
  hasCrashed = false;
  /** Each write has two steps. */
  remainingStepCount = Infinity;

  override async setItem(key: string, text: string): Promise<void> {
    await new Promise((resolve) => setTimeout(resolve, STEP_MS));
    await this.runStep();
    await super.setItem(key, text);
    await this.runStep();
  }

  private async runStep(): Promise<void> {
    this.hasCrashed ||= this.remainingStepCount-- === 0;
    if (this.hasCrashed) throw new Error("the process has crashed");
  }
}

async function startApplication(storage: CrashingStorage, refusedValues: number[]) {
  const opening = ClientStore.open<AppState>(storage, "key");
  await vi.advanceTimersByTimeAsync(2 * STEP_MS);
  const store = await opening;
  const state = store.appState ?? { submittedCount: 0, outcomes: [], events: [] };
  const recordOutcome = (value: number, error?: CurlewError) => {
    state.outcomes.push([value, error?.outcome ?? "committed"]);
    if (error?.outcome === "not_executed" && !storage.hasCrashed) refusedValues.push(value);
  };
  const subscription = {
    rooms: "feed",
    onJoined: (values: unknown) => state.events.push(...(values as number[])),
    onEvent: ({ data }: { data: unknown }) => state.events.push(data),
    onRemoved: () => state.events.splice(0),
  };
  const harness = new Harness({
    token: createToken("ann"),
    timeoutMs: Infinity,
    onListenerError: () => {},
    persistence: {
      store,
      captureState: () => state,
      subscriptions: [subscription],
      onRestoredMutation: ({ args, error }) => recordOutcome((args as { value: number }).value, error),
    },
  });
  const submitValue = (value = state.submittedCount++) =>
    harness.client.mutate("add", { value }).then(
      () => recordOutcome(value),
      (error) => recordOutcome(value, error),
    );
  return { harness, state, submitValue };
}

/** Returns the value in which two closed clients have saved the mutations 0 and 1. */
async function saveInTwoClients(): Promise<string | null> {
  const storage = new CrashingStorage();
  const applications = [await startApplication(storage, []), await startApplication(storage, [])];
  for (const [value, { harness, state, submitValue }] of applications.entries()) {
    state.submittedCount = applications.length;
    submitValue(value);
    harness.client.close();
  }
  await vi.advanceTimersByTimeAsync(50 * STEP_MS);
  return storage.text;
}

test.for(createRange(1, SEED_COUNT))(
  "each outcome and event is saved exactly once (seed %i)",
  async (seed) => {
    const random = createRandom(seed * 7_919);
    const cluster = new ClusterModel(random);
    const refusedValues: number[] = [];
    let text = await saveInTwoClients();

    for (let run = 0; run < RUN_COUNT; run++) {
      const storage = new CrashingStorage(text);
      const { harness, submitValue } = await startApplication(storage, refusedValues);
      const socket = await harness.acceptConnection({ subject: "ann" });
      storage.remainingStepCount = random.drawInteger(16);
      for (let step = random.drawInteger(40); step > 0 && !storage.hasCrashed; step--) {
        if (random.drawInteger(3) === 0) submitValue();
        await vi.advanceTimersByTimeAsync(STEP_MS);
        // Frames that were sent before a crash still arrive.
        cluster.serveSocket(socket);
      }
      harness.client.close();
      await vi.advanceTimersByTimeAsync(50 * STEP_MS);
      text = storage.text;
    }

    const { harness, state } = await startApplication(new CrashingStorage(text), refusedValues);
    const socket = await harness.acceptConnection({ subject: "ann" });
    for (let step = 0; step < 200; step++) {
      await vi.advanceTimersByTimeAsync(STEP_MS);
      cluster.serveSocket(socket);
    }
    const { committedValues } = cluster;
    const outcomes = state.outcomes.sort(([left], [right]) => left - right);
    expect(outcomes.map(([value]) => value)).toEqual(createRange(0, state.submittedCount));
    expect(committedValues).toEqual(
      outcomes.flatMap(([value, outcome]) => (outcome === "committed" ? value : [])),
    );
    expect(state.events).toEqual(committedValues);
    expect(refusedValues.filter((value) => committedValues.includes(value))).toEqual([]);
  },
);
