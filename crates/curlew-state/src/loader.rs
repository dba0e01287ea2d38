//! Rebuilds the state from the pieces of a checkpoint.

use curlew_btree::KeyRange;

use crate::State;
use crate::deploy::Deployment;
use crate::encoding::encode_value;
use crate::metadata::{Metadata, MetadataV2, STATE_FORMAT_VERSION};
use crate::outcomes::OutcomeAccounting;
use crate::store::{METADATA_TREE, ReadStore, SUBJECT_BYTES_TREE, TreeId, Trees, TreesLoader, WriteStore};
use crate::version::sum_entry_hashes;

/// Why pieces are not a state.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum LoadError {
    /// The runs of a tree are out of order or overlap.
    #[error(transparent)]
    InvalidTree(#[from] curlew_btree::LoadError),
    /// Another release wrote the state.
    #[error(
        "the state has format version {0}, and this release reads only versions 2 to {STATE_FORMAT_VERSION}"
    )]
    UnknownVersion(u32),
    /// The named part is missing or cannot be decoded.
    #[error("the state's {0} is missing or malformed")]
    Malformed(&'static str),
}

/// Collects the entries of [`Version::trees`](crate::Version::trees), in any order of runs.
#[derive(Default)]
pub struct StateLoader {
    trees: TreesLoader,
}

impl StateLoader {
    /// Creates a loader without runs.
    pub fn new() -> Self {
        Self::default()
    }

    /// Adds a key range of `tree`, in ascending order. Several threads may call it at once.
    pub fn add_run<K: AsRef<[u8]>, V: AsRef<[u8]>>(
        &self,
        tree: TreeId,
        entries: impl IntoIterator<Item = (K, V)>,
    ) -> Result<(), LoadError> {
        Ok(self.trees.get_loader(tree).add_run(tree, entries)?)
    }

    /// Builds the state. The caller must have added every run, and verified its checksum.
    pub fn finish(self) -> Result<State, LoadError> {
        let mut trees = self.trees.finish()?;
        let bytes = trees.get(METADATA_TREE, &[]).unwrap_or_default();
        let report_malformed = |_| LoadError::Malformed("metadata");
        let format_version: u32 = postcard::from_bytes(bytes).map_err(report_malformed)?;
        let (metadata, stored_hash_offset) = match format_version {
            STATE_FORMAT_VERSION => (postcard::from_bytes(bytes).map_err(report_malformed)?, 0),
            2 => {
                let metadata = postcard::from_bytes(bytes).and_then(MetadataV2::upgrade);
                upgrade_counts(&mut trees, metadata.map_err(report_malformed)?)
            }
            _ => return Err(LoadError::UnknownVersion(format_version)),
        };
        let deployment = Deployment::load(&trees)?;
        Ok(State::from_parts(trees, metadata, deployment, stored_hash_offset))
    }
}

/// Counts the outcomes of a state of format version 2 by budget. Returns the new metadata, and the stored
/// state's hash less the upgraded one's.
fn upgrade_counts(trees: &mut Trees, mut metadata: Metadata) -> (Metadata, u128) {
    let hash_counts = |trees: &Trees| {
        let [first, second] = [METADATA_TREE, SUBJECT_BYTES_TREE]
            .map(|id| sum_entry_hashes(id, trees.get_tree(id), KeyRange::ALL));
        first.wrapping_add(second)
    };
    let stored_hash = hash_counts(trees);
    OutcomeAccounting { trees: trees.split_partitions().outcomes, total_bytes: &mut metadata.outcome_bytes }
        .count_entries();
    trees.put(METADATA_TREE, &[], &encode_value(&metadata));
    (metadata, stored_hash.wrapping_sub(hash_counts(trees)))
}

#[cfg(test)]
mod tests {
    use curlew_btree::Direction;
    use curlew_types::{CallId, Epoch, Payload, SessionCall, SessionId, Term};

    use super::*;
    use crate::{BatchId, CallOrigin, Overlay, StateConfig, Version};

    /// Returns a state with small and large outcomes of keys and sessions, some of them spilled.
    fn create_version() -> Version {
        let mut state = State::new();
        state.set_epoch(Epoch(1), StateConfig::default());
        let mut overlay = Overlay::new(state.publish());
        for number in 1..=30 {
            let call_id = match number % 3 {
                0 => CallId::Generated(number.into()),
                session => CallId::Session { session: SessionId(session.into()), number },
            };
            let (subject, order) =
                ((number % 2 == 0).then(|| "ann".into()), Some(SessionCall { previous: 0, lowest: 1 }));
            let call = CallOrigin {
                subject,
                address_group: None,
                call_id,
                order,
                first_sent_ms: 0,
                procedure: "run".into(),
                fingerprint: 0,
            };
            overlay
                .begin(0)
                .commit_call(call, Ok(Payload::from_value(&"x".repeat(number as usize % 5 * 500)).unwrap()));
        }
        state.apply_batch(&overlay.take_batch(BatchId { term: Term(1), number: 1 }).unwrap().bytes).unwrap();
        state.publish()
    }

    #[test]
    fn format_version_2_loads_with_the_counts_of_a_replay() {
        let (version, loader) = (create_version(), StateLoader::new());
        for (id, tree) in version.trees().filter(|(id, _)| ![METADATA_TREE, SUBJECT_BYTES_TREE].contains(id))
        {
            let mut entries = Vec::new();
            tree.range(KeyRange::ALL, Direction::Ascending)
                .for_each(|key, value| entries.push((key.to_vec(), value)));
            loader.add_run(id, entries).unwrap();
        }
        let Metadata { epoch, seq, time_ms, last_batch_id, history, .. } = *version.metadata();
        let config = [10_000u64, 30_000, 600_000, 3_600_000, 2 << 30, 1 << 30, 600_000, 1 << 30, 512];
        let metadata = encode_value(&(2u32, epoch, config, seq, time_ms, last_batch_id, 12_345u64, history));
        loader.add_run(METADATA_TREE, [([0u8; 0], metadata)]).unwrap();
        loader.add_run(SUBJECT_BYTES_TREE, [(encode_value(&Some("ann")), encode_value(&12_345u64))]).unwrap();

        let loaded = loader.finish().unwrap().publish();
        assert!((1..loaded.outcome_bytes()).contains(&loaded.large_outcome_bytes()));
        assert_eq!(loaded.compute_hash(), version.compute_hash());
    }
}
