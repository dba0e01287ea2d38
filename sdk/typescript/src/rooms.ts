// Subscriptions, and the connection's rooms that they share.

import type { CurlewError } from "./errors.ts";
import type { FieldTypes } from "./protocol.ts";
import type { AnyEvents, QueryCall } from "./typed.ts";

interface NamedEvent<Name, Data> {
  room: string;
  name: Name;
  /** Subscriptions that share the room get the same object. */
  data: Data;
  seq: number;
  cursor: string;
}

/** A committed event. `Events` maps each event's name to its data. */
export type RoomEvent<Events = AnyEvents> = {
  [Name in keyof Events & string]: NamedEvent<Name, Events[Name]>;
}[keyof Events & string];

/** Events of `rooms` up to record `seq` may be missing. Reload what they describe. */
export interface Gap {
  rooms: string[];
  /** `history_expired`, `epoch_changed`, `unknown_cursor`, or with `persistence` also `state_changed_after_close`. */
  reason: string;
  seq: number;
}

/** The subscription gets no more events of `room`, because access was withdrawn or the client closed. */
export interface Removal {
  room: string;
  error: CurlewError;
}

/**
 * A join's query and listeners. Listeners are called synchronously, in commit order across rooms, and all
 * events of a record are delivered in one task.
 */
export interface JoinOptions<Result, Events = AnyEvents> {
  /** A query whose result is taken exactly where the events start. */
  query?: QueryCall<Result>;
  /** Called once, before any other listener, with the result of `query`. `fieldTypes` is for JSON only. */
  onJoined?(result: Result, seq: number, fieldTypes?: FieldTypes): void;
  onEvent?(event: RoomEvent<Events>): void;
  /** Called after the subscription's last event of record `seq`, which is one transaction. */
  onRecordEnd?(seq: number): void;
  /** With `persistence`, return the promise of the reload. The next client repeats the notice unless that resolves. */
  onGap?(gap: Gap): void;
  onRemoved?(removal: Removal): void;
  /** Overrides the client's `timeoutMs` for the join itself. */
  timeoutMs?: number;
}

/** The result of a join. It lasts across reconnects. */
export interface Subscription {
  /** Ends it. No listener is called afterwards. */
  leave(): void;
}

export interface Subscriber {
  rooms: string[];
  listener: JoinOptions<unknown>;
  hasLeft: boolean;
}

/** The last record of a room that a subscription's gap notices have covered, or 0. */
interface GapBounds {
  /** Of the notices of this connection. */
  gapSeq: number;
  /** Of those of earlier connections. A rollback may have reused these sequence numbers since. */
  earlierGapSeq: number;
}

function getLastGapSeq({ gapSeq, earlierGapSeq }: GapBounds): number {
  return Math.max(gapSeq, earlierGapSeq);
}

interface Room {
  /** The subscriptions whose `joined` has arrived. */
  subscribers: Map<Subscriber, GapBounds>;
  /**
   * The unanswered joins and resumes that name the room. A `leave` sent meanwhile could take effect
   * before or after them, so none is sent until they are answered.
   */
  pinCount: number;
  /** Whether the node has the connection in the room. */
  isMember: boolean;
}

export class Rooms {
  private readonly rooms = new Map<string, Room>();
  /** The rooms of each unanswered join or resume, abandoned ones included. */
  private readonly pins = new Map<number, string[]>();

  constructor(private readonly sendLeave: (addresses: string[]) => void) {}

  get isEmpty(): boolean {
    return this.rooms.size === 0;
  }

  get hasPins(): boolean {
    return this.pins.size > 0;
  }

  /** Returns the number of rooms after a join of the distinct `addresses`. */
  countWith(addresses: string[]): number {
    return this.rooms.size + addresses.filter((address) => !this.rooms.has(address)).length;
  }

  listAddresses(): string[] {
    return [...this.rooms.keys()];
  }

  listSubscribers(address: string): Subscriber[] {
    return [...(this.rooms.get(address)?.subscribers.keys() ?? [])];
  }

  pinRooms(requestId: number, addresses: string[]): void {
    this.pins.set(requestId, addresses);
    for (const address of addresses) this.openRoom(address).pinCount++;
  }

  unpinRooms(requestId: number, isAccepted: boolean): void {
    this.updateRooms(this.pins.get(requestId) ?? [], (room) => {
      room.pinCount--;
      room.isMember ||= isAccepted;
    });
    this.pins.delete(requestId);
  }

  /** `savedGapSeqs` has the result of an earlier client's `getGapSeq` for each of the subscriber's rooms. */
  addSubscriber(subscriber: Subscriber, savedGapSeqs: number[] = []): void {
    for (const [index, address] of subscriber.rooms.entries())
      this.openRoom(address).subscribers.set(subscriber, {
        gapSeq: 0,
        earlierGapSeq: savedGapSeqs[index] ?? 0,
      });
  }

  recordGap({ rooms, reason, seq }: Gap): void {
    this.updateGapBounds(rooms, (bounds) => {
      // With another reason, the earlier notices were about another history.
      if (reason !== "history_expired") bounds.gapSeq = bounds.earlierGapSeq = 0;
      bounds.gapSeq = Math.max(bounds.gapSeq, seq);
    });
  }

  /** Ends the gaps of earlier connections at `maxSeq`, because later records may not be those that they covered. */
  limitEarlierGaps(maxSeq: number): void {
    this.updateGapBounds(this.listAddresses(), (bounds) => {
      bounds.earlierGapSeq = Math.min(bounds.earlierGapSeq, maxSeq);
    });
  }

  /** Returns the last record of a room that the gap notices to `listener` have covered, or 0. */
  getGapSeq(address: string, listener: JoinOptions<unknown>): number {
    for (const [subscriber, bounds] of this.rooms.get(address)?.subscribers ?? [])
      if (subscriber.listener === listener) return getLastGapSeq(bounds);
    return 0;
  }

  /** Omits those for which a gap notice has replaced the events of record `seq`, of which only a part may arrive. */
  listRecipients(address: string, seq: number): Subscriber[] {
    const recipients: Subscriber[] = [];
    for (const [subscriber, bounds] of this.rooms.get(address)?.subscribers ?? [])
      if (seq > getLastGapSeq(bounds)) recipients.push(subscriber);
    return recipients;
  }

  removeSubscriber(subscriber: Subscriber): void {
    subscriber.hasLeft = true;
    this.updateRooms(subscriber.rooms, (room) => room.subscribers.delete(subscriber));
  }

  /** Records that the node removed the connection from a room, and returns its subscribers. */
  evictRoom(address: string): Subscriber[] {
    const subscribers = this.listSubscribers(address);
    this.updateRooms([address], (room) => {
      room.isMember = false;
      room.subscribers.clear();
    });
    return subscribers;
  }

  /** Forgets the lost connection's requests, which leaves exactly the rooms to resume. */
  resetConnection(): void {
    this.pins.clear();
    this.updateRooms(this.listAddresses(), (room) => {
      room.pinCount = 0;
      room.isMember = false;
    });
    this.updateGapBounds(this.listAddresses(), (bounds) => {
      bounds.earlierGapSeq = getLastGapSeq(bounds);
      bounds.gapSeq = 0;
    });
  }

  private updateGapBounds(addresses: string[], update: (bounds: GapBounds) => void): void {
    for (const address of addresses) this.rooms.get(address)?.subscribers.forEach(update);
  }

  private openRoom(address: string): Room {
    const room = this.rooms.get(address) ?? {
      subscribers: new Map(),
      pinCount: 0,
      isMember: false,
    };
    this.rooms.set(address, room);
    return room;
  }

  /** Applies `update`, and leaves the rooms that nothing uses any more. */
  private updateRooms(addresses: Iterable<string>, update: (room: Room) => void): void {
    const addressesToLeave: string[] = [];
    for (const address of addresses) {
      const room = this.rooms.get(address);
      if (room === undefined) continue;
      update(room);
      if (room.subscribers.size > 0 || room.pinCount > 0) continue;
      this.rooms.delete(address);
      if (room.isMember) addressesToLeave.push(address);
    }
    if (addressesToLeave.length > 0) this.sendLeave(addressesToLeave);
  }
}
