// A query whose access function exceeds its time limit while the row `key` does not exist.

import { mutation, query, t, table } from "@curlew/server";

export const grants = table({ key: t.string() }, { primaryKey: "key" });

export const setGrant = mutation({
  args: { key: t.string(), isGranted: t.bool() },
  access: ["writer"],
  handler(ctx, { key, isGranted }) {
    if (isGranted) ctx.db.insert(grants, { key });
    else ctx.db.delete(grants, key);
  },
});

export const readGuarded = query({
  args: { key: t.string() },
  access(ctx, { key }) {
    const isGranted = Boolean(ctx.db.get(grants, key));
    while (!isGranted);
    return true;
  },
  handler: () => 7,
});
