//! Times one shard's work for live queries, without sockets or a node.
//!
//! `cargo run --release -p curlew-gateway --example watch_delivery_cost -- CONNECTIONS QUERIES ROWS CHANGES_PER_S`
//!
//! Each connection has one watch, of one of the queries. For 10 s of simulated time, rounds change random rows.

use std::sync::Arc;
use std::time::{Duration, Instant};

use curlew_gateway::core::{Core, LinkId, Output, WriteResult};
use curlew_gateway::{GatewayConfig, TokenVerifier, Topology};
use curlew_protocol::Encoding;
use curlew_protocol::link::{LinkRequest, LinkResponse, LinkStatus, NodeStatus, Role};
use curlew_protocol::patch::create_patch;
use curlew_protocol::watch_link::{
    Binding, EvaluationId, EvaluationUpdate, ResultChange, Round, WatchId, WatchRequest, WatchResponse,
};
use curlew_types::{ClusterSecret, Cursor, Epoch, Lineage, Payload, Seq};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde::Serialize;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const DURATION_S: usize = 10;
const ROUND_INTERVAL_MS: usize = 10;
const START_UNIX_TIME_MS: u64 = 1_800_000_000_000;

#[derive(Clone, Serialize)]
struct Row {
    id: usize,
    state: &'static str,
    address: Arc<str>,
    eta_s: u32,
}

struct Shard {
    core: Core,
    now: Duration,
    link: Option<LinkId>,
    started_ids: Vec<WatchId>,
    /// The time in the core.
    elapsed: Duration,
    write_count: usize,
    written_bytes: usize,
}

impl Shard {
    fn deliver_response(&mut self, response: LinkResponse) {
        let started_at = Instant::now();
        self.core.handle_link_response(self.now, self.link.expect("the link is open"), response);
        self.elapsed += started_at.elapsed();
    }

    fn deliver_status(&mut self, seq: Seq) {
        let node = NodeStatus {
            role: Role::Leader,
            epoch: Epoch(1),
            applied_seq: seq,
            ready: true,
            ..self.core.get_status(self.now)
        };
        let lineage = Lineage { cluster_id: 1, epoch: node.epoch, retired_epochs: Default::default() };
        let time_ms = START_UNIX_TIME_MS + self.now.as_millis() as u64;
        let status = LinkStatus {
            cluster_version: Default::default(),
            unavailable: None,
            cluster_id: Some(1),
            lineage,
            time_ms,
            batch_interval_us: 0,
            load: Default::default(),
            node,
        };
        self.deliver_response(LinkResponse::Status(Box::new(status)));
    }

    fn deliver_round(&mut self, cursor: Cursor, changes: Vec<(usize, ResultChange)>, bindings: Vec<Binding>) {
        let create_update = |(index, result)| EvaluationUpdate {
            evaluation: EvaluationId(index as u64),
            result,
            valid_from: cursor,
            valid_through: None,
            is_lagging: false,
        };
        let updates = changes.into_iter().map(create_update).collect();
        let round = Round { cursor, updates, bindings, released: Vec::new() };
        self.deliver_response(LinkResponse::Watch(WatchResponse::Round(round)));
        self.deliver_status(cursor.position.seq);
        self.run_for_ms(ROUND_INTERVAL_MS);
    }

    fn run_for_ms(&mut self, duration_ms: usize) {
        let started_at = Instant::now();
        let end = self.now + Duration::from_millis(duration_ms as u64);
        while self.now < end {
            self.core.handle_timeout(self.now);
            self.core.flush(self.now, |_, bytes, _| {
                self.write_count += 1;
                self.written_bytes += bytes.len();
                WriteResult::Accepted(bytes.len())
            });
            while let Some(output) = self.core.poll_output() {
                match output {
                    Output::Connect { link, .. } => drop(self.link.get_or_insert(link)),
                    Output::Send { requests, .. } => {
                        self.started_ids.extend(requests.iter().filter_map(|request| {
                            if let LinkRequest::Watch(WatchRequest::Start(watch)) = request {
                                Some(watch.id)
                            } else {
                                None
                            }
                        }))
                    }
                    Output::Close { .. } => panic!("the shard has closed a connection"),
                    _ => {}
                }
            }
            self.now = self.core.poll_timeout().clamp(self.now, end);
        }
        self.elapsed += started_at.elapsed();
    }
}

/// Returns the resident memory on Linux, and 0 elsewhere.
fn read_resident_bytes() -> usize {
    let status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
    let kibibytes = status.split_whitespace().skip_while(|word| *word != "VmRSS:").nth(1);
    kibibytes.map_or(0, |text| text.parse::<usize>().expect("VmRSS is a number") << 10)
}

fn main() {
    let arguments: Vec<usize> =
        std::env::args().skip(1).map(|text| text.parse().expect("a number")).collect();
    let [connection_count, query_count, row_count, changes_per_s] = arguments[..] else {
        panic!("usage: watch_delivery_cost CONNECTIONS QUERIES ROWS CHANGES_PER_S");
    };
    let tokens = TokenVerifier::new(ClusterSecret::generate([7; 32]), None);
    let config = GatewayConfig::new("n1".into(), tokens, Topology::Embedded);
    let core = Core::new(Duration::ZERO, START_UNIX_TIME_MS, config, 1);
    let (now, elapsed, mut cursor) = (Duration::ZERO, Duration::ZERO, Cursor::end_of(Epoch(1), Seq(1)));
    let mut shard =
        Shard { core, now, link: None, started_ids: Vec::new(), elapsed, write_count: 0, written_bytes: 0 };
    shard.run_for_ms(1);
    shard.deliver_status(cursor.position.seq);
    shard.deliver_response(LinkResponse::StreamStarted { frontier: cursor });

    let create_row =
        |id| Row { id, state: "open", address: format!("{id:>40} Harbour Street").into(), eta_s: 0 };
    let encode_rows = |rows: &[Row]| Payload::from_value(rows).expect("the rows are valid");
    let rows: Vec<_> = (0..row_count).map(create_row).collect();
    let mut queries = vec![(encode_rows(&rows), rows); query_count];
    let ids: Vec<_> = (0..connection_count as u32)
        .map(|index| shard.core.open_websocket(shard.now, index.to_be_bytes().into(), &[]))
        .collect();
    let mut initial_bytes = 0;
    for text in [r#"{"hello":{"version":2}}"#, r#"{"watch":{"id":1,"name":"listJobs","args":{"zone":42}}}"#] {
        initial_bytes = read_resident_bytes();
        for chunk in ids.chunks(1_000) {
            for &id in chunk {
                let frame = Encoding::Json.decode(text.as_bytes()).expect("the frame is valid");
                shard.core.handle_frame(shard.now, id, Encoding::Json, frame);
            }
            shard.run_for_ms(ROUND_INTERVAL_MS);
            let (mut changes, mut bindings) = (Vec::new(), Vec::new());
            for watch in shard.started_ids.drain(..) {
                let index = watch.0 as usize - 1;
                changes.extend(
                    queries.get(index).map(|(_, rows)| (index, ResultChange::Whole(Ok(encode_rows(rows))))),
                );
                bindings.push(Binding {
                    watch,
                    handler: EvaluationId((index % query_count) as u64),
                    access: None,
                    since: cursor,
                });
            }
            shard.deliver_round(cursor, changes, bindings);
        }
    }
    let watch_bytes = read_resident_bytes().saturating_sub(initial_bytes) / connection_count;

    (shard.elapsed, shard.write_count, shard.written_bytes) = Default::default();
    let (mut rng, mut diff_time, mut change_count) = (ChaCha8Rng::seed_from_u64(1), Duration::ZERO, 0);
    for _ in 0..DURATION_S * 1_000 / ROUND_INTERVAL_MS {
        let indexes = rand::seq::index::sample(
            &mut rng,
            query_count,
            (changes_per_s * ROUND_INTERVAL_MS / 1_000).clamp(1, query_count),
        );
        let changes = indexes.into_iter().map(|index| {
            let (result, rows) = &mut queries[index];
            rows[rng.random_range(0..row_count)].eta_s = rng.random();
            let (old, started_at) = (std::mem::replace(result, encode_rows(rows)), Instant::now());
            let patch = create_patch(&old, result);
            diff_time += started_at.elapsed();
            change_count += 1;
            (index, patch.map_or_else(|| ResultChange::Whole(Ok(result.clone())), ResultChange::Patch))
        });
        cursor.position.seq = cursor.position.seq.next();
        shard.deliver_round(cursor, changes.collect(), Vec::new());
    }
    println!(
        "{watch_bytes} bytes a watch, results of {} bytes, {:.1?} a diff; {} writes a second of {} bytes and {:.1?}: {:.1}% of a core",
        queries[0].0.0.len(),
        diff_time / change_count,
        shard.write_count / DURATION_S,
        shard.written_bytes / shard.write_count,
        shard.elapsed / shard.write_count as u32,
        shard.elapsed.as_secs_f64() * 100.0 / DURATION_S as f64,
    );
}
