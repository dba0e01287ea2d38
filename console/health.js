// Polls the status of the process that the console uses, and says above every view since when it is not live.

import { fetchChecked, getClaims, getToken, reportRefusedToken } from "./api.js";
import { createConsoleLink } from "./console-links.js";
import { createElement, describeError, getElement, sleep } from "./dom.js";
import { formatTime } from "./format.js";
import { getServerUrl, listOtherMembers, updateServer, usesPageServer } from "./servers.js";

/**
 * @typedef {{name: string, peerAddress: string, voter: boolean, lost: boolean, role: string | null,
 *   appliedSeq: number | null, ready: boolean, clientUrl: string | null, roundTripUs: number | null}} Member
 * @typedef {{name: string, role: string, leader: string | null, term: number, appliedSeq: number,
 *   ready: boolean, detail: string | null, members: Member[], epoch: string}} Status
 * @typedef {{status: Status | null, isLive: boolean, hasRecovered: boolean}} Health
 *   `status` is null if the process did not answer.
 */

const POLL_INTERVAL_MS = 1_000;
export const POLL_TIMEOUT_MS = 2_500;

/** @type {Set<(health: Health) => unknown>} */
const listeners = new Set();
/** @type {Health | undefined} */
let lastHealth;

/** Calls `listener` after each poll, until `signal` aborts. @param {(health: Health) => unknown} listener @param {AbortSignal} signal */
export function addHealthListener(listener, signal) {
  if (signal.aborted) return;
  listeners.add(listener);
  signal.addEventListener("abort", () => listeners.delete(listener));
}

/** Returns the last poll's result, if there has been one. */
export function getHealth() {
  return lastHealth;
}

/** @param {Status} status */
function describeUnreadyStatus({ name, role, detail, members }) {
  if (role === "gateway")
    return `${name} reaches no ready node: the majority is lost, or cut off from it. Its report: ${detail ?? "not ready"}.`;
  const silentNames = members.filter(({ role }) => role === null).map((member) => member.name);
  const advice = silentNames.length > 0 ? ` First start or reconnect ${silentNames.join(", ")}.` : "";
  return `${name} answers no calls.${advice} Its report: ${detail ?? "not ready"}.`;
}

/** Signs the user out once the node refuses the token. The browser's clock decides only if the node is silent. @param {AbortSignal} signal */
async function checkToken(signal) {
  const [token, { exp = Infinity }] = [getToken(), getClaims()];
  await fetchChecked("console/session", { signal, timeoutMs: POLL_TIMEOUT_MS }).catch(() => {
    if (Date.now() >= exp * 1000) reportRefusedToken(token, new Error("the token has expired"));
  });
}

/** Fills the banner `id`, or hides it if `children` is empty. @param {string} id @param {import("./dom.js").Child[]} children */
function showBanner(id, children) {
  const [banner, content] = [getElement(id), createElement("span", {}, ...children)];
  // Replacing equal text would make a screen reader repeat the alert.
  if (banner.textContent !== content.textContent) banner.replaceChildren(content);
  banner.hidden = children.length === 0;
}

function createOtherConsoleLinks() {
  const links = listOtherMembers().flatMap(([name, url]) => [" ", createConsoleLink(name, url)]);
  return links.length === 0 ? [] : [" Other consoles:", ...links];
}

/** @param {AbortSignal} signal */
export async function pollHealth(signal) {
  signal.addEventListener("abort", () => {
    lastHealth = undefined;
    showBanner("staleness", []);
    showBanner("failover", []);
  });
  let lastLiveMs = Date.now();
  while (!signal.aborted) {
    /** @type {Status | null} */
    let status = null;
    let reason = "";
    const [{ host }, hasMoved] = [new URL(getServerUrl()), !usesPageServer()];
    checkToken(signal);
    try {
      const response = await fetchChecked("v1/status", { signal, timeoutMs: POLL_TIMEOUT_MS });
      status = /** @type {Status} */ (await response.json());
      if (!status.ready) reason = describeUnreadyStatus(status);
    } catch (error) {
      reason = `${host} does not answer (${describeError(error)}).`;
    }
    if (signal.aborted) return;
    const isLive = reason === "";
    if (isLive) lastLiveMs = Date.now();
    updateServer(status);
    showBanner(
      "staleness",
      isLive ? [] : [`Not live since ${formatTime(lastLiveMs)}: ${reason}`, ...createOtherConsoleLinks()],
    );
    showBanner(
      "failover",
      status && hasMoved ? [`This page uses ${status.name} until ${location.host} is ready again.`] : [],
    );
    lastHealth = { status, isLive, hasRecovered: isLive && lastHealth?.isLive === false };
    for (const listener of [...listeners]) listener(lastHealth);
    await sleep(POLL_INTERVAL_MS, signal);
  }
}
