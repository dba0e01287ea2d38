//! A connection gets a new leader's first event from a history page, and resumes from that event's cursor.
//! The cursor must name the new branch, or else the cluster does not know it.

use super::{CLIENT, create_calm_config, ms, run_worlds};
use crate::application::{Mutation, USER_ROLE, format_room};
use crate::config::Config;
use crate::host::Exit;

#[test]
fn the_resume_gets_no_gap_notice() {
    let create_config =
        |seed| Config { room_buffer_bytes: 0, history_bytes_per_s: 8000, ..create_calm_config(3, seed) };
    run_worlds(create_config, |world| {
        world.set_up_cluster();
        assert_eq!(world.add_http_client(USER_ROLE), CLIENT);
        let leader = world.find_leader().unwrap();
        let follower = (leader + 1) % 3;
        let session = world.add_session(vec![follower]);
        world.join_rooms(session, vec![format_room(0)], false);
        world.run_for(ms(1000));

        // The first page exhausts the budget, so the connection waits for the second through the election.
        for padding_bytes in [3000, 0] {
            world.start_mutation(follower, Mutation::Post { zones: vec![0], padding_bytes });
            world.run_for(ms(50));
        }
        world.restart_process(leader, Exit::Kill, ms(1000));
        let call = world.start_mutation(follower, Mutation::Post { zones: vec![0], padding_bytes: 0 });
        assert_eq!(world.wait_for_commit(call), None);
        let seq = world.checker.newest_cursor.unwrap().position.seq;
        world.step_until("the session has the event", |world| {
            world.clients.sessions[session].core.stream_cursor().unwrap().position.seq >= seq
        });
        world.handle_socket_closed(world.clients.sessions[session].socket.unwrap());
    });
}
