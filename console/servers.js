// Chooses the process that the console uses: the one that served the page, or another member while that is silent.

/** @typedef {import("./health.js").Status} Status */

/** It is relative to the page, so that the console works below a proxy's prefix. */
const PAGE_SERVER_URL = new URL("../", location.href).href;
const PROBE_TIMEOUT_MS = 2_500;

let serverUrl = PAGE_SERVER_URL;
/** The last known URL of each member, by name. @type {Map<string, string>} */
const memberUrls = new Map();
/** The cluster's last known epoch, which tells a member from another process at its address. */
let epoch = "";
let isProbing = false;

/** Returns the base URL of all requests, which ends with a slash. */
export function getServerUrl() {
  return serverUrl;
}

export function usesPageServer() {
  return serverUrl === PAGE_SERVER_URL;
}

/** Returns the name and the base URL of each known member other than the one in use. */
export function listOtherMembers() {
  return [...memberUrls].filter(([, url]) => url !== serverUrl).sort();
}

/** A status lacks the URL of a member that is silent, so each is kept until its member is removed. @param {Status} status */
function recordMembers(status) {
  if (status.ready || epoch === "") epoch = status.epoch;
  for (const { name, clientUrl } of status.members) if (clientUrl) memberUrls.set(name, `${clientUrl}/`);
  for (const name of memberUrls.keys())
    if (status.ready && !status.members.some((member) => member.name === name)) memberUrls.delete(name);
}

/**
 * Reads the public status at `url`, without the token. It rejects unless the process there is the member `name`, if that is given.
 * @param {string} url @param {string} [name]
 */
async function probeServer(url, name) {
  const response = await fetch(`${url}v1/status`, {
    cache: "no-store",
    signal: AbortSignal.timeout(PROBE_TIMEOUT_MS),
  });
  const status = /** @type {Status} */ (await response.json());
  if (!response.ok || (name !== undefined && (status.name !== name || status.epoch !== epoch)))
    throw new Error(`${url} is not a server of this cluster`);
  return { url, isReady: status.ready };
}

/**
 * Moves to another member if the server in use is silent, and back once the page's own is ready.
 * @param {Status | null} status What the server in use answered.
 */
export async function updateServer(status) {
  if (status) recordMembers(status);
  // An admin may have opened a node to see why it is not ready, so the console leaves it only if it is silent.
  if (isProbing || (status && usesPageServer())) return;
  isProbing = true;
  const probes = [
    ...(usesPageServer() ? [] : [probeServer(PAGE_SERVER_URL)]),
    ...(status?.ready ? [] : listOtherMembers().map(([name, url]) => probeServer(url, name))),
  ];
  const readyProbes = probes.map((probe) =>
    probe.then((server) => (server.isReady ? server : Promise.reject())),
  );
  // Without a majority no member is ready, but any that answers can show the overview.
  const server = await Promise.any(readyProbes)
    .catch(() => (status ? undefined : Promise.any(probes)))
    .catch(() => undefined);
  serverUrl = server?.url ?? serverUrl;
  isProbing = false;
}
