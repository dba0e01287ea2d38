// The merchants' webhooks. Each merchant has its own secret, and may deliver a request more than once.

import { type EndpointRequest, endpoint, type QueryContext } from "@curlew/server";
import { chargeCard } from "./payments.js";
import { orders } from "./tables.js";

/** The signature covers the path too, so that a captured order cannot be replayed as a cancellation. */
function verifySignature(ctx: QueryContext, request: EndpointRequest<"merchant">): boolean {
  const name = `HOOK_SECRET_${request.params.merchant}`;
  if (!(name in ctx.env)) return false;
  const expected = ctx.crypto.hmac("sha256", ctx.env[name], `${request.target}\n${request.text()}`, "hex");
  return ctx.crypto.timingSafeEqual(expected, request.headers["x-signature"] ?? "");
}

export const receiveOrder = endpoint({
  method: "POST",
  path: "/orders/:merchant",
  verify: verifySignature,
  handler(ctx, request) {
    const { reference, cents, x, y, pin } = request.json();
    const id = `${request.params.merchant}/${reference}`;
    if (ctx.db.get(orders, id) === null) {
      ctx.db.insert(orders, { id, cents, x, y, pin, state: "new" });
      ctx.tasks.schedule(chargeCard, { orderId: id, cents }, { key: `charge:${id}` });
    }
    return { status: 202, body: "accepted" };
  },
});

export const cancelOrder = endpoint({
  method: "DELETE",
  path: "/orders/:merchant/:reference",
  verify: verifySignature,
  handler(ctx, { params }) {
    const order = ctx.db.get(orders, `${params.merchant}/${params.reference}`);
    if (order?.isCancelled) return { body: "cancelled" };
    if (order?.state !== "new") return { status: 409, body: "only a new order can be cancelled" };
    // If the charge is already in flight, this does nothing, and its handler refunds it.
    ctx.tasks.cancel(`charge:${order.id}`);
    ctx.db.update(orders, order.id, { state: "cancelled", isCancelled: true });
    return { body: "cancelled" };
  },
});
