//! Short runs of the command's `fan-out`, `hot-room` and remote workers. They assert nothing about speed.

use std::net::TcpListener;
use std::process::{Command, Output};

use curlew_bench::{Clock, WorkerHost};
use curlew_launcher::{ClusterConfig, LocalCluster, find_curlew_binary};
use curlew_types::ClusterSecret;
use serde_json::Value;

const PROGRAM: &str = env!("CARGO_BIN_EXE_curlew-bench");
const SMALL_FAN_OUT: &str = "fan-out --duration-s 1 --events-per-s 100";
const SMALL_HOT_ROOM: &str =
    "hot-room --scale 0.001 --rows 2000 --calls-per-s 300 --duration-s 2 --events-per-s 100";
const HOUR_US: i64 = 3_600_000_000;

fn run_command(arguments: &str) -> Output {
    Command::new(PROGRAM).args(arguments.split(' ')).arg("--json").output().unwrap()
}

fn run_profile(arguments: &str) -> Value {
    let output = run_command(arguments);
    assert!(output.status.success(), "{arguments}: {}", String::from_utf8_lossy(&output.stderr));
    let summary: Value = serde_json::from_slice(&output.stdout).unwrap();
    assert!(summary["violation_count"] == 0 && summary["deliveries_per_s"].as_f64() > Some(0.0), "{summary}");
    summary
}

fn check_refusal(arguments: &str, expected_text: &str) {
    let output = run_command(arguments);
    let message = String::from_utf8_lossy(&output.stderr);
    assert!(output.status.code() == Some(2) && message.contains(expected_text), "{message}");
}

/// Starts a worker host whose clock is off by `skew_us`, and returns its address.
fn start_host(secret: ClusterSecret, skew_us: i64) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap().to_string();
    let host = WorkerHost { secret, program: PROGRAM.into(), clock: Clock::start().shift_by(skew_us) };
    std::thread::spawn(move || host.serve_coordinators(&listener));
    address
}

#[test]
fn fan_out_delivers_every_event_over_tls_and_every_transport() {
    for options in ["--tls --event-bytes 20000", "--transport json --workers 2", "--transport sse"] {
        let summary = run_profile(&format!("{SMALL_FAN_OUT} --listeners 20 {options}"));
        let get_rate = |name: &str| summary[name].as_f64().unwrap();
        assert_eq!(get_rate("deliveries_per_s"), 20.0 * get_rate("writes_per_s"), "{summary}");
    }
}

#[test]
fn fan_out_delivers_each_event_once_in_the_opposite_shapes() {
    for options in [
        "--listeners 50 --rooms 50 --gateways 2 --workers 2 --worker-processes",
        "--listeners 1 --rooms-per-listener 1000",
    ] {
        let summary = run_profile(&format!("{SMALL_FAN_OUT} {options}"));
        assert_eq!(summary["deliveries_per_s"], summary["writes_per_s"], "{summary}");
    }
}

#[test]
fn hot_room_reports_each_class_and_the_baseline_and_its_stalled_listeners_resume() {
    let summary = run_profile(SMALL_HOT_ROOM);
    let names = "late_share_zone late_share_hot hot_delivery_p99_ms ordinary_delivery_p99_ms \
        baseline_delivery_p99_ms baseline_write_p99_ms write_p99_ms";
    for name in names.split_whitespace() {
        assert!(summary[name].is_number(), "{name} is missing from {summary}");
    }
    assert!(
        summary["stalled_complete_count"].as_u64() >= Some(5) && summary["stalled_gap_count"] == 0,
        "{summary}"
    );
}

#[test]
fn remote_workers_measure_on_the_coordinator_s_clock_and_need_the_secret() {
    let cluster = LocalCluster::start(ClusterConfig::new(find_curlew_binary().unwrap(), 1)).unwrap();
    let secret = ClusterSecret::parse(&std::fs::read_to_string(cluster.secret_file()).unwrap()).unwrap();
    let (url, secret_file) = (&cluster.urls()[0], cluster.secret_file().display());
    let arguments = format!("{SMALL_HOT_ROOM} --url {url} --secret-file {secret_file} --remote-workers");

    let foreign_host = start_host(ClusterSecret::generate([7; 32]), 0);
    check_refusal(&format!("{arguments} {foreign_host}"), "not signed with this cluster's secret");

    let hosts = [HOUR_US, -HOUR_US].map(|skew_us| start_host(secret.clone(), skew_us));
    let summary = run_profile(&format!("{arguments} {}", hosts.join(",")));
    assert!(summary["worker_count"] == 2 && summary["clock_error_bound_ms"].is_number(), "{summary}");
    // Uncorrected, a latency would be an hour, or 0.
    for name in ["hot_delivery_max_ms", "hot_delivery_p50_ms", "ordinary_delivery_max_ms", "write_p50_ms"] {
        assert!((0.001..600_000.0).contains(&summary[name].as_f64().unwrap()), "{name} in {summary}");
    }
}

#[test]
fn impossible_options_are_refused_by_name() {
    check_refusal("fan-out --listeners 0", "listeners is 0");
    check_refusal("fan-out --rooms 10 --rooms-per-listener 3", "rooms is 10");
    check_refusal("fan-out --rooms-per-listener 0", "rooms per listener is 0");
    check_refusal("fan-out --peer bun --transport sse", "Server-Sent Events");
    check_refusal("fan-out --rows 5", "does not take --rows");
    check_refusal("peak --listeners 5", "does not take options for listeners");
}
