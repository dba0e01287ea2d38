// What `national` adds to the dispatch application: customers who track a driver.

import { mutation, room, t } from "@curlew/server";
import { checkCoordinates, requireDriver } from "./drivers";
import { zone } from "./rooms";
import { drivers } from "./tables";

const sample = { lat: t.float(), lng: t.float(), headingDegrees: t.int(), sampledAtMs: t.int() };

/** `tracking:ID` gets the driver's positions. */
export const tracking = room({
  key: t.string(),
  events: { moved: t.object({ driverId: t.string(), revision: t.int(), ...sample, atMs: t.int() }) },
  access: ["customer"],
});

/** As `updateLocation`, but it also emits to the caller's tracking room. */
export const reportPosition = mutation({
  args: { ...sample, speedKph: t.int() },
  access: ["driver"],
  handler(ctx, { speedKph, ...position }) {
    checkCoordinates(position.lat, position.lng);
    const { id, revision } = requireDriver(ctx, ctx.auth.subject);
    const row = ctx.db.update(drivers, id, {
      ...position,
      speedKph,
      revision: revision + 1,
      updatedAtMs: ctx.now,
    });
    const event = { driverId: id, revision: row.revision, ...position, atMs: ctx.now };
    ctx.emit(zone, row.zone, "moved", event);
    ctx.emit(tracking, id, "moved", event);
    return row;
  },
});
