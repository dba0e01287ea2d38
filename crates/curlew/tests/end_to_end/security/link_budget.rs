//! The memory that a node retains for the links of a gateway credential.

use std::sync::Arc;

use curlew_node::WireRequest;
use curlew_node::transport::{Connection, TransportConfig, dial_relayed_link};
use curlew_protocol::access::{AccessCheck, AccessRequest, AccessResponse, GrantId, MAX_CHECKS_PER_REQUEST};
use curlew_protocol::codec::{encode_link_message, take_link_message};
use curlew_protocol::link::{CallMode, LinkRequest, LinkResponse};
use curlew_types::{Arguments, Auth, Dialect, Payload, Position, RoomAddress, Seq};

use super::gateway_credential::{dial_with_credential, send_link_request};
use super::*;

const SOURCE: &str = r#"
export const bans = table({ id: t.int() }, { primaryKey: "id" });
const access = (ctx) => Array.from({ length: 64 }, (_, id) => ctx.db.get(bans, id)).every((row) => row === null);
export const feed = room({ key: null, events: { note: t.int() }, access });
"#;

/// The credential's links get 32 MiB of it.
const MEMORY_FLAG: &str = "--memory-limit=256MiB";
/// A request of [`list_rooms`] counts for 2.3 MiB, so this many fit the budget.
const FITTING_REQUEST_COUNT: u64 = 10;
/// The addresses alone of this many such requests pass the budget.
const EXCESS_REQUEST_COUNT: u64 = 60;

struct Link {
    connection: Connection,
    version: u8,
}

impl Link {
    fn open(cluster: &LocalCluster) -> Self {
        Self::from_connection(dial_with_credential(cluster))
    }

    fn from_connection(mut connection: Connection) -> Self {
        Self { version: connection.receive_message().unwrap()[0], connection }
    }

    /// Sends `request`, and waits for a response that `is_answer` accepts. Returns `None` if the link closes.
    fn send_until(&mut self, request: WireRequest, is_answer: fn(&LinkResponse) -> bool) -> Option<()> {
        self.send_request(request)?;
        loop {
            let message = self.connection.receive_message().ok()?;
            let mut rest = &message[1..];
            while !rest.is_empty() {
                if is_answer(&take_link_message(&mut rest).unwrap()) {
                    return Some(());
                }
            }
        }
    }

    fn send_request(&mut self, request: WireRequest) -> Option<()> {
        let mut bytes = vec![self.version];
        encode_link_message(&request, &mut bytes);
        self.connection.get_sender().send(bytes).ok()
    }

    fn is_open(&mut self) -> bool {
        let is_echo = |response: &LinkResponse| matches!(response, LinkResponse::Echo);
        self.send_until(WireRequest::Plain(LinkRequest::Echo), is_echo).is_some()
    }

    /// Returns whether the link is open after `request`.
    fn survives(&mut self, request: LinkRequest) -> bool {
        self.send_request(WireRequest::Plain(request)).is_some() && self.is_open()
    }

    fn subscribe_rooms(&mut self, request_count: u64) -> bool {
        (0..request_count).all(|id| self.survives(LinkRequest::Subscribe { id, rooms: list_rooms(id) }))
    }
}

fn list_rooms(group: u64) -> Vec<RoomAddress> {
    (0..4_096).map(|index| format!("feed:{group:0100}{index:0100}").into()).collect()
}

fn start_small_node() -> LocalCluster {
    let node_arguments = [MEMORY_FLAG, "--query-threads=2"].map(OsString::from).into();
    let config = ClusterConfig { timeout: TIMEOUT, node_arguments, ..ClusterConfig::new(BINARY, 1) };
    LocalCluster::start(config).unwrap()
}

#[test]
fn the_link_with_the_most_subscriptions_closes_once_all_pass_the_budget() {
    let cluster = start_small_node();
    let (mut large, mut small) = (Link::open(&cluster), Link::open(&cluster));
    assert!(large.subscribe_rooms(FITTING_REQUEST_COUNT));
    assert!(small.subscribe_rooms(FITTING_REQUEST_COUNT * 2 / 3));
    assert!(!large.is_open());
    assert!(!small.subscribe_rooms(EXCESS_REQUEST_COUNT));
    assert!(Link::open(&cluster).subscribe_rooms(FITTING_REQUEST_COUNT));
}

#[test]
fn subscriptions_that_a_follower_relays_count() {
    let cluster = start_small_node();
    let config = TransportConfig::new("follower".into(), read_secret(&cluster));
    let connection = dial_relayed_link(&config, &cluster.peer_address(0).to_string()).unwrap();
    let mut link = Link::from_connection(connection);
    assert!(link.subscribe_rooms(FITTING_REQUEST_COUNT));
    assert!(!link.subscribe_rooms(EXCESS_REQUEST_COUNT));
}

#[test]
fn repeated_and_ended_subscriptions_do_not_count() {
    let cluster = start_small_node();
    let mut link = Link::open(&cluster);
    for id in 0..FITTING_REQUEST_COUNT * 2 {
        assert!(link.subscribe_rooms(1));
        assert!(link.survives(LinkRequest::Subscribe { id, rooms: list_rooms(id) }));
        assert!(link.survives(LinkRequest::Unsubscribe { rooms: list_rooms(id) }));
    }
}

#[test]
fn history_reads_that_wait_for_the_stream_count() {
    let cluster = start_small_node();
    let (mut link, after) = (Link::open(&cluster), Position::end_of(Seq(0)));
    let create_read = |id| LinkRequest::ReadHistory { id, rooms: list_rooms(id), after, max_bytes: 1 };
    assert!(!(0..EXCESS_REQUEST_COUNT).all(|id| link.survives(create_read(id))));
}

#[test]
fn stored_identities_count() {
    let cluster = start_small_node();
    let mut link = Link::open(&cluster);
    let auth = Arc::new(Auth { claims: Payload(vec![0; 1 << 20].into()), ..Auth::ANONYMOUS });
    let create_call = |slot_index| WireRequest::Call {
        slot_index,
        new_auth: Some(auth.clone()),
        id: 1,
        name: "getContext".into(),
        arguments: Arguments { payload: Payload::EMPTY_OBJECT, dialect: Dialect::Json },
        mode: CallMode::Query { after: None },
        refusal: None,
    };
    assert!(!(0..48).all(|index| link.send_request(create_call(index)).is_some() && link.is_open()));
}

#[test]
fn access_watches_count_until_they_are_released() {
    let cluster = start_small_node();
    cluster.deploy(create_application(SOURCE).path()).unwrap();
    let mut link = Link::open(&cluster);
    let start = LinkRequest::StartStream { after: None, is_movable: false };
    let after = send_link_request(&mut link.connection, &start, |response| match response {
        LinkResponse::StreamStarted { frontier } => Some(frontier),
        _ => None,
    });
    let claims = Payload::from_value(&json!({"token": cluster.mint_token("ann", &[]).unwrap(), "iat_ms": 0}));
    let auth = Arc::new(Auth { subject: Some("ann".into()), claims: claims.unwrap(), ..Auth::ANONYMOUS });
    let list_grants = |id: u64| (0..MAX_CHECKS_PER_REQUEST as u64).map(move |index| GrantId(id << 8 | index));
    let check_access = |link: &mut Link, id| {
        let create_check =
            |grant| AccessCheck { grant, auth: auth.clone(), room: "feed".into(), through: after.position };
        let check = AccessRequest::Check { id, checks: list_grants(id).map(create_check).collect(), after };
        let is_answer = |response: &LinkResponse| {
            matches!(response, LinkResponse::Access(AccessResponse::Checked { .. }))
        };
        link.send_until(WireRequest::Plain(LinkRequest::Access(check)), is_answer).is_some()
    };
    // The watches of 200 requests pass the budget.
    for id in 0..300 {
        assert!(check_access(&mut link, id));
        assert!(link.survives(LinkRequest::Access(AccessRequest::Release(list_grants(id).collect()))));
    }
    assert!(!(0..1_000).all(|id| check_access(&mut link, id)));
}

/// Each link may hold 64 MiB of unread responses, which the budget does not count.
#[test]
#[should_panic(expected = "known issue: a node accepts any number of links of a gateway credential")]
fn a_node_accepts_no_more_links_than_it_has_memory_for() {
    let cluster = start_small_node();
    let mut links = Vec::from_iter((0..32).map(|_| Link::open(&cluster)));
    assert!(
        !links.iter_mut().all(Link::is_open),
        "known issue: a node accepts any number of links of a gateway credential"
    );
}
