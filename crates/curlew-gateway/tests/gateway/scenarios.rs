//! Named scenarios for the core.

use std::sync::Arc;
use std::time::Duration;

use curlew_gateway::core::Output;
use curlew_gateway::{GatewayConfig, Topology};
use curlew_protocol::admin::{AdminRequest, Binary, RestoreRequest};
use curlew_protocol::frame::{ClientFrame, ServerFrame};
use curlew_protocol::link::{Call, CallMode, Role, UnavailableReason};
use curlew_types::limits::{MAX_REQUESTS_PER_CONNECTION, MAX_ROOMS_PER_CONNECTION};
use curlew_types::{Arguments, Auth, CallId, Cursor, Dialect, Epoch, Payload, Seq};
use serde_json::json;

use crate::model::{Node, create_config, create_standalone_topology, mint_token};
use crate::simulation::{START_UNIX_TIME_MS, Simulation};

/// Starts an embedded gateway whose client 0 is in room `a`.
fn start_simulation(config: GatewayConfig, token: Option<String>) -> Simulation {
    let mut simulation = Simulation::new(config, 1);
    simulation.add_client(token);
    simulation.join(0, &["a"]);
    check_transcript(&mut simulation, 10, &["joined 0"]);
    simulation
}

fn start_default_simulation() -> Simulation {
    start_simulation(create_config(Topology::Embedded), None)
}

/// Runs for `duration_ms`, and compares what client 0 has received since the last check.
#[track_caller]
fn check_transcript(simulation: &mut Simulation, duration_ms: u64, expected: &[&str]) {
    simulation.run_for_ms(duration_ms);
    assert_eq!(simulation.clients[0].take_transcript(), expected);
}

fn commit_records(simulation: &mut Simulation, rooms: &[&str]) {
    for room in rooms {
        simulation.cluster.commit(&[room], &json!(null));
    }
}

fn take_down_other_nodes(simulation: &mut Simulation) {
    simulation.cluster.nodes[1..].iter_mut().for_each(|node| node.is_down = true);
}

fn get_streaming_node(simulation: &Simulation) -> Option<usize> {
    simulation.get_streaming_link().map(|link| link.node)
}

fn mint_ann_token(roles: &[&str], ttl_s: u64) -> Option<String> {
    Some(mint_token("ann", roles, START_UNIX_TIME_MS, Duration::from_secs(ttl_s)))
}

/// A client at 100 in room A joins B at 150. If `joined` overtook A's events, resuming from 150 would lose
/// them, and resuming from 100 would repeat B's. The connection is cut at offsets throughout.
#[test]
fn join_at_150_while_at_100_resumes_without_loss_or_repetition() {
    for capacity_bytes in (0..1_500).step_by(7) {
        let mut simulation = start_default_simulation();
        commit_records(&mut simulation, &["a"; 100]);
        simulation.run_for_ms(10);
        simulation.clients[0].take_transcript();
        simulation.stream_probability = 0.0;
        commit_records(&mut simulation, &["a", "b", "c", "c", "c"].repeat(10));
        simulation.join(0, &["b"]);
        check_transcript(&mut simulation, 10, &[]);

        commit_records(&mut simulation, &["b", "a"]);
        simulation.set_capacity(0, capacity_bytes);
        simulation.stream_probability = 1.0;
        simulation.run_for_ms(10);
        let mut transcript = simulation.clients[0].take_transcript();
        simulation.set_capacity(0, usize::MAX);
        simulation.reconnect(0, None);
        simulation.run_for_ms(10);
        transcript.extend(simulation.clients[0].take_transcript().split_off(1));

        let mut expected: Vec<_> = (101..150).step_by(5).map(|seq| format!("a {seq}")).collect();
        if simulation.clients[0].rooms.contains("b") {
            expected.extend(["joined 150".to_owned(), "b 151".to_owned()]);
        }
        expected.push("a 152".to_owned());
        assert_eq!(transcript, expected, "cut after {capacity_bytes} bytes");
    }
}

#[test]
fn stream_is_held_while_a_join_is_authorized() {
    let mut simulation = start_default_simulation();
    simulation.cluster.nodes[0].is_busy = true;
    simulation.join(0, &["b"]);
    simulation.join(0, &["c", "private"]);
    commit_records(&mut simulation, &["a", "b", "private"]);
    check_transcript(&mut simulation, 10, &[]);
    simulation.cluster.nodes[0].is_busy = false;
    check_transcript(&mut simulation, 10, &["a 1", "joined 3", "error access_denied"]);
    commit_records(&mut simulation, &["c", "private", "b"]);
    check_transcript(&mut simulation, 10, &["b 6"]);
}

#[test]
fn listener_ahead_of_the_frontier_survives_the_eviction_of_an_earlier_event() {
    let config = GatewayConfig { room_buffer_bytes: 0, ..create_config(Topology::Embedded) };
    let mut simulation = start_simulation(config, None);
    simulation.stream_probability = 0.0;
    commit_records(&mut simulation, &["a", "b"]);
    simulation.clients[0].cursor = Some(Cursor::end_of(Epoch(1), Seq(1)));
    simulation.reconnect(0, None);
    check_transcript(&mut simulation, 10, &["joined 1"]);
    simulation.stream_probability = 1.0;
    check_transcript(&mut simulation, 10, &[]);
}

#[test]
fn resume_ahead_of_the_frontier_waits_for_it() {
    let mut simulation = start_default_simulation();
    simulation.stream_probability = 0.0;
    commit_records(&mut simulation, &["a", "a", "a"]);
    simulation.clients[0].cursor = Some(Cursor::end_of(Epoch(1), Seq(2)));
    simulation.reconnect(0, None);
    check_transcript(&mut simulation, 10, &["joined 2"]);
    simulation.stream_probability = 1.0;
    check_transcript(&mut simulation, 10, &["a 3"]);
}

#[test]
fn resume_from_a_cursor_that_was_never_issued_gets_a_gap_before_joined() {
    let mut simulation = start_default_simulation();
    commit_records(&mut simulation, &["a"]);
    simulation.clients[0].cursor = Some(Cursor::end_of(Epoch(1), Seq(99)));
    simulation.reconnect(0, None);
    check_transcript(&mut simulation, 10, &["gap a UnknownCursor 1", "joined 1"]);
}

#[test]
fn epoch_change_ends_connections_and_never_resends_calls() {
    let mut simulation = start_default_simulation();
    simulation.cluster.nodes[0].is_silent = true;
    simulation.call_emit(0, "a");
    simulation.cluster.epoch = Epoch(2);
    check_transcript(&mut simulation, 500, &["unavailable epoch_changed"]);
    assert!(simulation.cluster.outcomes.is_empty());
    commit_records(&mut simulation, &["a"]);
    simulation.reconnect(0, None);
    check_transcript(&mut simulation, 10, &["gap a EpochChanged 1", "joined 1"]);

    simulation.cluster.epoch = Epoch(3);
    check_transcript(&mut simulation, 10, &["unavailable epoch_changed"]);
}

#[test]
fn shard_leaves_an_epoch_whose_successor_only_another_shard_reaches() {
    let config = create_config(create_standalone_topology());
    let mut lost_side = start_simulation(config.clone(), None);
    let mut recovered_side = start_simulation(config, None);
    recovered_side.cluster.epoch = Epoch(2);
    check_transcript(&mut recovered_side, 500, &["unavailable epoch_changed"]);

    commit_records(&mut lost_side, &["a"]);
    check_transcript(&mut lost_side, 3_000, &["unavailable no_majority"]);
    assert!(!lost_side.core.get_status(lost_side.now).ready);
    lost_side.cluster.epoch = Epoch(2);
    lost_side.run_for_ms(1_000);
    lost_side.reconnect(0, None);
    check_transcript(&mut lost_side, 10, &["gap a EpochChanged 1", "joined 1"]);
}

#[test]
fn gap_that_overtakes_a_second_join_of_its_room_is_repeated_after_joined() {
    let mut simulation = start_default_simulation();
    simulation.set_capacity(0, 0);
    commit_records(&mut simulation, &["a"]);
    simulation.run_for_ms(10);
    simulation.join(0, &["a"]);
    simulation.run_for_ms(10);
    commit_records(&mut simulation, &["a", "a"]);
    simulation.cluster.nodes[0].history_start = Seq(2);
    simulation.run_for_ms(10);
    simulation.set_capacity(0, usize::MAX);
    let gap = "gap a HistoryExpired 2";
    check_transcript(&mut simulation, 10, &[gap, "a 1", "joined 1", gap, "a 3"]);
}

#[test]
fn gap_in_the_live_stream_reaches_only_listeners_of_its_rooms() {
    let mut simulation = start_default_simulation();
    let other = simulation.add_client(None);
    commit_records(&mut simulation, &["a", "a", "a"]);
    simulation.cluster.nodes[0].history_start = Seq(2);
    check_transcript(&mut simulation, 10, &["gap a HistoryExpired 2", "a 3"]);
    assert!(simulation.clients[other].take_transcript().is_empty());
}

#[test]
fn gateway_leaves_a_faulty_node_within_500_ms_unnoticed_and_returns() {
    let faults = [
        Node { is_down: true, ..Node::default() },
        Node { is_silent: true, ..Node::default() },
        Node { stopped_at: Some(Seq(0)), ..Node::default() },
        Node { unavailable: Some(UnavailableReason::CatchingUp), ..Node::default() },
        Node { unavailable: Some(UnavailableReason::ShuttingDown), ..Node::default() },
        Node { unavailable: Some(UnavailableReason::NoMajority), ..Node::default() },
    ];
    for fault in faults {
        let mut simulation = start_default_simulation();
        simulation.cluster.nodes[0] = fault;
        commit_records(&mut simulation, &["a"]);
        simulation.call_emit(0, "b");
        simulation.run_for_ms(500);
        let mut transcript = simulation.clients[0].take_transcript();
        transcript.sort();
        assert_eq!(transcript, ["a 1", "result 2"]);
        assert_eq!(simulation.core.get_status(simulation.now).name.as_ref(), "n0");

        simulation.cluster.nodes[0] = Node::default();
        commit_records(&mut simulation, &["a"]);
        check_transcript(&mut simulation, 1_000, &["a 3"]);
        assert_eq!((get_streaming_node(&simulation), simulation.get_link_count()), (Some(0), 4));
        simulation.run_for_ms(60_000);
        assert_eq!(simulation.get_link_count(), 2, "a minute without mutations closes the followers' links");
    }
}

#[test]
fn listeners_of_a_lone_node_that_catches_up_stay_and_miss_nothing() {
    let mut simulation = start_default_simulation();
    take_down_other_nodes(&mut simulation);
    simulation.cluster.nodes[0].unavailable = Some(UnavailableReason::CatchingUp);
    commit_records(&mut simulation, &["a", "a"]);
    simulation.call_emit(0, "a");
    check_transcript(&mut simulation, 15_000, &["error unavailable"]);
    simulation.cluster.nodes[0].unavailable = None;
    check_transcript(&mut simulation, 10, &["a 1", "a 2"]);
}

#[test]
fn heartbeats_say_that_the_stream_is_behind_while_a_lone_node_catches_up() {
    let mut simulation = start_default_simulation();
    take_down_other_nodes(&mut simulation);
    for unavailable in [None, Some(UnavailableReason::CatchingUp), None] {
        simulation.cluster.nodes[0].unavailable = unavailable;
        simulation.run_for_ms(300);
        simulation.clients[0].frames.clear();
        simulation.send(0, ClientFrame::Ping { id: None });
        simulation.run_for_ms(10);
        let frames = &simulation.clients[0].frames;
        assert!(
            matches!(frames[..], [ServerFrame::Heartbeat { behind, .. }] if behind == unavailable.is_some()),
            "{frames:?}"
        );
    }
}

#[test]
fn listeners_are_told_within_2_s_that_the_majority_is_lost() {
    // A node reports the loss after 1 s, and a silent one never does.
    let no_majority = Node { unavailable: Some(UnavailableReason::NoMajority), ..Node::default() };
    let silent = Node { is_silent: true, ..Node::default() };
    for (node, duration_ms, expected) in
        [(no_majority, 700, "unavailable no_majority"), (silent, 1_700, "unavailable unreachable")]
    {
        let mut simulation = start_default_simulation();
        simulation.cluster.nodes.fill(node);
        check_transcript(&mut simulation, duration_ms, &[expected]);
        simulation.reconnect(0, None);
        check_transcript(&mut simulation, 1, &[expected]);
    }
}

#[test]
fn pause_of_the_gateway_process_disconnects_nobody() {
    let mut simulation = start_default_simulation();
    simulation.now += Duration::from_secs(5);
    simulation.cluster.nodes[0].is_silent = true;
    commit_records(&mut simulation, &["a"]);
    check_transcript(&mut simulation, 500, &["a 1"]);
}

#[test]
fn forwarded_mutation_is_unknown_and_a_held_one_is_not_executed() {
    let mut simulation = start_default_simulation();
    let start_http_call = |simulation: &mut Simulation, number| {
        let arguments = Arguments { payload: Payload::EMPTY_OBJECT, dialect: Dialect::Json };
        let mode = CallMode::Any {
            call_id: CallId::Generated(number),
            after: None,
            fingerprint: 0,
            epoch: Epoch::default(),
            sent_ms: 0,
        };
        let call =
            Call { auth: Arc::new(Auth::ANONYMOUS), name: "emit".into(), arguments, mode, refusal: None };
        simulation.core.start_call(simulation.now, call);
        simulation.run_for_ms(10);
    };
    simulation.cluster.nodes[0].is_busy = true;
    start_http_call(&mut simulation, 1);
    simulation.cluster.nodes.iter_mut().for_each(|node| node.is_down = true);
    simulation.run_for_ms(10);
    start_http_call(&mut simulation, 2);
    simulation.run_for_ms(2_000);
    let get_status = |output: &Output| match output {
        Output::CallReply { result: Err(error), cursor: None, .. } => error.http_status(),
        other => panic!("unexpected {other:?}"),
    };
    assert_eq!(simulation.http_replies.iter().map(get_status).collect::<Vec<_>>(), [504, 503]);
    assert_eq!(simulation.cluster.outcomes.keys().collect::<Vec<_>>(), [&CallId::Generated(1)]);
}

#[test]
fn call_that_no_node_answers_times_out_as_unknown() {
    let mut simulation = start_default_simulation();
    simulation.cluster.nodes[0].is_busy = true;
    simulation.call_emit(0, "b");
    check_transcript(&mut simulation, 10_000, &[]);
    check_transcript(&mut simulation, 1_100, &["error outcome_unknown"]);
}

#[test]
fn standalone_gateway_reports_itself_and_sends_admin_requests_to_an_unready_node() {
    let mut simulation = Simulation::new(create_config(create_standalone_topology()), 1);
    take_down_other_nodes(&mut simulation);
    simulation.cluster.nodes[0].unavailable = Some(UnavailableReason::Uninitialized);
    simulation.add_client(None);
    check_transcript(&mut simulation, 1_000, &["unavailable uninitialized"]);
    let status = simulation.core.get_status(simulation.now);
    assert_eq!((&*status.name, status.role, status.ready), ("gateway", Role::Gateway, false));
    simulation.core.start_admin_request(
        simulation.now,
        curlew_types::Auth::ANONYMOUS.into(),
        AdminRequest::Init {},
    );
    simulation.run_for_ms(10);
    assert!(matches!(&simulation.http_replies[..], [Output::AdminReply { result: Ok(_), .. }]));
    simulation.cluster.nodes[0].unavailable = None;
    simulation.run_for_ms(100);
    assert!(simulation.core.get_status(simulation.now).ready);
}

#[test]
fn admin_request_prefers_a_member_without_a_majority_to_a_removed_node() {
    let mut simulation = start_simulation(create_config(create_standalone_topology()), None);
    for member_index in 0..simulation.cluster.nodes.len() {
        simulation
            .cluster
            .nodes
            .iter_mut()
            .for_each(|node| node.unavailable = Some(UnavailableReason::ShuttingDown));
        simulation.cluster.nodes[member_index].unavailable = Some(UnavailableReason::NoMajority);
        simulation.run_for_ms(3_000);
        simulation.core.start_admin_request(simulation.now, Auth::ANONYMOUS.into(), AdminRequest::Verify {});
        simulation.run_for_ms(100);
        let Some(Output::AdminReply { result, .. }) = simulation.http_replies.pop() else {
            panic!("no reply")
        };
        assert_eq!(
            serde_json::from_str::<serde_json::Value>(&result.unwrap()).unwrap()["node"],
            member_index
        );
    }
}

#[test]
fn local_export_reads_no_sealed_node() {
    let mut simulation = start_simulation(create_config(create_standalone_topology()), None);
    for member_index in (0..simulation.cluster.nodes.len()).map(Some).chain([None]) {
        for (index, node) in simulation.cluster.nodes.iter_mut().enumerate() {
            (node.unavailable, node.is_sealed) =
                (Some(UnavailableReason::NoMajority), Some(index) != member_index);
        }
        simulation.run_for_ms(3_000);
        let request = AdminRequest::Table(curlew_protocol::admin::TableRequest::Open {
            tables: Vec::new(),
            local: true,
        });
        simulation.core.start_admin_request(simulation.now, Auth::ANONYMOUS.into(), request);
        simulation.run_for_ms(100);
        let Some(Output::AdminReply { result, .. }) = simulation.http_replies.pop() else {
            panic!("no reply")
        };
        match member_index {
            Some(index) => assert_eq!(
                serde_json::from_str::<serde_json::Value>(&result.unwrap()).unwrap()["node"],
                index
            ),
            None => assert!(result.unwrap_err().message.contains("sealed")),
        }
    }
}

#[test]
fn bulk_session_stays_on_its_node_when_the_gateway_moves() {
    let mut simulation = start_simulation(create_config(create_standalone_topology()), None);
    let find_answering_node = |simulation: &mut Simulation, request| {
        simulation.core.start_admin_request(simulation.now, Auth::ANONYMOUS.into(), request);
        simulation.run_for_ms(100);
        let Some(Output::AdminReply { result, .. }) = simulation.http_replies.pop() else {
            panic!("no reply")
        };
        serde_json::from_str::<serde_json::Value>(&result.unwrap()).unwrap()["node"].as_u64().unwrap()
            as usize
    };
    let begin = AdminRequest::Restore(RestoreRequest::Begin { manifest: Binary::default() });
    let node_index = find_answering_node(&mut simulation, begin.clone());
    simulation.cluster.nodes[node_index].unavailable = Some(UnavailableReason::Uninitialized);
    simulation.run_for_ms(3_000);
    assert_ne!(find_answering_node(&mut simulation, AdminRequest::Verify {}), node_index);
    let chunk = RestoreRequest::WriteChunk { range_index: 0, offset: 0, data: Binary::default() };
    assert_eq!(find_answering_node(&mut simulation, AdminRequest::Restore(chunk)), node_index);
    assert_ne!(find_answering_node(&mut simulation, begin), node_index);
}

#[test]
fn token_refresh_checks_each_room_again_and_moves_the_expiry() {
    let mut simulation = start_simulation(create_config(Topology::Embedded), mint_ann_token(&["member"], 2));
    simulation.join(0, &["private"]);
    check_transcript(&mut simulation, 10, &["joined 0"]);
    simulation.send(0, ClientFrame::Authenticate { token: mint_ann_token(&[], 4).unwrap() });
    commit_records(&mut simulation, &["private", "a"]);
    check_transcript(
        &mut simulation,
        3_970,
        &["gap private HistoryExpired 2", "left private access_denied", "a 2", "authenticated"],
    );
    check_transcript(&mut simulation, 10, &["closed token_expired"]);
}

#[test]
fn resume_drops_the_rooms_that_are_now_refused() {
    let mut simulation = start_simulation(create_config(Topology::Embedded), mint_ann_token(&["member"], 60));
    simulation.join(0, &["private"]);
    check_transcript(&mut simulation, 10, &["joined 0"]);
    commit_records(&mut simulation, &["private", "a"]);
    simulation.reconnect(0, mint_ann_token(&[], 60));
    check_transcript(
        &mut simulation,
        10,
        &["gap private HistoryExpired 2", "left private access_denied", "joined 0", "a 2"],
    );
}

/// The check for a revocation and a mutation use different links, so either may be answered first.
#[test]
fn welcome_precedes_the_reply_to_a_call_that_follows_hello_at_once() {
    let mut simulation = start_default_simulation();
    simulation.max_link_delay_ms = 20;
    for _ in 0..30 {
        let index = simulation.add_client(mint_ann_token(&[], 60));
        simulation.call_emit(index, "b");
        simulation.run_for_ms(100);
        let frames = &simulation.clients[index].frames;
        assert!(matches!(frames[..], [ServerFrame::Welcome { .. }, ServerFrame::Reply { .. }]), "{frames:?}");
    }
}

#[test]
fn protocol_and_token_errors_close_the_connection() {
    let other_token = mint_token("bob", &[], START_UNIX_TIME_MS, Duration::from_secs(60));
    let cases = [
        (
            ClientFrame::Hello {
                version: 2,
                token: None,
                features: None,
                max_connections: None,
                epoch: None,
            },
            "closed malformed_request",
        ),
        (ClientFrame::Authenticate { token: other_token }, "closed invalid_token"),
        (ClientFrame::Authenticate { token: mint_ann_token(&[], 0).unwrap() }, "closed token_expired"),
    ];
    for (frame, expected) in cases {
        let mut simulation = start_simulation(create_config(Topology::Embedded), mint_ann_token(&[], 60));
        simulation.send(0, frame);
        check_transcript(&mut simulation, 1, &[expected]);
        assert!(simulation.core.is_idle());
    }
}

#[test]
fn limits_on_rooms_and_requests_refuse_only_the_excess() {
    let mut simulation = start_default_simulation();
    let names: Vec<_> = (1..MAX_ROOMS_PER_CONNECTION).map(|index| index.to_string()).collect();
    simulation.join(0, &names.iter().map(String::as_str).collect::<Vec<_>>());
    simulation.join(0, &["a"]);
    simulation.join(0, &["b"]);
    check_transcript(&mut simulation, 10, &["joined 0", "joined 0", "error request_too_large"]);
    simulation.cluster.nodes[0].is_busy = true;
    for _ in 0..=MAX_REQUESTS_PER_CONNECTION {
        simulation.call_emit(0, "b");
    }
    simulation.leave(0, "a");
    check_transcript(&mut simulation, 10, &["error overloaded"]);
}

#[test]
fn silent_client_is_disconnected_after_two_heartbeats() {
    let mut simulation = start_default_simulation();
    commit_records(&mut simulation, &["b"]);
    check_transcript(&mut simulation, 19_900, &[]);
    assert_eq!(simulation.clients[0].cursor, Some(Cursor::end_of(Epoch(1), Seq(1))));
    check_transcript(&mut simulation, 100, &["unavailable heartbeat_timeout"]);
}

#[test]
fn stalled_listener_reads_no_history_and_is_disconnected() {
    let config = GatewayConfig { stall_timeout: Duration::from_secs(5), ..create_config(Topology::Embedded) };
    let mut simulation = start_simulation(config, None);
    simulation.set_capacity(0, 10);
    commit_records(&mut simulation, &["a"; 500]);
    check_transcript(&mut simulation, 5_010, &[]);
    assert_eq!((simulation.core.is_idle(), simulation.cluster.history_page_count), (true, 0));
    simulation.set_capacity(0, usize::MAX);
    simulation.reconnect(0, None);
    simulation.run_for_ms(100);
    assert_eq!(simulation.clients[0].take_transcript().len(), 501);
}

#[test]
fn client_that_reads_no_replies_is_cut_off_at_64_mib() {
    let mut simulation = start_default_simulation();
    let connection = simulation.clients[0].connection.unwrap();
    // Each ping is answered by a pong of 127 bytes.
    let ping = [&[0x89, 0x80 | 125][..], &[0; 4 + 125]].concat();
    for (unread_mib, expected) in [(63, &[][..]), (65, &["unavailable slow_consumer"])] {
        simulation.set_capacity(0, 0);
        simulation.core.handle_bytes(simulation.now, connection, &mut ping.repeat((unread_mib << 20) / 127));
        check_transcript(&mut simulation, 10, &[]);
        simulation.set_capacity(0, usize::MAX);
        check_transcript(&mut simulation, 1_000, expected);
    }
    assert!(simulation.core.is_idle());
}

#[test]
fn history_is_read_at_the_configured_rate() {
    let config = GatewayConfig { history_bytes_per_s: 1_000_000, ..create_config(Topology::Embedded) };
    let mut simulation = start_simulation(config, None);
    simulation.core.remove_connection(simulation.clients[0].connection.take().unwrap());
    for _ in 0..2_000 {
        simulation.cluster.commit(&["a"], &json!("x".repeat(1_000)));
    }
    simulation.run_for_ms(100);
    simulation.reconnect(0, None);
    simulation.run_for_ms(1_000);
    assert!((800..1_200).contains(&simulation.clients[0].frames.len()));
    simulation.run_for_ms(1_500);
    assert_eq!(simulation.clients[0].take_transcript().len(), 2_001);
}

/// Clients 1 to 300 are in the room `hot`.
fn start_hot_room(config: GatewayConfig) -> Simulation {
    let mut simulation = start_simulation(config, None);
    for _ in 0..300 {
        let index = simulation.add_client(None);
        simulation.join(index, &["hot"]);
    }
    simulation
}

#[test]
fn hot_room_is_batched_while_a_quiet_room_is_not_delayed() {
    let config = GatewayConfig { paced_writes_per_s: 1_000, ..create_config(Topology::Embedded) };
    let mut simulation = start_hot_room(config);
    simulation.run_for_ms(10);
    for _ in 0..500 {
        commit_records(&mut simulation, &["hot", "a"]);
        let expected = format!("a {}", simulation.cluster.get_last_seq());
        check_transcript(&mut simulation, 1, &[&expected]);
        simulation.run_for_ms(1);
    }
    simulation.run_for_ms(90);
    for client in &mut simulation.clients[1..] {
        assert_eq!(client.take_transcript().len(), 501);
        assert!((12..22).contains(&client.write_count), "{} writes", client.write_count);
    }
}

#[test]
fn replies_to_a_hot_room_s_listeners_do_not_add_to_their_later_writes() {
    let config = GatewayConfig { paced_writes_per_s: 1, ..create_config(Topology::Embedded) };
    let mut simulation = start_hot_room(config);
    for step in 0..900 {
        if step < 400 && step % 25 == 0 {
            simulation.send(1, ClientFrame::Ping { id: None });
        }
        if step == 450 {
            simulation.clients[1].write_count = 0;
        }
        commit_records(&mut simulation, &["hot"]);
        simulation.run_for_ms(2);
    }
    // 900 ms at a pacing delay of 90 ms.
    let write_count = simulation.clients[1].write_count;
    assert!((9..=12).contains(&write_count), "{write_count} writes");
}

#[test]
fn stalled_listener_of_a_hot_room_catches_up_without_the_history() {
    // This rate allows one page of history, and the listener falls behind three times.
    let config = GatewayConfig { history_bytes_per_s: 1, ..create_config(Topology::Embedded) };
    let mut simulation = start_hot_room(config);
    for round in 0..3 {
        simulation.run_for_ms(10);
        simulation.clients[1].take_transcript();
        simulation.set_capacity(1, 0);
        for _ in 0..4 {
            commit_records(&mut simulation, &["hot"]);
            simulation.run_for_ms(1_200);
        }
        simulation.set_capacity(1, usize::MAX);
        simulation.run_for_ms(10);
        assert_eq!(simulation.clients[1].take_transcript().len(), 4, "round {round}");
    }
}

#[test]
fn drain_answers_pending_calls_before_it_ends_their_connection() {
    let mut simulation = start_default_simulation();
    let idle_client = simulation.add_client(None);
    simulation.cluster.nodes[0].is_busy = true;
    simulation.call_emit(0, "b");
    simulation.core.begin_drain(simulation.now);
    check_transcript(&mut simulation, 1_001, &[]);
    assert_eq!(simulation.clients[idle_client].take_transcript(), ["unavailable shutting_down"]);
    simulation.call_emit(0, "b");
    simulation.cluster.nodes[0].is_busy = false;
    check_transcript(&mut simulation, 10, &["error unavailable", "result 1", "unavailable shutting_down"]);
    assert!(simulation.core.is_idle());
}

#[test]
fn client_that_reads_no_replies_is_reset_when_the_output_pool_is_full() {
    let config = GatewayConfig { queue_bytes: 100_000, ..create_config(Topology::Embedded) };
    let mut simulation = start_simulation(config, None);
    simulation.set_capacity(0, 0);
    for _ in 0..3 {
        assert!(!simulation.core.is_idle());
        (0..700).for_each(|_| simulation.send(0, ClientFrame::Ping { id: None }));
        simulation.run_for_ms(1);
    }
    assert!(simulation.core.is_idle());
}
