// The page's copy of the zones: the result of `getBoard`, kept current by the zones' events.

import type { RoomEvent } from "@curlew/client";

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

/** The result of `getBoard`. */
export interface Snapshot {
  zones: Zone[];
  drivers: Driver[];
  jobs: Job[];
}

type JobChange = Location & { jobId: number; driverId: string | null; atMs: number };
type Movement = Location & { driverId: string; headingDegrees: number };

const JOB_STATE_BY_EVENT = new Map<string, JobState>([
  ["created", "open"],
  ["assigned", "assigned"],
  ["completed", "completed"],
  ["expired", "expired"],
]);

export class Board {
  zones: Zone[] = [];
  drivers = new Map<string, Driver>();
  /** The open and assigned jobs. */
  jobs = new Map<number, Job>();
  readonly endedCounts = { completed: 0, expired: 0 };
  seq = 0;

  loadSnapshot({ zones, drivers, jobs }: Snapshot, seq: number): void {
    this.zones = zones;
    this.drivers = new Map(drivers.map((driver) => [driver.id, driver]));
    this.jobs = new Map(jobs.map((job) => [job.id, job]));
    this.seq = seq;
  }

  /** Returns the job that the event changed, if any. Events start exactly after the snapshot, so none is stale. */
  applyEvent({ name, data, seq }: RoomEvent): Job | undefined {
    this.seq = seq;
    if (name === "moved") {
      const { driverId, lat, lng, headingDegrees } = data as Movement;
      const driverName = this.getDriverName(driverId);
      this.drivers.set(driverId, { id: driverId, name: driverName, lat, lng, headingDegrees });
    }
    const state = JOB_STATE_BY_EVENT.get(name);
    if (state === undefined) return undefined;
    const { jobId, driverId, lat, lng, atMs } = data as JobChange;
    const job = { id: jobId, state, driverId, lat, lng, updatedAtMs: atMs };
    if (state === "open" || state === "assigned") {
      this.jobs.set(jobId, job);
    } else {
      this.jobs.delete(jobId);
      this.endedCounts[state]++;
    }
    return job;
  }

  getDriverName(driverId: string): string {
    return this.drivers.get(driverId)?.name ?? driverId;
  }

  listJobs(state: JobState): Job[] {
    return [...this.jobs.values()].filter((job) => job.state === state);
  }
}
