//! An in-memory store with an interpreter, to which TypeScript is deployed through the bundler.

use std::cell::{Cell, RefCell};
use std::path::Path;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use curlew_script::{CallContext, Host, Interpreter, LogLevel};
use curlew_state::{BatchId, CallOrigin, Overlay, State};
use curlew_types::{
    Auth, CallError, CallId, CallResult, Dialect, Environment, Event, Manifest, Payload, ProcedureKind,
    check_payload,
};

/// 2023-11-14T22:13:20Z.
pub const START_TIME_MS: u64 = 1_700_000_000_000;

/// A host whose clock advances by `clock_step` whenever it is read, so that no test depends on real time. It also
/// advances by an hour when the application logs `expire`. Its variables are removed when the application logs `rotate`.
#[derive(Clone, Default)]
pub struct FakeHost {
    pub clock: Rc<Cell<Duration>>,
    pub clock_step: Rc<Cell<Duration>>,
    pub log: Rc<RefCell<Vec<String>>>,
    pub environment: Rc<RefCell<Arc<Environment>>>,
}

impl Host for FakeHost {
    fn read_clock(&self) -> Duration {
        self.clock.replace(self.clock.get() + self.clock_step.get())
    }

    fn get_environment(&self) -> Arc<Environment> {
        self.environment.borrow().clone()
    }

    fn write_log(&self, level: LogLevel, source: &str, message: &str) {
        if message == "expire" {
            self.clock.set(self.clock.get() + Duration::from_secs(3600));
        }
        if message == "rotate" {
            self.environment.take();
        }
        self.log.borrow_mut().push(format!("{level:?} {source}: {message}"));
    }
}

pub struct Fixture {
    pub host: FakeHost,
    pub interpreter: Interpreter,
    pub state: State,
    pub overlay: Overlay,
    pub auth: Auth,
    pub time_ms: u64,
    /// The events of the applied records.
    pub events: Vec<Event>,
    last_id: u64,
}

impl Fixture {
    /// Deploys `source` as `app.ts`, after an import of all of `@curlew/server` on its first line.
    pub fn from_source(source: &str) -> Self {
        let mut fixture = Self::create_empty();
        fixture.deploy_source(source).unwrap();
        fixture
    }

    /// Makes every later call run in QuickJS.
    pub fn disable_compiler(self) -> Self {
        self.interpreter.get_compiler().disable();
        self
    }

    pub fn create_empty() -> Self {
        let (host, mut state) = (FakeHost::default(), State::new());
        let auth = Auth { subject: Some("ann".into()), roles: vec!["driver".into()], ..Auth::ANONYMOUS };
        let (interpreter, overlay) = (Interpreter::new(host.clone()), Overlay::new(state.publish()));
        Self {
            host,
            interpreter,
            state,
            overlay,
            auth,
            time_ms: START_TIME_MS,
            events: Vec::new(),
            last_id: 0,
        }
    }

    pub fn deploy_source(&mut self, source: &str) -> Result<(), CallError> {
        let directory = tempfile::tempdir().unwrap();
        let import =
            r#"import { AppError, mutation, publishTo, query, room, t, table, task } from "@curlew/server";"#;
        std::fs::write(directory.path().join("app.ts"), format!("{import}{source}")).unwrap();
        self.deploy_directory(directory.path())
    }

    pub fn deploy_directory(&mut self, directory: &Path) -> Result<(), CallError> {
        let bundle = curlew_bundler::bundle_application(directory).unwrap_or_else(|error| panic!("{error}"));
        let manifest = self.interpreter.describe_bundle(&bundle.code, &bundle.source_map)?;
        self.store_bundle(manifest, &bundle.code, &bundle.source_map)
    }

    /// Deploys `code` without running its top level first, like a release with other globals, and then loads it.
    pub fn store_bundle(
        &mut self,
        manifest: Manifest,
        code: &str,
        source_map: &str,
    ) -> Result<(), CallError> {
        let deploy = self.overlay.prepare_deploy(manifest, &[])?;
        let origin = self.create_origin("$deploy");
        self.overlay.commit_deploy(self.time_ms, origin, &deploy, code, source_map, Payload::NULL);
        self.apply_batches();
        self.interpreter.load_bundle(self.overlay.base())
    }

    /// Validates `arguments_json`, runs the procedure `name`, and commits and applies a mutation.
    pub fn call(&mut self, name: &str, arguments_json: &str) -> CallResult {
        let version = self.overlay.base().clone();
        let procedure = version.catalog().get_procedure(name).unwrap();
        let arguments =
            check_payload(&procedure.args, &Payload::from_json(arguments_json).unwrap().0, Dialect::Json)
                .unwrap();
        let origin = self.create_origin(name);
        let context = CallContext { auth: &self.auth, random_seed: [self.last_id as u8; 32] };
        if procedure.kind == ProcedureKind::Query {
            return self.interpreter.run_procedure(
                &mut version.begin(self.time_ms),
                procedure,
                &arguments,
                &context,
            );
        }
        let mut transaction = self.overlay.begin(self.time_ms);
        let result = self.interpreter.run_procedure(&mut transaction, procedure, &arguments, &context);
        transaction.commit_call(origin, result.clone());
        self.apply_batches();
        result
    }

    pub fn apply_batches(&mut self) {
        self.last_id += 1;
        while let Some(batch) =
            self.overlay.take_batch(BatchId { number: self.last_id, ..BatchId::default() })
        {
            let records = self.state.apply_batch(&batch.bytes).unwrap().records;
            for event in records.into_iter().flat_map(|record| record.events) {
                self.events
                    .push(Event { data: self.overlay.base().catalog().restore_names(event.data), ..event });
            }
            self.last_id += 1;
        }
        assert!(self.overlay.advance(self.state.publish()));
    }

    fn create_origin(&mut self, name: &str) -> CallOrigin {
        self.last_id += 1;
        CallOrigin {
            subject: self.auth.subject.clone(),
            address_group: None,
            call_id: CallId::Generated(self.last_id.into()),
            order: None,
            first_sent_ms: self.time_ms,
            procedure: name.into(),
            fingerprint: 0,
        }
    }
}
