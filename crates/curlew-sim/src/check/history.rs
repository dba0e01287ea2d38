//! One linear committed order, replayed through a reference state and through the model.

use std::collections::{BTreeMap, BTreeSet};

use curlew_consensus::{CommittedEntry, EntryPayload};
use curlew_state::{Batch, BuiltinTable, DeployStep, Effect, Origin, Record, State, StateConfig, Version};
use curlew_types::internal_calls::{
    CLAIM_ATTEMPTS_PROCEDURE, EXPIRE_RATE_WINDOWS_PROCEDURE, FINISH_ATTEMPT_PROCEDURE, SET_PRESENCE_PROCEDURE,
};
use curlew_types::{CallResult, Event, LogIndex, Payload, Seq, SystemCode};
use serde_json::Value;

use super::calls::{CallIndex, CallTable};
use super::model::{Expected, Model, Rows, TaskTimes};
use super::size_limit;
use super::task_starts::TimedPeriod;
use crate::application::{Mutation, format_room};
use crate::coverage::{Coverage, Path};

pub(super) struct CommittedRecord {
    pub time_ms: u64,
    pub result: CallResult,
    /// The model's rows after it.
    pub rows: Rows,
}

#[derive(Default)]
pub(super) struct History {
    /// Each entry, with the reference state after it.
    pub entries: Vec<(CommittedEntry, Version)>,
    /// Each record from seq 1.
    pub records: Vec<CommittedRecord>,
    pub events: Vec<Event>,
    pub call_seqs: BTreeMap<CallIndex, Seq>,
    /// The id of every claimed attempt at an action.
    pub claims: BTreeSet<Vec<u8>>,
    pub model: Model,
    /// Whether a call may have seen an earlier time than its record's.
    pub has_slow_calls: bool,
    /// The entries before a restore's founding entry, which has index 1.
    pub restored_entry_count: usize,
    /// One for each task record whose attempt had a worker's result that depended on its time.
    timed_periods: Vec<TimedPeriod>,
    state: State,
}

pub(super) fn decode_value(payload: &Payload) -> Value {
    payload.to_value().expect("the application's values are JSON")
}

/// Returns whether a record belongs to `app/integrations.ts`, which its scenarios check in place of the model.
fn is_integration_origin(origin: &Origin) -> bool {
    let builtins = [
        CLAIM_ATTEMPTS_PROCEDURE,
        FINISH_ATTEMPT_PROCEDURE,
        EXPIRE_RATE_WINDOWS_PROCEDURE,
        SET_PRESENCE_PROCEDURE,
    ];
    match origin {
        Origin::Call(call) => {
            call.procedure.starts_with("integration") || builtins.contains(&&*call.procedure)
        }
        Origin::Task(occurrence) => occurrence.name.starts_with("integration"),
        _ => false,
    }
}

/// Returns the `ctx.now` that `result` or `effects` show, if they depend on it. A cron occurrence shows only a range of times,
/// of which this is the closest to `previous_time_ms`.
fn find_run_time_ms(
    mutation: &Mutation,
    (result, effects): (&CallResult, &[Effect<'_>]),
    previous_time_ms: u64,
) -> Option<u64> {
    if let (Mutation::PutNote { .. }, Ok(value)) = (mutation, result) {
        return decode_value(value).as_u64();
    }
    let (Mutation::AcceptJob { delay_ms, .. } | Mutation::ScheduleTick { every_ms: delay_ms, .. }) = mutation
    else {
        return None;
    };
    effects.iter().find_map(|effect| match effect {
        Effect::WriteTask { task: Some(task), .. } if task.recurrence.get_cron().is_some() => {
            Some(previous_time_ms.clamp(task.due_ms - delay_ms, task.due_ms - 1))
        }
        Effect::WriteTask { task: Some(task), .. } => Some(task.due_ms - delay_ms),
        _ => None,
    })
}

impl History {
    pub fn new(has_slow_calls: bool) -> Self {
        Self { has_slow_calls, ..Self::default() }
    }

    pub fn count_entries_through(&self, index: LogIndex) -> usize {
        self.restored_entry_count + index.0 as usize
    }

    pub fn get_last_seq(&self) -> Seq {
        Seq(self.records.len() as u64)
    }

    pub fn get_record(&self, seq: Seq) -> &CommittedRecord {
        let record = seq.0.checked_sub(1).and_then(|index| self.records.get(index as usize));
        record.unwrap_or_else(|| panic!("P2: a client saw record {seq}, which has not committed"))
    }

    pub fn append_entry(
        &mut self,
        entry: &CommittedEntry,
        config: StateConfig,
        calls: &CallTable,
        coverage: &mut Coverage,
    ) {
        match &entry.payload {
            EntryPayload::Empty => {
                coverage.record_if(self.model.has_staged_deploy(), Path::LeaderChangeInBackfill)
            }
            EntryPayload::Epoch(epoch) => {
                self.model.is_deploy_interrupted |=
                    self.entries.last().is_some_and(|(_, version)| version.epoch() != *epoch);
                // Only a restore starts a log after earlier entries.
                if let Some((_, version)) = self.entries.last().filter(|_| entry.index.0 == 1) {
                    self.state = super::restore::load_backup(version);
                    self.state.skip_serial_keys(curlew_state::SERIAL_BLOCK_KEY_COUNT, false);
                    self.state.pause_restored_actions();
                }
                if let Some(block_count @ 1..) =
                    entry.membership.as_ref().map(|first| first.count_lossy_recoveries())
                {
                    self.state.advance_serial_keys(block_count as u16);
                    self.state.pause_all_actions();
                }
                self.state.set_epoch(*epoch, config)
            }
            EntryPayload::Data(bytes) => {
                let applied = self.state.apply_batch(bytes).expect("a committed batch can be decoded");
                assert!(!applied.is_skipped, "F3: entry {} holds a batch of another state", entry.index);
                let records = Batch::decode(bytes).expect("a committed batch can be decoded").records;
                let (_, before) = self.entries.last().expect("an epoch precedes every batch");
                size_limit::check_batch(before, &self.state.publish(), &records);
                for (record, applied) in records.into_iter().zip(applied.records) {
                    self.append_record(record, applied.events, calls, coverage);
                }
            }
        }
        self.entries.push((entry.clone(), self.state.publish()));
    }

    /// Returns whether `effects` is that of a failed backfill: one deploy of the running code, which
    /// removes the staged indexes.
    fn keeps_application(&self, effects: &[Effect<'_>]) -> bool {
        let bundle = self.entries.last().and_then(|(_, version)| version.bundle());
        matches!((effects, bundle), ([Effect::Deploy { code, .. }], Some(bundle)) if **code == *bundle.code)
    }

    fn append_record(
        &mut self,
        record: Record<'_>,
        mut events: Vec<Event>,
        calls: &CallTable,
        coverage: &mut Coverage,
    ) {
        let Record { seq, time_ms, origin, result, effects } = record;
        let catalog = self.entries.last().expect("an epoch precedes every record").1.catalog();
        let result = result.map(|value| catalog.restore_names(value));
        events.iter_mut().for_each(|event| event.data = catalog.restore_names(event.data.clone()));
        if is_integration_origin(&origin) {
            self.claims.extend(effects.iter().filter_map(|effect| match effect {
                Effect::WriteBuiltinEntry { table: BuiltinTable::ActionClaims, key, value: Some(_) } => {
                    Some(key.to_vec())
                }
                _ => None,
            }));
            self.model.finish_record();
            return self.records.push(CommittedRecord { time_ms, result, rows: self.model.rows });
        }
        let previous_time_ms = self.records.last().map_or(0, |record| record.time_ms);
        let code = result.as_ref().err().and_then(|error| error.system_code());
        let is_blamed = result.as_ref().is_err_and(|error| error.is_node_crash());
        let expected: Expected = match &origin {
            Origin::Call(origin) => {
                let call = calls.find_call(origin);
                calls.check_commit(call, &self.call_seqs);
                self.call_seqs.insert(call, seq);
                let ends_backfill = self.model.has_staged_deploy()
                    && matches!(calls.get_mutation(call), Mutation::Deploy { .. })
                    && match code {
                        Some(SystemCode::InvalidDeploy | SystemCode::StorageFull) => {
                            self.keeps_application(&effects)
                        }
                        _ => result.is_ok() && matches!(effects.first(), Some(Effect::Deploy { .. })),
                    };
                assert!(
                    result.is_ok() || effects.is_empty() || ends_backfill,
                    "the rejected call of record {seq} has effects"
                );
                coverage.record_if(result.is_err(), Path::RejectedCall);
                if is_blamed {
                    Err(SystemCode::ProcedureFailed.as_str())
                } else if code == Some(SystemCode::StorageFull) {
                    self.model.refuse_growth(ends_backfill)
                } else if let (true, &Mutation::Deploy { version }) =
                    (ends_backfill, calls.get_mutation(call))
                {
                    coverage.record(if result.is_ok() {
                        Path::BackfillFinished
                    } else {
                        Path::BackfillFailed
                    });
                    self.model.finish_deploy(version, time_ms, result.is_err())
                } else {
                    let mutation = calls.get_mutation(call);
                    let run_time_ms = find_run_time_ms(mutation, (&result, &effects), previous_time_ms)
                        .filter(|_| self.has_slow_calls)
                        .unwrap_or(time_ms);
                    assert!(
                        (previous_time_ms..=time_ms).contains(&run_time_ms),
                        "the call of record {seq} saw a time before the previous record's or after its own"
                    );
                    self.model.run_mutation(mutation, run_time_ms)
                }
            }
            Origin::Task(occurrence) => {
                let next_run_at_ms =
                    effects.iter().filter(|_| self.has_slow_calls).find_map(|effect| match effect {
                        Effect::WriteTask { key, task: Some(task) } if *key == occurrence.key => {
                            task.run_at_ms
                        }
                        _ => None,
                    });
                let start_range_ms = calls.task_starts.get_start_range_ms(occurrence, time_ms);
                let delayed_period_ms =
                    calls.task_starts.find_delayed_period_ms(occurrence, time_ms, &self.timed_periods);
                self.timed_periods.extend(calls.task_starts.find_committed_period(occurrence, time_ms));
                let times = TaskTimes {
                    start_range_ms,
                    delayed_period_ms,
                    previous_time_ms,
                    time_ms,
                    next_run_at_ms,
                };
                let (expected, is_coalesced) = self.model.run_task(occurrence, times, is_blamed);
                coverage.record(if occurrence.attempt == 1 { Path::TaskRun } else { Path::TaskRetried });
                coverage.record_if(occurrence.key.as_str().is_none(), Path::CronTaskRun);
                coverage.record_if(is_coalesced, Path::IntervalsCoalesced);
                expected
            }
            Origin::DeployStep if matches!(effects[..], [Effect::DeployStep(DeployStep::Stage { .. })]) => {
                self.model.stage_deploy();
                Ok(None)
            }
            Origin::DeployStep => {
                let is_step = effects.iter().all(|effect| matches!(effect, Effect::DeployStep(_)));
                assert!(is_step, "the deploy step of record {seq} has other effects: {effects:?}");
                Ok(None)
            }
            Origin::Time | Origin::VerifyMarker { .. } => Ok(None),
        };
        self.model.finish_record();
        let is_expected = match (&expected, &result) {
            (Ok(expected), Ok(actual)) => {
                expected.as_ref().is_none_or(|value| *value == decode_value(actual))
            }
            (Err(expected), Err(actual)) => **expected == *actual.code,
            _ => false,
        };
        assert!(
            is_expected,
            "record {seq} of {origin:?} has {result:?}, but serial execution gives {expected:?}"
        );

        assert!(
            self.model.has_written_tasks(&effects),
            "P4: record {seq} schedules a task for a wrong time: {effects:?}"
        );

        let describe_event =
            |event: &Event| (event.room.clone(), decode_value(&event.data)["count"].as_u64());
        let expected_events =
            self.model.events.drain(..).map(|(zone, count)| (format_room(zone), Some(count)));
        assert!(
            events.iter().filter(|event| *event.name == *"changed").map(describe_event).eq(expected_events),
            "record {seq} has wrong events: {events:?}"
        );

        coverage.record(Path::CommittedRecord);
        coverage.record_if(is_blamed, Path::BlamedWorkFailed);
        coverage.record_if(code == Some(SystemCode::DuplicateKey), Path::UniqueIndexViolation);
        coverage.record_if(code == Some(SystemCode::BrokenReference), Path::BrokenReference);
        coverage.record_if(code == Some(SystemCode::InvalidDeploy), Path::DeployRefused);
        self.events.extend(events);
        self.records.push(CommittedRecord { time_ms, result, rows: self.model.rows });
    }
}
