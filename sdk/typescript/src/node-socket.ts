// One WebSocket to one node, which carries frames.

import type { Codec } from "./codec.ts";
import { describeError } from "./errors.ts";
import { FrameAssembler } from "./frame-assembler.ts";
import { getMonotonicMs, Timer, type WebSocketConstructor, type WebSocketLike } from "./platform.ts";
import type { ClientFrame, ServerFrame } from "./protocol.ts";

export interface SocketListener {
  onOpen(socket: NodeSocket): void;
  /** `messageLength` counts bytes, or the characters of a text. */
  onFrame(socket: NodeSocket, frame: ServerFrame, messageLength: number): void;
  onFailure(socket: NodeSocket, reason: string): void;
}

export class NodeSocket {
  readonly startedAtMs = getMonotonicMs();
  private readonly socket: WebSocketLike | undefined;
  private readonly failureTimer = new Timer();

  constructor(
    url: string,
    readonly urlIndex: number,
    private readonly options: { codec: Codec; WebSocket: WebSocketConstructor },
    private readonly listener: SocketListener,
  ) {
    try {
      this.socket = new options.WebSocket(url) as WebSocketLike;
    } catch (error) {
      this.deferFailure(`cannot connect: ${describeError(error)}`);
      return;
    }
    const assembler = new FrameAssembler(options.codec);
    this.socket.binaryType = "arraybuffer";
    this.socket.onopen = () => listener.onOpen(this);
    this.socket.onmessage = ({ data }) => this.handleMessage(assembler, data);
    this.socket.onerror = ({ message }) => listener.onFailure(this, message || "the connection failed");
    this.socket.onclose = () => listener.onFailure(this, "the node closed the connection");
  }

  sendFrame(frame: ClientFrame): void {
    try {
      this.socket?.send(this.options.codec.encode(frame));
    } catch (error) {
      this.deferFailure(`cannot send: ${describeError(error)}`);
    }
  }

  /** Detaches the handlers first, so that an old socket can never affect its replacement. */
  close(): void {
    const { socket } = this;
    this.failureTimer.cancel();
    if (socket === undefined) return;
    socket.onopen = socket.onmessage = socket.onclose = null;
    // `ws` throws an error that has no handler.
    socket.onerror = () => {};
    if (socket.terminate) socket.terminate();
    else socket.close();
  }

  /** No caller has to expect a reconnect in the middle of its own work. */
  private deferFailure(reason: string): void {
    this.failureTimer.start(0, () => this.listener.onFailure(this, reason));
  }

  private handleMessage(assembler: FrameAssembler, data: unknown): void {
    let frame: ServerFrame;
    try {
      frame = assembler.decodeMessage(data);
    } catch (error) {
      this.listener.onFailure(this, `the node sent a malformed frame: ${describeError(error)}`);
      return;
    }
    this.listener.onFrame(this, frame, assembler.frameLength);
  }
}
