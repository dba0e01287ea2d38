//! The ways in which running code fails, and the error that each gives the caller.

use curlew_types::limits::{
    MAX_CALL_DURATION_MS, MAX_CALL_MEMORY_BYTES, MAX_CALL_STACK_BYTES, MAX_ERROR_MESSAGE_BYTES,
    MAX_NAME_BYTES,
};
use curlew_types::{CallError, ErrorOutcome, ErrorSource, Payload, SystemCode};

use crate::convert::encode_value;
use crate::engine::{Kind, Limit, Scope, Thrown, Value};

/// The length of an admin message before its stack frames.
const MAX_DETAIL_BYTES: usize = MAX_ERROR_MESSAGE_BYTES / 2;
/// How much of a thrown text is kept until it is redacted, so that a secret which crosses its limit is still whole.
const MAX_UNREDACTED_BYTES: usize = 16 * MAX_ERROR_MESSAGE_BYTES;

/// Why a step of a call did not finish.
pub(crate) enum Failure {
    /// An exception is pending.
    Thrown,
    /// Curlew refuses the step.
    Refused(Box<CallError>),
}

impl Failure {
    /// `detail` may quote stored values and source files, so only admins see it.
    fn from_detail(code: SystemCode, message: &str, detail: impl ToString) -> Self {
        CallError { admin_message: Some(detail.to_string().into()), ..CallError::system(code, message) }
            .into()
    }

    pub(crate) fn from_invalid_value(detail: impl ToString) -> Self {
        Self::from_detail(SystemCode::InvalidValue, "the procedure used an invalid value", detail)
    }

    pub(crate) fn from_bug(detail: impl ToString) -> Self {
        Self::from_detail(SystemCode::ProcedureFailed, "the procedure failed", detail)
    }

    pub(crate) fn from_limit(code: SystemCode, message: String) -> Self {
        CallError::system(code, message).into()
    }

    /// Returns the failure of code that passed `limit`, unless that is one which the engine does not measure.
    pub(crate) fn from_engine_limit(limit: Limit) -> Option<Self> {
        let (code, amount) = match limit {
            Limit::Time => (SystemCode::TimeLimitExceeded, format!("{MAX_CALL_DURATION_MS} ms")),
            Limit::Memory => {
                (SystemCode::MemoryLimitExceeded, format!("{MAX_CALL_MEMORY_BYTES} bytes of memory"))
            }
            Limit::SharedMemory => {
                let message = "the node has no memory for the call while other large calls run; send it again, \
                               or give the node more memory";
                return Some(Self::from_limit(SystemCode::Overloaded, message.into()));
            }
            Limit::Stack => {
                (SystemCode::StackLimitExceeded, format!("{MAX_CALL_STACK_BYTES} bytes of stack"))
            }
            Limit::Fault => return Some(Self::from_bug("the JavaScript engine crashed")),
            Limit::Output => return None,
        };
        Some(Self::from_limit(code, format!("the call passed its limit of {amount}")))
    }

    /// Returns the failure that `exception` stands for. `classify_error` is the function of the prelude.
    pub(crate) fn from_exception<'s>(
        classify_error: &Value<'s>,
        exception: &Value<'s>,
    ) -> Result<Self, Failure> {
        let parts = classify_error.call([exception])?;
        let read_part = |index| read_text_start(&parts.get_item(index)?, MAX_UNREDACTED_BYTES);
        let (source, code, message) = (read_part(0)?, read_part(1)?, read_part(2)?);
        if source == "app" {
            if !(1..=MAX_NAME_BYTES).contains(&code.len()) {
                let detail =
                    format!("the code of an AppError must have 1 to {MAX_NAME_BYTES} bytes: {message}");
                return Ok(Self::from_bug(detail));
            }
            return Ok(CallError::app(code, message, read_error_data(exception)?).into());
        }
        // Whatever the application does to the prelude, a call that ran cannot be reported as not executed.
        let is_match =
            |known: &&SystemCode| known.as_str() == code && known.outcome() == ErrorOutcome::Rejected;
        Ok(match SystemCode::ALL.iter().find(is_match) {
            Some(&code) => Self::from_detail(code, &message, read_part(3)?),
            None => Self::from_bug(read_part(3)?),
        })
    }

    /// Returns the caller's error. `get_frames` returns the lines of the stack, for a system error's admin message.
    pub(crate) fn into_call_error(self, get_frames: impl FnOnce() -> String) -> CallError {
        let Self::Refused(mut error) = self else {
            return Self::from_bug("a value was thrown that cannot be converted to text")
                .into_call_error(get_frames);
        };
        if error.message.len() > MAX_ERROR_MESSAGE_BYTES {
            error.message = truncate_text(&error.message, MAX_ERROR_MESSAGE_BYTES).into();
        }
        if error.source_kind == ErrorSource::App {
            return *error;
        }
        let admin_message = truncate_text(get_detail(&error), MAX_DETAIL_BYTES).to_owned() + &get_frames();
        CallError {
            admin_message: Some(truncate_text(&admin_message, MAX_ERROR_MESSAGE_BYTES).into()),
            ..*error
        }
    }
}

impl From<Thrown> for Failure {
    fn from(_: Thrown) -> Self {
        Self::Thrown
    }
}

impl From<CallError> for Failure {
    fn from(error: CallError) -> Self {
        Self::Refused(Box::new(error))
    }
}

/// Returns the most detailed message of `error`.
pub(crate) fn get_detail(error: &CallError) -> &str {
    error.admin_message.as_ref().unwrap_or(&error.message)
}

/// Throws `error` as an exception that the application may catch. `create_error` is the function of the prelude.
pub(crate) fn throw_error<'s>(
    scope: Scope<'s>,
    create_error: &Value<'s>,
    error: &CallError,
) -> Result<Thrown, Thrown> {
    let [code, message, detail] =
        [&*error.code, &error.message, get_detail(error)].map(|text| scope.create_string(text));
    Ok(create_error.call([&code?, &message?, &detail?])?.throw())
}

/// Returns the longest prefix of `text` that has at most `max_bytes`.
pub(crate) fn truncate_text(text: &str, max_bytes: usize) -> &str {
    &text[..text.floor_char_boundary(max_bytes)]
}

/// Returns the start of the string form of `value`, which is empty if that has a lone surrogate.
pub(crate) fn read_message(value: &Value<'_>) -> Result<String, Thrown> {
    read_text_start(value, MAX_ERROR_MESSAGE_BYTES)
}

fn read_text_start(value: &Value<'_>, max_bytes: usize) -> Result<String, Thrown> {
    value.read_string(|text| truncate_text(text.unwrap_or_default(), max_bytes).to_owned())
}

/// Returns the engine's stack trace of `exception`, if it has one.
pub(crate) fn read_stack(exception: &Value<'_>) -> Option<String> {
    let stack = (exception.get_kind() == Kind::Object).then(|| exception.get_property("stack"))?.ok()?;
    read_message(&stack).ok()
}

fn read_error_data(error: &Value<'_>) -> Result<Option<Payload>, Failure> {
    let data = error.get_property("data")?;
    if data.get_kind() == Kind::Undefined {
        return Ok(None);
    }
    let mut bytes = Vec::new();
    encode_value(&data, "the data of AppError", &mut bytes)?;
    Ok(Some(Payload(bytes.into())))
}
