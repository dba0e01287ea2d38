// What a dispatcher's page loads. It joins the zones' rooms with `getBoard`, and applies their events.

import { query, t } from "@curlew/server";
import { drivers, jobs, zones } from "./tables";

/** The zones in order of id, starting at `fromId`. */
export const listZones = query({
  args: { fromId: t.int().default(0), limit: t.int().default(40) },
  access: ["driver", "dispatcher"],
  handler: (ctx, { fromId, limit }) => ctx.db.scan(zones, { from: fromId, limit }),
});

/** The given zones, with their drivers and their open and assigned jobs. */
export const getBoard = query({
  args: { zones: t.array(t.int()) },
  access: ["dispatcher"],
  handler: (ctx, { zones: zoneIds }) => ({
    zones: zoneIds.flatMap((id) => ctx.db.get(zones, id) ?? []),
    drivers: zoneIds.flatMap((id) => ctx.db.scan(drivers, { index: "byZone", prefix: [id] })),
    jobs: zoneIds.flatMap((id) => [
      ...ctx.db.scan(jobs, { index: "byZoneState", prefix: [id, "open"] }),
      ...ctx.db.scan(jobs, { index: "byZoneState", prefix: [id, "assigned"] }),
    ]),
  }),
});
