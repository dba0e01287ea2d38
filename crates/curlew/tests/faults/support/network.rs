//! TCP proxies between the nodes, which partition them without privileges.
//!
//! A blocked direction holds its bytes and its close, as a network that drops packets does. If the
//! connection is still open when the partition heals, they arrive late.

use std::collections::BTreeSet;
use std::io;
use std::net::{Ipv4Addr, SocketAddr};

use anyhow::Result;
use curlew_launcher::LocalCluster;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{ReadHalf, WriteHalf};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;

use super::{ALL_NODES, list_other_nodes};

/// A dialer's cleartext preamble is its magic, its version, and a last byte that gives its purpose.
const PREAMBLE_BYTES: usize = 11;
const GATEWAY_LINK_PURPOSE: u8 = 3;

/// What a proxied connection carries in one direction.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Flow {
    Peer {
        from: usize,
        to: usize,
    },
    /// A gateway learns addresses from whichever node serves it, so a proxy cannot tell whose link it is.
    GatewayLink,
}

type BlockedFlows = watch::Receiver<BTreeSet<Flow>>;

pub struct Network {
    blocked_flows: watch::Sender<BTreeSet<Flow>>,
}

impl Network {
    /// Gives each node its own proxy to every node, itself included, so that no real address is ever shared.
    pub async fn install(local: &mut LocalCluster) -> Result<Self> {
        let blocked_flows = watch::Sender::default();
        for (from, to) in ALL_NODES.into_iter().flat_map(|from| ALL_NODES.map(|to| (from, to))) {
            let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).await?;
            local.override_peer_address(from, to, listener.local_addr()?);
            let (address, blocked_flows) = (local.peer_address(to), blocked_flows.subscribe());
            tokio::spawn(async move {
                while let Ok((dialer, _)) = listener.accept().await {
                    tokio::spawn(proxy_connection(dialer, address, (from, to), blocked_flows.clone()));
                }
            });
        }
        Ok(Self { blocked_flows })
    }

    /// Blocks what `senders` send to `receivers` as peers.
    pub fn block_one_way(&self, senders: &[usize], receivers: &[usize]) {
        let flows = senders.iter().flat_map(|&from| receivers.iter().map(move |&to| Flow::Peer { from, to }));
        self.blocked_flows.send_modify(|blocked| blocked.extend(flows));
    }

    /// Blocks the peer traffic between `left` and `right`.
    pub fn block_both_ways(&self, left: &[usize], right: &[usize]) {
        self.block_one_way(left, right);
        self.block_one_way(right, left);
    }

    /// Confines every embedded gateway to its own node.
    pub fn block_gateway_links(&self) {
        self.blocked_flows.send_modify(|blocked| blocked.extend([Flow::GatewayLink]));
    }

    /// Cuts the nodes at `indexes`, and their gateways, off from the others.
    pub fn isolate_nodes(&self, indexes: &[usize]) {
        self.block_gateway_links();
        self.block_both_ways(indexes, &list_other_nodes(indexes));
    }

    /// Lets the nodes at `indexes` reach each other as peers.
    pub fn unblock_among(&self, indexes: &[usize]) {
        let is_among = |flow: &Flow| matches!(flow, Flow::Peer { from, to } if indexes.contains(from) && indexes.contains(to));
        self.blocked_flows.send_modify(|blocked| blocked.retain(|flow| !is_among(flow)));
    }

    pub fn heal_partitions(&self) {
        self.blocked_flows.send_modify(BTreeSet::clear);
    }
}

async fn proxy_connection(
    mut dialer: TcpStream,
    address: SocketAddr,
    (from, to): (usize, usize),
    blocked_flows: BlockedFlows,
) -> io::Result<()> {
    let mut preamble = [0; PREAMBLE_BYTES];
    dialer.read_exact(&mut preamble).await?;
    let [forward, backward] = match preamble {
        [.., GATEWAY_LINK_PURPOSE] => [Flow::GatewayLink; 2],
        _ => [Flow::Peer { from, to }, Flow::Peer { from: to, to: from }],
    };
    wait_until_unblocked(forward, &blocked_flows).await?;
    let mut acceptor = TcpStream::connect(address).await?;
    dialer.set_nodelay(true).and(acceptor.set_nodelay(true))?;
    acceptor.write_all(&preamble).await?;
    let ((dialer_reader, dialer_writer), (acceptor_reader, acceptor_writer)) =
        (dialer.split(), acceptor.split());
    let results = tokio::join!(
        forward_bytes(dialer_reader, acceptor_writer, forward, &blocked_flows),
        forward_bytes(acceptor_reader, dialer_writer, backward, &blocked_flows),
    );
    results.0.and(results.1)
}

async fn forward_bytes(
    mut reader: ReadHalf<'_>,
    mut writer: WriteHalf<'_>,
    flow: Flow,
    blocked_flows: &BlockedFlows,
) -> io::Result<()> {
    let mut buffer = vec![0; 64 << 10];
    loop {
        let size_bytes = reader.read(&mut buffer).await.unwrap_or(0);
        wait_until_unblocked(flow, blocked_flows).await?;
        if size_bytes == 0 {
            return writer.shutdown().await;
        }
        writer.write_all(&buffer[..size_bytes]).await?;
    }
}

async fn wait_until_unblocked(flow: Flow, blocked_flows: &BlockedFlows) -> io::Result<()> {
    blocked_flows
        .clone()
        .wait_for(|blocked| !blocked.contains(&flow))
        .await
        .map(drop)
        .map_err(io::Error::other)
}
