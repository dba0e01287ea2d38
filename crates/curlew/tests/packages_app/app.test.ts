import { expect, test } from "@curlew/server/testing";
import {
  addJob,
  computeTotals,
  createIds,
  describeDuration,
  findCells,
  formatDuration,
  formatTimes,
  validateOrder,
} from "./app";

test("zod validates a URL", (app) => {
  expect(app.query(validateOrder, { callback: "https://example.com/hook?id=1" })).toBe(true);
  expect(app.query(validateOrder, { callback: "https://exa mple.com" })).toBe(false);
});

test("uuid and nanoid give new ids in each call", (app) => {
  const [first, second] = [app.mutate(createIds), app.mutate(createIds)];
  expect(first.v5).toBe("cfbff0d1-9375-5685-968c-48ce8b15ae17");
  expect(Number.parseInt(first.v7.replace("-", "").slice(0, 12), 16)).toBe(app.now);
  expect(first.nanoid).toHaveLength(21);
  for (const name of ["v4", "v7", "nanoid"] as const) expect(first[name]).not.toBe(second[name]);
});

test("luxon and date-fns see cluster time and time zones", (app) => {
  expect(app.query(formatTimes)).toEqual([
    "2030-01-01T00:00:00.000+00:00",
    "Mon 31 Dec 2029, 19:00 -05:00",
    "2030-03-31T12:00:00.000+02:00",
    "unsupported zone",
    "Monday 2030-01-07",
  ]);
});

test("luxon knows time zones at the top level and in publish", (app) => {
  expect(app.mutate(addJob)).toEqual(["1970-01-01", "1970-01-02"]);
});

test("h3-js finds cells", (app) => {
  expect(app.query(findCells)).toEqual(["87283472bffffff", "85283473fffffff", 7]);
});

test("decimal.js and lodash-es compute", (app) => {
  expect(app.query(computeTotals)).toEqual(["0.3", { 0: [2], 1: [1, 3] }]);
});

test("luxon formats a duration", (app) => {
  for (const [hours, format, expected] of [
    [1.5, "hh:mm:ss", "01:30:00"],
    [-1.5, "h:mm", "-1:-30"],
    [1200, "h", "1200"],
    [1.0005, "hh", "01.001"],
    [0.9996, "h", "1"],
    [0.0005, "h", "0.001"],
    [0.00004, "h", "0"],
  ] as const) {
    expect(app.query(formatDuration, { hours, format })).toBe(expected);
  }
  expect(app.query(formatDuration, { hours: 2, format: "h", signMode: "all" })).toBe("+2");
  expect(app.query(describeDuration)).toEqual([
    "1:30",
    "TypeError: Intl.NumberFormat does not support style, because there is no locale data",
  ]);
});
