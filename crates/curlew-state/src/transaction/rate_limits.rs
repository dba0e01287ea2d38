//! Counts each subject's calls of a mutation with a `rateLimit`.
//!
//! The count is an effect of the call's record, even of a rejection. So it is exact, and a retry does not add to it.

use curlew_types::{CallError, Catalog, ClusterVersion, Payload, RateLimit, SystemCode};
use serde::{Deserialize, Serialize};

use super::actions::record_entry_write;
use super::{Source, Transaction};
use crate::builtin_tables::{BuiltinTable, build_subject_key};
use crate::encoding::{build_numbered_key, decode_value, encode_value, split_numbered_key};
use crate::record::OriginOf;
use crate::store::ReadStore;
use crate::{CallOriginOf, Overlay, Text, Version};

/// The ended windows that one record removes.
const MAX_EXPIRED_WINDOWS_PER_RECORD: usize = 256;

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Window {
    end_ms: u64,
    call_count: u64,
}

impl Window {
    /// Returns whether it counts calls at `time_ms`. One that would outlast a new window is of an earlier, longer `limit`.
    fn is_open(self, time_ms: u64, limit: RateLimit) -> bool {
        (1..=limit.window_ms).contains(&self.end_ms.saturating_sub(time_ms))
    }
}

/// The `data` of `rate_limited`.
#[derive(Serialize)]
#[serde(rename_all = "camelCase")]
struct RetryHint {
    retry_after_ms: u64,
}

fn read_window(store: &impl ReadStore, key: &[u8]) -> Option<Window> {
    store.get(BuiltinTable::RateWindows.get_tree(), key).map(decode_value)
}

/// Returns the keys in `RateWindowsByEnd` of up to `max_count` windows that have ended by `time_ms`.
fn list_ended_windows(store: &impl ReadStore, time_ms: u64, max_count: usize) -> Vec<Vec<u8>> {
    let copy_key = |key: &[u8], _: &[u8]| (split_numbered_key(key).0 <= time_ms).then(|| key.to_vec());
    BuiltinTable::RateWindowsByEnd.list_entries(store, &[], max_count, copy_key)
}

/// Counts the call of the open record at `time_ms`, if its procedure has a rate limit.
#[inline]
pub(super) fn count_call(
    overlay: &mut Overlay,
    catalog: &Catalog,
    origin: &OriginOf<impl Text>,
    time_ms: u64,
) {
    if catalog.has_integrations()
        && let OriginOf::Call(CallOriginOf { subject: Some(subject), procedure, .. }) = origin
        && let Some(limit) = catalog.get_rate_limit(procedure)
    {
        increment_count(overlay, &build_subject_key(procedure, subject), limit, time_ms);
    }
}

fn increment_count(overlay: &mut Overlay, key: &[u8], limit: RateLimit, time_ms: u64) {
    overlay.store.track_time_read();
    let window = match read_window(&overlay.store, key) {
        Some(window) if window.is_open(time_ms, limit) => {
            Window { call_count: window.call_count + 1, ..window }
        }
        // `check_rate_limit` has kept the call from running.
        None if !overlay.base().has_capacity_for_rate_window() => return,
        ended => {
            let (table, end_ms) = (BuiltinTable::RateWindowsByEnd, time_ms + limit.window_ms);
            if let Some(ended) = ended {
                record_entry_write(overlay, table, &build_numbered_key(ended.end_ms, key), None);
            }
            record_entry_write(overlay, table, &build_numbered_key(end_ms, key), Some(&[]));
            Window { end_ms, call_count: 1 }
        }
    };
    record_entry_write(overlay, BuiltinTable::RateWindows, key, Some(&encode_value(&window)));
}

impl Transaction<'_> {
    /// Returns whether an exception of a mutation's access function needs a record even without a rate limit. A gateway
    /// of release 0.4.0 reports a refusal as `not_executed`, although another attempt with its idempotency key may commit.
    pub fn must_record_access_exception(&self) -> bool {
        matches!(&self.source, Source::Overlay(overlay) if overlay.get_cluster_version() < ClusterVersion::SECOND)
    }

    /// Fails with `rate_limited` if `subject` has used up the `limit` of the mutation `name`, and with `storage_full`
    /// if the call cannot be counted.
    pub fn check_rate_limit(&mut self, name: &str, subject: &str, limit: RateLimit) -> Result<(), CallError> {
        let (time_ms, RateLimit { count, window_ms }) = (self.time_ms(), limit);
        match read_window(&self.source, &build_subject_key(name, subject)) {
            Some(window @ Window { end_ms, call_count })
                if window.is_open(time_ms, limit) && call_count >= count =>
            {
                let message = format!("{name:?} allows each caller {count} calls in {window_ms} ms");
                let data = Payload::from_value(&RetryHint { retry_after_ms: end_ms - time_ms }).ok();
                Err(CallError { data, ..CallError::system(SystemCode::RateLimited, message) })
            }
            Some(_) => Ok(()),
            None => {
                let base = self.source.get_overlay()?.base();
                base.has_capacity_for_rate_window()
                    .then_some(())
                    .ok_or_else(|| base.size_limit().create_error())
            }
        }
    }

    /// Removes some of the windows that have ended.
    pub fn expire_rate_windows(&mut self) -> Result<(), CallError> {
        for key in list_ended_windows(&self.source, self.time_ms(), MAX_EXPIRED_WINDOWS_PER_RECORD) {
            self.write_builtin_entry(BuiltinTable::RateWindowsByEnd, &key, None)?;
            self.write_builtin_entry(BuiltinTable::RateWindows, split_numbered_key(&key).1, None)?;
        }
        Ok(())
    }
}

impl Version {
    /// Returns whether the window of some rate limit has ended by `time_ms`, and is still stored.
    pub fn has_ended_rate_window(&self, time_ms: u64) -> bool {
        !list_ended_windows(self.store(), time_ms, 1).is_empty()
    }
}
