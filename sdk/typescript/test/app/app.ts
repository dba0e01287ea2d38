// A published table, for the tests of live lists and React hooks.

import { AppError, mutation, publishTo, query, room, t, table } from "@curlew/server";

const fields = { id: t.int(), shop: t.int(), title: t.string() };

export const shop = room({ key: t.int(), access: ["writer"] });

export const orders = table(fields, {
  primaryKey: "id",
  indexes: { byShop: { fields: ["shop", "title"] }, byTitle: { fields: ["title"] } },
  publish: (row) => publishTo(shop, row.shop),
});

export const saveOrder = mutation({
  args: fields,
  access: ["writer"],
  handler(ctx, row) {
    if (row.shop < 0) throw new AppError("unknown_shop", `shop is ${row.shop}`);
    ctx.db.upsert(orders, row);
  },
});

export const deleteOrder = mutation({
  args: { id: t.int() },
  access: ["writer"],
  handler: (ctx, { id }) => ctx.db.delete(orders, id),
});

export const listOrders = query({
  args: { shop: t.int(), limit: t.int().default(1_000) },
  access: ["writer"],
  handler: (ctx, args) => ctx.db.scan(orders, { index: "byShop", prefix: [args.shop], limit: args.limit }),
});

export const listAllOrders = query({
  args: {},
  access: ["writer"],
  handler: (ctx) => ctx.db.scan(orders, { index: "byTitle", order: "desc" }),
});

export const countOrders = query({ access: ["writer"], handler: (ctx) => ctx.db.count(orders) });

export const listOrdersAfter = query({
  args: { id: t.bigint() },
  access: ["writer"],
  handler: (ctx, { id }) => ctx.db.scan(orders, { from: Number(id) + 1 }),
});

/** Reads the caller only once the order exists. */
export const describeOrder = query({
  args: { id: t.int() },
  access: ["writer"],
  handler(ctx, { id }) {
    const order = ctx.db.get(orders, id);
    if (order?.title === "") throw new AppError("empty_title", `order ${id} has no title`);
    return order && `${order.title} for ${ctx.auth.subject}`;
  },
});

export const getTime = query({ access: ["writer"], handler: (ctx) => ctx.now });
