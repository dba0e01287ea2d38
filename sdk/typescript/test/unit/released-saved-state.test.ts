// The import of what released libraries saved. The commit in a fixture's name wrote it, and it never changes.

import { expect, test, vi } from "vitest";
import { ClientStore } from "../../src/index.ts";
import { decodeValue, type SavedMutation } from "../../src/stored-value.ts";
import { readFixture } from "../fixtures/read-fixture.ts";
import { CLUSTER_TIME_MS, createPosition } from "./harness.ts";
import { commitMutations, commitNames, startAnn, TestStorage } from "./saved-state.ts";

test.for([
  ["saved-state-4f74857.txt", [0, 1], []],
  ["saved-state-46df65c-version-1.txt", [0, 1], []],
  ["saved-state-46df65c-version-2.txt", [0, 1, 2, 3], [-1]],
] as const)("%s is imported once, with its call ids", async ([name, sentValues, failedValues]) => {
  const text = readFixture(name);
  const storage = new TestStorage(text);
  const { appState } = await ClientStore.open(storage, "key");
  expect(appState).toEqual({ offers: ["a"], total: 2n ** 60n, photo: Uint8Array.of(0, 255) });
  expect(storage.text).toBe(text);

  const onRestoredMutation = vi.fn();
  const harness = await startAnn(storage, {
    subscriptions: [{ rooms: "ledger:imported" }],
    onRestoredMutation,
  });
  const socket = await harness.acceptConnection({ subject: "ann", timeMs: CLUSTER_TIME_MS + 60_000 });
  const [resume] = socket.takeFrames("resume");
  expect(resume).toMatchObject({ rooms: ["ledger:imported"], cursor: "cursor-7" });
  socket.deliverFrame({ joined: { id: resume?.id ?? 0, ...createPosition(7) } });
  const frames = await commitMutations(socket);
  expect(frames).toMatchObject(sentValues.map((value) => ({ args: { value } })));
  const savedCalls = decodeValue<{ mutations: SavedMutation[] }>(text).mutations.filter(
    ({ body }) => !body.failure,
  );
  expect(frames).toMatchObject(
    savedCalls.map(({ id, body }) => ({ id, session: body.session, ...body.firstSend })),
  );
  expect(onRestoredMutation.mock.calls.flat()).toMatchObject([
    ...failedValues.map((value) => ({ args: { value }, error: { outcome: "not_executed" } })),
    ...sentValues.map((value) => ({ args: { value }, result: "append" })),
  ]);
  expect(await commitNames(await startAnn(new TestStorage(storage.text)))).toEqual([]);
});

test.for(["", "null", "{", '{"version":4}'])(
  "the value %j is refused and kept, until it is removed",
  async (text) => {
    const storage = new TestStorage(text);
    await expect(ClientStore.open(storage, "key")).rejects.toThrow(/JSON|version/);
    expect(storage.text).toBe(text);
    await ClientStore.remove(storage, "key");
    expect((await ClientStore.open(storage, "key")).appState).toBeUndefined();
  },
);
