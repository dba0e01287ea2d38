//! How far each membership's access is known to hold, and which memberships a node must check again.
//!
//! A membership without an entry here is allowed until the next deploy, and costs nothing. One whose verdict
//! has expired is *held*: its listener's stream stops ahead of the room's next event, and only if there is
//! one. Those with an event waiting are checked at once, and the others at a bounded rate.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::time::Duration;

use curlew_protocol::access::{
    AccessCheck, AccessRequest, AccessVerdict, GrantId, MAX_CHECKS_PER_REQUEST, WithdrawalSearch,
};
use curlew_protocol::link::RequestId;
use curlew_types::{CallError, Cursor, Position, Seq};
use slotmap::SecondaryMap;

use super::ConnectionId;
use super::rooms::MembershipKey;
use super::schedule::RateLimiter;

/// The checks that a gateway makes each second for memberships that have no event waiting.
const BACKGROUND_CHECKS_PER_S: u64 = 5_000;
const BACKGROUND_BURST_DURATION: Duration = Duration::from_secs(1);
const MAX_REQUESTS_IN_FLIGHT: usize = 16;
/// Few, so that an urgent check never queues behind many others on the node.
const MAX_BACKGROUND_REQUESTS_IN_FLIGHT: usize = 2;
/// How long no check is sent after a node has postponed one.
const POSTPONEMENT_DELAY: Duration = Duration::from_millis(10);
const ORIGIN: Position = Position::end_of(Seq(0));

/// A membership whose events after `through` may not be delivered.
struct Hold {
    through: Position,
    stage: Stage,
    /// Its key in the queue of its stage. A check keeps it until it has a verdict, so no later check starves it.
    queue_index: u64,
    /// Whether its check gets a request of its own, because a request with other checks has failed.
    is_isolated: bool,
    /// How far a node's search for its withdrawal has come.
    search: Option<WithdrawalSearch>,
}

enum Stage {
    /// It is in the background queue.
    Background,
    /// It is in the urgent queue.
    Urgent,
    /// A node has its check. `is_urgent` chooses its queue if that gives no lasting verdict.
    Checking { grant: GrantId, is_urgent: bool },
    /// Its check waits for the new token of its suspended connection.
    AwaitingToken,
    /// It ends once its listener has the events through the hold.
    Refused(Box<Refusal>),
}

/// Why a membership ends.
pub(super) struct Refusal {
    pub error: CallError,
    /// Its listener may have been entitled to the events through this record.
    pub seq: Seq,
}

/// What a verdict depends on besides the node's answer.
pub(super) struct Member {
    pub connection: ConnectionId,
    pub has_unread: bool,
    pub is_suspended: bool,
    /// The frontier when its token was replaced, until its rooms have been checked under the new one.
    pub refresh_position: Option<Position>,
}

/// What a connection must do after a verdict.
#[derive(PartialEq)]
pub(super) enum Consequence {
    /// Its stream may have been released, or one of its memberships refused.
    Advance,
    Disconnect,
}

/// The access state of a shard's memberships.
pub(super) struct Grants {
    /// Never iterated, so its order cannot affect behaviour.
    holds: HashMap<MembershipKey, Hold>,
    /// The memberships that the node watches, in both directions.
    watched_grants: SecondaryMap<MembershipKey, GrantId>,
    watched_memberships: BTreeMap<GrantId, MembershipKey>,
    /// An entry of either queue is stale unless its membership is at that stage.
    urgent_queue: BTreeMap<u64, MembershipKey>,
    background_queue: BTreeMap<u64, MembershipKey>,
    background_budget: RateLimiter,
    requests: BTreeMap<RequestId, Vec<(GrantId, MembershipKey)>>,
    refusals: BTreeSet<(ConnectionId, MembershipKey)>,
    /// The watches that the node has yet to be told to end.
    released: Vec<GrantId>,
    /// The newest version on which a verdict may rest. An older one could refuse access that was granted since.
    newest_position: Position,
    /// The version of the last reset. A join on an earlier version may have missed a deploy.
    reset_position: Position,
    postponed_until: Duration,
    last_id: u64,
    last_queue_index: u64,
}

impl Grants {
    pub fn new(shard_count: usize) -> Self {
        let checks_per_s = BACKGROUND_CHECKS_PER_S / shard_count as u64;
        Self {
            holds: HashMap::new(),
            watched_grants: SecondaryMap::new(),
            watched_memberships: BTreeMap::new(),
            urgent_queue: BTreeMap::new(),
            background_queue: BTreeMap::new(),
            background_budget: RateLimiter::new(checks_per_s, BACKGROUND_BURST_DURATION),
            requests: BTreeMap::new(),
            refusals: BTreeSet::new(),
            released: Vec::new(),
            newest_position: ORIGIN,
            reset_position: ORIGIN,
            postponed_until: Duration::ZERO,
            last_id: 0,
            last_queue_index: 0,
        }
    }

    pub fn has_holds(&self) -> bool {
        !self.holds.is_empty()
    }

    /// Returns how far a listener's stream may advance, given its memberships that have unread events.
    pub fn get_hold(&self, unread: &[MembershipKey]) -> Option<Position> {
        if !self.has_holds() {
            return None;
        }
        unread.iter().filter_map(|membership| Some(self.holds.get(membership)?.through)).min()
    }

    /// Records that a verdict rests on the version that ends at `version`.
    pub fn record_version(&mut self, version: Position) {
        self.newest_position = self.newest_position.max(version);
    }

    /// Records that a join, a resume or a token refresh was allowed on the version that ends at `version`.
    pub fn record_authorization(
        &mut self,
        connection: ConnectionId,
        membership: MembershipKey,
        version: Position,
        has_dependencies: bool,
    ) {
        self.remove_membership(connection, membership);
        // An authorization starts no watch. The first check does, and so it must not wait.
        if has_dependencies || version < self.reset_position {
            self.queue_check(membership, version, true);
        }
    }

    /// Discards the verdicts on `membership`, and holds it after `through` for a check under its new identity.
    pub fn restart_check(&mut self, connection: ConnectionId, membership: MembershipKey, through: Position) {
        self.record_authorization(connection, membership, through, true);
    }

    /// Queues the check of `membership`, if it has waited for a new token.
    pub fn resume_check(&mut self, membership: MembershipKey) {
        if let Some(&Hold { through, stage: Stage::AwaitingToken, .. }) = self.holds.get(&membership) {
            self.queue_check(membership, through, true);
        }
    }

    pub fn remove_membership(&mut self, connection: ConnectionId, membership: MembershipKey) {
        self.holds.remove(&membership);
        self.refusals.remove(&(connection, membership));
        let grant = self.end_watch(membership);
        self.released.extend(grant);
    }

    fn end_watch(&mut self, membership: MembershipKey) -> Option<GrantId> {
        let grant = self.watched_grants.remove(membership)?;
        self.watched_memberships.remove(&grant);
        Some(grant)
    }

    /// Holds `membership` after `through`, unless it is held already.
    pub fn expire_membership(&mut self, membership: MembershipKey, through: Position, has_unread: bool) {
        self.end_watch(membership);
        if !self.holds.contains_key(&membership) {
            self.queue_check(membership, through, has_unread);
        }
    }

    /// Queues a new check last, and an unfinished one at its previous index. A node that has time for only a part
    /// of a request runs its first checks, so the oldest check always advances.
    fn queue_check(&mut self, membership: MembershipKey, through: Position, is_urgent: bool) {
        let (stage, queue) = if is_urgent {
            (Stage::Urgent, &mut self.urgent_queue)
        } else {
            (Stage::Background, &mut self.background_queue)
        };
        self.last_queue_index += 1;
        let (queue_index, search) = self
            .holds
            .get(&membership)
            .map_or((self.last_queue_index, None), |hold| (hold.queue_index, hold.search));
        queue.insert(queue_index, membership);
        self.holds.insert(membership, Hold { through, stage, queue_index, is_isolated: false, search });
        // Stale entries must not accumulate behind a slow queue.
        if self.background_queue.len() > 2 * self.holds.len() + MAX_CHECKS_PER_REQUEST {
            let mut seen = BTreeSet::new();
            self.background_queue.retain(|_, key| {
                matches!(self.holds.get(key), Some(Hold { stage: Stage::Background, .. }))
                    && seen.insert(*key)
            });
        }
    }

    /// Records that an event has arrived for `membership`, whose check must then wait no longer.
    pub fn prioritize_check(&mut self, membership: MembershipKey) {
        match self.holds.get_mut(&membership) {
            Some(Hold { stage: stage @ Stage::Background, queue_index, .. }) => {
                self.last_queue_index += 1;
                (*stage, *queue_index) = (Stage::Urgent, self.last_queue_index);
                self.urgent_queue.insert(*queue_index, membership);
            }
            Some(Hold { stage: Stage::Checking { is_urgent, .. }, .. }) => *is_urgent = true,
            _ => {}
        }
    }

    pub fn find_watched(&self, grant: GrantId) -> Option<MembershipKey> {
        self.watched_memberships.get(&grant).copied()
    }

    /// Forgets the node's watches, and returns their memberships.
    pub fn take_watched(&mut self) -> Vec<MembershipKey> {
        self.watched_grants.clear();
        std::mem::take(&mut self.watched_memberships).into_values().collect()
    }

    pub fn record_reset(&mut self, version: Position) {
        self.reset_position = self.reset_position.max(version);
    }

    /// Queues the checks again that the previous link did not answer.
    pub fn recall_checks(&mut self) {
        self.released.clear();
        for (grant, membership) in std::mem::take(&mut self.requests).into_values().flatten() {
            if let Some((through, is_urgent)) = self.get_check(membership, grant) {
                self.queue_check(membership, through, is_urgent);
            }
        }
    }

    /// Forgets the positions of the previous epoch, whose memberships have all ended.
    pub fn end_epoch(&mut self) {
        (self.newest_position, self.reset_position) = (ORIGIN, ORIGIN);
    }

    /// Returns the hold and the urgency of `membership`, if it awaits the verdict on `grant`.
    fn get_check(&self, membership: MembershipKey, grant: GrantId) -> Option<(Position, bool)> {
        match self.holds.get(&membership)? {
            &Hold { through, stage: Stage::Checking { grant: awaited, is_urgent }, .. }
                if awaited == grant =>
            {
                Some((through, is_urgent))
            }
            _ => None,
        }
    }

    /// Returns when [`Self::take_request`] next has a check, unless that depends on the node's response.
    pub fn get_next_request_time(&self) -> Option<Duration> {
        if !self.urgent_queue.is_empty() && self.requests.len() < MAX_REQUESTS_IN_FLIGHT {
            return Some(self.postponed_until);
        }
        (!self.background_queue.is_empty() && self.requests.len() < MAX_BACKGROUND_REQUESTS_IN_FLIGHT)
            .then(|| self.postponed_until.max(self.background_budget.get_refill_time()))
    }

    /// Returns the next request for the node, whose stream is at `frontier`.
    pub fn take_request(
        &mut self,
        now: Duration,
        frontier: Cursor,
        create_check: impl Fn(MembershipKey, GrantId, Position) -> AccessCheck,
    ) -> Option<AccessRequest> {
        if !self.released.is_empty() {
            return Some(AccessRequest::Release(std::mem::take(&mut self.released)));
        }
        if now < self.postponed_until || self.requests.len() >= MAX_REQUESTS_IN_FLIGHT {
            return None;
        }
        let mut memberships = self.start_checks(true);
        if memberships.is_empty()
            && self.requests.len() < MAX_BACKGROUND_REQUESTS_IN_FLIGHT
            && self.background_budget.has_budget(now)
        {
            memberships = self.start_checks(false);
            self.background_budget.spend(now, memberships.len() as u64);
        }
        // No two requests have the same first grant.
        let &(GrantId(id), _) = memberships.first()?;
        let checks = memberships
            .iter()
            .map(|&(grant, membership)| {
                let Hold { through, search, .. } = self.holds[&membership];
                AccessCheck { search, ..create_check(membership, grant, through) }
            })
            .collect();
        self.requests.insert(id, memberships);
        let after = Cursor { position: frontier.position.max(self.newest_position), ..frontier };
        Some(AccessRequest::Check { id, checks, after })
    }

    /// Takes the memberships of one request from the urgent queue, or else from the background queue.
    fn start_checks(&mut self, is_urgent: bool) -> Vec<(GrantId, MembershipKey)> {
        let queue = if is_urgent { &mut self.urgent_queue } else { &mut self.background_queue };
        let mut memberships = Vec::new();
        while memberships.len() < MAX_CHECKS_PER_REQUEST
            && let Some((queue_index, membership)) = queue.pop_first()
        {
            let Some(Hold { stage, is_isolated, .. }) = self.holds.get_mut(&membership) else { continue };
            if matches!((&stage, is_urgent), (Stage::Urgent, true) | (Stage::Background, false)) {
                if *is_isolated && !memberships.is_empty() {
                    queue.insert(queue_index, membership);
                    break;
                }
                self.last_id += 1;
                *stage = Stage::Checking { grant: GrantId(self.last_id), is_urgent };
                memberships.push((GrantId(self.last_id), membership));
                if *is_isolated {
                    break;
                }
            }
        }
        memberships
    }

    /// Applies the `verdicts` of request `id`.
    pub fn handle_verdicts(
        &mut self,
        now: Duration,
        id: RequestId,
        verdicts: Vec<AccessVerdict>,
        get_member: impl Fn(MembershipKey) -> Member,
    ) -> Vec<(ConnectionId, Consequence)> {
        let (mut consequences, has_several_checks) = (Vec::new(), verdicts.len() > 1);
        for ((grant, membership), verdict) in self.requests.remove(&id).into_iter().flatten().zip(verdicts) {
            let Some((through, is_urgent)) = self.get_check(membership, grant) else {
                self.released.extend((verdict == AccessVerdict::Watched).then_some(grant));
                continue;
            };
            let Member { connection, has_unread, is_suspended, refresh_position } = get_member(membership);
            let mut consequence = Consequence::Advance;
            match verdict {
                AccessVerdict::Allowed => _ = self.holds.remove(&membership),
                AccessVerdict::Watched => {
                    self.holds.remove(&membership);
                    self.watched_grants.insert(membership, grant);
                    self.watched_memberships.insert(grant, membership);
                }
                AccessVerdict::AllowedThrough(seq) => {
                    self.holds.remove(&membership);
                    self.queue_check(membership, through.max(Position::end_of(seq)), has_unread);
                }
                AccessVerdict::Searching(allowed_position, search) => {
                    self.queue_check(membership, through.max(allowed_position), is_urgent);
                    self.holds.entry(membership).and_modify(|hold| hold.search = Some(search));
                }
                AccessVerdict::Refused(through, seq, error) => {
                    // The check may have judged the new token, while the old one allowed the events before the refresh.
                    let seq = refresh_position.map_or(seq, |position| seq.max(position.seq));
                    let stage = Stage::Refused(Box::new(Refusal { error, seq }));
                    self.holds
                        .entry(membership)
                        .and_modify(|hold| (hold.through, hold.stage) = (through, stage));
                    self.refusals.insert((connection, membership));
                }
                AccessVerdict::Postponed => {
                    self.postponed_until = now + POSTPONEMENT_DELAY;
                    self.queue_check(membership, through, is_urgent);
                }
                // A node runs no check of a gateway credential under an expired token.
                AccessVerdict::Failed if is_suspended => {
                    self.holds.entry(membership).and_modify(|hold| hold.stage = Stage::AwaitingToken);
                }
                // The checks of a request share one time limit, which the others may have used up.
                AccessVerdict::Failed if has_several_checks => {
                    self.queue_check(membership, through, is_urgent);
                    self.holds.entry(membership).and_modify(|hold| hold.is_isolated = true);
                }
                AccessVerdict::Failed => consequence = Consequence::Disconnect,
            }
            consequences.push((connection, consequence));
        }
        consequences.dedup();
        consequences
    }

    /// Returns the refused memberships of `connection`, each with its hold and the reason.
    pub fn list_refusals(&self, connection: ConnectionId) -> Vec<(MembershipKey, Position, &Refusal)> {
        if self.refusals.is_empty() {
            return Vec::new();
        }
        let first_key = MembershipKey::from(slotmap::KeyData::from_ffi(0));
        let refusals = self.refusals.range((connection, first_key)..).take_while(|(id, _)| *id == connection);
        let describe_refusal = |&(_, membership): &(_, MembershipKey)| match &self.holds[&membership] {
            Hold { through, stage: Stage::Refused(refusal), .. } => (membership, *through, &**refusal),
            _ => unreachable!("a refused membership stays refused until it ends"),
        };
        refusals.map(describe_refusal).collect()
    }
}

#[cfg(test)]
mod tests {
    use curlew_types::{Auth, Epoch};
    use slotmap::SlotMap;

    use super::*;

    /// The node runs only the first check of each request, and a write expires that verdict at once.
    #[test]
    fn every_postponed_check_gets_a_verdict_while_writes_continue() {
        for count in [2, MAX_CHECKS_PER_REQUEST + 1, 3 * MAX_CHECKS_PER_REQUEST] {
            let (mut grants, mut memberships) = (Grants::new(1), SlotMap::<MembershipKey, ()>::with_key());
            (0..count).for_each(|_| grants.expire_membership(memberships.insert(()), ORIGIN, true));
            let frontier = Cursor::end_of(Epoch::default(), Seq(1));
            let create_check = |_, grant, through| AccessCheck {
                grant,
                auth: Auth::ANONYMOUS.into(),
                room: "a".into(),
                through,
                search: None,
            };
            let get_member = |_| Member {
                connection: ConnectionId::default(),
                has_unread: true,
                is_suspended: false,
                refresh_position: None,
            };
            for now in (0..count as u32).map(|round| round * POSTPONEMENT_DELAY) {
                let requests =
                    Vec::from_iter(std::iter::from_fn(|| grants.take_request(now, frontier, create_check)));
                for request in requests {
                    let AccessRequest::Check { id, checks, .. } = request else {
                        panic!("no grant is watched")
                    };
                    let mut verdicts = vec![AccessVerdict::Postponed; checks.len()];
                    verdicts[0] = AccessVerdict::AllowedThrough(Seq(1));
                    grants.handle_verdicts(now, id, verdicts, get_member);
                }
            }
            let starved_count =
                memberships.keys().filter(|&key| grants.get_hold(&[key]) == Some(ORIGIN)).count();
            assert_eq!(starved_count, 0, "of {count} memberships");
        }
    }
}
