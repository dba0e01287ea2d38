//! The files in which a gateway remembers the recovered epoch that it has served, one for each cluster.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Weak};
use std::thread;
use std::time::Duration;

use curlew_gateway::core::EpochStore;
use curlew_storage::NODE_FILE_PREFIX;
use curlew_types::Lineage;
use parking_lot::Mutex;

use crate::error::NodeError;

const SUFFIX: &str = ".json";
/// Holds a lineage with over 150 retired epochs.
const RESERVED_BYTES: u64 = 4 << 10;
const RETRY_INTERVAL: Duration = Duration::from_millis(250);

/// Returns Curlew's directory in the user's state directory.
pub fn find_user_state_directory() -> Option<PathBuf> {
    let directory = (std::env::var_os("XDG_STATE_HOME").map(PathBuf::from).filter(|path| path.is_absolute()))
        .or_else(|| Some(std::env::home_dir()?.join(".local/state")));
    Some(directory?.join("curlew"))
}

#[derive(Debug)]
pub(crate) struct EpochFiles {
    writer: Arc<Mutex<EpochWriter>>,
    initial_lineages: Vec<Lineage>,
    /// Those of them that this gateway's own files hold. Another gateway's file may be deleted or damaged.
    own_lineages: Vec<Lineage>,
}

#[derive(Debug)]
struct EpochWriter {
    directory: PathBuf,
    /// Starts the name of each file of this gateway.
    prefix: String,
    reserves_space: bool,
    /// The newest lineage of each cluster id, while it is not durable.
    pending_lineages: BTreeMap<u64, Lineage>,
}

impl EpochFiles {
    /// Reads the files in `directory`, which it creates if necessary. Gateways may share it, so each writes under its client
    /// address `listen`. That address may change, so each reads all files. A damaged file of `listen` is an error.
    pub fn open(directory: &Path, listen: &str) -> Result<Self, NodeError> {
        Self::read_directory(directory, listen, true)
    }

    /// Opens the files of a node's gateway. A node starts on a damaged disk, in order to repair it, so it skips a damaged file.
    pub fn open_embedded(data_directory: &Path) -> Result<Self, NodeError> {
        Self::read_directory(data_directory, "embedded", false)
    }

    fn read_directory(directory: &Path, listen: &str, needs_own_files: bool) -> Result<Self, NodeError> {
        let create_error = |path: &Path, reason| NodeError::EpochFile { path: path.into(), reason };
        // A data directory may hold no other foreign file.
        let common_prefix = format!("{NODE_FILE_PREFIX}gateway-");
        let prefix = format!("{common_prefix}{}-", listen.replace(|c: char| !c.is_ascii_alphanumeric(), "_"));
        let entries = fs::create_dir_all(directory).and_then(|()| fs::read_dir(directory)?.collect());
        let entries: Vec<fs::DirEntry> = entries.map_err(|reason| create_error(directory, reason))?;
        let (mut initial_lineages, mut own_lineages) = (Vec::new(), Vec::new());
        for entry in entries {
            let (path, name) = (entry.path(), entry.file_name().to_string_lossy().into_owned());
            if !name.starts_with(&common_prefix) || !name.ends_with(SUFFIX) {
                continue;
            }
            match fs::read(&path).and_then(|bytes| Ok(serde_json::from_slice::<Lineage>(&bytes)?)) {
                Ok(lineage) => {
                    tracing::info!(file = %path.display(), "the gateway has served epoch {}, and uses no earlier one", lineage.epoch);
                    own_lineages.extend(name.starts_with(&prefix).then(|| lineage.clone()));
                    initial_lineages.push(lineage);
                }
                Err(reason) if needs_own_files && name.starts_with(&prefix) => {
                    return Err(create_error(&path, reason));
                }
                Err(reason) => tracing::error!("{}", create_error(&path, reason)),
            }
        }
        let writer = EpochWriter {
            directory: directory.into(),
            prefix,
            reserves_space: false,
            pending_lineages: BTreeMap::new(),
        };
        Ok(Self { writer: Arc::new(Mutex::new(writer)), initial_lineages, own_lineages })
    }

    /// Like [`Self::open`], in systemd's state directory or else the user's. Returns `None` if there is no such directory.
    pub fn open_default(listen: &str) -> Result<Option<Self>, NodeError> {
        let unit_directory =
            std::env::var_os("STATE_DIRECTORY").and_then(|paths| std::env::split_paths(&paths).next());
        let directory = unit_directory.or_else(find_user_state_directory);
        let Some(directory) = directory.filter(|directory| fs::create_dir_all(directory).is_ok()) else {
            tracing::warn!(
                "the gateway has no state directory, so it forgets a recovery when it restarts; pass --state-dir"
            );
            return Ok(None);
        };
        Self::open(&directory, listen).map(Some)
    }

    /// Keeps disk space for the next epoch from now on, so that a full disk can store it.
    pub fn reserve_space(self) -> Self {
        let mut writer = self.writer.lock();
        writer.reserves_space = true;
        writer.extend_temporary_file();
        drop(writer);
        self
    }
}

impl EpochWriter {
    fn get_temporary_path(&self) -> PathBuf {
        self.directory.join(format!("{}next.tmp", self.prefix))
    }

    fn extend_temporary_file(&self) {
        let path = self.get_temporary_path();
        let result = File::options().create(true).append(true).open(&path).and_then(|mut file| {
            let missing_bytes = RESERVED_BYTES.saturating_sub(file.metadata()?.len());
            file.write_all(&vec![b' '; missing_bytes as usize])
        });
        if let Err(error) = result {
            tracing::warn!(%error, file = %path.display(), "cannot reserve space for the epoch of a later recovery");
        }
    }

    fn replace_file(&self, lineage: &Lineage) -> io::Result<()> {
        let (temporary_path, bytes) = (self.get_temporary_path(), serde_json::to_vec(lineage)?);
        fs::create_dir_all(&self.directory)?;
        // Truncating first would release the reserved space.
        let mut file = File::options().create(true).write(true).truncate(false).open(&temporary_path)?;
        file.write_all(&bytes)?;
        file.set_len(bytes.len() as u64)?;
        file.sync_all()?;
        let name = format!("{}{:016x}{SUFFIX}", self.prefix, lineage.cluster_id);
        fs::rename(temporary_path, self.directory.join(name))?;
        File::open(&self.directory)?.sync_all()
    }

    fn write_pending_lineages(&mut self) -> io::Result<()> {
        while let Some((_, lineage)) = self.pending_lineages.first_key_value() {
            self.replace_file(lineage)?;
            tracing::info!(directory = %self.directory.display(), "the gateway has stored epoch {}", lineage.epoch);
            self.pending_lineages.pop_first();
        }
        if self.reserves_space {
            self.extend_temporary_file();
        }
        Ok(())
    }
}

/// Writes the pending lineages of `writer` until that succeeds, or until the gateway is dropped.
fn retry_writes(writer: &Weak<Mutex<EpochWriter>>) {
    loop {
        thread::sleep(RETRY_INTERVAL);
        if writer.upgrade().is_none_or(|writer| writer.lock().write_pending_lineages().is_ok()) {
            return;
        }
    }
}

impl EpochStore for EpochFiles {
    fn get_initial_lineages(&self) -> &[Lineage] {
        &self.initial_lineages
    }

    fn store_lineage(&self, lineage: &Lineage) {
        if self.own_lineages.contains(lineage) {
            return;
        }
        let mut writer = self.writer.lock();
        let is_retrying = !writer.pending_lineages.is_empty();
        writer.pending_lineages.insert(lineage.cluster_id, lineage.clone());
        // A broken disk must not keep the gateway from the cluster that was just recovered.
        let Err(error) = writer.write_pending_lineages() else { return };
        tracing::error!(%error, directory = %writer.directory.display(), "cannot store the epoch; a restart forgets this recovery until a retry succeeds");
        let weak_writer = Arc::downgrade(&self.writer);
        if !is_retrying
            && let Err(error) =
                thread::Builder::new().name("epoch-retry".into()).spawn(move || retry_writes(&weak_writer))
        {
            tracing::error!(%error, "cannot start the thread that retries storing the epoch");
        }
    }
}

#[cfg(test)]
mod tests {
    use curlew_types::Epoch;

    use super::*;

    #[test]
    fn a_gateway_reads_the_newest_epoch_of_each_cluster_at_any_address_and_refuses_its_damaged_file() {
        let directory = tempfile::tempdir().unwrap();
        let open_files = |listen| EpochFiles::open(directory.path(), listen);
        let create_lineage =
            |cluster_id, epoch| Lineage { cluster_id, epoch: Epoch(epoch), retired_epochs: vec![Epoch(1)] };
        let lineages =
            [create_lineage(u64::MAX, 2), create_lineage(7, 3), create_lineage(u64::MAX, u64::MAX)];
        lineages.iter().for_each(|lineage| open_files("[::]:7400").unwrap().store_lineage(lineage));

        for listen in ["[::]:7400", "0.0.0.0:443"] {
            let mut stored = open_files(listen).unwrap().initial_lineages;
            stored.sort_by_key(|lineage| lineage.cluster_id);
            assert_eq!(stored, lineages[1..], "{listen}");
        }

        let path = fs::read_dir(directory.path()).unwrap().next().unwrap().unwrap().path();
        fs::write(&path, "{").unwrap();
        assert!(open_files("[::]:7400").unwrap_err().to_string().contains(path.to_str().unwrap()));
        assert_eq!(open_files("0.0.0.0:443").unwrap().initial_lineages.len(), 1);
    }

    #[test]
    fn a_gateway_stores_an_epoch_that_only_the_file_of_another_address_holds() {
        let (directory, lineage) = (tempfile::tempdir().unwrap(), create_recovered_lineage(2));
        let store_at = |listen| EpochFiles::open(directory.path(), listen).unwrap().store_lineage(&lineage);
        store_at("other");
        let other_path = fs::read_dir(directory.path()).unwrap().next().unwrap().unwrap().path();
        store_at("gateway");
        fs::write(other_path, "{").unwrap();
        assert_eq!(read_lineage(directory.path()), Some(lineage));
    }

    #[test]
    fn the_gateway_of_a_node_replaces_its_damaged_file() {
        let (directory, lineage) = (tempfile::tempdir().unwrap(), create_recovered_lineage(2));
        let open_files = || EpochFiles::open_embedded(directory.path()).unwrap();
        open_files().store_lineage(&lineage);
        fs::write(fs::read_dir(directory.path()).unwrap().next().unwrap().unwrap().path(), "{").unwrap();
        open_files().store_lineage(&lineage);
        assert_eq!(open_files().initial_lineages, [lineage]);
    }

    fn create_recovered_lineage(epoch: u64) -> Lineage {
        Lineage { cluster_id: 7, epoch: Epoch(epoch), retired_epochs: vec![Epoch(1)] }
    }

    fn read_lineage(directory: &Path) -> Option<Lineage> {
        EpochFiles::open(directory, "gateway").unwrap().initial_lineages.pop()
    }

    #[test]
    fn each_epoch_is_stored_in_a_file_that_was_allocated_before_its_recovery() {
        let directory = tempfile::tempdir().unwrap();
        let files = EpochFiles::open(directory.path(), "gateway").unwrap().reserve_space();
        for lineage in [2, 3].map(create_recovered_lineage) {
            let reserved_file = File::open(files.writer.lock().get_temporary_path()).unwrap();
            assert_eq!(reserved_file.metadata().unwrap().len(), RESERVED_BYTES);
            files.store_lineage(&lineage);
            assert_eq!(serde_json::from_reader::<_, Lineage>(reserved_file).unwrap(), lineage);
            assert_eq!(read_lineage(directory.path()), Some(lineage));
        }
    }

    #[test]
    fn the_newest_epoch_is_stored_once_the_directory_is_repaired() {
        let parent = tempfile::tempdir().unwrap();
        let directory = parent.path().join("state");
        let files = EpochFiles::open(&directory, "gateway").unwrap();
        fs::remove_dir(&directory).unwrap();
        fs::write(&directory, "").unwrap();
        [2, 3].map(create_recovered_lineage).iter().for_each(|lineage| files.store_lineage(lineage));
        fs::remove_file(&directory).unwrap();
        let deadline = std::time::Instant::now() + Duration::from_secs(60);
        while read_lineage(&directory).is_none() && std::time::Instant::now() < deadline {
            thread::sleep(RETRY_INTERVAL);
        }
        assert_eq!(read_lineage(&directory), Some(create_recovered_lineage(3)));
    }
}
