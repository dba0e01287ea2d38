// The console's requests. The token travels only in the Authorization header.

/**
 * @typedef {string | {enum: string[]} | {nullable: Type} | {array: Type} | {object: Field[]}
 *   | {default: {type: Type, value: unknown}}} Type
 * @typedef {{name: string, type: Type}} Field
 * @typedef {{name: string, fields: string[]}} Index
 * @typedef {{name: string, rowCount: number, fields: Field[], primaryKey: string[], indexes: Index[]}} Table
 * @typedef {{name: string, kind: "query" | "mutation", args: Type}} Procedure
 * @typedef {{addressName: string, hasKey: boolean}} Room
 * @typedef {{tables: Table[], procedures: Procedure[], rooms: Room[], tasks: string[]}} Description
 */

const TOKEN_KEY = "curlew-token";

/** The server's refusal of a request. */
export class RequestError extends Error {
  /** @param {number} status @param {string} message */
  constructor(status, message) {
    super(message);
    this.status = status;
  }
}

/** The token lasts as long as the tab. */
export function getToken() {
  return sessionStorage.getItem(TOKEN_KEY);
}

/** @param {string | null} token */
export function setToken(token) {
  if (token === null) sessionStorage.removeItem(TOKEN_KEY);
  else sessionStorage.setItem(TOKEN_KEY, token);
}

/** @param {string} path @param {RequestInit & {headers?: Record<string, string>}} options */
export async function sendRequest(path, options = {}) {
  const headers = { ...options.headers, Authorization: `Bearer ${getToken()}` };
  // The path is relative, so that the console works below a proxy's prefix.
  return fetch(`../${path}`, { ...options, headers, cache: "no-store" });
}

/** Returns a successful response. A refused token signs the user out. @type {typeof sendRequest} */
export async function fetchChecked(path, options) {
  const response = await sendRequest(path, options);
  if (response.ok) return response;
  const body = await response.json().catch(() => ({}));
  const error = new RequestError(response.status, body.error?.message ?? `status ${response.status}`);
  if (response.status === 401 || response.status === 403) {
    dispatchEvent(new CustomEvent("tokenrefused", { detail: error }));
  }
  throw error;
}

export function createIdempotencyKey() {
  // `crypto.randomUUID` is missing on a page without TLS.
  return crypto.getRandomValues(new Uint32Array(4)).join("-");
}

/** @template Result @param {string} name @param {object} args @param {AbortSignal} [signal] @returns {Promise<Result>} */
export async function callBuiltin(name, args, signal) {
  const options = { method: "POST", body: JSON.stringify(args), signal: signal ?? null };
  return (await (await fetchChecked(`v1/call/${name}`, options)).json()).result;
}

/** @param {AbortSignal} signal @returns {Promise<Description>} */
export function fetchDescription(signal) {
  return callBuiltin("$describe", {}, signal);
}
