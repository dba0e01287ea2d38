//! Collects the gateways' connection counts, so that each learns whether another has far fewer.
//!
//! Every shard reports to the leader. A new leader has the full list one report interval later.

use std::collections::BTreeMap;
use std::time::Duration;

use curlew_protocol::link::{GatewayLoad, LOAD_REPORT_INTERVAL_MS, LoadSummary};

use crate::LinkId;

const SUMMARY_LIFETIME: Duration = Duration::from_millis(LOAD_REPORT_INTERVAL_MS / 2);
const REPORT_LIFETIME: Duration = Duration::from_millis(LOAD_REPORT_INTERVAL_MS * 5 / 2);

#[derive(Default)]
pub(super) struct GatewayCensus {
    /// Each link's last report and its time. A link has one entry, whatever its gateway sends.
    reports: BTreeMap<LinkId, (GatewayLoad, Duration)>,
    /// Of the standalone gateways, and of the embedded ones.
    summaries: [LoadSummary; 2],
    summaries_expire_at: Duration,
}

impl GatewayCensus {
    /// Records `load`, and returns the summary of the gateways of its kind.
    pub fn handle_report(&mut self, now: Duration, link: LinkId, load: GatewayLoad) -> LoadSummary {
        self.reports.insert(link, (load, now));
        if now >= self.summaries_expire_at {
            self.reports.retain(|_, (_, received_at)| now < *received_at + REPORT_LIFETIME);
            self.summaries = [false, true].map(|is_embedded| self.summarize_reports(is_embedded));
            self.summaries_expire_at = now + SUMMARY_LIFETIME;
        }
        self.summaries[usize::from(load.is_embedded)]
    }

    fn summarize_reports(&self, is_embedded: bool) -> LoadSummary {
        let loads =
            self.reports.values().map(|(load, _)| load).filter(|load| load.is_embedded == is_embedded);
        let counts: BTreeMap<u64, u64> = loads.map(|load| (load.gateway_id, load.connection_count)).collect();
        LoadSummary {
            gateway_count: counts.len() as u64,
            min_connection_count: counts.values().copied().min(),
            membership_hash: counts.keys().fold(0, |hash, id| hash ^ id),
        }
    }
}
