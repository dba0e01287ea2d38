//! The checks that every call passes before application code runs, and a mutation's forwarded form.

use std::cell::RefCell;
use std::rc::Rc;
use std::sync::Arc;

use curlew_script::Interpreter;
use curlew_state::CallOrigin;
use curlew_types::{
    Arguments, Auth, CallError, CallId, Catalog, Epoch, Payload, Procedure, ProcedureKind, SessionCall,
    SystemCode, check_payload,
};
use serde::{Deserialize, Serialize};

/// A thread's interpreter. Nothing carries over in it between calls, so the simulator gives one to
/// all of its machines.
pub type SharedInterpreter = Rc<RefCell<Interpreter>>;

/// A mutation on its way from the node that accepted it to the leader.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ForwardedCall {
    /// The caller.
    pub auth: Arc<Auth>,
    /// The procedure's name.
    pub name: Arc<str>,
    /// Its arguments, which the leader validates.
    pub arguments: Arguments,
    /// The call's id.
    pub call_id: CallId,
    /// See [`CallOrigin::order`].
    pub order: Option<SessionCall>,
    /// The call runs only in this epoch.
    pub epoch: Epoch,
    /// See [`CallOrigin::first_sent_ms`].
    pub first_sent_ms: u64,
    /// See [`CallOrigin::fingerprint`].
    pub fingerprint: u128,
}

impl ForwardedCall {
    /// Returns the size of the parts that a caller can make large.
    pub(crate) fn size_bytes(&self) -> usize {
        self.arguments.payload.0.len() + self.auth.claims.0.len()
    }

    pub(crate) fn to_origin(&self) -> CallOrigin {
        CallOrigin {
            subject: self.auth.subject.clone(),
            call_id: self.call_id.clone(),
            order: self.order,
            first_sent_ms: self.first_sent_ms,
            procedure: Arc::clone(&self.name),
            fingerprint: self.fingerprint,
        }
    }
}

/// Finds the procedure `name` of `kind`, checks its access rule as far as that needs no code, and
/// returns it with the validated arguments.
pub fn check_call<'a>(
    catalog: &'a Catalog,
    kind: ProcedureKind,
    auth: &Auth,
    name: &str,
    arguments: &Arguments,
) -> Result<(&'a Procedure, Payload), CallError> {
    let procedure = catalog.get_procedure(name).ok_or_else(|| {
        let message = format!("the application has no query or mutation named {name:?}");
        CallError::system(SystemCode::UnknownProcedure, message)
    })?;
    // The interpreter runs the rule if it is a function.
    let _ = procedure.access.check(auth, name)?;
    if procedure.kind != kind {
        let message = match procedure.kind {
            ProcedureKind::Query => format!("{name:?} is a query, but was called as a mutation"),
            ProcedureKind::Mutation => format!("{name:?} is a mutation, but was called as a query"),
        };
        return Err(CallError::system(SystemCode::WrongProcedureKind, message));
    }
    let validated =
        check_payload(&procedure.args, &arguments.payload.0, arguments.dialect).map_err(|error| {
            CallError::system(SystemCode::InvalidArguments, error.in_field("args").to_string())
        })?;
    Ok((procedure, validated))
}

pub(crate) fn create_key_reused_error() -> CallError {
    let message = "this idempotency key was already used with another procedure or other arguments";
    CallError::system(SystemCode::IdempotencyKeyReused, message)
}
