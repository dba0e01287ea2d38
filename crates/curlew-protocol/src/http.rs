//! The response body of `POST /v1/call/NAME`, which is also the body of every other HTTP error.

use curlew_types::{CallResult, Cursor, Payload, Seq, inline};
use serde::{Deserialize, Serialize};

use crate::frame::ErrorBody;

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
