// The optimistic updates of a client's mutations, and the live queries that each one applies to.

import { encodeCallKey } from "./comparison-key.ts";
import type { QueryCall } from "./typed.ts";

/** What the option `optimistic` of a mutation gets. */
export interface OptimisticStore {
  /**
   * Shows `transform(result)` in the live queries of `call` until they reflect the mutation, or it fails.
   * `transform` runs again for each later result. It must return a new value, because rows are frozen.
   */
  update<Result>(call: QueryCall<Result>, transform: (result: NoInfer<Result>) => NoInfer<Result>): void;
}

export type Transform = (result: unknown) => unknown;

/**
 * A record, as one of the client's connections named it. Each connection's first results include all earlier
 * commits, so positions are ordered by connection first. That holds across a change of history, too.
 */
export interface LivePosition {
  readonly connectionNumber: number;
  readonly seq: number;
}

export function isAtOrAfter(position: LivePosition, other: LivePosition): boolean {
  return (position.connectionNumber - other.connectionNumber || position.seq - other.seq) >= 0;
}

/** The pending mutation that an update belongs to. */
export interface PendingMutation {
  readonly id: number;
  mayHaveRun(): boolean;
}

/** The transforms of one mutation. */
export class OptimisticUpdate {
  private readonly transformsByCallKey = new Map<string, Transform[]>();
  private readonly queryNames = new Set<string>();

  /** Runs the application's `describe`, and throws what it throws. */
  constructor(describe: (store: OptimisticStore) => void) {
    let isOpen = true;
    describe({
      update: (call, transform) => {
        if (!isOpen) throw new Error("store.update must be called before the function optimistic returns");
        const callKey = encodeCallKey(call);
        this.transformsByCallKey.set(callKey, [...this.listTransforms([callKey]), transform as Transform]);
        this.queryNames.add(call.name);
      },
    });
    isOpen = false;
  }

  listCallKeys(): string[] {
    return [...this.transformsByCallKey.keys()];
  }

  updatesQuery(name: string): boolean {
    return this.queryNames.has(name);
  }

  /** Returns those of the first of `callKeys` that has any, so that a watch with several keys is updated once. */
  listTransforms(callKeys: readonly string[]): Transform[] {
    return callKeys.map((callKey) => this.transformsByCallKey.get(callKey)).find(Boolean) ?? [];
  }
}

interface Progress {
  /** Increases in the order of the mutations. */
  readonly order: number;
  readonly mutation: PendingMutation;
  /** No result at or before this position reflects the mutation. */
  excludedThrough: LivePosition;
  /** Every result at or after this position reflects it. */
  includedFrom?: LivePosition;
}

/** The updates of the mutations that are pending, or that some live query does not reflect yet. */
export class OptimisticUpdates {
  private readonly progressByUpdate = new Map<OptimisticUpdate, Progress>();
  private readonly updatesByCallKey = new Map<string, Set<OptimisticUpdate>>();
  /** The removed updates of committed mutations, which a retained result may still lack. */
  private readonly progressByCommittedUpdate = new WeakMap<OptimisticUpdate, Progress>();
  private nextOrder = 0;

  get isEmpty(): boolean {
    return this.progressByUpdate.size === 0;
  }

  /** `position` precedes the mutation's first send. */
  addUpdate(update: OptimisticUpdate, mutation: PendingMutation, position: LivePosition): void {
    this.insertUpdate(update, { order: this.nextOrder++, mutation, excludedThrough: position });
  }

  /** Adds those of `updates` again that `removeCommittedUpdates` has removed. */
  restoreCommittedUpdates(updates: readonly OptimisticUpdate[]): void {
    for (const update of updates) {
      const progress = this.progressByCommittedUpdate.get(update);
      if (progress) this.insertUpdate(update, progress);
    }
  }

  private insertUpdate(update: OptimisticUpdate, progress: Progress): void {
    this.progressByUpdate.set(update, progress);
    for (const callKey of update.listCallKeys())
      this.updatesByCallKey.set(callKey, (this.updatesByCallKey.get(callKey) ?? new Set()).add(update));
  }

  recordCommit(update: OptimisticUpdate, commit: LivePosition): void {
    const progress = this.progressByUpdate.get(update);
    if (progress === undefined) return;
    // An earlier connection may have shown the mutation already.
    if (!progress.includedFrom || isAtOrAfter(progress.includedFrom, commit)) progress.includedFrom = commit;
    progress.excludedThrough = { ...commit, seq: commit.seq - 1 };
  }

  /** Records that exactly the session's mutations up to `lastMutationId` have an outcome at `position`. */
  recordLastMutationId(lastMutationId: number, position: LivePosition): void {
    for (const progress of this.progressByUpdate.values()) {
      if (progress.mutation.id <= lastMutationId) progress.includedFrom ??= position;
      else if (progress.includedFrom === undefined) progress.excludedThrough = position;
    }
  }

  removeUpdate(update: OptimisticUpdate): void {
    this.progressByUpdate.delete(update);
    this.progressByCommittedUpdate.delete(update);
    for (const callKey of update.listCallKeys()) {
      const updates = this.updatesByCallKey.get(callKey);
      if (updates?.delete(update) && updates.size === 0) this.updatesByCallKey.delete(callKey);
    }
  }

  /** Removes the updates of committed mutations, except `usedUpdates`. */
  removeCommittedUpdates(usedUpdates: ReadonlySet<OptimisticUpdate>): void {
    for (const [update, progress] of this.progressByUpdate) {
      if (!progress.includedFrom || usedUpdates.has(update)) continue;
      this.removeUpdate(update);
      this.progressByCommittedUpdate.set(update, progress);
    }
  }

  /** Returns the updates of `callKeys` that a result at `position` does not reflect, in the order of their mutations. */
  listUnreflectedUpdates(callKeys: readonly string[], position: LivePosition): OptimisticUpdate[] {
    const updates = new Set(callKeys.flatMap((callKey) => [...(this.updatesByCallKey.get(callKey) ?? [])]));
    const getProgress = (update: OptimisticUpdate) => this.progressByUpdate.get(update) as Progress;
    return [...updates]
      .filter((update) => {
        const { includedFrom } = getProgress(update);
        return includedFrom === undefined || !isAtOrAfter(position, includedFrom);
      })
      .sort((left, right) => getProgress(left).order - getProgress(right).order);
  }

  hasUpdates(callKey: string | undefined): boolean {
    return callKey !== undefined && this.updatesByCallKey.has(callKey);
  }

  listUpdates(): OptimisticUpdate[] {
    return [...this.progressByUpdate.keys()];
  }

  /** Returns whether it is unknown if a result at `position` reflects the mutation of `update`. */
  isAmbiguous(update: OptimisticUpdate, position: LivePosition): boolean {
    const progress = this.progressByUpdate.get(update);
    if (progress === undefined || isAtOrAfter(progress.excludedThrough, position)) return false;
    return progress.includedFrom
      ? !isAtOrAfter(position, progress.includedFrom)
      : progress.mutation.mayHaveRun();
  }
}
