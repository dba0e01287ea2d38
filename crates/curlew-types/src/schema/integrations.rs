//! The declarations that connect an application to the outside: actions, endpoints, presence and rate limits.
//!
//! Each function of theirs is a *callback*: a procedure named `EXPORT.FUNCTION` that only the cluster itself calls.

use serde::{Deserialize, Serialize};

use super::procedure::declare_internal_procedure;
use super::types::NameMap;
use super::{Endpoint, Name, Procedure, ProcedureKind};
use crate::limits::{
    DEFAULT_ACTION_CONCURRENCY, DEFAULT_ACTION_CONCURRENCY_PER_ORIGIN, DEFAULT_ACTION_TIMEOUT_MS,
    DEFAULT_PRESENCE_GRACE_MS,
};

/// What an export declares beyond a table, a room, a procedure or a task.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub enum Integration {
    /// The task of the same name is an action.
    Action(ActionLimits),
    /// An `endpoint(...)`.
    Endpoint(Endpoint),
    /// A `presence(...)`.
    Presence(Presence),
    /// The mutation of the same name has a `rateLimit`.
    RateLimit(RateLimit),
}

/// The limits of an action's requests, as declared.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase", deny_unknown_fields)]
pub struct ActionLimits {
    pub(super) timeout_ms: Option<u64>,
    pub(super) concurrency: Option<u64>,
    pub(super) concurrency_per_origin: Option<u64>,
}

impl ActionLimits {
    /// Returns the time for one attempt.
    pub fn get_timeout_ms(&self) -> u64 {
        self.timeout_ms.unwrap_or(DEFAULT_ACTION_TIMEOUT_MS)
    }

    /// Returns the most requests that are in flight at once.
    pub fn get_concurrency(&self) -> usize {
        self.concurrency.unwrap_or(DEFAULT_ACTION_CONCURRENCY) as usize
    }

    /// Returns the most of those that go to one origin.
    pub fn get_concurrency_per_origin(&self) -> usize {
        // An origin that hangs must leave slots to the others.
        let count =
            self.concurrency_per_origin.or(self.concurrency.map(|count| (count - count.div_ceil(4)).max(1)));
        self.get_concurrency().min(count.unwrap_or(DEFAULT_ACTION_CONCURRENCY_PER_ORIGIN) as usize)
    }
}

/// Whose connections count as being online.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase", deny_unknown_fields)]
pub struct Presence {
    /// A token needs one of these roles, or any token counts if it is `None`.
    pub roles: Option<Vec<Name>>,
    pub(super) grace_ms: Option<u64>,
}

impl Presence {
    /// Returns how long a subject stays online without a connection.
    pub fn get_grace_ms(&self) -> u64 {
        self.grace_ms.unwrap_or(DEFAULT_PRESENCE_GRACE_MS)
    }

    /// Returns whether a connection whose token has `held_roles` counts.
    pub fn includes_roles(&self, held_roles: &[String]) -> bool {
        let is_held = |role: &Name| held_roles.iter().any(|held| **held == **role);
        self.roles.as_ref().is_none_or(|roles| roles.iter().any(is_held))
    }
}

/// How often one subject may call a mutation.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase", deny_unknown_fields)]
pub struct RateLimit {
    /// The calls in one window.
    pub count: u64,
    /// The length of the window that a subject's first call opens.
    pub window_ms: u64,
}

/// Which function of its declaration a callback is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CallbackKind {
    /// An action's `request`.
    ActionRequest,
    /// An action's `handler`.
    ActionHandler,
    /// An endpoint's `verify`.
    EndpointVerify,
    /// An endpoint's `handler`.
    EndpointHandler,
    /// A presence's `onOnline`.
    Online,
    /// A presence's `onOffline`.
    Offline,
}

impl CallbackKind {
    /// Returns the name of this callback of the export `owner`.
    pub fn format_name(self, owner: &str) -> String {
        let suffix = match self {
            Self::ActionRequest => "request",
            Self::ActionHandler | Self::EndpointHandler => "handler",
            Self::EndpointVerify => "verify",
            Self::Online => "onOnline",
            Self::Offline => "onOffline",
        };
        [owner, ".", suffix].concat()
    }
}

/// A function of an action, an endpoint or a presence.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Callback {
    /// The export that declares it.
    pub owner: Name,
    /// Which of that export's functions it is.
    pub kind: CallbackKind,
    /// The procedure that runs it.
    pub procedure: Procedure,
}

/// The integrations of a catalog, by export name, and the callbacks that follow from them.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(super) struct Integrations {
    pub declarations: NameMap<Integration>,
    pub callbacks: NameMap<Callback>,
}

impl From<NameMap<Integration>> for Integrations {
    fn from(declarations: NameMap<Integration>) -> Self {
        let mut callbacks = NameMap::default();
        for (owner, integration) in &declarations {
            for &(kind, procedure_kind) in integration.list_callbacks() {
                let procedure = declare_internal_procedure(&kind.format_name(owner), procedure_kind);
                callbacks.insert(procedure.name.clone(), Callback { owner: owner.clone(), kind, procedure });
            }
        }
        Self { declarations, callbacks }
    }
}

impl Integration {
    pub(super) fn list_callbacks(&self) -> &'static [(CallbackKind, ProcedureKind)] {
        use ProcedureKind::{Mutation, Query};
        match self {
            Self::Action(_) => {
                &[(CallbackKind::ActionRequest, Query), (CallbackKind::ActionHandler, Mutation)]
            }
            Self::Endpoint(_) => {
                &[(CallbackKind::EndpointVerify, Query), (CallbackKind::EndpointHandler, Mutation)]
            }
            Self::Presence(_) => &[(CallbackKind::Online, Mutation), (CallbackKind::Offline, Mutation)],
            Self::RateLimit(_) => &[],
        }
    }

    /// Returns what a deploy's description calls it, before the export's name.
    pub(super) fn get_description(&self) -> &'static str {
        match self {
            Self::Action(_) => "the request of action",
            Self::Endpoint(_) => "endpoint",
            Self::Presence(_) => "presence",
            Self::RateLimit(_) => "the rate limit of",
        }
    }
}
