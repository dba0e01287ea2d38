//! Reads HTTP request bodies within their limits of size, time and memory, and bounds the memory of responses.

use std::time::Duration;

use bytes::Bytes;
use curlew_types::{CallError, SystemCode};
use http_body_util::BodyExt;
use hyper::Response;
use hyper::body::{Body, Incoming};
use tokio::time::{Instant, timeout_at};

use crate::input_pool::{InputPool, Reservation};
use crate::rate_limits::Caller;
use crate::validation::{check_limit, create_malformed_error};

/// A body that arrives at least this fast never times out. A slower one cannot hold its memory for long.
const MIN_BODY_BYTES_PER_S: u32 = 4 << 10;

pub(super) struct BodyReader {
    pub pool: InputPool,
    timeout: Duration,
}

/// A body, which counts against the pool until it is dropped.
pub(super) struct RequestBody {
    pub bytes: Vec<u8>,
    reservation: Reservation,
}

/// A response's body, which counts against its pool until the socket has accepted it.
struct ReservedBody {
    bytes: Bytes,
    _reservation: Reservation,
}

impl AsRef<[u8]> for ReservedBody {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

/// Counts `size_bytes` of a call's response against `pool`. The error is `outcome_unknown`, because the call has run.
pub(super) fn reserve_response_bytes(
    pool: &InputPool,
    size_bytes: usize,
    caller: Option<Caller>,
) -> Result<Reservation, CallError> {
    let mut reservation = Reservation::default();
    if !pool.resize(&mut reservation, size_bytes, || caller) {
        let message = format!(
            "the call has run, but its response of {size_bytes} bytes exceeds the caller's share of the memory for unread responses"
        );
        return Err(CallError::system(SystemCode::OutcomeUnknown, message));
    }
    Ok(reservation)
}

/// Counts the body of a call's `response` against `pool`.
pub(super) fn reserve_response(
    pool: &InputPool,
    response: Response<Bytes>,
    caller: Option<Caller>,
) -> Result<Response<Bytes>, CallError> {
    let reservation = reserve_response_bytes(pool, response.body().len(), caller)?;
    Ok(response.map(|bytes| Bytes::from_owner(ReservedBody { bytes, _reservation: reservation })))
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
        IncomingBody { incoming, is_consumed }: &mut IncomingBody,
        limit_bytes: usize,
        caller: Option<Caller>,
    ) -> Result<RequestBody, CallError> {
        let check_size = |size_bytes| check_limit("the body's size in bytes", size_bytes, limit_bytes);
        check_size(usize::try_from(incoming.size_hint().lower()).unwrap_or(usize::MAX))?;
        let mut body = RequestBody { bytes: Vec::new(), reservation: Reservation::default() };
        let mut deadline = Instant::now() + self.timeout;
        while let Some(frame) =
            timeout_at(deadline, incoming.frame()).await.map_err(|_| self.create_timeout_error())?
        {
            let frame =
                frame.map_err(|error| create_malformed_error(format!("cannot read the body: {error}")))?;
            let Some(data) = frame.data_ref() else { continue };
            check_size(body.bytes.len() + data.len())?;
            let allowance = Duration::from_secs(data.len() as u64) / MIN_BODY_BYTES_PER_S;
            deadline = (deadline + allowance).min(Instant::now() + self.timeout);
            if !self.pool.resize(&mut body.reservation, body.bytes.len() + data.len(), || caller.clone()) {
                let message = "too many large requests are in progress; retry";
                return Err(CallError::system(SystemCode::Overloaded, message));
            }
            body.bytes.extend_from_slice(data);
        }
        *is_consumed = true;
        Ok(body)
    }

    fn create_timeout_error(&self) -> CallError {
        create_malformed_error(format!(
            "the body fell {:?} behind a rate of {MIN_BODY_BYTES_PER_S} bytes a second",
            self.timeout
        ))
    }
}
