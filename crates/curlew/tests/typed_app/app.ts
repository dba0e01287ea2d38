// Every kind of type, and names that need escaping, for the tests of `curlew test` and `curlew codegen`.

import { mutation, publishTo, query, room, t, table, task } from "@curlew/server";

export const shelf = room({
  name: "s",
  key: t.bool(),
  events: { "sold out": t.int(), moved: t.string() },
  access: "public",
});
export const lobby = room({ key: null, events: { opened: t.object({}) } });
export const untyped = room({ access: (ctx, key) => ctx.auth.claims.team === key });

export const items = table(
  {
    shop: t.string(),
    code: t.bigint(),
    state: t.enum(["new", 'say "old"\\']).default("new"),
    photo: t.nullable(t.bytes()),
    sizes: t.array(t.nullable(t.object({ "width-cm": t.float(), from: t.bool().default(true) }))).default([]),
    extra: t.json().default(null),
  },
  { primaryKey: ["shop", "code"], publish: () => publishTo(shelf, true) },
);

export const putItem = mutation({
  args: items.fields,
  returns: t.row(items),
  access: "public",
  handler: (ctx, item) => ctx.db.upsert(items, item),
});

export const list = query({
  args: { from: t.int().default(5), getHTTPStatus: t.nullable(t.int()).default(7) },
  returns: t.array(t.nullable(t.int())),
  access: "public",
  handler: (_, { from, getHTTPStatus }) => [from, getHTTPStatus],
});

const crash = mutation({
  handler(ctx) {
    ctx.db.insert(items, { shop: "lost", code: 0n });
    throw new RangeError("a bug");
  },
});

export { crash as delete };

let callCount = 0;
export const countCalls = query({ handler: () => [++callCount, Math.random(), Date.now()] });

export const flaky = task({
  retry: { maxAttempts: 3, backoffMs: 100 },
  handler(ctx) {
    if (ctx.task.attempt < 3) throw new Error("not yet");
    ctx.emit(lobby, null, "opened", {});
  },
});
