// Each way in which a caller loses its access, for the tests of `curlew test`.

import { mutation, presence, query, room, t, table, task } from "@curlew/server";

export const members = table({ user: t.string(), untilMs: t.int() }, { primaryKey: "user" });
export const lobby = room({ key: null, events: { note: t.string() }, access: "public" });
export const club = room({
  key: null,
  events: { note: t.string() },
  access: (ctx) => ctx.now < (ctx.db.get(members, ctx.auth.subject)?.untilMs ?? 0),
});

export const getClaims = query({ access: "public", handler: (ctx) => ctx.auth.claims });

export const post = mutation({
  args: { text: t.string() },
  access: "public",
  handler(ctx, { text }) {
    ctx.emit(lobby, null, "note", text);
    ctx.emit(club, null, "note", text);
  },
});

export const ban = mutation({
  args: { subject: t.string(), mustFail: t.bool().default(false) },
  access: "public",
  handler(ctx, { subject, mustFail }) {
    ctx.revoke(subject);
    ctx.emit(lobby, null, "note", "banned");
    if (mustFail) throw new Error("rejected");
  },
});

export const setMembership = task({
  args: { user: t.string(), untilMs: t.int() },
  handler(ctx, member) {
    ctx.db.upsert(members, member);
    ctx.emit(club, null, "note", member.untilMs === 0 ? "removed" : "added");
  },
});

export const notes = table({ id: t.serial(), text: t.string() }, { primaryKey: "id" });

export const driverPresence = presence({
  roles: ["driver"],
  graceMs: 500,
  onOffline: (ctx, subject) => void ctx.db.insert(notes, { text: `${subject} ${ctx.now}` }),
});

/** Schedules itself for each of `agesMs` before now. */
export const addNote = task({
  args: { text: t.string(), agesMs: t.array(t.int()).default([]) },
  handler(ctx, { text, agesMs }): void {
    ctx.db.insert(notes, { text });
    for (const ageMs of agesMs)
      ctx.tasks.schedule(addNote, { text: String(ageMs) }, { atMs: ctx.now - ageMs });
  },
});
