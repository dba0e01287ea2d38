//! Seeds the rows that do not depend on the time once, and restores them from a backup in later runs.

use std::ffi::OsStr;
use std::path::Path;

use curlew_launcher::{ClusterConfig, LocalCluster, ServerProcess};

use crate::affinity::start_on_cores;
use crate::cluster::ClusterAccess;
use crate::pool::WorkerPool;
use crate::run::{read_secret, watch_for_exits};
use crate::worker::{Command, Worker};
use crate::{BenchError, Clock, DatasetSpec, Workload, app};

const BACKUP_NAME: &str = "backup";
/// Holds the `seeded_at_ms` of the backup's rows.
const TIME_NAME: &str = "seeded-at-ms";

/// Names an entry by everything that decides its rows, except the time.
fn build_entry_name(workload: &Workload) -> Result<String, BenchError> {
    let spec = DatasetSpec { has_timer_burst: false, ..workload.build_dataset_spec(0)? };
    let hash = xxhash_rust::xxh3::xxh3_64(format!("{spec:?}{:?}", app::SOURCES).as_bytes());
    Ok(format!("{}-rows-{hash:016x}", workload.row_count))
}

/// Starts a cluster that holds `workload`'s zones, drivers and finished jobs, and returns their `seeded_at_ms`.
/// `core_count` is that of [`start_on_cores`].
pub(crate) async fn start_seeded_cluster(
    config: ClusterConfig,
    core_count: Option<usize>,
    workload: &Workload,
    cache_directory: &Path,
) -> Result<(LocalCluster, u64), BenchError> {
    let (clock, entry) = (Clock::start(), cache_directory.join(build_entry_name(workload)?));
    let run_command = |cluster: &LocalCluster, name: &str, directory: &Path| {
        let start_us = clock.read_us();
        if workload.shows_progress {
            eprintln!("{name}: {}", entry.display());
        }
        cluster.run_admin_command([OsStr::new(name), directory.join(BACKUP_NAME).as_os_str()])?;
        if workload.shows_progress {
            eprintln!("{name}: done in {:.1} s", (clock.read_us() - start_us) as f64 / 1e6);
        }
        Ok::<(), BenchError>(())
    };
    if entry.exists() {
        let seeded_at_ms = std::fs::read_to_string(entry.join(TIME_NAME))?.parse();
        let seeded_at_ms = seeded_at_ms
            .map_err(|error| BenchError::InvalidOptions(format!("{}: {error}", entry.display())))?;
        let cluster = start_on_cores(core_count, || {
            let mut cluster = LocalCluster::prepare(config)?;
            cluster.nodes_mut().iter_mut().try_for_each(ServerProcess::start)?;
            cluster.wait_for_statuses("every node to start", |statuses| {
                statuses.iter().all(Option::is_some).then_some(())
            })?;
            Ok(cluster)
        })?;
        run_command(&cluster, "restore", &entry)?;
        return Ok((cluster, seeded_at_ms));
    }

    std::fs::create_dir_all(cache_directory)?;
    let new_entry = tempfile::tempdir_in(cache_directory)?;
    let curlew_binary = config.binary.clone();
    let mut cluster = start_on_cores(core_count, || Ok(LocalCluster::start(config)?))?;
    let access = ClusterAccess::new(&cluster.urls(), &read_secret(cluster.secret_file())?)?;
    access.deploy_app(&curlew_binary).await?;
    let spec = workload.build_dataset_spec(clock.read_ms())?;
    let mut workers =
        WorkerPool::<Worker>::start(clock, &access, &cluster.urls(), &spec, &workload.build_pool_options())?;
    watch_for_exits(&mut cluster, workers.run_phase("seeding", Command::SeedStaticRows)).await?;
    run_command(&cluster, "backup", new_entry.path())?;
    std::fs::write(new_entry.path().join(TIME_NAME), spec.seeded_at_ms.to_string())?;
    // The rename publishes a complete entry or none.
    std::fs::rename(new_entry.path(), &entry)?;
    Ok((cluster, spec.seeded_at_ms))
}
