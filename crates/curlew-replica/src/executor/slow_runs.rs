//! Gives the workers to the entries that are too slow for the executor's thread, and decides when their results take a turn.
//!
//! No call may see an earlier time than a record before it. So a run gets a *lead*: a time at which it is expected to have
//! ended. If its result depends on that time, it waits until then, and takes its turn before any later record.
//!
//! After repeated conflicts, a run *reserves* what the last one read. Calls that write there wait for its result. So does a
//! task that writes there, and with it every later task, which keeps their order.

use std::rc::Rc;
use std::time::Duration;

use curlew_state::{Admission, Overlay, ReadSet, SerialCounts};
use curlew_types::Seq;
use curlew_types::limits::MAX_CALL_DURATION_MS;

use super::large_records::{MIN_LARGE_BYTES, estimate_record_time};
use super::pipeline::Step;
use super::profiles::Profiles;
use super::reruns::Reruns;
use super::runner::Inputs;
use super::table::{CallTable, Entry, EntryId, Resource, Work};
use super::worker::{RunRequest, SlowJob, SlowResult};
use crate::{ClockOffset, Output};

/// A result waits for its time if that is at most twice its duration and this much away. Otherwise another run is quicker.
const MIN_TIME_WAIT: Duration = Duration::from_millis(20);
/// A result waits this much longer for its time, if the estimate of cluster time has moved back.
const MAX_CLOCK_WAIT: Duration = Duration::from_millis(50);
/// The overlay keeps the writes of this many applied records to validate a result. An older one counts as a conflict.
const MAX_RETAINED_RECORDS: u64 = 1 << 18;
/// After a serial run, which delays all other work, that work has this many times as long.
const SERIAL_PAUSE_FACTOR: u32 = 3;
/// The least charge for a run, which covers its hand-offs between threads.
const MIN_CHARGED_TIME: Duration = Duration::from_micros(100);
/// A run that was measured as longer includes a pause of the process or a wait for memory, which predicts nothing.
pub(super) const MAX_RUN_TIME: Duration = Duration::from_millis(MAX_CALL_DURATION_MS);
/// The same for a job or a reservation, which also waits for a worker's thread, a commit or its result's time.
const MAX_JOB_TIME: Duration = MAX_RUN_TIME.saturating_mul(2);

struct Run {
    job_id: u64,
    /// `None` once the entry is gone. The worker is still busy.
    entry: Option<EntryId>,
    base_seq: Seq,
    started_at: Duration,
    lead: Duration,
}

/// A result that awaits its turn.
pub(super) struct FinishedRun {
    pub entry: EntryId,
    pub result: Box<SlowResult>,
    /// From the start of the job until the executor took its result.
    pub duration: Duration,
    pub has_lead: bool,
    /// The time of its turn is at least this.
    pub min_time_ms: u64,
    base_seq: Seq,
    /// Set if it finished before `min_time_ms`. It then waits for that time, but not past this deadline.
    deadline: Option<Duration>,
}

impl FinishedRun {
    /// Returns the duration to expect of another run.
    pub fn get_expected_duration(&self) -> Duration {
        self.duration.min(MAX_JOB_TIME)
    }

    fn is_due(&self, now: Duration, time_ms: u64) -> bool {
        self.deadline.is_none_or(|deadline| now >= deadline || time_ms >= self.min_time_ms)
    }
}

struct Reservation {
    entry: EntryId,
    reads: Rc<ReadSet>,
    started_at: Duration,
    /// The last record before it, until its run has started on a version with that record.
    awaited_seq: Option<Seq>,
    has_delayed_call: bool,
    has_delayed_task: bool,
}

/// What [`SlowRuns::start_run`] did.
pub(super) enum Start {
    Sent,
    /// The entry has lost its work, to another attempt or a cancellation, and takes its last turn at once.
    Obsolete(EntryId),
}

#[derive(Default)]
pub(super) struct SlowRuns {
    /// With 0, every call stays on the executor's thread.
    worker_count: usize,
    job_count: u64,
    runs: Vec<Run>,
    finished: Vec<FinishedRun>,
    reservation: Option<Reservation>,
    /// No reservation or serial run starts before this.
    next_exclusion_at: Duration,
    /// Whether a large result could not wait for bandwidth. No first run starts until there is some.
    has_excess_record: bool,
}

fn get_reruns(entry: &Entry) -> &Reruns {
    entry.reruns.as_ref().expect("only a slow entry waits for a worker")
}

impl SlowRuns {
    pub fn new(worker_count: usize) -> Self {
        Self { worker_count, ..Self::default() }
    }

    pub fn has_workers(&self) -> bool {
        self.worker_count > 0
    }

    /// Returns the entries that are on a worker, or whose results await their turns.
    pub fn list_entries(&self) -> impl Iterator<Item = EntryId> {
        self.runs.iter().filter_map(|run| run.entry).chain(self.finished.iter().map(|run| run.entry))
    }

    /// Returns what no other work may write to now.
    pub fn get_reservation(&self) -> Option<&Rc<ReadSet>> {
        self.reservation.as_ref().map(|reservation| &reservation.reads)
    }

    /// Notes that a call, or with `is_task` a task, waits for the end of the reservation.
    pub fn record_delay(&mut self, is_task: bool) {
        let reservation = self.reservation.as_mut().expect("only a reservation delays work");
        *if is_task { &mut reservation.has_delayed_task } else { &mut reservation.has_delayed_call } = true;
    }

    /// Returns whether no task may take its first turn.
    pub fn are_tasks_suspended(&self) -> bool {
        self.reservation.as_ref().is_some_and(|reservation| reservation.has_delayed_task)
    }

    /// Ends the reservation if it is that of `entry`. Any work that it has delayed then has as long.
    fn end_reservation(&mut self, now: Duration, entry: EntryId) {
        if let Some(reservation) = self.reservation.take_if(|reservation| reservation.entry == entry)
            && (reservation.has_delayed_call || reservation.has_delayed_task)
        {
            self.next_exclusion_at = now + now.saturating_sub(reservation.started_at).min(MAX_JOB_TIME);
        }
    }

    /// Notes that a serial run has just delayed other work by `delay`.
    pub fn record_serial_run(&mut self, now: Duration, delay: Duration) {
        self.next_exclusion_at = now + delay * SERIAL_PAUSE_FACTOR;
    }

    /// Schedules the next entry that delays other work, if it may start and it runs serially exactly if `is_serial`.
    pub fn pop_exclusive(&self, now: Duration, table: &mut CallTable, is_serial: bool) -> Option<EntryId> {
        let may_start = get_reruns(table.peek_entry(Resource::Exclusion)?).get_reservation().is_none()
            == is_serial
            && self.reservation.is_none()
            && now >= self.next_exclusion_at
            && table.count_queued(Resource::ReservedKeys) == 0;
        may_start.then(|| table.pop_entry(now, Resource::Exclusion))?
    }

    /// Schedules the entry that a worker is to run next, if one is free.
    fn pop_runnable(
        &mut self,
        now: Duration,
        time_ms: u64,
        overlay: &Overlay,
        table: &mut CallTable,
    ) -> Option<EntryId> {
        // The limit counts the results that wait for the executor's thread, and so bounds them.
        let busy_count =
            self.runs.len() + self.finished.iter().filter(|run| run.is_due(now, time_ms)).count();
        let free_count = self.worker_count.checked_sub(busy_count).filter(|count| *count > 0)?;
        if let Some(entry) = self.pop_exclusive(now, table, false) {
            self.reservation = get_reruns(&table[entry]).get_reservation().map(|reads| Reservation {
                entry,
                reads: Rc::clone(reads),
                started_at: now,
                awaited_seq: Some(overlay.last_seq()),
                has_delayed_call: false,
                has_delayed_task: false,
            });
            table.set_running(entry, true);
        }
        if let Some(Reservation { entry, awaited_seq: awaited_seq @ Some(_), .. }) = &mut self.reservation {
            return awaited_seq.take_if(|seq| *seq <= overlay.base().seq()).map(|_| *entry);
        }
        let reruns = get_reruns(table.peek_entry(Resource::Worker)?);
        // More first runs would only lengthen the queue of those that must delay other work.
        let is_congested =
            table.count_queued(Resource::Exclusion) / 2 >= free_count || self.has_excess_record;
        let is_ready =
            reruns.min_base_seq <= overlay.base().seq() && !(is_congested && reruns.is_first_run());
        is_ready.then(|| table.pop_entry(now, Resource::Worker))?
    }

    /// Sends the next entry to a worker, if one is free.
    pub fn start_run(
        &mut self,
        step: &mut Step<'_>,
        table: &mut CallTable,
        profiles: &Profiles,
    ) -> Option<Start> {
        self.has_excess_record =
            self.has_excess_record && !step.pipeline.large_records.has_capacity(step.now);
        let overlay = &step.pipeline.overlay;
        let (base, time_ms) = (overlay.base(), step.time_ms.max(overlay.time_ms()));
        let id = self.pop_runnable(step.now, time_ms, overlay, table)?;
        let entry = &mut table[id];
        let (is_obsolete, start_ms, recurrence_ms) = match &entry.work {
            Work::Call(received) => {
                let admission = overlay.admit_call(&received.mutation.as_origin(), time_ms);
                (matches!(admission, Admission::AlreadyExecuted | Admission::Expired), time_ms, None)
            }
            // The estimate of cluster time may have moved back since the task was due.
            Work::Task(task) => (
                overlay.get_runnable_handler(&task.position).is_none(),
                time_ms.max(task.position.get_run_at_ms()),
                overlay.find_next_occurrence_ms(&task.position),
            ),
        };
        if is_obsolete {
            table.set_running(id, false);
            self.end_reservation(step.now, id);
            return Some(Start::Obsolete(id));
        }
        self.job_count += 1;
        let profile = profiles.get_profile(entry.profile.expect("only work with a profile is slow"));
        let reruns = entry.reruns.get_or_insert_default();
        let time_to_recurrence =
            recurrence_ms.map(|due_ms| Duration::from_millis(due_ms.saturating_sub(start_ms)));
        let lead = reruns.compute_lead(profile.get_timed_duration(), time_to_recurrence);
        let first_start_ms = start_ms.min(*reruns.first_start_ms.get_or_insert(start_ms));
        let has_reservation = reruns.get_reservation().is_some();
        let inputs = Inputs {
            time_ms: match entry.work {
                // The version was current at this time, which follows the call's arrival. So a refusal needs no validation.
                Work::Call(_) if lead.is_zero() => entry.inputs.time_ms.max(base.time_ms()),
                _ => start_ms + lead.as_millis() as u64,
            },
            may_catch_up: profile.may_catch_up(&entry.work, first_start_ms),
            ..entry.inputs
        };
        let prediction = (overlay.predict_turn(0, &SerialCounts::default(), &SerialCounts::default()))
            .set_slow_run(self.job_count, first_start_ms);
        let request = RunRequest::new(entry, inputs, prediction);
        let job = SlowJob { id: self.job_count, has_reservation, base: base.clone(), request };
        step.outbox.push(Output::SpeculationWorker(job.into()));
        self.runs.push(Run {
            job_id: self.job_count,
            entry: Some(id),
            base_seq: base.seq(),
            started_at: step.now,
            lead,
        });
        table.set_running(id, true);
        Some(Start::Sent)
    }

    pub fn finish_run(&mut self, now: Duration, result: Box<SlowResult>, table: &mut CallTable) {
        let run = self.runs.extract_if(.., |run| run.job_id == result.job_id).next();
        let Some(Run { entry: Some(entry), base_seq, started_at, lead, .. }) = run else { return };
        let duration = now.saturating_sub(started_at);
        let wait = lead.saturating_sub(duration);
        // A failure that has no speculation cannot miss its time.
        let may_wait = if result.speculation.is_some() {
            wait <= duration * 2 + MIN_TIME_WAIT
        } else {
            !result.is_refusal()
        };
        let min_time_ms = result.required_time_ms.filter(|_| may_wait);
        let deadline = (min_time_ms.is_some() && !wait.is_zero()).then_some(now + wait + MAX_CLOCK_WAIT);
        // The worker's own measurement leaves out the stalls of this thread and of the process.
        let charged_time = result.run_time.clamp(MIN_CHARGED_TIME, MAX_RUN_TIME)
            + estimate_record_time(result.get_record_bytes());
        table.charge_flows(Resource::Worker, table[entry].flow_ids, charged_time);
        let (has_lead, min_time_ms) = (!lead.is_zero(), min_time_ms.unwrap_or(0));
        self.finished.push(FinishedRun {
            entry,
            result,
            duration,
            has_lead,
            min_time_ms,
            base_seq,
            deadline,
        });
    }

    /// Returns `time_ms`, or the earlier time for which a result waits. No record may pass that.
    pub fn limit_time_ms(&self, time_ms: u64) -> u64 {
        self.finished
            .iter()
            .filter(|run| run.deadline.is_some())
            .map(|run| run.min_time_ms)
            .fold(time_ms, u64::min)
    }

    /// Removes the next result that is to take a turn at cluster time `time_ms`. It has a large record only if there is
    /// bandwidth for that, or if it would otherwise miss its time.
    pub fn pop_finished(
        &mut self,
        step: &Step<'_>,
        time_ms: u64,
        table: &mut CallTable,
    ) -> Option<FinishedRun> {
        let is_excess = |run: &FinishedRun| {
            run.result.get_record_bytes() >= MIN_LARGE_BYTES
                && !step.pipeline.large_records.has_capacity(step.now)
        };
        let ready_runs = (self.finished.iter().enumerate())
            .filter(|(_, run)| run.is_due(step.now, time_ms) && (run.min_time_ms > 0 || !is_excess(run)));
        // Those that depend on no time go last.
        let (index, _) = ready_runs.min_by_key(|(_, run)| run.min_time_ms.wrapping_sub(1))?;
        let run = self.finished.remove(index);
        self.has_excess_record |= is_excess(&run);
        self.end_reservation(step.now, run.entry);
        table.set_running(run.entry, false);
        Some(run)
    }

    /// Returns when, after `now`, a result may take a turn or a run may start even without an input.
    pub fn get_next_wake_time(&self, now: Duration, clock: ClockOffset) -> Option<Duration> {
        let due_times = self
            .finished
            .iter()
            .filter_map(|run| Some(run.deadline?.min(clock.to_monotonic(run.min_time_ms))));
        due_times.chain([self.next_exclusion_at]).filter(|time| *time > now).min()
    }

    /// Returns the oldest version whose results are to be validated once `applied_seq` is applied.
    pub fn get_oldest_base_seq(&self, applied_seq: Seq) -> Option<Seq> {
        let running_seqs = self.runs.iter().filter(|run| run.entry.is_some()).map(|run| run.base_seq);
        let seqs = running_seqs.chain(self.finished.iter().map(|run| run.base_seq));
        seqs.filter(|seq| seq.0 + MAX_RETAINED_RECORDS > applied_seq.0).min()
    }

    /// Forgets every entry, because the overlay is dropped. No result of a running worker is used.
    pub fn cancel_all(&mut self) {
        self.runs.iter_mut().for_each(|run| run.entry = None);
        self.finished.clear();
        self.reservation = None;
        self.next_exclusion_at = Duration::ZERO;
    }
}
