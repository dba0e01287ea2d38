//! Opens the TCP connections of actions, within a range of descriptors and a time.

use std::error::Error;
use std::os::fd::AsRawFd;
use std::pin::Pin;
use std::task::{Context, Poll};
use std::time::Duration;

use hyper::Uri;
use hyper_util::client::legacy::connect::HttpConnector;
use hyper_util::rt::TokioIo;
use tokio::net::TcpStream;
use tower_service::Service;

use crate::resolver::GuardedResolver;

/// It is divided among a host's addresses, so that a silent one leaves time for the next.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(20);

#[derive(Clone)]
pub(crate) struct TcpConnector {
    connector: HttpConnector<GuardedResolver>,
    descriptor_limit: usize,
}

impl TcpConnector {
    pub fn new(resolver: GuardedResolver, descriptor_limit: usize) -> Self {
        let mut connector = HttpConnector::new_with_resolver(resolver);
        connector.enforce_http(false);
        connector.set_nodelay(true);
        connector.set_connect_timeout(Some(CONNECT_TIMEOUT));
        Self { connector, descriptor_limit }
    }
}

impl Service<Uri> for TcpConnector {
    type Response = TokioIo<TcpStream>;
    type Error = Box<dyn Error + Send + Sync>;
    type Future = Pin<Box<dyn Future<Output = Result<Self::Response, Self::Error>> + Send>>;

    fn poll_ready(&mut self, context: &mut Context<'_>) -> Poll<Result<(), Self::Error>> {
        self.connector.poll_ready(context).map_err(Into::into)
    }

    fn call(&mut self, uri: Uri) -> Self::Future {
        let (connecting, descriptor_limit) = (self.connector.call(uri), self.descriptor_limit);
        Box::pin(async move {
            let stream = connecting.await?;
            // Otherwise the kernel would still deliver a request after its attempt has ended and closed the socket.
            stream.inner().set_zero_linger()?;
            let is_in_range = (stream.inner().as_raw_fd() as usize) < descriptor_limit;
            if is_in_range { Ok(stream) } else { Err("the node is at its limit of open files".into()) }
        })
    }
}
