// Tells a page whether its live queries are current, and if not, since when.

import type { CurlewClient } from "./client.ts";
import { describeError } from "./errors.ts";
import type { LiveListSnapshot } from "./live-list.ts";
import { Timer } from "./platform.ts";

const RELOAD_INTERVAL_MS = 1_000;

export interface Staleness {
  /** The device's time at which the lists were last known to be live, or `undefined` if they never were. */
  readonly sinceMs: number | undefined;
  readonly reason: string;
}

/** The part of a `LiveList` or `LiveQuery` that does not depend on its result's type. */
export interface MonitoredList {
  subscribe(listener: () => void): () => void;
  getSnapshot(): Pick<LiveListSnapshot<unknown>, "status" | "error">;
  reload(): void;
}

/** It keeps the client's `DelayProbe` running, also in a hidden page and without a live query. */
export class StalenessMonitor {
  /** One for each call of `watchList`, since several may have one list. */
  private readonly watches = new Set<{ list: MonitoredList }>();
  private readonly timer = new Timer();
  private readonly unsubscribeFromClient: () => void;
  private staleness: Staleness | undefined = { sinceMs: undefined, reason: "connecting" };
  private lastLiveMs: number | undefined;
  private readonly stopProbing: () => void;
  private isStopped = false;

  /** Calls `onChange` with the first state and at each change. Its argument is `undefined` while all is live. */
  constructor(
    private readonly client: CurlewClient,
    private readonly onChange: (staleness: Staleness | undefined) => void,
  ) {
    this.unsubscribeFromClient = client.onStateChange(() => this.updateStaleness());
    const onProbe = (sentWallMs?: number) => {
      this.updateStaleness();
      if (this.staleness === undefined) this.lastLiveMs = sentWallMs;
    };
    this.stopProbing = client.delayProbe.addObserver({ needsProbe: () => true, onProbe }, 0);
    this.timer.start(0, () => this.reloadFailedLists());
    client.runListener(() => onChange(this.staleness));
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
    this.stopProbing();
    this.unsubscribeFromClient();
  }

  private reloadFailedLists(): void {
    this.timer.start(RELOAD_INTERVAL_MS, () => this.reloadFailedLists());
    this.updateStaleness();
    if (this.isStopped) return;
    for (const { list } of this.watches) if (list.getSnapshot().status === "failed") list.reload();
  }

  /** Returns why the lists are not live, or `undefined` if they are. */
  private findReason(): string | undefined {
    const { state } = this.client;
    if (state.status === "closed") return describeError(state.error);
    if (state.status === "reconnecting") return state.reason;
    if (state.status === "connecting") return "connecting";
    if (this.client.delayProbe.isBehind) return "catching up";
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
