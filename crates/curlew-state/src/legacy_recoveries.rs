//! Skips the serial keys that a recovery under release 0.3.0 or earlier may have lost. Those releases skipped none.

use curlew_types::Branch;

use crate::Overlay;
use crate::rows::{FUTURE_TABLES, SERIAL_BLOCK_KEY_COUNT, read_serial, skip_serial_keys};
use crate::serial_skips::list_serial_tables;

impl Overlay {
    /// Adds a record that skips a block of keys in every table, and returns true, if such a release has recovered the
    /// cluster and written all of its records. Once a later one has written, the lost keys may have been passed long ago.
    pub fn commit_legacy_serial_skip(&mut self, time_ms: u64) -> bool {
        let base = self.base();
        if !base.get_lineage().has_untagged_recovery()
            || base.cursor().branch != Some(Branch::FIRST)
            || read_serial(&self.store, FUTURE_TABLES) > 0
        {
            return false;
        }
        let tables = list_serial_tables(base.catalog());
        tables.iter().for_each(|table| skip_serial_keys(&mut self.store, *table, SERIAL_BLOCK_KEY_COUNT));
        self.commit_serials(time_ms, tables);
        true
    }
}

#[cfg(test)]
mod tests {
    use curlew_types::{Epoch, Lineage, Term};

    use super::*;
    use crate::{BatchId, State, StateConfig};

    const CLUSTER_ID: u64 = u64::MAX;

    #[test]
    fn only_the_first_record_after_a_legacy_recovery_skips_keys() {
        let (tagged, later_branch) = (Epoch::from_random(CLUSTER_ID, 1), Branch::from_random(1));
        for (epoch, retired_epochs, branch, is_expected) in [
            (Epoch(2), vec![Epoch(1)], Branch::FIRST, true),
            (tagged, vec![Epoch(1), Epoch(2)], Branch::FIRST, true),
            (Epoch(2), vec![Epoch(1)], later_branch, false),
            (tagged, vec![Epoch(1)], Branch::FIRST, false),
            (Epoch(1), vec![], Branch::FIRST, false),
        ] {
            let mut state = State::new();
            state.set_epoch(epoch, StateConfig::default());
            state.set_lineage(Lineage { cluster_id: CLUSTER_ID, epoch, retired_epochs });
            let mut overlay = Overlay::new(state.publish());
            overlay.commit_time(1);
            state
                .apply_batch(&overlay.take_batch(BatchId::new(Term(1), branch, 0, 1)).unwrap().bytes)
                .unwrap();
            let mut overlay = Overlay::new(state.publish());
            assert_eq!(
                [2, 3].map(|time_ms| overlay.commit_legacy_serial_skip(time_ms)),
                [is_expected, false]
            );
            if let Some(batch) = overlay.take_batch(BatchId::new(Term(2), later_branch, 0, 1)) {
                state.apply_batch(&batch.bytes).unwrap();
            }
            let expected_count = u64::from(is_expected) * SERIAL_BLOCK_KEY_COUNT;
            assert_eq!(read_serial(state.publish().store(), FUTURE_TABLES) as u64, expected_count);
        }
    }
}
