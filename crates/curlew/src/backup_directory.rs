//! A backup on the caller's disk: a checkpoint's files, and `backup.json`, which is written last.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, anyhow, bail, ensure};
use curlew_node::disk::FileDisk;
use curlew_protocol::admin::BackupSummary;
use curlew_storage::{Checkpoint, CheckpointStore, Disk, check_directory};
use serde::{Deserialize, Serialize};

const DESCRIPTION_FILE: &str = "backup.json";
const TEMPORARY_DESCRIPTION_FILE: &str = "checkpoint-description.tmp";
const FORMAT_VERSION: u32 = 1;

#[derive(Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
struct Description<Summary> {
    format_version: u32,
    state: Summary,
}

/// A directory that is receiving a backup.
pub struct BackupWriter {
    disk: Arc<FileDisk>,
    pub store: CheckpointStore,
}

impl BackupWriter {
    /// Creates or opens `path`, which may hold nothing but the files of an interrupted backup.
    pub fn open(path: &Path) -> anyhow::Result<Self> {
        let disk = Arc::new(FileDisk::open(path, Duration::ZERO)?);
        let mut names = disk.list_files()?;
        names.sort_unstable();
        match names.iter().find(|name| !name.starts_with("checkpoint-") && *name != "lost+found") {
            Some(name) if name == DESCRIPTION_FILE => {
                bail!("{} already holds a backup; choose a new directory", path.display())
            }
            Some(name) => bail!("{} is not empty: it holds {name:?}", path.display()),
            None => {}
        }
        if names.iter().any(|name| name == TEMPORARY_DESCRIPTION_FILE) {
            disk.remove_file(TEMPORARY_DESCRIPTION_FILE)?;
        }
        check_directory(&*disk).with_context(|| format!("{} is not empty", path.display()))?;
        Ok(Self { store: CheckpointStore::new(disk.clone()), disk })
    }

    /// Completes the backup, once every file of `checkpoint` is stored.
    pub fn finish(self, checkpoint: &Checkpoint, state: &BackupSummary) -> anyhow::Result<()> {
        self.store.commit_manifest(checkpoint.get_manifest().clone())?;
        self.store.collect_garbage()?;
        self.store.read_manifest()?.context("the manifest that was just written is missing")?;
        let text =
            serde_json::to_string_pretty(&Description { format_version: FORMAT_VERSION, state })? + "\n";
        let file = self.disk.create_file(TEMPORARY_DESCRIPTION_FILE)?;
        file.write_at(0, text.as_bytes())?;
        file.sync()?;
        self.disk.rename_file(TEMPORARY_DESCRIPTION_FILE, DESCRIPTION_FILE)?;
        Ok(self.disk.sync_directory()?)
    }
}

/// Opens the complete backup in `path`, which may be read-only.
pub fn read_backup(path: &Path) -> anyhow::Result<(CheckpointStore, Checkpoint, BackupSummary)> {
    let description_path = path.join(DESCRIPTION_FILE);
    let read_summary = || {
        let text = std::fs::read(&description_path)?;
        let Description::<serde_json::Value> { format_version, state } = serde_json::from_slice(&text)?;
        ensure!(
            format_version == FORMAT_VERSION,
            "it has format version {format_version}, and this release reads only version {FORMAT_VERSION}"
        );
        Ok(serde_json::from_value(state)?)
    };
    let summary = read_summary().with_context(|| {
        format!("{} is not a complete backup: cannot read {DESCRIPTION_FILE}", path.display())
    })?;
    let store = CheckpointStore::new(Arc::new(FileDisk::open_read_only(path)?));
    let checkpoint = store
        .read_manifest()
        .map_err(anyhow::Error::from)
        .and_then(|checkpoint| checkpoint.ok_or_else(|| anyhow!("its manifest is missing")));
    Ok((store, checkpoint.with_context(|| format!("the backup in {} is damaged", path.display()))?, summary))
}
