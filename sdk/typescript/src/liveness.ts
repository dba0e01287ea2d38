// Decides when an open connection needs a ping, and when it counts as dead.

import { getMonotonicMs, host, Timer } from "./platform.ts";

/** How long a node may send nothing while it owes an answer, before it is pinged. */
const PROBE_DELAY_MS = 2_000;
/** How long that ping may stay unanswered, unless earlier ones timed out too. */
const PROBE_TIMEOUT_MS = 1_000;
/** On a fast link the two shrink as far as this, so that a client leaves a frozen node within 500 ms. */
const MIN_PROBE_DELAY_MS = 150;
const MIN_PROBE_TIMEOUT_MS = 300;
/** A ping may take this many times the longest recent round trip. */
const ROUND_TRIP_FACTOR = 4;
/** A timer that is less late than this shows no stall of the client. */
const MIN_OWN_DELAY_MS = 50;
/** A longer round trip counts as this long. */
const MAX_ROUND_TRIP_MS = 2_000;
/** How long a round trip lengthens the probe's delay. The pings that then resume measure it again. */
const DELAY_RETENTION_MS = 5_000;
/** How long it lengthens the probe's timeout. An idle client's next ping comes within that time. */
const TIMEOUT_RETENTION_MS = 15_000;
/** A longer pause in a large message counts towards the timeouts of requests. */
const MAX_TRANSFER_PAUSE_MS = 2_000;
/** A node sends no `progress` for a smaller request. It is below the node's 4 KiB, since a frame has other fields. */
const MIN_UPLOAD_BYTES = 3 * 1024;
/** The silence after which a visible page that listens to a room pings its node. */
const PAGE_HEARTBEAT_MS = 500;
const SILENCE_REASON = "the node sent nothing for two heartbeat intervals";

interface LivenessListener {
  isAnswerOwed(): boolean;
  isListening(): boolean;
  /**
   * Each failed probe doubles the ping's timeout: on a slow link the ping queues behind a request or an event,
   * which a fixed timeout would never let through.
   */
  getFailedProbeCount(): number;
  sendPing(): void;
  /** A ping is overdue, so the client should try to move. */
  onSuspect(): void;
  onDead(reason: string, isProbeFailure: boolean): void;
}

export interface LivenessOptions {
  /** The interval that `welcome` names. */
  heartbeatMs: number;
  /** The client's option `heartbeatMs`. */
  idleProbeDelayMs: number | undefined;
  /** It measures both the link and the node's load, and scales the probe. */
  handshakeMs: number;
  /** Without another URL to leave for, only a client with a short heartbeat scales its probe. */
  hasOtherUrl: boolean;
}

/**
 * The longest recent round trip of a ping. The probe follows it, because a saturated node or client delays every
 * answer, and a new connection would add to that load. See `journal/reconnect-collapse.md`.
 */
class PeakRoundTrip {
  private durationMs = 0;
  private measuredAtMs = -Infinity;

  /** Returns the peak, or 0 if it is older than `retentionMs`. */
  getDurationMs(retentionMs: number): number {
    return getMonotonicMs() < this.measuredAtMs + retentionMs ? this.durationMs : 0;
  }

  /** Returns whether the sample exceeds the peak. An older peak is halved first, so that it outlasts one fast answer. */
  recordSample(roundTripMs: number): boolean {
    const [nowMs, peakMs] = [getMonotonicMs(), this.getDurationMs(TIMEOUT_RETENTION_MS)];
    const sampleMs = Math.min(roundTripMs, MAX_ROUND_TRIP_MS);
    if (sampleMs >= peakMs || nowMs >= this.measuredAtMs + DELAY_RETENTION_MS)
      [this.durationMs, this.measuredAtMs] = [Math.max(sampleMs, peakMs / 2), nowMs];
    return sampleMs > peakMs;
  }
}

export class Liveness {
  private readonly peakRoundTrip = new PeakRoundTrip();
  /** When the oldest unanswered ping was sent. */
  private pingSentMs: number | undefined;
  private lastSentMs = getMonotonicMs();
  private lastReceivedMs = this.lastSentMs;
  private lastReceivedWallMs = Date.now();
  /** When the probe enters its next stage. */
  private probeAtMs = Infinity;
  private probeStage: "unsent" | "sent" | "overdue" = "unsent";
  /** When the last frame arrived that showed a large message in transit, until that message has passed. */
  private lastTransferMs: number | undefined;
  /** Until then an upload counts as running, although other frames arrive between its `progress` frames. */
  private uploadEndMs = -Infinity;
  private readonly timer = new Timer();
  private timerAtMs = Infinity;
  private readonly heartbeatMs: number;
  /** The time that a ping or a handshake may take while no request is ahead of it. */
  private readonly roundTripTimeoutMs: number;

  constructor(
    private readonly options: LivenessOptions,
    private readonly listener: LivenessListener,
  ) {
    this.heartbeatMs = options.heartbeatMs;
    this.roundTripTimeoutMs = Math.min(
      Math.max(ROUND_TRIP_FACTOR * options.handshakeMs, MIN_PROBE_TIMEOUT_MS),
      PROBE_TIMEOUT_MS,
    );
    host.document?.addEventListener?.("visibilitychange", this.armTimer);
    this.armTimer();
  }

  recordRequest(): void {
    this.lastSentMs = getMonotonicMs();
    if (this.probeAtMs === Infinity) this.probeAtMs = this.lastSentMs + this.getProbeTimes().delayMs;
    this.armTimer();
  }

  recordPing(): void {
    this.pingSentMs ??= getMonotonicMs();
  }

  recordHeartbeat(): void {
    if (this.pingSentMs !== undefined) this.peakRoundTrip.recordSample(getMonotonicMs() - this.pingSentMs);
    this.pingSentMs = undefined;
  }

  /** Records a `parts` or `progress` frame, and returns the time that the large message took since the last. */
  recordTransfer(isUpload: boolean): number {
    const nowMs = getMonotonicMs();
    const elapsedMs = nowMs - (this.lastTransferMs ?? nowMs);
    this.lastTransferMs = nowMs;
    if (isUpload) this.uploadEndMs = nowMs + MAX_TRANSFER_PAUSE_MS;
    this.restartProbe();
    return Math.min(elapsedMs, MAX_TRANSFER_PAUSE_MS);
  }

  /** Ends the upload that the answered request may have been. The wait for its retry is no transfer. */
  recordAnswer(requestBytes = Infinity): void {
    if (requestBytes >= MIN_UPLOAD_BYTES) this.uploadEndMs = -Infinity;
  }

  recordReceived(): void {
    if (getMonotonicMs() >= this.uploadEndMs) this.lastTransferMs = undefined;
    this.restartProbe();
  }

  private restartProbe(): void {
    this.lastReceivedMs = getMonotonicMs();
    this.lastReceivedWallMs = Date.now();
    this.probeStage = "unsent";
    this.probeAtMs = this.listener.isAnswerOwed()
      ? this.getProbeStartMs() + this.getProbeTimes().delayMs
      : Infinity;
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

  get hasShortHeartbeat(): boolean {
    return this.getIdleProbeDelayMs() < Infinity;
  }

  stopTimer(): void {
    this.timer.cancel();
    host.document?.removeEventListener?.("visibilitychange", this.armTimer);
  }

  private getIdleProbeDelayMs(): number {
    const isVisibleListener = this.listener.isListening() && host.document?.visibilityState === "visible";
    return this.options.idleProbeDelayMs ?? (isVisibleListener ? PAGE_HEARTBEAT_MS : Infinity);
  }

  /** Returns the delay and the timeout of the ping that follows an unanswered request. */
  private getProbeTimes(): { delayMs: number; timeoutMs: number } {
    const { handshakeMs, hasOtherUrl } = this.options;
    const failedProbeCount = this.listener.getFailedProbeCount();
    const timeoutMs = this.getRoundTripTimeoutMs();
    if (failedProbeCount > 0 || !(hasOtherUrl || this.hasShortHeartbeat)) {
      const backoffMs = PROBE_TIMEOUT_MS * 2 ** Math.min(failedProbeCount, 5);
      return { delayMs: PROBE_DELAY_MS, timeoutMs: Math.max(timeoutMs, backoffMs) };
    }
    const roundTripMs = Math.max(handshakeMs, this.peakRoundTrip.getDurationMs(DELAY_RETENTION_MS));
    return { delayMs: Math.min(Math.max(2 * roundTripMs, MIN_PROBE_DELAY_MS), PROBE_DELAY_MS), timeoutMs };
  }

  private getRoundTripTimeoutMs(): number {
    const peakMs = this.peakRoundTrip.getDurationMs(TIMEOUT_RETENTION_MS);
    return Math.max(this.roundTripTimeoutMs, ROUND_TRIP_FACTOR * peakMs);
  }

  /**
   * Counts the lateness of the probe's own timer as a round trip, and postpones a verdict. A client that was stalled
   * may not have read an answer that has arrived.
   */
  private discountOwnDelay(nowMs: number): void {
    const ownDelayMs = nowMs - this.probeAtMs;
    const isNewPeak = ownDelayMs >= MIN_OWN_DELAY_MS && this.peakRoundTrip.recordSample(ownDelayMs);
    if (isNewPeak && this.probeStage !== "unsent") this.probeAtMs = nowMs + MIN_OWN_DELAY_MS;
  }

  private getProbeTimeMs(): number {
    if (this.probeAtMs < Infinity) return this.probeAtMs;
    return this.getProbeStartMs() + this.getIdleProbeDelayMs();
  }

  /** A ping would only queue behind a large message, so the short delay of a fast link does not apply. */
  private getProbeStartMs(): number {
    return Math.max(this.lastReceivedMs, (this.lastTransferMs ?? -Infinity) + PROBE_DELAY_MS);
  }

  private sendPing(): void {
    this.lastSentMs = getMonotonicMs();
    this.recordPing();
    this.listener.sendPing();
  }

  /** Moves the timer only to an earlier time: most frames postpone it, and an early check is harmless. */
  private readonly armTimer = (): void => {
    const { lastSentMs, lastReceivedMs, heartbeatMs } = this;
    const atMs = Math.min(lastSentMs + heartbeatMs, lastReceivedMs + 2 * heartbeatMs, this.getProbeTimeMs());
    if (this.timer.isRunning && atMs >= this.timerAtMs) return;
    this.timerAtMs = atMs;
    this.timer.start(atMs - getMonotonicMs(), () => this.checkTimers());
  };

  private checkTimers(): void {
    const [nowMs, isAnswerOwed] = [getMonotonicMs(), this.listener.isAnswerOwed()];
    if (!isAnswerOwed && this.probeStage === "unsent") this.probeAtMs = Infinity;
    this.discountOwnDelay(nowMs);
    const dueStage = nowMs >= this.getProbeTimeMs() ? this.probeStage : undefined;
    if (nowMs >= this.lastReceivedMs + 2 * this.heartbeatMs) {
      this.listener.onDead(SILENCE_REASON, false);
    } else if (dueStage === "overdue") {
      this.listener.onDead("the node did not answer a ping", true);
    } else {
      if (dueStage !== undefined) {
        const mayQueue = dueStage === "unsent" && (isAnswerOwed || this.listener.getFailedProbeCount() > 0);
        this.probeStage = dueStage === "unsent" ? "sent" : "overdue";
        this.probeAtMs = nowMs + (mayQueue ? this.getProbeTimes().timeoutMs : this.getRoundTripTimeoutMs());
      }
      if (dueStage === "unsent" || nowMs >= this.lastSentMs + this.heartbeatMs) this.sendPing();
      this.armTimer();
      if (dueStage === "sent") this.listener.onSuspect();
    }
  }
}
