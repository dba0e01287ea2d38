// Open bugs of saved state. Each test asserts the right behaviour.

import { describe, expect, test, vi } from "vitest";
import { ClientStore } from "../../src/index.ts";
import { expectKnownIssue } from "../known-issue.ts";
import { createPosition, Harness, settleCall } from "./harness.ts";
import {
  closeClient,
  commitMutations,
  connectAnn,
  createToken,
  readAppState,
  startAnn,
  startClient,
  TestStorage,
} from "./saved-state.ts";

describe("known issue", () => {
  test("a listener that closes the client and then applies its event loses no event", async () => {
    const storage = new TestStorage();
    const startListener = (seqs: number[], onEvent: (event: { seq: number }) => void) =>
      startAnn(storage, { captureState: () => seqs, subscriptions: [{ rooms: "feed", onEvent }] });
    const firstSeqs: number[] = [];
    const first = await startListener(firstSeqs, ({ seq }) => {
      first.client.close();
      firstSeqs.push(seq);
    });
    const firstSocket = await connectAnn(first);
    firstSocket.deliverFrame({ joined: { id: 1, ...createPosition(1) } });
    firstSocket.deliverEvent("feed", 2);
    await vi.advanceTimersByTimeAsync(100);
    expect(firstSeqs).toEqual([2]);

    const seqs = (await readAppState(storage)) as number[];
    const socket = await connectAnn(await startListener(seqs, ({ seq }) => seqs.push(seq)));
    const resumes = socket.takeFrames("resume");
    expect(resumes).toHaveLength(1);
    for (const { id, cursor } of resumes) {
      socket.deliverFrame({ joined: { id, ...createPosition(2) } });
      if (cursor === createPosition(1).cursor) socket.deliverEvent("feed", 2);
    }
    expectKnownIssue(() => expect(seqs).toEqual([2]));
  });

  test("a mutation of a client that never gets a token does not run as the store's earlier user", async () => {
    const storage = new TestStorage();
    const startStaff = () => startClient(storage, {}, createToken("ann", "staff"));
    const staff = await startStaff();
    await staff.acceptConnection({ subject: "staff:ann" });
    await closeClient(staff);
    const token = () => Promise.reject(new Error("offline"));
    const driver = new Harness({ token, persistence: { store: await ClientStore.open(storage, "key") } });
    settleCall(driver.client.mutate("foreign"));
    await vi.advanceTimersByTimeAsync(1_000);
    await closeClient(driver);
    const next = await startStaff();
    settleCall(next.client.mutate("own"));
    const frames = await commitMutations(await next.acceptConnection({ subject: "staff:ann" }));
    const names = frames.map(({ name }) => name);
    expect(names).toContain("own");
    expectKnownIssue(() => expect(names).toEqual(["own"]));
  });

  test("a restored mutation that has timed out cannot commit after the new client's own", async () => {
    const storage = new TestStorage();
    const first = await startAnn(storage);
    settleCall(first.client.mutate("restored", {}, { timeoutMs: 500 }));
    await closeClient(first);
    const onRestoredMutation = vi.fn();
    const second = await startAnn(storage, { onRestoredMutation });
    const socket = await connectAnn(second);
    await vi.advanceTimersByTimeAsync(200);
    const [restored] = socket.takeFrames("mutate");
    expect(restored?.name).toBe("restored");
    settleCall(second.client.mutate("own"));
    await vi.advanceTimersByTimeAsync(600);
    expect(onRestoredMutation.mock.calls[0]?.[0].error.outcome).toBe("unknown");
    // Nothing has been answered, so a frame of another session can overtake the restored mutation.
    const overtaking = socket.takeFrames("mutate").filter(({ session }) => session !== restored?.session);
    expectKnownIssue(() => expect(overtaking).toEqual([]));
  });
});
