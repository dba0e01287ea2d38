//! Paces the requests of each link, so that a backlog waits here and never overfills the link's queue.
//!
//! A link carries at most one window, and one more request, beyond the bytes that its node has confirmed.

use std::collections::{BTreeMap, VecDeque};

use curlew_protocol::access::AccessRequest;
use curlew_protocol::link::{LinkRequest, RequestId};
use curlew_protocol::watch_link::WatchRequest;
use curlew_types::Auth;

use super::output::{LinkId, Output};
use super::requests::measure_rooms;

/// How often a link asks for a confirmation within one window.
const CONFIRMATIONS_PER_WINDOW: u64 = 8;
/// What a request counts apart from its identity, arguments and rooms.
const FIXED_FIELD_BYTES: usize = 256;

#[derive(Default)]
struct Window {
    held: VecDeque<LinkRequest>,
    held_bytes: usize,
    /// The next three count from the start of the link.
    sent_bytes: u64,
    /// `sent_bytes` at the last `ConfirmReceipt`.
    announced_bytes: u64,
    confirmed_bytes: u64,
}

impl Window {
    fn has_capacity(&self, window_bytes: u64) -> bool {
        self.sent_bytes < self.confirmed_bytes + window_bytes
    }

    /// Returns the output for `requests`, which `sent_bytes` already counts.
    fn create_output(&mut self, link: LinkId, mut requests: Vec<LinkRequest>, window_bytes: u64) -> Output {
        if self.sent_bytes > self.announced_bytes + window_bytes / CONFIRMATIONS_PER_WINDOW {
            self.announced_bytes = self.sent_bytes;
            requests.push(LinkRequest::ConfirmReceipt { sent_bytes: self.sent_bytes });
        }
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
        let window = self.windows.entry(link).or_default();
        let mut is_open = window.held.is_empty();
        let must_wait = |request: &mut LinkRequest| {
            let size_bytes = measure_request(request);
            is_open &= window.sent_bytes < window.confirmed_bytes + self.window_bytes;
            match is_open {
                true => window.sent_bytes += size_bytes as u64,
                false => window.held_bytes += size_bytes,
            }
            !is_open && size_bytes > 0
        };
        window.held.extend(requests.extract_if(.., must_wait));
        (!requests.is_empty()).then(|| window.create_output(link, requests, self.window_bytes))
    }

    /// Handles the node's answer to a `ConfirmReceipt` on `link`.
    pub fn confirm_receipt(&mut self, link: LinkId, sent_bytes: u64) {
        self.windows.entry(link).and_modify(|window| window.confirmed_bytes = sent_bytes);
    }

    /// Removes the held requests for which one link has capacity again.
    pub fn release_requests(&mut self) -> Option<Output> {
        let window_bytes = self.window_bytes;
        let mut windows = self.windows.iter_mut();
        let (&link, window) =
            windows.find(|(_, window)| !window.held.is_empty() && window.has_capacity(window_bytes))?;
        let mut requests = Vec::new();
        while window.has_capacity(window_bytes)
            && let Some(request) = window.held.pop_front()
        {
            let size_bytes = measure_request(&request);
            window.held_bytes -= size_bytes;
            window.sent_bytes += size_bytes as u64;
            requests.push(request);
        }
        Some(window.create_output(link, requests, window_bytes))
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
        LinkRequest::Acknowledge { .. }
        | LinkRequest::ConfirmReceipt { .. }
        | LinkRequest::Echo
        | LinkRequest::Watch(WatchRequest::Acknowledge { .. })
        | LinkRequest::Probe { .. }
        | LinkRequest::RelayToLeader
        | LinkRequest::ReportLoad(_) => return 0,
        // An admin's request is alone on its link.
        LinkRequest::StartStream { .. } | LinkRequest::Admin { .. } => 0,
        LinkRequest::Subscribe { rooms, .. }
        | LinkRequest::Unsubscribe { rooms }
        | LinkRequest::ReadHistory { rooms, .. } => measure_rooms(rooms),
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
