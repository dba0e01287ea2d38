// Which frames end the pause of the timeouts that an upload causes.

import { expect, onTestFinished, test, vi } from "vitest";
import { createPosition, Harness, settleCall } from "./harness.ts";

const LARGE_ARGS = { text: "x".repeat(100_000) };

test("replies to earlier calls during an upload cause no timeout and no ping", async () => {
  const harness = new Harness({ timeoutMs: 2_000 });
  const socket = await harness.acceptConnection();
  for (let index = 0; index < 10; index++) settleCall(harness.client.query("get"));
  const outcome = settleCall(harness.client.mutate("upload", LARGE_ARGS));
  for (const { id } of socket.takeFrames("query")) {
    socket.deliverFrame({ progress: {} });
    socket.deliverFrame({ reply: { id, result: null, ...createPosition(1) } });
    await vi.advanceTimersByTimeAsync(400);
  }
  expect(socket.takeFrames("ping")).toEqual([]);
  for (const { id } of socket.takeFrames("mutate"))
    socket.deliverFrame({ reply: { id, result: "done", ...createPosition(2) } });
  expect(await outcome).toBe("done");
});

test("a large call that is refused again and again times out", async () => {
  // With these backoffs no attempt is unanswered at the timeout, which would make the outcome unknown.
  const random = vi.spyOn(Math, "random").mockReturnValue(0.5);
  onTestFinished(() => random.mockRestore());
  const harness = new Harness({ urls: ["http://a:1"], timeoutMs: 2_000 });
  const socket = await harness.acceptConnection();
  const onSettled = vi.fn();
  settleCall(harness.client.mutate("upload", LARGE_ARGS)).then(onSettled);
  for (let step = 0; step < 25; step++) {
    for (const { id } of socket.takeFrames("mutate")) {
      socket.deliverFrame({ progress: {} });
      socket.refuseRequest(id, "unavailable");
    }
    await vi.advanceTimersByTimeAsync(100);
  }
  expect(onSettled.mock.calls).toMatchObject([[{ code: "unavailable" }]]);
});
