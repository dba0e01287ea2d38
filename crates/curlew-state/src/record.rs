//! A record: the resolved effects of one call or task occurrence.
//!
//! A type whose name ends in `Of` holds its texts as `S`, so that a decoder can borrow them from the batch.

use std::ops::Deref;
use std::sync::Arc;

use curlew_types::{AddressGroup, CallId, CallResult, ClusterVersion, Seq, SessionCall, TableId};
use serde::{Deserialize, Serialize, Serializer};

use crate::tasks::{Task, TaskKey, TaskKeyOf};
use crate::{BuiltinTable, DeployStep, SizeLimit};

/// One entry of the global order. Applying it runs no user code, reads no clock and cannot fail.
#[derive(Clone, Debug, PartialEq)]
pub struct Record<'a> {
    /// Its sequence number.
    pub seq: Seq,
    /// Its cluster time, which is not before its predecessor's.
    pub time_ms: u64,
    /// What caused it.
    pub origin: Origin,
    /// The procedure's return value or error, or null if no procedure ran.
    pub result: CallResult,
    /// Its changes and events, in the order in which they were made.
    pub effects: Vec<Effect<'a>>,
}

/// A text of an origin, which is owned or borrowed.
pub trait Text: Deref<Target = str> + Serialize {}

impl<S: Deref<Target = str> + Serialize> Text for S {}

/// An origin that owns its texts.
pub type Origin = OriginOf<Arc<str>>;
/// A call's origin that owns its texts.
pub type CallOrigin = CallOriginOf<Arc<str>>;
/// An occurrence that owns its texts.
pub type TaskOccurrence = TaskOccurrenceOf<Arc<str>>;

/// What caused a [`Record`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum OriginOf<S> {
    /// A mutation or a deploy.
    Call(CallOriginOf<S>),
    /// An attempt at a task occurrence.
    Task(TaskOccurrenceOf<S>),
    /// The leader itself: time has passed, so that outcomes and events expire, or the size limit changes.
    Time,
    /// Every node is to hash the state that ends with this record, which is alone in its batch.
    VerifyMarker {
        /// The id of the verification.
        id: u128,
    },
    /// A deploy in progress advances. Only its last record answers its call.
    DeployStep,
}

/// Identifies a call, for admission and in its record.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
#[serde(from = "StoredCallOrigin<S>")]
pub struct CallOriginOf<S> {
    /// The caller's subject, which scopes `call_id`.
    pub subject: Option<S>,
    /// Without a subject, the address group that the outcome counts for. A retry may come from another.
    pub address_group: Option<AddressGroup>,
    /// The call's id.
    pub call_id: CallId,
    /// A session call's relation to the session's other calls.
    pub order: Option<SessionCall>,
    /// The cluster time at which the client first sent a session's call, or a gateway sent another.
    pub first_sent_ms: u64,
    /// The procedure's name.
    pub procedure: S,
    /// A hash of the procedure and its arguments, which tells a retry from a reuse of `call_id`.
    pub fingerprint: u128,
}

impl<S: Text> CallOriginOf<S> {
    /// Returns a copy that owns its texts.
    pub fn to_owned_origin(&self) -> CallOrigin {
        CallOrigin {
            subject: self.subject.as_deref().map(Arc::from),
            address_group: self.address_group,
            call_id: self.call_id.clone(),
            order: self.order,
            first_sent_ms: self.first_sent_ms,
            procedure: Arc::from(&*self.procedure),
            fingerprint: self.fingerprint,
        }
    }
}

/// The encoding of a [`CallOrigin`]'s subject and address group. Earlier formats stored an optional subject,
/// which has the encoding of the first two variants.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) enum StoredCaller<S> {
    Anonymous,
    Subject(S),
    AddressGroup(u8),
    Network(u8, u16),
}

impl<S> StoredCaller<S> {
    /// Returns the subject and the address group.
    pub(crate) fn into_parts(self) -> (Option<S>, Option<AddressGroup>) {
        match self {
            Self::Anonymous => (None, None),
            Self::Subject(subject) => (Some(subject), None),
            Self::AddressGroup(index) => (None, Some(AddressGroup { index, network: None })),
            Self::Network(index, network) => (None, Some(AddressGroup { index, network: Some(network) })),
        }
    }

    pub(crate) fn from_address_group(AddressGroup { index, network }: AddressGroup) -> Self {
        network.map_or(Self::AddressGroup(index), |network| Self::Network(index, network))
    }
}

type StoredCallOrigin<S> = (StoredCaller<S>, CallId, Option<SessionCall>, u64, S, u128);

impl<S> From<StoredCallOrigin<S>> for CallOriginOf<S> {
    fn from((caller, call_id, order, first_sent_ms, procedure, fingerprint): StoredCallOrigin<S>) -> Self {
        let (subject, address_group) = caller.into_parts();
        Self { subject, address_group, call_id, order, first_sent_ms, procedure, fingerprint }
    }
}

impl<T: Serialize> Serialize for CallOriginOf<T> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let Self { subject, address_group, call_id, order, first_sent_ms, procedure, fingerprint } = self;
        let caller = match (subject, address_group) {
            (Some(subject), _) => StoredCaller::Subject(subject),
            (None, Some(group)) => StoredCaller::from_address_group(*group),
            (None, None) => StoredCaller::Anonymous,
        };
        (caller, call_id, order, first_sent_ms, procedure, fingerprint).serialize(serializer)
    }
}

/// One attempt at one occurrence of a task.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TaskOccurrenceOf<S> {
    /// The scheduled task.
    pub key: TaskKeyOf<S>,
    /// The name of its handler.
    pub name: S,
    /// When the occurrence was due. It is the same in every attempt.
    pub due_ms: u64,
    /// The attempt's number, from 1.
    pub attempt: u32,
}

/// One change or event of a [`Record`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Effect<'a> {
    /// Writes or deletes a row. Each node derives the index changes.
    WriteRow {
        /// The table's id.
        table: TableId,
        /// The encoded primary key.
        #[serde(with = "serde_bytes")]
        key: &'a [u8],
        /// The encoded row, or `None` to delete it.
        #[serde(with = "serde_bytes", borrow)]
        row: Option<&'a [u8]>,
    },
    /// Raises the highest serial key that a table has held.
    AdvanceSerial {
        /// The table's id.
        table: TableId,
        /// The new highest key.
        serial: i64,
    },
    /// Emits an event.
    Emit {
        /// The room's address.
        room: &'a str,
        /// The event's name.
        name: &'a str,
        /// The event's data, as MessagePack.
        #[serde(with = "serde_bytes")]
        data: &'a [u8],
    },
    /// Replaces or removes a task.
    WriteTask {
        /// The task's key.
        key: TaskKey,
        /// The new task, or `None` to remove it.
        task: Option<Task>,
    },
    /// Replaces the application, drops what it no longer declares, and ends any deploy in progress.
    Deploy {
        /// The encoded catalog.
        #[serde(with = "serde_bytes")]
        catalog: &'a [u8],
        /// The bundle's JavaScript.
        code: &'a str,
        /// The bundle's source map.
        source_map: &'a str,
    },
    /// Starts, advances or cancels a deploy that must read stored rows.
    DeployStep(#[serde(borrow)] DeployStep<'a>),
    /// Refuses the tokens of a subject that were issued by the record's time.
    Revoke {
        /// The subject.
        subject: &'a str,
    },
    /// Replaces the size limit.
    SetSizeLimit(SizeLimit),
    /// Pauses or resumes a procedure or task.
    SetPaused {
        /// Its exported name.
        name: &'a str,
        /// Whether it is paused from now on.
        is_paused: bool,
    },
    /// Like [`Self::Revoke`], with a time that counts if it is later than the record's.
    RevokeThrough {
        /// The subject.
        subject: &'a str,
        /// The latest issue time that is refused.
        time_ms: u64,
    },
    /// Writes or deletes an entry of a built-in table.
    WriteBuiltinEntry {
        /// The table.
        table: BuiltinTable,
        /// The entry's key.
        #[serde(with = "serde_bytes")]
        key: &'a [u8],
        /// Its value, or `None` to delete it.
        #[serde(with = "serde_bytes", borrow)]
        value: Option<&'a [u8]>,
    },
    /// Raises the cluster version, unless it is that high already.
    RaiseClusterVersion(ClusterVersion),
}
