// The queries that clients watch. `src/check/watched_queries.rs` predicts each result and each refusal.
import { AppError, type QueryContext, query, t } from "@curlew/server";
import { jobs, notes, zones } from "./app";
import { VERSION } from "./version";

const common = { args: { key: t.int() }, access: ["user"] };
const order = VERSION >= 3 ? { index: "byDriver" } : {};

// The label makes a row large enough for a patch to be smaller than the whole list.
function scanJobs(ctx: QueryContext, options: object) {
  return ctx.db
    .scan(jobs, { ...order, ...options } as object)
    .map((job) => ({ ...job, label: "x".repeat(24) }));
}

export const joinNotes = query({
  ...common,
  handler: (ctx) =>
    ctx.db.scan(notes).map(({ id, owner, mention, pin }) => ({
      id,
      driver: ctx.db.get(jobs, owner ?? mention ?? pin ?? -1)?.driver ?? null,
    })),
});

export const sumZones = query({
  ...common,
  handler: (ctx) => ctx.db.scan(zones).reduce((sum, zone) => sum + zone.count, 0),
});

export const listTopJobs = query({
  ...common,
  handler: (ctx, { key }) => scanJobs(ctx, { order: key % 2 === 0 ? "asc" : "desc", limit: 1 + (key % 3) }),
});

export const listJobRange = query({
  ...common,
  handler: (ctx, { key }) => scanJobs(ctx, { from: key, to: key + 2 }),
});

export const getJob = query({ ...common, handler: (ctx, { key }) => ctx.db.get(jobs, key) });

// Version 3 removes it.
export const countJobs = VERSION === 3 ? null : query({ ...common, handler: (ctx) => ctx.db.count(jobs) });

// A subject ends with a digit.
const getCallerNumber = (ctx: QueryContext) => Number(ctx.auth.subject?.slice(-1));

export const listOwnJobs = query({
  ...common,
  handler(ctx) {
    const remainder = getCallerNumber(ctx) % 3;
    return scanJobs(ctx, {}).filter((job) => job.driver % 3 === remainder);
  },
});

// Its watchers share a run until the job exists.
export const getViewer = query({
  ...common,
  handler: (ctx, { key }) => (ctx.db.get(jobs, key) === null ? null : getCallerNumber(ctx)),
});

export const requireDriver = query({
  ...common,
  handler(ctx, { key }) {
    const job = ctx.db.get(jobs, key);
    if (job === null) throw new AppError("open", `job ${key} has no driver`);
    return job.driver;
  },
});

export const readTime = query({
  ...common,
  handler: (ctx, { key }) => ({ timeMs: ctx.now, job: ctx.db.get(jobs, key) }),
});

// A caller loses it to one job, or in version 4 to one driver. Version 3 admits every user.
export const getGuardedCount = query({
  ...common,
  access:
    VERSION === 3
      ? common.access
      : (ctx, { key }) =>
          ctx.db.count(jobs, { ...order, prefix: [(getCallerNumber(ctx) + key) % 6] } as object) === 0,
  handler: (ctx, { key }) => ctx.db.get(zones, key % 3)?.count ?? 0,
});
