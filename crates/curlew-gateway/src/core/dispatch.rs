//! Passes the links' responses and the ticks to the shard's parts, and collects their outputs.

use std::time::Duration;

use curlew_protocol::flow_control::{Channel, Credits};
use curlew_protocol::link::{LinkRequest, LinkResponse, STATUS_INTERVAL_MS};
use curlew_protocol::permits::PermitResponse;

use super::output::{LinkId, Output};
use super::presence::REPORT_CREDITS;
use super::requests::Requester;
use super::shard::ShardState;
use super::{
    access, closing, delivery, heartbeats, history, logins, operations, outbox, output_eviction, permits,
    replies, request_failures, revocations, small_buffers, stream, timeouts, watch_frames,
};

/// How often the core checks its links, requests and buffers.
const TICK_INTERVAL: Duration = Duration::from_millis(50);
/// The same while the active link is healthy. Its statuses then bring each tick forward, so that an idle
/// shard wakes for nothing else.
const HEALTHY_TICK_INTERVAL: Duration = Duration::from_millis(STATUS_INTERVAL_MS + 50);
/// A tick that is this late shows that the process was paused.
const PAUSE_THRESHOLD: Duration = Duration::from_millis(250);

pub(super) fn handle_link_response(
    shard: &mut ShardState,
    now: Duration,
    link: LinkId,
    response: LinkResponse,
) {
    let input = match response {
        LinkResponse::Reply { id, .. } => shard.calls.get_input(id),
        _ => None,
    };
    input.unwrap_or_default().run(|| dispatch_link_response(shard, now, link, response))
}

fn dispatch_link_response(shard: &mut ShardState, now: Duration, link: LinkId, mut response: LinkResponse) {
    shard.now = now;
    if shard.admin_links.contains(link) {
        return shard.admin_links.handle_response(now, link, response, &shard.upstream, &mut shard.outputs);
    }
    if shard.upstream.follow_other_shards(now, &mut shard.outputs) {
        update_upstream(shard);
    }
    if !shard.upstream.record_response(now, link, &response) {
        return;
    }
    if let Err(error) = shard.shapes.restore_names(link, &mut response) {
        tracing::warn!(%error, "closing a link whose value cannot be unpacked");
        return handle_link_closed(shard, now, link);
    }
    if let LinkResponse::Status(status) = &response {
        shard.calls.set_link_interval(link, Duration::from_micros(status.batch_interval_us.into()));
    }
    match response {
        LinkResponse::Reply { id, result, cursor, queue_delay_us, stage_times } => {
            let queue_delay = Duration::from_micros(queue_delay_us.into());
            if let Some(latency) =
                shard.calls.handle_reply(now, (link, id), (result, cursor), queue_delay, stage_times)
            {
                shard.input_coalescing.record_latency(latency);
            }
            replies::deliver_answers(shard);
        }
        LinkResponse::Redirect { id, may_have_run } => {
            shard.calls.handle_redirect(now, link, id, may_have_run)
        }
        LinkResponse::ReturnedCredits(Credits { channel: Channel::HotRooms, .. }) => {
            shard.flush_queue.hot_window.handle_probe_answer(now, link)
        }
        LinkResponse::ReturnedCredits(REPORT_CREDITS) => shard.presence.acknowledge_report(link),
        LinkResponse::ReturnedCredits(credits) => {
            shard.request_windows.restore_credits(link, credits.size_bytes)
        }
        LinkResponse::AnswerDiscarded { id } => request_failures::handle_discarded_answer(shard, link, id),
        LinkResponse::Presence(request) => {
            if shard.upstream.get_leader_id() == Some(link) {
                let accepted = shard.connections.iter().filter(|(_, connection)| connection.is_accepted());
                let identities = accepted.map(|(id, connection)| (id, &connection.identity.auth));
                shard.presence.handle_request(shard.now, link, request, identities);
            }
        }
        LinkResponse::UnverifiedSubjects(subjects) => {
            shard.presence.schedule_retry(shard.now, link, subjects)
        }
        LinkResponse::Loads(summary) => {
            let (moves, mut context) = shard.borrow_moves();
            moves.handle_load_summary(&mut context, summary);
        }
        #[cfg(feature = "test-next-version")]
        LinkResponse::NextLoads(summary) => {
            let (moves, mut context) = shard.borrow_moves();
            moves.handle_load_summary(&mut context, summary);
        }
        LinkResponse::Parked { id } => shard.calls.handle_parked(link, id),
        LinkResponse::Status(status) => {
            shard.upstream.handle_status(now, link, status, &mut shard.rng, &mut shard.outputs);
            logins::update_token_time(shard);
            if shard.stream.get_link() == Some(link) {
                shard.next_tick_at = shard.next_tick_at.min(now);
            }
            update_upstream(shard);
        }
        LinkResponse::Probed { .. } => update_upstream(shard),
        _ if shard.stream.get_link() != Some(link) => {}
        LinkResponse::StreamStarted { frontier } => {
            stream::handle_stream_started(shard, frontier);
            update_upstream(shard);
        }
        LinkResponse::BranchChanged(cursor) => heartbeats::observe_branch(shard, cursor),
        LinkResponse::Events { gaps, events, frontier } => {
            stream::handle_events(shard, &gaps, events, frontier)
        }
        LinkResponse::SpentCredits(credits) => shard.upstream.send(LinkRequest::ReturnedCredits(credits)),
        LinkResponse::Revoked(revocations) => revocations::handle_revocations(shard, &revocations),
        LinkResponse::Watch(response) => watch_frames::handle_watch_response(shard, response),
        LinkResponse::Access(response) => access::handle_access_response(shard, response),
        LinkResponse::RevocationChecked { id, result } => {
            if let Some(Requester::Hello(connection)) = shard.complete_request(id) {
                revocations::handle_hello_check(shard, connection, result);
            }
        }
        LinkResponse::Subscribed { id } => stream::handle_subscribed(shard, id, false),
        LinkResponse::Permit(PermitResponse::Required { id }) => stream::handle_subscribed(shard, id, true),
        LinkResponse::Permit(response) => permits::handle_permit_response(shard, response),
        LinkResponse::Authorized { id, result } => {
            if result.as_ref().is_err_and(|error| request_failures::hold_for_next_node(shard, id, error)) {
                return;
            }
            match shard.complete_request(id) {
                Some(Requester::Operation(connection)) => {
                    operations::handle_authorization(shard, connection, id, result)
                }
                Some(Requester::Refresh(connection)) => {
                    logins::handle_refresh_check(shard, connection, result)
                }
                _ => {}
            }
        }
        LinkResponse::History { id, gaps, events, through } => {
            history::handle_history_page(shard, id, &gaps, events, through);
        }
        LinkResponse::Admin { .. } | LinkResponse::AdminPart(_) | LinkResponse::Shapes(_) => {}
    }
}

pub(super) fn handle_link_closed(shard: &mut ShardState, now: Duration, link: LinkId) {
    shard.now = now;
    shard.admin_links.fail_request(now, link, &mut shard.outputs);
    shard.upstream.close_link(now, link, &mut shard.outputs);
    shard.next_tick_at = shard.next_tick_at.min(now + TICK_INTERVAL);
    update_upstream(shard);
}

pub(super) fn handle_timeout(shard: &mut ShardState, now: Duration) {
    shard.now = now;
    if now >= shard.next_tick_at {
        let delay = now - shard.next_tick_at;
        if delay >= PAUSE_THRESHOLD {
            shard.upstream.discount_pause(now, delay);
            shard.moves.discount_pause(now);
        }
        shard.next_tick_at = now + TICK_INTERVAL;
        update_upstream(shard);
        if shard.upstream.is_serving(now) && shard.upstream.get_leader_id().is_some() {
            shard.next_tick_at = now + HEALTHY_TICK_INTERVAL;
        }
        let (has_frontier, is_forwarding) =
            (shard.stream.get_frontier().is_some(), shard.service.is_forwarding());
        let (moves, mut context) = shard.borrow_moves();
        moves.update_advices(&mut context, has_frontier);
        if is_forwarding && let Some(report) = moves.take_load_report(&mut context) {
            shard.outputs.push(report);
        }
        request_failures::expire_requests(shard);
        shard.request_windows.remove_abandoned(|id| shard.calls.contains(id) || shard.requests.contains(id));
        shard.admin_links.expire_links(now, &mut shard.outputs);
        shard.rooms.evict_events(now, shard.room_buffer_limit_bytes);
        // Without probes, a stalled stream is undetected: its frontier stops together with the watch cursor.
        if shard.watches.get_size().0 > 0 {
            shard.upstream.probe_stream(now);
        }
        let overdue_position = shard.upstream.get_overdue_position(now);
        shard.watches.handle_tick(now, shard.upstream.is_stream_current(now), overdue_position);
    }
    if shard.upstream.get_next_check_time().is_some_and(|check_at| now >= check_at) {
        shard.upstream.check_paths(now, shard.stream.get_frontier(), &mut shard.outputs);
        update_upstream(shard);
    }
    shard.calls.advance(now);
    replies::deliver_answers(shard);
    while let (moves, context) = shard.borrow_moves()
        && let Some((id, frame)) = moves.take_due_advice(&context)
    {
        // A recent cursor shortens the history that the next gateway reads for the client's resume.
        heartbeats::send_heartbeat(shard, id);
        outbox::send_frame(shard, id, &frame);
    }
    timeouts::fire_timers(shard);
    small_buffers::enforce_small_buffer_limits(shard);
    output_eviction::enforce_output_limit(shard);
    watch_frames::dispatch_watch_outputs(shard);
}

pub(super) fn poll_timeout(shard: &ShardState) -> Duration {
    let first_timer = shard.timers.first().map(|&(timer_at, _)| timer_at);
    let check_time = shard.grants.get_next_request_time().filter(|_| shard.stream.is_started());
    let times = [
        first_timer,
        check_time,
        shard.output_pool.get_retry_time(),
        shard.flush_queue.get_next_time(shard.now),
        history::get_next_history_time(shard),
    ];
    times
        .into_iter()
        .flatten()
        .chain(shard.calls.get_next_time(shard.now))
        .chain(shard.upstream.get_next_check_time())
        .chain(shard.moves.get_next_time())
        .chain(shard.watches.get_next_time(shard.stream.is_started()))
        .fold(shard.next_tick_at, Duration::min)
}

pub(super) fn begin_drain(shard: &mut ShardState, now: Duration) {
    shard.now = now;
    let (moves, mut context) = shard.borrow_moves();
    for (id, drain_at) in moves.begin_drain(&mut context) {
        closing::drain_connection(shard, id, drain_at);
    }
}

pub(super) fn poll_output(shard: &mut ShardState) -> Option<Output> {
    while let Some(output) = take_unpaced_output(shard) {
        if let Output::Disconnect { link } = output {
            shard.shapes.remove_link(link);
        }
        if let Some(output) = shard.request_windows.admit_output(output) {
            return Some(output);
        }
    }
    shard.request_windows.release_requests()
}

fn take_unpaced_output(shard: &mut ShardState) -> Option<Output> {
    shard.outputs.pop().or_else(|| {
        shard.unsubscribe_released_rooms();
        access::send_access_requests(shard);
        // The stream's start shows that the node has the history of the watches' cursors.
        if shard.stream.is_started() {
            shard
                .watches
                .send_requests(shard.now, |request| shard.upstream.send(LinkRequest::Watch(request)));
        }
        shard
            .upstream
            .take_outgoing()
            .or_else(|| replies::take_call_batch(shard))
            .or_else(|| delivery::take_probe(shard))
            .or_else(|| shard.presence.take_report(shard.now, shard.upstream.get_leader_id()))
    })
}

/// Follows the choice of node, and forwards, holds or refuses requests accordingly.
fn update_upstream(shard: &mut ShardState) {
    // After a pause, the links' messages are still on their way. The late tick discounts it first.
    if shard.now >= shard.next_tick_at + PAUSE_THRESHOLD {
        return handle_timeout(shard, shard.now);
    }
    shard.upstream.update_links(shard.now, shard.stream.get_frontier(), &mut shard.outputs);
    if shard.stream.get_link() != shard.upstream.get_active_id() {
        shard.stream.set_link(shard.upstream.get_active_id());
        shard.service.stop_forwarding();
        request_failures::recall_requests(shard);
        access::recall_grants(shard);
        shard.watches.handle_link_change(shard.now);
        stream::start_stream(shard);
    }

    let is_forwarding = shard.upstream.is_serving(shard.now) && shard.stream.get_frontier().is_some();
    let refusals = shard.upstream.get_refusals(shard.now);
    if shard.service.update_forwarding(is_forwarding, refusals.calls) {
        shard.requests.take_held_requests().for_each(|request| shard.upstream.send(request));
    }
    replies::update_routes(shard);
    stream::check_stream_start(shard);
    if let Some(reason) = shard.service.update_listener_refusal(refusals.listeners) {
        closing::disconnect_all(shard, reason);
    }
    if let Some(reason) = shard.service.get_call_refusal() {
        request_failures::fail_held_requests(shard, reason);
        for id in shard.stream.take_start_waiters() {
            closing::disconnect(shard, id, reason);
        }
    }
}
