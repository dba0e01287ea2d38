// Actions and presence, which only some seeds and scenarios deploy. They share no table with the rest.
import { AppError, action, type MutationContext, presence, t, table, task } from "@curlew/server";

const ORDER_COUNT = 40;

export const orders = table(
  {
    id: t.string(),
    /** Whether `ctx.tasks.cancel` has returned true for its charge. */
    isCancelled: t.bool().default(false),
    /** The status and `isUncertain` of each committed run of the handler. */
    responses: t.array(t.json()).default([]),
  },
  { primaryKey: "id" },
);

/** Each subject's committed callbacks, as `+` and `-`. */
export const changes = table({ subject: t.string(), signs: t.string() }, { primaryKey: "subject" });

export const integrationCharge = action({
  args: { id: t.string() },
  retry: { maxAttempts: 3, backoffMs: 50 },
  timeoutMs: 500,
  concurrency: 3,
  concurrencyPerOrigin: 2,
  request: (_, { id }) => ({ url: `http://origin-${id < "8" ? "a" : "b"}.invalid/`, body: id }),
  handler(ctx, { id }, { status, isUncertain }) {
    if (ctx.task.attempt === 1 && id.endsWith("0")) throw new AppError("failed", "It is retried.");
    ctx.db.update(orders, id, {
      responses: [...(ctx.db.get(orders, id)?.responses ?? []), [status, isUncertain]],
    });
  },
});

/** Adds an order with a random id, so that a run which does not commit has an id that no other has. */
export const integrationOrder = task({
  args: { previousId: t.nullable(t.string()) },
  handler(ctx, { previousId }) {
    if (previousId !== null && Math.random() < 0.3) {
      ctx.db.update(orders, previousId, { isCancelled: ctx.tasks.cancel(previousId) });
    }
    const { id } = ctx.db.insert(orders, { id: crypto.randomUUID() });
    ctx.tasks.schedule(integrationCharge, { id }, { key: id, delayMs: Math.floor(Math.random() * 100) });
    if (ctx.db.count(orders) < ORDER_COUNT) {
      ctx.tasks.schedule(integrationOrder, { previousId: id }, { delayMs: Math.floor(Math.random() * 250) });
    }
  },
});

function appendSign(ctx: MutationContext, subject: string, sign: string): void {
  if (ctx.db.count(changes) === 0) ctx.tasks.schedule(integrationOrder, {});
  ctx.db.upsert(changes, { subject, signs: (ctx.db.get(changes, subject)?.signs ?? "") + sign });
}

export const integrationPresence = presence({
  graceMs: 300,
  onOnline: (ctx, subject) => appendSign(ctx, subject, "+"),
  onOffline: (ctx, subject) => appendSign(ctx, subject, "-"),
});
