//! Rooms whose access functions are slow, or pass their time limit.

use super::*;

const SOURCE: &str = r#"
export const flags = table({ id: t.int() }, { primaryKey: "id" });
const createRoom = (stepCount) => room({
  key: t.int(),
  events: { note: t.int() },
  access(ctx) {
    let step = ctx.db.get(flags, 0) === null ? stepCount : 0;
    while (step < stepCount) step++;
    return true;
  },
});
export const fast = createRoom(0);
export const slow = createRoom(1_000_000);
export const endless = createRoom(Infinity);
export const setFlag = mutation({ handler: (ctx) => void ctx.db.insert(flags, { id: 0 }) });
export const post = mutation({
  handler(ctx) {
    for (let key = 0; key < 500; key++) ctx.emit(slow, key, "note", 1);
    ctx.emit(fast, 0, "note", 1);
  },
});
"#;

fn start_node() -> LocalCluster {
    let node_arguments = ["--gateway-threads=1", "--query-threads=2"].map(OsString::from).into();
    let config = ClusterConfig { timeout: TIMEOUT, node_arguments, ..ClusterConfig::new(BINARY, 1) };
    let cluster = LocalCluster::start(config).unwrap();
    cluster.deploy(create_application(SOURCE).path()).unwrap();
    cluster
}

fn open_socket(cluster: &LocalCluster, subject: &str, first_frame: Value) -> Socket {
    let mut socket = Socket::open(&cluster.urls()[0], Some(&cluster.mint_token(subject, &[]).unwrap()));
    socket.read_frame("welcome");
    socket.send(first_frame);
    socket
}

/// The slow checks take minutes together.
#[test]
fn an_event_waits_for_no_backlog_of_another_callers_slow_checks() {
    let cluster = start_node();
    let join_rooms = |subject, rooms: &[String]| {
        let mut socket = open_socket(&cluster, subject, json!({"join": {"id": 1, "rooms": rooms}}));
        socket.read_frame("joined");
        socket
    };
    let mut socket = join_rooms("bob", &["fast:0".into()]);
    let slow_rooms = Vec::from_iter((0..500).map(|key| format!("slow:{key}")));
    let mut slow_sockets = [(); 20].map(|()| join_rooms("ann", &slow_rooms));
    // This moves the membership's watch, and so its next check, behind the slow ones.
    socket.send(json!({"join": {"id": 2, "rooms": ["fast:0"]}}));
    socket.read_frame("joined");
    // Their idle timeout, which would end the backlog, then follows that of `socket`.
    slow_sockets.iter_mut().for_each(|socket| socket.send(json!({"ping": {}})));
    let admin = create_caller(&cluster, "root", "admin");
    admin.call("setFlag", json!({}));
    admin.call("post", json!({}));
    assert_eq!(socket.read_frame("events")["room"], "fast:0");
}

/// If the timeout failed the resume, the client would repeat it without end, and get no event of any room.
#[test]
fn a_resume_leaves_only_the_room_whose_rule_passes_its_time_limit() {
    let (cluster, rooms) = (start_node(), ["endless:0", "fast:0"]);
    let joined =
        open_socket(&cluster, "ann", json!({"join": {"id": 1, "rooms": rooms}})).read_frame("joined");
    let admin = create_caller(&cluster, "root", "admin");
    admin.call("setFlag", json!({}));
    admin.call("post", json!({}));
    let resume = json!({"resume": {"id": 1, "rooms": rooms, "cursor": joined["cursor"]}});
    let mut socket = open_socket(&cluster, "ann", resume);
    assert_eq!(socket.read_frame("gap")["rooms"], json!(["endless:0"]));
    socket.expect_error("left", "time_limit_exceeded");
    socket.read_frame("joined");
    assert_eq!(socket.read_frame("events")["room"], "fast:0");
}
