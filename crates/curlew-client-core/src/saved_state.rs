//! What a client saves, and its format as a log. `docs/guide/kotlin.md` describes both.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use curlew_protocol::frame::ErrorBody;
use curlew_types::{CallError, CallResult, Cursor, Epoch, Payload, SessionId};
use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use xxhash_rust::xxh3::xxh3_64;

use crate::failure::convert_error_body;
use crate::{Reply, RequestId};

/// The first line of a log.
const LOG_HEADER: &str = "curlew client log 1\n";
/// The hexadecimal checksum and the space that start every other line.
const CHECKSUM_BYTES: usize = 17;

/// Everything that one client passes on to the next.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct SavedState {
    /// Who the last client was, or `None` before the first one.
    pub identity: Option<Identity>,
    /// The mutations that have not ended. Ids increase across sessions, so this is their order.
    pub mutations: BTreeMap<RequestId, SavedMutation>,
    /// The mutations that have ended, and whose outcomes the application has not read.
    pub outcomes: BTreeMap<RequestId, SavedOutcome>,
}

/// The user and the history to which a state belongs.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Identity {
    /// The option `subject`, or else the token's `sub`. It is `None` for an anonymous client.
    pub subject: Option<Arc<str>>,
    /// The epoch of the last `welcome`.
    pub epoch: Epoch,
    /// The `iss` of the tokens whose `sub` is `subject`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub issuer: Option<Arc<str>>,
    /// The subject of the last `welcome`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub cluster_subject: Option<Arc<str>>,
}

/// A mutation, with every field that its resends must repeat.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SavedMutation {
    /// The procedure.
    pub name: Arc<str>,
    /// Its arguments.
    #[serde(serialize_with = "serialize_payload", deserialize_with = "deserialize_payload")]
    pub args: Payload,
    /// How long each client retries it.
    pub timeout: Duration,
    /// It is `None` until the mutation is about to be sent.
    pub first_send: Option<FirstSend>,
    /// It was saved with a token of this issuer, which no node had accepted as the owner's.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub unproven_issuer: Option<Arc<str>>,
}

/// A mutation that has ended. It is never sent again.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SavedOutcome {
    /// The procedure.
    pub name: Arc<str>,
    /// Its arguments.
    #[serde(serialize_with = "serialize_payload", deserialize_with = "deserialize_payload")]
    pub args: Payload,
    /// Its result, or the data of `error`, which JSON would not keep exactly.
    #[serde(serialize_with = "serialize_payload", deserialize_with = "deserialize_payload")]
    value: Payload,
    error: Option<ErrorBody>,
    cursor: Option<Cursor>,
}

impl SavedOutcome {
    pub(crate) fn new(name: Arc<str>, args: Payload, result: CallResult, cursor: Option<Cursor>) -> Self {
        let (value, error) = match result {
            Ok(value) => (value, None),
            Err(mut error) => {
                (error.data.take().unwrap_or(Payload::NULL), Some(ErrorBody::new(error, false)))
            }
        };
        Self { name, args, value, error, cursor }
    }

    pub(crate) fn to_reply(&self) -> Reply {
        let result = match self.error.clone() {
            None => Ok(self.value.clone()),
            Some(error) => {
                let data = Some(self.value.clone()).filter(|data| *data != Payload::NULL);
                Err(CallError { data, ..convert_error_body(error) })
            }
        };
        Reply { result, cursor: self.cursor }
    }

    pub(crate) fn count_bytes(&self) -> usize {
        self.args.0.len() + self.value.0.len() + self.error.as_ref().map_or(0, |error| error.message.len())
    }
}

/// What a mutation's first send fixes.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct FirstSend {
    /// The session in which its id names it.
    pub session: SessionId,
    /// The epoch of the connection.
    pub epoch: Epoch,
    /// The estimated cluster time.
    pub time_ms: u64,
}

/// One change of a [`SavedState`]. Applying a sequence of them again changes nothing.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum StateChange {
    /// Replaces the identity.
    Identity(Identity),
    /// Replaces a mutation, or with `None` deletes it.
    Mutation(RequestId, Option<SavedMutation>),
    /// Replaces an outcome, or with `None` deletes it.
    Outcome(RequestId, Option<SavedOutcome>),
}

/// Why bytes are not a log.
#[derive(Debug, PartialEq, thiserror::Error)]
pub enum LogError {
    /// The first line is another.
    #[error("it does not start with {LOG_HEADER:?}, so it is corrupt or from a newer library")]
    UnknownFormat,
    /// A line that was confirmed as written is invalid.
    #[error("its line {0} is corrupt")]
    CorruptLine(usize),
}

impl SavedState {
    /// Applies `changes` in order.
    pub fn apply_changes(&mut self, changes: Vec<StateChange>) {
        for change in changes {
            match change {
                StateChange::Identity(identity) => self.identity = Some(identity),
                StateChange::Mutation(id, Some(mutation)) => drop(self.mutations.insert(id, mutation)),
                StateChange::Mutation(id, None) => drop(self.mutations.remove(&id)),
                StateChange::Outcome(id, Some(outcome)) => drop(self.outcomes.insert(id, outcome)),
                StateChange::Outcome(id, None) => drop(self.outcomes.remove(&id)),
            }
        }
    }

    /// Returns a new log of the state. It must be written atomically.
    pub fn encode_log(&self) -> Vec<u8> {
        let mutations =
            self.mutations.iter().map(|(&id, mutation)| StateChange::Mutation(id, Some(mutation.clone())));
        let outcomes =
            self.outcomes.iter().map(|(&id, outcome)| StateChange::Outcome(id, Some(outcome.clone())));
        let changes: Vec<_> = self
            .identity
            .clone()
            .map(StateChange::Identity)
            .into_iter()
            .chain(mutations)
            .chain(outcomes)
            .collect();
        [LOG_HEADER.as_bytes(), &Self::encode_line(&changes)].concat()
    }

    /// Returns what to append to a log for `changes`. An append that is cut short has none of them.
    pub fn encode_line(changes: &[StateChange]) -> Vec<u8> {
        let json = serde_json::to_vec(changes).expect("the changes have only types that JSON encodes");
        [format_checksum(&json).as_bytes(), &json, b"\n"].concat()
    }

    /// Reads a log. Only its last appended line may be torn, since each append is synced before the next.
    pub fn decode_log(log: &[u8]) -> Result<Self, LogError> {
        let body = log.strip_prefix(LOG_HEADER.as_bytes()).ok_or(LogError::UnknownFormat)?;
        let mut lines = body.trim_ascii_end().split(|&byte| byte == b'\n').enumerate().peekable();
        let mut state = Self::default();
        while let Some((index, line)) = lines.next() {
            let parts = line.split_at_checked(CHECKSUM_BYTES);
            let json = parts
                .filter(|(checksum, json)| *checksum == format_checksum(json).as_bytes())
                .map(|(_, json)| json);
            if json.is_none() && index > 0 && lines.peek().is_none() {
                break;
            }
            let changes = json.and_then(|json| serde_json::from_slice(json).ok());
            state.apply_changes(changes.ok_or(LogError::CorruptLine(index + 2))?);
        }
        Ok(state)
    }
}

fn format_checksum(json: &[u8]) -> String {
    format!("{:016x} ", xxh3_64(json))
}

fn serialize_payload<S: Serializer>(payload: &Payload, serializer: S) -> Result<S::Ok, S::Error> {
    serializer.serialize_str(&BASE64_STANDARD.encode(&payload.0))
}

fn deserialize_payload<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Payload, D::Error> {
    let bytes = BASE64_STANDARD.decode(String::deserialize(deserializer)?).map_err(D::Error::custom)?;
    curlew_types::msgpack::validate_value(&bytes).map_err(D::Error::custom)?;
    Ok(Payload(bytes.into()))
}
