// The text parts of the page. Stored text only ever reaches `textContent`, never markup.

import type { ConnectionState, Staleness } from "@curlew/client";
import type { Board, Job } from "./board.ts";

const MAX_FEED_LENGTH = 40;

export function getElement<Element extends HTMLElement>(id: string): Element {
  const element = document.getElementById(id);
  if (element === null) throw new Error(`the page has no element with id ${id}`);
  return element as Element;
}

function createElement(tag: string, className: string, text: string): HTMLElement {
  return Object.assign(document.createElement(tag), { className, textContent: text });
}

function formatTime(timeMs: number): string {
  return new Date(timeMs).toLocaleTimeString([], { hourCycle: "h23" });
}

export function showNotice(text: string): void {
  getElement("notice").textContent = `${formatTime(Date.now())} · ${text}`;
}

/** Names the node while the board is live. Otherwise it dims the board, and says since when. */
export function showConnection(staleness: Staleness | undefined, state: ConnectionState): void {
  const element = getElement("connection");
  const isLive = staleness === undefined && state.status === "connected";
  const since = staleness?.sinceMs === undefined ? "" : ` since ${formatTime(staleness.sinceMs)}`;
  element.dataset.status = isLive ? "connected" : "stale";
  element.textContent = isLive ? `Live on ${state.node}` : `Not live${since}`;
  getElement("staleness").textContent = isLive ? "" : `The board may be out of date: ${staleness?.reason}`;
}

export function showCounts(board: Board): void {
  const counts = {
    "open-count": board.listJobs("open").length,
    "assigned-count": board.listJobs("assigned").length,
    "completed-count": board.endedCounts.completed,
    "expired-count": board.endedCounts.expired,
    "courier-count": board.drivers.length,
    seq: board.seq,
  };
  for (const [id, count] of Object.entries(counts)) {
    const element = getElement(id);
    const text = count.toLocaleString();
    if (element.textContent !== text) element.textContent = text;
  }
}

/** The newest assignments, each with its job's current state. */
export class Feed {
  private readonly list = getElement("feed");
  /** Oldest first. */
  private readonly rows = new Map<number, { item: HTMLElement; state: HTMLElement }>();

  /** `fetchAddress` is needed because events carry no address. */
  constructor(
    private readonly board: Board,
    private readonly fetchAddress: (jobId: number) => Promise<string | undefined>,
  ) {}

  reloadRows(jobs: readonly Job[]): void {
    this.list.replaceChildren();
    this.rows.clear();
    for (const job of jobs.filter(({ state }) => state === "assigned").slice(-MAX_FEED_LENGTH))
      this.showJob(job);
  }

  showJob(job: Job): void {
    if (job.state === "assigned" && job.driverId !== null) this.addRow(job, job.driverId);
    const row = this.rows.get(job.id);
    if (row === undefined) return;
    row.item.className = row.state.textContent = job.state;
  }

  private addRow(job: Job, driverId: string): void {
    const item = document.createElement("li");
    const state = createElement("span", "state", "");
    const detail = createElement("span", "detail", `Job ${job.id}`);
    const name = createElement("strong", "", this.board.getDriverName(driverId));
    item.dataset.jobId = String(job.id);
    item.append(name, state, detail, createElement("time", "", formatTime(job.updatedAtMs)));
    this.list.prepend(item);
    this.rows.set(job.id, { item, state });
    for (const [jobId, row] of this.rows) {
      if (this.rows.size <= MAX_FEED_LENGTH) break;
      row.item.remove();
      this.rows.delete(jobId);
    }
    this.fetchAddress(job.id).then(
      (address) => detail.append(address ? ` · ${address}` : ""),
      () => detail.append(" · address unavailable"),
    );
  }
}
