//! Which clusters an archive belongs to, and the id under which it holds their logs.

use curlew_protocol::admin::LogHead;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::error::{ArchiveError, Result};
use crate::store::Store;
use crate::timeline::{Timeline, list_timelines};

const RANDOM_ID_PATH: &str = "id";

fn format_cluster_path(cluster_id: u64) -> String {
    format!("cluster-{cluster_id:016x}")
}

/// The file holds the time of the restore, or the archive's end at that moment if that is known and was later.
fn format_restore_time_path(cluster_id: u64) -> String {
    format_cluster_path(cluster_id) + ".time"
}

impl Store {
    /// Returns the id of the archive's hold on the nodes' logs. It differs between archives with equal targets, as on
    /// two machines, and between an archive and a copy of it at another target. Only the writer may call it.
    pub async fn load_hold_id(&self) -> Result<u32> {
        // A replaced id costs only an hour of the earlier id's hold.
        let random_id = match self.read_optional_bytes(RANDOM_ID_PATH).await {
            Ok(Some(random_id)) => random_id,
            Ok(None) | Err(_) => {
                let random_id = bytes::Bytes::from(format!("{:032x}\n", rand::random::<u128>()));
                self.write_bytes(RANDOM_ID_PATH, random_id.clone()).await?;
                random_id
            }
        };
        Ok(xxh3_64_with_seed(self.target().to_string().as_bytes(), xxh3_64(&random_id)) as u32)
    }

    /// Records that the cluster `cluster_id` was restored from this archive at its time `time_ms`.
    pub async fn add_restored_cluster(&self, cluster_id: u64, time_ms: u64) -> Result<()> {
        // An earlier timeline may end in the future, which would permit a copy until that time.
        let end_time_ms = list_timelines(self).await?.last().map_or(0, |newest| newest.end.time_ms);
        self.write_restore_time(cluster_id, time_ms.max(end_time_ms)).await
    }

    pub(crate) async fn has_restored_cluster(&self, cluster_id: u64) -> Result<bool> {
        Ok(self.list_directory("").await?.contains(&format_cluster_path(cluster_id)))
    }

    async fn write_restore_time(&self, cluster_id: u64, time_ms: u64) -> Result<()> {
        self.write_file(&format_restore_time_path(cluster_id), &time_ms).await?;
        self.create_empty_file(&format_cluster_path(cluster_id)).await.map(drop)
    }

    /// Refuses a cluster unless the newest timeline is its own, or of a cluster that had stopped when this one was restored.
    /// Otherwise it is a copy that runs beside that one, as a staging cluster does, or that one has replaced it.
    async fn check_succession(&self, timelines: &[Timeline], cluster_id: u64) -> Result<()> {
        let Some(newest) = timelines.last().filter(|newest| newest.name.cluster_id != cluster_id) else {
            return Ok(());
        };
        let has_timeline = timelines.iter().any(|timeline| timeline.name.cluster_id == cluster_id);
        let reason = match self.read_optional_file::<u64>(&format_restore_time_path(cluster_id)).await? {
            _ if has_timeline => "has followed this one",
            Some(time_ms) if newest.end.time_ms > time_ms => "still ran after this one was restored",
            Some(_) => return Ok(()),
            // A prune has removed this cluster's timelines, or release 0.4.0 has restored it.
            None => "is not known to have stopped before this one was created",
        };
        let number = newest.name.number;
        Err(ArchiveError::InvalidTarget(format!(
            "timeline {number} is of another cluster, which {reason}; choose a new target, or if this cluster is to \
             replace that one, pass --after-timeline {number} once"
        )))
    }

    /// Refuses a cluster that is neither one of the archive's nor restored from one. Its data would become the newest
    /// point, and `--retain` would delete the real cluster's. A related cluster may always follow the timeline `replaced_number`.
    pub async fn check_cluster(&self, head: &LogHead, replaced_number: Option<u32>) -> Result<()> {
        let timelines = list_timelines(self).await?;
        // A restore from a single backup or from a read-only archive has left no file. Its cluster has the records of a
        // branch with a random name. `Branch::FIRST` is no evidence, because every cluster starts in it.
        let is_related = timelines.iter().any(|timeline| {
            let branches = timeline
                .bases
                .iter()
                .map(|base| base.branch)
                .chain([timeline.name.branch, timeline.end.branch]);
            timeline.name.cluster_id == head.cluster_id
                || branches.filter(|branch| branch.is_random()).any(|branch| head.has_records_of(branch))
        });
        let is_recorded = self.has_restored_cluster(head.cluster_id).await?;
        if timelines.is_empty() || is_related || is_recorded {
            if let Some(time_ms) = head.restored_at_ms.filter(|_| !is_recorded) {
                self.write_restore_time(head.cluster_id, time_ms).await?;
            }
            if timelines.last().map(|newest| newest.name.number) == replaced_number {
                return Ok(());
            }
            return self.check_succession(&timelines, head.cluster_id).await;
        }
        Err(ArchiveError::InvalidTarget(format!(
            "{} is the archive of another cluster, and this one was not restored from it; choose a new target",
            self.target()
        )))
    }
}
