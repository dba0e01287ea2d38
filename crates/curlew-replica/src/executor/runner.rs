//! Runs one call or task on an overlay, under the watchdog.

use std::sync::Arc;

use curlew_protocol::admin::{DEPLOY_PROCEDURE, IMPORT_PROCEDURE};
use curlew_script::CallContext;
use curlew_state::{CallOrigin, DueTask, Overlay, TaskOccurrence, Version};
use curlew_types::{CallError, ProcedureKind};

use super::deploy::{self, check_deploy_call};
use crate::call::{check_call, create_abandoned_error};
use crate::failure_log::is_application_bug;
use crate::import::run_import;
use crate::{Activity, ForwardedCall, SharedInterpreter};

/// What an executor was running when it was abandoned.
pub enum ExecutorWork {
    /// A mutation or a deploy.
    Call(Arc<ForwardedCall>),
    /// A task.
    Task(TaskOccurrence),
    /// The top level of a bundle, for [`ExecutorInput::LoadBundle`].
    Load,
}

/// What a run depends on, besides the state and its arguments.
#[derive(Clone, Copy)]
pub(super) struct Inputs {
    pub time_ms: u64,
    /// A second run keeps it. A new one would favour the random choices that cause no conflict.
    pub random_seed: [u8; 32],
}

pub(super) struct Runner {
    interpreter: SharedInterpreter,
    activity: Activity<ExecutorWork>,
    /// Work that hung this executor's predecessor. It fails instead of running again.
    pub abandoned_work: Option<ExecutorWork>,
}

impl Runner {
    pub fn new(interpreter: SharedInterpreter, activity: Activity<ExecutorWork>) -> Self {
        Self { interpreter, activity, abandoned_work: None }
    }

    pub fn is_abandoned(&self) -> bool {
        self.activity.is_abandoned()
    }

    /// Returns the error of the procedure, if it has a bug.
    pub fn run_call(
        &mut self,
        overlay: &mut Overlay,
        Inputs { time_ms, random_seed }: Inputs,
        call: &Arc<ForwardedCall>,
        origin: CallOrigin,
    ) -> Option<CallError> {
        let was_abandoned = (self.abandoned_work)
            .take_if(|work| matches!(work, ExecutorWork::Call(hung) if hung.to_origin() == origin))
            .is_some();
        // The node that accepted the call may not have applied the revocation yet.
        let admission =
            if was_abandoned { Err(create_abandoned_error()) } else { overlay.check_revocation(&call.auth) };
        if let Err(error) = admission {
            overlay.begin(time_ms).commit_call(origin, Err(error));
            return None;
        }
        let (work, interpreter) = (ExecutorWork::Call(Arc::clone(call)), &mut *self.interpreter.borrow_mut());
        if &*call.name == DEPLOY_PROCEDURE {
            let describe_bundle = || {
                let arguments = check_deploy_call(&call.auth, &call.arguments)?;
                let manifest = interpreter.describe_bundle(&arguments.code, &arguments.source_map)?;
                Ok((arguments, manifest))
            };
            if let Some(bundle) = self.activity.run(work, describe_bundle) {
                deploy::commit_deploy(overlay, time_ms, origin, call.auth.is_admin(), bundle);
            }
            return None;
        }
        let catalog = Arc::clone(overlay.base().catalog());
        let mut transaction = overlay.begin(time_ms);
        transaction.set_admin(call.auth.is_admin());
        let run_procedure = || {
            let context = CallContext { auth: &call.auth, random_seed };
            if &*call.name == IMPORT_PROCEDURE {
                run_import(&mut transaction, &call.auth, &call.arguments.payload)?;
                return interpreter.publish_rows(&mut transaction, &context);
            }
            let (procedure, arguments) =
                check_call(&catalog, ProcedureKind::Mutation, &call.auth, &call.name, &call.arguments)?;
            interpreter.run_procedure(&mut transaction, procedure, &arguments, &context)
        };
        let result = self.activity.run(work, run_procedure)?;
        let error = result.as_ref().err().filter(|error| is_application_bug(error)).cloned();
        transaction.commit_call(origin, result);
        error
    }

    /// Returns the error of the attempt, if it failed.
    pub fn run_task(&mut self, overlay: &mut Overlay, inputs: Inputs, task: &DueTask) -> Option<CallError> {
        let was_abandoned = (self.abandoned_work)
            .take_if(|work| matches!(work, ExecutorWork::Task(hung) if *hung == task.occurrence))
            .is_some();
        let mut transaction = overlay.begin_task(inputs.time_ms, task);
        let run_handler = || {
            if was_abandoned {
                return Err(create_abandoned_error());
            }
            self.interpreter.borrow_mut().run_task(&mut transaction, task, inputs.random_seed)
        };
        let result = self.activity.run(ExecutorWork::Task(task.occurrence.clone()), run_handler)?;
        let error = result.as_ref().err().cloned();
        transaction.commit_task(result);
        error
    }

    pub fn load_bundle(&mut self, version: &Version) {
        let load = || self.interpreter.borrow_mut().load_bundle(version);
        if let Some(Err(error)) = self.activity.run(ExecutorWork::Load, load) {
            tracing::warn!(%error, "cannot load the application");
        }
    }
}
