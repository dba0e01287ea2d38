// Popular npm packages, each used in a procedure. `scripts/test` installs them, and runs `curlew test` here.

import { mutation, publishTo, query, room, t, table } from "@curlew/server";
import { addBusinessDays, format } from "date-fns";
import Decimal from "decimal.js";
import { cellToParent, gridDisk, latLngToCell } from "h3-js";
import { cloneDeep, groupBy, sortBy } from "lodash-es";
import { DateTime, Duration } from "luxon";
import { nanoid } from "nanoid";
import { v4, v5, v7 } from "uuid";
import { z } from "zod";

const order = z.object({ callback: z.url(), email: z.email() });

export const validateOrder = query({
  args: { callback: t.string() },
  handler: (_, { callback }) => order.safeParse({ callback, email: "ann@example.com" }).success,
});

export const createIds = mutation({
  handler: () => ({ v4: v4(), v5: v5("example.com", v5.DNS), v7: v7(), nanoid: nanoid() }),
});

export const formatTimes = query({
  handler: () => [
    DateTime.now().toISO(),
    DateTime.now().setZone("America/New_York").toFormat("ccc d LLL yyyy, HH:mm ZZ"),
    DateTime.fromISO("2030-03-30T12:00", { zone: "Europe/Paris" }).plus({ days: 1 }).toISO(),
    DateTime.now().setZone("Mars/Olympus").invalidReason,
    format(addBusinessDays(new Date(), 4), "EEEE yyyy-MM-dd"),
  ],
});

const getTokyoDate = (timeMs: number) =>
  DateTime.fromMillis(timeMs, { zone: "Asia/Tokyo" }).toISODate() ?? "invalid";
const FIRST_DATE = getTokyoDate(0);

export const day = room({ key: t.string() });
export const jobs = table(
  { id: t.int(), dueMs: t.int() },
  {
    primaryKey: "id",
    publish({ dueMs }) {
      const { isValid } = DateTime.fromMillis(dueMs, { zone: "Europe/Berlin" });
      if (!isValid) throw new RangeError("luxon does not know Europe/Berlin");
      return publishTo(day, getTokyoDate(dueMs));
    },
  },
);

export const addJob = mutation({
  handler: (ctx) => [FIRST_DATE, getTokyoDate(ctx.db.insert(jobs, { id: 1, dueMs: 20 * 3_600_000 }).dueMs)],
});

export const findCells = query({
  handler() {
    const cell = latLngToCell(37.3615593, -122.0553238, 7);
    return [cell, cellToParent(cell, 5), gridDisk(cell, 1).length];
  },
});

export const computeTotals = query({
  handler: () => [
    new Decimal("0.1").plus("0.2").toString(),
    cloneDeep(groupBy(sortBy([3, 1, 2]), (number) => number % 2)),
  ],
});

export const formatDuration = query({
  args: { hours: t.float(), format: t.string(), signMode: t.enum(["negative", "all"]).default("negative") },
  handler: (_, { hours, format, signMode }) =>
    Duration.fromObject({ hours }).toFormat(format, { floor: false, signMode }),
});

export const describeDuration = query({
  handler() {
    const duration = Duration.fromMillis(5_400_000);
    try {
      return duration.toHuman();
    } catch (error) {
      return [duration.toFormat("h:mm"), String(error)];
    }
  },
});
