import { expect, type TestApp, test } from "@curlew/server/testing";
import {
  bookings,
  bookRoom,
  cancelBooking,
  checkIn,
  inbox,
  listBookings,
  meetingRooms,
  removeMeetingRoom,
} from "./app";

const MINUTE_MS = 60_000;
const DAY_MS = 24 * 60 * MINUTE_MS;
const ANN = { subject: "ann", roles: ["staff"] };
const BOB = { subject: "bob", roles: ["staff"] };
const FACILITIES = { subject: "cy", roles: ["facilities"] };

/** Returns the arguments that book the meeting room A1, which it creates. The minutes are relative to `app.now`. */
function buildRequest(app: TestApp, startMinute: number, endMinute: number) {
  app.db.upsert(meetingRooms, { code: "A1", name: "Avocet", seats: 4 });
  const [startMs, endMs] = [app.now + startMinute * MINUTE_MS, app.now + endMinute * MINUTE_MS];
  return { roomCode: "A1", title: "Planning", startMs, endMs };
}

test("bookings may be adjacent but not overlap", (app) => {
  const { id } = app.as(ANN).mutate(bookRoom, buildRequest(app, 60, 120));
  const book = (start: number, end: number) => app.as(BOB).mutate(bookRoom, buildRequest(app, start, end));
  expect(() => book(30, 61)).toThrow({ code: "overlap", data: { id } });
  expect(() => book(119, 150)).toThrow("overlap");
  expect(() => book(70, 80)).toThrow("overlap");
  expect(() => book(30, 150)).toThrow("overlap");
  book(30, 60);
  book(120, 150);
  expect(app.db.count(bookings)).toBe(3);
});

test("a booking needs the role, a meeting room, a title and an interval", (app) => {
  const [ann, request] = [app.as(ANN), buildRequest(app, 0, 30)];
  expect(() => app.as({ subject: "guest" }).mutate(bookRoom, request)).toThrow("access_denied");
  expect(() => ann.mutate(bookRoom, { ...request, roomCode: "Z9" })).toThrow("broken_reference");
  expect(() => ann.mutate(bookRoom, { ...request, title: " " })).toThrow("invalid_title");
  expect(() => ann.mutate(bookRoom, buildRequest(app, 30, 30))).toThrow("invalid_interval");
  expect(() => ann.mutate(bookRoom, buildRequest(app, -60, -30))).toThrow("invalid_interval");
  expect(() => ann.mutate(bookRoom, buildRequest(app, 0, 481))).toThrow("invalid_interval");
});

test("a private title is hidden from the schedule", (app) => {
  const booking = app.as(ANN).mutate(bookRoom, { ...buildRequest(app, 0, 30), isPrivate: true });
  const expected = { ...booking, title: "Private" };
  expect(app.as(BOB).query(listBookings, { roomCode: "A1", fromMs: app.now })).toEqual([expected]);
});

test("a booking without a check-in is released after 10 minutes", (app) => {
  const subscription = app.as(ANN).join(inbox, "ann");
  const { id } = app.as(ANN).mutate(bookRoom, buildRequest(app, 60, 120));
  app.advanceTime(70 * MINUTE_MS - 1);
  expect(app.db.count(bookings)).toBe(1);
  app.advanceTime(1);
  expect(app.db.count(bookings)).toBe(0);
  expect(subscription.takeEvents()).toMatchObject([{ name: "released", data: { id, title: "Planning" } }]);
});

test("the organizer's check-in keeps the booking", (app) => {
  const { id } = app.as(ANN).mutate(bookRoom, buildRequest(app, 60, 120));
  expect(() => app.as(ANN).mutate(checkIn, { id })).toThrow("too_early");
  app.advanceTime(50 * MINUTE_MS);
  expect(() => app.as(BOB).mutate(checkIn, { id })).toThrow("access_denied");
  app.as(ANN).mutate(checkIn, { id });
  app.advanceTime(60 * MINUTE_MS);
  expect(app.db.get(bookings, id)).toMatchObject({ isCheckedIn: true });
});

test("only the organizer and facilities may cancel", (app) => {
  for (const caller of [ANN, FACILITIES]) {
    const { id } = app.as(ANN).mutate(bookRoom, buildRequest(app, 0, 30));
    expect(() => app.as(BOB).mutate(cancelBooking, { id })).toThrow("access_denied");
    expect(app.as(caller).mutate(cancelBooking, { id })).toBe(true);
    expect(app.tasks.get(`release:${id}`)).toBeNull();
  }
});

test("a meeting room has a unique name, and its removal deletes its bookings", (app) => {
  const { id } = app.as(ANN).mutate(bookRoom, buildRequest(app, 0, 30));
  expect(() => app.db.insert(meetingRooms, { code: "A2", name: "Avocet", seats: 2 })).toThrow(
    "duplicate_key",
  );
  app.as(FACILITIES).mutate(removeMeetingRoom, { code: "A1" });
  expect(app.db.get(bookings, id)).toBeNull();
  expect(app.advanceTime(10 * MINUTE_MS)).toMatchObject([{ name: "releaseBooking", error: null }]);
});

test("the nightly purge deletes all pages of old bookings", (app) => {
  for (let index = 0; index < 250; index++) {
    app.db.insert(bookings, { ...buildRequest(app, index - 300, index - 299), organizer: "ann" });
  }
  app.advanceTime(29 * DAY_MS);
  expect(app.db.count(bookings)).toBe(250);
  app.advanceTime(2 * DAY_MS);
  expect(app.db.count(bookings)).toBe(0);
});
