//! Skips serial keys by the time, which separates a restore or a lossy recovery from those that it cannot know of.

use curlew_types::{Catalog, Payload, TableId};

use crate::encoding::decode_value;
use crate::rows::{
    FUTURE_TABLES, SERIAL_BLOCK_KEY_COUNT, decode_skipped_key_count, read_serial, skip_serial_keys_wrapping,
    write_serial,
};
use crate::store::WriteStore;
use crate::{Effect, Origin, Overlay};

/// The id under which the serials' tree counts the lossy recoveries that have yet to skip keys by the time. No table has it.
const PENDING_RECOVERIES: TableId = TableId(u32::MAX - 1);
/// A recovery raises the offset by less than this many blocks beyond the greater of its parent's offset and the time's.
const MAX_BLOCKS_PER_RECOVERY: u64 = 3;

/// The *offset* of a state is the number of keys that it has skipped since its cluster's creation. A restore or a lossy recovery
/// raises it to at least this many for each millisecond since [`FIRST_TIME_MS`], which no table's inserts keep up with.
/// The keys then last for 139 years.
const KEYS_PER_MS: u64 = 2048;
/// 2026-01-01T00:00:00Z
const FIRST_TIME_MS: u64 = 1_767_225_600_000;

/// Returns the offset of a skip at `time_ms`, which is a block or more past `max_known_offset`. It adds only whole
/// blocks to the time's offset, so that two copies of one target give different offsets.
pub fn choose_serial_offset(time_ms: u64, max_known_offset: u64) -> u64 {
    let time_offset = time_ms.saturating_sub(FIRST_TIME_MS).saturating_mul(KEYS_PER_MS);
    let missing_count = (max_known_offset + SERIAL_BLOCK_KEY_COUNT).saturating_sub(time_offset);
    time_offset + missing_count.next_multiple_of(SERIAL_BLOCK_KEY_COUNT)
}

/// Lists the ids of the tables that have a serial key, and [`FUTURE_TABLES`].
pub(crate) fn list_serial_tables(catalog: &Catalog) -> Vec<TableId> {
    let tables = catalog.tables().filter(|table| table.has_serial_key()).map(|table| table.id);
    tables.chain([FUTURE_TABLES]).collect()
}

/// See [`State::skip_serial_keys`](crate::State::skip_serial_keys).
pub(crate) fn skip_keys_of_tables(
    store: &mut impl WriteStore,
    tables: &[TableId],
    key_count: u64,
    is_from_block_start: bool,
) {
    let offset = read_serial(store, FUTURE_TABLES);
    for &table in tables {
        let used_count = (read_serial(store, table) - offset).max(0) as u64 % SERIAL_BLOCK_KEY_COUNT;
        let key_count = key_count.saturating_sub(if is_from_block_start { used_count } else { 0 });
        skip_serial_keys_wrapping(store, table, key_count);
    }
}

/// Notes `recovery_count` recoveries for [`Overlay::commit_recovery_serial_skip`], because an epoch's first entry has no time.
pub(crate) fn add_pending_recoveries(store: &mut impl WriteStore, recovery_count: u16) {
    let pending_count = read_serial(store, PENDING_RECOVERIES) + i64::from(recovery_count);
    write_serial(store, PENDING_RECOVERIES, pending_count);
}

/// Sets the count of [`add_pending_recoveries`] to 0. It adds no entry to a state that has none.
pub(crate) fn clear_pending_recoveries(store: &mut impl WriteStore) {
    if read_serial(store, PENDING_RECOVERIES) > 0 {
        write_serial(store, PENDING_RECOVERIES, 0);
    }
}

/// Returns the offset to which a state with `offset` skips at `time_ms` for `recovery_count` pending recoveries.
fn choose_recovery_offset(time_ms: u64, offset: u64, recovery_count: u64) -> u64 {
    // The start of the epoch has skipped one block for each recovery.
    let parent_offset = offset.saturating_sub(recovery_count * SERIAL_BLOCK_KEY_COUNT);
    let block_count = 1 + (recovery_count - 1) * MAX_BLOCKS_PER_RECOVERY;
    choose_serial_offset(time_ms, parent_offset) + block_count * SERIAL_BLOCK_KEY_COUNT
}

/// Like [`decode_skipped_key_count`] for a tree's entries in ascending order, but gives an upper bound of the offset that
/// the state's cluster has reached by `time_ms`. The state may precede the skip of its pending recoveries.
pub fn create_max_offset_decoder(time_ms: u64) -> impl FnMut(&[u8], &[u8]) -> Option<u64> {
    let mut recovery_count = 0;
    move |key, value| {
        if key == PENDING_RECOVERIES.0.to_be_bytes() {
            recovery_count = decode_value::<i64>(value) as u64;
        }
        let offset = decode_skipped_key_count(key, value)?;
        Some(match recovery_count {
            0 => offset,
            // An earlier time can give an offset that is greater by less than a block.
            _ => choose_recovery_offset(time_ms, offset, recovery_count) + SERIAL_BLOCK_KEY_COUNT,
        })
    }
}

impl Overlay {
    /// Adds a record that skips the keys that a restore at `time_ms` would, and those of every recovery that was given up.
    /// Returns false, and adds none, if such a record already follows the last lossy recovery.
    /// `time_ms` may be before the last record's time.
    pub fn commit_recovery_serial_skip(&mut self, time_ms: u64) -> bool {
        let recovery_count @ 1.. = read_serial(&self.store, PENDING_RECOVERIES) as u64 else { return false };
        let offset = read_serial(&self.store, FUTURE_TABLES) as u64;
        let new_offset = choose_recovery_offset(time_ms, offset, recovery_count);
        let tables = list_serial_tables(self.base().catalog());
        skip_keys_of_tables(&mut self.store, &tables, new_offset - offset, true);
        clear_pending_recoveries(&mut self.store);
        self.commit_serials(time_ms, tables.into_iter().chain([PENDING_RECOVERIES]));
        true
    }

    /// Adds a record with the serial keys that the overlay has for `tables`.
    pub(crate) fn commit_serials(&mut self, time_ms: u64, tables: impl IntoIterator<Item = TableId>) {
        for table in tables {
            self.effects.push(&Effect::AdvanceSerial { table, serial: read_serial(&self.store, table) });
        }
        self.append_record(time_ms, &Origin::Time, &Ok(Payload::NULL));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const DAY_MS: u64 = 86_400_000;

    #[test]
    fn an_offset_passes_the_known_ones_by_a_block_and_differs_for_each_time() {
        let time_ms = FIRST_TIME_MS + 400 * DAY_MS;
        let first_offset = choose_serial_offset(time_ms, 0);
        assert_eq!(choose_serial_offset(time_ms + 1000, 0) - first_offset, 2_048_000);
        // A cluster may have been recovered 40 times in the day after its restore.
        assert!(choose_serial_offset(time_ms + DAY_MS, 0) > first_offset + 41 * SERIAL_BLOCK_KEY_COUNT);
        let [second_offset, copy_offset] =
            [1, 2].map(|delay_ms| choose_serial_offset(time_ms + delay_ms, first_offset));
        assert!(second_offset >= first_offset + SERIAL_BLOCK_KEY_COUNT);
        assert_eq!(copy_offset - second_offset, KEYS_PER_MS);
    }

    #[test]
    fn a_clock_in_the_past_still_passes_the_known_offsets() {
        assert_eq!(choose_serial_offset(0, 0), SERIAL_BLOCK_KEY_COUNT);
        assert_eq!(choose_serial_offset(0, 5 * SERIAL_BLOCK_KEY_COUNT), 6 * SERIAL_BLOCK_KEY_COUNT);
    }
}
