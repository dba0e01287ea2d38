// Decides when a client's live queries change, so that they change together and agree with its mutations.
//
// A follower's result can overtake the leader's reply to a mutation, and must not get that mutation's optimistic
// update. So a client with such updates also watches the id of its last mutation, which advances with the other
// results. Without that id, only the reply tells. A step that needs it is *held*, and so is every later one.

import { checkRequestSize, copyCall } from "./calls.ts";
import { type Codec, measureEncodedBytes } from "./codec.ts";
import { encodeCallKey } from "./comparison-key.ts";
import { type DelayProbe, PROBE_INTERVAL_MS } from "./delay-probe.ts";
import type { CurlewError } from "./errors.ts";
import { LiveView, type RetainedResult, type ViewSubscriber } from "./live-view.ts";
import {
  type LivePosition,
  type OptimisticUpdate,
  OptimisticUpdates,
  type PendingMutation,
} from "./optimistic.ts";
import { host, Timer } from "./platform.ts";
import { type Call, LAST_MUTATION_ID_QUERY, type ServerFrame } from "./protocol.ts";
import type { QueryCall } from "./typed.ts";
import { mergeSteps, type WatchConnection, Watches, type WatchStep } from "./watches.ts";

/** How long a mutation's promise waits for the live queries to reflect it. */
const MAX_MUTATION_WAIT_MS = 250;
/** How long the live queries stay `live` while a step is held. */
const MAX_LIVE_HOLD_MS = 1_000;

export interface LiveConnection extends WatchConnection {
  readonly codec: Codec;
  readonly probe: DelayProbe;
  /** The client's option. With `Infinity`, live queries send no pings. */
  readonly heartbeatMs: number | undefined;
  /** Returns the session of new mutations. */
  getSession(): string;
  runListener(listener: () => unknown): void;
}

interface HeldStep {
  step: WatchStep<LiveView>;
  /** The updates whose mutations the step may or may not reflect. */
  ambiguousUpdates: OptimisticUpdate[];
  timer: Timer;
}

/** A mutation whose outcome is stored in record `seq`. It is overdue once `timer` has stopped. */
interface WaitingMutation {
  seq: number;
  settle(): void;
  timer: Timer;
}

export class LiveStore {
  private readonly watches: Watches<LiveView>;
  private readonly viewsByCallKey = new Map<string, LiveView>();
  private readonly updates = new OptimisticUpdates();
  /** The watch of `LAST_MUTATION_ID_QUERY`. It lasts from the first optimistic update to the last view. */
  private sessionWatch: { session: string; view: LiveView } | undefined;
  private readonly heldSteps: HeldStep[] = [];
  /** In the order of their replies. */
  private readonly waitingMutations = new Set<WaitingMutation>();
  /** The position of the last step that is shown. */
  private groupPosition: LivePosition;
  /** The newest record of a mutation that this connection answered, and whose promise is settled. */
  private settledSeq = 0;
  private isGroupCurrent = true;
  private readonly unnotifiedSubscribers = new Set<ViewSubscriber>();
  private isNotifying = false;
  private stopProbing: (() => void) | undefined;
  private isClosed = false;

  constructor(private readonly connection: LiveConnection) {
    this.watches = new Watches(connection, (step) => this.handleStep(step));
    this.groupPosition = this.watches.groupPosition;
  }

  get isEmpty(): boolean {
    return this.viewsByCallKey.size === 0;
  }

  /** The record through which the live results hold. */
  get groupSeq(): number {
    return this.groupPosition.seq;
  }

  /** Returns a copy of `call`. Throws a `CurlewError` if no frame can hold it. */
  prepareCall(call: QueryCall): Call {
    const copy = copyCall(call.name, call.args);
    checkRequestSize(measureEncodedBytes(this.connection.codec, copy));
    return copy;
  }

  /** Returns the view of `callKey`, if it has a subscriber. */
  findView(callKey: string): LiveView | undefined {
    const view = this.viewsByCallKey.get(callKey);
    return view?.subscribers.size ? view : undefined;
  }

  /** Watches `call` until the returned function is called. A new watch reuses the equal rows of `previousResult`. */
  subscribeToCall(
    call: Call,
    subscriber: ViewSubscriber,
    previousResult: unknown,
    retained?: RetainedResult,
  ): () => void {
    const callKey = encodeCallKey(call);
    const view = this.viewsByCallKey.get(callKey) ?? new LiveView(call.name, callKey);
    this.viewsByCallKey.set(callKey, view);
    if (retained) {
      view.restoreResult(retained);
      this.updates.restoreCommittedUpdates(retained.updates);
    }
    view.subscribers.add(subscriber);
    if (!this.isClosed) this.stopProbing ??= this.startProbing();
    // No listener runs before its `subscribe` has returned.
    this.runWithoutNotifications(() => {
      this.updateSessionWatch();
      this.watches.startWatch(view, call, previousResult);
      this.publishChanges([view]);
    });
    if (view.snapshot.status !== "loading" && view.snapshot !== retained?.snapshot) {
      this.unnotifiedSubscribers.add(subscriber);
      Promise.resolve().then(() => this.notifySubscribers());
    }
    return () => {
      view.subscribers.delete(subscriber);
      this.unnotifiedSubscribers.delete(subscriber);
      // Deferred, so that a component which replaces another one keeps its watch.
      Promise.resolve().then(() => this.removeUnusedView(view));
    };
  }

  /** Watches the call of `view` again, if the node has refused it. */
  reloadView(view: LiveView): void {
    this.watches.restartWatch(view);
  }

  /** Must precede the first send of `mutation`. */
  addOptimisticUpdate(update: OptimisticUpdate, mutation: PendingMutation): void {
    this.updates.addUpdate(update, mutation, this.watches.groupPosition);
    this.updateSessionWatch();
    this.publishChanges();
  }

  /** Ends the update of a mutation that has failed. */
  removeOptimisticUpdate(update: OptimisticUpdate): void {
    this.updates.removeUpdate(update);
    this.publishChanges(this.viewsByCallKey.values());
  }

  /**
   * Calls `settle` once each live query reflects record `seq` or is not `live`. That record stores the outcome of the
   * mutation that `update` belongs to.
   */
  waitForRecord(seq: number, update: OptimisticUpdate | undefined, settle: () => void): void {
    if (this.isEmpty && update === undefined) {
      settle();
      return;
    }
    if (update) this.updates.recordCommit(update, { ...this.groupPosition, seq });
    const timer = new Timer();
    timer.start(MAX_MUTATION_WAIT_MS, () => this.publishChanges());
    this.waitingMutations.add({ seq, settle, timer });
    this.publishChanges();
  }

  /** Gets each frame after the client has handled it. */
  handleFrame(frame: ServerFrame): void {
    this.watches.handleFrame(frame);
    // A refusal shows that the mutation is in no result.
    if (frame.reply && this.heldSteps.length > 0) this.publishChanges();
  }

  sendWatches(): void {
    this.updateSessionWatch();
    this.watches.sendWatches();
  }

  /** Settles the waiting mutations, and leaves no query `live`. `notifySubscribers` must follow. */
  resetConnection(): void {
    this.runWithoutNotifications(() => {
      for (const { timer } of this.heldSteps.splice(0)) timer.cancel();
      this.settledSeq = 0;
      this.watches.resetConnection();
      this.publishChanges(this.viewsByCallKey.values());
    });
  }

  /** Fails every live query, also later ones. `notifySubscribers` must follow. */
  close(error: CurlewError): void {
    this.isClosed = true;
    this.stopProbing?.();
    this.resetConnection();
    this.runWithoutNotifications(() => this.watches.close(error));
  }

  /** Calls the listeners of the changed views. A change that a listener causes is reported after it returns. */
  notifySubscribers(): void {
    if (this.isNotifying) return;
    this.runWithoutNotifications(() => {
      for (const subscriber of this.unnotifiedSubscribers) {
        this.unnotifiedSubscribers.delete(subscriber);
        this.connection.runListener(() => subscriber.onChange());
      }
    });
  }

  private runWithoutNotifications(action: () => void): void {
    const wasNotifying = this.isNotifying;
    this.isNotifying = true;
    try {
      action();
    } finally {
      this.isNotifying = wasNotifying;
    }
  }

  /** Only a ping tells a frozen node or a backlog from results that do not change. */
  private startProbing(): () => void {
    const { probe, heartbeatMs } = this.connection;
    const needsProbe = () => heartbeatMs !== Infinity && host.document?.visibilityState !== "hidden";
    return probe.addObserver({ needsProbe, onProbe: () => this.publishChanges() }, PROBE_INTERVAL_MS);
  }

  private removeUnusedView(view: LiveView): void {
    if (view.subscribers.size > 0 || this.viewsByCallKey.get(view.callKey) !== view) return;
    this.viewsByCallKey.delete(view.callKey);
    this.watches.stopWatch(view);
    if (!this.isEmpty) return;
    this.stopProbing?.();
    this.stopProbing = undefined;
    this.updateSessionWatch();
    this.publishChanges();
  }

  private updateSessionWatch(): void {
    const previous = this.sessionWatch;
    const isNeeded = !this.isEmpty && (previous !== undefined || !this.updates.isEmpty);
    const session = isNeeded ? this.connection.getSession() : undefined;
    if (session === previous?.session) return;
    const call = { name: LAST_MUTATION_ID_QUERY, args: { session } };
    this.sessionWatch =
      session === undefined ? undefined : { session, view: new LiveView(call.name, encodeCallKey(call)) };
    if (previous) this.watches.stopWatch(previous.view);
    if (this.sessionWatch) this.watches.startWatch(this.sessionWatch.view, call);
  }

  private getPosition(step: WatchStep<LiveView>): LivePosition {
    return { ...this.watches.groupPosition, seq: step.groupSeq };
  }

  private isAmbiguous(update: OptimisticUpdate, step: WatchStep<LiveView>): boolean {
    const groupPosition = this.getPosition(step);
    for (const [view, state] of step.states) {
      if (!update.updatesQuery(view.queryName) || !view.hasNewResult(state, groupPosition)) continue;
      if (this.updates.isAmbiguous(update, state.phase === "grouped" ? groupPosition : state.position))
        return true;
    }
    return false;
  }

  private handleStep(step: WatchStep<LiveView>): void {
    this.updateSessionWatch();
    const lastMutationId = this.sessionWatch && this.watches.getGroupedResult(this.sessionWatch.view);
    if (typeof lastMutationId === "number")
      this.updates.recordLastMutationId(lastMutationId, this.getPosition(step));
    const ambiguousUpdates = this.updates.listUpdates().filter((update) => this.isAmbiguous(update, step));
    const last = this.heldSteps[this.heldSteps.length - 1];
    const awaitedUpdates = new Set(last?.ambiguousUpdates);
    if (last && ambiguousUpdates.every((update) => awaitedUpdates.has(update))) {
      // Both are released together, so there are never more held steps than pending mutations.
      last.step = mergeSteps(last.step, step);
    } else {
      const timer = new Timer();
      if (ambiguousUpdates.length > 0) timer.start(MAX_LIVE_HOLD_MS, () => this.publishChanges());
      this.heldSteps.push({ step, ambiguousUpdates, timer });
    }
    this.publishChanges();
  }

  /** Updates every snapshot, then settles the mutations that are due, and only then calls the listeners. */
  private publishChanges(outdatedViews: Iterable<LiveView> = []): void {
    const changedViews = new Set([...outdatedViews, ...this.applyReleasedSteps()]);
    const dueMutations = this.takeDueMutations();
    const isGroupCurrent =
      this.groupPosition.seq >= this.settledSeq &&
      !this.connection.probe.isBehind &&
      this.heldSteps[0]?.timer.isRunning !== false;
    const affectsAllViews = isGroupCurrent !== this.isGroupCurrent;
    this.isGroupCurrent = isGroupCurrent;
    if (affectsAllViews || !this.updates.isEmpty) {
      for (const view of this.viewsByCallKey.values())
        if (affectsAllViews || view.unreflectedUpdates.length > 0 || view.isTargetOf(this.updates))
          changedViews.add(view);
    }
    this.refreshViews([...changedViews]);
    this.runWithoutNotifications(() => {
      for (const { settle } of dueMutations) settle();
    });
    this.notifySubscribers();
  }

  /** Returns the views that the steps changed. */
  private applyReleasedSteps(): LiveView[] {
    const changedViews: LiveView[] = [];
    for (let held = this.heldSteps[0]; held !== undefined; held = this.heldSteps[0]) {
      const { step } = held;
      if (held.ambiguousUpdates.some((update) => this.isAmbiguous(update, step))) break;
      this.heldSteps.shift();
      held.timer.cancel();
      this.groupPosition = this.getPosition(step);
      for (const [view, state] of step.states) {
        view.setState(state, this.groupPosition);
        changedViews.push(view);
      }
    }
    return changedViews;
  }

  private takeDueMutations(): WaitingMutation[] {
    const dueMutations: WaitingMutation[] = [];
    for (const mutation of this.waitingMutations) {
      if (mutation.seq > this.groupPosition.seq && mutation.timer.isRunning && this.hasGroupedView()) break;
      this.waitingMutations.delete(mutation);
      mutation.timer.cancel();
      this.settledSeq = Math.max(this.settledSeq, mutation.seq);
      dueMutations.push(mutation);
    }
    return dueMutations;
  }

  private hasGroupedView(): boolean {
    for (const view of this.viewsByCallKey.values())
      if (view.isInGroup(this.groupPosition) || this.watches.hasGroupedError(view)) return true;
    return false;
  }

  /** `views` must include every view that an optimistic update applies to. */
  private refreshViews(views: readonly LiveView[]): void {
    const { groupPosition, isGroupCurrent, updates } = this;
    const reportError = (error: unknown) => this.connection.runListener(() => Promise.reject(error));
    const context = { groupPosition, isGroupCurrent, updates, reportError };
    for (const view of views) {
      if (!view.refreshSnapshot(context)) continue;
      for (const subscriber of view.subscribers) this.unnotifiedSubscribers.add(subscriber);
    }
    if (!updates.isEmpty)
      updates.removeCommittedUpdates(new Set(views.flatMap((view) => view.unreflectedUpdates)));
  }
}
