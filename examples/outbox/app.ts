// Orders whose notifications leave through an outbox. `worker.py` sends them.

import { type MutationContext, mutation, query, room, t, table } from "@curlew/server";

const BATCH_SIZE = 32;
const FIRST_RETRY_DELAY_MS = 1000;
const MAX_RETRY_DELAY_MS = 60 * 60 * 1000;

export const orders = table({ id: t.serial(), customer: t.string(), item: t.string() }, { primaryKey: "id" });

/** A row stays until the receiver has accepted it. Its `id` lets the receiver recognize a repetition. */
export const outbox = table(
  {
    id: t.string(),
    recipient: t.string(),
    text: t.string(),
    dueMs: t.int(),
    failureCount: t.int().default(0),
  },
  { primaryKey: "id", indexes: { byDueTime: { fields: ["dueMs"] } } },
);

/** Its event only wakes the worker early, so a missed one loses nothing. */
export const outboxSignal = room({ key: null, events: { enqueued: t.object({}) }, access: ["worker"] });

function enqueueNotification(ctx: MutationContext, recipient: string, text: string): void {
  ctx.db.insert(outbox, { id: crypto.randomUUID(), recipient, text, dueMs: ctx.now });
  ctx.emit(outboxSignal, null, "enqueued", {});
}

/** The order and its notification commit together or not at all. */
export const placeOrder = mutation({
  args: { item: t.string() },
  returns: t.row(orders),
  access: ["customer"],
  handler(ctx, { item }) {
    const order = ctx.db.insert(orders, { customer: ctx.auth.subject, item });
    enqueueNotification(ctx, order.customer, `Order ${order.id} is confirmed`);
    return order;
  },
});

/** `skippedIds` are the notifications that the worker is still sending. */
export const listDueNotifications = query({
  args: { skippedIds: t.array(t.string()).default([]) },
  returns: t.array(t.row(outbox)),
  access: ["worker"],
  handler(ctx, { skippedIds }) {
    const skipped = new Set(skippedIds);
    const due = ctx.db.scan(outbox, {
      index: "byDueTime",
      to: ctx.now + 1,
      limit: skipped.size + BATCH_SIZE,
    });
    return due.filter(({ id }) => !skipped.has(id));
  },
});

/** A failed notification is postponed, so that it does not hold up the others. */
export const recordAttempt = mutation({
  args: { id: t.string(), isDelivered: t.bool() },
  returns: t.bool(),
  access: ["worker"],
  handler(ctx, { id, isDelivered }) {
    const notification = ctx.db.get(outbox, id);
    if (notification === null || isDelivered) return ctx.db.delete(outbox, id);
    const delayMs = Math.min(FIRST_RETRY_DELAY_MS * 2 ** notification.failureCount, MAX_RETRY_DELAY_MS);
    ctx.db.update(outbox, id, { dueMs: ctx.now + delayMs, failureCount: notification.failureCount + 1 });
    return false;
  },
});
