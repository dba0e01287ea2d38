// Bulk loading, export and retention. These declare no `access`, so only an admin may call them.

import { mutation, query, t, task } from "@curlew/server";
import { isLive, scheduleTimeout } from "./jobs";
import { archive, seeds } from "./rooms";
import { updateZoneSummary } from "./summaries";
import { driverFields, drivers, jobFields, jobs, zoneFields, zones } from "./tables";

const DEFAULT_DELETION_INTERVAL_MS = 100;

export const seedZones = mutation({
  args: { rows: t.array(t.object(zoneFields)) },
  handler(ctx, { rows }) {
    for (const row of rows) ctx.db.insert(zones, row);
  },
});

export const seedDrivers = mutation({
  args: { rows: t.array(t.object(driverFields)) },
  handler(ctx, { rows }) {
    for (const row of rows) ctx.db.insert(drivers, row);
    ctx.emit(seeds, null, "seeded", rows.length);
  },
});

/** Inserts jobs, and schedules the timeouts of the live ones. */
export const seedJobs = mutation({
  args: { rows: t.array(t.object(jobFields)) },
  handler(ctx, { rows }) {
    for (const row of rows) {
      ctx.db.insert(jobs, row);
      if (isLive(row)) scheduleTimeout(ctx, row);
      updateZoneSummary(ctx, row);
    }
    ctx.emit(seeds, null, "seeded", rows.length);
  },
});

/** The drivers with ids from `fromId` up to but not including `toId`. */
export const exportDrivers = query({
  args: { fromId: t.string(), toId: t.string() },
  handler: (ctx, { fromId, toId }) => ctx.db.scan(drivers, { from: fromId, to: toId }),
});

/** The jobs with ids from `fromId` up to but not including `toId`. */
export const exportJobs = query({
  args: { fromId: t.int(), toId: t.int() },
  handler: (ctx, { fromId, toId }) => ctx.db.scan(jobs, { from: fromId, to: toId }),
});

const retentionArgs = { retentionMs: t.int(), batchSize: t.int() };

/** Deletes up to `batchSize` jobs in order of id, and stops at one that is live or newer than `retentionMs`. */
export const deleteOldJobs = task({
  args: retentionArgs,
  handler(ctx, { retentionMs, batchSize }) {
    let throughId: number | null = null;
    for (const job of ctx.db.scan(jobs, { limit: batchSize })) {
      if (isLive(job) || job.createdAtMs > ctx.now - retentionMs) break;
      ctx.db.delete(jobs, job.id);
      throughId = job.id;
    }
    if (throughId !== null) ctx.emit(archive, "jobs", "deleted", { throughId, atMs: ctx.now });
  },
});

/** Starts deleting a batch of old jobs every `intervalMs`, or changes how. */
export const setRetention = mutation({
  args: { ...retentionArgs, intervalMs: t.int().default(DEFAULT_DELETION_INTERVAL_MS) },
  handler(ctx, { intervalMs, ...args }) {
    ctx.tasks.schedule(deleteOldJobs, args, { key: "retention", everyMs: intervalMs });
  },
});
