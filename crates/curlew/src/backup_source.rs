//! Reads a backup or an archive at a point in time, for `restore` and `export --from-backup`.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, anyhow, bail, ensure};
use bytes::Bytes;
use curlew_archive::{
    ArchiveError, BaseFile, BaseName, LogFile, LogName, Point, RestorePlan, Store, Target, Timeline,
    TimelineName, format_time, list_timelines, plan_restore,
};
use curlew_node::disk::FileDisk;
use curlew_protocol::admin::BackupSummary;
use curlew_replica::BackupReplay;
use curlew_state::{
    Batch, BatchError, REVOCATIONS_TREE, RevocationTimes, STALLED_TIME_TREE, TreeId, Version,
    decode_stalled_time_ms,
};
use curlew_storage::{Checkpoint, CheckpointStore, RangeInfo};
use curlew_types::Seq;
use futures_util::{StreamExt, stream};
use tempfile::TempDir;
use tokio::task::block_in_place;

use crate::backup_directory::read_backup;
use crate::file_transfers::transfer_files;
use crate::output::print_notice;
use crate::progress::{create_byte_bar, create_record_bar, create_spinner};
use crate::stop_signals::create_temporary_directory;
use crate::timeline_forks::check_later_timelines;

/// The log files that are downloaded and decompressed ahead of the replay.
const PREFETCHED_FILE_COUNT: usize = 16;

/// The flags that choose a point of an archive.
#[derive(Clone, Copy, Default, PartialEq, clap::Args)]
pub struct PointOptions {
    /// Include the records through this RFC 3339 time or sequence number [default: the newest]
    #[arg(long, value_name = "TIME|SEQ")]
    until: Option<Point>,
    /// The timeline to read, if several have that point; `curlew backup TARGET --list` shows them
    #[arg(long, value_name = "NUMBER")]
    timeline: Option<u32>,
}

/// A backup's files on this machine, and the archived log that leads from them to the chosen point.
pub struct LocalBackup {
    pub store: CheckpointStore,
    pub checkpoint: Checkpoint,
    pub summary: BackupSummary,
    log: Option<ArchivedLog>,
    _temporary_directory: Option<TempDir>,
}

struct ArchivedLog {
    archive: Store,
    plan: RestorePlan,
    files: Vec<LogName>,
}

/// Opens `target` if it is an archive.
pub async fn open_archive(target: &Target) -> anyhow::Result<Option<Store>> {
    if matches!(target, Target::Directory(path) if !path.is_dir()) {
        return Ok(None);
    }
    let store = Store::open(target)?;
    Ok(store.is_archive().await?.then_some(store))
}

/// Lists the timelines of `archive`, and names each damaged file that it finds.
pub async fn read_timelines(archive: &Store) -> anyhow::Result<Vec<Timeline>> {
    let timelines = list_timelines(archive).await?;
    for error in timelines.iter().filter_map(|timeline| timeline.head_error.as_ref()) {
        print_notice(format_args!("warning: {error}; its timeline ends with its last log file"));
    }
    Ok(timelines)
}

/// Reads the log file `name`, and warns if it had to be rebuilt.
pub async fn read_log_file(
    archive: &Store,
    timeline: TimelineName,
    name: LogName,
) -> Result<LogFile, ArchiveError> {
    let (file, damage) = timeline.read_log_file(archive, name).await?;
    damage.inspect(|error| print_notice(format_args!("warning: {error}; it is rebuilt from its parity")));
    Ok(file)
}

/// Returns the first result of `decode` for the entries of `tree`, given each one's key and value.
pub fn find_tree_entry<T>(
    checkpoint: &Checkpoint,
    tree: TreeId,
    mut decode: impl FnMut(&[u8], &[u8]) -> Option<T>,
) -> anyhow::Result<Option<T>> {
    let ranges = checkpoint.get_manifest().ranges.iter().enumerate();
    for (range_index, _) in ranges.filter(|(_, range)| range.tree == tree) {
        let entries = block_in_place(|| checkpoint.load_range(range_index))?;
        if let Some(value) = entries.iter().find_map(|(key, value)| decode(key, value)) {
            return Ok(Some(value));
        }
    }
    Ok(None)
}

/// Returns the first of `bases` whose `tree` is readable, with the result of [`find_tree_entry`]. It warns of the others.
pub async fn find_base_entry<T>(
    archive: &Store,
    timeline: TimelineName,
    bases: impl IntoIterator<Item = &BaseName>,
    tree: TreeId,
    mut decode: impl FnMut(&[u8], &[u8]) -> Option<T>,
) -> Option<(BaseName, Option<T>)> {
    for base in bases {
        let download =
            LocalBackup::download_base(archive, &timeline.format_base_path(base), |range| range.tree == tree)
                .await;
        match download.and_then(|backup| find_tree_entry(&backup.checkpoint, tree, &mut decode)) {
            Ok(value) => return Some((*base, value)),
            Err(error) => print_notice(format_args!("warning: {error:#}")),
        }
    }
    None
}

impl LocalBackup {
    /// Opens the backup at `target`, or downloads the archive's newest intact base before `point`.
    pub async fn open(target: &Target, point: PointOptions) -> anyhow::Result<Self> {
        let archive = match (open_archive(target).await?, target) {
            (Some(archive), _) => archive,
            (None, Target::Directory(path)) => return Self::open_directory(path, point),
            (None, Target::S3 { .. }) => bail!("{target} holds no archive of `curlew backup`"),
        };
        let timelines = read_timelines(&archive).await?;
        let plan = plan_restore(&timelines, point.until, point.timeline)?;
        if point.until.is_some() && point.timeline.is_none() {
            check_later_timelines(&archive, &timelines, &plan).await?;
        }
        print_notice(format_args!(
            "reading timeline {} of the archive, until {}",
            plan.timeline.number, plan.until
        ));
        let mut bases = plan.bases.iter();
        loop {
            let base = bases.next().expect("a plan has a base");
            let files = plan.list_log_files(&archive, base).await?;
            match Self::download_base(&archive, &plan.timeline.format_base_path(base), |_| true).await {
                Err(error)
                    if bases.len() > 0
                        && matches!(error.downcast_ref(), Some(error) if ArchiveError::is_file_failure(error)) =>
                {
                    print_notice(format_args!("warning: {error}; an earlier base is used instead"));
                }
                result => {
                    let backup = result?;
                    if files.is_empty() {
                        let stalled_ms =
                            find_tree_entry(&backup.checkpoint, STALLED_TIME_TREE, decode_stalled_time_ms)?;
                        plan.check_time(&archive, base.seq, base.time_ms, stalled_ms == Some(base.time_ms))
                            .await?;
                    }
                    let log = (!files.is_empty()).then(|| ArchivedLog { archive, plan: plan.clone(), files });
                    return Ok(Self { log, ..backup });
                }
            }
        }
    }

    fn open_directory(path: &Path, point: PointOptions) -> anyhow::Result<Self> {
        let (store, checkpoint, summary) = read_backup(path)?;
        let own_points = [Point::Seq(summary.seq), Point::TimeMs(summary.time_ms)];
        ensure!(
            point.timeline.is_none() && point.until.is_none_or(|until| own_points.contains(&until)),
            "{} does not cover that point: it is a single backup, at seq {} and {}; `curlew backup --follow` keeps every point",
            path.display(),
            summary.seq,
            format_time(summary.time_ms)
        );
        Ok(Self { store, checkpoint, summary, log: None, _temporary_directory: None })
    }

    /// Downloads the files of the base at `base_path` whose ranges satisfy `is_needed`.
    async fn download_base(
        archive: &Store,
        base_path: &str,
        is_needed: impl Fn(&RangeInfo) -> bool,
    ) -> anyhow::Result<Self> {
        let (BaseFile { summary, manifest, .. }, _) = archive.read_base(base_path).await?;
        let directory = create_temporary_directory()?;
        let store = CheckpointStore::new(Arc::new(FileDisk::open(directory.path(), Duration::ZERO)?));
        let checkpoint = store.pin_encoded_manifest(manifest)?;
        let ranges =
            checkpoint.get_manifest().ranges.iter().enumerate().filter(|(_, range)| is_needed(range));
        transfer_files("downloading a base", ranges, |_, range| {
            let (archive, store) = (archive.clone(), store.clone());
            async move {
                let contents = archive.read_range(&range).await?;
                block_in_place(|| store.store_range(&range, &contents))
                    .context("cannot store the base in TMPDIR")
            }
        })
        .await?;
        Ok(Self { store, checkpoint, summary, log: None, _temporary_directory: Some(directory) })
    }

    /// Returns the state at the chosen point.
    pub async fn load_version(self) -> anyhow::Result<Version> {
        Ok(self.replay_log().await?.publish_version())
    }

    /// Returns whether the chosen point is later than `checkpoint`.
    pub fn has_log(&self) -> bool {
        self.log.is_some()
    }

    /// Makes `checkpoint` and `summary` those of the chosen point, with `revocations` added.
    pub async fn advance_to_point(&mut self, mut revocations: RevocationTimes) -> anyhow::Result<()> {
        find_tree_entry(&self.checkpoint, REVOCATIONS_TREE, |key, value| {
            revocations.remove_covered(key, value);
            None::<()>
        })?;
        if self.has_log() || !revocations.is_empty() {
            let (mut replay, manifest) = (self.replay_log().await?, self.checkpoint.get_manifest());
            if let subject_count @ 1.. = replay.add_revocations(&revocations) {
                print_notice(format_args!(
                    "subjects that were revoked after that point and stay revoked: {subject_count}"
                ));
            }
            let bar = create_byte_bar("writing the restored state", manifest.get_total_bytes());
            // The new backup shares the files of the ranges that have not changed.
            self.store.commit_manifest(manifest.clone())?;
            let backup = block_in_place(|| {
                replay.write_backup(&self.store, |size_bytes| bar.set_position(size_bytes))
            });
            ((self.checkpoint, self.summary), self.log) =
                (backup.context("cannot store the state in TMPDIR")?, None);
        }
        Ok(())
    }

    async fn replay_log(&self) -> anyhow::Result<BackupReplay> {
        let spinner = create_spinner("loading the backup and verifying its state hash");
        let replay = block_in_place(|| {
            BackupReplay::load(self.checkpoint.clone(), &self.summary, curlew_node::run_parallel)
        });
        let mut replay = replay.map_err(|reason| anyhow!("cannot load the backup: {reason}"))?;
        drop(spinner);
        if let Some(log) = &self.log {
            log.apply_files(&mut replay, self.summary.seq).await?;
        }
        Ok(replay)
    }
}

impl ArchivedLog {
    async fn apply_files(&self, replay: &mut BackupReplay, base_seq: Seq) -> anyhow::Result<()> {
        let bar =
            create_record_bar("replaying", self.files.last().map_or(0, |last| last.last_seq.0 - base_seq.0));
        let reads = stream::iter(&self.files).map(|&name| {
            let (archive, path, until) =
                (self.archive.clone(), self.plan.timeline.format_log_path(&name), self.plan.until);
            let timeline = self.plan.timeline;
            tokio::spawn(async move {
                let selection = select_batches(read_log_file(&archive, timeline, name).await?, name, until);
                anyhow::Ok((selection.with_context(|| format!("cannot read {path}"))?, path))
            })
        });
        let mut reads = reads.buffered(PREFETCHED_FILE_COUNT);
        while let Some(read) = reads.next().await {
            let ((batches, expected_seq), path) = read??;
            block_in_place(|| replay.apply_batches(&batches))
                .with_context(|| format!("cannot apply {path}"))?;
            let seq = replay.publish_version().seq();
            if seq < expected_seq {
                bail!(
                    self.archive
                        .create_damage_error(&path, format!("its records do not continue record {seq}"))
                );
            }
            bar.set_position(seq.0 - base_seq.0);
        }
        let version = replay.publish_version();
        Ok(self
            .plan
            .check_time(&self.archive, version.seq(), version.time_ms(), version.is_time_stalled())
            .await?)
    }
}

/// Returns the decompressed batches of `file` with only the records through `until`, and the last of those records.
fn select_batches(file: LogFile, name: LogName, until: Point) -> Result<(Vec<Bytes>, Seq), BatchError> {
    let batches = file.entries.iter().map(Batch::decompress);
    if until.includes_record(name.last_seq, name.last_time_ms) {
        return Ok((batches.collect::<Result<_, _>>()?, name.last_seq));
    }
    let (mut selected, mut last_seq) = (Vec::new(), Seq(0));
    for bytes in batches {
        let bytes = bytes?;
        let records = Batch::decode(&bytes)?.records;
        let Some(last) = records.iter().rfind(|record| until.includes_record(record.seq, record.time_ms))
        else {
            break;
        };
        last_seq = last.seq;
        selected.push(Batch::cut_after(&bytes, last_seq)?.into());
    }
    Ok((selected, last_seq))
}
