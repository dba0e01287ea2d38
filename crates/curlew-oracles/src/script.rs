//! The conversion of values to JavaScript and back, and source maps.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::sync::OnceLock;
use std::time::Duration;

use curlew_script::{CallContext, Host, Interpreter, LogLevel};
use curlew_state::Version;
use curlew_types::msgpack::{self, BIGINT_EXTENSION, MAX_SAFE_INTEGER};
use curlew_types::{Auth, Payload};
use rmpv::Value;

use crate::convert_texts;
use crate::replication::create_history;
use crate::values::read_reference_value;

/// A bundle whose query `echo` returns its arguments.
const ECHO_BUNDLE: &str = include_str!("echo-bundle.js");

struct SilentHost;

impl Host for SilentHost {
    fn read_clock(&self) -> Duration {
        Duration::ZERO
    }

    fn write_log(&self, _level: LogLevel, _source: &str, _message: &str) {}
}

thread_local! {
    static INTERPRETER: RefCell<Interpreter> = RefCell::new(Interpreter::new(SilentHost));
    static ECHO_VERSION: Version = create_history(ECHO_BUNDLE, "").1;
}

/// Returns what JavaScript can tell of `value`: numbers are floats, an unsafe integer is a `bigint`,
/// the last of equal keys counts, and the order of keys does not.
fn convert_to_javascript(value: Value) -> Value {
    match value {
        Value::Integer(_)
            if let Some(integer) = value.as_i64()
                && integer.unsigned_abs() > MAX_SAFE_INTEGER as u64 =>
        {
            Value::Ext(BIGINT_EXTENSION, integer.to_be_bytes().to_vec())
        }
        Value::Integer(_) | Value::F32(_) | Value::F64(_) => value.as_f64().unwrap().to_bits().into(),
        Value::Array(items) => items.into_iter().map(convert_to_javascript).collect(),
        Value::Map(entries) => {
            let properties: BTreeMap<_, _> =
                entries.into_iter().map(|(key, item)| (key.as_str().unwrap().to_owned(), item)).collect();
            Value::Map(
                properties.into_iter().map(|(key, item)| (key.into(), convert_to_javascript(item))).collect(),
            )
        }
        other => other,
    }
}

/// Checks that any valid value comes back from a handler with the same meaning.
pub(crate) fn check_value_conversion(bytes: &[u8]) -> bool {
    if msgpack::validate_value(bytes).is_err() {
        return false;
    }
    let version = ECHO_VERSION.with(Version::clone);
    let procedure = version.catalog().get_procedure("echo").unwrap();
    let context = CallContext { auth: &Auth::ANONYMOUS, random_seed: [0; 32] };
    let result = INTERPRETER.with_borrow_mut(|interpreter| {
        interpreter.run_procedure(
            &mut version.begin(1),
            procedure,
            &Payload::copy_from_slice(bytes),
            &context,
        )
    });
    let read_value = |bytes: &[u8]| convert_to_javascript(read_reference_value(bytes).unwrap());
    assert_eq!(read_value(&result.unwrap().0), read_value(bytes));
    true
}

/// Checks that a source map can only add locations to an error.
pub(crate) fn check_source_map(bytes: &[u8]) -> bool {
    let describe_error = |source_map: &str| {
        let code = "function fail() { throw new Error('failed'); }\nfail();";
        let error = INTERPRETER
            .with_borrow_mut(|interpreter| interpreter.describe_bundle(code, source_map))
            .unwrap_err();
        (error.code, error.admin_message.unwrap_or(error.message))
    };
    let source_map = String::from_utf8_lossy(bytes);
    static UNTRANSLATED_ERROR: OnceLock<(Box<str>, Box<str>)> = OnceLock::new();
    let (expected_code, expected_start) = UNTRANSLATED_ERROR.get_or_init(|| describe_error("")).clone();
    let (code, message) = describe_error(&source_map);
    assert!(code == expected_code && message.starts_with(&*expected_start), "{message}");
    message != expected_start
}

pub(crate) fn create_source_map_seeds() -> Vec<Vec<u8>> {
    convert_texts(&[
        r#"{"version":3,"names":["fail"],"sources":["app.ts"],"mappings":"AAAA,SAASA,OACP;AAEF"}"#,
    ])
}
