// The application of the stored fixtures. It uses every kind of stored data, and nothing in it changes with time.

import { AppError, mutation, publishTo, query, room, t, table, task } from "@curlew/server";

const YEAR_2200_MS = 7_258_118_400_000;

export const shop = room({ key: t.int(), events: { stocked: t.object({ count: t.int() }) } });

export const shops = table(
  { id: t.serial(), name: t.string() },
  { primaryKey: "id", indexes: { byName: { fields: ["name"], unique: true } } },
);

export const articles = table(
  {
    code: t.string(),
    batch: t.bigint(),
    shop: t.ref(shops, { onDelete: "cascade" }),
    state: t.enum(["new", "sold"]).default("new"),
    price: t.float(),
    isFragile: t.bool(),
    note: t.nullable(t.string()),
    image: t.bytes(),
    sizes: t.array(t.object({ width: t.int() })),
    extra: t.json(),
  },
  {
    primaryKey: ["code", "batch"],
    indexes: { byShop: { fields: ["shop", "price"] }, byNote: { fields: ["note"] } },
    publish: (row) => publishTo(shop, row.shop),
  },
);

export const restock = task({ args: { name: t.string(), count: t.int().default(1) }, handler() {} });

export const openShop = mutation({
  args: { name: t.string(), articleCount: t.int() },
  handler(ctx, { name, articleCount }) {
    const { id } = ctx.db.insert(shops, { name });
    for (let index = 0; index < articleCount; index++) {
      ctx.db.insert(articles, {
        code: `${name}\0é${index % 3}`,
        batch: 2n ** 62n - BigInt(index),
        shop: id,
        price: 1.25 - index,
        isFragile: index % 2 === 0,
        note: index % 3 === 0 ? null : `note ${index}`,
        image: Uint8Array.of(0, 255, index),
        sizes: [{ width: -index }],
        extra: { tags: [name, 1.5, null] },
      });
    }
    ctx.emit(shop, id, "stocked", { count: articleCount });
    ctx.tasks.schedule(restock, { name }, { key: `once:${name}`, atMs: YEAR_2200_MS });
    ctx.tasks.schedule(
      restock,
      { name },
      { key: `cron:${name}`, cron: "0 3 1 1 *", timeZone: "Europe/Oslo" },
    );
    return id;
  },
});

export const closeShop = mutation({
  args: { name: t.string() },
  handler(ctx, { name }) {
    const [row] = ctx.db.scan(shops, { index: "byName", prefix: [name] });
    if (row === undefined) throw new AppError("unknown_shop", `no shop is named ${name}`);
    ctx.db.delete(shops, row.id);
    ctx.tasks.cancel(`once:${name}`);
    ctx.tasks.cancel(`cron:${name}`);
    ctx.revoke(`owner of ${name}`);
  },
});

/** The outcome of a call without a token holds its address group. */
export const visit = mutation({ access: "public", handler() {} });

/** Reads every table through each of its trees, and the tasks without the times that move. */
export const readContents = query({
  handler: (ctx) => ({
    shops: ctx.db.scan(shops, { index: "byName" }).map(({ id, name }) => {
      const { cron, timeZone } = ctx.tasks.get(`cron:${name}`) ?? {};
      return { id, name, once: ctx.tasks.get(`once:${name}`), cron, timeZone };
    }),
    shopCount: ctx.db.count(shops, {}),
    articles: ctx.db.scan(articles, {}),
    pricesByShop: ctx.db.scan(articles, { index: "byShop" }).map(({ price }) => price),
    notes: ctx.db.scan(articles, { index: "byNote" }).map(({ note }) => note),
  }),
});
