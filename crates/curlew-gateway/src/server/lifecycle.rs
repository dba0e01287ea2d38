//! How the server and its connections end.

use std::time::{Duration, Instant};

use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt};
use tokio::time::timeout;

/// How long a closing connection's input is read and discarded.
pub(super) const LINGER_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug)]
pub(super) enum Lifecycle {
    Serving,
    /// Requests in progress may finish until `deadline`.
    Stopping {
        deadline: Instant,
    },
}

/// Discards input for a while. A client that is still sending would otherwise get a reset instead of the
/// response.
pub(super) async fn close_gracefully(mut stream: impl AsyncRead + AsyncWrite + Unpin) {
    let close = async {
        stream.shutdown().await?;
        tokio::io::copy(&mut stream, &mut tokio::io::sink()).await
    };
    drop(timeout(LINGER_TIMEOUT, close).await);
}
