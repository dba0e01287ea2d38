//! The calls that the cluster makes to itself for actions, endpoints, presence and rate limits.
//!
//! They pass through the same queues as a client's calls. Their arguments and results are Rust values in a byte string.

use std::sync::Arc;

use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::http::{AttemptOutcome, OutboundRequest};
use crate::{ADMIN_ROLE, Arguments, Auth, CallError, Dialect, Name, Payload, SystemCode, TaskId};

/// A query that takes an [`InboundRequest`](crate::http::InboundRequest), runs its endpoint's `verify`, and returns
/// the name of that endpoint's handler. Any endpoint's `verify` callback does the same, in its own share of a node's time.
pub const VERIFY_REQUEST_PROCEDURE: &str = "$verifyRequest";
/// A query that returns the name and the [`Endpoint`](crate::Endpoint) of each endpoint.
pub const LIST_ENDPOINTS_PROCEDURE: &str = "$listEndpoints";
/// A mutation that takes [`ClaimArguments`], and claims an attempt at each occurrence that is still queued.
pub const CLAIM_ATTEMPTS_PROCEDURE: &str = "$claimAttempts";
/// A mutation that takes [`FinishArguments`]. Unlike an action's handler callback, it stores a final response for a
/// later run of the handler.
pub const FINISH_ATTEMPT_PROCEDURE: &str = "$finishAttempt";
/// A mutation that takes [`SetPresenceArguments`], and changes subjects' states without running a callback.
pub const SET_PRESENCE_PROCEDURE: &str = "$setPresence";
/// A mutation that removes the windows of rate limits that have ended.
pub const EXPIRE_RATE_WINDOWS_PROCEDURE: &str = "$expireRateWindows";

/// Marks the identity of the leader's own calls.
const LEADER_ROLE: &str = "curlew:leader";
/// Marks the identity under which a gateway forwards a request to an endpoint.
const ENDPOINT_ROLE: &str = "curlew:endpoint";

/// Names one claimed attempt.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ClaimId(pub [u8; 16]);

/// Names a queued occurrence of an action. Those of one action sort by the time at which they were queued.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct QueueKey(pub Bytes);

/// The arguments of [`CLAIM_ATTEMPTS_PROCEDURE`].
pub type ClaimArguments = Vec<(QueueKey, ClaimId)>;

/// The arguments of an action's request callback, which returns an optional [`BuiltRequest`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RequestArguments {
    /// Only to learn the origin.
    Queued(QueueKey),
    /// To send the request.
    Claimed(ClaimId),
}

/// The result of an action's request callback.
#[derive(Clone, Serialize, Deserialize)]
pub struct BuiltRequest {
    /// The scheme, host and port of the request's URL.
    pub origin: String,
    /// The request of a claimed attempt.
    pub request: Option<OutboundRequest>,
}

/// The arguments of an action's handler callback, and of [`FINISH_ATTEMPT_PROCEDURE`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FinishArguments {
    /// The action.
    pub action: TaskId,
    /// The attempt.
    pub claim: ClaimId,
    /// How it ended.
    pub outcome: AttemptOutcome,
}

/// The committed state of one subject under one presence's name.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SubjectState {
    /// The next callback is `onOnline`.
    Offline,
    /// The next callback is `onOffline`.
    Online,
    /// Either callback may be the next. It was online for a presence that a deploy has dropped, or a callback keeps failing.
    Undetermined,
}

/// A presence's export name, and a subject.
pub type SubjectKey = (Name, Arc<str>);

/// The arguments of a presence's callbacks.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PresenceArguments {
    /// The presence's export name.
    pub name: Name,
    /// The subject.
    pub subject: Arc<str>,
    /// Its new state.
    pub is_online: bool,
}

/// The arguments of [`SET_PRESENCE_PROCEDURE`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SetPresenceArguments {
    /// Changes one subject's state.
    Change(PresenceArguments),
    /// Makes the subject of this change, whose callback keeps failing, [`SubjectState::Undetermined`].
    MarkUndetermined(PresenceArguments),
    /// Passes on some subjects of dropped presences. The result is the next call's `start`, if any may remain.
    Transfer {
        /// The first stored key to consider.
        start: Bytes,
    },
}

#[derive(Serialize, Deserialize)]
struct Envelope {
    data: Bytes,
}

fn encode_data(value: &impl Serialize) -> Bytes {
    postcard::to_stdvec(value).expect("an internal value serializes into memory").into()
}

fn decode_data<T: DeserializeOwned>(data: Option<Bytes>) -> Result<T, CallError> {
    data.and_then(|data| postcard::from_bytes(&data).ok()).ok_or_else(|| {
        CallError::system(SystemCode::InvalidArguments, "the value of an internal call is malformed")
    })
}

/// Returns `value` as the arguments of an internal call.
pub fn encode_arguments(value: &impl Serialize) -> Arguments {
    let payload =
        Payload::from_value(&Envelope { data: encode_data(value) }).expect("bytes are a valid value");
    Arguments { payload, dialect: Dialect::MessagePack }
}

/// Reverses [`encode_arguments`].
pub fn decode_arguments<T: DeserializeOwned>(arguments: &Payload) -> Result<T, CallError> {
    decode_data(arguments.to_value().ok().map(|Envelope { data }| data))
}

/// Returns `value` as the result of an internal call.
pub fn encode_result(value: &impl Serialize) -> Payload {
    Payload::from_value(&encode_data(value)).expect("bytes are a valid value")
}

/// Reverses [`encode_result`].
pub fn decode_result<T: DeserializeOwned>(result: &Payload) -> Result<T, CallError> {
    decode_data(result.to_value().ok())
}

/// Every token has a subject, so no client has an identity with a role and without one.
impl Auth {
    /// Returns the identity of the leader's own calls.
    pub fn create_for_leader() -> Self {
        Self { roles: vec![ADMIN_ROLE.into(), LEADER_ROLE.into()], ..Self::ANONYMOUS }
    }

    /// Returns whether this is [`Self::create_for_leader`].
    pub fn is_leader(&self) -> bool {
        self.subject.is_none() && self.roles == [ADMIN_ROLE, LEADER_ROLE]
    }

    /// Returns the identity under which a gateway forwards this anonymous caller's request to an endpoint.
    pub fn to_endpoint_caller(&self) -> Self {
        Self {
            roles: vec![ENDPOINT_ROLE.into()],
            address_group: self.address_group.clone(),
            ..Self::ANONYMOUS
        }
    }

    /// Returns whether this is [`Self::to_endpoint_caller`].
    pub fn is_endpoint_caller(&self) -> bool {
        self.subject.is_none() && self.roles == [ENDPOINT_ROLE]
    }
}
