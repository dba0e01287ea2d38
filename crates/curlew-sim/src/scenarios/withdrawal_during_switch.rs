//! A gateway's stream stops at one record, the next withdraws its listeners' access, and the stream moves to
//! a node that knows nothing of what their access function read. That node replays the later events.

use curlew_gateway::token::TokenKey;
use curlew_protocol::frame::{ClientFrame, ServerFrame};

use super::{accept_job, ms, run_scenario};
use crate::application::{FIELD_VERSION, INDEX_VERSION, Mutation, format_room};
use crate::check::CallIndex;
use crate::coverage::Path;
use crate::host::{SECRET, ThreadKind};
use crate::world::{HostId, World};

/// Job 0 withdraws guest 0's access to zone 0, and leaves it zone 1.
const GUEST: usize = 0;

/// Commits the call that `withdraw` starts and then events, while the router of `stalled` is stopped.
fn withdraw_during_switch(
    world: &mut World,
    [leader, _, stalled]: [HostId; 3],
    withdraw: impl FnOnce(&mut World, HostId) -> CallIndex,
) {
    let is_at_stalled =
        |world: &World| world.clients.listeners.iter().any(|guest| guest.socket.unwrap().gateway == stalled);
    while !is_at_stalled(world) {
        world.add_guest(GUEST, vec![format_room(0), format_room(1)]);
    }
    world.run_for(ms(500));
    assert!(
        world.clients.listeners.iter().all(|listener| listener.guest.as_ref().unwrap().joined_seq.is_some())
    );

    let switch_count = world.checker.coverage.get_count(Path::GatewaySwitch);
    world.stall_threads(stalled, &[ThreadKind::Router], ms(3000));
    let call = withdraw(world, leader);
    assert_eq!(world.wait_for_commit(call), None);
    let call = world.start_mutation(leader, Mutation::Post { zones: vec![0, 1, 0], padding_bytes: 0 });
    assert_eq!(world.wait_for_commit(call), None);
    assert_eq!(world.checker.coverage.get_count(Path::GatewaySwitch), switch_count);
    world.run_for(ms(1000));
    assert!(world.checker.coverage.get_count(Path::GatewaySwitch) > switch_count);
    assert_eq!(world.checker.coverage.get_count(Path::Resume), 0);
}

#[test]
fn a_withdrawal_by_a_row_is_not_missed_and_the_other_room_loses_nothing() {
    run_scenario(|world, members| {
        withdraw_during_switch(world, members, |world, leader| {
            world.start_mutation(leader, accept_job(0, 1))
        });
        let target = world.checker.newest_cursor.unwrap();
        for listener in &world.clients.listeners {
            assert_eq!(listener.rooms, [format_room(1)]);
            assert!(listener.stream.as_ref().unwrap().is_complete(&world.checker, target));
        }
    });
}

#[test]
fn a_withdrawal_by_a_deploy_is_not_missed() {
    run_scenario(|world, members| {
        withdraw_during_switch(world, members, |world, leader| world.deploy_version(leader, INDEX_VERSION));
        assert!(
            world.clients.listeners.iter().all(|listener| listener.guest.as_ref().unwrap().left_count == 2)
        );
    });
}

/// Returns whether a guest gets the event that precedes its withdrawal, if its gateway is stalled meanwhile.
/// `start_check` runs first during that stall, with the guest's index and token.
fn is_last_event_delivered(
    world: &mut World,
    [leader, follower, _]: [HostId; 3],
    start_check: impl FnOnce(&mut World, usize, String),
) -> bool {
    let token = TokenKey::new(&SECRET)
        .mint(&GUEST.to_string(), &[], world.get_time_ms() - 10_000, ms(600_000))
        .unwrap();
    let client = world.add_scripted_client(follower, token.clone());
    world.send_scripted_frame(
        client,
        ClientFrame::Join { id: 1, rooms: vec![format_room(0)], query: None, after: None },
    );
    let has_frame = |world: &World, matches: fn(&ServerFrame) -> bool| {
        world.clients.scripted[client].frames.iter().any(matches)
    };
    world.wait_until("the guest has joined", |world| {
        has_frame(world, |frame| matches!(frame, ServerFrame::Joined { .. }))
    });
    world.stall_threads(follower, &[ThreadKind::Gateway], ms(500));
    start_check(world, client, token);
    for mutation in [Mutation::Post { zones: vec![0], padding_bytes: 0 }, accept_job(0, 1)] {
        let call = world.start_mutation(leader, mutation);
        assert_eq!(world.wait_for_commit(call), None);
    }
    world.wait_until("the guest has left", |world| {
        has_frame(world, |frame| matches!(frame, ServerFrame::Left { .. }))
    });
    has_frame(world, |frame| matches!(frame, ServerFrame::Events { .. }))
}

/// A deploy that keeps the guest's access makes a check pending, and the check runs only after the withdrawal.
#[test]
fn a_withdrawal_during_a_pending_check_loses_no_earlier_event() {
    run_scenario(|world, members| {
        assert!(is_last_event_delivered(world, members, |world, _, _| {
            let call = world.deploy_version(members[0], FIELD_VERSION);
            assert_eq!(world.wait_for_commit(call), None);
        }));
    });
}

#[test]
fn a_withdrawal_during_a_token_refresh_loses_no_earlier_event() {
    run_scenario(|world, members| {
        assert!(is_last_event_delivered(world, members, |world, client, token| {
            world.send_scripted_frame(client, ClientFrame::Authenticate { token });
        }));
    });
}
