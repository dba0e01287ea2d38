//! Describes the shard for `/v1/status` and `/metrics`.

use std::time::Duration;

use curlew_protocol::link::{NodeStatus, Role};
use curlew_types::{Epoch, Seq};

use super::shard::ShardState;
use super::statistics::{Counts, Sizes};
use super::stream;

pub(super) fn take_statistics(shard: &mut ShardState) -> (Counts, Sizes) {
    let (room_count, room_buffer_bytes) = shard.rooms.get_size();
    let (watch_count, watch_result_bytes) = shard.watches.get_size();
    let sizes = Sizes {
        connection_count: shard.connections.len(),
        stalled_count: shard.statistics.stalled_count,
        room_count,
        history_reader_count: shard.history.count_readers(),
        request_count: shard.requests.count_pending() + shard.calls.get_size().0,
        request_bytes: shard.get_pending_bytes(),
        outbox_bytes: shard.output_pool.get_size_bytes(),
        room_buffer_bytes,
        watch_count,
        watch_result_bytes,
    };
    shard.statistics.counts.watch_counts = shard.watches.take_counts();
    shard.statistics.counts.paths = shard.upstream.take_statistics();
    shard.statistics.counts.shed_counts = shard.calls.take_shed_counts();
    (std::mem::take(&mut shard.statistics.counts), sizes)
}

pub(super) fn get_status(shard: &ShardState, now: Duration) -> NodeStatus {
    let reported_status = shard.upstream.get_reported_status(now);
    let mut status = reported_status.map_or_else(
        || NodeStatus {
            name: shard.config.name.clone(),
            zone: None,
            role: Role::Recovering,
            leader: None,
            term: 0,
            epoch: Epoch::default(),
            applied_seq: Seq(0),
            ready: false,
            detail: None,
            members: Vec::new(),
        },
        |(status, _)| status.node.clone(),
    );
    status.zone.clone_from(&shard.config.zone);
    if !shard.upstream.is_embedded() {
        (status.name, status.role) = (shard.config.name.clone(), Role::Gateway);
        status.ready = shard.service.is_forwarding();
        status.detail = (!status.ready).then(|| shard.upstream.explain_outage().to_owned());
    } else if reported_status.is_none_or(|(_, is_recent)| !is_recent) {
        (status.ready, status.detail) = (false, Some("waiting for the node to report".to_owned()));
    }
    if status.ready && stream::is_stream_overdue(shard, now) {
        (status.ready, status.detail) = (false, Some("waiting for the event stream to start".to_owned()));
    }
    if status.ready && shard.upstream.get_health().is_withdrawn(now) {
        let detail = "its paths to the nodes are, or lately were, slower than those of the other gateways";
        (status.ready, status.detail) = (false, Some(detail.to_owned()));
    }
    if shard.moves.is_draining() {
        (status.ready, status.detail) = (false, Some("shutting down".to_owned()));
    }
    status
}
