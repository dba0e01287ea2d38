//! The groups of calls among which a queue divides time.

use std::hash::BuildHasher;
use std::sync::{Arc, LazyLock};

use hashbrown::DefaultHashBuilder;

/// A subject, or a group of addresses without a token.
pub type Caller = Option<Arc<str>>;

/// The calls that together get one equal share of the time.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Share {
    /// An admin's built-in commands, such as a deploy. They go ahead of every other share.
    Commands,
    /// Admins' calls of this procedure.
    AdminCalls(Arc<str>),
    /// Other callers' calls of this procedure.
    Calls(Arc<str>),
    /// Checks of access to rooms.
    Joins,
    /// Calls of any name that the application lacks, so that inventing names gains a caller no time.
    UnknownProcedures,
}

impl Share {
    /// Returns whether its calls go ahead of all others.
    pub fn is_urgent(&self) -> bool {
        matches!(self, Self::Commands)
    }
}

/// The hashes by which a queue tells shares and callers apart. Their seed is random, and two with one hash would
/// only divide one part of the time.
#[derive(Clone, Copy, Debug, Default)]
pub struct FlowIds {
    pub(crate) share: u64,
    pub(crate) caller: u64,
}

impl FlowIds {
    /// Hashes `share` and `caller`.
    pub fn new(share: &Share, caller: &Caller) -> Self {
        static HASH_BUILDER: LazyLock<DefaultHashBuilder> = LazyLock::new(DefaultHashBuilder::default);
        Self { share: HASH_BUILDER.hash_one(share), caller: HASH_BUILDER.hash_one(caller) }
    }
}

/// What a [`FairQueue`] holds. No result may change while it is queued.
pub trait FlowItem {
    /// Returns the hashes of its share and its caller.
    fn get_flow_ids(&self) -> FlowIds;
    /// Returns its size.
    fn get_size_bytes(&self) -> usize;
    /// Returns whether it goes ahead of every share.
    fn is_urgent(&self) -> bool;
}
