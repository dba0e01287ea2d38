//! Reads HTTP request bodies within their limits of size, time and memory.

use std::time::Duration;

use curlew_types::{CallError, SystemCode};
use http_body_util::BodyExt;
use hyper::body::{Body, Incoming};
use tokio::sync::{Semaphore, SemaphorePermit};

use crate::validation::{UNPOOLED_INPUT_BYTES, check_limit, create_malformed_error};

pub(super) struct BodyReader {
    /// The bytes that large bodies may hold together.
    pool: Semaphore,
    timeout: Duration,
}

/// A body, which counts against the pool until it is dropped.
pub(super) struct RequestBody<'a> {
    pub bytes: Vec<u8>,
    permits: Vec<SemaphorePermit<'a>>,
}

/// A request's body, and whether the connection has been read past it.
pub(super) struct IncomingBody {
    incoming: Incoming,
    pub is_consumed: bool,
}

impl IncomingBody {
    pub fn new(incoming: Incoming) -> Self {
        Self { is_consumed: incoming.is_end_stream(), incoming }
    }
}

impl BodyReader {
    pub fn new(pool_bytes: usize, timeout: Duration) -> Self {
        Self { pool: Semaphore::new(pool_bytes.min(Semaphore::MAX_PERMITS)), timeout }
    }

    pub async fn read(
        &self,
        incoming: &mut IncomingBody,
        limit_bytes: usize,
    ) -> Result<RequestBody<'_>, CallError> {
        let result = tokio::time::timeout(self.timeout, self.collect_frames(incoming, limit_bytes)).await;
        result.map_err(|_| {
            create_malformed_error(format!("the body did not arrive within {:?}", self.timeout))
        })?
    }

    async fn collect_frames(
        &self,
        IncomingBody { incoming, is_consumed }: &mut IncomingBody,
        limit_bytes: usize,
    ) -> Result<RequestBody<'_>, CallError> {
        let check_size = |size_bytes| check_limit("the body's size in bytes", size_bytes, limit_bytes);
        check_size(usize::try_from(incoming.size_hint().lower()).unwrap_or(usize::MAX))?;
        let mut body = RequestBody { bytes: Vec::new(), permits: Vec::new() };
        while let Some(frame) = incoming.frame().await {
            let frame =
                frame.map_err(|error| create_malformed_error(format!("cannot read the body: {error}")))?;
            let Some(data) = frame.data_ref() else { continue };
            check_size(body.bytes.len() + data.len())?;
            body.bytes.extend_from_slice(data);
            while body.bytes.len() > (body.permits.len() + 1) * UNPOOLED_INPUT_BYTES {
                body.permits.push(self.pool.try_acquire_many(UNPOOLED_INPUT_BYTES as u32).map_err(|_| {
                    CallError::system(
                        SystemCode::Overloaded,
                        "too many large requests are in progress; retry",
                    )
                })?);
            }
        }
        *is_consumed = true;
        Ok(body)
    }
}
