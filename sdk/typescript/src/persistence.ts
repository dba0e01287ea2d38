// Saves the pending mutations and the stream's cursor whenever they change, one write at a time.

import { type CurlewError, createSystemError } from "./errors.ts";
import { drawBackoffMs, Timer } from "./platform.ts";
import type { JoinOptions } from "./rooms.ts";
import type { ClientStore, SavedState } from "./store.ts";
import type { RoomAddresses } from "./typed.ts";

/** A mutation of an earlier run, with either its result or its error. */
export interface RestoredMutation {
  name: string;
  args: unknown;
  result?: unknown;
  error?: CurlewError;
}

/** It resumes from the saved cursor if all of its rooms were saved. Otherwise it joins, and gets `onJoined`. */
export interface PersistentSubscription extends Omit<JoinOptions<unknown>, "timeoutMs"> {
  rooms: RoomAddresses;
}

export interface PersistenceOptions {
  store: ClientStore;
  /** They are declared here because a connection can resume only before its first join. */
  subscriptions?: readonly PersistentSubscription[];
  /** Returns the application's state, which is saved in the same write as the cursor and the mutations. */
  captureState?(): unknown;
  /** Gets the outcome of each mutation that was pending in the saved state. */
  onRestoredMutation?(mutation: RestoredMutation): void;
}

type ClientState = Omit<SavedState, "appState">;

interface PersistenceListener {
  /** Must return a copy. */
  captureState(): ClientState;
  onSaved(state: ClientState): void;
  onFailure(error: unknown): void;
}

export class Persistence {
  /** The rooms in which a persistent subscription is, with an entry for each subscription. */
  readonly joinedRooms: Set<string>[] = [];
  private readonly timer = new Timer();
  private isWriting = false;
  private hasChanges = false;
  private failureCount = 0;
  /** They wait for the next write to begin and end. */
  private waiters: { resolve(): void; reject(error: unknown): void }[] = [];
  private finalState: ClientState | undefined;
  private finalWrite: Promise<void> | undefined;

  constructor(
    private readonly options: PersistenceOptions,
    private readonly listener: PersistenceListener,
  ) {}

  /** The write starts in a later task, by which time listeners and promise handlers have seen the change. */
  scheduleSave(): void {
    if (this.finalWrite) return;
    this.hasChanges = true;
    if (!this.isWriting && !this.timer.isRunning) this.timer.start(0, () => this.writeState());
  }

  /** Resolves once the present state is in the storage. */
  saveState(): Promise<void> {
    this.scheduleSave();
    return this.finalWrite ?? new Promise((resolve, reject) => this.waiters.push({ resolve, reject }));
  }

  /** Saves the present state for the next client, and nothing after it. */
  close(): void {
    this.finalState = this.listener.captureState();
    this.finalWrite = this.saveState();
    // `onFailure` reports it.
    this.finalWrite.catch(() => {});
  }

  /** Reports that a mutation will never run only once it has left the storage, from which it still could. */
  async reportFailure(error: CurlewError, reject: (error: CurlewError) => void): Promise<void> {
    if (error.outcome !== "not_executed" || error.seq !== undefined) return reject(error);
    const isRemoved =
      this.finalWrite === undefined &&
      (await this.saveState().then(
        () => true,
        () => false,
      ));
    const message = `the call is saved, and may run after a restart (${error.code}: ${error.message})`;
    reject(isRemoved ? error : createSystemError("outcome_unknown", message, "unknown"));
  }

  private async writeState(): Promise<void> {
    const { waiters } = this;
    const state = this.finalState ?? this.listener.captureState();
    this.waiters = [];
    this.hasChanges = false;
    this.isWriting = true;
    try {
      await this.options.store.writeState({ ...state, appState: this.options.captureState?.() });
      this.failureCount = 0;
      for (const waiter of waiters) waiter.resolve();
      this.listener.onSaved(state);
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
