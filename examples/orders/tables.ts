// The orders, the couriers, and the offers that join them.

import { t, table } from "@curlew/server";

export const orders = table(
  {
    /** `MERCHANT/REFERENCE`. */
    id: t.string(),
    cents: t.int(),
    x: t.float(),
    y: t.float(),
    pin: t.string(),
    state: t.enum(["new", "unpaid", "review", "offered", "assigned", "delivered", "cancelled", "refunded"]),
    /** It stays set while `state` follows the charge and its refund. */
    isCancelled: t.bool().default(false),
    chargeId: t.nullable(t.string()),
    courier: t.nullable(t.string()),
  },
  { primaryKey: "id" },
);

export const couriers = table(
  { id: t.string(), x: t.float(), y: t.float(), isOnline: t.bool() },
  { primaryKey: "id", indexes: { byOnline: { fields: ["isOnline", "x"] } } },
);

export const offers = table(
  {
    orderId: t.ref(orders),
    courier: t.ref(couriers),
    isNotified: t.bool().default(false),
    /** Whether no courier has taken the order. The index has it, so that a list reads no past offer. */
    isOpen: t.bool().default(false),
  },
  { primaryKey: ["orderId", "courier"], indexes: { byCourier: { fields: ["courier", "isOpen"] } } },
);
