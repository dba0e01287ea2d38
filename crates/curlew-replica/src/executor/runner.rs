//! Runs one call or task on an overlay.

use std::sync::Arc;

use curlew_protocol::admin::{DEPLOY_PROCEDURE, IMPORT_PROCEDURE};
use curlew_script::CallContext;
use curlew_state::{CallOrigin, DueTask, Overlay, Version};
use curlew_types::{CallError, ProcedureKind};

use super::deploy::{self, check_deploy_call};
use crate::call::check_call;
use crate::failure_log::is_application_bug;
use crate::import::run_import;
use crate::{ForwardedCall, SharedInterpreter};

/// What a run depends on, besides the state and its arguments.
#[derive(Clone, Copy)]
pub(super) struct Inputs {
    pub time_ms: u64,
    /// A second run keeps it. A new one would favour the random choices that cause no conflict.
    pub random_seed: [u8; 32],
}

pub(super) struct Runner {
    interpreter: SharedInterpreter,
}

impl Runner {
    pub fn new(interpreter: SharedInterpreter) -> Self {
        Self { interpreter }
    }

    /// Returns the error of the procedure, if it has a bug.
    pub fn run_call(
        &mut self,
        overlay: &mut Overlay,
        Inputs { time_ms, random_seed }: Inputs,
        call: &Arc<ForwardedCall>,
        origin: CallOrigin,
    ) -> Option<CallError> {
        // The node that accepted the call may not have applied the revocation yet.
        if let Err(error) = overlay.check_revocation(&call.auth) {
            overlay.begin(time_ms).commit_call(origin, Err(error));
            return None;
        }
        let interpreter = &mut *self.interpreter.borrow_mut();
        if &*call.name == DEPLOY_PROCEDURE {
            let mut describe_bundle = || {
                let arguments = check_deploy_call(&call.auth, &call.arguments)?;
                let manifest = interpreter.describe_bundle(&arguments.code, &arguments.source_map)?;
                Ok((arguments, manifest))
            };
            deploy::commit_deploy(overlay, time_ms, origin, call.auth.is_admin(), describe_bundle());
            return None;
        }
        let catalog = Arc::clone(overlay.base().catalog());
        let mut transaction = overlay.begin(time_ms);
        transaction.set_admin(call.auth.is_admin());
        let mut run_procedure = || {
            let context = CallContext { auth: &call.auth, random_seed };
            if &*call.name == IMPORT_PROCEDURE {
                run_import(&mut transaction, &call.auth, &call.arguments.payload)?;
                return interpreter.publish_rows(&mut transaction, &context);
            }
            let (procedure, arguments) =
                check_call(&catalog, ProcedureKind::Mutation, &call.auth, &call.name, &call.arguments)?;
            interpreter.run_procedure(&mut transaction, procedure, &arguments, &context)
        };
        let result = run_procedure();
        let error = result.as_ref().err().filter(|error| is_application_bug(error)).cloned();
        transaction.commit_call(origin, result);
        error
    }

    /// Returns the error of the attempt, if it failed.
    pub fn run_task(&mut self, overlay: &mut Overlay, inputs: Inputs, task: &DueTask) -> Option<CallError> {
        let mut transaction = overlay.begin_task(inputs.time_ms, task);
        let result = self.interpreter.borrow_mut().run_task(&mut transaction, task, inputs.random_seed);
        let error = result.as_ref().err().cloned();
        transaction.commit_task(result);
        error
    }

    pub fn load_bundle(&mut self, version: &Version) {
        if let Err(error) = self.interpreter.borrow_mut().load_bundle(version) {
            tracing::warn!(%error, "cannot load the application");
        }
    }
}
