//! Runs the code of an application's tests, in a runtime apart from the one that runs its procedures.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use curlew_types::Payload;

use crate::Host;
use crate::bindings::{Globals, Prelude};
use crate::call::Call;
use crate::convert::encode_value;
use crate::decode::decode_value;
use crate::engine::{Arguments, Limit, Natives, Runtime, Scope, Thrown, Value};
use crate::failure::{Failure, get_detail, throw_error};
use crate::natives::Native;
use crate::source_map::{BUNDLE_FILE_NAME, StackTranslator};

/// The source of what a test logs.
const TEST_NAME: &str = "test";
/// The native function that `startTest` receives. It follows those of the prelude.
const SEND_REQUEST_ID: usize = Native::ALL.len();

/// The application that a test drives. Its methods are called inside the engine, where a panic aborts.
pub trait TestBackend {
    /// Returns what `Date` sees.
    fn get_time_ms(&self) -> u64;

    /// Answers a request of `sdk/server/src/testing-app.ts`. The test gets an error as an exception.
    fn handle_request(&mut self, request: &Payload) -> Result<Payload, String>;
}

/// The bundle of one test file. Each method runs its top level in a new runtime. An error is a message
/// with TypeScript files and lines.
pub struct TestFile<'a> {
    /// The clock of `timeout`, and the log.
    pub host: Rc<dyn Host>,
    /// The JavaScript text.
    pub code: &'a str,
    /// Its source map.
    pub source_map: &'a str,
    /// How long one method may run.
    pub timeout: Duration,
}

struct TestNatives<'a> {
    call: Call<'a, 'a, 'a>,
    backend: RefCell<&'a mut dyn TestBackend>,
    prelude: std::cell::OnceCell<Prelude>,
}

impl TestFile<'_> {
    /// Returns the names of the tests, in declared order.
    pub fn list_tests(&self, backend: &mut dyn TestBackend) -> Result<Vec<String>, String> {
        self.evaluate_bundle(backend, |_, tests| {
            let names = encode_payload(&tests.get_property("listTests")?.call([])?, "the tests' names")?;
            names.to_value().map_err(Failure::from_bug)
        })
    }

    /// Runs the test at `index` of [`Self::list_tests`].
    pub fn run_test(&self, index: usize, backend: &mut dyn TestBackend) -> Result<(), String> {
        self.evaluate_bundle(backend, |scope, tests| {
            let send_request = scope.create_native(SEND_REQUEST_ID, c"sendRequest")?;
            tests.get_property("startTest")?.call([&scope.create_number(index as f64), &send_request])?;
            scope.run_promise_callbacks()?;
            let rejection_count = scope.create_number(scope.count_unhandled_rejections() as f64);
            tests.get_property("finishTest")?.call([&rejection_count])?;
            Ok(())
        })
    }

    fn evaluate_bundle<T>(
        &self,
        backend: &mut dyn TestBackend,
        inspect: impl for<'s> FnOnce(Scope<'s>, &Value<'s>) -> Result<T, Failure>,
    ) -> Result<T, String> {
        let mut runtime = Runtime::new(self.host.clone())
            .map_err(|error| format!("cannot map the interpreter's memory: {error}"))?;
        let call = Call::new(&*self.host, TEST_NAME, None);
        let natives = TestNatives { call, backend: RefCell::new(backend), prelude: Default::default() };
        runtime.enter(&natives, self.host.read_clock() + self.timeout, |scope| {
            let run_bundle = || {
                let (prelude, [_, prelude_object]) = Prelude::install(scope, Globals::Current)?;
                natives.call.set_prelude(*natives.prelude.get_or_init(|| prelude));
                scope.evaluate(self.code, BUNDLE_FILE_NAME)?;
                inspect(scope, &prelude_object.get_property("application")?)
            };
            let translate_stack =
                |stack: &str| StackTranslator::default().translate_stack(self.source_map, stack);
            natives.call.finish(scope, run_bundle(), translate_stack).map_err(|error| {
                let detail = get_detail(&error);
                if !matches!(scope.get_exceeded_limit(), Some(Limit::Time)) {
                    return detail.to_owned();
                }
                let frames = detail.find('\n').map_or("", |index| &detail[index..]);
                format!("the test passed its timeout of {:?}{frames}", self.timeout)
            })
        })
    }
}

fn encode_payload(value: &Value<'_>, root_name: &str) -> Result<Payload, Failure> {
    let mut bytes = Vec::new();
    encode_value(value, root_name, &mut bytes)?;
    Ok(Payload(bytes.into()))
}

impl TestNatives<'_> {
    fn send_request<'s>(&self, scope: Scope<'s>, request: &Value<'s>) -> Result<Value<'s>, Failure> {
        let request = encode_payload(request, "request")?;
        let response = self.backend.borrow_mut().handle_request(&request).map_err(Failure::from_bug)?;
        Ok(decode_value(scope, &response.0)?)
    }
}

impl Natives for TestNatives<'_> {
    fn call_native<'s>(
        &self,
        scope: Scope<'s>,
        id: usize,
        arguments: Arguments<'s>,
    ) -> Result<Value<'s>, Thrown> {
        if id == Native::GetNow as usize {
            return Ok(scope.create_number(self.backend.borrow().get_time_ms() as f64));
        }
        if id != SEND_REQUEST_ID {
            return self.call.call_native(scope, id, arguments);
        }
        self.send_request(scope, &arguments.get(0)).or_else(|failure| match (failure, self.prelude.get()) {
            (Failure::Refused(error), Some(prelude)) => {
                Err(throw_error(scope, &scope.get_pinned(prelude.create_error), &error)?)
            }
            _ => Err(Thrown),
        })
    }
}
