//! An HTTP client: single calls, which it retries on other gateways under their idempotency keys.

use std::cell::Cell;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use curlew_gateway::core::{Core, HttpCallOptions, Output};
use curlew_protocol::link::{Call, CallMode, RequestId};
use curlew_types::{Arguments, Auth, CallId, Cursor, Dialect, Epoch, ErrorOutcome, Payload};
use rand::Rng;

use super::create_auth;
use crate::application::{Mutation, QUERY_NAME};
use crate::check::{CallIndex, ReadFloor};
use crate::coverage::Path;
use crate::random::Draw;
use crate::world::{HostId, World, trace};

/// How long after its first attempt a call is retried. Idempotency keys are kept at least as long.
pub(crate) const RETRY_WINDOW: Duration = Duration::from_secs(4);

pub(crate) struct HttpClient {
    pub host: HostId,
    /// The cursor of the newest stored outcome that it has got.
    pub floor: ReadFloor,
    auth: Arc<Auth>,
}

fn create_key(call: CallIndex) -> CallId {
    CallId::Key(format!("key-{call}").into())
}

impl World {
    pub fn add_http_client(&mut self, role: &str) -> usize {
        let index = self.clients.http.len();
        let auth = create_auth(&format!("http-{index}"), role);
        self.clients.http.push(HttpClient { host: self.network.add_host(), floor: ReadFloor(None), auth });
        index
    }

    /// Sends a request. `check` gets its response whenever that arrives. `finish` gets what `check`
    /// returned, or `None` after `timeout` or a failed connection.
    pub(super) fn send_with_timeout<T: 'static>(
        &mut self,
        (client, gateway): (HostId, HostId),
        timeout: Duration,
        start: impl FnOnce(&mut Core, Duration) -> RequestId + 'static,
        check: impl FnOnce(&mut Self, Output) -> T + 'static,
        finish: impl FnOnce(&mut Self, Option<T>) + 'static,
    ) {
        self.clients.pending_request_count += 1;
        let finish = Rc::new(Cell::new(Some(finish)));
        let finish_once = move |world: &mut Self, result| {
            if let Some(finish) = finish.take() {
                world.clients.pending_request_count -= 1;
                finish(world, result);
            }
        };
        let finish_at_timeout = finish_once.clone();
        self.schedule_after(timeout, move |world| finish_at_timeout(world, None));
        self.send_request(client, gateway, start, move |world, response| {
            let result = response.map(|response| check(world, response));
            finish_once(world, result);
        });
    }

    /// Runs `retry` after a random delay, during which the request still counts as pending.
    pub fn retry_later(&mut self, retry: impl FnOnce(&mut Self) + 'static) {
        self.clients.pending_request_count += 1;
        let delay = self.draw_retry_delay();
        self.schedule_after(delay, move |world| {
            world.clients.pending_request_count -= 1;
            retry(world);
        });
    }

    fn create_call(
        &self,
        index: usize,
        (name, payload): (&str, Payload),
        call_id: CallId,
        after: Option<Cursor>,
    ) -> Call {
        Call {
            auth: Arc::clone(&self.clients.http[index].auth),
            name: name.into(),
            arguments: Arguments { payload, dialect: Dialect::Json },
            mode: CallMode::Any { call_id, after, fingerprint: 0, epoch: Epoch::default(), sent_ms: 0 },
            refusal: None,
        }
    }

    /// Calls the query. Without a cursor it must see everything that has committed anywhere.
    pub fn query_over_http(&mut self, index: usize, gateway: HostId, has_cursor: bool) {
        let client = &self.clients.http[index];
        let (host, after) = (client.host, client.floor.0.filter(|_| has_cursor));
        let floor = ReadFloor(after.or(self.checker.newest_cursor));
        let call_id = CallId::Generated(self.random.random());
        let call = self.create_call(index, (QUERY_NAME, Payload::EMPTY_OBJECT), call_id, after);
        let check = move |world: &mut Self, response| {
            let Output::CallReply { result, cursor, .. } = response else {
                unreachable!("it answers a call")
            };
            let is_unknown = result
                .as_ref()
                .is_err_and(|error| error.system_code() == Some(curlew_types::SystemCode::UnknownEpoch));
            world.checker.coverage.record_if(is_unknown, Path::UnknownEpochRefused);
            match after {
                Some(_) => world.checker.check_read(floor, Some(&result), cursor),
                None => world.checker.check_fresh_read(floor, Some(&result), cursor),
            }
        };
        let start = move |core: &mut Core, now| core.start_call(now, call);
        self.send_with_timeout((host, gateway), Duration::from_secs(1), start, check, |_, _| {});
    }

    /// Calls a mutation. One with an idempotency key is retried, sometimes even after it has succeeded.
    pub fn mutate_over_http(
        &mut self,
        index: usize,
        gateway: HostId,
        mutation: Mutation,
        has_key: bool,
    ) -> CallIndex {
        let call = self.checker.calls.add_call(mutation);
        let id = if has_key { create_key(call) } else { CallId::Generated(self.random.random()) };
        trace!(
            self,
            "http client {index} makes call {call} as {id:?}: {:?}",
            self.checker.calls.get_mutation(call)
        );
        self.checker.calls.set_id(call, id.clone());
        let request = self.create_call(index, self.checker.calls.get_mutation(call).encode(), id, None);
        let retry_until = if has_key { self.now + RETRY_WINDOW } else { Duration::ZERO };
        self.send_attempt(index, gateway, call, request, retry_until);
        call
    }

    /// Sends one more attempt of `call`, which client `index` made with an idempotency key.
    #[cfg(test)]
    pub fn retry_over_http(&mut self, index: usize, gateway: HostId, call: CallIndex) {
        let request =
            self.create_call(index, self.checker.calls.get_mutation(call).encode(), create_key(call), None);
        self.send_attempt(index, gateway, call, request, Duration::ZERO);
    }

    fn send_attempt(
        &mut self,
        index: usize,
        gateway: HostId,
        call: CallIndex,
        request: Call,
        retry_until: Duration,
    ) {
        let is_only_attempt = self.checker.calls.begin_attempt(call);
        let had_committed = self.checker.has_committed(call);
        self.checker.coverage.record_if(had_committed, Path::StoredOutcomeRetry);
        let attempt = request.clone();
        let options = HttpCallOptions { is_only_attempt, traceparent: None };
        let start = move |core: &mut Core, now| core.start_call_with_options(now, attempt, options);
        let check = move |world: &mut Self, response| {
            let Output::CallReply { result, cursor, .. } = response else {
                unreachable!("it answers a call")
            };
            trace!(world, "call {call} <- {}: {result:?} at {cursor:?}", world.servers[gateway].name);
            world.checker.check_mutation_reply(call, &result, cursor);
            // With a key, the outcome covers every attempt, and also one that is still in the network.
            if !is_only_attempt
                && result.as_ref().is_err_and(|error| error.outcome == ErrorOutcome::NotExecuted)
            {
                assert!(
                    !world.checker.has_committed(call),
                    "call {call} has committed, but its retry got {result:?}"
                );
                world.checker.calls.end_attempts(call);
            }
            if had_committed {
                world.checker.check_retry_reply(call, &result);
            }
            world.checker.raise_floor(&mut world.clients.http[index].floor, cursor);
            cursor.is_some()
        };
        let finish = move |world: &mut Self, has_outcome| {
            if world.now < retry_until && (has_outcome != Some(true) || world.random.random_bool(0.1)) {
                world.retry_later(move |world| {
                    if world.now < retry_until {
                        let gateway = world.draw_endpoint();
                        world.send_attempt(index, gateway, call, request, retry_until);
                    }
                });
            }
        };
        let timeout = self.random.draw_millis(100, 1500);
        self.send_with_timeout((self.clients.http[index].host, gateway), timeout, start, check, finish);
    }
}
