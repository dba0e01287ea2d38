//! Lets client commands find a running `curlew dev` or `curlew demo`.
//!
//! Each keeps a locked file in the user's state directory. The kernel releases the lock when the
//! process dies, so an unlocked file is stale.

use std::fs::{self, File};
use std::io::Write;
use std::path::{Path, PathBuf};

use anyhow::{Context, bail};
use serde::{Deserialize, Serialize};
use tempfile::NamedTempFile;

/// Its last component is the version of the files' format.
const REGISTRY_PATH: &str = "local-clusters/v1";

/// A running local cluster.
#[derive(Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct Registration {
    pub urls: Vec<String>,
    pub secret_file: PathBuf,
    /// Canonical. Commands that run within it prefer this cluster.
    pub app_directory: PathBuf,
}

fn get_registry_directory() -> anyhow::Result<PathBuf> {
    let state_directory = curlew_node::find_user_state_directory();
    Ok(state_directory.context("neither XDG_STATE_HOME nor HOME is set")?.join(REGISTRY_PATH))
}

/// Registers a cluster until the returned file is dropped.
pub fn register_cluster(registration: &Registration) -> anyhow::Result<NamedTempFile> {
    let directory = get_registry_directory()?;
    let write_file = || {
        fs::create_dir_all(&directory)?;
        let mut file = NamedTempFile::with_suffix_in(".json", &directory)?;
        // The lock comes before the contents, so a complete file is never taken for a stale one.
        file.as_file().lock()?;
        file.write_all(&serde_json::to_vec(registration)?)?;
        anyhow::Ok(file)
    };
    write_file().with_context(|| format!("cannot write to {}", directory.display()))
}

fn read_live_registration(path: &Path) -> Option<Registration> {
    let registration = serde_json::from_slice(&fs::read(path).ok()?).ok()?;
    if File::open(path).ok()?.try_lock_shared().is_ok() {
        // Another command may have removed it first.
        let _ = fs::remove_file(path);
        return None;
    }
    Some(registration)
}

/// Returns the cluster whose application directory is the closest ancestor of the working directory,
/// or else the only one that runs.
pub fn find_local_cluster() -> anyhow::Result<Registration> {
    let entries = fs::read_dir(get_registry_directory()?).into_iter().flatten().flatten();
    let mut clusters: Vec<_> = entries.filter_map(|entry| read_live_registration(&entry.path())).collect();
    let working_directory = std::env::current_dir().unwrap_or_default();
    let is_registered =
        |directory: &&Path| clusters.iter().any(|cluster| cluster.app_directory == *directory);
    if let Some(directory) = working_directory.ancestors().find(is_registered) {
        clusters.retain(|cluster| cluster.app_directory == directory);
    }
    if clusters.len() > 1 {
        let describe_cluster = |cluster: &Registration| {
            let (directory, secret_file) = (cluster.app_directory.display(), cluster.secret_file.display());
            format!("{directory}: --url {} --secret-file {secret_file}", cluster.urls.join(","))
        };
        let descriptions: Vec<String> = clusters.iter().map(describe_cluster).collect();
        bail!(
            "several local clusters are running; pass the options of one, or change to a directory that only one uses:\n{}",
            descriptions.join("\n")
        );
    }
    clusters.pop().context("no `curlew dev` is running")
}
