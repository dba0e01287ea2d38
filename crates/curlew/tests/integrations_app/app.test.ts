import { expect, test } from "@curlew/server/testing";
import { listNotes, schedule, send, toggleFlag } from "./app.js";

const env = { KEY: "key" };
const url = "https://origin.example/";

test("digests match the published test vectors", ({ crypto }) => {
  expect(crypto.hash("sha1", "abc", "hex")).toEqual("a9993e364706816aba3e25717850c26c9cd0d89d");
  expect(crypto.hash("sha256", new Uint8Array([97, 98, 99]), "base64")).toEqual(
    "ungWv48Bz+pBQUDeXa4iI7ADYaOWF3qctBD/YfIAFa0=",
  );
  expect(crypto.hash("sha256", "abc", "base64url")).toEqual("ungWv48Bz-pBQUDeXa4iI7ADYaOWF3qctBD_YfIAFa0");
  expect([crypto.hash("sha384", "").length, crypto.hash("sha512", "").length]).toEqual([48, 64]);
  expect(crypto.hmac("sha256", "Jefe", "what do ya want for nothing?", "hex")).toEqual(
    "5bdcc146bf60754e6a042426089575c75a003f089d2739839dec58b964ec3843",
  );
  expect([crypto.timingSafeEqual("a", new Uint8Array([97])), crypto.timingSafeEqual("a", "ab")]).toEqual([
    true,
    false,
  ]);
  expect(() => crypto.hash("md5" as never, "")).toThrow("invalid_value");
  expect(() => crypto.timingSafeEqual(null as never, null as never)).toThrow("invalid_value");
  expect(() => crypto.signJwt({}, { algorithm: "ES256", key: "no PEM" })).toThrow("invalid_value");
});

test(
  "only the documented outcomes are retried",
  (app) => {
    const cases = [
      [[408, 429, 501], 501, false],
      [[408, 429, 500], 500, true],
      [[409], 409, false],
      [[404], 404, false],
      [["unanswered", 409, 200], 200, true],
      [["unreachable", 409], 409, false],
    ] as const;
    for (const [outcomes, status, isUncertain] of cases) {
      const topic = outcomes.join();
      const requests: unknown[] = app.stubResponses(send, () => {
        const outcome = outcomes[requests.length];
        return typeof outcome === "string" ? outcome : { status: outcome };
      });
      app.mutate(schedule, { topic, url });
      app.advanceTime(1000);
      expect(requests.length).toEqual(outcomes.length);
      expect(app.query(listNotes, { topic })).toEqual([
        { status, error: null, isUncertain, text: "", key: null },
      ]);
    }
  },
  { env },
);

test(
  "Retry-After is a number of seconds or a date",
  (app) => {
    const values = ["7", new Date(app.now + 60_000).toUTCString()];
    const delaysMs: number[] = [];
    const startMs = app.now;
    app.stubResponses(send, () => ({
      status: 503,
      headers: { "Retry-After": values[delaysMs.push(app.now - startMs) - 1] },
    }));
    app.mutate(schedule, { topic: "a", url });
    app.advanceTime(100_000);
    expect(delaysMs).toEqual([0, 7000, 60_000]);
  },
  { env },
);

test(
  "each occurrence and each scheduling has its own key",
  (app) => {
    const requests = app.stubResponses(send, () => ({}));
    for (const options of [
      { key: "k", atMs: 5 },
      { key: "k", atMs: 5 },
      { key: "k", everyMs: 400 },
      { key: "k", cron: "* * * * *" },
    ]) {
      app.tasks.schedule(send, { topic: "a", url }, options);
      app.advanceTime(1000);
    }
    app.advanceTime(120_000);
    expect([
      requests.length,
      new Set(requests.map(({ headers }) => headers["idempotency-key"])).size,
    ]).toEqual([6, 6]);
    expect(app.tasks.cancel("k")).toEqual(true);
    expect(app.advanceTime(120_000)).toEqual([]);
  },
  { env },
);

test("a request that throws uses up the attempts, and the handler learns why", (app) => {
  app.mutate(schedule, { topic: "a", url });
  expect(() => app.advanceTime(1000)).toThrow("procedure_failed");
  app.advanceTime(1000, { allowFailures: true });
  const [note] = app.query(listNotes, { topic: "a" }) as {
    status: number;
    error: string;
    isUncertain: boolean;
  }[];
  expect([note?.status, note?.isUncertain, note?.error.includes("no variable KEY")]).toEqual([
    0,
    false,
    true,
  ]);
});

test("a presence callback that throws is retried", (app) => {
  const ann = app.as({ subject: "ann", roles: ["driver"] });
  ann.connect().disconnect();
  app.mutate(toggleFlag, { name: "ann" });
  expect(() => app.advanceTime(500)).toThrow("flagged");
  app.advanceTime(3_600_000, { allowFailures: true });
  app.mutate(toggleFlag, { name: "ann" });
  app.advanceTime(60_000);
  ann.connect();
  app.as({ subject: "ann" }).connect().disconnect();
  app.advanceTime(5000);
  expect(app.query(listNotes, { topic: "ann" })).toEqual(["online", "offline", "online"]);
});

test(
  "a response past a size limit is uncertain, and is not retried",
  (app) => {
    for (const [topic, response] of Object.entries({
      body: { body: new Uint8Array((1 << 20) + 1) },
      head: { headers: { "x-padding": "x".repeat(1 << 17) } },
    })) {
      const requests = app.stubResponses(send, () => response);
      app.mutate(schedule, { topic, url });
      app.advanceTime(1000);
      const [note] = app.query(listNotes, { topic }) as { status: number; isUncertain: boolean }[];
      expect([requests.length, note?.status, note?.isUncertain]).toEqual([1, 0, true]);
    }
  },
  { env },
);
