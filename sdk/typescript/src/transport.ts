// Keeps one authenticated WebSocket open to some node, and replaces it when it fails.

import type { Codec } from "./codec.ts";
import { CurlewError, describeError, hasSystemCode, isTransient } from "./errors.ts";
import { FrameAssembler } from "./frame-assembler.ts";
import { Liveness } from "./liveness.ts";
import {
  drawBackoffMs,
  getMonotonicMs,
  Timer,
  type WebSocketConstructor,
  type WebSocketLike,
} from "./platform.ts";
import {
  type ClientFrame,
  FEATURES,
  PROTOCOL_VERSION,
  type ServerFrame,
  type WelcomeFrame,
} from "./protocol.ts";
import { readSubject, Token, type TokenProvider } from "./token.ts";

/** How long a connection may take to reach `welcome`. Each failure in a row adds a second. */
const CONNECT_TIMEOUT_MS = 3_000;
/** How long a connection must last to reset the backoff. */
const STABLE_CONNECTION_AGE_MS = 1_000;
/** How often one node may refuse one request as `unavailable` before the client tries another. */
const MAX_REFUSALS_PER_NODE = 3;

interface TransportOptions {
  urls: readonly string[];
  token: string | TokenProvider | undefined;
  codec: Codec;
  WebSocket: WebSocketConstructor;
}

interface TransportListener {
  /** Gets the subject of each of the provider's tokens, and returns whether the token may be used. */
  acceptSubject(subject: string | undefined): boolean;
  onWelcome(welcome: WelcomeFrame): void;
  /** Gets the frames about requests and rooms. `messageLength` counts bytes, or the characters of a text. */
  onFrame(frame: ServerFrame, messageLength: number): void;
  /** A large message has been moving for another `elapsedMs`. */
  onTransfer(elapsedMs: number): void;
  /** The connection or an attempt failed, and another follows. */
  onLost(reason: string): void;
  /** A node refused the client permanently. */
  onRefused(error: CurlewError): void;
  isAnswerOwed(): boolean;
}

/** The state of a socket whose `welcome` has arrived. */
interface Connection {
  openedAtMs: number;
  liveness: Liveness;
  /** Cluster time minus monotonic time. */
  clockOffsetMs: number;
}

function toWebSocketUrl(url: string): string {
  const match = /^(?:http|ws)(s?:\/\/[^/?#\s][^?#\s]*?)\/*$/i.exec(url);
  if (match === null)
    throw new TypeError(`urls has ${JSON.stringify(url)}, expected http(s)://HOST:PORT or ws(s)://HOST:PORT`);
  return `ws${match[1]}/v1/ws`;
}

export class Transport {
  private readonly socketUrls: string[];
  private urlIndex: number;
  private readonly token: Token;
  private socket: WebSocketLike | undefined;
  private connection: Connection | undefined;
  /** The backoff while there is no socket, and then the timeout for `welcome`. */
  private readonly connectTimer = new Timer();
  /** The connections in a row that failed before they were stable. */
  private failureCount = 0;
  /** The connections since the last answer that were dropped for an unanswered ping. */
  private failedProbeCount = 0;
  private connectStartedAtMs = 0;

  constructor(
    private readonly options: TransportOptions,
    private readonly listener: TransportListener,
  ) {
    this.socketUrls = options.urls.map(toWebSocketUrl);
    this.urlIndex = Math.floor(Math.random() * options.urls.length);
    this.token = new Token(options.token, {
      onFetched: (token) => {
        if (!listener.acceptSubject(readSubject(token))) return;
        if (this.socket !== undefined) this.sendNewToken();
        else if (!this.connectTimer.isRunning) this.openSocket();
      },
      onFetchFailed: (reason) => {
        if (this.socket === undefined) listener.onLost(reason);
      },
    });
    this.connectTimer.start(0, () => this.openSocket());
  }

  get isOpen(): boolean {
    return this.connection !== undefined;
  }

  get url(): string {
    return this.options.urls[this.urlIndex] as string;
  }

  /** Only meaningful while the connection is open. It never reads the device's wall clock. */
  estimateClusterTimeMs(): number {
    return Math.floor(getMonotonicMs() + (this.connection?.clockOffsetMs ?? 0));
  }

  sendFrame(frame: ClientFrame): void {
    try {
      this.socket?.send(this.options.codec.encode(frame));
    } catch (error) {
      // Deferred, so that no caller has to expect a reconnect in the middle of its own work.
      this.connectTimer.start(0, () => this.reconnect(`cannot send: ${describeError(error)}`));
    }
  }

  /** Sends a frame that the node must answer. */
  sendRequest(frame: ClientFrame): void {
    this.sendFrame(frame);
    this.connection?.liveness.recordRequest();
  }

  checkForSuspension(): void {
    this.connection?.liveness.checkForSuspension();
  }

  /** Returns whether a request that got `error` after `earlierFailureCount` others needs a new connection. */
  shouldReconnect(error: CurlewError, earlierFailureCount: number): boolean {
    const isNodeExhausted = this.socketUrls.length > 1 && earlierFailureCount + 1 >= MAX_REFUSALS_PER_NODE;
    return this.canRefreshToken(error) || (isNodeExhausted && hasSystemCode(error, "unavailable"));
  }

  handleConnectionError(error: CurlewError): void {
    const canRefreshToken = this.canRefreshToken(error);
    if (canRefreshToken) this.token.discardExpired();
    if (canRefreshToken || isTransient(error)) this.reconnect(describeError(error));
    else this.listener.onRefused(error);
  }

  close(): void {
    this.token.stopRefreshing();
    this.dropSocket();
  }

  private canRefreshToken(error: CurlewError): boolean {
    return this.token.hasProvider && hasSystemCode(error, "token_expired");
  }

  private openSocket(): void {
    if (this.token.isMissing) return;
    let socket: WebSocketLike;
    try {
      socket = new this.options.WebSocket(this.socketUrls[this.urlIndex] as string) as WebSocketLike;
    } catch (error) {
      this.reconnect(`cannot connect: ${describeError(error)}`);
      return;
    }
    this.socket = socket;
    this.connectStartedAtMs = getMonotonicMs();
    socket.binaryType = "arraybuffer";
    socket.onopen = () =>
      this.sendFrame({
        hello: { version: PROTOCOL_VERSION, token: this.token.takeValue(), features: FEATURES },
      });
    const assembler = new FrameAssembler(this.options.codec);
    socket.onmessage = ({ data }) => this.handleMessage(assembler, data);
    socket.onerror = ({ message }) => this.reconnect(message || "the connection failed");
    socket.onclose = () => this.reconnect("the node closed the connection");
    const timeoutMs = CONNECT_TIMEOUT_MS + 1_000 * Math.min(this.failureCount, 7);
    this.connectTimer.start(timeoutMs, () => this.reconnect("the connection attempt timed out"));
  }

  /** Detaches the handlers first, so that an old socket can never affect its replacement. */
  private dropSocket(): void {
    const { socket } = this;
    this.connectTimer.cancel();
    this.connection?.liveness.stopTimer();
    this.connection = this.socket = undefined;
    if (socket === undefined) return;
    socket.onopen = socket.onmessage = socket.onclose = null;
    // `ws` throws an error that has no handler.
    socket.onerror = () => {};
    if (socket.terminate) socket.terminate();
    else socket.close();
  }

  private reconnect(reason: string): void {
    const ageMs = this.connection ? getMonotonicMs() - this.connection.openedAtMs : 0;
    if (ageMs >= STABLE_CONNECTION_AGE_MS) this.failureCount = 0;
    this.dropSocket();
    // A random first step spreads a dead node's clients. Later steps visit every URL.
    const urlCount = this.socketUrls.length;
    const step = this.failureCount === 0 ? 1 + Math.floor(Math.random() * (urlCount - 1)) : 1;
    this.urlIndex = (this.urlIndex + step) % urlCount;
    this.connectTimer.start(drawBackoffMs(this.failureCount++), () => this.openSocket());
    this.listener.onLost(reason);
  }

  private handleMessage(assembler: FrameAssembler, data: unknown): void {
    let frame: ServerFrame;
    try {
      frame = assembler.decodeMessage(data);
    } catch (error) {
      this.reconnect(`the node sent a malformed frame: ${describeError(error)}`);
      return;
    }
    const { connection } = this;
    if (frame.unavailable) {
      this.reconnect(`the node is unavailable: ${frame.unavailable.reason}`);
    } else if (frame.closed) {
      this.handleConnectionError(new CurlewError(frame.closed.error));
    } else if (frame.welcome && !connection) {
      this.handleWelcome(frame.welcome);
    } else if (frame.welcome || !connection) {
      this.reconnect("the node did not send welcome as its first frame only");
    } else if (frame.parts || frame.progress) {
      this.listener.onTransfer(connection.liveness.recordTransfer());
    } else {
      if (frame.heartbeat) connection.clockOffsetMs = frame.heartbeat.timeMs - getMonotonicMs();
      if (frame.authenticated) this.scheduleTokenRefresh(frame.authenticated.tokenExpiresMs);
      if (frame.reply || frame.joined) this.failedProbeCount = 0;
      // Before the listener, whose callbacks may call `checkForSuspension`.
      connection.liveness.recordReceived();
      this.listener.onFrame(frame, assembler.frameLength);
    }
  }

  private handleWelcome(welcome: WelcomeFrame): void {
    this.connectTimer.cancel();
    const handshakeMs = this.socketUrls.length > 1 ? getMonotonicMs() - this.connectStartedAtMs : Infinity;
    const liveness = new Liveness(welcome.heartbeatMs, this.failedProbeCount, handshakeMs, {
      isAnswerOwed: () => this.listener.isAnswerOwed(),
      sendPing: () => this.sendFrame({ ping: {} }),
      onDead: (reason, isProbeFailure) => {
        if (isProbeFailure) this.failedProbeCount++;
        this.reconnect(reason);
      },
    });
    const openedAtMs = getMonotonicMs();
    this.connection = { openedAtMs, liveness, clockOffsetMs: welcome.timeMs - openedAtMs };
    this.scheduleTokenRefresh(welcome.tokenExpiresMs);
    this.sendNewToken();
    this.listener.onWelcome(welcome);
  }

  private scheduleTokenRefresh(expiresMs: number | null | undefined): void {
    this.token.scheduleRefresh((expiresMs ?? Infinity) - this.estimateClusterTimeMs());
  }

  private sendNewToken(): void {
    const token = this.isOpen && this.token.isUnsent ? this.token.takeValue() : null;
    if (token !== null) this.sendFrame({ authenticate: { token } });
  }
}
