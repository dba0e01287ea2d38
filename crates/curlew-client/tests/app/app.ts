// An append-only ledger, for the cluster tests of the Rust and TypeScript clients.

import { AppError, mutation, query, room, t, table } from "@curlew/server";

export const entries = table({ id: t.serial(), value: t.int() }, { primaryKey: "id" });

export const ledger = room({ key: t.string(), events: { appended: t.int() }, access: ["writer"] });

export const append = mutation({
  args: { value: t.int() },
  access: ["writer"],
  handler(ctx, { value }) {
    if (value < 0) throw new AppError("negative", `value is ${value}`, { value });
    ctx.db.insert(entries, { value });
    ctx.emit(ledger, "main", "appended", value);
    return value;
  },
});

export const listValues = query({
  args: {},
  access: ["writer"],
  handler: (ctx) => ctx.db.scan(entries, {}).map((entry) => entry.value),
});

export const echo = query({
  args: { big: t.bigint(), bytes: t.bytes(), count: t.int() },
  access: ["writer"],
  handler: (_ctx, args) => args,
});
