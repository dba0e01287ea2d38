//! Holds the requests for which a link has no credits, so that a backlog waits here and never overfills the link's queue.

use std::collections::{BTreeMap, VecDeque};

use curlew_protocol::access::AccessRequest;
use curlew_protocol::flow_control::{Channel, SendWindow};
use curlew_protocol::link::{LinkRequest, RequestId};
use curlew_protocol::presence::PresenceChange;
use curlew_protocol::watch_link::WatchRequest;
use curlew_types::Auth;

use super::output::{LinkId, Output};
use super::presence::REPORT_CREDITS;
use super::requests::measure_rooms;

/// What a request counts apart from its identity, arguments and rooms.
const FIXED_FIELD_BYTES: usize = 256;

struct Window {
    credits: SendWindow,
    held: VecDeque<LinkRequest>,
    held_bytes: usize,
}

impl Window {
    /// Returns the output for `requests`, whose credits are spent.
    fn create_output(&mut self, link: LinkId, mut requests: Vec<LinkRequest>) -> Output {
        requests.extend(self.credits.take_spent_credits().map(LinkRequest::SpentCredits));
        Output::Send { link, requests }
    }
}

pub(super) struct RequestWindows {
    window_bytes: u64,
    windows: BTreeMap<LinkId, Window>,
}

impl RequestWindows {
    pub fn new(window_bytes: u64) -> Self {
        Self { window_bytes, windows: BTreeMap::new() }
    }

    /// Returns the size of the requests that wait for their links.
    pub fn get_held_bytes(&self) -> usize {
        self.windows.values().map(|window| window.held_bytes).sum()
    }

    /// Returns the part of `output` that may be carried out now, and holds the remaining requests.
    pub fn admit_output(&mut self, output: Output) -> Option<Output> {
        let Output::Send { link, mut requests } = output else {
            if let Output::Disconnect { link } = &output {
                self.windows.remove(link);
            }
            return Some(output);
        };
        let window = self.windows.entry(link).or_insert_with(|| Window {
            credits: SendWindow::new(Channel::Requests, self.window_bytes),
            held: VecDeque::new(),
            held_bytes: 0,
        });
        let mut is_open = window.held.is_empty();
        let must_wait = |request: &mut LinkRequest| {
            let size_bytes = measure_request(request);
            is_open &= window.credits.is_open();
            match is_open {
                true => window.credits.spend_credits(size_bytes as u64),
                false => window.held_bytes += size_bytes,
            }
            !is_open && size_bytes > 0
        };
        window.held.extend(requests.extract_if(.., must_wait));
        (!requests.is_empty()).then(|| window.create_output(link, requests))
    }

    pub fn restore_credits(&mut self, link: LinkId, size_bytes: u64) {
        self.windows.entry(link).and_modify(|window| window.credits.restore_credits(size_bytes));
    }

    /// Removes the held requests for which one link has capacity again.
    pub fn release_requests(&mut self) -> Option<Output> {
        let mut windows = self.windows.iter_mut();
        let (&link, window) =
            windows.find(|(_, window)| !window.held.is_empty() && window.credits.is_open())?;
        let mut requests = Vec::new();
        while window.credits.is_open()
            && let Some(request) = window.held.pop_front()
        {
            let size_bytes = measure_request(&request);
            window.held_bytes -= size_bytes;
            window.credits.spend_credits(size_bytes as u64);
            requests.push(request);
        }
        Some(window.create_output(link, requests))
    }

    /// Drops the held calls and authorizations whose answers nobody awaits any more.
    pub fn remove_abandoned(&mut self, is_pending: impl Fn(RequestId) -> bool) {
        for window in self.windows.values_mut() {
            window.held.retain(|request| match request {
                LinkRequest::Call { id, .. } | LinkRequest::Authorize { id, .. } if !is_pending(*id) => {
                    window.held_bytes -= measure_request(request);
                    false
                }
                _ => true,
            });
        }
    }
}

fn measure_auth(auth: &Auth) -> usize {
    auth.claims.0.len() + auth.roles.iter().map(|role| role.len()).sum::<usize>()
}

/// Returns about the encoded size of `request`, or 0 if it is a control message that overtakes the held ones.
fn measure_request(request: &LinkRequest) -> usize {
    let variable_bytes = match request {
        // They must not overtake their report.
        LinkRequest::SpentCredits(REPORT_CREDITS) => 0,
        LinkRequest::SpentCredits(_)
        | LinkRequest::ReturnedCredits(_)
        | LinkRequest::Probe { .. }
        | LinkRequest::RelayToLeader
        | LinkRequest::ReportLoad(_) => return 0,
        // An admin's request is alone on its link.
        LinkRequest::StartStream { .. } | LinkRequest::Admin { .. } => 0,
        LinkRequest::Subscribe { rooms, .. }
        | LinkRequest::Unsubscribe { rooms }
        | LinkRequest::ReadHistory { rooms, .. } => measure_rooms(rooms),
        LinkRequest::Presence(report) => {
            let measure_change = |(_, change): &(u8, PresenceChange)| match change {
                PresenceChange::Connected(auth) => {
                    measure_auth(auth) + auth.subject.as_deref().map_or(0, str::len)
                }
                PresenceChange::Disconnected(subject)
                | PresenceChange::Evicted(subject)
                | PresenceChange::Unverified(subject) => subject.len(),
            };
            report.changes.iter().map(measure_change).sum()
        }
        LinkRequest::Call { call, .. } => measure_auth(&call.auth) + call.arguments.payload.0.len(),
        LinkRequest::Authorize { auth, rooms, query, .. } => {
            let argument_bytes = query.as_ref().map_or(0, |(_, arguments)| arguments.payload.0.len());
            measure_auth(auth) + measure_rooms(rooms) + argument_bytes
        }
        LinkRequest::CheckRevocation { auth, .. } => measure_auth(auth),
        LinkRequest::Access(AccessRequest::Check { checks, .. }) => {
            checks.iter().map(|check| measure_auth(&check.auth) + check.room.len()).sum()
        }
        LinkRequest::Access(AccessRequest::Release(grants)) => size_of_val(&grants[..]),
        LinkRequest::Watch(WatchRequest::Start(watch)) => {
            measure_auth(&watch.auth) + watch.arguments.payload.0.len()
        }
        LinkRequest::Watch(WatchRequest::Stop(watches)) => size_of_val(&watches[..]),
    };
    FIXED_FIELD_BYTES + variable_bytes
}
