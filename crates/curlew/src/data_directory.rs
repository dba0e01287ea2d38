//! Loads a stopped node's data directory, or the files that a readmitted node has kept, and changes nothing in it.

use std::fs::{File, TryLockError};
use std::io;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, bail, ensure};
use curlew_node::disk::FileDisk;
use curlew_protocol::admin::LogPage;
use curlew_replica::{LogQuery, SalvagedRecords, StoredData, StoredDataError};
use curlew_storage::{Disk, DiskFile, FileIdentity, StorageError, check_directory};

use crate::output::print_notice;
use crate::progress::create_spinner;

/// Loads `path`: a data directory, or a directory joined with the prefix of the kept files in it.
/// It prints a notice if the data may be incomplete or uncommitted.
pub fn load_data_directory(path: &Path) -> anyhow::Result<StoredData> {
    let data = open_files(path).and_then(|(disk, _lock)| load_stored_data(&disk));
    let data = data.with_context(|| format!("cannot read {}", path.display()))?;
    print_completeness(&data);
    Ok(data)
}

fn load_stored_data(disk: &Arc<dyn Disk>) -> anyhow::Result<StoredData> {
    let _spinner = create_spinner("loading the checkpoint and the log");
    Ok(StoredData::load(Arc::clone(disk), curlew_node::run_parallel)?)
}

fn print_completeness(data: &StoredData) {
    let (committed_seq, last_seq) = (data.committed_seq, data.version.seq());
    if let Some(reason) = &data.log_error {
        print_notice(format_args!(
            "warning: only the state at seq {last_seq} is read, because {reason}; \
             `curlew log --data-dir` shows any later records that are intact"
        ));
    }
    if committed_seq < last_seq {
        print_notice(format_args!(
            "the records after seq {committed_seq} are included, although the node had not noted whether they committed"
        ));
    }
}

/// The records of a data directory. After any damage, they are those of the log's intact frames.
pub struct DirectoryLog {
    disk: Arc<dyn Disk>,
    _lock: Option<File>,
    source: LogSource,
}

enum LogSource {
    Whole(Box<StoredData>),
    Salvaged(Box<SalvagedRecords>),
}

impl DirectoryLog {
    /// Loads `path`, as [`load_data_directory`] does.
    pub fn load(path: &Path) -> anyhow::Result<Self> {
        Self::load_files(path).with_context(|| format!("cannot read {}", path.display()))
    }

    fn load_files(path: &Path) -> anyhow::Result<Self> {
        let (disk, _lock) = open_files(path)?;
        let source = match load_stored_data(&disk).map(|mut data| (data.is_log_whole(), data)) {
            Ok((true, data)) => {
                print_completeness(&data);
                LogSource::Whole(Box::new(data))
            }
            Ok((false, data)) => {
                let reason = data.log_error.clone().unwrap_or("its log has a gap".to_owned());
                salvage_records(&disk, &reason)?.unwrap_or_else(|| {
                    print_completeness(&data);
                    LogSource::Whole(Box::new(data))
                })
            }
            Err(error) => salvage_records(&disk, &error.to_string())?.ok_or(error)?,
        };
        Ok(Self { disk, _lock, source })
    }

    /// Returns the first page of the records that `query` selects.
    pub fn read_page(&mut self, query: &LogQuery) -> anyhow::Result<LogPage> {
        match &mut self.source {
            LogSource::Salvaged(records) => Ok(records.read_log_page(query)?),
            LogSource::Whole(data) => match data.read_log_page(query) {
                // Loading reads no retired segment.
                Err(StoredDataError::Storage(StorageError::Damaged(damage))) => {
                    self.source = salvage_records(&self.disk, &damage.to_string())?.ok_or(damage)?;
                    self.read_page(query)
                }
                page => Ok(page?),
            },
        }
    }
}

/// Returns the intact records on `disk`, if there are any, and prints which they are. `reason` names the damage.
fn salvage_records(disk: &Arc<dyn Disk>, reason: &str) -> anyhow::Result<Option<LogSource>> {
    let records = SalvagedRecords::load(Arc::clone(disk))?;
    let runs =
        Vec::from_iter(records.list_runs().iter().map(|run| format!("{} to {}", run.start(), run.end())));
    if runs.is_empty() {
        return Ok(None);
    }
    print_notice(format_args!(
        "warning: only the intact records {} are read, because {reason}; the last ones of each run may not have committed",
        runs.join(", ")
    ));
    Ok(Some(LogSource::Salvaged(Box::new(records))))
}

/// Returns the files at `path`, and the lock that keeps them unchanged.
fn open_files(path: &Path) -> anyhow::Result<(Arc<dyn Disk>, Option<File>)> {
    let path = std::path::absolute(path)?;
    // Kept files never change, so their node may run. Otherwise the lock keeps it from starting during the read.
    let (disk, lock) = match (path.parent(), path.file_name()) {
        (Some(directory), Some(name)) if !path.is_dir() => {
            let disk = UnchangedDisk::open(directory, format!("{}.", name.to_string_lossy()))?;
            ensure!(!disk.list_files()?.is_empty(), "it is neither a directory nor the prefix of kept files");
            (disk, None)
        }
        _ => {
            let lock = File::open(&path)?;
            // No node runs on a file system that cannot lock a directory.
            if matches!(lock.try_lock_shared(), Err(TryLockError::WouldBlock)) {
                bail!("a node is running on it; stop the node, or pass its --url instead of --data-dir");
            }
            (UnchangedDisk::open(&path, String::new())?, Some(lock))
        }
    };
    check_directory(&disk)?;
    Ok((Arc::new(disk), lock))
}

/// The files whose names start with `prefix`, under the rest of their names. It reports a full disk for new files,
/// on which a log can still be opened, and discards every other change.
struct UnchangedDisk {
    disk: FileDisk,
    prefix: String,
}

impl UnchangedDisk {
    fn open(directory: &Path, prefix: String) -> anyhow::Result<Self> {
        Ok(Self { disk: FileDisk::open_read_only(directory)?, prefix })
    }
}

impl Disk for UnchangedDisk {
    fn create_file(&self, _name: &str) -> io::Result<Box<dyn DiskFile>> {
        Err(io::ErrorKind::StorageFull.into())
    }

    fn open_file(&self, name: &str) -> io::Result<Box<dyn DiskFile>> {
        Ok(Box::new(UnchangedFile(self.disk.open_file(&format!("{}{name}", self.prefix))?)))
    }

    fn rename_file(&self, _old_name: &str, _new_name: &str) -> io::Result<()> {
        Err(io::ErrorKind::StorageFull.into())
    }

    fn link_file(&self, _name: &str, _new_name: &str) -> io::Result<()> {
        Err(io::ErrorKind::StorageFull.into())
    }

    fn remove_file(&self, _name: &str) -> io::Result<()> {
        Ok(())
    }

    fn list_files(&self) -> io::Result<Vec<String>> {
        let names = self.disk.list_files()?;
        Ok(names.iter().filter_map(|name| name.strip_prefix(&self.prefix).map(String::from)).collect())
    }

    fn sync_directory(&self) -> io::Result<()> {
        Ok(())
    }
}

struct UnchangedFile(Box<dyn DiskFile>);

impl DiskFile for UnchangedFile {
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.0.read_at(offset, buffer)
    }

    fn write_at(&self, _offset: u64, _data: &[u8]) -> io::Result<()> {
        Ok(())
    }

    fn sync(&self) -> io::Result<()> {
        Ok(())
    }

    fn get_size_bytes(&self) -> io::Result<u64> {
        self.0.get_size_bytes()
    }

    fn get_identity(&self) -> io::Result<FileIdentity> {
        self.0.get_identity()
    }
}
