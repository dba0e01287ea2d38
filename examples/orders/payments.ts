// Charges and refunds, at a payment service that answers a repeated `Idempotency-Key` with its first response.

import { action, t } from "@curlew/server";
import { offerOrder } from "./offers.js";
import { orders } from "./tables.js";

export const refundCharge = action({
  args: { orderId: t.string(), chargeId: t.string() },
  retry: { maxAttempts: 12, backoffMs: 500 },
  request: (ctx, { chargeId }) => ({
    url: `${ctx.env.PAYMENT_URL}/refunds`,
    headers: { authorization: `Bearer ${ctx.env.PAYMENT_KEY}`, "content-type": "application/json" },
    body: JSON.stringify({ chargeId }),
  }),
  handler(ctx, { orderId }, response) {
    ctx.db.update(orders, orderId, { state: response.ok ? "refunded" : "review" });
  },
});

export const chargeCard = action({
  args: { orderId: t.string(), cents: t.int() },
  retry: { maxAttempts: 12, backoffMs: 500 },
  request: (ctx, args) => ({
    url: `${ctx.env.PAYMENT_URL}/charges`,
    method: "POST",
    headers: { authorization: `Bearer ${ctx.env.PAYMENT_KEY}`, "content-type": "application/json" },
    body: JSON.stringify(args),
  }),
  handler(ctx, { orderId }, response) {
    if (!response.ok) {
      const declinedState = ctx.db.get(orders, orderId)?.isCancelled ? "cancelled" : "unpaid";
      // Some proxies answer 503 for a request that they have forwarded.
      const isDeclined = !response.isUncertain && response.status < 500;
      ctx.db.update(orders, orderId, { state: isDeclined ? declinedState : "review" });
      return;
    }
    const chargeId: string = response.json().id;
    const order = ctx.db.update(orders, orderId, { chargeId });
    if (order.state === "cancelled") ctx.tasks.schedule(refundCharge, { orderId, chargeId });
    else offerOrder(ctx, order);
  },
});
