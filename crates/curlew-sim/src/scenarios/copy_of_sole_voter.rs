//! A node starts on a copy from when it was the only voter, and hears no peer. By its own configuration every
//! member answers, so a recovery without an operator would replace the history of the others.

use super::{accept_job, ms, run_from_empty};
use crate::application::USER_ROLE;
use crate::host::Exit;
use crate::network::{Closure, list_routes_between};

#[test]
fn the_copy_starts_no_epoch() {
    run_from_empty(3, |world| {
        let image = world.capture_sole_voter();
        let client = world.add_http_client(USER_ROLE);
        world.wait_for_outcome(client, 1, accept_job(0, 1));

        let isolation = list_routes_between(&[0], &[1, 2]);
        world.close_routes(&isolation, Closure::Drop);
        world.stop_process(0, Exit::PowerLoss);
        world.servers[0].disk.restore_image(&image, false);
        world.start_process(0);
        world.run_for(ms(8000));
        let reason = world.get_node_status(0).not_ready_reason.as_deref().unwrap();
        assert!(reason.contains("its files are copies"), "{reason}");
        world.open_routes(&isolation);
    });
}
