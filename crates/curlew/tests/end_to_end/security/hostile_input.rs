//! Oversized, deeply nested, slow and malformed input, against a node and a gateway that are killed at a memory cap.

use std::io::{Read, Write};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::{Receiver, RecvTimeoutError, channel};

use rustix::process::{Pid, Signal, kill_process};
use tungstenite::Message;

use super::*;

const ROUND_COUNT: usize = 4;
const SLOW_CONNECTION_COUNT: usize = 300;
/// The most by which the process's peak of resident memory may grow. The inputs announce terabytes.
const MAX_GROWTH_KIB: u64 = 192 << 10;
const WATCHDOG_INTERVAL: Duration = Duration::from_millis(1);

pub(super) fn read_peak_memory_kib(pid: u32) -> u64 {
    let status = std::fs::read_to_string(format!("/proc/{pid}/status")).unwrap();
    let line = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).unwrap();
    line.trim().trim_end_matches(" kB").parse().unwrap()
}

/// Kills process `pid` and panics once its peak memory reaches `cap_kib`. It checks for the last time
/// after the sender of `stop` is dropped.
fn enforce_memory_cap(pid: u32, cap_kib: u64, stop: &Receiver<()>) {
    let mut is_running = true;
    while is_running {
        is_running = stop.recv_timeout(WATCHDOG_INTERVAL) == Err(RecvTimeoutError::Timeout);
        let peak_kib = read_peak_memory_kib(pid);
        if peak_kib >= cap_kib {
            kill_process(Pid::from_raw(pid as i32).unwrap(), Signal::KILL).unwrap();
            panic!("process {pid} used {peak_kib} KiB, and its cap is {cap_kib} KiB");
        }
    }
}

#[test]
fn the_watchdog_kills_a_node_at_its_memory_cap() {
    let cluster = start_cluster_with_flags(1, &[]);
    let (address, pid) = (cluster.nodes()[0].address(), cluster.nodes()[0].pid().unwrap());
    let (_stop_sender, stop) = channel();
    assert!(std::thread::spawn(move || enforce_memory_cap(pid, 1, &stop)).join().is_err());
    wait_until("the node's port is closed", || TcpStream::connect(address).is_err());
}

/// Sends `bytes` and keeps the socket open, so a response shows that the server did not wait for more.
fn send_bytes(url: &str, bytes: &[u8]) -> TcpStream {
    let mut stream = TcpStream::connect(url.trim_start_matches("http://")).unwrap();
    stream.set_read_timeout(Some(TIMEOUT)).unwrap();
    // The server may refuse before it has read everything.
    let _ = stream.write_all(bytes);
    stream
}

fn create_request(declared_bytes: usize, body: &str) -> String {
    format!(
        "POST /v1/call/increment HTTP/1.1\r\nhost: curlew\r\ncontent-length: {declared_bytes}\r\n\r\n{body}"
    )
}

fn send_hostile_requests(url: &str) {
    let nested_text = "[".repeat(200_000);
    for (request, expected_status) in [
        (create_request(1 << 40, "{"), "413"),
        (create_request(nested_text.len(), &nested_text), "400"),
        (create_request(5, "{\"a\0:"), "400"),
        (format!("GET /v1/status HTTP/1.1\r\nx: {}", "x".repeat(140_000)), "431"),
        ("\u{1}\u{2} not HTTP\r\n\r\n".to_owned(), "400"),
    ] {
        let mut status_line = [0; 12];
        send_bytes(url, request.as_bytes()).read_exact(&mut status_line).unwrap();
        assert_eq!(
            String::from_utf8_lossy(&status_line),
            format!("HTTP/1.1 {expected_status}"),
            "{request:.80}"
        );
    }
    for message in [
        Message::text(format!(r#"{{"query": {{"id": 1, "name": "getCount", "args": {nested_text}"#)),
        Message::binary(vec![0x91; 200_000]),
        // A MessagePack map that announces 2^32 - 1 entries.
        Message::binary(vec![0xdf, 0xff, 0xff, 0xff, 0xff]),
    ] {
        let mut socket = Socket::connect_from(url, None).unwrap();
        socket.0.send(message).unwrap();
        assert_contains(String::from_utf8_lossy(&socket.0.read().unwrap().into_data()), "malformed_request");
    }
    let mut socket = Socket::open(url, None);
    socket.read_frame("welcome");
    let frame_header = [&[0x81, 0xff][..], &(1u64 << 40).to_be_bytes(), &[0; 4]].concat();
    socket.0.get_mut().write_all(&frame_header).unwrap();
    socket.expect_error("closed", "request_too_large");
}

#[test]
fn hostile_input_is_refused_within_a_memory_cap_while_healthy_clients_are_served() {
    let mut cluster = start_cluster_with_flags(1, &[]);
    cluster.add_gateway(Vec::new()).unwrap();
    cluster.wait_until_ready().unwrap();
    let servers = [&cluster.nodes()[0], &cluster.gateways()[0]];
    std::thread::scope(|scope| {
        let _stop_senders = servers.map(|server| {
            let (pid, (stop_sender, stop)) = (server.pid().unwrap(), channel());
            let cap_kib = read_peak_memory_kib(pid) + MAX_GROWTH_KIB;
            scope.spawn(move || enforce_memory_cap(pid, cap_kib, &stop));
            stop_sender
        });
        servers.iter().for_each(|server| check_hostile_input(&cluster, &server.url()));
    });
}

fn check_hostile_input(cluster: &LocalCluster, url: &str) {
    let healthy_caller = create_caller(cluster, "ann", "dispatcher").with_url(url);
    let mut events = healthy_caller.open_events("room=zone:1", &[]).unwrap();
    let is_done = AtomicBool::new(false);

    let slow_inputs = ["GET /v1/sta".to_owned(), create_request(1 << 20, "{"), String::new()];
    let slow_streams: Vec<_> = slow_inputs
        .iter()
        .cycle()
        .take(SLOW_CONNECTION_COUNT)
        .map(|input| send_bytes(url, input.as_bytes()))
        .collect();
    let mut silent_socket = Socket::connect_from(url, None).unwrap();
    std::thread::scope(|scope| {
        scope.spawn(|| {
            loop {
                let job = healthy_caller.call("createJob", r#"{"zone": 1}"#);
                assert_eq!(events.read_data()["jobId"], job["id"]);
                if is_done.load(Ordering::Relaxed) {
                    break;
                }
            }
        });
        let senders =
            [(); 8].map(|()| scope.spawn(|| (0..ROUND_COUNT).for_each(|_| send_hostile_requests(url))));
        let results = senders.map(|sender| sender.join());
        is_done.store(true, Ordering::Relaxed);
        assert!(results.iter().all(Result::is_ok));
    });
    assert_eq!(silent_socket.read_frame("unavailable")["reason"], "heartbeat_timeout");
    drop(slow_streams);
}
