//! The origins of actions. They answer, fail or stay silent at random, and check each request as it leaves its node.

use std::collections::BTreeMap;

use curlew_replica::{IntegrationsInput, OutboundAttempt, Output};
use curlew_types::http::{AttemptOutcome, HttpResponse, find_header};
use curlew_types::internal_calls::ClaimId;

use crate::random::Draw;
use crate::world::{HostId, World};

/// The requests that have one body.
pub(crate) struct ReceivedRequests {
    pub idempotency_key: String,
    /// Each attempt, and whether it took effect.
    pub attempts: BTreeMap<ClaimId, bool>,
}

impl World {
    pub(super) fn send_to_origin(
        &mut self,
        host: HostId,
        OutboundAttempt { claim, request, timeout, .. }: OutboundAttempt,
    ) {
        assert!(
            self.checker.has_committed_claim(claim),
            "n{host} sent a request whose claim has not committed"
        );
        let (body, key) =
            (String::from_utf8_lossy(&request.body), find_header(&request.headers, "idempotency-key"));
        let idempotency_key = key.expect("a request has a key").to_owned();
        let requests = (self.origin_requests.entry(body.to_string()))
            .or_insert(ReceivedRequests { idempotency_key, attempts: BTreeMap::new() });
        assert_eq!(Some(&*requests.idempotency_key), key, "the order {body} is sent under a second key");
        let status = self.random.draw_item(&[200, 200, 200, 402, 503, 0]);
        assert!(
            requests.attempts.insert(claim, matches!(status, 200 | 0)).is_none(),
            "a claim is sent twice"
        );
        let (delay, outcome) = match status {
            0 => (timeout, AttemptOutcome::Unanswered("timeout".into())),
            _ => (
                self.random.draw_millis(1, 300),
                AttemptOutcome::Answered(HttpResponse { status, ..HttpResponse::default() }),
            ),
        };
        self.schedule_after(delay, move |world| {
            world.deliver_input(host, Output::Integrations(IntegrationsInput::AttemptEnded(claim, outcome)));
        });
    }
}
