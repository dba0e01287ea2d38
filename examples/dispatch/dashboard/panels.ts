// The dashboard's text parts: the choice of city, the counts and the lists of jobs.

import type { Board } from "./board.ts";
import { createElement, formatTime, getElement, setText } from "./dom.ts";
import type { City, Job, JobState } from "./model.ts";

export function showCities(cities: readonly City[], selectedCity: number | undefined): void {
  const options = cities.map(({ id, name }) => new Option(name, String(id)));
  if (!cities.some(({ id }) => id === selectedCity)) {
    const text = selectedCity === undefined ? "No cities" : `Unknown city ${selectedCity}`;
    options.push(new Option(text, String(selectedCity)));
  }
  const select = getElement<HTMLSelectElement>("city");
  select.replaceChildren(...options);
  select.value = String(selectedCity);
}

/** Shows dashes if `board` has not loaded. */
export function showCounts(board: Board | undefined, onlineCount: number | undefined): void {
  const countJobs = (state: JobState) => board?.jobs.filter((job) => job.state === state).length;
  const sumField = (field: "completedCount" | "expiredCount", initialCount = 0) =>
    board?.drivers.reduce((sum, driver) => sum + driver[field], initialCount);
  const counts = {
    "open-count": countJobs("open"),
    "assigned-count": countJobs("assigned"),
    "completed-count": sumField("completedCount"),
    "expired-count": sumField("expiredCount", board?.unassignedExpiredCount),
    "courier-count": board?.drivers.length,
    "online-count": board && onlineCount,
    seq: board?.seq,
  };
  for (const [id, count] of Object.entries(counts)) setText(id, count?.toLocaleString() ?? "–");
}

function createJobItem(job: Job): HTMLElement {
  const link = Object.assign(document.createElement("a"), {
    href: `/track?job=${job.id}`,
    target: "_blank",
    title: `Open the customer's tracking page for ${job.address}`,
  });
  link.append(
    createElement("strong", "", job.driverName ?? "No courier"),
    createElement("span", "state", job.state),
    createElement("span", "detail", `Job ${job.id} · ${job.address}`),
    createElement("time", "", formatTime(job.updatedAtMs)),
  );
  const item = createElement("li", job.state);
  item.dataset.jobId = String(job.id);
  item.append(link);
  return item;
}

function createBlankItem(replacedItem: HTMLElement): HTMLElement {
  const item = createElement("li", "");
  item.style.height = `${replacedItem.getBoundingClientRect().height}px`;
  return item;
}

/** A list of jobs, each a link to its tracking page. */
export class JobList {
  /** A live query keeps an unchanged row's identity, so such a row keeps its element and the keyboard's focus. */
  private items = new Map<Job, HTMLElement>();

  private jobs: readonly Job[] = [];

  /** The index of the row under the pointer, or -1. `:hover` misses a replaced row until the next frame. */
  private hoveredIndex = -1;

  constructor(private readonly element: HTMLElement) {
    element.onpointerover = ({ target }) => {
      this.hoveredIndex = Array.from(element.children).findIndex((item) => item.contains(target as Node));
    };
    element.onpointerleave = () => {
      this.hoveredIndex = -1;
      this.showJobs(this.jobs);
    };
  }

  /** The job under the pointer keeps its index, so that a click opens it. Its row is blank once `jobs` lacks it. */
  showJobs(jobs: readonly Job[]): void {
    this.jobs = jobs;
    const entries = jobs.map((job): [Job, HTMLElement] => [job, this.items.get(job) ?? createJobItem(job)]);
    const hoveredEntry = Array.from(this.items)[this.hoveredIndex];
    if (hoveredEntry !== undefined) {
      const [hoveredJob] = hoveredEntry;
      const index = jobs.findIndex(({ id }) => id === hoveredJob.id);
      const [entry] = index === -1 ? [] : entries.splice(index, 1);
      // The copy gives the job a new element if it returns.
      entries.splice(this.hoveredIndex, 0, entry ?? [{ ...hoveredJob }, createBlankItem(hoveredEntry[1])]);
    }
    const items = new Map(entries);
    for (const [job, item] of this.items) if (!items.has(job)) item.remove();
    let nextItem = this.element.firstElementChild;
    for (const item of items.values()) {
      // Moving the hovered row would cancel a click in progress, so the rows before it move instead.
      if (item === nextItem || item === hoveredEntry?.[1]) nextItem = item.nextElementSibling;
      else this.element.insertBefore(item, nextItem);
    }
    this.items = items;
  }
}
