//! Live queries on real nodes, through the frames of the WebSocket protocol and through Server-Sent Events.

use std::collections::{BTreeMap, BTreeSet};
use std::net::{SocketAddr, TcpStream};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::thread::{self, JoinHandle};

use curlew_protocol::Encoding;
use curlew_protocol::frame::ServerFrame;
use curlew_protocol::patch::apply_patch;
use curlew_types::{Cursor, Payload};
use serde_json::{Value, json};
use tungstenite::{Message, WebSocket};

use crate::support::*;

const APPLICATION: &str = r#"
export const merchants = table({ id: t.int(), name: t.string() }, { primaryKey: "id" });
export const jobs = table(
  { id: t.int(), state: t.string() },
  { primaryKey: "id", indexes: { byState: { fields: ["state"] } } },
);
export const bans = table({ subject: t.string() }, { primaryKey: "subject" });
export const setJob = mutation({
  args: { id: t.int(), state: t.string(), name: t.string() },
  access: "public",
  handler(ctx, { id, state, name }) {
    ctx.db.upsert(jobs, { id, state });
    ctx.db.upsert(merchants, { id: id % 7, name });
  },
});
export const listJobs = query({
  args: { state: t.string() },
  access: "public",
  handler: (ctx, { state }) =>
    ctx.db
      .scan(jobs, { index: "byState", prefix: [state], limit: 10 })
      .map(({ id }) => ({ id, merchant: ctx.db.get(merchants, id % 7).name })),
});
export const banSubject = mutation({
  args: { subject: t.string() },
  access: "public",
  handler: (ctx, ban) => ctx.db.insert(bans, ban),
});
export const getState = query({
  args: { id: t.int() },
  access: (ctx) => ctx.db.get(bans, ctx.auth.subject) === null,
  handler: (ctx, { id }) => `${ctx.auth.subject} sees ${ctx.db.get(jobs, id).state}`,
});
"#;
/// The argument of the watch with each id.
const STATES: [&str; 2] = ["open", "assigned"];

fn open_socket(address: SocketAddr) -> Option<WebSocket<TcpStream>> {
    let stream = TcpStream::connect(address).ok()?;
    stream.set_read_timeout(Some(TIMEOUT)).unwrap();
    let (mut socket, _) = tungstenite::client(format!("ws://{address}/v1/ws"), stream).ok()?;
    send_frame(&mut socket, &json!({ "hello": { "version": 2 } })).map(|()| socket)
}

fn send_frame(socket: &mut WebSocket<TcpStream>, frame: &Value) -> Option<()> {
    socket.send(Message::text(frame.to_string())).ok()
}

fn read_frame(socket: &mut WebSocket<TcpStream>) -> Option<ServerFrame> {
    let Message::Text(text) = socket.read().ok()? else { return None };
    Some(Encoding::Json.decode(text.as_bytes()).unwrap())
}

/// What the test's threads share.
#[derive(Default)]
struct Progress {
    is_writer_stopped: AtomicBool,
    are_watchers_stopped: AtomicBool,
    written_seq: AtomicU64,
    /// The `seq` of each watcher's live watches.
    watched_seqs: [AtomicU64; 2],
}

/// A client that watches both lists, and records what each frame says of them.
#[derive(Default)]
struct Watcher {
    cursor: Option<Cursor>,
    /// The `seq`, the watch and its result.
    observations: Vec<(u64, u64, Payload)>,
    connection_count: usize,
    patch_count: usize,
}

impl Watcher {
    fn spawn(addresses: Vec<SocketAddr>, progress: &Arc<Progress>, index: usize) -> JoinHandle<Self> {
        let (progress, mut watcher) = (Arc::clone(progress), Self::default());
        thread::spawn(move || {
            while watcher
                .watch_lists(addresses[watcher.connection_count % addresses.len()], &progress, index)
                .is_none()
            {}
            watcher
        })
    }

    /// Returns `None` if the connection ends before the test does.
    fn watch_lists(&mut self, address: SocketAddr, progress: &Progress, index: usize) -> Option<()> {
        self.connection_count += 1;
        let (mut socket, mut results, mut live_ids) =
            (open_socket(address)?, BTreeMap::new(), BTreeSet::new());
        for (id, state) in STATES.iter().enumerate() {
            let watch =
                json!({ "id": id, "name": "listJobs", "args": { "state": state }, "after": self.cursor });
            send_frame(&mut socket, &json!({ "watch": watch }))?;
        }
        while !progress.are_watchers_stopped.load(Ordering::SeqCst) {
            match read_frame(&mut socket)? {
                ServerFrame::Results { seq, cursor, late, updates } => {
                    let mut ids: BTreeSet<_> = updates.iter().map(|update| update.id).collect();
                    for update in updates {
                        self.patch_count += usize::from(update.patch.is_some());
                        let patched =
                            update.patch.map(|patch| apply_patch(&results[&update.id], &patch).unwrap());
                        results.insert(
                            update.id,
                            patched.or(update.result).unwrap_or_else(|| results[&update.id].clone()),
                        );
                    }
                    if !late {
                        live_ids.extend(ids);
                        ids = live_ids.clone();
                    }
                    if ids.len() == STATES.len() {
                        progress.watched_seqs[index].store(seq.0, Ordering::SeqCst);
                    }
                    self.observations.extend(ids.into_iter().map(|id| (seq.0, id, results[&id].clone())));
                    self.cursor =
                        self.cursor.filter(|newest| newest.position > cursor.position).or(Some(cursor));
                    send_frame(&mut socket, &json!({ "ping": {} }))?;
                }
                ServerFrame::Behind { ids } => live_ids.retain(|id| !ids.contains(id)),
                ServerFrame::Unwatched { .. } => return None,
                _ => {}
            }
        }
        Some(())
    }
}

/// Calls `setJob` until it is stopped, and returns the arguments of each record.
fn write_jobs(caller: &Caller, progress: &Progress) -> BTreeMap<u64, Value> {
    let mut records = BTreeMap::new();
    for number in (0_usize..).take_while(|_| !progress.is_writer_stopped.load(Ordering::SeqCst)) {
        let arguments = json!({ "id": number * 11 % 29, "state": STATES[number / 3 % 2], "name": format!("shop {number}") });
        let response =
            caller.send_with_headers("setJob", &arguments, &[("Idempotency-Key", &number.to_string())]);
        let seq = response.body["seq"].as_u64().unwrap_or_else(|| panic!("{response:?}"));
        records.insert(seq, arguments);
        progress.written_seq.store(seq, Ordering::SeqCst);
    }
    records
}

fn check_observations(records: &BTreeMap<u64, Value>, watcher: &Watcher) {
    for (id, state) in (0..).zip(STATES) {
        let (mut jobs, mut merchants, mut applied_seq) = (BTreeMap::new(), BTreeMap::new(), 0);
        for (seq, _, result) in watcher.observations.iter().filter(|(_, watch_id, _)| *watch_id == id) {
            assert!(*seq >= applied_seq, "the {state} list went back from {applied_seq} to {seq}");
            for (_, arguments) in records.range(applied_seq + 1..seq + 1) {
                let job_id = arguments["id"].as_u64().unwrap();
                jobs.insert(job_id, &arguments["state"]);
                merchants.insert(job_id % 7, &arguments["name"]);
            }
            applied_seq = *seq;
            let rows = jobs.iter().filter(|(_, job_state)| **job_state == state).take(10);
            let expected: Value = rows
                .map(|(job_id, _)| json!({ "id": job_id, "merchant": merchants[&(job_id % 7)] }))
                .collect();
            assert_eq!(result.to_value::<Value>().unwrap(), expected, "the {state} list at {seq}");
        }
    }
}

#[test]
fn two_lists_are_right_at_every_seq_while_the_leader_and_each_follower_dies() {
    let mut cluster = start_empty_cluster(5);
    cluster.deploy(create_application(APPLICATION).path()).unwrap();
    cluster.add_gateway(Vec::new()).unwrap();
    cluster.wait_until_ready().unwrap();
    let (progress, caller) = (Arc::new(Progress::default()), Caller::new(&cluster.gateways()[0].url()));
    let watchers = [(0, cluster.gateways()), (1, cluster.nodes())].map(|(index, servers)| {
        Watcher::spawn(servers.iter().map(|server| server.address()).collect(), &progress, index)
    });
    let writer_progress = Arc::clone(&progress);
    let writer = thread::spawn(move || write_jobs(&caller, &writer_progress));
    let wait_for_watchers = || {
        let min_seq = progress.written_seq.load(Ordering::SeqCst) + 100;
        wait_until("both watchers have 100 more records", || {
            progress.watched_seqs.iter().all(|seq| seq.load(Ordering::SeqCst) >= min_seq)
        });
    };
    wait_for_watchers();
    // One of them streams to the standalone gateway when it dies.
    let leader_index = cluster.wait_for_leader().unwrap();
    for index in (0..5).map(|offset| (leader_index + offset) % 5) {
        cluster.nodes_mut()[index].kill().unwrap();
        wait_for_watchers();
        cluster.nodes_mut()[index].start().unwrap();
        cluster.wait_until_ready().unwrap();
    }
    progress.are_watchers_stopped.store(true, Ordering::SeqCst);
    let watchers = watchers.map(|watcher| watcher.join().unwrap());
    progress.is_writer_stopped.store(true, Ordering::SeqCst);
    let records = writer.join().unwrap();
    for watcher in &watchers {
        check_observations(&records, watcher);
        assert!(watcher.patch_count > 10, "only {} patches arrived", watcher.patch_count);
    }
    assert_eq!(watchers[0].connection_count, 1, "the standalone gateway ended a watch");
    assert!(watchers[1].connection_count > 1);
}

#[test]
fn the_last_mutation_id_advances_in_the_frame_that_first_reflects_the_mutation() {
    let mut cluster = start_empty_cluster(3);
    cluster.deploy(create_application(APPLICATION).path()).unwrap();
    let follower_index = (cluster.wait_for_leader().unwrap() + 1) % 3;
    let mut socket = open_socket(cluster.nodes()[follower_index].address()).unwrap();
    let Some(ServerFrame::Welcome { epoch, time_ms, .. }) = read_frame(&mut socket) else {
        panic!("no welcome")
    };
    let session = "5d1c0e7a9b3f48c2a6e4d8b07f215c93";
    for (id, name, args) in [
        (1, "listJobs", json!({ "state": "open" })),
        (2, "$getLastMutationId", json!({ "session": session })),
    ] {
        send_frame(&mut socket, &json!({ "watch": { "id": id, "name": name, "args": args } })).unwrap();
    }
    let mut results = BTreeMap::new();
    for id in 3..40 {
        let mutate = json!({
            "id": id, "name": "setJob", "args": { "id": 1, "state": "open", "name": id.to_string() },
            "session": session, "epoch": epoch, "firstSentMs": time_ms, "previous": 0, "lowest": id,
        });
        send_frame(&mut socket, &json!({ "mutate": mutate })).unwrap();
        let mut last_mutation_id = 0;
        while last_mutation_id < id {
            let frame = read_frame(&mut socket).unwrap();
            assert!(!matches!(frame, ServerFrame::Unwatched { .. }), "{frame:?}");
            let ServerFrame::Results { updates, late: false, .. } = frame else { continue };
            for update in updates {
                let patched = update.patch.map(|patch| apply_patch(&results[&update.id], &patch).unwrap());
                results.extend(patched.or(update.result).map(|result| (update.id, result)));
            }
            if let (Some(rows), Some(last_id)) = (results.get(&1), results.get(&2)) {
                last_mutation_id = last_id.to_value().unwrap();
                let rows: Value = rows.to_value().unwrap();
                assert_eq!(rows[0]["merchant"].as_str().unwrap_or("0"), last_mutation_id.to_string());
            }
        }
    }
}

#[test]
fn a_stream_follows_an_error_a_deploy_and_withdrawn_access() {
    let cluster = start_empty_cluster(1);
    cluster.deploy(create_application(APPLICATION).path()).unwrap();
    let caller = create_caller(&cluster, "ann", "driver");
    let mut stream = caller.open_watch("getState", &json!({ "id": 1 })).unwrap();
    assert_eq!(stream.read_event("error").data["error"]["code"], "procedure_failed");
    let seq = caller.send("setJob", json!({ "id": 1, "state": "open", "name": "" })).body["seq"].take();
    let data = stream.read_event("result").data;
    assert!(data["result"] == "ann sees open" && data["seq"].as_u64() >= seq.as_u64(), "{data}");
    cluster.deploy(create_application(&APPLICATION.replace(" sees ", " reads ")).path()).unwrap();
    assert_eq!(stream.read_event("result").data["result"], "ann reads open");
    caller.call("banSubject", json!({ "subject": "ann" }));
    assert_eq!(stream.read_event("closed").data, json!({ "code": "access_denied" }));
    for (name, arguments, status, code) in [
        ("getState", json!({ "id": 1 }), 403, "access_denied"),
        ("listJobs", json!({ "state": 1 }), 400, "invalid_arguments"),
        ("banSubject", json!({ "subject": "bob" }), 400, "wrong_procedure_kind"),
        ("missing", json!({}), 404, "unknown_procedure"),
    ] {
        caller.open_watch(name, &arguments).unwrap_err().expect_error(status, code, "not_executed");
    }
}
