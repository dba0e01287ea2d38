//! The founder is rolled back to when it was the only voter. It is a majority of that configuration,
//! so without asking the members that it awaited, it would commit over the cluster's entries.

use curlew_protocol::link::Role;
use curlew_storage::DiskImage;

use super::{ms, run_from_empty};
use crate::coverage::Path;
use crate::host::Exit;
use crate::world::World;

impl World {
    /// Sets up the cluster, and returns the files of its founder, n0, from when that was the only voter.
    pub(super) fn capture_sole_voter(&mut self) -> DiskImage {
        self.start_cluster();
        self.step_until("the founder leads", |world| world.find_leader() == Some(0));
        let image = self.servers[0].disk.capture_image();
        assert_eq!(
            self.get_node_status(0).membership.get_members().filter(|member| member.is_voter).count(),
            1
        );
        self.deploy_when_ready();
        image
    }
}

#[test]
fn the_founder_asks_the_awaited_members_first() {
    run_from_empty(3, |world| {
        let image = world.capture_sole_voter();
        world.run_for(ms(500));

        world.stop_process(0, Exit::PowerLoss);
        world.servers[0].disk.restore_image(&image, true);
        world.start_process(0);
        world.step_until("the old disk is exposed", |world| {
            assert_ne!(world.servers[0].get_status().map(|status| status.role), Some(Role::Leader));
            world.checker.coverage.get_count(Path::OldDiskDetected) > 0
        });
    });
}
