//! The memory that a node retains for its gateways' links.

use std::sync::Arc;

use curlew_node::transport::{Connection, TransportConfig, dial_gateway_link};
use curlew_protocol::access::{
    AccessCheck, AccessRequest, AccessResponse, AccessVerdict, GrantId, MAX_CHECKS_PER_REQUEST,
};
use curlew_protocol::link::{Call, CallMode, LinkRequest, LinkResponse};
use curlew_protocol::permits::PermitResponse;
use curlew_protocol::wire::RequestEncoder;
use curlew_types::{Arguments, Auth, Cursor, Dialect, Payload, Position, RoomAddress, Seq};

use super::gateway_credential::{await_receipt, await_response, dial_with_credential};
use super::hostile_input::read_peak_memory_kib;
use super::*;

const SOURCE: &str = r#"
export const bans = table({ id: t.int() }, { primaryKey: "id" });
const events = { note: t.int() };
const access = (ctx) => Array.from({ length: 64 }, (_, id) => ctx.db.get(bans, id)).every((row) => row === null);
export const guarded = room({ key: t.int(), events, access });
export const feed = room({ key: t.string(), events, access: "public" });
export const post = mutation({ args: { key: t.string() }, handler: (ctx, { key }) => ctx.emit(feed, key, "note", 1) });
export const postGuarded = mutation({
  args: { isBan: t.bool() },
  handler(ctx, { isBan }) {
    if (isBan) ctx.db.insert(bans, { id: 0 });
    else ctx.emit(guarded, 0, "note", 1);
  },
});
"#;

const MEMORY_LIMIT_KIB: u64 = 256 << 10;
/// The links of the gateway credential that a node with that limit accepts.
const MAX_LINK_COUNT: usize = 5;
/// The addresses alone of this many results of [`list_rooms`] exceed the memory limit.
const EXCESS_REQUEST_COUNT: u64 = 400;
/// The watches of this many full requests for `guarded` exceed a sixteenth of the memory limit, even if widened.
const EXCESS_CHECK_REQUEST_COUNT: u64 = 1_000;

struct Link {
    connection: Connection,
    encoder: RequestEncoder,
}

impl Link {
    fn open(cluster: &LocalCluster) -> Self {
        Self { connection: dial_with_credential(cluster), encoder: RequestEncoder::new_restricted() }
    }

    fn send_request(&mut self, request: LinkRequest) -> bool {
        self.connection.get_sender().send(self.encoder.encode_requests([request])).is_ok()
    }

    /// Sends `request`, and returns the first value that `select` finds in a response, unless the link closes.
    fn await_answer<T>(
        &mut self,
        request: LinkRequest,
        select: impl Fn(LinkResponse) -> Option<T>,
    ) -> Option<T> {
        self.send_request(request);
        await_response(&mut self.connection, select)
    }

    fn is_open(&mut self) -> bool {
        await_receipt(&mut self.connection).is_some()
    }
}

/// Returns 4,096 rooms that no other `group` has.
fn list_rooms(group: u64) -> Vec<RoomAddress> {
    (0..4_096).map(|index| format!("feed:{group:0100}{index:0100}").into()).collect()
}

fn start_small_node() -> LocalCluster {
    let memory_flag = format!("--memory-limit={MEMORY_LIMIT_KIB}KiB");
    let node_arguments = [&memory_flag, "--query-threads=2"].map(OsString::from).into();
    let config = ClusterConfig { timeout: TIMEOUT, node_arguments, ..ClusterConfig::new(BINARY, 1) };
    let cluster = LocalCluster::start(config).unwrap();
    cluster.deploy(create_application(SOURCE).path()).unwrap();
    cluster
}

fn is_within_memory_limit(cluster: &LocalCluster) -> bool {
    let peak_kib = read_peak_memory_kib(cluster.nodes()[0].pid().unwrap());
    println!("the node's peak memory is {peak_kib} KiB");
    peak_kib <= MEMORY_LIMIT_KIB
}

/// Opens a WebSocket of `subject`, and returns it with the frame that answers its join of `rooms`.
fn try_join(cluster: &LocalCluster, url: &str, subject: &str, rooms: &[RoomAddress]) -> (Socket, Value) {
    let mut socket = Socket::open(url, Some(&cluster.mint_token(subject, &[]).unwrap()));
    socket.read_frame("welcome");
    socket.send(json!({"join": {"id": 1, "rooms": rooms}}));
    let frame = socket.read_any_frame();
    (socket, frame)
}

/// A gateway repeats its subscriptions on its next link, so a node that closed this one would do so without end.
#[test]
fn subscriptions_stay_within_the_memory_limit_on_an_open_link() {
    let cluster = start_small_node();
    let config = TransportConfig::new("gateway".into(), read_secret(&cluster));
    let connection = dial_gateway_link(&config, &cluster.peer_address(0).to_string()).unwrap();
    let mut link = Link { connection, encoder: RequestEncoder::default() };
    assert!(is_within_memory_limit(&cluster), "the node exceeds its memory limit without subscriptions");
    for id in 0..EXCESS_REQUEST_COUNT {
        let request = LinkRequest::Subscribe { id, rooms: list_rooms(id) };
        assert!(link.send_request(request) && link.is_open());
    }
    assert!(is_within_memory_limit(&cluster), "subscriptions exhaust a node's memory");

    let start = LinkRequest::StartStream { after: None, is_movable: false };
    link.await_answer(start, |response| matches!(response, LinkResponse::StreamStarted { .. }).then_some(()));
    let (mut socket, _) = try_join(&cluster, &cluster.urls()[0], "eve", &["feed:other".into()]);
    let admin = create_caller(&cluster, "root", "admin");
    for room in [0, EXCESS_REQUEST_COUNT - 1].map(|group| list_rooms(group).remove(0)) {
        admin.call("post", json!({"key": &room[5..]}));
        let select = |response| {
            matches!(response, LinkResponse::Events { events, .. } if events.iter().any(|event| *event.room == *room)).then_some(())
        };
        assert!(await_response(&mut link.connection, select).is_some());
    }
    admin.call("post", json!({"key": "other"}));
    assert_eq!(socket.read_frame("events")["room"], "feed:other");
}

/// The caller's later joins are each too small to count in the gateway's room pool.
#[test]
fn a_caller_with_many_connections_and_large_keys_gets_no_other_join_refused() {
    let cluster = start_small_node();
    let (_gateway, url) = start_restricted_gateway(&cluster);
    let join_group = |group| {
        let room_count = if group < 25 { 2_048 } else { 20 };
        try_join(&cluster, &url, "ann", &list_rooms(group)[..room_count]).0
    };
    let _sockets = Vec::from_iter((1..920).map(join_group));
    let rooms = &list_rooms(0)[..2_048];
    let (mut socket, frame) = try_join(&cluster, &url, "eve", rooms);
    assert!(frame.get("joined").is_some(), "{frame}");
    create_caller(&cluster, "root", "admin").call("post", json!({"key": &rooms[0][5..]}));
    assert_eq!(socket.read_frame("events")["room"], *rooms[0]);
}

#[test]
fn requests_that_arrive_faster_than_the_router_handles_them_stay_within_the_memory_limit() {
    let cluster = start_small_node();
    flood_router(Link::open(&cluster), EXCESS_REQUEST_COUNT);
    // A single reader can run the router itself, which paces it. Several readers queue behind each other.
    std::thread::scope(|scope| {
        for link in [(); 4].map(|()| Link::open(&cluster)) {
            scope.spawn(|| flood_router(link, EXCESS_REQUEST_COUNT / 4));
        }
    });
    assert!(is_within_memory_limit(&cluster));
}

/// Subscribes and unsubscribes `round_count` times without waiting for an answer.
fn flood_router(mut link: Link, round_count: u64) {
    let rooms = list_rooms(0);
    let requests =
        [LinkRequest::Subscribe { id: 1, rooms: rooms.clone() }, LinkRequest::Unsubscribe { rooms }];
    let bytes = link.encoder.encode_requests(requests);
    let sender = link.connection.get_sender();
    for _ in 0..round_count {
        sender.send(bytes.clone()).unwrap();
        sender.wait_until_drained();
    }
    assert!(link.is_open());
}

#[test]
fn history_reads_that_wait_past_their_budget_are_discarded() {
    let cluster = start_small_node();
    let (mut link, after) = (Link::open(&cluster), Position::end_of(Seq(0)));
    for id in 0..EXCESS_REQUEST_COUNT {
        let request = LinkRequest::ReadHistory { id, rooms: list_rooms(id), after, max_bytes: 1 };
        assert!(link.send_request(request) && link.is_open());
    }
    assert!(is_within_memory_limit(&cluster));
    let request = LinkRequest::ReadHistory { id: u64::MAX, rooms: list_rooms(0), after, max_bytes: 1 };
    let select = |response| (response == LinkResponse::AnswerDiscarded { id: u64::MAX }).then_some(());
    assert!(link.await_answer(request, select).is_some());
}

#[test]
fn a_listener_whose_access_is_not_watched_past_the_budget_gets_events_until_it_is_withdrawn() {
    let cluster = start_small_node();
    let mut link = Link::open(&cluster);
    let start = LinkRequest::StartStream { after: None, is_movable: false };
    let after = link.await_answer(start, |response| match response {
        LinkResponse::StreamStarted { frontier } => Some(frontier),
        _ => None,
    });
    let after = after.unwrap();
    let claims = Payload::from_value(&json!({"token": cluster.mint_token("ann", &[]).unwrap(), "iat_ms": 0}));
    let auth = Arc::new(Auth { subject: Some("ann".into()), claims: claims.unwrap(), ..Auth::ANONYMOUS });
    let list_grants = |id: u64| (0..MAX_CHECKS_PER_REQUEST as u64).map(move |index| GrantId(id << 8 | index));
    let check_access = |link: &mut Link, id| {
        let create_check = |grant| AccessCheck {
            missing_after: None,
            is_for_history: false,
            grant,
            auth: auth.clone(),
            room: "guarded:0".into(),
            search: None,
            through: after.position,
        };
        let check = AccessRequest::Check { id, checks: list_grants(id).map(create_check).collect(), after };
        let verdict = link.await_answer(LinkRequest::Access(check), |response| match response {
            LinkResponse::Access(AccessResponse::Checked { mut verdicts, .. }) => verdicts.pop(),
            _ => None,
        });
        verdict.expect("the node has closed the link")
    };
    let is_unwatched = |verdict| matches!(verdict, AccessVerdict::AllowedThrough(_));
    let unwatched_id = (0..EXCESS_CHECK_REQUEST_COUNT).find(|&id| is_unwatched(check_access(&mut link, id)));
    // Only 84 requests fit unless their watches are widened.
    assert!(unwatched_id > Some(200), "the first request without watches is {unwatched_id:?}");

    let release = AccessRequest::Release((0..2).flat_map(list_grants).collect());
    link.send_request(LinkRequest::Access(release));
    assert!(!is_unwatched(check_access(&mut link, 0)), "released watches still count");
    assert!((1_000..1_000 + EXCESS_CHECK_REQUEST_COUNT).any(|id| is_unwatched(check_access(&mut link, id))));

    let admin = create_caller(&cluster, "root", "admin");
    let (mut socket, _) = try_join(&cluster, &cluster.urls()[0], "bob", &["guarded:0".into()]);
    for _ in 0..3 {
        admin.call("postGuarded", json!({"isBan": false}));
        socket.read_frame("events");
    }
    admin.call("postGuarded", json!({"isBan": true}));
    admin.call("postGuarded", json!({"isBan": false}));
    socket.expect_error("left", "access_denied");
}

#[test]
fn the_identities_of_all_links_stay_within_the_memory_limit() {
    let cluster = start_small_node();
    let claims = Payload(vec![1; 1 << 20].into());
    let auths = Vec::from_iter((0..48).map(|_| Arc::new(Auth { claims: claims.clone(), ..Auth::ANONYMOUS })));
    let create_call = |index: usize| LinkRequest::Call {
        id: 1,
        call: Call {
            auth: auths[index].clone(),
            name: "post".into(),
            arguments: Arguments { payload: Payload::EMPTY_OBJECT, dialect: Dialect::Json },
            mode: CallMode::Query { after: None },
            refusal: None,
        },
    };
    assert!(is_within_memory_limit(&cluster), "the node exceeds its memory limit without links");
    let mut links = Vec::from_iter((0..6).map(|_| Link::open(&cluster)));
    for link in &mut links {
        // This encoder ignores the smaller table of the gateway credential.
        link.encoder = RequestEncoder::default();
        (0..48).all(|index| link.send_request(create_call(index)) && link.is_open());
    }
    assert!(
        is_within_memory_limit(&cluster),
        "the identities of a gateway credential's links exhaust a node's memory"
    );
}

#[test]
fn the_unread_responses_of_all_links_stay_within_the_memory_limit() {
    let cluster = start_small_node();
    let probe = LinkRequest::Probe { has_clients: false, is_avoiding: false, id: 1, padding: " ".into() };
    let bytes = RequestEncoder::new_restricted().encode_requests(vec![probe; 300]);
    let links = Vec::from_iter((0..12).map(|_| Link::open(&cluster)));
    // The answers of each link take 45 MB, which its own queue would hold.
    for sender in (0..100).flat_map(|_| &links).map(|link| link.connection.get_sender()) {
        _ = sender.send(bytes.clone());
    }
    for mut link in links {
        link.is_open();
    }
    assert!(Link::open(&cluster).is_open() && is_within_memory_limit(&cluster));
    let peak_kib = read_peak_memory_kib(cluster.nodes()[0].pid().unwrap());
    assert!(peak_kib <= MEMORY_LIMIT_KIB / 4 * 3, "{peak_kib} KiB leave no memory for the data");
}

#[test]
fn large_messages_on_all_links_wait_for_the_budget_and_close_none() {
    let cluster = start_small_node();
    let probe =
        LinkRequest::Probe { has_clients: false, is_avoiding: false, id: 1, padding: " ".repeat(14 << 20) };
    std::thread::scope(|scope| {
        for mut link in [(); MAX_LINK_COUNT].map(|()| Link::open(&cluster)) {
            let probe = probe.clone();
            scope.spawn(move || assert!(link.send_request(probe) && link.is_open()));
        }
    });
    assert!(is_within_memory_limit(&cluster));
}

#[test]
fn a_node_accepts_no_more_links_than_it_has_memory_for() {
    let cluster = start_small_node();
    let mut links = Vec::from_iter((0..32).map(|_| Link::open(&cluster)));
    assert!(
        !links.iter_mut().all(Link::is_open),
        "a node accepts any number of links of a gateway credential"
    );
}

#[test]
fn a_message_of_many_empty_addresses_stays_within_the_memory_limit() {
    let cluster = start_small_node();
    let mut link = Link::open(&cluster);
    assert!(is_within_memory_limit(&cluster), "the node exceeds its memory limit without the message");
    link.send_request(LinkRequest::Unsubscribe { rooms: vec!["".into(); 8 << 20] });
    assert!(!link.is_open(), "the node accepted more rooms than a request may have");
    assert!(
        is_within_memory_limit(&cluster),
        "one decoded message of a gateway credential exhausts a node's memory"
    );
}

fn start_stream(link: &mut Link) -> Cursor {
    let start = LinkRequest::StartStream { after: None, is_movable: false };
    let frontier = link.await_answer(start, |response| match response {
        LinkResponse::StreamStarted { frontier } => Some(frontier),
        _ => None,
    });
    frontier.unwrap()
}

/// Returns whether the node has evicted permits for those of `rooms`.
fn request_permits(link: &mut Link, rooms: &[RoomAddress], after: Cursor, is_for_history: bool) -> bool {
    let create_check = |room: &RoomAddress| AccessCheck {
        grant: GrantId(1),
        auth: Auth::ANONYMOUS.into(),
        room: room.clone(),
        through: after.position,
        search: None,
        missing_after: Some(after.position),
        is_for_history,
    };
    let checks = rooms.iter().map(create_check).collect();
    let has_evicted = std::cell::Cell::new(false);
    link.await_answer(LinkRequest::Access(AccessRequest::Check { id: 1, checks, after }), |response| {
        has_evicted
            .set(has_evicted.get() || matches!(response, LinkResponse::Permit(PermitResponse::Evicted(_))));
        matches!(response, LinkResponse::Access(AccessResponse::Checked { .. })).then_some(())
    });
    has_evicted.get()
}

#[test]
fn the_permit_of_a_history_reader_outlasts_those_of_other_listeners_past_the_budget() {
    let cluster = start_small_node();
    create_caller(&cluster, "root", "admin").call("post", json!({"key": "own"}));
    let (mut link, own_rooms) = (Link::open(&cluster), vec!["feed:own".into()]);
    let after = start_stream(&mut link);
    for is_for_history in [false, true] {
        request_permits(&mut link, &own_rooms, after, is_for_history);
    }
    let rooms = Vec::from_iter((0..12).flat_map(list_rooms));
    let mut chunks = rooms.chunks(MAX_CHECKS_PER_REQUEST);
    assert!(chunks.any(|rooms| request_permits(&mut link, rooms, after, false)));
    let read = LinkRequest::ReadHistory {
        id: 2,
        rooms: own_rooms,
        after: Position::end_of(Seq(0)),
        max_bytes: 1 << 16,
    };
    let event_count = link.await_answer(read, |response| match response {
        LinkResponse::History { events, .. } => Some(events.len()),
        _ => None,
    });
    assert_eq!(event_count, Some(1));
}

#[test]
fn a_restricted_link_with_many_subscriptions_gets_no_event_of_another_room() {
    let cluster = start_small_node();
    let (mut link, admin) = (Link::open(&cluster), create_caller(&cluster, "root", "admin"));
    link.send_request(LinkRequest::Subscribe { id: 0, rooms: vec!["feed:own".into()] });
    for id in 1..EXCESS_REQUEST_COUNT {
        let rooms = (0..4_096).map(|index| format!("feed:{id}-{index}").into()).collect();
        assert!(link.send_request(LinkRequest::Subscribe { id, rooms }) && link.is_open());
    }
    let after = start_stream(&mut link);
    let rooms = Vec::from_iter((0..12).flat_map(list_rooms));
    let eviction_count = rooms
        .chunks(MAX_CHECKS_PER_REQUEST)
        .filter(|rooms| request_permits(&mut link, rooms, after, false))
        .count();
    assert!(eviction_count > 0 && is_within_memory_limit(&cluster));
    request_permits(&mut link, &["feed:own".into()], after, false);
    admin.call("postGuarded", json!({"isBan": false}));
    for key in ["secret", "1-1", &rooms[0][5..], "own"] {
        admin.call("post", json!({"key": key}));
    }
    let first_room = await_response(&mut link.connection, |response| match response {
        LinkResponse::Events { events, .. } => events.iter().next().map(|event| event.room.to_string()),
        _ => None,
    });
    assert_eq!(first_room.unwrap(), "feed:own");
}
