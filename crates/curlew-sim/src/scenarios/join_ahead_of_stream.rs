//! A client that is behind in one room joins another at a later record, and loses its connection.
//! Resuming from the join's cursor would skip events of the first room, and resuming both rooms from
//! the older cursor would repeat what the join's result holds.

use super::{ms, run_scenario};
use crate::application::{Mutation, format_room};
use crate::coverage::Path;
use crate::world::{HostId, World};

fn post_to_both_rooms(world: &mut World, gateway: HostId) {
    for _ in 0..3 {
        let call = world.start_mutation(gateway, Mutation::Post { zones: vec![0, 1], padding_bytes: 0 });
        world.wait_for_commit(call);
    }
    world.run_for(ms(20));
}

#[test]
fn both_rooms_resume_exactly_wherever_the_connection_is_cut() {
    for delivered_bytes in (0..1200).step_by(150) {
        run_scenario(|world, [leader, follower, _]| {
            let session = world.add_session(vec![follower, leader]);
            world.join_rooms(session, vec![format_room(0)], true);
            world.wait_until("the first room is joined", |world| world.clients.is_idle());
            let socket = world.clients.sessions[session].socket.unwrap();
            let old_cursor = world.clients.sessions[session].core.stream_cursor().unwrap();

            world.set_socket_capacity(socket, Some(0));
            post_to_both_rooms(world, leader);
            world.join_rooms(session, vec![format_room(1)], true);
            world.run_for(ms(20));
            post_to_both_rooms(world, leader);
            assert_eq!(world.clients.sessions[session].core.stream_cursor(), Some(old_cursor));
            assert_eq!(world.checker.newest_cursor.unwrap().position.seq.0, old_cursor.position.seq.0 + 6);

            world.set_socket_capacity(socket, Some(delivered_bytes));
            world.run_for(ms(20));
            world.handle_socket_closed(socket);
            world.wait_until("the client has resumed", |world| {
                world.checker.coverage.get_count(Path::Resume) > 0 && world.clients.is_idle()
            });
            assert_eq!(world.clients.sessions[session].subscriptions.len(), 2);
        });
    }
}
