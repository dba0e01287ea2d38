//! Reads HTTP request bodies within their limits of size, time and memory.

use std::time::Duration;

use curlew_types::{CallError, SystemCode};
use http_body_util::BodyExt;
use hyper::body::{Body, Incoming};

use crate::input_pool::{InputPool, Reservation};
use crate::rate_limits::Caller;
use crate::validation::{check_limit, create_malformed_error};

pub(super) struct BodyReader {
    pool: InputPool,
    timeout: Duration,
}

/// A body, which counts against the pool until it is dropped.
pub(super) struct RequestBody {
    pub bytes: Vec<u8>,
    reservation: Reservation,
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
        Self { pool: InputPool::new(pool_bytes), timeout }
    }

    pub async fn read(
        &self,
        incoming: &mut IncomingBody,
        limit_bytes: usize,
        caller: Option<Caller>,
    ) -> Result<RequestBody, CallError> {
        let result =
            tokio::time::timeout(self.timeout, self.collect_frames(incoming, limit_bytes, caller)).await;
        result.map_err(|_| {
            create_malformed_error(format!("the body did not arrive within {:?}", self.timeout))
        })?
    }

    async fn collect_frames(
        &self,
        IncomingBody { incoming, is_consumed }: &mut IncomingBody,
        limit_bytes: usize,
        caller: Option<Caller>,
    ) -> Result<RequestBody, CallError> {
        let check_size = |size_bytes| check_limit("the body's size in bytes", size_bytes, limit_bytes);
        check_size(usize::try_from(incoming.size_hint().lower()).unwrap_or(usize::MAX))?;
        let mut body = RequestBody { bytes: Vec::new(), reservation: Reservation::default() };
        while let Some(frame) = incoming.frame().await {
            let frame =
                frame.map_err(|error| create_malformed_error(format!("cannot read the body: {error}")))?;
            let Some(data) = frame.data_ref() else { continue };
            check_size(body.bytes.len() + data.len())?;
            body.bytes.extend_from_slice(data);
            if !self.pool.resize(&mut body.reservation, body.bytes.len(), || caller.clone()) {
                let message = "too many large requests are in progress; retry";
                return Err(CallError::system(SystemCode::Overloaded, message));
            }
        }
        *is_consumed = true;
        Ok(body)
    }
}
