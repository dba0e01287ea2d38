// The live queries of the dashboard: the cities, one city's zones, and those zones' jobs.

import { query, t } from "@curlew/server";
import { zoneSummaries } from "./summaries";
import { drivers, jobs, zones } from "./tables";

/** The cities in order of id. No table holds them, so each has the name of its first zone. */
export const listCities = query({
  args: {},
  access: ["dispatcher"],
  handler(ctx) {
    const names = new Map<number, string>();
    for (const { city, name } of ctx.db.scan(zones, {})) if (!names.has(city)) names.set(city, name);
    return Array.from(names, ([id, name]) => ({ id, name })).sort((left, right) => left.id - right.id);
  },
});

/** It reads all zones, because no index has their city. A watch runs it again only when a zone changes. */
export const listCityZones = query({
  args: { city: t.int() },
  access: ["dispatcher"],
  handler: (ctx, { city }) => ctx.db.scan(zones, {}).filter((zone) => zone.city === city),
});

/** The open, assigned and last ended jobs of the given zones, each with its driver's name. */
export const listBoardJobs = query({
  args: { zones: t.array(t.int()) },
  access: ["dispatcher"],
  handler(ctx, args) {
    const index = "byZoneState";
    const rows = args.zones.flatMap((zone) => [
      ...ctx.db.scan(jobs, { index, prefix: [zone, "open"] }),
      ...ctx.db.scan(jobs, { index, prefix: [zone, "assigned"] }),
      ...(ctx.db.get(zoneSummaries, zone)?.endedJobs ?? []).flatMap(({ id }) => ctx.db.get(jobs, id) ?? []),
    ]);
    return rows.map(({ id, state, address, lat, lng, driverId, updatedAtMs }) => {
      const driverName = driverId === null ? null : (ctx.db.get(drivers, driverId)?.name ?? driverId);
      return { id, state, address, lat, lng, driverId, driverName, updatedAtMs };
    });
  },
});
