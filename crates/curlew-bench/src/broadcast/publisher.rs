//! Sends the schedule's events in an open loop: to Curlew as mutations, or to the peer's processes.

use std::net::SocketAddr;

use base64::prelude::{BASE64_STANDARD, Engine};
use curlew_types::{ADMIN_ROLE, ErrorOutcome, Seq};
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use serde::{Deserialize, Serialize};
use tokio::io::AsyncWriteExt;
use tokio::net::TcpStream;

use super::schedule::{Announcement, EventIndex, Schedule};
use super::worker::ListenSetup;
use crate::app::encode_arguments;
use crate::clock::SendTimer;
use crate::cluster::{ClusterAccess, require_success};
use crate::measure::WriteMetrics;
use crate::worker::calls::is_caused_by_fault;
use crate::{BenchError, Clock};

/// Where the events are sent.
#[allow(clippy::large_enum_variant, reason = "a run has one")]
pub enum Destination {
    /// A cluster, over one session, which commits its mutations in the order in which they were sent.
    Cluster(ClusterAccess),
    /// Each of the peer's processes, as lines of a room and the event's data in base64.
    Peer(Vec<SocketAddr>),
}

/// What the publisher was told about an event.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum PublishOutcome {
    Committed(Seq),
    /// The peer got it. It confirms nothing.
    Sent,
    Refused,
    Unknown,
}

#[derive(Default)]
pub struct PublisherResults {
    /// By event index.
    pub outcomes: Vec<PublishOutcome>,
    pub writes: WriteMetrics,
}

#[derive(Serialize)]
#[serde(rename_all = "camelCase")]
struct AnnounceArguments {
    channel_id: u32,
    index: EventIndex,
    text: String,
}

struct Publisher {
    clock: Clock,
    timer: SendTimer,
    schedule: Schedule,
    start_us: u64,
    results: PublisherResults,
}

/// Sends every event, on a thread of its own so that the coordinator's work does not delay any.
pub async fn publish_events(
    clock: Clock,
    setup: ListenSetup,
    destination: Destination,
    start_us: u64,
) -> Result<PublisherResults, BenchError> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let (mut sender, receiver) = tokio::sync::oneshot::channel();
    let publish = async move {
        let (timer, schedule) = (SendTimer::new(clock)?, Schedule::new(&setup));
        let mut publisher = Publisher { clock, timer, schedule, start_us, results: Default::default() };
        match destination {
            Destination::Cluster(access) => publisher.send_mutations(&access).await?,
            Destination::Peer(addresses) => publisher.send_lines(&addresses, &setup).await?,
        }
        Ok(publisher.results)
    };
    std::thread::spawn(move || {
        runtime.block_on(async {
            tokio::select! {
                result = publish => drop(sender.send(result)),
                () = sender.closed() => {}
            }
        });
    });
    receiver.await.map_err(|_| BenchError::Worker("the publisher panicked".to_owned()))?
}

impl Publisher {
    /// Waits until the next event is due, and returns its room and data. Cancel-safe.
    async fn wait_for_event(&mut self, outcome: PublishOutcome) -> std::io::Result<(u32, Announcement)> {
        let index = self.results.outcomes.len();
        let event = self.schedule.events[index];
        self.timer.sleep_until(self.start_us + event.offset_us).await?;
        if event.is_measured() {
            self.results
                .writes
                .send_lags
                .record_duration(self.clock.read_us() - self.start_us - event.offset_us);
        }
        self.results.outcomes.push(outcome);
        Ok((event.room, self.schedule.build_announcement(index as EventIndex)))
    }

    fn has_unsent_events(&self) -> bool {
        self.results.outcomes.len() < self.schedule.events.len()
    }

    async fn send_mutations(&mut self, access: &ClusterAccess) -> Result<(), BenchError> {
        let client = access.connect_client("publisher", ADMIN_ROLE);
        let mut replies = FuturesUnordered::new();
        while self.has_unsent_events() || !replies.is_empty() {
            let has_unsent_events = self.has_unsent_events();
            let (index, reply) = tokio::select! {
                Some(answer) = replies.next() => answer,
                event = self.wait_for_event(PublishOutcome::Unknown), if has_unsent_events => {
                    let (channel_id, Announcement { index, text }) = event?;
                    let reply = client.mutate("announce", encode_arguments(&AnnounceArguments { channel_id, index, text }));
                    replies.push(async move { (index as usize, reply.await) });
                    continue;
                }
            };
            let outcome = match &reply.result {
                Err(error) if error.outcome == ErrorOutcome::Unknown => PublishOutcome::Unknown,
                Err(error) if is_caused_by_fault(error) => PublishOutcome::Refused,
                _ => PublishOutcome::Committed(require_success("announce", reply)?.1),
            };
            self.results.outcomes[index] = outcome;
            let (event, writes) = (self.schedule.events[index], &mut self.results.writes);
            match outcome {
                _ if !event.is_measured() => {}
                PublishOutcome::Committed(_) => {
                    writes.committed_count += 1;
                    writes.latencies.record_duration(self.clock.read_us() - self.start_us - event.offset_us);
                }
                _ => {
                    writes.failed_count += 1;
                    writes.latencies.record_failures(1);
                }
            }
        }
        Ok(())
    }

    async fn send_lines(&mut self, addresses: &[SocketAddr], setup: &ListenSetup) -> std::io::Result<()> {
        let mut streams =
            futures_util::future::try_join_all(addresses.iter().map(TcpStream::connect)).await?;
        streams.iter().try_for_each(|stream| stream.set_nodelay(true))?;
        while self.has_unsent_events() {
            let (room, announcement) = self.wait_for_event(PublishOutcome::Sent).await?;
            let mut data = Vec::new();
            setup
                .protocol
                .transport
                .get_encoding()
                .encode(&announcement, &mut data)
                .map_err(std::io::Error::other)?;
            let line = format!("{room} {}\n", BASE64_STANDARD.encode(data));
            for stream in &mut streams {
                stream.write_all(line.as_bytes()).await?;
            }
        }
        Ok(())
    }
}
