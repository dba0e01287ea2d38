//! Keeps a client's saved state in a directory, under a lock that the OS releases when the process dies.

use std::fs::{self, DirBuilder, File};
use std::io::{self, ErrorKind, Write};
use std::path::{Path, PathBuf};

use curlew_client_core::{SavedState, StateChange};
use fs4::{FileExt, TryLockError};

use crate::NativeError;

const LOCK_NAME: &str = "curlew.lock";
const LOG_NAME: &str = "curlew.log";
const NEW_LOG_NAME: &str = "curlew.log.new";
/// A log is compacted once its appended lines exceed its first size by this much.
const COMPACTION_SLACK_BYTES: usize = 256 << 10;

pub(crate) struct FileStore {
    directory: PathBuf,
    _lock: File,
    state: SavedState,
    /// The log, and how many more bytes may be appended. Without it, the log may end in a torn line.
    log: Option<(File, usize)>,
}

impl FileStore {
    pub(crate) fn open(directory: &Path) -> io::Result<Self> {
        let open_store = || {
            let directory = std::path::absolute(directory)?;
            create_directory(&directory)?;
            let lock = lock_directory(&directory)?;
            let state = match ignore_missing_file(fs::read(directory.join(LOG_NAME)))? {
                Some(log) => SavedState::decode_log(&log)
                    .map_err(|error| io::Error::other(format!("{LOG_NAME}: {error}")))?,
                None => SavedState::default(),
            };
            // A process that was killed may have left a write unsynced, and this client will act on it.
            ignore_missing_file(
                File::options().append(true).open(directory.join(LOG_NAME)).and_then(|log| log.sync_data()),
            )?;
            sync_directory(&directory)?;
            Ok(Self { directory, _lock: lock, state, log: None })
        };
        open_store().map_err(|error| describe_error("open", directory, &error))
    }

    pub(crate) fn get_state(&self) -> &SavedState {
        &self.state
    }

    /// Applies `changes` atomically and durably. After a failure, they take effect with the next write at the latest.
    pub(crate) fn write_changes(&mut self, changes: Vec<StateChange>) -> io::Result<()> {
        let line = SavedState::encode_line(&changes);
        self.state.apply_changes(changes);
        self.write_line(&line).map_err(|error| describe_error("write", &self.directory, &error))
    }

    fn write_line(&mut self, line: &[u8]) -> io::Result<()> {
        let log_path = self.directory.join(LOG_NAME);
        // An append to a deleted log would succeed, and be lost.
        if let Some((mut log, free_bytes)) = self.log.take()
            && line.len() <= free_bytes
            && log_path.exists()
        {
            log.write_all(line)?;
            log.sync_data()?;
            self.log = Some((log, free_bytes - line.len()));
            return Ok(());
        }
        let (new_path, bytes) = (self.directory.join(NEW_LOG_NAME), self.state.encode_log());
        let mut log = create_private_file(&new_path)?;
        log.write_all(&bytes)?;
        log.sync_data()?;
        fs::rename(new_path, log_path)?;
        sync_directory(&self.directory)?;
        self.log = Some((log, bytes.len() + COMPACTION_SLACK_BYTES));
        Ok(())
    }
}

/// Deletes the saved state in `directory`, even if it is corrupt. It fails while a client has the store open.
#[uniffi::export]
pub fn remove_store(directory: String) -> Result<(), NativeError> {
    let directory = Path::new(&directory);
    let remove_files = || {
        let Some(_lock) = ignore_missing_file(lock_directory(directory))? else { return Ok(()) };
        for name in [NEW_LOG_NAME, LOG_NAME] {
            ignore_missing_file(fs::remove_file(directory.join(name)))?;
        }
        sync_directory(directory)
    };
    Ok(remove_files().map_err(|error| describe_error("remove", directory, &error))?)
}

fn describe_error(action: &str, directory: &Path, error: &io::Error) -> io::Error {
    io::Error::other(format!("cannot {action} the store in {}: {error}", directory.display()))
}

fn ignore_missing_file<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        result => result.map(Some),
    }
}

fn lock_directory(directory: &Path) -> io::Result<File> {
    let lock = create_private_file(&directory.join(LOCK_NAME))?;
    match FileExt::try_lock(&lock) {
        Ok(()) => Ok(lock),
        Err(TryLockError::WouldBlock) => Err(io::Error::other("another client has it open")),
        Err(TryLockError::Error(error)) => Err(error),
    }
}

fn create_private_file(path: &Path) -> io::Result<File> {
    let mut options = File::options();
    #[cfg(unix)]
    std::os::unix::fs::OpenOptionsExt::mode(&mut options, 0o600);
    options.write(true).create(true).truncate(true).open(path)
}

fn create_directory(path: &Path) -> io::Result<()> {
    let Some(parent) = path.parent().filter(|_| !path.is_dir()) else { return Ok(()) };
    create_directory(parent)?;
    DirBuilder::new().recursive(true).create(path)?;
    sync_directory(parent)
}

fn sync_directory(path: &Path) -> io::Result<()> {
    // Windows cannot sync a directory.
    if cfg!(unix) { File::open(path)?.sync_all() } else { Ok(()) }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use curlew_client_core::SavedMutation;
    use curlew_types::Payload;

    use super::*;

    fn create_insertion(id: u64, text_bytes: usize) -> StateChange {
        let args = Payload::from_value(&"x".repeat(text_bytes)).unwrap();
        StateChange::Mutation(
            id,
            Some(SavedMutation {
                name: "add".into(),
                args,
                timeout: Duration::MAX,
                first_send: None,
                unproven_issuer: None,
            }),
        )
    }

    fn list_ids(directory: &Path) -> Vec<u64> {
        FileStore::open(directory).unwrap().state.mutations.into_keys().collect()
    }

    #[test]
    fn a_store_has_one_client_and_is_removed_only_without_one() {
        let root = tempfile::tempdir().unwrap();
        let directory = root.path().join("users/ann");
        let remove = || remove_store(directory.to_str().unwrap().into());
        remove().unwrap();
        let mut store = FileStore::open(&directory).unwrap();
        store.write_changes(vec![create_insertion(1, 1)]).unwrap();
        assert!(
            FileStore::open(&directory).err().unwrap().to_string().ends_with("another client has it open")
        );
        assert!(remove().is_err());
        drop(store);
        assert_eq!(list_ids(&directory), [1]);
        remove().unwrap();
        assert!(list_ids(&directory).is_empty());
    }

    #[test]
    fn a_write_after_a_torn_one_is_read() {
        let directory = tempfile::tempdir().unwrap();
        FileStore::open(directory.path()).unwrap().write_changes(vec![create_insertion(1, 1)]).unwrap();
        File::options()
            .append(true)
            .open(directory.path().join(LOG_NAME))
            .unwrap()
            .write_all(b"12ab")
            .unwrap();
        FileStore::open(directory.path()).unwrap().write_changes(vec![create_insertion(2, 1)]).unwrap();
        assert_eq!(list_ids(directory.path()), [1, 2]);
    }

    #[test]
    fn a_log_is_compacted_and_rewritten_after_its_deletion() {
        let directory = tempfile::tempdir().unwrap();
        let log_path = directory.path().join(LOG_NAME);
        let mut store = FileStore::open(directory.path()).unwrap();
        for id in 1..=40 {
            store
                .write_changes(vec![create_insertion(id, 30_000), StateChange::Mutation(id - 1, None)])
                .unwrap();
            assert!(fs::metadata(&log_path).unwrap().len() < 400_000);
        }
        fs::remove_file(log_path).unwrap();
        store.write_changes(vec![create_insertion(41, 1)]).unwrap();
        drop(store);
        assert_eq!(list_ids(directory.path()), [40, 41]);
    }
}
