// A table with a field of each orderable type. Each write also sends the room `journal` the result
// of every list's query, so that a test knows those results at the end of each record.

import { type MutationContext, mutation, query, room, t, table } from "@curlew/server";
import { VERSION } from "./version";

const ORDER_FIELDS = ["amount", "hash", "title", "weight", "state", "isOpen", "id"];
const RULE_COUNT = 3;
const access = ["writer"];

const key = { id: t.bigint(), part: t.bytes() };
const fields = {
  ...key,
  shelf: t.int(),
  /** Differs for each write. */
  revision: t.int(),
  amount: t.nullable(t.bigint()),
  hash: t.nullable(t.bytes()),
  title: t.string(),
  weight: t.float(),
  state: t.enum(["open", "assigned", "closed"]),
  isOpen: t.bool(),
};

/** Each version hides other rows, so a deploy both narrows and widens the query. */
const isVisible = (row: { revision: number }, version: number) => row.revision % 5 !== version % RULE_COUNT;
const createView = (row: object) => ({ ...row, version: VERSION });

export const closures = table({ id: t.int() }, { primaryKey: "id" });

export const journal = room({ key: null, events: { written: t.json() }, access });

export const items = table(fields, {
  primaryKey: ["id", "part"],
  indexes: {
    ...Object.fromEntries(ORDER_FIELDS.map((field) => [`by_${field}`, { fields: [field] }])),
    // A new index makes the deploy read the stored rows first.
    ...(VERSION % 2 === 1 ? { byRevision: { fields: ["revision"] } } : {}),
  },
});

/** A top list has the last three rows of shelves 0 and 1. The other kind has every row. */
function readItems(ctx: Pick<MutationContext, "db">, field: string, isTop: boolean, version: number) {
  const rows = ctx.db.scan(items, { index: `by_${field}`, order: isTop ? "desc" : "asc" });
  const visibleRows = rows.filter((row) => isVisible(row, version) && (!isTop || row.shelf < 2));
  return isTop ? visibleRows.slice(0, 3) : visibleRows;
}

export const listItems = query({
  args: { field: t.enum(ORDER_FIELDS), isTop: t.bool() },
  access: (ctx, { isTop }) => isTop || ctx.db.get(closures, 2) === null,
  handler: (ctx, { field, isTop }) => readItems(ctx, field, isTop, VERSION).map(createView),
});

export const writeItems = mutation({
  args: { upserts: t.array(t.object(fields)), deletes: t.array(t.object(key)) },
  access,
  handler(ctx, { upserts, deletes }) {
    for (const row of upserts) ctx.db.upsert(items, row);
    for (const { id, part } of deletes) ctx.db.delete(items, [id, part]);
    const listRevisions = (field: string, isTop: boolean) =>
      Array.from({ length: RULE_COUNT }, (_, version) =>
        readItems(ctx, field, isTop, version).map((row) => row.revision),
      );
    const results = ORDER_FIELDS.flatMap((field) =>
      [false, true].map((isTop) => [`${field} ${isTop}`, listRevisions(field, isTop)]),
    );
    ctx.emit(journal, null, "written", Object.fromEntries(results));
  },
});

export const setShelfClosed = mutation({
  args: { id: t.int(), isClosed: t.bool() },
  access,
  handler(ctx, { id, isClosed }) {
    if (isClosed) ctx.db.upsert(closures, { id });
    else ctx.db.delete(closures, id);
  },
});
