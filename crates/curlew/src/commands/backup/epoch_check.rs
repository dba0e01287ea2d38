//! Decides whether the cluster has left a timeline's epoch, when the endpoint that supplies the log cannot say so.
//!
//! Lost members that still run go on serving the retired epoch. And no node knows the epoch of an abandoned recovery.

use std::time::Duration;

use curlew_archive::TimelineName;
use curlew_protocol::link::NodeStatus;
use curlew_types::Epoch;
use futures_util::future::join_all;

use super::bases::read_log_head;
use crate::admin_session::AdminSession;

const CHECK_INTERVAL: Duration = Duration::from_secs(1);
const PROBE_TIMEOUT: Duration = Duration::from_secs(5);

/// Returns the index and the status of each endpoint that answers.
async fn list_statuses(session: &AdminSession) -> Vec<(usize, NodeStatus)> {
    let indexes = 0..session.connection.endpoints.urls().len();
    let requests = indexes.map(async |index| Some((index, session.get_endpoint_status(index).await.ok()?)));
    Vec::from_iter(join_all(requests).await.into_iter().flatten())
}

/// Selects an endpoint whose epoch has retired that of another ready one, and returns the epochs that are retired.
pub async fn leave_lost_members(session: &AdminSession) -> Vec<Epoch> {
    let mut statuses = list_statuses(session).await;
    statuses.retain(|(_, status)| status.ready);
    let mut retired_epochs = Vec::new();
    if statuses.iter().any(|(_, status)| status.epoch != statuses[0].1.epoch) {
        for (index, _) in &statuses {
            if let Ok(head) = read_log_head(&session.create_probe(*index, PROBE_TIMEOUT)).await
                && let Some(epochs) =
                    head.retired_epochs.filter(|_| !retired_epochs.contains(&head.cursor.epoch))
                && statuses.iter().any(|(_, status)| epochs.contains(&status.epoch))
            {
                session.select_endpoint(*index);
                retired_epochs.extend(epochs);
            }
        }
    }
    retired_epochs
}

/// Returns why `timeline` has ended, if an endpoint serves an epoch that replaces its own, and selects that endpoint.
pub async fn detect_epoch_end(session: &AdminSession, timeline: TimelineName) -> Option<String> {
    let statuses = list_statuses(session).await;
    // An endpoint that is silent or not ready may be a restarting node of the timeline's epoch, or its gateway.
    let is_epoch_absent = statuses.len() == session.connection.endpoints.urls().len()
        && statuses.iter().all(|(_, status)| status.ready && status.epoch != timeline.epoch);
    for (index, status) in
        statuses.iter().filter(|(_, status)| status.ready && status.epoch != timeline.epoch)
    {
        let Ok(head) = read_log_head(&session.create_probe(*index, PROBE_TIMEOUT)).await else { continue };
        let is_same_cluster = head.cluster_id == timeline.cluster_id && head.cursor.epoch == status.epoch;
        let Some(retired_epochs) = head.retired_epochs.filter(|_| is_same_cluster) else { continue };
        // The endpoint may be a lost member. The members that were recovered without it are then not ready in its status.
        let is_complete = status.members.iter().all(|member| member.ready || member.lost);
        let reason = if retired_epochs.contains(&timeline.epoch) {
            "the cluster was recovered".into()
        } else if is_complete && is_epoch_absent {
            format!(
                "its epoch {} was abandoned, and the members serve epoch {}",
                timeline.epoch, status.epoch
            )
        } else {
            continue;
        };
        session.select_endpoint(*index);
        return Some(reason);
    }
    None
}

/// Repeats [`detect_epoch_end`] until it has a result.
pub async fn wait_for_epoch_end(session: &AdminSession, timeline: TimelineName) -> String {
    loop {
        tokio::time::sleep(CHECK_INTERVAL).await;
        if let Some(reason) = detect_epoch_end(session, timeline).await {
            return reason;
        }
    }
}
