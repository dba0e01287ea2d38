// Offers a paid order to the nearest online couriers with a push, and lets one of them take and deliver it.

import { AppError, action, type MutationContext, mutation, query, type Row, t, task } from "@curlew/server";
import { couriers, offers, orders } from "./tables.js";

const OFFER_COUNT = 3;
const MAX_DISTANCE_KM = 5;
const REOFFER_DELAY_MS = 30_000;

export const sendPush = action({
  args: { orderId: t.string(), courier: t.string() },
  timeoutMs: 10_000,
  request(ctx, { orderId, courier }) {
    // Push services refuse a token that changes too often, so this one changes every half hour.
    const claims = { iss: "orders", iat: Math.floor(ctx.now / 1_800_000) * 1800 };
    const token = ctx.crypto.signJwt(claims, { algorithm: "ES256", key: ctx.env.PUSH_KEY, keyId: "1" });
    return {
      url: `${ctx.env.PUSH_URL}/devices/${encodeURIComponent(courier)}`,
      headers: { authorization: `Bearer ${token}`, "content-type": "application/json" },
      body: JSON.stringify({ orderId }),
    };
  },
  handler(ctx, { orderId, courier }, response) {
    ctx.db.update(offers, [orderId, courier], { isNotified: response.ok });
  },
});

/** Offers `order` to the nearest online couriers who have not had it, and again later. */
export function offerOrder(ctx: MutationContext, { id: orderId, x, y }: Row<typeof orders>): void {
  const nearest = ctx.db
    .scan(couriers, { index: "byOnline", prefix: [true], from: x - MAX_DISTANCE_KM, to: x + MAX_DISTANCE_KM })
    .map((row) => ({ courier: row.id, distanceKm: Math.hypot(row.x - x, row.y - y) }))
    .filter(
      ({ courier, distanceKm }) => distanceKm < MAX_DISTANCE_KM && !ctx.db.get(offers, [orderId, courier]),
    )
    .sort((a, b) => a.distanceKm - b.distanceKm);
  for (const { courier } of nearest.slice(0, OFFER_COUNT)) {
    ctx.db.insert(offers, { orderId, courier, isOpen: true });
    ctx.tasks.schedule(sendPush, { orderId, courier });
  }
  ctx.db.update(orders, orderId, { state: "offered" });
  ctx.tasks.schedule(reofferOrder, { orderId }, { delayMs: REOFFER_DELAY_MS });
}

export const reofferOrder = task({
  args: { orderId: t.string() },
  handler(ctx, { orderId }) {
    const order = ctx.db.get(orders, orderId);
    if (order?.state === "offered") offerOrder(ctx, order);
  },
});

export const listOffers = query({
  access: ["courier"],
  handler: (ctx) =>
    ctx.db
      .scan(offers, { index: "byCourier", prefix: [ctx.auth.subject, true] })
      .map(({ orderId }) => orderId),
});

export const acceptOffer = mutation({
  args: { orderId: t.string() },
  access: (ctx, { orderId }) => ctx.db.get(offers, [orderId, ctx.auth.subject]) !== null,
  handler(ctx, { orderId }) {
    if (ctx.db.get(orders, orderId)?.state !== "offered") throw new AppError("taken", "The order is taken.");
    ctx.db.update(orders, orderId, { state: "assigned", courier: ctx.auth.subject });
    for (const { courier } of ctx.db.scan(offers, { prefix: [orderId] }))
      ctx.db.update(offers, [orderId, courier], { isOpen: false });
  },
});

export const confirmDelivery = mutation({
  args: { orderId: t.string(), pin: t.string() },
  access: (ctx, { orderId }) => ctx.db.get(orders, orderId)?.courier === ctx.auth.subject,
  rateLimit: { count: 5, windowMs: 60_000 },
  handler(ctx, { orderId, pin }) {
    if (ctx.db.get(orders, orderId)?.pin !== pin) throw new AppError("wrong_pin", "The PIN is wrong.");
    ctx.db.update(orders, orderId, { state: "delivered" });
  },
});
