//! Standalone gateways: the loss of their nodes, their own loss, and listeners that stall or return at once.

use std::io::{BufRead, BufReader, Write};
use std::net::TcpStream;

use crate::support::*;

/// Injects a fault into each node in turn, and therefore into whichever ones the gateways use.
fn check_node_faults_go_unnoticed(
    setup: Setup,
    inject_fault: impl Fn(&mut Cluster<'_>, usize) -> Result<()>,
    repair_fault: impl Fn(&mut Cluster<'_>, usize) -> Result<()>,
) {
    let summary = Setup { gateway_count: 2, ..setup }.run_under_load(async |cluster, _| {
        cluster.client = cluster.connect_to_gateways(&[0]);
        let mut listener = Listener::join(&cluster.client).await;
        let mut state = cluster.client.watch_state();
        state.mark_unchanged();
        for index in ALL_NODES {
            inject_fault(cluster, index)?;
            cluster.commit_increments().await;
            listener.expect_events_through(cluster.count).await;
            repair_fault(cluster, index)?;
            cluster.wait_until_ready()?;
        }
        assert!(!state.has_changed()?, "the client lost its connection");
        Ok(())
    });
    assert_eq!((summary.failed_write_count, summary.failed_read_count, summary.gap_count), (0, 0, 0));
}

#[test]
fn clients_of_a_gateway_do_not_notice_that_its_node_is_killed() {
    check_node_faults_go_unnoticed(
        Setup::default(),
        |cluster, index| cluster.kill_nodes(&[index]),
        |cluster, index| cluster.start_nodes(&[index]),
    );
}

#[test]
fn clients_of_a_gateway_do_not_notice_that_its_node_is_terminated() {
    check_node_faults_go_unnoticed(
        Setup::default(),
        |cluster, index| Ok(cluster.nodes_mut()[index].terminate(TIMEOUT).map(drop)?),
        |cluster, index| cluster.start_nodes(&[index]),
    );
}

#[test]
fn clients_of_a_gateway_do_not_notice_that_its_node_is_paused() {
    check_node_faults_go_unnoticed(
        Setup::default(),
        |cluster, index| Ok(cluster.nodes_mut()[index].pause()?),
        |cluster, index| Ok(cluster.nodes_mut()[index].resume()?),
    );
}

#[test]
fn clients_of_a_gateway_do_not_notice_that_its_node_is_cut_off_from_its_peers() {
    check_node_faults_go_unnoticed(
        Setup::with_proxies(),
        |cluster, index| {
            cluster.network().block_both_ways(&[index], &list_other_nodes(&[index]));
            cluster.wait_for_status(index, "to lose the majority", |status| !status.ready).map(drop)
        },
        |cluster, _| {
            cluster.network().heal_partitions();
            Ok(())
        },
    );
}

#[test]
fn all_clients_of_a_killed_gateway_resume_at_once_without_a_gap_or_an_election() {
    let setup = Setup { gateway_count: 2, has_slow_elections: true, ..Setup::default() };
    let summary = setup.run_under_load(async |cluster, _| {
        let mut listeners = Vec::new();
        for _ in 0..300 {
            let client = cluster.connect_to_gateways(&[0, 1]);
            listeners.push((Listener::join(&client).await, client));
        }
        let term = cluster.wait_for_status(0, "to be ready", |status| status.ready)?.term;
        for index in [0, 1] {
            cluster.gateways_mut()[index].kill()?;
            cluster.commit_increments().await;
            for (listener, _) in &mut listeners {
                listener.expect_events_through(cluster.count).await;
            }
            cluster.gateways_mut()[index].start()?;
            cluster.wait_until_ready()?;
        }
        assert_eq!(cluster.wait_for_status(0, "to be ready", |status| status.ready)?.term, term);
        Ok(())
    });
    assert_eq!(summary.gap_count, 0);
}

/// A Server-Sent Events stream of the room `bulk`, which reads its socket only when asked to.
struct BulkStream {
    reader: BufReader<chunked_transfer::Decoder<BufReader<TcpStream>>>,
    cursor: String,
}

impl BulkStream {
    fn open(cluster: &Cluster<'_>, cursor: &str) -> Result<Self> {
        let mut socket = TcpStream::connect(cluster.gateways()[0].address())?;
        socket.set_read_timeout(Some(TIMEOUT))?;
        write!(socket, "GET /v1/events?room=bulk&after={cursor} HTTP/1.1\r\nHost: test\r\n\r\n")?;
        let mut response = BufReader::new(socket);
        for header_line in (&mut response).lines() {
            if header_line?.is_empty() {
                break;
            }
        }
        Ok(Self {
            reader: BufReader::new(chunked_transfer::Decoder::new(response)),
            cursor: cursor.to_owned(),
        })
    }

    /// Reads the next message, which must have the data `expected`. Resumes if the gateway has closed.
    fn expect_message(&mut self, cluster: &Cluster<'_>, expected: &str) -> Result<()> {
        let mut event = String::new();
        loop {
            if self.reader.read_line(&mut event).unwrap_or(0) == 0 {
                (*self, event) = (Self::open(cluster, &self.cursor)?, String::new());
            } else if event.ends_with("\n\n") {
                assert!(!event.contains("event: gap"), "{event}");
                if let Some(rest) = event.strip_prefix("event: message\nid: ") {
                    assert!(rest.contains(expected), "expected another event after {}", self.cursor);
                    self.cursor = rest.lines().next().unwrap_or_default().to_owned();
                    return Ok(());
                }
                event.clear();
            }
        }
    }
}

#[cfg(target_os = "linux")]
#[test]
fn stalled_listeners_do_not_grow_a_gateway_and_later_miss_nothing() {
    const EVENT_BYTES: usize = 32 << 10;
    const EVENT_COUNT: usize = 128;
    const LISTENER_COUNT: usize = 200;
    const MAX_STALLED_COUNT: usize = LISTENER_COUNT * 9 / 10;
    Setup { gateway_count: 1, ..Setup::default() }.run_under_load(async |cluster, _| {
        let read_rss_bytes = |cluster: &Cluster<'_>| -> Result<usize> {
            let text =
                std::fs::read_to_string(format!("/proc/{}/statm", cluster.gateways()[0].pid().unwrap()))?;
            Ok(text.split(' ').nth(1).unwrap().parse::<usize>()? * rustix::param::page_size())
        };
        let cursor = cluster.client.query("getCount", encode_arguments(&json!({}))).await.cursor.unwrap();
        let streams = (0..LISTENER_COUNT).map(|_| BulkStream::open(cluster, &cursor.to_string()));
        let mut streams = streams.collect::<Result<Vec<_>>>()?;
        let get_label = |index: usize| format!("event {index}:");
        let mut rss_bytes = Vec::new();
        // In the first round all listeners read, which shows what the room's buffers cost by themselves.
        // The last round stalls more than a tenth, so that what they are owed dwarfs the allocator's noise.
        for (round, stalled_count) in [0, LISTENER_COUNT / 10, MAX_STALLED_COUNT].into_iter().enumerate() {
            for index in round * EVENT_COUNT..(round + 1) * EVENT_COUNT {
                let text = get_label(index) + &"x".repeat(EVENT_BYTES);
                call_mutation(&cluster.client, "emitBulk", json!({ "text": text })).await;
                for stream in &mut streams[stalled_count..] {
                    stream.expect_message(cluster, &get_label(index))?;
                }
            }
            rss_bytes.push(read_rss_bytes(cluster)?);
        }
        let owed_bytes = MAX_STALLED_COUNT * EVENT_COUNT * EVENT_BYTES;
        assert!(rss_bytes.iter().all(|&bytes| bytes < rss_bytes[0] + owed_bytes / 3), "{rss_bytes:?}");
        for (index, stream) in streams[..MAX_STALLED_COUNT].iter_mut().enumerate() {
            let first_index = if index < LISTENER_COUNT / 10 { EVENT_COUNT } else { 2 * EVENT_COUNT };
            (first_index..3 * EVENT_COUNT)
                .try_for_each(|index| stream.expect_message(cluster, &get_label(index)))?;
        }
        Ok(())
    });
}
