// Sends every call that may be a mutation, and shows the outcomes below every view.
//
// A call keeps its idempotency key until its outcome is known, across other calls, views and reloads. Resending it
// meanwhile therefore cannot commit it twice.

import { createIdempotencyKey, getClaims, parseJson, sendCall } from "./api.js";
import { findLinkedCall, hashText, removeLinkedCall, updateConsoleLinks } from "./console-links.js";
import { createBadge, createButton, createElement, createValue, getElement, sleep } from "./dom.js";
import { formatTime } from "./format.js";

/**
 * @typedef {import("./api.js").Answer} Answer
 * @typedef {{name: string, argsText: string, key: string, subject: string | undefined, firstSentMs: number,
 *   isQuery?: boolean}} Call `isQuery` is what the page last read, and a deploy may have changed.
 */

const STORAGE_KEY = "curlew-unresolved-calls";
/** The cluster keeps an outcome for at least 10 minutes. The margin covers a retry's time in transit. */
const RETRY_WINDOW_MS = 9 * 60_000;
/** The refusals that every copy of a request gets, unless a deploy separates the copies. */
const INVALID_CALL_CODES = [
  "malformed_request",
  "request_too_large",
  "invalid_arguments",
  "unknown_procedure",
];
/** The usual longest time between the clicks of a double click. */
const DOUBLE_CLICK_MS = 500;

/** The answers that are awaited, by idempotency key. @type {Map<string, Promise<Answer>>} */
const pendingAnswers = new Map();
/** Why the last attempt brought no outcome, by idempotency key. @type {Map<string, string>} */
const attemptErrors = new Map();
/** The calls that were refused as invalid, by `hashCall`. Running one again reuses its key. @type {Map<string, Call>} */
const invalidCalls = new Map();
/** @type {{call: Call, answer: Answer} | undefined} */
let lastResolved;
/** Whether a node has accepted the current token. */
let isTokenAccepted = false;

/** @returns {Call[]} */
function readUnresolvedCalls() {
  return JSON.parse(sessionStorage.getItem(STORAGE_KEY) ?? "[]");
}

/** @param {Call} call */
function addUnresolvedCall(call) {
  const calls = readUnresolvedCalls();
  if (!calls.some(({ key }) => key === call.key))
    sessionStorage.setItem(STORAGE_KEY, JSON.stringify([...calls, call]));
}

/** @param {Call} call */
function removeUnresolvedCall(call) {
  attemptErrors.delete(call.key);
  removeLinkedCall(call.key);
  const others = readUnresolvedCalls().filter(({ key }) => key !== call.key);
  sessionStorage.setItem(STORAGE_KEY, JSON.stringify(others));
}

/** Returns one text for all arguments that differ only in spacing or in the order of fields. @param {string} argsText */
function normalizeArguments(argsText) {
  /** @param {string} _name @param {unknown} value */
  const sortFields = (_name, value) =>
    value?.constructor === Object
      ? Object.fromEntries(Object.entries(value).sort(([first], [second]) => (first < second ? -1 : 1)))
      : value;
  try {
    return JSON.stringify(parseJson(argsText.trim() || "{}"), sortFields);
  } catch {
    return argsText;
  }
}

/** @param {Pick<Call, "subject" | "name" | "argsText">} call */
function hashCall({ subject, name, argsText }) {
  return hashText(JSON.stringify([subject, name, normalizeArguments(argsText)]));
}

/** @param {Call} call */
function isOwnCall(call) {
  return call.subject === getClaims().sub;
}

/** Returns why the cluster would not recognize `call`'s key, or null if it would. @param {Call} call */
function findRetryObstacle(call) {
  if (!isOwnCall(call)) return "another admin sent it";
  return Date.now() - call.firstSentMs > RETRY_WINDOW_MS ? "its stored outcome may have expired" : null;
}

/** @param {Call} call @param {boolean} isRetry @returns {Promise<Answer>} */
async function sendAttempt(call, isRetry) {
  const answer = await sendCall(call.name, call.argsText, call.key);
  pendingAnswers.delete(call.key);
  // Any other refusal describes one request, and an earlier one, even the browser's own copy, may still be on its way.
  const isInvalid = !isRetry && INVALID_CALL_CODES.includes(answer.error?.code ?? "");
  const isResolved = answer.seq !== undefined || isInvalid;
  if (answer.seq === undefined && answer.error) answer.error.outcome = isInvalid ? "invalid" : "unknown";
  if (isInvalid && answer.seq === undefined) invalidCalls.set(hashCall(call), call);
  if (isResolved) {
    removeUnresolvedCall(call);
    if (!call.isQuery || isRetry) lastResolved = { call, answer };
  } else attemptErrors.set(call.key, answer.error?.message ?? "");
  showCalls();
  if (isResolved) dispatchEvent(new CustomEvent("mutationresolved", { detail: { call, answer } }));
  return answer;
}

/** @param {Call} call @param {boolean} isRetry */
function startAttempt(call, isRetry) {
  const answer = pendingAnswers.get(call.key) ?? sendAttempt(call, isRetry);
  pendingAnswers.set(call.key, answer);
  showCalls();
  return { call, answer };
}

/** @param {Call} call */
function resendCall(call) {
  const obstacle = findRetryObstacle(call);
  if (obstacle) {
    throw new Error(
      `The same call may have committed, and ${obstacle}. Check its effects, and dismiss it below to run it again.`,
    );
  }
  return startAttempt(call, true);
}

/** Sends a call with a new idempotency key. @param {string} name @param {string} argsText */
export function startNewCall(name, argsText, isQuery = false) {
  const call = {
    name,
    argsText,
    key: createIdempotencyKey(),
    subject: getClaims().sub,
    firstSentMs: Date.now(),
    isQuery,
  };
  addUnresolvedCall(call);
  return startAttempt(call, false);
}

/** Returns an equal call whose outcome is unknown, here or in a console that linked here. @param {string} name @param {string} argsText @returns {Call | undefined} */
export function findUnresolvedCall(name, argsText) {
  const normalized = normalizeArguments(argsText);
  const listed = readUnresolvedCalls().find(
    (call) => call.name === name && normalizeArguments(call.argsText) === normalized,
  );
  const call = { name, argsText, subject: getClaims().sub };
  const linked = findLinkedCall(hashCall(call));
  return listed ?? (linked && { ...call, key: linked.key, firstSentMs: linked.firstSentMs });
}

/** Sends a new call, or resends an equal one whose outcome is unknown. @param {string} name @param {string} argsText @param {boolean} isQuery */
export function startOrResendCall(name, argsText, isQuery) {
  const earlier = findUnresolvedCall(name, argsText);
  if (earlier !== undefined) {
    addUnresolvedCall(earlier);
    showCalls();
    return resendCall(earlier);
  }
  const hash = hashCall({ name, argsText, subject: getClaims().sub });
  const invalidCall = invalidCalls.get(hash);
  invalidCalls.delete(hash);
  if (invalidCall === undefined || findRetryObstacle(invalidCall))
    return startNewCall(name, argsText, isQuery);
  // A deploy may have made it valid, and a delayed copy may then have committed.
  const call = { ...invalidCall, isQuery };
  addUnresolvedCall(call);
  return startAttempt(call, false);
}

/** Disables `control` during `action`, and afterwards for as long as a double click lasts. @param {{disabled: boolean}} control @param {() => unknown} action */
export async function runExclusively(control, action) {
  if (control.disabled) return;
  control.disabled = true;
  try {
    await action();
  } finally {
    sleep(DOUBLE_CLICK_MS).then(() => {
      control.disabled = false;
    });
  }
}

/** @param {Answer} answer */
export function createOutcomeBadge({ error }) {
  if (!error) return createBadge("ok", "good");
  return createBadge(error.outcome, error.outcome === "unknown" ? "warning" : "bad");
}

/** @param {Call} call @param {HTMLElement} badge @param {string} text @param {HTMLElement[]} buttons */
function createCallItem(call, badge, text, ...buttons) {
  const description = createValue(
    isOwnCall(call) ? `${call.name} ${normalizeArguments(call.argsText)}` : "Another admin's call",
  );
  const detail = createElement("span", {}, `Sent at ${formatTime(call.firstSentMs)}. ${text}`);
  return createElement("li", {}, badge, description, detail, ...buttons);
}

/** @param {Call} call @param {HTMLFieldSetElement} fieldset */
function createUnresolvedItem(call, fieldset) {
  if (pendingAnswers.has(call.key)) return createCallItem(call, createBadge("pending", "warning"), "");
  const dismissCall = () =>
    runExclusively(fieldset, () => {
      removeUnresolvedCall(call);
      showCalls();
    });
  const [badge, dismissButton] = [createBadge("unknown", "warning"), createButton("Dismiss", dismissCall)];
  const risk = `It may have committed${call.isQuery ? ", if a deploy made it a mutation" : ""}.`;
  if (!isOwnCall(call)) return createCallItem(call, badge, risk, dismissButton);
  const obstacle = findRetryObstacle(call);
  if (obstacle) return createCallItem(call, badge, `${risk} Check its effects: ${obstacle}.`, dismissButton);
  const error = attemptErrors.get(call.key);
  // The storage is per origin, so only a link from this page gives another member's console the key.
  const advice = `Elsewhere, resend it only in a console that this page links to, or with your token and \`curlew call --idempotency-key ${call.key}\`.`;
  const text = `${risk} Resending it here cannot commit it twice. ${advice}${error ? ` The last attempt: ${error}` : ""}`;
  const resendButton = createButton("Resend", () => runExclusively(fieldset, () => resendCall(call).answer));
  return createCallItem(call, badge, text, resendButton, dismissButton);
}

/** Shows the calls, now that a node has accepted the token. */
export function revealCalls() {
  isTokenAccepted = true;
  showCalls();
}

/** Removes the calls from the page until a node accepts the next token. */
export function hideCalls() {
  isTokenAccepted = false;
  showCalls();
}

/** Lists the calls without a known outcome, and the last outcome. */
function showCalls() {
  const fieldset = /** @type {HTMLFieldSetElement} */ (getElement("calls"));
  const calls = isTokenAccepted ? readUnresolvedCalls() : [];
  updateConsoleLinks(
    readUnresolvedCalls().map((call) => ({
      hash: hashCall(call),
      key: call.key,
      firstSentMs: call.firstSentMs,
    })),
  );
  const items = calls
    .filter((call) => !call.isQuery || !pendingAnswers.has(call.key))
    .map((call) => createUnresolvedItem(call, fieldset));
  if (isTokenAccepted && lastResolved && isOwnCall(lastResolved.call)) {
    const { call, answer } = lastResolved;
    const successText =
      call.name === "$retryTask"
        ? `An attempt was scheduled at seq ${answer.seq}.`
        : `It ${call.isQuery ? "ran" : "committed"} at seq ${answer.seq}.`;
    const text = answer.error?.message ?? successText;
    const item = createCallItem(call, createOutcomeBadge(answer), text);
    if ((answer.result ?? null) !== null)
      item.append(createElement("div", { className: "call-result" }, "Result:", createValue(answer.result)));
    items.push(item);
  }
  fieldset.replaceChildren(createElement("ul", {}, ...items));
  fieldset.hidden = items.length === 0;
}
