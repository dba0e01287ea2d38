import { expect, test } from "@curlew/server/testing";
import { countCalls, delete as crash, flaky, items, list, lobby, putItem, shelf, untyped } from "./app";

test("values keep their types, and each test has empty tables", (app) => {
  const item = app.mutate(putItem, { shop: "a", code: 2n ** 62n, photo: new Uint8Array([1]) });
  expect(item).toMatchObject({ code: 2n ** 62n, photo: new Uint8Array([1]), state: "new" });
  expect(app.db.get(items, ["a", 2n ** 62n])).toEqual(item);
  expect(app.db.scan(items, undefined)).toContain(item);
});

test("a rejected call changes nothing", async (app) => {
  const subscription = await app.join(shelf, true);
  expect(() => app.mutate(crash)).toThrow("procedure_failed");
  expect(app.db.count(items)).toBe(0);
  expect(subscription.takeEvents()).toEqual([]);
});

test("arguments, kinds and access are checked", (app) => {
  // @ts-expect-error The argument is a number.
  expect(() => app.query(list, { from: "1" })).toThrow("invalid_arguments");
  // @ts-expect-error The arguments are required.
  expect(() => app.mutate(putItem)).toThrow(/args.shop/);
  // @ts-expect-error A query is not a mutation.
  expect(() => app.mutate(list)).toThrow(/must be a mutation/);
  // @ts-expect-error The key is a boolean.
  expect(() => app.join(shelf, 1)).toThrow("unknown_room");
  const ann = app.as({ subject: "ann", claims: { team: "red" } });
  expect(() => ann.query(countCalls)).toThrow("access_denied");
  expect(() => ann.join(untyped, "blue")).toThrow("access_denied");
  expect(() => ann.join(untyped, "red")).not.toThrow();
});

test("a completed async generator settles each queued request", async () => {
  async function* generateNothing() {
    await null;
    yield* [];
  }
  const generator = generateNothing();
  const requests = [generator.next(), generator.next(), generator.return(), generator.next()];
  expect((await Promise.all(requests)).map(({ done }) => done)).toEqual([true, true, true, true]);
});

test("module state is reset, and procedures see the fake clock", (app) => {
  app.query(countCalls);
  app.advanceTime(5);
  const [callCount, , timeMs] = app.query(countCalls);
  expect([callCount, timeMs, app.now]).toEqual([1, Date.parse("2030-01-01") + 5, timeMs as number]);
});

test("a task is retried with its backoff", (app) => {
  const [subscription, otherSubscription] = [app.join(lobby, null), app.join(shelf, false)];
  app.tasks.schedule(flaky, {}, { key: "k", delayMs: 10 });
  expect(() => app.advanceTime(1000)).toThrow(/task flaky failed.*not yet/);
  expect(app.tasks.get("k")).toMatchObject({ attempt: 2 });
  expect(app.advanceTime(299, { allowFailures: true })).toMatchObject([{ key: "k", attempt: 2 }]);
  expect(app.advanceTime(1)).toMatchObject([{ attempt: 3, error: null }]);
  expect([subscription.takeEvents().length, otherSubscription.takeEvents().length]).toEqual([1, 0]);
});

test("each matcher can fail", () => {
  const failingChecks = [
    () => expect({}).toBe({}),
    () => expect<unknown>(undefined).toBeNull(),
    () => expect<object>({ a: 1, b: 2 }).toEqual({ a: 1 }),
    () => expect<object>([]).toEqual({}),
    () => expect<unknown>(1n).toEqual(1),
    () => expect(new Date(1)).toEqual(new Date(2)),
    () => expect(new Map([[1, 2]])).toEqual(new Map([[1, 3]])),
    () => expect([1, 2]).toMatchObject([1]),
    () => expect([1]).not.toEqual([1]),
    () => expect("ab").toHaveLength(1),
    () => expect([{ a: 1 }]).toContain({ a: 2 }),
    () => expect(1).toBeGreaterThan(1),
    () => expect(null).toBeLessThan(1),
    () => expect(() => 1).toThrow(),
    () => expect(() => JSON.parse("{")).toThrow("some_code"),
  ];
  for (const check of failingChecks) expect(check).toThrow({ name: "AssertionError" });
});
