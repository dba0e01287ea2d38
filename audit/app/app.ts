// The audited application. Every commit appends to `journal`, and every response names the journal's head,
// so a client's observations can be compared with one serial replay (see curlew_audit/model.py).
import {
  AppError,
  type MutationContext,
  mutation,
  type QueryContext,
  query,
  room,
  t,
  table,
  task,
} from "@curlew/server";
import { consumeCpu } from "./cpu";
import { vault } from "./guards";
import { version } from "./schema-version";

export * from "./guards";
export * from "./integrations";
export * from "./jobs";
export * from "./layouts";
export * from "./market";

const ACCOUNT_COUNT = 8;
const INITIAL_BALANCE = 100;
const SLOT_COUNT = 16;
const BRANCH_COUNT = 4;
const ACCESS_PERIOD = 3;
const BLOB_COUNT = 2000;

const versions = Array.from({ length: version }, (_, index) => index + 1);
const addedFields = Object.fromEntries(versions.map((added) => [`added${added}`, t.int().default(added)]));
const addedIndexes = Object.fromEntries(
  versions.map((added) => [`byAdded${added}`, { fields: [`added${added}`] }]),
);

// `operationId` is deliberately not unique here: a repeated commit must stay visible.
export const journal = table({ position: t.int(), entry: t.json() }, { primaryKey: "position" });
export const accounts = table(
  { id: t.int(), balance: t.int(), alias: t.nullable(t.string()), ...addedFields },
  { primaryKey: "id", indexes: { byAlias: { fields: ["alias"], unique: true }, ...addedIndexes } },
);
export const claims = table({ slot: t.int(), holder: t.string() }, { primaryKey: "slot" });
export const blobs = table({ id: t.int(), text: t.string() }, { primaryKey: "id" });

const events = { committed: t.object({ position: t.int(), nonce: t.string() }) };
export const ledger = room({ key: null, events, access: ["auditor"] });
export const branch = room({ key: t.int(), events, access: "public" });
export const owner = room({ key: t.string(), events, access: (ctx, key) => ctx.auth.subject === key });

type Head = { position: number; nonce: string };

function getHead(ctx: QueryContext): Head {
  const [last] = ctx.db.scan(journal, { order: "desc", limit: 1 });
  return { position: last?.position ?? 0, nonce: (last?.entry as Head | undefined)?.nonce ?? "" };
}

/** Appends and emits before `change` can throw, so that every rejection tests the rollback. */
function commitOperation(ctx: MutationContext, kind: string, args: object, change: () => string | undefined) {
  const previous = getHead(ctx);
  const head = { position: previous.position + 1, nonce: crypto.randomUUID() };
  const entry = { ...head, kind, args, subject: ctx.auth.subject, timeMs: ctx.now, version };
  ctx.db.insert(journal, { position: head.position, entry });
  ctx.emit(ledger, null, "committed", head);
  ctx.emit(vault, null, "committed", head);
  ctx.emit(branch, head.position % BRANCH_COUNT, "committed", head);
  if (ctx.auth.subject !== null) ctx.emit(owner, ctx.auth.subject, "committed", head);
  const rejectionCode = change();
  if (rejectionCode) throw new AppError(rejectionCode, `${kind} was rejected`, previous);
  return entry;
}

/** Depends on the state, so one attempt of a call may be refused and another one commit. */
const isAliasChangeAllowed = (ctx: QueryContext) => getHead(ctx).position % ACCESS_PERIOD !== 0;

function defineOperation(
  kind: string,
  args: object,
  // biome-ignore lint/suspicious/noExplicitAny: each operation declares its own arguments in `args`.
  change: (ctx: MutationContext, args: any) => string | undefined,
) {
  return mutation({
    args: { operationId: t.string(), ...args },
    access: kind === "setAlias" ? isAliasChangeAllowed : ["teller"],
    handler: (ctx, given) => commitOperation(ctx, kind, given, () => change(ctx, given)),
  });
}

export const expire = task({
  args: { slot: t.int(), holder: t.string() },
  handler(ctx, args) {
    commitOperation(
      ctx,
      "expire",
      { ...args, dueMs: ctx.task.dueMs },
      () => void ctx.db.delete(claims, args.slot),
    );
  },
});

// A slow run is repeated on a worker, so the node's log has this line twice.
const logRun = (everyMs: number, dueMs: number) => console.log(`recurring task run ${everyMs} ${dueMs}`);

export const tick = task({
  args: { everyMs: t.int() },
  handler(ctx, args) {
    logRun(args.everyMs, ctx.task.dueMs);
    commitOperation(ctx, "tick", { ...args, dueMs: ctx.task.dueMs }, () => undefined);
  },
});

export const cronTick = task({
  cron: "*/2 * * * * *",
  timeZone: "Asia/Kathmandu",
  handler(ctx) {
    logRun(2000, ctx.task.dueMs);
    commitOperation(ctx, "cronTick", { everyMs: 2000, dueMs: ctx.task.dueMs }, () => undefined);
  },
});

export const setUp = defineOperation("setUp", { intervalsMs: t.array(t.int()) }, (ctx, { intervalsMs }) => {
  for (let id = 0; id < ACCOUNT_COUNT; id++) ctx.db.insert(accounts, { id, balance: INITIAL_BALANCE });
  for (const everyMs of intervalsMs)
    ctx.tasks.schedule(tick, { everyMs }, { key: `tick:${everyMs}`, everyMs });
  return undefined;
});

function getBalance(ctx: MutationContext, id: number): number {
  const account = ctx.db.get(accounts, id);
  if (!account) throw new Error(`account ${id} does not exist`);
  return account.balance;
}

export const transfer = defineOperation(
  "transfer",
  { source: t.int(), target: t.int(), amount: t.int() },
  (ctx, { source, target, amount }) => {
    const { balance } = ctx.db.update(accounts, source, {
      balance: getBalance(ctx, source) - amount,
    });
    ctx.db.update(accounts, target, { balance: getBalance(ctx, target) + amount });
    return balance < 0 ? "insufficient_funds" : undefined;
  },
);

export const setAlias = defineOperation(
  "setAlias",
  { account: t.int(), alias: t.nullable(t.string()) },
  (ctx, args) => {
    try {
      ctx.db.update(accounts, args.account, { alias: args.alias });
      return undefined;
    } catch (error) {
      return (error as { code: string }).code;
    }
  },
);

/** Takes a free slot or, with `replace`, any slot. Scheduling replaces the previous holder's timeout. */
export const claim = defineOperation(
  "claim",
  { slot: t.int(), delayMs: t.int(), replace: t.bool() },
  (ctx, args) => {
    const { slot, delayMs, operationId: holder } = args;
    const isTaken = ctx.db.get(claims, slot) !== null;
    ctx.db.upsert(claims, { slot, holder });
    ctx.tasks.schedule(expire, { slot, holder }, { key: `claim:${slot}`, delayMs });
    return isTaken && !args.replace ? "taken" : undefined;
  },
);

export const release = defineOperation("release", { slot: t.int() }, (ctx, { slot }) => {
  ctx.tasks.cancel(`claim:${slot}`);
  return ctx.db.delete(claims, slot) ? undefined : "not_held";
});

/** Grows the log, so that nodes write checkpoints and a stopped node falls behind the retained log. */
export const writeBlob = defineOperation("writeBlob", { id: t.int(), size: t.int() }, (ctx, args) => {
  // Batches are compressed, so only half of the blobs repeat their text.
  const length = args.id % 2 ? Math.ceil(args.size / 36) : 1;
  ctx.db.upsert(blobs, {
    id: args.id % BLOB_COUNT,
    text: args.operationId.padEnd(args.size, Array.from({ length }, () => crypto.randomUUID()).join("")),
  });
  return undefined;
});

/** Runs on a worker, where nearly every other commit conflicts with it. */
export const commitSlowly = defineOperation(
  "commitSlowly",
  { iterationCount: t.int() },
  (_ctx, { iterationCount }) => void consumeCpu(iterationCount),
);

export const revokeSubject = defineOperation("revokeSubject", { subject: t.string() }, (ctx, { subject }) => {
  ctx.revoke(subject);
  return undefined;
});

export const readState = query({
  args: {},
  access: "public",
  handler(ctx) {
    const rows = ctx.db.scan(accounts, { index: `byAdded${version}`, prefix: [version] });
    return {
      ...getHead(ctx),
      state: {
        balances: rows.map((row) => row.balance),
        aliases: ctx.db.scan(accounts, { index: "byAlias" }).map((row) => [row.alias, row.id]),
        holders: ctx.db.scan(claims, {}).map((row) => [row.slot, row.holder]),
        dueTimesMs: Array.from(
          { length: SLOT_COUNT },
          (_, slot) => ctx.tasks.get(`claim:${slot}`)?.dueMs ?? null,
        ),
      },
    };
  },
});

export const readJournal = query({
  args: { from: t.int() },
  access: ["auditor"],
  handler: (ctx, { from }) => ctx.db.scan(journal, { from, limit: 1000 }).map((row) => row.entry),
});
