//! A forced recovery starts from a lagging log, and the other nodes return with checkpoints of a higher index than
//! the new history has reached. Indexes of different histories do not tell which checkpoint is newer.

use super::rival_histories::{recover_on, start_and_readmit};
use super::{CLIENT, accept_job, ms, run_scenario};
use crate::host::Exit;

#[test]
fn a_superseded_checkpoint_is_replaced_by_one_with_a_lower_index() {
    run_scenario(|world, [leader, other, founder]| {
        (world.checker.may_change_epoch, world.checker.is_loss_accepted) = (true, true);
        world.stop_process(founder, Exit::PowerLoss);
        for driver in 0..40 {
            let call = world.start_mutation(leader, accept_job(0, driver));
            world.wait_for_commit(call);
        }
        let min_checkpoint_index = world.get_node_status(leader).commit_index;
        // A backup writes a checkpoint.
        [leader, other].into_iter().for_each(|host| assert!(world.download_backup(host).is_some()));
        [leader, other].into_iter().for_each(|host| world.stop_process(host, Exit::PowerLoss));

        world.start_process(founder);
        recover_on(world, founder);
        world.wait_for_outcome(CLIENT, founder, accept_job(1, 1));
        let epoch = world.get_observations(founder).last_committed.epoch;
        [leader, other].into_iter().for_each(|host| start_and_readmit(world, host));
        world.wait_until("the superseded nodes have rejoined", |world| world.are_members_ready());
        assert!(world.get_node_status(founder).commit_index < min_checkpoint_index);

        [leader, other].into_iter().for_each(|host| world.restart_process(host, Exit::PowerLoss, ms(1)));
        world.wait_for_outcome(CLIENT, leader, accept_job(2, 1));
        world.wait_until("the restarted nodes are ready", |world| world.are_members_ready());
        assert_eq!([leader, other].map(|host| world.get_observations(host).last_committed.epoch), [epoch; 2]);
    });
}
