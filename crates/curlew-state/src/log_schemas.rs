//! Collects what formatting a log needs, where damage keeps the state from loading.

use std::sync::Arc;

use curlew_types::{Catalog, Epoch, Seq};

use crate::deploy::{Deployment, find_catalog};
use crate::encoding::{decode_value, encode_value};
use crate::metadata::Metadata;
use crate::store::{CATALOGS_TREE, TreeId, Trees, WriteStore};
use crate::{Batch, Effect, State, Version};

/// The catalogs and the branches of a log's records, without any rows.
#[derive(Default)]
pub struct LogSchemas {
    trees: Trees,
    metadata: Metadata,
}

impl LogSchemas {
    /// The tree of a checkpoint that holds the catalogs.
    pub const TREE: TreeId = CATALOGS_TREE;

    /// Adds an entry of a checkpoint, and returns true, if it has the exact form of the entries of [`Self::TREE`].
    pub fn add_stored_entry(&mut self, key: &[u8], value: &[u8]) -> bool {
        let is_catalog = key.len() == size_of::<Seq>()
            && postcard::from_bytes::<Catalog>(value).is_ok_and(|catalog| *encode_value(&catalog) == *value);
        if is_catalog {
            self.trees.put(CATALOGS_TREE, key, value);
        }
        is_catalog
    }

    /// Adds the next readable batch, which a gap may precede. It ignores the batch, and returns false, if it was executed
    /// on another state than that of the earlier batches.
    pub fn add_batch(&mut self, batch: &Batch<'_>) -> bool {
        let Some((first, last)) = batch.records.first().zip(batch.records.last()) else { return false };
        if batch.predecessor != self.metadata.last_batch_id && first.seq <= self.metadata.seq.next() {
            return false;
        }
        self.metadata.seq = Seq(first.seq.0.saturating_sub(1));
        self.metadata.set_last_batch(&mut self.trees, batch.id);
        (self.metadata.seq, self.metadata.time_ms) = (last.seq, last.time_ms);
        for record in &batch.records {
            for effect in &record.effects {
                if let Effect::Deploy { catalog, .. } = effect {
                    self.trees.put(CATALOGS_TREE, &record.seq.0.to_be_bytes(), catalog);
                }
            }
        }
        true
    }

    /// Returns a version that is of use only to a [`LogFormatter`](crate::LogFormatter).
    pub fn build_version(self, epoch: Epoch) -> Version {
        let mut deployment = Deployment::default();
        if let Some((_, catalog)) = find_catalog(&self.trees, self.metadata.seq) {
            deployment.catalog = Arc::new(decode_value(catalog));
        }
        let metadata = Metadata { epoch, ..self.metadata };
        State::from_parts(self.trees, Default::default(), metadata, deployment, Vec::new()).publish()
    }
}
