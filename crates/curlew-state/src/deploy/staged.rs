//! The leader's side of a deploy that must read stored rows first, to build an index or check a reference.
//!
//! Its first record stores the new application and adds hidden indexes to the old one, which keeps
//! running. Backfill records then make every node read the rows, a few at a time. The last record
//! switches to the new application or removes the hidden indexes, and holds the outcome of the deploy's
//! call. All of the progress is replicated state, so a new leader continues where the old one stopped.

use std::collections::BTreeSet;

use curlew_types::{CallError, ClusterVersion, DeployPlan, Epoch, Payload, Seq, TableId, TaskId};
use serde::{Deserialize, Serialize};

use super::backfill::{BackfillJob, BackfillState, read_progress};
use super::dropped_fields::{find_step_end, find_uncleared_table};
use super::task_backfill::count_staged_growth;
use super::{STAGED_CODE_KEY, STAGED_SOURCE_MAP_KEY, read_bundle_text, refuse_deploy};
use crate::encoding::encode_value;
use crate::{Admission, CallOrigin, CallOriginOf, Effect, Origin, Overlay, Text};

/// A backfill counts as alone once no other record has been executed for this long.
const IDLE_AFTER_MS: u64 = 1_000;
/// How many times as many rows a backfill record reads when there is no call for it to delay.
const IDLE_ROW_COUNT_FACTOR: u32 = 8;

/// A change to the deploy in progress.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum DeployStep<'a> {
    /// Stores the deploy, and adds its hidden indexes to the current catalog.
    Stage {
        /// The encoded deploy.
        #[serde(with = "serde_bytes")]
        deploy: &'a [u8],
        /// The new bundle's JavaScript.
        code: &'a str,
        /// The new bundle's source map.
        source_map: &'a str,
    },
    /// Reads the next stored rows, at the end of the record's batch.
    Backfill {
        /// The most rows to read. A large row counts as several.
        row_count: u32,
    },
    /// Makes the deploy fail, at the end of the record's batch.
    Cancel,
    /// Keeps the application that this record has replaced, for a rollback.
    KeepPrevious,
    /// Removes the values of dropped fields from a range of rows. It needs `ClusterVersion::SECOND`.
    ClearDroppedFields {
        /// The table.
        table: TableId,
        /// The first key of the range.
        #[serde(with = "serde_bytes")]
        start: &'a [u8],
        /// The key at which the next step starts, or `None` for the last step.
        #[serde(with = "serde_bytes", borrow)]
        end: Option<&'a [u8]>,
    },
}

/// A deploy in progress, without its code.
#[derive(Serialize, Deserialize)]
pub(crate) struct StagedDeploy {
    /// The call that its last record answers.
    pub(super) call: CallOrigin,
    /// That call's return value if the deploy succeeds.
    pub(super) result: Payload,
    pub(super) plan: DeployPlan,
    pub(super) jobs: Vec<BackfillJob>,
    pub(super) total_row_count: u64,
    /// The epoch in which it was staged, the only one in which it may finish. It follows the other fields in the
    /// encoding, except in that of a batch of format version 3 or earlier.
    #[serde(skip)]
    pub(super) epoch: Option<Epoch>,
}

impl StagedDeploy {
    /// From the second cluster version on, the actions with [`TaskChange::keeps_started`] follow the epoch, if there are any.
    ///
    /// [`TaskChange::keeps_started`]: curlew_types::TaskChange::keeps_started
    pub(super) fn encode(&self, version: ClusterVersion) -> Vec<u8> {
        let changes = self.plan.dropped_tasks.iter().chain(&self.plan.changed_tasks);
        let action_ids =
            Vec::from_iter(changes.filter(|change| change.keeps_started).map(|change| change.id));
        if version >= ClusterVersion::SECOND && !action_ids.is_empty() {
            encode_value(&(self, self.epoch, action_ids)).to_vec()
        } else {
            encode_value(&(self, self.epoch)).to_vec()
        }
    }

    pub(super) fn decode(bytes: &[u8]) -> postcard::Result<Self> {
        let (mut deploy, rest): (Self, _) = postcard::take_from_bytes(bytes)?;
        let (epoch, rest) = if rest.is_empty() { (None, rest) } else { postcard::take_from_bytes(rest)? };
        let action_ids: BTreeSet<TaskId> =
            if rest.is_empty() { BTreeSet::new() } else { postcard::from_bytes(rest)? };
        for change in deploy.plan.dropped_tasks.iter_mut().chain(&mut deploy.plan.changed_tasks) {
            change.keeps_started = action_ids.contains(&change.id);
        }
        Ok(Self { epoch, ..deploy })
    }
}

/// What [`Overlay::advance_deploy`] did.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[must_use]
pub enum DeployAdvance {
    /// Nothing. Other work may run.
    Idle,
    /// It added a record.
    Recorded,
    /// The last record waits for the overlay to drain, so nothing else may be executed.
    Draining,
}

/// One backfill record is pending at a time, so its rate follows the speed at which the cluster
/// commits and applies, and it never queues up in front of calls.
#[derive(Default)]
pub(crate) struct BackfillPace {
    last_seq: Seq,
    /// When a record other than a backfill's was last seen.
    busy_at_ms: u64,
}

impl Overlay {
    /// Returns whether `call` started the deploy in progress. It must not run again.
    pub fn is_staged_call(&self, call: &CallOriginOf<impl Text>) -> bool {
        let staged = self.base().get_staged_deploy();
        staged.is_some_and(|staged| {
            staged.call.subject.as_deref() == call.subject.as_deref() && staged.call.call_id == call.call_id
        })
    }

    /// Adds the next record of the deploy in progress, if one is due. The leader calls it before each
    /// call or task, and whenever the overlay has advanced.
    #[inline]
    pub fn advance_deploy(&mut self, time_ms: u64) -> DeployAdvance {
        let is_waiting = || self.is_deploy_pending() || self.backfill_pace.last_seq > self.base().seq();
        let has_staged_deploy = self.base().has_staged_deploy();
        if !(has_staged_deploy || self.base().deployment().has_uncleared_rows) || is_waiting() {
            return DeployAdvance::Idle;
        }
        if !has_staged_deploy {
            self.commit_clearing(time_ms);
            return DeployAdvance::Recorded;
        }
        let mut state = read_progress(self.base().store()).expect("a staged deploy has its progress").state;
        // The history that a restore or a recovery gave up may have cancelled the deploy.
        if self.base().get_staged_deploy().is_some_and(|staged| staged.epoch != Some(self.base().epoch())) {
            let reason =
                "a restore, a forced recovery or an upgrade interrupted the deploy; deploy again".into();
            state = BackfillState::Failed { reason };
        }
        match state {
            BackfillState::Running { job_index, .. } if self.has_capacity_for_job(job_index) => {
                self.commit_backfill(time_ms)
            }
            _ if !self.is_drained() => return DeployAdvance::Draining,
            BackfillState::Complete if self.has_capacity_for_staged_tasks() => {
                self.finish_deploy(time_ms, Ok(()))
            }
            BackfillState::Running { .. } | BackfillState::Complete => {
                self.finish_deploy(time_ms, Err(self.size_limit.create_error()))
            }
            BackfillState::Failed { reason } => self.finish_deploy(time_ms, Err(refuse_deploy(reason))),
        }
        DeployAdvance::Recorded
    }

    /// Returns whether the staged deploy's job at `job_index` may continue within the size limit.
    fn has_capacity_for_job(&self, job_index: usize) -> bool {
        let job = self.base().get_staged_deploy().expect("a deploy is staged").jobs[job_index];
        match job {
            BackfillJob::BuildIndex(..) => self.has_capacity_for_growth(1),
            BackfillJob::CopyTasks => self.has_capacity_for_staged_tasks(),
            BackfillJob::CheckReference(_) | BackfillJob::CheckRowSize(_) => true,
        }
    }

    fn has_capacity_for_staged_tasks(&self) -> bool {
        self.has_capacity_for_growth(count_staged_growth(self.base().store()))
    }

    /// Returns the rows that the next backfill record may read.
    fn choose_row_count(&mut self, time_ms: u64) -> u32 {
        if self.last_seq() != self.backfill_pace.last_seq {
            self.backfill_pace.busy_at_ms = time_ms;
        }
        let is_idle = time_ms.saturating_sub(self.backfill_pace.busy_at_ms) >= IDLE_AFTER_MS;
        let factor = if is_idle { IDLE_ROW_COUNT_FACTOR } else { 1 };
        self.base().config().backfill_rows_per_record.saturating_mul(factor)
    }

    fn commit_clearing(&mut self, time_ms: u64) {
        let (base, mut row_count) = (self.base().clone(), self.choose_row_count(time_ms) as usize);
        let (table, start) = find_uncleared_table(base.store()).expect("a table has uncleared rows");
        let end = find_step_end(base.store(), table, &start, &mut row_count);
        let (start, end) = (&start[..], end.as_deref());
        self.effects.push(&Effect::DeployStep(DeployStep::ClearDroppedFields { table, start, end }));
        self.backfill_pace.last_seq = self.append_record(time_ms, &Origin::DeployStep, &Ok(Payload::NULL));
    }

    fn commit_backfill(&mut self, time_ms: u64) {
        let row_count = self.choose_row_count(time_ms);
        self.effects.push(&Effect::DeployStep(DeployStep::Backfill { row_count }));
        self.backfill_pace.last_seq = self.append_record(time_ms, &Origin::DeployStep, &Ok(Payload::NULL));
    }

    fn finish_deploy(&mut self, time_ms: u64, backfill_result: Result<(), CallError>) {
        let base = self.base().clone();
        let StagedDeploy { call, result, plan, .. } = base.get_staged_deploy().expect("a deploy is staged");
        // The call was young enough when it was staged, but its session may have given up on it since.
        // The deploy then ends all the same, but stores no outcome.
        let call = CallOrigin { first_sent_ms: time_ms.max(self.time_ms()), ..call.clone() };
        // It may have been admitted past a previous call that was refused, and so never gets an outcome.
        let is_awaited =
            matches!(self.admit_call(&call, time_ms), Admission::Run | Admission::WaitForPrevious);
        let result = backfill_result.and_then(|()| {
            let [code, source_map] = [STAGED_CODE_KEY, STAGED_SOURCE_MAP_KEY]
                .map(|key| read_bundle_text(base.store(), key).expect("a staged deploy has its bundle"));
            self.check_due_occurrences(time_ms, plan)?;
            self.check_claimed_attempts(plan)?;
            self.check_unlisted_actions(plan)?;
            self.push_deploy_effects(time_ms, &plan.catalog, code, source_map);
            let result = Ok(result.clone());
            self.check_record_size(&result).and(result)
        });
        if result.is_err() {
            self.roll_back();
            let bundle = base.bundle().expect("only a deployed application has rows");
            let catalog = &encode_value(&base.catalog().remove_staged_indexes());
            self.effects.push(&Effect::Deploy {
                catalog,
                code: &bundle.code,
                source_map: &bundle.source_map,
            });
        }
        if is_awaited {
            self.append_deploy_record(time_ms, &Origin::Call(call), &result);
        } else {
            self.append_deploy_record(time_ms, &Origin::DeployStep, &Ok(Payload::NULL));
        }
    }
}
