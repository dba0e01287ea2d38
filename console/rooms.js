// The room tail. It uses a WebSocket, because six event streams would take all of a browser's connections to the node.

import { fetchDescription, getToken, parseJson } from "./api.js";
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
import { getServerUrl } from "./servers.js";

const MAX_ROW_COUNT = 200;
const RENDER_INTERVAL_MS = 100;
const RETRY_DELAY_MS = 1_000;
const HEARTBEAT_INTERVAL_MS = 10_000;
const PING_INTERVAL_MS = 1_000;
/** A ping's answer follows the events that were sent before it, so a later one shows that they are as late. */
const MAX_ANSWER_DELAY_MS = 1_500;
/** The refusals of a join that a later attempt can pass. */
const TRANSIENT_CODES = ["overloaded", "unavailable"];
/** A string key may be any text, so the cluster accepts these likely mistakes. @type {[RegExp, string][]} */
const ADDRESS_WARNINGS = [
  [/[,;]|\S\s+\S+:/, "This is one address. To join several rooms, put each on its own line."],
  [/:\s|\s$|(?! )[\p{C}\p{Z}]/u, "Its key includes a space or an invisible character."],
  [/\*|:KEY$/, "Its key is taken literally: an address has no wildcards."],
];

/**
 * @typedef {{code: string, message: string}} Refusal
 * @typedef {{welcome?: {epoch: string, branch: number}, joined?: {cursor: string},
 *   heartbeat?: {cursor?: string, branch?: number, behind?: boolean, pingId?: number},
 *   events?: {room: string, items: [number, number, string, unknown][]}, gap?: {rooms: string[], reason: string, seq: number},
 *   left?: {room: string, error: Refusal}, reply?: {error: Refusal}}} Frame
 */

/**
 * Sends `request` on a new connection, and passes on its frames until it closes, falls silent or `signal` aborts.
 * It rejects if `handleFrame` throws.
 * @param {object} request @param {AbortSignal} signal @param {(frame: Frame) => void} handleFrame
 */
function readFrames(request, signal, handleFrame) {
  const serverUrl = getServerUrl();
  const socket = new WebSocket(`${serverUrl.replace(/^http/, "ws")}v1/ws`);
  const attempt = new AbortController();
  let [lastSentMs, lastReceivedMs] = [performance.now(), performance.now()];
  /** @param {object} frame */
  const sendFrame = (frame) => {
    lastSentMs = performance.now();
    if (socket.readyState === WebSocket.OPEN) socket.send(JSON.stringify(frame));
  };
  /** Each is the time at which its ping was sent. @type {number[]} */
  let unansweredPingIds = [];
  const sendPingIfDue = () => {
    if (socket.readyState !== WebSocket.OPEN || performance.now() - lastSentMs < PING_INTERVAL_MS) return;
    // Only a ping with an id makes a gateway measure the delay of its own link.
    const id = Math.floor(performance.now());
    unansweredPingIds.push(id);
    sendFrame({ ping: { id } });
  };
  /** @param {number} [pingId] */
  const isOverdue = (pingId = Infinity) => performance.now() - pingId > MAX_ANSWER_DELAY_MS;
  /** @param {NonNullable<Frame["heartbeat"]>} heartbeat */
  const recordHeartbeat = (heartbeat) => {
    unansweredPingIds = unansweredPingIds.filter((id) => id > (heartbeat.pingId ?? 0));
    heartbeat.behind ||= isOverdue(heartbeat.pingId ?? unansweredPingIds[0]);
  };
  return new Promise((resolve, reject) => {
    signal.addEventListener("abort", resolve, { signal: attempt.signal });
    addHealthListener(({ isLive }) => {
      const isSilent = performance.now() - lastReceivedMs > 2 * HEARTBEAT_INTERVAL_MS;
      if (!isLive || isSilent || serverUrl !== getServerUrl()) resolve(undefined);
      else if (isOverdue(unansweredPingIds[0])) handleFrame({ heartbeat: { behind: true } });
      sendPingIfDue();
    }, attempt.signal);
    socket.onclose = resolve;
    socket.onopen = () => [{ hello: { version: 2, token: getToken() } }, request].forEach(sendFrame);
    socket.onmessage = ({ data }) => {
      lastReceivedMs = performance.now();
      // A hidden tab's timers may run only once a minute.
      sendPingIfDue();
      try {
        const frame = parseJson(data);
        if (frame.heartbeat) recordHeartbeat(frame.heartbeat);
        if (TRANSIENT_CODES.includes(frame.reply?.error.code)) resolve(undefined);
        else handleFrame(frame);
      } catch (error) {
        reject(error);
      }
    };
  }).finally(() => {
    attempt.abort();
    socket.close();
  });
}

/**
 * Follows `rooms` until `signal` aborts or no room is left, and resumes after a lost connection.
 * `handleFrame` gets null when a connection has ended.
 * @param {string[]} rooms @param {AbortSignal} signal @param {(frame: Frame | null) => void} handleFrame
 */
async function followRooms(rooms, signal, handleFrame) {
  const joinedRooms = new Set(rooms);
  let epoch = "";
  let branch = 0;
  /** @type {string | undefined} */
  let cursor;
  while (!signal.aborted) {
    const fields = { id: 1, rooms: [...joinedRooms] };
    await readFrames(cursor ? { resume: { ...fields, cursor } } : { join: fields }, signal, (frame) => {
      if (frame.reply) throw new Error(frame.reply.error.message);
      epoch = frame.welcome?.epoch ?? epoch;
      branch = (frame.welcome ?? frame.heartbeat)?.branch ?? branch;
      const [seq, index] = frame.events?.items.at(-1) ?? [];
      cursor = frame.events
        ? `${epoch}-${seq}-${index}-${branch}`
        : (frame.heartbeat?.cursor ?? cursor ?? frame.joined?.cursor);
      handleFrame(frame);
      if (frame.left && joinedRooms.delete(frame.left.room) && joinedRooms.size === 0)
        throw new Error(frame.left.error.message);
    });
    handleFrame(null);
    await sleep(RETRY_DELAY_MS, signal);
  }
}

/** Returns a function for each table row of `frame`, since most rows of a busy room are never shown. @param {Frame} frame */
function listRowBuilders({ events, gap, left }) {
  if (gap) {
    const text = `Events are missing: ${gap.reason}`;
    return [() => createRow([String(gap.seq), gap.rooms.join(" "), createBadge("gap", "warning"), text])];
  }
  if (left)
    return [() => createRow(["", createValue(left.room), createBadge("left", "bad"), left.error.message])];
  if (!events) return [];
  return events.items.map(
    ([seq, , name, data]) =>
      () =>
        createRow([String(seq), createValue(events.room), name, createValue(data ?? null)]),
  );
}

/** Shows `address` in quotes, with invisible characters escaped. @param {string} address */
function createJoinedItem(address) {
  const text = JSON.stringify(address).replace(
    /(?! )[\p{C}\p{Z}]/gu,
    (character) => `\\u{${character.codePointAt(0)?.toString(16)}}`,
  );
  const warning = ADDRESS_WARNINGS.find(([pattern]) => pattern.test(address))?.[1];
  const item = createElement("li", {}, "Joined ", createElement("code", {}, text));
  if (warning) item.append(" ", createElement("span", { className: "warning" }, warning));
  return item;
}

/** @param {HTMLElement} view @param {AbortSignal} signal */
export async function showRooms(view, signal) {
  const hint = createHint("");
  const loadRoomNames = async () => {
    const { rooms } = await fetchDescription(signal);
    const addresses = rooms.map((room) => room.addressName + (room.hasKey ? ":KEY" : ""));
    hint.textContent = `Rooms: ${addresses.join(", ") || "none"}. The latest ${MAX_ROW_COUNT} events are shown, newest first.`;
  };
  await loadRoomNames();
  const joinedList = createElement("ul", { id: "joined-rooms" });
  const input = createElement("textarea", {
    required: true,
    rows: 2,
    cols: 48,
    spellcheck: false,
    placeholder: "One address on each line",
  });
  const state = createElement("span", { id: "tail-state" });
  const body = createElement("tbody", { id: "events" });
  /** The tail whose events are shown, if it runs. @type {AbortController | undefined} */
  let tail;
  /** The tail whose state is shown. It replaces `tail` once the cluster accepts its addresses. @type {AbortController | undefined} */
  let nextTail;
  /** @type {(() => HTMLElement)[]} */
  let unrendered = [];

  const startTail = async () => {
    const addresses = [...new Set(input.value.split("\n").filter((line) => line.trim() !== ""))];
    if (addresses.length === 0) throw new Error("Enter at least one room address.");
    const current = new AbortController();
    if (nextTail !== tail) nextTail?.abort();
    nextTail = current;
    let hasOldEvents = true;
    /** @type {string[]} */
    const leftRooms = [];
    let lastLiveMs = Date.now();
    /** @param {string} text */
    const showNotLive = (text) => {
      if (nextTail !== current) return;
      state.replaceChildren(createBadge(text, "warning"), ` Not live since ${formatTime(lastLiveMs)}`);
    };
    state.replaceChildren(createBadge("connecting", "warning"));
    let isJoined = false;
    let isBehind = false;
    await followRooms(addresses, AbortSignal.any([signal, current.signal]), (frame) => {
      isJoined = frame !== null && (isJoined || frame.joined !== undefined);
      // The previous tail and its events stay if the cluster refuses these addresses.
      if (hasOldEvents && frame?.joined) {
        tail?.abort();
        [tail, hasOldEvents, unrendered] = [current, false, []];
        body.replaceChildren();
      }
      if (frame === null) return showNotLive("reconnecting");
      if (tail !== current) return;
      unrendered.push(...listRowBuilders(frame));
      unrendered.splice(0, unrendered.length - MAX_ROW_COUNT);
      if (frame.left) leftRooms.push(frame.left.room);
      if (frame.joined || frame.left)
        joinedList.replaceChildren(
          ...addresses.filter((address) => !leftRooms.includes(address)).map(createJoinedItem),
        );
      if (frame.heartbeat) isBehind = frame.heartbeat.behind === true;
      if (isBehind) return showNotLive("catching up");
      if (!isJoined) return;
      lastLiveMs = Date.now();
      if (frame.events || nextTail !== current) return;
      state.replaceChildren(
        leftRooms.length === 0
          ? createBadge("live", "good")
          : createBadge(`not live in ${leftRooms.join(", ")}`, "warning"),
      );
    }).finally(() => {
      if (tail === current) {
        tail = undefined;
        joinedList.replaceChildren();
      }
      if (tail === undefined) showNotLive("stopped");
      if (nextTail === current) nextTail = tail;
    });
  };
  const form = createForm(
    startTail,
    createField("Rooms", input),
    createSubmitButton("Listen"),
    createButton("Stop", () => {
      tail?.abort();
      nextTail?.abort();
    }),
    state,
  );
  view.append(
    createPanel("Room tail", form, joinedList, hint, wrapTableBody(["Seq", "Room", "Event", "Data"], body)),
  );
  const renderTimer = setInterval(() => {
    body.prepend(
      ...unrendered
        .splice(0)
        .reverse()
        .map((buildRow) => buildRow()),
    );
    while (body.rows.length > MAX_ROW_COUNT) body.deleteRow(-1);
  }, RENDER_INTERVAL_MS);
  signal.addEventListener("abort", () => clearInterval(renderTimer));
  return loadRoomNames;
}
