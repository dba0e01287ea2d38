//! The response body of `POST /v1/call/NAME`, which is also the body of every other HTTP error, and the age of a request.

use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use curlew_types::{CallResult, Cursor, Payload, Seq, inline};
use serde::{Deserialize, Serialize};

use crate::frame::ErrorBody;

/// The optional header with an attempt's send time, in Unix milliseconds on the gateway's clock.
pub const SENT_TIME_HEADER: &str = "Curlew-Sent-Ms";

/// The optional header that gives the body of an attempt with a [`SENT_TIME_HEADER`] further milliseconds to arrive.
/// It is at most the time for which the caller could still retry, so the attempt runs no later than a retry could.
pub const UPLOAD_TIME_HEADER: &str = "Curlew-Upload-Ms";

/// The optional header with which a caller states, as `true`, that no other attempt with its idempotency key may run.
pub const ONLY_ATTEMPT_HEADER: &str = "Curlew-Only-Attempt";

/// The `data` of the `unavailable` error that refuses a [`SENT_TIME_HEADER`].
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct SentTimeRefusal {
    /// The gateway's Unix time, with which the caller corrects its clock.
    pub gateway_time_ms: u64,
}

/// A time on both clocks. The monotonic one stands still while its machine is suspended, and the wall clock can be set back.
#[derive(Clone, Copy, Debug)]
pub struct ClockReading {
    /// The monotonic clock.
    pub monotonic: Instant,
    /// The wall clock.
    pub wall: SystemTime,
}

impl ClockReading {
    /// Reads the clocks.
    pub fn now() -> Self {
        Self { monotonic: Instant::now(), wall: SystemTime::now() }
    }

    /// Returns the time since `earlier` on the clock that has advanced more.
    pub fn duration_since(self, earlier: Self) -> Duration {
        let wall_duration = self.wall.duration_since(earlier.wall).unwrap_or_default();
        self.monotonic.duration_since(earlier.monotonic).max(wall_duration)
    }

    /// Returns the time since this reading.
    pub fn elapsed(self) -> Duration {
        Self::now().duration_since(self)
    }

    /// Returns the wall clock's Unix time.
    pub fn get_unix_time_ms(self) -> u64 {
        self.wall.duration_since(UNIX_EPOCH).unwrap_or_default().as_millis() as u64
    }
}

/// A call's result or error. [`Encoding::Json`](crate::Encoding::Json) encodes and decodes it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct CallResponse {
    /// The return value. Absent if there is an error.
    #[serde(default, skip_serializing_if = "Option::is_none", with = "inline::optional")]
    pub result: Option<Payload>,
    /// The error.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub error: Option<ErrorBody>,
    /// The call's record, or the prefix that a query read.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub seq: Option<Seq>,
    /// The cursor at the end of `seq`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub cursor: Option<Cursor>,
}

impl CallResponse {
    /// Creates the body for `result`. Only an admin sees an error's `admin_message`.
    pub fn new(result: CallResult, cursor: Option<Cursor>, is_admin: bool) -> Self {
        let (result, error) = match result {
            Ok(payload) => (Some(payload), None),
            Err(error) => (None, Some(ErrorBody::new(error, is_admin))),
        };
        Self { result, error, seq: cursor.map(|cursor| cursor.position.seq), cursor }
    }
}
