// One public room of texts, for the tests of streams and proxies.

import { AppError, mutation, query, room, t, table } from "@curlew/server";

export const feed = room({ key: null, events: { posted: t.string() }, access: "public" });

export const posts = table({ id: t.serial(), text: t.string() }, { primaryKey: "id" });

export const postText = mutation({
  args: { text: t.string() },
  access: "public",
  handler(ctx, { text }) {
    ctx.db.insert(posts, { text });
    ctx.emit(feed, null, "posted", text);
  },
});

export const getLastText = query({
  access: "public",
  handler: (ctx) => ctx.db.scan(posts, { order: "desc", limit: 1 })[0]?.text ?? null,
});

export const readAsStaff = query({ access: ["staff"], handler: () => null });

export const throwError = query({
  access: "public",
  handler() {
    throw new AppError("failed", "this query always fails");
  },
});
