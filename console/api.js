// The console's requests. The token travels only in the Authorization header, or in a WebSocket's `hello`.

import { describeError } from "./dom.js";
import { getServerUrl } from "./servers.js";

/**
 * @typedef {string | {enum: string[]} | {nullable: Type} | {array: Type} | {object: Field[]}
 *   | {default: {type: Type, value: unknown}}} Type
 * @typedef {{name: string, type: Type}} Field
 * @typedef {{name: string, fields: string[]}} Index
 * @typedef {{name: string, rowCount: number, fields: Field[], primaryKey: string[], indexes: Index[]}} Table
 * @typedef {{name: string, kind: "query" | "mutation", args: Type}} Procedure
 * @typedef {{addressName: string, hasKey: boolean}} Room
 * @typedef {{tables: Table[], procedures: Procedure[], rooms: Room[], tasks: string[], paused: string[]}} Description
 * @typedef {{status: number | null, result?: unknown, seq?: number,
 *   error?: {code: string, message: string, outcome: string}}} Answer `status` is null without a response.
 * @typedef {RequestInit & {headers?: Record<string, string>, timeoutMs?: number}} RequestOptions
 */

const TOKEN_KEY = "curlew-token";
/** A node holds a call for 10 s at most. */
const REQUEST_TIMEOUT_MS = 15_000;

/** The token lasts as long as the tab. */
export function getToken() {
  return sessionStorage.getItem(TOKEN_KEY);
}

/** @param {string | null} token */
export function setToken(token) {
  if (token === null) sessionStorage.removeItem(TOKEN_KEY);
  else sessionStorage.setItem(TOKEN_KEY, token);
}

/** Returns the token's claims, without verifying them. @returns {{sub?: string, exp?: number, roles?: unknown}} */
export function getClaims() {
  try {
    const claims = getToken()?.split(".")[1] ?? "";
    return Object(JSON.parse(atob(claims.replaceAll("-", "+").replaceAll("_", "/"))));
  } catch {
    return {};
  }
}

/** Returns whether the token may only read. The server enforces that, and the console hides what it would refuse. */
export function isReadOnly() {
  const roles = [getClaims().roles].flat();
  return roles.includes("curlew:reader") && !roles.includes("admin");
}

/** Signs the user out, unless `token` has been replaced meanwhile. @param {string | null} token @param {Error} error */
export function reportRefusedToken(token, error) {
  if (token === getToken()) dispatchEvent(new CustomEvent("tokenrefused", { detail: error }));
}

/**
 * Parses JSON, and keeps the text of `-0.0` and of integers past 2^53, which `JSON.stringify` would change.
 * @param {string} text
 */
export function parseJson(text) {
  /** @param {string} _name @param {unknown} value @param {{source?: string}} [context] */
  const keepInexactText = (_name, value, { source = "" } = {}) =>
    (Object.is(value, -0) && source) || (/^-?\d+$/.test(source) && !Number.isSafeInteger(value))
      ? /** @type {JSON & {rawJSON(text: string): object}} */ (JSON).rawJSON(source)
      : value;
  return JSON.parse(text, keepInexactText);
}

/** `timeoutMs` covers the response's body too. @param {string} path @param {RequestOptions} options */
async function sendRequest(path, { timeoutMs = REQUEST_TIMEOUT_MS, ...options } = {}) {
  // A character that a header cannot hold is replaced, so that the server refuses the token.
  const headers = { ...options.headers, Authorization: `Bearer ${getToken()?.replace(/[^!-~]/g, "?")}` };
  const signals = [options.signal, AbortSignal.timeout(timeoutMs)];
  const signal = AbortSignal.any(signals.flatMap((candidate) => candidate ?? []));
  return fetch(getServerUrl() + path, { ...options, headers, signal, cache: "no-store" });
}

/** Returns a successful response. A refused token signs the user out. @type {typeof sendRequest} */
export async function fetchChecked(path, options) {
  const token = getToken();
  const response = await sendRequest(path, options);
  if (response.ok) return response;
  const body = await response.json().catch(() => ({}));
  const error = new Error(body.error?.message ?? `status ${response.status}`);
  if (response.status === 401 || response.status === 403) reportRefusedToken(token, error);
  throw error;
}

/**
 * Calls any procedure, and never rejects. `argsText` is sent as it is, because parsing it here could round a number.
 * @param {string} name @param {string} argsText @param {string} key @returns {Promise<Answer>}
 */
export async function sendCall(name, argsText, key) {
  const token = getToken();
  try {
    // A browser can resend any request by itself, so none may have `Curlew-Only-Attempt`.
    const options = { method: "POST", body: argsText, headers: { "Idempotency-Key": key } };
    const response = await sendRequest(`v1/call/${encodeURIComponent(name)}`, options);
    const body = await response
      .text()
      .then(parseJson)
      .catch(() => ({}));
    // A proxy's error page says nothing about the call.
    if (body.seq === undefined && body.error?.outcome === undefined)
      throw new Error(`a response with status ${response.status} and no outcome`);
    if (response.status === 401) reportRefusedToken(token, new Error(body.error.message));
    return { ...body, status: response.status };
  } catch (error) {
    const message = `no outcome arrived: ${describeError(error)}`;
    return { status: null, error: { code: "outcome_unknown", message, outcome: "unknown" } };
  }
}

export function createIdempotencyKey() {
  // `crypto.randomUUID` is missing on a page without TLS.
  return crypto.getRandomValues(new Uint32Array(4)).join("-");
}

/**
 * Calls a built-in query.
 * @template Result @param {string} name @param {object} args @param {AbortSignal} [signal] @returns {Promise<Result>}
 */
export async function callBuiltin(name, args, signal) {
  const options = { method: "POST", body: JSON.stringify(args), signal: signal ?? null };
  return parseJson(await (await fetchChecked(`v1/call/${name}`, options)).text()).result;
}

/** @param {AbortSignal} signal @returns {Promise<Description>} */
export function fetchDescription(signal) {
  return callBuiltin("$describe", {}, signal);
}
