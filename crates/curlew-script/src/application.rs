//! A bundle in QuickJS: evaluating its top level, and running one of its functions from the snapshot.

use std::cell::Cell;
use std::io;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use curlew_state::{Bundle, Transaction};
use curlew_types::limits::MAX_CALL_DURATION_MS;
use curlew_types::{
    Access, CallError, CallResult, Catalog, Dialect, Manifest, Payload, SystemCode, Type, check_payload,
    json, msgpack,
};

use crate::Host;
use crate::bindings::{Bindings, Globals, Prelude};
use crate::call::Call;
use crate::convert::{RESULT_NAME, encode_at_depth, encode_value};
use crate::database::{Buffers, Database};
use crate::decode::Decoder;
use crate::engine::{Kind, Pinned, Runtime, Scope, Value};
use crate::failure::{Failure, get_detail};
use crate::invocation::{Entry, Invocation};
use crate::source_map::{BUNDLE_FILE_NAME, StackTranslator};

/// The version of the object that `sdk/server/src/link.ts` registers.
const BUNDLE_FORMAT_VERSION: f64 = 1.0;
/// A top level is deterministic and met the time limit of a call at its deploy. A slow node must not fail it later.
const LOAD_TIMEOUT: Duration = Duration::from_millis(10 * MAX_CALL_DURATION_MS);
/// What a top level leaves beyond this is unknown to compiled code.
const MAX_DUMP_BYTES: usize = 6 << 20;
/// The source of what the top level logs.
const TOP_LEVEL_NAME: &str = "(top level)";
/// The capacity of each encoding buffer that is kept between calls.
const MAX_KEPT_BUFFER_BYTES: usize = 64 << 10;
/// A result of this size is left to the reset, which costs less than freeing its objects one by one.
const MIN_LEAKED_RESULT_BYTES: usize = 1 << 10;

pub(crate) struct Application {
    bundle: Arc<Bundle>,
    catalog: Arc<Catalog>,
    runtime: Runtime,
    prelude: Prelude,
    bindings: Bindings,
    translator: StackTranslator,
    buffers: Buffers,
}

impl Application {
    /// Takes the snapshot of `evaluated`, which must be from `bundle`.
    pub(crate) fn load(
        host: &Rc<dyn Host>,
        bundle: &Arc<Bundle>,
        catalog: &Arc<Catalog>,
        mut evaluated: EvaluatedBundle,
    ) -> Result<Self, CallError> {
        let deadline = host.read_clock() + LOAD_TIMEOUT;
        let bindings = evaluated.inspect(&**host, &bundle.source_map, deadline, |scope, application| {
            let bindings = Bindings::new(scope, &application.get_property("declarations")?, catalog)?;
            scope.collect_garbage()?;
            Ok(bindings)
        })?;
        let EvaluatedBundle { mut runtime, prelude, .. } = evaluated;
        runtime.take_snapshot().map_err(convert_memory_error)?;
        let (bundle, catalog) = (bundle.clone(), catalog.clone());
        Ok(Self {
            bundle,
            catalog,
            runtime,
            prelude,
            bindings,
            translator: StackTranslator::default(),
            buffers: Buffers::default(),
        })
    }

    /// Returns whether this was loaded from `bundle` and the declarations of `catalog`. If so it keeps that
    /// catalog, so that the next comparison is one of pointers.
    pub(crate) fn match_deployment(&mut self, bundle: &Bundle, catalog: &Arc<Catalog>) -> bool {
        let is_same_catalog = Arc::ptr_eq(&self.catalog, catalog);
        let is_match = self.bundle.hash == bundle.hash
            && (is_same_catalog || self.catalog.has_same_declarations(catalog));
        if is_match && !is_same_catalog {
            self.catalog = catalog.clone();
        }
        is_match
    }

    /// Returns whether a call had to be abandoned, after which this runs no other.
    pub(crate) fn is_abandoned(&self) -> bool {
        self.runtime.is_abandoned()
    }

    /// It skips and subtracts the first `logged_line_count` lines, which compiled code wrote before it bailed out.
    pub(crate) fn run_entry(
        &mut self,
        host: &dyn Host,
        transaction: &mut Transaction<'_>,
        entry: Entry<'_>,
        invocation: Invocation<'_>,
        deadline: Duration,
        logged_line_count: &Cell<usize>,
    ) -> CallResult {
        let Invocation { name, arguments, .. } = invocation;
        let functions = self.bindings.get_functions(name);
        let function = functions.and_then(|functions| match entry {
            Entry::Access => functions.access,
            Entry::Handler { .. } | Entry::Task | Entry::Publish => functions.handler,
        });
        let function = function.ok_or_else(|| {
            CallError::system(
                SystemCode::UnknownProcedure,
                format!("the bundle has no function for {name:?}"),
            )
        })?;
        let decoder = functions.map_or(&Decoder::Untyped, |functions| &functions.arguments);
        let buffers = std::mem::take(&mut self.buffers);
        let database = Database::new(transaction, &self.catalog, &self.bindings, entry.may_write(), buffers);
        let call =
            Call::new(host, name, (!matches!(entry, Entry::Publish)).then_some((invocation, &database)))
                .skip_log_lines(logged_line_count);
        call.set_prelude(self.prelude);

        let result = self.runtime.enter(&call, deadline, |scope| {
            let run_function = || {
                let arguments = decoder.decode_value(scope, &arguments.0)?;
                let (function, ctx) = (scope.get_pinned(function), scope.get_pinned(self.prelude.ctx));
                let result = match entry {
                    Entry::Handler { .. } => function.call_handler([&ctx, &arguments])?,
                    _ => function.call([&ctx, &arguments])?,
                };
                check_synchronous(scope, &result, name)?;
                let payload = convert_result(&result, entry, name, &database)?;
                if payload.0.len() >= MIN_LEAKED_RESULT_BYTES {
                    std::mem::forget(result);
                }
                Ok(payload)
            };
            call.finish(scope, run_function(), |stack| {
                self.translator.translate_stack(&self.bundle.source_map, stack)
            })
        });
        self.buffers = database.into_buffers();
        self.buffers.arguments.shrink_to(MAX_KEPT_BUFFER_BYTES);
        self.buffers.result.shrink_to(MAX_KEPT_BUFFER_BYTES);
        result
    }
}

/// Committing would drop the rest of an `async` function, or the error that it threw, without a trace.
fn check_synchronous(scope: Scope<'_>, result: &Value<'_>, name: &str) -> Result<(), Failure> {
    let problem = match (result.is_promise(), scope.has_unfinished_promise()) {
        (true, _) => "returned a promise",
        (false, true) => "left a promise callback waiting or a promise rejected",
        (false, false) => return Ok(()),
    };
    Err(Failure::from_bug(format!("{name} {problem}; handlers and access functions must be synchronous")))
}

fn convert_result(
    result: &Value<'_>,
    entry: Entry<'_>,
    name: &str,
    database: &Database<'_, '_>,
) -> Result<Payload, Failure> {
    match entry {
        Entry::Access if result.get_kind() != Kind::Bool(true) => Err(Access::create_denial(name).into()),
        Entry::Access | Entry::Task => Ok(Payload::NULL),
        Entry::Publish => encode_targets(result),
        Entry::Handler { returns, .. } => check_returned_value(returns, &database.encode_result(result)?),
    }
}

pub(crate) fn check_returned_value(returns: Option<&Type>, bytes: &[u8]) -> Result<Payload, Failure> {
    match returns {
        Some(returns) => check_payload(returns, bytes, Dialect::Native)
            .map_err(|error| Failure::from_invalid_value(error.in_field(RESULT_NAME))),
        None => Ok(Payload::copy_from_slice(bytes)),
    }
}

/// Encodes the array with the targets of each published row. A row with an invalid value gets that error's text instead,
/// because only an error for its new value rejects the call.
fn encode_targets(rows: &Value<'_>) -> Result<Payload, Failure> {
    if rows.get_kind() != Kind::Object || !rows.is_plain_array() {
        return Err(Failure::from_bug("the bundle returned no array of targets for the published rows"));
    }
    let row_count = u32::try_from(rows.get_length()?).expect("an array's length has 32 bits");
    let mut output = Vec::new();
    msgpack::write_array_len(&mut output, row_count);
    for index in 0..row_count {
        let start = output.len();
        match encode_at_depth(&rows.get_item(index)?, RESULT_NAME, 1, &mut output) {
            Err(Failure::Refused(error)) if error.system_code() == Some(SystemCode::InvalidValue) => {
                output.truncate(start);
                msgpack::write_str(&mut output, get_detail(&error));
            }
            result => result?,
        }
    }
    Ok(Payload(output.into()))
}

/// Returns the declarations of a bundle, and its runtime for a later [`Application::load`].
pub(crate) fn describe_bundle(
    host: &Rc<dyn Host>,
    code: &str,
    source_map: &str,
    deadline: Duration,
    max_bytes: u64,
) -> Result<(Manifest, EvaluatedBundle), CallError> {
    let result = EvaluatedBundle::evaluate(host, Globals::Current, code, source_map, deadline).and_then(
        |mut evaluated| {
            let manifest = evaluated.inspect(&**host, source_map, deadline, |scope, application| {
                let mut bytes = Vec::new();
                encode_value(&application.get_property("describe")?.call([])?, "declarations", &mut bytes)?;
                // An `async` function that threw has left the rest of the top level's work undone.
                if application.get_property("refusesUnhandledRejections")?.get_kind() == Kind::Bool(true)
                    && let Some(reason) = scope.find_unhandled_rejection()
                {
                    return Err(reason.throw().into());
                }
                // Loading collects garbage too, and a bundle that crashes the collector must be refused now.
                scope.collect_garbage()?;
                // A manifest's defaults are in the JSON dialect.
                Payload(bytes.into())
                    .to_json()
                    .and_then(|text| json::from_slice(text.as_bytes()))
                    .map_err(Failure::from_bug)
            })?;
            let used_bytes = evaluated.runtime.get_used_bytes() as u64;
            if used_bytes > max_bytes {
                let message = format!(
                    "the top level uses {used_bytes} bytes of memory in each of the node's interpreters, expected at \
                     most {max_bytes}; give the smallest member more memory, or fewer --query-threads and --speculation-threads"
                );
                return Err(CallError::system(SystemCode::InvalidDeploy, message));
            }
            Ok((manifest, evaluated))
        },
    );
    result.map_err(|error| match error.outcome {
        curlew_types::ErrorOutcome::NotExecuted => error,
        _ => CallError::system(SystemCode::InvalidDeploy, get_detail(&error)),
    })
}

/// A runtime that has run a bundle's top level, and has no snapshot yet.
pub(crate) struct EvaluatedBundle {
    runtime: Runtime,
    prelude: Prelude,
    /// The object that the bundle registered.
    application: Pinned,
    /// The root of the compiler's input.
    dump_root: Pinned,
}

impl EvaluatedBundle {
    /// A top level is deterministic and succeeded at its deploy, so one that throws was deployed with other globals.
    /// An error that depends on the node must not select those, or nodes would run the bundle differently.
    pub(crate) fn evaluate_stored(host: &Rc<dyn Host>, bundle: &Bundle) -> Result<Self, CallError> {
        let deadline = host.read_clock() + LOAD_TIMEOUT;
        let evaluate = |globals| Self::evaluate(host, globals, &bundle.code, &bundle.source_map, deadline);
        evaluate(Globals::Current).or_else(|error| match error.system_code() {
            Some(
                SystemCode::TimeLimitExceeded
                | SystemCode::MemoryLimitExceeded
                | SystemCode::Overloaded
                | SystemCode::Unavailable,
            ) => Err(error),
            _ => evaluate(Globals::FirstRelease).map_err(|_| error),
        })
    }

    fn evaluate(
        host: &Rc<dyn Host>,
        globals: Globals,
        code: &str,
        source_map: &str,
        deadline: Duration,
    ) -> Result<Self, CallError> {
        let mut runtime = Runtime::new(host.clone()).map_err(convert_memory_error)?;
        let call = Call::new(&**host, TOP_LEVEL_NAME, None);
        let (prelude, application, dump_root) =
            enter_top_level(&mut runtime, &call, source_map, deadline, |scope| {
                let collect_roots = scope.evaluate(&curlew_compiler::create_root_script(), c"roots.js")?;
                let (prelude, [natives, prelude_object]) = Prelude::install(scope, globals)?;
                call.set_prelude(prelude);
                let dump_root = scope.pin_value(collect_roots.call([&natives, &prelude_object])?);
                scope.evaluate(code, BUNDLE_FILE_NAME)?;
                // A callback that waited in the snapshot would fail every call.
                scope.run_promise_callbacks()?;
                let application = prelude_object.get_property("application")?;
                check_format_version(&application)?;
                Ok((prelude, scope.pin_value(application), dump_root))
            })?;
        Ok(Self { runtime, prelude, application, dump_root })
    }

    pub(crate) fn get_used_bytes(&self) -> usize {
        self.runtime.get_used_bytes()
    }

    /// Returns the compiler's input. After `None`, the runtime must not be used.
    pub(crate) fn dump_heap(&mut self, host: &dyn Host) -> Option<Vec<u8>> {
        let root = self.dump_root;
        self.inspect(host, "", host.read_clock() + LOAD_TIMEOUT, |scope, _| {
            Ok(scope.get_pinned(root).dump_heap(MAX_DUMP_BYTES)?)
        })
        .ok()
    }

    /// Passes the registered object to `read`, under the rules of the top level.
    fn inspect<T>(
        &mut self,
        host: &dyn Host,
        source_map: &str,
        deadline: Duration,
        read: impl for<'s> FnOnce(Scope<'s>, &Value<'s>) -> Result<T, Failure>,
    ) -> Result<T, CallError> {
        let (call, application) = (Call::new(host, TOP_LEVEL_NAME, None), self.application);
        call.set_prelude(self.prelude);
        enter_top_level(&mut self.runtime, &call, source_map, deadline, |scope| {
            read(scope, &scope.get_pinned(application))
        })
    }
}

fn enter_top_level<T>(
    runtime: &mut Runtime,
    call: &Call<'_, '_, '_>,
    source_map: &str,
    deadline: Duration,
    run: impl for<'s> FnOnce(Scope<'s>) -> Result<T, Failure>,
) -> Result<T, CallError> {
    runtime.enter(call, deadline, |scope| {
        call.finish(scope, run(scope), |stack| StackTranslator::default().translate_stack(source_map, stack))
    })
}

fn check_format_version(application: &Value<'_>) -> Result<(), Failure> {
    if application.get_kind() != Kind::Object {
        return Err(Failure::from_bug(
            "the code is not an application bundle; build it with `curlew deploy`",
        ));
    }
    let version = application.get_property("formatVersion")?;
    if version.get_kind() == Kind::Number(BUNDLE_FORMAT_VERSION) {
        return Ok(());
    }
    let version = crate::failure::read_message(&version)?;
    Err(Failure::from_bug(format!(
        "bundle format version {version} is not supported, expected {BUNDLE_FORMAT_VERSION}"
    )))
}

fn convert_memory_error(error: io::Error) -> CallError {
    CallError::system(
        SystemCode::Unavailable,
        format!("the node cannot map the interpreter's memory: {error}"),
    )
}
