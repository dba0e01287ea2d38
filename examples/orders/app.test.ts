import { expect, type TestApp, test } from "@curlew/server/testing";
import {
  acceptOffer,
  chargeCard,
  confirmDelivery,
  couriers,
  listOffers,
  offers,
  orders,
  refundCharge,
  reportPosition,
  sendPush,
} from "./app.js";

const env = {
  HOOK_SECRET_acme: "hook-secret",
  PAYMENT_URL: "https://payments.example",
  PAYMENT_KEY: "payment-key",
  PUSH_URL: "https://push.example",
  // It was generated for these tests alone.
  PUSH_KEY: `-----BEGIN PRIVATE KEY-----
MIGHAgEAMBMGByqGSM49AgEGCCqGSM49AwEHBG0wawIBAQQgiEZmBlhkhfXRQi2x
xlvOm42hZuLttNF2gAItn9LiT3ihRANCAAR9x7ulTYqqW3okalVSaANVIW++Sf3D
G91ORoTAJqDq35pulAHnSFb2Ix/2iYQuBgMGD/3KTFeITMg5EdXQxh5p
-----END PRIVATE KEY-----`,
};

function sendSigned(app: TestApp, method: string, path: string, body = ""): number {
  const signature = app.crypto.hmac("sha256", env.HOOK_SECRET_acme, `${path}\n${body}`, "hex");
  return app.request({ method, path, headers: { "x-signature": signature }, body }).status;
}

function sendOrder(app: TestApp): number {
  const order = { reference: "7", cents: 1250, x: 0, y: 0, pin: "4711" };
  return sendSigned(app, "POST", "/orders/acme", JSON.stringify(order));
}

function connectCourier(app: TestApp, subject: string, x: number) {
  const caller = app.as({ subject, roles: ["courier"] });
  caller.mutate(reportPosition, { x, y: 0 });
  return { ...caller, ...caller.connect() };
}

test("a signed order is stored once", (app) => {
  app.setEnv(env);
  expect(app.request({ path: "/orders/acme", body: "{}" }).status).toEqual(401);
  expect([sendOrder(app), sendOrder(app)]).toEqual([202, 202]);
  expect(app.db.count(orders)).toEqual(1);
});

test("a charge is retried under one key", (app) => {
  app.setEnv(env);
  let attemptCount = 0;
  const requests = app.stubResponses(chargeCard, () => (++attemptCount < 3 ? "unanswered" : { status: 402 }));
  sendOrder(app);
  app.advanceTime(10_000);
  expect(new Set(requests.map(({ headers }) => headers["idempotency-key"])).size).toEqual(1);
  expect([attemptCount, app.db.get(orders, "acme/7")?.state]).toEqual([3, "review"]);
});

test("a courier is offline after the grace period", (app) => {
  app
    .as({ subject: "ann", roles: ["courier"] })
    .connect()
    .disconnect();
  app.advanceTime(1999);
  expect(app.db.get(couriers, "ann")?.isOnline).toEqual(true);
  app.advanceTime(1);
  expect(app.db.get(couriers, "ann")?.isOnline).toEqual(false);
});

test("a paid order is pushed to the three nearest online couriers, and later to the next", (app) => {
  app.setEnv(env);
  const [nearest] = ["ann", "bob", "cy", "di", "ed"].map((name, index) => connectCourier(app, name, index));
  nearest?.disconnect();
  app.advanceTime(2000);
  app.stubResponses(chargeCard, () => ({ body: '{"id": "ch_1"}' }));
  const pushes = app.stubResponses(sendPush, () => ({ status: 204 }));
  sendOrder(app);
  app.advanceTime(1000);
  expect(pushes.map(({ url }) => url.split("/").at(-1))).toEqual(["bob", "cy", "di"]);
  app.advanceTime(30_000);
  expect(app.db.get(offers, ["acme/7", "ed"])?.isNotified).toEqual(true);
});

test("an order that is cancelled before its charge is not charged", (app) => {
  app.setEnv(env);
  sendOrder(app);
  expect(sendSigned(app, "DELETE", "/orders/acme/7")).toEqual(200);
  expect(app.advanceTime(60_000)).toEqual([]);
});

test("an order that is cancelled during its charge is refunded", (app) => {
  app.setEnv(env);
  app.stubResponses(chargeCard, () => {
    expect(sendSigned(app, "DELETE", "/orders/acme/7")).toEqual(200);
    return { body: '{"id": "ch_1"}' };
  });
  const refunds = app.stubResponses(refundCharge, () => ({}));
  sendOrder(app);
  app.advanceTime(1000);
  expect(refunds.map((request) => request.json())).toEqual([{ chargeId: "ch_1" }]);
  expect(app.db.get(orders, "acme/7")?.state).toEqual("refunded");
});

test("wrong PINs count against the rate limit", (app) => {
  const ann = connectCourier(app, "ann", 0);
  app.db.insert(orders, { id: "a", cents: 1, x: 0, y: 0, pin: "4711", state: "offered" });
  app.db.insert(offers, { orderId: "a", courier: "ann" });
  ann.mutate(acceptOffer, { orderId: "a" });
  const enterPin = (pin: string) => () => ann.mutate(confirmDelivery, { orderId: "a", pin });
  for (const pin of ["1", "2", "3", "4", "5"]) expect(enterPin(pin)).toThrow("wrong_pin");
  expect(enterPin("4711")).toThrow("rate_limited");
  app.advanceTime(60_000);
  enterPin("4711")();
});

test("a repeated cancellation succeeds, whatever the charge in flight returns", (app) => {
  app.setEnv(env);
  app.stubResponses(refundCharge, () => ({}));
  for (const [status, expectedState] of [
    [200, "refunded"],
    [402, "cancelled"],
  ] as const) {
    app.stubResponses(chargeCard, () => {
      sendSigned(app, "DELETE", "/orders/acme/7");
      return { status, body: '{"id": "ch_1"}' };
    });
    sendOrder(app);
    app.advanceTime(1000);
    expect(sendSigned(app, "DELETE", "/orders/acme/7")).toEqual(200);
    expect(app.db.get(orders, "acme/7")?.state).toEqual(expectedState);
    app.db.delete(orders, "acme/7");
  }
});

test("a taken order leaves the index range that each courier's list reads", (app) => {
  const [ann, bob] = [connectCourier(app, "ann", 0), connectCourier(app, "bob", 1)];
  app.db.insert(orders, { id: "a", cents: 1, x: 0, y: 0, pin: "4711", state: "offered" });
  for (const courier of ["ann", "bob"]) app.db.insert(offers, { orderId: "a", courier, isOpen: true });
  expect(bob.query(listOffers)).toEqual(["a"]);
  ann.mutate(acceptOffer, { orderId: "a" });
  expect(app.db.scan(offers, { index: "byCourier", prefix: ["bob", true] })).toEqual([]);
  expect(bob.query(listOffers)).toEqual([]);
  expect(() => bob.mutate(acceptOffer, { orderId: "a" })).toThrow("taken");
});
