// Meeting room booking. Every export is public under its name.

import { AppError, mutation, type QueryContext, query, room, t, table, task } from "@curlew/server";

const MINUTE_MS = 60 * 1000;
const DAY_MS = 24 * 60 * MINUTE_MS;
const MAX_DURATION_MS = 8 * 60 * MINUTE_MS;
const MAX_END_MS = Date.UTC(10_000, 0, 1);
const CHECK_IN_WINDOW_MS = 10 * MINUTE_MS;
const RETENTION_MS = 30 * DAY_MS;
const MAX_TITLE_LENGTH = 200;
const PAGE_ROW_COUNT = 100;
const STAFF = ["staff"];

/** One user's notifications. */
export const inbox = room({
  key: t.string(),
  events: { released: t.object({ id: t.int(), title: t.string() }) },
  access: (ctx, subject) => ctx.auth.subject === subject,
});

export const meetingRooms = table(
  { code: t.string(), name: t.string(), seats: t.int(), hasScreen: t.bool().default(false) },
  { primaryKey: "code", indexes: { byName: { fields: ["name"], unique: true } } },
);

export const bookings = table(
  {
    id: t.serial(),
    roomCode: t.ref(meetingRooms, { onDelete: "cascade" }),
    organizer: t.string(),
    title: t.string(),
    isPrivate: t.bool().default(false),
    startMs: t.int(),
    endMs: t.int(),
    isCheckedIn: t.bool().default(false),
  },
  {
    primaryKey: "id",
    indexes: { byRoom: { fields: ["roomCode", "endMs"] }, byEnd: { fields: ["endMs"] } },
  },
);

function isOrganizer(ctx: QueryContext<string>, { id }: { id: number }): boolean {
  return ctx.db.get(bookings, id)?.organizer === ctx.auth.subject;
}

function getReleaseKey(id: number): string {
  return `release:${id}`;
}

export const listMeetingRooms = query({
  returns: t.array(t.row(meetingRooms)),
  access: STAFF,
  handler: (ctx) => ctx.db.scan(meetingRooms, { index: "byName" }),
});

/** Returns the bookings that end after `fromMs`, earliest first and without their private titles. */
export const listBookings = query({
  args: { roomCode: t.string(), fromMs: t.int() },
  returns: t.array(t.row(bookings)),
  access: STAFF,
  handler: (ctx, { roomCode, fromMs }) =>
    ctx.db
      .scan(bookings, { index: "byRoom", prefix: [roomCode], from: fromMs + 1 })
      .map((booking) => (booking.isPrivate ? { ...booking, title: "Private" } : booking)),
});

export const bookRoom = mutation({
  args: {
    roomCode: t.string(),
    title: t.string(),
    isPrivate: t.bool().default(false),
    startMs: t.int(),
    endMs: t.int(),
  },
  returns: t.row(bookings),
  access: STAFF,
  handler(ctx, args) {
    const { roomCode, title, startMs, endMs } = args;
    if (title.trim() === "" || [...title].length > MAX_TITLE_LENGTH) {
      throw new AppError("invalid_title", `title must have 1 to ${MAX_TITLE_LENGTH} characters`);
    }
    if (endMs <= Math.max(startMs, ctx.now) || endMs - startMs > MAX_DURATION_MS || endMs > MAX_END_MS) {
      throw new AppError(
        "invalid_interval",
        "a booking must end in the future, at most 8 hours after its start, and before the year 10000",
      );
    }
    // A room's bookings are disjoint, so only the first one that ends after `startMs` needs a check. Mutations take
    // effect one at a time, so no other booking can commit between this scan and the insert.
    const [next] = ctx.db.scan(bookings, {
      index: "byRoom",
      prefix: [roomCode],
      from: startMs + 1,
      limit: 1,
    });
    if (next && next.startMs < endMs) {
      throw new AppError("overlap", `${next.organizer} has booked ${roomCode} in that interval`, {
        id: next.id,
      });
    }
    const booking = ctx.db.insert(bookings, { ...args, organizer: ctx.auth.subject });
    const atMs = Math.max(startMs, ctx.now) + CHECK_IN_WINDOW_MS;
    ctx.tasks.schedule(releaseBooking, { id: booking.id }, { key: getReleaseKey(booking.id), atMs });
    return booking;
  },
});

export const checkIn = mutation({
  args: { id: t.int() },
  returns: t.row(bookings),
  access: isOrganizer,
  handler(ctx, { id }) {
    const booking = ctx.db.update(bookings, id, { isCheckedIn: true });
    // Throwing also discards the update.
    if (ctx.now < booking.startMs - CHECK_IN_WINDOW_MS) {
      throw new AppError("too_early", "check-in opens 10 minutes before the start");
    }
    ctx.tasks.cancel(getReleaseKey(id));
    return booking;
  },
});

export const cancelBooking = mutation({
  args: { id: t.int() },
  returns: t.bool(),
  access: (ctx, args) => ctx.auth.roles.includes("facilities") || isOrganizer(ctx, args),
  handler(ctx, { id }) {
    ctx.tasks.cancel(getReleaseKey(id));
    return ctx.db.delete(bookings, id);
  },
});

export const removeMeetingRoom = mutation({
  args: { code: t.string() },
  returns: t.bool(),
  access: ["facilities"],
  handler: (ctx, { code }) => ctx.db.delete(meetingRooms, code),
});

/** Deletes a booking without a check-in. */
export const releaseBooking = task({
  args: { id: t.int() },
  handler(ctx, { id }) {
    const booking = ctx.db.get(bookings, id);
    if (booking === null) return; // It was deleted with its meeting room.
    ctx.db.delete(bookings, id);
    ctx.emit(inbox, booking.organizer, "released", { id, title: booking.title });
  },
});

/** Deletes one page of old bookings, and schedules itself for the next page. */
export const purgeBookings = task({
  cron: "0 3 * * *",
  timeZone: "Europe/Berlin",
  handler(ctx): void {
    const page = ctx.db.scan(bookings, { index: "byEnd", to: ctx.now - RETENTION_MS, limit: PAGE_ROW_COUNT });
    for (const { id } of page) ctx.db.delete(bookings, id);
    if (page.length === PAGE_ROW_COUNT) ctx.tasks.schedule(purgeBookings, {}, { key: "purge", delayMs: 5 });
  },
});
