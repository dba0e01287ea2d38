// Measures whether the connection's frames arrive in time.

import { getMonotonicMs, Timer } from "./platform.ts";

export const PROBE_INTERVAL_MS = 1_000;
/** A probe's answer follows the frames that were sent before it, so a later one shows that they are as late. */
const MAX_ANSWER_DELAY_MS = 1_500;

export interface DelayObserver {
  /** Returns whether the observer needs a ping in this interval. */
  needsProbe(): boolean;
  /** Called after each answer or timeout. `sentWallMs` is the device's time at which an answered ping was sent. */
  onProbe(sentWallMs?: number): void;
}

interface ProbedConnection {
  isConnected(): boolean;
  /** Sends a ping and returns `true`, unless the rooms are not resumed. */
  sendPing(id: number): boolean;
}

/** It pings the node, and takes an answer as proof that the connection was current when that ping was sent. */
export class DelayProbe {
  private readonly observers = new Set<DelayObserver>();
  private readonly intervalTimer = new Timer();
  private readonly answerTimer = new Timer();
  private isDelayed = false;
  private lastPingId = 0;
  /** The pings that this connection has yet to answer, by id. */
  private readonly unansweredPings = new Map<number, { sentMs: number; sentWallMs: number }>();
  /** When each probe after the last answered one was due, until the first is overdue. */
  private probeTimesMs: number[] = [];

  constructor(private readonly connection: ProbedConnection) {}

  /** Whether frames may be delayed. Only a timely answer that is not `behind` ends that. */
  get isBehind(): boolean {
    return this.isDelayed;
  }

  get isAnswerOwed(): boolean {
    return this.unansweredPings.size > 0;
  }

  /** Probes until the returned function is called. */
  addObserver(observer: DelayObserver, firstDelayMs: number): () => void {
    this.observers.add(observer);
    if (!this.intervalTimer.isRunning) this.intervalTimer.start(firstDelayMs, () => this.runInterval());
    return () => {
      if (!this.observers.delete(observer) || this.observers.size > 0) return;
      this.intervalTimer.cancel();
      this.answerTimer.cancel();
      this.probeTimesMs = [];
      this.isDelayed = false;
    };
  }

  /** The next connection starts with the events that were missed. */
  handleLoss(): void {
    this.isDelayed = this.observers.size > 0;
  }

  resetConnection(): void {
    this.unansweredPings.clear();
  }

  handleConnected(): void {
    if (this.isDelayed || this.probeTimesMs.length > 0) this.sendProbe();
  }

  handleAnswer(pingId: number, isBehind: boolean): void {
    const ping = this.unansweredPings.get(pingId);
    this.unansweredPings.delete(pingId);
    if (ping === undefined || this.observers.size === 0) return;
    this.probeTimesMs = this.probeTimesMs.filter((timeMs) => timeMs > ping.sentMs);
    this.armAnswerTimer();
    this.isDelayed = isBehind || getMonotonicMs() - ping.sentMs >= MAX_ANSWER_DELAY_MS;
    for (const observer of this.observers) observer.onProbe(ping.sentWallMs);
  }

  private runInterval(): void {
    this.intervalTimer.start(PROBE_INTERVAL_MS, () => this.runInterval());
    const isNeeded = this.isDelayed || [...this.observers].some((observer) => observer.needsProbe());
    if (isNeeded && this.connection.isConnected()) this.sendProbe();
  }

  private sendProbe(): void {
    const ping = { sentMs: getMonotonicMs(), sentWallMs: Date.now() };
    const id = ++this.lastPingId;
    this.probeTimesMs.push(ping.sentMs);
    this.armAnswerTimer();
    if (this.connection.sendPing(id)) this.unansweredPings.set(id, ping);
  }

  private armAnswerTimer(): void {
    const [firstSentMs] = this.probeTimesMs;
    this.answerTimer.cancel();
    if (firstSentMs === undefined) return;
    this.answerTimer.start(firstSentMs + MAX_ANSWER_DELAY_MS - getMonotonicMs(), () => {
      this.probeTimesMs = [];
      this.isDelayed = true;
      for (const observer of this.observers) observer.onProbe();
    });
  }
}
