// The procedures that `interference` adds to the dispatch application. None changes a dispatch row.

import { mutation, query, t, table } from "@curlew/server";
import { jobs } from "./tables";

export const documents = table({ id: t.int(), text: t.string() }, { primaryKey: "id" });

function computeChecksum(iterationCount: number): number {
  let checksum = 0;
  for (let index = 0; index < iterationCount; index++) checksum = (checksum * 31 + index) % 1_000_003;
  return checksum;
}

/** Lets the caller measure how many iterations take a given time. */
export const runIterations = query({
  args: { iterationCount: t.int() },
  access: ["dispatcher"],
  handler: (_ctx, { iterationCount }) => computeChecksum(iterationCount),
});

/** With `isContended`, it first reads the busiest zone's open jobs, which other calls change meanwhile. */
export const storeChecksum = mutation({
  args: { id: t.int(), iterationCount: t.int(), isContended: t.bool() },
  access: ["dispatcher"],
  handler(ctx, { id, iterationCount, isContended }) {
    if (isContended)
      ctx.db.scan(jobs, { index: "byZoneState", prefix: [0, "open"], order: "desc", limit: 20 });
    ctx.db.upsert(documents, { id, text: String(computeChecksum(iterationCount)) });
  },
});

export const storeDocuments = mutation({
  args: { firstId: t.int(), count: t.int(), text: t.string() },
  access: ["dispatcher"],
  handler(ctx, { firstId, count, text }) {
    for (let id = firstId; id < firstId + count; id++)
      ctx.db.upsert(documents, { id, text: `${id} ${ctx.now} ${text}` });
  },
});
