//! Writes an archive: continues its last timeline or starts the next, adds bases while the log is copied, and prunes.

use std::cell::{Cell, RefCell};
use std::convert::Infallible;
use std::time::{Duration, Instant};

use anyhow::{anyhow, ensure};
use curlew_archive::{
    ArchiveError, BaseFile, HeadFile, RangePaths, Store, Target, Timeline, TimelineName, WriterLock,
    plan_restore, prune_archive, scrub_newest_point,
};
use curlew_protocol::admin::{BackupSummary, LogHead};
use curlew_storage::Manifest;
use tokio::sync::watch;

use super::bases::{LatestBase, PendingBase, read_log_head};
use super::log_copier::{CopyEnd, LogCopier, hold_log};
use super::retry::RetryPolicy;
use crate::admin_session::AdminSession;
use crate::backup_source::read_timelines;
use crate::output::print_notice;
use crate::stop_signals::StopSignals;

const MAX_LOG_RETRY_DELAY: Duration = Duration::from_secs(1);
/// Each attempt has a node write a checkpoint.
const MAX_BASE_RETRY_DELAY: Duration = Duration::from_secs(60);
const BASE_CHECK_INTERVAL: Duration = Duration::from_millis(500);
/// The archive is pruned this many times in each `--retain`, and at least once in the interval.
const PRUNES_PER_RETENTION: u32 = 8;
const MAX_PRUNE_INTERVAL: Duration = Duration::from_secs(3600);
/// The pause between two scrubs of one base doubles from the first of these to the second.
const MIN_SCRUB_INTERVAL: Duration = Duration::from_secs(5);
const MAX_SCRUB_INTERVAL: Duration = Duration::from_secs(3600);
const SCRUB_BYTES_PER_S: f64 = 32e6;
/// How long the last records may take after SIGINT or SIGTERM.
const STOP_TIMEOUT: Duration = Duration::from_secs(5);

struct Archiver {
    session: AdminSession,
    store: Store,
    lock: WriterLock,
    should_follow: bool,
    retention: Option<Duration>,
    /// Set by a signal, or without `--follow` by the completed base.
    is_stopping: watch::Sender<bool>,
    last_summary: RefCell<Option<BackupSummary>>,
    next_prune_at: Cell<Instant>,
}

/// Adds a base to the archive at `target`, and returns its state. With `should_follow` it runs until a signal instead.
pub async fn run_archiver(
    session: AdminSession,
    target: &Target,
    should_follow: bool,
    retention: Option<Duration>,
) -> anyhow::Result<Option<BackupSummary>> {
    let store = Store::open_or_create_archive(target).await?;
    let archiver = Archiver {
        lock: WriterLock::acquire(&store).await?,
        session,
        store,
        should_follow,
        retention,
        is_stopping: watch::Sender::new(false),
        last_summary: RefCell::default(),
        next_prune_at: Cell::new(Instant::now()),
    };
    let mut signals = StopSignals::register()?;
    let wait_for_stop_timeout = async {
        let signal = signals.wait_for_signal().await;
        if should_follow {
            archiver.is_stopping.send_replace(true);
            _ = tokio::time::timeout(STOP_TIMEOUT, signals.wait_for_signal()).await;
        }
        anyhow!("{signal} stopped the backup before the archive had every record")
    };
    let result = tokio::select! {
        result = archiver.write_timelines() => result,
        error = archiver.lock.wait_for_loss() => return Err(error.into()),
        error = wait_for_stop_timeout => return Err(error),
    };
    // A lease that stays only delays the next writer.
    _ = archiver.lock.release().await;
    result.map(|()| archiver.last_summary.take().filter(|_| !should_follow))
}

impl Archiver {
    fn create_retry_policy(&self, max_delay: Duration) -> RetryPolicy {
        RetryPolicy { max_delay: self.should_follow.then_some(max_delay) }
    }

    async fn write_timelines(&self) -> anyhow::Result<()> {
        let timelines = read_timelines(&self.store).await?;
        let mut names = Vec::from_iter(timelines.iter().map(|timeline| timeline.name));
        let retry = self.create_retry_policy(MAX_LOG_RETRY_DELAY);
        let mut resumed = timelines.last();
        loop {
            let head =
                retry.run_step("reach the cluster", async || read_log_head(&self.session).await).await?;
            self.check_cluster(&names, &head)?;
            let (name, end, latest_base, pending_base) = match resumed.take() {
                Some(timeline) => (timeline.name, timeline.end, self.find_latest_base(timeline).await?, None),
                None => {
                    let base = self.create_first_base(&head).await?;
                    self.check_cluster(&names, &base.head)?;
                    let name = TimelineName {
                        number: names.last().map_or(1, |last| last.number + 1),
                        cluster_id: base.head.cluster_id,
                        epoch: base.head.cursor.epoch,
                        branch: base.name.branch,
                    };
                    names.push(name);
                    (
                        name,
                        HeadFile { seq: base.name.seq, branch: name.branch, time_ms: base.name.time_ms },
                        None,
                        Some(base),
                    )
                }
            };
            print_notice(format_args!("archiving to timeline {} after seq {}", name.number, end.seq));
            let copier = LogCopier::new(&self.session, &self.store, retry, name, end);
            let CopyEnd::Gap(reason) = self.write_timeline(&copier, latest_base, pending_base).await? else {
                return Ok(());
            };
            let last_seq = copier.get_progress().end.seq;
            print_notice(format_args!(
                "warning: timeline {} ends at seq {last_seq}, because {reason}",
                name.number
            ));
            // Without `--follow`, the next timeline needs a base before the command ends.
            self.is_stopping.send_modify(|is_stopping| *is_stopping &= self.should_follow);
        }
    }

    /// Refuses a cluster that is neither one of the archive's nor restored from one. Its data would become the newest
    /// point, and `--retain` would delete the real cluster's.
    fn check_cluster(&self, names: &[TimelineName], head: &LogHead) -> anyhow::Result<()> {
        let is_related =
            |name: &TimelineName| name.cluster_id == head.cluster_id || head.has_records_of(name.branch);
        ensure!(
            names.is_empty() || names.iter().any(is_related),
            "{} is the archive of another cluster, and this one was not restored from it; choose a new target",
            self.store.target()
        );
        Ok(())
    }

    async fn create_first_base(&self, head: &LogHead) -> anyhow::Result<PendingBase> {
        let create_base = async || {
            if self.should_follow {
                hold_log(&self.session, &self.store, head.cursor.position.seq.next()).await?;
            }
            PendingBase::create(&self.session).await
        };
        self.create_retry_policy(MAX_BASE_RETRY_DELAY).run_step("start a base", create_base).await
    }

    /// Returns the newest base of `timeline`, unless a missing or damaged file keeps it from reaching the end.
    async fn find_latest_base(&self, timeline: &Timeline) -> anyhow::Result<Option<LatestBase>> {
        let Some(&name) = timeline.bases.last() else { return Ok(None) };
        let read_base = async {
            plan_restore(std::slice::from_ref(timeline), None, None)?
                .list_log_files(&self.store, &name)
                .await?;
            self.store.read_file::<BaseFile>(&timeline.name.format_base_path(&name)).await
        };
        let size_bytes = match read_base.await {
            Err(error @ ArchiveError::Damaged { .. }) => {
                print_notice(format_args!("warning: {error}"));
                return Ok(None);
            }
            file => Manifest::decode_and_validate(&file?.manifest)?.get_total_bytes(),
        };
        let logs = timeline.name.list_log_files(&self.store, name.seq.next()).await?;
        let log_offset_bytes = logs.iter().map(|(_, size_bytes)| *size_bytes as i64).sum();
        Ok(Some(LatestBase { name, size_bytes, log_offset_bytes }))
    }

    async fn write_timeline(
        &self,
        copier: &LogCopier<'_>,
        latest_base: Option<LatestBase>,
        pending_base: Option<PendingBase>,
    ) -> anyhow::Result<CopyEnd> {
        let forward_stop = async {
            _ = self.is_stopping.subscribe().wait_for(|is_stopping| *is_stopping).await;
            copier.stop();
            std::future::pending::<Infallible>().await
        };
        tokio::select! {
            end = copier.copy_log() => end,
            Err(error) = self.maintain_bases(copier, latest_base, pending_base) => Err(error),
            never = copier.renew_holds(), if self.should_follow => match never {},
            never = forward_stop => match never {},
        }
    }

    /// Adds bases and prunes, never both at once. Without `--follow`, it stops the archiver after one base.
    async fn maintain_bases(
        &self,
        copier: &LogCopier<'_>,
        mut latest_base: Option<LatestBase>,
        mut pending_base: Option<PendingBase>,
    ) -> anyhow::Result<()> {
        let mut scrub = Box::pin(self.wait_for_damage());
        loop {
            let is_due = |latest: &LatestBase| latest.is_next_due(copier.get_progress(), self.retention);
            if !self.should_follow || latest_base.as_ref().is_none_or(is_due) {
                let add_base = async || self.add_base(copier, pending_base.take()).await;
                latest_base = Some(
                    self.create_retry_policy(MAX_BASE_RETRY_DELAY).run_step("add a base", add_base).await?,
                );
                // Pruning may now remove the files of the scrub in progress.
                scrub.set(self.wait_for_damage());
            }
            match self.prune_if_due(copier.get_progress().end.time_ms).await {
                Err(error) if self.should_follow => {
                    print_notice(format_args!("warning: cannot prune the archive: {error}"))
                }
                result => result?,
            }
            if !self.should_follow {
                self.is_stopping.send_replace(true);
                return Ok(());
            }
            if let Ok(damage) = tokio::time::timeout(BASE_CHECK_INTERVAL, &mut scrub).await {
                print_notice(format_args!(
                    "warning: {damage}; adding a base, so that later points can be restored"
                ));
                latest_base = None;
            }
        }
    }

    /// Scrubs the newest base and its log repeatedly, until one of their files is missing or altered.
    async fn wait_for_damage(&self) -> ArchiveError {
        let mut interval = MIN_SCRUB_INTERVAL;
        let throttle = async |size_bytes: usize| {
            tokio::time::sleep(Duration::from_secs_f64(size_bytes as f64 / SCRUB_BYTES_PER_S)).await;
        };
        loop {
            tokio::time::sleep(interval).await;
            // The log's writes report an outage of the store.
            if let Err(damage @ ArchiveError::Damaged { .. }) =
                scrub_newest_point(&self.store, throttle).await
            {
                return damage;
            }
            interval = MAX_SCRUB_INTERVAL.min(interval * 2);
        }
    }

    async fn add_base(
        &self,
        copier: &LogCopier<'_>,
        pending_base: Option<PendingBase>,
    ) -> anyhow::Result<LatestBase> {
        // This spares the node a checkpoint while the store fails.
        self.lock.renew().await?;
        let base = match pending_base {
            Some(base) => base,
            None => PendingBase::create(&self.session).await?,
        };
        let (timeline, end) = (copier.timeline(), copier.wait_for_record(base.name.seq).await);
        let log_offset_bytes = -(copier.get_progress().written_bytes as i64);
        let head = read_log_head(&self.session).await?;
        ensure!(
            head.contains_cursor(base.head.cursor)
                && head.contains_cursor(timeline.create_cursor(end.seq, end.branch)),
            "the base is not of the history of timeline {}",
            timeline.number
        );
        base.upload_files(&self.store, &RangePaths::load(&self.store, &self.lock).await?).await?;
        base.commit(&self.store, timeline).await?;
        print_notice(format_args!("timeline {} has a new base at seq {}", timeline.number, base.name.seq));
        self.last_summary.replace(Some(base.backup.summary.clone()));
        Ok(LatestBase {
            name: base.name,
            size_bytes: base.backup.manifest.get_total_bytes(),
            log_offset_bytes,
        })
    }

    /// `time_ms` is cluster time, so this machine's clock deletes nothing.
    async fn prune_if_due(&self, time_ms: u64) -> Result<(), ArchiveError> {
        let Some(retention) = self.retention.filter(|_| Instant::now() >= self.next_prune_at.get()) else {
            return Ok(());
        };
        self.next_prune_at.set(Instant::now() + MAX_PRUNE_INTERVAL.min(retention / PRUNES_PER_RETENTION));
        let cutoff = Duration::from_millis(time_ms).saturating_sub(retention);
        prune_archive(&self.store, &self.lock, cutoff.as_millis() as u64).await
    }
}
