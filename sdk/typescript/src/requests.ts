// The pending queries, mutations and joins, and the order in which they are sent.

import { ACKNOWLEDGE_CALL, Acknowledgement } from "./acknowledgement.ts";
import { Backoffs } from "./backoffs.ts";
import { checkRequestSize } from "./calls.ts";
import {
  type CurlewError,
  createSystemError,
  describeError,
  type ErrorBody,
  isSkippedByLeader,
  refusesOnlyAttempt,
} from "./errors.ts";
import { MAX_TIMER_DELAY_MS, Timer } from "./platform.ts";
import { type Call, type ClientFrame, MAX_REQUESTS_PER_CONNECTION } from "./protocol.ts";
import type { JoinOptions } from "./rooms.ts";
import { SortedIds } from "./sorted-ids.ts";
import type { MutationChanges } from "./store-slot.ts";
import type { SavedMutation } from "./stored-value.ts";

/** One of the connection's requests is reserved for the resume. */
const WINDOW_SIZE = MAX_REQUESTS_PER_CONNECTION - 1;
/** The most held mutations that a new one releases. A longer queue is a backlog, which each new call would resend. */
const MAX_RELEASED_MUTATIONS = 4;

export interface MutationBody {
  kind: "mutation";
  call: Call;
  session: string;
  /** Set just before the first send, and the same in every resend. */
  firstSend?: { epoch: string; firstSentMs: number };
  /** Set in the storage only. The mutation must never be sent, and the application may not have learned that. */
  failure?: ErrorBody;
  /** Set in the storage only. It was saved with a token of this issuer, which no node had accepted as the owner's. */
  unprovenIssuer?: string | undefined;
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
  canRetry: boolean;
  /** `seq` is that of a call's reply. */
  resolve(result: unknown, seq?: number): void;
  reject(error: CurlewError): void;
}

export interface Request extends Submission {
  id: number;
  /** The id in its frames. It differs from `id` only for a mutation of another client's session. */
  frameId: number;
  /** Whether it is a mutation that waits for its `firstSend` to reach the storage. */
  isUnsaved: boolean;
  /** The attempts, on any connection, that were not refused as `not_executed`. */
  unrefusedAttemptCount: number;
  /** The attempts that the current connection has yet to answer. */
  unansweredAttemptCount: number;
  /** The transient errors on the current connection. */
  failureCount: number;
  lastError?: CurlewError;
  deadlineTimer: Timer;
}

export function mayHaveRun({ body, unrefusedAttemptCount }: Request): boolean {
  return body.kind === "mutation" && unrefusedAttemptCount > 0;
}

/** Returns whether it is a mutation that is saved, and that the next one names as its `previous`. */
export function isRetriedMutation({ body, canRetry }: Submission): boolean {
  return body.kind === "mutation" && canRetry;
}

/** Returns whether it fails when the retry budget is spent, unless it may have run. */
function needsBudget({ body, timeoutMs }: Submission): boolean {
  return body.kind !== "join" && timeoutMs < Infinity;
}

/** Returns the name of its backoff. The joins without a query share one. */
function getProcedure({ body }: Submission): string {
  return body.call?.name ?? "";
}

/** Returns a copy of `request`, which must be a mutation. */
export function captureMutation({ frameId, timeoutMs, body }: Request): SavedMutation {
  return {
    id: frameId,
    timeoutMs: Math.min(timeoutMs, MAX_TIMER_DELAY_MS),
    body: { ...(body as MutationBody) },
  };
}

/** Where a client with `persistence` keeps its mutations. */
export interface MutationStorage {
  saveMutation(request: Request): void;
  getLowestSavedId(session: string): number | undefined;
  /** Returns whether `request` may be another user's saved mutation, which does not time out before `restartTimeout`. */
  mayBelongToOtherUser(request: Request): boolean;
}

/** What a frame takes from the connection and the session at the moment of its send. */
export interface SendContext {
  /** The session of new mutations. */
  session: string;
  epoch: string;
  clusterTimeMs: number;
  after: string | null;
  /** The id of the resume in progress. Joins wait for it, because it needs a connection that is in no room. */
  resumeId: number | undefined;
  /** Whether mutations wait for the adoption of those of earlier clients. */
  holdsMutations: boolean;
}

export interface QueueLimits {
  maxPendingRequests: number;
  maxPendingBytes: number;
}

export class Requests {
  private lastId = 0;
  private readonly pending = new Map<number, Request>();
  private pendingBytes = 0;
  private readonly mutationIds = new SortedIds();
  /** Those of them that can be retried. Only these are named as `previous`. */
  private readonly orderedIds = new SortedIds();
  /**
   * The requests that are to be sent as soon as the window allows. Mutations run only in order, so the backoff
   * of the first holds all of them.
   */
  private readonly readyIds = { query: new SortedIds(), join: new SortedIds(), mutation: new SortedIds() };
  private readonly backoffs = new Backoffs<Request>((heldRequests) => {
    for (const request of heldRequests) this.setReady(request, true);
    this.onReady();
  });
  /** The frames that the current connection has yet to answer, those of ended requests included. */
  unansweredCount = 0;
  /** The same frames by their id. A reply has no session, so two requests never use one id at the same time. */
  private readonly unansweredFrames = new Map<number, { requestId: number; count: number }>();
  readonly acknowledgement = new Acknowledgement(() => this.onReady());
  /** The total time for which large messages were moving. It does not count towards any timeout. */
  private transferMs = 0;

  /** `onReady` is called when a timer makes a request ready. */
  constructor(
    private readonly limits: QueueLimits,
    private readonly onReady: () => void,
    private readonly storage?: MutationStorage,
  ) {}

  get pendingCount(): number {
    return this.pending.size;
  }

  get hasMutations(): boolean {
    return this.mutationIds.first !== undefined;
  }

  allocateId(): number {
    return ++this.lastId;
  }

  /** Returns the size of the pending request of the unanswered frame `frameId`. */
  getByteCount(frameId: number): number | undefined {
    const frames = this.unansweredFrames.get(frameId);
    return frames && this.pending.get(frames.requestId)?.byteCount;
  }

  /** Counts the answer to a frame, and returns its request if that is still pending. */
  recordAnswer(frameId: number): Request | undefined {
    const frames = this.unansweredFrames.get(frameId);
    if (frames === undefined) return undefined;
    this.unansweredCount--;
    if (--frames.count === 0) this.unansweredFrames.delete(frameId);
    return this.pending.get(frames.requestId);
  }

  private recordFrame(frameId: number, requestId: number): void {
    this.unansweredCount++;
    const count = (this.unansweredFrames.get(frameId)?.count ?? 0) + 1;
    this.unansweredFrames.set(frameId, { requestId, count });
  }

  private isFrameIdTaken({ id, frameId }: Request, { resumeId }: SendContext): boolean {
    return frameId === resumeId || (this.unansweredFrames.get(frameId)?.requestId ?? id) !== id;
  }

  listRequests(): Request[] {
    return [...this.pending.values()];
  }

  insertRequest(submission: Submission): Request {
    const { byteCount } = submission;
    const { maxPendingRequests, maxPendingBytes } = this.limits;
    checkRequestSize(byteCount);
    if (this.pending.size >= maxPendingRequests || this.pendingBytes + byteCount > maxPendingBytes) {
      const limits = `maxPendingRequests is ${maxPendingRequests}, maxPendingBytes is ${maxPendingBytes}`;
      throw createSystemError("overloaded", `the client's queue is full (${limits})`);
    }
    this.checkBackoff(submission);
    if (submission.body.kind === "mutation" && submission.canRetry)
      this.releaseHeldMutations(getProcedure(submission));
    const request = this.addRequest(submission, this.allocateId(), 0);
    if (isRetriedMutation(request)) this.storage?.saveMutation(request);
    return request;
  }

  /** Lets the mutations that an overload holds go ahead of a new one of `procedure`, whose credit the gateway lends them. */
  private releaseHeldMutations(procedure: string): void {
    const heldIds = this.readyIds.mutation.ids;
    if (heldIds.length > MAX_RELEASED_MUTATIONS || this.backoffs.isRunning(procedure)) return;
    for (const id of heldIds)
      if (!this.backoffs.grantPermit(getProcedure(this.pending.get(id) as Request))) return;
  }

  /** Refuses a new request that would have to wait for a backoff, and may not. */
  private checkBackoff(submission: Submission): void {
    if (submission.canRetry) {
      if (!needsBudget(submission) || this.backoffs.payForWait(getProcedure(submission))) return;
      throw createSystemError(
        "overloaded",
        "the procedure is in a backoff, and the client's retry budget is spent",
      );
    }
    const first = submission.body.kind === "mutation" ? this.findFirstReadyMutation() : undefined;
    if ([submission, first].some((each) => each && this.backoffs.isRunning(getProcedure(each))))
      throw createSystemError("overloaded", "the call would wait for a backoff, and has retry: false");
  }

  private findFirstReadyMutation(): Request | undefined {
    return this.pending.get(this.readyIds.mutation.first ?? 0);
  }

  /** Adds a saved mutation. The saved state may be old, so the mutation may have run unless it has failed. */
  restoreMutation(submission: Submission, id: number, mutation: SavedMutation): void {
    this.lastId = Math.max(this.lastId, mutation.id);
    this.addRequest(submission, id, mutation.body.failure ? 0 : 1).frameId = mutation.id;
  }

  markSaved(changes: MutationChanges): void {
    for (const [id, mutation] of changes) {
      const request = this.pending.get(id);
      // The write may have an earlier `firstSend`, which a lost connection has ended.
      if (request && mutation && mutation.body.firstSend === (request.body as MutationBody).firstSend)
        request.isUnsaved = false;
    }
  }

  /**
   * Fails the mutations of `ids`, which another client may send, and the unsent ones that precede one of them. The
   * later unsent ones move to `session`.
   */
  surrenderMutations(ids: Set<number>, session: string, error: CurlewError): void {
    const lastLostId = [...ids].reduce((left, right) => Math.max(left, right));
    const message = "another client may have sent a later mutation, and the call has retry: false";
    for (const request of this.listRequests()) {
      if (ids.has(request.id)) this.abandonRequest(request, error);
      else if (request.body.kind !== "mutation" || mayHaveRun(request)) continue;
      else if (request.canRetry || request.id > lastLostId) request.body.session = session;
      else this.abandonRequest(request, createSystemError("call_skipped", message));
    }
  }

  private addRequest(submission: Submission, id: number, unrefusedAttemptCount: number): Request {
    const { byteCount, timeoutMs } = submission;
    const request: Request = {
      ...submission,
      id,
      frameId: id,
      isUnsaved: false,
      unrefusedAttemptCount,
      unansweredAttemptCount: 0,
      failureCount: 0,
      deadlineTimer: new Timer(),
    };
    this.startDeadlineTimer(request, timeoutMs);
    this.pending.set(request.id, request);
    this.pendingBytes += byteCount;
    this.indexMutation(request, true);
    this.setReady(request, true);
    return request;
  }

  restartTimeout(request: Request): void {
    this.startDeadlineTimer(request, request.timeoutMs);
  }

  extendTimeouts(transferMs: number): void {
    this.transferMs += transferMs;
  }

  private startDeadlineTimer(request: Request, delayMs: number): void {
    const creditedMs = this.transferMs;
    request.deadlineTimer.start(delayMs, () => {
      if (this.transferMs > creditedMs) return this.startDeadlineTimer(request, this.transferMs - creditedMs);
      if (this.storage?.mayBelongToOtherUser(request)) return;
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
    this.indexMutation(request, false);
  }

  /** Removes the query or mutation that has run, and whose reply has `messageLength`. */
  finishCall(request: Request, messageLength: number): void {
    this.removeRequest(request);
    if (request.body.kind === "mutation")
      this.acknowledgement.recordResult(request.body.session, messageLength);
    const heldRequest = this.backoffs.recordAdmission(getProcedure(request));
    if (heldRequest) this.setReady(heldRequest, true);
  }

  /** Fails a request that has no stored outcome. */
  abandonRequest(request: Request, cause: CurlewError): void {
    this.removeRequest(request);
    if (isRetriedMutation(request) && !isSkippedByLeader(cause)) this.resendSuccessor(request.id);
    // A refusal covers one attempt only, so it stands for the call only if no attempt may have run.
    if (mayHaveRun(request) && refusesOnlyAttempt(cause)) {
      const message = `the call may have committed (${describeError(cause)})`;
      request.reject(createSystemError("outcome_unknown", message, "unknown"));
    } else {
      request.reject(cause);
    }
  }

  /** Starts the backoff of a request that has got `error`. Returns whether it waits for that, or must fail. */
  scheduleRetry(request: Request, error: CurlewError): boolean {
    // A mutation behind a refused one is refused for that reason, which says nothing of its procedure.
    const first = request.body.kind === "mutation" ? this.findFirstReadyMutation() : undefined;
    const isBehindRefusal = first !== undefined && first.id < request.id;
    if (!isBehindRefusal) this.backoffs.startBackoff(getProcedure(request), error, request.failureCount++);
    const isFree = isBehindRefusal || !needsBudget(request) || mayHaveRun(request);
    const isRetried = request.canRetry && (isFree || this.backoffs.payForWait(getProcedure(request)));
    if (isRetried) this.setReady(request, true);
    return isRetried;
  }

  /** Queues every pending request for the next connection, or fails it if it cannot be sent again. */
  resetConnection(): void {
    this.unansweredCount = 0;
    this.unansweredFrames.clear();
    this.acknowledgement.skipDelay();
    this.backoffs.cancelBackoffs(true);
    for (const request of this.pending.values()) {
      if (request.canRetry || request.unansweredAttemptCount === 0) {
        request.failureCount = request.unansweredAttemptCount = 0;
        this.setReady(request, true);
        this.discardFirstSend(request);
      } else {
        const message = "the connection was lost, and the call has retry: false";
        this.abandonRequest(request, createSystemError("unavailable", message));
      }
    }
  }

  cancelTimers(): void {
    this.acknowledgement.clear();
    this.backoffs.cancelBackoffs(false);
    for (const request of this.pending.values()) request.deadlineTimer.cancel();
  }

  /** Returns the frames of the ready requests that no backoff holds and that fit the window, in order of id. */
  takeFrames(context: SendContext): ClientFrame[] {
    const frames: ClientFrame[] = [];
    const { readyIds } = this;
    let mutationId = context.holdsMutations ? undefined : readyIds.mutation.first;
    let unsavedCount = 0;
    while (this.unansweredCount + unsavedCount < WINDOW_SIZE) {
      const joinId = context.resumeId === undefined ? readyIds.join.first : undefined;
      const id = Math.min(readyIds.query.first ?? Infinity, joinId ?? Infinity, mutationId ?? Infinity);
      const request = this.pending.get(id);
      if (request === undefined) break;
      const { body } = request;
      let frame: ClientFrame | undefined;
      if (body.kind !== "mutation") {
        if (this.isFrameIdTaken(request, context)) break;
        frame = this.takeReadFrame(request, context);
      } else {
        mutationId = undefined;
        const oldest = this.pending.get(this.mutationIds.first as number) as Request;
        // The cluster orders mutations within a session only, so those of an earlier run finish first.
        if (body.session !== (oldest.body as MutationBody).session) continue;
        if (this.isFrameIdTaken(request, context)) continue;
        const firstSend = this.prepareFirstSend(request, body, context);
        if (request.isUnsaved || unsavedCount > 0) unsavedCount++;
        else if (!this.backoffs.takePermit(getProcedure(request))) continue;
        mutationId = readyIds.mutation.findAfter(id);
        if (unsavedCount > 0) continue;
        const { frameId } = request;
        const previousId = this.pending.get(this.orderedIds.findBefore(id) ?? 0)?.frameId ?? 0;
        // Two clients that have each saved a part of one session may be taken over in either order.
        const previous = previousId < frameId ? previousId : 0;
        const lowest = Math.min(
          frameId,
          oldest.frameId,
          this.storage?.getLowestSavedId(body.session) ?? Infinity,
        );
        frame = {
          mutate: { id: frameId, ...body.call, ...firstSend, session: body.session, previous, lowest },
        };
        // The frame's `lowest` frees every earlier outcome.
        if (frameId === lowest && body.session === context.session) this.acknowledgement.clear();
      }
      if (frame === undefined) continue;
      this.setReady(request, false);
      this.recordFrame(request.frameId, id);
      request.unrefusedAttemptCount++;
      request.unansweredAttemptCount++;
      frames.push(frame);
    }
    if (this.acknowledgement.isDue(context.session)) frames.push(...this.takeAcknowledgement(context));
    return frames;
  }

  /** Returns the frame of a ready query or join, unless it must wait. */
  private takeReadFrame(request: Request, { after }: SendContext): ClientFrame | undefined {
    const { id, body } = request;
    if (this.backoffs.takePermit(getProcedure(request)))
      return body.kind === "join"
        ? { join: { id, rooms: body.rooms, query: body.call, after } }
        : { query: { id, ...body.call, after } };
    this.setReady(request, false);
    this.backoffs.holdRequest(getProcedure(request), request);
    return undefined;
  }

  /** Returns a mutation that awaits no earlier one, if none is awaited. Its reply finds no request. */
  private takeAcknowledgement({ session, epoch, clusterTimeMs }: SendContext): ClientFrame[] {
    if (this.storage?.getLowestSavedId(session) !== undefined || this.unansweredCount >= WINDOW_SIZE)
      return [];
    if (this.mutationIds.first !== undefined) return [];
    this.acknowledgement.clear();
    const id = this.allocateId();
    this.recordFrame(id, id);
    const fields = { session, epoch, firstSentMs: clusterTimeMs, previous: 0, lowest: id };
    return [{ mutate: { id, ...ACKNOWLEDGE_CALL, ...fields } }];
  }

  private prepareFirstSend(request: Request, body: MutationBody, { epoch, clusterTimeMs }: SendContext) {
    if (body.firstSend === undefined) {
      body.firstSend = { epoch, firstSentMs: clusterTimeMs };
      request.isUnsaved = request.canRetry && this.storage !== undefined;
      if (request.isUnsaved) this.storage?.saveMutation(request);
    }
    return body.firstSend;
  }

  /** The client may now stay offline for so long that the `firstSend` of a mutation that has not run would expire. */
  private discardFirstSend(request: Request): void {
    const { body } = request;
    if (body.kind !== "mutation" || body.firstSend === undefined || body.failure) return;
    if (this.storage === undefined || !request.canRetry || mayHaveRun(request)) return;
    delete body.firstSend;
    this.storage.saveMutation(request);
  }

  /** Resends the mutation that named `abandonedId` as its `previous`, and so still waits for it. */
  private resendSuccessor(abandonedId: number): void {
    const successor = this.pending.get(this.orderedIds.findAfter(abandonedId) ?? 0);
    if (successor) this.setReady(successor, true);
  }

  private indexMutation(request: Request, isPending: boolean): void {
    if (request.body.kind === "mutation") this.mutationIds.setMembership(request.id, isPending);
    if (isRetriedMutation(request)) this.orderedIds.setMembership(request.id, isPending);
  }

  private setReady(request: Request, isReady: boolean): void {
    this.backoffs.forgetRequest(getProcedure(request), request);
    this.readyIds[request.body.kind].setMembership(request.id, isReady);
  }
}
