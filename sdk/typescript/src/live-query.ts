// A query's result, which the cluster keeps current.

import type { CurlewClient } from "./client.ts";
import { encodeCallKey } from "./comparison-key.ts";
import { CurlewError } from "./errors.ts";
import { copyOuterArray } from "./live-values.ts";
import { type LiveQuerySnapshot, type LiveView, LOADING_SNAPSHOT, type RetainedResult } from "./live-view.ts";
import type { Call, FieldTypes } from "./protocol.ts";
import type { QueryCall } from "./typed.ts";

/** What a paged list passes to the live query of each of its limits. For this package only. */
export interface PageContext {
  /** The call that optimistic updates name. */
  listCall: QueryCall;
  /** The rows of the previous limit, which keep their identity. */
  previousResult: unknown;
}

/** It watches its call while it has a listener. Live queries of equal calls share one watch. */
export class LiveQuery<Result> {
  /** `undefined` if the call cannot be sent. */
  private readonly target: { call: Call; callKey: string } | undefined;
  private listenerCount = 0;
  /** The snapshot while the call is not watched and has no result. */
  private readonly initialSnapshot: LiveQuerySnapshot<Result> = LOADING_SNAPSHOT;
  private retained: RetainedResult | undefined;
  /** The last snapshot, and the view's snapshot that it copies. */
  private last: Record<"shared" | "own", LiveQuerySnapshot<unknown>> | undefined;
  /** Each live query has its own copy of a result's outer array, which the application may sort. */
  private readonly arrayCopies = new WeakMap<unknown[], unknown>();

  constructor(
    private readonly client: CurlewClient,
    call: QueryCall<Result>,
    private readonly pageContext?: PageContext,
  ) {
    try {
      const copy = client.liveStore.prepareCall(call);
      this.target = { call: copy, callKey: encodeCallKey(copy) };
    } catch (error) {
      if (!(error instanceof CurlewError)) throw error;
      this.initialSnapshot = { ...LOADING_SNAPSHOT, status: "failed", error };
    }
  }

  /** The fields of the result's rows that JSON carries as text. For this package only. */
  get fieldTypes(): FieldTypes | undefined {
    return (this.findLoadedView() ?? this.retained?.state)?.fieldTypes;
  }

  /** Returns the same object until the result or the status changes. */
  readonly getSnapshot = (): LiveQuerySnapshot<Result> => {
    const view = this.findLoadedView();
    const shared = (view ?? this.retained)?.snapshot;
    if (shared === undefined) return this.initialSnapshot;
    if (shared !== this.last?.shared) {
      const [result, committedResult] = [
        this.copyResult(shared.result),
        this.copyResult(shared.committedResult),
      ];
      const hasCopy = result !== shared.result || committedResult !== shared.committedResult;
      this.last = {
        shared,
        own: hasCopy ? ({ ...shared, result, committedResult } as typeof shared) : shared,
      };
      // The view may be another live query's, and end without notice.
      if (view && this.listenerCount === 0) this.retained = view.retainResult() ?? this.retained;
    }
    return this.last.own as LiveQuerySnapshot<Result>;
  };

  /**
   * Calls `listener` after each change, until the returned function is called. By then, all of the client's live
   * queries have changed.
   */
  readonly subscribe = (listener: () => void): (() => void) => {
    const unsubscribe = this.target
      ? this.watchCall(this.target.call, listener)
      : this.reportFailure(listener);
    let isSubscribed = true;
    this.listenerCount++;
    return () => {
      if (!isSubscribed) return;
      isSubscribed = false;
      if (--this.listenerCount === 0) this.retained = this.findView()?.retainResult();
      unsubscribe();
    };
  };

  /** Watches the call again after a refusal. A query that throws stays watched, and needs no reload. */
  readonly reload = (): void => {
    const view = this.findView();
    if (view) this.client.liveStore.reloadView(view);
  };

  private copyResult(result: unknown): unknown {
    if (!Array.isArray(result)) return result;
    if (!this.arrayCopies.has(result)) this.arrayCopies.set(result, copyOuterArray(result));
    return this.arrayCopies.get(result);
  }

  private findView(): LiveView | undefined {
    return this.target && this.client.liveStore.findView(this.target.callKey);
  }

  /** A view that only other live queries have subscribed to may still lack this one's last result. */
  private findLoadedView(): LiveView | undefined {
    const view = this.findView();
    if (this.retained && view?.isOlderThan(this.retained)) return undefined;
    return view?.snapshot.status === "loading" ? undefined : view;
  }

  private watchCall(call: Call, listener: () => void): () => void {
    const { pageContext } = this;
    const subscriber = {
      onChange: () => listener(),
      aliasKey: pageContext && encodeCallKey(pageContext.listCall),
    };
    const previousResult = this.retained?.snapshot.committedResult ?? pageContext?.previousResult;
    return this.client.liveStore.subscribeToCall(call, subscriber, previousResult, this.retained);
  }

  /** Calls `listener` once, as the node's refusal of the call would. */
  private reportFailure(listener: () => void): () => void {
    let isCancelled = false;
    Promise.resolve().then(() => isCancelled || this.client.runListener(listener));
    return () => {
      isCancelled = true;
    };
  }
}
