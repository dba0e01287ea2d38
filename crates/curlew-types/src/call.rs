//! The parts of a procedure call: who makes it, with what, and under which id.

use std::sync::{Arc, LazyLock};

use serde::{Deserialize, Serialize};

use crate::limits::ADDRESS_GROUP_COUNT;
use crate::{CallError, Payload, READER_ROLE, Seq, SessionId};

/// The role that every access rule allows.
pub const ADMIN_ROLE: &str = "admin";
const ADDRESS_GROUP_PREFIX: &str = "addresses ";
/// Precedes the [`AddressGroup::network`] in a label.
const NETWORK_SEPARATOR: char = '/';

/// The label of each address group, without a network.
static GROUP_LABELS: LazyLock<[Option<Arc<str>>; ADDRESS_GROUP_COUNT]> =
    LazyLock::new(|| std::array::from_fn(|index| Auth::from_address_group(index).address_group));

/// Where a call without a token comes from.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct AddressGroup {
    /// The index of the group.
    pub index: u8,
    /// From cluster version 2 on, a hash that tells the caller's address from most others of the group. It has too few
    /// bits to reveal that address.
    pub network: Option<u16>,
}

/// A procedure's return value, or its error.
pub type CallResult = Result<Payload, CallError>;

/// A caller's verified identity.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Auth {
    /// The token's subject, or `None` without a token and in tasks.
    pub subject: Option<Arc<str>>,
    /// The token's roles.
    pub roles: Vec<String>,
    /// All of the token's claims, as an object.
    pub claims: Payload,
    /// Without a token, the label of the group of addresses that share a node's capacity with the caller. That of
    /// a call may also name a network.
    pub address_group: Option<Arc<str>>,
}

impl Auth {
    /// The identity of a caller without a token.
    pub const ANONYMOUS: Self =
        Self { subject: None, roles: Vec::new(), claims: Payload::EMPTY_OBJECT, address_group: None };

    /// Returns the identity of the callers without a token in the address group `index`.
    pub fn from_address_group(index: usize) -> Self {
        Self { address_group: Some(format!("{ADDRESS_GROUP_PREFIX}{index}").into()), ..Self::ANONYMOUS }
    }

    /// Returns the `index` that [`Self::from_address_group`] was given, and the `network` of [`Self::set_network`].
    pub fn get_address_group(&self) -> Option<AddressGroup> {
        let mut numbers =
            self.address_group.as_deref()?.strip_prefix(ADDRESS_GROUP_PREFIX)?.split(NETWORK_SEPARATOR);
        let index = numbers.next()?.parse().ok()?;
        Some(AddressGroup { index, network: numbers.next().and_then(|network| network.parse().ok()) })
    }

    /// Sets the [`AddressGroup::network`] of this identity, if it has an address group.
    pub fn set_network(self: &mut Arc<Self>, network: Option<u16>) {
        if let Some(AddressGroup { index, .. }) =
            self.get_address_group().filter(|group| group.network != network)
        {
            Arc::make_mut(self).address_group = match network {
                Some(network) => {
                    Some(format!("{ADDRESS_GROUP_PREFIX}{index}{NETWORK_SEPARATOR}{network}").into())
                }
                None => Self::from_address_group(index.into()).address_group,
            };
        }
    }

    /// Returns the name under which the caller gets its share of a node's capacity. A group's networks have one name.
    pub fn get_caller(&self) -> &Option<Arc<str>> {
        if self.subject.is_some() {
            return &self.subject;
        }
        let group_label =
            self.get_address_group().and_then(|group| GROUP_LABELS.get(usize::from(group.index)));
        group_label.unwrap_or(&self.address_group)
    }

    /// Returns the Unix time at which the token was issued: its `iat_ms`, or else its `iat`, or else 0.
    pub fn get_issue_time_ms(&self) -> u64 {
        #[derive(Default, Deserialize)]
        struct IssueClaims {
            iat_ms: Option<f64>,
            iat: Option<f64>,
        }
        let IssueClaims { iat_ms, iat } = self.claims.to_value().unwrap_or_default();
        iat_ms.or(iat.map(|seconds| seconds * 1000.0)).unwrap_or(0.0) as u64
    }

    /// Returns the Unix time of the token's `exp`. A delegated identity has none, because its node checks each request.
    pub fn get_expiry_time_ms(&self) -> Option<u64> {
        #[derive(Deserialize)]
        struct ExpiryClaim {
            exp: f64,
        }
        self.claims.to_value::<ExpiryClaim>().ok().map(|claims| (claims.exp * 1000.0) as u64)
    }

    /// Fails with `token_revoked` if `get_revocation_time_ms` returns, for the caller's subject, a time by
    /// which its token was issued.
    #[inline]
    pub fn check_revocation(
        &self,
        get_revocation_time_ms: impl FnOnce(&str) -> Option<u64>,
    ) -> Result<(), CallError> {
        match self.subject.as_deref().and_then(get_revocation_time_ms) {
            Some(time_ms) if self.get_issue_time_ms() <= time_ms => Err(CallError::from_revocation()),
            _ => Ok(()),
        }
    }

    /// Returns whether the caller has the `admin` role.
    pub fn is_admin(&self) -> bool {
        self.roles.iter().any(|role| role == ADMIN_ROLE)
    }

    /// Returns whether the caller may read all data, as an admin or with [`READER_ROLE`].
    pub fn can_read_all(&self) -> bool {
        self.roles.iter().any(|role| role == ADMIN_ROLE || role == READER_ROLE)
    }
}

/// Says that the tokens of `subject` that were issued by `time_ms` are refused.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Revocation {
    /// The subject.
    pub subject: Arc<str>,
    /// The cluster time of the subject's last revocation.
    pub time_ms: u64,
    /// No event after this record may reach those tokens.
    pub seq: Seq,
}

/// The encoding that a value arrived in, which decides how `bigint` and `bytes` are spelled.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Dialect {
    /// Transcoded from JSON: a `bigint` is a decimal string, and `bytes` are a base64 string.
    Json,
    /// Sent as MessagePack: a `bigint` is the extension type or an integer.
    MessagePack,
    /// Produced by the interpreter or by validation: a `bigint` is the extension type only.
    Native,
}

/// A call's arguments, not yet validated.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Arguments {
    /// The value that the caller sent.
    pub payload: Payload,
    /// The encoding that the caller sent it in.
    pub dialect: Dialect,
}

/// Names a mutation, within its caller's subject, so that it commits at most once.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum CallId {
    /// Call `number` of a client's session.
    Session {
        /// The session.
        #[serde(with = "binary_session_id")]
        session: SessionId,
        /// The call's number, which increases within the session.
        number: u64,
    },
    /// The caller's idempotency key.
    Key(Arc<str>),
    /// A random id that a gateway made for a call without a key.
    Generated(u128),
}

impl std::fmt::Display for CallId {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self {
            Self::Session { session, number } => write!(formatter, "{session}:{number}"),
            Self::Key(key) => formatter.write_str(key),
            Self::Generated(id) => write!(formatter, "{id:032x}"),
        }
    }
}

/// Clients write a session id as text. Formatting and parsing that at every hop and in every record is slow.
mod binary_session_id {
    use serde::{Deserialize, Deserializer, Serialize, Serializer};

    use crate::SessionId;

    pub fn serialize<S: Serializer>(session: &SessionId, serializer: S) -> Result<S::Ok, S::Error> {
        session.0.to_le_bytes().serialize(serializer)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<SessionId, D::Error> {
        Deserialize::deserialize(deserializer).map(u128::from_le_bytes).map(SessionId)
    }
}

/// What a session's call says about the session's other calls.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SessionCall {
    /// The highest lower mutation number that the client still awaits, or 0. That call runs first.
    pub previous: u64,
    /// The lowest mutation number that the client still awaits. Outcomes below it are freed.
    pub lowest: u64,
}
