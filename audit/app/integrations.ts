// An action, a presence and a rate limit. Each records its runs in a table, which the audit exports at the end.
import { AppError, action, mutation, presence, t, table } from "@curlew/server";

const access = ["teller"];

export const orders = table(
  { id: t.string(), nonce: t.string(), isCancelled: t.bool(), responses: t.array(t.json()) },
  { primaryKey: "id" },
);
export const presenceChanges = table(
  { id: t.serial(), subject: t.string(), isOnline: t.bool() },
  { primaryKey: "id" },
);
export const limitedCalls = table({ id: t.serial(), timeMs: t.int() }, { primaryKey: "id" });

export const chargeOrder = action({
  args: { id: t.string(), nonce: t.string(), url: t.string() },
  retry: { maxAttempts: 3, backoffMs: 50 },
  timeoutMs: 1000,
  request: (_ctx, { id, nonce, url }) => ({ url, body: JSON.stringify({ id, nonce }) }),
  handler(ctx, { id }, response) {
    const stored = { status: response.status, receipt: response.text(), isUncertain: response.isUncertain };
    ctx.db.update(orders, id, { responses: [...(ctx.db.get(orders, id)?.responses ?? []), stored] });
  },
});

/** Each run draws another `nonce`, so a request identifies the run that scheduled it. */
export const placeOrder = mutation({
  args: { id: t.string(), url: t.string(), delayMs: t.int(), shouldReject: t.bool() },
  access,
  handler(ctx, { id, url, delayMs, shouldReject }) {
    const nonce = crypto.randomUUID();
    ctx.db.insert(orders, { id, nonce, isCancelled: false, responses: [] });
    ctx.tasks.schedule(chargeOrder, { id, nonce, url }, { key: `order:${id}`, delayMs });
    if (shouldReject) throw new AppError("rejected", `order ${id} has shouldReject`);
  },
});

export const cancelOrder = mutation({
  args: { id: t.string() },
  access,
  handler(ctx, { id }) {
    if (ctx.tasks.cancel(`order:${id}`)) ctx.db.update(orders, id, { isCancelled: true });
  },
});

export const driverPresence = presence({
  roles: ["driver"],
  graceMs: 100,
  onOnline: (ctx, subject) => ctx.db.insert(presenceChanges, { subject, isOnline: true }),
  onOffline: (ctx, subject) => ctx.db.insert(presenceChanges, { subject, isOnline: false }),
});

export const runLimited = mutation({
  access,
  rateLimit: { count: 3, windowMs: 2000 },
  handler: (ctx) => void ctx.db.insert(limitedCalls, { timeMs: ctx.now }),
});
