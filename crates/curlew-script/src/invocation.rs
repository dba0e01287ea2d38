//! The inputs of a call, which both engines take.

use std::time::Duration;

use curlew_state::TaskOccurrence;
use curlew_types::{Auth, CallError, ErrorOutcome, Payload, SystemCode, Type};

/// The inputs of a call besides its arguments. `ctx.now` is the transaction's time.
#[derive(Clone, Copy, Debug)]
pub struct CallContext<'a> {
    /// The caller, which is [`Auth::ANONYMOUS`] for a task.
    pub auth: &'a Auth,
    /// The seed of `Math.random` and `crypto.randomUUID`. It must be unpredictable and differ between calls.
    pub random_seed: [u8; 32],
}

/// Which function of a declaration runs, and what is done with its result.
#[derive(Clone, Copy)]
pub(crate) enum Entry<'a> {
    Access,
    Handler {
        returns: Option<&'a Type>,
        may_write: bool,
    },
    Task,
    /// The `publish` functions. Like the top level, they have no time and no `ctx`.
    Publish,
}

impl Entry<'_> {
    pub(crate) fn may_write(self) -> bool {
        matches!(self, Self::Task | Self::Handler { may_write: true, .. })
    }
}

/// The inputs of the functions of one declaration.
#[derive(Clone, Copy)]
pub(crate) struct Invocation<'a> {
    /// The export's name.
    pub(crate) name: &'a str,
    pub(crate) arguments: &'a Payload,
    pub(crate) context: &'a CallContext<'a>,
    pub(crate) task: Option<&'a TaskOccurrence>,
}

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum EngineChoice {
    /// Compiled code if possible. The transaction must have no earlier writes, because a bail-out rolls it back.
    Fastest,
    /// Only compiled code, apart from `publish`.
    Compiled,
    QuickJs,
}

/// The functions of one call, and its time.
#[derive(Clone, Copy)]
pub(crate) struct Run<'a> {
    pub(crate) engine: EngineChoice,
    pub(crate) entries: &'a [Entry<'a>],
    pub(crate) invocation: Invocation<'a>,
    pub(crate) started_at: Duration,
    pub(crate) deadline: Duration,
}

impl Run<'_> {
    /// Returns the call's error for the `error` of `entry`. An exception in a mutation's access function is a refusal,
    /// which adds no record.
    pub(crate) fn classify_error(&self, entry: Entry<'_>, error: CallError) -> CallError {
        let is_mutation = matches!(self.entries, [_, Entry::Handler { may_write: true, .. }]);
        if is_mutation && matches!(entry, Entry::Access) && is_exception(&error) {
            CallError { outcome: ErrorOutcome::NotExecuted, ..error }
        } else {
            error
        }
    }
}

/// Returns whether `error` stands for an exception that read-only code can throw, and not for a limit.
pub(crate) fn is_exception(error: &CallError) -> bool {
    matches!(error.system_code(), None | Some(SystemCode::ProcedureFailed | SystemCode::InvalidValue))
}
