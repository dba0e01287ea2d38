//! One thread's compiled code for one deployment, and its choice of the calls that try it.

use std::cell::Cell;
use std::sync::Arc;

use curlew_compiler::{EntryPoint, Machine, Program, Role};
use curlew_state::Transaction;
use curlew_types::{Access, CallResult, Catalog, Name, Payload};
use rustc_hash::FxHashMap;

use super::contain_panic;
use crate::application::check_returned_value;
use crate::invocation::{Entry, Run};
use crate::redaction::Redactor;
use crate::{Host, LogLevel};

/// A bail-out adds 1 to its export's score, and a finished call subtracts 1. At this score the export's next
/// [`SUSPENDED_CALL_COUNT`] calls run in QuickJS.
const MAX_SCORE: u32 = 8;
const SUSPENDED_CALL_COUNT: u32 = 1024;
/// An export's first, second, fourth call and so on are sampled, up to this distance.
const MAX_SAMPLE_INTERVAL: u64 = 4096;

#[derive(Clone, Default)]
struct Statistics {
    score: u32,
    remaining_suspended_calls: u32,
    finished_call_count: u64,
}

pub(crate) struct CompiledEngine {
    program: Arc<Program>,
    /// It is `None` after a panic.
    machine: Option<Machine>,
    export_indexes: FxHashMap<Name, usize>,
    /// By the export's index.
    statistics: Vec<Statistics>,
}

impl CompiledEngine {
    pub(crate) fn new(program: Arc<Program>, catalog: &Catalog) -> Self {
        let exports = program.get_exports();
        Self {
            machine: contain_panic(|| Machine::new(program.clone(), catalog)).flatten(),
            export_indexes: exports.iter().map(|export| export.name.clone()).zip(0..).collect(),
            statistics: vec![Statistics::default(); exports.len()],
            program,
        }
    }

    /// Returns the index of the export `name`, if all of `entries` compile.
    pub(crate) fn find_export(&self, name: &str, entries: &[Entry<'_>]) -> Option<usize> {
        let index = *self.export_indexes.get(name).filter(|_| self.machine.is_some())?;
        let export = &self.program.get_exports()[index];
        let is_compiled = |entry: &Entry<'_>| {
            matches!(
                if let Entry::Access = entry { &export.access } else { &export.handler },
                Some(EntryPoint { obstacle: None, .. })
            )
        };
        entries.iter().all(is_compiled).then_some(index)
    }

    /// Returns whether the next call of an export tries compiled code.
    pub(crate) fn admit_call(&mut self, export_index: usize) -> bool {
        let remaining_count = &mut self.statistics[export_index].remaining_suspended_calls;
        std::mem::replace(remaining_count, remaining_count.saturating_sub(1)) == 0
    }

    /// Records the end of an admitted call, and returns whether to sample it.
    pub(crate) fn record_call(&mut self, export_index: usize, has_bailed_out: bool) -> bool {
        let statistics = &mut self.statistics[export_index];
        if has_bailed_out {
            statistics.score += 1;
            if statistics.score >= MAX_SCORE {
                (statistics.score, statistics.remaining_suspended_calls) =
                    (MAX_SCORE / 2, SUSPENDED_CALL_COUNT);
            }
            return false;
        }
        statistics.score = statistics.score.saturating_sub(1);
        statistics.finished_call_count += 1;
        statistics.finished_call_count.is_power_of_two()
            || statistics.finished_call_count.is_multiple_of(MAX_SAMPLE_INTERVAL)
    }

    /// Runs `entries` in order, and returns the result of the last. Returns `None` after a bail-out.
    pub(crate) fn run_entries(
        &mut self,
        host: &dyn Host,
        transaction: &mut Transaction<'_>,
        export_index: usize,
        run @ &Run { entries, invocation, deadline, .. }: &Run<'_>,
        logged_line_count: &Cell<usize>,
    ) -> Option<CallResult> {
        let machine = self.machine.as_mut()?;
        let environment = transaction.get_environment();
        let run_all = || {
            let mut result = Payload::NULL;
            for entry in entries {
                let inputs = curlew_compiler::Invocation {
                    role: get_role(*entry),
                    arguments: &invocation.arguments.0,
                    auth: invocation.context.auth,
                    random_seed: &invocation.context.random_seed,
                    task: invocation.task,
                    is_overdue: &|| host.read_clock() > deadline,
                    write_log: &|method, message| {
                        logged_line_count.update(|count| count + 1);
                        let message = Redactor::from_host(host, environment.clone()).redact_text(message);
                        host.write_log(LogLevel::from_method_name(method), invocation.name, &message);
                    },
                };
                match machine
                    .run(transaction, export_index, &inputs)?
                    .and_then(|bytes| convert_result(bytes, *entry, invocation.name))
                {
                    Ok(value) => result = value,
                    Err(error) => return Ok(Err(run.classify_error(*entry, error))),
                }
            }
            Ok(Ok(result))
        };
        match contain_panic(run_all) {
            Some(Ok(result)) => return Some(result),
            Some(Err(curlew_compiler::BailOut(location))) => {
                tracing::debug!(export = invocation.name, %location, "compiled code bailed out");
            }
            None => {
                tracing::error!(
                    export = invocation.name,
                    "compiled code panicked, so this thread runs the application in QuickJS"
                );
                self.machine = None;
            }
        }
        None
    }
}

fn get_role(entry: Entry<'_>) -> Role {
    match entry {
        Entry::Access => Role::Access,
        Entry::Handler { may_write: false, .. } => Role::Query,
        Entry::Handler { may_write: true, .. } => Role::Mutation,
        Entry::Task => Role::Task,
        Entry::Publish => Role::Publish,
    }
}

fn convert_result(bytes: &[u8], entry: Entry<'_>, name: &str) -> CallResult {
    const ENCODED_TRUE: &[u8] = &[0xc3];
    match entry {
        Entry::Access if bytes != ENCODED_TRUE => Err(Access::create_denial(name).into()),
        Entry::Access | Entry::Task => Ok(Payload::NULL),
        Entry::Publish => check_returned_value(None, bytes),
        Entry::Handler { returns, .. } => check_returned_value(returns, bytes),
    }
    .map_err(|failure| failure.into_call_error(String::new))
}
