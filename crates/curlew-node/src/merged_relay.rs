//! A follower's one link to the leader, which carries the mutations of all the gateway links that it relays.
//!
//! It is off unless `CURLEW_RELAY_MUTATIONS` is set. It spares the leader messages, and costs each mutation two
//! hops. See `journal/leader-links.md`.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use curlew_gateway::LinkSink;
use curlew_protocol::link::{LinkRequest, LinkResponse, RequestId};
use parking_lot::Mutex;

use crate::connector::{receive_messages, send_messages};
use crate::transport::{TransportConfig, dial_relayed_link};

const MERGE_INTERVAL: Duration = Duration::from_millis(2);
/// The high bits of a merged request's id are the index of its gateway link.
const INDEX_SHIFT: u32 = 48;

static RELAYS: Mutex<BTreeMap<String, Arc<MergedRelay>>> = Mutex::new(BTreeMap::new());

#[derive(Default)]
pub(crate) struct MergedRelay {
    sinks: Mutex<Vec<Arc<dyn LinkSink>>>,
    requests: Mutex<Vec<LinkRequest>>,
}

impl MergedRelay {
    /// Adds a gateway link to the relay to `address`, and returns that relay and the link's index in it.
    pub fn join(config: TransportConfig, address: String, sink: Arc<dyn LinkSink>) -> (Arc<Self>, usize) {
        let mut relays = RELAYS.lock();
        let relay = relays.entry(address.clone()).or_insert_with(|| {
            let relay = Arc::new(Self::default());
            let thread_relay = Arc::clone(&relay);
            std::thread::spawn(move || thread_relay.run_connection(&config, &address));
            relay
        });
        let mut sinks = relay.sinks.lock();
        sinks.push(sink);
        (Arc::clone(relay), sinks.len() - 1)
    }

    pub fn push_requests(&self, index: usize, requests: Vec<LinkRequest>) {
        self.requests.lock().extend(requests.into_iter().filter_map(|request| match request {
            LinkRequest::Call { id, call } => {
                Some(LinkRequest::Call { id: (index as RequestId) << INDEX_SHIFT | id, call })
            }
            _ => None,
        }));
    }

    fn run_connection(&self, config: &TransportConfig, address: &str) {
        if let Ok(connection) = dial_relayed_link(config, address) {
            let sender = connection.get_sender();
            std::thread::scope(|scope| {
                scope.spawn(|| {
                    while !sender.is_closed() {
                        std::thread::sleep(MERGE_INTERVAL);
                        let requests = std::mem::take(&mut *self.requests.lock());
                        send_messages(&sender, &requests);
                    }
                });
                receive_messages(connection, |responses| self.split_responses(responses));
            });
        }
        RELAYS.lock().remove(address);
        self.sinks.lock().iter().for_each(|sink| sink.close());
    }

    fn split_responses(&self, responses: Vec<LinkResponse>) {
        let sinks = self.sinks.lock().clone();
        let mut batches = vec![Vec::new(); sinks.len()];
        for mut response in responses {
            match &mut response {
                LinkResponse::Reply { id, .. }
                | LinkResponse::Redirect { id, .. }
                | LinkResponse::Parked { id } => {
                    let index = (*id >> INDEX_SHIFT) as usize;
                    *id &= (1 << INDEX_SHIFT) - 1;
                    batches[index].push(response);
                }
                LinkResponse::Status(status) => {
                    status.batch_interval_us *= 4;
                    batches.iter_mut().for_each(|batch| batch.push(response.clone()));
                }
                _ => {}
            }
        }
        sinks.iter().zip(batches).for_each(|(sink, batch)| sink.deliver(batch));
    }
}
