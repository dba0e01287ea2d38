// A job's life: open, then assigned, then completed, unless its timeout expires it first.

import type { MutationContext, Row, TaskContext } from "@curlew/server";
import { AppError, mutation, query, t, task } from "@curlew/server";
import { checkCoordinates, requireDriver } from "./drivers";
import { driver, zone } from "./rooms";
import { updateZoneSummary } from "./summaries";
import { drivers, jobs, zones } from "./tables";

type Job = Row<typeof jobs>;
type WriteContext = MutationContext | TaskContext;

const DEFAULT_TIMEOUT_MS = 15 * 60_000;
const MAX_TIMEOUT_MS = 24 * 3_600_000;
const MAX_TEXT_LENGTH = 500;
const PAGE_SIZE = 20;

export function isLive(job: Job): boolean {
  return job.state === "open" || job.state === "assigned";
}

function getTimeoutKey(jobId: number): string {
  return `job:${jobId}`;
}

/** Schedules the job's timeout for its deadline, in place of any earlier one. */
export function scheduleTimeout(ctx: MutationContext, job: Job): void {
  ctx.tasks.schedule(expireJob, { jobId: job.id }, { key: getTimeoutKey(job.id), atMs: job.deadlineMs });
}

function computeDeadline(ctx: MutationContext, timeoutMs: number): number {
  if (timeoutMs < 1 || timeoutMs > MAX_TIMEOUT_MS) {
    throw new AppError("invalid_timeout", `timeoutMs is ${timeoutMs}, expected 1 to ${MAX_TIMEOUT_MS}`);
  }
  return ctx.now + timeoutMs;
}

function describeChange(job: Job) {
  const { revision, driverId, lat, lng, deadlineMs } = job;
  return { jobId: job.id, revision, driverId, lat, lng, deadlineMs, atMs: job.updatedAtMs };
}

/** Moves the job to `state`, counts that for its driver, and tells the zone and the driver. */
function changeState(
  ctx: WriteContext,
  job: Job,
  state: "assigned" | "completed" | "expired",
  driverId: string | null,
  deadlineMs: number,
): Job {
  const updatedAtMs = ctx.now;
  const changed = ctx.db.update(jobs, job.id, {
    state,
    driverId,
    deadlineMs,
    revision: job.revision + 1,
    updatedAtMs,
  });
  updateZoneSummary(ctx, changed);
  const change = describeChange(changed);
  ctx.emit(zone, job.zone, state, change);
  if (driverId !== null) {
    const { revision, acceptedCount, completedCount, expiredCount } = requireDriver(ctx, driverId);
    ctx.db.update(drivers, driverId, {
      acceptedCount: acceptedCount + (state === "assigned" ? 1 : 0),
      completedCount: completedCount + (state === "completed" ? 1 : 0),
      expiredCount: expiredCount + (state === "expired" ? 1 : 0),
      revision: revision + 1,
      updatedAtMs,
    });
    ctx.emit(driver, driverId, state, change);
  }
  return changed;
}

/** Opens a job, which expires unless a driver accepts it within `timeoutMs`. */
export const createJob = mutation({
  args: {
    id: t.int(),
    zone: t.int(),
    address: t.string(),
    note: t.string().default(""),
    lat: t.float(),
    lng: t.float(),
    feeCents: t.int(),
    timeoutMs: t.int().default(DEFAULT_TIMEOUT_MS),
  },
  access: ["dispatcher"],
  handler(ctx, { id, zone: zoneId, address, note, lat, lng, feeCents, timeoutMs }) {
    checkCoordinates(lat, lng);
    if (address.length > MAX_TEXT_LENGTH || note.length > MAX_TEXT_LENGTH) {
      throw new AppError("text_too_long", `address and note may have ${MAX_TEXT_LENGTH} characters each`);
    }
    if (ctx.db.get(zones, zoneId) === null)
      throw new AppError("unknown_zone", `zone ${zoneId} does not exist`);
    const job = ctx.db.insert(jobs, {
      id,
      zone: zoneId,
      state: "open",
      driverId: null,
      revision: 1,
      address,
      note,
      lat,
      lng,
      feeCents,
      createdAtMs: ctx.now,
      updatedAtMs: ctx.now,
      deadlineMs: computeDeadline(ctx, timeoutMs),
    });
    scheduleTimeout(ctx, job);
    ctx.emit(zone, zoneId, "created", describeChange(job));
    return job;
  },
});

/** Assigns an open job to the caller, who promises to complete it within `timeoutMs`. */
export const acceptJob = mutation({
  args: { jobId: t.int(), timeoutMs: t.int().default(DEFAULT_TIMEOUT_MS) },
  access: ["driver"],
  handler(ctx, { jobId, timeoutMs }) {
    const job = ctx.db.get(jobs, jobId);
    if (job?.state !== "open") throw new AppError("not_open", `job ${jobId} is not open`);
    const assigned = changeState(ctx, job, "assigned", ctx.auth.subject, computeDeadline(ctx, timeoutMs));
    scheduleTimeout(ctx, assigned);
    return assigned;
  },
});

/** Completes a job that is assigned to the caller. */
export const completeJob = mutation({
  args: { jobId: t.int() },
  access: ["driver"],
  handler(ctx, { jobId }) {
    const job = ctx.db.get(jobs, jobId);
    if (job?.state !== "assigned" || job.driverId !== ctx.auth.subject) {
      throw new AppError("not_assigned", `job ${jobId} is not assigned to the caller`);
    }
    ctx.tasks.cancel(getTimeoutKey(jobId));
    return changeState(ctx, job, "completed", job.driverId, job.deadlineMs);
  },
});

/** The job's timeout. It need not check the job's state: a replaced or cancelled task never runs. */
export const expireJob = task({
  args: { jobId: t.int() },
  handler(ctx, { jobId }) {
    const job = ctx.db.get(jobs, jobId);
    if (job !== null) changeState(ctx, job, "expired", job.driverId, ctx.task.dueMs);
  },
});

export const getJob = query({
  args: { jobId: t.int() },
  access: ["driver", "dispatcher"],
  handler: (ctx, { jobId }) => ctx.db.get(jobs, jobId),
});

/** The zone's oldest open jobs. */
export const listOpenJobs = query({
  args: { zone: t.int() },
  access: ["driver", "dispatcher"],
  handler: (ctx, { zone }) =>
    ctx.db.scan(jobs, { index: "byZoneState", prefix: [zone, "open"], limit: PAGE_SIZE }),
});

/** The caller's newest jobs. */
export const listDriverJobs = query({
  args: {},
  access: ["driver"],
  handler: (ctx) =>
    ctx.db.scan(jobs, { index: "byDriver", prefix: [ctx.auth.subject], order: "desc", limit: PAGE_SIZE }),
});
