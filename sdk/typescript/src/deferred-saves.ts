// The mutations that are kept out of a store until a `welcome` shows that it belongs to the token's user.

import type { Request } from "./requests.ts";

export class DeferredSaves {
  private readonly requests = new Set<Request>();
  private readonly waiters: (() => void)[] = [];

  get isEmpty(): boolean {
    return this.requests.size === 0;
  }

  addRequest(request: Request): void {
    this.requests.add(request);
  }

  /** Returns whether the save of `request` was deferred. */
  removeRequest(request: Request): boolean {
    const wasDeferred = this.requests.delete(request);
    if (this.isEmpty) for (const resolve of this.waiters.splice(0)) resolve();
    return wasDeferred;
  }

  takeRequests(): Request[] {
    return [...this.requests].filter((request) => this.removeRequest(request));
  }

  waitUntilEmpty(): Promise<void> {
    return this.isEmpty ? Promise.resolve() : new Promise((resolve) => this.waiters.push(resolve));
  }
}
