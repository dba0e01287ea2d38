// Collects a record's events from the stream's frames, so that listeners get whole records only.

import type { EventsFrame } from "./protocol.ts";

export interface StreamEvent {
  room: string;
  index: number;
  name: string;
  data: unknown;
}

/**
 * A browser dispatches each frame in a task of its own, and may render between two of them. Holding a
 * record until its end keeps a part of a transaction from the page, and from the saved cursor.
 */
export class RecordAssembler {
  private seq = 0;
  private events: StreamEvent[] = [];

  /** `deliverRecord` returns whether the connection is still open. */
  constructor(private readonly deliverRecord: (seq: number, events: StreamEvent[]) => boolean) {}

  addFrame({ room, items, partial }: EventsFrame): void {
    for (const [seq, index, name, data] of items) {
      if (seq !== this.seq && !this.finishRecord()) return;
      this.seq = seq;
      this.events.push({ room, index, name, data });
    }
    if (!partial) this.finishRecord();
  }

  /** Delivers the events so far, whose record has ended. Returns whether the connection is still open. */
  finishRecord(): boolean {
    const { events } = this;
    if (events.length === 0) return true;
    this.events = [];
    return this.deliverRecord(this.seq, events);
  }

  /** The next connection resumes after the last delivered record, so it repeats these events. */
  resetConnection(): void {
    this.events = [];
  }
}
