// The stored data. A row's `revision` counts its changes, so a client can tell which of two copies is newer.

import { publishTo, t, table } from "@curlew/server";
import { zoneList } from "./rooms";

export const zoneFields = {
  id: t.int(),
  city: t.int(),
  name: t.string(),
  // The center.
  lat: t.float(),
  lng: t.float(),
};

export const zones = table(zoneFields, { primaryKey: "id", publish: () => publishTo(zoneList, null) });

export const driverFields = {
  // The subject of the driver's token.
  id: t.string(),
  name: t.string(),
  zone: t.int(),
  revision: t.int(),
  lat: t.float(),
  lng: t.float(),
  headingDegrees: t.int(),
  speedKph: t.int(),
  // When the phone measured the location, by its own clock.
  sampledAtMs: t.int(),
  acceptedCount: t.int(),
  completedCount: t.int(),
  expiredCount: t.int(),
  updatedAtMs: t.int(),
};

export const drivers = table(driverFields, { primaryKey: "id", indexes: { byZone: { fields: ["zone"] } } });

export const jobFields = {
  // The order number, which increases over time.
  id: t.int(),
  zone: t.int(),
  state: t.enum(["open", "assigned", "completed", "expired"]),
  driverId: t.nullable(t.string()),
  revision: t.int(),
  address: t.string(),
  note: t.string(),
  lat: t.float(),
  lng: t.float(),
  feeCents: t.int(),
  createdAtMs: t.int(),
  updatedAtMs: t.int(),
  // When an open or assigned job expires.
  deadlineMs: t.int(),
};

export const jobs = table(jobFields, {
  primaryKey: "id",
  indexes: {
    byZoneState: { fields: ["zone", "state"] },
    byDriver: { fields: ["driverId"] },
  },
});
