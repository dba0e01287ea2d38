// The application of the live-query audit. Its one mutation overwrites rows, so the replies alone give each state.
import { AppError, mutation, type QueryContext, query, t, table } from "@curlew/server";

// Each deploy raises it in its copy.
const VERSION = 0;
const common = { args: { key: t.int() }, access: ["auditor"] };

const jobFields = { id: t.int(), zone: t.int(), driver: t.string(), merchant: t.int(), fee: t.int() };
export const jobs = table(jobFields, {
  primaryKey: "id",
  indexes: { byZone: { fields: ["zone", "driver", "fee"] }, byDriver: { fields: ["driver"] } },
});
export const merchants = table({ id: t.int(), name: t.string() }, { primaryKey: "id" });
export const bans = table({ id: t.int(), subject: t.string() }, { primaryKey: "id" });

export const writeRows = mutation({
  args: {
    writes: t.array(t.object({ table: t.enum(["jobs", "merchants", "bans"]), id: t.int(), row: t.json() })),
  },
  access: common.access,
  handler(ctx, { writes }) {
    for (const { table, id, row } of writes) {
      const target = { jobs, merchants, bans }[table];
      if (row === null) ctx.db.delete(target, id);
      else ctx.db.upsert(target, row as never);
    }
    return null;
  },
});

const addFees = (ctx: QueryContext, zone: number) =>
  ctx.db.scan(jobs, { index: "byZone", prefix: [zone] }).reduce((sum, job) => sum + job.fee, 0);

export const listOpenJobs = query({
  ...common,
  handler: (ctx, { key }) =>
    ctx.db
      .scan(jobs, { index: "byZone", prefix: [key, ""], order: "desc", limit: 3 })
      .map((job) => ({ ...job, merchantName: ctx.db.get(merchants, job.merchant)?.name ?? null })),
});

export const listOwnJobs = query({
  ...common,
  handler: (ctx) => ctx.db.scan(jobs, { index: "byDriver", prefix: [ctx.auth.subject ?? ""] }),
});

export const sumFees = query({ ...common, handler: (ctx, { key }) => addFees(ctx, key) });

export const countOpenJobs = query({
  ...common,
  handler: (ctx, { key }) => ctx.db.count(jobs, { index: "byZone", prefix: [key, ""] }),
});

export const getViewer = query({
  ...common,
  handler: (ctx, { key }) => (ctx.db.get(jobs, key)?.driver ? ctx.auth.subject : null),
});

export const requireJob = query({
  ...common,
  handler(ctx, { key }) {
    const job = ctx.db.get(jobs, key);
    if (job === null) throw new AppError("missing", `job ${key} does not exist`);
    return job;
  },
});

export const sumGuardedFees = query({
  ...common,
  access: (ctx, { key }) => ctx.db.get(bans, key)?.subject !== ctx.auth.subject,
  handler: (ctx, { key }) => addFees(ctx, key),
});

export const getVersion = query({ ...common, handler: () => VERSION });

export const sumFeesSlowly = query({
  ...common,
  handler(ctx, { key }) {
    for (let index = 0; index < 1_000_000; index++);
    return addFees(ctx, key);
  },
});

export const listPaddedJobs = query({
  ...common,
  handler: (ctx) => [
    ...ctx.db.scan(jobs),
    ...Array.from({ length: 2000 }, (_, index) => `${index}`.padEnd(100)),
  ],
});
