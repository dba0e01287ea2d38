// The frames and limits of the WebSocket protocol, as docs/reference/protocol.md specifies them.

import type { ErrorBody } from "./errors.ts";

export const PROTOCOL_VERSION = 2;
export const BIGINT_EXTENSION_TYPE = 1;
/** The additions to the protocol that `hello` chooses. */
export const FEATURES = { recordEnds: true, fieldTypes: true, progress: true, moves: true };
export const MAX_REQUEST_BYTES = 4 * 1024 * 1024;
export const MAX_NESTING_DEPTH = 64;
export const MAX_NAME_BYTES = 128;
export const MAX_ROOM_ADDRESS_BYTES = 256;
export const MAX_ROOMS_PER_CONNECTION = 4096;
export const MAX_REQUESTS_PER_CONNECTION = 1024;

/** The built-in query that returns the highest id of a session that has an outcome. */
export const LAST_MUTATION_ID_QUERY = "$getLastMutationId";

export interface Call {
  name: string;
  args: unknown;
}

interface SessionFields {
  session: string;
  epoch: string;
  firstSentMs: number;
  previous: number;
  lowest: number;
}

export type ClientFrame =
  | {
      hello: {
        version: number;
        token: string | null;
        features: typeof FEATURES;
        maxConnections?: number;
        epoch?: string;
      };
    }
  | { authenticate: { token: string } }
  | { query: Call & { id: number; after: string | null } }
  | { mutate: Call & SessionFields & { id: number } }
  | { join: { id: number; rooms: string[]; query: Call | null; after: string | null } }
  | { resume: { id: number; rooms: string[]; cursor: string } }
  | { leave: { rooms: string[] } }
  | { watch: Call & { id: number } }
  | { unwatch: { id: number } }
  | { ping: { id?: number } }
  | { stay: Record<string, never> };

/** A cursor is opaque, so `seq` is what orders two of one epoch. */
export interface Position {
  seq: number;
  cursor: string;
}

type OptionalPosition = { seq?: number | null; cursor?: string | null };

export interface WelcomeFrame {
  name: string;
  epoch: string;
  branch?: number;
  subject?: string | null;
  timeMs: number;
  heartbeatMs: number;
  tokenExpiresMs?: number | null;
}

export type ReplyFrame = OptionalPosition & { id: number; result?: unknown; error?: ErrorBody | null };
/** The fields of a result's rows whose values JSON carries as text, although they are not strings. */
export type FieldTypes = Readonly<Record<string, "bigint" | "bytes">>;
export type JoinedFrame = Position & { id: number; result?: unknown; fieldTypes?: FieldTypes };
export type EventsFrame = {
  room: string;
  items: [seq: number, index: number, name: string, data: unknown][];
  /** More events of the last item's record may follow. */
  partial?: boolean;
};

/** It has at most one of `result`, `patch` and `error`. */
export interface WatchUpdate {
  id: number;
  result?: unknown;
  patch?: unknown;
  error?: ErrorBody;
  fieldTypes?: FieldTypes;
}

/** Unless it is `late`, all of the connection's live watches have their results at its position. */
export type ResultsFrame = Position & { updates: WatchUpdate[]; late?: boolean };

/** Exactly one key is present. */
export interface ServerFrame {
  welcome?: WelcomeFrame;
  authenticated?: { tokenExpiresMs?: number | null };
  reply?: ReplyFrame;
  joined?: JoinedFrame;
  events?: EventsFrame;
  gap?: { rooms: string[]; reason: string; seq: number };
  left?: { room: string; error: ErrorBody };
  results?: ResultsFrame;
  behind?: { ids: number[] };
  unwatched?: { id: number; error: ErrorBody };
  heartbeat?: OptionalPosition & { timeMs: number; branch?: number; behind?: boolean; pingId?: number };
  parts?: { count: number };
  progress?: { needsToken?: boolean };
  move?: { reason: string; urgent?: boolean; maxConnections?: number };
  unavailable?: { reason: string };
  closed?: { error: ErrorBody };
}

export function getPosition({ seq, cursor }: OptionalPosition): Position | undefined {
  return seq == null || cursor == null ? undefined : { seq, cursor };
}
