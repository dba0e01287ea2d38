// A scripted gateway for live queries, which addresses each watch by its query's name.

import { vi } from "vitest";
import { type ClientOptions, LiveQuery, type LiveQuerySnapshot } from "../../src/index.ts";
import type { WatchUpdate, WelcomeFrame } from "../../src/protocol.ts";
import { CLUSTER_TIME_MS, createErrorBody, createPosition, type FakeSocket, Harness } from "./harness.ts";

export class LiveHarness extends Harness {
  /** The id of the last watch of each query. */
  private readonly watchIds = new Map<string, number>();
  private watchedCalls: { name: string; args: unknown }[] = [];

  static async connect(options: Partial<ClientOptions> = {}): Promise<LiveHarness> {
    const harness = new LiveHarness({ urls: ["http://a:1"], ...options });
    await harness.acceptConnection();
    return harness;
  }

  get socket(): FakeSocket {
    return this.sockets.at(-1) as FakeSocket;
  }

  override acceptConnection(welcome: Partial<WelcomeFrame> = {}): Promise<FakeSocket> {
    this.watchIds.clear();
    return super.acceptConnection(welcome);
  }

  /** Subscribes to a query, and records the snapshot that each call of the listener sees. */
  watchQuery<Result>(name: string, args: object = {}) {
    const query = new LiveQuery<Result>(this.client, { name, args });
    const snapshots: LiveQuerySnapshot<Result>[] = [];
    const unsubscribe = query.subscribe(() => snapshots.push(query.getSnapshot()));
    return { query, getSnapshot: query.getSnapshot, snapshots, unsubscribe };
  }

  /** Returns the calls of the `watch` frames since the last call. */
  takeWatchedCalls(): { name: string; args: unknown }[] {
    this.readWatchFrames();
    return this.watchedCalls.splice(0);
  }

  getWatchId(name: string): number {
    this.readWatchFrames();
    const id = this.watchIds.get(name);
    if (id === undefined) throw new Error(`the connection has no watch of ${name}`);
    return id;
  }

  deliverUpdates(seq: number, updatesByName: Record<string, Omit<WatchUpdate, "id">>, late = false): void {
    const updates = Object.entries(updatesByName).map(([name, update]) => ({
      id: this.getWatchId(name),
      ...update,
    }));
    this.socket.deliverFrame({ results: { ...createPosition(seq), updates, late } });
  }

  deliverResults(seq: number, resultsByName: Record<string, unknown> = {}, late = false): void {
    const updates = Object.entries(resultsByName).map(([name, result]) => [name, { result }]);
    this.deliverUpdates(seq, Object.fromEntries(updates), late);
  }

  markBehind(...names: string[]): void {
    this.socket.deliverFrame({ behind: { ids: names.map((name) => this.getWatchId(name)) } });
  }

  refuseWatch(name: string, code: string): void {
    this.socket.deliverFrame({ unwatched: { id: this.getWatchId(name), error: createErrorBody(code) } });
  }

  /** Returns the id of the last mutation that was sent. */
  takeMutationId(): number {
    return this.socket.takeFrames("mutate").at(-1)?.id as number;
  }

  commitMutation(id: number, seq: number): void {
    this.socket.deliverFrame({ reply: { id, result: "done", ...createPosition(seq) } });
  }

  answerPings(behind = false): void {
    for (const { id } of this.socket.takeFrames("ping")) {
      const pingId = id === undefined ? {} : { pingId: id };
      this.socket.deliverFrame({ heartbeat: { timeMs: CLUSTER_TIME_MS, behind, ...pingId } });
    }
  }

  /** Advances the timers, and answers each ping within 50 ms. */
  async advanceTime(durationMs: number): Promise<void> {
    for (let remainingMs = durationMs; remainingMs >= 0; remainingMs -= 50) {
      await vi.advanceTimersByTimeAsync(Math.min(remainingMs, 50));
      this.answerPings();
    }
  }

  private readWatchFrames(): void {
    for (const { id, name, args } of this.socket.takeFrames("watch")) {
      this.watchIds.set(name, id);
      this.watchedCalls.push({ name, args });
    }
  }
}

/** Returns an object whose `outcome` becomes the result of `call`, or the code of its error. */
export function trackOutcome(call: Promise<unknown>): { outcome: unknown } {
  const tracked: { outcome: unknown } = { outcome: "pending" };
  call.then(
    (result) => Object.assign(tracked, { outcome: result }),
    (error) => Object.assign(tracked, { outcome: error.code }),
  );
  return tracked;
}
