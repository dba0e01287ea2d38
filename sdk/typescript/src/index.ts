// The main entry, for browsers and React Native. It has no dependency.

export { type ConnectionState, CurlewClient } from "./client.ts";
export type { Codec } from "./codec.ts";
export { CurlewError, type ErrorOutcome, type ErrorSource } from "./errors.ts";
export { LiveList, type LiveListOptions, type LiveListSnapshot } from "./live-list.ts";
export { LiveQuery } from "./live-query.ts";
export type { LiveQuerySnapshot, LiveStatus } from "./live-view.ts";
export type { OptimisticStore } from "./optimistic.ts";
export type { CallOptions, ClientOptions } from "./options.ts";
export type { PersistenceOptions, PersistentSubscription, RestoredMutation } from "./persistence.ts";
export type { WebSocketConstructor } from "./platform.ts";
export type { Gap, JoinOptions, Removal, RoomEvent, Subscription } from "./rooms.ts";
export { type MonitoredList, type Staleness, StalenessMonitor } from "./staleness.ts";
export { type ClientStorage, ClientStore } from "./store.ts";
export type { KeyValueStorage } from "./store-key-value.ts";
export type { TokenProvider } from "./token.ts";
export type { MutationCall, QueryCall, RoomAddress, RowChange } from "./typed.ts";
