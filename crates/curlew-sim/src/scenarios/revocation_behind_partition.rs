//! A subject is revoked, and an event follows, while one node and its gateway are cut off. That gateway
//! then gets both at once, from its own node or from the history of another.

use super::{ms, run_scenario};
use crate::application::{Mutation, format_room};
use crate::network::{Closure, list_routes};

const LISTENER_COUNT: usize = 12;

#[test]
fn a_revoked_listener_gets_no_later_event_on_any_gateway() {
    run_scenario::<3>(|world, [leader, follower, isolated]| {
        (0..LISTENER_COUNT).for_each(|_| world.add_listener(vec![format_room(0)]));
        world.run_for(ms(1000));
        let routes =
            [list_routes(&[leader, follower], &[isolated]), list_routes(&[isolated], &[leader, follower])]
                .concat();
        world.close_routes(&routes, Closure::Hold);

        // The second revocation replaces the first in the state, and must not delay its effect.
        let revocation_cursors = [(); 2].map(|()| {
            let call = world.start_mutation(leader, Mutation::RevokeListeners);
            assert_eq!(world.wait_for_commit(call), None);
            let cursor = world.checker.newest_cursor.unwrap();
            let call = world.start_mutation(leader, Mutation::Post { zones: vec![0], padding_bytes: 0 });
            assert_eq!(world.wait_for_commit(call), None);
            cursor
        });
        world.run_for(ms(300));
        world.open_routes(&routes);
        world.wait_until("every listener is revoked", |world| {
            world.clients.listeners.iter().all(|listener| !listener.revoked_cursors.is_empty())
        });
        for listener in &world.clients.listeners {
            assert!(listener.revoked_cursors[0].position <= revocation_cursors[0].position);
        }
    });
}
