// A client on fake timers, whose sockets the test scripts frame by frame.

import { afterEach, beforeEach, vi } from "vitest";
import { type ClientOptions, CurlewClient, type CurlewError, type JoinOptions } from "../../src/index.ts";
import type { WebSocketLike } from "../../src/platform.ts";
import type { ClientFrame, ServerFrame, WelcomeFrame } from "../../src/protocol.ts";

export const CLUSTER_TIME_MS = 1_000_000;
export const HEARTBEAT_MS = 10_000;

beforeEach(() => {
  vi.useFakeTimers();
});

afterEach(() => {
  vi.useRealTimers();
  vi.unstubAllGlobals();
});

type KeyOfEach<Union> = Union extends unknown ? keyof Union : never;
type FrameName = KeyOfEach<ClientFrame>;
type FrameBody<Name extends FrameName> = Extract<ClientFrame, Record<Name, unknown>>[Name];

export function createErrorBody(code: string, outcome: CurlewError["outcome"] = "not_executed") {
  return { source: "system", code, message: code, outcome } as const;
}

export function createPosition(seq: number) {
  return { seq, cursor: `cursor-${seq}` };
}

export class FakeSocket implements WebSocketLike {
  binaryType = "blob";
  onopen: WebSocketLike["onopen"] = null;
  onmessage: WebSocketLike["onmessage"] = null;
  onerror: WebSocketLike["onerror"] = null;
  onclose: WebSocketLike["onclose"] = null;
  isClosed = false;
  private frames: ClientFrame[] = [];

  constructor(readonly url: string) {}

  send(data: string | Uint8Array): void {
    this.frames.push(JSON.parse(data as string));
  }

  close(): void {
    this.isClosed = true;
  }

  /** Removes and returns the bodies of the sent frames called `name`. */
  takeFrames<Name extends FrameName>(name: Name): FrameBody<Name>[] {
    const matches = this.frames.filter((frame) => name in frame);
    this.frames = this.frames.filter((frame) => !(name in frame));
    return matches.map((frame) => Object.values(frame)[0] as FrameBody<Name>);
  }

  deliverFrame(frame: ServerFrame): void {
    this.onmessage?.({ data: JSON.stringify(frame) });
  }

  deliverEvent(room: string, seq: number): void {
    this.deliverFrame({ events: { room, items: [[seq, 0, "changed", null]] } });
  }

  refuseRequest(id: number, code: string, outcome?: CurlewError["outcome"]): void {
    this.deliverFrame({ reply: { id, error: createErrorBody(code, outcome) } });
  }
}

export class Harness {
  readonly sockets: FakeSocket[] = [];
  readonly client: CurlewClient;

  constructor(options: Partial<ClientOptions> = {}) {
    const { sockets } = this;
    class RecordedSocket extends FakeSocket {
      constructor(url: string) {
        super(url);
        sockets.push(this);
      }
    }
    const urls = ["http://a:1", "http://b:1", "http://c:1"];
    this.client = new CurlewClient({ urls, WebSocket: RecordedSocket, ...options });
  }

  /** Runs timers until the client has a socket that it has not closed. */
  async waitForSocket(): Promise<FakeSocket> {
    for (let step = 0; step < 100; step++) {
      const socket = this.sockets.at(-1);
      if (socket?.isClosed === false) return socket;
      await vi.advanceTimersToNextTimerAsync();
    }
    throw new Error("the client opened no socket");
  }

  /** Drops the open connection, if there is one, and welcomes the next. */
  async acceptConnection(welcome: Partial<WelcomeFrame> = {}): Promise<FakeSocket> {
    this.sockets.at(-1)?.onclose?.();
    const socket = await this.waitForSocket();
    socket.onopen?.();
    socket.deliverFrame({
      welcome: { name: "n1", epoch: "e1", timeMs: CLUSTER_TIME_MS, heartbeatMs: HEARTBEAT_MS, ...welcome },
    });
    return socket;
  }

  /** Joins `rooms`, and describes each call of a listener as one line of `log`. */
  joinRooms(rooms: string[], options: JoinOptions<unknown> = {}) {
    const log: string[] = [];
    const subscription = this.client.join(rooms, {
      onJoined: (result, seq) => log.push(`joined ${seq} ${result}`),
      onEvent: ({ room, seq }) => log.push(`${room} ${seq}`),
      onGap: (gap) => log.push(`gap ${gap.rooms} ${gap.reason}`),
      onRemoved: ({ room, error }) => log.push(`removed ${room} ${error.code}`),
      ...options,
    });
    return { log, subscription };
  }
}

/** Returns the call's result or its error, so that a rejection is handled before the test awaits it. */
export function settleCall(call: Promise<unknown>): Promise<unknown> {
  return call.catch((error) => error);
}
