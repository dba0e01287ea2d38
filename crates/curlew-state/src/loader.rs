//! Rebuilds the state from the pieces of a checkpoint.

use curlew_btree::KeyRange;
use curlew_types::{ClusterVersion, UnsupportedVersion, VersionRange};

use crate::State;
use crate::backup::OMITTED_HASH_KEY;
use crate::cluster_version::CLUSTER_VERSION_KEY;
use crate::deploy::Deployment;
use crate::encoding::encode_value;
use crate::history::HistoryLoader;
use crate::metadata::{Metadata, MetadataV2, MetadataV3, STATE_FORMAT_VERSION};
use crate::outcomes::OutcomeAccounting;
use crate::store::{
    HISTORY_GAPS_TREE, HISTORY_TREE, LEGACY_HISTORY_TREES, METADATA_TREE, OUTCOME_EXPIRY_TREE, ReadStore,
    SUBJECT_BYTES_TREE, TreeId, Trees, TreesLoader, WriteStore,
};
use crate::tasks::index_unkeyed_actions;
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
    /// A newer release wrote the state.
    #[error(transparent)]
    ClusterVersion(#[from] UnsupportedVersion),
    /// The named part is missing or cannot be decoded.
    #[error("the state's {0} is missing or malformed")]
    Malformed(&'static str),
}

/// Collects the entries of [`Version::scan_entries`](crate::Version::scan_entries), in any order of runs. Each run gets its
/// final form at once, so a checkpoint can be loaded while its files arrive.
#[derive(Default)]
pub struct StateLoader {
    trees: TreesLoader,
    history: HistoryLoader,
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
        if tree == HISTORY_TREE {
            return self.history.add_run(&Vec::from_iter(entries));
        }
        Ok(self.trees.get_loader(tree).add_run(tree, entries)?)
    }

    /// Builds the state. The caller must have added every run, and verified its checksum.
    pub fn finish(self) -> Result<State, LoadError> {
        let mut trees = self.trees.finish()?;
        let cluster_version = (trees.get(METADATA_TREE, CLUSTER_VERSION_KEY))
            .map_or(Ok(ClusterVersion::FIRST), postcard::from_bytes)
            .map_err(|_| LoadError::Malformed("cluster version"))?;
        VersionRange::SUPPORTED.check_version(cluster_version)?;
        if cluster_version.is_test_version() {
            let (_, metadata): (u32, Metadata) = read_metadata(&trees)?;
            trees.put(METADATA_TREE, &[], &encode_value(&metadata));
        }
        let format_version: u32 = read_metadata(&trees)?;
        if !(2..=STATE_FORMAT_VERSION).contains(&format_version) {
            return Err(LoadError::UnknownVersion(format_version));
        }
        let omitted_hash = take_omitted_hash(&mut trees)?;
        let history_hash = if format_version <= 3 { self.history.get_legacy_hash() } else { 0 };
        let outer_hash = history_hash.wrapping_add(omitted_hash.unwrap_or(0));
        let mut stored_hashes = Vec::new();
        let mut add_stored_hash =
            |trees: &Trees| stored_hashes.push(hash_upgraded_trees(trees).wrapping_add(outer_hash));
        if format_version == 2 {
            add_stored_hash(&trees);
            let mut metadata =
                read_metadata::<MetadataV2>(&trees)?.upgrade().map_err(|_| MALFORMED_METADATA)?;
            borrow_accounting(&mut trees, &mut metadata.0).count_entries();
            trees.put(METADATA_TREE, &[], &encode_value(&metadata));
        }
        if format_version < STATE_FORMAT_VERSION || omitted_hash.is_some() {
            add_stored_hash(&trees);
        }
        let legacy_metadata =
            (format_version <= 3).then(|| read_metadata::<MetadataV3>(&trees)).transpose()?;
        let mut metadata =
            Metadata { format_version: STATE_FORMAT_VERSION, cluster_version, ..read_metadata(&trees)? };
        let history =
            self.history.finish(&trees, metadata.seq, legacy_metadata.map(|(_, summary)| summary))?;
        LEGACY_HISTORY_TREES.into_iter().chain([HISTORY_GAPS_TREE]).for_each(|tree| trees.remove_tree(tree));
        if omitted_hash.is_some() {
            let mut accounting = borrow_accounting(&mut trees, &mut metadata);
            accounting.index_entries();
            accounting.count_entries();
        }
        trees.put(METADATA_TREE, &[], &metadata.encode());
        let hash_offsets =
            stored_hashes.iter().map(|hash| hash.wrapping_sub(hash_upgraded_trees(&trees))).collect();
        let deployment = Deployment::load(&trees)?;
        if deployment.catalog.has_integrations() {
            index_unkeyed_actions(&mut trees);
        }
        Ok(State::from_parts(trees, history, metadata, deployment, hash_offsets))
    }
}

const MALFORMED_METADATA: LoadError = LoadError::Malformed("metadata");

/// Decodes the metadata, or its leading fields.
fn read_metadata<T: serde::de::DeserializeOwned>(trees: &Trees) -> Result<T, LoadError> {
    postcard::from_bytes(trees.get(METADATA_TREE, &[]).unwrap_or_default()).map_err(|_| MALFORMED_METADATA)
}

/// Removes and returns the hash of what a backup leaves out, if `trees` are one.
fn take_omitted_hash(trees: &mut Trees) -> Result<Option<u128>, LoadError> {
    let Some(bytes) = trees.get(METADATA_TREE, OMITTED_HASH_KEY) else { return Ok(None) };
    let bytes = bytes.try_into().map_err(|_| LoadError::Malformed("hash of the omitted entries"))?;
    trees.delete(METADATA_TREE, OMITTED_HASH_KEY);
    Ok(Some(u128::from_le_bytes(bytes)))
}

fn borrow_accounting<'a>(trees: &'a mut Trees, metadata: &'a mut Metadata) -> OutcomeAccounting<'a> {
    OutcomeAccounting { trees: trees.split_partitions().outcomes, total_bytes: &mut metadata.outcome_bytes }
}

/// Returns what the trees that loading may change add to the state's hash.
fn hash_upgraded_trees(trees: &Trees) -> u128 {
    let ids =
        [METADATA_TREE, OUTCOME_EXPIRY_TREE, SUBJECT_BYTES_TREE].into_iter().chain(LEGACY_HISTORY_TREES);
    ids.map(|id| sum_entry_hashes(id, trees.get_tree(id), KeyRange::ALL)).fold(0, u128::wrapping_add)
}

#[cfg(test)]
mod tests {
    use curlew_btree::Direction;
    use curlew_types::{CallId, Epoch, Payload, Position, Seq, SessionCall, SessionId, Term};

    use super::*;
    use crate::version::EntryHasher;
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
        let mut batch = overlay.take_batch(BatchId { term: Term(1), number: 1 }).unwrap().bytes;
        // Only cluster version 1 has the old formats.
        batch[0] = 6;
        state.apply_batch(&batch).unwrap();
        state.publish()
    }

    #[test]
    fn format_version_3_keeps_its_events_its_gaps_and_its_stored_hash() {
        let (version, loader, mut stored_hash) =
            (create_version(), StateLoader::new(), EntryHasher::default());
        let encode_position = |seq: u64| [&seq.to_be_bytes()[..], &[0; 4]].concat();
        let summary = (500u64, Some(Position::end_of(Seq(3))));
        let metadata = encode_value(&(Metadata { format_version: 3, ..*version.metadata() }, summary));
        let mut trees = vec![
            (METADATA_TREE, vec![(Vec::new(), metadata.to_vec())]),
            (
                HISTORY_TREE,
                vec![(encode_position(9), encode_value(&(0u64, true, "hot", "said", "data")).to_vec())],
            ),
            (11, vec![(encode_position(7), b"hot".to_vec())]),
            (12, vec![(b"hot".to_vec(), b"index".to_vec())]),
        ];
        trees.extend(version.trees().skip(1).map(|(id, _)| (id, version.copy_entries(id))));
        for (id, entries) in trees {
            entries.iter().for_each(|(key, value)| stored_hash.add_entry(id, key, value));
            loader.add_run(id, entries).unwrap();
        }

        let mut state = loader.finish().unwrap();
        let loaded = state.publish();
        assert_eq!(loaded.compute_hash(), version.compute_hash());
        assert!(state.list_stored_hashes(loaded.compute_hash()).any(|hash| hash == stored_hash.get_sum()));
        let page = loaded.read_room_history(
            &["hot".into()],
            Position::end_of(Seq(0)),
            loaded.cursor().position,
            1_000,
        );
        assert!(page.gaps.iter().map(|gap| gap.through).eq([Seq(3), Seq(7)]));
        assert!(
            page.events
                .iter()
                .map(|event| (event.position.seq, &event.data.0[..]))
                .eq([(Seq(9), &b"data"[..])])
        );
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
        let Metadata { epoch, seq, time_ms, last_batch_id, .. } = *version.metadata();
        let config = [10_000u64, 30_000, 600_000, 3_600_000, 2 << 30, 1 << 30, 600_000, 1 << 30, 512];
        let metadata =
            encode_value(&(2u32, epoch, config, seq, time_ms, last_batch_id, 12_345u64, (0u64, None::<()>)));
        loader.add_run(METADATA_TREE, [([0u8; 0], metadata)]).unwrap();
        loader.add_run(SUBJECT_BYTES_TREE, [(encode_value(&Some("ann")), encode_value(&12_345u64))]).unwrap();

        let loaded = loader.finish().unwrap().publish();
        assert!((1..loaded.outcome_bytes()).contains(&loaded.large_outcome_bytes()));
        assert_eq!(loaded.compute_hash(), version.compute_hash());
    }
}
