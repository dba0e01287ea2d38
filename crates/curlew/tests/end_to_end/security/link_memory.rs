//! The memory that a node retains for the links of a gateway credential.

use curlew_node::WireRequest;
use curlew_node::transport::Connection;
use curlew_protocol::codec::{encode_link_message, take_link_message};
use curlew_protocol::link::{LinkRequest, LinkResponse};

use super::gateway_credential::dial_with_credential;
use super::hostile_input::read_peak_memory_kib;
use super::*;

const MEMORY_LIMIT_KIB: u64 = 256 << 10;
/// The subscriptions of this many calls of [`Link::subscribe_rooms`] take over an eighth of the memory limit.
const FITTING_REQUEST_COUNT: u64 = 24;
/// The addresses alone of this many calls of [`Link::subscribe_rooms`] exceed the memory limit.
const EXCESS_REQUEST_COUNT: u64 = 400;

struct Link {
    connection: Connection,
    version: u8,
}

impl Link {
    fn open(cluster: &LocalCluster) -> Self {
        let mut connection = dial_with_credential(cluster);
        Self { version: connection.receive_message().unwrap()[0], connection }
    }

    fn send_request(&mut self, request: LinkRequest) -> bool {
        let mut bytes = vec![self.version];
        encode_link_message(&WireRequest::Plain(request), &mut bytes);
        self.connection.get_sender().send(bytes).is_ok()
    }

    fn is_open(&mut self) -> bool {
        if !self.send_request(LinkRequest::Echo) {
            return false;
        }
        while let Ok(message) = self.connection.receive_message() {
            let mut rest = &message[1..];
            while !rest.is_empty() {
                if matches!(take_link_message(&mut rest).unwrap(), LinkResponse::Echo) {
                    return true;
                }
            }
        }
        false
    }

    /// Subscribes to 4,096 rooms that no other `id` names. Returns whether the link is open afterwards.
    fn subscribe_rooms(&mut self, id: u64) -> bool {
        let rooms = (0..4_096).map(|index| format!("feed:{id:0100}{index:0100}").into()).collect();
        self.send_request(LinkRequest::Subscribe { id, rooms }) && self.is_open()
    }
}

fn start_small_node() -> LocalCluster {
    let memory_flag = format!("--memory-limit={MEMORY_LIMIT_KIB}KiB");
    let node_arguments = [&memory_flag, "--query-threads=2"].map(OsString::from).into();
    let config = ClusterConfig { timeout: TIMEOUT, node_arguments, ..ClusterConfig::new(BINARY, 1) };
    LocalCluster::start(config).unwrap()
}

/// A gateway repeats its subscriptions on its next link, so a node that closed this one would do so without end.
#[test]
fn a_link_stays_open_while_its_subscriptions_fit_the_memory() {
    let cluster = start_small_node();
    let mut link = Link::open(&cluster);
    for id in 0..FITTING_REQUEST_COUNT {
        assert!(link.subscribe_rooms(id), "the node closed the link at request {id}");
    }
}

#[test]
#[should_panic(expected = "known issue: the subscriptions of a gateway credential exhaust a node's memory")]
fn subscriptions_stay_within_the_memory_limit() {
    let cluster = start_small_node();
    let pid = cluster.nodes()[0].pid().unwrap();
    let is_within_limit = || read_peak_memory_kib(pid) <= MEMORY_LIMIT_KIB;
    let mut link = Link::open(&cluster);
    assert!(is_within_limit(), "the node exceeds its memory limit without subscriptions");
    for id in 0..EXCESS_REQUEST_COUNT {
        if !link.subscribe_rooms(id) || !is_within_limit() {
            break;
        }
    }
    assert!(
        is_within_limit(),
        "known issue: the subscriptions of a gateway credential exhaust a node's memory"
    );
}

/// Each link may hold 64 MiB of unread responses.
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
