//! Checks that the data passes its size limit only where that is allowed, and that only a full cluster refuses.

use curlew_state::{Effect, Origin, Record, Version};
use curlew_types::SystemCode;

use crate::application::{JOB_COUNT, NOTE_COUNT};

/// More than any one record of the application adds.
const MAX_RECORD_GROWTH_BYTES: u64 = 200;
/// The size of the task that the application declares with `cron`.
const CRON_TASK_BYTES: u64 = 68;
/// The size of the index on `jobs` and of the three on `notes`. The leader learns what a record adds to an index that
/// is being built only once it is applied, so the data may pass the limit by that index until the deploy fails.
const MAX_STAGED_INDEX_BYTES: u64 = 5 * (JOB_COUNT + 3 * NOTE_COUNT) as u64;

fn is_storage_full(record: &Record<'_>) -> bool {
    record.result.as_ref().is_err_and(|error| error.system_code() == Some(SystemCode::StorageFull))
}

/// Returns the size of the cron tasks that the deploys among `records` schedule, which no limit refuses.
fn count_cron_bytes(records: &[Record<'_>]) -> u64 {
    let is_deploy = |record: &&Record<'_>| matches!(record.effects.first(), Some(Effect::Deploy { .. }));
    let effects = records.iter().filter(is_deploy).flat_map(|record| &record.effects);
    effects.filter(|effect| matches!(effect, Effect::WriteTask { task: Some(_), .. })).count() as u64
        * CRON_TASK_BYTES
}

/// Returns by how much the revocations may have taken the data past `limit_bytes` between `before` and `after`:
/// their own growth, as far as their reserve had capacity.
fn compute_reserve_use_bytes(before: &Version, after: &Version, limit_bytes: u64) -> u64 {
    let [old_bytes, new_bytes] = [before, after].map(Version::count_revocation_bytes);
    let reserve_bytes = (limit_bytes / 16).max(1 << 20);
    let used_bytes = old_bytes.min(before.data_bytes().saturating_sub(limit_bytes));
    new_bytes.saturating_sub(old_bytes).min(reserve_bytes.saturating_sub(used_bytes))
}

/// Checks the batch of `records`, which turned the state `before` into `after`.
pub(super) fn check_batch(before: &Version, after: &Version, records: &[Record<'_>]) {
    let limits = [before, after].map(|version| version.size_limit().max_data_bytes);
    let limit_bytes = limits[0].max(limits[1]);
    let exempt_bytes = compute_reserve_use_bytes(before, after, limit_bytes) + count_cron_bytes(records);
    let index_bytes = if after.has_staged_deploy() { MAX_STAGED_INDEX_BYTES } else { 0 };
    let max_bytes =
        limit_bytes.saturating_add(index_bytes).max(before.data_bytes()).saturating_add(exempt_bytes);
    assert!(
        after.data_bytes() <= max_bytes,
        "the data has {} bytes after record {}, past its limit of {}",
        after.data_bytes(),
        after.seq(),
        limits[1]
    );
    for (index, record) in records.iter().enumerate().filter(|(_, record)| is_storage_full(record)) {
        assert!(
            matches!(record.origin, Origin::Call(_)),
            "the blocked task of record {} spent an attempt",
            record.seq
        );
        let peak_bytes = before.data_bytes() + (index as u64 + 1) * MAX_RECORD_GROWTH_BYTES;
        assert!(
            peak_bytes > limits[0].min(limits[1]),
            "record {} is refused far below the size limit",
            record.seq
        );
    }
}

#[cfg(test)]
impl super::Checker {
    pub fn count_storage_full_records(&self) -> usize {
        let errors = self
            .histories
            .iter()
            .flat_map(|history| &history.records)
            .filter_map(|record| record.result.as_ref().err());
        errors.filter(|error| error.system_code() == Some(SystemCode::StorageFull)).count()
    }
}
