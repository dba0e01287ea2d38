// One city's zones, drivers and jobs, from four live queries.

import { type CurlewClient, LiveQuery, type StalenessMonitor } from "@curlew/client";
import type { Driver, Job, Zone } from "./model.ts";

/** The city at the end of one committed record. */
export interface Board {
  zones: readonly Zone[];
  drivers: readonly Driver[];
  jobs: readonly Job[];
  unassignedExpiredCount: number;
  seq: number;
}

/** Calls `onBoard` with each new state of `city`, until the returned function is called. */
export function watchBoard(
  client: CurlewClient,
  monitor: StalenessMonitor,
  city: number,
  onBoard: (board: Board) => void,
): () => void {
  const zoneQuery = new LiveQuery<Zone[]>(client, { name: "listCityZones", args: { city } });
  let watchedZones: readonly Zone[] | undefined;
  let unsubscribeFunctions: (() => void)[] = [];
  const unwatchZones = () => {
    for (const unsubscribe of unsubscribeFunctions) unsubscribe();
  };

  const watchZones = (zones: readonly Zone[]) => {
    const args = { zones: zones.map(({ id }) => id) };
    const driverQuery = new LiveQuery<Driver[]>(client, { name: "listZoneDrivers", args });
    const jobQuery = new LiveQuery<Job[]>(client, { name: "listBoardJobs", args });
    const expiredQuery = new LiveQuery<number>(client, { name: "countUnassignedExpiredJobs", args });
    const reportBoard = () => {
      const [drivers, jobs] = [driverQuery.getSnapshot(), jobQuery.getSnapshot()];
      const expired = expiredQuery.getSnapshot();
      // Only live results are of one state. Otherwise the page keeps the last board, which the monitor marks as stale.
      if (drivers.status !== "live" || jobs.status !== "live" || expired.status !== "live") return;
      const seq = Math.max(drivers.seq, jobs.seq, expired.seq);
      onBoard({
        zones,
        drivers: drivers.committedResult ?? [],
        jobs: jobs.committedResult ?? [],
        unassignedExpiredCount: expired.committedResult ?? 0,
        seq,
      });
    };
    unwatchZones();
    watchedZones = zones;
    unsubscribeFunctions = [driverQuery, jobQuery, expiredQuery].map((query) =>
      monitor.watchList(query, reportBoard),
    );
    reportBoard();
  };

  const unwatchCity = monitor.watchList(zoneQuery, () => {
    const { committedResult: zones } = zoneQuery.getSnapshot();
    if (zones && zones !== watchedZones) watchZones(zones);
  });
  return () => {
    unwatchCity();
    unwatchZones();
  };
}
