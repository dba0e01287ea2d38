// The links to other members' consoles, which pass on the idempotency keys of the calls without a known outcome.
//
// A link holds a hash in place of a call's name and arguments. So it shows no data in the browser's history, and a
// forged one cannot offer a call for a resend.

import { createElement } from "./dom.js";

/** @typedef {{hash: string, key: string, firstSentMs: number}} LinkedCall */

const STORAGE_KEY = "curlew-linked-calls";
const CALLS_FRAGMENT = "#calls=";
const CALL_PATTERN = /(\w+)\.([\d-]+)\.(\d+)/g;

/** The calls that this page lists. @type {LinkedCall[]} */
let listedCalls = [];

/** Computes the 64-bit FNV-1a hash, since `crypto.subtle` is missing on a page without TLS. @param {string} text */
export function hashText(text) {
  let hash = 0xcbf29ce484222325n;
  for (const byte of new TextEncoder().encode(text))
    hash = BigInt.asUintN(64, (hash ^ BigInt(byte)) * 0x100000001b3n);
  return hash.toString(16);
}

/** @param {LinkedCall[]} calls */
function formatCalls(calls) {
  return [...new Set(calls.map(({ hash, key, firstSentMs }) => `${hash}.${key}.${firstSentMs}`))].join();
}

/** @param {string} text @returns {LinkedCall[]} */
function parseCalls(text) {
  return [...text.matchAll(CALL_PATTERN)].map(([, hash = "", key = "", time]) => ({
    hash,
    key,
    firstSentMs: Number(time),
  }));
}

/** Returns the calls that links have brought to this tab. */
function readLinkedCalls() {
  return parseCalls(sessionStorage.getItem(STORAGE_KEY) ?? "");
}

/** Moves the calls of the page's URL, if it has any, to the tab's storage. */
export function importLinkedCalls() {
  if (!location.hash.startsWith(CALLS_FRAGMENT)) return;
  sessionStorage.setItem(STORAGE_KEY, formatCalls([...parseCalls(location.hash), ...readLinkedCalls()]));
  history.replaceState(null, "", location.pathname);
}

/** @param {string} hash */
export function findLinkedCall(hash) {
  return readLinkedCalls().find((call) => call.hash === hash);
}

/** @param {string} key */
export function removeLinkedCall(key) {
  sessionStorage.setItem(STORAGE_KEY, formatCalls(readLinkedCalls().filter((call) => call.key !== key)));
}

function createFragment() {
  const text = formatCalls([...listedCalls, ...readLinkedCalls()]);
  return text && CALLS_FRAGMENT + text;
}

/** @param {string} name @param {string} serverUrl */
export function createConsoleLink(name, serverUrl) {
  const href = `${serverUrl}console/${createFragment()}`;
  return createElement("a", { href, className: "console-link", title: `The console of ${name}` }, name);
}

/** Makes the page's links, and later ones, pass on `calls`. @param {LinkedCall[]} calls */
export function updateConsoleLinks(calls) {
  listedCalls = calls;
  for (const link of document.querySelectorAll("a"))
    if (link.matches(".console-link")) link.hash = createFragment();
}
