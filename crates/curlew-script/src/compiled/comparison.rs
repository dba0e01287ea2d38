//! Runs one call on one version in both engines, and compares the results, the records and the read sets.

use curlew_state::{
    BatchId, CallOrigin, Overlay, ReadTracker, SerialCounts, Speculator, TaskOccurrence, Transaction, Version,
};
use curlew_types::{Auth, CallId, CallResult, Name, Payload, ProcedureKind, SystemCode};

use crate::invocation::{EngineChoice, Entry, Invocation};
use crate::{CallContext, Interpreter};

/// Which functions of an export a call runs.
#[derive(Clone, Debug)]
pub enum CallKind {
    /// The handler of a query or a mutation, and before it the access function if `checks_access`.
    Procedure {
        /// Whether the access function runs.
        checks_access: bool,
    },
    /// Only the access function of a procedure or a room.
    Access,
    /// The handler of a task.
    Task(TaskOccurrence),
}

/// The inputs of a call.
#[derive(Clone, Debug)]
pub struct SampledCall {
    /// The hash of the bundle, for whose declarations `arguments` are valid.
    pub bundle_hash: u128,
    /// The export's name.
    pub name: Name,
    /// The functions that run.
    pub kind: CallKind,
    /// The validated arguments, or a room's key.
    pub arguments: Payload,
    /// The caller.
    pub auth: Auth,
    /// See [`CallContext::random_seed`].
    pub random_seed: [u8; 32],
}

/// The result of [`SampledCall::compare_engines`].
#[derive(Debug, PartialEq)]
pub enum Comparison {
    /// Both engines did the same.
    Equal,
    /// Compiled code did not finish the call, QuickJS lacked the time or memory for it, or another bundle is deployed.
    Skipped,
    /// The engines differ.
    Different {
        /// What differs first, such as `result`.
        part: &'static str,
        /// That part from compiled code, and from QuickJS. They may hold users' data.
        values: [String; 2],
    },
}

/// Everything that a call does.
struct Observation {
    result: CallResult,
    record: Vec<u8>,
    read_set: String,
}

impl SampledCall {
    pub(crate) fn new(bundle_hash: u128, entries: &[Entry<'_>], invocation: Invocation<'_>) -> Self {
        let kind = match (invocation.task, entries) {
            (Some(task), _) => CallKind::Task(task.clone()),
            (None, [Entry::Access]) => CallKind::Access,
            (None, _) => CallKind::Procedure { checks_access: entries.len() > 1 },
        };
        let Invocation { name, arguments, context: &CallContext { auth, random_seed }, .. } = invocation;
        Self {
            bundle_hash,
            name: name.into(),
            kind,
            arguments: Payload::copy_from_slice(&arguments.0),
            auth: auth.clone(),
            random_seed,
        }
    }

    /// Like [`Self::compare_engines`]. A difference turns the interpreter's compiler off, and is logged.
    pub fn recheck(&self, interpreter: &mut Interpreter, version: &Version) -> Comparison {
        let comparison = self.compare_engines(interpreter, version);
        if let Comparison::Different { part, .. } = comparison {
            interpreter.get_compiler().record_mismatch();
            tracing::error!(
                export = &*self.name,
                seq = version.seq().0,
                part,
                "compiled code and QuickJS differ for a call on the state at this seq, so the cluster now runs everything in \
                 QuickJS; restart the nodes with --no-compile, and check the export's records with `curlew log`"
            );
        }
        comparison
    }

    /// Runs the call on `version`, at its time, in each engine. It commits nothing, but the host gets the lines that it logs.
    pub fn compare_engines(&self, interpreter: &mut Interpreter, version: &Version) -> Comparison {
        if version.bundle().is_none_or(|bundle| bundle.hash != self.bundle_hash) {
            return Comparison::Skipped;
        }
        let Some(compiled) = self.observe_call(interpreter, version, EngineChoice::Compiled) else {
            return Comparison::Skipped;
        };
        let Some(expected) = self.observe_call(interpreter, version, EngineChoice::QuickJs) else {
            return Comparison::Skipped;
        };
        let observations = [&compiled, &expected];
        match () {
            () if compiled.result != expected.result => Comparison::Different {
                part: "result",
                values: observations.map(|observation| format!("{:?}", observation.result)),
            },
            () if compiled.record != expected.record => Comparison::Different {
                part: "record",
                values: observations.map(|observation| observation.record.escape_ascii().to_string()),
            },
            () if compiled.read_set != expected.read_set => {
                Comparison::Different { part: "read set", values: [compiled.read_set, expected.read_set] }
            }
            () => Comparison::Equal,
        }
    }

    fn observe_call(
        &self,
        interpreter: &mut Interpreter,
        version: &Version,
        engine: EngineChoice,
    ) -> Option<Observation> {
        let (mut entries, mut task) = (Vec::new(), None);
        match &self.kind {
            CallKind::Access => entries.push(Entry::Access),
            CallKind::Task(occurrence) => (entries, task) = (vec![Entry::Task], Some(occurrence)),
            CallKind::Procedure { checks_access } => {
                let procedure = version.catalog().get_procedure(&self.name)?;
                entries.extend(checks_access.then_some(Entry::Access));
                entries.push(Entry::Handler {
                    returns: procedure.returns.as_ref(),
                    may_write: procedure.kind == ProcedureKind::Mutation,
                });
            }
        }
        let context = &CallContext { auth: &self.auth, random_seed: self.random_seed };
        let invocation = Invocation { name: &self.name, arguments: &self.arguments, context, task };
        let mut run_call = |transaction: &mut Transaction<'_>| {
            let result = interpreter.run_in_engine(engine, transaction, &entries, invocation)?;
            let code = result.as_ref().err().and_then(|error| error.system_code());
            (!matches!(
                code,
                Some(
                    SystemCode::TimeLimitExceeded
                        | SystemCode::MemoryLimitExceeded
                        | SystemCode::Overloaded
                        | SystemCode::Unavailable
                )
            ))
            .then_some(result)
        };
        let time_ms = version.time_ms();
        if !entries.iter().any(|entry| entry.may_write()) {
            let tracker = ReadTracker::default();
            let result = run_call(&mut version.begin_tracked(time_ms, &tracker))?;
            return Some(Observation {
                result,
                record: Vec::new(),
                read_set: format!("{:?}", tracker.into_read_set()),
            });
        }
        let mut commit_call = |overlay: &mut Overlay| {
            let mut transaction = overlay.begin(time_ms);
            let result = run_call(&mut transaction)?;
            transaction.commit_call(self.create_origin(time_ms), result.clone());
            Some(result)
        };
        let (mut overlay, mut speculator, mut speculated_result) =
            (Overlay::new(version.clone()), Speculator::new(version.clone()), None);
        let prediction = overlay.predict_turn(0, &SerialCounts::default(), &SerialCounts::default());
        let speculation = speculator.run(&prediction, |overlay| speculated_result = commit_call(overlay));
        let read_set = format!(
            "{:?}",
            (speculation.map(|speculation| speculation.create_reservation()), speculator.has_read_time())
        );
        let result = speculated_result.and_then(|_| commit_call(&mut overlay))?;
        Some(Observation { result, record: overlay.take_batch(BatchId::default())?.bytes.to_vec(), read_set })
    }

    fn create_origin(&self, time_ms: u64) -> CallOrigin {
        CallOrigin {
            subject: self.auth.subject.clone(),
            address_group: None,
            call_id: CallId::Generated(0),
            order: None,
            first_sent_ms: time_ms,
            procedure: self.name.clone(),
            fingerprint: 0,
        }
    }
}
