// The client's API, and what it does with each frame about a request or a room.

import { readRetryAfterMs } from "./backoffs.ts";
import { copyCall } from "./calls.ts";
import { type Codec, jsonCodec, measureEncodedBytes } from "./codec.ts";
import { DeferredSaves } from "./deferred-saves.ts";
import { DelayProbe } from "./delay-probe.ts";
import { CurlewError, createSystemError, isTransient } from "./errors.ts";
import { LiveStore } from "./live-store.ts";
import { Memberships } from "./memberships.ts";
import { OptimisticUpdate } from "./optimistic.ts";
import { type CallOptions, type ClientOptions, checkPositive } from "./options.ts";
import { Persistence, type PersistenceOptions } from "./persistence.ts";
import { createSessionId, drawBackoffMs, host, Timer } from "./platform.ts";
import {
  getPosition,
  type JoinedFrame,
  MAX_ROOM_ADDRESS_BYTES,
  MAX_ROOMS_PER_CONNECTION,
  type Position,
  type ReplyFrame,
  type ServerFrame,
  type WelcomeFrame,
} from "./protocol.ts";
import { RecordAssembler, type StreamEvent } from "./records.ts";
import {
  captureMutation,
  isRetriedMutation,
  mayHaveRun,
  type Request,
  type RequestBody,
  Requests,
} from "./requests.ts";
import { type Gap, type JoinOptions, Rooms, type Subscriber, type Subscription } from "./rooms.ts";
import type { MutationEntry, OwnedSlot } from "./store-slot.ts";
import type { SavedState } from "./stored-value.ts";
import { ClientSubject } from "./subject.ts";
import { readClaims, type TokenProvider } from "./token.ts";
import { Transport } from "./transport.ts";
import type { AnyEvents, MutationCall, QueryCall, RoomAddresses } from "./typed.ts";
import { checkIdentifier } from "./values.ts";

export type ConnectionState =
  /** The first connection is being opened. */
  | { status: "connecting" }
  /** A node has accepted the connection and resumed its rooms. */
  | { status: "connected"; node: string; url: string }
  /** The last connection or attempt failed, and another follows. */
  | { status: "reconnecting"; reason: string }
  /** The client has stopped permanently. */
  | { status: "closed"; error: CurlewError };

/** Returns whether `request` is a mutation of an earlier client. Only for a client that has sent nothing. */
function isRestored({ body, unrefusedAttemptCount }: Request): boolean {
  return body.kind === "mutation" && (unrefusedAttemptCount > 0 || body.failure !== undefined);
}

/** A connection to a cluster that moves between nodes by itself. */
export class CurlewClient {
  private readonly codec: Codec;
  private readonly timeoutMs: number;
  private readonly transport: Transport;
  private readonly requests: Requests;
  private readonly rooms = new Rooms((rooms) => this.transport.sendFrame({ leave: { rooms } }));
  private readonly records = new RecordAssembler((seq, events) => this.deliverRecord(seq, events));
  private currentState: ConnectionState = { status: "connecting" };
  private readonly stateListeners = new Set<(state: ConnectionState) => void>();
  private node = "";
  private subject = new ClientSubject();
  /** The epoch of the last `welcome`, and of every pending mutation that was sent. */
  private epoch = "";
  /** `epoch`, or before the first `welcome` that of the saved state. */
  private seenEpoch: string | undefined;
  /** What follows the index in an item's cursor: the branch that the connection last named. */
  private branchSuffix = "";
  private session = createSessionId();
  private readonly persistence: Persistence | undefined;
  private providerCallCount = 0;
  private readonly deferredSaves = new DeferredSaves();
  private readonly memberships = new Memberships(() => this.persistence?.scheduleSave());
  /** Every event of every subscription up to this cursor was delivered, or a gap notice for it. */
  private streamCursor: string | undefined;
  /** Whether requests wait for the resume of a `welcome` whose listeners are running. */
  private isWelcoming = false;
  /** The newest position of `epoch` in any frame. */
  private newestPosition: Position | undefined;
  /**
   * Whether an earlier run may have seen a newer position than `newestPosition`. Reads have no `after` until one
   * of them is answered, so they include everything that has committed.
   */
  private needsReadBarrier = false;
  /** The end of the newest gap of `epoch`. Reads have no `after` until `newestPosition` has reached it. */
  private gapSeq = 0;
  /** The last resume of the connection, until one is accepted. */
  private resume: { id: number; failureCount: number } | undefined;
  private readonly resumeTimer = new Timer();
  /** For this package only. */
  readonly delayProbe = new DelayProbe({
    isConnected: () => this.currentState.status === "connected",
    sendPing: (id) => {
      this.transport.checkForSuspension();
      const canSend = this.transport.isOpen && this.resume === undefined;
      if (canSend) this.transport.sendRequest({ ping: { id } });
      return canSend;
    },
  });
  /** For this package only. */
  readonly liveStore: LiveStore;

  /** Starts connecting. Requests may be made at once. */
  constructor(private readonly options: ClientOptions) {
    const { urls, token, heartbeatMs, codec = jsonCodec, WebSocket = host.WebSocket } = options;
    if (!Array.isArray(urls) || urls.length === 0)
      throw new TypeError("urls must be an array of at least one URL");
    if (WebSocket === undefined)
      throw new TypeError("there is no global WebSocket: pass the WebSocket option");
    checkPositive("heartbeatMs", heartbeatMs ?? Infinity);
    this.codec = codec;
    this.timeoutMs = checkPositive("timeoutMs", options.timeoutMs ?? 30_000);
    const limits = {
      maxPendingRequests: checkPositive("maxPendingRequests", options.maxPendingRequests ?? 16_384),
      maxPendingBytes: checkPositive("maxPendingBytes", options.maxPendingBytes ?? 64 * 1024 * 1024),
    };
    const saved = options.persistence?.store.claimSlot();
    this.requests = new Requests(
      limits,
      () => this.flushRequests(),
      saved && {
        saveMutation: (request) => this.saveMutation(request),
        getLowestSavedId: (session) => saved.slot.getLowestSavedId(session),
        mayBelongToOtherUser: (request) => this.subject.isUnverified && isRestored(request),
      },
    );
    this.liveStore = new LiveStore({
      codec,
      heartbeatMs,
      probe: this.delayProbe,
      isOpen: () => this.transport.isOpen,
      allocateId: () => this.requests.allocateId(),
      sendFrame: (frame) => this.transport.sendFrame(frame),
      getSession: () => this.session,
      runListener: (listener) => this.runListener(listener),
    });
    this.transport = new Transport(
      {
        urls: [...urls],
        token: typeof token === "function" ? () => this.fetchToken(token) : token,
        heartbeatMs,
        codec,
        WebSocket,
      },
      {
        acceptToken: (token) => this.acceptToken(token),
        onWelcome: (welcome) => this.handleWelcome(welcome),
        onFrame: (frame, messageLength) => {
          if (this.persistence) this.persistence.deliverFrame(() => this.handleFrame(frame, messageLength));
          else this.handleFrame(frame, messageLength);
        },
        onTransfer: (elapsedMs) => this.requests.extendTimeouts(elapsedMs),
        onLost: (reason) => this.handleLoss(reason),
        onMoved: () => {
          this.resetConnection();
          this.liveStore.notifySubscribers();
        },
        onStayed: () => this.flushRequests(),
        hasRequests: () => this.requests.pendingCount > 0,
        isListening: () => !this.rooms.isEmpty || !this.liveStore.isEmpty,
        onRefused: (error) => this.closeWith(error),
        getSeenEpoch: () => this.seenEpoch,
        getRequestBytes: (id) => this.requests.getByteCount(id),
        isAnswerOwed: () =>
          this.requests.unansweredCount > 0 || this.rooms.hasPins || this.delayProbe.isAnswerOwed,
      },
    );
    if (options.persistence && saved) {
      this.persistence = this.createPersistence(saved.slot, options.persistence);
      this.restoreState(saved.state, options.persistence);
    }
    if (options.subject !== undefined) this.checkSubject(() => this.subject.acceptOption(options.subject));
    if (token == null) this.checkSubject(() => this.subject.acceptOption(null));
    else if (typeof token !== "function") this.acceptToken(token);
    // A state listener can be added only after the constructor returns.
    if (this.state.status === "closed" && !this.persistence)
      Promise.resolve().then(() => this.setState(this.state));
  }

  get state(): ConnectionState {
    return this.currentState;
  }

  /** Calls `listener` on each change of `state`, until the returned function is called. */
  onStateChange(listener: (state: ConnectionState) => void): () => void {
    const entry = (state: ConnectionState) => listener(state);
    this.stateListeners.add(entry);
    return () => this.stateListeners.delete(entry);
  }

  /** Calls a query. It sees every write and event that this client has seen. Rejects with a `CurlewError`. */
  query<Result>(call: QueryCall<Result>, options?: CallOptions): Promise<Result>;
  query<Result = unknown>(name: string, args?: object, options?: CallOptions): Promise<Result>;
  query(call: QueryCall | string, argsOrOptions?: object, options?: CallOptions): Promise<unknown> {
    return this.submitCall("query", call, argsOrOptions, options);
  }

  /**
   * Calls a mutation, which runs at most once and never before this client's earlier ones. Rejects
   * with a `CurlewError`, whose `outcome` says whether the mutation may have committed. When it resolves, each of
   * the client's live queries reflects the mutation or is not `live`.
   */
  mutate<Result>(call: MutationCall<Result>, options?: CallOptions): Promise<Result>;
  mutate<Result = unknown>(name: string, args?: object, options?: CallOptions): Promise<Result>;
  mutate(call: MutationCall | string, argsOrOptions?: object, options?: CallOptions): Promise<unknown> {
    return this.submitCall("mutation", call, argsOrOptions, options);
  }

  /** Subscribes to all of `rooms` or none. Rejects with a `CurlewError`. */
  async join<Result = undefined, Events = AnyEvents>(
    rooms: RoomAddresses<Events>,
    options: JoinOptions<Result, Events>,
  ): Promise<Subscription> {
    const addresses = [...new Set(typeof rooms === "string" ? [rooms] : rooms)];
    if (addresses.length === 0) throw createSystemError("malformed_request", "rooms must not be empty");
    for (const address of addresses) checkIdentifier("a room address", address, MAX_ROOM_ADDRESS_BYTES);
    const roomCount = this.rooms.countWith(addresses);
    if (roomCount > MAX_ROOMS_PER_CONNECTION) {
      const message = `the join makes ${roomCount} rooms, and the limit is ${MAX_ROOMS_PER_CONNECTION}`;
      throw createSystemError("request_too_large", message);
    }
    const call = options.query ? copyCall(options.query.name, options.query.args) : null;
    const listener = options as JoinOptions<unknown>;
    return this.submitRequest({ kind: "join", call, rooms: addresses, listener }, options);
  }

  /** Stops permanently. Pending requests fail, and subscriptions lose their rooms. */
  close(): void {
    this.closeWith(createSystemError("unavailable", "the client is closed"));
  }

  /** Resolves once the present state is in the storage of `persistence`, also after `close`. */
  async saveState(): Promise<void> {
    if (this.persistence === undefined) throw new Error("the client has no persistence option");
    try {
      if (!this.deferredSaves.isEmpty) await this.deferredSaves.waitUntilEmpty();
    } finally {
      await this.persistence.saveState();
    }
  }

  /**
   * The next client would send a saved mutation as the state's owner, so an unverified client waits for the proof.
   * One that gets no token, because its provider fails or it closes first, has only the store's key to go by. If the
   * state has no issuer, the owner could not save while offline, so each mutation is saved with its token's issuer.
   */
  private get defersSaves(): boolean {
    const isTokenExpected = this.providerCallCount === 1 && this.currentState.status !== "closed";
    const { isUnverified, unprovenIssuer, hasToken } = this.subject;
    return isUnverified && unprovenIssuer === undefined && (hasToken || isTokenExpected);
  }

  private saveMutation(request: Request): void {
    if (this.defersSaves) return void this.deferredSaves.addRequest(request);
    const mutation = captureMutation(request);
    mutation.body.unprovenIssuer = this.subject.unprovenIssuer;
    this.persistence?.saveMutation(request.id, mutation);
  }

  private retryDeferredSaves(): void {
    if (!this.defersSaves)
      for (const request of this.deferredSaves.takeRequests()) this.saveMutation(request);
  }

  private createPersistence(slot: OwnedSlot, options: PersistenceOptions): Persistence {
    return new Persistence(slot, options, {
      captureState: () => ({
        ...this.subject.saved,
        epoch: this.seenEpoch,
        cursor: this.streamCursor,
        branchSuffix: this.branchSuffix,
        ...this.memberships.captureState(this.rooms),
      }),
      allocateRequestId: () => this.requests.allocateId(),
      isConnected: () => this.transport.isOpen,
      hasMutations: () => this.requests.hasMutations,
      onSaved: (changes, adoptedMutations) => {
        this.requests.markSaved(changes);
        this.restoreMutations(adoptedMutations, options);
        this.flushRequests();
      },
      onFailure: (error) => this.runListener(() => Promise.reject(error)),
      onSlotLost: (requestIds, session, error) => {
        this.session = session;
        this.requests.surrenderMutations(requestIds, session, error);
      },
      onRemoved: (error) => this.closeWith(error),
    });
  }

  /** New mutations get a new session, so that their ids are unused even if `state` is an old copy. */
  private restoreState(state: SavedState, options: PersistenceOptions): void {
    const { subject, issuer, clusterSubject } = state;
    this.subject = new ClientSubject({ subject, issuer, clusterSubject });
    // An imported state has only its cursor, which starts with the epoch.
    this.seenEpoch = state.epoch ?? state.cursor?.split("-")[0];
    this.streamCursor = state.cursor;
    this.branchSuffix = state.branchSuffix ?? "";
    this.needsReadBarrier = true;
    const subscriptions = this.memberships.restoreSubscriptions(options.subscriptions ?? [], state);
    for (const { rooms, listener, isResumed, gapSeqs } of subscriptions) {
      if (isResumed) {
        this.rooms.addSubscriber({ rooms, listener, hasLeft: false }, gapSeqs);
        continue;
      }
      this.join(rooms, listener).catch((error) => {
        for (const room of rooms) this.runListener(() => listener.onRemoved?.({ room, error }));
      });
    }
  }

  private restoreMutations(mutations: MutationEntry[], options: PersistenceOptions): void {
    const onRestoredMutation = options.onRestoredMutation?.bind(options);
    for (const [id, mutation] of mutations) {
      const { timeoutMs } = mutation;
      const body = { ...mutation.body };
      const reportOutcome = (outcome: { result: unknown } | { error: CurlewError }) =>
        this.persistence?.reportOutcome(id, () => {
          // The mutation stays in the slot of a closed client, so the next one reports it.
          if (this.currentState.status === "closed") return;
          this.runListener(() => Promise.resolve({ ...body.call, ...outcome }).then(onRestoredMutation));
        });
      const byteCount = measureEncodedBytes(this.codec, body.call);
      const resolve = (result: unknown) => reportOutcome({ result });
      const reject = (error: CurlewError) =>
        reportOutcome({ error: body.failure ? new CurlewError(body.failure) : error });
      this.requests.restoreMutation(
        { body, byteCount, timeoutMs, canRetry: true, resolve, reject },
        id,
        mutation,
      );
    }
    if (mutations.length === 0) return;
    this.reportSavedFailures();
    if (this.epoch === "") return;
    this.abandonMutationsOfOtherIssuers();
    this.abandonMutationsOfOtherEpochs();
  }

  /** Only after a `welcome`, which proves this client's issuer. */
  private abandonMutationsOfOtherIssuers(): void {
    for (const request of this.requests.listRequests()) {
      const { body } = request;
      if (body.kind !== "mutation" || body.unprovenIssuer === undefined) continue;
      const message = `the call was saved with a token of another issuer, ${JSON.stringify(body.unprovenIssuer)}`;
      if (body.unprovenIssuer === this.subject.tokenIssuer) delete body.unprovenIssuer;
      else this.requests.abandonRequest(request, createSystemError("invalid_token", message));
    }
  }

  /** Ends the restored mutations that had failed, once they are known to be this user's. */
  private reportSavedFailures(): void {
    if (this.subject.isUnverified || this.currentState.status === "closed") return;
    for (const request of this.requests.listRequests()) {
      if (request.body.kind === "mutation" && request.body.failure)
        this.requests.abandonRequest(request, new CurlewError(request.body.failure));
    }
  }

  /** It is not `async`, so that the application's handlers are those of the promise that `reportOutcome` settles. */
  private submitCall(
    kind: "query" | "mutation",
    call: QueryCall | MutationCall | string,
    argsOrOptions: object | undefined,
    options: CallOptions | undefined,
  ): Promise<unknown> {
    try {
      const isTyped = typeof call === "object";
      const copy = isTyped ? copyCall(call.name, call.args) : copyCall(call, argsOrOptions);
      const body = kind === "query" ? { kind, call: copy } : { kind, call: copy, session: this.session };
      return this.submitRequest(body, isTyped ? argsOrOptions : options);
    } catch (error) {
      return Promise.reject(error);
    }
  }

  private submitRequest<Result>(body: RequestBody, options: CallOptions = {}): Promise<Result> {
    const timeoutMs = checkPositive("timeoutMs", options.timeoutMs ?? this.timeoutMs);
    const byteCount = measureEncodedBytes(this.codec, body.call, body.kind === "join" ? body.rooms : []);
    return new Promise((resolvePromise, rejectPromise) => {
      if (this.currentState.status === "closed") throw this.currentState.error;
      const canRetry = body.kind === "join" || options.retry !== false;
      const isOptimistic = body.kind === "mutation" && options.optimistic !== undefined;
      const update = isOptimistic ? new OptimisticUpdate((store) => options.optimistic?.(store)) : undefined;
      const waitForRecord = (seq: number | undefined, settle: () => void) =>
        body.kind === "mutation" && seq !== undefined
          ? this.liveStore.waitForRecord(seq, update, settle)
          : settle();
      const resolve = (result: unknown, seq?: number) =>
        waitForRecord(seq, () => this.reportOutcome(request, () => resolvePromise(result as Result)));
      const reject = (error: CurlewError) =>
        waitForRecord(error.seq, () => {
          this.reportFailure(request, error, rejectPromise);
          if (update) this.liveStore.removeOptimisticUpdate(update);
        });
      const request = this.requests.insertRequest({ body, byteCount, timeoutMs, canRetry, resolve, reject });
      if (update)
        this.liveStore.addOptimisticUpdate(update, { id: request.id, mayHaveRun: () => mayHaveRun(request) });
      this.transport.checkForSuspension();
      this.transport.cancelIdleDelay();
      this.flushRequests();
    });
  }

  private reportOutcome(request: Request, settlePromise: () => void): void {
    if (this.persistence === undefined) settlePromise();
    else this.persistence.reportOutcome(isRetriedMutation(request) ? request.id : undefined, settlePromise);
  }

  /** A saved mutation is `not_executed` only once its slot says so, since the next client would otherwise send it. */
  private async reportFailure(request: Request, cause: CurlewError, reject: Request["reject"]) {
    let error = cause;
    const isNotExecuted = cause.outcome === "not_executed" && cause.seq === undefined;
    const wasDeferred = this.deferredSaves.failRequest(request, cause);
    if (this.persistence && isRetriedMutation(request) && isNotExecuted && !wasDeferred) {
      // The mutation of another subject than the saved state's leaves the slot at once.
      const isKept = !this.subject.isUnverified || cause.code !== "invalid_token";
      error = await this.persistence.saveFailure(request.id, isKept ? captureMutation(request) : null, cause);
    }
    this.reportOutcome(request, () => reject(error));
  }

  private flushRequests(): void {
    if (!this.transport.acceptsRequests || this.isWelcoming) return;
    const position = this.needsReadBarrier ? undefined : this.newestPosition;
    const frames = this.requests.takeFrames({
      session: this.session,
      epoch: this.epoch,
      clusterTimeMs: this.transport.estimateClusterTimeMs(),
      after: position && position.seq >= this.gapSeq ? position.cursor : null,
      resumeId: this.resume?.id,
      holdsMutations: this.persistence?.holdsMutations ?? false,
    });
    for (const frame of frames) {
      if ("join" in frame) this.rooms.pinRooms(frame.join.id, frame.join.rooms);
      this.transport.sendRequest(frame);
    }
  }

  /** Until the subject is known, the user may have changed since a mutation that precedes a call of `provider`. */
  private fetchToken(provider: TokenProvider): ReturnType<TokenProvider> {
    const message =
      "the token provider gave no first token, so the call's user is unknown: set the option subject";
    for (const request of this.subject.isKnown ? [] : this.requests.listRequests()) {
      if (request.body.kind === "mutation" && !isRestored(request))
        this.requests.abandonRequest(request, createSystemError("invalid_token", message));
    }
    if (++this.providerCallCount === 2) this.retryDeferredSaves();
    return provider.call(this.options);
  }

  /** A token without a `sub` is accepted, since nodes refuse it. */
  private acceptToken(token: string): boolean {
    const claims = readClaims(token);
    return claims === undefined || this.checkSubject(() => this.subject.acceptToken(claims));
  }

  /** Closes the client and returns `false` if `accept` does, because its requests belong to another user. */
  private checkSubject(accept: () => boolean): boolean {
    const [previousText, wasUnverified] = [JSON.stringify(this.subject.saved), this.subject.isUnverified];
    const hadToken = this.subject.hasToken;
    if (accept()) {
      if (!hadToken && this.subject.unprovenIssuer !== undefined) {
        this.deferredSaves.takeRequests();
        for (const request of this.requests.listRequests())
          if (isRetriedMutation(request) && !isRestored(request)) this.saveMutation(request);
      }
      if (JSON.stringify(this.subject.saved) !== previousText) this.persistence?.scheduleSave();
      if (wasUnverified && !this.subject.isUnverified) {
        for (const request of this.requests.listRequests().filter(isRestored))
          this.requests.restartTimeout(request);
        this.retryDeferredSaves();
        this.reportSavedFailures();
      }
      return true;
    }
    const error = createSystemError("invalid_token", "the token must have the subject of the client");
    // The saved state is another user's, so this client's own mutations must not stay in it.
    for (const request of this.subject.isUnverified ? this.requests.listRequests() : []) {
      if (!isRestored(request)) this.requests.abandonRequest(request, error);
    }
    this.closeWith(error);
    return false;
  }

  private handleWelcome({ name, epoch, branch, subject = null }: WelcomeFrame): void {
    if (!this.checkSubject(() => this.subject.acceptWelcome(subject))) return;
    this.node = name;
    this.isWelcoming = true;
    this.abandonMutationsOfOtherIssuers();
    if (epoch !== this.epoch) this.enterEpoch(epoch);
    this.enterBranch(branch);
    this.persistence?.handleWelcome();
    this.liveStore.sendWatches();
    this.isWelcoming = false;
    this.startResume(0);
    this.flushRequests();
  }

  /** Another branch may follow a rollback, and the resume verifies only the records through the stream's cursor. */
  private enterBranch(branch: number | undefined): void {
    const suffix = branch === undefined ? "" : `-${branch}`;
    if (branch === undefined || suffix !== this.branchSuffix)
      this.rooms.limitEarlierGaps(Number(this.streamCursor?.split("-")[1] ?? 0));
    this.branchSuffix = suffix;
  }

  /** Starts a new session, because the old one's outcomes may have been lost with its epoch. */
  private enterEpoch(epoch: string): void {
    const isFirstEpoch = this.epoch === "";
    const oldSession = this.session;
    if (epoch !== this.seenEpoch) {
      this.rooms.limitEarlierGaps(0);
      this.persistence?.scheduleSave();
    }
    this.epoch = this.seenEpoch = epoch;
    [this.newestPosition, this.gapSeq] = [undefined, 0];
    if (!isFirstEpoch) this.session = createSessionId();
    this.abandonMutationsOfOtherEpochs();
    for (const { body } of this.requests.listRequests())
      if (body.kind === "mutation" && body.session === oldSession) body.session = this.session;
  }

  private abandonMutationsOfOtherEpochs(): void {
    const message = "the cluster was restored or recovered after the call was sent, so it may have committed";
    for (const request of this.requests.listRequests()) {
      if (request.body.kind === "mutation" && (request.body.firstSend?.epoch ?? this.epoch) !== this.epoch)
        this.requests.abandonRequest(request, createSystemError("call_expired", message, "unknown"));
    }
  }

  private startResume(failureCount: number): void {
    const rooms = this.rooms.listAddresses();
    if (rooms.length === 0 || this.streamCursor === undefined) {
      this.finishResume();
      return;
    }
    const id = this.requests.allocateId();
    this.resume = { id, failureCount };
    this.rooms.pinRooms(id, rooms);
    this.transport.sendRequest({ resume: { id, rooms, cursor: this.streamCursor } });
  }

  private finishResume(): void {
    this.resume = undefined;
    this.flushRequests();
    if (this.transport.isOpen)
      this.setState({ status: "connected", node: this.node, url: this.transport.url });
    if (this.transport.isOpen) this.delayProbe.handleConnected();
  }

  private handleLoss(reason: string): void {
    this.resetConnection();
    this.delayProbe.handleLoss();
    this.setState({ status: "reconnecting", reason });
    this.liveStore.notifySubscribers();
  }

  private resetConnection(): void {
    this.delayProbe.resetConnection();
    this.liveStore.resetConnection();
    this.resume = undefined;
    this.resumeTimer.cancel();
    this.requests.resetConnection();
    this.rooms.resetConnection();
    this.records.resetConnection();
  }

  private handleFrame(frame: ServerFrame, messageLength: number): void {
    const { reply, joined, events, gap, left, heartbeat, results } = frame;
    if (heartbeat?.branch !== undefined) this.enterBranch(heartbeat.branch);
    if (heartbeat?.pingId !== undefined)
      this.delayProbe.handleAnswer(heartbeat.pingId, heartbeat.behind === true);
    if (results) this.observePosition(results);
    if (events) {
      this.records.addFrame(events);
    } else if (reply) {
      this.handleReply(reply, messageLength);
      this.flushRequests();
    } else if (joined) {
      if (this.records.finishRecord()) this.handleJoined(joined);
      this.flushRequests();
    } else if (gap) {
      this.rooms.recordGap(gap);
      this.handleGap(gap);
    } else if (left) {
      this.evictRooms([left.room], new CurlewError(left.error));
    } else if (heartbeat && this.resume === undefined) {
      const position = getPosition(heartbeat);
      if (position && this.records.finishRecord()) this.advanceStream(position, true);
    }
    this.liveStore.handleFrame(frame);
  }

  /** Returns whether the connection is still open, which a listener may have ended. */
  private deliverRecord(seq: number, events: StreamEvent[]): boolean {
    const recipients = new Set<Subscriber>();
    for (const { room, index, name, data } of events) {
      // With `persistence`, subscriptions outlast `close` by a task, and the state that it saves has the whole record.
      if (this.currentState.status === "closed" && !this.persistence) return false;
      const cursor = `${this.epoch}-${seq}-${index}${this.branchSuffix}`;
      this.advanceStream({ seq, cursor });
      for (const subscriber of this.rooms.listRecipients(room, seq)) {
        recipients.add(subscriber);
        this.notifySubscriber(subscriber, (listener) =>
          listener.onEvent?.({ room, name, data, seq, cursor }),
        );
      }
    }
    for (const subscriber of recipients)
      this.notifySubscriber(subscriber, (listener) => listener.onRecordEnd?.(seq));
    return this.transport.isOpen;
  }

  private handleReply(reply: ReplyFrame, messageLength: number): void {
    const position = getPosition(reply);
    const error = reply.error ? new CurlewError(reply.error, position?.seq) : undefined;
    this.rooms.unpinRooms(reply.id, false);
    if (position) this.observePosition(position);
    if (error && reply.id === this.resume?.id) {
      this.handleRefusedResume(error, this.resume.failureCount);
      return;
    }
    const request = this.requests.recordAnswer(reply.id);
    if (request === undefined) return;
    if (position && request.body.kind === "query") this.needsReadBarrier = false;
    if (error && !position) {
      this.handleUnstoredError(request, error);
      return;
    }
    this.requests.finishCall(request, messageLength);
    if (error) request.reject(error);
    else request.resolve(reply.result ?? null, position?.seq);
  }

  private handleUnstoredError(request: Request, error: CurlewError): void {
    if (error.outcome !== "unknown") request.unrefusedAttemptCount--;
    // The answer to its other attempt on this connection decides.
    if (--request.unansweredAttemptCount > 0) return;
    request.lastError = error;
    // After an attempt that may have run, only a retry can find the outcome.
    const isShed =
      this.options.retriesOverloaded === false && error.code === "overloaded" && !mayHaveRun(request);
    if (this.transport.shouldReconnect(error, request.failureCount)) {
      if (!request.canRetry) this.requests.abandonRequest(request, error);
      this.transport.handleConnectionError(error);
    } else if (!isTransient(error) || isShed || !this.requests.scheduleRetry(request, error)) {
      this.requests.abandonRequest(request, error);
    }
  }

  private handleRefusedResume(error: CurlewError, failureCount: number): void {
    if (this.transport.shouldReconnect(error, failureCount)) {
      this.transport.handleConnectionError(error);
    } else if (isTransient(error)) {
      const delayMs = readRetryAfterMs(error) ?? drawBackoffMs(failureCount);
      this.resumeTimer.start(delayMs, () => this.startResume(failureCount + 1));
    } else {
      this.evictRooms(this.rooms.listAddresses(), error);
      this.finishResume();
    }
  }

  private handleJoined(joined: JoinedFrame): void {
    const { id, result, seq, fieldTypes } = joined;
    if (id === this.resume?.id) {
      // The cursor that was sent stays, so that a gap notice lost behind this frame is repeated.
      this.rooms.unpinRooms(id, true);
      const { hasSavedGap, gapReason: reason = "state_changed_after_close" } = this.memberships;
      if (hasSavedGap) {
        // The unhandled notice may have had a higher `seq`, which no listener of this client gets.
        this.rooms.limitEarlierGaps(seq);
        this.handleGap({ rooms: this.rooms.listAddresses(), reason, seq });
      }
      // A listener that has closed the client may not have reloaded the state.
      if (this.currentState.status !== "closed") this.memberships.hasSavedGap = false;
      this.finishResume();
      return;
    }
    this.advanceStream(joined);
    const request = this.requests.recordAnswer(id);
    if (request?.body.kind !== "join") {
      this.rooms.unpinRooms(id, true);
      return;
    }
    const subscriber: Subscriber = {
      rooms: request.body.rooms,
      listener: request.body.listener,
      hasLeft: false,
    };
    this.requests.removeRequest(request);
    this.rooms.addSubscriber(subscriber);
    this.rooms.unpinRooms(id, true);
    request.resolve({ leave: () => this.rooms.removeSubscriber(subscriber) } satisfies Subscription);
    this.notifySubscriber(subscriber, (listener) => listener.onJoined?.(result, seq, fieldTypes));
  }

  private handleGap({ rooms, reason, seq }: Gap): void {
    // Every read after that position would be refused, the reload included.
    if (reason === "unknown_cursor") [this.newestPosition, this.gapSeq] = [undefined, 0];
    this.gapSeq = Math.max(this.gapSeq, seq);
    const gaps = new Map<Subscriber, Gap>();
    for (const room of rooms) {
      for (const subscriber of this.rooms.listSubscribers(room)) {
        const gap = gaps.get(subscriber) ?? { rooms: [], reason, seq };
        gap.rooms.push(room);
        gaps.set(subscriber, gap);
      }
    }
    for (const [subscriber, gap] of gaps)
      this.notifySubscriber(subscriber, (listener) => listener.onGap?.(gap));
  }

  private evictRooms(rooms: string[], error: CurlewError): void {
    for (const room of rooms) {
      for (const subscriber of this.rooms.evictRoom(room)) {
        this.notifySubscriber(subscriber, (listener) => listener.onRemoved?.({ room, error }));
      }
    }
  }

  private advanceStream(position: Position, isHeartbeat = false): void {
    if (position.cursor !== this.streamCursor) this.persistence?.scheduleCursorSave(isHeartbeat);
    this.streamCursor = position.cursor;
    this.observePosition(position);
  }

  private observePosition({ seq, cursor }: Position): void {
    if (this.newestPosition === undefined || seq > this.newestPosition.seq)
      this.newestPosition = { seq, cursor };
  }

  private closeWith(error: CurlewError): void {
    if (this.currentState.status === "closed") return;
    this.transport.close();
    this.resumeTimer.cancel();
    this.requests.cancelTimers();
    this.currentState = { status: "closed", error };
    this.retryDeferredSaves();
    const reportClosure = () => {
      for (const request of this.requests.listRequests()) this.requests.abandonRequest(request, error);
      this.setState(this.currentState);
      this.liveStore.notifySubscribers();
      this.evictRooms(this.rooms.listAddresses(), error);
    };
    this.persistence?.close(reportClosure);
    this.liveStore.close(error);
    if (!this.persistence) reportClosure();
  }

  private setState(state: ConnectionState): void {
    // A listener that the caller ran may have closed the client.
    if (this.currentState.status === "closed" && state !== this.currentState) return;
    this.currentState = state;
    for (const listener of [...this.stateListeners]) {
      // An earlier listener may have changed the state again, and the later change was reported.
      if (this.currentState === state) this.runListener(() => listener(state));
    }
  }

  private notifySubscriber(
    subscriber: Subscriber,
    notify: (listener: JoinOptions<unknown>) => unknown,
  ): void {
    if (!subscriber.hasLeft) this.runListener(() => notify(subscriber.listener));
  }

  /** Calls `listener` synchronously, and keeps its failure from the stream. For this package only. */
  runListener(listener: () => unknown): void {
    const reportError = (error: unknown) => {
      try {
        if (this.options.onListenerError) this.options.onListenerError(error);
        else throw error;
      } catch (unhandledError) {
        host.console?.error("a Curlew listener failed:", unhandledError);
      }
    };
    try {
      const result = listener();
      if (result instanceof Promise) result.catch(reportError);
    } catch (error) {
      reportError(error);
    }
    this.persistence?.handleListenerReturn();
  }
}
