//! Members that are added with a wrong address, or with an older release.

use curlew_protocol::admin::AdminRequest;
use curlew_types::ClusterVersion;

use super::{accept_job, ms, run_scenario};
use crate::world::{HostId, World};

/// Starts the spare node, asks `gateway` to add it with `peer_address`, and returns whether it becomes a voter.
fn try_add_voter(world: &mut World, gateway: HostId, peer_address: String) -> bool {
    let added = world.config.member_count;
    let name = world.servers[added].name.clone();
    world.start_process(added);
    world.run_for(ms(1000));
    _ = world.try_admin_request(gateway, AdminRequest::AddMember { name: name.clone(), peer_address });
    world.run_for(ms(5000));
    world
        .get_node_status(gateway)
        .membership
        .get_members()
        .any(|member| *member.name == name && member.is_voter)
}

/// A stored address that `--peers` has made stale has the same effect on a node whose `--peers` lacks the leader.
#[test]
fn writes_commit_after_a_member_is_added_with_another_members_address() {
    run_scenario(|world, [leader, follower, other]| {
        let (added, wrong_address) = (world.config.member_count, world.servers[other].name.to_string());
        assert!(try_add_voter(world, leader, wrong_address));
        world.faults.members.push(added);
        world.faults.transfer_targets.push(added);
        let name = world.servers[added].name.clone();
        _ = world.try_admin_request(leader, AdminRequest::TransferLeader { name });
        world.run_for(ms(1000));
        assert!(world.servers[follower].is_ready());
        assert_eq!(world.get_node_status(follower).leader, Some(world.servers[added].name.clone()));
        let call = world.start_mutation(follower, accept_job(0, 1));
        world.run_for(ms(15_000));
        assert!(world.checker.has_committed(call), "calls go to the leader's stored address");
    });
}

/// A real process of that release exits when it applies the record that raised the version.
#[test]
fn a_node_that_lacks_the_cluster_version_does_not_become_a_voter() {
    run_scenario(|world, [leader, _, _]| {
        let applier = world.servers[leader].get_replica().unwrap().applier.machine.as_ref().unwrap();
        assert!(applier.get_published().0.get_cluster_version() > ClusterVersion::FIRST);
        let added = world.config.member_count;
        world.servers[added].release.versions.max = ClusterVersion::FIRST;
        let is_voter = try_add_voter(world, leader, world.servers[added].name.to_string());
        assert!(!is_voter, "a node that lacks the cluster version becomes a voter");
    });
}
