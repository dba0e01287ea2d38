//! Rebuilds the state from the pieces of a checkpoint.

use std::collections::BTreeMap;

use curlew_btree::{OrderError, SortedRun, Tree};

use crate::State;
use crate::deploy::Deployment;
use crate::metadata::{Metadata, STATE_FORMAT_VERSION};
use crate::store::{Forest, METADATA_TREE, ReadStore, TreeId};

/// Why pieces are not a state.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum LoadError {
    /// The runs of one tree overlap.
    #[error("tree {tree} cannot be loaded: {source}")]
    InvalidTree {
        /// The tree.
        tree: TreeId,
        /// What is wrong with its runs.
        source: OrderError,
    },
    /// Another release wrote the state.
    #[error("the state has format version {0}, and this release reads only version {STATE_FORMAT_VERSION}")]
    UnknownVersion(u32),
    /// The named part is missing or cannot be decoded.
    #[error("the state's {0} is missing or malformed")]
    Malformed(&'static str),
}

/// Collects the entries of [`Version::trees`](crate::Version::trees), in any order of runs.
#[derive(Default)]
pub struct StateLoader {
    runs: BTreeMap<TreeId, Vec<SortedRun>>,
}

impl StateLoader {
    /// Creates a loader without runs.
    pub fn new() -> Self {
        Self::default()
    }

    /// Adds a key range of `tree`.
    pub fn add_run(&mut self, tree: TreeId, run: SortedRun) {
        self.runs.entry(tree).or_default().push(run);
    }

    /// Builds the state. The caller must have added every run, and verified its checksum.
    pub fn finish(self) -> Result<State, LoadError> {
        let mut trees = Forest::default();
        for (tree, runs) in self.runs {
            *trees.get_or_create_tree(tree) =
                Tree::from_sorted_runs(runs).map_err(|source| LoadError::InvalidTree { tree, source })?;
        }
        let bytes = trees.get(METADATA_TREE, &[]).unwrap_or_default();
        let report_malformed = |_| LoadError::Malformed("metadata");
        let format_version: u32 = postcard::from_bytes(bytes).map_err(report_malformed)?;
        if format_version != STATE_FORMAT_VERSION {
            return Err(LoadError::UnknownVersion(format_version));
        }
        let metadata: Metadata = postcard::from_bytes(bytes).map_err(report_malformed)?;
        let deployment = Deployment::load(&trees)?;
        Ok(State::from_parts(trees, metadata, deployment))
    }
}
