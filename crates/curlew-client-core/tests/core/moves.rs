//! Moves to another node, on advice and after a silence.

use std::time::Duration;

use curlew_client_core::{ClientCore, Command, CoreConfig, RequestOptions};
use curlew_protocol::frame::{ClientFrame, ServerFrame};
use curlew_types::{Branch, Payload};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::harness::*;

const STAY: Command = Command::Send(ClientFrame::Stay {});

fn create_page_config() -> CoreConfig {
    CoreConfig { heartbeat_interval: Some(Duration::from_millis(500)), ..CoreConfig::default() }
}

impl Harness {
    /// Advises a move, and opens the standby.
    fn advise_move(&mut self, urgent: bool) {
        self.deliver_frame(ServerFrame::Move { reason: "scripted".into(), urgent, max_connections: Some(9) });
        let commands = self.take_commands();
        let is_other = |index: usize| index != self.core.endpoint_index();
        assert!(
            matches!(commands[..], [Command::ConnectStandby { endpoint_index }] if is_other(endpoint_index))
        );
        self.core.handle_standby_connected();
        let [Command::SendStandby(ClientFrame::Hello { max_connections, .. })] = self.take_commands()[..]
        else {
            panic!("the standby sends hello")
        };
        assert_eq!(max_connections, (!urgent).then_some(9));
    }

    fn welcome_standby(&mut self) {
        self.core.handle_standby_frame(self.now, create_welcome(EPOCH, None));
    }

    fn start_unrepeatable_mutation(&mut self) -> u64 {
        let options = RequestOptions { retry: false };
        let id =
            self.core.mutate_with_options(self.now, "add".into(), Payload::EMPTY_OBJECT, options).unwrap();
        self.take_commands();
        id
    }
}

#[test]
fn move_reads_the_old_stream_until_the_last_answer_and_resumes_from_there() {
    let mut harness = Harness::connect();
    let join_id = harness.start_join(&["a"]);
    harness.deliver_frame(create_joined(join_id, 10));
    let first_id = harness.start_unrepeatable_mutation();
    harness.advise_move(false);
    harness.welcome_standby();
    let second_id = harness.start_mutation();
    harness.deliver_frame(create_event("a", 11));
    assert_eq!(harness.take_commands(), []);

    harness.deliver_frame(create_reply(first_id, None, Some(12)));
    let commands = harness.take_commands();
    let [
        Command::PromoteStandby,
        Command::Send(ClientFrame::Resume { cursor, .. }),
        Command::Send(ClientFrame::Mutate { id, .. }),
    ] = commands[..]
    else {
        panic!("{commands:?}")
    };
    assert_eq!((cursor.position.seq.0, id), (11, second_id));
    assert_eq!(harness.take_log(), ["1: joined", "1: a 11", "2: ok"]);
}

#[test]
fn client_stays_if_the_standby_is_refused_or_an_answer_is_slow() {
    let mut harness = Harness::connect();
    harness.advise_move(false);
    harness.core.handle_standby_frame(harness.now, ServerFrame::Unavailable { reason: "unbalanced".into() });
    assert_eq!(harness.take_commands(), [Command::CloseStandby, STAY]);

    harness.start_unrepeatable_mutation();
    harness.advise_move(false);
    harness.welcome_standby();
    let held_id = harness.start_query();
    for _ in 0..5 {
        harness.deliver_frame(create_heartbeat(None));
        harness.advance_time(100);
    }
    let commands = harness.take_commands();
    assert!(
        matches!(commands[..], [Command::CloseStandby, Command::Send(ClientFrame::Stay {}), Command::Send(ClientFrame::Query { id, .. })] if id == held_id)
    );
    assert_eq!(harness.take_log(), [""; 0]);
}

#[test]
fn urgent_move_resends_the_pending_calls_in_order() {
    let mut harness = Harness::connect();
    let ids = [harness.start_mutation(), harness.start_query(), harness.start_mutation()];
    harness.take_commands();
    harness.advise_move(true);
    harness.welcome_standby();
    assert_eq!(harness.take_call_ids(), ids);
}

#[test]
fn standby_replaces_a_connection_that_is_lost_during_the_move() {
    let mut harness = Harness::connect();
    let id = harness.start_mutation();
    harness.take_commands();
    harness.advise_move(false);
    harness.core.handle_disconnected(harness.now, "scripted");
    assert_eq!(harness.take_commands(), [Command::PromoteStandby]);
    harness.deliver_frame(create_welcome(EPOCH, None));
    assert_eq!(harness.take_call_ids(), [id]);
}

#[test]
fn short_heartbeat_leaves_a_frozen_node_within_a_second_unless_it_answers_first() {
    for is_frozen in [true, false] {
        let mut harness = Harness::connect_with(create_page_config());
        harness.advance_time(800);
        let commands = harness.take_commands();
        assert!(matches!(
            commands[..],
            [Command::Send(ClientFrame::Ping { id: None }), Command::ConnectStandby { .. }]
        ));
        if !is_frozen {
            harness.deliver_frame(create_heartbeat(None));
        }
        harness.welcome_standby();
        assert_eq!(
            harness.take_commands(),
            [if is_frozen { Command::PromoteStandby } else { Command::CloseStandby }]
        );
    }
}

/// Sends a query, and answers it and any ping after `delay_ms`. Returns whether the client opened a socket.
fn run_delayed_query(harness: &mut Harness, delay_ms: u64) -> bool {
    let id = harness.start_query();
    harness.advance_time(delay_ms);
    let mut commands = harness.take_commands();
    harness.deliver_frame(create_reply(id, None, Some(1)));
    if commands.iter().any(|command| matches!(command, Command::Send(ClientFrame::Ping { .. }))) {
        harness.advance_time(150);
        harness.deliver_frame(create_heartbeat(None));
    }
    commands.extend(harness.take_commands());
    commands.iter().any(|command| !matches!(command, Command::Send(_)))
}

#[test]
fn growing_delay_opens_no_socket_and_the_short_timeout_returns_after_it() {
    let mut harness = Harness::connect();
    for delay_ms in [200, 400, 800].into_iter().chain([1_600; 60]).chain([10; 2_000]) {
        assert!(!run_delayed_query(&mut harness, delay_ms), "{delay_ms} ms at {:?}", harness.now);
    }
    assert!(run_delayed_query(&mut harness, 450));
}

#[test]
fn stalled_client_reads_its_input_before_it_suspects_the_node() {
    for is_frozen in [true, false] {
        let mut harness = Harness::connect_with(create_page_config());
        harness.advance_time(500);
        assert_eq!(harness.take_frames(), [ClientFrame::Ping { id: None }]);
        harness.now += Duration::from_secs(1);
        harness.run_next_timeout();
        assert_eq!(harness.take_commands(), []);
        if !is_frozen {
            harness.deliver_frame(create_heartbeat(None));
        }
        harness.advance_time(50);
        assert_eq!(matches!(harness.take_commands()[..], [Command::ConnectStandby { .. }]), is_frozen);
    }
}

/// Each packet is lost with a chance of 1%, and sent again after 300 ms, 600 ms more, and so on.
fn draw_lossy_round_trip_ms(rng: &mut ChaCha8Rng) -> u64 {
    let mut draw_delay_ms = || 50 + 300 * ((1 << (0..).take_while(|_| rng.random_bool(0.01)).count()) - 1);
    draw_delay_ms() + draw_delay_ms()
}

#[test]
fn short_heartbeat_keeps_its_node_for_half_an_hour_on_a_100_ms_link_with_1_percent_loss() {
    for seed in 0..20 {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let mut harness =
            Harness::new(ClientCore::new(create_page_config(), ENDPOINT_COUNT, None, seed.into()));
        harness.run_next_timeout();
        harness.core.handle_connected();
        harness.advance_time(300);
        harness.deliver_frame(create_welcome(EPOCH, None));
        while harness.now < Duration::from_secs(1800) {
            harness.take_commands();
            harness.run_next_timeout();
            assert_eq!(harness.take_commands(), [Command::Send(ClientFrame::Ping { id: None })]);
            let round_trip_ms = draw_lossy_round_trip_ms(&mut rng);
            harness.advance_time(round_trip_ms);
            // A standby takes three round trips to be welcomed, so it starts at 1,000 ms and wins at 1,300 ms.
            assert!(round_trip_ms <= 1_300, "seed {seed} lost three packets of one ping");
            assert!(round_trip_ms >= 1_000 || harness.take_commands().is_empty());
            harness.deliver_frame(create_heartbeat(None));
            assert!(
                !harness
                    .take_commands()
                    .iter()
                    .any(|command| matches!(command, Command::Close | Command::PromoteStandby))
            );
        }
    }
}

#[test]
fn events_after_a_move_have_the_branch_that_the_standby_last_named() {
    let mut harness = Harness::connect();
    let join_id = harness.start_join(&["a"]);
    harness.deliver_frame(create_joined(join_id, 10));
    let mutation_id = harness.start_unrepeatable_mutation();
    harness.advise_move(false);
    harness.welcome_standby();
    let mut heartbeat = create_heartbeat(None);
    let ServerFrame::Heartbeat { branch, .. } = &mut heartbeat else { unreachable!() };
    *branch = Some(Branch(7));
    harness.core.handle_standby_frame(harness.now, heartbeat);
    harness.deliver_frame(create_reply(mutation_id, None, Some(10)));
    let [Command::PromoteStandby, Command::Send(ClientFrame::Resume { id, .. })] =
        harness.take_commands()[..]
    else {
        panic!("the standby resumes")
    };
    harness.deliver_frame(create_joined(id, 10));
    harness.deliver_frame(create_event("a", 11));

    harness.advise_move(true);
    harness.welcome_standby();
    let [Command::PromoteStandby, Command::Send(ClientFrame::Resume { cursor, .. })] =
        harness.take_commands()[..]
    else {
        panic!("the second standby resumes")
    };
    assert_eq!((cursor.position.seq.0, cursor.branch), (11, Some(Branch(7))));
}
