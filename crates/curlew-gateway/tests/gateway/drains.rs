//! A drain answers every call that the gateway has accepted.

use std::io::Read;
use std::net::TcpStream;
use std::thread;
use std::time::Duration;

use curlew_gateway::Topology;
use curlew_gateway::token::read_unix_time_ms;
use curlew_protocol::frame::{ClientFrame, ServerFrame};
use curlew_types::Epoch;
use serde_json::json;
use socket2::{Domain, Socket, Type};

use crate::loopback::{TestGateway, TestSocket, wait_until};
use crate::model::{create_config, mint_token};
use crate::simulation::{START_UNIX_TIME_MS, Simulation};

fn create_token() -> String {
    mint_token("ann", &[], START_UNIX_TIME_MS, Duration::from_secs(3_600))
}

fn start_simulation(seed: u64) -> Simulation {
    let mut simulation = Simulation::new(create_config(Topology::Embedded), seed);
    simulation.run_for_ms(200);
    simulation.add_client(Some(create_token()));
    simulation.read_transcript(0, 100);
    simulation
}

#[test]
fn a_client_whose_hello_is_being_checked_when_a_drain_begins_is_advised_or_never_welcomed() {
    for seed in 0..10 {
        let mut simulation = start_simulation(seed);
        // They spread the drain over 50 ms, which is longer than the check.
        (0..100).for_each(|_| _ = simulation.add_client(None));
        simulation.clients[0].features.moves = true;
        simulation.reconnect(0, Some(create_token()));
        simulation.core.begin_drain(simulation.now);
        simulation.run_for_ms(200);
        let frames = &simulation.clients[0].frames;
        assert!(
            matches!(frames[..], [ServerFrame::Unavailable { .. }] | [.., ServerFrame::Move { .. }]),
            "seed {seed}: {frames:?}"
        );
    }
}

#[test]
fn a_drain_answers_the_calls_that_wait_for_the_check_of_a_new_token() {
    let mut simulation = start_simulation(1);
    simulation.cluster.nodes[0].is_busy = true;
    simulation.send(0, ClientFrame::Authenticate { token: create_token() });
    (0..2).for_each(|_| simulation.call_emit(0, "a"));
    simulation.core.begin_drain(simulation.now);
    assert_eq!(simulation.read_transcript(0, 100), [""; 0]);
    simulation.cluster.nodes[0].is_busy = false;
    let mut transcript = simulation.read_transcript(0, 100);
    transcript.retain(|line| line != "authenticated");
    assert_eq!(transcript, ["error unavailable", "error unavailable", "unavailable shutting_down"]);
    assert!(simulation.core.is_idle());
}

#[test]
fn a_drain_waits_for_a_slow_reader_of_a_reply() {
    let mut simulation = start_simulation(1);
    simulation.set_capacity(0, 0);
    simulation.call_emit(0, "a");
    simulation.core.begin_drain(simulation.now);
    for capacity_bytes in [10, usize::MAX] {
        simulation.run_for_ms(4_000);
        simulation.set_capacity(0, capacity_bytes);
    }
    assert_eq!(simulation.read_transcript(0, 10), ["result 1", "unavailable shutting_down"]);
}

#[test]
fn a_stalled_client_delays_a_drain_by_1_s_or_by_10_s_if_it_awaits_a_reply() {
    for (awaits_reply, timeout_ms) in [(false, 1_000), (true, 10_000)] {
        let mut simulation = start_simulation(1);
        simulation.call_emit(0, "a");
        assert_eq!(simulation.read_transcript(0, 100), ["result 1"]);
        simulation.set_capacity(0, 0);
        if awaits_reply {
            simulation.call_emit(0, "a");
        }
        simulation.core.begin_drain(simulation.now);
        simulation.run_for_ms(timeout_ms - 100);
        assert!(!simulation.core.is_idle());
        simulation.run_for_ms(200);
        assert!(simulation.core.is_idle());
    }
}

fn send_mutation(socket: &mut TestSocket, epoch: Epoch) {
    socket.send_json(json!({ "mutate": {
        "id": 2, "name": "emit", "session": "0".repeat(32), "epoch": epoch,
        "firstSentMs": read_unix_time_ms(), "previous": 0, "lowest": 2,
    } }));
}

#[test]
#[cfg(target_os = "linux")]
fn a_drain_keeps_a_socket_open_while_the_kernel_holds_its_reply() {
    let mut gateway = TestGateway::start(|_| {});
    let stream = Socket::new(Domain::IPV4, Type::STREAM, None).unwrap();
    stream.set_recv_buffer_size(1).unwrap();
    stream.set_read_timeout(Some(Duration::from_secs(30))).unwrap();
    stream.connect(&gateway.address.into()).unwrap();
    let url = format!("ws://{}/v1/ws", gateway.address);
    let mut socket = TestSocket(tungstenite::client(url, TcpStream::from(stream)).unwrap().0).join_room("a");
    // The event exceeds the client's window, but it and the reply fit the gateway's send buffer.
    let epoch = gateway.cluster.lock().commit(&["a"], &json!("x".repeat(8_000))).epoch;
    // A reply that overtook the event would fit the client's window.
    wait_until(|| {
        let mut input = [0; 512];
        socket.0.get_ref().peek(&mut input).unwrap() == input.len()
    });
    send_mutation(&mut socket, epoch);
    wait_until(|| !gateway.cluster.lock().outcomes.is_empty());
    let handle = gateway.handle.take().unwrap();
    let drain = thread::spawn(|| handle.drain());
    // A ping resets a socket that the gateway has closed, which it did after 1 s.
    for _ in 0..5 {
        thread::sleep(Duration::from_millis(500));
        socket.send_json(json!({ "ping": {} }));
    }
    let mut read_text =
        || socket.0.read().expect("the connection lasts until the reply").into_text().unwrap();
    while !read_text().starts_with(r#"{"reply""#) {}
    drop(socket);
    drain.join().unwrap();
}

/// The test acts as a proxy, which acknowledges the reply long before its slow client has it. nginx closes that client's
/// socket at the end of its own input, and the client's next ping then discards the rest of the reply.
#[test]
#[should_panic(expected = "known issue: a drain ends a connection whose reply a proxy still holds")]
fn a_drain_keeps_a_socket_open_while_a_proxy_holds_its_reply() {
    let mut gateway = TestGateway::start(|_| {});
    let mut socket = gateway.open_listener("a");
    let epoch = gateway.cluster.lock().commit(&["a"], &json!(0)).epoch;
    send_mutation(&mut socket, epoch);
    wait_until(|| !gateway.cluster.lock().outcomes.is_empty());
    let handle = gateway.handle.take().unwrap();
    let drain = thread::spawn(|| handle.drain());
    // The input ends after the close frame, although the client has answered nothing.
    let stream = socket.0.get_mut();
    stream.set_read_timeout(Some(Duration::from_secs(5))).unwrap();
    let has_ended = stream.read_to_end(&mut Vec::new()).is_ok();
    drop(socket);
    drain.join().unwrap();
    assert!(!has_ended, "known issue: a drain ends a connection whose reply a proxy still holds");
}
