// The mutations that are kept out of a store while the client waits for the proof that it is that store's owner.

import type { Request } from "./requests.ts";

export class DeferredSaves {
  private readonly requests = new Set<Request>();
  private readonly waiters: { resolve(): void; reject(error: Error): void }[] = [];

  get isEmpty(): boolean {
    return this.requests.size === 0;
  }

  addRequest(request: Request): void {
    this.requests.add(request);
  }

  /** Returns whether the save of `request` was deferred. If so, it never happens, and each waiter gets `error`. */
  failRequest(request: Request, error: Error): boolean {
    const wasDeferred = this.requests.delete(request);
    if (wasDeferred) for (const waiter of this.waiters.splice(0)) waiter.reject(error);
    return wasDeferred;
  }

  takeRequests(): Request[] {
    const requests = [...this.requests];
    this.requests.clear();
    for (const waiter of this.waiters.splice(0)) waiter.resolve();
    return requests;
  }

  waitUntilEmpty(): Promise<void> {
    if (this.isEmpty) return Promise.resolve();
    return new Promise((resolve, reject) => this.waiters.push({ resolve, reject }));
  }
}
