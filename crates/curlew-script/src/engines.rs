//! The two engines of one loaded bundle. A call tries compiled code, and after a bail-out runs again in QuickJS.

use std::cell::Cell;
use std::rc::Rc;
use std::sync::Arc;

use curlew_state::{Bundle, Transaction};
use curlew_types::{CallError, CallResult, Catalog, Payload};

use crate::Host;
use crate::application::{Application, EvaluatedBundle};
use crate::bindings::PUBLISH_EXPORT;
use crate::compiled::{CompiledEngine, Compiler, RunCounters, SampledCall};
use crate::invocation::{EngineChoice, Entry, Invocation, Run};
use crate::top_level_budget::TopLevelPermit;

/// What the engines of all of an interpreter's bundles share.
pub(crate) struct Services {
    pub(crate) host: Rc<dyn Host>,
    pub(crate) compiler: Arc<Compiler>,
    pub(crate) counters: Arc<RunCounters>,
}

pub(crate) struct Engines {
    pub(crate) quickjs: Application,
    compiled: Option<CompiledEngine>,
    /// It is dropped after the memory that it covers.
    pub(crate) permit: TopLevelPermit,
}

impl Engines {
    /// Loads `bundle`. `evaluated` must be from the same bundle, and saves running its top level.
    pub(crate) fn load(
        Services { host, compiler, .. }: &Services,
        bundle: &Arc<Bundle>,
        catalog: &Arc<Catalog>,
        evaluated: Option<EvaluatedBundle>,
        mut permit: TopLevelPermit,
    ) -> Result<Self, CallError> {
        let evaluate = || EvaluatedBundle::evaluate_stored(host, bundle);
        let evaluated = evaluated.map_or_else(evaluate, Ok)?;
        permit.set_size(evaluated.get_used_bytes());
        let mut evaluated = Some(evaluated);
        let dump_heap = || {
            let dump = evaluated.as_mut()?.dump_heap(&**host);
            // The failure may have been a crash of the engine.
            evaluated.take_if(|_| dump.is_none());
            dump
        };
        let program =
            compiler.is_enabled().then(|| compiler.compile_bundle(bundle.hash, dump_heap).ok()).flatten();
        Ok(Self {
            quickjs: Application::load(host, bundle, catalog, evaluated.map_or_else(evaluate, Ok)?)?,
            compiled: program.map(|program| CompiledEngine::new(program, catalog)),
            permit,
        })
    }

    /// Runs the entries in order and then `publish`, and returns the result of the last entry. Returns `None` only for
    /// [`EngineChoice::Compiled`].
    pub(crate) fn run_call(
        &mut self,
        services: &Services,
        transaction: &mut Transaction<'_>,
        mut run: Run<'_>,
    ) -> Option<CallResult> {
        let result = if run.entries.is_empty() {
            Ok(Payload::NULL)
        } else {
            self.run_entries(services, transaction, &mut run)?
        };
        let mut publish_result = Ok(());
        if result.is_ok() && transaction.has_tracked_rows() {
            let mut last_result = Ok(Payload::NULL);
            publish_result = transaction.publish_changes(|transaction, arguments| {
                // An abandoned application repeats the error of its last run.
                if !self.quickjs.is_abandoned() {
                    let engine =
                        if run.engine == EngineChoice::QuickJs { run.engine } else { EngineChoice::Fastest };
                    let invocation = Invocation { name: PUBLISH_EXPORT, arguments, ..run.invocation };
                    let mut run = Run {
                        engine,
                        entries: &[Entry::Publish],
                        invocation,
                        started_at: services.host.read_clock(),
                        deadline: run.deadline,
                    };
                    last_result = self.run_entries(services, transaction, &mut run).expect("QuickJS may run");
                }
                last_result.clone()
            });
        }
        Some(publish_result.and_then(|()| transaction.check_result(result)))
    }

    fn run_entries(
        &mut self,
        services: &Services,
        transaction: &mut Transaction<'_>,
        run: &mut Run<'_>,
    ) -> Option<CallResult> {
        let (host, Run { engine, entries, invocation, .. }) = (&*services.host, *run);
        // `publish` cannot use the transaction, which holds the handler's writes.
        let is_publish = matches!(entries, [Entry::Publish]);
        let logged_line_count = Cell::new(0);
        let is_counted = engine == EngineChoice::Fastest && !is_publish;
        if let Some(compiled) = self
            .compiled
            .as_mut()
            .filter(|_| engine != EngineChoice::QuickJs && services.compiler.is_enabled())
            && let Some(export_index) = compiled.find_export(invocation.name, entries)
            && (engine == EngineChoice::Compiled || compiled.admit_call(export_index))
        {
            let result = compiled.run_entries(host, transaction, export_index, run, &logged_line_count);
            if engine == EngineChoice::Compiled {
                return result;
            }
            let is_sampled = compiled.record_call(export_index, result.is_none());
            if is_counted {
                services.counters.increment_count(|counts| {
                    if result.is_some() { &counts.compiled } else { &counts.bailed_out }
                });
                if is_sampled
                    && let Some((sampler, bundle)) = services.compiler.get_sampler().zip(transaction.bundle())
                {
                    sampler(SampledCall::new(bundle.hash, entries, invocation));
                }
            }
            if result.is_some() {
                return result;
            }
            if !is_publish {
                transaction.roll_back();
            }
            // QuickJS gets the whole time limit, unless that was too short even for compiled code.
            let now = host.read_clock();
            if now <= run.deadline {
                run.deadline += now.saturating_sub(run.started_at);
            }
        } else if engine == EngineChoice::Compiled {
            return None;
        } else if is_counted {
            services.counters.increment_count(|counts| &counts.quickjs);
        }
        Some(entries.iter().try_fold(Payload::NULL, |_, &entry| {
            (self.quickjs.run_entry(host, transaction, entry, invocation, run.deadline, &logged_line_count))
                .map_err(|error| run.classify_error(entry, error))
        }))
    }
}
