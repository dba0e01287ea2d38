//! The router's part of a restricted link's permits, which the subscription machine keeps.
//!
//! The router adds a room to such a link's stream only with an allowing verdict, so neither the timing of the stream's
//! messages nor its credits show the events of other rooms.

use curlew_protocol::link::{LinkResponse, RequestId};
use curlew_protocol::permits::PermitResponse;
use curlew_types::{ClusterVersion, RoomAddress};

use super::Router;
use crate::{AccessResults, LinkId, Outbox, Output, SubscriptionsInput};

impl Router {
    /// Starts to require permits of the restricted links. The gateways of the first cluster version cannot ask for any.
    pub(super) fn require_permits(&mut self, outbox: &mut Outbox) {
        if self.version.get_cluster_version() >= ClusterVersion::SECOND {
            self.streams.require_permits(outbox);
        }
    }

    pub(super) fn subscribe_rooms(
        &mut self,
        link: LinkId,
        id: RequestId,
        rooms: Vec<RoomAddress>,
        outbox: &mut Outbox,
    ) {
        if self.streams.needs_permits(link) {
            self.streams.send_frontier(link, outbox);
            // A check that was in progress at the last `Unsubscribe` may have left a permit.
            self.unsubscribe_rooms(link, rooms, outbox);
            outbox.respond(link, LinkResponse::Permit(PermitResponse::Required { id }));
        } else {
            self.streams.subscribe(link, id, rooms, outbox);
        }
    }

    pub(super) fn unsubscribe_rooms(&mut self, link: LinkId, rooms: Vec<RoomAddress>, outbox: &mut Outbox) {
        if !self.streams.needs_permits(link) {
            self.streams.unsubscribe(link, &rooms);
        } else if self.subscriptions.is_checked(link) {
            outbox.push(Output::Subscriptions(SubscriptionsInput::RemovePermits(link, rooms)));
        }
    }

    pub(super) fn handle_access_results(&mut self, results: AccessResults, outbox: &mut Outbox) {
        let link = results.address.link;
        let frontier = (self.streams.needs_permits(link) && self.subscriptions.is_checked(link))
            .then(|| self.streams.add_rooms(link, results.list_continued_rooms(), outbox));
        self.subscriptions.handle_access_results(results, frontier.flatten(), outbox);
    }
}
