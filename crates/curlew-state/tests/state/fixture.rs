//! A leader and its applier in one value, with a small application.

use bytes::Bytes;
use curlew_state::{
    AppliedRecord, AppliedRecords, BatchId, CallOrigin, DeployAdvance, Overlay, PreparedDeploy, ScanOptions,
    State, StateConfig, StateLoader, Transaction, Version,
};
use curlew_types::{
    CallError, CallId, CallResult, Epoch, Manifest, Payload, SystemCode, TableId, TaskId, Term,
    json as json_text,
};
use serde_json::{Value, json};

pub const START_MS: u64 = 1_700_000_000_000;

pub fn encode(value: Value) -> Vec<u8> {
    Payload::from_value(&value).unwrap().0.to_vec()
}

pub fn get_error_code<T: std::fmt::Debug>(result: Result<T, CallError>) -> SystemCode {
    result.unwrap_err().system_code().unwrap()
}

pub fn create_failure() -> CallResult {
    Err(CallError::app("failed", "the handler threw", None))
}

pub fn create_call(call_id: CallId, first_sent_ms: u64) -> CallOrigin {
    let (subject, procedure) = (Some("ann".into()), "run".into());
    CallOrigin {
        subject,
        address_group: None,
        call_id,
        order: None,
        first_sent_ms,
        procedure,
        fingerprint: 7,
    }
}

pub fn create_manifest() -> Value {
    json!({
        "tables": [
            {
                "name": "jobs",
                "fields": [
                    { "name": "id", "type": "int" },
                    { "name": "zone", "type": "int" },
                    { "name": "driver", "type": { "nullable": "string" } },
                ],
                "primaryKey": { "field": "id" },
                "indexes": [
                    { "name": "byZone", "fields": ["zone"] },
                    { "name": "byDriver", "fields": ["driver"], "unique": true },
                ],
            },
            {
                "name": "notes",
                "fields": [{ "name": "id", "type": "serial" }, { "name": "text", "type": "string" }],
                "primaryKey": { "field": "id" },
            },
        ],
        "rooms": [{ "name": "zone", "addressName": "zone", "events": [{ "name": "said", "type": "string" }] }],
        "tasks": [{
            "name": "expire",
            "args": { "object": [{ "name": "id", "type": "int" }] },
            "retry": { "maxAttempts": 3, "backoffMs": 100 },
        }],
    })
}

/// Shorthands that take JSON values and names.
pub trait TransactionExt {
    fn get_table_id(&self, name: &str) -> TableId;
    fn get_task_id(&self, name: &str) -> TaskId;
    fn insert_json(&mut self, table: &str, object: Value) -> Result<Value, CallError>;
    fn scan_json(&mut self, table: &str, options: &ScanOptions<'_>) -> Vec<Value>;
    fn emit_text(&mut self, zone: u32, text: &str) -> Result<(), CallError>;
}

impl TransactionExt for Transaction<'_> {
    fn get_table_id(&self, name: &str) -> TableId {
        self.catalog().get_table(name).unwrap().id
    }

    fn get_task_id(&self, name: &str) -> TaskId {
        self.catalog().get_task(name).unwrap().id
    }

    fn insert_json(&mut self, table: &str, object: Value) -> Result<Value, CallError> {
        let catalog = self.catalog().clone();
        let schema = catalog.get_table(table).unwrap();
        Ok(schema.row_to_payload(self.insert(schema.id, &encode(object))?).to_value().unwrap())
    }

    fn scan_json(&mut self, table: &str, options: &ScanOptions<'_>) -> Vec<Value> {
        let catalog = self.catalog().clone();
        let schema = catalog.get_table(table).unwrap();
        let rows = self.scan(schema.id, options).unwrap();
        rows.into_iter().map(|row| schema.row_to_payload(row).to_value().unwrap()).collect()
    }

    fn emit_text(&mut self, zone: u32, text: &str) -> Result<(), CallError> {
        self.emit("zone", &encode(json!(zone)), "said", &encode(json!(text)))
    }
}

pub struct Fixture {
    pub state: State,
    pub overlay: Overlay,
    pub time_ms: u64,
    /// Every batch that was taken. The first `applied_batch_count` have been applied.
    pub batches: Vec<Vec<u8>>,
    pub applied_batch_count: usize,
    call_count: u128,
}

pub fn create_state(config: StateConfig) -> State {
    let mut state = State::new();
    state.set_epoch(Epoch(1), config);
    state
}

impl Fixture {
    pub fn new() -> Self {
        Self::with_config(StateConfig::default())
    }

    pub fn with_config(config: StateConfig) -> Self {
        let mut fixture = Self::from_state(create_state(config));
        fixture.deploy(create_manifest(), &[]).unwrap();
        fixture
    }

    /// Like [`Self::with_config`], for a cluster that release 0.4.0 created.
    pub fn at_first_cluster_version(config: StateConfig) -> Self {
        let mut fixture = Self::from_state(create_state(config));
        fixture.overlay.commit_time(START_MS);
        fixture.take_batches();
        fixture.batches[0][0] = 6;
        fixture.deploy(create_manifest(), &[]).unwrap();
        fixture
    }

    fn from_state(mut state: State) -> Self {
        let overlay = Overlay::new(state.publish());
        Self { state, overlay, time_ms: START_MS, batches: Vec::new(), applied_batch_count: 0, call_count: 0 }
    }

    pub fn create_next_call(&mut self) -> CallOrigin {
        self.call_count += 1;
        create_call(CallId::Generated(self.call_count), self.time_ms)
    }

    /// Runs `body` as a call that succeeds, and leaves its record pending.
    pub fn execute<T>(&mut self, body: impl FnOnce(&mut Transaction<'_>) -> T) -> T {
        let call = self.create_next_call();
        let mut transaction = self.overlay.begin(self.time_ms);
        let output = body(&mut transaction);
        transaction.commit_call(call, Ok(Payload::NULL));
        output
    }

    pub fn take_batches(&mut self) {
        while let Some(batch) =
            self.overlay.take_batch(BatchId { term: Term(1), number: self.batches.len() as u64 })
        {
            self.batches.push(batch.bytes);
        }
    }

    pub fn apply_next_batch(&mut self) -> Option<Vec<AppliedRecord>> {
        let applied = self.state.apply_batch(self.batches.get(self.applied_batch_count)?).unwrap();
        assert!(!applied.is_skipped);
        self.applied_batch_count += 1;
        assert!(self.overlay.advance(self.state.publish()));
        Some(applied.records)
    }

    pub fn apply_all(&mut self) -> Vec<AppliedRecord> {
        self.take_batches();
        std::iter::from_fn(|| self.apply_next_batch()).flatten().collect()
    }

    /// Frees the bytes of the batches that have been applied.
    pub fn forget_applied_batches(&mut self) {
        let batches = self.batches[..self.applied_batch_count].iter_mut().rev();
        batches.take_while(|batch| !batch.is_empty()).for_each(|batch| *batch = Vec::new());
    }

    /// Applies every pending record, and returns the resulting version.
    pub fn drain(&mut self) -> Version {
        self.apply_all();
        self.overlay.base().clone()
    }

    /// Commits each time record that an idle leader would, through `duration_ms` from now.
    pub fn idle_for(&mut self, duration_ms: u64) -> usize {
        self.apply_all();
        self.time_ms += duration_ms;
        let mut record_count = 0;
        while let Some(due_ms) =
            self.overlay.get_time_record_due_ms().filter(|due_ms| *due_ms <= self.time_ms)
        {
            self.overlay.commit_time(due_ms);
            record_count += self.apply_all().len();
        }
        record_count
    }

    pub fn deploy(&mut self, manifest: Value, allow_drop: &[&str]) -> Result<(), CallError> {
        let call = self.start_deploy(manifest, allow_drop)?;
        self.finish_deploy(&call)
    }

    /// Applies the remaining records of the deploy that `call` started, and returns its outcome.
    pub fn finish_deploy(&mut self, call: &CallOrigin) -> Result<(), CallError> {
        self.apply_all();
        while self.overlay.advance_deploy(self.time_ms) == DeployAdvance::Recorded {
            self.apply_all();
        }
        self.overlay.base().get_outcome(call.subject.as_deref(), &call.call_id).unwrap().result.map(drop)
    }

    /// Applies the first record of a deploy, and returns its call.
    pub fn start_deploy(&mut self, manifest: Value, allow_drop: &[&str]) -> Result<CallOrigin, CallError> {
        self.start_code(&manifest.to_string(), allow_drop, Overlay::prepare_deploy)
    }

    /// Returns to the application before the last change, without permission to drop anything.
    pub fn roll_back(&mut self) -> Result<(), CallError> {
        let bundle = self.drain().read_previous_bundle()?;
        let call = self.start_code(&bundle.code, &[], Overlay::prepare_rollback)?;
        self.finish_deploy(&call)
    }

    /// `code` is the JSON of a manifest.
    fn start_code(
        &mut self,
        code: &str,
        allow_drop: &[&str],
        prepare: fn(&Overlay, Manifest, &[String]) -> Result<PreparedDeploy, CallError>,
    ) -> Result<CallOrigin, CallError> {
        self.apply_all();
        let manifest: Manifest = json_text::from_slice(code.as_bytes()).unwrap();
        let allow_drop: Vec<_> = allow_drop.iter().map(ToString::to_string).collect();
        let deploy = prepare(&self.overlay, manifest, &allow_drop)?;
        self.overlay.check_due_occurrences(self.time_ms, &deploy.plan)?;
        let call = self.create_next_call();
        self.overlay.commit_deploy(self.time_ms, call.clone(), &deploy, code, "map", Payload::NULL);
        assert!(self.overlay.is_deploy_pending());
        self.apply_all();
        Ok(call)
    }
}

/// Applies `batches`, up to `max_count` of them together, and returns their records.
pub fn apply_in_groups(state: &mut State, batches: &[Vec<u8>], max_count: usize) -> Vec<AppliedRecord> {
    let batches = Vec::from_iter(batches.iter().cloned().map(Bytes::from));
    let (mut remaining, mut records) = (&batches[..], AppliedRecords::default());
    while let Some((first, following)) = remaining.split_first() {
        let batch_count =
            state.apply_batches(first, following.iter().take(max_count - 1), &mut records).unwrap();
        assert_ne!(batch_count, 0);
        remaining = &remaining[batch_count..];
    }
    records.to_owned_records()
}

/// Copies `version` as a checkpoint would, in short runs that arrive in reverse order.
pub fn load_copy(version: &Version) -> State {
    let loader = StateLoader::new();
    for id in version.list_stored_trees() {
        version.copy_entries(id).chunks(3).rev().for_each(|run| loader.add_run(id, run.to_vec()).unwrap());
    }
    loader.finish().unwrap()
}
