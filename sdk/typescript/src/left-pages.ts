// The clients of the pages that this tab has navigated away from. Their Web Locks outlast the start of the next page.

import { host } from "./platform.ts";

const ITEM_KEY = "curlew left pages";
/** The locks of earlier pages have been released by then. */
const MAX_OWNER_COUNT = 64;

export function listOwnersOfLeftPages(): string[] {
  try {
    return host.sessionStorage?.getItem(ITEM_KEY)?.split(" ") ?? [];
  } catch {
    return [];
  }
}

/** Lists `owner` while its page is left, until the returned function is called. */
export function trackPage(owner: string): () => void {
  const updateOwners = ({ type }: { type: string }) => {
    const owners = listOwnersOfLeftPages().filter((otherOwner) => otherOwner !== owner);
    if (type === "pagehide") owners.push(owner);
    try {
      host.sessionStorage?.setItem(ITEM_KEY, owners.slice(-MAX_OWNER_COUNT).join(" "));
    } catch {
      // The next page then takes the mutations over when the lock is released.
    }
  };
  const types = host.document ? ["pagehide", "pageshow"] : [];
  for (const type of types) host.addEventListener?.(type, updateOwners);
  return () => {
    for (const type of types) host.removeEventListener?.(type, updateOwners);
  };
}
