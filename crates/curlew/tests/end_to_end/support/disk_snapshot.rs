//! Rolls back all disks of a cluster without a trace, as the snapshots of block devices do.

use std::fs;
use std::path::PathBuf;

use curlew_launcher::LocalCluster;

/// Each file of the stopped nodes: its path, a hard link that keeps its identity, and its contents.
pub struct Snapshot(Vec<(PathBuf, PathBuf, Vec<u8>)>);

fn list_data_files(cluster: &LocalCluster) -> Vec<PathBuf> {
    let directories =
        (0..cluster.nodes().len()).map(|index| fs::read_dir(cluster.data_directory(index)).unwrap());
    directories.flatten().map(|entry| entry.unwrap().path()).collect()
}

impl Snapshot {
    pub fn capture(cluster: &LocalCluster) -> Self {
        let capture_file = |(index, path): (usize, PathBuf)| {
            let link = cluster.directory().join(format!("snapshot-{index}"));
            fs::hard_link(&path, &link).unwrap();
            let contents = fs::read(&path).unwrap();
            (path, link, contents)
        };
        Self(list_data_files(cluster).into_iter().enumerate().map(capture_file).collect())
    }

    /// Restores the contents and the inodes, as a block device does.
    pub fn restore(&self, cluster: &LocalCluster) {
        list_data_files(cluster).into_iter().for_each(|path| fs::remove_file(path).unwrap());
        for (path, link, contents) in &self.0 {
            fs::write(link, contents).unwrap();
            fs::hard_link(link, path).unwrap();
        }
    }
}
