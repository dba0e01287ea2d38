// A client's watches as its connection knows them: sends them, and decodes their frames into steps.

import { readRetryAfterMs } from "./backoffs.ts";
import { CurlewError, createSystemError, describeError, hasSystemCode, isTransient } from "./errors.ts";
import { copyOuterArray, freezeNewParts, reuseEqualParts } from "./live-values.ts";
import type { LivePosition } from "./optimistic.ts";
import { drawBackoffMs, Timer } from "./platform.ts";
import type { Call, ClientFrame, FieldTypes, ResultsFrame, ServerFrame, WatchUpdate } from "./protocol.ts";
import { applyPatch } from "./watch-patch.ts";

/** How long the first results of a new connection wait for each other. A gateway's group waits as long. */
const MAX_REGROUP_MS = 1_000;

export interface WatchConnection {
  isOpen(): boolean;
  allocateId(): number;
  sendFrame(frame: ClientFrame): void;
}

export interface WatchState {
  /**
   * A `grouped` watch is valid through the newest position of its connection's group. An `ungrouped` one is loading
   * or behind. An `ended` one gets no more results until it is restarted.
   */
  readonly phase: "grouped" | "ungrouped" | "ended";
  readonly position: LivePosition;
  /** The last result, which is frozen, or `undefined` before the first. */
  readonly result: unknown;
  readonly resultSeq: number;
  readonly fieldTypes: FieldTypes | undefined;
  readonly error: CurlewError | undefined;
}

export const INITIAL_WATCH_STATE: WatchState = {
  phase: "ungrouped",
  position: { connectionNumber: 0, seq: 0 },
  result: undefined,
  resultSeq: 0,
  fieldTypes: undefined,
  error: undefined,
};

/** Changes that must become visible together. */
export interface WatchStep<Owner> {
  readonly groupSeq: number;
  readonly states: Map<Owner, WatchState>;
}

/** Consumes `earlier`. */
export function mergeSteps<Owner>(earlier: WatchStep<Owner>, later: WatchStep<Owner>): WatchStep<Owner> {
  for (const [owner, state] of later.states) earlier.states.set(owner, state);
  return { groupSeq: later.groupSeq, states: earlier.states };
}

interface Watch<Owner> {
  readonly owner: Owner;
  readonly call: Call;
  /** Set while the connection has the watch. */
  id: number | undefined;
  state: WatchState;
  /** The id under which the last result arrived. Only a patch with that id can build on it. */
  resultId?: number;
  /** The value whose rows the next result reuses. */
  previousResult: unknown;
  refusalCount: number;
  readonly retryTimer: Timer;
}

export class Watches<Owner> {
  private readonly watchesByOwner = new Map<Owner, Watch<Owner>>();
  private readonly watchesById = new Map<number, Watch<Owner>>();
  private position: LivePosition = { connectionNumber: 1, seq: 0 };
  private unreportedStates = new Map<Owner, WatchState>();
  /** The watches of the last connection's group that this connection has yet to answer. */
  private readonly regroupingWatches = new Set<Watch<Owner>>();
  private readonly regroupTimer = new Timer();
  private closeError: CurlewError | undefined;

  constructor(
    private readonly connection: WatchConnection,
    private readonly onStep: (step: WatchStep<Owner>) => void,
  ) {}

  /** The newest position of the group that has arrived. */
  get groupPosition(): LivePosition {
    return this.position;
  }

  /** Returns the result of `owner` at `groupPosition`, or `undefined` if that is not known. */
  getGroupedResult(owner: Owner): unknown {
    const state = this.watchesByOwner.get(owner)?.state;
    return state && isInGroup(state, this.position) && !state.error ? state.result : undefined;
  }

  /** Returns whether the query of `owner` throws at `groupPosition`. */
  hasGroupedError(owner: Owner): boolean {
    const state = this.watchesByOwner.get(owner)?.state;
    return state?.error !== undefined && isInGroup(state, this.position);
  }

  /** Does nothing if `owner` has a watch. */
  startWatch(owner: Owner, call: Call, previousResult?: unknown): void {
    if (this.watchesByOwner.has(owner)) return;
    const state = INITIAL_WATCH_STATE;
    const watch = {
      owner,
      call,
      id: undefined,
      state,
      previousResult: copyOuterArray(previousResult),
      refusalCount: 0,
      retryTimer: new Timer(),
    };
    this.watchesByOwner.set(owner, watch);
    this.sendWatch(watch);
    if (this.closeError === undefined) return;
    this.changeState(watch, { phase: "ended", error: this.closeError });
    this.reportStep();
  }

  restartWatch(owner: Owner): void {
    const watch = this.watchesByOwner.get(owner);
    if (watch?.state.phase !== "ended" || this.closeError) return;
    this.sendWatch(watch);
    this.changeState(watch, { phase: "ungrouped", error: undefined });
    this.reportStep();
  }

  stopWatch(owner: Owner): void {
    const watch = this.watchesByOwner.get(owner);
    if (watch === undefined) return;
    const wasRegrouping = this.regroupingWatches.has(watch);
    if (watch.id !== undefined) this.connection.sendFrame({ unwatch: { id: watch.id } });
    this.detachWatch(watch);
    this.watchesByOwner.delete(owner);
    if (wasRegrouping) this.reportStep();
  }

  /** Sends the watches on a new connection. */
  sendWatches(): void {
    for (const watch of this.watchesByOwner.values()) {
      if (watch.state.phase === "grouped") this.regroupingWatches.add(watch);
      if (watch.state.phase !== "ended") this.sendWatch(watch);
    }
  }

  /** The watches keep their states, whose positions are now those of an earlier connection. */
  resetConnection(): void {
    this.position = { connectionNumber: this.position.connectionNumber + 1, seq: 0 };
    this.regroupTimer.cancel();
    this.unreportedStates.clear();
    for (const watch of this.watchesByOwner.values()) {
      this.detachWatch(watch);
      // The steps that were not shown are dropped, and no later frame would report this state.
      if (watch.state.phase === "ended") this.changeState(watch, {});
    }
    this.reportStep();
  }

  close(error: CurlewError): void {
    this.closeError = error;
    for (const watch of this.watchesByOwner.values()) this.changeState(watch, { phase: "ended", error });
    this.reportStep();
  }

  handleFrame({ results, behind, unwatched }: ServerFrame): void {
    if (results) {
      this.handleResults(results);
    } else if (behind) {
      for (const id of behind.ids) {
        const watch = this.watchesById.get(id);
        if (watch === undefined) continue;
        this.regroupingWatches.delete(watch);
        this.changeState(watch, { phase: "ungrouped" });
      }
    } else if (unwatched) {
      const watch = this.watchesById.get(unwatched.id);
      if (watch) this.handleRefusal(watch, new CurlewError(unwatched.error));
    } else {
      return;
    }
    this.reportStep();
  }

  /** It has no `after`, so the first result includes every earlier commit, and not only those that this client saw. */
  private sendWatch(watch: Watch<Owner>): void {
    if (watch.id !== undefined || !this.connection.isOpen()) return;
    watch.id = this.connection.allocateId();
    this.watchesById.set(watch.id, watch);
    this.connection.sendFrame({ watch: { id: watch.id, ...watch.call } });
  }

  private detachWatch(watch: Watch<Owner>): void {
    if (watch.id !== undefined) this.watchesById.delete(watch.id);
    watch.id = undefined;
    watch.retryTimer.cancel();
    this.regroupingWatches.delete(watch);
  }

  private handleResults({ seq, updates, late }: ResultsFrame): void {
    const position = { ...this.position, seq };
    for (const update of updates) {
      const watch = this.watchesById.get(update.id);
      if (watch === undefined) continue;
      this.regroupingWatches.delete(watch);
      try {
        this.changeState(watch, {
          ...decodeUpdate(watch, update, seq),
          phase: late ? "ungrouped" : "grouped",
          position,
        });
        if (watch.state.result !== undefined) watch.previousResult = watch.state.result;
        if (update.result !== undefined) watch.resultId = update.id;
        watch.refusalCount = 0;
      } catch (error) {
        this.connection.sendFrame({ unwatch: { id: update.id } });
        this.handleRefusal(watch, createSystemError("unavailable", describeError(error)));
      }
    }
    if (!late) this.position = position;
  }

  private handleRefusal(watch: Watch<Owner>, error: CurlewError): void {
    this.detachWatch(watch);
    if (!isTransient(error) && !hasSystemCode(error, "token_expired")) {
      this.changeState(watch, { phase: "ended", error });
      return;
    }
    // A spent budget may last, so the application learns of it.
    this.changeState(watch, { phase: "ungrouped", ...(hasSystemCode(error, "overloaded") && { error }) });
    const delayMs = Math.max(readRetryAfterMs(error) ?? 0, drawBackoffMs(watch.refusalCount++));
    watch.retryTimer.start(delayMs, () => this.sendWatch(watch));
  }

  private changeState(watch: Watch<Owner>, changes: Partial<WatchState>): void {
    const position = isInGroup(watch.state, this.position) ? this.position : watch.state.position;
    watch.state = { ...watch.state, position, ...changes };
    this.unreportedStates.set(watch.owner, watch.state);
  }

  private reportStep(): void {
    if (this.regroupingWatches.size === 0) {
      const states = this.unreportedStates;
      this.unreportedStates = new Map();
      this.regroupTimer.cancel();
      this.onStep({ groupSeq: this.position.seq, states });
    } else if (!this.regroupTimer.isRunning) {
      this.regroupTimer.start(MAX_REGROUP_MS, () => {
        this.regroupingWatches.clear();
        this.reportStep();
      });
    }
  }
}

export function isInGroup({ phase, position }: WatchState, groupPosition: LivePosition): boolean {
  return phase === "grouped" && position.connectionNumber === groupPosition.connectionNumber;
}

function decodeUpdate(watch: Watch<unknown>, update: WatchUpdate, seq: number): Partial<WatchState> {
  const { state } = watch;
  if (update.error) return { error: new CurlewError(update.error, seq) };
  if (update.result === undefined && watch.resultId !== update.id && (update.patch || !state.error))
    throw new Error("an update refers to a result that the connection did not deliver");
  if (update.patch === undefined && update.result === undefined) return state.error ? {} : { resultSeq: seq };
  const value = update.patch === undefined ? update.result : applyPatch(state.result, update.patch);
  const result = reuseEqualParts(watch.previousResult, value);
  freezeNewParts(watch.previousResult, result);
  return { result, resultSeq: seq, fieldTypes: update.fieldTypes, error: undefined };
}
