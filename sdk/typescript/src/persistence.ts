// Decides when a client's state is captured and written, so that it reflects each event and outcome exactly once.

import { type CurlewError, createSystemError } from "./errors.ts";
import { createSessionId, drawBackoffMs, getMonotonicMs, runInNextTask, Timer } from "./platform.ts";
import type { JoinOptions } from "./rooms.ts";
import type { ClientStore } from "./store.ts";
import type { MutationChanges, MutationEntry, OwnedSlot } from "./store-slot.ts";
import { decodeValue, encodeValue, type SavedMutation, type SavedState } from "./stored-value.ts";
import type { RoomAddresses } from "./typed.ts";

/** How often a client looks for slots whose clients have ended. */
const SCAN_INTERVAL_MS = 1_000;
/** The mean of that interval while another adopter blocks a starting client. It is random, since scans can collide. */
const BLOCKED_SCAN_INTERVAL_MS = 100;
/** A short heartbeat advances the cursor twice a second, which is not worth a write each time. */
const HEARTBEAT_SAVE_INTERVAL_MS = 5_000;

/** A mutation of an earlier run or of a closed tab, with either its result or its error. */
export interface RestoredMutation {
  name: string;
  args: unknown;
  result?: unknown;
  error?: CurlewError;
}

/** It resumes from the saved cursor if it was in all of its rooms then. Otherwise it joins, and gets `onJoined`. */
export interface PersistentSubscription extends Omit<JoinOptions<unknown>, "timeoutMs"> {
  rooms: RoomAddresses;
}

export interface PersistenceOptions {
  store: ClientStore;
  /** They are declared here because a connection can resume only before its first join. */
  subscriptions?: readonly PersistentSubscription[];
  /** Returns the application's state, which is saved in the same write as the cursor and the mutations. */
  captureState?(): unknown;
  /** Gets the outcome of each mutation that this client adopted from one that has ended. */
  onRestoredMutation?(mutation: RestoredMutation): void;
}

interface PersistenceListener {
  captureState(): Omit<SavedState, "appState">;
  allocateRequestId(): number;
  isConnected(): boolean;
  hasMutations(): boolean;
  /** `changes` are in the slot, and so are `adoptedMutations`, which the client must send. */
  onSaved(changes: MutationChanges, adoptedMutations: MutationEntry[]): void;
  onFailure(error: unknown): void;
  /** The mutations of `requestIds` have left the slot, and another client may send them. */
  onSlotLost(requestIds: Set<number>, newSession: string, error: CurlewError): void;
  onRemoved(error: CurlewError): void;
}

/** An encoded `SavedState`, or what `captureState` threw. */
type Capture = { text: string } | { text?: undefined; error: unknown };

export class Persistence {
  /** The changes that no successful write has had. */
  private readonly changes: MutationChanges = new Map();
  private isWriteDue = false;
  private isScanDue = true;
  /** Whether a scan or a write is scheduled or running. */
  private isBusy = false;
  private failureCount = 0;
  private readonly retryTimer = new Timer();
  private readonly scanTimer = new Timer();
  private nextHeartbeatSaveMs = 0;
  /** Each waits for a write that begins after it was added. */
  private readonly waiters: { resolve(): void; reject(error: unknown): void }[] = [];
  /** The phase is `running` once an unblocked scan has followed the first `welcome`, and the last loss of the slot. */
  private phase: "connecting" | "adopting" | "running" = "connecting";
  /** Until then no saved mutation of this client is sent, so adopted ones get request ids below all of its own. */
  private lastEarlyRequestId = -(2 ** 31);
  /** Outcomes and steps. The first was run in the current task, and each other gets a task of its own. */
  private readonly tasks: (() => void)[] = [];
  private isDelivering = false;
  /** The state at a `close` in a listener, until that listener returns. */
  private captureAtClose: Capture | undefined;
  /** Once it is set, `changes` gets no further entry. */
  private finalCapture: Capture | undefined;
  private finalWrite: Promise<void> | undefined;

  constructor(
    private readonly slot: OwnedSlot,
    private readonly options: PersistenceOptions,
    private readonly listener: PersistenceListener,
  ) {
    this.scheduleStep();
  }

  /** Whether even a mutation that is not saved must wait, because those of an earlier client may precede it. */
  get holdsMutations(): boolean {
    return this.phase !== "running" && this.slot.expectsMutations;
  }

  handleWelcome(): void {
    if (this.phase !== "connecting") return;
    this.phase = "adopting";
    this.scheduleScan();
  }

  scheduleSave(): void {
    if (this.finalWrite !== undefined) return;
    this.isWriteDue = true;
    this.scheduleStep();
  }

  scheduleCursorSave(isHeartbeat: boolean): void {
    if (isHeartbeat && getMonotonicMs() < this.nextHeartbeatSaveMs) return;
    if (isHeartbeat) this.nextHeartbeatSaveMs = getMonotonicMs() + HEARTBEAT_SAVE_INTERVAL_MS;
    this.scheduleSave();
  }

  /** `null` deletes the mutation of `requestId`. */
  saveMutation(requestId: number, mutation: SavedMutation | null): void {
    if (this.finalCapture === undefined) this.changes.set(requestId, mutation);
    this.scheduleSave();
  }

  /** Resolves once the present state is in the storage. */
  saveState(): Promise<void> {
    return this.finalWrite ?? this.waitForWrite();
  }

  /** As `saveMutation`, for one that has failed as `not_executed`. Returns `error` if that is saved, and else `unknown`. */
  async saveFailure(id: number, mutation: SavedMutation | null, error: CurlewError): Promise<CurlewError> {
    const { source, code, message, outcome, data } = error;
    const failure = { source, code, message, outcome, data };
    this.saveMutation(id, mutation && { ...mutation, body: { ...mutation.body, failure } });
    const [save] = await Promise.allSettled(this.finalCapture ? [] : [this.saveState()]);
    if (save?.status === "fulfilled") return error;
    const unknownMessage = `the call is saved, and may run after a restart (${code}: ${message})`;
    return createSystemError("outcome_unknown", unknownMessage, "unknown");
  }

  /**
   * Calls `settlePromise` in a task that settles no other, so that at a `close` the handlers of all earlier outcomes
   * have run. The mutation of `requestId` stays in the slot until its own handlers start.
   */
  reportOutcome(requestId: number | undefined, settlePromise: () => void): void {
    if (this.finalCapture !== undefined) return void settlePromise();
    this.runInOwnTask(() => {
      if (requestId !== undefined) Promise.resolve().then(() => this.saveMutation(requestId, null));
      settlePromise();
    });
  }

  /** Calls `handleFrame`. If a listener closes the client, the state is captured after the rest of its record. */
  deliverFrame(handleFrame: () => void): void {
    this.isDelivering = true;
    try {
      handleFrame();
    } finally {
      this.isDelivering = false;
      if (this.finalWrite !== undefined) this.finalCapture ??= this.captureState();
    }
  }

  /**
   * A listener that changes the state after its `close` has either cleared it or applied its event. The state from
   * before that change is saved, which is complete only in the first case, so the next client gives a gap notice.
   */
  handleListenerReturn(): void {
    const text = this.captureAtClose?.text;
    this.captureAtClose = undefined;
    if (text !== undefined && text !== this.captureState().text)
      this.finalCapture ??= { text: encodeValue({ ...decodeValue<SavedState>(text), hasGap: true }) };
  }

  /** Saves the state for the next client. `reportClosure` is called in the next task, and its effects are not saved. */
  close(reportClosure: () => void): void {
    this.scanTimer.cancel();
    const finalWrite = new Promise<void>(runInNextTask).then(() => {
      for (const runTask of this.tasks.splice(1)) runTask();
      reportClosure();
      if (this.retryTimer.isRunning) this.isBusy = false;
      this.retryTimer.cancel();
      return this.waitForWrite();
    });
    this.finalWrite = this.slot.closeAfter(finalWrite);
    if (this.isDelivering) this.captureAtClose = this.captureState();
    else this.finalCapture = this.captureState();
  }

  private runInOwnTask(task: () => void): void {
    const runFirstTask = () => {
      this.tasks[0]?.();
      runInNextTask(() => this.tasks.shift() && this.tasks.length > 0 && runFirstTask());
    };
    if (this.tasks.push(task) === 1) runFirstTask();
  }

  private captureState(): Capture {
    try {
      const appState = this.options.captureState?.();
      return { text: encodeValue({ appState, ...this.listener.captureState() }) };
    } catch (error) {
      return { error };
    }
  }

  private waitForWrite(): Promise<void> {
    this.isWriteDue = true;
    this.scheduleStep();
    return new Promise((resolve, reject) => this.waiters.push({ resolve, reject }));
  }

  private scheduleScan(): void {
    this.isScanDue = true;
    this.scheduleStep();
  }

  /** A step starts between two records, and after the queued outcomes, which thus share one write. */
  private scheduleStep(): void {
    if (this.isBusy) return;
    this.isBusy = true;
    const queueStep = () => this.runInOwnTask(() => this.runStep());
    if (this.failureCount === 0 || this.finalWrite !== undefined) runInNextTask(queueStep);
    else this.retryTimer.start(drawBackoffMs(this.failureCount), queueStep);
  }

  private async runStep(): Promise<void> {
    const isOpen = () => this.finalWrite === undefined;
    const waiterCount = this.waiters.length;
    try {
      if (isOpen() && this.isScanDue) await this.scanSlots();
      else if (isOpen() || waiterCount > 0) await this.writeSlot(waiterCount);
    } catch (error) {
      this.failureCount++;
      this.isScanDue = this.isWriteDue = true;
      for (const waiter of this.waiters.splice(0, waiterCount)) waiter.reject(error);
      this.listener.onFailure(error);
    }
    if (this.phase === "adopting" && !this.isScanDue && !this.slot.isAdopting && !this.slot.isBlocked) {
      this.phase = "running";
      this.listener.onSaved(new Map(), []);
    }
    this.isBusy = false;
    if (isOpen() ? this.isScanDue || this.isWriteDue : this.waiters.length > 0) this.scheduleStep();
  }

  private async scanSlots(): Promise<void> {
    this.isScanDue = false;
    this.scanTimer.cancel();
    const isStarting = this.phase !== "running";
    const [isConnected, hasMutations] = [this.listener.isConnected(), this.listener.hasMutations()];
    const subject = this.listener.captureState();
    const allocateRequestId = () =>
      isStarting ? ++this.lastEarlyRequestId : this.listener.allocateRequestId();
    if (await this.slot.scanSlots({ subject, isStarting, isConnected, hasMutations, allocateRequestId }))
      this.isWriteDue = true;
    const isUrgent = isStarting && isConnected && this.slot.isBlocked;
    const delayMs = isUrgent ? 2 * Math.random() * BLOCKED_SCAN_INTERVAL_MS : SCAN_INTERVAL_MS;
    if (this.finalWrite === undefined) this.scanTimer.start(delayMs, () => this.scheduleScan());
  }

  private async writeSlot(waiterCount: number): Promise<void> {
    const capture = this.finalCapture ?? this.captureState();
    if (capture.text === undefined) throw capture.error;
    const changes = new Map(this.changes);
    this.isWriteDue = false;
    const result = await this.slot.writeSlot(capture.text, changes, capture === this.finalCapture);
    this.failureCount = 0;
    if (result.status === "saved") {
      for (const [id, mutation] of changes) if (this.changes.get(id) === mutation) this.changes.delete(id);
      for (const waiter of this.waiters.splice(0, waiterCount)) waiter.resolve();
      if (this.finalWrite === undefined) this.listener.onSaved(changes, result.adoptedMutations);
      return;
    }
    this.isScanDue = this.isWriteDue = true;
    if (result.status === "removed") {
      const error = createSystemError("unavailable", "ClientStore.remove has deleted the client's state");
      for (const waiter of this.waiters.splice(0)) waiter.reject(error);
      this.listener.onRemoved(error);
    } else if (result.lostIds.size > 0) {
      const message = "the client's saved mutations were deleted, or adopted by another client";
      const error = createSystemError("outcome_unknown", message, "unknown");
      if (this.phase === "running") this.phase = "adopting";
      // In the old session, the cluster would refuse the lost mutations after any later one.
      const session = createSessionId();
      for (const id of result.lostIds) this.changes.delete(id);
      for (const mutation of this.changes.values()) if (mutation) mutation.body.session = session;
      for (const waiter of this.waiters.splice(0)) waiter.reject(error);
      this.listener.onSlotLost(result.lostIds, session, error);
    }
  }
}
