//! Keeps the files of a history that a forced recovery has replaced. Without their prefix they are a data directory.

use std::collections::BTreeSet;
use std::io;

use crate::checkpoint::Manifest;
use crate::directory::Directory;
use crate::error::{Result, StorageError};
use crate::file_name::{FileName, NODE_FILE_PREFIX};

/// See [`crate::CheckpointStore::keep_superseded_files`]. The log may be open.
pub(crate) fn link_superseded_files(
    directory: &Directory,
    manifest: Option<&Manifest>,
    label: &str,
) -> Result<String> {
    let prefix = format!("{NODE_FILE_PREFIX}superseded-{label}.");
    // The remains of an interrupted attempt.
    remove_prefixed_files(directory, &prefix)?;
    if let Err(error) = create_prefixed_files(directory, manifest, &prefix) {
        // Without hard links, a partial copy would keep the disk full. The original files are still in place.
        remove_prefixed_files(directory, &prefix)?;
        return Err(error);
    }
    Ok(prefix)
}

fn remove_prefixed_files(directory: &Directory, prefix: &str) -> Result<()> {
    for name in directory.0.list_files().map_err(|error| StorageError::from_io(".", error))? {
        if name.starts_with(prefix) {
            directory.remove_entry(&name)?;
        }
    }
    Ok(())
}

fn create_prefixed_files(directory: &Directory, manifest: Option<&Manifest>, prefix: &str) -> Result<()> {
    let mut linked_names = BTreeSet::new();
    let mut link_files = |names: Vec<FileName>| {
        names.into_iter().filter(|name| linked_names.insert(*name)).try_for_each(|name| {
            match directory.0.link_file(&name.to_string(), &format!("{prefix}{name}")) {
                // A compacted segment, or a range file that a scrub has found damaged.
                Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
                result => result.map_err(|error| StorageError::from_io(name, error)),
            }
        })
    };
    let list_segments = || -> Result<Vec<FileName>> {
        let names = directory.list_files()?.complete.into_iter();
        Ok(names.filter(|name| matches!(name, FileName::Segment(_))).collect())
    };
    if let Some(manifest) = manifest {
        let ranges = manifest.ranges.iter().map(|range| FileName::Range(range.file_hash));
        link_files(ranges.chain([FileName::Manifest]).collect())?;
    }
    // Maintenance may add or remove a segment meanwhile. Each that the marker lists exists in one of the two passes.
    link_files(list_segments()?)?;
    copy_marker(directory, &format!("{prefix}{}", FileName::Marker))?;
    link_files(list_segments()?)?;
    directory.sync()
}

/// Copies the marker, if it is readable. It changes in place, so a link could come to list other segments.
fn copy_marker(directory: &Directory, new_name: &str) -> Result<()> {
    let bytes = match directory.open_file(FileName::Marker).and_then(|file| file.read_all()) {
        Err(StorageError::Damaged(_)) => return Ok(()),
        result => result?,
    };
    (directory.0.create_file(new_name))
        .and_then(|file| file.write_at(0, &bytes).and_then(|()| file.sync()))
        .map_err(|error| StorageError::from_io(new_name, error))
}
