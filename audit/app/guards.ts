// The part of the application that refuses callers: withdrawn access, narrowed arguments and paused procedures.
import { type MutationContext, mutation, query, room, t, table, task } from "@curlew/server";
import { version } from "./schema-version";

const access = ["teller"];

export const grants = table({ subject: t.string() }, { primaryKey: "subject" });
export const runCounts = table({ name: t.string(), count: t.int() }, { primaryKey: "name" });

/** Gets an event of every journal entry. */
export const vault = room({
  key: null,
  events: { committed: t.object({ position: t.int(), nonce: t.string() }) },
  access: (ctx) => ctx.db.get(grants, ctx.auth.subject ?? "") !== null,
});

export const setGrant = mutation({
  args: { subject: t.string(), isGranted: t.bool() },
  access,
  handler(ctx, { subject, isGranted }) {
    if (isGranted) ctx.db.upsert(grants, { subject });
    else ctx.db.delete(grants, subject);
  },
});

function countRun(ctx: MutationContext, name: string): number {
  return ctx.db.upsert(runCounts, { name, count: (ctx.db.get(runCounts, name)?.count ?? 0) + 1 }).count;
}

/** Each deploy makes the arguments of all earlier calls invalid. */
export const runVersioned = mutation({
  args: { version: t.enum([`v${version}`]) },
  access,
  handler: (ctx) => countRun(ctx, "runVersioned"),
});

export const runForbidden = mutation({
  access: ["nobody"],
  handler: (ctx) => countRun(ctx, "runForbidden"),
});

export const runDenied = mutation({
  access: (ctx) => ctx.db.get(grants, "nobody") !== null,
  handler: (ctx) => countRun(ctx, "runDenied"),
});

export const runPausable = mutation({ access, handler: (ctx) => countRun(ctx, "runPausable") });

export const pausableTask = task({
  cron: "* * * * * *",
  timeZone: "UTC",
  handler: (ctx) => countRun(ctx, "pausableTask"),
});

export const readRunCounts = query({
  access,
  handler: (ctx) => Object.fromEntries(ctx.db.scan(runCounts, {}).map((row) => [row.name, row.count])),
});

export const readIdentity = query({ access, handler: (ctx) => ctx.auth });
export const echoIdentity = mutation({ access, handler: (ctx) => ctx.auth });
