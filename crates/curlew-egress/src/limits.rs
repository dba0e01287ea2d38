//! The limits that HTTP/1.1 and HTTP/2 connections share.

use std::time::Duration;

use curlew_types::limits::MAX_HTTP_HEAD_BYTES;

/// Below the 5 s after which common servers close an idle connection. A request that meets that close is uncertain.
pub(crate) const IDLE_CONNECTION_TIMEOUT: Duration = Duration::from_secs(4);
/// Bounds a connection's read buffer, and the unread bytes of one HTTP/2 stream.
pub(crate) const MAX_BUFFER_BYTES: usize = MAX_HTTP_HEAD_BYTES + (8 << 10);
