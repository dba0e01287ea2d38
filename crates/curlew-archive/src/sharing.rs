//! Decides which stored range files a new base may rely on.
//!
//! A writer that was paused can send its deletes after it has lost its lease. It deletes only files that it listed while
//! it had the lease, and that the newest base did not use then. So a new base gets its own copy of any such file.

use std::collections::BTreeSet;

use crate::error::Result;
use crate::files::BaseFile;
use crate::lock::WriterLock;
use crate::names::{RANGES_DIRECTORY, format_range_path, parse_range_name};
use crate::store::Store;
use crate::timeline::list_timelines;

/// The paths under which one new base stores its range files.
pub struct RangePaths {
    /// The hashes of the files that an earlier writer may still delete.
    unreferenced_hashes: BTreeSet<u128>,
    lease_id: String,
}

impl RangePaths {
    /// Lists the files that the newest base does not use.
    pub async fn load(store: &Store, lock: &WriterLock) -> Result<Self> {
        let mut paths = Self { unreferenced_hashes: BTreeSet::new(), lease_id: String::new() };
        let Some(lease_id) = lock.get_lease_id() else { return Ok(paths) };
        paths.lease_id = lease_id.into();
        let names = store.list_directory(RANGES_DIRECTORY).await?;
        paths.unreferenced_hashes.extend(names.iter().filter_map(|name| parse_range_name(name)));
        let newest_path = (list_timelines(store).await?.iter().rev())
            .find_map(|timeline| Some(timeline.name.format_base_path(timeline.bases.last()?)));
        if let Some(path) = newest_path {
            match store.read_file::<BaseFile>(&path).await {
                Err(error) if error.is_file_failure() => {}
                base => base?.file_hashes.iter().for_each(|hash| _ = paths.unreferenced_hashes.remove(hash)),
            }
        }
        Ok(paths)
    }

    /// Returns the path of the file with `file_hash`.
    pub fn choose_path(&self, file_hash: u128) -> String {
        let path = format_range_path(file_hash);
        if self.unreferenced_hashes.contains(&file_hash) { format!("{path}.{}", self.lease_id) } else { path }
    }
}
