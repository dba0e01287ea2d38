// Rows and tasks whose state after any record follows from the calls that were acknowledged.

import { mutation, t, table, task } from "@curlew/server";

export const items = table({ id: t.int(), text: t.string() }, { primaryKey: "id" });
export const notes = table({ id: t.serial(), text: t.string() }, { primaryKey: "id" });

export const remind = task({ args: { text: t.string() }, handler() {} });

export const putItem = mutation({
  args: { id: t.int(), text: t.string() },
  handler(ctx, { id, text }) {
    ctx.db.upsert(items, { id, text });
    ctx.tasks.schedule(remind, { text }, { key: String(id), delayMs: 86_400_000 });
  },
});

export const deleteItems = mutation({
  handler(ctx) {
    for (const { id } of ctx.db.scan(items, { limit: 1000 })) {
      ctx.db.delete(items, id);
      ctx.tasks.cancel(String(id));
    }
  },
});

export const addNote = mutation({
  args: { text: t.string() },
  handler: (ctx, { text }) => ctx.db.insert(notes, { text }).id,
});

export const deleteNote = mutation({
  args: { id: t.int() },
  handler(ctx, { id }) {
    ctx.db.delete(notes, id);
  },
});

export const revokeSubject = mutation({
  args: { subject: t.string() },
  handler(ctx, { subject }) {
    ctx.revoke(subject);
  },
});
