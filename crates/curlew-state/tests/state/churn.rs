//! Hours of calls from clients, rooms and keys that keep changing must leave the state at a constant size.

use std::collections::VecDeque;

use curlew_state::{Admission, CallOrigin, ScheduleOptions, Version};
use curlew_types::{CallId, Payload, SessionCall, SessionId};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde_json::json;

use crate::fixture::{Fixture, TransactionExt, encode};

const HOUR_S: u64 = 3_600;
/// The fingerprints of idempotency keys, which expire last, are kept for 24 hours.
const DURATION_S: u64 = 27 * HOUR_S;
const SAMPLE_INTERVAL_S: u64 = 300;
const CLIENTS_PER_CALL_PER_S: u64 = 40;
/// A client calls every 40 s, so it reconnects about every 10 minutes.
const CALLS_PER_SESSION: u32 = 15;
/// A row and its task are deleted after this long.
const JOB_LIFETIME_S: u64 = 80;
/// A checkpoint starts with each sample.
const CHECKPOINT_DURATION_S: u64 = 30;

#[derive(Clone, Copy)]
struct Client {
    subject_number: u32,
    session: SessionId,
    call_count: u64,
}

struct Churn {
    fixture: Fixture,
    random: ChaCha8Rng,
    clients: Vec<Client>,
    job_ids: VecDeque<u32>,
    max_job_count: usize,
}

fn create_client(random: &mut ChaCha8Rng) -> Client {
    Client { subject_number: random.random(), session: SessionId(random.random()), call_count: 0 }
}

impl Churn {
    /// A fifth of the calls have a new idempotency key. A quarter of the new sessions have a new subject.
    fn create_call(&mut self) -> CallOrigin {
        let (random, mut call) = (&mut self.random, self.fixture.create_next_call());
        let index = random.random_range(0..self.clients.len());
        let client = &mut self.clients[index];
        if random.random_ratio(1, CALLS_PER_SESSION) {
            let new_client = create_client(random);
            let subject_number = if random.random_ratio(1, 4) { new_client } else { *client }.subject_number;
            *client = Client { subject_number, ..new_client };
        }
        call.subject = Some(format!("driver-{}", client.subject_number).into());
        if random.random_ratio(1, 5) {
            call.call_id = CallId::Key(format!("{:032x}", random.random::<u128>()).into());
        } else {
            client.call_count += 1;
            // A client that still awaits its previous call makes that outcome spill.
            let lowest = client.call_count - u64::from(random.random_ratio(1, 10));
            call.call_id = CallId::Session { session: client.session, number: client.call_count };
            call.order = Some(SessionCall { previous: 0, lowest });
        }
        call
    }

    /// Adds a job with a task and a room of its own, and removes the oldest job.
    fn execute_call(&mut self) {
        let (call, time_ms) = (self.create_call(), self.fixture.time_ms);
        let (job_id, zone) =
            (self.job_ids.back().map_or(1 << 20, |id| id + 1), self.random.random_range(0..100));
        assert_eq!(self.fixture.overlay.admit_call(&call, time_ms), Admission::Run);
        let mut transaction = self.fixture.overlay.begin(time_ms);
        let (jobs, handler) = (transaction.get_table_id("jobs"), transaction.get_task_id("expire"));
        transaction.insert(jobs, &encode(json!({ "id": job_id, "zone": zone, "driver": null }))).unwrap();
        let key = job_id.to_string();
        let options =
            ScheduleOptions { key: Some(&key), at_ms: Some(time_ms + 1_000_000), ..Default::default() };
        transaction.schedule_task(handler, &encode(json!({ "id": job_id })), &options).unwrap();
        let text = "x".repeat(self.random.random_range(0..200));
        [job_id, zone].into_iter().for_each(|room| transaction.emit_text(room, &text).unwrap());
        self.job_ids.push_back(job_id);
        if self.job_ids.len() > self.max_job_count {
            let old_id = self.job_ids.pop_front().unwrap();
            assert!(transaction.delete(jobs, &encode(json!(old_id))).unwrap());
            assert!(transaction.cancel_task(&old_id.to_string()).unwrap());
        }
        transaction.commit_call(call, Ok(Payload::from_value(&text).unwrap()));
    }
}

fn count_entries(version: &Version) -> usize {
    version.trees().map(|(_, tree)| tree.len()).sum()
}

/// `CHURN_CALLS_PER_S` sets the rate, and with it the number of clients.
#[test]
fn memory_levels_off_under_churn_and_returns_afterwards() {
    let calls_per_s: u64 = std::env::var("CHURN_CALLS_PER_S").map_or(5, |text| text.parse().unwrap());
    let mut random = ChaCha8Rng::seed_from_u64(1);
    let clients = (0..calls_per_s * CLIENTS_PER_CALL_PER_S).map(|_| create_client(&mut random)).collect();
    let max_job_count = (calls_per_s * JOB_LIFETIME_S) as usize;
    let mut churn =
        Churn { fixture: Fixture::new(), random, clients, job_ids: VecDeque::new(), max_job_count };
    let initial_entry_count = count_entries(&churn.fixture.drain());
    // For each hour, the most entries, live bytes and reserved bytes.
    let mut peaks = [[0; 3]; (DURATION_S / HOUR_S) as usize];
    let mut checkpoint = None;
    for time_s in 0..DURATION_S {
        for call_number in 1..=calls_per_s {
            churn.execute_call();
            if call_number % 64 == 0 {
                churn.fixture.apply_all();
            }
        }
        let (version, usage) = (churn.fixture.drain(), churn.fixture.state.get_memory_usage());
        churn.fixture.forget_applied_batches();
        churn.fixture.time_ms += 1_000;
        let sizes = [count_entries(&version), usage.live_bytes, usage.reserved_bytes];
        for (peak, size) in peaks[(time_s / HOUR_S) as usize].iter_mut().zip(sizes) {
            *peak = size.max(*peak);
        }
        if time_s % SAMPLE_INTERVAL_S == 0 {
            let trees =
                Vec::from_iter(version.trees().map(|(id, tree)| (id, tree.len(), tree.entry_bytes())));
            println!("{time_s} s: {usage:?}, {trees:?}");
            checkpoint = Some(version);
        }
        checkpoint.take_if(|_| time_s % SAMPLE_INTERVAL_S == CHECKPOINT_DURATION_S);
    }
    println!("{peaks:?}");
    let [.., earlier_hour, _, last_hour] = peaks;
    assert!(
        last_hour.iter().zip(earlier_hour).all(|(last, earlier)| *last <= earlier * 21 / 20),
        "{peaks:?}"
    );

    // Only the jobs are left, each with two index entries, a task and its time.
    churn.fixture.idle_for(25 * HOUR_S * 1_000);
    let version = churn.fixture.drain();
    assert!(count_entries(&version) <= initial_entry_count + 5 * max_job_count);
    assert_eq!((version.outcome_bytes(), version.history_bytes()), (0, 0));
}
