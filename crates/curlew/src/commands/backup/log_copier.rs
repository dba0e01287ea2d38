//! Copies the cluster's batches to one timeline, as the nodes store them. It reads the next while it writes the last.

use std::cell::Cell;
use std::convert::Infallible;
use std::time::Duration;

use anyhow::Context;
use bytes::Bytes;
use curlew_archive::{HeadFile, LogFile, LogName, ParityGroup, Store, TimelineName};
use curlew_protocol::admin::{AdminRequest, ArchiveRequest};
use curlew_types::Seq;
use serde::de::IgnoredAny;
use tokio::sync::{Notify, mpsc, watch};
use tokio::time::Instant;

use super::epoch_check::wait_for_epoch_end;
use super::log_source::{Batches, UNCONFIRMED_TIMEOUT, read_batches};
use super::retry::RetryPolicy;
use crate::admin_session::AdminSession;

/// A copier that has every record reads this often, and so writes at most as many files.
const READ_INTERVAL: Duration = Duration::from_millis(500);
/// While log files are written, the head follows only every second one.
const BUSY_HEAD_INTERVAL: Duration = Duration::from_millis(750);
/// How long a record may take from getting its time to reaching the log of the node that is read.
const PROPOSAL_DELAY: Duration = Duration::from_millis(250);
const MAX_STOP_DELAY: Duration = Duration::from_secs(1);
/// A parity is written after this many log files, or this long after the first of them.
const MAX_GROUP_FILE_COUNT: usize = 16;
const MAX_GROUP_AGE: Duration = Duration::from_secs(60);
const HOLD_INTERVAL: Duration = Duration::from_secs(2);
/// The pages, of up to 8 MiB each, that wait for the store and then share one file.
const MAX_WAITING_PAGES: usize = 6;

/// How far a timeline is durable.
#[derive(Clone, Copy)]
pub struct LogProgress {
    pub end: HeadFile,
    /// The size of the batches that this copier has written.
    pub written_bytes: u64,
}

pub enum CopyEnd {
    /// It has copied every record that was acknowledged before [`LogCopier::stop`].
    Stopped,
    /// The timeline cannot continue, for this reason.
    Gap(String),
}

/// Consecutive batches, and the end of the timeline with them.
struct Page {
    entries: Vec<Bytes>,
    end: HeadFile,
    /// The time of the last record that has been read.
    last_time_ms: u64,
}

pub struct LogCopier<'a> {
    session: &'a AdminSession,
    store: &'a Store,
    retry: RetryPolicy,
    timeline: TimelineName,
    progress: watch::Sender<LogProgress>,
    stopped_at: Cell<Option<Instant>>,
    read_request: Notify,
}

/// Has the nodes keep their logs from record `from` for the archive whose hold is `id`.
pub async fn hold_log(session: &AdminSession, id: u32, from: Seq) -> anyhow::Result<()> {
    session.send::<IgnoredAny>(AdminRequest::Archive(ArchiveRequest::HoldLog { id, from })).await?;
    Ok(())
}

impl<'a> LogCopier<'a> {
    /// Creates a copier that continues `timeline` after `end`.
    pub fn new(
        session: &'a AdminSession,
        store: &'a Store,
        retry: RetryPolicy,
        timeline: TimelineName,
        end: HeadFile,
    ) -> Self {
        let progress = watch::Sender::new(LogProgress { end, written_bytes: 0 });
        Self {
            session,
            store,
            retry,
            timeline,
            progress,
            stopped_at: Cell::new(None),
            read_request: Notify::new(),
        }
    }

    pub fn timeline(&self) -> TimelineName {
        self.timeline
    }

    pub fn get_progress(&self) -> LogProgress {
        *self.progress.borrow()
    }

    /// Returns the timeline's end, once that has reached record `seq`.
    pub async fn wait_for_record(&self, seq: Seq) -> HeadFile {
        self.read_request.notify_one();
        let mut receiver = self.progress.subscribe();
        receiver.wait_for(|progress| progress.end.seq >= seq).await.expect("the copier has the sender").end
    }

    pub fn stop(&self) {
        self.stopped_at.set(Some(Instant::now()));
        self.read_request.notify_one();
    }

    pub async fn copy_log(&self) -> anyhow::Result<CopyEnd> {
        let (sender, receiver) = mpsc::channel(MAX_WAITING_PAGES);
        // The pages that have been read are written in either case.
        let read_pages = async {
            tokio::select! {
                end = self.read_pages(sender) => end,
                reason = wait_for_epoch_end(self.session, self.timeline) => Ok(CopyEnd::Gap(reason)),
            }
        };
        Ok(tokio::try_join!(read_pages, self.write_pages(receiver))?.0)
    }

    /// Keeps the hold `hold_id` on the records that the timeline lacks, and on those from `gap_seq`, also while the store fails.
    pub async fn renew_holds(&self, hold_id: u32, gap_seq: &Cell<Option<Seq>>) -> Infallible {
        loop {
            // The reads report a cluster that does not answer.
            _ = hold_log(self.session, hold_id, gap_seq.get().unwrap_or(self.get_progress().end.seq.next()))
                .await;
            tokio::time::sleep(HOLD_INTERVAL).await;
        }
    }

    async fn read_pages(&self, sender: mpsc::Sender<Page>) -> anyhow::Result<CopyEnd> {
        let (mut end, mut last_id, mut last_time_ms) = (self.get_progress().end, None, 0);
        loop {
            let after = self.timeline.create_cursor(end.seq, end.branch);
            let read_page = async || {
                anyhow::Ok((
                    Instant::now(),
                    read_batches(self.session, after, last_id, UNCONFIRMED_TIMEOUT).await?,
                ))
            };
            let (sent_at, page) = self.retry.run_step("read the cluster's log", read_page).await?;
            let Batches { entries, last, applied_seq, time_ms } = match page {
                Ok(batches) => batches,
                Err(missing) => return Ok(CopyEnd::Gap(missing.reason)),
            };
            if let Some((id, batch_end)) = last {
                (last_id, last_time_ms) = (Some(id), batch_end.time_ms);
                // The next record may have the same time.
                end = HeadFile { time_ms: last_time_ms.saturating_sub(1), ..batch_end };
            }
            let has_every_record = end.seq >= applied_seq;
            // The node's barrier covers only what was acknowledged before the request.
            let margin = sent_at.elapsed() + PROPOSAL_DELAY + Duration::from_millis(1);
            if has_every_record {
                end.time_ms = end.time_ms.max(time_ms.saturating_sub(margin.as_millis() as u64));
            }
            sender.send(Page { entries, end, last_time_ms }).await.ok().context("the writer has stopped")?;
            // The last read is late enough for the timeline to cover the time of the stop.
            match self.stopped_at.get() {
                _ if !has_every_record => {}
                Some(stopped_at) if sent_at >= stopped_at + margin.min(MAX_STOP_DELAY) => {
                    return Ok(CopyEnd::Stopped);
                }
                Some(stopped_at) => tokio::time::sleep_until(stopped_at + margin.min(MAX_STOP_DELAY)).await,
                None => {
                    _ = tokio::time::timeout_at(sent_at + READ_INTERVAL, self.read_request.notified()).await
                }
            }
        }
    }

    /// Files are written one after the other, so a timeline never has a hole, even for a moment.
    async fn write_pages(&self, mut receiver: mpsc::Receiver<Page>) -> anyhow::Result<()> {
        let (mut pages, mut next_head_at) = (Vec::new(), Instant::now());
        let (mut group, mut group_started_at) = (ParityGroup::default(), Instant::now());
        while receiver.recv_many(&mut pages, MAX_WAITING_PAGES).await > 0 {
            let (&Page { end, last_time_ms, .. }, previous) = (&pages[pages.len() - 1], self.get_progress());
            let file = LogFile { entries: pages.drain(..).flat_map(|page| page.entries).collect() };
            let size_bytes: u64 = file.entries.iter().map(|entry| entry.len() as u64).sum();
            if size_bytes > 0 {
                let name = LogName {
                    first_seq: previous.end.seq.next(),
                    last_seq: end.seq,
                    last_time_ms,
                    branch: end.branch,
                };
                self.write_file(&self.timeline.format_log_path(&name), &file).await?;
                if group.count_files() == 0 {
                    group_started_at = Instant::now();
                }
                group.add_file(self.timeline, name, &file);
            }
            self.progress
                .send_replace(LogProgress { end, written_bytes: previous.written_bytes + size_bytes });
            if size_bytes == 0 || Instant::now() >= next_head_at {
                next_head_at = Instant::now() + BUSY_HEAD_INTERVAL;
                self.write_file(&self.timeline.format_head_path(), &end).await?;
            }
            if group.count_files() >= MAX_GROUP_FILE_COUNT || group_started_at.elapsed() >= MAX_GROUP_AGE {
                self.write_parity(&mut group).await?;
            }
        }
        self.write_file(&self.timeline.format_head_path(), &self.get_progress().end).await?;
        self.write_parity(&mut group).await
    }

    async fn write_parity(&self, group: &mut ParityGroup) -> anyhow::Result<()> {
        match group.take_file(self.timeline) {
            Some((path, file)) => self.write_file(&path, &file).await,
            None => Ok(()),
        }
    }

    async fn write_file(&self, path: &str, value: &impl serde::Serialize) -> anyhow::Result<()> {
        self.retry
            .run_step("write to the archive", async || Ok(self.store.write_file(path, value).await?))
            .await
    }
}
