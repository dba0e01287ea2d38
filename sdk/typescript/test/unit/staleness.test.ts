// `StalenessMonitor` on a scripted socket.

import { expect, test, vi } from "vitest";
import { LiveList, type Staleness, StalenessMonitor } from "../../src/index.ts";
import { CLUSTER_TIME_MS, createPosition, Harness } from "./harness.ts";

function createMonitor() {
  const harness = new Harness();
  const reports: (Staleness | undefined)[] = [];
  return {
    harness,
    reports,
    monitor: new StalenessMonitor(harness.client, (staleness) => reports.push(staleness)),
  };
}

test("a silent node is reported with the time of its last answer, which later attempts keep", async () => {
  const { harness, reports } = createMonitor();
  const socket = await harness.acceptConnection();
  expect(reports.at(-1)).toBeUndefined();
  while (socket.takeFrames("ping").length === 0) await vi.advanceTimersToNextTimerAsync();
  socket.deliverFrame({ heartbeat: { timeMs: CLUSTER_TIME_MS } });
  const answeredMs = Date.now();

  await vi.advanceTimersByTimeAsync(4_000);
  expect(reports.at(-1)).toMatchObject({ sinceMs: answeredMs });
  await vi.advanceTimersByTimeAsync(60_000);
  expect(reports.at(-1)).toMatchObject({ sinceMs: answeredMs });
  await harness.acceptConnection();
  expect(reports.at(-1)).toBeUndefined();
});

test("a stream that is behind is reported with the time at which it was last current", async () => {
  const { harness, reports } = createMonitor();
  const socket = await harness.acceptConnection();
  const answerProbe = async (behind: boolean) => {
    while (socket.takeFrames("ping").length === 0) await vi.advanceTimersToNextTimerAsync();
    socket.deliverFrame({ heartbeat: { timeMs: CLUSTER_TIME_MS, behind } });
  };
  await answerProbe(false);
  const currentMs = Date.now();
  await answerProbe(true);
  await answerProbe(true);
  expect(reports.at(-1)).toEqual({ sinceMs: currentMs, reason: "catching up" });
  await answerProbe(false);
  expect(reports.at(-1)).toBeUndefined();
});

test("a failed list is reported and reloaded, and closing the client ends the monitor", async () => {
  const { harness, reports, monitor } = createMonitor();
  const socket = await harness.acceptConnection();
  const list = new LiveList(harness.client, {
    rooms: "shop",
    query: { name: "list", args: {} },
    table: "orders",
  });
  monitor.watchList(list, () => {});
  socket.refuseRequest(socket.takeFrames("join")[0]?.id as number, "paused");
  await vi.advanceTimersByTimeAsync(0);
  expect(reports.at(-1)?.reason).toContain("paused");

  while (list.getSnapshot().status === "failed") await vi.advanceTimersToNextTimerAsync();
  socket.deliverFrame({
    joined: { id: socket.takeFrames("join")[0]?.id as number, result: [], ...createPosition(1) },
  });
  await vi.advanceTimersByTimeAsync(0);
  expect(reports.at(-1)).toBeUndefined();

  harness.client.close();
  expect(reports.at(-1)?.reason).toContain("closed");
  expect(vi.getTimerCount()).toBe(0);
});
