// The application in restored-by-0.3.0.tar.gz, a data directory of release 0.3.0.

import { mutation, t, table, task } from "@curlew/server";

export const notes = table({ id: t.serial(), text: t.string() }, { primaryKey: "id" });

export const addNote = mutation({
  args: { text: t.string() },
  handler: (ctx, { text }) => ctx.db.insert(notes, { text }).id,
});

export const runOnMonday = task({ cron: "0 0 */1 * MON", handler() {} });
export const runOnThursday = task({ cron: "0 0 */1 * THU", handler() {} });
