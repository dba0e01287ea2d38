// The pending queries, mutations and joins, and the order in which they are sent.

import { ACKNOWLEDGE_CALL, Acknowledgement } from "./acknowledgement.ts";
import { type CurlewError, createSystemError, describeError } from "./errors.ts";
import { MAX_TIMER_DELAY_MS, Timer } from "./platform.ts";
import { type Call, type ClientFrame, MAX_REQUEST_BYTES, MAX_REQUESTS_PER_CONNECTION } from "./protocol.ts";
import type { JoinOptions } from "./rooms.ts";
import type { SavedState, Takeover } from "./stored-value.ts";

/** An upper bound on a frame's bytes apart from its names, rooms and arguments. */
const FRAME_OVERHEAD_BYTES = 256;
/** One of the connection's requests is reserved for the resume. */
const WINDOW_SIZE = MAX_REQUESTS_PER_CONNECTION - 1;
/** The mutations that are sent after a backoff. Each one that ends allows two more. */
const RETRY_CREDIT = 8;

export interface MutationBody {
  kind: "mutation";
  call: Call;
  session: string;
  /** Set just before the first send, and the same in every resend. */
  firstSend?: { epoch: string; firstSentMs: number };
}

export type RequestBody =
  | { kind: "query"; call: Call }
  | MutationBody
  | { kind: "join"; call: Call | null; rooms: string[]; listener: JoinOptions<unknown> };

export interface Submission {
  body: RequestBody;
  /** The encoded size of the call and the rooms. */
  byteCount: number;
  timeoutMs: number;
  resolve(result: unknown): void;
  reject(error: CurlewError): void;
}

export interface Request extends Submission {
  id: number;
  /** Whether it is to be sent as soon as the window allows. */
  isReady: boolean;
  /** Whether it is a mutation that waits for its `firstSend` to reach the storage. */
  isUnsaved: boolean;
  /** The attempts, on any connection, that were not refused as `not_executed`. */
  unrefusedAttemptCount: number;
  /** The transient errors on the current connection. */
  failureCount: number;
  lastError?: CurlewError;
  deadlineTimer: Timer;
  retryTimer: Timer;
}

/** What a frame takes from the connection and the session at the moment of its send. */
export interface SendContext {
  /** The session of new mutations. */
  session: string;
  epoch: string;
  clusterTimeMs: number;
  after: string | null;
  /** Joins wait while this is set, because a resume needs a connection that is in no room. */
  isResuming: boolean;
}

export interface QueueLimits {
  maxPendingRequests: number;
  maxPendingBytes: number;
}

export class Requests {
  private lastId = 0;
  /** In order of id. */
  private readonly pending = new Map<number, Request>();
  private pendingBytes = 0;
  private readyCount = 0;
  private readonly retrying = new Set<Request>();
  /**
   * Mutations run only in order, so the refused ones share one backoff, and none is sent during it.
   * Otherwise a node would get more attempts the more it refused.
   */
  private readonly mutationRetryTimer = new Timer();
  /** The mutations that may be sent. It is finite once this connection has refused one. */
  private mutationCredit = Infinity;
  /** The frames that the current connection has yet to answer, those of ended requests included. */
  unansweredCount = 0;
  readonly acknowledgement = new Acknowledgement(() => this.onReady());
  /** The total time for which large messages were moving. It does not count towards any timeout. */
  private transferMs = 0;

  /** The outcomes from this id on must be kept, because a restarted client would ask for them. */
  private lowestSavedId = Infinity;

  /** `onReady` is called when a timer makes a request ready. `scheduleSave` is given if mutations are saved. */
  constructor(
    private readonly limits: QueueLimits,
    private readonly onReady: () => void,
    private readonly scheduleSave?: () => void,
  ) {}

  allocateId(): number {
    return ++this.lastId;
  }

  getRequest(id: number): Request | undefined {
    return this.pending.get(id);
  }

  listRequests(): Request[] {
    return [...this.pending.values()];
  }

  insertRequest(submission: Submission): Request {
    const { byteCount } = submission;
    const { maxPendingRequests, maxPendingBytes } = this.limits;
    const frameBytes = byteCount + FRAME_OVERHEAD_BYTES;
    if (frameBytes > MAX_REQUEST_BYTES) {
      throw createSystemError(
        "request_too_large",
        `the request has ${frameBytes} bytes, and the limit is ${MAX_REQUEST_BYTES}`,
      );
    }
    if (this.pending.size >= maxPendingRequests || this.pendingBytes + byteCount > maxPendingBytes) {
      const limits = `maxPendingRequests is ${maxPendingRequests}, maxPendingBytes is ${maxPendingBytes}`;
      throw createSystemError("overloaded", `the client's queue is full (${limits})`);
    }
    return this.addRequest(submission, this.allocateId(), 0);
  }

  /** Adds a saved mutation before any new request. The saved state may be old, so the mutation may have run. */
  restoreMutation(submission: Submission, id: number): void {
    this.lastId = id;
    this.lowestSavedId = Math.min(this.lowestSavedId, id);
    // The next write finds out whether another client has taken it over meanwhile.
    this.addRequest(submission, id, 1).isUnsaved = true;
  }

  /** Returns copies of the pending mutations. */
  captureMutations(): SavedState["mutations"] {
    return this.listRequests().flatMap(({ id, timeoutMs, body }) =>
      body.kind === "mutation"
        ? { id, timeoutMs: Math.min(timeoutMs, MAX_TIMER_DELAY_MS), body: { ...body } }
        : [],
    );
  }

  markSaved(mutations: SavedState["mutations"]): void {
    this.lowestSavedId = mutations[0]?.id ?? Infinity;
    for (const { id, body } of mutations) {
      const request = this.pending.get(id);
      if (request && body.firstSend) request.isUnsaved = false;
    }
  }

  /** Ends the mutations that another client has taken over, and moves the unsent rest to a new session. */
  surrenderMutations({ lastTakenId, lastSendableId, session }: Takeover, error: CurlewError): void {
    for (const request of this.listRequests()) {
      if (request.body.kind !== "mutation") continue;
      if (request.id <= lastTakenId) this.abandonRequest(request, error);
      else if (request.id > lastSendableId) request.body.session = session;
    }
  }

  private addRequest(submission: Submission, id: number, unrefusedAttemptCount: number): Request {
    const { byteCount, timeoutMs } = submission;
    const request: Request = {
      ...submission,
      id,
      isReady: false,
      isUnsaved: false,
      unrefusedAttemptCount,
      failureCount: 0,
      deadlineTimer: new Timer(),
      retryTimer: new Timer(),
    };
    this.startDeadlineTimer(request, timeoutMs);
    this.pending.set(request.id, request);
    this.pendingBytes += byteCount;
    if (request.body.kind === "mutation") this.scheduleSave?.();
    this.setReady(request, true);
    return request;
  }

  extendTimeouts(transferMs: number): void {
    this.transferMs += transferMs;
  }

  private startDeadlineTimer(request: Request, delayMs: number): void {
    const creditedMs = this.transferMs;
    request.deadlineTimer.start(delayMs, () => {
      if (this.transferMs > creditedMs) return this.startDeadlineTimer(request, this.transferMs - creditedMs);
      const message = `no node answered within timeoutMs (${request.timeoutMs})`;
      this.abandonRequest(request, request.lastError ?? createSystemError("unavailable", message));
      this.onReady();
    });
  }

  removeRequest(request: Request): void {
    this.setReady(request, false);
    request.deadlineTimer.cancel();
    this.pending.delete(request.id);
    this.pendingBytes -= request.byteCount;
    if (request.body.kind !== "mutation") return;
    this.mutationCredit += 2;
    for (const next of this.mutationCredit < Infinity ? this.pending.values() : []) {
      if (next.body.kind !== "mutation") continue;
      // It was refused behind this one, so its own backoff starts now.
      next.failureCount = 0;
      break;
    }
    this.scheduleSave?.();
  }

  /** Fails a request that has no stored outcome. */
  abandonRequest(request: Request, cause: CurlewError): void {
    this.removeRequest(request);
    const isMutation = request.body.kind === "mutation";
    if (isMutation) this.resendSuccessor(request.id);
    // A refusal covers one attempt only, so it stands for the call only if no attempt may have run.
    if (isMutation && request.unrefusedAttemptCount > 0 && cause.outcome !== "unknown") {
      const message = `the call may have committed (${describeError(cause)})`;
      request.reject(createSystemError("outcome_unknown", message, "unknown"));
    } else {
      request.reject(cause);
    }
  }

  scheduleRetry(request: Request, delayMs: number): void {
    this.setReady(request, false);
    this.retrying.add(request);
    if (request.body.kind !== "mutation") {
      request.retryTimer.start(delayMs, () => {
        this.setReady(request, true);
        this.onReady();
      });
    } else if (!this.mutationRetryTimer.isRunning) {
      this.mutationRetryTimer.start(delayMs, () => {
        this.mutationCredit = RETRY_CREDIT;
        for (const other of this.retrying) if (other.body.kind === "mutation") this.setReady(other, true);
        this.onReady();
      });
    }
  }

  /** Queues every pending request for the next connection. */
  resetConnection(): void {
    this.unansweredCount = 0;
    this.acknowledgement.skipDelay();
    this.mutationRetryTimer.cancel();
    this.mutationCredit = Infinity;
    for (const request of this.pending.values()) {
      request.failureCount = 0;
      this.setReady(request, true);
    }
  }

  /**
   * Returns the frames of the ready requests that fit the window, in order of id.
   *
   * A request that waits for its retry keeps its slot. Otherwise later mutations, which cannot run
   * before it, could fill the window and block the retry.
   */
  takeFrames(context: SendContext): ClientFrame[] {
    const { after, isResuming } = context;
    const frames: ClientFrame[] = [];
    let previous = 0;
    let oldest: { id: number; session: string } | undefined;
    let heldCount = 0;
    for (const request of this.pending.values()) {
      const slotCount = this.unansweredCount + this.retrying.size + heldCount;
      if (this.readyCount === heldCount || slotCount >= WINDOW_SIZE) break;
      const { id, body } = request;
      let frame: ClientFrame | undefined;
      if (body.kind === "mutation") {
        oldest ??= { id, session: body.session };
        const hasCredit = this.mutationCredit > 0 && !this.mutationRetryTimer.isRunning;
        // The cluster orders mutations within a session only, so those of an earlier run finish first.
        if (request.isReady && hasCredit && body.session === oldest.session) {
          const fields = {
            ...this.prepareFirstSend(request, body, context),
            session: body.session,
            previous,
          };
          const lowest = Math.min(oldest.id, this.lowestSavedId);
          if (!request.isUnsaved) frame = { mutate: { id, ...body.call, ...fields, lowest } };
        }
        // The frame's `lowest` frees every earlier outcome.
        if (frame && id === oldest.id && id <= this.lowestSavedId) this.acknowledgement.clear();
        if (frame) this.mutationCredit--;
        else if (request.isReady) heldCount++;
        previous = id;
      } else if (request.isReady && body.kind === "query") {
        frame = { query: { id, ...body.call, after } };
      } else if (request.isReady && body.kind === "join" && !isResuming) {
        frame = { join: { id, rooms: body.rooms, query: body.call, after } };
      }
      if (frame === undefined) continue;
      this.setReady(request, false);
      this.unansweredCount++;
      request.unrefusedAttemptCount++;
      frames.push(frame);
    }
    if (this.acknowledgement.isDue(context.session)) frames.push(...this.takeAcknowledgement(context));
    return frames;
  }

  /** Returns a mutation that awaits no earlier one, if none is awaited. Its reply finds no request. */
  private takeAcknowledgement({ session, epoch, clusterTimeMs }: SendContext): ClientFrame[] {
    if (this.lowestSavedId < Infinity || this.unansweredCount + this.retrying.size >= WINDOW_SIZE) return [];
    for (const { body } of this.pending.values()) if (body.kind === "mutation") return [];
    this.acknowledgement.clear();
    this.unansweredCount++;
    const id = this.allocateId();
    const fields = { session, epoch, firstSentMs: clusterTimeMs, previous: 0, lowest: id };
    return [{ mutate: { id, ...ACKNOWLEDGE_CALL, ...fields } }];
  }

  private prepareFirstSend(request: Request, body: MutationBody, { epoch, clusterTimeMs }: SendContext) {
    if (body.firstSend === undefined) {
      body.firstSend = { epoch, firstSentMs: clusterTimeMs };
      request.isUnsaved = this.scheduleSave !== undefined;
      this.scheduleSave?.();
    }
    return body.firstSend;
  }

  /** Resends the mutation that named `abandonedId` as its `previous`, and so still waits for it. */
  private resendSuccessor(abandonedId: number): void {
    for (const request of this.pending.values()) {
      if (request.id > abandonedId && request.body.kind === "mutation") {
        this.setReady(request, true);
        break;
      }
    }
  }

  private setReady(request: Request, isReady: boolean): void {
    request.retryTimer.cancel();
    this.retrying.delete(request);
    this.readyCount += Number(isReady) - Number(request.isReady);
    request.isReady = isReady;
  }
}
