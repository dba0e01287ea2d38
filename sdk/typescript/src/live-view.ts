// The snapshot of one watched call: its committed result, with the optimistic updates that it does not reflect.

import { type CurlewError, hasSystemCode } from "./errors.ts";
import { copyOuterArray, reuseEqualParts } from "./live-values.ts";
import {
  isAtOrAfter,
  type LivePosition,
  type OptimisticUpdate,
  type OptimisticUpdates,
} from "./optimistic.ts";
import type { FieldTypes } from "./protocol.ts";
import { INITIAL_WATCH_STATE, isInGroup, type WatchState } from "./watches.ts";

/**
 * - `loading`: no result has arrived yet.
 * - `live`: the result is current.
 * - `reloading`: the result may be outdated, because the client is offline or behind.
 * - `failed`: the query threw, the caller was refused, or the client is closed.
 */
export type LiveStatus = "loading" | "live" | "reloading" | "failed";

interface SnapshotFields<Status extends LiveStatus, Result, Failure> {
  readonly status: Status;
  /** `committedResult` with the optimistic updates. */
  readonly result: Result;
  /** What the query returned at the end of record `seq`. It stays after a failure. */
  readonly committedResult: Result;
  /** The record of the last result that arrived, or 0 before the first. */
  readonly seq: number;
  readonly error: Failure;
  /** Whether `result` has an optimistic update. */
  readonly isOptimistic: boolean;
}

export type LiveQuerySnapshot<Result> =
  | SnapshotFields<"loading", undefined, undefined>
  | SnapshotFields<"live" | "reloading", Result, undefined>
  | SnapshotFields<"failed", Result | undefined, CurlewError>;

export const LOADING_SNAPSHOT: LiveQuerySnapshot<never> = Object.freeze({
  status: "loading",
  result: undefined,
  committedResult: undefined,
  seq: 0,
  error: undefined,
  isOptimistic: false,
});

export interface ViewSubscriber {
  onChange(): void;
  /** The key of another call whose optimistic updates apply too: that of a paged list's first page. */
  readonly aliasKey: string | undefined;
}

/** What all of a client's views share. */
export interface ViewContext {
  /** The results of the grouped watches are valid through this position. */
  readonly groupPosition: LivePosition;
  /** Whether the grouped watches are `live`. */
  readonly isGroupCurrent: boolean;
  readonly updates: OptimisticUpdates;
  reportError(error: unknown): void;
}

/** The last result of a view, from which a later view of its call starts. */
export interface RetainedResult {
  readonly state: WatchState;
  /** Nothing ends the optimistic updates of a call that is not watched, so it has none. */
  readonly snapshot: LiveQuerySnapshot<unknown>;
  /** The updates that the view showed on top of the result. */
  readonly updates: readonly OptimisticUpdate[];
}

export class LiveView {
  readonly subscribers = new Set<ViewSubscriber>();
  private state = INITIAL_WATCH_STATE;
  /** The newest position through which `state` is known to be valid. */
  private position = INITIAL_WATCH_STATE.position;
  private currentSnapshot: LiveQuerySnapshot<unknown> = LOADING_SNAPSHOT;
  /** What `currentSnapshot.result` was computed from. */
  private inputs: { result: unknown; updates: OptimisticUpdate[] } = { result: undefined, updates: [] };
  /** The watch's own state while its query throws. `state` then keeps the last result and its position. */
  private failedState: WatchState | undefined;
  /** The updates that `failedState` does not reflect. They are not shown, but the next result may lack them too. */
  private hiddenUpdates: OptimisticUpdate[] = [];

  constructor(
    readonly queryName: string,
    readonly callKey: string,
  ) {}

  /** Its outer arrays are shared and not frozen, so the application gets only copies of them. */
  get snapshot(): LiveQuerySnapshot<unknown> {
    return this.currentSnapshot;
  }

  get fieldTypes(): FieldTypes | undefined {
    return this.state.fieldTypes;
  }

  /** The updates that the result does not reflect, or that the first result may not. */
  get unreflectedUpdates(): readonly OptimisticUpdate[] {
    return this.hiddenUpdates.length > 0 ? this.hiddenUpdates : this.inputs.updates;
  }

  /** Returns `undefined` before the first result. */
  retainResult(): RetainedResult | undefined {
    const { committedResult, seq } = this.currentSnapshot;
    if (committedResult === undefined) return undefined;
    return {
      state: { ...this.state, phase: "ungrouped", position: this.position, error: undefined },
      snapshot: {
        status: "reloading",
        result: committedResult,
        committedResult,
        seq,
        error: undefined,
        isOptimistic: false,
      },
      updates: this.inputs.updates,
    };
  }

  isOlderThan({ state }: RetainedResult): boolean {
    return this.state.result === undefined || !isAtOrAfter(this.position, state.position);
  }

  /** Shows `retained` unless the view's own result is as new. */
  restoreResult(retained: RetainedResult): void {
    if (!this.isOlderThan(retained)) return;
    const { state, snapshot } = retained;
    this.state = { ...state, error: this.state.error };
    this.position = state.position;
    // Earlier subscribers are notified only if `refreshSnapshot` makes the change.
    if (this.subscribers.size === 0)
      [this.currentSnapshot, this.inputs] = [snapshot, { result: state.result, updates: [] }];
  }

  isTargetOf(updates: OptimisticUpdates): boolean {
    for (const { aliasKey } of this.subscribers) if (updates.hasUpdates(aliasKey)) return true;
    return updates.hasUpdates(this.callKey);
  }

  isInGroup(groupPosition: LivePosition): boolean {
    return isInGroup(this.state, groupPosition);
  }

  /** Returns whether `state` brings a result of the connection of `groupPosition` that is not shown yet. */
  hasNewResult(state: WatchState, groupPosition: LivePosition): boolean {
    return hasCurrentResult(state, groupPosition) && state.result !== this.state.result;
  }

  /** Any other result of `state` may be from a step that was held and dropped, so the view keeps its own. */
  setState(state: WatchState, groupPosition: LivePosition): void {
    this.failedState = state.error !== undefined && state.phase !== "ended" ? state : undefined;
    this.state = hasCurrentResult(state, groupPosition)
      ? state
      : { ...this.state, phase: "ungrouped", error: state.error };
  }

  /** Recomputes the snapshot, and returns whether it changed. */
  refreshSnapshot(context: ViewContext): boolean {
    const { state, currentSnapshot: previous } = this;
    const isInGroup = this.isInGroup(context.groupPosition);
    const position = isInGroup ? context.groupPosition : state.position;
    if (isAtOrAfter(position, this.position)) this.position = position;

    let status: LiveStatus = isInGroup && context.isGroupCurrent ? "live" : "reloading";
    if (state.result === undefined) status = "loading";
    if (state.error !== undefined) status = "failed";
    const next = { status, ...this.computeResults(context), seq: state.resultSeq, error: state.error };
    const fields = Object.keys(next) as (keyof typeof next)[];
    if (fields.every((field) => Object.is(next[field], previous[field]))) return false;
    this.currentSnapshot = next as LiveQuerySnapshot<unknown>;
    return true;
  }

  private computeResults(context: ViewContext) {
    const { state, inputs, currentSnapshot: previous } = this;
    // A watch that was refused as `overloaded` is retried, and its next result ends the updates as usual.
    const isLoadable = state.error === undefined || hasSystemCode(state.error, "overloaded");
    const mayHaveUpdates = this.isTargetOf(context.updates) && isLoadable;
    const callKeys = mayHaveUpdates ? this.listCallKeys() : [];
    const updates = mayHaveUpdates ? context.updates.listUnreflectedUpdates(callKeys, this.position) : [];
    this.inputs = { result: state.result, updates };
    this.hiddenUpdates = isLoadable ? [] : this.listHiddenUpdates(context);

    const hasSameResult = Object.is(inputs.result, state.result);
    const committedResult = state.result;
    const isOptimistic = updates.length > 0 && state.result !== undefined;
    if (!isOptimistic) return { result: committedResult, committedResult, isOptimistic };

    // A new mutation costs only its own transforms, however many are pending.
    const isExtension = hasSameResult && inputs.updates.every((update, index) => update === updates[index]);
    const newUpdates = isExtension ? updates.slice(inputs.updates.length) : updates;
    let result = isExtension ? previous.result : state.result;
    for (const transform of newUpdates.flatMap((update) => update.listTransforms(callKeys))) {
      try {
        const transformed = transform(copyOuterArray(result));
        if (transformed === undefined)
          throw new TypeError(
            `an optimistic update of ${this.queryName} returned undefined, expected a result`,
          );
        result = transformed;
      } catch (error) {
        context.reportError(error);
      }
    }
    return { result: reuseEqualParts(previous.result, result), committedResult, isOptimistic };
  }

  private listHiddenUpdates({ groupPosition, updates }: ViewContext): OptimisticUpdate[] {
    const { failedState } = this;
    if (failedState === undefined || !this.isTargetOf(updates)) return [];
    const position = isInGroup(failedState, groupPosition) ? groupPosition : failedState.position;
    return updates.listUnreflectedUpdates(this.listCallKeys(), position);
  }

  private listCallKeys(): string[] {
    const callKeys = [this.callKey];
    for (const { aliasKey } of this.subscribers) if (aliasKey !== undefined) callKeys.push(aliasKey);
    return callKeys;
  }
}

function hasCurrentResult({ result, error, position }: WatchState, groupPosition: LivePosition): boolean {
  return (
    result !== undefined &&
    error === undefined &&
    position.connectionNumber === groupPosition.connectionNumber
  );
}
