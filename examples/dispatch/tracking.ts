// What a customer sees of one job.

import { query, t } from "@curlew/server";
import { drivers, jobs } from "./tables";

/**
 * The job's progress, or `null` if it does not exist. A dispatcher may track any job, and a customer only the job
 * that the token's subject names. The result has the driver's first name and location only while the job is
 * assigned, and never the driver's id, the fee or the note.
 */
export const trackJob = query({
  args: { jobId: t.int() },
  access: ({ auth }, { jobId }) =>
    auth.roles.includes("dispatcher") || (auth.roles.includes("customer") && auth.subject === `job:${jobId}`),
  handler(ctx, { jobId }) {
    const job = ctx.db.get(jobs, jobId);
    if (job === null) return null;
    const { id, state, driverId, address, lat, lng, createdAtMs, updatedAtMs, deadlineMs } = job;
    const row = state === "assigned" && driverId !== null ? ctx.db.get(drivers, driverId) : null;
    const driver = row && {
      firstName: row.name.trim().split(/\s/)[0],
      lat: row.lat,
      lng: row.lng,
      headingDegrees: row.headingDegrees,
    };
    return { id, state, address, lat, lng, createdAtMs, updatedAtMs, deadlineMs, driver };
  },
});
