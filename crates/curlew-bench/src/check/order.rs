//! Rebuilds the committed order from replies and events, and checks it against real time.

use curlew_types::Seq;
use foldhash::{HashMap, HashMapExt, HashSet, HashSetExt};
use rayon::prelude::*;

use super::{ViolationKind, Violations};
use crate::history::{Change, History, Outcome, Write};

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

/// Returns the records up to the final read, in order.
pub fn rebuild_order<'a>(history: &'a History, violations: &mut Violations) -> Vec<Record<'a>> {
    let mut records: Vec<Record<'a>> = history.writes.iter().filter_map(build_answered_record).collect();
    let writes: HashMap<Change, &Write> = history.writes.iter().map(|write| (write.change, write)).collect();
    let mut announced: Vec<_> =
        history.events.iter().map(|event| (event.position.seq, event.change, event.at_ms)).collect();
    announced.par_sort_unstable();
    announced.dedup_by_key(|(seq, change, _)| (*seq, *change));

    let mut resolved_unknowns = HashSet::new();
    for (seq, change, at_ms) in announced {
        let write = writes.get(&change).copied();
        let kind = match write.map(|write| write.outcome) {
            Some(Outcome::Committed { seq: answered_seq, .. }) if answered_seq == seq => continue,
            Some(Outcome::Unknown) if resolved_unknowns.insert(change) => None,
            None if matches!(change, Change::Expire(..) | Change::DeleteThrough(_)) => None,
            Some(Outcome::Committed { .. } | Outcome::Unknown) => Some(ViolationKind::DuplicateEffect),
            Some(Outcome::Rejected { .. } | Outcome::Refused) => Some(ViolationKind::RefusedCallHasEffects),
            None => Some(ViolationKind::PhantomEvent),
        };
        match kind {
            Some(kind) => violations.add(kind, format_args!("seq {seq} emitted {change:?}; call: {write:?}")),
            None => records.push(Record { seq, change, at_ms, write }),
        }
    }

    records.par_sort_unstable_by_key(|record| record.seq);
    for pair in records.windows(2).filter(|pair| pair[0].seq == pair[1].seq) {
        violations.add(ViolationKind::ConflictingSeq, format_args!("{:?} and {:?}", pair[0], pair[1]));
    }
    let final_seq = history.get_final_seq();
    records.retain(|record| record.seq <= final_seq);
    records
}

fn build_answered_record(write: &Write) -> Option<Record<'_>> {
    let at_ms = if let Outcome::Committed { at_ms, .. } = write.outcome { at_ms } else { 0 };
    Some(Record { seq: write.outcome.get_seq()?, change: write.change, at_ms, write: Some(write) })
}

/// Checks that the order respects real time and each client's own order, and that the final read
/// follows everything that was answered or delivered before it.
pub fn check_write_order(history: &History, violations: &mut Violations) {
    let mut answered: Vec<(Seq, &Write)> =
        history.writes.iter().filter_map(|write| Some((write.outcome.get_seq()?, write))).collect();

    let mut last_seqs = HashMap::new();
    for (seq, write) in &answered {
        if let Some(earlier_seq) = last_seqs.insert(write.client, *seq).filter(|earlier| earlier > seq) {
            let description =
                format_args!("{write:?} precedes its client's earlier write, seq {earlier_seq}");
            violations.add(ViolationKind::WriteOrder, description);
        }
    }

    answered.par_sort_unstable_by_key(|(seq, _)| *seq);
    let mut last_sent: Option<&Write> = None;
    for (_, write) in &answered {
        if let Some(later) = last_sent.filter(|later| history.is_before(write.received_us, later.sent_us)) {
            let description = format_args!("{later:?} precedes {write:?}, but was sent after its answer");
            violations.add(ViolationKind::WriteOrder, description);
        }
        last_sent = last_sent.filter(|other| other.sent_us > write.sent_us).or(Some(write));
    }

    let Some(oldest_page) = history.final_pages.iter().min_by_key(|page| page.seq) else { return };
    let deliveries = history.listeners.par_iter().flat_map_iter(|listener| &listener.deliveries);
    let newest_seen_seq = deliveries
        .map(|delivery| (history.events[delivery.event_index as usize].position.seq, delivery.received_us))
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
pub fn check_isolations(history: &History, records: &[Record<'_>], violations: &mut Violations) {
    for isolation in &history.isolations {
        let is_new = |record: &&Record<'_>| match (record.write, record.change) {
            (Some(write), _) => write.sent_us >= isolation.start_us,
            (None, Change::Expire(_, due_ms)) => due_ms * 1_000 >= isolation.start_us + MAX_CLOCK_SKEW_US,
            (None, _) => false,
        };
        let Some(first_new_seq) = records.iter().find(is_new).map(|record| record.seq) else { continue };
        let answers = history.writes.iter().filter_map(|write| {
            Some((write.client, write.node, write.received_us, write.outcome.get_seq()?))
        });
        let deliveries = history.listeners.iter().flat_map(|listener| {
            listener.deliveries.iter().map(|delivery| {
                let seq = history.events[delivery.event_index as usize].position.seq;
                (listener.client, delivery.node, delivery.received_us, seq)
            })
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
