// Append-only ledgers, for the clients' cluster tests and their conformance suite.

import { AppError, mutation, query, room, t, table } from "@curlew/server";

const ledgerKey = t.string().default("main");

export const entries = table(
  { id: t.serial(), key: t.string(), value: t.int() },
  { primaryKey: "id", indexes: { byKey: { fields: ["key"] } } },
);

export const ledger = room({ key: t.string(), events: { appended: t.int() }, access: ["writer"] });

export const append = mutation({
  args: { key: ledgerKey, value: t.int() },
  access: ["writer"],
  handler(ctx, { key, value }) {
    if (value < 0) throw new AppError("negative", `value is ${value}`, { value });
    ctx.db.insert(entries, { key, value });
    ctx.emit(ledger, key, "appended", value);
    return value;
  },
});

export const listValues = query({
  args: { key: ledgerKey },
  access: ["writer"],
  handler: (ctx, { key }) =>
    ctx.db.scan(entries, { index: "byKey", prefix: [key] }).map((entry) => entry.value),
});

export const echo = query({
  args: { big: t.bigint(), bytes: t.bytes(), count: t.int() },
  access: ["writer"],
  handler: (_ctx, args) => args,
});
