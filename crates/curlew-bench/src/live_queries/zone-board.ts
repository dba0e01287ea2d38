// The query that `live-queries` adds to the dispatch application.

import { query, t } from "@curlew/server";
import { drivers, jobs } from "./tables";

const METERS_PER_DEGREE = 111_000;

/** Up to `limit` of the zone's drivers, and as many of its oldest open jobs, each joined with one driver. */
export const getZoneBoard = query({
  args: { zone: t.int(), limit: t.int() },
  access: ["dispatcher"],
  handler(ctx, { zone, limit }) {
    const zoneDrivers = ctx.db.scan(drivers, { index: "byZone", prefix: [zone], limit });
    const openJobs = ctx.db.scan(jobs, { index: "byZoneState", prefix: [zone, "open"], limit });
    return {
      jobs: openJobs.map(({ id, address, lat, lng, feeCents }) => {
        const driver = zoneDrivers[id % zoneDrivers.length];
        const degrees = driver ? Math.abs(driver.lat - lat) + Math.abs(driver.lng - lng) : 0;
        const distanceMeters = Math.floor(degrees * METERS_PER_DEGREE);
        return { id, address, feeCents, driverName: driver?.name ?? null, distanceMeters };
      }),
      drivers: zoneDrivers.map(({ id, revision, name, lat, lng }) => ({ id, revision, name, lat, lng })),
    };
  },
});
