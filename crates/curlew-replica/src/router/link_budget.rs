//! Bounds what a node retains for the links of gateways that it does not trust.

use std::collections::BTreeMap;

use super::Router;
use crate::{LinkId, Outbox, Output};

/// The links that share [`ReplicaConfig::max_untrusted_link_bytes`](crate::ReplicaConfig::max_untrusted_link_bytes).
pub(super) struct LinkBudget {
    pub max_bytes: usize,
    /// The size of the identities that each link has stored outside the router.
    pub identity_bytes: BTreeMap<LinkId, usize>,
}

impl Router {
    /// Closes the largest untrusted links until the others fit the budget.
    pub(super) fn enforce_link_budget(&mut self, outbox: &mut Outbox) {
        loop {
            let sizes = self.link_budget.identity_bytes.iter().map(|(&link, identity_bytes)| {
                let stream_bytes = self.streams.get_retained_bytes(link);
                (identity_bytes + stream_bytes + self.watches.get_retained_bytes(link), link)
            });
            let max_bytes = self.link_budget.max_bytes;
            if sizes.clone().map(|(size_bytes, _)| size_bytes).sum::<usize>() <= max_bytes {
                return;
            }
            let (size_bytes, link) = sizes.max().expect("a link has bytes");
            tracing::warn!(
                size_bytes,
                max_bytes,
                "closing the largest link of a gateway credential, since such links exceed their share of the memory"
            );
            self.release_link(link);
            // Its requests that are already queued must count too, until `LinkClosed` follows them.
            self.link_budget.identity_bytes.insert(link, 0);
            outbox.push(Output::CloseLink(link));
        }
    }

    /// Drops everything that the router retains for `link`.
    pub(super) fn release_link(&mut self, link: LinkId) {
        self.streams.close(link);
        self.balancer.remove_link(link);
        self.watches.close_link(link);
        self.deferred_history.retain(|request| request.link != link);
        self.link_budget.identity_bytes.remove(&link);
    }
}
