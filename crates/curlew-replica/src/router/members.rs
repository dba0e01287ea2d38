//! What the other members report about themselves, and the cluster time that follows from it.

use std::collections::BTreeMap;
use std::time::Duration;

use curlew_protocol::link::MemberStatus;
use curlew_types::NodeName;
use curlew_types::limits::MAJORITY_TIMEOUT_MS;

use crate::cluster_clock::{ClockOffset, choose_median};
use crate::message::Now;
use crate::peer_message::MemberReport;

/// A member that has been silent for this long is unreachable.
const REPORT_LIFETIME: Duration = Duration::from_millis(MAJORITY_TIMEOUT_MS);

#[derive(Default)]
pub(super) struct Members {
    reports: BTreeMap<NodeName, ReceivedReport>,
    clock: Option<ClockOffset>,
}

struct ReceivedReport {
    report: MemberReport,
    received_at: Duration,
    offset: ClockOffset,
}

impl Members {
    /// Records a report. A node records its own too.
    pub fn insert(&mut self, now: Duration, name: NodeName, report: MemberReport) {
        let offset = ClockOffset::new(report.wall_ms, now);
        self.reports.insert(name, ReceivedReport { report, received_at: now, offset });
    }

    /// Forgets stale reports and estimates cluster time from the rest. Without a majority of
    /// reports the last estimate runs on.
    pub fn update_clock(&mut self, now: Duration, members: &[MemberStatus]) -> Option<ClockOffset> {
        self.reports.retain(|_, received| now.saturating_sub(received.received_at) < REPORT_LIFETIME);
        let voters = || members.iter().filter(|member| member.voter);
        let mut samples: Vec<_> =
            voters().filter_map(|voter| Some(self.reports.get(&voter.name)?.offset)).collect();
        self.clock = choose_median(&mut samples, voters().count(), self.clock).or(self.clock);
        self.clock
    }

    pub fn has_clock(&self) -> bool {
        self.clock.is_some()
    }

    /// Returns the estimate of cluster time, or the local wall clock before there is one.
    pub fn get_time_ms(&self, now: Now) -> u64 {
        self.clock.map_or(now.wall_ms, |clock| clock.to_time_ms(now.monotonic))
    }

    /// Adds what `member` last reported.
    pub fn describe(&self, member: &MemberStatus) -> MemberStatus {
        let report = self.reports.get(&member.name).map(|received| &received.report);
        MemberStatus {
            role: report.map(|report| report.role),
            applied_seq: report.map(|report| report.applied_seq),
            ready: report.is_some_and(|report| report.is_ready),
            ..member.clone()
        }
    }
}
