// The page's copy of the zones: live lists of the zones, their drivers and their jobs.

import { type CurlewClient, LiveList, type QueryCall, type StalenessMonitor } from "@curlew/client";

export interface Location {
  lat: number;
  lng: number;
}

export interface Zone extends Location {
  id: number;
  name: string;
}

export interface Driver extends Location {
  id: string;
  name: string;
  headingDegrees: number;
}

export type JobState = "open" | "assigned" | "completed" | "expired";

export interface Job extends Location {
  id: number;
  state: JobState;
  driverId: string | null;
  updatedAtMs: number;
}

type JobChange = Location & { jobId: number; driverId: string | null; atMs: number };
type Movement = Location & { driverId: string; headingDegrees: number };
type ZoneEvents = { moved: Movement } & Record<"created" | Exclude<JobState, "open">, JobChange>;

/** The number of zones on the page. */
const ZONE_LIMIT = 40;

export interface BoardListener {
  onJobsLoaded(): void;
  onJobChanged(job: Job): void;
  onNotice(text: string): void;
}

export class Board {
  zones: readonly Zone[] = [];
  drivers: readonly Driver[] = [];
  /** The open and assigned jobs. */
  jobs: readonly Job[] = [];
  readonly endedCounts = { completed: 0, expired: 0 };
  seq = 0;
  private unsubscribeFunctions: (() => void)[] = [];

  constructor(private readonly monitor: StalenessMonitor) {}

  /** The table `zones` is published, so its list needs no mapping. */
  followZones(client: CurlewClient, listener: BoardListener): void {
    const query = { name: "listZones", args: { limit: ZONE_LIMIT } };
    const list = new LiveList<Zone>(client, { rooms: "zoneList", query, table: "zones", limit: ZONE_LIMIT });
    this.followList(list, (zones) => {
      const joinIds = (rows: readonly Zone[]) => rows.map((zone) => zone.id).join();
      const hasOtherZones = joinIds(zones) !== joinIds(this.zones);
      this.zones = zones;
      if (hasOtherZones) this.followDriversAndJobs(client, listener);
    });
  }

  getDriverName(driverId: string): string {
    return this.drivers.find((driver) => driver.id === driverId)?.name ?? driverId;
  }

  listJobs(state: JobState): Job[] {
    return this.jobs.filter((job) => job.state === state);
  }

  /** These tables are not published, because the zones' own events already describe their changes. */
  private followDriversAndJobs(client: CurlewClient, listener: BoardListener): void {
    for (const unsubscribe of this.unsubscribeFunctions.splice(0)) unsubscribe();
    this.drivers = this.jobs = [];
    if (this.zones.length === 0) {
      listener.onJobsLoaded();
      return;
    }
    const zoneIds = this.zones.map((zone) => zone.id);
    const rooms = zoneIds.map((id) => `zone:${id}`);
    const createQuery = <Row>(name: string): QueryCall<Row[]> => ({ name, args: { zones: zoneIds } });
    const drivers = new LiveList<Driver, ZoneEvents & { seeded: number }>(client, {
      rooms: [...rooms, "seeds"],
      query: createQuery("listZoneDrivers"),
      mapEvent: ({ name, data }, getRow) => {
        // This list joins first, so it hears of every bulk load that either list lacks.
        if (name === "seeded") queueMicrotask(() => this.followDriversAndJobs(client, listener));
        if (name !== "moved") return undefined;
        const { driverId: id, lat, lng, headingDegrees } = data;
        return { key: id, row: { id, name: getRow(id)?.name ?? id, lat, lng, headingDegrees } };
      },
    });
    const jobs = new LiveList<Job, ZoneEvents>(client, {
      rooms,
      query: createQuery("listLiveJobs"),
      orderBy: ["updatedAtMs"],
      mapEvent({ name, data }) {
        if (name === "moved") return undefined;
        const { jobId: id, driverId, lat, lng, atMs } = data;
        const state = name === "created" ? "open" : name;
        return { key: id, row: { id, state, driverId, lat, lng, updatedAtMs: atMs } };
      },
      filter: ({ state }) => state === "open" || state === "assigned",
      onChange: ({ row: job }) => {
        if (job?.state === "completed" || job?.state === "expired") this.endedCounts[job.state]++;
        if (job) listener.onJobChanged(job);
      },
      onGap: ({ reason }) => listener.onNotice(`Reload: events were missed (${reason})`),
    });
    this.unsubscribeFunctions = [
      this.followList(drivers, (rows) => {
        this.drivers = rows;
      }),
      this.followList(jobs, (rows, isLoad) => {
        this.jobs = rows;
        if (isLoad) listener.onJobsLoaded();
      }),
    ];
  }

  /** Passes the rows of `list` to `onRows` while it is live. */
  private followList<Row, Events>(
    list: LiveList<Row, Events>,
    onRows: (rows: readonly Row[], isLoad: boolean) => void,
  ): () => void {
    let wasLive = false;
    return this.monitor.watchList(list, () => {
      const { status, rows, seq } = list.getSnapshot();
      // A load replaces the position, which is lower after a restore.
      if (status === "live") this.seq = wasLive ? Math.max(this.seq, seq) : seq;
      if (status === "live") onRows(rows, !wasLive);
      wasLive = status === "live";
    });
  }
}
