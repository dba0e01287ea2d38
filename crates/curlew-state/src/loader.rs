//! Rebuilds the state from the pieces of a checkpoint.

use curlew_btree::KeyRange;

use crate::State;
use crate::backup::OMITTED_HASH_KEY;
use crate::deploy::Deployment;
use crate::encoding::encode_value;
use crate::metadata::{Metadata, MetadataV2, STATE_FORMAT_VERSION};
use crate::outcomes::OutcomeAccounting;
use crate::store::{
    METADATA_TREE, OUTCOME_EXPIRY_TREE, ReadStore, SUBJECT_BYTES_TREE, TreeId, Trees, TreesLoader, WriteStore,
};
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
            STATE_FORMAT_VERSION => {
                let metadata = postcard::from_bytes(bytes).map_err(report_malformed)?;
                complete_backup(&mut trees, metadata)?
            }
            2 => {
                let metadata = postcard::from_bytes(bytes).and_then(MetadataV2::upgrade);
                rebuild_accounting(&mut trees, metadata.map_err(report_malformed)?, |outcomes| {
                    outcomes.count_entries()
                })
            }
            _ => return Err(LoadError::UnknownVersion(format_version)),
        };
        let deployment = Deployment::load(&trees)?;
        Ok(State::from_parts(trees, metadata, deployment, stored_hash_offset))
    }
}

/// Rebuilds what a backup leaves out, if `trees` are one. The result is that of [`rebuild_accounting`].
fn complete_backup(trees: &mut Trees, metadata: Metadata) -> Result<(Metadata, u128), LoadError> {
    let Some(bytes) = trees.get(METADATA_TREE, OMITTED_HASH_KEY) else { return Ok((metadata, 0)) };
    let omitted_hash = u128::from_le_bytes(
        bytes.try_into().map_err(|_| LoadError::Malformed("hash of the omitted entries"))?,
    );
    trees.delete(METADATA_TREE, OMITTED_HASH_KEY);
    let (metadata, hash_offset) = rebuild_accounting(trees, metadata, |outcomes| {
        outcomes.index_entries();
        outcomes.count_entries();
    });
    Ok((metadata, hash_offset.wrapping_add(omitted_hash)))
}

/// Lets `rebuild` change the outcomes' index and counts. Returns the new metadata, and the state's earlier hash less its new one.
fn rebuild_accounting(
    trees: &mut Trees,
    mut metadata: Metadata,
    rebuild: fn(&mut OutcomeAccounting<'_>),
) -> (Metadata, u128) {
    let hash_accounting = |trees: &Trees| {
        let hashes = [METADATA_TREE, OUTCOME_EXPIRY_TREE, SUBJECT_BYTES_TREE]
            .map(|id| sum_entry_hashes(id, trees.get_tree(id), KeyRange::ALL));
        hashes.into_iter().fold(0, u128::wrapping_add)
    };
    let stored_hash = hash_accounting(trees);
    rebuild(&mut OutcomeAccounting {
        trees: trees.split_partitions().outcomes,
        total_bytes: &mut metadata.outcome_bytes,
    });
    trees.put(METADATA_TREE, &[], &encode_value(&metadata));
    (metadata, stored_hash.wrapping_sub(hash_accounting(trees)))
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
