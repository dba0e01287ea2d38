// Connects a page to the cluster, and shows whether the page is live.

import { CurlewClient, type Staleness, StalenessMonitor } from "@curlew/client";
import { formatTime, getElement, setText } from "./dom.ts";

const RETRY_DELAY_MS = 1_000;
const CONFIG_TIMEOUT_MS = 5_000;

async function fetchConfig(configUrl: string): Promise<{ urls: string[]; token: string }> {
  const response = await fetch(configUrl, {
    cache: "no-store",
    signal: AbortSignal.timeout(CONFIG_TIMEOUT_MS),
  });
  if (!response.ok) throw new Error(`${configUrl} has status ${response.status}`);
  return response.json();
}

/** Creates a client with the URLs and the token at `configUrl`, which it fetches until that succeeds. */
export async function connectClient(configUrl: string): Promise<CurlewClient> {
  for (;;) {
    try {
      const { urls } = await fetchConfig(configUrl);
      const client = new CurlewClient({ urls, token: async () => (await fetchConfig(configUrl)).token });
      // A restarted demo is a new cluster, at other addresses.
      setInterval(async () => {
        if (client.state.status === "connected") return;
        const config = await fetchConfig(configUrl).catch(() => undefined);
        if (config && config.urls.join() !== urls.join()) location.reload();
      }, RETRY_DELAY_MS);
      return client;
    } catch (error) {
      showStaleness({ sinceMs: undefined, reason: String(error) });
      await new Promise((resolve) => setTimeout(resolve, RETRY_DELAY_MS));
    }
  }
}

/** The style sheet dims the page unless `status` is `connected`. */
function showStatus(status: "connected" | "loading" | "stale", label: string, explanation = ""): void {
  getElement("connection").dataset.status = status;
  setText("connection", label);
  setText("staleness", explanation);
}

function showStaleness({ sinceMs, reason }: Staleness): void {
  const since = sinceMs === undefined ? "" : ` since ${formatTime(sinceMs)}`;
  if (reason === "connecting" || reason === "loading") showStatus("loading", "Loading…");
  else showStatus("stale", `Not live${since}`, `This page may be out of date: ${reason}`);
}

/** Returns the monitor of the page's live queries. While all are live, the page shows `formatLabel`'s text. */
export function monitorConnection(
  client: CurlewClient,
  formatLabel: (node: string) => string,
): StalenessMonitor {
  // A move to another node reloads every live query, so the monitor reports each change of node too.
  return new StalenessMonitor(client, (staleness) => {
    if (staleness) showStaleness(staleness);
    else if (client.state.status === "connected") showStatus("connected", formatLabel(client.state.node));
  });
}
