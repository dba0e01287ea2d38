// `StalenessMonitor` on a scripted socket.

import { expect, test, vi } from "vitest";
import { LiveList, type Staleness, StalenessMonitor } from "../../src/index.ts";
import { CLUSTER_TIME_MS, createPosition } from "./harness.ts";
import { LiveHarness } from "./live-harness.ts";

function createMonitor() {
  const harness = new LiveHarness();
  const reports: (Staleness | undefined)[] = [];
  return {
    harness,
    reports,
    monitor: new StalenessMonitor(harness.client, (staleness) => reports.push(staleness)),
  };
}

test("a silent node is reported with the time of its last answer, which later attempts keep", async () => {
  const { harness, reports } = createMonitor();
  await harness.acceptConnection();
  expect(reports.at(-1)).toBeUndefined();
  await vi.advanceTimersByTimeAsync(1_000);
  harness.answerPings();
  const answeredMs = Date.now();

  await vi.advanceTimersByTimeAsync(4_000);
  expect(reports.at(-1)).toMatchObject({ sinceMs: answeredMs });
  await vi.advanceTimersByTimeAsync(60_000);
  expect(reports.at(-1)).toMatchObject({ sinceMs: answeredMs });
  await harness.acceptConnection();
  expect(reports.at(-1)).toEqual({ sinceMs: answeredMs, reason: "catching up" });
  harness.answerPings();
  expect(reports.at(-1)).toBeUndefined();
});

test("a stream that is behind is reported with the time at which it was last current", async () => {
  const { harness, reports } = createMonitor();
  await harness.acceptConnection();
  const answerProbe = async (behind: boolean) => {
    await vi.advanceTimersByTimeAsync(1_000);
    harness.answerPings(behind);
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
  await harness.acceptConnection();
  const list = new LiveList(harness.client, { query: { name: "list" } });
  monitor.watchList(list, () => {});
  harness.refuseWatch("list", "paused");
  await vi.advanceTimersByTimeAsync(0);
  expect(reports.at(-1)?.reason).toContain("paused");

  while (list.getSnapshot().status === "failed") await vi.advanceTimersToNextTimerAsync();
  harness.deliverResults(1, { list: [] });
  await vi.advanceTimersByTimeAsync(0);
  expect(reports.at(-1)).toBeUndefined();

  harness.client.close();
  expect(reports.at(-1)?.reason).toContain("closed");
  expect(vi.getTimerCount()).toBe(0);
});

test("a stream that keeps arriving 5 s late is reported, whatever its heartbeats say", async () => {
  const { harness, reports } = createMonitor();
  const socket = await harness.acceptConnection();
  await vi.advanceTimersByTimeAsync(1_000);
  harness.answerPings();
  const currentMs = Date.now();
  for (let seq = 1; seq < 200; seq++) {
    await vi.advanceTimersByTimeAsync(100);
    socket.deliverEvent("a", seq);
    for (const { id = 0 } of socket.takeFrames("ping"))
      setTimeout(() => socket.deliverFrame({ heartbeat: { timeMs: CLUSTER_TIME_MS, pingId: id } }), 5_000);
    expect(reports.at(-1)).toEqual(seq < 25 ? undefined : { sinceMs: currentMs, reason: "catching up" });
  }
  await vi.advanceTimersByTimeAsync(100);
  harness.answerPings();
  expect(reports.at(-1)).toBeUndefined();
});

test("a move is reported only if the next node does not resume the rooms", async () => {
  const { harness, reports } = createMonitor();
  let socket = await harness.acceptConnection();
  harness.joinRooms(["a"]);
  socket.deliverFrame({ joined: { id: socket.takeFrames("join")[0]?.id ?? 0, ...createPosition(1) } });
  for (const delayMs of [100, 3_000]) {
    reports.length = 0;
    harness.answerPings();
    socket.deliverFrame({ move: { reason: "shutting_down", urgent: true } });
    socket = await harness.waitForSocket();
    socket.onopen?.();
    socket.deliverFrame({
      welcome: { name: "n2", epoch: "e1", timeMs: CLUSTER_TIME_MS, heartbeatMs: 10_000 },
    });
    for (let elapsedMs = 0; elapsedMs < delayMs; elapsedMs += 100) {
      await vi.advanceTimersByTimeAsync(100);
      harness.answerPings();
    }
    socket.deliverFrame({ joined: { id: socket.takeFrames("resume")[0]?.id ?? 0, ...createPosition(1) } });
    harness.answerPings();
    expect(reports.map((staleness) => staleness?.reason)).toEqual(
      delayMs > 100 ? ["catching up", undefined] : [],
    );
  }
});

test("a list and a state listener that two views share stay registered until both have stopped", async () => {
  const { harness, reports, monitor } = createMonitor();
  const stateListener = vi.fn();
  harness.client.onStateChange(stateListener);
  harness.client.onStateChange(stateListener)();
  const socket = await harness.acceptConnection();
  const list = new LiveList(harness.client, { query: { name: "list" } });
  const stopWatching = monitor.watchList(list, () => {});
  monitor.watchList(list, () => {})();
  harness.refuseWatch("list", "paused");
  await vi.advanceTimersByTimeAsync(0);
  expect(reports.at(-1)?.reason).toContain("paused");
  await vi.advanceTimersByTimeAsync(1_000);
  expect(socket.takeFrames("watch")).toHaveLength(1);
  stopWatching();
  await vi.advanceTimersByTimeAsync(0);
  expect(reports.at(-1)).toBeUndefined();
  expect(stateListener).toHaveBeenCalledOnce();
});
