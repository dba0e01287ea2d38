//! Lets one process at a time write to an archive, so that none removes a range file that another is about to share.

use std::fs::{File, TryLockError};
use std::io;
use std::path::Path;
use std::time::Duration;

use bytes::Bytes;

use crate::error::{ArchiveError, Result};
use crate::store::{Store, Target, create_store_error};

const LEASE_PATH: &str = "writer";
const RENEWAL_INTERVAL: Duration = Duration::from_secs(1);
/// A lease that has not changed for this long is taken over. No two clocks are compared.
const LEASE_TIMEOUT: Duration = Duration::from_secs(3);

/// The right to write to an archive.
pub struct WriterLock {
    store: Store,
    kind: LockKind,
}

enum LockKind {
    /// The kernel releases it when the process ends.
    Directory { _handle: File },
    /// S3 has no locks. The lease file starts with this id, and the rest changes with each renewal.
    Lease { id: String },
}

impl WriterLock {
    /// Takes the lock, or fails if a running process has it.
    pub async fn acquire(store: &Store) -> Result<Self> {
        if let Target::Directory(path) = store.target() {
            let convert_error = |error: io::Error| create_store_error(store.target(), &error);
            let handle = File::open(path).map_err(convert_error)?;
            match handle.try_lock() {
                Ok(()) => {
                    remove_unfinished_files(path).map_err(convert_error)?;
                    return Ok(Self { store: store.clone(), kind: LockKind::Directory { _handle: handle } });
                }
                Err(TryLockError::WouldBlock) => {
                    return Err(ArchiveError::Locked(store.target().to_string()));
                }
                // NFS cannot lock a directory.
                Err(TryLockError::Error(_)) => {}
            }
        }
        Self::acquire_lease(store).await
    }

    pub(crate) fn get_lease_id(&self) -> Option<&str> {
        if let LockKind::Lease { id } = &self.kind { Some(id) } else { None }
    }

    pub(crate) async fn acquire_lease(store: &Store) -> Result<Self> {
        if let Some(lease) = store.read_optional_bytes(LEASE_PATH).await?.filter(|lease| !lease.is_empty()) {
            tokio::time::sleep(LEASE_TIMEOUT).await;
            if store
                .read_optional_bytes(LEASE_PATH)
                .await?
                .is_some_and(|renewed| !renewed.is_empty() && renewed != lease)
            {
                return Err(ArchiveError::Locked(store.target().to_string()));
            }
        }
        let id = format!("{:032x}", rand::random::<u128>());
        write_lease(store, &id).await?;
        Ok(Self { store: store.clone(), kind: LockKind::Lease { id } })
    }

    /// Renews the lock, or fails if another process has taken it over.
    pub async fn renew(&self) -> Result<()> {
        let LockKind::Lease { id } = &self.kind else { return Ok(()) };
        if self
            .store
            .read_optional_bytes(LEASE_PATH)
            .await?
            .is_some_and(|lease| !lease.starts_with(id.as_bytes()))
        {
            return Err(ArchiveError::Locked(self.store.target().to_string()));
        }
        write_lease(&self.store, id).await
    }

    /// Renews the lock periodically, also through an outage of the store. It returns once the lock is lost.
    pub async fn wait_for_loss(&self) -> ArchiveError {
        loop {
            tokio::time::sleep(RENEWAL_INTERVAL).await;
            if let Err(error @ ArchiveError::Locked(_)) = self.renew().await {
                return error;
            }
        }
    }

    /// Spares the next writer the wait for the lease's timeout. The emptied file tells a paused writer that it was replaced.
    pub async fn release(self) -> Result<()> {
        self.renew().await?;
        match self.kind {
            LockKind::Lease { .. } => self.store.write_bytes(LEASE_PATH, Bytes::new()).await,
            LockKind::Directory { .. } => Ok(()),
        }
    }
}

async fn write_lease(store: &Store, id: &str) -> Result<()> {
    store.write_bytes(LEASE_PATH, Bytes::from(format!("{id} {:016x}\n", rand::random::<u64>()))).await
}

/// Removes the temporary files of a killed writer, which `object_store` names `NAME#NUMBER` and never lists.
fn remove_unfinished_files(directory: &Path) -> io::Result<()> {
    for entry in directory.read_dir()? {
        let entry = entry?;
        let name = entry.file_name().to_string_lossy().into_owned();
        if entry.file_type()?.is_dir() && name != "lost+found" {
            remove_unfinished_files(&entry.path())?;
        } else if name.rsplit_once('#').is_some_and(|(_, number)| number.parse::<u64>().is_ok()) {
            std::fs::remove_file(entry.path())?;
        }
    }
    Ok(())
}
