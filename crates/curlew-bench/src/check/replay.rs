//! Replays the committed order on the model, and compares every answer with the state at its `seq`.

use std::fmt;

use curlew_types::{Position, Seq};
use foldhash::{HashMap, HashMapExt, HashSet};
use rayon::prelude::*;

use super::model::{CapturedResult, Model};
use super::order::{Order, Record};
use super::{ViolationKind, Violations};
use crate::app::{DriverId, JobId, Room};
use crate::dataset::Dataset;
use crate::history::{Change, ClientId, Digest, FinalPage, History, Outcome, Read, ReadTarget, Table, Write};
use crate::live_queries::model::{ExpectedResults, WatchModel};

/// The reads that are compared together, on all cores.
const READ_BATCH_SIZE: usize = 1 << 16;
const MAX_EVENTS_PER_CHANGE: u32 = 2;

/// A change that the model made. Its events differ only in their rooms and indexes.
#[derive(Clone, Copy, Debug)]
pub(crate) struct CommittedChange {
    pub seq: Seq,
    /// The hash of its events' name and data, or `None` if unseen changes may have affected them.
    pub hash: Option<u32>,
    pub cause: Cause,
}

/// The call or task that owes a delivery.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Cause {
    /// The call's scheduled send time, or the task's due time.
    pub scheduled_us: u64,
    /// The caller, or `None` for a task.
    pub caller: Option<ClientId>,
    /// Whether the call is `acceptJob`.
    pub is_accept: bool,
}

impl From<&Write> for Cause {
    fn from(write: &Write) -> Self {
        let is_accept = matches!(write.change, Change::Accept(..));
        Self { scheduled_us: write.scheduled_us, caller: Some(write.client), is_accept }
    }
}

/// Everything that the model emitted up to the final read.
#[derive(Default)]
pub(crate) struct EventLog {
    changes: Vec<CommittedChange>,
    /// Each room's events in order, as the index in `changes` times [`MAX_EVENTS_PER_CHANGE`], plus the event's index.
    rooms: HashMap<Room, Vec<u32>>,
    /// The changes of the calls that committed although their callers were not told so.
    pub unanswered_commits: HashSet<Change>,
    /// For each timeout that ran, its due time and its record's time.
    pub timeouts_ms: Vec<(u64, u64)>,
    /// The rooms whose listeners all got gap notices, so that their events may not all be known.
    pub unseen_rooms: HashSet<Room>,
    /// Empty unless the clients had watches.
    pub watch_results: ExpectedResults,
}

impl EventLog {
    /// Returns the events of `room` in order.
    pub fn list_events(&self, room: Room) -> impl Iterator<Item = (Position, &CommittedChange)> {
        self.rooms.get(&room).into_iter().flatten().map(|event_id| {
            let change = &self.changes[(event_id / MAX_EVENTS_PER_CHANGE) as usize];
            (Position { seq: change.seq, index: event_id % MAX_EVENTS_PER_CHANGE }, change)
        })
    }

    fn add_change(&mut self, change: CommittedChange, rooms: [Option<Room>; MAX_EVENTS_PER_CHANGE as usize]) {
        let first_event_id = u32::try_from(self.changes.len() * MAX_EVENTS_PER_CHANGE as usize)
            .expect("a history has fewer than 2^31 changes");
        self.changes.push(change);
        for (room, event_id) in rooms.into_iter().flatten().zip(first_event_id..) {
            self.rooms.entry(room).or_default().push(event_id);
        }
    }
}

/// A read whose comparison waits for a batch.
struct PendingRead<'a> {
    read: &'a Read,
    expected: CapturedResult,
    /// Whether the model had seen every change to its target.
    is_exact: bool,
}

struct Replay<'a> {
    dataset: &'a Dataset,
    pending_reads: Vec<PendingRead<'a>>,
    model: Model<'a>,
    watches: Option<WatchModel<'a>>,
    violations: &'a mut Violations,
    log: EventLog,
    unchecked_count: u64,
}

/// Returns the events that the records of `order` emit, and the number of comparisons that had to be skipped.
pub fn replay_records(
    dataset: &Dataset,
    history: &History,
    order: &Order<'_>,
    violations: &mut Violations,
) -> (EventLog, u64) {
    let changes = Vec::with_capacity(order.count_records());
    let log = EventLog { changes, unseen_rooms: find_unseen_rooms(history), ..EventLog::default() };
    let mut replay = Replay {
        dataset,
        pending_reads: Vec::new(),
        model: Model::new(dataset),
        watches: history.board_row_count.map(|row_count| WatchModel::new(dataset, row_count)),
        violations,
        log,
        unchecked_count: 0,
    };
    let mut reads: Vec<(Seq, &Read)> = history.reads.iter().map(|read| (read.seq, read)).collect();
    reads.par_sort_unstable_by_key(|(seq, _)| *seq);
    let mut pages: Vec<&FinalPage> = history.final_pages.iter().collect();
    pages.sort_unstable_by_key(|page| page.seq);

    let (mut reads, mut pages) = (reads.into_iter().peekable(), pages.into_iter().peekable());
    for record in order.list_records().map(Some).chain([None]) {
        let next_seq = record.map_or(Seq(u64::MAX), |record| record.seq);
        while let Some((_, read)) = reads.next_if(|(seq, _)| *seq < next_seq) {
            replay.check_read(read, history.seeded_seq);
        }
        let due_pages: Vec<_> = std::iter::from_fn(|| pages.next_if(|page| page.seq < next_seq)).collect();
        for page in list_differing_pages(&replay.model, &due_pages) {
            replay.check_final_page(page);
        }
        record.inspect(|record| replay.apply_record(record));
    }
    replay.compare_pending_reads();
    replay.check_due_timeouts(history.due_by_ms);
    replay.log.watch_results = replay.watches.as_ref().map(WatchModel::compute_results).unwrap_or_default();
    (replay.log, replay.unchecked_count)
}

fn find_unseen_rooms(history: &History) -> HashSet<Room> {
    let mut is_seen = HashMap::new();
    for listener in &history.listeners {
        for room in listener.rooms.iter().filter(|room| matches!(room, Room::Zone(_) | Room::Archive)) {
            *is_seen.entry(*room).or_insert(false) |=
                listener.gaps.iter().all(|gap| !gap.rooms.contains(room));
        }
    }
    is_seen.into_iter().filter_map(|(room, is_seen)| (!is_seen).then_some(room)).collect()
}

fn list_rows(page: &FinalPage) -> impl Iterator<Item = (ReadTarget, &Digest)> {
    let get_target = |id| match page.table {
        Table::Drivers => ReadTarget::Driver(DriverId(id)),
        Table::Jobs => ReadTarget::Job(id),
    };
    (page.first_id..).map(get_target).zip(&page.rows)
}

/// Returns those of `pages` that differ from `model`. Rebuilding 60 million rows needs every core.
fn list_differing_pages<'a>(model: &Model<'_>, pages: &[&'a FinalPage]) -> Vec<&'a FinalPage> {
    if pages.is_empty() {
        return Vec::new();
    }
    let differs =
        |page: &&FinalPage| list_rows(page).any(|(target, actual)| model.read_target(target) != *actual);
    pages.par_iter().copied().filter(differs).collect()
}

fn get_changed_row(change: Change) -> ReadTarget {
    match change {
        Change::Move(driver, _) => ReadTarget::Driver(driver),
        Change::Create(id)
        | Change::Accept(id, _)
        | Change::Complete(id, _)
        | Change::Expire(id, _)
        | Change::DeleteThrough(id) => ReadTarget::Job(id),
    }
}

impl<'a> Replay<'a> {
    /// Returns whether the model has seen every change to `target`.
    fn is_exact(&self, target: ReadTarget) -> bool {
        let unseen_rooms = &self.log.unseen_rooms;
        let is_zone_seen = |zone| !unseen_rooms.contains(&Room::Zone(zone));
        unseen_rooms.is_empty()
            || match target {
                ReadTarget::OpenJobs(zone) => is_zone_seen(zone),
                ReadTarget::Job(id) => self.model.get_job(id).is_some_and(|job| {
                    is_zone_seen(job.zone) && (job.phase.is_live() || !unseen_rooms.contains(&Room::Archive))
                }),
                ReadTarget::Driver(_) => false,
            }
    }

    /// Reports a difference between the model and the cluster, unless an unseen change may explain it.
    fn report_difference(
        &mut self,
        target: ReadTarget,
        kind: ViolationKind,
        description: fmt::Arguments<'_>,
    ) {
        if self.is_exact(target) {
            self.violations.add(kind, description);
        } else {
            self.unchecked_count += 1;
        }
    }

    fn check_read(&mut self, read: &'a Read, seeded_seq: Seq) {
        if read.seq < read.known_seq {
            self.violations.add(ViolationKind::StaleRead, format_args!("{read:?}"));
        }
        // A lagging node may rightly answer from a prefix that lacks some of the seeded rows.
        if read.seq >= seeded_seq {
            let (expected, is_exact) = (self.model.capture_result(read.target), self.is_exact(read.target));
            self.pending_reads.push(PendingRead { read, expected, is_exact });
        }
        if self.pending_reads.len() == READ_BATCH_SIZE {
            self.compare_pending_reads();
        }
    }

    fn compare_pending_reads(&mut self) {
        let differs =
            |pending: &PendingRead<'_>| pending.expected.compute_digest(self.dataset) != pending.read.result;
        let differing: Vec<_> = self.pending_reads.par_drain(..).filter(differs).collect();
        for PendingRead { read, expected, is_exact } in differing {
            if is_exact {
                let expected = expected.compute_digest(self.dataset);
                self.violations
                    .add(ViolationKind::WrongResult, format_args!("{read:?}, expected {expected:?}"));
            } else {
                self.unchecked_count += 1;
            }
        }
    }

    fn check_final_page(&mut self, page: &FinalPage) {
        for (target, actual) in list_rows(page) {
            let (expected, seq) = (self.model.read_target(target), page.seq);
            let description = format_args!("{target:?} is {actual:?} at seq {seq}, expected {expected:?}");
            // Unseen changes can only raise a revision, unless they delete the row.
            let may_be_deleted = actual.revision == 0 && self.log.unseen_rooms.contains(&Room::Archive);
            if actual.revision < expected.revision && !may_be_deleted {
                self.violations.add(ViolationKind::LostWrite, description);
            } else if *actual != expected {
                self.report_difference(target, ViolationKind::UnexplainedState, description);
            }
        }
    }

    fn check_due_timeouts(&mut self, due_by_ms: u64) {
        let live_jobs = self.model.list_live_jobs(JobId::MAX).map(|(id, job)| (*id, *job));
        for (id, job) in live_jobs.filter(|(_, job)| job.deadline_ms <= due_by_ms).collect::<Vec<_>>() {
            let description = format_args!("job {id} is still {job:?}, although it was due by {due_by_ms}");
            self.report_difference(ReadTarget::Job(id), ViolationKind::MissedTimeout, description);
        }
    }

    /// Returns the promise that committing `record`'s change in the current state breaks, if any.
    fn find_illegal_commit(&self, record: &Record<'_>) -> Option<ViolationKind> {
        match record.change {
            Change::Expire(_, due_ms) if record.at_ms < due_ms => Some(ViolationKind::EarlyTimeout),
            Change::Expire(id, due_ms) => {
                let pending = self.model.get_job(id).filter(|job| job.phase.is_live());
                (pending.map(|job| job.deadline_ms) != Some(due_ms)).then_some(ViolationKind::StaleTimeout)
            }
            Change::DeleteThrough(id) => {
                self.model.list_live_jobs(id).next().map(|_| ViolationKind::LostWrite)
            }
            Change::Accept(id, _) if self.model.get_job(id).is_some_and(|job| job.driver.is_some()) => {
                Some(ViolationKind::TwoDrivers)
            }
            change => self.model.find_rejection(change).map(|_| ViolationKind::WrongResult),
        }
    }

    fn apply_record(&mut self, record: &Record<'_>) {
        let Record { seq, change, at_ms, write } = *record;
        let target = get_changed_row(change);
        let job = if let ReadTarget::Job(id) = target { self.model.get_job(id) } else { None };
        let description = format_args!("{record:?} on {job:?}");
        let outcome = write.map(|write| write.outcome);
        if let Some(Outcome::Rejected { rejection, .. }) = outcome {
            if self.model.find_rejection(change) != Some(rejection) {
                self.report_difference(target, ViolationKind::UnjustifiedRejection, description);
            }
            return;
        }
        match self.find_illegal_commit(record) {
            // No unseen change can explain these two.
            Some(kind @ (ViolationKind::TwoDrivers | ViolationKind::EarlyTimeout)) => {
                self.violations.add(kind, description);
            }
            Some(kind) => self.report_difference(target, kind, description),
            None => {}
        }

        let due_ms = if let Change::Expire(_, due_ms) = change { Some(due_ms) } else { None };
        let task_cause = Cause { scheduled_us: due_ms.unwrap_or(at_ms) * 1_000, ..Cause::default() };
        let cause = write.map_or(task_cause, Cause::from);
        if let (Change::DeleteThrough(through), Some(watches)) = (change, &mut self.watches) {
            for (id, driver) in self.model.list_job_drivers(through) {
                watches.delete_job(seq, cause, id, driver);
            }
        }
        let Some(effects) = self.model.apply_change(change, write, at_ms) else { return };
        match outcome {
            Some(Outcome::Committed { row, .. }) if row != effects.row => {
                let description = format_args!("{record:?}, expected {:?}", effects.row);
                self.report_difference(target, ViolationKind::WrongResult, description);
            }
            Some(Outcome::Unknown) => drop(self.log.unanswered_commits.insert(change)),
            _ => {}
        }
        self.log.timeouts_ms.extend(due_ms.map(|due_ms| (due_ms, at_ms)));
        let hash = self.is_exact(target).then_some(effects.event_hash);
        self.log.add_change(CommittedChange { seq, hash, cause }, effects.rooms);
        self.update_watches(seq, cause, target);
    }

    /// Passes on the rows that the record `seq` has just changed: `target`, and a job's driver.
    fn update_watches(&mut self, seq: Seq, cause: Cause, target: ReadTarget) {
        let Some(watches) = &mut self.watches else { return };
        let driver = match target {
            ReadTarget::Job(id) if let Some(job) = self.model.get_job(id) => {
                watches.update_job(seq, cause, id, job);
                job.driver
            }
            ReadTarget::Driver(id) => Some(id),
            _ => None,
        };
        if let Some(id) = driver {
            watches.update_driver(seq, cause, id, self.model.get_driver(id));
        }
    }
}
