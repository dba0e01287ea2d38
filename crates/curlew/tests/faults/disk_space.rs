//! Full disks, and the bounds on disk use and on the log that a restart replays.
//!
//! Only a real file system gives `ENOSPC`, so each node gets a small tmpfs in a private mount namespace.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::PathBuf;
use std::process::Command;

use anyhow::ensure;
use curlew_launcher::LocalCluster;

use crate::support::*;

/// Set in the process that runs a test inside its namespace.
const NAMESPACE_VARIABLE: &str = "FAULT_TEST_IN_MOUNT_NAMESPACE";
const VOLUME_OPTIONS: &str = "size=96m";
const FULL_LOG_MESSAGE: &str = "cannot write the log until space is freed";
const FULL_CHECKPOINT_MESSAGE: &str = "cannot write a checkpoint";

/// Runs the calling test again in a new mount namespace, where `test` is then called.
fn run_in_mount_namespace(test: impl FnOnce()) {
    if std::env::var_os(NAMESPACE_VARIABLE).is_some() {
        return test();
    }
    // The mounts end with the namespace, after which this directory can be deleted.
    let directory = tempfile::tempdir().unwrap();
    let can_mount = |flags: &&[&str]| {
        let mut command = Command::new("unshare");
        command.args(*flags).args(["mount", "-t", "tmpfs", "tmpfs"]).arg(directory.path());
        command.output().is_ok_and(|output| output.status.success())
    };
    let flags = [&["--map-root-user", "--mount"][..], &["--mount"]].into_iter().find(can_mount).expect(
        "this test mounts a tmpfs, so it needs Linux's `unshare`, and root or unprivileged user namespaces",
    );
    let test_name = std::thread::current().name().expect("a test's thread has its name").to_owned();
    let mut command = Command::new("unshare");
    command.args(flags).arg(std::env::current_exe().unwrap()).args(["--exact", &test_name]);
    let output = command.env(NAMESPACE_VARIABLE, "1").env("TMPDIR", directory.path()).output().unwrap();
    let report = String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).into_owned();
    assert!(output.status.success() && report.contains("1 passed"), "{report}");
}

fn get_volume_path(local: &LocalCluster, index: usize) -> PathBuf {
    local.data_directory(index).with_extension("volume")
}

fn mount_volumes(local: &LocalCluster) -> Result<()> {
    for index in ALL_NODES {
        let volume = get_volume_path(local, index);
        fs::create_dir(&volume)?;
        let status = Command::new("mount")
            .args(["-t", "tmpfs", "-o", VOLUME_OPTIONS, "tmpfs"])
            .arg(&volume)
            .status()?;
        ensure!(status.success(), "cannot mount a tmpfs on {}", volume.display());
        fs::create_dir(volume.join("data"))?;
        std::os::unix::fs::symlink(volume.join("data"), local.data_directory(index))?;
    }
    Ok(())
}

/// Takes all free space of node `index`, including what it has freed since the last call.
fn fill_volume(local: &LocalCluster, index: usize) {
    let path = get_volume_path(local, index).join("ballast");
    let mut file = File::options().create(true).append(true).open(path).unwrap();
    let error = std::iter::repeat_with(|| file.write_all(&[1; 1 << 16])).find_map(Result::err).unwrap();
    assert_eq!(error.kind(), io::ErrorKind::StorageFull);
}

#[test]
fn the_others_commit_while_a_disk_is_full_and_its_node_rejoins() {
    run_in_mount_namespace(|| {
        let setup = Setup { prepare_directories: Some(mount_volumes), ..Setup::default() };
        let summary = setup.run_under_load(async |cluster, timeline| {
            // A follower that keeps running, and then the leader, which also restarts on its full disk.
            for rank in [1, 0] {
                let index = cluster.list_leader_first()?[rank];
                // The log's segment is allocated in advance, so a checkpoint fails before an append does.
                for message in [FULL_CHECKPOINT_MESSAGE, FULL_LOG_MESSAGE] {
                    let message_count = cluster.count_log_messages(index, message);
                    wait_until(&format!("the node logs {message:?}"), async || {
                        fill_volume(cluster, index);
                        cluster.write_filler().await;
                        cluster.count_log_messages(index, message) > message_count
                    })
                    .await;
                }
                let others = list_other_nodes(&[index]);
                cluster.wait_for_leader_among(&others)?;
                if rank == 0 {
                    cluster.kill_nodes(&[index])?;
                    fill_volume(cluster, index);
                    cluster.start_nodes(&[index])?;
                }
                cluster.write_past_retention(&others).await;
                fs::remove_file(get_volume_path(cluster, index).join("ballast"))?;
                cluster.wait_until_ready()?;
                timeline.measure_catch_up(index).await?;

                // Nothing commits now unless the node writes again.
                cluster.kill_nodes(&others[..2])?;
                cluster.commit_increments().await;
                cluster.start_all()?;
            }
            Ok(())
        });
        assert_eq!(summary.gap_count, 0);
    });
}

#[test]
fn checkpoints_bound_disk_use_and_replay() {
    const WRITE_BYTES: usize = 1_000_000;
    const WRITE_COUNT: usize = 150;
    // Three segments of the largest size (the retained, the current and the prepared one), and checkpoints.
    const MAX_DIRECTORY_BYTES: u64 = (3 * 32 + 4) << 20;
    Setup::default().run_idle(async |cluster| {
        let measure_directory = |cluster: &Cluster<'_>, index| -> u64 {
            let paths = list_files(&cluster.data_directory(index), "").unwrap();
            paths.iter().filter_map(|path| path.metadata().ok()).map(|metadata| metadata.len()).sum()
        };
        for _ in 0..WRITE_COUNT {
            call_mutation(&cluster.client, "writeFiller", json!({ "sizeBytes": WRITE_BYTES })).await;
        }
        cluster.commit_increment().await;
        for index in ALL_NODES {
            wait_until("old segments are deleted", async || {
                measure_directory(cluster, index) <= MAX_DIRECTORY_BYTES
            })
            .await;
        }

        cluster.kill_nodes(&ALL_NODES)?;
        cluster.start_all()?;
        cluster.commit_increment().await;
        for index in ALL_NODES {
            // A restart reads at most the two segments that hold records.
            let oldest_seq = cluster.read_oldest_seq(index).await.expect("the log has a record");
            assert!(oldest_seq.0 as usize >= WRITE_COUNT - (64 << 20) / WRITE_BYTES, "{oldest_seq:?}");
        }
        Ok(())
    });
}
