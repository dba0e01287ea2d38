//! The checks of an HTTP mutation whose cost grows with its arguments.

use curlew_protocol::admin::DEPLOY_PROCEDURE;
use curlew_protocol::link::{Call, CallMode};
use curlew_types::{CallError, Catalog, ProcedureKind};

use super::fingerprint::compute_fingerprint;
use crate::ReplyAddress;
use crate::call::check_call;
use crate::executor::check_deploy_call;

/// A mutation that is too large for the router to check: gateways would take its silence for a failure.
#[derive(Clone, Debug)]
pub struct UncheckedCall {
    pub(crate) address: ReplyAddress,
    pub(crate) call: Call,
    pub(crate) passed_barrier: bool,
}

/// The result of checking a mutation against one catalog.
pub struct Verdict {
    pub(super) validity: Result<(), CallError>,
    pub(super) fingerprint: u128,
}

impl Verdict {
    pub(crate) fn compute(catalog: &Catalog, Call { auth, name, arguments, mode }: &Call) -> Self {
        let CallMode::Any { call_id, .. } = mode else { unreachable!("the leader checks a session's call") };
        let validity = if &**name == DEPLOY_PROCEDURE {
            check_deploy_call(auth, arguments).map(drop)
        } else {
            check_call(catalog, ProcedureKind::Mutation, auth, name, arguments).map(drop)
        };
        Self { validity, fingerprint: compute_fingerprint(call_id, name, &arguments.payload) }
    }
}
