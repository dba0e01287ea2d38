// Which persistent subscription was in which room at the saved cursor.

import { overrideOptions } from "./options.ts";
import type { PersistentSubscription } from "./persistence.ts";
import type { Gap, JoinOptions, Rooms } from "./rooms.ts";
import type { SavedState } from "./stored-value.ts";

export interface RestoredSubscription {
  rooms: string[];
  listener: JoinOptions<unknown>;
  /** Whether it was in all of its rooms at the saved cursor. */
  isResumed: boolean;
  /** The entry of `SavedState.gapSeqs` for each of `rooms`. */
  gapSeqs: number[];
}

function listRooms(subscription: PersistentSubscription): string[] {
  return [...new Set([subscription.rooms].flat())];
}

function countItems(items: string[]): Map<string, number> {
  const counts = new Map<string, number>();
  for (const item of items) counts.set(item, (counts.get(item) ?? 0) + 1);
  return counts;
}

/** A membership is named by its room, its query's name, and its index among those that have the same two. */
export class Memberships {
  /** Maps the name of each present membership to its room and its listener. */
  private readonly rooms = new Map<string, { room: string; listener: JoinOptions<unknown> }>();
  /** The calls of `onGap` that are running or have failed. The saved state may lack the events that they reload. */
  private unhandledGapCount = 0;
  /** The reason of the last gap notice. */
  gapReason: string | undefined;
  /** Whether the restored subscriptions have yet to get the gap notice of `SavedState.hasGap`. */
  hasSavedGap = false;

  constructor(private readonly onGapHandled: () => void) {}

  captureState(
    joinedRooms: Rooms,
  ): Pick<SavedState, "rooms" | "memberships" | "gapSeqs" | "hasGap" | "gapReason"> {
    const hasGap = this.hasSavedGap || this.unhandledGapCount > 0;
    const gapReason = hasGap ? this.gapReason : undefined;
    const entries = [...this.rooms.values()];
    const gapSeqs = entries.map(({ room, listener }) => joinedRooms.getGapSeq(room, listener));
    const rooms = entries.map(({ room }) => room);
    return { rooms, memberships: [...this.rooms.keys()], gapSeqs, hasGap, gapReason };
  }

  /** Returns `subscriptions` with listeners that keep their memberships current. */
  restoreSubscriptions(
    subscriptions: readonly PersistentSubscription[],
    state: SavedState,
  ): RestoredSubscription[] {
    this.gapReason = state.gapReason;
    const savedNames = state.memberships && new Set(state.memberships);
    const savedGapSeqs = new Map(state.memberships?.map((name, index) => [name, state.gapSeqs?.[index]]));
    const savedCounts = countItems(state.rooms);
    const declaredCounts = countItems(subscriptions.flatMap(listRooms));
    // Without names, a subscription is known to have been in a room only if all of that room's were.
    const isSaved = (room: string, name: string) =>
      savedNames
        ? savedNames.has(name) && savedCounts.has(room)
        : savedCounts.get(room) === declaredCounts.get(room);
    const indexes = new Map<string, number>();
    const allocateName = (room: string, queryName = "") => {
      const prefix = JSON.stringify([room, queryName]);
      const index = indexes.get(prefix) ?? 0;
      indexes.set(prefix, index + 1);
      return `${prefix}${index}`;
    };
    return subscriptions.map((subscription) => {
      const rooms = listRooms(subscription);
      const names = new Map(rooms.map((room) => [room, allocateName(room, subscription.query?.name)]));
      const addMemberships = () => {
        for (const [room, name] of names) this.rooms.set(name, { room, listener });
      };
      const isResumed = [...names].every(([room, name]) => isSaved(room, name));
      this.hasSavedGap ||= isResumed && state.hasGap === true;
      const listener: JoinOptions<unknown> = overrideOptions<JoinOptions<unknown>>(subscription, {
        timeoutMs: Infinity,
        onJoined: (...values) => {
          addMemberships();
          return subscription.onJoined?.(...values);
        },
        onGap: (gap) => this.trackGap(gap, () => subscription.onGap?.(gap)),
        onRemoved: (removal) => {
          this.rooms.delete(names.get(removal.room) as string);
          return subscription.onRemoved?.(removal);
        },
      });
      if (isResumed) addMemberships();
      const gapSeqs = [...names.values()].map((name) => savedGapSeqs.get(name) ?? 0);
      return { rooms, listener, isResumed, gapSeqs };
    });
  }

  private trackGap({ reason }: Gap, runListener: () => unknown): unknown {
    const finishGap = () => {
      this.unhandledGapCount--;
      this.onGapHandled();
    };
    this.unhandledGapCount++;
    this.gapReason = reason;
    const result = runListener() as Partial<PromiseLike<unknown>> | null | undefined;
    return typeof result?.then === "function" ? Promise.resolve(result).then(finishGap) : finishGap();
  }
}
