// All slots of a key as one text. In the formats 1 and 2, that text was a value that all clients shared.

import type { SavedMutation, SavedState, Slot, SlotHeader, Subject } from "./stored-value.ts";
import { decodeValue, encodeValue, FORMAT_VERSION } from "./stored-value.ts";

interface SharedValue extends SavedState {
  revision?: number;
  mutations: (SavedMutation & { subject?: Subject })[];
}

export function formatSlots(slots: Slot[]): string {
  const headers = slots.map(({ mutations, ...header }) => header);
  const mutations = slots.flatMap((slot) => (slot.mutations.length > 0 ? [[slot.id, slot.mutations]] : []));
  return JSON.stringify({ version: FORMAT_VERSION, headers, mutations });
}

export function parseSlots(key: string, text: string | null | undefined): Slot[] {
  const { version, headers, mutations } = JSON.parse(text ?? formatSlots([])) ?? {};
  if (version === 1 || version === 2) return importSharedValue(decodeValue(text as string));
  if (version !== FORMAT_VERSION)
    throw new Error(`the value of key ${key} has version ${version}, expected 1 to ${FORMAT_VERSION}`);
  const rowsBySlot = new Map(mutations);
  return headers.map((header: SlotHeader) => ({ ...header, mutations: rowsBySlot.get(header.id) ?? [] }));
}

/** Returns one slot for each subject. Their revision follows that of `value`, so a later write of it is noticed. */
function importSharedValue(value: SharedValue): Slot[] {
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
    state: encodeValue({ subject, rooms: [], ...(index === 0 && { cursor, rooms, memberships, appState }) }),
    mutations: [...calls.values()].map((mutation, requestId) => [requestId, encodeValue(mutation)]),
  }));
}
