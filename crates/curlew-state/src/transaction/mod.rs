//! What one procedure reads and writes, from its start to its record.
//!
//! Each operation makes all of its checks before its first write, so one that fails changes nothing.

mod actions;
mod browsing;
mod buffers;
mod builtins;
mod events;
mod options;
mod pausing;
mod presence;
mod publishing;
mod rate_limits;
mod tables;
mod tasks;
mod tracking;
mod usage;

use std::ops::Deref;
use std::sync::Arc;

use curlew_btree::{Direction, FoundValues, KeyRange};
use curlew_types::{
    CallError, CallResult, Catalog, Environment, Payload, RESERVED_PREFIX, Seq, SystemCode, TypeError,
};

pub use actions::ActionInputs;
pub(crate) use actions::record_entry_write;
use buffers::{BorrowedBuffers, Buffers};
pub use tables::ScanOptions;
pub use tasks::ScheduleOptions;
pub use tracking::MissingTarget;
use usage::{Resource, Usage};

use crate::record::OriginOf;
use crate::size_limit::is_exempt_command;
use crate::speculation::LimitInputs;
use crate::store::{PastState, ReadStore, StoreCursor, TreeId};
use crate::{
    Bundle, CallOriginOf, LocalCatalog, Overlay, ReadSet, ReadTracker, TaskOccurrence, Text, Version,
};

/// A procedure's access to the state: read-only on a [`Version`], or writable on an [`Overlay`].
///
/// It is the host API of both engines. Keys, values and options are native MessagePack. Rows are in their table's stored encoding.
/// Reads see the transaction's own writes, and dropping it undoes them.
pub struct Transaction<'a> {
    source: Source<'a>,
    catalog: CatalogReference<'a>,
    time_ms: u64,
    usage: Usage,
    buffers: BorrowedBuffers,
    /// The attempt that the transaction runs, if it is a task's.
    occurrence: Option<TaskOccurrence>,
    /// See [`Overlay::begin_delayed_task`].
    may_catch_up: bool,
    is_admin: bool,
    /// See [`Self::require_redaction`].
    needs_redaction: std::cell::Cell<bool>,
    /// See [`Self::read_environment`].
    environment: std::cell::OnceCell<Arc<Environment>>,
    /// The part of the overlay's growth that revocations cause.
    revocation_bytes: i64,
    /// See [`Self::set_clock_lag`].
    clock_lag_ms: u64,
}

/// Holds a catalog without writing to its count, which every thread that runs calls would contend for.
#[derive(Clone)]
enum CatalogReference<'a> {
    Version(&'a Arc<Catalog>),
    Overlay(LocalCatalog),
}

impl Deref for CatalogReference<'_> {
    type Target = Arc<Catalog>;

    fn deref(&self) -> &Arc<Catalog> {
        match self {
            Self::Version(catalog) => catalog,
            Self::Overlay(catalog) => catalog,
        }
    }
}

enum Source<'a> {
    Version(&'a Version, Option<&'a ReadTracker>),
    Past(&'a PastState),
    Overlay(&'a mut Overlay),
}

impl Source<'_> {
    fn get_tracker(&self) -> Option<&ReadTracker> {
        match self {
            Self::Version(_, tracker) => *tracker,
            Self::Past(_) => None,
            Self::Overlay(overlay) => overlay.store.get_tracker(),
        }
    }

    fn get_overlay(&mut self) -> Result<&mut Overlay, CallError> {
        match self {
            Self::Overlay(overlay) => Ok(overlay),
            Self::Version(..) | Self::Past(_) => {
                Err(CallError::system(SystemCode::ProcedureFailed, "a query or an access rule cannot write"))
            }
        }
    }
}

impl ReadStore for Source<'_> {
    fn get(&self, tree: TreeId, key: &[u8]) -> Option<&[u8]> {
        match self {
            Self::Version(version, tracker) => {
                tracker.inspect(|tracker| tracker.add_key(tree, key));
                version.store().get(tree, key)
            }
            Self::Past(state) => state.get(tree, key),
            Self::Overlay(overlay) => overlay.store.get(tree, key),
        }
    }

    fn get_many(&self, tree: TreeId, keys: &[&[u8]]) -> FoundValues<'_> {
        match self {
            Self::Version(version, tracker) => {
                tracker.inspect(|tracker| keys.iter().for_each(|key| tracker.add_key(tree, key)));
                version.store().get_many(tree, keys)
            }
            Self::Past(state) => state.get_many(tree, keys),
            Self::Overlay(overlay) => overlay.store.get_many(tree, keys),
        }
    }

    fn range(&self, tree: TreeId, range: KeyRange<'_>, direction: Direction) -> StoreCursor<'_> {
        match self {
            Self::Version(version, tracker) => {
                tracker.inspect(|tracker| tracker.add_range(tree, range));
                version.store().range(tree, range, direction)
            }
            Self::Past(state) => state.range(tree, range, direction),
            Self::Overlay(overlay) => overlay.store.range(tree, range, direction),
        }
    }
}

impl<'a> Transaction<'a> {
    pub(crate) fn new_read_only(
        version: &'a Version,
        time_ms: u64,
        tracker: Option<&'a ReadTracker>,
    ) -> Self {
        Self::new(CatalogReference::Version(version.catalog()), Source::Version(version, tracker), time_ms)
    }

    pub(crate) fn new_past(state: &'a PastState) -> Self {
        let catalog = CatalogReference::Version(&state.deployment.catalog);
        Self::new(catalog, Source::Past(state), state.time_ms)
    }

    pub(crate) fn new_writable(overlay: &'a mut Overlay, time_ms: u64) -> Self {
        Self::new(CatalogReference::Overlay(overlay.share_catalog()), Source::Overlay(overlay), time_ms)
    }

    fn new(catalog: CatalogReference<'a>, source: Source<'a>, time_ms: u64) -> Self {
        Self {
            source,
            catalog,
            time_ms,
            usage: Usage::default(),
            buffers: BorrowedBuffers::new(),
            occurrence: None,
            may_catch_up: false,
            is_admin: false,
            needs_redaction: false.into(),
            environment: Default::default(),
            revocation_bytes: 0,
            clock_lag_ms: 0,
        }
    }

    /// Returns the schema that the transaction's rows are encoded with.
    pub fn catalog(&self) -> &Arc<Catalog> {
        &self.catalog
    }

    /// Returns the code that was deployed with the catalog, or `None` before the first deploy.
    pub fn bundle(&self) -> Option<&Arc<Bundle>> {
        match &self.source {
            Source::Version(version, _) => version.bundle(),
            Source::Past(state) => state.deployment.bundle.as_ref(),
            Source::Overlay(overlay) => overlay.base().bundle(),
        }
    }

    /// Returns the cluster time, which is constant during the transaction.
    pub fn time_ms(&self) -> u64 {
        self.source
            .get_tracker()
            .inspect(|tracker| tracker.update_inputs(|inputs| inputs.has_read_time = true));
        self.time_ms
    }

    /// Notes that the procedure has read a random number.
    pub fn mark_random(&self) {
        self.source
            .get_tracker()
            .inspect(|tracker| tracker.update_inputs(|inputs| inputs.has_read_random = true));
    }

    /// Notes that the procedure has read its caller.
    pub fn mark_private(&self) {
        self.source.get_tracker().inspect(|tracker| tracker.update_inputs(|inputs| inputs.is_private = true));
    }

    /// Returns whether the transaction has written to `reservation`.
    pub fn has_written_to(&self, reservation: &ReadSet) -> bool {
        matches!(&self.source, Source::Overlay(overlay) if overlay.store.has_written_to(reservation))
    }

    /// Returns the encoded size of the effects that the transaction has had so far.
    pub fn get_effect_bytes(&self) -> usize {
        if let Source::Overlay(overlay) = &self.source { overlay.effects.size_bytes() } else { 0 }
    }

    /// Returns whether the transaction may write.
    pub fn is_writable(&self) -> bool {
        matches!(self.source, Source::Overlay(_))
    }

    /// Notes that a function has read `ctx.env`, or that the work has no caller. Only then is the part of an error that a
    /// caller sees searched for secrets, since a caller could otherwise test guesses with any error that quotes its input.
    pub fn require_redaction(&self) {
        self.needs_redaction.set(true);
    }

    /// Returns whether [`Self::require_redaction`] was called.
    pub fn needs_redaction(&self) -> bool {
        self.needs_redaction.get()
    }

    /// Returns the variables of `ctx.env`, which `load` gives at the first read. The node's may change at any time, so the
    /// transaction keeps those whose values its functions hold.
    pub fn read_environment(&self, load: impl FnOnce() -> Arc<Environment>) -> Arc<Environment> {
        self.require_redaction();
        Arc::clone(self.environment.get_or_init(load))
    }

    /// Returns the variables that [`Self::read_environment`] has loaded, if it was called.
    pub fn get_environment(&self) -> Option<Arc<Environment>> {
        self.environment.get().cloned()
    }

    /// Sets whether the caller is an admin, whom other callers' stored results never stop.
    pub fn set_admin(&mut self, is_admin: bool) {
        self.is_admin = is_admin;
    }

    /// Returns the error of the first limit that was passed. Every later counted operation fails
    /// with it, and so does the call, even if the procedure catches it.
    pub fn get_limit_error(&self) -> Option<&CallError> {
        self.usage.get_limit_error()
    }

    /// Undoes what the procedure has written and used, so that it can run again. What it has read stays tracked.
    pub fn roll_back(&mut self) {
        (self.usage, self.revocation_bytes) = (Usage::default(), 0);
        self.buffers.forget_rows();
        if let Source::Overlay(overlay) = &mut self.source {
            overlay.roll_back();
        }
        if let Some(occurrence) = self.occurrence.take() {
            self.consume_occurrence(&occurrence, self.may_catch_up);
        }
    }

    /// Returns the call's result: the procedure's `result`, unless a limit was passed or the result
    /// passes the one on output. A query ends with this, and the commit functions call it themselves.
    pub fn check_result(&self, result: CallResult) -> CallResult {
        let result_bytes = match &result {
            Ok(value) => value.0.len(),
            Err(error) => error.data.as_ref().map_or(0, |data| data.0.len()),
        };
        self.usage.check(Resource::OutputBytes, result_bytes).and(result)
    }

    /// Adds the record of `call`, which the overlay has admitted. If the result is an error, the
    /// record holds only that outcome.
    ///
    /// # Panics
    /// If the transaction is not from [`Overlay::begin`].
    pub fn commit_call(self, call: CallOriginOf<impl Text>, result: CallResult) -> Seq {
        assert!(self.occurrence.is_none(), "a task's transaction must end with commit_task");
        self.commit(OriginOf::Call(call), result)
    }

    /// Adds the record of the task's attempt. If the result is an error, the record holds only the
    /// task's retry or failure. If the attempt would grow the data past the size limit, it adds no record
    /// and returns the last one: the attempt stays due.
    ///
    /// # Panics
    /// If the transaction is not from [`Overlay::begin_task`].
    pub fn commit_task(self, result: CallResult) -> Seq {
        let occurrence = self.occurrence.clone().expect("only a task's transaction ends with commit_task");
        self.commit(OriginOf::Task(occurrence), result)
    }

    fn commit(mut self, origin: OriginOf<impl Text>, result: CallResult) -> Seq {
        let mut result = self.check_result(result);
        if self.has_tracked_rows() {
            result = result.and_then(|value| self.take_checked_rows().map(|_| value));
        }
        // The leader's own callers read the results of built-in procedures, and restore no names.
        if let (OriginOf::Call(call), Ok(value)) = (&origin, &mut result)
            && !call.procedure.starts_with(RESERVED_PREFIX)
            && let packed = self.catalog.shapes().pack_value(&value.0, &mut self.buffers.packed)
            && packed.len() < value.0.len()
        {
            *value = Payload::copy_from_slice(packed);
        }
        let overlay = self.source.get_overlay().expect("only a writable transaction commits");
        result = overlay.check_record_size(&result).and(result);
        // `Overlay::commit_speculation` makes these checks in order.
        if !overlay.store.is_speculative() {
            if result.is_ok() && !overlay.has_capacity_for_record(overlay.growth_bytes, self.revocation_bytes)
            {
                match &origin {
                    OriginOf::Call(call) if self.is_admin && is_exempt_command(call) => {}
                    OriginOf::Task(_) => return overlay.last_seq(),
                    _ => result = Err(overlay.size_limit.create_error()),
                }
            }
            if let OriginOf::Call(call) = &origin {
                result = overlay.base().check_result_budget(call, &result, self.is_admin).and(result);
            }
        }
        if let Err(error) = &result {
            overlay.roll_back();
            if let Some(occurrence) = &self.occurrence {
                tasks::record_failure(overlay, occurrence, error, self.time_ms);
            }
        }
        let checked_growth_bytes = overlay.growth_bytes;
        rate_limits::count_call(overlay, &self.catalog, &origin, self.time_ms);
        let rate_window_bytes = overlay.growth_bytes - checked_growth_bytes;
        let seq = overlay.append_record(self.time_ms, &origin, &result);
        if let Some(speculation) = &mut overlay.speculation {
            let (revocation_bytes, is_admin) = (self.revocation_bytes, self.is_admin);
            speculation.limit_inputs =
                LimitInputs { revocation_bytes, rate_window_bytes, is_admin, has_failed: result.is_err() };
        }
        seq
    }
}

impl Drop for Transaction<'_> {
    fn drop(&mut self) {
        if let Source::Overlay(overlay) = &mut self.source {
            overlay.roll_back();
        }
    }
}

/// Creates a system error whose `detail` may hold stored values, and so is shown only to admins.
fn create_private_error(code: SystemCode, message: String, detail: String) -> CallError {
    CallError { admin_message: Some(detail.into()), ..CallError::system(code, message) }
}

/// The wrong value may have come from any row that the procedure read.
fn convert_type_error(error: TypeError) -> CallError {
    let message = format!("the procedure used an invalid value for {}", error.path());
    create_private_error(SystemCode::InvalidValue, message, error.to_string())
}

fn create_invalid_value_error(message: String) -> CallError {
    CallError::system(SystemCode::InvalidValue, message)
}
