// The application that the simulator runs. `src/check/model.rs` predicts each of its results and events.
import {
  AppError,
  type MutationContext,
  mutation,
  type OnDelete,
  publishTo,
  query,
  room,
  type TaskContext,
  t,
  table,
  task,
} from "@curlew/server";
import { VERSION } from "./version";

export * from "./watched";

const access = ["user"];

export const zones = table({ id: t.int(), count: t.int() }, { primaryKey: "id" });

export const jobs = table(
  { id: t.int(), driver: t.int(), ...(VERSION >= 2 ? { priority: t.int().default(-1) } : {}) },
  { primaryKey: "id", indexes: VERSION >= 3 ? { byDriver: { fields: ["driver"], unique: true } } : {} },
);

const referToJob = (onDelete: OnDelete) => t.nullable(VERSION >= 4 ? t.ref(jobs, { onDelete }) : t.int());

export const notes = table(
  { id: t.int(), owner: referToJob("cascade"), mention: referToJob("setNull"), pin: referToJob("restrict") },
  {
    primaryKey: "id",
    // Each version puts a note into another room, so a deploy changes the lists without a write.
    publish(row) {
      const job = row.owner ?? row.mention ?? row.pin;
      return job === null ? null : publishTo(zone, (job + VERSION) % 3);
    },
  },
);

export const zone = room({
  key: t.int(),
  events: { changed: t.object({ count: t.int(), padding: t.string() }) },
  // A guest loses each room to one job, or in version 4 to one driver. Version 3 admits no guest.
  access:
    VERSION === 3
      ? access
      : (ctx, id) => {
          if (ctx.auth.roles.includes("user")) return true;
          const number = Number(ctx.auth.subject) + id;
          if (VERSION < 3) return ctx.db.get(jobs, number % 6) === null;
          return ctx.db.count(jobs, { index: "byDriver", prefix: [number] } as object) === 0;
        },
});

// Each change depends on the previous one in its zone, so a lost or repeated one shows in all that follow.
function changeZone(ctx: Pick<MutationContext, "db" | "emit">, id: number, paddingBytes = 0): number {
  const count = (ctx.db.get(zones, id)?.count ?? 0) + 1;
  ctx.db.upsert(zones, { id, count });
  ctx.emit(zone, id, "changed", { count, padding: "x".repeat(paddingBytes) });
  return count;
}

// Tells the checker that an attempt runs. It does not read the time, which would change how a slow task commits.
function reportAttempt({ task }: TaskContext): void {
  console.debug(`${task.key ?? ""} ${task.dueMs} ${task.attempt}`);
}

export const expireJob = task({
  args: { job: t.int() },
  retry: { maxAttempts: 3, backoffMs: 50 },
  handler(ctx, { job }) {
    for (const { id, owner, mention, pin } of VERSION < 4 ? ctx.db.scan(notes) : []) {
      if ([owner, mention, pin].includes(job)) ctx.db.delete(notes, id);
    }
    ctx.db.delete(jobs, job);
    changeZone(ctx, job % 3);
  },
});

export const tick = task({
  args: { zone: t.int(), failureCount: t.int() },
  retry: { maxAttempts: 3, backoffMs: 50 },
  handler(ctx, { zone, failureCount }) {
    reportAttempt(ctx);
    changeZone(ctx, zone);
    if (ctx.task.attempt <= failureCount) throw new AppError("failed", "this attempt fails");
  },
});

export const sweep = task({
  ...(VERSION % 2 === 0 ? { cron: `*/${VERSION / 2} * * * * *`, timeZone: "Asia/Kathmandu" } : {}),
  retry: { maxAttempts: 3, backoffMs: 50 },
  handler(ctx) {
    reportAttempt(ctx);
    changeZone(ctx, 0);
  },
});

// Without references it checks the job itself, so that most deploys of them find valid rows.
export const putNote = mutation({
  args: { id: t.int(), field: t.enum(["owner", "mention", "pin"]), job: t.int() },
  access,
  handler(ctx, { id, field, job }) {
    const isValid = VERSION >= 4 || ctx.db.get(jobs, job) !== null;
    ctx.db.upsert(notes, { id, [field]: isValid ? job : null });
    return ctx.now;
  },
});

// It writes and emits before it can throw, so that a rejection has effects to undo.
export const acceptJob = mutation({
  args: { job: t.int(), driver: t.int(), delayMs: t.int() },
  access,
  handler(ctx, { job, driver, delayMs }) {
    const count = changeZone(ctx, job % 3);
    ctx.tasks.schedule(expireJob, { job }, { key: `job:${job}`, delayMs });
    if (ctx.db.get(jobs, job)) throw new AppError("taken", `job ${job} has a driver`);
    ctx.db.insert(jobs, { id: job, driver, ...(VERSION >= 2 ? { priority: job } : {}) });
    return count;
  },
});

export const completeJob = mutation({
  args: { job: t.int() },
  access,
  handler(ctx, { job }) {
    if (!ctx.db.delete(jobs, job)) throw new AppError("open", `job ${job} has no driver`);
    ctx.tasks.cancel(`job:${job}`);
    return changeZone(ctx, job % 3);
  },
});

// A mutation that writes nothing.
export const getDriver = mutation({
  args: { job: t.int() },
  access,
  handler: (ctx, { job }) => ctx.db.get(jobs, job)?.driver ?? null,
});

export const post = mutation({
  args: { zones: t.array(t.int()), paddingBytes: t.int() },
  access,
  handler: (ctx, { zones, paddingBytes }) => zones.map((id) => changeZone(ctx, id, paddingBytes)),
});

// Version 2 narrows its argument, so a call that committed under version 1 is invalid when it is retried.
export const labelZone = mutation({
  args: { zone: t.int(), label: VERSION >= 2 ? t.enum(["urgent"]) : t.string() },
  access,
  handler: (ctx, { zone }) => changeZone(ctx, zone),
});

export const closeZone = mutation({ access: ["dispatcher"], handler: (ctx) => changeZone(ctx, 0) });

export const auditZone = mutation({
  access: (ctx) => ctx.db.get(zones, -1) !== null,
  handler: (ctx) => changeZone(ctx, 0),
});

export const revokeListeners = mutation({
  access,
  handler(ctx) {
    ctx.revoke("listener");
    return null;
  },
});

export const scheduleTick = mutation({
  args: { zone: t.int(), everyMs: t.int(), failureCount: t.int() },
  access,
  handler(ctx, { zone, everyMs, failureCount }) {
    const recurrence = everyMs === 1000 ? { cron: "* * * * * *" } : { everyMs };
    ctx.tasks.schedule(tick, { zone, failureCount }, { key: `tick:${zone}`, ...recurrence });
    return null;
  },
});

export const readState = query({
  args: {},
  access,
  handler: (ctx) => ({
    version: VERSION,
    counts: [0, 1, 2].map((id) => ctx.db.get(zones, id)?.count ?? 0),
    // The index shows any row that a backfill missed.
    jobs: ctx.db
      .scan(jobs, (VERSION >= 3 ? { index: "byDriver" } : {}) as object)
      .sort((first, second) => first.id - second.id)
      .map((row) => [row.id, row.driver, row.priority ?? -1]),
    notes: ctx.db.scan(notes).map((row) => [row.id, row.owner, row.mention, row.pin]),
  }),
});
