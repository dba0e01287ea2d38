// Decides when to tell the cluster that a large result has arrived, so that it frees the stored copy.

import { Timer } from "./platform.ts";

/** The built-in mutation that only carries `lowest`. */
export const ACKNOWLEDGE_CALL = { name: "$acknowledge", args: {} };

/** The cluster has a separate, smaller budget for results with more bytes. */
const MAX_SMALL_RESULT_BYTES = 1024;
/** A larger result is acknowledged at once, because the client may be about to close. */
const MAX_DELAYED_RESULT_BYTES = 32 * 1024;
/** The time in which another mutation may make the acknowledgement unnecessary. */
const DELAY_MS = 100;

/** It is sent once and never retried. If it is lost, the result expires. */
export class Acknowledgement {
  /** The session that has an unacknowledged large result. */
  private session: string | undefined;
  private readonly timer = new Timer();

  constructor(private readonly onDue: () => void) {}

  recordResult(session: string, byteCount: number): void {
    if (byteCount <= MAX_SMALL_RESULT_BYTES) return;
    this.session = session;
    if (byteCount > MAX_DELAYED_RESULT_BYTES) this.timer.cancel();
    else this.timer.start(DELAY_MS, this.onDue);
  }

  isDue(session: string): boolean {
    return this.session === session && !this.timer.isRunning;
  }

  /** Makes it due for the next connection, and leaves no timer running. */
  skipDelay(): void {
    this.timer.cancel();
  }

  clear(): void {
    this.session = undefined;
    this.timer.cancel();
  }
}
