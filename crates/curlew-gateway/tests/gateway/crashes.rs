//! A gateway names the input that it handles, and refuses one in which a node has crashed.

use std::cell::Cell;
use std::time::Duration;

use curlew_gateway::{CrashGuard, CrashRegistry, Topology};
use parking_lot::Mutex;
use serde_json::json;

use crate::loopback::{TestGateway, create_token};
use crate::model::create_config;
use crate::simulation::Simulation;

thread_local! {
    static RUNNING_ID: Cell<Option<u64>> = const { Cell::new(None) };
}

#[derive(Default)]
struct TestRegistry {
    handled_ids: Mutex<Vec<u64>>,
    blamed_ids: Mutex<Vec<u64>>,
    /// How often a shard's thread has named an input.
    shard_input_count: Mutex<usize>,
}

impl CrashRegistry for TestRegistry {
    fn is_blamed(&self, id: u64) -> bool {
        self.blamed_ids.lock().contains(&id)
    }

    fn replace_running_input(&self, id: Option<u64>) -> Option<u64> {
        self.handled_ids.lock().extend(id);
        let is_shard = std::thread::current().name().is_some_and(|name| name != "gateway-http");
        *self.shard_input_count.lock() += usize::from(is_shard && id.is_some());
        RUNNING_ID.replace(id)
    }
}

/// Runs `send_input` on one gateway, and returns another that blames every input that the first has named.
fn start_after_crash(send_input: impl FnOnce(&TestGateway)) -> TestGateway {
    let registry = &*Box::leak(Box::<TestRegistry>::default());
    let start_gateway = || TestGateway::start(|config| config.crash_guard = CrashGuard::new(registry));
    send_input(&start_gateway());
    registry.blamed_ids.lock().clone_from(&registry.handled_ids.lock());
    start_gateway()
}

#[test]
fn only_the_blamed_http_request_is_refused() {
    let [token, other_token] =
        ["courier", "dispatcher"].map(|role| create_token(&[role], Duration::from_secs(3_600)));
    let send_call = |gateway: &TestGateway, token: &str| {
        let headers = [("Authorization", &*format!("Bearer {token}"))];
        gateway.send_request("POST /v1/call/emit", &headers, br#"{"room": "a"}"#).into_json()
    };
    let gateway = start_after_crash(|gateway| {
        assert_eq!(send_call(gateway, &token).0, 200);
        assert_eq!(gateway.send_request("GET /healthz", &[], b"").status, 200);
    });
    let (status, body) = send_call(&gateway, &token);
    assert_eq!((status, &body["error"]["outcome"]), (503, &json!("unknown")));
    assert_eq!(send_call(&gateway, &other_token).0, 200);
    assert_eq!(gateway.send_request("GET /healthz", &[], b"").status, 200);
}

#[test]
fn only_the_blamed_frame_is_refused_even_with_another_request_id() {
    let create_query =
        |id: u32, room| json!({ "query": { "id": id, "name": "readSeq", "args": { "room": room } } });
    let gateway = start_after_crash(|gateway| {
        let mut socket = gateway.open_listener("first");
        socket.send_json(create_query(2, "a"));
        socket.read_json("reply");
    });
    let mut socket = gateway.open_listener("second");
    socket.send_json(create_query(2, "b"));
    socket.read_json("reply");
    socket.send_json(create_query(3, "a"));
    assert_eq!(socket.read_json("closed")["error"]["code"], "unavailable");
}

/// Returns a gateway with one connected client, and its registry.
fn start_simulation() -> (Simulation, &'static TestRegistry) {
    let (registry, mut config) =
        (&*Box::leak(Box::<TestRegistry>::default()), create_config(Topology::Embedded));
    config.crash_guard = CrashGuard::new(registry);
    let mut simulation = Simulation::new(config, 1);
    simulation.add_client(None);
    simulation.run_for_ms(100);
    (simulation, registry)
}

#[test]
fn the_answer_to_a_call_is_handled_as_an_input_that_a_crash_blames() {
    let (mut simulation, registry) = start_simulation();
    simulation.call_emit(0, "a");
    assert!(!std::mem::take(&mut *registry.handled_ids.lock()).is_empty());
    assert_eq!(simulation.read_transcript(0, 100), ["result 1"]);
    registry.blamed_ids.lock().clone_from(&registry.handled_ids.lock());
    simulation.call_emit(0, "b");
    assert_eq!(simulation.read_transcript(0, 100), ["result 2"]);
    simulation.call_emit(0, "a");
    assert_eq!(simulation.read_transcript(0, 100), ["closed unavailable"]);
}

#[test]
fn a_shard_handles_an_http_call_and_its_answer_under_the_id_of_the_request() {
    let registry = &*Box::leak(Box::<TestRegistry>::default());
    let gateway = TestGateway::start(|config| config.crash_guard = CrashGuard::new(registry));
    assert_eq!(gateway.send_request("POST /v1/call/emit", &[], br#"{"room": "a"}"#).status, 200);
    // The call, the id that it keeps, and its answer.
    assert!(*registry.shard_input_count.lock() >= 3);
    let handled_ids = registry.handled_ids.lock();
    assert!(handled_ids.iter().all(|id| *id == handled_ids[0]), "{handled_ids:?}");
}

#[test]
#[should_panic(expected = "known issue: a crash in an event blames no input")]
fn an_event_is_handled_as_an_input_that_a_crash_blames() {
    let (mut simulation, registry) = start_simulation();
    simulation.join(0, &["a"]);
    assert_eq!(simulation.read_transcript(0, 100), ["joined 0"]);
    registry.handled_ids.lock().clear();
    simulation.cluster.commit(&["a"], &json!(null));
    assert_eq!(simulation.read_transcript(0, 100), ["a 1"]);
    assert!(!registry.handled_ids.lock().is_empty(), "known issue: a crash in an event blames no input");
}
