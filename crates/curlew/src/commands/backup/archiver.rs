//! Writes an archive: continues its last timeline or starts the next, adds bases while the log is copied, and prunes.

use std::cell::{Cell, RefCell};
use std::convert::Infallible;
use std::time::{Duration, Instant};

use anyhow::{Context, anyhow, ensure};
use curlew_archive::{
    ArchiveError, BaseName, Cutoff, HeadFile, RangePaths, Scrubber, Store, Target, Timeline, TimelineName,
    WriterLock, list_timelines, plan_prune, plan_restore,
};
use curlew_gateway::token::read_unix_time_ms;
use curlew_protocol::admin::{BackupSummary, LogHead};
use curlew_types::{Epoch, Seq};
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use tokio::sync::watch;

use super::bases::{LatestBase, PendingBase, read_log_head};
use super::epoch_check::detect_epoch_end;
use super::log_copier::{CopyEnd, LogCopier, hold_log};
use super::refills::{extend_previous_timeline, find_previous_timeline, has_records};
use super::retry::RetryPolicy;
use super::scrubs::Scrubs;
use crate::admin_session::AdminSession;
use crate::backup_source::read_timelines;
use crate::output::print_notice;
use crate::stop_signals::StopSignals;

const MAX_LOG_RETRY_DELAY: Duration = Duration::from_secs(1);
/// Each attempt has a node write a checkpoint.
const MAX_BASE_RETRY_DELAY: Duration = Duration::from_secs(60);
const STALLED_COPIER_TIMEOUT: Duration = Duration::from_secs(2);
const HEAD_TIMEOUT: Duration = Duration::from_secs(1);
const BASE_CHECK_INTERVAL: Duration = Duration::from_millis(500);
/// The archive is pruned this many times in each `--retain`, and at least once in the interval.
const PRUNES_PER_RETENTION: u32 = 8;
const MAX_PRUNE_INTERVAL: Duration = Duration::from_secs(3600);
/// The pause before the next timeline doubles between these while timelines end sooner than the second.
const MIN_TIMELINE_DELAY: Duration = Duration::from_secs(1);
const MAX_TIMELINE_DELAY: Duration = Duration::from_secs(60);
/// How long after a timeline's first base the nodes hold the records between it and the previous timeline.
const MAX_GAP_HOLD_MS: u64 = 24 * 3_600_000;
/// How long the last records may take after SIGINT or SIGTERM.
const STOP_TIMEOUT: Duration = Duration::from_secs(5);

struct Archiver<'a> {
    session: &'a AdminSession,
    store: &'a Store,
    lock: WriterLock,
    scrubs: Scrubs<'a>,
    hold_id: u32,
    should_follow: bool,
    retention: Option<Duration>,
    /// The timeline of another cluster that the operator lets this one follow.
    replaced_number: Option<u32>,
    /// Set by a signal, or without `--follow` by the completed base.
    is_stopping: watch::Sender<bool>,
    last_added_base: RefCell<Option<(BaseName, BackupSummary)>>,
    next_prune_at: Cell<Instant>,
    /// The first record of the earliest gap that a member may yet supply.
    gap_seq: Cell<Option<Seq>>,
}

/// The records that may lie between the timeline `next` and the one before it.
struct Gap {
    next: TimelineName,
    /// That of `next`.
    first_base: BaseName,
    /// The first of those records, unless [`MAX_GAP_HOLD_MS`] has passed.
    held_seq: Option<Seq>,
}

/// Adds a base to the archive at `target`, and returns its state. With `should_follow` it runs until a signal instead.
///
/// It succeeds only after it has read back a base and the log from there to the last record.
pub async fn run_archiver(
    session: AdminSession,
    target: &Target,
    should_follow: bool,
    retention: Option<Duration>,
    replaced_number: Option<u32>,
) -> anyhow::Result<Option<BackupSummary>> {
    let store = Store::open_or_create_archive(target).await?;
    let archiver = Archiver {
        lock: WriterLock::acquire(&store).await?,
        hold_id: store.load_hold_id().await?,
        scrubs: Scrubs::new(&session, &store),
        session: &session,
        store: &store,
        should_follow,
        retention,
        replaced_number,
        is_stopping: watch::Sender::new(false),
        last_added_base: RefCell::default(),
        next_prune_at: Cell::new(Instant::now()),
        gap_seq: Cell::new(None),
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
        never = archiver.scrubs.scrub_earlier_files(), if should_follow => match never {},
    };
    // A lease that stays only delays the next writer.
    _ = archiver.lock.release().await;
    let ((timeline, end_seq), added_base) =
        (result?, archiver.last_added_base.take().filter(|_| !should_follow));
    let check_end = async {
        match &added_base {
            // Its files were read back as they were stored.
            Some((base, _)) => Ok(Scrubber { store: &store, max_bytes_per_s: None }
                .check_log(timeline, *base, end_seq)
                .await?),
            None => check_timeline_end(&store, timeline, end_seq).await,
        }
    };
    tokio::select! {
        result = check_end => result.with_context(|| {
            format!("seq {end_seq} cannot be restored from the archive; run `curlew backup {target}` to add a base")
        })?,
        signal = signals.wait_for_signal() => anyhow::bail!("{signal} stopped the backup before it had read the archive back"),
    }
    Ok(added_base.map(|(_, summary)| summary))
}

/// Reads the files with which a restore reaches record `end_seq` of `name`.
async fn check_timeline_end(store: &Store, name: TimelineName, end_seq: Seq) -> anyhow::Result<()> {
    print_notice(format_args!("reading back the files of seq {end_seq}"));
    let plan = plan_restore(&read_timelines(store).await?, None, Some(name.number))?;
    let (scrubber, mut bases) = (Scrubber { store, max_bytes_per_s: None }, plan.bases.into_iter());
    loop {
        let base = bases.next().expect("a plan has a base");
        match scrubber.check_base(name, base).await {
            Ok(()) => return Ok(scrubber.check_log(name, base, end_seq).await?),
            Err(error) if error.is_file_failure() && bases.len() > 0 => {
                print_notice(format_args!("warning: {error}; a restore needs an earlier base"))
            }
            Err(error) => return Err(error.into()),
        }
    }
}

impl Archiver<'_> {
    fn create_retry_policy(&self, max_delay: Duration) -> RetryPolicy {
        RetryPolicy {
            max_delay: self.should_follow.then_some(max_delay),
            has_secret: self.session.connection.has_secret(),
        }
    }

    /// Returns the last timeline and its last record, once it has stopped.
    async fn write_timelines(&self) -> anyhow::Result<(TimelineName, Seq)> {
        let timelines = read_timelines(self.store).await?;
        let retry = self.create_retry_policy(MAX_LOG_RETRY_DELAY);
        let (mut resumed, mut last_number, mut delay) = (timelines.last(), 0, Duration::ZERO);
        loop {
            let head =
                retry.run_step("reach the cluster", async || read_log_head(self.session).await).await?;
            self.check_cluster(&head).await?;
            let mut first_base = resumed.and_then(|timeline| timeline.bases.first().copied());
            let (name, end, latest_base, pending_base) = match resumed.take() {
                Some(timeline) => (timeline.name, timeline.end, self.find_latest_base(timeline).await?, None),
                None => {
                    let base = self.create_first_base(&head).await?;
                    self.check_cluster(&base.head).await?;
                    let name = TimelineName {
                        number: last_number + 1,
                        cluster_id: base.head.cluster_id,
                        epoch: base.head.cursor.epoch,
                        branch: base.name.branch,
                    };
                    let end =
                        HeadFile { seq: base.name.seq, branch: name.branch, time_ms: base.name.time_ms };
                    first_base = Some(base.name);
                    (name, end, None, Some(base))
                }
            };
            last_number = name.number;
            print_notice(format_args!("archiving to timeline {} after seq {}", name.number, end.seq));
            let (copier, started_at) =
                (LogCopier::new(self.session, self.store, retry, name, end), Instant::now());
            let gaps = self.find_gaps(name, first_base, &head).await?;
            let copy_end = self.write_timeline(&copier, latest_base, pending_base, &gaps).await;
            // The store may be full. The next single backup then has the space of the obsolete files.
            if !self.should_follow
                && matches!(&copy_end, Err(error) if matches!(error.downcast_ref(), Some(ArchiveError::Store { .. })))
            {
                _ = self.prune_if_due(&copier).await;
            }
            let copy_end = copy_end?;
            let last_seq = copier.get_progress().end.seq;
            let reason = match copy_end {
                CopyEnd::Gap(reason) => Some(reason),
                // A single backup can end before the copier's first check of the epoch.
                CopyEnd::Stopped if !self.should_follow => detect_epoch_end(self.session, name).await,
                CopyEnd::Stopped => None,
            };
            let Some(reason) = reason else {
                if !self.should_follow {
                    self.fill_gaps(&gaps).await;
                }
                return Ok((name, last_seq));
            };
            self.gap_seq.set(self.gap_seq.get().into_iter().chain([last_seq.next()]).min());
            print_notice(format_args!(
                "warning: timeline {} ends at seq {last_seq}, because {reason}",
                name.number
            ));
            // Without `--follow`, the next timeline needs a base before the command ends.
            self.is_stopping.send_modify(|is_stopping| *is_stopping &= self.should_follow);
            // Each timeline has a node write a checkpoint.
            if started_at.elapsed() >= MAX_TIMELINE_DELAY {
                delay = Duration::ZERO;
            }
            tokio::time::sleep(delay).await;
            delay = (delay * 2).clamp(MIN_TIMELINE_DELAY, MAX_TIMELINE_DELAY);
        }
    }

    /// Returns the gap before `first_base` of `name`, and the earlier ones that are still held. It sets `gap_seq`.
    async fn find_gaps(
        &self,
        name: TimelineName,
        first_base: Option<BaseName>,
        head: &LogHead,
    ) -> anyhow::Result<Vec<Gap>> {
        let list = async || Ok(list_timelines(self.store).await?);
        let timelines =
            self.create_retry_policy(MAX_LOG_RETRY_DELAY).run_step("list the archive", list).await?;
        let find_gap = |next: TimelineName, first_base: BaseName| {
            let previous = find_previous_timeline(&timelines, next, first_base.seq)?;
            let is_recent = head.time_ms < first_base.copied_at_ms + MAX_GAP_HOLD_MS;
            Some(Gap { next, first_base, held_seq: is_recent.then(|| previous.end.seq.next()) })
        };
        let earlier_gaps = (timelines.iter())
            .filter(|timeline| {
                timeline.name.number < name.number && timeline.name.cluster_id == head.cluster_id
            })
            .filter_map(|timeline| {
                let gap = find_gap(timeline.name, *timeline.bases.first()?)?;
                // After a rollback, the cluster may have other records than those that led to that base.
                (gap.held_seq.is_some() && has_records(head, timeline, gap.first_base.seq)).then_some(gap)
            });
        let gaps = Vec::from_iter(earlier_gaps.chain(first_base.and_then(|base| find_gap(name, base))));
        self.gap_seq.set(gaps.iter().filter_map(|gap| gap.held_seq).min());
        Ok(gaps)
    }

    /// Fills all of `gaps` at once, because each may wait for another member.
    async fn fill_gaps(&self, gaps: &[Gap]) {
        let mut held_seqs = Vec::from_iter(gaps.iter().map(|gap| gap.held_seq));
        let mut fills = FuturesUnordered::from_iter(gaps.iter().enumerate().map(async |(index, gap)| {
            self.fill_gap(gap.next, gap.first_base).await;
            index
        }));
        while let Some(index) = fills.next().await {
            held_seqs[index] = None;
            self.gap_seq.set(held_seqs.iter().flatten().min().copied());
        }
    }

    /// Extends the timeline before `name` towards `first_base`. With `--follow`, it waits for a member that is down.
    async fn fill_gap(&self, name: TimelineName, first_base: BaseName) {
        // A failure must not move the log copier to another URL.
        let extend = async || {
            extend_previous_timeline(&self.session.create_independent(), self.store, name, first_base.seq)
                .await
        };
        let fill =
            self.create_retry_policy(MAX_BASE_RETRY_DELAY).run_step("extend the previous timeline", extend);
        let hold_time = Duration::from_millis(
            (first_base.copied_at_ms + MAX_GAP_HOLD_MS).saturating_sub(read_unix_time_ms()),
        );
        let result = if self.should_follow {
            tokio::time::timeout(hold_time.max(MAX_BASE_RETRY_DELAY), fill).await.unwrap_or(Ok(()))
        } else {
            fill.await
        };
        result.unwrap_or_else(|error| print_notice(format_args!("warning: {error:#}")));
    }

    async fn check_cluster(&self, head: &LogHead) -> anyhow::Result<()> {
        let check = async || Ok(self.store.check_cluster(head, self.replaced_number).await?);
        self.create_retry_policy(MAX_LOG_RETRY_DELAY).run_step("continue the archive", check).await
    }

    /// After a failure, the next attempt goes to another endpoint of `epoch`, because the node's disk may be full.
    async fn create_base(&self, epoch: Epoch) -> anyhow::Result<PendingBase> {
        let index = self.session.get_endpoint_index();
        let result = PendingBase::create(self.session).await;
        if result.is_err()
            && self.should_follow
            && let Some(other_index) = self.session.find_other_endpoint(index, epoch).await
        {
            self.session.select_endpoint(other_index);
        }
        result
    }

    async fn create_first_base(&self, head: &LogHead) -> anyhow::Result<PendingBase> {
        let create_base = async || {
            if self.should_follow {
                hold_log(
                    self.session,
                    self.hold_id,
                    head.cursor.position.seq.next().min(self.gap_seq.get().unwrap_or(Seq(u64::MAX))),
                )
                .await?;
            }
            let base = self.create_base(head.cursor.epoch).await?;
            let is_retired =
                head.retired_epochs.iter().flatten().any(|epoch| *epoch == base.head.cursor.epoch);
            ensure!(
                !is_retired,
                "the base is from a lost member, whose epoch {} is retired",
                base.head.cursor.epoch
            );
            Ok(base)
        };
        self.create_retry_policy(MAX_BASE_RETRY_DELAY).run_step("start a base", create_base).await
    }

    /// Returns the newest base of `timeline`, unless a missing or damaged file keeps it from reaching the end.
    async fn find_latest_base(&self, timeline: &Timeline) -> anyhow::Result<Option<LatestBase>> {
        let Some(name) = timeline.find_unbroken_base() else { return Ok(None) };
        let read_base = async {
            plan_restore(std::slice::from_ref(timeline), None, None)?
                .list_log_files(self.store, &name)
                .await?;
            self.store.read_base(&timeline.name.format_base_path(&name)).await
        };
        let size_bytes = match read_base.await {
            Err(error) if error.is_file_failure() => {
                print_notice(format_args!("warning: {error}"));
                self.mark_base_broken(timeline.name, name).await?;
                return Ok(None);
            }
            base => base?.1.get_total_bytes(),
        };
        let logs = timeline.name.list_log_files(self.store, name.seq.next()).await?;
        let log_offset_bytes = logs.iter().map(|(_, size_bytes)| *size_bytes as i64).sum();
        Ok(Some(LatestBase { name, size_bytes, log_offset_bytes }))
    }

    /// Keeps `--list` from showing the timeline's end until it has another base.
    async fn mark_base_broken(&self, timeline: TimelineName, base: BaseName) -> anyhow::Result<()> {
        let path = timeline.format_broken_mark_path(&base);
        let write_mark = async || Ok(self.store.write_bytes(&path, Default::default()).await?);
        self.create_retry_policy(MAX_LOG_RETRY_DELAY).run_step("write to the archive", write_mark).await
    }

    async fn write_timeline(
        &self,
        copier: &LogCopier<'_>,
        latest_base: Option<LatestBase>,
        pending_base: Option<PendingBase>,
        gaps: &[Gap],
    ) -> anyhow::Result<CopyEnd> {
        let fill_gaps = async {
            self.fill_gaps(gaps).await;
            std::future::pending::<Infallible>().await
        };
        let forward_stop = async {
            _ = self.is_stopping.subscribe().wait_for(|is_stopping| *is_stopping).await;
            copier.stop();
            std::future::pending::<Infallible>().await
        };
        tokio::select! {
            end = copier.copy_log() => end,
            Err(error) = self.maintain_bases(copier, latest_base, pending_base) => Err(error),
            never = copier.renew_holds(self.hold_id, &self.gap_seq), if self.should_follow => match never {},
            never = fill_gaps, if self.should_follow => match never {},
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
        let mut has_found_damage = false;
        loop {
            let is_due = |latest: &LatestBase| latest.is_next_due(copier.get_progress(), self.retention);
            let base = match latest_base.take().filter(|latest| self.should_follow && !is_due(latest)) {
                Some(base) => base,
                None => {
                    let add_base = async || {
                        let result = self.add_base(copier, pending_base.take()).await;
                        // The store may be full.
                        if result.is_err() && self.should_follow {
                            self.prune_if_due(copier).await?;
                        }
                        result
                    };
                    self.create_retry_policy(MAX_BASE_RETRY_DELAY).run_step("add a base", add_base).await?
                }
            };
            if std::mem::take(&mut has_found_damage) {
                self.scrubs.restart_request.notify_one();
            }
            if !self.should_follow {
                self.prune_if_due(copier).await?;
                self.is_stopping.send_replace(true);
                return Ok(());
            }
            // A prune is never cancelled, because its deletes could then meet the next base's files.
            let mut scrub = std::pin::pin!(self.scrubs.wait_for_damage(copier, base.name));
            while !has_found_damage {
                self.prune_if_due(copier).await?;
                match tokio::time::timeout(BASE_CHECK_INTERVAL, &mut scrub).await {
                    Ok(damage) if damage.is_file_failure() => {
                        print_notice(format_args!(
                            "warning: {damage}; adding a base, so that later points can be restored"
                        ));
                        self.mark_base_broken(copier.timeline(), base.name).await?;
                        has_found_damage = true;
                    }
                    Ok(error) => return Err(error.into()),
                    Err(_) if is_due(&base) => break,
                    Err(_) => {}
                }
            }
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
            None => self.create_base(copier.timeline().epoch).await?,
        };
        let (timeline, mut wait) = (copier.timeline(), std::pin::pin!(copier.wait_for_record(base.name.seq)));
        // The copier may be waiting for space.
        let end = loop {
            match tokio::time::timeout(STALLED_COPIER_TIMEOUT, &mut wait).await {
                Ok(end) => break end,
                Err(_) if self.should_follow => self.prune_if_due(copier).await?,
                Err(_) => {}
            }
        };
        let log_offset_bytes = -(copier.get_progress().written_bytes as i64);
        let head = read_log_head(self.session).await?;
        ensure!(
            head.contains_cursor(base.head.cursor)
                && head.contains_cursor(timeline.create_cursor(end.seq, end.branch)),
            "the base is not of the history of timeline {}",
            timeline.number
        );
        base.upload_files(self.store, &RangePaths::load(self.store, &self.lock).await?).await?;
        base.commit(self.store, timeline).await?;
        // While cluster time stands still, a base has the name of the one that it replaces.
        self.store.remove_files(vec![timeline.format_broken_mark_path(&base.name)]).await?;
        print_notice(format_args!("timeline {} has a new base at seq {}", timeline.number, base.name.seq));
        self.last_added_base.replace(Some((base.name, base.backup.summary.clone())));
        Ok(LatestBase {
            name: base.name,
            size_bytes: base.backup.manifest.get_total_bytes(),
            log_offset_bytes,
        })
    }

    /// A prune that fails is reported. Only a single backup fails with it, if the store does.
    async fn prune_if_due(&self, copier: &LogCopier<'_>) -> anyhow::Result<()> {
        let Some(retention) = self.retention.filter(|_| Instant::now() >= self.next_prune_at.get()) else {
            return Ok(());
        };
        self.next_prune_at.set(Instant::now() + MAX_PRUNE_INTERVAL.min(retention / PRUNES_PER_RETENTION));
        let compute_cutoff_ms =
            |time_ms| Duration::from_millis(time_ms).saturating_sub(retention).as_millis() as u64;
        // The archive's end stands still while the store is full.
        let head =
            read_log_head(&self.session.create_probe(self.session.get_endpoint_index(), HEAD_TIMEOUT)).await;
        let head = head.ok().filter(|head| head.cursor.epoch == copier.timeline().epoch);
        let cutoff = Cutoff {
            cluster_time_ms: compute_cutoff_ms(
                head.map_or(copier.get_progress().end.time_ms, |head| head.time_ms),
            ),
            local_time_ms: compute_cutoff_ms(read_unix_time_ms()),
        };
        let prune = async {
            let Some(plan) = plan_prune(self.store, cutoff).await? else { return Ok(()) };
            self.scrubs.first_kept.set(self.scrubs.first_kept.get().max(plan.first_kept));
            plan.remove_files(self.store, &self.lock).await
        };
        match prune.await {
            Err(error) if self.should_follow || error.is_file_failure() => {
                print_notice(format_args!("warning: cannot prune the archive: {error}"));
                Ok(())
            }
            result => Ok(result?),
        }
    }
}
