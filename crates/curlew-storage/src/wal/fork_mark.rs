//! An empty file that marks a log as forked. A start sees its name even if the device can read no frame.

use std::sync::Arc;

use crate::directory::Directory;
use crate::disk::Disk;
use crate::error::{Result, StorageError};

/// Every release accepts a name with this prefix.
const FILE_NAME: &str = "node-forked";

/// Durably creates or removes the mark on `disk`. [`crate::SalvagedLog::has_fork_mark`] reports it.
pub fn set_fork_mark(disk: Arc<dyn Disk>, is_set: bool) -> Result<()> {
    let directory = Directory(disk);
    match (has_fork_mark(&directory)?, is_set) {
        (false, true) => drop(
            directory.0.create_file(FILE_NAME).map_err(|error| StorageError::from_io(FILE_NAME, error))?,
        ),
        (true, false) => directory.remove_entry(FILE_NAME)?,
        _ => return Ok(()),
    }
    directory.sync()
}

pub(super) fn has_fork_mark(directory: &Directory) -> Result<bool> {
    let names = directory.0.list_files().map_err(|error| StorageError::from_io(".", error))?;
    Ok(names.iter().any(|name| name == FILE_NAME))
}
