//! Members move between two releases under load and faults, and the upgrade is then finalized. Only a build with
//! the feature `test-next-version` can apply that, so any other stops before the last member is upgraded.

use curlew_protocol::admin::AdminRequest;
use curlew_types::{ClusterVersion, HAS_TEST_VERSION};

use super::{ms, run_scenario};
use crate::coverage::Fault;
use crate::host::Exit;
use crate::world::{HostId, World};

const OLD: ClusterVersion = ClusterVersion::LATEST;
const NEXT: ClusterVersion = OLD.get_next();

fn read_cluster_version(world: &World, host: HostId) -> Option<ClusterVersion> {
    let applier = world.servers[host].get_replica()?.applier.machine.as_ref()?;
    Some(applier.get_published().0.get_cluster_version())
}

#[test]
fn the_cluster_version_rises_only_once_every_member_supports_it() {
    run_scenario(|world, members: [HostId; 3]| {
        world.config.faults = vec![Fault::PowerLoss, Fault::Partition, Fault::StalledThread];
        let steps = [(0, NEXT), (1, NEXT), (0, OLD), (2, NEXT), (0, NEXT)];
        for (step_index, (index, version)) in steps.into_iter().enumerate() {
            assert!(members.iter().all(|&host| read_cluster_version(world, host) == Some(OLD)));
            if !HAS_TEST_VERSION && step_index + 1 == steps.len() {
                return;
            }
            world.servers[members[index]].release.versions.max = version;
            world.restart_process(members[index], Exit::PowerLoss, ms(10));
            world.start_load();
            world.inject_faults_until(world.now + ms(1500));
            for host in members {
                world.run_for(ms(500));
                world.send_admin_request(host, AdminRequest::FinalizeUpgrade {}, |_, _| {});
            }
            world.clients.is_load_running = false;
            world.wait_until("every fault has ended", |world| world.faults.active_count == 0);
            // An operator changes no binary while the command runs.
            world.wait_until("the cluster is idle", |world| {
                world.clients.is_idle() && world.are_members_ready()
            });
        }
        world.repeat_admin_request(AdminRequest::FinalizeUpgrade {}, |_| {});
        let is_raised =
            |world: &mut World| members.iter().all(|&host| read_cluster_version(world, host) == Some(NEXT));
        world.wait_until("the version is raised", is_raised);
        members.iter().for_each(|&host| world.restart_process(host, Exit::PowerLoss, ms(10)));
        world.wait_until("the version has survived a power loss", is_raised);
    });
}
