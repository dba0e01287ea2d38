// What the dashboard shows of each zone's ended jobs. Counting or sorting the jobs themselves would read them all.

import type { MutationContext, Row, TaskContext } from "@curlew/server";
import { query, t, table } from "@curlew/server";
import type { jobs } from "./tables";

/** The number of ended jobs that the board shows for each zone. */
const ENDED_JOB_LIMIT = 6;

export const zoneSummaries = table(
  {
    zone: t.int(),
    // A job that expires while it is assigned counts for its driver.
    unassignedExpiredCount: t.int(),
    // The jobs that ended last, newest first.
    endedJobs: t.array(t.object({ id: t.int(), atMs: t.int() })),
  },
  { primaryKey: "zone" },
);

/** Adds `job` to its zone's summary, if it has ended. */
export function updateZoneSummary(ctx: MutationContext | TaskContext, job: Row<typeof jobs>): void {
  if (job.state !== "completed" && job.state !== "expired") return;
  const summary = ctx.db.get(zoneSummaries, job.zone);
  const endedJobs = [{ id: job.id, atMs: job.updatedAtMs }, ...(summary?.endedJobs ?? [])];
  const fields = {
    unassignedExpiredCount: (summary?.unassignedExpiredCount ?? 0) + (job.driverId === null ? 1 : 0),
    endedJobs: endedJobs.sort((left, right) => right.atMs - left.atMs).slice(0, ENDED_JOB_LIMIT),
  };
  if (summary === null) ctx.db.insert(zoneSummaries, { zone: job.zone, ...fields });
  else ctx.db.update(zoneSummaries, job.zone, fields);
}

/** The number of jobs of the given zones that expired without a driver. */
export const countUnassignedExpiredJobs = query({
  args: { zones: t.array(t.int()) },
  access: ["dispatcher"],
  handler: (ctx, { zones }) =>
    zones.reduce((sum, zone) => sum + (ctx.db.get(zoneSummaries, zone)?.unassignedExpiredCount ?? 0), 0),
});
