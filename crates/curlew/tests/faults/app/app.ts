// The dispatch example, which takes the checked load, and procedures that let a test probe the cluster.

import { AppError, type MutationContext, mutation, query, room, t, table, task } from "@curlew/server";

export * from "../../../../../examples/dispatch/app";

export const counters = table({ name: t.string(), count: t.int() }, { primaryKey: "name" });
export const claims = table({ id: t.int(), owner: t.string() }, { primaryKey: "id" });
export const fillers = table({ id: t.int(), text: t.string() }, { primaryKey: "id" });
export const firings = table({ id: t.serial(), label: t.string(), dueMs: t.int() }, { primaryKey: "id" });

export const counter = room({ key: null, events: { incremented: t.int() } });
export const claim = room({ key: null, events: { claimed: t.string() } });

export const increment = mutation({
  handler(ctx) {
    const count = (ctx.db.get(counters, "main")?.count ?? 0) + 1;
    ctx.db.upsert(counters, { name: "main", count });
    ctx.emit(counter, null, "incremented", count);
    return count;
  },
});

export const getCount = query({ handler: (ctx) => ctx.db.get(counters, "main")?.count ?? 0 });

export const takeClaim = mutation({
  args: { owner: t.string() },
  handler(ctx, { owner }) {
    const existing = ctx.db.get(claims, 1);
    if (existing) throw new AppError("taken", `${existing.owner} has the claim`);
    ctx.db.insert(claims, { id: 1, owner });
    ctx.emit(claim, null, "claimed", owner);
  },
});

export const getClaimOwner = query({ handler: (ctx) => ctx.db.get(claims, 1)?.owner ?? null });

/** Overwrites one row, so that the log grows and the state does not. */
export const writeFiller = mutation({
  args: { sizeBytes: t.int() },
  handler(ctx, { sizeBytes }) {
    // The log is compressed, so the text must not repeat.
    const text = Array.from({ length: Math.ceil(sizeBytes / 36) }, () => crypto.randomUUID()).join("");
    ctx.db.upsert(fillers, { id: 1, text });
  },
});

export const recordFiring = task({
  args: { label: t.string() },
  handler(ctx, { label }) {
    ctx.db.insert(firings, { label, dueMs: ctx.task.dueMs });
  },
});

export const scheduleFiring = mutation({
  args: { label: t.string(), schedule: t.json() },
  handler(ctx, { label, schedule }) {
    ctx.tasks.schedule(recordFiring, { label }, schedule as never);
    return ctx.now;
  },
});

export const listFirings = query({ handler: (ctx) => ctx.db.scan(firings, {}) });
export const getTask = query({ args: { key: t.string() }, handler: (ctx, { key }) => ctx.tasks.get(key) });
export const getTime = mutation({ handler: (ctx) => ctx.now });

const HANG_KINDS = ["loop", "builtin", "prototypes", "weakMap"] as const;
type HangKind = (typeof HANG_KINDS)[number];
const hangKind = t.enum(HANG_KINDS);

/** The engine frees each key's value recursively, which overflows its stack. */
function freeWeakChain() {
  const map = new WeakMap<object, unknown>();
  const chain: { head?: object } = {};
  for (let index = 0; index < 300_000; index++) {
    const key = Symbol() as unknown as object;
    map.set(key, chain.head);
    chain.head = key;
  }
  chain.head = undefined;
  return map;
}

/** Each iteration takes milliseconds, and the engine polls for an interrupt after 10,000 of them. */
function searchPrototypeChain() {
  let object: { missing?: boolean } = {};
  for (let index = 0; index < 300_000; index++) object = Object.create(object);
  while (!object.missing) {}
}

/** The builtin compares 100 GB in one call, which the engine cannot interrupt. */
function hang(kind: HangKind) {
  while (kind === "loop") {}
  if (kind === "weakMap") freeWeakChain();
  if (kind === "prototypes") searchPrototypeChain();
  const [stored, sought] = ["b", "c"].map((last) => last.padStart(10_000_000, "a"));
  Array(10_000).fill(stored).includes(sought);
}

function claimAndHang(ctx: MutationContext, { kind }: { kind: HangKind }) {
  console.log("starting to hang");
  ctx.db.upsert(claims, { id: 1, owner: kind });
  hang(kind);
}

export const hangInQuery = query({ args: { kind: hangKind }, handler: (_ctx, { kind }) => hang(kind) });
export const logAndHangInQuery = query({
  handler() {
    console.log("starting to hang");
    hang("loop");
  },
});
export const hangInAccess = query({
  args: { kind: hangKind },
  access(_ctx, { kind }) {
    hang(kind);
    return true;
  },
  handler() {},
});
export const hangInMutation = mutation({ args: { kind: hangKind }, handler: claimAndHang });
export const hangInTask = task({
  args: { kind: hangKind },
  retry: { maxAttempts: 2, backoffMs: 10 },
  handler: claimAndHang,
});

/** Slow enough that a burst of calls is a backlog. Returns how often `name` was counted. */
export const countOrHang = mutation({
  args: { name: t.string(), shouldHang: t.bool() },
  handler(ctx, { name, shouldHang }) {
    if (shouldHang) hang("builtin");
    spin(ctx, { stepCount: 20_000 });
    return ctx.db.upsert(counters, { name, count: (ctx.db.get(counters, name)?.count ?? 0) + 1 }).count;
  },
});

export const scheduleHang = mutation({
  args: { kind: hangKind },
  handler: (ctx, { kind }) => ctx.tasks.schedule(hangInTask, { kind }, { key: kind, delayMs: 0 }),
});

export const bulk = room({ key: null, access: "public", events: { sent: t.string() } });

export const emitBulk = mutation({
  args: { text: t.string() },
  handler: (ctx, { text }) => ctx.emit(bulk, null, "sent", text),
});

const spinArgs = { stepCount: t.int(), values: t.array(t.int()).default([]) };

function spin(_ctx: unknown, { stepCount }: { stepCount: number }) {
  for (let step = 0; step < stepCount; step++) {}
}

export const spinInQuery = query({ args: spinArgs, access: "public", handler: spin });
export const spinInMutation = mutation({ args: spinArgs, access: "public", handler: spin });
