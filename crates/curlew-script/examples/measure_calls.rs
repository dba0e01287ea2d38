//! Prints the time per call of typical procedures, in a small application and in one of 300 procedures.
//!
//! Run it with `cargo run --release -p curlew-script --example measure_calls`. The times include the transaction
//! on an in-memory store of 1,000 jobs, but no commit: each write is rolled back.
//!
//! The arguments `[WORKLOAD] [MODULE]` select one workload (or `all`), and the absolute path of a module that the
//! large application also imports, for example to add an npm package to its bundle.

#[expect(dead_code, reason = "the tests use the rest of the fixture")]
#[path = "../tests/interpreter/fixture.rs"]
mod fixture;

use std::fmt::Write;
use std::time::{Duration, Instant};

use curlew_script::CallContext;
use curlew_types::{Payload, Procedure};
use fixture::Fixture;

const JOB_COUNT: usize = 1_000;
const RUN_TIME: Duration = Duration::from_millis(40);
const CALLS_PER_CLOCK_READING: usize = 50;
const RUN_COUNT: usize = 15;
const WORKLOADS: [&str; 5] = ["empty", "read", "list", "write", "reject"];
/// The workloads of which each application has one procedure.
const SINGLE_WORKLOADS: [&str; 6] =
    ["builtins", "nested", "stringKey", "largeRead", "largeWrite", "scan1000"];
/// The name of the run that rotates through every procedure.
const MIXED_WORKLOAD: &str = "mixed";

const SCHEMA: &str = r#"
export const jobs = table(
  { id: t.int(), zone: t.int(), state: t.enum(["open", "assigned"]), driverId: t.nullable(t.string()),
    lat: t.float(), lng: t.float(), address: t.string(), updatedMs: t.int() },
  { primaryKey: "id", indexes: { byZoneState: { fields: ["zone", "state"] } } },
);
export const drivers = table({ id: t.string(), jobId: t.nullable(t.int()), count: t.int() }, { primaryKey: "id" });
export const zone = room({ events: { assigned: t.object({ jobId: t.int(), driverId: t.string() }) } });
export const expire = task({ args: { jobId: t.int() }, handler() {} });
export const files = table({ path: t.string(), text: t.string(), version: t.int() }, { primaryKey: "path" });
const getPath = (id) => `/customers/${id}/contracts/current.txt`;
const args = { id: t.int() };
export const builtins = query({
  args,
  handler: (ctx, { id }) => Object.keys({ id }).map((name) => name.toUpperCase()).concat(Math.max(id, 1).toFixed(1)).join(),
});
const stop = t.object({ name: t.string(), atMs: t.int(), position: t.object({ lat: t.float(), lng: t.float() }) });
export const routes = table({ id: t.int(), stops: t.array(stop) }, { primaryKey: "id" });
export const nested = query({ args, returns: t.array(stop), handler: (ctx) => ctx.db.get(routes, 0).stops });
export const stringKey = query({ args, handler: (ctx, { id }) => ctx.db.get(files, getPath(id)) });
export const largeRead = query({ args, handler: (ctx, { id }) => ctx.db.get(files, getPath(-1 - id % 10)) });
export const largeWrite = mutation({ args, handler: (ctx, { id }) => ctx.db.update(files, getPath(-1 - id % 10), { version: id }).version });
export const scan1000 = query({ args, handler: (ctx) => ctx.db.scan(jobs, { limit: 1000 }) });
export const seed = mutation({
  args: { count: t.int() },
  handler(ctx, { count }) {
    ctx.db.insert(drivers, { id: ctx.auth.subject, count: 0 });
    const createStop = (_, index) => ({ name: `Stop ${index}`, atMs: ctx.now + index, position: { lat: 48.1, lng: 2.3 } });
    ctx.db.insert(routes, { id: 0, stops: Array.from({ length: 20 }, createStop) });
    for (let id = -10; id < count; id++) {
      ctx.db.insert(files, { path: getPath(id), text: "lorem ".repeat(id < 0 ? 10_000 : 10), version: 0 });
    }
    for (let id = 0; id < count; id++) {
      const position = { lat: 48.1 + id / 1e4, lng: 2.3 + id / 1e4, address: `${id} Rue de Rivoli` };
      ctx.db.insert(jobs, { id, zone: id % 40, state: "open", updatedMs: ctx.now, ...position });
    }
  },
});
"#;

/// One procedure for each workload. `_N` stands for the number of the copy.
const PROCEDURES: &str = r#"
export const empty_N = query({ args: { id: t.int() }, handler() {} });
export const read_N = query({ args: { id: t.int() }, handler: (ctx, { id }) => ctx.db.get(jobs, id) });
export const list_N = query({
  args: { id: t.int() },
  handler: (ctx, { id }) => ctx.db.scan(jobs, { index: "byZoneState", prefix: [id % 40, "open"], limit: 20 }),
});
function checkJob_N(job) {
  if (job?.state !== "open") throw new AppError("not_open_N", "the job is not open");
}
export const write_N = mutation({
  args: { id: t.int() },
  handler(ctx, { id }) {
    const job = ctx.db.get(jobs, id);
    checkJob_N(job);
    const driverId = ctx.auth.subject;
    const driver = ctx.db.get(drivers, driverId);
    ctx.db.update(jobs, id, { state: "assigned", driverId, updatedMs: ctx.now });
    ctx.db.update(drivers, driverId, { jobId: id, count: driver.count + 1 });
    ctx.tasks.schedule(expire, { jobId: id }, { key: `job_N:${id}`, delayMs: 30_000 });
    ctx.emit(zone, job.zone, "assigned", { jobId: id, driverId });
  },
});
export const reject_N = mutation({ args: { id: t.int() }, handler: () => checkJob_N(null) });
"#;

/// Returns the nanoseconds per call of each run, sorted. Calls rotate through `procedures`.
fn measure_calls(fixture: &mut Fixture, procedures: &[&Procedure]) -> [u128; RUN_COUNT] {
    let arguments: Vec<_> =
        (0..JOB_COUNT).map(|id| Payload::from_json(format!(r#"{{"id":{id}}}"#)).unwrap()).collect();
    let context = CallContext { auth: &fixture.auth, random_seed: [0; 32] };
    let mut calls = procedures.iter().cycle().zip(arguments.iter().cycle());
    let mut times_ns = [(); RUN_COUNT].map(|()| {
        let (start, mut call_count) = (Instant::now(), 0);
        while call_count % CALLS_PER_CLOCK_READING != 0 || start.elapsed() < RUN_TIME {
            let (procedure, arguments) = calls.next().expect("the workload has a procedure");
            call_count += 1;
            let mut transaction = fixture.overlay.begin(fixture.time_ms);
            let result = fixture.interpreter.run_procedure(&mut transaction, procedure, arguments, &context);
            assert_eq!(result.is_err(), procedure.name.starts_with("reject"), "{result:?}");
        }
        start.elapsed().as_nanos() / call_count as u128
    });
    times_ns.sort_unstable();
    times_ns
}

fn main() {
    let selected_workload = std::env::args().nth(1).filter(|name| name != "all");
    println!("procedures  workload    ns/call: median (best, worst)");
    for copy_count in [1, 60] {
        let mut source = SCHEMA.to_owned();
        (0..copy_count)
            .for_each(|copy| write!(source, "{}", PROCEDURES.replace("_N", &copy.to_string())).unwrap());
        if let Some(module) = std::env::args().nth(2).filter(|_| copy_count > 1) {
            write!(source, "import {module:?};").unwrap();
        }
        let mut fixture = Fixture::from_source(&source);
        fixture.call("seed", &format!(r#"{{"count":{JOB_COUNT}}}"#)).unwrap();
        let catalog = fixture.overlay.base().catalog().clone();

        let workloads = WORKLOADS.into_iter().chain([MIXED_WORKLOAD]).chain(SINGLE_WORKLOADS);
        for workload in
            workloads.filter(|name| selected_workload.as_ref().is_none_or(|selected| selected == name))
        {
            let procedures: Vec<_> = catalog
                .procedures()
                .filter(|procedure| {
                    procedure.name.starts_with(workload)
                        || (workload == MIXED_WORKLOAD
                            && WORKLOADS.iter().any(|name| procedure.name.starts_with(name)))
                })
                .collect();
            let times_ns = measure_calls(&mut fixture, &procedures);
            let (best, median, worst) = (times_ns[0], times_ns[RUN_COUNT / 2], times_ns[RUN_COUNT - 1]);
            println!("{:>10}  {workload:<10}  {median:>7} ({best}, {worst})", copy_count * WORKLOADS.len());
        }
    }
}
