// The part of the application whose calls rarely conflict, so that a leader runs their backlog in parallel.
// It has no journal: the checker orders its calls by `seq` (see curlew_audit/market_model.py).
import {
  AppError,
  type MutationContext,
  mutation,
  publishTo,
  query,
  type Row,
  room,
  t,
  table,
  task,
} from "@curlew/server";
import { consumeCpu } from "./cpu";
import { hasInvalidIndex, version } from "./schema-version";

const SHELF_COUNT = 1000;
const ITEM_COUNT = 2000;
const SHELF_CAPACITY = 4;
const AISLE_COUNT = 4;
const HIDDEN_PRICE_PERIOD = 5;
const PRICE_RANGE = 100;
const RELEASE_PERIOD_MS = 500;
const CALL_ITERATION_COUNT = 3000;

// Each deploy replaces the price index with one of other fields, which a backfill must build.
const byPrice = `byPrice${version}`;
const priceFields = version % 2 ? ["price"] : ["price", "id"];

export const aisle = room({ key: t.int(), access: ["teller"] });
export const releases = room({
  key: null,
  events: { released: t.object({ id: t.int(), holder: t.string(), dueMs: t.int(), price: t.int() }) },
  access: ["teller"],
});

export const shelves = table({ id: t.int() }, { primaryKey: "id" });
export const items = table(
  {
    id: t.int(),
    shelf: t.ref(shelves, { onDelete: "cascade" }),
    price: t.int(),
    code: t.nullable(t.string()),
    twin: t.nullable(t.ref(() => items, { onDelete: "setNull" })),
  },
  {
    primaryKey: "id",
    indexes: {
      byShelf: { fields: ["shelf"] },
      byCode: { fields: ["code"], unique: true },
      [byPrice]: { fields: priceFields },
      ...(hasInvalidIndex ? { byUniqueShelf: { fields: ["shelf"], unique: true } } : {}),
    },
    publish: (row) => (isVisible(row) ? publishTo(aisle, row.shelf % AISLE_COUNT, toView(row)) : null),
  },
);
export const holds = table({ item: t.ref(items) }, { primaryKey: "item" });
export const receipts = table({ id: t.serial() }, { primaryKey: "id" });

/** Filled by imports. Its size makes a backfill last long enough for a fault to interrupt it. */
export const parcels = table(
  { id: t.int(), price: t.int(), text: t.string() },
  { primaryKey: "id", indexes: { [byPrice]: { fields: priceFields } } },
);

const isVisible = (row: Row<typeof items>) => row.price % HIDDEN_PRICE_PERIOD !== 0;
const toView = ({ id, price, twin }: Row<typeof items>) => ({ id, price, twin });

function defineOperation(
  args: object,
  // biome-ignore lint/suspicious/noExplicitAny: each operation declares its own arguments in `args`.
  handler: (ctx: MutationContext, args: any) => unknown,
) {
  return mutation({
    args: { operationId: t.string(), ...args },
    access: ["teller"],
    handler(ctx, given) {
      // A burst of short calls would end before a worker had started.
      consumeCpu(CALL_ITERATION_COUNT);
      return handler(ctx, given);
    },
  });
}

export const fillMarket = defineOperation({}, (ctx) => {
  for (let id = 0; id < SHELF_COUNT; id++) ctx.db.insert(shelves, { id });
  for (let id = 0; id < ITEM_COUNT; id++)
    ctx.db.insert(items, { id, shelf: id % SHELF_COUNT, price: id * 51 });
});

export const putShelf = defineOperation({ id: t.int() }, (ctx, { id }) => ctx.db.upsert(shelves, { id }).id);
export const dropShelf = defineOperation({ id: t.int() }, (ctx, { id }) => ctx.db.delete(shelves, id));

/** Counts a range and then writes into it, which shows a phantom or write skew. */
export const putItem = defineOperation({ row: t.row(items) }, (ctx, { row }) => {
  const count = ctx.db.count(items, { index: "byShelf", prefix: [row.shelf] });
  if (count >= SHELF_CAPACITY) throw new AppError("full", `shelf ${row.shelf} has ${count} items`);
  ctx.db.upsert(items, row);
  return count;
});

export const movePrice = defineOperation({ source: t.int(), target: t.int(), amount: t.int() }, (ctx, args) =>
  [
    [args.source, -args.amount],
    [args.target, args.amount],
  ].map(
    ([id, change]) => ctx.db.update(items, id, { price: (ctx.db.get(items, id)?.price ?? 0) + change }).price,
  ),
);

export const takeItem = defineOperation({ from: t.int(), order: t.enum(["asc", "desc"]) }, (ctx, args) => {
  const { from, order } = args;
  const [row] = ctx.db.scan(items, { index: byPrice, from, to: from + PRICE_RANGE, order, limit: 1 });
  if (row) ctx.db.delete(items, row.id);
  return row;
});

export const releaseHold = task({
  args: { id: t.int(), holder: t.string() },
  handler(ctx, args) {
    consumeCpu(CALL_ITERATION_COUNT);
    ctx.db.delete(holds, args.id);
    const price = ctx.db.get(items, args.id)?.price ?? 0;
    ctx.emit(releases, null, "released", { ...args, dueMs: ctx.task.dueMs, price });
  },
});

/** The holds of one period are due at the same time, which gives the leader a backlog of tasks. */
export const holdItem = defineOperation({ id: t.int() }, (ctx, { id, operationId: holder }) => {
  ctx.db.insert(holds, { item: id });
  const atMs = ctx.now - (ctx.now % RELEASE_PERIOD_MS) + 2 * RELEASE_PERIOD_MS;
  ctx.tasks.schedule(releaseHold, { id, holder }, id % 2 ? { atMs } : { atMs, key: `hold:${id}` });
  return atMs;
});

export const issueReceipt = defineOperation({}, (ctx) => ctx.db.insert(receipts, {}).id);

export const runSlowly = mutation({
  args: { iterationCount: t.int() },
  access: ["teller"],
  handler: (_ctx, { iterationCount }) => consumeCpu(iterationCount),
});

export const readPrices = query({
  args: { from: t.int() },
  access: ["teller"],
  handler: (ctx, { from }) => ctx.db.scan(items, { index: byPrice, from, to: from + PRICE_RANGE }),
});

export const readAisle = query({
  args: { id: t.int() },
  access: ["teller"],
  handler: (ctx, { id }) =>
    ctx.db
      .scan(items, {})
      .filter((row) => isVisible(row) && row.shelf % AISLE_COUNT === id)
      .map(toView),
});

export const countParcels = query({
  args: { from: t.int(), to: t.int() },
  handler: (ctx, range) => ({ version, count: ctx.db.count(parcels, { index: byPrice, ...range }) }),
});
