//! The memory and the time that joins, resumes and leaves take.

use std::time::{Duration, Instant};

use curlew_gateway::{GatewayConfig, Topology};
use curlew_protocol::access::{AccessResponse, AccessVerdict, WithdrawalSearch};
use curlew_protocol::frame::{ClientFrame, JoinQuery};
use curlew_protocol::link::LinkResponse;
use curlew_types::limits::MAX_ROOMS_PER_CONNECTION;
use curlew_types::{Position, Seq};
use serde_json::json;

use crate::model::{create_config, mint_token, to_payload};
use crate::simulation::{START_UNIX_TIME_MS, Simulation};

fn create_token(roles: &[&str]) -> String {
    mint_token("ann", roles, START_UNIX_TIME_MS, Duration::from_secs(3600))
}

fn join_numbered_rooms(simulation: &mut Simulation, prefix: &str, room_count: usize) -> Vec<String> {
    let rooms: Vec<_> = (0..room_count).map(|index| format!("{prefix}{index}")).collect();
    simulation.join(0, &Vec::from_iter(rooms.iter().map(String::as_str)));
    assert_eq!(simulation.read_transcript(0, 10), ["joined 0"]);
    rooms
}

#[test]
fn queued_joins_count_against_their_callers_share_of_the_input_pool() {
    let config = GatewayConfig { queue_bytes: 1_000_000, ..create_config(Topology::Embedded) };
    let mut simulation = Simulation::new(config, 1);
    let queue_large_join = |simulation: &mut Simulation, token: Option<String>| {
        let index = simulation.add_client(token);
        simulation.run_for_ms(10);
        simulation.cluster.nodes[0].is_busy = true;
        simulation.join(index, &[]);
        let query = Some(JoinQuery { name: "readSeq".into(), args: to_payload(json!("x".repeat(100_000))) });
        let id = simulation.register_join(index, &[]);
        simulation.send(index, ClientFrame::Join { id, rooms: Vec::new(), query, after: None });
        simulation.read_transcript(index, 1) != ["error overloaded"]
    };
    for _ in 0..2 {
        assert_eq!((0..20).filter(|_| queue_large_join(&mut simulation, None)).count(), 6);
        assert!(queue_large_join(&mut simulation, Some(create_token(&[]))));
        simulation.cluster.nodes[0].is_busy = false;
    }
}

#[test]
fn results_of_joins_that_wait_for_their_listeners_count_against_the_input_pool() {
    let config = GatewayConfig { queue_bytes: 4_000_000, ..create_config(Topology::Embedded) };
    let mut simulation = Simulation::new(config, 1);
    for index in 0..10 {
        simulation.add_client((index == 9).then(|| create_token(&[])));
        simulation.join(index, &["a"]);
        assert_eq!(simulation.read_transcript(index, 10), ["joined 0"]);
        simulation.set_capacity(index, 0);
    }
    simulation.cluster.commit(&["a"; 100], &json!("x".repeat(3_000)));
    simulation.run_for_ms(100);
    simulation.map_response = Box::new(|mut response| {
        if let LinkResponse::Authorized { result: Ok(authorization), .. } = &mut response {
            authorization.query_result = Some(Ok(to_payload(json!("x".repeat(400_000)))));
        }
        vec![response]
    });
    for index in 0..10 {
        simulation.join(index, &[&format!("b{index}")]);
        simulation.run_for_ms(10);
    }
    // The link has a subscription for each join that still waits.
    let rooms = &simulation.get_streaming_link().unwrap().rooms;
    let waiting_indexes: Vec<_> = (0..10).filter(|index| rooms.contains(&*format!("b{index}"))).collect();
    assert_eq!(waiting_indexes, [0, 1, 2, 3, 4, 5, 9]);
    simulation.set_capacity(6, usize::MAX);
    assert!(simulation.read_transcript(6, 50).contains(&"error overloaded".to_owned()));
}

#[test]
fn joined_rooms_count_against_their_callers_share_of_the_room_pool_until_they_are_left() {
    let config = GatewayConfig { room_pool_bytes: 400_000, ..create_config(Topology::Embedded) };
    let mut simulation = Simulation::new(config, 1);
    let try_join = |simulation: &mut Simulation, token: Option<String>, room_count: usize| {
        let index = simulation.add_client(token);
        let rooms: Vec<_> = (0..room_count).map(|number| format!("a{index:03}-{number:03}")).collect();
        simulation.join(index, &Vec::from_iter(rooms.iter().map(String::as_str)));
        let transcript = simulation.read_transcript(index, 10);
        assert!(transcript == ["joined 0"] || transcript == ["error overloaded"], "{transcript:?}");
        transcript == ["joined 0"]
    };
    assert_eq!((0..10).filter(|_| try_join(&mut simulation, None, 100)).count(), 6);
    assert!((0..100).all(|_| try_join(&mut simulation, None, 1)), "a listener of one room was refused");

    (0..100).for_each(|number| simulation.leave(0, &format!("a000-{number:03}")));
    simulation.core.remove_connection(simulation.clients[1].connection.take().unwrap());
    assert_eq!((0..10).filter(|_| try_join(&mut simulation, None, 100)).count(), 2);
    assert!(try_join(&mut simulation, Some(create_token(&[])), 100));
}

#[test]
fn rooms_that_exceed_one_time_limit_together_are_refreshed_and_resumed() {
    let mut simulation = Simulation::new(create_config(Topology::Embedded), 1);
    simulation.add_client(Some(create_token(&["member"])));
    join_numbered_rooms(&mut simulation, "a", 300);
    join_numbered_rooms(&mut simulation, "private", 1);
    simulation.cluster.max_authorized_room_count = 10;
    simulation.send(0, ClientFrame::Authenticate { token: create_token(&["member"]) });
    assert_eq!(simulation.read_transcript(0, 200), ["authenticated"]);

    simulation.cluster.commit(&["a0", "private0", "a99"], &json!(null));
    simulation.reconnect(0, Some(create_token(&[])));
    assert_eq!(
        simulation.read_transcript(0, 200),
        ["gap private0 HistoryExpired 1", "left private0 access_denied", "joined 0", "a0 1", "a99 1"]
    );
}

#[test]
fn slow_access_check_disconnects_only_its_own_listener() {
    let mut simulation = Simulation::new(create_config(Topology::Embedded), 1);
    for index in 0..40 {
        let token = mint_token(&format!("user{index}"), &[], START_UNIX_TIME_MS, Duration::from_secs(3600));
        simulation.add_client(Some(token));
        simulation.join(index, &["guarded"]);
    }
    simulation.run_for_ms(100);
    simulation.cluster.slow_subject = Some("user7".into());
    simulation.cluster.commit(&["guarded"], &json!(null));
    simulation.run_for_ms(500);
    for index in 0..40 {
        let last_line = if index == 7 { "unavailable overloaded" } else { "guarded 1" };
        assert_eq!(simulation.read_transcript(index, 0), ["joined 0", last_line]);
    }
}

#[test]
fn a_gap_notice_precedes_left_if_the_node_lacks_the_states_before_the_withdrawal() {
    let mut simulation = Simulation::new(create_config(Topology::Embedded), 1);
    simulation.add_client(None);
    simulation.join(0, &["guarded"]);
    assert_eq!(simulation.read_transcript(0, 10), ["joined 0"]);
    simulation.map_response = Box::new(|mut response| {
        if let LinkResponse::Access(AccessResponse::Checked { verdicts, .. }) = &mut response
            && let [AccessVerdict::Refused(_, refused_seq, _)] = &mut verdicts[..]
        {
            *refused_seq = Seq(1);
        }
        vec![response]
    });
    simulation.cluster.is_banned = true;
    simulation.cluster.commit(&["guarded"], &json!(null));
    assert_eq!(
        simulation.read_transcript(0, 100),
        ["gap guarded HistoryExpired 1", "left guarded access_denied"]
    );
}

/// Without the bounds, the search under a slow rule would start again with each check, and never end.
#[test]
fn the_next_check_continues_an_unfinished_search_for_a_withdrawal() {
    let mut simulation = Simulation::new(create_config(Topology::Embedded), 1);
    simulation.add_client(None);
    simulation.join(0, &["guarded"]);
    assert_eq!(simulation.read_transcript(0, 10), ["joined 0"]);
    let (through, search) =
        (Position::end_of(Seq(1)), WithdrawalSearch { refused_seq: Seq(3), is_finished: false });
    let mut first_verdict = Some(AccessVerdict::Searching(through, search));
    simulation.map_response = Box::new(move |mut response| {
        if let LinkResponse::Access(AccessResponse::Checked { verdicts, .. }) = &mut response
            && let Some(verdict) = first_verdict.take()
        {
            verdicts.fill(verdict);
        }
        vec![response]
    });
    simulation.cluster.is_banned = true;
    (0..3).for_each(|_| _ = simulation.cluster.commit(&["guarded"], &json!(null)));
    assert_eq!(simulation.read_transcript(0, 100), ["guarded 1", "left guarded access_denied"]);
    let bounds = simulation.cluster.continued_check.as_ref().map(|check| (check.through, check.search));
    assert_eq!(bounds, Some((through, Some(search))));
}

/// The old token allowed the event, but the check that is pending runs under the new one.
#[test]
fn a_gap_notice_precedes_left_if_a_pending_check_runs_under_a_refreshed_token() {
    let mut simulation = Simulation::new(create_config(Topology::Embedded), 1);
    simulation.add_client(Some(create_token(&["member"])));
    simulation.map_response = Box::new(|mut response| {
        match &mut response {
            LinkResponse::Authorized { result: Ok(authorization), .. } => {
                authorization.has_dependencies = true
            }
            LinkResponse::Access(AccessResponse::Checked { verdicts, .. }) => {
                verdicts.fill(AccessVerdict::Postponed)
            }
            _ => {}
        }
        vec![response]
    });
    simulation.join(0, &["private"]);
    assert_eq!(simulation.read_transcript(0, 10), ["joined 0"]);
    simulation.cluster.commit(&["private"], &json!(null));
    simulation.run_for_ms(10);
    simulation.send(0, ClientFrame::Authenticate { token: create_token(&[]) });
    assert_eq!(simulation.read_transcript(0, 10), [""; 0]);
    simulation.map_response = Box::new(|response| vec![response]);
    assert_eq!(
        simulation.read_transcript(0, 500),
        ["gap private HistoryExpired 1", "left private access_denied", "authenticated"]
    );
}

#[test]
fn left_follows_the_end_of_the_record_that_withdraws_access() {
    let mut simulation = Simulation::new(create_config(Topology::Embedded), 1);
    simulation.add_client(None);
    simulation.join(0, &["guarded", "guardedFeed"]);
    assert_eq!(simulation.read_transcript(0, 10), ["joined 0"]);
    simulation.set_capacity(0, 0);
    let rooms = [&["guarded"][..], &["guardedFeed"; 200]].concat();
    simulation.cluster.commit(&rooms, &json!("x".repeat(1_000)));
    simulation.run_for_ms(100);
    simulation.cluster.is_banned = true;
    simulation.run_for_ms(100);
    simulation.set_capacity(0, usize::MAX);
    let transcript = simulation.read_transcript(0, 100);
    let first_left_index = transcript.iter().position(|line| line.starts_with("left"));
    assert_eq!((first_left_index, transcript.len()), (Some(rooms.len()), rooms.len() + 2));
}

#[test]
fn frames_of_a_stalled_listener_cost_nothing_for_its_refused_rooms() {
    let mut simulation = Simulation::new(create_config(Topology::Embedded), 1);
    simulation.add_client(None);
    let rooms = join_numbered_rooms(&mut simulation, "guarded", MAX_ROOMS_PER_CONNECTION);
    simulation.set_capacity(0, 0);
    simulation.cluster.commit(&Vec::from_iter(rooms.iter().map(String::as_str)), &json!(null));
    simulation.run_for_ms(200);
    simulation.cluster.is_banned = true;
    simulation.run_for_ms(200);

    // These take under 0.1 s. With a pass over the rooms for each, they take about a minute.
    let deadline = Instant::now() + Duration::from_secs(10);
    for _ in 0..50_000 {
        simulation.send(0, ClientFrame::Leave { rooms: Vec::new() });
        simulation.send(0, ClientFrame::Ping { id: None });
        assert!(Instant::now() < deadline, "each frame takes time in proportion to the rooms");
    }
    simulation.set_capacity(0, usize::MAX);
    let transcript = simulation.read_transcript(0, 200);
    let left_count = transcript.iter().filter(|line| line.starts_with("left")).count();
    assert_eq!((left_count, transcript.len()), (rooms.len(), 2 * rooms.len()));
}
