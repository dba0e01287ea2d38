//! How far each membership's access is known to hold, and which memberships a node must check again.
//!
//! A membership without an entry here is allowed until the next deploy, and costs nothing. One whose verdict
//! has expired is *held*: its listener's stream stops ahead of the room's next event, and only if there is
//! one. Those with an event waiting are checked at once, and the others at a bounded rate.

use std::collections::{BTreeMap, BTreeSet, HashMap, VecDeque};
use std::time::Duration;

use curlew_protocol::access::{AccessCheck, AccessRequest, AccessVerdict, GrantId, WithdrawalSearch};
use curlew_protocol::link::RequestId;
use curlew_queue::{Caller, is_within_share};
use curlew_types::{CallError, Cursor, Position, Seq};
use slotmap::SecondaryMap;

use super::check_queue::{Batching, CheckKey, CheckQueue, Urgency};
use super::output::ConnectionId;
use super::rooms::MembershipKey;
use super::schedule::RateLimiter;

/// The checks that a gateway makes each second for memberships that have no event waiting.
const BACKGROUND_CHECKS_PER_S: u64 = 5_000;
const MAX_RELEASES_PER_REQUEST: usize = 4096;
const BACKGROUND_BURST_DURATION: Duration = Duration::from_secs(1);
const MAX_REQUESTS_IN_FLIGHT: usize = 16;
/// Few, so that an urgent check never queues behind many others on the node.
const MAX_BACKGROUND_REQUESTS_IN_FLIGHT: usize = 2;
/// How long no check is sent after a node has postponed one.
const POSTPONEMENT_DELAY: Duration = Duration::from_millis(10);
/// How long a failed check that only a paused room needs waits for its next attempt. The node may be unable to verify
/// its token for now. If the token has expired or lost its key, the connection ends meanwhile with that error.
const PERMIT_RETRY_DELAY: Duration = Duration::from_secs(2);
const ORIGIN: Position = Position::end_of(Seq(0));

/// A membership whose events after `through` may not be delivered.
struct Hold {
    through: Position,
    stage: Stage,
    caller: Caller,
    /// A check keeps its key until it has a verdict, so no later check starves it.
    key: CheckKey,
    /// How far a node's search for its withdrawal has come.
    search: Option<WithdrawalSearch>,
    /// Whether its own verdict still holds, and only its paused room needs the check.
    is_for_permit: bool,
}

enum Stage {
    /// Its check is in the [`CheckQueue`].
    Queued,
    /// A node has its check.
    Checking(GrantId),
    /// Its check waits for the new token of its suspended connection.
    AwaitingToken,
    /// Its check is in [`Grants::retries`].
    AwaitingRetry,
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
    /// A version with every record from before its token was replaced, until its rooms have been checked under the new one.
    pub refresh_position: Option<Position>,
    /// The position from which its next check starts, if its room is paused.
    pub permit_check_start: Option<Position>,
}

/// What a connection must do after a verdict.
#[derive(PartialEq)]
pub(super) enum ConnectionAction {
    /// Its stream may have been released, or one of its memberships refused.
    Advance,
    Disconnect,
}

/// A request that the node has not answered.
struct PendingRequest {
    checks: Vec<(GrantId, MembershipKey)>,
    callers: Vec<Caller>,
}

/// The access state of a shard's memberships.
pub(super) struct Grants {
    /// Never iterated, so its order cannot affect behaviour.
    holds: HashMap<MembershipKey, Hold>,
    /// The memberships that the node watches, in both directions.
    watched_grants: SecondaryMap<MembershipKey, GrantId>,
    watched_memberships: BTreeMap<GrantId, MembershipKey>,
    queue: CheckQueue,
    /// When each failed check is due again, and the index of its key.
    retries: VecDeque<(Duration, MembershipKey, u64)>,
    background_budget: RateLimiter,
    requests: BTreeMap<RequestId, PendingRequest>,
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
            queue: CheckQueue::default(),
            retries: VecDeque::new(),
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
        caller: &Caller,
        version: Position,
        has_dependencies: bool,
    ) {
        self.remove_membership(connection, membership);
        // An authorization starts no watch. The first check does, and so it must not wait.
        if has_dependencies || version < self.reset_position {
            self.queue_check(membership, caller.clone(), version, true);
        }
    }

    /// Discards the verdicts on `membership`, and holds it after `through` for a check under its new identity.
    pub fn restart_check(
        &mut self,
        connection: ConnectionId,
        membership: MembershipKey,
        caller: &Caller,
        through: Position,
    ) {
        self.record_authorization(connection, membership, caller, through, true);
    }

    /// Queues the check of `membership`, if it has waited for a new token.
    pub fn resume_check(&mut self, membership: MembershipKey) {
        if let Some(Hold { stage: Stage::AwaitingToken, .. }) = self.holds.get(&membership) {
            self.requeue_check(membership, Batching::SameCaller);
        }
    }

    /// Makes `membership`, whose room is paused, have an urgent check. Its verdicts cover the events through `through`,
    /// unless it is held.
    pub fn request_permit_check(&mut self, membership: MembershipKey, caller: &Caller, through: Position) {
        if self.holds.contains_key(&membership) {
            return self.prioritize_check(membership);
        }
        self.queue_check(membership, caller.clone(), through, true);
        self.holds.entry(membership).and_modify(|hold| hold.is_for_permit = true);
    }

    /// Ends the check of `membership`, if only its room's pause needed it.
    pub fn cancel_permit_check(&mut self, membership: MembershipKey) {
        if self.holds.get(&membership).is_some_and(|hold| hold.is_for_permit) {
            self.remove_hold(membership);
        }
    }

    fn remove_hold(&mut self, membership: MembershipKey) {
        if let Some(Hold { stage: Stage::Queued, caller, key, .. }) = self.holds.remove(&membership) {
            self.queue.remove_check(&caller, key);
        }
    }

    fn queue_due_retries(&mut self, now: Duration) {
        while let Some(&(_, membership, index)) = self.retries.front().filter(|(due_at, ..)| *due_at <= now) {
            self.retries.pop_front();
            if let Some(Hold { stage: Stage::AwaitingRetry, key, .. }) = self.holds.get(&membership)
                && key.index == index
            {
                self.requeue_check(membership, Batching::Isolated);
            }
        }
    }

    pub fn remove_membership(&mut self, connection: ConnectionId, membership: MembershipKey) {
        self.remove_hold(membership);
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
    pub fn expire_membership(
        &mut self,
        membership: MembershipKey,
        caller: &Caller,
        through: Position,
        has_unread: bool,
    ) {
        self.end_watch(membership);
        match self.holds.get_mut(&membership) {
            None => self.queue_check(membership, caller.clone(), through, has_unread),
            Some(hold) if hold.is_for_permit => {
                (hold.through, hold.is_for_permit) = (through.max(hold.through), false)
            }
            Some(_) => {}
        }
    }

    /// Holds `membership`, which has no queued check, and queues a new one last.
    fn queue_check(&mut self, membership: MembershipKey, caller: Caller, through: Position, is_urgent: bool) {
        self.last_queue_index += 1;
        let urgency = if is_urgent { Urgency::Urgent } else { Urgency::Background };
        let key = CheckKey { urgency, index: self.last_queue_index };
        self.queue.insert_check(&caller, key, membership, Batching::AnyCaller);
        self.holds.insert(
            membership,
            Hold { through, stage: Stage::Queued, caller, key, search: None, is_for_permit: false },
        );
    }

    /// Queues an unfinished check at its previous key. A node that has time for only a part of a request runs its
    /// first checks, so the oldest check always advances.
    fn requeue_check(&mut self, membership: MembershipKey, batching: Batching) -> &mut Hold {
        let hold = self.holds.get_mut(&membership).expect("an unfinished check has a hold");
        hold.stage = Stage::Queued;
        self.queue.insert_check(&hold.caller, hold.key, membership, batching);
        hold
    }

    /// Records that an event has arrived for `membership`, whose check must then wait no longer.
    pub fn prioritize_check(&mut self, membership: MembershipKey) {
        let Some(hold) = self.holds.get_mut(&membership) else { return };
        if hold.key.urgency == Urgency::Urgent {
            return;
        }
        if matches!(hold.stage, Stage::Queued) {
            self.queue.remove_check(&hold.caller, hold.key);
            self.last_queue_index += 1;
            hold.key = CheckKey { urgency: Urgency::Urgent, index: self.last_queue_index };
            self.queue.insert_check(&hold.caller, hold.key, membership, Batching::AnyCaller);
        } else {
            hold.key.urgency = Urgency::Urgent;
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
        for PendingRequest { checks, callers } in std::mem::take(&mut self.requests).into_values() {
            self.queue.finish_request(&callers);
            for (grant, membership) in checks {
                if self.get_check(membership, grant).is_some() {
                    self.requeue_check(membership, Batching::AnyCaller);
                }
            }
        }
    }

    /// Forgets the positions of the previous epoch, whose memberships have all ended.
    pub fn end_epoch(&mut self) {
        (self.newest_position, self.reset_position) = (ORIGIN, ORIGIN);
    }

    /// Returns the hold of `membership`, if it awaits the verdict on `grant`.
    fn get_check(&self, membership: MembershipKey, grant: GrantId) -> Option<&Hold> {
        self.holds
            .get(&membership)
            .filter(|hold| matches!(hold.stage, Stage::Checking(awaited) if awaited == grant))
    }

    /// Returns the urgency of the next request, unless there is none or it must wait for the node's response.
    fn get_next_urgency(&self) -> Option<Urgency> {
        let (urgency, own_request_count) = self.queue.peek_batch()?;
        let has_capacity = match urgency {
            Urgency::Urgent => {
                is_within_share(own_request_count, self.requests.len(), MAX_REQUESTS_IN_FLIGHT)
            }
            Urgency::Background => self.requests.len() < MAX_BACKGROUND_REQUESTS_IN_FLIGHT,
        };
        has_capacity.then_some(urgency)
    }

    /// Returns when [`Self::take_request`] next has a check, unless that depends on the node's response.
    pub fn get_next_request_time(&self) -> Option<Duration> {
        let queued_at = self.get_next_urgency().map(|urgency| match urgency {
            Urgency::Urgent => self.postponed_until,
            Urgency::Background => self.postponed_until.max(self.background_budget.get_refill_time()),
        });
        queued_at.into_iter().chain(self.retries.front().map(|&(due_at, ..)| due_at)).min()
    }

    /// Returns the next request for the node, whose stream is at `frontier`.
    pub fn take_request(
        &mut self,
        now: Duration,
        frontier: Cursor,
        create_check: impl Fn(MembershipKey, GrantId, Position) -> AccessCheck,
    ) -> Option<AccessRequest> {
        if !self.released.is_empty() {
            let kept_count = self.released.len().saturating_sub(MAX_RELEASES_PER_REQUEST);
            return Some(AccessRequest::Release(self.released.split_off(kept_count)));
        }
        self.queue_due_retries(now);
        let urgency = self.get_next_urgency().filter(|_| now >= self.postponed_until)?;
        if urgency == Urgency::Background && !self.background_budget.has_budget(now) {
            return None;
        }
        let (memberships, callers) = self.queue.take_batch(urgency);
        if urgency == Urgency::Background {
            self.background_budget.spend(now, memberships.len() as u64);
        }
        // No two requests have the same first grant.
        let id = self.last_id + 1;
        self.last_id += memberships.len() as u64;
        let request = PendingRequest { checks: (id..).map(GrantId).zip(memberships).collect(), callers };
        let start_check = |&(grant, membership): &(GrantId, MembershipKey)| {
            let hold = self.holds.get_mut(&membership).expect("a queued check has a hold");
            hold.stage = Stage::Checking(grant);
            AccessCheck { search: hold.search, ..create_check(membership, grant, hold.through) }
        };
        let checks = request.checks.iter().map(start_check).collect();
        self.requests.insert(id, request);
        let after = Cursor { position: frontier.position.max(self.newest_position), ..frontier };
        Some(AccessRequest::Check { id, checks, after })
    }

    /// Applies the `verdicts` of request `id`.
    pub fn handle_verdicts(
        &mut self,
        now: Duration,
        id: RequestId,
        verdicts: Vec<AccessVerdict>,
        get_member: impl Fn(MembershipKey) -> Member,
    ) -> Vec<(ConnectionId, ConnectionAction)> {
        let (mut actions, has_several_checks) = (Vec::new(), verdicts.len() > 1);
        let Some(PendingRequest { checks, callers }) = self.requests.remove(&id) else { return actions };
        self.queue.finish_request(&callers);
        for ((grant, membership), verdict) in checks.into_iter().zip(verdicts) {
            let Some(&Hold { through, ref caller, key, is_for_permit, .. }) =
                self.get_check(membership, grant)
            else {
                self.released.extend((verdict == AccessVerdict::Watched).then_some(grant));
                continue;
            };
            let caller = caller.clone();
            let Member { connection, has_unread, is_suspended, refresh_position, permit_check_start } =
                get_member(membership);
            if is_for_permit && !matches!(verdict, AccessVerdict::Postponed | AccessVerdict::Failed) {
                self.holds.entry(membership).and_modify(|hold| hold.is_for_permit = false);
                let replaced_grant = self.end_watch(membership);
                self.released.extend(replaced_grant);
            }
            let mut action = ConnectionAction::Advance;
            match verdict {
                AccessVerdict::Allowed => _ = self.holds.remove(&membership),
                AccessVerdict::Watched => {
                    self.holds.remove(&membership);
                    self.watched_grants.insert(membership, grant);
                    self.watched_memberships.insert(grant, membership);
                }
                AccessVerdict::AllowedThrough(seq) => {
                    self.queue_check(
                        membership,
                        caller.clone(),
                        through.max(Position::end_of(seq)),
                        has_unread,
                    );
                }
                AccessVerdict::Searching(allowed_position, search) => {
                    let hold = self.requeue_check(membership, Batching::SameCaller);
                    (hold.through, hold.search) = (through.max(allowed_position), Some(search));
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
                    // Another caller may have used up the request's time, and would do so again.
                    self.requeue_check(membership, Batching::SameCaller);
                }
                // A node runs no check of a gateway credential under an expired token.
                AccessVerdict::Failed if is_suspended => {
                    self.holds.entry(membership).and_modify(|hold| hold.stage = Stage::AwaitingToken);
                }
                // The checks of a request share one time limit, which the others may have used up.
                AccessVerdict::Failed if has_several_checks => {
                    self.requeue_check(membership, Batching::Isolated);
                }
                AccessVerdict::Failed if is_for_permit => {
                    self.holds.entry(membership).and_modify(|hold| hold.stage = Stage::AwaitingRetry);
                    self.retries.push_back((now + PERMIT_RETRY_DELAY, membership, key.index));
                }
                AccessVerdict::Failed => action = ConnectionAction::Disconnect,
            }
            if let Some(through) = permit_check_start {
                self.request_permit_check(membership, &caller, through);
            }
            actions.push((connection, action));
        }
        actions.dedup();
        actions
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
    use curlew_protocol::access::MAX_CHECKS_PER_REQUEST;
    use curlew_types::{Auth, Epoch};
    use slotmap::SlotMap;

    use super::*;

    /// Listeners that always have an event waiting.
    struct Fixture {
        grants: Grants,
        callers: SlotMap<MembershipKey, Caller>,
        now: Duration,
    }

    impl Fixture {
        fn new() -> Self {
            Self { grants: Grants::new(1), callers: SlotMap::with_key(), now: Duration::ZERO }
        }

        fn add_checks(&mut self, subject: &str, check_count: usize) {
            for _ in 0..check_count {
                let membership = self.callers.insert(Some(subject.into()));
                self.grants.expire_membership(membership, &self.callers[membership], ORIGIN, true);
            }
        }

        /// Returns the requests that are due after a postponement, each with the subjects of its checks.
        fn take_requests(&mut self) -> Vec<(RequestId, Vec<String>)> {
            self.now += POSTPONEMENT_DELAY;
            let frontier = Cursor::end_of(Epoch::default(), Seq(1));
            let create_check = |membership, grant, through| AccessCheck {
                grant,
                auth: Auth { subject: self.callers[membership].clone(), ..Auth::ANONYMOUS }.into(),
                room: "a".into(),
                through,
                search: None,
                missing_after: None,
                is_for_history: false,
            };
            let list_subjects = |request| {
                let AccessRequest::Check { id, checks, .. } = request else { panic!("no grant is watched") };
                (id, checks.iter().map(|check| check.auth.subject.as_deref().unwrap().to_owned()).collect())
            };
            std::iter::from_fn(|| self.grants.take_request(self.now, frontier, create_check))
                .map(list_subjects)
                .collect()
        }

        /// Answers like a node that has time for `run_count` checks of each request, and starts no watch.
        fn answer_requests(&mut self, requests: Vec<(RequestId, Vec<String>)>, run_count: usize) {
            let get_member = |_| Member {
                connection: ConnectionId::default(),
                has_unread: true,
                is_suspended: false,
                refresh_position: None,
                permit_check_start: None,
            };
            for (id, subjects) in requests {
                let mut verdicts = vec![AccessVerdict::AllowedThrough(Seq(1)); run_count];
                verdicts.resize(subjects.len(), AccessVerdict::Postponed);
                self.grants.handle_verdicts(self.now, id, verdicts, get_member);
            }
        }

        fn run_round(&mut self, run_count: usize) {
            let requests = self.take_requests();
            self.answer_requests(requests, run_count);
        }
    }

    #[test]
    fn every_postponed_check_gets_a_verdict_while_writes_continue() {
        for count in [2, MAX_CHECKS_PER_REQUEST + 1, 3 * MAX_CHECKS_PER_REQUEST] {
            for caller_count in [1, 2, count] {
                let mut fixture = Fixture::new();
                (0..count).for_each(|index| fixture.add_checks(&format!("user{}", index % caller_count), 1));
                (0..count).for_each(|_| fixture.run_round(1));
                let is_starved = |&key: &MembershipKey| fixture.grants.get_hold(&[key]) == Some(ORIGIN);
                assert_eq!(fixture.callers.keys().filter(is_starved).count(), 0, "of {count} memberships");
            }
        }
    }

    #[test]
    fn a_check_waits_for_no_backlog_of_another_callers_unwatched_memberships() {
        let mut fixture = Fixture::new();
        fixture.add_checks("ann", 10_000);
        (0..50).for_each(|_| fixture.run_round(MAX_CHECKS_PER_REQUEST));
        assert!(!fixture.take_requests().is_empty());
        fixture.add_checks("bob", 1);
        assert!(matches!(&fixture.take_requests()[..], [(_, subjects)] if subjects == &["bob"]));
    }

    #[test]
    fn a_postponed_check_shares_no_further_request_with_another_caller() {
        let mut fixture = Fixture::new();
        fixture.add_checks("ann", MAX_CHECKS_PER_REQUEST - 1);
        fixture.add_checks("bob", 1);
        fixture.run_round(1);
        assert!(fixture.take_requests().iter().any(|(_, subjects)| subjects == &["bob"]));
    }

    #[test]
    fn callers_with_few_checks_fill_every_request_also_after_a_lost_link() {
        let mut fixture = Fixture::new();
        (0..1_000).for_each(|index| fixture.add_checks(&format!("user{index}"), 2));
        for _ in 0..2 {
            let check_counts =
                Vec::from_iter(fixture.take_requests().iter().map(|(_, subjects)| subjects.len()));
            assert_eq!(check_counts, [MAX_CHECKS_PER_REQUEST; MAX_REQUESTS_IN_FLIGHT]);
            fixture.grants.recall_checks();
        }
        fixture.callers.keys().for_each(|key| fixture.grants.remove_membership(ConnectionId::default(), key));
        assert_eq!(fixture.grants.get_next_request_time(), None);
    }
}
