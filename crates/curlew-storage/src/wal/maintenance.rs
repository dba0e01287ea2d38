//! The slow work of the log, which another thread can do: preparing and retiring segments, and renewing the marker.

use std::io::ErrorKind;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU64};

use parking_lot::{Mutex, RwLock};

use super::config::WalConfig;
use super::marker::{Anchor, Marker};
use super::segment::{self, FIRST_FRAME_OFFSET, SegmentHeader};
use super::spans::Spans;
use crate::directory::{Directory, File};
use crate::envelope::Enveloped;
use crate::error::{Result, StorageError};
use crate::file_name::FileName;

/// A handle with which any thread prepares the next segment and removes compacted ones.
///
/// Without one, the [`Wal`](super::Wal) does the same work inline. Dropping the `Wal` waits for a
/// running step and disables the handle.
#[derive(Clone)]
pub struct WalMaintenance(pub(super) Arc<SharedLog>);

pub(super) struct SharedLog {
    pub directory: Directory,
    pub log_id: u64,
    /// It is never locked during I/O, because each sync updates it.
    pub spans: Mutex<Spans>,
    /// It is locked while a reader opens a segment, and while one is retired. It is false once the log is closed.
    pub names_lock: Mutex<bool>,
    /// Whether compaction retires segments instead of removing them.
    pub has_reader: AtomicBool,
    /// It is locked for writing only to exchange it.
    marker: RwLock<Marker>,
    noted_sync_count: AtomicU64,
    pub must_renew_marker: AtomicBool,
    config: WalConfig,
    /// The durable anchor, or `None` once the log is closed. It is locked for the whole of a step.
    anchor: Mutex<Option<Anchor>>,
    /// Copies of the anchor's fields, which the log reads without waiting for a step.
    first_segment: AtomicU64,
    last_segment: AtomicU64,
    /// The segment that frames are written to, or 0 before the first frame.
    pub active_segment: AtomicU64,
    /// The segments below this one are no longer needed.
    pub first_needed_segment: AtomicU64,
    /// No retired segment with an entry after this one is removed, because no checkpoint covers that.
    pub covered_index: AtomicU64,
    has_sync_failed: AtomicBool,
}

impl WalMaintenance {
    /// Returns whether [`WalMaintenance::run`] has anything to do. It never blocks.
    pub fn has_work(&self) -> bool {
        let log = &self.0;
        log.last_segment.load(SeqCst) <= log.active_segment.load(SeqCst)
            || log.first_segment.load(SeqCst) < log.first_needed_segment.load(SeqCst)
            || log.must_renew_marker.load(SeqCst)
    }

    /// Removes compacted segments, prepares the segment after the active one if it is missing, and renews the marker
    /// if that is scheduled.
    pub fn run(&self) -> Result<()> {
        self.0.remove_compacted_segments()?;
        self.0.prepare_segment(self.0.active_segment.load(SeqCst) + 1)?;
        self.0.renew_marker()
    }
}

impl SharedLog {
    pub fn new(
        directory: Directory,
        config: WalConfig,
        marker: Marker,
        anchor: Anchor,
        active_segment: u64,
        spans: Spans,
    ) -> Self {
        Self {
            directory,
            log_id: anchor.log_id,
            spans: Mutex::new(spans),
            names_lock: Mutex::new(true),
            has_reader: false.into(),
            marker: RwLock::new(marker),
            noted_sync_count: 0.into(),
            must_renew_marker: false.into(),
            config,
            anchor: Mutex::new(Some(anchor)),
            first_segment: anchor.first_segment.into(),
            last_segment: anchor.last_segment.into(),
            active_segment: active_segment.into(),
            first_needed_segment: anchor.first_segment.into(),
            covered_index: u64::MAX.into(),
            has_sync_failed: false.into(),
        }
    }

    /// Runs `operation` unless a sync has failed. A later sync could succeed although data was dropped.
    pub fn guard_sync<T>(&self, operation: impl FnOnce() -> Result<T>) -> Result<T> {
        if self.has_sync_failed.load(SeqCst) {
            let source = std::io::Error::other("an earlier sync of the log failed");
            return Err(StorageError::SyncFailed { file_name: ".".into(), source });
        }
        operation().inspect_err(|error| {
            self.has_sync_failed.fetch_or(matches!(error, StorageError::SyncFailed { .. }), SeqCst);
        })
    }

    fn run_step(&self, step: impl FnOnce(&mut Anchor) -> Result<()>) -> Result<()> {
        self.anchor.lock().as_mut().map_or(Ok(()), |anchor| self.guard_sync(|| step(anchor)))
    }

    fn replace_anchor(&self, anchor: &mut Anchor, new_anchor: Anchor) -> Result<()> {
        self.marker.read().write_anchor(&new_anchor)?;
        *anchor = new_anchor;
        self.first_segment.store(anchor.first_segment, SeqCst);
        self.last_segment.store(anchor.last_segment, SeqCst);
        Ok(())
    }

    /// Ensures that segment `number` exists, and that the anchor lists it before any frame is in it.
    pub fn prepare_segment(&self, number: u64) -> Result<()> {
        if number <= self.last_segment.load(SeqCst) {
            return Ok(());
        }
        self.run_step(|anchor| {
            if number <= anchor.last_segment {
                return Ok(());
            }
            self.create_segment(number)?;
            self.replace_anchor(anchor, Anchor { last_segment: number, ..*anchor })
        })
    }

    fn create_segment(&self, number: u64) -> Result<()> {
        let doubled_bytes = self.config.initial_segment_bytes.saturating_mul(1 << (number - 1).min(32));
        let size_bytes = doubled_bytes.min(self.config.max_segment_bytes).max(FIRST_FRAME_OFFSET as u64);
        SegmentHeader { log_id: self.log_id, number, size_bytes }.create_segment(&self.directory)
    }

    /// Opens the prepared segment `number`. It has no frame yet, so a damaged one is created again.
    pub fn open_spare_segment(&self, number: u64) -> Result<(File, SegmentHeader)> {
        let open_segment = || {
            let file = self.directory.open_file(FileName::Segment(number))?;
            let header = SegmentHeader::decode(file.name, &file.read_at(0, FIRST_FRAME_OFFSET)?)?;
            if file.get_size_bytes()? < header.size_bytes {
                return Err(StorageError::damaged(file.name, "the file is truncated"));
            }
            Ok((file, header))
        };
        match open_segment() {
            Err(StorageError::Damaged(damage)) if !damage.is_unreadable => {
                self.create_segment(number).and_then(|()| open_segment())
            }
            result => result,
        }
    }

    pub fn remove_compacted_segments(&self) -> Result<()> {
        self.run_step(|anchor| {
            let compacted = anchor.first_segment..self.first_needed_segment.load(SeqCst);
            if !compacted.is_empty() {
                self.replace_anchor(anchor, Anchor { first_segment: compacted.end, ..*anchor })?;
            }
            compacted.into_iter().try_for_each(|number| self.retire_segment(number))
        })
    }

    /// After a crash before the rename is durable, the next start lists the segment again.
    fn retire_segment(&self, number: u64) -> Result<()> {
        let (names_guard, name) = (self.names_lock.lock(), FileName::Segment(number));
        let span = self.spans.lock().get_live(number);
        if let Some(span) = span.filter(|span| !span.is_empty() && self.has_reader.load(SeqCst)) {
            let result =
                self.directory.0.rename_file(&name.to_string(), &span.get_retired_name().to_string());
            match result.map_err(|error| (error.kind(), StorageError::from_io(name, error))) {
                Ok(()) => {
                    self.spans.lock().mark_retired(span);
                    drop(names_guard);
                    return self.directory.sync();
                }
                // A full disk may refuse the new name.
                Err((ErrorKind::NotFound, _) | (_, StorageError::DiskFull { .. })) => {}
                Err((_, error)) => return Err(error),
            }
        }
        self.spans.lock().remove_file(name);
        self.directory.remove_file(name)
    }

    pub fn remove_retired_segment(&self, name: FileName) -> Result<()> {
        self.spans.lock().remove_file(name);
        // The next log may have a file of that name.
        let is_open = self.names_lock.lock();
        if *is_open { self.directory.remove_file(name) } else { Ok(()) }
    }

    pub fn note_sync_count(&self, sync_count: u64) -> Result<()> {
        self.noted_sync_count.store(sync_count, SeqCst);
        self.marker.read().note_sync_count(sync_count)
    }

    /// Makes the marker durable at a start, in a new file if possible, and returns its anchor.
    pub fn rewrite_marker(&self, sync_count: u64, is_copy: bool) -> Result<Anchor> {
        let (mut anchor, mut marker) = (self.anchor.lock(), self.marker.write());
        let anchor = anchor.as_mut().expect("the log is open");
        match (!is_copy).then(|| Marker::renew(&self.directory, *anchor, sync_count)) {
            // A copy must stay one until it is adopted, and a full disk must not prevent the start.
            None | Some(Err(StorageError::DiskFull { .. })) => {
                marker.note_sync_count(sync_count)?;
                marker.write_anchor(anchor)?;
            }
            Some(renewed) => (*marker, *anchor) = renewed?,
        }
        Ok(*anchor)
    }

    fn renew_marker(&self) -> Result<()> {
        if !self.must_renew_marker.swap(false, SeqCst) {
            return Ok(());
        }
        self.run_step(|anchor| {
            // A copy must stay one until it is adopted.
            if self.marker.read().file.get_identity()? != anchor.identity {
                return Ok(());
            }
            let (marker, renewed_anchor) =
                Marker::renew(&self.directory, *anchor, self.noted_sync_count.load(SeqCst))?;
            *anchor = renewed_anchor;
            let mut current = self.marker.write();
            let _previous = std::mem::replace(&mut *current, marker);
            // The log may have synced since the new file was written.
            let result = current.note_sync_count(self.noted_sync_count.load(SeqCst));
            drop(current);
            result
        })
    }

    pub fn adopt_files(&self) -> Result<()> {
        self.run_step(|anchor| {
            // A compacted segment is not adopted, so a crash must not undo its removal.
            self.directory.sync()?;
            for number in anchor.first_segment..=anchor.last_segment {
                let file = match self.directory.open_file(FileName::Segment(number)) {
                    // The start has skipped it.
                    Err(StorageError::Damaged(damage)) if !damage.is_unreadable => continue,
                    result => result?,
                };
                segment::write_identity(&file)?;
                file.sync()?;
            }
            let identity = self.marker.read().file.get_identity()?;
            self.replace_anchor(anchor, Anchor { identity, ..*anchor })
        })
    }

    pub fn close(&self) {
        *self.anchor.lock() = None;
        *self.names_lock.lock() = false;
    }
}
