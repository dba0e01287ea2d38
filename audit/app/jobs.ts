// Tasks that are slow, write large records or fall due in bursts. Each counts its runs in a row of its own.
import { mutation, t, table, task } from "@curlew/server";
import { consumeCpu } from "./cpu";

const access = ["teller"];
const args = { id: t.string(), iterationCount: t.int(), size: t.int() };

export const jobRuns = table({ id: t.string(), count: t.int() }, { primaryKey: "id" });
export const jobOutputs = table({ size: t.int(), text: t.string() }, { primaryKey: "size" });

export const runJob = task({
  args,
  handler(ctx, { id, iterationCount, size }) {
    consumeCpu(iterationCount);
    if (size > 0) ctx.db.upsert(jobOutputs, { size, text: id.padEnd(size, crypto.randomUUID()) });
    ctx.db.upsert(jobRuns, { id, count: (ctx.db.get(jobRuns, id)?.count ?? 0) + 1 });
  },
});

/** Returns the id of the caller's pending job, which this one replaces. */
export const replaceJob = mutation({
  args,
  access,
  handler(ctx, job) {
    const key = `job:${ctx.auth.subject}`;
    const replaced = ctx.tasks.get(key)?.args as { id: string } | undefined;
    ctx.tasks.schedule(runJob, job, { key });
    return replaced?.id ?? null;
  },
});

export const scheduleBurst = mutation({
  args: { id: t.string(), count: t.int() },
  access,
  handler(ctx, { id, count }) {
    for (let index = 0; index < count; index++)
      ctx.tasks.schedule(runJob, { id, iterationCount: 0, size: 0 }, { delayMs: 100 });
  },
});
