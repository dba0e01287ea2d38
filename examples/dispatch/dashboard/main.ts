// The dispatcher's page: it connects, and draws the board's live lists.

import { CurlewClient } from "@curlew/client";
import { Board, describeFailure, RETRY_DELAY_MS } from "./board.ts";
import { MapView } from "./map.ts";
import { Feed, getElement, showConnection, showCounts, showNotice } from "./panels.ts";

async function fetchConfig(): Promise<{ urls: string[]; token: string }> {
  const response = await fetch("/config.json", { cache: "no-store" });
  if (!response.ok) throw new Error(`/config.json has status ${response.status}`);
  return response.json();
}

async function connectClient(): Promise<CurlewClient> {
  for (;;) {
    try {
      const { urls } = await fetchConfig();
      return new CurlewClient({ urls, token: async () => (await fetchConfig()).token });
    } catch (error) {
      showNotice(describeFailure(error));
      await new Promise((resolve) => setTimeout(resolve, RETRY_DELAY_MS));
    }
  }
}

async function runDashboard(): Promise<void> {
  const board = new Board();
  const map = new MapView(getElement("map"), board);
  const renderFrame = () => {
    map.drawFrame();
    showCounts(board);
    requestAnimationFrame(renderFrame);
  };
  renderFrame();

  const client = await connectClient();
  client.onStateChange(showConnection);
  const feed = new Feed(
    board,
    async (jobId) => (await client.query<{ address: string } | null>("getJob", { jobId }))?.address,
  );
  board.followZones(client, {
    onJobsLoaded: () => feed.reloadRows(),
    onJobChanged(job) {
      map.addRipple(job);
      feed.showJob(job);
    },
    onNotice: showNotice,
  });
}

runDashboard();
