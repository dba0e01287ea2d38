//! Times the records of an index backfill: `backfill_cost ROW_COUNT`.
//!
//! The indexed values are random, so nearly every row copies another leaf of the index.

use std::time::{Duration, Instant};

use curlew_state::{BatchId, CallOrigin, DeployAdvance, Overlay, State};
use curlew_types::{CallId, Payload, json, msgpack};
use serde_json::{Value, json};
use xxhash_rust::xxh3::xxh3_64;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const ROWS_PER_CALL: usize = 2_000;

struct Leader {
    state: State,
    overlay: Overlay,
}

impl Leader {
    fn create_call(&self) -> CallOrigin {
        let call_id = CallId::Generated(self.overlay.last_seq().0.into());
        CallOrigin {
            subject: None,
            address_group: None,
            call_id,
            order: None,
            first_sent_ms: 0,
            procedure: "".into(),
            fingerprint: 0,
        }
    }

    /// Returns the time that applying and publishing the pending record took.
    fn apply_record(&mut self) -> Duration {
        let id = BatchId { number: self.overlay.last_seq().0, ..BatchId::default() };
        let (batch, started_at) = (self.overlay.take_batch(id).unwrap(), Instant::now());
        self.state.apply_batch(&batch.bytes).unwrap();
        assert!(self.overlay.advance(self.state.publish()));
        started_at.elapsed()
    }

    /// Returns the time of each record of the deploy, from the shortest.
    fn deploy_indexes(&mut self, indexes: Value) -> Vec<Duration> {
        let fields = json!([{ "name": "id", "type": "serial" }, { "name": "code", "type": "int" }]);
        let table =
            json!({ "name": "items", "fields": fields, "primaryKey": { "field": "id" }, "indexes": indexes });
        let manifest = json::from_slice(json!({ "tables": [table] }).to_string().as_bytes()).unwrap();
        let deploy = self.overlay.prepare_deploy(manifest, &[]).unwrap();
        self.overlay.commit_deploy(0, self.create_call(), &deploy, "", "", Payload::NULL);
        let mut times = vec![self.apply_record()];
        while self.overlay.advance_deploy(0) == DeployAdvance::Recorded {
            times.push(self.apply_record());
        }
        times.sort_unstable();
        times
    }
}

fn main() {
    let row_count: u64 = std::env::args().nth(1).and_then(|text| text.parse().ok()).expect("ROW_COUNT");
    let mut state = State::new();
    let mut leader = Leader { overlay: Overlay::new(state.publish()), state };
    leader.deploy_indexes(json!([]));
    let table = leader.overlay.base().catalog().get_table("items").unwrap().id;
    for first_row in (0..row_count).step_by(ROWS_PER_CALL) {
        let call = leader.create_call();
        let mut transaction = leader.overlay.begin(0);
        for row in (first_row..row_count).take(ROWS_PER_CALL) {
            let mut object = Vec::new();
            msgpack::write_map_len(&mut object, 1);
            msgpack::write_str(&mut object, "code");
            msgpack::write_int(&mut object, ((xxh3_64(&row.to_le_bytes()) >> 40) << 28 | row) as i64);
            transaction.insert(table, &object).unwrap();
        }
        transaction.commit_call(call, Ok(Payload::NULL));
        leader.apply_record();
    }
    for (name, indexes) in [
        ("add an index", json!([{ "name": "byCode", "fields": ["code"] }])),
        ("make it unique", json!([{ "name": "byCode", "fields": ["code"], "unique": true }])),
        ("drop it", json!([])),
    ] {
        let times = leader.deploy_indexes(indexes);
        let [median, p99, max] = [50, 99, 100].map(|percent| times[(times.len() - 1) * percent / 100]);
        let total: Duration = times.iter().sum();
        println!(
            "{name}: {} records in {total:.1?}; median {median:.1?}, p99 {p99:.1?}, max {max:.1?}",
            times.len()
        );
    }
}
