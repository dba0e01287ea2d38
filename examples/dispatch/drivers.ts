// Drivers and their locations.

import type { MutationContext, Row, TaskContext } from "@curlew/server";
import { AppError, mutation, query, t } from "@curlew/server";
import { zone } from "./rooms";
import { drivers } from "./tables";

export function requireDriver(
  ctx: MutationContext | TaskContext,
  driverId: string | null,
): Row<typeof drivers> {
  const row = driverId === null ? null : ctx.db.get(drivers, driverId);
  if (row === null) throw new AppError("unknown_driver", `driver ${driverId} does not exist`);
  return row;
}

export function checkCoordinates(lat: number, lng: number): void {
  if (!(Math.abs(lat) <= 90 && Math.abs(lng) <= 180)) {
    throw new AppError(
      "invalid_coordinates",
      `lat is ${lat} and lng is ${lng}, expected within ±90 and ±180`,
    );
  }
}

/** Stores the caller's location, and shows it to the dispatchers of the caller's zone. */
export const updateLocation = mutation({
  args: { lat: t.float(), lng: t.float(), headingDegrees: t.int(), speedKph: t.int(), sampledAtMs: t.int() },
  access: ["driver"],
  handler(ctx, { lat, lng, headingDegrees, speedKph, sampledAtMs }) {
    checkCoordinates(lat, lng);
    const row = requireDriver(ctx, ctx.auth.subject);
    const revision = row.revision + 1;
    const atMs = ctx.now;
    ctx.emit(zone, row.zone, "moved", {
      driverId: row.id,
      revision,
      lat,
      lng,
      headingDegrees,
      sampledAtMs,
      atMs,
    });
    return ctx.db.update(drivers, row.id, {
      lat,
      lng,
      headingDegrees,
      speedKph,
      sampledAtMs,
      revision,
      updatedAtMs: atMs,
    });
  },
});

/** A dispatcher may read any driver, and a driver only their own row. */
export const getDriver = query({
  args: { driverId: t.string() },
  access: ["driver", "dispatcher"],
  handler(ctx, { driverId }) {
    const { subject, roles } = ctx.auth;
    if (subject !== driverId && !roles.includes("dispatcher") && !roles.includes("admin")) {
      throw new AppError("forbidden", `only a dispatcher may read driver ${driverId}`);
    }
    return ctx.db.get(drivers, driverId);
  },
});
