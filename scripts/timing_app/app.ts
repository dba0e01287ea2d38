// One procedure for each feature that `scripts/time_features.py` times. Keys are drawn at random.

import { type Infer, mutation, publishTo, query, room, t, table, task } from "@curlew/server";

const ROW_COUNT = 20_000;
const LARGE_ROW_COUNT = 200;
const NAME_PREFIX = "tenant/region/department/".repeat(8);

const itemFields = { id: t.int(), group: t.int(), title: t.string(), price: t.float() };
const itemType = t.object(itemFields);
const indexes = { byGroup: { fields: ["group"] } } as const;

export const items = table(itemFields, { primaryKey: "id", indexes });
export const documents = table({ id: t.int(), body: t.json() }, { primaryKey: "id" });
export const files = table(
  { path: t.string(), alias: t.string(), size: t.int() },
  { primaryKey: "path", indexes: { byAlias: { fields: ["alias"], unique: true } } },
);
export const parents = table({ id: t.serial() }, { primaryKey: "id" });
export const children = table(
  { id: t.serial(), parent: t.ref(parents, { onDelete: "cascade" }) },
  { primaryKey: "id", indexes: { byParent: { fields: ["parent"] } } },
);
export const imported = table(itemFields, { primaryKey: "id", indexes });

export const channel = room({ key: t.int(), events: { posted: t.string() }, access: ["user"] });
export const liveItems = table(itemFields, { primaryKey: "id", publish: () => publishTo(channel, 0) });

const access = ["user"];
const counted = { count: t.int() };

const drawIndex = (count: number): number => Math.floor(Math.random() * count);
const formatPath = (index: number): string => `${NAME_PREFIX}${index}`;
const createItem = (id: number): Infer<typeof itemType> => ({
  id,
  group: drawIndex(100),
  title: `the title of item ${id}`,
  price: Math.random(),
});

/** Calls `visit` with `count` consecutive row indexes from a random start. */
function visitRandomRange(count: number, visit: (index: number) => void): void {
  const start = drawIndex(ROW_COUNT - count);
  for (let index = start; index < start + count; index++) visit(index);
}

export const seedRows = mutation({
  args: { part: t.int(), body: t.json() },
  handler(ctx, { part, body }) {
    for (let id = part * 1000; id < (part + 1) * 1000; id++) {
      ctx.db.insert(items, createItem(id));
      ctx.db.insert(files, { path: formatPath(id), alias: crypto.randomUUID(), size: 0 });
      if (id % (ROW_COUNT / LARGE_ROW_COUNT) === 0) {
        ctx.db.insert(documents, { id: id / (ROW_COUNT / LARGE_ROW_COUNT), body });
      }
    }
  },
});

export const getItem = query({ access, handler: (ctx) => ctx.db.get(items, drawIndex(ROW_COUNT)) });

export const getFile = query({
  access,
  handler: (ctx) => ctx.db.get(files, formatPath(drawIndex(ROW_COUNT))),
});

export const getDocument = query({
  access,
  handler: (ctx) => ctx.db.get(documents, drawIndex(LARGE_ROW_COUNT)),
});

export const scanItems = query({
  args: counted,
  access,
  handler: (ctx, { count }) => ctx.db.scan(items, { index: "byGroup", from: drawIndex(40), limit: count }),
});

export const countItems = query({
  args: counted,
  access,
  handler: (ctx, { count }) => ctx.db.count(items, { to: count }),
});

export const runLoop = query({
  args: counted,
  access,
  handler(_, { count }) {
    let sum = 0;
    for (let index = 0; index < count; index++) sum += index;
    return sum;
  },
});

export const returnText = mutation({ args: { text: t.string() }, access, handler: (_, { text }) => text });

export const updateItems = mutation({
  args: counted,
  access,
  handler: (ctx, { count }) =>
    visitRandomRange(count, (id) => ctx.db.update(items, id, { group: drawIndex(100) })),
});

export const putItems = mutation({
  args: { rows: t.array(itemType) },
  access,
  handler(ctx, { rows }) {
    for (const row of rows) ctx.db.upsert(items, { ...row, price: Math.random() });
  },
});

export const updateFiles = mutation({
  args: counted,
  access,
  handler: (ctx, { count }) =>
    visitRandomRange(count, (index) =>
      ctx.db.update(files, formatPath(index), { alias: crypto.randomUUID() }),
    ),
});

export const putDocument = mutation({
  args: { body: t.json() },
  access,
  handler(ctx, { body }) {
    ctx.db.upsert(documents, { id: drawIndex(LARGE_ROW_COUNT), body });
  },
});

export const emitEvents = mutation({
  args: { count: t.int(), roomCount: t.int(), text: t.string() },
  access,
  handler(ctx, { count, roomCount, text }) {
    for (let index = 0; index < count; index++) ctx.emit(channel, index % roomCount, "posted", text);
  },
});

export const putLiveItems = mutation({
  args: counted,
  access,
  handler: (ctx, { count }) => visitRandomRange(count, (id) => ctx.db.upsert(liveItems, createItem(id))),
});

/** Inserts a parent with `count` children, and deletes the oldest parent with its children. */
export const replaceParent = mutation({
  args: counted,
  access,
  handler(ctx, { count }) {
    const [oldest] = ctx.db.scan(parents, { limit: 1 });
    if (oldest) ctx.db.delete(parents, oldest.id);
    const { id } = ctx.db.insert(parents, {});
    for (let index = 0; index < count; index++) ctx.db.insert(children, { parent: id });
  },
});

export const postLater = task({ handler: (ctx) => ctx.emit(channel, 0, "posted", "due") });

export const scheduleDueTasks = mutation({
  args: counted,
  access,
  handler(ctx, { count }) {
    for (let index = 0; index < count; index++) ctx.tasks.schedule(postLater, {}, { delayMs: 0 });
  },
});

export const replaceTasks = mutation({
  args: counted,
  access,
  handler: (ctx, { count }) =>
    visitRandomRange(count, (id) => ctx.tasks.schedule(postLater, {}, { key: `${id}`, delayMs: 3_600_000 })),
});
