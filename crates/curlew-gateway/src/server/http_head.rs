//! Bounds the read buffer of an HTTP connection, which hyper grows and never shrinks.

use std::net::IpAddr;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};

use curlew_types::{CallError, SystemCode};
use hyper::header::{self, HeaderValue};
use parking_lot::Mutex;

use crate::input_pool::{InputPool, Reservation, UNPOOLED_INPUT_BYTES};
use crate::rate_limits::Caller;
use crate::response::{create_error_response, encode_head};

/// hyper doubles its buffer after each read that fills it, so this keeps the buffer of a body at 16 KiB.
pub(super) const MAX_READ_BYTES: usize = (16 << 10) - 1;
/// The memory for each byte of a large head: the buffer's doubled capacity, and the buffer that follows a parsed head.
const BYTES_PER_HEAD_BYTE: usize = 3;

/// Counts the largest head of one connection against the pool for HTTP input, for as long as the connection lasts.
pub(super) struct HeadMeter {
    pool: InputPool,
    /// The head has the token, so its caller is not yet known.
    caller: Caller,
    /// The bytes that were read since the last request was answered.
    head_bytes: AtomicUsize,
    is_in_request: AtomicBool,
    is_refused: AtomicBool,
    reservation: Mutex<Reservation>,
}

impl HeadMeter {
    pub fn new(pool: InputPool, address: IpAddr) -> Self {
        let (head_bytes, is_in_request, is_refused, reservation) = Default::default();
        Self {
            pool,
            caller: Caller::from_address(address),
            head_bytes,
            is_in_request,
            is_refused,
            reservation,
        }
    }

    /// Sets whether a request is being handled, so that reads are of its body, which has its own reservation.
    pub fn set_in_request(&self, is_in_request: bool) {
        self.is_in_request.store(is_in_request, Ordering::Relaxed);
        self.head_bytes.store(0, Ordering::Relaxed);
    }

    pub fn record_read(&self, byte_count: usize) {
        if !self.is_in_request.load(Ordering::Relaxed) {
            self.head_bytes.fetch_add(byte_count, Ordering::Relaxed);
        }
    }

    /// Returns whether the pool covers the head after one more read.
    pub fn reserve_read(&self) -> bool {
        let head_bytes = self.head_bytes.load(Ordering::Relaxed);
        if head_bytes < UNPOOLED_INPUT_BYTES {
            return true;
        }
        let (mut reservation, size_bytes) =
            (self.reservation.lock(), BYTES_PER_HEAD_BYTE * (head_bytes + MAX_READ_BYTES));
        let is_covered = size_bytes <= reservation.get_size_bytes()
            || self.pool.resize(&mut reservation, size_bytes, || Some(self.caller.clone()));
        self.is_refused.store(!is_covered, Ordering::Relaxed);
        is_covered
    }

    /// Returns the whole response to a head that the pool did not cover, if there was one. It ends the reservation, so
    /// hyper's buffer must have been dropped.
    pub fn take_refusal(&self) -> Option<Vec<u8>> {
        *self.reservation.lock() = Reservation::default();
        self.is_refused.load(Ordering::Relaxed).then(|| {
            let message = "too many requests with large headers are in progress; retry";
            let mut response = create_error_response(CallError::system(SystemCode::Overloaded, message));
            let body = std::mem::take(response.body_mut());
            response.headers_mut().insert(header::CONTENT_LENGTH, body.len().into());
            response.headers_mut().insert(header::CONNECTION, HeaderValue::from_static("close"));
            [&encode_head(&response)[..], &body].concat()
        })
    }
}
