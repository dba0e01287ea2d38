// Decides when an open connection needs a ping, and when it counts as dead.

import { getMonotonicMs, Timer } from "./platform.ts";

/** How long a node may send nothing while it owes an answer, before it is pinged. */
const PROBE_DELAY_MS = 2_000;
/** How long that ping may stay unanswered, unless earlier ones timed out too. */
const PROBE_TIMEOUT_MS = 1_000;
/** On a fast link the two shrink as far as this, so that a client leaves a frozen node within 500 ms. */
const MIN_PROBE_DELAY_MS = 150;
const MIN_PROBE_TIMEOUT_MS = 300;
/** A longer pause in a large message counts towards the timeouts of requests. */
const MAX_TRANSFER_PAUSE_MS = 2_000;
const SILENCE_REASON = "the node sent nothing for two heartbeat intervals";

interface LivenessListener {
  isAnswerOwed(): boolean;
  sendPing(): void;
  onDead(reason: string, isProbeFailure: boolean): void;
}

export class Liveness {
  private lastSentMs = getMonotonicMs();
  private lastReceivedMs = this.lastSentMs;
  private lastReceivedWallMs = Date.now();
  /** When the probe's ping is due, or once it is sent, when it times out. */
  private probeAtMs = Infinity;
  private isProbeSent = false;
  /** Whether the last message showed that a large one is in transit. */
  private isTransferring = false;
  private readonly timer = new Timer();
  private timerAtMs = Infinity;
  private readonly probeDelayMs: number;
  private readonly probeTimeoutMs: number;

  /**
   * Each of `failedProbeCount` doubles the ping's timeout: on a slow link the ping queues behind a
   * large request, which a fixed timeout would never let through.
   *
   * `handshakeMs` measures both the link and the node's load, and scales the probe. It is infinite if
   * there is no other URL to leave for.
   */
  constructor(
    private readonly heartbeatMs: number,
    failedProbeCount: number,
    handshakeMs: number,
    private readonly listener: LivenessListener,
  ) {
    const scaleMs = failedProbeCount === 0 ? handshakeMs : Infinity;
    this.probeDelayMs = Math.min(Math.max(2 * scaleMs, MIN_PROBE_DELAY_MS), PROBE_DELAY_MS);
    const maxTimeoutMs = PROBE_TIMEOUT_MS * 2 ** Math.min(failedProbeCount, 5);
    this.probeTimeoutMs = Math.min(Math.max(4 * scaleMs, MIN_PROBE_TIMEOUT_MS), maxTimeoutMs);
    this.armTimer();
  }

  recordRequest(): void {
    this.lastSentMs = getMonotonicMs();
    if (this.probeAtMs === Infinity) this.probeAtMs = this.lastSentMs + this.probeDelayMs;
    this.armTimer();
  }

  /** Records a `parts` or `progress` frame, and returns the time that the large message took since the last. */
  recordTransfer(): number {
    const elapsedMs = this.isTransferring ? getMonotonicMs() - this.lastReceivedMs : 0;
    this.recordReceived();
    this.isTransferring = true;
    // A ping would only queue behind the large message, so the short delay of a fast link does not apply.
    this.probeAtMs += PROBE_DELAY_MS;
    return Math.min(elapsedMs, MAX_TRANSFER_PAUSE_MS);
  }

  recordReceived(): void {
    this.isTransferring = false;
    this.lastReceivedMs = getMonotonicMs();
    this.lastReceivedWallMs = Date.now();
    this.isProbeSent = false;
    this.probeAtMs = this.listener.isAnswerOwed() ? this.lastReceivedMs + this.probeDelayMs : Infinity;
    // A background tab's timers may fire once a minute, but its messages still arrive.
    if (this.lastReceivedMs - this.lastSentMs >= this.heartbeatMs / 2) this.sendPing();
    this.armTimer();
  }

  /**
   * Drops the connection if the device slept. Its monotonic clock may have stopped meanwhile, so a
   * mutation sent now would carry a `firstSentMs` so old that every node refuses it as expired.
   */
  checkForSuspension(): void {
    if (Date.now() - this.lastReceivedWallMs > 2 * this.heartbeatMs)
      this.listener.onDead(SILENCE_REASON, false);
  }

  stopTimer(): void {
    this.timer.cancel();
  }

  private sendPing(): void {
    this.lastSentMs = getMonotonicMs();
    this.listener.sendPing();
  }

  /** Moves the timer only to an earlier time: most frames postpone it, and an early check is harmless. */
  private armTimer(): void {
    const { lastSentMs, lastReceivedMs, heartbeatMs } = this;
    const atMs = Math.min(lastSentMs + heartbeatMs, lastReceivedMs + 2 * heartbeatMs, this.probeAtMs);
    if (this.timer.isRunning && atMs >= this.timerAtMs) return;
    this.timerAtMs = atMs;
    this.timer.start(atMs - getMonotonicMs(), () => this.checkTimers());
  }

  private checkTimers(): void {
    const nowMs = getMonotonicMs();
    if (!this.listener.isAnswerOwed()) this.probeAtMs = Infinity;
    const isProbeDue = nowMs >= this.probeAtMs;
    if (nowMs >= this.lastReceivedMs + 2 * this.heartbeatMs) {
      this.listener.onDead(SILENCE_REASON, false);
    } else if (isProbeDue && this.isProbeSent) {
      this.listener.onDead("the node answered neither a request nor a ping", true);
    } else {
      if (isProbeDue) {
        this.isProbeSent = true;
        this.probeAtMs = nowMs + this.probeTimeoutMs;
      }
      if (isProbeDue || nowMs >= this.lastSentMs + this.heartbeatMs) this.sendPing();
      this.armTimer();
    }
  }
}
