// Tells a page whether its live lists are current, and if not, since when.

import type { CurlewClient } from "./client.ts";
import { describeError } from "./errors.ts";
import type { LiveListSnapshot } from "./live-list.ts";
import { getMonotonicMs, Timer } from "./platform.ts";

/** The interval at which the connection is probed and failed lists are reloaded. */
const PROBE_INTERVAL_MS = 1_000;
/** A probe's answer follows the events that were sent before it, so a later one shows that they are as late. */
const MAX_ANSWER_DELAY_MS = 1_500;

export interface Staleness {
  /** The device's time at which the lists were last known to be live, or `undefined` if they never were. */
  readonly sinceMs: number | undefined;
  readonly reason: string;
}

/** The part of a `LiveList` that does not depend on its row type. */
export interface MonitoredList {
  subscribe(listener: () => void): () => void;
  getSnapshot(): Pick<LiveListSnapshot<unknown>, "status" | "error">;
  reload(): void;
}

/** It pings the node, and takes an answer as proof that the stream was current when that ping was sent. */
export class StalenessMonitor {
  /** One for each call of `watchList`, since several may have one list. */
  private readonly watches = new Set<{ list: MonitoredList }>();
  private readonly timer = new Timer();
  private readonly unsubscribeFromClient: () => void;
  private staleness: Staleness | undefined = { sinceMs: undefined, reason: "connecting" };
  private lastLiveMs: number | undefined;
  /** Whether the stream may be delayed. Only a timely answer to a probe that is not `behind` ends that. */
  private isBehind = false;
  /** When each probe after the last answered one was sent, until the first is overdue. */
  private probeTimesMs: number[] = [];
  private readonly answerTimer = new Timer();
  private isStopped = false;

  /** Calls `onChange` with the first state and at each change. Its argument is `undefined` while all is live. */
  constructor(
    private readonly client: CurlewClient,
    private readonly onChange: (staleness: Staleness | undefined) => void,
  ) {
    this.unsubscribeFromClient = client.onStateChange(({ status }) => {
      // The next connection starts with the events that were missed.
      this.isBehind ||= status === "reconnecting";
      this.updateStaleness();
      if (status === "connected" && (this.isBehind || this.probeTimesMs.length > 0)) this.sendProbe();
    });
    client.runListener(() => onChange(this.staleness));
    this.timer.start(0, () => this.runProbe());
  }

  /** Subscribes to `list`, and reloads it after a failure, until the returned function is called. */
  watchList(list: MonitoredList, listener: () => void): () => void {
    const watch = { list };
    this.watches.add(watch);
    const unsubscribe = list.subscribe(() => {
      this.updateStaleness();
      listener();
    });
    this.updateStaleness();
    return () => {
      unsubscribe();
      this.watches.delete(watch);
      // Deferred, so that replacing one list with another does not count as a live moment.
      Promise.resolve().then(() => this.updateStaleness());
    };
  }

  /** Ends the probes, the reloads and the calls of `onChange`. Closing the client does so too. */
  stop(): void {
    this.isStopped = true;
    this.timer.cancel();
    this.answerTimer.cancel();
    this.unsubscribeFromClient();
  }

  private runProbe(): void {
    this.timer.start(PROBE_INTERVAL_MS, () => this.runProbe());
    this.updateStaleness();
    if (this.isStopped) return;
    for (const { list } of this.watches) if (list.getSnapshot().status === "failed") list.reload();
    this.sendProbe();
  }

  private sendProbe(): void {
    if (this.isStopped || this.client.state.status !== "connected") return;
    const [sentMs, sentWallMs] = [getMonotonicMs(), Date.now()];
    this.probeTimesMs.push(sentMs);
    this.armAnswerTimer();
    this.client.probeConnection((isBehind) => {
      if (this.isStopped) return;
      this.probeTimesMs = this.probeTimesMs.filter((timeMs) => timeMs > sentMs);
      this.armAnswerTimer();
      this.isBehind = isBehind || getMonotonicMs() - sentMs >= MAX_ANSWER_DELAY_MS;
      this.updateStaleness();
      if (this.staleness === undefined) this.lastLiveMs = sentWallMs;
    });
  }

  private armAnswerTimer(): void {
    const [firstSentMs] = this.probeTimesMs;
    this.answerTimer.cancel();
    if (firstSentMs === undefined) return;
    this.answerTimer.start(firstSentMs + MAX_ANSWER_DELAY_MS - getMonotonicMs(), () => {
      this.probeTimesMs = [];
      this.isBehind = true;
      this.updateStaleness();
    });
  }

  /** Returns why the lists are not live, or `undefined` if they are. */
  private findReason(): string | undefined {
    const { state } = this.client;
    if (state.status === "closed") return describeError(state.error);
    if (state.status === "reconnecting") return state.reason;
    if (state.status === "connecting") return "connecting";
    if (this.isBehind) return "catching up";
    const snapshots = [...this.watches].map(({ list }) => list.getSnapshot());
    const failed = snapshots.find(({ status }) => status === "failed");
    if (failed) return describeError(failed.error);
    return snapshots.find(({ status }) => status !== "live")?.status;
  }

  private updateStaleness(): void {
    if (this.isStopped) return;
    if (this.client.state.status === "closed") this.stop();
    const reason = this.findReason();
    if (reason === this.staleness?.reason) return;
    if (reason === undefined) this.lastLiveMs = Date.now();
    this.staleness = reason === undefined ? undefined : { sinceMs: this.lastLiveMs, reason };
    this.client.runListener(() => this.onChange(this.staleness));
  }
}
