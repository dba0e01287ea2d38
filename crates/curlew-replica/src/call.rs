//! The checks that every call passes before application code runs.

use std::cell::RefCell;
use std::rc::Rc;

use curlew_protocol::link::Call;
use curlew_queue::Share;
use curlew_script::Interpreter;
use curlew_types::{
    Arguments, Auth, CallError, Catalog, Payload, Procedure, ProcedureKind, SystemCode, check_payload,
};

/// A thread's interpreter. Nothing carries over in it between calls, so the simulator gives one to
/// all of its machines.
pub type SharedInterpreter = Rc<RefCell<Interpreter>>;

/// Finds the procedure `name` of `kind`, checks its access rule as far as that needs no code, and
/// returns it with the validated arguments.
pub fn check_call<'a>(
    catalog: &'a Catalog,
    kind: ProcedureKind,
    auth: &Auth,
    name: &str,
    arguments: &Arguments,
) -> Result<(&'a Procedure, Payload), CallError> {
    let procedure = find_procedure(catalog, kind, auth, name)?;
    Ok((procedure, check_arguments(procedure, arguments)?))
}

/// The part of [`check_call`] that reads the arguments.
pub(crate) fn check_arguments(procedure: &Procedure, arguments: &Arguments) -> Result<Payload, CallError> {
    check_payload(&procedure.args, &arguments.payload.0, arguments.dialect)
        .map_err(|error| CallError::system(SystemCode::InvalidArguments, error.in_field("args").to_string()))
}

/// The part of [`check_call`] that does not read the arguments.
pub(crate) fn find_procedure<'a>(
    catalog: &'a Catalog,
    kind: ProcedureKind,
    auth: &Auth,
    name: &str,
) -> Result<&'a Procedure, CallError> {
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
    Ok(procedure)
}

/// Returns the share of the node's time that `call` counts against.
pub(crate) fn choose_share(catalog: &Catalog, call: &Call) -> Share {
    match call.get_share() {
        Share::Calls(name) if catalog.get_procedure(&name).is_none() => Share::UnknownProcedures,
        share => share,
    }
}

/// Returns whether a run ended with `error` because the node had no memory for it, which says nothing about the work.
pub(crate) fn is_overloaded(error: &CallError) -> bool {
    error.system_code() == Some(SystemCode::Overloaded)
}
