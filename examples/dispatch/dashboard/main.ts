// The dispatcher's page: it shows the board of the city that the URL names.

import { type CurlewClient, LiveQuery, type StalenessMonitor } from "@curlew/client";
import { type Board, watchBoard } from "./board.ts";
import { connectClient, monitorConnection } from "./connection.ts";
import { getElement, getIntegerParameter, setText } from "./dom.ts";
import { MapView } from "./map.ts";
import type { City, Job } from "./model.ts";
import { OnlineDrivers } from "./online.ts";
import { JobList, showCities, showCounts } from "./panels.ts";

const MAX_FEED_LENGTH = 200;
/** About half of a zone's width: the application stores only its center. */
const ZONE_RADIUS_DEGREES = 0.012;

/** Orders assigned jobs before ended ones, and each group by its last change, newest first. */
function compareFeedJobs(left: Job, right: Job): number {
  const stateOrder = Number(right.state === "assigned") - Number(left.state === "assigned");
  return stateOrder || right.updatedAtMs - left.updatedAtMs || right.id - left.id;
}

class Dashboard {
  private readonly monitor: StalenessMonitor;
  private readonly cityQuery: LiveQuery<City[]>;
  private readonly online: OnlineDrivers;
  private readonly feed = new JobList(getElement("feed"));
  private readonly selection = new JobList(getElement("selection"));
  private readonly map = new MapView((jobId) => {
    this.selectedJobId = jobId;
    this.showBoard(this.board);
  });
  private city: number | undefined;
  private unwatchBoard: (() => void) | undefined;
  private board: Board | undefined;
  private selectedJobId: number | undefined;

  constructor(private readonly client: CurlewClient) {
    this.monitor = monitorConnection(client, (node) => `Live on ${node}`);
    this.online = new OnlineDrivers(client, () => this.showBoard(this.board));
    this.cityQuery = new LiveQuery<City[]>(client, { name: "listCities", args: {} });
    this.monitor.watchList(this.cityQuery, () => this.updateCity());
    const select = getElement<HTMLSelectElement>("city");
    select.onchange = () => {
      history.pushState(null, "", `?city=${select.value}`);
      this.updateCity();
    };
    addEventListener("popstate", () => this.updateCity());
  }

  private updateCity(): void {
    const { committedResult: cities } = this.cityQuery.getSnapshot();
    if (cities === undefined) return;
    const city = getIntegerParameter("city") ?? cities[0]?.id;
    showCities(cities, city);
    if (city === this.city) return;
    this.city = city;
    this.unwatchBoard?.();
    this.showBoard(undefined);
    this.map.resetView();
    this.unwatchBoard =
      city === undefined
        ? undefined
        : watchBoard(this.client, this.monitor, city, (board) => this.showBoard(board));
  }

  /** Updates every part of the page from one board, so no frame has part of a transaction. */
  private showBoard(board: Board | undefined): void {
    const { zones = [], drivers = [], jobs = [] } = board ?? {};
    const previousJobs = new Set(this.board?.jobs ?? jobs);
    for (const job of jobs) if (!previousJobs.has(job)) this.map.addRipple(job);
    this.board = board;
    const onlineIds = this.online.watchDrivers(drivers);
    this.map.showScene({
      // Jobs and drivers can have any coordinates, so they do not decide what the map shows.
      extent: { locations: zones, paddingDegrees: ZONE_RADIUS_DEGREES },
      zones,
      drivers: drivers.map((driver) => ({ ...driver, isOffline: onlineIds?.has(driver.id) === false })),
      jobs: jobs.filter(({ state }) => state === "open" || state === "assigned"),
      selectedJobId: this.selectedJobId,
    });
    showCounts(board, onlineIds?.size);
    const feedJobs = jobs.filter(({ driverId }) => driverId !== null).sort(compareFeedJobs);
    this.feed.showJobs(feedJobs.slice(0, MAX_FEED_LENGTH));
    const omittedCount = feedJobs.length - MAX_FEED_LENGTH;
    setText(
      "feed-remainder",
      omittedCount > 0 ? `${omittedCount.toLocaleString()} more are not listed.` : "",
    );
    this.selection.showJobs(jobs.filter(({ id }) => id === this.selectedJobId));
  }
}

connectClient("/config.json").then((client) => new Dashboard(client));
