//! The real data directory: its lock, its permissions, and the log on top of it.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use curlew_node::disk::{FileDisk, OpenDiskError};
use curlew_storage::{StorageError, Wal, WalBatch, WalConfig, WalRecovery};

const LOCK_TIMEOUT: Duration = Duration::from_secs(30);

fn open_disk(path: &Path) -> Arc<FileDisk> {
    Arc::new(FileDisk::open(path, LOCK_TIMEOUT).unwrap())
}

fn write_log(path: &Path) {
    let mut wal = Wal::create(open_disk(path), WalConfig::default()).unwrap();
    wal.append(&WalBatch { state: Some(Bytes::from_static(b"state")), ..WalBatch::default() });
    assert_eq!(wal.sync().unwrap(), 1);
}

#[test]
fn a_locked_directory_is_refused_until_it_is_released() {
    let directory = tempfile::tempdir().unwrap();
    let disk = open_disk(directory.path());
    assert!(matches!(FileDisk::open(directory.path(), Duration::ZERO), Err(OpenDiskError::Locked(_))));
    drop(disk);
    assert!(FileDisk::open(directory.path(), LOCK_TIMEOUT).is_ok());
}

#[test]
fn new_directories_and_files_are_private() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("nested/data");
    write_log(&path);
    let get_mode = |path: &Path| fs::metadata(path).unwrap().permissions().mode() & 0o777;
    assert_eq!(get_mode(&path), 0o700);
    assert_eq!(get_mode(&path.join("wal-marker")), 0o600);
}

#[test]
fn a_renamed_directory_is_intact_and_a_copy_is_detected() {
    let directory = tempfile::tempdir().unwrap();
    let [original, renamed, copy] = ["original", "renamed", "copy"].map(|name| directory.path().join(name));
    write_log(&original);
    fs::rename(&original, &renamed).unwrap();
    fs::create_dir(&copy).unwrap();
    for entry in fs::read_dir(&renamed).unwrap().map(Result::unwrap) {
        fs::copy(entry.path(), copy.join(entry.file_name())).unwrap();
    }
    let open_log = |path| Wal::open(open_disk(path), WalConfig::default()).unwrap();
    assert!(matches!(open_log(&renamed), WalRecovery::Intact(_, contents) if contents.sync_count == 1));
    assert!(matches!(open_log(&copy), WalRecovery::Copied(_, contents) if contents.sync_count == 1));
}

#[test]
fn a_directory_with_a_foreign_file_is_left_unchanged() {
    let directory = tempfile::tempdir().unwrap();
    fs::write(directory.path().join("notes.txt"), "text").unwrap();
    let result = Wal::create(open_disk(directory.path()), WalConfig::default());
    assert!(matches!(result, Err(StorageError::ForeignFile { file_name }) if file_name == "notes.txt"));
    assert_eq!(fs::read_dir(directory.path()).unwrap().count(), 1);
}
