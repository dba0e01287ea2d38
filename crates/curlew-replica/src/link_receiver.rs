//! Sorts the requests of a gateway's link, on the thread that has read them.
//!
//! Mutations go to the executor and queries to the query queue, each as one batch. The router sees only the other
//! requests, the queries that must wait, and everything while the node does not serve.

use std::collections::HashSet;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use curlew_protocol::link::LinkRequest;
use curlew_queue::Caller;
use curlew_state::Version;
use curlew_types::ClusterVersion;
use parking_lot::{Mutex, RwLock};

use crate::call::choose_share;
use crate::query_worker::QueryRequest;
use crate::route::{Route, choose_call_route};
use crate::{
    ClockOffset, ExecutorInput, LinkId, Mutation, Outbox, Output, QueryQueue, ReceivedMutation, ReplyAddress,
    RouterInput,
};

/// The calls a second that a node takes one by one. A batch costs it a wake-up, two system calls and at least two
/// packets, however few calls it holds.
const UNBATCHED_CALLS_PER_S: f64 = 10_000.0;
/// Each further rate of this size adds one call to a batch, so the batches a second fall towards it as the load grows.
const BUSY_BATCHES_PER_S: f64 = 3_500.0;
/// A larger batch saves little, and delays callers that wait for their answers.
const MAX_CALLS_PER_BATCH: f64 = 32.0;
const MAX_BATCH_INTERVAL: Duration = Duration::from_millis(8);
/// With many callers, the interval grows to at least this between the two rates. Few of them await their last answer, so
/// it lowers nobody's throughput.
const MANY_CALLERS_INTERVAL: Duration = Duration::from_millis(2);
const MANY_CALLERS_RAMP_PER_S: Range<f64> = 1_000.0..3_000.0;
/// A node keeps the lower latency instead if its embedded gateway sends one call in this many. That interval saves a
/// third of the CPU time and doubles the latency, which pays only with as many clients as need standalone gateways.
const MAX_CALLS_PER_EMBEDDED_CALL: usize = 20;
/// There are many callers if the first calls of up to this many batches have over three quarters as many callers.
const MAX_SAMPLED_BATCH_COUNT: usize = 256;
/// Fewer batches count as this many, since one large batch says nothing about its callers.
const MIN_SAMPLED_BATCH_COUNT: usize = 16;
/// The shortest period over which traffic is measured.
const MIN_TRAFFIC_PERIOD: Duration = Duration::from_millis(50);

/// What the router last published of the node.
#[derive(Clone)]
pub(crate) struct ServingState {
    pub version: Version,
    pub clock: ClockOffset,
    pub is_leader: bool,
    /// Queries are served until then, which is in the past while the node is unavailable.
    pub available_until: Duration,
}

#[derive(Default)]
struct Traffic {
    started_at: Duration,
    call_count: usize,
    /// The part of `call_count` that the node's embedded gateway has sent.
    embedded_count: usize,
    /// The links that have sent calls. Never iterated, so its order cannot affect behaviour.
    links: HashSet<LinkId>,
    /// The callers of the first calls of the first `sampled_count` batches. Never iterated either.
    sampled_callers: HashSet<Caller>,
    sampled_count: usize,
    batch_interval: Duration,
}

/// The entry of one node for its links' requests. A clone shares it, and any thread may use it.
#[derive(Clone)]
pub struct LinkReceiver {
    /// `None` until the node knows the cluster's time.
    state: Arc<RwLock<Option<ServingState>>>,
    traffic: Arc<Mutex<Traffic>>,
    queries: QueryQueue,
}

impl LinkReceiver {
    pub(crate) fn new(queries: QueryQueue) -> Self {
        Self { state: Arc::default(), traffic: Arc::default(), queries }
    }

    /// Returns the queue that the node's [`QueryWorker`](crate::QueryWorker)s take their jobs from.
    pub fn get_query_queue(&self) -> &QueryQueue {
        &self.queries
    }

    /// Takes the next `requests` of `link`. Afterwards the caller runs a query worker until it has no job, or
    /// else calls [`QueryQueue::wake_worker`].
    pub fn receive_requests(
        &self,
        now: Duration,
        link: LinkId,
        requests: Vec<LinkRequest>,
        outbox: &mut Outbox,
    ) {
        let Some(ServingState { version, clock, is_leader, available_until }) = self.state.read().clone()
        else {
            return outbox.push(Output::Router(RouterInput::LinkRequests(link, requests)));
        };
        let (mut mutations, mut queries, mut others) = (Vec::new(), Vec::new(), Vec::new());
        let (mut routes, request_count) = (Vec::new(), requests.len());
        let catalog = version.catalog();
        for request in requests {
            let LinkRequest::Call { id, mut call } = request else {
                others.push(request);
                continue;
            };
            let address = ReplyAddress::new(link, id);
            match choose_call_route(&version, &call, false) {
                Route::Mutate if is_leader => {
                    let (address, share) =
                        (outbox.start_call(now, address, catalog, &call.name), choose_share(catalog, &call));
                    if mutations.is_empty() {
                        mutations.reserve_exact(request_count);
                        routes.reserve_exact(request_count);
                    }
                    // An untrusted gateway must not cause a record that an older node cannot read.
                    if version.get_cluster_version() < ClusterVersion::SECOND {
                        call.auth.set_network(None);
                    }
                    mutations.push(Mutation::from_call(call));
                    routes.push((share, address));
                }
                Route::Mutate => outbox.redirect(address, false),
                Route::Read if now <= available_until => {
                    let address = outbox.start_call(now, address, catalog, &call.name);
                    queries.push(QueryRequest::from_call(
                        address,
                        call,
                        version.clone(),
                        clock.to_time_ms(now),
                    ));
                }
                Route::Read | Route::Wait(_) | Route::Refuse(_) => {
                    others.push(LinkRequest::Call { id, call })
                }
            }
        }
        if let Some(auth) =
            mutations.first().map(|first| &first.auth).or(queries.first().map(|first| &first.auth))
        {
            self.count_batch(link, auth.get_caller(), mutations.len() + queries.len());
        }
        if !mutations.is_empty() {
            Mutation::prepare_batch(&mut mutations, &version, &self.queries.get_blamed_work());
            outbox.push(Output::Executor(ExecutorInput::Calls(ReceivedMutation::from_batch(
                now, mutations, routes,
            ))));
        }
        if !queries.is_empty() {
            self.queries.submit(now, queries, outbox);
        }
        if !others.is_empty() {
            outbox.push(Output::Router(RouterInput::LinkRequests(link, others)));
        }
    }

    /// Returns the current version, if the node serves.
    pub fn get_serving_version(&self, now: Duration) -> Option<Version> {
        self.state
            .read()
            .as_ref()
            .filter(|state| now <= state.available_until)
            .map(|state| state.version.clone())
    }

    /// Returns the cluster time at `now`, or 0 if the node does not know it.
    pub(crate) fn get_time_ms(&self, now: Duration) -> u64 {
        self.state.read().as_ref().map_or(0, |state| state.clock.to_time_ms(now))
    }

    pub(crate) fn publish_state(&self, state: Option<ServingState>) {
        // The previous version is dropped after the lock.
        let _previous = std::mem::replace(&mut *self.state.write(), state);
    }

    /// Notes that the node's embedded gateway has sent `requests`.
    pub fn count_embedded_calls(&self, requests: &[LinkRequest]) {
        let calls = requests.iter().filter(|request| matches!(request, LinkRequest::Call { .. }));
        self.traffic.lock().embedded_count += calls.count();
    }

    fn count_batch(&self, link: LinkId, first_caller: &Caller, call_count: usize) {
        let traffic = &mut *self.traffic.lock();
        traffic.call_count += call_count;
        traffic.links.insert(link);
        if traffic.sampled_count < MAX_SAMPLED_BATCH_COUNT {
            traffic.sampled_count += 1;
            traffic.sampled_callers.insert(first_caller.clone());
        }
    }

    /// Returns the time that links should leave between two batches, by the traffic since the last measurement.
    pub(crate) fn measure_batch_interval(&self, now: Duration) -> Duration {
        let traffic = &mut *self.traffic.lock();
        let period = now.saturating_sub(traffic.started_at);
        if period >= MIN_TRAFFIC_PERIOD {
            let calls_per_s = traffic.call_count as f64 / period.as_secs_f64();
            let has_many_callers = traffic.embedded_count * MAX_CALLS_PER_EMBEDDED_CALL < traffic.call_count
                && traffic.sampled_callers.len() * 4 > traffic.sampled_count.max(MIN_SAMPLED_BATCH_COUNT) * 3;
            let batch_interval = choose_batch_interval(calls_per_s, traffic.links.len(), has_many_callers);
            *traffic = Traffic { started_at: now, batch_interval, ..Traffic::default() };
        }
        traffic.batch_interval
    }
}

fn choose_batch_interval(calls_per_s: f64, link_count: usize, has_many_callers: bool) -> Duration {
    let Range { start, end } = MANY_CALLERS_RAMP_PER_S;
    let ramp_share =
        if has_many_callers { ((calls_per_s - start) / (end - start)).clamp(0.0, 1.0) } else { 0.0 };
    // A batch holds the call that started it, and those that arrived during the interval.
    let added_count =
        ((calls_per_s - UNBATCHED_CALLS_PER_S) / BUSY_BATCHES_PER_S).clamp(0.0, MAX_CALLS_PER_BATCH - 1.0);
    Duration::from_secs_f64(added_count * link_count as f64 / calls_per_s.max(1.0))
        .clamp(MANY_CALLERS_INTERVAL.mul_f64(ramp_share), MAX_BATCH_INTERVAL)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_moderate_load_is_batched_only_if_it_has_many_callers() {
        for (calls_per_s, caller_count, expected_ms) in
            [(5_000, 16, 0), (5_000, 5_000, 2), (2_000, 5_000, 1), (900, 5_000, 0)]
        {
            let receiver = LinkReceiver::new(QueryQueue::new(1));
            for index in 0..calls_per_s {
                receiver.count_batch(LinkId(1), &Some((index % caller_count).to_string().into()), 1);
            }
            assert_eq!(
                receiver.measure_batch_interval(Duration::from_secs(1)),
                Duration::from_millis(expected_ms)
            );
        }
    }

    #[test]
    fn a_moderate_load_is_not_batched_on_a_node_with_clients_of_its_own() {
        for (embedded_count, expected_ms) in [(10, 2), (1_000, 0)] {
            let receiver = LinkReceiver::new(QueryQueue::new(1));
            (0..5_000).for_each(|index| receiver.count_batch(LinkId(1), &Some(index.to_string().into()), 1));
            receiver.traffic.lock().embedded_count = embedded_count;
            assert_eq!(receiver.measure_batch_interval(Duration::from_secs(1)).as_millis(), expected_ms);
        }
    }

    #[test]
    fn batches_grow_with_the_load_up_to_a_size_and_an_interval() {
        let compute_interval_us =
            |calls_per_s, link_count| choose_batch_interval(calls_per_s, link_count, false).as_micros();
        assert_eq!([0.0, 5_000.0, 10_000.0].map(|rate| compute_interval_us(rate, 60)), [0; 3]);
        assert_eq!(compute_interval_us(45_000.0, 18), 4_000);
        assert_eq!(compute_interval_us(310_000.0, 20), 2_000);
        assert_eq!(compute_interval_us(45_000.0, 60), MAX_BATCH_INTERVAL.as_micros());
    }
}
