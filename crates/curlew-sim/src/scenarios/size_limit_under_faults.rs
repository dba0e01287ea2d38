//! The data reaches its size limit, while nodes fail and the voter with the least limit comes and goes.

use super::{accept_job, ms, run_scenario};
use crate::application::{JOB_COUNT, Mutation};
use crate::coverage::Fault;
use crate::host::Exit;
use crate::world::{HostId, World};

/// Enough for the zones and a few jobs with their tasks.
const MAX_DATA_BYTES: u64 = 250;

impl World {
    fn read_size_limit(&self, host: HostId) -> Option<u64> {
        let applier = self.servers[host].get_replica()?.applier.machine.as_ref()?;
        Some(applier.get_published().0.size_limit().max_data_bytes)
    }

    /// Restarts `hosts` with `max_data_bytes`, and waits until the cluster has that limit.
    fn restart_with_limit(&mut self, hosts: &[HostId], max_data_bytes: u64) {
        self.config.max_data_bytes = max_data_bytes;
        hosts.iter().for_each(|&host| self.restart_process(host, Exit::PowerLoss, ms(10)));
        self.wait_until("the limit is set", |world| world.read_size_limit(hosts[0]) == Some(max_data_bytes));
        self.wait_until("every member is ready", |world| world.are_members_ready());
    }
}

#[test]
fn the_least_limit_holds_while_its_voter_is_down() {
    run_scenario(|world, [leader, follower, small]| {
        world.restart_with_limit(&[small], MAX_DATA_BYTES);
        let is_refused = |world: &mut World, mutation| {
            let call = world.start_mutation(follower, mutation);
            world.wait_for_commit(call).inspect(|code| assert_eq!(*code, "storage_full")).is_some()
        };
        let job = (0..JOB_COUNT).find(|&job| is_refused(world, accept_job(job, job as u64))).unwrap();

        world.config.max_data_bytes = u64::MAX;
        world.stop_process(small, Exit::PowerLoss);
        world.restart_process(leader, Exit::PowerLoss, ms(10));
        world.run_for(ms(5000));
        assert!(is_refused(world, accept_job(job, 9)));
        assert!(!is_refused(world, Mutation::CompleteJob { job: 0 }));
        assert!(!is_refused(world, accept_job(0, 9)));

        world.restart_with_limit(&[small], u64::MAX);
        assert!(!is_refused(world, accept_job(job, 8)));
    });
}

#[test]
fn random_load_at_the_limit_keeps_every_promise() {
    run_scenario(|world, members: [HostId; 3]| {
        // The limit is first too low for a zone's row, so that the tasks which add one are blocked.
        // The faults can prevent every call of a round, so rounds are added until the limit has rejected one.
        for (round_index, max_data_bytes) in [60, MAX_DATA_BYTES].repeat(4).into_iter().enumerate() {
            if round_index % 2 == 0 && world.checker.count_storage_full_records() > 0 {
                break;
            }
            world.restart_with_limit(&members, max_data_bytes);
            world.config.faults =
                vec![Fault::PowerLoss, Fault::Partition, Fault::StalledThread, Fault::Deploy];
            world.start_load();
            world.inject_faults_until(world.now + ms(4000));
            world.run_for(ms(4000));
            world.clients.is_load_running = false;
            world.wait_until("every fault has ended", |world| world.faults.active_count == 0);
        }
        assert!(world.checker.count_storage_full_records() > 0);
        world.restart_with_limit(&members, u64::MAX);
    });
}
