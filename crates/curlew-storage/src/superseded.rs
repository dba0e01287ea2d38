//! Keeps the files of a data directory before a node gives them up. Without their prefix they are a data directory.
//!
//! A hard link needs no read, so a damaged or unreadable file is kept like any other. The marker comes last, and
//! completes a set.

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
    let names = list_entries(directory)?;
    let prefix = (1..)
        .map(|number| if number == 1 { format!("{label}.") } else { format!("{label}-{number}.") })
        .map(|label| add_common_prefix(&label))
        .find(|prefix| !names.contains(&format!("{prefix}{}", FileName::Marker)))
        .expect("a directory has finitely many names");
    // The remains of an interrupted attempt.
    remove_prefixed_files(directory, &prefix)?;
    if let Err(error) = create_prefixed_files(directory, manifest, &prefix) {
        // Without hard links, a partial copy would keep the disk full. The original files are still in place.
        remove_prefixed_files(directory, &prefix)?;
        return Err(error);
    }
    Ok(prefix)
}

/// See [`crate::CheckpointStore::remove_superseded_files`].
pub(crate) fn unlink_superseded_files(directory: &Directory, label_prefix: &str) -> Result<()> {
    remove_prefixed_files(directory, &add_common_prefix(label_prefix))
}

fn add_common_prefix(label: &str) -> String {
    format!("{NODE_FILE_PREFIX}superseded-{label}")
}

fn list_entries(directory: &Directory) -> Result<Vec<String>> {
    directory.0.list_files().map_err(|error| StorageError::from_io(".", error))
}

fn remove_prefixed_files(directory: &Directory, prefix: &str) -> Result<()> {
    let names = list_entries(directory)?;
    names.iter().filter(|name| name.starts_with(prefix)).try_for_each(|name| directory.remove_entry(name))
}

fn create_prefixed_files(directory: &Directory, manifest: Option<&Manifest>, prefix: &str) -> Result<()> {
    let link_file =
        |name: FileName| match directory.0.link_file(&name.to_string(), &format!("{prefix}{name}")) {
            // A segment that has just been retired or removed.
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            result => result.map_err(|error| StorageError::from_io(name, error)),
        };
    // Without a loaded manifest, any range file may belong to the checkpoint.
    let hashes =
        manifest.map(|manifest| BTreeSet::from_iter(manifest.ranges.iter().map(|range| range.file_hash)));
    let is_linked = |name: &FileName| match name {
        FileName::Marker => false,
        FileName::Range(hash) => hashes.as_ref().is_none_or(|hashes| hashes.contains(hash)),
        FileName::Manifest | FileName::Segment(_) | FileName::RetiredSegment { .. } => true,
    };
    let mut linked_names = BTreeSet::new();
    let mut link_new_files = || {
        let names = directory.list_files()?.complete.into_iter().filter(is_linked);
        names.filter(|name| linked_names.insert(*name)).try_for_each(link_file)
    };
    // Maintenance may add or retire a segment meanwhile. Each that the marker lists exists in one of the two passes.
    link_new_files()?;
    let marker = directory.open_file(FileName::Marker).and_then(|file| file.read_all());
    link_new_files()?;
    directory.sync()?;
    // The marker changes in place, so a link could come to list other segments.
    let write_marker = |bytes: &[u8]| {
        let name = format!("{prefix}{}", FileName::Marker);
        (directory.0.create_file(&name))
            .and_then(|file| file.write_at(0, bytes).and_then(|()| file.sync()))
            .map_err(|error| StorageError::from_io(&name, error))
    };
    match marker {
        Err(StorageError::Damaged(damage)) if damage.is_unreadable => link_file(FileName::Marker)?,
        Err(StorageError::Damaged(_)) => write_marker(&[])?,
        marker => write_marker(&marker?)?,
    }
    directory.sync()
}
