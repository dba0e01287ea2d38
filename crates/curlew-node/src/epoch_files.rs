//! The files in which a gateway remembers the recovered epoch that it has served, one for each cluster.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use curlew_gateway::core::EpochStore;
use curlew_storage::NODE_FILE_PREFIX;
use curlew_types::Lineage;

use crate::error::NodeError;

const SUFFIX: &str = ".json";

/// Returns Curlew's directory in the user's state directory.
pub fn find_user_state_directory() -> Option<PathBuf> {
    let directory = (std::env::var_os("XDG_STATE_HOME").map(PathBuf::from).filter(|path| path.is_absolute()))
        .or_else(|| Some(std::env::home_dir()?.join(".local/state")));
    Some(directory?.join("curlew"))
}

#[derive(Debug)]
pub(crate) struct EpochFiles {
    directory: PathBuf,
    /// Starts the name of each file of this gateway.
    prefix: String,
    initial_lineages: Vec<Lineage>,
}

impl EpochFiles {
    /// Reads the files of the gateway with the client address `listen` from `directory`, which it creates if necessary. A node's
    /// directory has only one gateway, which passes a constant.
    pub fn open(directory: &Path, listen: &str) -> Result<Self, NodeError> {
        let create_error = |path: &Path, reason| NodeError::EpochFile { path: path.into(), reason };
        // A data directory may hold no other foreign file.
        let prefix = format!(
            "{NODE_FILE_PREFIX}gateway-{}-",
            listen.replace(|c: char| !c.is_ascii_alphanumeric(), "_")
        );
        let entries = fs::create_dir_all(directory).and_then(|()| fs::read_dir(directory)?.collect());
        let entries: Vec<fs::DirEntry> = entries.map_err(|reason| create_error(directory, reason))?;
        let mut initial_lineages = Vec::new();
        for entry in entries {
            if entry
                .file_name()
                .to_str()
                .is_some_and(|name| name.starts_with(&prefix) && name.ends_with(SUFFIX))
            {
                let path = entry.path();
                let lineage =
                    fs::read(&path).and_then(|bytes| Ok(serde_json::from_slice::<Lineage>(&bytes)?));
                let lineage = lineage.map_err(|reason| create_error(&path, reason))?;
                tracing::info!(file = %path.display(), "the gateway has served epoch {}, and uses no earlier one", lineage.epoch);
                initial_lineages.push(lineage);
            }
        }
        Ok(Self { directory: directory.into(), prefix, initial_lineages })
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

    fn replace_file(&self, path: &Path, lineage: &Lineage) -> io::Result<()> {
        let temporary_path = path.with_extension("tmp");
        let mut file = File::create(&temporary_path)?;
        file.write_all(&serde_json::to_vec(lineage)?)?;
        file.sync_all()?;
        fs::rename(temporary_path, path)?;
        File::open(&self.directory)?.sync_all()
    }
}

impl EpochStore for EpochFiles {
    fn get_initial_lineage(&self, cluster_id: u64) -> Option<&Lineage> {
        self.initial_lineages.iter().find(|lineage| lineage.cluster_id == cluster_id)
    }

    fn store_lineage(&self, lineage: &Lineage) {
        let path = self.directory.join(format!("{}{:016x}{SUFFIX}", self.prefix, lineage.cluster_id));
        // A full disk must not keep the gateway from the cluster that was just recovered.
        if self.get_initial_lineage(lineage.cluster_id) != Some(lineage)
            && let Err(error) = self.replace_file(&path, lineage)
        {
            tracing::error!(%error, file = %path.display(), "cannot store the epoch, so a restart forgets this recovery");
        }
    }
}

#[cfg(test)]
mod tests {
    use curlew_types::Epoch;

    use super::*;

    #[test]
    fn each_gateway_reads_its_own_newest_epoch_of_each_cluster_and_refuses_a_damaged_file() {
        let directory = tempfile::tempdir().unwrap();
        let open_files = |listen| EpochFiles::open(directory.path(), listen);
        let create_lineage =
            |cluster_id, epoch| Lineage { cluster_id, epoch: Epoch(epoch), retired_epochs: vec![Epoch(1)] };
        let lineages =
            [create_lineage(u64::MAX, 2), create_lineage(7, 3), create_lineage(u64::MAX, u64::MAX)];
        lineages.iter().for_each(|lineage| open_files("[::]:7400").unwrap().store_lineage(lineage));

        let files = open_files("[::]:7400").unwrap();
        assert_eq!(
            [7, u64::MAX].map(|id| files.get_initial_lineage(id)),
            [Some(&lineages[1]), Some(&lineages[2])]
        );
        assert_eq!(open_files("[::]:740").unwrap().get_initial_lineage(7), None);

        let path = fs::read_dir(directory.path()).unwrap().next().unwrap().unwrap().path();
        fs::write(&path, "{").unwrap();
        assert!(open_files("[::]:7400").unwrap_err().to_string().contains(path.to_str().unwrap()));
    }
}
