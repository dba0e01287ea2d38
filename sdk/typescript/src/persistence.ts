// Saves the pending mutations and the stream's cursor whenever they change, one write at a time.

import { type CurlewError, createSystemError } from "./errors.ts";
import { drawBackoffMs, getMonotonicMs, Timer } from "./platform.ts";
import type { JoinOptions } from "./rooms.ts";
import { sleep } from "./shared-key.ts";
import { type ClientStore, planAdoptions } from "./store.ts";
import {
  applyTakeover,
  copyAppState,
  getLocalId,
  type SavedMutation,
  type SavedState,
  type StoredMutation,
  type Takeover,
} from "./stored-value.ts";
import type { RoomAddresses } from "./typed.ts";

/** How often a client looks for the mutations of clients of its key that have ended. */
const POLL_INTERVAL_MS = 1_000;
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
  /** Gets the outcome of each mutation that this client took over from one that has ended. */
  onRestoredMutation?(mutation: RestoredMutation): void;
}

type ClientState = Omit<SavedState, "appState">;

interface PersistenceListener {
  /** Must return a copy. */
  captureState(): ClientState;
  /** `adoptedMutations` are those that the write took over from clients that have ended. */
  onSaved(mutations: SavedMutation[], adoptedMutations: SavedMutation[]): void;
  onFailure(error: unknown): void;
  onTakeover(takeover: Takeover): void;
  /** Returns the client's subject, or `undefined` until its own token or options have named it. */
  getSubject(): string | null | undefined;
  allocateId(minimumId: number): number;
}

export class Persistence {
  private readonly timer = new Timer();
  private readonly pollTimer = new Timer();
  /** The mutations of ended clients that the last poll found, and that the next write takes over. */
  private orphans: StoredMutation[] = [];
  /** The mutations that will never run, until the application has learned that. */
  private readonly failedMutations = new Set<SavedMutation>();
  private reportedTakeover: Takeover | undefined;
  private isWriting = false;
  private nextHeartbeatSaveMs = 0;
  private hasChanges = false;
  private failureCount = 0;
  /** They wait for the next write to begin and end. */
  private waiters: { resolve(): void; reject(error: unknown): void }[] = [];
  /** It rejects if `captureState` threw. */
  private finalState: Promise<SavedState> | undefined;
  private finalWrite: Promise<void> | undefined;
  /** The application's state at the call of `close`, unless the client's state has changed since. */
  private appStateAtClose: { value: unknown } | undefined;
  /** The promises of requests that were settled in this task, and whether the handlers of the last have yet to start. */
  private settledCount = 0;
  private hasUnhandledOutcome = false;
  private readonly settlementTimer = new Timer();

  constructor(
    private readonly options: PersistenceOptions,
    private readonly listener: PersistenceListener,
  ) {
    options.store.reserveIds((minimumId) => listener.allocateId(minimumId));
    this.pollTimer.start(0, () => this.pollStore());
  }

  /** The write starts in a later task, by which time listeners and promise handlers have seen the change. */
  scheduleSave(): void {
    this.appStateAtClose = undefined;
    if (this.finalWrite === undefined) this.scheduleWrite();
  }

  scheduleCursorSave(isHeartbeat: boolean): void {
    if (isHeartbeat && getMonotonicMs() < this.nextHeartbeatSaveMs) return;
    if (isHeartbeat) this.nextHeartbeatSaveMs = getMonotonicMs() + HEARTBEAT_SAVE_INTERVAL_MS;
    this.scheduleSave();
  }

  /** Must directly precede the settlement of a request's promise. */
  recordSettlement(): void {
    this.settledCount++;
    this.settlementTimer.start(0, () => {
      this.settledCount = 0;
    });
    this.hasUnhandledOutcome = true;
    Promise.resolve().then(() => {
      this.hasUnhandledOutcome = false;
    });
  }

  /** Resolves once the present state is in the storage. */
  saveState(): Promise<void> {
    return this.finalWrite ?? this.waitForWrite();
  }

  /**
   * Saves the state for the next client, and nothing after it. The application's state is captured at once, unless a
   * running listener or the handler of another promise has yet to change it. Then it is captured in the next task.
   * `reportClosure` is called after that, so that the application's reaction to the closure is not part of it.
   */
  close(isInListener: boolean, reportClosure: () => void): void {
    this.pollTimer.cancel();
    this.timer.cancel();
    if (!isInListener && !this.hasUnhandledOutcome && this.settledCount <= 1) {
      try {
        this.appStateAtClose = this.captureAppState();
      } catch {
        // The final write captures it again, and reports the error.
      }
    }
    this.finalWrite = sleep(0).then(() => {
      this.finalState = new Promise((resolve) => resolve(this.captureState()));
      // The write reports it.
      this.finalState.catch(() => {});
      reportClosure();
      const finalWrite = this.waitForWrite();
      if (!this.isWriting) this.writeState();
      return finalWrite;
    });
    this.options.store.releaseState(this.finalWrite, this.listener.allocateId(0));
  }

  /**
   * Reports that `mutation` will never run only once that is saved. It leaves the storage in the next write, which
   * has the application's reaction. A mutation of another subject than the saved state's leaves it at once.
   */
  async reportFailure(
    mutation: SavedMutation,
    isOfSavedSubject: boolean,
    error: CurlewError,
    reject: (error: CurlewError) => void,
  ): Promise<void> {
    const { source, code, message, outcome, data, seq } = error;
    if (outcome !== "not_executed" || seq !== undefined) return reject(error);
    const failure = { source, code, message, outcome, data };
    const failedMutation = { ...mutation, body: { ...mutation.body, failure } };
    if (isOfSavedSubject) this.failedMutations.add(failedMutation);
    const isSaved =
      this.finalState === undefined &&
      (await this.waitForWrite().then(
        () => !this.options.store.mayBeTaken(getLocalId(mutation)),
        () => false,
      ));
    this.failedMutations.delete(failedMutation);
    this.scheduleSave();
    const unknownMessage = `the call is saved, and may run after a restart (${code}: ${message})`;
    reject(isSaved ? error : createSystemError("outcome_unknown", unknownMessage, "unknown"));
  }

  private scheduleWrite(): void {
    this.hasChanges = true;
    if (!this.isWriting && !this.timer.isRunning) this.timer.start(0, () => this.writeState());
  }

  private waitForWrite(): Promise<void> {
    this.scheduleWrite();
    return new Promise((resolve, reject) => this.waiters.push({ resolve, reject }));
  }

  private reportTakeover(): void {
    const { takeover } = this.options.store;
    if (takeover === undefined || takeover === this.reportedTakeover) return;
    this.reportedTakeover = takeover;
    this.listener.onTakeover(takeover);
    // A final state that was captured during the write has copies of the mutations.
    this.finalState?.then(({ mutations }) => applyTakeover(mutations, takeover)).catch(() => {});
  }

  private async pollStore(): Promise<void> {
    const { store } = this.options;
    try {
      const isOutdated = !this.isWriting && (await store.isOutdated());
      const subject = this.listener.getSubject();
      if (subject !== undefined) this.orphans = await store.listOrphans(subject);
      if (this.finalWrite === undefined && (isOutdated || this.orphans.length > 0)) this.scheduleSave();
    } catch (error) {
      this.listener.onFailure(error);
    }
    if (this.finalWrite === undefined) this.pollTimer.start(POLL_INTERVAL_MS, () => this.pollStore());
  }

  private captureAppState(): { value: unknown } {
    return { value: copyAppState(this.options.captureState?.()) };
  }

  private captureState(): SavedState {
    const appState = (this.appStateAtClose ?? this.captureAppState()).value;
    const state = this.listener.captureState();
    const mutations = [...state.mutations, ...this.failedMutations].map((mutation) => ({
      ...mutation,
      body: { ...mutation.body },
    }));
    return { ...state, mutations, appState };
  }

  private async writeState(): Promise<void> {
    const { waiters, finalState } = this;
    const { store } = this.options;
    const orphans = this.finalWrite ? [] : this.orphans;
    this.timer.cancel();
    this.waiters = [];
    this.orphans = [];
    this.hasChanges = false;
    // A write starts in a task of its own, which may precede that of `settlementTimer`.
    this.settledCount = 0;
    this.isWriting = true;
    try {
      const state = finalState ? await finalState : this.captureState();
      // The ids are allocated with the capture, so that no unsaved mutation has a lower one.
      const adoptions = planAdoptions(orphans, (minimumId) => this.listener.allocateId(minimumId));
      const adoptedMutations = await store
        .writeState(state, finalState !== undefined, adoptions)
        .finally(() => this.reportTakeover());
      this.failureCount = 0;
      for (const waiter of waiters) waiter.resolve();
      const keptMutations = state.mutations.filter((mutation) => !store.isTaken(getLocalId(mutation)));
      // A final state that was captured meanwhile lacks them, and they must not be lost with its write.
      if (this.finalState) (await this.finalState).mutations.push(...adoptedMutations);
      else this.listener.onSaved(keptMutations, adoptedMutations);
    } catch (error) {
      this.failureCount++;
      this.hasChanges ||= this.finalWrite === undefined;
      for (const waiter of waiters) waiter.reject(error);
      this.listener.onFailure(error);
    }
    this.isWriting = false;
    const delayMs = this.failureCount === 0 ? 0 : drawBackoffMs(this.failureCount);
    if (this.hasChanges) this.timer.start(delayMs, () => this.writeState());
  }
}
