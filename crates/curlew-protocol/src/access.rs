//! The link messages by which a listener's access to a room is checked again after its join.
//!
//! Once it is in a room, a listener may get an event of record `s`
//! if its access held on any version at or after record `s - 1`. The gateway keeps that rule, and the node
//! tells it when a verdict may have changed. Each such notice precedes every event after its record.

use std::sync::Arc;

use curlew_types::{Access, Auth, CallError, Cursor, Position, RoomAddress, Seq};
use serde::{Deserialize, Serialize};

use crate::request_id::RequestId;

/// The most checks in one [`AccessRequest::Check`].
pub const MAX_CHECKS_PER_REQUEST: usize = 32;

/// Names one check, and the watch that it may start. The gateway never reuses one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct GrantId(pub u64);

/// Asks whether a listener may stay in a room.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct AccessCheck {
    /// The id under which the node watches what the rule reads.
    pub grant: GrantId,
    /// The listener.
    pub auth: Arc<Auth>,
    /// The room.
    pub room: RoomAddress,
    /// The earlier verdicts cover the events through this position.
    pub through: Position,
    /// The state that [`AccessVerdict::Searching`] returned, if that was the last verdict.
    pub search: Option<WithdrawalSearch>,
    /// The position at which the room is [paused](crate::permits), if it is.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub missing_after: Option<Position>,
    /// Whether the listener must read the history, which needs the permits of all its rooms at once.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_for_history: bool,
}

/// The state of the search for the record that withdrew a listener's access.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct WithdrawalSearch {
    /// The earliest record whose state is known to refuse the listener.
    pub refused_seq: Seq,
    /// Whether the node knows no further state to test.
    pub is_finished: bool,
}

/// A gateway's message about access.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum AccessRequest {
    /// Runs the rooms' rules on the node's current version. Answered by [`AccessResponse::Checked`].
    Check {
        /// Echoed in the response.
        id: RequestId,
        /// The checks.
        checks: Vec<AccessCheck>,
        /// The checks are postponed unless the version includes this cursor.
        after: Cursor,
    },
    /// Ends the watches of these grants.
    Release(Vec<GrantId>),
}

/// A node's message about access.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum AccessResponse {
    /// Answers [`AccessRequest::Check`].
    Checked {
        /// The request's id.
        id: RequestId,
        /// A verdict for each check, in order.
        verdicts: Vec<AccessVerdict>,
    },
    /// The watches of these grants have ended. Each grant covers the events through its record.
    Expired(Vec<(GrantId, Seq)>),
    /// The rules may have changed, and every watch of the link has ended.
    Reset {
        /// The earlier verdicts cover the events through this record, or through the frontier if that is later.
        through: Seq,
        /// The node's version.
        cursor: Cursor,
        /// The name and the rule of each room of that version.
        rules: Vec<(String, Access)>,
    },
}

/// The result of an [`AccessCheck`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum AccessVerdict {
    /// Allowed until a `Reset`, because the rule read nothing.
    Allowed,
    /// Allowed until a `Reset`, or until `Expired` names the grant.
    Watched,
    /// Allowed for the events through this record. What the rule read may have changed already.
    AllowedThrough(Seq),
    /// Refused on the node's version, and allowed for the events through this position. Access was withdrawn no
    /// later than by this record. If that ends after the position, the node lacks the states between them.
    Refused(Position, Seq, CallError),
    /// Allowed for the events through this position. The request had no time left to find the withdrawal, so the
    /// gateway asks again.
    Searching(Position, WithdrawalSearch),
    /// The rule did not run. The gateway asks again later.
    Postponed,
    /// The rule gave no verdict. If the request had other checks, the gateway sends this one alone. Otherwise it ends
    /// the connection, so that its resume decides.
    Failed,
}

impl AccessResponse {
    /// Answers request `id` with the same `verdict` for each of its `check_count` checks.
    pub fn repeat_verdict(id: RequestId, verdict: AccessVerdict, check_count: usize) -> Self {
        Self::Checked { id, verdicts: vec![verdict; check_count] }
    }
}

/// Returns the Unix time from which the token of `auth` is refused, if its claims have an `exp`.
pub fn read_token_expiry_ms(auth: &Auth) -> Option<u64> {
    #[derive(Deserialize)]
    struct ExpiryClaim {
        exp: f64,
    }
    auth.claims.to_value::<ExpiryClaim>().ok().map(|claims| (claims.exp * 1000.0) as u64)
}
