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
type ZoneEvents = { moved: unknown } & Record<"created" | Exclude<JobState, "open">, JobChange>;

/** The number of zones on the page. */
const ZONE_LIMIT = 40;

export interface BoardListener {
  /** Gets the open and assigned jobs exactly where the calls of `onJobChanged` start, oldest first. */
  onJobsLoaded(jobs: readonly Job[]): void;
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

  followZones(client: CurlewClient, listener: BoardListener): void {
    const query = { name: "listZones", args: { limit: ZONE_LIMIT } };
    const list = new LiveList<Zone>(client, { query });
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

  private followDriversAndJobs(client: CurlewClient, listener: BoardListener): void {
    for (const unsubscribe of this.unsubscribeFunctions.splice(0)) unsubscribe();
    this.drivers = this.jobs = [];
    if (this.zones.length === 0) {
      listener.onJobsLoaded([]);
      return;
    }
    const zoneIds = this.zones.map((zone) => zone.id);
    const createQuery = <Row>(name: string): QueryCall<Row[]> => ({ name, args: { zones: zoneIds } });
    const drivers = new LiveList<Driver>(client, { query: createQuery("listZoneDrivers") });
    const jobs = new LiveList<Job>(client, { query: createQuery("listLiveJobs") });
    let stopJobEvents: (() => void) | undefined;
    this.unsubscribeFunctions = [
      () => stopJobEvents?.(),
      this.followList(drivers, (rows) => {
        this.drivers = rows;
        // The feed needs the drivers' names.
        stopJobEvents ??= this.followJobEvents(client, createQuery("listLiveJobs"), listener);
      }),
      this.followList(jobs, (rows) => {
        this.jobs = rows;
      }),
    ];
  }

  /** A list skips states, and does not say how a job ended, so the feed and the counts come from the zones' events. */
  private followJobEvents(
    client: CurlewClient,
    query: QueryCall<Job[]>,
    listener: BoardListener,
  ): () => void {
    const rooms = this.zones.map(({ id }) => `zone:${id}`);
    const subscription = client
      .join<Job[], ZoneEvents>(rooms, {
        query,
        onJoined: (jobs) =>
          listener.onJobsLoaded(jobs.sort((left, right) => left.updatedAtMs - right.updatedAtMs)),
        timeoutMs: Infinity,
        onEvent: ({ name, data }) => {
          if (name === "moved") return;
          if (name === "completed" || name === "expired") this.endedCounts[name]++;
          const { jobId: id, driverId, lat, lng, atMs } = data;
          const state = name === "created" ? "open" : name;
          listener.onJobChanged({ id, state, driverId, lat, lng, updatedAtMs: atMs });
        },
        onGap: ({ reason }) => {
          listener.onNotice(`Reload: events were missed (${reason})`);
          this.followDriversAndJobs(client, listener);
        },
      })
      .catch((error) => listener.onNotice(`The feed has stopped: ${error}`));
    return () => subscription.then((joined) => joined?.leave());
  }

  /** Passes the rows of `list` to `onRows` while it is live. */
  private followList<Row>(list: LiveList<Row>, onRows: (rows: readonly Row[]) => void): () => void {
    let wasLive = false;
    return this.monitor.watchList(list, () => {
      const { status, rows, seq } = list.getSnapshot();
      // A load replaces the position, which is lower after a restore.
      if (status === "live") this.seq = wasLive ? Math.max(this.seq, seq) : seq;
      if (status === "live") onRows(rows);
      wasLive = status === "live";
    });
  }
}
