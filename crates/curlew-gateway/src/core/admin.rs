//! Admin requests. Each has a link of its own, so that a switch of nodes does not interrupt it.

use std::sync::Arc;
use std::time::Duration;

use curlew_protocol::admin::AdminRequest;
use curlew_protocol::link::{LinkRequest, LinkResponse, RequestId};
use curlew_types::limits::CALL_TIMEOUT_MS;
use curlew_types::{Auth, CallError, SystemCode};

use super::Core;
use super::bulk_targets::SessionStep;
use super::output::{DisconnectReason, LinkId, Output};
use crate::LinkTarget;
use crate::token::{check_expiry, read_expiry_ms};

const MAX_ADMIN_LINKS: usize = 64;
/// A request may take any time, but its node must keep sending statuses.
const ADMIN_SILENCE_TIMEOUT: Duration = Duration::from_millis(CALL_TIMEOUT_MS);

pub(super) struct AdminLink {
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

impl Core {
    /// Sends an admin's request, once. [`Output::AdminReply`] answers it.
    pub fn start_admin_request(
        &mut self,
        now: Duration,
        auth: Arc<Auth>,
        admin_request: AdminRequest,
    ) -> RequestId {
        let step = SessionStep::from_request(&admin_request);
        self.send_on_admin_link(now, step, read_expiry_ms(&auth), |id| LinkRequest::Admin {
            id,
            auth,
            request: admin_request,
        })
    }

    /// Asks whether the token of `auth` was revoked, even of a node that does not serve.
    /// [`Output::AdminReply`] answers it, without text.
    pub fn start_revocation_check(&mut self, now: Duration, auth: Arc<Auth>) -> RequestId {
        self.send_on_admin_link(now, None, read_expiry_ms(&auth), |id| LinkRequest::CheckRevocation {
            id,
            auth,
        })
    }

    fn send_on_admin_link(
        &mut self,
        now: Duration,
        step: Option<SessionStep>,
        token_expires_ms: Option<u64>,
        create_request: impl FnOnce(RequestId) -> LinkRequest,
    ) -> RequestId {
        self.now = now;
        let request = self.requests.allocate_id();
        let session_target = step.and_then(|step| self.bulk_targets.renew_target(now, step));
        let error = match session_target.or_else(|| self.upstream.get_admin_target(now)) {
            Some(target) if self.admin_links.len() < MAX_ADMIN_LINKS => {
                let (link, unsent) = (self.outputs.open_link(target.clone()), Some(create_request(request)));
                self.admin_links.insert(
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
                return request;
            }
            Some(_) => CallError::system(SystemCode::Overloaded, "too many admin requests are in progress"),
            None => DisconnectReason::Unreachable.to_error(),
        };
        self.outputs.push(Output::AdminReply { request, result: Err(error) });
        request
    }

    pub(super) fn handle_admin_response(&mut self, link: LinkId, response: LinkResponse) {
        if let LinkResponse::Admin { result, .. } = response {
            self.finish_admin_request(link, result);
        } else if let LinkResponse::RevocationChecked { result, .. } = response {
            self.finish_admin_request(link, result.map(|()| String::new()));
        } else if let Some(admin_link) = self.admin_links.get_mut(&link) {
            if let LinkResponse::Status(status) = &response
                && (admin_link.target == LinkTarget::Local || self.upstream.accepts_node(status))
                && let Some(request) = admin_link.unsent.take()
            {
                // The request needs no node that serves, so the process may not know the cluster time.
                if let Err(error) = check_expiry(admin_link.token_expires_ms, status.time_ms) {
                    return self.finish_admin_request(link, Err(error));
                }
                self.outputs.push(Output::Send { link, requests: vec![request] });
            }
            if let LinkResponse::AdminPart(text) = &response {
                admin_link.received_text.push_str(text);
            }
            self.renew_admin_link(self.now, link);
        }
    }

    /// Restarts the silence timeout of `link`, if it is an admin link whose request has been sent.
    pub(super) fn renew_admin_link(&mut self, now: Duration, link: LinkId) {
        if let Some(admin_link) =
            self.admin_links.get_mut(&link).filter(|admin_link| admin_link.unsent.is_none())
        {
            admin_link.heard_at = now;
        }
    }

    pub(super) fn expire_admin_links(&mut self) {
        let is_silent = |admin_link: &AdminLink| self.now >= admin_link.heard_at + ADMIN_SILENCE_TIMEOUT;
        let silent_links: Vec<_> = self
            .admin_links
            .iter()
            .filter(|(_, admin_link)| is_silent(admin_link))
            .map(|(&link, _)| link)
            .collect();
        for link in silent_links {
            self.fail_admin_request(link);
        }
    }

    pub(super) fn fail_admin_request(&mut self, link: LinkId) {
        let error = match self.admin_links.get(&link).is_some_and(|admin_link| admin_link.unsent.is_some()) {
            true => DisconnectReason::Unreachable.to_error(),
            false => CallError::system(
                SystemCode::OutcomeUnknown,
                "the link to the node was lost before it answered",
            ),
        };
        self.finish_admin_request(link, Err(error));
    }

    fn finish_admin_request(&mut self, link: LinkId, result: Result<String, CallError>) {
        if let Some(AdminLink { request, received_text, target, step, .. }) = self.admin_links.remove(&link) {
            let result =
                result.map(|text| if received_text.is_empty() { text } else { received_text + &text });
            if let (Some(step), Ok(response)) = (step, &result) {
                self.bulk_targets.record_response(self.now, step, target, response);
            }
            self.outputs.push(Output::Disconnect { link });
            self.outputs.push(Output::AdminReply { request, result });
        }
    }
}
