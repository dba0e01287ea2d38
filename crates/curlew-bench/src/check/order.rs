//! Rebuilds the committed order from replies and events, and checks it against real time.

use curlew_types::Seq;
use foldhash::{HashMap, HashMapExt, HashSet, HashSetExt};
use rayon::prelude::*;

use super::{ViolationKind, Violations};
use crate::history::{Announcement, Change, History, Outcome, Write};

/// How far cluster time may be ahead of the run's clock, when a due time is compared with the latter.
const MAX_CLOCK_SKEW_US: u64 = 1_000_000;

/// A committed record that a client saw.
#[derive(Clone, Copy, Debug)]
pub struct Record<'a> {
    pub seq: Seq,
    pub change: Change,
    /// The record's cluster time. A rejection does not reveal it.
    pub at_ms: u64,
    /// The call, or `None` for a task.
    pub write: Option<&'a Write>,
}

/// The committed order, as far as clients saw it.
pub struct Order<'a> {
    /// The writes that were committed or rejected, in order of `seq`.
    answered: Vec<(Seq, &'a Write)>,
    /// The records that only events revealed, in order of `seq`.
    announced: Vec<Record<'a>>,
    final_seq: Seq,
}

impl<'a> Order<'a> {
    /// Returns the records up to the final read, in order.
    pub fn list_records(&self) -> impl Iterator<Item = Record<'a>> {
        self.list_all_records().take_while(|record| record.seq <= self.final_seq)
    }

    /// Returns the most records that [`Self::list_records`] can return.
    pub fn count_records(&self) -> usize {
        self.answered.len() + self.announced.len()
    }

    fn list_all_records(&self) -> impl Iterator<Item = Record<'a>> {
        let mut answered = self.answered.iter().copied().map(build_answered_record).peekable();
        let mut announced = self.announced.iter().copied().peekable();
        std::iter::from_fn(move || {
            let next_seq = answered.peek().map(|record| record.seq);
            announced
                .next_if(|record| next_seq.is_none_or(|seq| record.seq < seq))
                .or_else(|| answered.next())
        })
    }
}

/// Rebuilds the order, and reports the events and replies that contradict each other.
pub fn rebuild_order<'a>(history: &'a History, violations: &mut Violations) -> Order<'a> {
    let mut answered = Vec::with_capacity(history.writes.len());
    answered.extend(history.writes.iter().filter_map(|write| Some((write.outcome.get_seq()?, write))));
    answered.par_sort_unstable_by_key(|(seq, _)| *seq);

    let has_reply = |announcement: &Announcement| {
        let later = &answered[answered.partition_point(|(seq, _)| *seq < announcement.seq)..];
        later.iter().take_while(|(seq, _)| *seq == announcement.seq).any(|(_, write)| {
            write.change == announcement.change && matches!(write.outcome, Outcome::Committed { .. })
        })
    };
    let mut unanswered: Vec<Announcement> =
        history.announcements.par_iter().copied().filter(|announcement| !has_reply(announcement)).collect();
    unanswered.par_sort_unstable();
    unanswered.dedup_by_key(|announcement| (announcement.seq, announcement.change));
    let changes: HashSet<Change> = unanswered.iter().map(|announcement| announcement.change).collect();
    let writes = history.writes.par_iter().filter(|write| changes.contains(&write.change));
    let writes: HashMap<Change, &Write> = writes.map(|write| (write.change, write)).collect();

    let mut announced = Vec::new();
    let mut resolved_unknowns = HashSet::new();
    for Announcement { seq, change, at_ms } in unanswered {
        let write = writes.get(&change).copied();
        let kind = match write.map(|write| write.outcome) {
            Some(Outcome::Unknown) if resolved_unknowns.insert(change) => None,
            None if matches!(change, Change::Expire(..) | Change::DeleteThrough(_)) => None,
            Some(Outcome::Committed { .. } | Outcome::Unknown) => Some(ViolationKind::DuplicateEffect),
            Some(Outcome::Rejected { .. } | Outcome::Refused) => Some(ViolationKind::RefusedCallHasEffects),
            None => Some(ViolationKind::PhantomEvent),
        };
        match kind {
            Some(kind) => violations.add(kind, format_args!("seq {seq} emitted {change:?}; call: {write:?}")),
            None => announced.push(Record { seq, change, at_ms, write }),
        }
    }

    let order = Order { answered, announced, final_seq: history.get_final_seq() };
    let mut last_record: Option<Record<'_>> = None;
    for record in order.list_all_records() {
        if let Some(earlier) = last_record.replace(record).filter(|earlier| earlier.seq == record.seq) {
            violations.add(ViolationKind::ConflictingSeq, format_args!("{earlier:?} and {record:?}"));
        }
    }
    order
}

fn build_answered_record((seq, write): (Seq, &Write)) -> Record<'_> {
    let at_ms = if let Outcome::Committed { at_ms, .. } = write.outcome { at_ms } else { 0 };
    Record { seq, change: write.change, at_ms, write: Some(write) }
}

/// Checks that the order respects real time and each client's own order, and that the final read
/// follows everything that was answered or delivered before it.
pub fn check_write_order(history: &History, Order { answered, .. }: &Order<'_>, violations: &mut Violations) {
    let mut last_seqs = HashMap::new();
    for (seq, write) in history.writes.iter().filter_map(|write| Some((write.outcome.get_seq()?, write))) {
        if let Some(earlier_seq) = last_seqs.insert(write.client, seq).filter(|earlier| *earlier > seq) {
            let description =
                format_args!("{write:?} precedes its client's earlier write, seq {earlier_seq}");
            violations.add(ViolationKind::WriteOrder, description);
        }
    }

    let mut last_sent: Option<&Write> = None;
    for (_, write) in answered {
        if let Some(later) = last_sent.filter(|later| history.is_before(write.received_us, later.sent_us)) {
            let description = format_args!("{later:?} precedes {write:?}, but was sent after its answer");
            violations.add(ViolationKind::WriteOrder, description);
        }
        last_sent = last_sent.filter(|other| other.sent_us > write.sent_us).or(Some(write));
    }

    let Some(oldest_page) = history.final_pages.iter().min_by_key(|page| page.seq) else { return };
    let deliveries = history.listeners.par_iter().flat_map_iter(|listener| listener.deliveries.iter());
    let newest_seen_seq = deliveries
        .map(|delivery| (delivery.position.seq, delivery.received_us))
        .chain(answered.par_iter().map(|(seq, write)| (*seq, write.received_us)))
        .filter_map(|(seq, received_us)| history.is_before(received_us, oldest_page.sent_us).then_some(seq))
        .max();
    if let Some(seq) = newest_seen_seq.filter(|seq| *seq > oldest_page.seq) {
        let final_seq = oldest_page.seq;
        let description = format_args!("a client saw seq {seq}, but the later final read is at {final_seq}");
        violations.add(ViolationKind::LostWrite, description);
    }
}

/// Checks that no node answered with, or emitted, a record that was made while it was cut off.
///
/// A record whose call was sent after the interval began is such a record, and so is every later one.
/// Older records may still arrive during the interval, because they can be on their way.
pub fn check_isolations(history: &History, order: &Order<'_>, violations: &mut Violations) {
    for isolation in &history.isolations {
        let is_new = |record: &Record<'_>| match (record.write, record.change) {
            (Some(write), _) => write.sent_us >= isolation.start_us,
            (None, Change::Expire(_, due_ms)) => due_ms * 1_000 >= isolation.start_us + MAX_CLOCK_SKEW_US,
            (None, _) => false,
        };
        let Some(first_new_seq) = order.list_records().find(is_new).map(|record| record.seq) else {
            continue;
        };
        let answers = history.writes.iter().filter_map(|write| {
            Some((write.client, write.node, write.received_us, write.outcome.get_seq()?))
        });
        let deliveries = history.listeners.iter().flat_map(|listener| {
            listener
                .deliveries
                .iter()
                .map(|delivery| (listener.client, delivery.node, delivery.received_us, delivery.position.seq))
        });
        for (client, node, received_us, seq) in answers.chain(deliveries) {
            let is_during = (isolation.start_us..isolation.end_us).contains(&received_us);
            if node == isolation.node && is_during && seq >= first_new_seq {
                let description = format_args!("client {client} got seq {seq} during {isolation:?}");
                violations.add(ViolationKind::ServedWhileIsolated, description);
            }
        }
    }
}
