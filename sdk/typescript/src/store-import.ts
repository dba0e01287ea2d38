// Converts the formats 1 and 2, in which all clients of a key shared one value, to slots.

import {
  decodeValue,
  encodeValue,
  FORMAT_VERSION,
  type SavedMutation,
  type SavedState,
  type Slot,
  type Subject,
} from "./stored-value.ts";

interface SharedValue extends SavedState {
  version: number;
  revision?: number;
  mutations: (SavedMutation & { subject?: Subject })[];
}

/** Returns one slot for each subject, with a revision that follows the value's. The same `text` gives the same slots. */
export function importSharedValue(key: string, text: string): Slot[] {
  const value = decodeValue<SharedValue | null>(text);
  if (value?.version !== 1 && value?.version !== 2)
    throw new Error(`the value of key ${key} has version ${value?.version}, expected 1 to ${FORMAT_VERSION}`);
  const { cursor, rooms, memberships, appState, revision = 0 } = value;
  const callsBySubject = new Map([[value.subject, new Map<string, SavedMutation>()]]);
  for (const { id, timeoutMs, body, subject = value.subject } of value.mutations) {
    const calls = callsBySubject.get(subject) ?? new Map<string, SavedMutation>();
    // Overlapping writes could leave two copies of a call, of which only one has its `firstSend` or `failure`.
    const callId = `${body.session} ${id}`;
    calls.set(callId, { id, timeoutMs, body: { ...body, ...calls.get(callId)?.body } });
    callsBySubject.set(subject, calls);
  }
  return [...callsBySubject].map(([subject, calls], index) => ({
    id: `imported-${index}`,
    revision: revision + 1,
    savedMs: index === 0 ? 1 : 0,
    queuedMs: index,
    isClosed: true,
    state: encodeValue(
      index === 0 ? { subject, cursor, rooms, memberships, appState } : { subject, rooms: [] },
    ),
    mutations: [...calls.values()].map((mutation, requestId) => [requestId, encodeValue(mutation)]),
  }));
}
