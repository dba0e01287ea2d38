//! Prints the memory per row, and the time per record to execute, apply and publish `acceptJob`.
//!
//! `cargo run --release -p curlew-state --example apply_cost -- [ROW_COUNT [RECORD_COUNT]]`
//!
//! One thread plays the executor and the applier, without the interpreter. The tables are those of the
//! dispatch application. The newest jobs are live, and a record accepts one of them at random.

use std::time::{Duration, Instant};

use curlew_state::{BatchId, CallOrigin, Overlay, ScheduleOptions, State, StateConfig, Transaction};
use curlew_types::{CallId, Epoch, Payload, SessionCall, SessionId, Term};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde_json::{Value, json};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const DRIVER_COUNT: u64 = 197_000;
const ZONE_COUNT: f64 = 12_000.0;
const LIVE_JOB_COUNT: u64 = 400_000;
const SESSION_COUNT: usize = 15_000;
const ROWS_PER_SEED_CALL: u64 = 500;
const TIMEOUT_MS: u64 = 900_000;

fn encode(value: &Value) -> Vec<u8> {
    Payload::from_value(value).unwrap().0.into()
}

fn create_manifest() -> Value {
    let list_fields = |integers: &str, floats: &str, others: &[(&str, Value)]| {
        let numbers = [(integers, "int"), (floats, "float")]
            .into_iter()
            .flat_map(|(names, kind)| names.split_whitespace().map(move |name| (name, json!(kind))));
        Vec::from_iter(
            numbers.chain(others.to_vec()).map(|(name, kind)| json!({ "name": name, "type": kind })),
        )
    };
    let driver_id = ("driverId", json!({ "nullable": "string" }));
    let state = ("state", json!({ "enum": ["open", "assigned", "completed", "expired"] }));
    let job_fields = list_fields(
        "id zone revision feeCents createdAtMs updatedAtMs deadlineMs",
        "lat lng",
        &[state, driver_id.clone(), ("address", json!("string")), ("note", json!("string"))],
    );
    let driver_fields = list_fields(
        "zone revision acceptedCount updatedAtMs sampledAtMs",
        "lat lng",
        &[("id", json!("string")), ("name", json!("string"))],
    );
    let change = json!({ "object": list_fields("jobId revision deadlineMs atMs", "lat lng", &[driver_id]) });
    let create_room = |name, key| json!({ "name": name, "addressName": name, "key": { "typed": key }, "events": [{ "name": "assigned", "type": change }] });
    json!({
        "tables": [
            {
                "name": "jobs", "fields": job_fields, "primaryKey": { "field": "id" },
                "indexes": [
                    { "name": "byZoneState", "fields": ["zone", "state"] },
                    { "name": "byDriver", "fields": ["driverId"] },
                ],
            },
            {
                "name": "drivers", "fields": driver_fields, "primaryKey": { "field": "id" },
                "indexes": [{ "name": "byZone", "fields": ["zone"] }],
            },
        ],
        "rooms": [create_room("zone", "int"), create_room("driver", "string")],
        "tasks": [{
            "name": "expireJob",
            "args": { "object": list_fields("jobId", "", &[]) },
            "retry": { "maxAttempts": 3, "backoffMs": 100 },
        }],
    })
}

#[derive(Default)]
struct Timings {
    execute: Duration,
    apply: Duration,
    publish: Duration,
    advance: Duration,
}

fn measure<T>(total: &mut Duration, body: impl FnOnce() -> T) -> T {
    let start = Instant::now();
    let output = body();
    *total += start.elapsed();
    output
}

struct Leader {
    state: State,
    overlay: Overlay,
    random: ChaCha8Rng,
    time_ms: u64,
    batch_count: u64,
    /// The number of each session's last call.
    call_numbers: Vec<u64>,
    timings: Timings,
}

fn format_driver_id(number: u64) -> String {
    format!("d{number:06}")
}

fn schedule_timeout(transaction: &mut Transaction<'_>, key: &str, arguments: &[u8], at_ms: u64) {
    let handler = transaction.catalog().get_task("expireJob").unwrap().id;
    let options = ScheduleOptions { key: Some(key), at_ms: Some(at_ms), ..ScheduleOptions::default() };
    transaction.schedule_task(handler, arguments, &options).unwrap();
}

impl Leader {
    fn new() -> Self {
        let mut state = State::new();
        state.set_epoch(Epoch(1), StateConfig::default());
        let mut leader = Self {
            overlay: Overlay::new(state.publish()),
            state,
            random: ChaCha8Rng::seed_from_u64(1),
            time_ms: 1_800_000_000_000,
            batch_count: 0,
            call_numbers: vec![0; SESSION_COUNT],
            timings: Timings::default(),
        };
        let manifest = curlew_types::json::from_slice(create_manifest().to_string().as_bytes()).unwrap();
        let (deploy, call) = (leader.overlay.prepare_deploy(manifest, &[]).unwrap(), leader.create_call());
        leader.overlay.commit_deploy(leader.time_ms, call, &deploy, "", "", Payload::NULL);
        leader.apply_batches();
        leader
    }

    fn create_call(&mut self) -> CallOrigin {
        let index = self.random.random_range(0..SESSION_COUNT);
        self.call_numbers[index] += 1;
        let (session, number) = (SessionId((index as u128).reverse_bits()), self.call_numbers[index]);
        CallOrigin {
            subject: Some(format_driver_id(index as u64).into()),
            call_id: CallId::Session { session, number },
            order: Some(SessionCall { previous: 0, lowest: number }),
            first_sent_ms: self.time_ms,
            procedure: "acceptJob".into(),
            fingerprint: self.random.random(),
        }
    }

    /// Low zones are far busier than high ones.
    fn draw_zone(&mut self) -> u64 {
        (ZONE_COUNT * self.random.random::<f64>().powi(3)) as u64
    }

    fn apply_batches(&mut self) {
        let Self { state, overlay, timings, .. } = self;
        while let Some(batch) = overlay.take_batch(BatchId { term: Term(1), number: self.batch_count }) {
            self.batch_count += 1;
            measure(&mut timings.apply, || assert!(!state.apply_batch(&batch.bytes).unwrap().is_skipped));
        }
        let version = measure(&mut timings.publish, || state.publish());
        assert!(measure(&mut timings.advance, || overlay.advance(version)));
    }

    /// Inserts `row_count` rows, of which the last `task_count` get a timeout.
    fn seed_table(
        &mut self,
        name: &str,
        row_count: u64,
        task_count: u64,
        create_row: fn(&mut Self, u64) -> Value,
    ) {
        let table = self.overlay.base().catalog().get_table(name).unwrap().id;
        for start in (0..row_count).step_by(ROWS_PER_SEED_CALL as usize) {
            let ids = start..row_count.min(start + ROWS_PER_SEED_CALL);
            let rows: Vec<_> = ids.map(|id| (id, encode(&create_row(self, id)))).collect();
            let call = self.create_call();
            let mut transaction = self.overlay.begin(self.time_ms);
            for (id, row) in rows {
                transaction.insert(table, &row).unwrap();
                if id + task_count >= row_count {
                    let at_ms = self.time_ms + self.random.random_range(0..TIMEOUT_MS);
                    schedule_timeout(
                        &mut transaction,
                        &format!("job:{id}"),
                        &encode(&json!({ "jobId": id })),
                        at_ms,
                    );
                }
            }
            transaction.commit_call(call, Ok(Payload::NULL));
            self.apply_batches();
        }
    }

    fn create_driver(&mut self, id: u64) -> Value {
        json!({
            "id": format_driver_id(id), "name": "Firstname Lastname", "zone": self.draw_zone(), "revision": 1,
            "acceptedCount": 0, "updatedAtMs": self.time_ms, "sampledAtMs": self.time_ms, "lat": 52.123, "lng": 4.567,
        })
    }

    /// The row averages 133 bytes, at 8 for each number.
    fn create_job(&mut self, id: u64) -> Value {
        json!({
            "id": id, "zone": self.draw_zone(), "revision": 3, "feeCents": 1250, "createdAtMs": self.time_ms,
            "updatedAtMs": self.time_ms, "deadlineMs": self.time_ms, "lat": 52.123, "lng": 4.567, "state": "completed",
            "driverId": format_driver_id(self.random.random_range(0..DRIVER_COUNT)),
            "address": "a".repeat(self.random.random_range(15..36)), "note": "n".repeat(self.random.random_range(0..41)),
        })
    }

    /// Updates a job and a driver, moves two index entries and a timeout, and emits two events.
    fn accept_job(&mut self, job_id: u64) {
        let (call, zone) = (self.create_call(), encode(&json!(self.draw_zone())));
        let driver_id = format_driver_id(self.random.random_range(0..DRIVER_COUNT));
        let (time_ms, revision) = (self.time_ms, self.overlay.last_seq().0);
        let deadline_ms = time_ms + self.random.random_range(0..TIMEOUT_MS);
        let state = ["open", "assigned", "expired"][revision as usize % 3];
        let [job_key, driver_key, job_patch, driver_patch, event, arguments] = [
            json!(job_id),
            json!(driver_id),
            json!({ "state": state, "driverId": driver_id, "deadlineMs": deadline_ms, "revision": revision, "updatedAtMs": time_ms }),
            json!({ "acceptedCount": revision, "revision": revision, "updatedAtMs": time_ms }),
            json!({ "jobId": job_id, "revision": 2, "deadlineMs": deadline_ms, "atMs": time_ms, "lat": 52.123, "lng": 4.567, "driverId": driver_id }),
            json!({ "jobId": job_id }),
        ]
        .map(|value| encode(&value));
        let task_key = format!("job:{job_id}");
        let catalog = self.overlay.base().catalog().clone();
        let [jobs, drivers] = ["jobs", "drivers"].map(|name| catalog.get_table(name).unwrap());
        measure(&mut self.timings.execute, || {
            assert_eq!(self.overlay.admit_call(&call, time_ms), curlew_state::Admission::Run);
            let mut transaction = self.overlay.begin(time_ms);
            assert!(transaction.get(jobs.id, &job_key).unwrap().is_some());
            let result = jobs.row_to_payload(transaction.update(jobs.id, &job_key, &job_patch).unwrap());
            transaction.emit("zone", &zone, "assigned", &event).unwrap();
            assert!(transaction.get(drivers.id, &driver_key).unwrap().is_some());
            transaction.update(drivers.id, &driver_key, &driver_patch).unwrap();
            transaction.emit("driver", &driver_key, "assigned", &event).unwrap();
            schedule_timeout(&mut transaction, &task_key, &arguments, deadline_ms);
            transaction.commit_call(call, Ok(result));
        });
    }
}

fn read_resident_bytes() -> u64 {
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    let line = status.lines().find_map(|line| line.strip_prefix("VmRSS:")).unwrap();
    line.trim_end_matches("kB").trim().parse::<u64>().unwrap() << 10
}

fn main() {
    let get_argument =
        |index, default| std::env::args().nth(index).map_or(default, |text| text.parse().unwrap());
    let (row_count, record_count): (u64, u64) = (get_argument(1, 1_000_000), get_argument(2, 128_000));
    let live_count = LIVE_JOB_COUNT.min(row_count);
    let mut leader = Leader::new();
    leader.seed_table("drivers", DRIVER_COUNT, 0, Leader::create_driver);
    leader.seed_table("jobs", row_count, live_count, Leader::create_job);
    let resident_bytes = read_resident_bytes();
    println!(
        "{row_count} jobs: {} MB resident, {} bytes per job",
        resident_bytes / 1_000_000,
        resident_bytes / row_count
    );

    for batch_length in [1, 2, 8, 64] {
        leader.timings = Timings::default();
        let batch_count = record_count.div_ceil(batch_length);
        for _ in 0..batch_count {
            for _ in 0..batch_length {
                let job_id = row_count - 1 - leader.random.random_range(0..live_count);
                leader.accept_job(job_id);
            }
            // 1,000 records a second, so the history reaches its retention period in a long run.
            leader.time_ms += batch_length;
            leader.apply_batches();
        }
        let Timings { execute, apply, publish, advance } = leader.timings;
        let [execute, apply, publish, advance] = [execute, apply, publish, advance]
            .map(|total| total.as_nanos() / u128::from(batch_count * batch_length));
        println!(
            "batches of {batch_length:2}, ns per record: execute {execute}, apply {apply}, publish {publish}, advance and drop {advance}"
        );
    }
    let mut duration = Duration::ZERO;
    let hash = measure(&mut duration, || leader.overlay.base().compute_hash());
    println!("hash {hash:032x} in {duration:.2?}, {} MB resident", read_resident_bytes() / 1_000_000);
}
