// A node that welcomes one client at a time, and whose replies a scenario scripts call by call.

import { once } from "node:events";
import type { AddressInfo } from "node:net";
import { decode, encode } from "@msgpack/msgpack";
import { vi } from "vitest";
import { type WebSocket, WebSocketServer } from "ws";
import { WAIT_OPTIONS } from "../cluster/local-cluster.ts";

export interface ReceivedCall {
  id: number;
  name: string;
  previous?: number;
  after?: string | null;
  receivedAtMs: number;
}

export class ScriptedNode {
  private readonly server = new WebSocketServer({ host: "127.0.0.1", port: 0 });
  private readonly calls: ReceivedCall[] = [];
  private socket: WebSocket | undefined;
  private isBinary = false;
  /** The frames that are not calls. */
  private readonly frames: Record<string, Record<string, unknown>>[] = [];
  /** The `Authorization` header of the last handshake. */
  authorization: string | undefined;
  answersHello = true;
  answersPing = true;
  /** Fields that replace those of the next `welcome` frames. */
  welcomeFields: { epoch?: string; branch?: number } = {};

  /** Returns the URL for the client. */
  async listen(): Promise<string> {
    this.server.on("connection", (socket, request) => {
      this.socket = socket;
      this.authorization = request.headers.authorization;
      socket.on("message", (bytes: Buffer, isBinary) => {
        this.isBinary = isBinary;
        const frame = isBinary ? decode(bytes) : JSON.parse(bytes.toString());
        const { hello, ping, query, mutate } = frame;
        if (hello && this.answersHello) this.sendWelcome();
        if (ping && this.answersPing) this.sendFrame({ heartbeat: { timeMs: 0, pingId: ping.id } });
        if (query || mutate) this.calls.push({ ...(query ?? mutate), receivedAtMs: performance.now() });
        else this.frames.push(frame);
      });
    });
    await once(this.server, "listening");
    return `http://127.0.0.1:${(this.server.address() as AddressInfo).port}`;
  }

  /** Removes and returns the next call. */
  receiveCall(): Promise<ReceivedCall> {
    return vi.waitUntil(() => this.calls.shift(), { ...WAIT_OPTIONS, interval: 2 });
  }

  async receiveCalls(count: number): Promise<ReceivedCall[]> {
    await vi.waitUntil(() => this.calls.length >= count, WAIT_OPTIONS);
    return this.calls.splice(0, count);
  }

  hasFrame(name: string): boolean {
    return this.frames.some((frame) => name in frame);
  }

  /** Removes the next frame called `name`, and returns its fields. */
  async receiveFrame(name: string): Promise<Record<string, unknown>> {
    await vi.waitUntil(() => this.hasFrame(name), { ...WAIT_OPTIONS, interval: 2 });
    const index = this.frames.findIndex((frame) => name in frame);
    return this.frames.splice(index, 1)[0]?.[name] ?? {};
  }

  /** Answers the pings so far, and all later ones. */
  answerPings(): void {
    this.answersPing = true;
    for (const { ping } of this.frames)
      if (ping) this.sendFrame({ heartbeat: { timeMs: 0, pingId: ping.id } });
  }

  sendWelcome(): void {
    this.sendFrame({
      welcome: { name: "n1", epoch: "e", timeMs: 0, heartbeatMs: 60_000, ...this.welcomeFields },
    });
  }

  answerCall({ id }: ReceivedCall): void {
    this.sendFrame({ reply: { id, result: "done", seq: 1, cursor: "e-1" } });
  }

  failCall({ id }: ReceivedCall, code: string, outcome: string, fields: object = {}): void {
    this.sendFrame({ reply: { id, error: { source: "system", code, message: code, outcome, ...fields } } });
  }

  shedCall(call: ReceivedCall, retryAfterMs: number): void {
    this.failCall(call, "overloaded", "not_executed", { data: { retryAfterMs } });
  }

  /** Resolves once the client's socket has received every earlier frame, or has closed. */
  waitForDelivery(): Promise<unknown> {
    const { socket } = this;
    if (socket === undefined || socket.readyState === socket.CLOSED) return Promise.resolve();
    socket.ping();
    return new Promise((resolve) => socket.once("pong", resolve).once("close", resolve));
  }

  dropConnection(): void {
    this.socket?.terminate();
  }

  close(): void {
    this.dropConnection();
    this.server.close();
  }

  sendFrame(frame: object): void {
    this.socket?.send(this.isBinary ? encode(frame, { ignoreUndefined: true }) : JSON.stringify(frame));
  }
}
