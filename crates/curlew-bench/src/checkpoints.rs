//! Finds when a local node wrote checkpoints, from the times of its files (`docs/internals/storage-format.md`).

use std::ops::Range;
use std::path::{Path, PathBuf};
use std::time::SystemTime;

const FILE_PREFIX: &str = "checkpoint-";
const MANIFEST_NAME: &str = "checkpoint-manifest";

pub(crate) struct CheckpointWatcher {
    data_directory: PathBuf,
    /// When the manifest was last written, or 0.
    committed_us: u64,
}

fn read_modified_us(path: &Path) -> Option<u64> {
    let modified = path.metadata().ok()?.modified().ok()?;
    Some(modified.duration_since(SystemTime::UNIX_EPOCH).ok()?.as_micros() as u64)
}

/// Returns the times of the checkpoint files in `data_directory`, the manifest included.
fn list_file_times_us(data_directory: &Path) -> impl Iterator<Item = u64> {
    let entries = std::fs::read_dir(data_directory).into_iter().flatten().flatten();
    let files = entries.filter(|entry| entry.file_name().to_string_lossy().starts_with(FILE_PREFIX));
    files.filter_map(|entry| read_modified_us(&entry.path()))
}

/// Returns whether `data_directory` has a checkpoint file that is newer than its manifest.
pub(crate) fn is_writing_checkpoint(data_directory: &Path) -> bool {
    list_file_times_us(data_directory).max() > read_modified_us(&data_directory.join(MANIFEST_NAME))
}

impl CheckpointWatcher {
    pub fn new(data_directory: PathBuf) -> Self {
        let committed_us = read_modified_us(&data_directory.join(MANIFEST_NAME)).unwrap_or(0);
        Self { data_directory, committed_us }
    }

    /// Returns the Unix times of the first and last file of a checkpoint that was committed since the last call.
    pub fn poll_checkpoint(&mut self) -> Option<Range<u64>> {
        let end_us = read_modified_us(&self.data_directory.join(MANIFEST_NAME))
            .filter(|end_us| *end_us > self.committed_us)?;
        let previous_us = std::mem::replace(&mut self.committed_us, end_us);
        let times_us = list_file_times_us(&self.data_directory);
        Some(times_us.filter(|time_us| *time_us > previous_us).min()?..end_us)
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn a_checkpoint_lasts_from_its_first_new_file_to_its_manifest() {
        let directory = tempfile::tempdir().unwrap();
        let write_file = |name: &str, time_s: u64| {
            let file = std::fs::File::create(directory.path().join(name)).unwrap();
            file.set_modified(SystemTime::UNIX_EPOCH + Duration::from_secs(time_s)).unwrap();
        };
        write_file("checkpoint-0a", 1);
        write_file(MANIFEST_NAME, 2);
        let mut watcher = CheckpointWatcher::new(directory.path().to_owned());
        write_file("log", 3);
        write_file("checkpoint-0b", 4);
        assert_eq!(watcher.poll_checkpoint(), None);
        assert!(is_writing_checkpoint(directory.path()));
        write_file(MANIFEST_NAME, 6);
        assert!(!is_writing_checkpoint(directory.path()));
        assert_eq!(watcher.poll_checkpoint(), Some(4_000_000..6_000_000));
        assert_eq!(watcher.poll_checkpoint(), None);
    }
}
