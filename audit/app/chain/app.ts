// The application of the recovery and persistence audits. Each commit appends an entry that names its parent, so an
// entry identifies its whole history, also when two epochs use the same sequence numbers.
import {
  type MutationContext,
  mutation,
  type QueryContext,
  query,
  room,
  t,
  table,
  task,
} from "@curlew/server";

const TICK_INTERVAL_MS = 100;
const BLOB_COUNT = 100;

const fields = {
  position: t.int(),
  nonce: t.string(),
  parent: t.string(),
  operationId: t.string(),
  timeMs: t.int(),
};
export const entries = table(
  { id: t.serial(), ...fields },
  { primaryKey: "id", indexes: { byPosition: { fields: ["position"] } } },
);
export const blobs = table({ id: t.int(), text: t.string() }, { primaryKey: "id" });

const events = { appended: t.object({ id: t.int(), ...fields }) };
export const chain = room({ key: null, events, access: "public" });
/** Gets each event of `chain` again in the same record, so the two differ only inside a record. */
export const mirror = room({ key: null, events, access: "public" });

function getHead(ctx: QueryContext) {
  return ctx.db.scan(entries, { index: "byPosition", order: "desc", limit: 1 })[0] ?? null;
}

function appendEntry(ctx: MutationContext, operationId: string) {
  const head = getHead(ctx);
  const link = { position: (head?.position ?? 0) + 1, nonce: crypto.randomUUID(), parent: head?.nonce ?? "" };
  const entry = ctx.db.insert(entries, { ...link, operationId, timeMs: ctx.now });
  ctx.emit(chain, null, "appended", entry);
  ctx.emit(mirror, null, "appended", entry);
  return entry;
}

export const tick = task({ args: {}, handler: (ctx) => void appendEntry(ctx, `tick-${ctx.task.dueMs}`) });

export const startTicks = mutation({
  args: {},
  access: "public",
  handler(ctx) {
    ctx.tasks.schedule(tick, {}, { key: "tick", everyMs: TICK_INTERVAL_MS });
    return appendEntry(ctx, "startTicks");
  },
});

/** `uuidCount` grows the log, so that nodes write checkpoints and discard old entries. */
export const append = mutation({
  args: { operationId: t.string(), uuidCount: t.int() },
  access: "public",
  handler(ctx, { operationId, uuidCount }) {
    const entry = appendEntry(ctx, operationId);
    const text = Array.from({ length: uuidCount }, () => crypto.randomUUID()).join("");
    ctx.db.upsert(blobs, { id: entry.position % BLOB_COUNT, text });
    return entry;
  },
});

export const readHead = query({ args: {}, access: "public", handler: getHead });
