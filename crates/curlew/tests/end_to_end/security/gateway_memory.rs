//! Output that would be many times a node's memory if its gateway kept a copy for each recipient or attempt.

use super::hostile_input::read_peak_memory_kib;
use super::*;

/// A control character has 6 bytes in JSON, so little data makes large frames.
const SOURCE: &str = r#"
const createText = (length) => Array.from({ length: length / 100 }, (_, index) => `${index}`.padEnd(100, "\u0001")).join("");
export const notes = table({ id: t.int(), text: t.string() }, { primaryKey: "id" });
export const feed = room({ key: t.int(), events: { posted: t.string() }, access: "public" });
export const post = mutation({
  access: "public",
  handler(ctx) {
    const text = createText(900_000);
    ctx.db.upsert(notes, { id: 1, text });
    ctx.emit(feed, 1, "posted", text);
  },
});
export const getNote = query({ access: "public", handler: (ctx) => ctx.db.get(notes, 1) });
export const createReport = mutation({ access: "public", handler: () => createText(900_000) });
export const getOne = query({ access: "public", handler: () => 1 });
"#;

const MEMORY_LIMIT_KIB: u64 = 512 << 10;
/// This many frames of 5 MB exceed the limit.
const COPY_COUNT: usize = 150;

fn start_small_node() -> LocalCluster {
    let memory_flag = format!("--memory-limit={MEMORY_LIMIT_KIB}KiB");
    let node_arguments =
        [&memory_flag, "--query-threads=2", "--gateway-threads=1"].map(OsString::from).into();
    let config = ClusterConfig { timeout: TIMEOUT, node_arguments, ..ClusterConfig::new(BINARY, 1) };
    let cluster = LocalCluster::start(config).unwrap();
    cluster.deploy(create_application(SOURCE).path()).unwrap();
    cluster
}

fn check_memory_and_service(cluster: &LocalCluster) {
    for role in ["user", "admin"] {
        assert_eq!(create_caller(cluster, "bob", role).call("getOne", "{}"), 1);
    }
    let peak_kib = read_peak_memory_kib(cluster.nodes()[0].pid().unwrap());
    assert!(peak_kib <= MEMORY_LIMIT_KIB, "the node's peak memory is {peak_kib} KiB");
}

/// Sends `frame` on many connections, and then checks that the last one gets the frame `update_kind` of a large write.
fn check_fan_out(frame: Value, answer_kind: &str, update_kind: &str) {
    let cluster = start_small_node();
    let open_socket = |_| {
        let mut socket = Socket::open(&cluster.nodes()[0].url(), None);
        socket.send(frame.clone());
        socket
    };
    let mut sockets: Vec<_> = (0..COPY_COUNT).map(open_socket).collect();
    for socket in &mut sockets {
        socket.read_frame("welcome");
        socket.read_frame(answer_kind);
    }
    create_caller(&cluster, "ann", "user").call("post", "{}");
    // On a busy machine, a watch may be reported as behind first.
    let mut last_socket = sockets.pop().unwrap();
    wait_until("the large frame has arrived", || {
        last_socket.read_any_frame()[update_kind].to_string().len() > 5_000_000
    });
    // The others read only the first byte, which shows that their frames are queued.
    for socket in &mut sockets {
        std::io::Read::read_exact(socket.0.get_mut(), &mut [0]).unwrap();
    }
    check_memory_and_service(&cluster);
}

#[test]
fn a_large_event_with_many_listeners_stays_within_the_memory_limit() {
    check_fan_out(json!({ "join": { "id": 1, "rooms": ["feed:1"] } }), "joined", "events");
}

#[test]
fn a_large_result_with_many_watchers_stays_within_the_memory_limit() {
    check_fan_out(json!({ "watch": { "id": 1, "name": "getNote", "args": {} } }), "results", "results");
}

#[test]
fn many_attempts_of_a_mutation_with_a_large_result_stay_within_the_memory_limit() {
    let cluster = start_small_node();
    let mut socket = Socket::open(&cluster.nodes()[0].url(), None);
    let welcome = socket.read_frame("welcome");
    let frame = json!({ "mutate": {
        "id": 1, "name": "createReport", "session": "01".repeat(16), "epoch": welcome["epoch"],
        "firstSentMs": welcome["timeMs"], "previous": 0, "lowest": 1,
    } });
    socket.send(frame.clone());
    assert!(socket.read_frame("reply")["result"].is_string());
    (0..4 * COPY_COUNT).for_each(|_| socket.0.write(frame.to_string().into()).unwrap());
    socket.0.flush().unwrap();
    // The gateway closes or resets a connection with that many unread replies.
    wait_until("the gateway has ended the connection", || {
        let metrics = create_http_client().get(format!("{}/metrics", cluster.nodes()[0].url())).send();
        let metrics = metrics.unwrap().text().unwrap();
        metrics.lines().any(|line| line.starts_with("curlew_disconnections_total") && !line.ends_with(" 0"))
    });
    check_memory_and_service(&cluster);
}
