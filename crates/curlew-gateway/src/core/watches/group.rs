//! One connection's watches, and the choice of the sequence number to which they advance together.
//!
//! A live watch is *settled* while its client has the result of an open interval. It is then valid at every sequence
//! number from the group's through the link's, so an advance takes time only for the other watches.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use curlew_protocol::watch_link::Binding;
use curlew_types::Seq;
use curlew_types::limits::MAX_WATCHED_BYTES_PER_CONNECTION;

use super::encoding::{FrameKind, FrameWriter, Update};
use super::evaluations::Evaluations;
use super::ranges::SeqRanges;
use super::registrations::Registrations;
use super::results::SharedResult;
use super::{MAX_LAG, WatchKey};
use crate::core::requests::REQUEST_TIMEOUT;

/// A group starts to wait for a watch whose result is younger than this. The next result takes about as long again, so
/// a slower watch would only delay the group and drop out again.
const MAX_JOINING_AGE: Duration = MAX_LAG.checked_div(2).unwrap();
/// How long after its exclusion a watch with a current result tries to join again.
const REJOIN_DELAY: Duration = Duration::from_millis(100);
/// The most bytes of JSON for one byte of MessagePack, as for `false,` or an escaped control character.
const MAX_JSON_EXPANSION: usize = 6;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Status {
    /// The client takes it to be valid at the `seq` of every frame that is not late.
    Live,
    /// The group has waited for it since this time, and it is live from their first common sequence number.
    Joining(Duration),
    /// The group does not wait for it, and its results go in late frames.
    Excluded,
}

struct Member {
    frame_id: u64,
    key: WatchKey,
    status: Status,
    is_settled: bool,
    /// The last result that was put in the connection's outbox, which is the base of the next patch.
    sent_result: Option<Arc<SharedResult>>,
    /// No later update has a lower sequence number.
    min_seq: Seq,
    /// The size of the largest result that it has or may get next.
    result_bytes: usize,
    /// Since when it has awaited its first update, or a postponed one.
    owed_since: Option<Duration>,
}

impl Member {
    fn find_newest_result<'a>(&self, link: &LinkView<'a>) -> Option<&'a Arc<SharedResult>> {
        link.evaluations.find_result(link.get_binding(self)?, link.get_valid_ranges(self).get_max()?)
    }

    /// Estimates the size of its next update, without encoding it.
    fn estimate_update(&self, link: &LinkView<'_>, accepts_patches: bool) -> usize {
        let Some(result) = self.find_newest_result(link) else { return 0 };
        match &self.sent_result {
            Some(base) if Arc::ptr_eq(base, result) => 0,
            Some(base) if accepts_patches && let Some(patch) = result.get_patch(base) => patch.0.len(),
            _ => self.result_bytes,
        }
    }

    /// Returns whether the client was sent the link's result at `seq`. Two runs at one sequence number can differ, by
    /// their time or by an error of the node.
    fn has_result_at(&self, link: &LinkView<'_>, seq: Seq) -> bool {
        let result = link.get_binding(self).and_then(|binding| link.evaluations.find_result(binding, seq));
        result
            .zip(self.sent_result.as_ref())
            .is_some_and(|(result, sent_result)| Arc::ptr_eq(result, sent_result))
    }

    /// Returns the update that gives the client the result at `seq`, which must be in a valid range.
    fn take_update(&mut self, link: &LinkView<'_>, seq: Seq) -> Update {
        let result = link.get_binding(self).and_then(|binding| link.evaluations.find_result(binding, seq));
        let result = Arc::clone(result.expect("a watch has a result throughout its valid ranges"));
        (self.min_seq, self.owed_since) = (seq, None);
        let base = self.sent_result.replace(Arc::clone(&result));
        Update { id: self.frame_id, base, result, is_required: matches!(self.status, Status::Joining(_)) }
    }
}

/// What a group reads of the shard's state.
pub(super) struct LinkView<'a> {
    pub now: Duration,
    pub registrations: &'a Registrations,
    pub evaluations: &'a Evaluations,
    /// Whether the link as a whole is over [`MAX_LAG`] behind the cluster.
    pub is_overdue: bool,
}

impl LinkView<'_> {
    fn get_binding(&self, member: &Member) -> Option<&Binding> {
        self.registrations.get_binding(member.key)
    }

    fn get_seq(&self) -> Option<Seq> {
        self.evaluations.get_cursor().map(|cursor| cursor.position.seq)
    }

    fn get_age(&self, ranges: &SeqRanges) -> Duration {
        ranges.get_max().map_or(Duration::MAX, |seq| self.evaluations.get_age(self.now, seq))
    }

    fn get_valid_ranges(&self, member: &Member) -> SeqRanges {
        let get_ranges = |binding| self.evaluations.get_valid_ranges(binding, member.min_seq);
        self.get_binding(member).map(get_ranges).unwrap_or_default()
    }
}

/// An unsettled watch, and the sequence numbers at which it has a result.
struct Candidate {
    member_index: usize,
    ranges: SeqRanges,
}

/// The watches whose updates wait for the output pool. They are not live meanwhile.
#[derive(Default)]
pub(super) struct Postponement {
    member_indexes: BTreeSet<usize>,
    /// The size of the smallest of their updates, or 0.
    pub required_bytes: usize,
    /// Those that have waited for [`REQUEST_TIMEOUT`], and must end.
    pub expired_keys: Vec<WatchKey>,
}

impl Postponement {
    pub fn is_empty(&self) -> bool {
        self.member_indexes.is_empty()
    }
}

/// What must wake a group, besides the updates of its evaluations.
#[derive(Clone, Copy, Default, PartialEq)]
pub(super) struct WakeConditions {
    pub time: Option<Duration>,
    /// The link's cursor reaches this sequence number.
    pub seq: Option<Seq>,
}

#[derive(Default)]
pub(super) struct Group {
    /// In order of `frame_id`.
    members: Vec<Member>,
    /// The `frame_id` of each unsettled member.
    unsettled_ids: Vec<u64>,
    /// The client's results of all live watches are valid here. A frame has said so only through `sent_seq`.
    seq: Seq,
    sent_seq: Seq,
    /// Spans the mutations past `sent_seq` whose replies the client has.
    replied_seqs: Option<RangeInclusive<Seq>>,
    /// Since when the link's cursor has been past `seq`, while the group waits for a watch.
    behind_since: Option<Duration>,
    /// The sum over the members.
    result_bytes: usize,
}

impl Group {
    pub fn count_watches(&self) -> usize {
        self.members.len()
    }

    pub fn list_keys(&self) -> Vec<WatchKey> {
        self.members.iter().map(|member| member.key).collect()
    }

    fn find_index(&self, frame_id: u64) -> Result<usize, usize> {
        self.members.binary_search_by_key(&frame_id, |member| member.frame_id)
    }

    pub fn find_key(&self, frame_id: u64) -> Option<WatchKey> {
        self.find_index(frame_id).ok().map(|index| self.members[index].key)
    }

    fn iterate_unsettled(&self) -> impl Iterator<Item = (usize, &Member)> {
        let indexes = self.unsettled_ids.iter().filter_map(|&frame_id| self.find_index(frame_id).ok());
        indexes.map(|index| (index, &self.members[index]))
    }

    pub fn iterate_unsettled_keys(&self) -> impl Iterator<Item = WatchKey> {
        self.iterate_unsettled().map(|(_, member)| member.key)
    }

    /// Measures each unsettled watch's results from its `min_seq` on, and returns the watches that pass the limit.
    pub fn update_result_sizes(
        &mut self,
        measure_results: impl Fn(WatchKey, Seq) -> Option<usize>,
    ) -> Vec<WatchKey> {
        let mut oversized_keys = Vec::new();
        for &frame_id in &self.unsettled_ids {
            let index = self.find_index(frame_id).expect("an unsettled watch is a member");
            let member = &mut self.members[index];
            let Some(result_bytes) = measure_results(member.key, member.min_seq) else { continue };
            match self.result_bytes - member.result_bytes + result_bytes {
                total_bytes @ ..=MAX_WATCHED_BYTES_PER_CONNECTION => {
                    (self.result_bytes, member.result_bytes) = (total_bytes, result_bytes)
                }
                _ => oversized_keys.push(member.key),
            }
        }
        oversized_keys
    }

    /// Chooses the watches that the next advance leaves out, so that the outbox `has_capacity` for the others' updates.
    pub fn postpone_updates(
        &mut self,
        link: &LinkView<'_>,
        writer: &mut FrameWriter<'_>,
        has_capacity: impl Fn(usize) -> bool,
    ) -> Postponement {
        let mut postponement = Postponement::default();
        let result_bytes: usize = self.iterate_unsettled().map(|(_, member)| member.result_bytes).sum();
        if has_capacity(MAX_JSON_EXPANSION * result_bytes) {
            return postponement;
        }
        let estimate_member =
            |(index, member): (_, &Member)| (member.estimate_update(link, writer.accepts_patches()), index);
        let mut estimates: Vec<_> = self.iterate_unsettled().map(estimate_member).collect();
        estimates.sort_unstable();
        let mut total_bytes = 0;
        for (mut size_bytes, index) in estimates {
            let member = &mut self.members[index];
            if postponement.is_empty() {
                if has_capacity(total_bytes + size_bytes)
                    && let Some(result) = member.find_newest_result(link)
                {
                    size_bytes = size_bytes.max(writer.measure_update(member.sent_result.as_deref(), result));
                }
                total_bytes += size_bytes;
                if has_capacity(total_bytes) {
                    continue;
                }
                postponement.required_bytes = size_bytes;
            }
            postponement.member_indexes.insert(index);
            let is_expired = link.now >= *member.owed_since.get_or_insert(link.now) + REQUEST_TIMEOUT;
            postponement.expired_keys.extend(is_expired.then_some(member.key));
        }
        postponement
    }

    pub fn add_watch(&mut self, now: Duration, frame_id: u64, key: WatchKey) {
        let index = self.find_index(frame_id).expect_err("the caller refuses a repeated id");
        // Most connections have one watch.
        self.members.reserve_exact(usize::from(self.members.is_empty()));
        let (status, min_seq) = (Status::Excluded, Seq(0));
        self.members.insert(
            index,
            Member {
                frame_id,
                key,
                status,
                is_settled: false,
                sent_result: None,
                min_seq,
                result_bytes: 0,
                owed_since: Some(now),
            },
        );
        self.unsettled_ids.push(frame_id);
    }

    pub fn remove_watch(&mut self, frame_id: u64) {
        let member = self.members.remove(self.find_index(frame_id).expect("the watch is a member"));
        self.result_bytes -= member.result_bytes;
        if !member.is_settled {
            self.unsettled_ids.retain(|&id| id != frame_id);
        }
    }

    /// Records that the binding or an evaluation of watch `frame_id` has changed.
    pub fn unsettle_watch(&mut self, frame_id: u64) {
        if self.find_index(frame_id).is_ok_and(|index| std::mem::take(&mut self.members[index].is_settled)) {
            self.unsettled_ids.push(frame_id);
        }
    }

    /// Drops the bases of the unsettled watches, whose next results are then whole.
    pub fn drop_patch_bases(&mut self) {
        self.members
            .iter_mut()
            .filter(|member| !member.is_settled)
            .for_each(|member| member.sent_result = None);
    }

    /// Records a mutation's reply, and returns whether the client is owed a frame at or past its `seq`.
    pub fn record_reply(&mut self, seq: Seq) -> bool {
        if seq > self.sent_seq {
            let (first, last) = self.replied_seqs.take().map_or((seq, seq), RangeInclusive::into_inner);
            self.replied_seqs = Some(first.min(seq)..=last.max(seq));
        }
        seq > self.sent_seq
    }

    /// Returns the newest sequence number at which the client's result of the only watch is known to hold.
    pub fn confirm_only_watch(&mut self, link_seq: Seq) -> Option<Seq> {
        let [member] = &mut self.members[..] else { return None };
        if member.is_settled {
            (self.seq, member.min_seq) = (link_seq, link_seq);
        }
        Some(member.min_seq)
    }

    /// Writes the frames that bring the client as far as the link's results allow.
    pub fn advance(
        &mut self,
        link: &LinkView<'_>,
        postponement: &Postponement,
        writer: &mut FrameWriter<'_>,
    ) -> WakeConditions {
        let create_candidate =
            |(member_index, member)| Candidate { member_index, ranges: link.get_valid_ranges(member) };
        let mut candidates: Vec<_> = self.iterate_unsettled().map(create_candidate).collect();
        let mut behind_ids = Vec::new();
        for candidate in &mut candidates {
            if postponement.member_indexes.contains(&candidate.member_index) {
                candidate.ranges = SeqRanges::default();
                self.exclude_member(candidate.member_index, &mut behind_ids);
            }
            self.update_status(link, candidate, &mut behind_ids);
        }
        // Where watches have nothing in common, the live ones and then the more current ones stay.
        candidates.sort_by_key(|candidate| {
            (self.members[candidate.member_index].status, Reverse(candidate.ranges.get_max()))
        });
        let mut common = self.intersect_candidates(link, &candidates);
        let waited = link.now.saturating_sub(self.behind_since.unwrap_or(link.now));
        if waited.min(link.get_age(&common)) >= MAX_LAG {
            common = self.exclude_overdue(link, &candidates, &mut behind_ids);
            self.behind_since = None;
        }
        writer.write_behind(behind_ids);
        if let Some(seq) = common.get_max().filter(|_| !link.is_overdue) {
            self.behind_since = Some(link.now.saturating_sub(link.get_age(&common)));
            self.write_common_frame(link, &candidates, seq, writer);
        }
        for Candidate { member_index, ranges } in &candidates {
            let member = &mut self.members[*member_index];
            if let Some(seq) = ranges.get_max().filter(|_| member.status == Status::Excluded) {
                writer.write_results(seq, FrameKind::Late, &[member.take_update(link, seq)]);
            }
        }
        self.settle_candidates(link, &candidates, postponement)
    }

    fn update_status(&mut self, link: &LinkView<'_>, candidate: &Candidate, behind_ids: &mut Vec<u64>) {
        let member = &mut self.members[candidate.member_index];
        let is_lagging = link.get_binding(member).is_some_and(|binding| link.evaluations.is_lagging(binding));
        let is_join_overdue = matches!(member.status, Status::Joining(since) if link.now >= since + MAX_LAG);
        if link.is_overdue || is_lagging || is_join_overdue {
            self.exclude_member(candidate.member_index, behind_ids);
        } else if member.status == Status::Excluded && link.get_age(&candidate.ranges) < MAX_JOINING_AGE {
            member.status = Status::Joining(link.now);
        }
    }

    fn exclude_member(&mut self, index: usize, behind_ids: &mut Vec<u64>) {
        let member = &mut self.members[index];
        if std::mem::replace(&mut member.status, Status::Excluded) == Status::Live {
            behind_ids.push(member.frame_id);
        }
    }

    /// Returns the sequence numbers at which the settled watches are valid.
    fn get_settled_ranges(&self, link: &LinkView<'_>) -> SeqRanges {
        link.get_seq().map(|link_seq| SeqRanges::from_range(self.seq..=link_seq)).unwrap_or_default()
    }

    /// Returns the sequence numbers to which the group may advance without excluding a watch.
    fn intersect_candidates(&self, link: &LinkView<'_>, candidates: &[Candidate]) -> SeqRanges {
        candidates.iter().fold(self.get_settled_ranges(link), |common, Candidate { member_index, ranges }| {
            let narrowed = common.intersect(ranges);
            match self.members[*member_index].status {
                Status::Excluded => common,
                // It joins when the others reach it. Otherwise a series of new watches would stop them.
                Status::Joining(_) if narrowed.get_max().is_none() && ranges.get_max() > common.get_max() => {
                    common
                }
                Status::Joining(_) | Status::Live => narrowed,
            }
        })
    }

    /// Excludes each watch that keeps the group over [`MAX_LAG`] behind, and returns what the others have in common.
    fn exclude_overdue(
        &mut self,
        link: &LinkView<'_>,
        candidates: &[Candidate],
        behind_ids: &mut Vec<u64>,
    ) -> SeqRanges {
        let mut common = self.get_settled_ranges(link);
        for Candidate { member_index, ranges } in candidates {
            let narrowed = common.intersect(ranges);
            if self.members[*member_index].status != Status::Excluded && link.get_age(&narrowed) < MAX_LAG {
                common = narrowed;
            } else {
                self.exclude_member(*member_index, behind_ids);
            }
        }
        common
    }

    /// Advances the live watches to `seq`, and makes the joining ones live that are valid there.
    fn write_common_frame(
        &mut self,
        link: &LinkView<'_>,
        candidates: &[Candidate],
        seq: Seq,
        writer: &mut FrameWriter<'_>,
    ) {
        let mut updates = Vec::new();
        for Candidate { member_index, ranges } in candidates {
            let member = &mut self.members[*member_index];
            if member.status != Status::Excluded && ranges.contains(seq) {
                updates.push(member.take_update(link, seq));
                member.status = Status::Live;
            } else {
                assert!(member.status != Status::Live, "a live watch has no result at the group's seq {seq}");
            }
        }
        let replied_seqs = self.replied_seqs.take_if(|replied_seqs| *replied_seqs.start() <= seq);
        let kind = if replied_seqs.is_some() { FrameKind::Required } else { FrameKind::OmittedIfEmpty };
        if let Some(last) = replied_seqs.map(|replied_seqs| *replied_seqs.end()).filter(|&last| last > seq) {
            self.replied_seqs = Some(seq.next()..=last);
        }
        self.seq = seq;
        if writer.write_results(seq, kind, &updates) {
            self.sent_seq = seq;
        }
    }

    /// Settles the candidates that can be, and returns what the others wait for.
    fn settle_candidates(
        &mut self,
        link: &LinkView<'_>,
        candidates: &[Candidate],
        postponement: &Postponement,
    ) -> WakeConditions {
        let is_ahead = |seq: &Seq| Some(*seq) > link.get_seq();
        let mut wake_seq =
            self.replied_seqs.as_ref().map(|replied_seqs| *replied_seqs.start()).filter(is_ahead);
        let (mut is_waiting, mut can_rejoin) = (false, !postponement.is_empty());
        self.unsettled_ids.clear();
        for candidate in candidates {
            let member = &mut self.members[candidate.member_index];
            let open_start =
                link.get_binding(member).and_then(|binding| link.evaluations.get_open_start(binding));
            member.is_settled = member.status == Status::Live
                && open_start.is_some_and(|start| start <= self.seq)
                && member.has_result_at(link, self.seq);
            if let Some(result) = member.sent_result.as_ref().filter(|_| member.is_settled) {
                self.result_bytes -= std::mem::replace(&mut member.result_bytes, result.get_value_bytes());
                self.result_bytes += member.result_bytes;
            } else {
                self.unsettled_ids.push(member.frame_id);
                is_waiting |= member.status != Status::Excluded;
                // No update follows an open interval, so nothing else would wake an excluded watch that has one.
                can_rejoin |= member.status == Status::Excluded && open_start.is_some() && !link.is_overdue;
                wake_seq = wake_seq.into_iter().chain(open_start.filter(is_ahead)).min();
            }
        }
        self.behind_since = is_waiting.then(|| self.behind_since.unwrap_or(link.now));
        let times =
            [self.behind_since.map(|since| since + MAX_LAG), can_rejoin.then(|| link.now + REJOIN_DELAY)];
        WakeConditions { time: times.into_iter().flatten().min(), seq: wake_seq }
    }
}

#[cfg(test)]
mod tests {
    use curlew_protocol::Encoding;
    use curlew_protocol::watch_link::{EvaluationId, EvaluationUpdate, ResultChange, WatchId};
    use curlew_types::{Arguments, Auth, Cursor, Dialect, Epoch, Payload};

    use super::super::encoding::{Recipient, UpdateCache, WatchCounts};
    use super::super::registrations::{WatchedQuery, Watcher};
    use super::*;

    const NOW: Duration = Duration::ZERO;

    #[derive(Default)]
    struct Connection {
        group: Group,
        registrations: Registrations,
        evaluations: Evaluations,
    }

    impl Connection {
        fn add_watch(&mut self, frame_id: u64) -> WatchKey {
            let arguments = Arguments { payload: Payload::EMPTY_OBJECT, dialect: Dialect::Json };
            let query = WatchedQuery { name: "list".into(), arguments, after: None };
            let watcher = Watcher { connection: Default::default(), frame_id };
            let key = self.registrations.add_watch(NOW, watcher, Arc::new(Auth::ANONYMOUS), query);
            self.group.add_watch(NOW, frame_id, key);
            key
        }

        /// Binds `key` to a new evaluation with `value` at record 1, and returns the frames that the client then gets.
        fn bind_watch(&mut self, key: WatchKey, value: &str) -> String {
            let Self { group, registrations, evaluations } = self;
            let (frame_id, since) =
                (registrations.get_watcher(key).frame_id, Cursor::end_of(Epoch(1), Seq(1)));
            let (handler, result) =
                (EvaluationId(frame_id), ResultChange::Whole(Ok(Payload::from_value(&value).unwrap())));
            let update = EvaluationUpdate {
                evaluation: handler,
                result,
                valid_from: since,
                valid_through: None,
                is_lagging: false,
            };
            evaluations.apply_update(NOW, update).unwrap();
            evaluations.advance_cursor(NOW, since);
            registrations.bind_watch(key, Binding { watch: WatchId(frame_id), handler, access: None, since });
            let (mut cache, mut counts) = (UpdateCache::default(), WatchCounts::default());
            let recipient = Recipient { encoding: Some(Encoding::Json), is_admin: false };
            let mut writer = FrameWriter::new(&mut cache, &mut counts, recipient, Some(since));
            group.advance(
                &LinkView { now: NOW, registrations, evaluations, is_overdue: false },
                &Postponement::default(),
                &mut writer,
            );
            String::from_utf8_lossy(&writer.into_output()).into_owned()
        }
    }

    #[test]
    fn another_result_at_the_same_seq_is_sent_once_all_watches_are_bound_again() {
        let mut connection = Connection::default();
        let keys = [1, 2].map(|frame_id| connection.add_watch(frame_id));
        assert!(keys.iter().all(|&key| connection.bind_watch(key, "old").contains("old")));
        for (key, frame_id) in keys.into_iter().zip(1..) {
            connection.registrations.restart_watch(key, NOW, None);
            connection.group.unsettle_watch(frame_id);
        }
        connection.evaluations.clear();
        assert_eq!(connection.bind_watch(keys[0], "new"), "");
        assert!(connection.bind_watch(keys[1], "old").contains("new"));
    }
}
