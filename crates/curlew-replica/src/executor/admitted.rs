//! A call or task that may add its record now, and the ways in which it does that.

use std::time::Duration;

use curlew_state::{CallOrigin, DueTask, Overlay, ReadSet, SpeculationError};
use curlew_types::{CallError, ErrorOutcome};

use super::reruns::RerunCause;
use super::runner::{Inputs, Runner, Unrecorded};
use super::slow_calls::SlowResult;
use crate::Mutation;

/// The error of a record that is to be logged, or a refusal, which adds no record. A refused task stays due.
pub(super) type Ending = Result<Option<CallError>, CallError>;

/// Why a run on the executor's thread was discarded.
#[derive(Debug)]
pub(super) enum Interruption {
    TimeLimit,
    /// It wrote to what a slow call has reserved.
    Reservation,
}

pub(super) enum AdmittedWork<'a> {
    Call(&'a Mutation, CallOrigin),
    Task(&'a DueTask),
}

impl AdmittedWork<'_> {
    /// Runs it on this thread. After an interruption, it has left no trace.
    pub fn run_work(
        self,
        runner: &mut Runner,
        overlay: &mut Overlay,
        inputs: Inputs,
        time_limit: Option<Duration>,
    ) -> Result<Ending, Interruption> {
        let result = match self {
            Self::Call(call, origin) => runner.run_call(overlay, inputs, call, origin, time_limit),
            Self::Task(task) => runner.run_task(overlay, inputs, task, time_limit),
        };
        match result {
            Ok(error) => Ok(Ok(error)),
            Err(Unrecorded::Refused(error)) => Ok(Err(error)),
            Err(Unrecorded::Overdue(_)) => Err(Interruption::TimeLimit),
            Err(Unrecorded::Reserved) => Err(Interruption::Reservation),
        }
    }

    /// Adds the record of a run that failed with `error`.
    pub fn commit_failure(self, overlay: &mut Overlay, time_ms: u64, error: CallError) -> Ending {
        match self {
            Self::Call(_, origin) => overlay.begin(time_ms).commit_call(origin, Err(error.clone())),
            Self::Task(task) => overlay.begin_task(time_ms, task).commit_task(Err(error.clone())),
        };
        Ok(Some(error))
    }

    /// Adds the record of a worker's result or returns its refusal, unless the work must run again.
    pub fn commit_slow_result(
        self,
        overlay: &mut Overlay,
        time_ms: u64,
        SlowResult { bundle_hash, speculation, refusal_reads, ending, task, .. }: &SlowResult,
        reservation: Option<&ReadSet>,
    ) -> Result<Ending, RerunCause> {
        let origin = match &self {
            Self::Call(call, origin) => {
                if let Err(refusal) = call.check_caller(overlay) {
                    return Ok(Err(refusal));
                }
                Some(origin)
            }
            // Another task may have replaced it at the same time and key.
            Self::Task(current) if task.as_ref() != Some(current) => return Err(RerunCause::Conflict),
            Self::Task(_) => None,
        };
        if *bundle_hash != overlay.base().bundle().map(|bundle| bundle.hash) {
            return Err(RerunCause::Deploy);
        }
        match (ending.clone(), speculation) {
            // Its time is later than its version, so it holds only if its reads have lasted until that time.
            _ if refusal_reads.as_ref().is_some_and(|reads| reads.has_conflict(overlay)) => {
                Err(RerunCause::Conflict)
            }
            // A refusal has no effects, and held on a version that followed the call's arrival and its predecessors.
            (Err(Unrecorded::Refused(error)), _) => Ok(Err(error)),
            // Running it again would take the whole limit again.
            (Err(Unrecorded::Overdue(error)), _)
                if error.outcome == ErrorOutcome::NotExecuted && origin.is_some() =>
            {
                Ok(Err(error))
            }
            (Err(Unrecorded::Overdue(error)), _) => Ok(self.commit_failure(overlay, time_ms, error)),
            (Err(Unrecorded::Reserved), _) | (Ok(_), None) => Err(RerunCause::Conflict),
            (Ok(error), Some(speculation)) => {
                if reservation.is_some_and(|reservation| speculation.has_written_to(reservation)) {
                    return Err(RerunCause::Conflict);
                }
                match overlay.commit_late_speculation(speculation, origin, time_ms) {
                    Ok(()) => Ok(Ok(error)),
                    Err(SpeculationError::Conflict) => Err(RerunCause::Conflict),
                    Err(SpeculationError::MissedTime) => Err(RerunCause::MissedTime),
                    Err(SpeculationError::Limit(error)) if origin.is_none() => Ok(Err(error)),
                    Err(SpeculationError::Limit(error)) => {
                        Ok(self.commit_failure(overlay, time_ms, error).map(|_| None))
                    }
                }
            }
        }
    }
}
