//! Runs one call or task on an overlay.

use std::rc::Rc;
use std::time::Duration;

use curlew_protocol::admin::{DEPLOY_PROCEDURE, IMPORT_PROCEDURE};
use curlew_script::{CallContext, Interpreter};
use curlew_state::{DueTask, Overlay, ReadSet, Transaction, Version};
use curlew_types::{CallError, ErrorOutcome, NodeName, ProcedureKind, Release};

use super::deploy::{self, check_deploy_call};
use super::large_records::MIN_LARGE_BYTES;
use crate::call::{check_call, find_procedure, is_overloaded};
use crate::failure_log::is_application_bug;
use crate::import::run_import;
use crate::{Mutation, SharedInterpreter};

/// What a run depends on, besides the state and its arguments.
#[derive(Clone, Copy)]
pub(super) struct Inputs {
    pub time_ms: u64,
    /// See [`Transaction::set_clock_lag`].
    pub clock_lag_ms: u64,
    /// A second run keeps it. A new one would favour the random choices that cause no conflict.
    pub random_seed: [u8; 32],
    /// Whether it is a task that came due during a slow run which waited for its time. See `Profile::delayed_period_ms`.
    pub may_catch_up: bool,
}

/// Why a run left no trace on the overlay.
#[derive(Clone)]
pub(super) enum Unrecorded {
    Refused(CallError),
    /// It failed after the time limit that it was given.
    Overdue(CallError),
    /// It wrote to the runner's reservation.
    Reserved,
    /// It is a task with a large record, which must wait for bandwidth.
    Large,
}

impl From<CallError> for Unrecorded {
    fn from(error: CallError) -> Self {
        Self::Refused(error)
    }
}

pub(super) struct Runner {
    interpreter: SharedInterpreter,
    /// What the next run must not write to.
    pub reservation: Option<Rc<ReadSet>>,
    /// Whether the next run of a task must not add a large record.
    pub defers_large_task: bool,
    pub max_top_level_bytes: u64,
    pub upgrading_member: Option<(NodeName, Release)>,
}

impl Runner {
    pub fn new(interpreter: SharedInterpreter) -> Self {
        Self {
            interpreter,
            reservation: None,
            defers_large_task: false,
            max_top_level_bytes: u64::MAX,
            upgrading_member: None,
        }
    }

    fn has_written_to_reservation(&self, transaction: &Transaction<'_>) -> bool {
        self.reservation.as_ref().is_some_and(|reservation| transaction.has_written_to(reservation))
    }

    /// Adds the record of `call`, and returns the error of its procedure if that has a bug. Without
    /// `time_limit`, the failure of a call that passes the usual limit is recorded like any other.
    pub fn run_call(
        &mut self,
        overlay: &mut Overlay,
        Inputs { time_ms, clock_lag_ms, random_seed, .. }: Inputs,
        call: &Mutation,
        time_limit: Option<Duration>,
    ) -> Result<Option<CallError>, Unrecorded> {
        call.check_caller(overlay)?;
        let interpreter = &mut *self.interpreter.borrow_mut();
        if &*call.name == DEPLOY_PROCEDURE {
            let arguments = check_deploy_call(overlay, &call.auth, &call.arguments)?;
            let manifest =
                deploy::check_no_upgrade(&arguments, self.upgrading_member.as_ref()).and_then(|()| {
                    interpreter.describe_bundle_within(
                        &arguments.code,
                        &arguments.source_map,
                        self.max_top_level_bytes,
                    )
                });
            deploy::commit_deploy(
                overlay,
                time_ms,
                call.to_origin(),
                manifest.map(|manifest| (arguments, manifest)),
            );
            return Ok(None);
        }
        let (catalog, checked_arguments) = (overlay.share_catalog(), call.get_checked_arguments(overlay));
        let mut transaction = overlay.begin(time_ms);
        transaction.set_admin(call.auth.is_admin());
        transaction.set_clock_lag(clock_lag_ms);
        let run_procedure = |interpreter: &mut Interpreter| {
            let context = CallContext { auth: &call.auth, random_seed };
            if &*call.name == IMPORT_PROCEDURE {
                run_import(&mut transaction, &call.auth, &call.arguments.payload)?;
                return interpreter.publish_rows(&mut transaction, &context);
            }
            if let Some(arguments) = checked_arguments {
                let procedure = find_procedure(&catalog, ProcedureKind::Mutation, &call.auth, &call.name)?;
                return interpreter.run_procedure(&mut transaction, procedure, arguments, &context);
            }
            let (procedure, arguments) =
                check_call(&catalog, ProcedureKind::Mutation, &call.auth, &call.name, &call.arguments)?;
            interpreter.run_procedure(&mut transaction, procedure, &arguments, &context)
        };
        let result = match interpreter.run_with_time_limit(time_limit.unwrap_or(Duration::MAX), run_procedure)
        {
            (Err(error), true) if time_limit.is_some() => return Err(Unrecorded::Overdue(error)),
            (Err(error), _) if error.outcome == ErrorOutcome::NotExecuted => return Err(error.into()),
            (Ok(_), _) if self.has_written_to_reservation(&transaction) => return Err(Unrecorded::Reserved),
            (result, _) => result,
        };
        let error = result.as_ref().err().filter(|error| is_application_bug(error)).cloned();
        transaction.commit_call(call.as_origin(), result);
        Ok(error)
    }

    /// Like [`Self::run_call`], but it returns any error of the attempt. If the application does not load, or the node
    /// lacks memory for the run, it adds no record, so that the task is blocked and keeps its attempts.
    pub fn run_task(
        &mut self,
        overlay: &mut Overlay,
        inputs: Inputs,
        task: &DueTask,
        time_limit: Option<Duration>,
    ) -> Result<Option<CallError>, Unrecorded> {
        if let Err(error) = self.interpreter.borrow_mut().load_bundle(overlay.base()) {
            return Ok(Some(error));
        }
        let mut transaction = overlay.begin_delayed_task(inputs.time_ms, task, inputs.may_catch_up);
        transaction.set_clock_lag(inputs.clock_lag_ms);
        let run_handler =
            |interpreter: &mut Interpreter| interpreter.run_task(&mut transaction, task, inputs.random_seed);
        let interpreter = &mut *self.interpreter.borrow_mut();
        let result = match interpreter.run_with_time_limit(time_limit.unwrap_or(Duration::MAX), run_handler) {
            (Err(error), true) if time_limit.is_some() => return Err(Unrecorded::Overdue(error)),
            (Err(error), _) if is_overloaded(&error) => return Err(error.into()),
            (Ok(_), _) if self.has_written_to_reservation(&transaction) => return Err(Unrecorded::Reserved),
            (Ok(_), _) if self.defers_large_task && transaction.get_effect_bytes() >= MIN_LARGE_BYTES => {
                return Err(Unrecorded::Large);
            }
            (result, _) => result,
        };
        let error = result.as_ref().err().cloned();
        transaction.commit_task(result);
        Ok(error)
    }

    pub fn load_bundle(&mut self, version: &Version) {
        if let Err(error) = self.interpreter.borrow_mut().load_bundle(version) {
            tracing::warn!(%error, "cannot load the application");
        }
    }
}
