// The room tail. It reads the event stream with `fetch`, because `EventSource` needs the token in the URL.

import { fetchChecked, fetchDescription, RequestError } from "./api.js";
import {
  createBadge,
  createButton,
  createElement,
  createField,
  createForm,
  createHint,
  createPanel,
  createRow,
  createSubmitButton,
  createValue,
  sleep,
  wrapTableBody,
} from "./dom.js";
import { formatTime } from "./format.js";
import { addHealthListener } from "./health.js";

const MAX_ROW_COUNT = 200;
const RENDER_INTERVAL_MS = 100;
const RETRY_DELAY_MS = 1_000;
/** Two heartbeat intervals of an event stream. */
const SILENCE_TIMEOUT_MS = 20_000;

/** Yields the fields of each Server-Sent Event. @param {Response} response */
async function* readEvents(response) {
  const reader = response.body?.pipeThrough(new TextDecoderStream()).getReader();
  let rest = "";
  for (let chunk = await reader?.read(); chunk && !chunk.done; chunk = await reader?.read()) {
    const blocks = (rest + chunk.value).split("\n\n");
    rest = blocks.pop() ?? "";
    for (const block of blocks) {
      // Without the flag `s`, a line separator in the data would end the match.
      const pairs = block.split("\n").map((line) => /^(\w+): ?(.*)$/s.exec(line)?.slice(1) ?? []);
      yield/** @type {{event?: string, id?: string, data?: string}} */ (Object.fromEntries(pairs));
    }
  }
}

/**
 * Follows `rooms` until `signal` aborts, and resumes after a lost connection.
 * @param {string[]} rooms @param {AbortSignal} signal @param {(kind: string, data: string) => void} handleEvent
 */
async function followRooms(rooms, signal, handleEvent) {
  const query = new URLSearchParams(rooms.map((room) => ["room", room]));
  let cursor = "";
  while (!signal.aborted) {
    const attempt = new AbortController();
    const attemptSignal = AbortSignal.any([signal, attempt.signal]);
    let lastReceivedMs = performance.now();
    addHealthListener(({ isLive }) => {
      if (!isLive || performance.now() - lastReceivedMs > SILENCE_TIMEOUT_MS) attempt.abort();
    }, attemptSignal);
    try {
      const response = await fetchChecked(`v1/events?${query}`, {
        signal: attemptSignal,
        timeoutMs: null,
        headers: { "Last-Event-ID": cursor },
      });
      for await (const { event = "message", id, data } of readEvents(response)) {
        lastReceivedMs = performance.now();
        cursor = id ?? cursor;
        if (data !== undefined) handleEvent(event, data);
      }
    } catch (error) {
      if (signal.aborted || (error instanceof RequestError && error.status < 429)) throw error;
    } finally {
      attempt.abort();
    }
    handleEvent("unavailable", "{}");
    await sleep(RETRY_DELAY_MS, signal);
  }
}

/** @param {{kind: string, text: string}} event */
function createEventRow({ kind, text }) {
  const { seq, room, rooms, name, data, reason } = JSON.parse(text);
  if (kind === "gap")
    return createRow([
      String(seq),
      rooms.join(" "),
      createBadge("gap", "warning"),
      `Events are missing: ${reason}`,
    ]);
  return createRow([String(seq), createValue(room), name, createValue(data ?? null)]);
}

/** @param {HTMLElement} view @param {AbortSignal} signal */
export async function showRooms(view, signal) {
  const { rooms } = await fetchDescription(signal);
  const addresses = rooms.map((room) => room.addressName + (room.hasKey ? ":KEY" : ""));
  const input = createElement("input", {
    required: true,
    size: 48,
    placeholder: "Addresses, separated by commas",
  });
  const state = createElement("span", { id: "tail-state" });
  const body = createElement("tbody", { id: "events" });
  let tail = new AbortController();
  /** @type {{kind: string, text: string}[]} */
  let unrendered = [];

  const startTail = async () => {
    tail.abort();
    const current = new AbortController();
    [tail, unrendered] = [current, []];
    body.replaceChildren();
    const joined = input.value.split(",").map((address) => address.trim());
    let lastLiveMs = Date.now();
    /** @param {string} text */
    const showNotLive = (text) =>
      state.replaceChildren(createBadge(text, "warning"), ` Not live since ${formatTime(lastLiveMs)}`);
    state.replaceChildren(createBadge("connecting", "warning"));
    await followRooms(joined.filter(Boolean), AbortSignal.any([signal, current.signal]), (kind, text) => {
      if (kind === "unavailable" || kind === "closed") return showNotLive("reconnecting");
      lastLiveMs = Date.now();
      if (kind === "joined") state.replaceChildren(createBadge("live", "good"));
      if (kind === "message" || kind === "gap") unrendered.push({ kind, text });
      if (unrendered.length > MAX_ROW_COUNT) unrendered.shift();
    }).finally(() => tail === current && showNotLive("stopped"));
  };
  const form = createForm(
    startTail,
    createField("Rooms", input),
    createSubmitButton("Listen"),
    createButton("Stop", () => tail.abort()),
    state,
  );
  const hint = createHint(
    `Rooms: ${addresses.join(", ") || "none"}. The latest ${MAX_ROW_COUNT} events are shown, newest first.`,
  );
  view.append(createPanel("Room tail", form, hint, wrapTableBody(["Seq", "Room", "Event", "Data"], body)));
  const renderTimer = setInterval(() => {
    body.prepend(...unrendered.splice(0).reverse().map(createEventRow));
    while (body.rows.length > MAX_ROW_COUNT) body.deleteRow(-1);
  }, RENDER_INTERVAL_MS);
  signal.addEventListener("abort", () => clearInterval(renderTimer));
}
