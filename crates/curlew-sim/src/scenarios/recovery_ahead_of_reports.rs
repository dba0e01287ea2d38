//! Every member has answered the node that runs `curlew recover`, but one has not yet answered the
//! founder. A history that started now would take writes without awaiting that member.

use curlew_protocol::admin::AdminRequest;

use super::{ms, run_scenario};
use crate::coverage::Path;
use crate::host::Exit;
use crate::network::Closure;

#[test]
fn the_founder_waits_for_the_members_that_answered_the_operator() {
    run_scenario(|world, [founder, asked, late]| {
        (world.checker.may_change_epoch, world.checker.is_loss_accepted) = (true, true);
        let reports = [(late, founder)];
        world.close_routes(&reports, Closure::Hold);
        for host in [asked, late] {
            world.restart_process(host, Exit::PowerLoss, ms(1));
            world.servers[host].disk.wipe();
        }
        world.run_for(ms(2000));
        let reason = world.get_node_status(asked).not_ready_reason.as_deref().unwrap();
        assert!(reason.contains("a majority has lost data"), "every member has answered: {reason}");

        world.send_admin_request(asked, AdminRequest::Recover {}, |_, result| {
            assert!(result.unwrap().is_ok())
        });
        world.run_for(ms(500));
        assert_eq!(world.checker.coverage.get_count(Path::EpochChanged), 0);
        world.open_routes(&reports);
    });
}
