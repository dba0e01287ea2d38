// Keeps one authenticated WebSocket open to some node, and replaces it when it fails.
//
// To move, it opens a *standby* socket while the connection still serves. The two never deliver at the same
// time: the connection is closed before the standby sends `resume`.

import type { Codec } from "./codec.ts";
import { CurlewError, describeError, hasSystemCode, isTransient } from "./errors.ts";
import { Liveness } from "./liveness.ts";
import { NodeSocket } from "./node-socket.ts";
import { drawBackoffMs, getMonotonicMs, Timer, type WebSocketConstructor } from "./platform.ts";
import {
  type ClientFrame,
  FEATURES,
  PROTOCOL_VERSION,
  type ServerFrame,
  type WelcomeFrame,
} from "./protocol.ts";
import { Token, type TokenProvider } from "./token.ts";

/** How long a connection may take to reach `welcome`. Each failure in a row adds a second. */
const CONNECT_TIMEOUT_MS = 3_000;
/** How long a connection must last to reset the backoff. */
const STABLE_CONNECTION_AGE_MS = 1_000;
/**
 * A client that has made no request and got no event for this long is idle. It spreads its reconnect over as
 * long, so that the busy clients of a dead node do not queue behind the idle ones.
 */
const IDLE_TIME_MS = 1_000;
/** How long new requests wait for the connection's last answers, before a move is given up. */
const ANSWER_TIMEOUT_MS = 500;
/** How often one node may refuse one request as `unavailable` before the client tries another. */
const MAX_REFUSALS_PER_NODE = 3;

interface TransportOptions {
  urls: readonly string[];
  token: string | TokenProvider | undefined;
  heartbeatMs: number | undefined;
  codec: Codec;
  WebSocket: WebSocketConstructor;
}

interface TransportListener {
  /** Gets each of the provider's tokens, and returns whether it may be used. */
  acceptToken(token: string): boolean;
  /** Returns the epoch that a node must have or have retired to welcome the client. */
  getSeenEpoch(): string | undefined;
  onWelcome(welcome: WelcomeFrame): void;
  /** Gets the frames about requests and rooms. `messageLength` counts bytes, or the characters of a text. */
  onFrame(frame: ServerFrame, messageLength: number): void;
  /** A large message has been moving for another `elapsedMs`. */
  onTransfer(elapsedMs: number): void;
  /** The connection or an attempt failed, and another follows. */
  onLost(reason: string): void;
  /** The connection was closed for another, whose `onWelcome` follows. */
  onMoved(): void;
  /** A move was given up, so the requests that it held may be sent. */
  onStayed(): void;
  /** A node refused the client permanently. */
  onRefused(error: CurlewError): void;
  /** Returns the size of the pending call or join `id`. */
  getRequestBytes(id: number): number | undefined;
  isAnswerOwed(): boolean;
  hasRequests(): boolean;
  isListening(): boolean;
}

/** A move in progress. */
interface Standby {
  socket: NodeSocket;
  /**
   * After `advice` the node still answers requests, and after `urgentAdvice` it does not. `silence` is an
   * unanswered ping, and any frame from the node cancels that move.
   */
  cause: "advice" | "urgentAdvice" | "silence";
  maxConnections?: number | undefined;
  welcome?: { frame: WelcomeFrame; receivedAtMs: number };
}

/** The state of a socket whose `welcome` has arrived. */
interface Connection {
  openedAtMs: number;
  /** When the last frame other than a heartbeat arrived. */
  activeAtMs: number;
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
  /** The URLs that are yet to be tried before a failed one is tried again. */
  private untriedUrlIndexes: number[] = [];
  private readonly token: Token;
  private socket: NodeSocket | undefined;
  private standby: Standby | undefined;
  private readonly standbyTimer = new Timer();
  private connection: Connection | undefined;
  /** The backoff while there is no socket, and then the timeout for `welcome`. */
  private readonly connectTimer = new Timer();
  /** When the backoff would end, while an idle client waits longer. */
  private backoffEndMs: number | undefined;
  /** The connections in a row that failed before they were stable. */
  private failureCount = 0;
  /** The connections that were dropped for an unanswered ping, since the last answer on a stable one. */
  private failedProbeCount = 0;

  constructor(
    private readonly options: TransportOptions,
    private readonly listener: TransportListener,
  ) {
    this.socketUrls = options.urls.map(toWebSocketUrl);
    this.urlIndex = Math.floor(Math.random() * options.urls.length);
    this.token = new Token(options.token, {
      onFetched: (token) => {
        if (!listener.acceptToken(token)) return;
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

  /** Whether requests may be sent. A welcomed standby holds them until it replaces the connection. */
  get acceptsRequests(): boolean {
    return this.isOpen && this.standby?.welcome === undefined;
  }

  get url(): string {
    return this.options.urls[this.urlIndex] as string;
  }

  /** Only meaningful while the connection is open. It never reads the device's wall clock. */
  estimateClusterTimeMs(): number {
    return Math.floor(getMonotonicMs() + (this.connection?.clockOffsetMs ?? 0));
  }

  sendFrame(frame: ClientFrame): void {
    this.socket?.sendFrame(frame);
  }

  /** Sends a frame that the node must answer. */
  sendRequest(frame: ClientFrame): void {
    this.sendFrame(frame);
    if ("ping" in frame) this.connection?.liveness.recordPing();
    this.connection?.liveness.recordRequest();
  }

  /** Shortens an idle client's wait for its next connection, because it now has a request. */
  cancelIdleDelay(): void {
    if (this.backoffEndMs === undefined) return;
    this.connectTimer.start(this.backoffEndMs - getMonotonicMs(), () => this.openSocket());
    this.backoffEndMs = undefined;
  }

  checkForSuspension(): void {
    this.connection?.liveness.checkForSuspension();
  }

  /** Returns whether a request that got `error` after `earlierFailureCount` others needs a new connection. */
  shouldReconnect(error: CurlewError, earlierFailureCount: number): boolean {
    const isNodeExhausted = this.socketUrls.length > 1 && earlierFailureCount + 1 >= MAX_REFUSALS_PER_NODE;
    return (
      this.canRefreshToken(error) || (isNodeExhausted && hasSystemCode(error, "unavailable", "unknown_epoch"))
    );
  }

  handleConnectionError(error: CurlewError): void {
    const isExpired =
      this.canRefreshToken(error) || (hasSystemCode(error, "invalid_token") && this.token.recordInvalid());
    // A gateway of 0.4.0 reports a late `hello` as `unauthenticated`.
    const isLateHello = !this.isOpen && hasSystemCode(error, "unauthenticated");
    if (isExpired || isLateHello || isTransient(error)) this.reconnect(describeError(error), isExpired);
    else this.listener.onRefused(error);
  }

  close(): void {
    this.token.stopRefreshing();
    this.closeStandby();
    this.dropSocket();
  }

  private canRefreshToken(error: CurlewError): boolean {
    return this.token.hasProvider && hasSystemCode(error, "token_expired");
  }

  private createSocket(urlIndex: number): NodeSocket {
    return new NodeSocket(this.socketUrls[urlIndex] as string, urlIndex, this.options, {
      onOpen: (socket) => {
        const standby = socket === this.socket ? undefined : this.standby;
        const token = standby ? this.token.value : this.token.takeValue();
        const limit = standby?.maxConnections === undefined ? {} : { maxConnections: standby.maxConnections };
        const epoch = this.listener.getSeenEpoch();
        const hello = { version: PROTOCOL_VERSION, token, features: FEATURES, ...limit };
        socket.sendFrame({ hello: epoch === undefined ? hello : { ...hello, epoch } });
      },
      onFrame: (socket, frame, messageLength) =>
        socket === this.socket ? this.handleFrame(frame, messageLength) : this.handleStandbyFrame(frame),
      onFailure: (socket, reason) => (socket === this.socket ? this.reconnect(reason) : this.abandonMove()),
    });
  }

  private openSocket(): void {
    this.backoffEndMs = undefined;
    if (!this.token.isMissing) this.awaitWelcome(this.createSocket(this.urlIndex));
  }

  private awaitWelcome(socket: NodeSocket): void {
    [this.socket, this.urlIndex] = [socket, socket.urlIndex];
    const timeoutMs = CONNECT_TIMEOUT_MS + 1_000 * Math.min(this.failureCount, 7);
    this.connectTimer.start(timeoutMs, () => this.reconnect("the connection attempt timed out"));
  }

  private dropSocket(): void {
    this.connectTimer.cancel();
    this.connection?.liveness.stopTimer();
    this.socket?.close();
    this.connection = this.socket = undefined;
  }

  /** Returns a random URL's index, which is the current one only if there is no other. */
  private drawOtherUrlIndex(): number {
    const urlCount = this.socketUrls.length;
    return (this.urlIndex + 1 + Math.floor(Math.random() * (urlCount - 1))) % urlCount;
  }

  /**
   * Returns the URL to try after a failure. The attempts visit every URL, in random order: in the order of the list,
   * a lost zone's clients would wait for each of its URLs, and all reach the same live one.
   */
  private drawNextUrlIndex(): number {
    if (this.failureCount === 0 || this.untriedUrlIndexes.length === 0) {
      this.untriedUrlIndexes = this.socketUrls
        .map((_, index) => index)
        .filter((index) => index !== this.urlIndex);
    }
    const position = Math.floor(Math.random() * this.untriedUrlIndexes.length);
    return this.untriedUrlIndexes.splice(position, 1)[0] ?? this.urlIndex;
  }

  private reconnect(reason: string, isTokenExpired = false): void {
    const ageMs = this.connection ? getMonotonicMs() - this.connection.openedAtMs : 0;
    if (ageMs >= STABLE_CONNECTION_AGE_MS) this.failureCount = 0;
    // The standby has the same token.
    if (isTokenExpired) this.closeStandby();
    if (this.standby) {
      this.promoteStandby(this.standby, () => this.listener.onLost(reason));
      return;
    }
    const isIdle = !isTokenExpired && this.isIdle();
    this.dropSocket();
    this.urlIndex = this.drawNextUrlIndex();
    const backoffMs = drawBackoffMs(this.failureCount++);
    this.backoffEndMs = isIdle ? getMonotonicMs() + backoffMs : undefined;
    this.connectTimer.start(backoffMs + (isIdle ? IDLE_TIME_MS * Math.random() : 0), () => this.openSocket());
    if (isTokenExpired) this.token.discardExpired(backoffMs);
    this.listener.onLost(reason);
  }

  private isIdle(): boolean {
    const { connection } = this;
    if (connection === undefined || connection.liveness.hasShortHeartbeat) return false;
    return getMonotonicMs() >= connection.activeAtMs + IDLE_TIME_MS && !this.listener.hasRequests();
  }

  private startMove(cause: Standby["cause"], maxConnections?: number): void {
    if (this.standby && this.standby.cause !== "silence") {
      // A node that advised a move and then fell silent will not send the answers that the move waits for.
      if (cause !== "advice") this.standby.cause = "urgentAdvice";
      this.tryFinishMove();
      return;
    }
    this.closeStandby();
    this.standby = { socket: this.createSocket(this.drawOtherUrlIndex()), cause, maxConnections };
    this.standbyTimer.start(CONNECT_TIMEOUT_MS, () => this.abandonMove());
  }

  private handleStandbyFrame(frame: ServerFrame): void {
    if (this.standby && frame.welcome && !this.standby.welcome) {
      this.standby.welcome = { frame: frame.welcome, receivedAtMs: getMonotonicMs() };
      this.standbyTimer.start(ANSWER_TIMEOUT_MS, () => this.abandonMove());
      this.tryFinishMove();
    } else if (!frame.heartbeat) {
      this.abandonMove();
    } else if (this.standby?.welcome && frame.heartbeat.branch !== undefined) {
      this.standby.welcome.frame = { ...this.standby.welcome.frame, branch: frame.heartbeat.branch };
    }
  }

  /** An advised move waits for the connection's answers, so it resends no request and fails none. */
  private tryFinishMove(): void {
    const { standby } = this;
    if (standby?.welcome === undefined) return;
    if (standby.cause === "advice" && this.listener.isAnswerOwed()) return;
    if (standby.cause === "silence") this.failedProbeCount++;
    this.promoteStandby(standby, () => this.listener.onMoved());
  }

  private promoteStandby({ socket, welcome }: Standby, reportLoss: () => void): void {
    this.standby = undefined;
    this.standbyTimer.cancel();
    this.dropSocket();
    this.awaitWelcome(socket);
    reportLoss();
    // A listener may have closed the client.
    if (welcome && this.socket === socket) this.handleWelcome(welcome.frame, welcome.receivedAtMs);
  }

  private abandonMove(): void {
    if (this.standby?.cause !== "silence") this.sendFrame({ stay: {} });
    this.closeStandby();
    this.listener.onStayed();
  }

  private closeStandby(): void {
    this.standbyTimer.cancel();
    this.standby?.socket.close();
    this.standby = undefined;
  }

  private handleFrame(frame: ServerFrame, messageLength: number): void {
    if (this.standby?.cause === "silence" && !frame.unavailable) this.closeStandby();
    const { connection } = this;
    if (frame.unavailable) {
      this.reconnect(`the node is unavailable: ${frame.unavailable.reason}`);
    } else if (frame.closed) {
      this.handleConnectionError(new CurlewError(frame.closed.error));
    } else if (frame.welcome && !connection) {
      this.handleWelcome(frame.welcome, getMonotonicMs());
    } else if (frame.welcome || !connection) {
      this.reconnect("the node did not send welcome as its first frame only");
    } else if (frame.parts || frame.progress) {
      if (frame.progress?.needsToken) this.token.scheduleRefresh(0);
      this.listener.onTransfer(connection.liveness.recordTransfer(frame.progress !== undefined));
    } else {
      if (frame.heartbeat) {
        connection.clockOffsetMs = frame.heartbeat.timeMs - getMonotonicMs();
        connection.liveness.recordHeartbeat();
      } else {
        connection.activeAtMs = getMonotonicMs();
      }
      if (frame.authenticated) this.scheduleTokenRefresh(frame.authenticated.tokenExpiresMs);
      if (this.failedProbeCount > 0 && this.isLinkClear(connection, frame)) this.failedProbeCount = 0;
      const answeredId = (frame.reply ?? frame.joined ?? frame.unwatched)?.id;
      if (answeredId !== undefined)
        connection.liveness.recordAnswer(this.listener.getRequestBytes(answeredId));
      // Before the listener, whose callbacks may call `checkForSuspension`.
      connection.liveness.recordReceived();
      if (frame.move)
        this.startMove(frame.move.urgent ? "urgentAdvice" : "advice", frame.move.maxConnections);
      else this.listener.onFrame(frame, messageLength);
      this.tryFinishMove();
    }
  }

  /**
   * Returns whether `frame` shows that the message which delayed the last ping has passed. A connection's first
   * answers do not, because they can precede the events of its resume.
   */
  private isLinkClear({ openedAtMs }: Connection, { reply, joined, heartbeat }: ServerFrame): boolean {
    const isAnswer = heartbeat ? !heartbeat.behind && !this.listener.hasRequests() : Boolean(reply ?? joined);
    return isAnswer && getMonotonicMs() >= openedAtMs + STABLE_CONNECTION_AGE_MS;
  }

  private handleWelcome(welcome: WelcomeFrame, receivedAtMs: number): void {
    this.connectTimer.cancel();
    const options = {
      heartbeatMs: welcome.heartbeatMs,
      idleProbeDelayMs: this.options.heartbeatMs,
      handshakeMs: receivedAtMs - (this.socket as NodeSocket).startedAtMs,
      hasOtherUrl: this.socketUrls.length > 1,
    };
    const liveness = new Liveness(options, {
      isAnswerOwed: () => this.listener.isAnswerOwed(),
      isListening: () => this.listener.isListening(),
      getFailedProbeCount: () => this.failedProbeCount,
      onSuspect: () => this.startMove("silence"),
      sendPing: () => this.sendFrame({ ping: {} }),
      onDead: (reason, isProbeFailure) => {
        if (isProbeFailure) this.failedProbeCount++;
        this.reconnect(reason);
      },
    });
    this.connection = {
      openedAtMs: receivedAtMs,
      activeAtMs: receivedAtMs,
      liveness,
      clockOffsetMs: welcome.timeMs - receivedAtMs,
    };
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
