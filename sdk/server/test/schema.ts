// Compile-time tests of references, `publish` and cron schedules.

import { type MutationContext, publishTo, type Row, room, t, table, task } from "../src/index.js";

const shops = table({ code: t.string() }, { primaryKey: "code" });
const slots = table({ day: t.int(), hour: t.int() }, { primaryKey: ["day", "hour"] });
const shop = room({
  key: t.string(),
  access: (ctx, code): boolean => ctx.db.count(orders, { index: "byShop", prefix: [code] }) > 0,
});

const orders = table(
  {
    id: t.serial(),
    shop: t.ref(shops, { onDelete: "cascade" }),
    parent: t.nullable(t.ref(() => orders, { onDelete: "setNull" })),
    cook: t.ref<string>(() => cooks),
  },
  {
    primaryKey: "id",
    indexes: { byShop: { fields: ["shop"] } },
    publish: (row) => (row.parent === null ? publishTo(shop, row.shop, { id: row.id }) : null),
  },
);
const cooks = table({ name: t.string() }, { primaryKey: "name", publish: () => [publishTo(shop, "all")] });

export const order: Row<typeof orders> = { id: 1, shop: "a", parent: 2, cook: "ann" };
// @ts-expect-error: the key of shops is a string.
export const wrongOrder: Row<typeof orders> = { ...order, shop: 1 };
// @ts-expect-error: a reference needs a key of one field.
t.ref(slots);
// @ts-expect-error: there is no such action.
t.ref(shops, { onDelete: "ignore" });
// @ts-expect-error: the room's key is a string.
table({ id: t.int() }, { primaryKey: "id", publish: (row) => publishTo(shop, row.id) });
// @ts-expect-error: the row has no such field.
table({ id: t.int() }, { primaryKey: "id", publish: (row) => publishTo(shop, row.shop) });
// @ts-expect-error: an address is not a target.
table({ id: t.int() }, { primaryKey: "id", publish: () => "shop:a" });

export function scanByReference(ctx: MutationContext): void {
  ctx.db.scan(orders, { index: "$ref:cook", prefix: ["ann"], from: 1 });
  // @ts-expect-error: the key of cooks is a string.
  ctx.db.scan(orders, { index: "$ref:cook", prefix: [1] });
}

const report = task({ cron: "0 9 * * MON", timeZone: "Europe/Paris", handler() {} });

export function scheduleReports(ctx: MutationContext): void {
  ctx.tasks.schedule(report, {}, { key: "daily", cron: "0 9 * * *", timeZone: "Asia/Tokyo" });
  ctx.tasks.schedule(report, {}, { delayMs: 0, everyMs: 1_000 });
  // @ts-expect-error: cron excludes everyMs.
  ctx.tasks.schedule(report, {}, { cron: "0 9 * * *", everyMs: 1 });
  // @ts-expect-error: timeZone requires cron.
  ctx.tasks.schedule(report, {}, { delayMs: 1, timeZone: "UTC" });
}
