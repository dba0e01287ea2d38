//! Binds a shard to one cluster. The secret does not tell clusters apart, and an address may pass to another one.
//!
//! An embedded shard takes the cluster of which its own node is a member. Any other takes the one that holds a
//! majority of its initial addresses. It leaves that cluster only when the address of every member answers as one
//! other cluster, as after a restore on the same machines.

use curlew_protocol::link::LinkStatus;

use crate::LinkTarget;

/// What is known about the cluster at an address, from least to most.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Affiliation {
    /// The link is new, and its first status may be in flight.
    Pending,
    /// No node answers, or one without a cluster.
    Unknown,
    Cluster(u64),
}

/// An address that the shard may link to, and what its link has reported.
pub(super) type Answer<'a> = (&'a LinkTarget, Affiliation);

#[derive(Default)]
pub(super) struct ClusterBinding {
    cluster_id: Option<u64>,
    /// The members in the last status that bound or confirmed the cluster.
    member_targets: Vec<LinkTarget>,
}

impl ClusterBinding {
    pub fn get_cluster_id(&self) -> Option<u64> {
        self.cluster_id
    }

    /// Returns whether the node of `status` may be used. `answers` has each of the shard's addresses once.
    pub fn accepts<'a>(
        &self,
        status: &LinkStatus,
        answers: impl Iterator<Item = Answer<'a>> + Clone,
    ) -> bool {
        // A node without a cluster serves nothing, and `init` and `restore` must reach it.
        let Some(id) = status.cluster_id.filter(|id| self.cluster_id != Some(*id)) else { return true };
        if self.cluster_id.is_some() {
            return self
                .member_targets
                .iter()
                .all(|target| answers.clone().any(|answer| answer == (target, Affiliation::Cluster(id))));
        }
        let is_listed = |target: &LinkTarget| {
            let mut addresses = status.node.members.iter().map(|member| &*member.peer_address);
            matches!(target, LinkTarget::Remote(address) if addresses.any(|listed| listed == &**address))
        };
        let is_in_cluster = |&(target, affiliation): &Answer| match affiliation {
            Affiliation::Pending => false,
            Affiliation::Unknown => is_listed(target),
            Affiliation::Cluster(other_id) => other_id == id,
        };
        // The shard would be bound if its own node were a member.
        let answers = answers.filter(|(target, _)| **target != LinkTarget::Local);
        answers.clone().filter(is_in_cluster).count() * 2 > answers.count()
    }

    pub fn bind(&mut self, cluster_id: u64, member_targets: impl Iterator<Item = LinkTarget>) {
        self.cluster_id = Some(cluster_id);
        self.member_targets.clear();
        self.member_targets.extend(member_targets);
    }
}
