//! The crate's entry points, and the cache of loaded bundles.

use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use curlew_state::{Bundle, DueTask, TaskOccurrence, Transaction, Version};
use curlew_types::limits::MAX_CALL_DURATION_MS;
use curlew_types::{
    Access, Auth, CallError, CallResult, Catalog, GET_LAST_MUTATION_ID_PROCEDURE, Manifest, Payload,
    Procedure, ProcedureKind, RESERVED_PREFIX, Room, SystemCode,
};

use crate::Host;
use crate::TopLevelBudget;
use crate::application::{self, EvaluatedBundle};
use crate::bindings::PUBLISH_EXPORT;
use crate::callbacks::{InternalCall, is_internal_call, record_denial};
use crate::compiled::{Compiler, FunctionReport, MAX_LOADED_BUNDLES, explain_program};
use crate::engines::{Engines, Services};
use crate::host::HostWithoutWaits;
use crate::invocation::{CallContext, EngineChoice, Entry, Invocation, Run, is_exception};
use crate::redaction::{Redactor, redact_error};

const CALL_TIME_LIMIT: Duration = Duration::from_millis(MAX_CALL_DURATION_MS);
/// The time for all calls of [`Interpreter::run_with_shared_limit`]. It leaves some after one that reaches its own limit.
const SHARED_TIME_LIMIT: Duration = Duration::from_millis(MAX_CALL_DURATION_MS * 3 / 2);

/// Runs an application's code on one thread.
///
/// After an error, the transaction may hold some of the call's writes: commit it with that error, or drop it.
pub struct Interpreter {
    services: Services,
    /// The most recently loaded one is first.
    applications: Vec<Engines>,
    top_level_budget: Arc<TopLevelBudget>,
    /// The hashes of the last loaded bundles that did not fit beside another. The most recently loaded one is first.
    large_bundle_hashes: Vec<u128>,
    /// The last described bundle and its hash. Writes wait while a leader runs a top level, so it runs it once.
    described: Option<(u128, EvaluatedBundle)>,
    /// No call runs past it. It is `Duration::MAX` outside [`Self::run_with_shared_limit`].
    shared_deadline: Duration,
    /// The time for one call, which only [`Self::run_with_time_limit`] lowers.
    time_limit: Duration,
}

impl Interpreter {
    /// Creates an interpreter without a bundle, and with a compiler of its own.
    pub fn new(host: impl Host + 'static) -> Self {
        Self::with_compiler(host, Compiler::new(true))
    }

    /// Creates an interpreter without a bundle, which shares `compiler` with others.
    pub fn with_compiler(host: impl Host + 'static, compiler: Arc<Compiler>) -> Self {
        Self {
            services: Services {
                host: Rc::new(HostWithoutWaits(host)),
                counters: compiler.add_counters(),
                compiler,
            },
            applications: Vec::new(),
            top_level_budget: TopLevelBudget::new(usize::MAX, usize::MAX),
            large_bundle_hashes: Vec::new(),
            described: None,
            shared_deadline: Duration::MAX,
            time_limit: CALL_TIME_LIMIT,
        }
    }

    /// Makes the bundles that it loads count against `budget`.
    #[must_use]
    pub fn with_top_level_budget(self, budget: Arc<TopLevelBudget>) -> Self {
        Self { top_level_budget: budget, ..self }
    }

    /// Runs `run`, whose calls must together end within one and a half times the limit of one. Without that, a
    /// request with an access function for each of 2,000 rooms could take 2,000 times the limit.
    ///
    /// # Errors
    /// `time_limit_exceeded`, if they did not. The later calls have then failed without running.
    pub fn run_with_shared_limit<T>(&mut self, run: impl FnOnce(&mut Self) -> T) -> Result<T, CallError> {
        self.shared_deadline = self.services.host.read_clock() + SHARED_TIME_LIMIT;
        let result = run(self);
        let deadline = self.compute_deadline();
        self.shared_deadline = Duration::MAX;
        self.unload_overflow();
        deadline.map(|_| result)
    }

    /// Returns the time of the host's clock, without the waits for memory.
    pub fn read_clock(&self) -> Duration {
        self.services.host.read_clock()
    }

    /// Returns whether the shared limit leaves another call the whole of its own.
    pub fn has_time_for_call(&self) -> bool {
        self.services.host.read_clock() + self.time_limit < self.shared_deadline
    }

    /// Runs the one call of `run` with at most `time_limit`. Returns its result, and whether that limit stopped it.
    pub fn run_with_time_limit(
        &mut self,
        time_limit: Duration,
        run: impl FnOnce(&mut Self) -> CallResult,
    ) -> (CallResult, bool) {
        self.time_limit = time_limit.min(CALL_TIME_LIMIT);
        let result = run(self);
        self.time_limit = CALL_TIME_LIMIT;
        let is_overdue =
            result.as_ref().is_err_and(|error| error.system_code() == Some(SystemCode::TimeLimitExceeded));
        (result, is_overdue)
    }

    /// Runs the top level of a bundle under a call's limits, and returns its declarations.
    ///
    /// # Errors
    /// `invalid_deploy`, with the TypeScript file and line in its message.
    pub fn describe_bundle(&mut self, code: &str, source_map: &str) -> Result<Manifest, CallError> {
        self.describe_bundle_within(code, source_map, u64::MAX)
    }

    /// Like [`Self::describe_bundle`], and fails if the top level leaves more than `max_bytes` of memory in use.
    pub fn describe_bundle_within(
        &mut self,
        code: &str,
        source_map: &str,
        max_bytes: u64,
    ) -> Result<Manifest, CallError> {
        self.described = None;
        let (manifest, evaluated) = application::describe_bundle(
            &self.services.host,
            code,
            source_map,
            self.compute_deadline()?,
            max_bytes,
        )?;
        self.described = Some((Bundle::new(code, source_map).hash, evaluated));
        Ok(manifest)
    }

    /// Lists which functions of `bundle` compile. `catalog` has its declarations.
    pub fn explain_bundle(
        &mut self,
        bundle: &Bundle,
        catalog: &Catalog,
    ) -> Result<Vec<FunctionReport>, CallError> {
        let Services { host, compiler, .. } = &self.services;
        let mut evaluated = match self.described.take_if(|(hash, _)| *hash == bundle.hash) {
            Some((_, evaluated)) => evaluated,
            None => EvaluatedBundle::evaluate_stored(host, bundle)?,
        };
        let program = compiler.compile_bundle(bundle.hash, || evaluated.dump_heap(&**host));
        Ok(explain_program(&program, catalog, &bundle.source_map))
    }

    /// Returns the compiler, which also counts this interpreter's runs.
    pub fn get_compiler(&self) -> &Compiler {
        &self.services.compiler
    }

    /// Loads the bundle of `version`, if it has one, so that its first call does not wait for that.
    pub fn load_bundle(&mut self, version: &Version) -> Result<(), CallError> {
        version
            .bundle()
            .map_or(Ok(()), |bundle| self.find_application(bundle, version.catalog()).map(drop))?;
        self.unload_overflow();
        Ok(())
    }

    /// Returns whether the applications of `transaction` and `version` are known to evict each other. Calls that alternate
    /// between them would each run a top level.
    pub fn would_evict_application(&self, transaction: &Transaction<'_>, version: &Version) -> bool {
        let (Some(bundle), Some(current)) = (transaction.bundle(), version.bundle()) else { return false };
        let (catalog, current_catalog) = (transaction.catalog(), version.catalog());
        self.large_bundle_hashes.iter().any(|hash| [bundle.hash, current.hash].contains(hash))
            && (bundle.hash != current.hash
                || !(Arc::ptr_eq(catalog, current_catalog) || catalog.has_same_declarations(current_catalog)))
    }

    /// Runs the access function of `procedure` unless the caller is an admin, then its handler, and checks the
    /// result against `returns`. The caller has checked any static access rule and validated `arguments`.
    pub fn run_procedure(
        &mut self,
        transaction: &mut Transaction<'_>,
        procedure: &Procedure,
        arguments: &Payload,
        context: &CallContext<'_>,
    ) -> CallResult {
        let has_function = procedure.access == Access::Function && !context.auth.is_admin();
        self.call_procedure(transaction, procedure, arguments, context, has_function)
    }

    /// The second half of [`Self::run_procedure`], for a query whose watchers' access is checked separately.
    pub fn run_handler(
        &mut self,
        transaction: &mut Transaction<'_>,
        procedure: &Procedure,
        arguments: &Payload,
        context: &CallContext<'_>,
    ) -> CallResult {
        self.call_procedure(transaction, procedure, arguments, context, false)
    }

    /// The first half of [`Self::run_procedure`], for a procedure that has an access function. The result is `null`.
    pub fn run_access_function(
        &mut self,
        transaction: &mut Transaction<'_>,
        procedure: &Procedure,
        arguments: &Payload,
        context: &CallContext<'_>,
    ) -> CallResult {
        let invocation = Invocation { name: &procedure.name, arguments, context, task: None };
        self.run_call(transaction, &[Entry::Access], invocation)
    }

    fn call_procedure(
        &mut self,
        transaction: &mut Transaction<'_>,
        procedure: &Procedure,
        arguments: &Payload,
        context: &CallContext<'_>,
        checks_access: bool,
    ) -> CallResult {
        if &*procedure.name == GET_LAST_MUTATION_ID_PROCEDURE {
            return transaction.get_last_mutation_id(context.auth, arguments);
        }
        if is_internal_call(transaction, &procedure.name, context.auth) {
            if context.auth.is_leader() {
                transaction.require_redaction();
            }
            let mut call = InternalCall { interpreter: self, transaction, random_seed: context.random_seed };
            let result = call.run_procedure(&procedure.name, context.auth, arguments);
            return self.redact_result(transaction, result);
        }
        if procedure.name.starts_with(RESERVED_PREFIX) {
            return transaction.run_builtin(&procedure.name, arguments);
        }
        transaction.check_not_paused(&procedure.name)?;
        let rate_limit = transaction.catalog().get_rate_limit(&procedure.name);
        if let (Some(limit), Some(subject)) = (rate_limit, &context.auth.subject) {
            transaction.check_rate_limit(&procedure.name, subject, limit)?;
        }
        let entry = Entry::Handler {
            returns: procedure.returns.as_ref(),
            may_write: procedure.kind == ProcedureKind::Mutation,
        };
        let entries = if checks_access { &[Entry::Access, entry][..] } else { &[entry] };
        self.run_call(
            transaction,
            entries,
            Invocation { name: &procedure.name, arguments, context, task: None },
        )
        .map_err(|error| {
            let needs_record =
                rate_limit.is_some() || (is_exception(&error) && transaction.must_record_access_exception());
            if needs_record { record_denial(error) } else { error }
        })
    }

    /// Runs the `publish` functions for the rows that `transaction` has written without a handler.
    pub fn publish_rows(
        &mut self,
        transaction: &mut Transaction<'_>,
        context: &CallContext<'_>,
    ) -> CallResult {
        let invocation = Invocation { name: PUBLISH_EXPORT, arguments: &Payload::NULL, context, task: None };
        self.run_call(transaction, &[], invocation)
    }

    /// Runs the handler of `task`, whose transaction is from `Overlay::begin_task`. The result is `null`.
    pub fn run_task(
        &mut self,
        transaction: &mut Transaction<'_>,
        task: &DueTask,
        random_seed: [u8; 32],
    ) -> CallResult {
        transaction.require_redaction();
        if transaction.catalog().get_action(task.handler).is_some() {
            return InternalCall { interpreter: self, transaction, random_seed }.run_action_task(task);
        }
        let TaskOccurrence { name, .. } = &task.occurrence;
        let context = &CallContext { auth: &Auth::ANONYMOUS, random_seed };
        let invocation =
            Invocation { name, arguments: &task.arguments, context, task: Some(&task.occurrence) };
        self.run_call(transaction, &[Entry::Task], invocation)
    }

    /// Runs the access function of `room`, if it has one and the caller is not an admin. `key` is from
    /// `Catalog::parse_room_address`. The caller has checked any static access rule.
    pub fn check_room_access(
        &mut self,
        transaction: &mut Transaction<'_>,
        room: &Room,
        key: &Payload,
        context: &CallContext<'_>,
    ) -> Result<(), CallError> {
        if room.access != Access::Function || context.auth.is_admin() {
            return Ok(());
        }
        let invocation = Invocation { name: &room.name, arguments: key, context, task: None };
        self.run_call(transaction, &[Entry::Access], invocation).map(drop)
    }

    /// Runs `entries` in QuickJS, in order under one time limit, and returns the result of the last.
    pub(crate) fn run_entries(
        &mut self,
        transaction: &mut Transaction<'_>,
        entries: &[Entry<'_>],
        invocation: Invocation<'_>,
    ) -> CallResult {
        self.run_in_engine(EngineChoice::QuickJs, transaction, entries, invocation)
            .expect("QuickJS runs every call")
    }

    /// Like [`Self::run_entries`], and tries compiled code first. `transaction` must have no writes yet.
    fn run_call(
        &mut self,
        transaction: &mut Transaction<'_>,
        entries: &[Entry<'_>],
        invocation: Invocation<'_>,
    ) -> CallResult {
        self.run_in_engine(EngineChoice::Fastest, transaction, entries, invocation)
            .expect("QuickJS runs every call")
    }

    /// Returns `None` if `engine` allows only compiled code, and that does not finish the call.
    pub(crate) fn run_in_engine(
        &mut self,
        engine: EngineChoice,
        transaction: &mut Transaction<'_>,
        entries: &[Entry<'_>],
        invocation: Invocation<'_>,
    ) -> Option<CallResult> {
        let mut prepare_run = || {
            let no_application =
                || CallError::system(SystemCode::UnknownProcedure, "no application is deployed");
            let index = self
                .find_application(transaction.bundle().ok_or_else(no_application)?, transaction.catalog())?;
            let started_at = self.services.host.read_clock();
            Ok((
                index,
                Run {
                    engine,
                    entries,
                    invocation,
                    started_at,
                    deadline: self.compute_deadline_from(started_at)?,
                },
            ))
        };
        let (index, run) = match prepare_run() {
            Ok(prepared) => prepared,
            Err(error) => return Some(Err(error)),
        };
        let result = self.applications[index].run_call(&self.services, transaction, run);
        if self.applications[index].quickjs.is_abandoned() {
            // A fault may have damaged more than a restore repairs, so the next call loads the bundle again.
            self.applications.remove(index);
        }
        self.unload_overflow();
        result.map(|result| self.redact_result(transaction, result))
    }

    /// Drops a copy that does not fit the budget, unless further calls of the same request may follow.
    #[inline]
    fn unload_overflow(&mut self) {
        if self.shared_deadline == Duration::MAX {
            self.applications.retain(|loaded| !loaded.permit.is_overflow());
        }
    }

    /// Covers the errors of compiled code, and those of the checks of a function's result.
    #[inline]
    fn redact_result(&self, transaction: &Transaction<'_>, mut result: CallResult) -> CallResult {
        if let Err(error) = &mut result {
            let get_redactor = || Redactor::from_host(&*self.services.host, transaction.get_environment());
            redact_error(get_redactor, error, transaction.needs_redaction());
        }
        result
    }

    fn compute_deadline(&self) -> Result<Duration, CallError> {
        self.compute_deadline_from(self.services.host.read_clock())
    }

    fn compute_deadline_from(&self, now: Duration) -> Result<Duration, CallError> {
        if now > self.shared_deadline {
            let message = format!("the request passed its limit of {} ms", SHARED_TIME_LIMIT.as_millis());
            return Err(CallError::system(SystemCode::TimeLimitExceeded, message));
        }
        Ok(self.shared_deadline.min(now + self.time_limit))
    }

    /// Returns the index of the loaded `bundle`. A redeployed bundle may have other ids, so `catalog` must match too.
    fn find_application(&mut self, bundle: &Arc<Bundle>, catalog: &Arc<Catalog>) -> Result<usize, CallError> {
        if let Some(index) =
            self.applications.iter_mut().position(|loaded| loaded.quickjs.match_deployment(bundle, catalog))
        {
            return Ok(index);
        }
        self.applications.truncate(MAX_LOADED_BUNDLES - 1);
        self.applications.retain(|loaded| loaded.permit.fits_half_share());
        let evaluated =
            self.described.take_if(|(hash, _)| *hash == bundle.hash).map(|(_, evaluated)| evaluated);
        let started_at = self.services.host.read_clock();
        let application = (self.top_level_budget.acquire_permit())
            .and_then(|permit| Engines::load(&self.services, bundle, catalog, evaluated, permit));
        // The top level has its own limit, and is no part of the request that happens to load it.
        self.shared_deadline =
            self.shared_deadline.saturating_add(self.services.host.read_clock().saturating_sub(started_at));
        let application = application?;
        self.large_bundle_hashes.retain(|hash| *hash != bundle.hash);
        if !application.permit.fits_half_share() {
            self.applications.clear();
            self.large_bundle_hashes.truncate(MAX_LOADED_BUNDLES - 1);
            self.large_bundle_hashes.insert(0, bundle.hash);
        }
        self.applications.insert(0, application);
        Ok(0)
    }
}
