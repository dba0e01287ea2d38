//! Resolves a login service's host so that a silent address does not use up the timeout of every fetch.

use std::net::SocketAddr;

use curlew_egress::connect_to_any_address;
use reqwest::Url;
use reqwest::dns::{Addrs, Name, Resolve, Resolving};

/// The resolver for fetches of this URL.
pub(super) struct ProbingResolver(pub Url);

impl Resolve for ProbingResolver {
    fn resolve(&self, name: Name) -> Resolving {
        // Any other name is a proxy's, whose port is unknown here.
        let port = self.0.port_or_known_default().filter(|_| self.0.host_str() == Some(name.as_str()));
        Box::pin(async move {
            let mut addresses =
                Vec::from_iter(tokio::net::lookup_host((name.as_str(), port.unwrap_or(0))).await?);
            if port.is_some() {
                move_reachable_address_first(&mut addresses).await;
            }
            Ok(Box::new(addresses.into_iter()) as Addrs)
        })
    }
}

/// The HTTP client tries the addresses of one family in turn, and accepts no socket that is already connected.
async fn move_reachable_address_first(addresses: &mut [SocketAddr]) {
    if addresses.len() > 1
        && let Ok(reachable) = connect_to_any_address(addresses).await.and_then(|stream| stream.peer_addr())
    {
        addresses.sort_by_key(|address| *address != reachable);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn the_address_that_accepts_a_connection_comes_first() {
        let (socket, listener) =
            (tokio::net::TcpSocket::new_v4().unwrap(), std::net::TcpListener::bind("127.0.0.1:0").unwrap());
        socket.bind(([127, 0, 0, 1], 0).into()).unwrap();
        let (refusing, healthy) = (socket.local_addr().unwrap(), listener.local_addr().unwrap());
        let mut addresses = [refusing, refusing, healthy];
        move_reachable_address_first(&mut addresses).await;
        assert_eq!(addresses, [healthy, refusing, refusing]);
    }
}
