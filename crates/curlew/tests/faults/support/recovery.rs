//! The operator's steps of a forced recovery.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use curlew_types::Epoch;
use serde_json::Value;

use super::{Cluster, TIMEOUT, list_files};

impl Cluster<'_> {
    /// Stops the nodes cleanly, so that they have synced all that they have applied.
    pub fn stop_nodes(&mut self, indexes: &[usize]) -> Result<()> {
        Ok(indexes.iter().try_for_each(|&index| self.nodes_mut()[index].terminate(TIMEOUT).map(drop))?)
    }

    /// Runs `curlew recover` with `flags` on the first running node, and waits until the nodes at `indexes` are ready.
    pub fn recover_nodes(&mut self, indexes: &[usize], flags: &[&str]) -> Result<()> {
        for &index in indexes {
            self.wait_for_status(index, "to explain why it waits", |status| status.detail.is_some())?;
        }
        self.run_admin_command([&["recover", "--accept-data-loss"], flags].concat())?;
        indexes.iter().try_for_each(|&index| {
            self.wait_for_status(index, "to be ready", |status| status.ready).map(drop)
        })
    }

    /// Readmits node `index`, and waits until it is ready. Returns the command's output, and the path of the kept files.
    pub fn readmit_node(&mut self, index: usize) -> Result<(String, PathBuf)> {
        self.wait_for_status(index, "to name the command", |status| {
            status.detail.as_ref().is_some_and(|detail| detail.contains("keeps its files"))
        })?;
        let report = self.run_admin_command(["member", "readmit", self.nodes()[index].name()])?;
        let (_, prefix) =
            report.rsplit_once("DIR/").with_context(|| format!("no files were kept: {report}"))?;
        let path = self.data_directory(index).join(prefix);
        self.wait_for_status(index, "to rejoin", |status| status.ready)?;
        Ok((report, path))
    }

    /// Returns the path of the files of `epoch` that node `index` has kept.
    pub fn find_kept_files(&self, index: usize, epoch: Epoch) -> Result<PathBuf> {
        let paths = list_files(&self.data_directory(index), &format!("node-superseded-{epoch}-"))?;
        Ok(paths.first().context("the node has kept no files of the epoch")?.with_extension(""))
    }

    /// Returns the counter that `curlew export --data-dir` reads at `path`.
    pub fn read_stored_count(&self, path: &Path) -> Result<Value> {
        let arguments = ["export".as_ref(), "counters".as_ref(), "--data-dir".as_ref(), path.as_os_str()];
        Ok(serde_json::from_str::<Value>(&self.run_admin_command(arguments)?)?["count"].take())
    }
}
