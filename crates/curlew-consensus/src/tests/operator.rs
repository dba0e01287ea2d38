//! What an operator does to a test cluster after the loss of a majority.

use curlew_protocol::admin::ReadmitReport;
use curlew_protocol::link::Role;

use super::cluster::{Cluster, get_name, parse_name};
use crate::AdminError;

pub fn start_recovery(cluster: &mut Cluster, index: usize, lost: &[usize], from: Option<usize>) -> u64 {
    send_recovery(cluster, index, lost, from, false)
}

pub fn send_recovery(
    cluster: &mut Cluster,
    index: usize,
    lost: &[usize],
    from: Option<usize>,
    skip_damaged: bool,
) -> u64 {
    let lost = lost.iter().copied().map(get_name).collect();
    cluster.start_admin(index, |consensus, now, id| {
        consensus.recover(now, id, lost, from.map(get_name), skip_damaged, false)
    })
}

pub fn run_recovery(cluster: &mut Cluster, index: usize, lost: &[usize]) -> Result<(), AdminError> {
    let id = start_recovery(cluster, index, lost, None);
    cluster.wait_for_admin(id)
}

/// Returns the members of node `index` that are stopped, or cut off from it.
pub fn list_unreachable(cluster: &Cluster, index: usize) -> Vec<usize> {
    let is_unreachable = |&other: &usize| {
        cluster.nodes[other].process.is_none()
            || (other != index
                && [(index, other), (other, index)].iter().any(|link| cluster.blocked_links.contains(link)))
    };
    cluster
        .get_status(index)
        .membership
        .get_members()
        .map(|member| parse_name(member.name))
        .filter(is_unreachable)
        .collect()
}

/// Recovers the nodes that `index` reaches, and waits until they take writes.
#[track_caller]
pub fn recover_on(cluster: &mut Cluster, index: usize) {
    cluster.accepts_data_loss = true;
    let lost = list_unreachable(cluster, index);
    assert_eq!(run_recovery(cluster, index, &lost), Ok(()));
    cluster.wait_until("the new epoch is ready", |cluster| cluster.is_ready(index));
}

/// Sends `member readmit` of node `sealed` to node `index`.
pub fn readmit_member(
    cluster: &mut Cluster,
    index: usize,
    sealed: usize,
) -> Result<ReadmitReport, AdminError> {
    let id =
        cluster.start_admin(index, |consensus, now, id| consensus.readmit_member(now, id, get_name(sealed)));
    cluster.wait_for_admin(id).map(|()| cluster.readmit_reports[&id].clone())
}

pub fn list_sealed(cluster: &Cluster) -> Vec<usize> {
    cluster
        .get_running()
        .into_iter()
        .filter(|&index| cluster.get_status(index).role == Role::Sealed)
        .collect()
}

#[track_caller]
pub fn wait_until_sealed(cluster: &mut Cluster, indexes: &[usize]) {
    cluster.wait_until("the nodes are sealed", |cluster| {
        indexes.iter().all(|index| list_sealed(cluster).contains(index))
    });
}

/// Runs `recover` on node `index`, and adds the flags that its refusals ask for.
pub fn recover_as_advised(cluster: &mut Cluster, index: usize) -> Result<(), AdminError> {
    let (mut lost, mut from, mut skip_damaged) = (Vec::new(), None, false);
    loop {
        let id = send_recovery(cluster, index, &lost, from, skip_damaged);
        match cluster.wait_for_admin(id) {
            Err(AdminError::MembersSilent { names, .. }) if lost.is_empty() => {
                lost = names.split(", ").map(parse_name).collect();
            }
            Err(AdminError::EpochsDiverged(logs)) if from.is_none() => {
                cluster.count("epochs diverged");
                from = logs.split(' ').next().map(parse_name);
            }
            Err(AdminError::DamagedLogIsNewer { .. }) if !skip_damaged => skip_damaged = true,
            result => return result,
        }
    }
}
