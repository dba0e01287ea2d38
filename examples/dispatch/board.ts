// What a dispatcher's page loads. Each query starts one of its live lists.

import { query, t } from "@curlew/server";
import { drivers, jobs, zones } from "./tables";

/** The zones in order of id, starting at `fromId`. */
export const listZones = query({
  args: { fromId: t.int().default(0), limit: t.int().default(40) },
  access: ["driver", "dispatcher"],
  handler: (ctx, { fromId, limit }) => ctx.db.scan(zones, { from: fromId, limit }),
});

/** The drivers of the given zones. */
export const listZoneDrivers = query({
  args: { zones: t.array(t.int()) },
  access: ["dispatcher"],
  handler: (ctx, args) => args.zones.flatMap((id) => ctx.db.scan(drivers, { index: "byZone", prefix: [id] })),
});

/** The open and assigned jobs of the given zones. */
export const listLiveJobs = query({
  args: { zones: t.array(t.int()) },
  access: ["dispatcher"],
  handler: (ctx, args) =>
    args.zones.flatMap((id) => [
      ...ctx.db.scan(jobs, { index: "byZoneState", prefix: [id, "open"] }),
      ...ctx.db.scan(jobs, { index: "byZoneState", prefix: [id, "assigned"] }),
    ]),
});
