// A storage and clients for the tests of `persistence`.

import { expect, vi } from "vitest";
import { type ClientOptions, ClientStore, type PersistenceOptions } from "../../src/index.ts";
import { createPosition, type FakeSocket, Harness } from "./harness.ts";

export class TestStorage {
  isFailing = false;

  constructor(public text: string | null = null) {}

  getItem(): string | null {
    return this.text;
  }

  async setItem(_key: string, text: string): Promise<void> {
    if (this.isFailing) throw new Error("the disk is full");
    this.text = text;
  }
}

export async function startClient(
  storage: TestStorage,
  options: Partial<PersistenceOptions> = {},
  token: ClientOptions["token"] = "opaque",
): Promise<Harness> {
  const store = await ClientStore.open(storage, "key");
  return new Harness({ token, persistence: { store, ...options }, onListenerError: () => {} });
}

export function startAnn(storage: TestStorage, options?: Partial<PersistenceOptions>): Promise<Harness> {
  return startClient(storage, options, createToken("ann"));
}

export function connectAnn(harness: Harness): Promise<FakeSocket> {
  return harness.acceptConnection({ subject: "ann" });
}

/** Answers mutations until no more are sent, and returns their frames. */
export async function commitMutations(socket: FakeSocket) {
  const committedFrames = [];
  for (;;) {
    await vi.advanceTimersByTimeAsync(200);
    const frames = socket.takeFrames("mutate");
    if (frames.length === 0) return committedFrames;
    for (const { id, name } of frames)
      socket.deliverFrame({ reply: { id, result: name, ...createPosition(9) } });
    committedFrames.push(...frames);
  }
}

export async function commitNames(harness: Harness): Promise<string[]> {
  return (await commitMutations(await connectAnn(harness))).map(({ name }) => name);
}

export async function readAppState(storage: TestStorage): Promise<unknown> {
  return (await ClientStore.open(new TestStorage(storage.text), "key")).appState;
}

export function createToken(subject: string, iss?: string): string {
  return `header.${Buffer.from(JSON.stringify({ iss, sub: subject })).toString("base64url")}.signature`;
}

/** Runs the fake timers while the client writes, which may be to real files. */
export async function waitForSave({ client }: Harness): Promise<void> {
  const save = client.saveState();
  const onSettled = vi.fn();
  save.then(onSettled, onSettled);
  await vi.waitUntil(() => onSettled.mock.calls.length > 0, { interval: 1, timeout: 30_000 });
  await save;
}

/** The last write must end within `maxElapsedMs` of fake time. Real files need `Infinity`. */
export async function closeClient(harness: Harness, maxElapsedMs = 100): Promise<void> {
  const startMs = Date.now();
  harness.client.close();
  await waitForSave(harness);
  expect(Date.now() - startMs).toBeLessThanOrEqual(maxElapsedMs);
}
