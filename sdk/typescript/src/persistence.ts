// Saves the pending mutations and the stream's cursor whenever they change, one write at a time.

import { type CurlewError, createSystemError } from "./errors.ts";
import { drawBackoffMs, getMonotonicMs, Timer } from "./platform.ts";
import type { JoinOptions } from "./rooms.ts";
import type { ClientStore } from "./store.ts";
import { copyAppState, type SavedState, type Takeover } from "./stored-value.ts";
import type { RoomAddresses } from "./typed.ts";

/** How often a client looks for the mutations of clients of its key that have ended. */
const POLL_INTERVAL_MS = 1_000;
/** A short heartbeat advances the cursor twice a second, which is not worth a write each time. */
const HEARTBEAT_SAVE_INTERVAL_MS = 5_000;
const MAX_AUXILIARY_CLIENT_COUNT = 8;

/** A mutation of an earlier run or of a closed tab, with either its result or its error. */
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
  /** Gets the outcome of each mutation that this client took over from one that has ended. */
  onRestoredMutation?(mutation: RestoredMutation): void;
}

type ClientState = Omit<SavedState, "appState">;

interface AuxiliaryClient {
  readonly state: { status: string };
  close(): void;
}

interface PersistenceListener {
  /** Must return a copy. */
  captureState(): ClientState;
  onSaved(state: ClientState): void;
  onFailure(error: unknown): void;
  onTakeover(takeover: Takeover): void;
  /** Returns the client's subject, or `undefined` until its own token or options have named it. */
  getSubject(): string | null | undefined;
  /** Starts a client that finishes the mutations of `store`. */
  startAuxiliaryClient(store: ClientStore): AuxiliaryClient;
}

export class Persistence {
  /** The rooms in which a persistent subscription is, with an entry for each subscription. */
  readonly joinedRooms: Set<string>[] = [];
  private readonly timer = new Timer();
  private readonly pollTimer = new Timer();
  /** Each has its own connection, because the ids of its mutations may equal those of this client's requests. */
  private auxiliaryClients: AuxiliaryClient[] = [];
  private reportedTakeover: Takeover | undefined;
  private isWriting = false;
  private nextHeartbeatSaveMs = 0;
  private hasChanges = false;
  private failureCount = 0;
  /** They wait for the next write to begin and end. */
  private waiters: { resolve(): void; reject(error: unknown): void }[] = [];
  private finalState: ClientState | undefined;
  private finalWrite: Promise<void> | undefined;

  constructor(
    private readonly options: PersistenceOptions,
    private readonly listener: PersistenceListener,
  ) {
    this.pollTimer.start(0, () => this.pollStore());
  }

  /** The write starts in a later task, by which time listeners and promise handlers have seen the change. */
  scheduleSave(): void {
    if (this.finalWrite) return;
    this.hasChanges = true;
    if (!this.isWriting && !this.timer.isRunning) this.timer.start(0, () => this.writeState());
  }

  scheduleCursorSave(isHeartbeat: boolean): void {
    if (isHeartbeat && getMonotonicMs() < this.nextHeartbeatSaveMs) return;
    if (isHeartbeat) this.nextHeartbeatSaveMs = getMonotonicMs() + HEARTBEAT_SAVE_INTERVAL_MS;
    this.scheduleSave();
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
    this.pollTimer.cancel();
    for (const client of this.auxiliaryClients) client.close();
    this.options.store.releaseState().catch((error) => this.listener.onFailure(error));
  }

  /** Reports that a mutation will never run only once it has left the storage, from which it still could. */
  async reportFailure(id: number, error: CurlewError, reject: (error: CurlewError) => void): Promise<void> {
    if (error.outcome !== "not_executed" || error.seq !== undefined) return reject(error);
    const isRemoved =
      this.finalWrite === undefined &&
      (await this.saveState().then(
        () => !this.options.store.isTaken(id),
        () => false,
      ));
    const message = `the call is saved, and may run after a restart (${error.code}: ${error.message})`;
    reject(isRemoved ? error : createSystemError("outcome_unknown", message, "unknown"));
  }

  private reportTakeover(): void {
    const { takeover } = this.options.store;
    if (takeover && takeover !== this.reportedTakeover) this.listener.onTakeover(takeover);
    this.reportedTakeover = takeover;
  }

  private async pollStore(): Promise<void> {
    try {
      if (!this.isWriting && (await this.options.store.isOutdated())) this.scheduleSave();
      await this.startAuxiliaryClients();
    } catch (error) {
      this.listener.onFailure(error);
    }
    if (this.finalWrite === undefined) this.pollTimer.start(POLL_INTERVAL_MS, () => this.pollStore());
  }

  private async startAuxiliaryClients(): Promise<void> {
    const subject = this.listener.getSubject();
    if (subject === undefined || this.options.store.isAuxiliary) return;
    this.auxiliaryClients = this.auxiliaryClients.filter(({ state }) => state.status !== "closed");
    while (this.finalWrite === undefined && this.auxiliaryClients.length < MAX_AUXILIARY_CLIENT_COUNT) {
      const store = await this.options.store.openAuxiliaryStore(subject);
      if (store === undefined) return;
      const client = this.listener.startAuxiliaryClient(store);
      this.auxiliaryClients.push(client);
      if (this.finalWrite) client.close();
    }
  }

  private async writeState(): Promise<void> {
    const { waiters } = this;
    const { store } = this.options;
    const clientState = this.finalState ?? this.listener.captureState();
    this.waiters = [];
    this.hasChanges = false;
    this.isWriting = true;
    try {
      const state = { ...clientState, appState: copyAppState(this.options.captureState?.()) };
      await store.writeState(state, this.finalState !== undefined).finally(() => this.reportTakeover());
      this.failureCount = 0;
      for (const waiter of waiters) waiter.resolve();
      this.listener.onSaved({
        ...state,
        mutations: state.mutations.filter(({ id }) => !store.isTaken(id)),
      });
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
