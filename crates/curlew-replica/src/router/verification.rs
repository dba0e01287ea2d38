//! `curlew verify`: compares the members' state hashes and stored events at one committed marker record.
//!
//! Each node pins the version that ends at the newest marker for a short time, and hashes it only
//! when asked. So replaying old markers from the log costs nothing.
//!
//! The node that got the request hashes before the others, so a state whose hash crashes a node stops only that one.

use std::collections::BTreeMap;
use std::time::Duration;

use curlew_protocol::admin::{VerifiedEvents, VerifyReport};
use curlew_protocol::link::MemberStatus;
use curlew_state::{EventHashes, Version};
use curlew_types::{CallError, Cursor, NodeName, SystemCode};

use crate::inspector::InspectorInput;
use crate::message::{Outbox, Output, ReplyAddress};
use crate::peer_message::{PeerMessage, StateHash};

/// How long a marker's version stays pinned, and how long a silent member is waited for.
const TIMEOUT: Duration = Duration::from_secs(10);
/// How often a marker that has not committed is forwarded again.
const MARKER_RESEND_DELAY: Duration = Duration::from_secs(1);
/// The most markers whose version or hash a node keeps.
const MAX_MARKERS: usize = 8;

#[derive(Default)]
pub(super) struct Verifications {
    markers: Vec<Marker>,
    requests: BTreeMap<u128, Request>,
}

struct Marker {
    cursor: Cursor,
    state: MarkerState,
}

enum MarkerState {
    Pinned { version: Version, until: Duration },
    Hashing,
    Hashed(u128, EventHashes),
}

struct Request {
    address: ReplyAddress,
    /// Postponed whenever a member says that it is still hashing.
    deadline: Duration,
    phase: Phase,
}

enum Phase {
    Committing { resend_at: Duration },
    Collecting { cursor: Cursor, hashes: BTreeMap<NodeName, (u128, EventHashes)> },
}

impl Verifications {
    pub fn start(&mut self, now: Duration, address: ReplyAddress, marker_id: u128, outbox: &mut Outbox) {
        if self.requests.len() >= MAX_MARKERS {
            let message = format!("this node is already running {MAX_MARKERS} verifications");
            return outbox.refuse_admin(address, CallError::system(SystemCode::Overloaded, message));
        }
        let phase = Phase::Committing { resend_at: now };
        self.requests.insert(marker_id, Request { address, deadline: now + TIMEOUT, phase });
    }

    pub fn handle_marker(&mut self, now: Duration, marker_id: u128, version: &Version) {
        let cursor = version.cursor();
        if self.markers.len() == MAX_MARKERS {
            self.markers.remove(0);
        }
        let state = MarkerState::Pinned { version: version.clone(), until: now + TIMEOUT };
        self.markers.push(Marker { cursor, state });
        if let Some(request) = self.requests.get_mut(&marker_id)
            && matches!(request.phase, Phase::Committing { .. })
        {
            request.phase = Phase::Collecting { cursor, hashes: BTreeMap::new() };
            request.deadline = now + TIMEOUT;
        }
    }

    /// Returns this node's hash at `cursor`, and starts computing it if necessary.
    pub fn get_hash(&mut self, cursor: Cursor, outbox: &mut Outbox) -> Option<StateHash> {
        let marker = self.markers.iter_mut().find(|marker| marker.cursor == cursor)?;
        if let MarkerState::Hashed(hash, event_hashes) = &marker.state {
            return Some(StateHash::Computed(*hash, event_hashes.clone()));
        }
        if let MarkerState::Pinned { version, .. } =
            std::mem::replace(&mut marker.state, MarkerState::Hashing)
        {
            outbox.push(Output::Inspector(InspectorInput::ComputeHash(version)));
        }
        Some(StateHash::Computing)
    }

    pub fn handle_local_hash(
        &mut self,
        cursor: Cursor,
        result: Result<(u128, EventHashes), CallError>,
        outbox: &mut Outbox,
    ) {
        match result {
            Ok((hash, event_hashes)) => {
                if let Some(marker) = self.markers.iter_mut().find(|marker| marker.cursor == cursor) {
                    marker.state = MarkerState::Hashed(hash, event_hashes);
                }
            }
            Err(error) => {
                self.markers.retain(|marker| marker.cursor != cursor);
                let is_failed = |_: &u128, request: &mut Request| matches!(request.phase, Phase::Collecting { cursor: at, .. } if at == cursor);
                for (_, request) in self.requests.extract_if(.., is_failed) {
                    outbox.refuse_admin(request.address, error.clone());
                }
            }
        }
    }

    pub fn handle_member_hash(&mut self, now: Duration, member: &NodeName, at: Cursor, hash: StateHash) {
        // The first member asks for this node's hash when it has its own.
        for marker in self.markers.iter_mut().filter(|marker| marker.cursor == at) {
            if let (MarkerState::Pinned { until, .. }, StateHash::Computing) = (&mut marker.state, &hash) {
                *until = now + TIMEOUT;
            }
        }
        for request in self.requests.values_mut() {
            match (&mut request.phase, &hash) {
                (Phase::Collecting { cursor, hashes }, StateHash::Computed(hash, event_hashes))
                    if *cursor == at =>
                {
                    hashes.insert(member.clone(), (*hash, event_hashes.clone()));
                }
                (Phase::Collecting { cursor, .. }, StateHash::Computing) if *cursor == at => {
                    request.deadline = now + TIMEOUT;
                }
                _ => {}
            }
        }
    }

    /// Unpins the markers' versions, because the node is about to load another state.
    pub fn release_versions(&mut self) {
        self.markers.retain(|marker| !matches!(marker.state, MarkerState::Pinned { .. }));
    }

    /// Repeats unanswered messages, and answers the requests that are complete or out of time. No other member
    /// hashes before `first_member` has.
    pub fn tick(
        &mut self,
        now: Duration,
        leader: Option<&NodeName>,
        members: &[MemberStatus],
        first_member: Option<&NodeName>,
        outbox: &mut Outbox,
    ) {
        self.markers
            .retain(|marker| !matches!(marker.state, MarkerState::Pinned { until, .. } if until <= now));
        self.requests.retain(|&marker_id, request| {
            let is_overdue = request.deadline <= now;
            match &mut request.phase {
                Phase::Committing { .. } if is_overdue => {
                    let message = format!("the marker record did not commit within {TIMEOUT:?}");
                    // A client retries `Unavailable` until its own timeout, and then reports only that.
                    let code = leader.map_or(SystemCode::Unavailable, |_| SystemCode::FailedPrecondition);
                    let error = CallError::system(code, message);
                    outbox.refuse_admin(request.address, error);
                    false
                }
                Phase::Committing { resend_at } => {
                    if let Some(leader) = leader.filter(|_| *resend_at <= now) {
                        *resend_at = now + MARKER_RESEND_DELAY;
                        outbox.send(leader, PeerMessage::CommitMarker { marker_id });
                    }
                    true
                }
                Phase::Collecting { cursor, hashes } => {
                    let list_names = |is_lost| {
                        members.iter().filter(move |member| member.lost == is_lost).map(|member| &member.name)
                    };
                    let mut missing = list_names(false).filter(|name| !hashes.contains_key(*name)).peekable();
                    if !is_overdue && missing.peek().is_some() {
                        let awaited = missing.clone().find(|member| Some(*member) == first_member);
                        for member in missing {
                            let message = match awaited {
                                Some(first) if first != member => {
                                    PeerMessage::Hash { cursor: *cursor, hash: StateHash::Computing }
                                }
                                _ => PeerMessage::GetHash { cursor: *cursor },
                            };
                            outbox.send(member, message);
                        }
                        return true;
                    }
                    let event_hashes = Vec::from_iter(hashes.values().map(|(_, event_hashes)| event_hashes));
                    let window = EventHashes::select_common_window(cursor.position.seq, &event_hashes);
                    let events = window.map(|(after_seq, sums)| VerifiedEvents {
                        after_seq,
                        hashes: hashes
                            .keys()
                            .cloned()
                            .zip(sums.iter().map(|sum| format!("{sum:032x}")))
                            .collect(),
                    });
                    let format_hash = |member| hashes.get(member).map(|(hash, _)| format!("{hash:032x}"));
                    let hashes = list_names(false).map(|name| (name.clone(), format_hash(name))).collect();
                    let lost = list_names(true).cloned().collect();
                    outbox.answer_admin(
                        request.address,
                        &VerifyReport { seq: cursor.position.seq, hashes, lost, events },
                    );
                    false
                }
            }
        });
    }
}

#[cfg(test)]
mod tests {
    use curlew_protocol::link::LinkResponse;

    use super::*;
    use crate::LinkId;

    /// Returns the verifications of a node that has applied the marker of its own request, and that marker's cursor.
    fn start_collecting(outbox: &mut Outbox) -> (Verifications, Cursor) {
        let (mut verifications, version) = (Verifications::default(), curlew_state::State::new().publish());
        verifications.start(Duration::ZERO, ReplyAddress::new(LinkId(1), 1), 1, outbox);
        verifications.handle_marker(Duration::ZERO, 1, &version);
        (verifications, version.cursor())
    }

    #[test]
    fn other_members_keep_their_versions_and_hash_only_after_the_first() {
        let members = ["n1", "n2"].map(|name| MemberStatus { name: name.into(), ..MemberStatus::default() });
        let (first_name, mut outbox) = (&members[0].name, Outbox::new("n1".into()));
        let ((mut first, cursor), (mut second, _)) =
            (start_collecting(&mut outbox), start_collecting(&mut outbox));
        let mut take_peer_message = |first: &mut Verifications, now| {
            first.tick(now, None, &members, Some(first_name), &mut outbox);
            outbox
                .drain()
                .find_map(|output| if let Output::Peer(_, message) = output { Some(message) } else { None })
        };
        for now in [1, 2, 3, 4].map(|count| count * TIMEOUT / 2) {
            first.handle_member_hash(now, first_name, cursor, StateHash::Computing);
            let Some(PeerMessage::Hash { cursor, hash }) = take_peer_message(&mut first, now) else {
                panic!("n2 was not told to wait at {now:?}");
            };
            second.tick(now, None, &[], None, &mut Outbox::new("n2".into()));
            second.handle_member_hash(now, first_name, cursor, hash);
        }
        let event_hashes =
            curlew_state::State::new().publish().compute_event_hashes(curlew_types::parallel::run_serially);
        first.handle_member_hash(2 * TIMEOUT, first_name, cursor, StateHash::Computed(1, event_hashes));
        assert!(matches!(take_peer_message(&mut first, 2 * TIMEOUT), Some(PeerMessage::GetHash { .. })));
        assert!(second.get_hash(cursor, &mut outbox).is_some());
    }

    #[test]
    fn a_blamed_hash_fails_its_request() {
        let mut outbox = Outbox::new("n1".into());
        let (mut verifications, cursor) = start_collecting(&mut outbox);
        verifications.handle_local_hash(cursor, Err(CallError::from_node_crash()), &mut outbox);
        assert!(matches!(
            outbox.drain().next(),
            Some(Output::Link(_, LinkResponse::Admin { result: Err(error), .. })) if error.is_node_crash()
        ));
    }

    #[test]
    fn uncommitted_marker_is_a_temporary_error_only_without_a_leader() {
        for leader in [None, Some(NodeName::from("n2"))] {
            let (mut verifications, mut outbox) = (Verifications::default(), Outbox::new("n1".into()));
            verifications.start(Duration::ZERO, ReplyAddress::new(LinkId(1), 1), 1, &mut outbox);
            verifications.tick(TIMEOUT, leader.as_ref(), &[], None, &mut outbox);
            let Some(Output::Link(_, LinkResponse::Admin { result: Err(error), .. })) = outbox.drain().next()
            else {
                panic!("the request was not refused after {TIMEOUT:?}");
            };
            assert_eq!(error.is_temporary(), leader.is_none());
        }
    }
}
