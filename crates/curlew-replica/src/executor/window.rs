//! The calls and tasks whose order and time are decided, and that the executor has yet to reach.
//!
//! Without a backlog it holds one item, which runs at once. The items of a backlog are offered to the
//! speculation workers. See `journal/parallel-execution.md`.

use std::collections::VecDeque;
use std::time::Duration;

use curlew_btree::prefetch_value;
use curlew_queue::{Caller, FlowIds, QueueItem};
use curlew_state::{Overlay, SerialCounts};
use curlew_types::Seq;

use super::blame::WorkId;
use super::profiles::{Profile, ProfileId};
use super::runner::Inputs;
use super::speculation::{Attempt, JobHandle, Offer, OfferedWork, prefetch_attempts};
use super::task_selector::SelectedTask;
use crate::{Mutation, Outbox, Output, ReceivedMutation};

pub(super) const MAX_ITEM_COUNT: usize = 1024;
/// The window is in arrival order, so it holds only the work that the executor alone would do in this time.
const MAX_RUN_TIME: Duration = Duration::from_millis(8);
/// An item that has waited this long is behind slower work than was predicted, and its time is stale.
const MAX_ITEM_AGE: Duration = Duration::from_millis(25);
/// A long backlog is divided into about this many jobs. In a virtual machine, waking a worker costs as much as ten commits.
const MAX_JOB_COUNT: u32 = 8;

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

#[derive(Clone)]
pub(super) enum Work {
    Call(ReceivedMutation),
    Task(SelectedTask),
}

impl Work {
    /// Returns `None` for a task.
    pub fn get_flow_ids(&self) -> Option<FlowIds> {
        if let Self::Call(queued) = self { Some(queued.summary.flow_ids) } else { None }
    }

    /// A task has an anonymous caller.
    pub fn get_caller(&self) -> &Caller {
        if let Self::Call(queued) = self { queued.get_caller() } else { &None }
    }

    pub fn get_id(&self) -> WorkId {
        match self {
            Self::Call(queued) => WorkId::from_call(&queued.mutation),
            Self::Task(task) => WorkId::from_task(&task.position),
        }
    }

    pub fn share_with_worker(&mut self) -> OfferedWork {
        match self {
            Self::Call(queued) => OfferedWork::Call(queued.share_mutation()),
            Self::Task(task) => OfferedWork::Task(task.position.clone()),
        }
    }
}

pub(super) struct Item {
    pub work: Work,
    pub inputs: Inputs,
    pub profile: Option<ProfileId>,
    /// The predicted run time that its caller was charged when it entered.
    pub charged_time: Duration,
    pub entered_at: Duration,
}

struct Entry {
    item: Item,
    /// The offers of `jobs`, followed by `unsent_offers`, are those of the offered entries in their order.
    is_offered: bool,
    run_time: Duration,
    /// The serial keys that it is predicted to take.
    serial_counts: SerialCounts,
}

#[derive(Default)]
pub(super) struct Window {
    /// `None` if the host runs no workers.
    pub config: Option<SpeculationConfig>,
    entries: VecDeque<Entry>,
    /// The predicted run time of `entries`.
    run_time: Duration,
    /// The predicted serial keys of `entries`.
    serial_counts: SerialCounts,
    /// The offers of the next job, and their predicted run time.
    unsent_offers: VecDeque<Offer>,
    unsent_time: Duration,
    jobs: VecDeque<JobHandle>,
    /// The jobs that have no offer left. They leave with the next job, so that this thread frees no worker's result.
    passed_jobs: Vec<JobHandle>,
    /// Whether the item that was popped last is the last taken offer of the first job.
    has_popped_offer: bool,
    /// The next items that enter one at a time, and are not offered.
    unoffered_count: usize,
}

impl Window {
    pub fn new(config: SpeculationConfig) -> Self {
        Self { config: Some(config), ..Self::default() }
    }

    pub fn len(&self) -> usize {
        self.entries.len()
    }

    pub fn is_full(&self) -> bool {
        let max_count = if self.config.is_some() && self.unoffered_count == 0 { MAX_ITEM_COUNT } else { 1 };
        self.entries.len() >= max_count || self.run_time >= MAX_RUN_TIME
    }

    pub fn is_stale(&self, now: Duration) -> bool {
        self.peek().is_some_and(|item| now >= item.entered_at + MAX_ITEM_AGE)
    }

    pub fn peek(&self) -> Option<&Item> {
        self.entries.front().map(|entry| &entry.item)
    }

    /// Returns whether an item is an attempt of `mutation`.
    pub fn has_attempt(&self, mutation: &Mutation) -> bool {
        self.entries.iter().any(|entry| match &entry.item.work {
            Work::Call(ReceivedMutation { mutation: other, .. }) => {
                other.call_id == mutation.call_id && other.auth.subject == mutation.auth.subject
            }
            Work::Task(_) => false,
        })
    }

    /// Returns the version that the oldest job reads.
    pub fn get_oldest_base_seq(&self) -> Option<Seq> {
        self.jobs.front().map(JobHandle::get_base_seq)
    }

    /// Adds `item` at the back, and returns whether that completed a job for the workers.
    pub fn push_back(
        &mut self,
        mut item: Item,
        profile: Option<&mut Profile>,
        overlay: &Overlay,
        outbox: &mut Outbox,
    ) -> bool {
        // A record's time is never before its predecessor's, and a speculation must know its record's time.
        let last_time_ms = self.entries.back().map_or(0, |entry| entry.item.inputs.time_ms);
        item.inputs.time_ms = item.inputs.time_ms.max(last_time_ms).max(overlay.time_ms());
        // Nothing enters behind work of unknown length, such as a deploy or a procedure's first call.
        let run_time = profile.as_ref().and_then(|profile| profile.run_time).unwrap_or(MAX_RUN_TIME);
        let serial_counts = profile.as_ref().map(|profile| profile.serial_counts.clone()).unwrap_or_default();
        let is_offered = self.config.is_some_and(|config| self.run_time >= config.min_lead)
            && run_time < MAX_RUN_TIME
            && self.unoffered_count == 0
            && profile.is_some_and(Profile::should_offer);
        if is_offered {
            self.unsent_time += run_time;
            self.unsent_offers.push_back(Offer {
                work: item.work.share_with_worker(),
                inputs: item.inputs,
                prediction: overlay.predict_turn(self.entries.len(), &self.serial_counts, &serial_counts),
                attempt: Default::default(),
            });
        }
        self.run_time += run_time;
        serial_counts.list_counts().for_each(|(table, count)| self.serial_counts.add_count(table, count));
        self.entries.push_back(Entry { item, is_offered, run_time, serial_counts });

        let has_job = is_offered
            && self.config.is_some_and(|config| {
                self.unsent_time >= config.min_job_time.max(self.run_time / MAX_JOB_COUNT)
            });
        if has_job {
            self.unsent_time = Duration::ZERO;
            let (handle, job) = JobHandle::new(
                overlay.base().clone(),
                self.unsent_offers.drain(..).collect(),
                std::mem::take(&mut self.passed_jobs),
            );
            self.jobs.push_back(handle);
            outbox.push(Output::SpeculationWorker(job));
        }
        has_job
    }

    /// Makes `item` the next. Its time must not be after that of the item behind it.
    pub fn push_front(&mut self, item: Item) {
        self.entries.push_front(Entry {
            item,
            is_offered: false,
            run_time: Duration::ZERO,
            serial_counts: SerialCounts::default(),
        });
    }

    /// Removes the next item. [`Self::finish_item`] must follow.
    pub fn pop(&mut self) -> Option<Item> {
        let Entry { item, is_offered, run_time, serial_counts } = self.entries.pop_front()?;
        self.run_time -= run_time;
        self.unoffered_count = self.unoffered_count.saturating_sub(1);
        serial_counts.list_counts().for_each(|(table, count)| self.serial_counts.add_count(table, -count));
        if is_offered && let Some(job) = self.jobs.front() {
            job.take_offer();
            self.has_popped_offer = true;
            prefetch_attempts(self.jobs.iter().flat_map(JobHandle::list_offers));
        } else if is_offered {
            self.unsent_offers.pop_front();
            self.unsent_time -= run_time;
        }
        self.prefetch_calls();
        Some(item)
    }

    /// Starts to load the next calls from other cores' caches, one level of pointers in each turn.
    fn prefetch_calls(&self) {
        let get_call = |index| match self.entries.get(index)? {
            Entry { item: Item { work: Work::Call(queued), .. }, is_offered, .. } => {
                Some((&*queued.mutation, *is_offered))
            }
            _ => None,
        };
        get_call(2).inspect(|(call, _)| prefetch_value(*call));
        get_call(1).inspect(|(call, _)| call.prefetch_names());
        get_call(0).inspect(|(call, is_offered)| call.prefetch_inputs(!is_offered));
    }

    /// Returns what a worker has made of the item that was popped last, if it has finished that.
    pub fn get_attempt(&self) -> Option<&Attempt> {
        self.jobs.front().filter(|_| self.has_popped_offer)?.get_taken_attempt()
    }

    /// Releases the attempt of the item that was popped last.
    pub fn finish_item(&mut self) {
        self.has_popped_offer = false;
        self.passed_jobs.extend(self.jobs.pop_front_if(|job| job.list_offers().is_empty()));
        // They pin their versions, and no job may follow for long.
        if self.jobs.is_empty() {
            self.passed_jobs.clear();
        }
    }

    /// Makes the next `item_count` items run without the workers.
    pub fn suspend_offers(&mut self, item_count: usize) {
        self.unoffered_count = item_count;
    }

    /// Cancels the jobs, and returns the work in its order.
    pub fn take_work(&mut self) -> impl DoubleEndedIterator<Item = Work> + use<> {
        let window = std::mem::replace(self, Self { config: self.config, ..Self::default() });
        window.entries.into_iter().map(|entry| entry.item.work)
    }
}
