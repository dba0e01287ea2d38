// The dispatcher's page: it joins the zones' rooms with their current state, and follows their events.

import { CurlewClient, type Subscription } from "@curlew/client";
import { Board, type Snapshot, type Zone } from "./board.ts";
import { MapView } from "./map.ts";
import { Feed, getElement, showConnection, showCounts, showNotice } from "./panels.ts";

const RETRY_DELAY_MS = 1_000;

async function fetchConfig(): Promise<{ urls: string[]; token: string }> {
  const response = await fetch("/config.json", { cache: "no-store" });
  if (!response.ok) throw new Error(`/config.json has status ${response.status}`);
  return response.json();
}

function reportFailure(error: unknown): Promise<void> {
  showNotice(`Cannot load the board: ${error instanceof Error ? error.message : error}`);
  return new Promise((resolve) => setTimeout(resolve, RETRY_DELAY_MS));
}

async function connectClient(): Promise<CurlewClient> {
  for (;;) {
    try {
      const { urls } = await fetchConfig();
      return new CurlewClient({ urls, token: async () => (await fetchConfig()).token });
    } catch (error) {
      await reportFailure(error);
    }
  }
}

/** Keeps the board current until a gap makes it unreliable. Rejects if it cannot be followed. */
async function followBoard(client: CurlewClient, board: Board, map: MapView, feed: Feed): Promise<void> {
  const zoneIds = (await client.query<Zone[]>("listZones")).map((zone) => zone.id);
  if (zoneIds.length === 0) throw new Error("there are no zones yet");
  const rooms = zoneIds.map((id) => `zone:${id}`);
  let subscription: Promise<Subscription> | undefined;
  try {
    await new Promise<void>((resolve, reject) => {
      subscription = client.join<Snapshot>(rooms, {
        query: { name: "getBoard", args: { zones: zoneIds } },
        onJoined(snapshot, seq) {
          board.loadSnapshot(snapshot, seq);
          feed.reloadRows();
        },
        onEvent(event) {
          const job = board.applyEvent(event);
          if (job === undefined) return;
          map.addRipple(job);
          feed.showJob(job);
        },
        onGap({ reason }) {
          showNotice(`Reload: events were missed (${reason})`);
          resolve();
        },
        onRemoved: ({ error }) => reject(error),
      });
      subscription.catch(reject);
    });
  } finally {
    (await subscription)?.leave();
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
  while (client.state.status !== "closed") await followBoard(client, board, map, feed).catch(reportFailure);
}

runDashboard();
