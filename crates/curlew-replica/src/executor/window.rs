//! The entries whose order and time are decided, and that the executor has yet to reach.
//!
//! Without a backlog it holds one entry, which runs at once. The entries of a backlog are offered to the
//! speculation workers. See `journal/parallel-execution.md`.

use std::collections::VecDeque;
use std::time::Duration;

use curlew_btree::{prefetch_spare_capacity, prefetch_value};
use curlew_state::{SerialCounts, Speculation};
use curlew_types::Seq;

use super::pipeline::Step;
use super::profiles::Profile;
use super::table::{CallTable, Entry, EntryId};
use super::worker::{JobHandle, RunRequest};
use crate::Output;

pub(super) const MAX_ITEM_COUNT: usize = 1024;
/// The window is in arrival order, so it holds only the work that the executor alone would do in this time.
const MAX_RUN_TIME: Duration = Duration::from_millis(8);
/// An item that has waited this long is behind slower work than was predicted, and its time is stale.
const MAX_ITEM_AGE: Duration = Duration::from_millis(25);
/// A long backlog is divided into about this many jobs. In a virtual machine, waking a worker costs as much as ten commits.
const MAX_JOB_COUNT: u32 = 8;
/// A node's executor finishes a shorter burst within a round, and a speculation costs about twice the CPU time of a run.
const NODE_MIN_LEAD: Duration = Duration::from_micros(1_500);

/// When calls and tasks are offered to the speculation workers. The simulator lowers the times.
#[derive(Clone, Copy, Debug)]
pub struct SpeculationConfig {
    /// The work that must be ahead of an item. It is about the time that a worker takes to wake and start.
    pub min_lead: Duration,
    /// The least work in one job. Waking a worker costs the executor several microseconds.
    pub min_job_time: Duration,
    /// The workers that may run slow calls at once. With 0, every call stays on the executor's thread.
    pub slow_worker_count: usize,
    /// After this many slow calls of a procedure in a row by one caller, that caller's next call goes to a worker without a trial.
    pub max_slow_trial_count: u8,
}

impl Default for SpeculationConfig {
    fn default() -> Self {
        Self {
            min_lead: Duration::from_micros(150),
            min_job_time: Duration::from_micros(300),
            slow_worker_count: 1,
            max_slow_trial_count: 3,
        }
    }
}

impl SpeculationConfig {
    /// Returns the settings of a node with `worker_count` workers, which may be 0.
    pub fn for_workers(worker_count: usize) -> Self {
        match worker_count {
            0 => Self { min_lead: Duration::MAX, slow_worker_count: 0, ..Self::default() },
            // Slow calls leave some workers to the others.
            _ => Self {
                min_lead: NODE_MIN_LEAD,
                slow_worker_count: (worker_count * 3 / 4).max(1),
                ..Self::default()
            },
        }
    }
}

pub(super) struct Item {
    pub id: EntryId,
    /// The predicted run time that its caller was charged when it entered.
    pub charged_time: Duration,
    entered_at: Duration,
    /// The offers of `jobs`, followed by `unsent_offers`, are those of the offered items in their order.
    is_offered: bool,
    run_time: Duration,
    /// The serial keys that it is predicted to take.
    serial_counts: SerialCounts,
}

impl Item {
    pub fn new(id: EntryId, charged_time: Duration, entered_at: Duration) -> Self {
        let (run_time, serial_counts) = Default::default();
        Self { id, charged_time, entered_at, is_offered: false, run_time, serial_counts }
    }
}

#[derive(Default)]
pub(super) struct Window {
    /// `None` if the host runs no workers.
    config: Option<SpeculationConfig>,
    items: VecDeque<Item>,
    /// The predicted run time of `items`.
    run_time: Duration,
    /// The predicted serial keys of `items`.
    serial_counts: SerialCounts,
    /// The offers of the next job, and their predicted run time.
    unsent_offers: Vec<RunRequest>,
    unsent_time: Duration,
    /// The first of `unsent_offers` that the executor has already reached.
    taken_unsent_count: usize,
    jobs: VecDeque<JobHandle>,
    /// The jobs that have no offer left. They leave with the next job, so that this thread frees no worker's result.
    passed_jobs: Vec<JobHandle>,
    /// The next items that enter one at a time, and are not offered.
    unoffered_count: usize,
}

impl Window {
    pub fn new(config: SpeculationConfig) -> Self {
        Self { config: Some(config), ..Self::default() }
    }

    pub fn len(&self) -> usize {
        self.items.len()
    }

    pub fn is_full(&self) -> bool {
        let max_count = if self.config.is_some() && self.unoffered_count == 0 { MAX_ITEM_COUNT } else { 1 };
        self.items.len() >= max_count || self.run_time >= MAX_RUN_TIME
    }

    pub fn is_stale(&self, now: Duration) -> bool {
        self.items.front().is_some_and(|item| now >= item.entered_at + MAX_ITEM_AGE)
    }

    pub fn get_first_id(&self) -> Option<EntryId> {
        self.items.front().map(|item| item.id)
    }

    pub fn get_last_id(&self) -> Option<EntryId> {
        self.items.back().map(|item| item.id)
    }

    /// Returns the version that the oldest job reads.
    pub fn get_oldest_base_seq(&self) -> Option<Seq> {
        self.jobs.front().map(JobHandle::get_base_seq)
    }

    /// Adds `item`, which names `entry`, and returns whether that completed a job for the workers.
    pub fn push_back(
        &mut self,
        step: &mut Step<'_>,
        mut item: Item,
        entry: &Entry,
        profile: Option<&mut Profile>,
    ) -> bool {
        // Nothing enters behind work of unknown length, such as a deploy or a procedure's first call.
        item.run_time = profile.as_ref().and_then(|profile| profile.run_time).unwrap_or(MAX_RUN_TIME);
        item.serial_counts =
            profile.as_ref().map(|profile| profile.serial_counts.clone()).unwrap_or_default();
        let (overlay, config) = (&step.pipeline.overlay, self.config.as_ref());
        item.is_offered = config.is_some_and(|config| self.run_time >= config.min_lead)
            && item.run_time < MAX_RUN_TIME
            && self.unoffered_count == 0
            && profile.is_some_and(Profile::should_offer);
        if item.is_offered {
            self.unsent_time += item.run_time;
            let prediction = overlay.predict_turn(self.items.len(), &self.serial_counts, &item.serial_counts);
            self.unsent_offers.push(RunRequest::new(entry, entry.inputs, prediction));
            prefetch_spare_capacity(&self.unsent_offers, 1);
        }
        self.run_time += item.run_time;
        item.serial_counts
            .list_counts()
            .for_each(|(table, count)| self.serial_counts.add_count(table, count));
        let has_job = item.is_offered
            && config.is_some_and(|config| {
                self.unsent_time >= config.min_job_time && self.unsent_time * MAX_JOB_COUNT >= self.run_time
            });
        self.items.push_back(item);
        if has_job {
            self.unsent_time = Duration::ZERO;
            let capacity = self.unsent_offers.len().next_power_of_two();
            let offers = std::mem::replace(&mut self.unsent_offers, Vec::with_capacity(capacity));
            let (taken_count, passed_jobs) =
                (std::mem::take(&mut self.taken_unsent_count), std::mem::take(&mut self.passed_jobs));
            let (handle, job) = JobHandle::new(overlay.base().clone(), offers, taken_count, passed_jobs);
            self.jobs.push_back(handle);
            step.outbox.push(Output::SpeculationWorker(job));
        }
        has_job
    }

    /// Puts `id` ahead of the next item. Its time must not be after that item's.
    pub fn push_front(&mut self, id: EntryId) {
        // Items that entered behind the delayed one would only be returned with it, and lose their turns of the rotation.
        self.unoffered_count += usize::from(self.unoffered_count > 0);
        self.items.push_front(Item::new(id, Duration::ZERO, self.items[0].entered_at));
    }

    /// Removes the next item. If a worker has finished it, it also returns that result. [`Self::finish_item`] must follow.
    pub fn pop_item(&mut self, table: &CallTable) -> Option<(Item, Option<&Option<Speculation>>)> {
        let item = self.items.pop_front()?;
        self.run_time -= item.run_time;
        self.unoffered_count = self.unoffered_count.saturating_sub(1);
        item.serial_counts
            .list_counts()
            .for_each(|(table, count)| self.serial_counts.add_count(table, -count));
        if item.is_offered && self.jobs.is_empty() {
            self.taken_unsent_count += 1;
            if 2 * self.taken_unsent_count >= self.unsent_offers.len() {
                self.unsent_offers.drain(..std::mem::take(&mut self.taken_unsent_count));
            }
            self.unsent_time -= item.run_time;
        }
        self.prefetch_calls(table);
        let result = self.jobs.front().filter(|_| item.is_offered).and_then(JobHandle::take_offer);
        self.jobs.front().inspect(|job| job.prefetch_results());
        Some((item, result))
    }

    /// Starts to load the next calls from other cores' caches, one level of pointers in each turn.
    fn prefetch_calls(&self, table: &CallTable) {
        let get_call = |index| {
            let item: &Item = self.items.get(index)?;
            Some((&*table[item.id].get_call()?.mutation, item.is_offered))
        };
        self.items.get(6).inspect(|item| prefetch_value(*item));
        self.items.get(3).inspect(|item| table.prefetch_entry(item.id));
        get_call(2).inspect(|(call, _)| prefetch_value(*call));
        get_call(1).inspect(|(call, _)| call.prefetch_names());
        get_call(0).inspect(|(call, is_offered)| call.prefetch_inputs(!is_offered));
    }

    /// Releases the result of the item that was popped last.
    pub fn finish_item(&mut self) {
        self.passed_jobs.extend(self.jobs.pop_front_if(|job| job.is_passed()));
        // They pin their versions, and no job may follow for long.
        if self.jobs.is_empty() {
            self.passed_jobs.clear();
        }
    }

    /// Cancels the jobs, and returns the entries in their order.
    ///
    /// As many items then run without the workers. If waking them made the window stale, another full one would go stale too.
    pub fn take_entries(&mut self) -> impl DoubleEndedIterator<Item = EntryId> + use<> {
        let empty = Self { config: self.config, unoffered_count: self.items.len(), ..Self::default() };
        std::mem::replace(self, empty).items.into_iter().map(|item| item.id)
    }
}
