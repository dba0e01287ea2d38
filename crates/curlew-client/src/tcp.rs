//! Opens a TCP connection to a host name, some of whose addresses may be silent.

use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use tokio::net::{TcpStream, lookup_host};

/// How long an address is tried alone, as in RFC 8305.
const ATTEMPT_DELAY: Duration = Duration::from_millis(250);

/// Starts at another address for each `attempt_index`, because a frozen node still accepts connections.
pub(crate) async fn connect_to_host(host: &str, port: u16, attempt_index: usize) -> io::Result<TcpStream> {
    race_addresses(lookup_host((host, port)).await?.collect(), attempt_index, TcpStream::connect).await
}

async fn race_addresses<Stream, Attempt: Future<Output = io::Result<Stream>>>(
    addresses: Vec<SocketAddr>,
    attempt_index: usize,
    connect: impl Fn(SocketAddr) -> Attempt,
) -> io::Result<Stream> {
    let (head, tail) = addresses.split_at(attempt_index.checked_rem(addresses.len()).unwrap_or(0));
    let (mut untried_addresses, mut attempts) = (tail.iter().chain(head), FuturesUnordered::new());
    let mut last_error = io::Error::other("the host name has no address");
    loop {
        if let Some(&address) = untried_addresses.next() {
            attempts.push(connect(address));
        }
        match tokio::time::timeout(ATTEMPT_DELAY, attempts.next()).await {
            Ok(Some(Ok(stream))) => return Ok(stream),
            Ok(Some(Err(error))) => last_error = error,
            Ok(None) => return Err(last_error),
            Err(_elapsed) => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SILENT_PORT: u16 = 0;
    const REFUSING_PORT: u16 = 1;

    /// Returns the port that accepted the connection.
    async fn race_ports(ports: &[u16], attempt_index: usize) -> io::Result<u16> {
        let addresses = ports.iter().map(|&port| ([127, 0, 0, 1], port).into()).collect();
        let race = race_addresses(addresses, attempt_index, |address| async move {
            match address.port() {
                SILENT_PORT => std::future::pending().await,
                REFUSING_PORT => Err(io::ErrorKind::ConnectionRefused.into()),
                port => Ok(port),
            }
        });
        tokio::time::timeout(Duration::from_secs(1), race).await?
    }

    #[tokio::test(start_paused = true)]
    async fn silent_and_refusing_addresses_are_skipped() {
        assert_eq!(race_ports(&[SILENT_PORT, REFUSING_PORT, SILENT_PORT, 7], 0).await.unwrap(), 7);
        assert_eq!(
            race_ports(&[REFUSING_PORT; 2], 0).await.unwrap_err().kind(),
            io::ErrorKind::ConnectionRefused
        );
        assert_eq!(race_ports(&[], 1).await.unwrap_err().kind(), io::ErrorKind::Other);
    }

    #[tokio::test(start_paused = true)]
    async fn each_attempt_starts_at_the_next_address() {
        for (attempt_index, expected) in [7, 8, 7].into_iter().enumerate() {
            assert_eq!(race_ports(&[7, 8], attempt_index).await.unwrap(), expected);
        }
    }
}
