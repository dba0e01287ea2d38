import { expect, type TestSubscription, test } from "@curlew/server/testing";
import { addNote, ban, club, getClaims, lobby, members, notes, post, setMembership } from "./app";

const takeNotes = (subscription: TestSubscription) => subscription.takeEvents().map(({ data }) => data);

test("a revoked caller is refused until it gets a later token", (app) => {
  const ann = app.as({ subject: "ann" });
  expect(() => app.mutate(ban, { subject: "ann", mustFail: true })).toThrow("procedure_failed");
  ann.mutate(ban, { subject: "ann" });
  expect(() => app.as({ subject: "ann" }).query(getClaims)).toThrow("token_revoked");
  app.advanceTime(1);
  expect(() => ann.mutate(post, { text: "a" })).toThrow("token_revoked");
  expect(() => ann.query(getClaims)).toThrow("token_revoked");
  expect(() => ann.join(lobby, null)).toThrow("token_revoked");
  expect(app.as({ subject: "ann" }).query(getClaims)).toMatchObject({ sub: "ann", iat_ms: app.now });
  const claims = { iat: Math.floor(app.now / 1000) };
  expect(() => app.as({ subject: "ann", claims }).query(getClaims)).toThrow("token_revoked");
});

test("a revoked listener gets the revoking record's events, and no later ones", (app) => {
  const ann = app.as({ subject: "ann" }).join(lobby, null);
  const bob = app.as({ subject: "bob" }).join(lobby, null);
  app.mutate(ban, { subject: "ann" });
  app.mutate(post, { text: "later" });
  expect([takeNotes(ann), ann.error?.code]).toEqual([["banned"], "token_revoked"]);
  expect([takeNotes(bob), bob.error]).toEqual([["banned", "later"], null]);
});

test("a listener leaves the one room whose access a record withdraws", (app) => {
  const member = { user: "ann", untilMs: app.now + 1000 };
  app.db.insert(members, member);
  const ann = app.as({ subject: "ann" });
  const [inClub, inLobby] = [ann.join(club, null), ann.join(lobby, null)];
  app.tasks.schedule(setMembership, { ...member, untilMs: 0 }, { delayMs: 1 });
  app.tasks.schedule(setMembership, member, { delayMs: 2 });
  app.advanceTime(2);
  app.mutate(post, { text: "later" });
  expect([takeNotes(inClub), inClub.error?.code]).toEqual([["removed"], "access_denied"]);
  expect(takeNotes(inLobby)).toEqual(["later"]);
  expect(ann.join(club, null).error).toBeNull();
});

test("time ends a membership and a token", (app) => {
  app.db.insert(members, { user: "ann", untilMs: app.now + 500 });
  const ann = app.as({ subject: "ann", claims: { exp: app.now / 1000 + 1 } });
  const [inClub, inLobby] = [ann.join(club, null), ann.join(lobby, null)];
  for (const text of ["first", "second", "third"]) {
    app.mutate(post, { text });
    app.advanceTime(500);
  }
  expect([takeNotes(inClub), inClub.error?.code]).toEqual([["first"], "access_denied"]);
  expect([takeNotes(inLobby), inLobby.error?.code]).toEqual([["first", "second"], "token_expired"]);
  expect(() => ann.query(getClaims)).toThrow("token_expired");
});

test("claims that a gateway refuses are refused", (app) => {
  for (const identity of [{ subject: "" }, { subject: "ann", claims: { nbf: app.now / 1000 + 3600 } }]) {
    expect(() => app.as(identity).query(getClaims)).toThrow("invalid_token");
  }
});

test("a connection ends when its token is revoked or expires", (app) => {
  const startMs = app.now;
  const ann = app.as({ subject: "ann", roles: ["driver"] }).connect();
  app.as({ subject: "bob", roles: ["driver"], claims: { exp: startMs / 1000 + 60 } }).connect();
  app.as({ subject: "cy", roles: ["driver"] }).connect();
  app.advanceTime(100);
  app.mutate(ban, { subject: "ann" });
  app.advanceTime(1000);
  app.as({ subject: "ann", roles: ["driver"] }).connect();
  // This connection has ended, so the new one stays open.
  ann.disconnect();
  app.advanceTime(3_600_000);
  expect(app.db.scan(notes, {}).map(({ text }) => text)).toEqual([
    `ann ${startMs + 600}`,
    `bob ${startMs + 60_500}`,
  ]);
});

test("tasks that a task schedules for past times run in the order of those times", (app) => {
  app.tasks.schedule(addNote, { text: "first", agesMs: [10, 3000, 200] });
  app.advanceTime(10);
  expect(app.db.scan(notes, {}).map(({ text }) => text)).toEqual(["first", "3000", "200", "10"]);
});
