//! Chooses the timeline, the base and the log files that restore a point.

use curlew_types::Seq;

use crate::error::{ArchiveError, Result};
use crate::names::{BaseName, LogName, TimelineName};
use crate::point::Point;
use crate::store::Store;
use crate::timeline::Timeline;

/// How to restore one point.
#[derive(Clone, Debug, PartialEq)]
pub struct RestorePlan {
    /// The one timeline that has the point.
    pub timeline: TimelineName,
    /// The bases at or before the point, newest first. Any of them can start the restore.
    pub bases: Vec<BaseName>,
    /// The point.
    pub until: Point,
    /// The timeline's last record.
    end_seq: Seq,
}

fn covers_point(timeline: &Timeline, point: Point) -> bool {
    let has_base = timeline.bases.first().is_some_and(|base| point.includes_record(base.seq, base.time_ms));
    match point {
        Point::Seq(seq) => has_base && seq <= timeline.end.seq,
        Point::TimeMs(time_ms) => has_base && time_ms <= timeline.end.time_ms,
    }
}

fn format_timelines(timelines: &[&Timeline]) -> String {
    timelines.iter().map(|timeline| format!("\n  {timeline}")).collect()
}

/// Plans the restore of `until`, or of the newest point, in the timeline `number` or else in the one that has that point.
///
/// # Errors
/// [`ArchiveError::Point`], with what the timelines cover, if none or several have it.
pub fn plan_restore(
    timelines: &[Timeline],
    until: Option<Point>,
    number: Option<u32>,
) -> Result<RestorePlan> {
    if let (None, None, [.., _, newest]) = (until, number, timelines)
        && newest.bases.is_empty()
    {
        return Err(ArchiveError::Point(format!(
            "the newest timeline has no complete base, so the cluster's last writes cannot be restored; \
             choose an earlier timeline with --timeline{}",
            format_timelines(&Vec::from_iter(timelines))
        )));
    }
    let is_candidate = |timeline: &&Timeline| {
        number.is_none_or(|number| timeline.name.number == number)
            && covers_point(timeline, until.unwrap_or(Point::Seq(timeline.end.seq)))
    };
    let mut candidates = Vec::from_iter(timelines.iter().filter(is_candidate));
    // A restored cluster has old records, but it was not the cluster at their time.
    if let (Some(Point::TimeMs(time_ms)), None) = (until, number) {
        let was_running = |timeline: &&Timeline| timeline.start_time_ms <= time_ms;
        if candidates.iter().any(was_running) {
            candidates.retain(was_running);
        } else {
            candidates.retain(|timeline| timeline.bases[0].time_ms == time_ms);
        }
    }
    // A timeline passes the start of a later one only if its clock ran ahead. The later one may not reach the time yet.
    if let (Some(Point::TimeMs(time_ms)), None, Some(last)) = (until, number, candidates.last()) {
        let last_number = last.name.number;
        candidates.extend(timelines.iter().filter(|timeline| {
            timeline.name.number > last_number
                && !timeline.bases.is_empty()
                && timeline.start_time_ms.max(timeline.end.time_ms) < time_ms
        }));
    }
    // Two timelines that meet have the same record there.
    while let [earlier, later, ..] = candidates[..]
        && is_candidate(&later)
        && earlier.name.cluster_id == later.name.cluster_id
        && (earlier.end.seq, earlier.end.branch) == (later.bases[0].seq, later.bases[0].branch)
    {
        candidates.remove(0);
    }
    let timeline = match (&candidates[..], until) {
        ([timeline], _) | ([.., timeline], None) => timeline,
        ([], _) => {
            let subject = number.map_or("the archive".into(), |number| format!("timeline {number}"));
            let problem =
                until.map_or("has no complete base".into(), |point| format!("does not cover {point}"));
            let coverage = format_timelines(&Vec::from_iter(timelines));
            return Err(ArchiveError::Point(format!("{subject} {problem}{coverage}")));
        }
        (_, Some(point)) => {
            return Err(ArchiveError::Point(format!(
                "{point} is ambiguous, because a restore, a recovery or a rollback has given it a second history; \
                 choose one with --timeline{}",
                format_timelines(&candidates)
            )));
        }
    };
    let until = until.unwrap_or(Point::Seq(timeline.end.seq));
    let bases = timeline.bases.iter().rev().filter(|base| until.includes_record(base.seq, base.time_ms));
    Ok(RestorePlan {
        timeline: timeline.name,
        bases: bases.copied().collect(),
        until,
        end_seq: timeline.end.seq,
    })
}

impl RestorePlan {
    /// Plans the restore of record `end_seq` of `timeline` from `base`, whatever a listing shows.
    pub(crate) fn from_base(timeline: TimelineName, base: BaseName, end_seq: Seq) -> Self {
        Self { timeline, bases: vec![base], until: Point::Seq(end_seq), end_seq }
    }

    /// Returns the log files that lead from `base` to the point. They may overlap, and the last may pass the point.
    /// One may be missing, if [`TimelineName::read_log_file`] can rebuild it.
    pub async fn list_log_files(&self, store: &Store, base: &BaseName) -> Result<Vec<LogName>> {
        let last_seq = if let Point::Seq(seq) = self.until { seq } else { self.end_seq };
        let mut stored = self.timeline.list_log_files(store, base.seq).await?;
        stored.sort_by_key(|(log, _)| log.first_seq);
        let (mut logs, mut reached_seq, mut stored) =
            (Vec::new(), base.seq, stored.into_iter().map(|(log, _)| log).peekable());
        while reached_seq < last_seq {
            let log = match stored.next_if(|log| log.first_seq <= reached_seq.next()) {
                Some(log) => log,
                None => match self.timeline.rebuild_log_file(store, reached_seq.next()).await {
                    Some((log, _)) => log,
                    None => {
                        store.check_available().await?;
                        let missing_seq =
                            stored.peek().map_or(last_seq, |log| Seq(log.first_seq.0.saturating_sub(1)));
                        return Err(self.timeline.create_hole_error(store, reached_seq, missing_seq));
                    }
                },
            };
            if log.last_seq > reached_seq {
                logs.push(log);
                // Every later record is past the point too.
                let is_past = !self.until.includes_record(log.last_seq, log.last_time_ms);
                reached_seq = if is_past { last_seq } else { log.last_seq };
            }
        }
        Ok(logs)
    }
}

impl TimelineName {
    /// Returns the error for the lack of the log files after record `reached_seq`, through record `missing_seq`.
    pub(crate) fn create_hole_error(
        &self,
        store: &Store,
        reached_seq: Seq,
        missing_seq: Seq,
    ) -> ArchiveError {
        let pattern = format!("{}/{}-*", self.format_log_directory(), LogName::format_offset(missing_seq));
        let reason =
            format!("it is missing, so the archive lacks records {} to {missing_seq}", reached_seq.next());
        store.create_damage_error(&pattern, reason)
    }
}
