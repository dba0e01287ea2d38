//! One caller keeps sending mutations whose `previous` never arrives, so the leader parks each for seconds. If they
//! kept their credits, the gateway would go on refusing that procedure to everyone after an overload has ended.

use curlew_protocol::frame::ClientFrame;
use curlew_types::SessionId;

use super::{CLIENT, ms, run_from_empty};
use crate::application::{Mutation, USER_ROLE};
use crate::coverage::Path;
use crate::world::World;

const ORPHAN_INTERVAL_MS: u64 = 10;
/// Above the ids that the session's own client uses.
const FIRST_ORPHAN_ID: u64 = 1_000_000;

fn create_post() -> Mutation {
    Mutation::Post { zones: vec![0], padding_bytes: 0 }
}

/// Sends a mutation on the socket of `session`, past its client.
fn send_orphan(world: &mut World, session: usize, id: u64) {
    let (name, args) = create_post().encode();
    let frame = ClientFrame::Mutate {
        id,
        name: name.into(),
        args,
        session: SessionId(id.into()),
        epoch: world.checker.newest_cursor.unwrap().epoch,
        first_sent_ms: world.get_time_ms(),
        previous: 1,
        lowest: 1,
    };
    let (socket, encoding) =
        (world.clients.sessions[session].socket.unwrap(), world.clients.sessions[session].encoding);
    world.send_on_socket(socket, move |gateway, now, id| gateway.core.handle_frame(now, id, encoding, frame));
}

#[test]
fn calls_that_wait_for_a_missing_one_get_no_other_caller_refused() {
    run_from_empty(3, |world| {
        (world.config.max_requests_per_s, world.config.max_queued_mutations) = (u32::MAX, 1 << 15);
        world.set_up_cluster();
        assert_eq!(world.add_http_client(USER_ROLE), CLIENT);
        world.run_for(ms(1000));
        let leader = world.find_leader().unwrap();
        let gateway = (leader + 1) % 3;
        let [flooding_session, orphan_session] = [(); 2].map(|()| world.add_session(vec![gateway]));
        world.run_for(ms(200));

        world.flood_leader(leader, flooding_session);
        world.run_for(ms(1000));
        for index in 0..5000 / ORPHAN_INTERVAL_MS {
            world.undo_after(ms(index * ORPHAN_INTERVAL_MS), move |world| {
                send_orphan(world, orphan_session, FIRST_ORPHAN_ID + index)
            });
        }
        world.run_for(ms(3000));
        assert!(
            world.checker.coverage.get_count(Path::ExcessCallRefused) > 0,
            "the gateway has kept credits"
        );

        for _ in 0..20 {
            let call = world.mutate_over_http(CLIENT, gateway, create_post(), false);
            world.run_for(ms(90));
            assert!(world.checker.has_committed(call));
        }
    });
}
