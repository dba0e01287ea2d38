// The rooms, their events, and who may listen.

import { room, t } from "@curlew/server";

const jobChange = t.object({
  jobId: t.int(),
  revision: t.int(),
  driverId: t.nullable(t.string()),
  lat: t.float(),
  lng: t.float(),
  deadlineMs: t.int(),
  atMs: t.int(),
});

/** `zone:ID` gets every change to the zone's jobs, and its drivers' locations. */
export const zone = room({
  key: t.int(),
  events: {
    created: jobChange,
    assigned: jobChange,
    completed: jobChange,
    expired: jobChange,
    moved: t.object({
      driverId: t.string(),
      revision: t.int(),
      lat: t.float(),
      lng: t.float(),
      headingDegrees: t.int(),
      sampledAtMs: t.int(),
      atMs: t.int(),
    }),
  },
  access: ["dispatcher"],
});

/** `zoneList` gets the changes of the table `zones`. */
export const zoneList = room({ key: null, access: ["dispatcher"] });

/** `seeds` is told of each bulk load, whose rows have no events of their own. */
export const seeds = room({ key: null, events: { seeded: t.int() }, access: ["dispatcher"] });

/** `driver:ID` gets every change to the driver's jobs. */
export const driver = room({
  key: t.string(),
  events: { assigned: jobChange, completed: jobChange, expired: jobChange },
  access: (ctx, driverId) => ctx.auth.subject === driverId || ctx.auth.roles.includes("dispatcher"),
});

/** `archive:TABLE` tells copies of the table, such as a search index, which old rows were deleted. */
export const archive = room({
  key: t.string(),
  events: { deleted: t.object({ throughId: t.int(), atMs: t.int() }) },
  access: ["admin"],
});
