//! The router's end of the [`Subscriptions`](super::Subscriptions) machine. It passes on nothing while nothing is watched.

use std::collections::BTreeSet;
use std::sync::Arc;

use curlew_protocol::access::{AccessRequest, AccessResponse, AccessVerdict};
use curlew_protocol::link::LinkResponse;
use curlew_protocol::watch_link::{Watch, WatchRequest};
use curlew_state::{AppliedRecords, State, Version};
use curlew_types::{Cursor, Seq};

use super::{RecordWrites, SubscriptionsInput};
use crate::{AccessJob, AccessResults, LinkId, Outbox, Output, ReplyAddress};

#[derive(Default)]
pub(crate) struct SubscriptionFeed {
    /// Whether the machine gets every version.
    is_active: bool,
    /// The inputs so far that can add a watch or a grant.
    request_count: u64,
    /// The links that have asked for an event stream, and so must hear of deploys.
    stream_links: BTreeSet<LinkId>,
    /// Those of them that have asked for an access check. Their streams pass through the machine.
    checked_links: BTreeSet<LinkId>,
    /// No deploy has followed this record. The state cannot tell, because it omits deploys that change only code.
    reset_seq: Seq,
}

impl SubscriptionFeed {
    fn activate(&mut self, version: &Version, outbox: &mut Outbox) {
        if !std::mem::replace(&mut self.is_active, true) {
            outbox.push(Output::Subscriptions(SubscriptionsInput::Applied(version.clone(), None)));
        }
    }

    /// Stops passing on versions, unless a request has followed the `request_count` after which the machine was idle.
    pub fn deactivate(&mut self, request_count: u64, outbox: &mut Outbox) {
        if request_count == self.request_count && self.checked_links.is_empty() {
            self.release_version(outbox);
            self.is_active = false;
        }
    }

    /// Makes the machine drop its version, which ends every watch.
    pub fn release_version(&self, outbox: &mut Outbox) {
        if self.is_active {
            outbox.push(Output::Subscriptions(SubscriptionsInput::Applied(State::new().publish(), None)));
        }
    }

    /// Adds `link`, whose stream continues from `after`, and tells it of a deploy that it may have missed.
    pub fn open_stream(
        &mut self,
        link: LinkId,
        after: Option<Cursor>,
        version: &Version,
        outbox: &mut Outbox,
    ) {
        let has_missed_deploy = after.is_some_and(|after| self.reset_seq > after.position.seq);
        if self.stream_links.insert(link) && has_missed_deploy {
            outbox.respond(link, create_reset(Seq(0), version));
        }
    }

    pub fn close_link(&mut self, link: LinkId, outbox: &mut Outbox) {
        self.stream_links.remove(&link);
        self.checked_links.remove(&link);
        outbox.push(Output::Subscriptions(SubscriptionsInput::LinkClosed(link)));
    }

    /// Handles `request`, and returns the watch that the router must admit or refuse, if any.
    pub fn handle_watch_request(
        &mut self,
        link: LinkId,
        request: WatchRequest,
        version: &Version,
        outbox: &mut Outbox,
    ) -> Option<Arc<Watch>> {
        let (input, watch) = match request {
            WatchRequest::Start(watch) => {
                self.activate(version, outbox);
                self.request_count += 1;
                let watch = Arc::new(watch);
                (SubscriptionsInput::Reserve(link, Arc::clone(&watch)), Some(watch))
            }
            WatchRequest::Stop(ids) => (SubscriptionsInput::Stop(link, ids), None),
        };
        outbox.push(Output::Subscriptions(input));
        watch
    }

    /// Handles `request`, and returns the job that a query worker must run on `version`, if any.
    pub fn handle_access_request(
        &mut self,
        link: LinkId,
        request: AccessRequest,
        needs_permits: bool,
        version: &Version,
        outbox: &mut Outbox,
    ) -> Option<AccessJob> {
        match request {
            AccessRequest::Check { id, checks, after } => {
                let job = AccessJob {
                    address: ReplyAddress::new(link, id),
                    checks: Arc::from(checks),
                    needs_permits,
                };
                let end = version.cursor();
                if end.epoch == after.epoch && end.position >= after.position && !job.checks.is_empty() {
                    self.activate(version, outbox);
                    self.checked_links.extend(self.stream_links.get(&link));
                    return Some(job);
                }
                job.answer_all(AccessVerdict::Postponed, outbox);
            }
            AccessRequest::Release(ids) => {
                outbox.push(Output::Subscriptions(SubscriptionsInput::ReleaseGrants(link, ids)))
            }
        }
        None
    }

    /// Returns whether the stream of `link` passes through the machine.
    pub fn is_checked(&self, link: LinkId) -> bool {
        self.checked_links.contains(&link)
    }

    /// Passes on `results`, which so follow the version that they were computed on. `frontier` is that of the link's
    /// stream, if it needs permits.
    pub fn handle_access_results(
        &mut self,
        results: AccessResults,
        frontier: Option<Cursor>,
        outbox: &mut Outbox,
    ) {
        if self.is_checked(results.address.link) {
            self.request_count += 1;
            outbox.push(Output::Subscriptions(SubscriptionsInput::AccessChecked(results, frontier)));
        }
    }

    /// Passes on the next `version`. `records` are those since `previous`, or `None` if they are unknown. It takes
    /// their written keys, and must precede the streaming of their events.
    pub fn handle_version(
        &mut self,
        previous: Cursor,
        version: &Version,
        records: Option<&mut AppliedRecords>,
        outbox: &mut Outbox,
    ) {
        let records = records.filter(|_| previous.epoch == version.epoch());
        let deploy_seq = records
            .as_deref()
            .and_then(|records| records.iter().find(|record| record.is_deploy()))
            .map(|record| record.seq);
        let reset_through = if records.is_some() { deploy_seq } else { Some(Seq(0)) };
        if self.is_active {
            let writes =
                records.map(|records| RecordWrites { records: records.take_written_keys(), deploy_seq });
            outbox.push(Output::Subscriptions(SubscriptionsInput::Applied(version.clone(), writes)));
        }
        if let Some(through) = reset_through {
            self.reset_seq = version.seq();
            self.stream_links.iter().for_each(|&link| outbox.respond(link, create_reset(through, version)));
        }
    }

    /// Sends a step's responses for links with grants through the machine, so that each notice of an expired grant
    /// precedes the later events. The replies of committed mutations, and their shapes, wait for nothing.
    pub fn forward_responses(&self, outbox: &mut Outbox) {
        if self.checked_links.is_empty() {
            return;
        }
        let mut outputs = Vec::new();
        for output in outbox.drain() {
            match output {
                Output::Link(_, LinkResponse::Reply { cursor: Some(_), .. } | LinkResponse::Shapes(_)) => {
                    outputs.push(output)
                }
                Output::Link(link, response) if self.checked_links.contains(&link) => {
                    match outputs.last_mut() {
                        Some(Output::Subscriptions(SubscriptionsInput::Forward(responses))) => {
                            responses.push((link, response))
                        }
                        _ => outputs
                            .push(Output::Subscriptions(SubscriptionsInput::Forward(vec![(link, response)]))),
                    }
                }
                output => outputs.push(output),
            }
        }
        outputs.into_iter().for_each(|output| outbox.push(output));
    }
}

fn create_reset(through: Seq, version: &Version) -> LinkResponse {
    let rules =
        version.catalog().rooms().map(|room| (room.address_name.to_string(), room.access.clone())).collect();
    LinkResponse::Access(AccessResponse::Reset { through, cursor: version.cursor(), rules })
}
