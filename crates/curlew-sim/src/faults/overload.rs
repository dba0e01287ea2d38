//! Floods one procedure while the leader's executor is slow, so that gateways keep credits and refuse the excess.

use std::time::Duration;

use curlew_types::limits::{MIN_OVERLOAD_BACKLOG, OVERLOAD_GRACE_MS};
use rand::Rng;

use crate::application::{Mutation, USER_ROLE};
use crate::host::ThreadKind;
use crate::world::{HostId, World};

/// Longer than the backlog that a gateway treats as a burst.
const FLOOD_DURATION: Duration = Duration::from_millis(2 * OVERLOAD_GRACE_MS);
const CALL_INTERVAL: Duration = Duration::from_millis(60);
const BURST_CALL_COUNT: usize = MIN_OVERLOAD_BACKLOG + 16;

impl World {
    /// Starts the run's one flood. Returns whether it did.
    pub(super) fn overload_leader(&mut self) -> bool {
        let Some(leader) = self.find_leader().filter(|_| !self.faults.has_flooded) else { return false };
        self.faults.has_flooded = true;
        let session = self.random.random_range(0..self.clients.sessions.len());
        self.flood_leader(leader, session);
        true
    }

    /// Sends `post` through the gateway of `session`: a burst over HTTP, and then a stream that the session shares.
    pub fn flood_leader(&mut self, leader: HostId, session: usize) {
        let create_post = || Mutation::Post { zones: vec![0], padding_bytes: 0 };
        let gateway = self.clients.sessions[session].socket.map_or(leader, |socket| socket.gateway);
        let client = self.add_http_client(USER_ROLE);
        self.slow_threads(leader, &[ThreadKind::Executor], FLOOD_DURATION);
        for _ in 0..BURST_CALL_COUNT {
            self.mutate_over_http(client, gateway, create_post(), false);
        }
        for index in 0..FLOOD_DURATION.div_duration_f32(CALL_INTERVAL) as u32 {
            self.undo_after(CALL_INTERVAL * index, move |world| match world.random.random_range(0..4) {
                0 => drop(world.mutate_over_http(client, gateway, create_post(), true)),
                1 => {
                    let mutation = Mutation::draw(&mut world.random);
                    world.mutate_in_session(session, mutation);
                }
                _ => drop(world.mutate_in_session(session, create_post())),
            });
        }
    }
}
