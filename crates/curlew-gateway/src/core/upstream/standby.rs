//! A shard's standby links, at most one to each node. The leader's carries the mutations, and any other can take
//! over the event stream or answer a query without a handshake.

use std::sync::Arc;
use std::time::Duration;

use curlew_protocol::link::MemberStatus;
use rand::Rng;
use rand::seq::SliceRandom;
use rand_chacha::ChaCha8Rng;

use super::binding::{Affiliation, Answer};
use super::link::{Link, RECONNECT_DELAY};
use crate::core::output::{LinkId, OutputQueue};
use crate::{LinkTarget, Topology};

struct Candidate {
    target: LinkTarget,
    /// Whether it comes from the configuration rather than from a node's member list.
    is_configured: bool,
    link: Option<Link>,
    reconnect_at: Duration,
}

pub(super) struct StandbyLinks {
    /// In order of preference. Remote ones are shuffled, so that a failed node's shards spread over the others.
    candidates: Vec<Candidate>,
}

impl StandbyLinks {
    pub fn new(now: Duration, topology: &Topology, rng: &mut ChaCha8Rng) -> Self {
        let mut targets = match topology {
            Topology::Embedded => vec![LinkTarget::Local],
            Topology::Standalone(addresses) => addresses.iter().cloned().map(LinkTarget::Remote).collect(),
        };
        targets.shuffle(rng);
        let create_candidate =
            |target| Candidate { target, is_configured: true, link: None, reconnect_at: now };
        Self { candidates: targets.into_iter().map(create_candidate).collect() }
    }

    pub fn iterate_targets(&self) -> impl Iterator<Item = &LinkTarget> {
        self.candidates.iter().map(|candidate| &candidate.target)
    }

    /// Returns the links that are not foreign.
    pub fn iterate_links(&self) -> impl Iterator<Item = &Link> + Clone {
        self.candidates.iter().filter_map(|candidate| candidate.link.as_ref()).filter(|link| !link.is_foreign)
    }

    pub fn iterate_links_mut(&mut self) -> impl Iterator<Item = &mut Link> {
        self.candidates
            .iter_mut()
            .filter_map(|candidate| candidate.link.as_mut())
            .filter(|link| !link.is_foreign)
    }

    pub fn has_foreign_link(&self) -> bool {
        self.candidates.iter().any(|candidate| candidate.link.as_ref().is_some_and(|link| link.is_foreign))
    }

    /// Returns each target, and the cluster that its standby link or the `active` link has reported.
    pub fn iterate_answers<'a>(
        &'a self,
        active: Option<&'a Link>,
    ) -> impl Iterator<Item = Answer<'a>> + Clone {
        self.candidates.iter().map(move |Candidate { target, link, .. }| {
            let links = link.iter().chain(active.filter(|link| link.target == *target));
            (target, links.map(|link| link.affiliation).max().unwrap_or(Affiliation::Unknown))
        })
    }

    pub fn find_link(&mut self, id: LinkId) -> Option<&mut Link> {
        self.find_candidate(id)?.link.as_mut()
    }

    fn find_candidate(&mut self, id: LinkId) -> Option<&mut Candidate> {
        self.candidates.iter_mut().find(|candidate| candidate.link.as_ref().is_some_and(|link| link.id == id))
    }

    /// Removes link `id` for another use. The next update opens a new one.
    pub fn take_link(&mut self, id: LinkId) -> Option<Link> {
        self.find_candidate(id)?.link.take()
    }

    /// Closes link `id`, if it is one of these.
    pub fn close_link(&mut self, now: Duration, id: LinkId, outputs: &mut OutputQueue) {
        if let Some(candidate) = self.find_candidate(id) {
            (candidate.link, candidate.reconnect_at) = (None, now + RECONNECT_DELAY);
            outputs.close_link(id);
        }
    }

    /// Opens the links to the targets that are needed, and closes the others and those that have timed out.
    pub fn update_links(
        &mut self,
        now: Duration,
        is_needed: impl Fn(&LinkTarget) -> bool,
        outputs: &mut OutputQueue,
    ) {
        for Candidate { target, link, reconnect_at, .. } in &mut self.candidates {
            link.iter_mut().for_each(|link| link.expire_pending_affiliation(now));
            if let Some(link) = link.take_if(|link| !is_needed(target) || link.has_timed_out(now)) {
                outputs.close_link(link.id);
                *reconnect_at = now + RECONNECT_DELAY;
            } else if link.is_none() && is_needed(target) && now >= *reconnect_at {
                *link = Some(Link::open(now, target, outputs));
            }
        }
    }

    /// Makes the candidates that are not configured equal to `members`, unless there are none.
    pub fn update_members<'a>(
        &mut self,
        now: Duration,
        members: impl Iterator<Item = &'a MemberStatus>,
        rng: &mut ChaCha8Rng,
        outputs: &mut OutputQueue,
    ) {
        let mut targets =
            Vec::from_iter(members.map(|member| LinkTarget::Remote(Arc::from(&*member.peer_address))));
        if targets.is_empty() {
            return;
        }
        let is_removed =
            |candidate: &mut Candidate| !candidate.is_configured && !targets.contains(&candidate.target);
        for link in self.candidates.extract_if(.., is_removed).filter_map(|candidate| candidate.link) {
            outputs.close_link(link.id);
        }
        targets.retain(|target| self.candidates.iter().all(|candidate| candidate.target != *target));
        let configured_count = self.candidates.iter().filter(|candidate| candidate.is_configured).count();
        for target in targets {
            let index = rng.random_range(configured_count..=self.candidates.len());
            let candidate = Candidate { target, is_configured: false, link: None, reconnect_at: now };
            self.candidates.insert(index, candidate);
        }
    }
}
