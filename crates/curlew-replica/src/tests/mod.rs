//! Tests that drive one state machine by hand, over a state with a small application.

mod blamed_reads;
mod executor;
mod export;
mod live_queries;
mod load_failures;
mod log_pages;
mod query_queue;
mod room_access;
mod router;
mod shared_memory;
mod slow_calls;
mod speculation;
mod stream_replay;
mod task_order;

use std::sync::Arc;
use std::time::Duration;

use curlew_queue::Share;
use curlew_script::{Host, Interpreter, LogLevel};
use curlew_state::{BatchId, Overlay, State, StateConfig};
use curlew_types::{Arguments, Auth, CallId, Dialect, Epoch, Payload};

use crate::{LinkId, Mutation, Now, ReceivedMutation, ReplyAddress};

pub(crate) const EPOCH: Epoch = Epoch(7);
/// The wall clock's time when the monotonic time is 0.
pub(crate) const START_MS: u64 = 1_700_000_000_000;

const APPLICATION: &str = r#"
    import { mutation, query, room, t, table, task } from "@curlew/server";
    console.log("loaded");
    export const work = task({ handler: (ctx) => console.log(ctx.task.key) });
    export const getNull = query({ access: "public", handler: () => null });
    export const findNull = query({ args: { text: t.string() }, access: "public", handler: () => null });
    export const getStaffNull = query({ access: ["staff"], handler: () => null });
    export const staffRoom = room({ key: null, access: ["staff"] });
    export const noop = mutation({ access: "public", handler() {} });
    export const counters = table({ id: t.int(), count: t.int() }, { primaryKey: "id" });
    export const add = mutation({
      args: { id: t.int(), line: t.string() },
      access: "public",
      handler(ctx, { id, line }) {
        if (line) console.log(line);
        return ctx.db.upsert(counters, { id, count: (ctx.db.get(counters, id)?.count ?? 0) + 1 }).count;
      },
    });
    export const spin = mutation({
      args: { id: t.int(), isEndless: t.bool() },
      access: "public",
      handler(ctx, { id, isEndless }) {
        console.log(isEndless ? "endless" : "slow");
        for (let step = 0; step < 100_000 || isEndless; step++);
        return ctx.db.upsert(counters, { id, count: (ctx.db.get(counters, id)?.count ?? 0) + 1 }).count;
      },
    });
    export const spinLater = task({
      args: { id: t.int(), isEndless: t.bool() },
      retry: { maxAttempts: 1 },
      handler(ctx, { id, isEndless }) {
        console.log(isEndless ? "endless" : "slow");
        for (let step = 0; step < 100_000 || isEndless; step++);
        ctx.db.upsert(counters, { id, count: (ctx.db.get(counters, id)?.count ?? 0) + 1 });
      },
    });
    export const scheduleSpins = mutation({
      args: { count: t.int(), isEndless: t.bool(), delayMs: t.int().default(0) },
      access: "public",
      handler(ctx, { count, isEndless, delayMs }) {
        for (let id = 1; id <= count; id++) ctx.tasks.schedule(spinLater, { id, isEndless }, { key: `spin${id}`, delayMs });
      },
    });
    export const scheduleRecurringSpin = mutation({
      args: { everyMs: t.int() },
      access: "public",
      handler: (ctx, { everyMs }) => ctx.tasks.schedule(spinLater, { id: 1, isEndless: false }, { key: "recurring", everyMs }),
    });
    export const cancelSpin = mutation({ access: "public", handler: (ctx) => ctx.tasks.cancel("spin1") });
    export const otherWork = task({ handler: (ctx) => console.log(ctx.task.key) });
    export const scheduleOther = mutation({
      access: "public",
      handler: (ctx) => ctx.tasks.schedule(otherWork, {}, { key: "the other declaration" }),
    });
    export const scheduleBurst = mutation({
      access: "public",
      handler(ctx) {
        for (let id = 0; id < 3_000; id++) ctx.tasks.schedule(work, {}, { key: `${id}`, delayMs: 10 });
        ctx.tasks.schedule(otherWork, {}, { key: "the other declaration", delayMs: 10 });
        ctx.tasks.schedule(work, {}, { key: "later", delayMs: 60 });
      },
    });
    export const texts = table({ id: t.int(), text: t.string() }, { primaryKey: "id" });
    export const storeText = mutation({
      access: "public",
      handler: (ctx) => void ctx.db.upsert(texts, { id: 1, text: "x".repeat(600_000) }),
    });
    export const getTime = mutation({ access: "public", handler: (ctx) => ctx.now });
    export const spinIf = mutation({
      args: { line: t.string() },
      access: "public",
      handler(ctx, { line }) {
        console.log(line);
        for (let step = 0; line && step < 100_000; step++);
      },
    });
    export const spinAndSchedule = mutation({
      access: "public",
      handler(ctx) {
        console.log("slow");
        for (let step = 0; step < 100_000; step++);
        [1, 2].forEach(() => ctx.tasks.schedule(work, {}, { delayMs: 60_000 }));
      },
    });
    export const spinAtCursor = task({
      handler(ctx) {
        console.log("slow");
        for (let step = 0; step < 100_000; step++);
        ctx.db.get(counters, 100 + (ctx.db.get(counters, 0)?.count ?? 0));
      },
    });
    export const scheduleSpinAtCursor = mutation({
      access: "public",
      handler: (ctx) => ctx.tasks.schedule(spinAtCursor, {}, { key: "cursor" }),
    });
    export const writeCounter = task({ handler: (ctx) => void ctx.db.upsert(counters, { id: 1, count: 0 }) });
    export const scheduleWriterAndSuccessor = mutation({
      access: "public",
      handler(ctx) {
        ctx.tasks.schedule(writeCounter, {}, { key: "writer", delayMs: 1 });
        ctx.tasks.schedule(work, {}, { key: "successor", delayMs: 2 });
      },
    });
    export const seedWriterAndSuccessor = task({
      handler(ctx) {
        ctx.tasks.schedule(writeCounter, {}, { key: "writer", atMs: ctx.now - 200 });
        ctx.tasks.schedule(work, {}, { key: "next", atMs: ctx.now - 100 });
      },
    });
    export const scheduleWriterSeed = mutation({
      access: "public",
      handler: (ctx) => ctx.tasks.schedule(seedWriterAndSuccessor, {}, { key: "seed" }),
    });
    export const spinWithTime = task({
      handler(ctx) {
        console.log("slow");
        for (let step = 0; step < 100_000; step++);
        return ctx.now;
      },
    });
    export const scheduleTimedSpin = mutation({
      access: "public",
      handler: (ctx) => ctx.tasks.schedule(spinWithTime, {}, { key: "timed", everyMs: 1_000 }),
    });
    const hasLease = (ctx) => ctx.now < (ctx.db.get(counters, 1)?.count ?? 0) * 2 ** 50;
    export const leasedRoom = room({ key: null, access: hasLease });
    export const countedRoom = room({ key: null, access: (ctx) => ctx.db.get(counters, 1) !== null });
    export const useLease = mutation({
      access(ctx) {
        console.log("slow");
        for (let step = 0; step < 100_000; step++);
        return hasLease(ctx);
      },
      handler() {},
    });
    export const denyAfterLease = mutation({
      access(ctx) {
        console.log("slow");
        for (let step = 0; step < 100_000; step++);
        return hasLease(ctx) && ctx.auth.subject === "owner";
      },
      handler() {},
    });
    export const denySlowly = mutation({
      access() {
        console.log("slow");
        for (let step = 0; step < 100_000; step++);
        return false;
      },
      handler() {},
    });
    export const getTimeSlowly = mutation({
      access: "public",
      handler(ctx) {
        console.log("slow");
        for (let step = 0; step < 100_000; step++);
        return ctx.now;
      },
    });
    const allocateBuffer = () => {
      const buffer = new Uint8Array(40_000_000);
      console.log("allocated");
      return buffer.length > 0;
    };
    export const largeRoom = room({ key: null, access: allocateBuffer });
    export const allocate = mutation({ access: "public", handler: allocateBuffer });
    export const allocateLater = task({ retry: { maxAttempts: 1 }, handler: allocateBuffer });
    export const scheduleAllocation = mutation({
      access: "public",
      handler: (ctx) => ctx.tasks.schedule(allocateLater, {}, { key: "large" }),
    });
    export const thirdWork = task({ handler: (ctx) => console.log(ctx.task.key) });
    export const resize = task({
      handler(ctx) {
        console.log(ctx.task.key);
        if (ctx.task.key.startsWith("~free")) ctx.db.delete(texts, 1);
        else if (ctx.task.key.startsWith("grow")) ctx.db.upsert(texts, { id: 2, text: "x".repeat(1_000) });
      },
    });
    export const scheduleTasks = mutation({
      args: { name: t.string(), prefix: t.string(), count: t.int(), atMs: t.int(), perMs: t.int() },
      access: "public",
      handler(ctx, { name, prefix, count, atMs, perMs }) {
        for (let id = 0; id < count; id++) {
          const options = { key: prefix + id, atMs: atMs + Math.floor(id / perMs) };
          ctx.tasks.schedule({ work, otherWork, thirdWork, resize, seedOverdue, seedGrowth, seedReplay }[name], {}, options);
        }
      },
    });
    const scheduleInThePast = (ctx) =>
      ["b", "a"].forEach((key, index) => ctx.tasks.schedule(work, {}, { key, atMs: ctx.now - 9_000 + index }));
    export const scheduleOverdue = mutation({ access: "public", handler: scheduleInThePast });
    export const seedOverdue = task({ handler: scheduleInThePast });
    export const seedGrowth = task({
      handler(ctx) {
        for (let id = 0; id < 1_500; id++) ctx.tasks.schedule(resize, {}, { key: "grow" + id, atMs: ctx.now - 1_000 - id });
      },
    });
    export const seedReplay = task({
      handler(ctx) {
        const declarations = ctx.task.key.startsWith("mixed") ? [work, otherWork, thirdWork] : [work];
        for (let id = 0; id < 1_500; id++) {
          ctx.tasks.schedule(declarations[id % declarations.length], {}, { key: "step" + id, atMs: ctx.now - 9_000 - id });
        }
      },
    });
    export const revoke = mutation({ access: "public", handler: (ctx) => ctx.revoke("ann") });
    export const scheduleOnce = mutation({
      access: "public",
      handler: (ctx) => ["a", "b"].forEach((key) => ctx.tasks.schedule(work, {}, { key, delayMs: 1 })),
    });
    export const schedule = mutation({
      access: "public",
      handler: (ctx) => ["a", "b"].forEach((key) => ctx.tasks.schedule(work, {}, { key, everyMs: 1 })),
    });
"#;

/// A host whose clock stands still, and which passes each logged line to its function.
pub(crate) struct TestHost<F>(pub F);

impl<F: Fn(&str)> Host for TestHost<F> {
    fn read_clock(&self) -> Duration {
        Duration::ZERO
    }

    fn write_log(&self, _level: LogLevel, _source: &str, message: &str) {
        self.0(message);
    }
}

fn create_now(monotonic: Duration) -> Now {
    Now { monotonic, wall_ms: START_MS + monotonic.as_millis() as u64 }
}

pub(crate) fn create_call(name: &str, id: u128) -> Mutation {
    Mutation {
        auth: Arc::new(Auth::ANONYMOUS),
        name: name.into(),
        arguments: Arguments { payload: Payload::EMPTY_OBJECT, dialect: Dialect::Json },
        call_id: CallId::Generated(id),
        order: None,
        epoch: EPOCH,
        first_sent_ms: START_MS,
        fingerprint: 0,
        refusal: None,
        preparation: None,
    }
}

fn receive_call(now: Duration, mutation: Mutation) -> ReceivedMutation {
    let share = Share::Calls(Arc::clone(&mutation.name));
    ReceivedMutation::new(now, mutation, share, ReplyAddress::new(LinkId(1), 1))
}

/// Returns a state in which `APPLICATION` is deployed.
fn create_state() -> State {
    deploy_application(State::new())
}

fn deploy_application(mut state: State) -> State {
    state.set_epoch(EPOCH, StateConfig::default());
    deploy_with_prefix(state, "", 0)
}

/// Deploys `APPLICATION` in the call `call_id`. Its stored code starts with `code_prefix`, which the deploy does not run.
fn deploy_with_prefix(state: State, code_prefix: &str, call_id: u64) -> State {
    deploy_source(state, APPLICATION, code_prefix, call_id)
}

fn deploy_source(mut state: State, source: &str, code_prefix: &str, call_id: u64) -> State {
    let batch = create_deploy_batch(&mut state, source, code_prefix, call_id);
    state.apply_batch(&batch).unwrap();
    state
}

pub(crate) fn create_deploy_batch(
    state: &mut State,
    source: &str,
    code_prefix: &str,
    call_id: u64,
) -> Vec<u8> {
    try_create_deploy_batch(state, source, code_prefix, call_id, &[]).unwrap()
}

/// Like [`create_deploy_batch`], and returns the error of a refused deploy.
pub(crate) fn try_create_deploy_batch(
    state: &mut State,
    source: &str,
    code_prefix: &str,
    call_id: u64,
    allow_drop: &[String],
) -> Result<Vec<u8>, curlew_types::CallError> {
    let directory = tempfile::tempdir().unwrap();
    std::fs::write(directory.path().join("app.ts"), source).unwrap();
    let bundle = curlew_bundler::bundle_application(directory.path()).unwrap();
    let mut interpreter = Interpreter::new(TestHost(|_: &str| {}));
    let manifest = interpreter.describe_bundle(&bundle.code, &bundle.source_map).unwrap();

    let code = format!("{code_prefix}{}", bundle.code);
    let mut overlay = Overlay::new(state.publish());
    let deploy = overlay.prepare_deploy(manifest, allow_drop)?;
    let origin = create_call("$deploy", call_id.into()).to_origin();
    overlay.commit_deploy(START_MS, origin, &deploy, &code, &bundle.source_map, Payload::NULL);
    Ok(overlay.take_batch(BatchId { number: call_id + 1, ..BatchId::default() }).unwrap().bytes)
}
