// Checked by `tsc` alone: types flow from declarations into handlers, and wrong code does not compile.

import type { Fields, Infer, Key, MutationContext, Procedure, QueryContext, Row } from "@curlew/server";
import { AppError, mutation, query, room, t, table, task } from "@curlew/server";

type Equals<A, B> = (<T>() => T extends A ? 1 : 2) extends <T>() => T extends B ? 1 : 2 ? true : false;
type Result<P extends Procedure> = P extends Procedure<unknown, Fields, infer R> ? R : never;
declare function checkType<_Condition extends true>(): void;

const position = t.object({ lat: t.float(), floor: t.int().default(0) });
const jobs = table(
  {
    id: t.serial(),
    zone: t.int(),
    state: t.enum(["open", "done"]).default("open"),
    driver: t.nullable(t.string()),
  },
  { primaryKey: "id", indexes: { byZone: { fields: ["zone", "state"] } } },
);
const visits = table({ city: t.string(), id: t.bigint(), position }, { primaryKey: ["city", "id"] });
const zone = room({
  key: t.int(),
  events: { taken: t.object({ driver: t.string() }) },
  access: (_, key) => key > 0,
});
const inbox = room({ events: { text: t.string() }, access: (ctx, key) => key === ctx.auth.subject });
const everyone = room({ key: null, events: { text: t.string() } });

checkType<Equals<Infer<typeof position>, { lat: number; floor: number }>>();
checkType<
  Equals<Row<typeof jobs>, { id: number; zone: number; state: "open" | "done"; driver: string | null }>
>();
checkType<Equals<Key<typeof visits>, readonly [string, bigint]>>();

const repeat = task({
  args: { count: t.int() },
  handler(ctx, { count }) {
    ctx.tasks.schedule(repeat, { count: count + ctx.task.attempt }, { delayMs: 1 });
  },
});

function getJob(ctx: QueryContext, id: number): Row<typeof jobs> {
  const job = ctx.db.get(jobs, id);
  if (job === null) throw new AppError("no_job", "no such job", { id });
  return job;
}

const takeJob = mutation({
  args: { id: t.int() },
  access: ["driver"],
  handler(ctx, { id }) {
    ctx.emit(zone, getJob(ctx, id).zone, "taken", { driver: ctx.auth.subject });
    return ctx.db.update(jobs, id, { state: "done", driver: ctx.auth.subject });
  },
});
checkType<Equals<Result<typeof takeJob>, Row<typeof jobs>>>();

const getSubject = query({ access: "public", handler: (ctx) => ctx.auth.subject });
checkType<Equals<Result<typeof getSubject>, string | null>>();

const getPosition = query({
  args: { id: t.int() },
  returns: position,
  access: (ctx, { id }) => getJob(ctx, id).driver === ctx.auth.subject,
  handler: (ctx) => ({ lat: ctx.auth.subject.length }),
});
checkType<Equals<Result<typeof getPosition>, Infer<typeof position>>>();

export function useContext(ctx: MutationContext): void {
  ctx.db.insert(jobs, { zone: 1 });
  ctx.db.insert(visits, { city: "a", id: 1n, position: { lat: 1 } });
  ctx.db.scan(jobs, { from: 1, limit: 2, after: ctx.db.scan(jobs).at(-1) });
  ctx.db.scan(jobs, { index: "byZone", prefix: [1, "open"], from: 5, order: "desc" });
  ctx.db.count(jobs, { index: "byZone", prefix: [1], to: "open" });
  ctx.db.scan(visits, { prefix: ["a"], from: 1n });
  ctx.emit(inbox, "ann", "text", "hi");
  ctx.emit(everyone, null, "text", "hi");

  // @ts-expect-error: zone is required.
  ctx.db.insert(jobs, {});
  // @ts-expect-error: the enum has no such value.
  ctx.db.update(jobs, 1, { state: "lost" });
  // @ts-expect-error: the table has no such field.
  ctx.db.update(jobs, 1, { colour: "red" });
  // @ts-expect-error: the key is a tuple.
  ctx.db.get(visits, "a");
  // @ts-expect-error: the table has no such index.
  ctx.db.scan(jobs, { index: "byDriver" });
  // @ts-expect-error: the first field of the index is an int.
  ctx.db.scan(jobs, { index: "byZone", prefix: ["open"] });
  // @ts-expect-error: the field after the prefix is an enum.
  ctx.db.scan(jobs, { index: "byZone", prefix: [1], from: 2 });
  // @ts-expect-error: the room's key is an int.
  ctx.emit(zone, "1", "taken", { driver: "ann" });
  // @ts-expect-error: the room has no such event.
  ctx.emit(zone, 1, "text", "hi");
  // @ts-expect-error: atMs excludes delayMs.
  ctx.tasks.schedule(repeat, { count: 1 }, { atMs: 1, delayMs: 1 });
}

// @ts-expect-error: a role must be in a list.
query({ access: "driver", handler: () => 1 });
// @ts-expect-error: a query cannot write.
query({ handler: (ctx) => ctx.db.delete(jobs, 1) });
// @ts-expect-error: handlers are synchronous.
query({ handler: async () => 1 });
// @ts-expect-error: the result does not match returns.
query({ returns: t.int(), handler: () => "1" });
// @ts-expect-error: the table has no such field.
table({ id: t.int() }, { primaryKey: "key" });
