//! Admin requests. Each has a link of its own, so that a switch of nodes does not interrupt it.

use std::collections::BTreeMap;
use std::time::Duration;

use curlew_protocol::admin::{AdminRequest, TableRequest};
use curlew_protocol::link::{LinkRequest, LinkResponse, RequestId};
use curlew_types::limits::CALL_TIMEOUT_MS;
use curlew_types::{CallError, SystemCode};

use super::bulk_targets::{BulkTargets, SessionStep};
use super::output::{DisconnectReason, LinkId, Output, OutputQueue};
use super::upstream::{Upstream, is_excluded_node};
use crate::LinkTarget;
use crate::token::check_expiry;

const MAX_ADMIN_LINKS: usize = 64;
/// A request may take any time, but its node must keep sending statuses.
const ADMIN_SILENCE_TIMEOUT: Duration = Duration::from_millis(CALL_TIMEOUT_MS);

struct AdminLink {
    request: RequestId,
    heard_at: Duration,
    /// The request, until the node's first status shows its cluster and its time.
    unsent: Option<LinkRequest>,
    token_expires_ms: Option<u64>,
    /// The parts of the result that have arrived.
    received_text: String,
    target: LinkTarget,
    step: Option<SessionStep>,
}

#[derive(Default)]
pub(super) struct AdminLinks {
    links: BTreeMap<LinkId, AdminLink>,
    bulk_targets: BulkTargets,
}

impl AdminLinks {
    pub fn is_empty(&self) -> bool {
        self.links.is_empty()
    }

    pub fn contains(&self, link: LinkId) -> bool {
        self.links.contains_key(&link)
    }

    /// Opens a link for `message`, whose id is `request`.
    pub fn start_request(
        &mut self,
        now: Duration,
        request: RequestId,
        message: LinkRequest,
        upstream: &Upstream,
        outputs: &mut OutputQueue,
    ) {
        let (token_expires_ms, step) = match &message {
            LinkRequest::Admin { auth, request, .. } => {
                (auth.get_expiry_time_ms(), SessionStep::from_request(request))
            }
            LinkRequest::CheckRevocation { auth, .. } => (auth.get_expiry_time_ms(), None),
            _ => unreachable!("no other request has a link of its own"),
        };
        let session_target = step.and_then(|step| self.bulk_targets.renew_target(now, step));
        let error = match session_target.or_else(|| upstream.get_admin_target(now)) {
            Some(target) if self.links.len() < MAX_ADMIN_LINKS => {
                let (link, unsent) = (outputs.open_link(target.clone()), Some(message));
                self.links.insert(
                    link,
                    AdminLink {
                        request,
                        heard_at: now,
                        unsent,
                        token_expires_ms,
                        received_text: String::new(),
                        target,
                        step,
                    },
                );
                return;
            }
            Some(_) => CallError::system(SystemCode::Overloaded, "too many admin requests are in progress"),
            None => DisconnectReason::Unreachable.to_error(),
        };
        outputs.push(Output::AdminReply { request, result: Err(error) });
    }

    pub fn handle_response(
        &mut self,
        now: Duration,
        link: LinkId,
        response: LinkResponse,
        upstream: &Upstream,
        outputs: &mut OutputQueue,
    ) {
        if let LinkResponse::Admin { result, .. } = response {
            self.finish_request(now, link, result, outputs);
        } else if let LinkResponse::RevocationChecked { result, .. } = response {
            self.finish_request(now, link, result.map(|()| String::new()), outputs);
        } else if let Some(admin_link) = self.links.get_mut(&link) {
            if let LinkResponse::Status(status) = &response
                && (admin_link.target == LinkTarget::Local || upstream.accepts_node(status))
                && let Some(request) = admin_link.unsent.take()
            {
                // After a pause of this process, the status can precede the timer that ends the link.
                if now >= admin_link.heard_at + ADMIN_SILENCE_TIMEOUT {
                    let error = DisconnectReason::Unreachable.to_error();
                    return self.finish_request(now, link, Err(error), outputs);
                }
                // Only a recovery may reach a node of an epoch that the gateway has left.
                if admin_link.target != LinkTarget::Local
                    && !matches!(request, LinkRequest::Admin { request: AdminRequest::Recover { .. }, .. })
                    && let Some(reason) = upstream.explain_epoch_refusal(status)
                {
                    let error = CallError::system(SystemCode::Unavailable, reason);
                    return self.finish_request(now, link, Err(error), outputs);
                }
                if admin_link.target != LinkTarget::Local
                    && let LinkRequest::Admin { request: AdminRequest::Table(table_request), .. } = &request
                    && matches!(table_request, TableRequest::Open { local: true, .. })
                    && is_excluded_node(status)
                {
                    let message = format!(
                        "only {} answers, which is sealed, removed or shutting down; pass its own URL to read its data",
                        status.node.name
                    );
                    let error = CallError::system(SystemCode::FailedPrecondition, message);
                    return self.finish_request(now, link, Err(error), outputs);
                }
                // The request needs no node that serves, so the process may not know the cluster time.
                if let Err(error) = check_expiry(admin_link.token_expires_ms, status.time_ms) {
                    return self.finish_request(now, link, Err(error), outputs);
                }
                outputs.push(Output::Send { link, requests: vec![request] });
            }
            if let LinkResponse::AdminPart(text) = &response {
                admin_link.received_text.push_str(text);
            }
            self.renew_link(now, link);
        }
    }

    /// Restarts the silence timeout of `link`, if it is an admin link whose request has been sent.
    pub fn renew_link(&mut self, now: Duration, link: LinkId) {
        if let Some(admin_link) = self.links.get_mut(&link).filter(|admin_link| admin_link.unsent.is_none()) {
            admin_link.heard_at = now;
        }
    }

    pub fn expire_links(&mut self, now: Duration, outputs: &mut OutputQueue) {
        let is_silent = |admin_link: &AdminLink| now >= admin_link.heard_at + ADMIN_SILENCE_TIMEOUT;
        let silent_links: Vec<_> = self
            .links
            .iter()
            .filter(|(_, admin_link)| is_silent(admin_link))
            .map(|(&link, _)| link)
            .collect();
        for link in silent_links {
            self.fail_request(now, link, outputs);
        }
    }

    pub fn fail_request(&mut self, now: Duration, link: LinkId, outputs: &mut OutputQueue) {
        let error = match self.links.get(&link).is_some_and(|admin_link| admin_link.unsent.is_some()) {
            true => DisconnectReason::Unreachable.to_error(),
            false => CallError::system(
                SystemCode::OutcomeUnknown,
                "the link to the node was lost before it answered",
            ),
        };
        self.finish_request(now, link, Err(error), outputs);
    }

    fn finish_request(
        &mut self,
        now: Duration,
        link: LinkId,
        result: Result<String, CallError>,
        outputs: &mut OutputQueue,
    ) {
        if let Some(AdminLink { request, received_text, target, step, .. }) = self.links.remove(&link) {
            let result =
                result.map(|text| if received_text.is_empty() { text } else { received_text + &text });
            if let (Some(step), Ok(response)) = (step, &result) {
                self.bulk_targets.record_response(now, step, target, response);
            }
            outputs.push(Output::Disconnect { link });
            outputs.push(Output::AdminReply { request, result });
        }
    }
}
