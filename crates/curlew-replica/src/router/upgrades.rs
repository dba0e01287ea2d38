//! `curlew upgrade`: asks every member for its release and those of its gateways, and then has the leader raise the
//! cluster version. Only answers to the request's own survey count, so a stale report never permits an upgrade.

use std::collections::BTreeMap;
use std::time::Duration;

use curlew_protocol::admin::UpgradeStatus;
use curlew_protocol::link::MemberStatus;
use curlew_types::{CallError, ClusterVersion, NodeName, Release, SystemCode};

use crate::message::{LinkId, Outbox, ReplyAddress};
use crate::peer_message::{PeerMessage, ReleaseReport, VersionRaise};

/// How long a survey waits for a silent member.
const SURVEY_TIMEOUT: Duration = Duration::from_secs(2);
/// How long after its survey the leader may add the record.
const RAISE_TIMEOUT: Duration = Duration::from_secs(5);
const MAX_REQUEST_COUNT: usize = 8;

#[derive(Default)]
pub(super) struct Upgrades {
    gateways: BTreeMap<LinkId, (NodeName, Release)>,
    requests: BTreeMap<u64, Request>,
}

struct Request {
    address: ReplyAddress,
    should_finalize: bool,
    deadline: Duration,
    reports: BTreeMap<NodeName, ReleaseReport>,
    /// Set once the survey has permitted the upgrade.
    raise: Option<VersionRaise>,
}

/// What the router knows of the cluster.
pub(super) struct ClusterView<'a> {
    pub version: ClusterVersion,
    pub time_ms: u64,
    pub leader: Option<&'a NodeName>,
    pub members: &'a [MemberStatus],
}

fn list_distinct_gateways<'a>(
    gateways: impl Iterator<Item = &'a (NodeName, Release)>,
) -> Vec<(NodeName, Release)> {
    let entries = gateways.map(|gateway| ((&gateway.0, &gateway.1.number, gateway.1.versions.max), gateway));
    BTreeMap::from_iter(entries).into_values().cloned().collect()
}

impl Upgrades {
    pub fn add_gateway(&mut self, link: LinkId, name: NodeName, release: Release) {
        self.gateways.insert(link, (name, release));
    }

    pub fn remove_link(&mut self, link: LinkId) {
        self.gateways.remove(&link);
    }

    pub fn list_gateways(&self) -> Vec<(NodeName, Release)> {
        list_distinct_gateways(self.gateways.values())
    }

    pub fn start_survey(
        &mut self,
        now: Duration,
        survey_id: u64,
        address: ReplyAddress,
        should_finalize: bool,
    ) -> Result<(), CallError> {
        if self.requests.len() >= MAX_REQUEST_COUNT {
            let message = format!("this node is already running {MAX_REQUEST_COUNT} upgrade commands");
            return Err(CallError::system(SystemCode::Overloaded, message));
        }
        let (deadline, reports) = (now + SURVEY_TIMEOUT, BTreeMap::new());
        self.requests.insert(survey_id, Request { address, should_finalize, deadline, reports, raise: None });
        Ok(())
    }

    pub fn handle_report(&mut self, member: NodeName, report: ReleaseReport) {
        if let Some(request) = self.requests.get_mut(&report.survey_id) {
            request.reports.insert(member, report);
        }
    }

    /// Repeats unanswered messages, and answers the requests that are complete or out of time.
    pub fn advance_requests(&mut self, now: Duration, cluster: &ClusterView<'_>, outbox: &mut Outbox) {
        self.requests.retain(|&survey_id, request| {
            let Some(result) = request.poll_result(now, survey_id, cluster, outbox) else { return true };
            outbox.finish_admin(request.address, result);
            false
        });
    }
}

impl Request {
    fn create_status(&self, cluster: &ClusterView<'_>) -> UpgradeStatus {
        let get_release = |name| self.reports.get(name).map(|report| report.release.clone());
        let members = cluster.members.iter().filter(|member| !member.lost);
        // A member's embedded gateway has links to the other members.
        let gateways = (self.reports.values().flat_map(|report| &report.gateways))
            .filter(|(name, release)| self.reports.get(name).is_none_or(|member| member.release != *release));
        UpgradeStatus {
            cluster_version: self
                .reports
                .values()
                .map(|report| report.cluster_version)
                .fold(cluster.version, Ord::max),
            members: members.map(|member| (member.name.clone(), get_release(&member.name))).collect(),
            gateways: list_distinct_gateways(gateways),
        }
    }

    fn poll_result(
        &mut self,
        now: Duration,
        survey_id: u64,
        cluster: &ClusterView<'_>,
        outbox: &mut Outbox,
    ) -> Option<Result<UpgradeStatus, CallError>> {
        let status = self.create_status(cluster);
        if self.raise.is_none() {
            let mut silent = status.members.iter().filter(|(_, release)| release.is_none()).peekable();
            if now < self.deadline && silent.peek().is_some() {
                silent.for_each(|(name, _)| outbox.send(name, PeerMessage::GetReleases { survey_id }));
                return None;
            } else if !self.should_finalize {
                return Some(Ok(status));
            }
            let deadline_ms = cluster.time_ms + RAISE_TIMEOUT.as_millis() as u64;
            match status.choose_final_version() {
                Ok(version) => self.raise = Some(VersionRaise { version, deadline_ms }),
                Err(message) => return Some(Err(CallError::system(SystemCode::FailedPrecondition, message))),
            }
            self.deadline = now + RAISE_TIMEOUT;
        }
        let raise = self.raise?;
        if status.cluster_version >= raise.version {
            return Some(Ok(status));
        } else if now >= self.deadline {
            let message = format!(
                "cluster version {} did not commit within {RAISE_TIMEOUT:?}, and may still commit; run the command again",
                raise.version
            );
            return Some(Err(CallError::system(SystemCode::OutcomeUnknown, message)));
        }
        outbox.send(cluster.leader?, PeerMessage::RaiseClusterVersion(raise));
        None
    }
}
