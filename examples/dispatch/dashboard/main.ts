// The dispatcher's page: it connects, and draws the board's live lists.

import { CurlewClient, StalenessMonitor } from "@curlew/client";
import { Board } from "./board.ts";
import { MapView } from "./map.ts";
import { Feed, getElement, showConnection, showCounts, showNotice } from "./panels.ts";

const RETRY_DELAY_MS = 1_000;

async function fetchConfig(): Promise<{ urls: string[]; token: string }> {
  const response = await fetch("/config.json", { cache: "no-store" });
  if (!response.ok) throw new Error(`/config.json has status ${response.status}`);
  return response.json();
}

async function connectClient(): Promise<CurlewClient> {
  for (;;) {
    try {
      const { urls } = await fetchConfig();
      const client = new CurlewClient({ urls, token: async () => (await fetchConfig()).token });
      // A restarted demo is a new cluster, at other addresses.
      setInterval(async () => {
        if (client.state.status === "connected") return;
        const config = await fetchConfig().catch(() => undefined);
        if (config && config.urls.join() !== urls.join()) location.reload();
      }, RETRY_DELAY_MS);
      return client;
    } catch (error) {
      showConnection({ sinceMs: undefined, reason: String(error) }, { status: "connecting" });
      await new Promise((resolve) => setTimeout(resolve, RETRY_DELAY_MS));
    }
  }
}

async function runDashboard(): Promise<void> {
  const client = await connectClient();
  const board = new Board(
    new StalenessMonitor(client, (staleness) => showConnection(staleness, client.state)),
  );
  const map = new MapView(getElement("map"), board);
  const renderFrame = () => {
    map.drawFrame();
    showCounts(board);
    requestAnimationFrame(renderFrame);
  };
  renderFrame();

  const feed = new Feed(
    board,
    async (jobId) => (await client.query<{ address: string } | null>("getJob", { jobId }))?.address,
  );
  board.followZones(client, {
    onJobsLoaded: (jobs) => feed.reloadRows(jobs),
    onJobChanged(job) {
      map.addRipple(job);
      feed.showJob(job);
    },
    onNotice: showNotice,
  });
}

runDashboard();
