//! The state of one running function, and the native functions that the prelude gives it.

use std::cell::{Cell, OnceCell, RefCell};
use std::rc::Rc;

use curlew_compiler::{create_generator, descriptions};
use curlew_types::limits::{MAX_LOG_LINES_PER_CALL, MAX_NESTED_CONTEXT_CALLS};
use curlew_types::{CallError, ErrorSource, SystemCode, find_time_zone};
use rand::Rng;
use rand_chacha::ChaCha20Rng;

use crate::bindings::Prelude;
use crate::convert::read_text;
use crate::database::Database;
use crate::decode::decode_value;
use crate::engine::{Arguments, Kind, Limit, Natives, Scope, Thrown, Value};
use crate::failure::{Failure, read_message, read_stack, throw_error};
use crate::invocation::Invocation;
use crate::natives::Native;
use crate::redaction::{Redactor, redact_error};
use crate::{Host, LogLevel, cryptography, web};

/// What one native function counts as against the time limit, so that a loop of them reads the clock often.
const WORK_PER_NATIVE_CALL: usize = 1024;
/// The limit of `crypto.getRandomValues`, which `prelude/crypto.js` checks first.
const MAX_RANDOM_BYTES: f64 = 65_536.0;

/// One run of a handler, an access function or a bundle's top level.
pub(crate) struct Call<'a, 'd, 't> {
    host: &'a dyn Host,
    name: &'a str,
    /// `None` at the top level, whose result must be the same whenever and wherever it runs.
    inputs: Option<(Invocation<'a>, &'a Database<'d, 't>)>,
    prelude: OnceCell<Prelude>,
    generator: OnceCell<Box<RefCell<ChaCha20Rng>>>,
    log_line_count: Cell<usize>,
    /// The next lines that are already in the log.
    skipped_line_count: Option<&'a Cell<usize>>,
    /// The native functions that are running. Each may hold an encoded value outside the engine's memory.
    native_depth: Cell<usize>,
    /// The error of [`Limit::Output`].
    limit_error: Cell<Option<Box<CallError>>>,
}

impl<'a, 'd, 't> Call<'a, 'd, 't> {
    pub(crate) fn new(
        host: &'a dyn Host,
        name: &'a str,
        inputs: Option<(Invocation<'a>, &'a Database<'d, 't>)>,
    ) -> Self {
        Self {
            host,
            name,
            inputs,
            prelude: OnceCell::new(),
            generator: OnceCell::new(),
            log_line_count: Cell::new(0),
            skipped_line_count: None,
            native_depth: Cell::new(0),
            limit_error: Cell::new(None),
        }
    }

    pub(crate) fn skip_log_lines(self, count: &'a Cell<usize>) -> Self {
        Self { skipped_line_count: Some(count), ..self }
    }

    pub(crate) fn set_prelude(&self, prelude: Prelude) {
        self.prelude.get_or_init(|| prelude);
    }

    /// Returns the outcome of code that ended with `result`. Any limit that it passed overrides that.
    pub(crate) fn finish<T>(
        &self,
        scope: Scope<'_>,
        result: Result<T, Failure>,
        translate_stack: impl FnOnce(&str) -> String,
    ) -> Result<T, CallError> {
        let mut failure = match result {
            Ok(value) if scope.get_exceeded_limit().is_none() => return Ok(value),
            Ok(_) => Failure::Thrown,
            Err(failure) => failure,
        };
        let mut stack = None;
        if let Failure::Thrown = failure {
            let exception = scope.take_exception();
            if let (Some(prelude), None) = (self.prelude.get(), scope.get_exceeded_limit()) {
                let (Ok(classified) | Err(classified)) =
                    Failure::from_exception(&scope.get_pinned(prelude.classify_error), &exception);
                failure = classified;
            }
            let is_app_error =
                matches!(&failure, Failure::Refused(error) if error.source_kind == ErrorSource::App);
            stack = (!is_app_error).then(|| read_stack(&exception)).flatten();
        }
        let limit_failure = scope.get_exceeded_limit().and_then(|limit| {
            Failure::from_engine_limit(limit).or_else(|| self.limit_error.take().map(Failure::Refused))
        });
        let mut failure = limit_failure.unwrap_or(failure);
        // The texts are truncated next, which could leave a part of a secret.
        if let Failure::Refused(error) = &mut failure {
            redact_error(
                || self.get_redactor(),
                error,
                self.inputs.is_some_and(|(_, database)| database.needs_redaction()),
            );
        }
        Err(failure.into_call_error(|| stack.as_deref().map(translate_stack).unwrap_or_default()))
    }

    fn run_native<'s>(
        &self,
        scope: Scope<'s>,
        native: Native,
        arguments: Arguments<'s>,
    ) -> Result<Value<'s>, Failure> {
        scope.charge_work(WORK_PER_NATIVE_CALL)?;
        let get_inputs = || {
            let message = "the time, crypto and ctx are available only inside a call, not at the top level or in publish";
            self.inputs.ok_or_else(|| Failure::from_bug(message))
        };
        let get_database = || get_inputs().map(|(_, database)| database);
        let get_auth = || {
            get_inputs()
                .inspect(|(_, database)| database.mark_private())
                .map(|(invocation, _)| invocation.context.auth)
        };
        let create_optional_string =
            |text: Option<&str>| text.map_or(Ok(scope.create_null()), |text| scope.create_string(text));
        Ok(match native {
            Native::Get => get_database()?.get_row(scope, arguments)?,
            Native::Scan => get_database()?.scan_rows(scope, arguments)?,
            Native::Count => get_database()?.count_rows(scope, arguments)?,
            Native::Insert => get_database()?.put_row(scope, arguments, false)?,
            Native::Upsert => get_database()?.put_row(scope, arguments, true)?,
            Native::Update => get_database()?.update_row(scope, arguments)?,
            Native::Delete => scope.create_bool(get_database()?.delete_row(arguments)?),
            Native::Emit => get_database()?.emit_event(arguments).map(|()| scope.create_undefined())?,
            Native::ScheduleTask => {
                get_database()?.schedule_task(arguments).map(|()| scope.create_undefined())?
            }
            Native::Revoke => {
                get_database()?.revoke_subject(arguments, get_auth()?).map(|()| scope.create_undefined())?
            }
            Native::CancelTask => scope.create_bool(get_database()?.cancel_task(arguments)?),
            Native::GetTask => get_database()?.get_task(scope, arguments)?,
            Native::GetNow => scope.create_number(get_database()?.get_time_ms() as f64),
            Native::GetSubject => create_optional_string(get_auth()?.subject.as_deref())?,
            Native::GetRoles => scope.create_array(
                get_auth()?.roles.iter().map(|role| scope.create_string(role)).collect::<Result<_, _>>()?,
            )?,
            Native::GetClaims => decode_value(scope, &get_auth()?.claims.0)?,
            Native::GetTaskInfo => match get_inputs()?.0.task {
                None => scope.create_undefined(),
                Some(task) => {
                    let mut bytes = Vec::new();
                    descriptions::write_attempt(task, &mut bytes);
                    decode_value(scope, &bytes)?
                }
            },
            Native::GetRandomNumber => scope.create_number(self.get_generator().borrow_mut().random()),
            Native::GetRandomUuid => {
                get_inputs()?;
                let uuid =
                    uuid::Builder::from_random_bytes(self.get_generator().borrow_mut().random()).into_uuid();
                scope.create_string(uuid.hyphenated().encode_lower(&mut uuid::Uuid::encode_buffer()))?
            }
            Native::GetRandomBytes => {
                get_inputs()?;
                let Kind::Number(byte_count @ ..=MAX_RANDOM_BYTES) = arguments.get(0).get_kind() else {
                    return Err(Failure::from_invalid_value("the array of getRandomValues is too long"));
                };
                let mut bytes = vec![0; byte_count as usize];
                self.get_generator().borrow_mut().fill(&mut bytes[..]);
                scope.create_bytes(&bytes)?
            }
            Native::ToLocalTime => convert_to_local_time(scope, arguments)?,
            Native::ParseUrl => web::parse_url(scope, arguments)?,
            Native::UpdateUrl => web::update_url(scope, arguments)?,
            Native::ParseQuery => web::parse_query(scope, arguments)?,
            Native::EncodeQueryText => web::encode_query_text(scope, arguments)?,
            Native::EncodeText => web::encode_text(scope, arguments)?,
            Native::DecodeText => web::decode_text(scope, arguments)?,
            Native::FindEncoding => web::find_encoding(scope, arguments)?,
            Native::GetVariable => {
                // The variables can change, so a live query that reads one runs again as if it had read the time.
                get_database()?.get_time_ms();
                let environment = get_database()?.read_environment(|| self.host.get_environment());
                read_text(&arguments.get(0), "a variable's name", |name| {
                    Ok(create_optional_string(environment.get_variable(name))?)
                })?
            }
            Native::Hash => cryptography::compute_hash(scope, arguments)?,
            Native::Hmac => cryptography::compute_hmac(scope, arguments)?,
            Native::TimingSafeEqual => cryptography::compare_in_constant_time(scope, arguments)?,
            Native::SignToken => cryptography::sign_token(scope, arguments)?,
            Native::WriteLog => self.write_log(arguments).map(|()| scope.create_undefined())?,
        })
    }

    fn get_redactor(&self) -> Rc<Redactor> {
        Redactor::from_host(self.host, self.inputs.and_then(|(_, database)| database.get_environment()))
    }

    fn get_generator(&self) -> &RefCell<ChaCha20Rng> {
        self.generator.get_or_init(|| {
            self.inputs.inspect(|(_, database)| database.mark_random());
            let seed = self.inputs.map_or([0; 32], |(invocation, _)| invocation.context.random_seed);
            let may_write = self.inputs.is_some_and(|(_, database)| database.may_write());
            Box::new(RefCell::new(create_generator(seed, may_write)))
        })
    }

    fn write_log(&self, arguments: Arguments<'_>) -> Result<(), Thrown> {
        let line_count = self.log_line_count.replace(self.log_line_count.get().saturating_add(1));
        if let Some(count) = self.skipped_line_count.filter(|count| count.get() > 0) {
            count.update(|count| count - 1);
        } else if line_count < MAX_LOG_LINES_PER_CALL {
            let level = LogLevel::from_method_name(&read_message(&arguments.get(0))?);
            let redactor = self.get_redactor();
            let message =
                arguments.get(1).read_string(|text| redactor.redact_text(text.unwrap_or_default()))?;
            self.host.write_log(level, self.name, &message);
        } else if line_count == MAX_LOG_LINES_PER_CALL {
            let message =
                format!("the call logged more than {MAX_LOG_LINES_PER_CALL} lines; the rest are dropped");
            self.host.write_log(LogLevel::Warn, self.name, &message);
        }
        Ok(())
    }
}

impl Natives for Call<'_, '_, '_> {
    fn call_native<'s>(
        &self,
        scope: Scope<'s>,
        id: usize,
        arguments: Arguments<'s>,
    ) -> Result<Value<'s>, Thrown> {
        let depth = self.native_depth.get();
        if depth == MAX_NESTED_CONTEXT_CALLS {
            return Err(scope.stop(Limit::Stack));
        }
        self.native_depth.set(depth + 1);
        let result = self.run_native(scope, Native::ALL[id].0, arguments);
        self.native_depth.set(depth);
        let error = match result {
            Ok(value) => return Ok(value),
            Err(Failure::Thrown) => return Err(Thrown),
            Err(Failure::Refused(error)) => error,
        };
        if error.system_code() == Some(SystemCode::LimitExceeded) {
            self.limit_error.set(Some(error));
            return Err(scope.stop(Limit::Output));
        }
        let prelude = self.prelude.get().expect("the prelude's own native calls are valid");
        Err(throw_error(scope, &scope.get_pinned(prelude.create_error), &error)?)
    }
}

fn convert_to_local_time<'s>(scope: Scope<'s>, arguments: Arguments<'s>) -> Result<Value<'s>, Failure> {
    let timestamp = match arguments.get(0).get_kind() {
        Kind::Number(time_ms) => descriptions::convert_to_timestamp(time_ms),
        _ => None,
    };
    let timestamp = timestamp.ok_or_else(|| {
        Failure::from_invalid_value(
            "timeMs of toLocalTime must be whole Unix milliseconds in the years -9999 to 9999",
        )
    })?;
    let time_zone = read_text(&arguments.get(1), "timeZone of toLocalTime", |name| {
        find_time_zone(name).map_err(Failure::from_invalid_value)
    })?;
    let mut bytes = Vec::new();
    descriptions::write_local_time(timestamp, time_zone, &mut bytes);
    Ok(decode_value(scope, &bytes)?)
}
