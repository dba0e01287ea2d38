//! The declarations that connect an application to the outside: actions, endpoints, presence and rate limits.
//!
//! Each function of theirs is a *callback*: a procedure named `EXPORT.FUNCTION` that only the cluster itself calls.

use serde::{Deserialize, Serialize};

use super::catalog::NameMap;
use super::validate::{Validation, require};
use super::{Access, Catalog, Endpoint, Field, Manifest, Name, Procedure, ProcedureKind, TaskId, Type};
use crate::limits::{
    DEFAULT_ACTION_CONCURRENCY, DEFAULT_ACTION_CONCURRENCY_PER_ORIGIN, DEFAULT_ACTION_TIMEOUT_MS,
    DEFAULT_PRESENCE_GRACE_MS, MAX_ACTION_CONCURRENCY, MAX_ACTION_TIMEOUT_MS, MAX_PRESENCE_DECLARATIONS,
    MAX_PRESENCE_GRACE_MS, MAX_RATE_LIMIT_WINDOW_MS,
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
    timeout_ms: Option<u64>,
    concurrency: Option<u64>,
    concurrency_per_origin: Option<u64>,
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
    grace_ms: Option<u64>,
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

/// Declares a procedure that takes [`encode_arguments`](crate::internal_calls::encode_arguments), and checks its
/// caller itself.
pub(super) fn declare_internal_procedure(name: &str, kind: ProcedureKind) -> Procedure {
    let args = Type::Object(vec![Field::new("data", Type::Bytes)]);
    Procedure { name: name.into(), kind, args, returns: None, access: Access::Public }
}

impl Integration {
    fn list_callbacks(&self) -> &'static [(CallbackKind, ProcedureKind)] {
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

impl Catalog {
    /// Returns whether the application declares any [`Integration`].
    #[inline]
    pub fn has_integrations(&self) -> bool {
        !self.integrations.declarations.is_empty()
    }

    /// Returns the integrations with their export names, in the manifest's order.
    pub fn list_integrations(&self) -> impl Iterator<Item = (&Name, &Integration)> {
        self.integrations.declarations.iter()
    }

    /// Returns the integration of the export `name`.
    #[inline]
    pub fn get_integration(&self, name: &str) -> Option<&Integration> {
        self.integrations.declarations.get(name)
    }

    /// Returns the limits of the task `id`, if it is an action.
    #[inline]
    pub fn get_action(&self, id: TaskId) -> Option<&ActionLimits> {
        let task = self.has_integrations().then(|| self.get_task_by_id(id))??;
        if let Integration::Action(limits) = self.get_integration(&task.name)? { Some(limits) } else { None }
    }

    /// Returns the presence declarations with their export names, in the manifest's order.
    pub fn list_presences(&self) -> impl Iterator<Item = (&Name, &Presence)> {
        self.list_integrations().filter_map(|(name, integration)| match integration {
            Integration::Presence(presence) => Some((name, presence)),
            _ => None,
        })
    }

    /// Returns the rate limit of the mutation `name`.
    #[inline]
    pub fn get_rate_limit(&self, name: &str) -> Option<RateLimit> {
        if let Integration::RateLimit(limit) = self.get_integration(name)? { Some(*limit) } else { None }
    }

    /// Returns the callbacks of all integrations.
    pub fn list_callbacks(&self) -> impl Iterator<Item = &Callback> {
        self.integrations.callbacks.values()
    }

    /// Returns the callback whose procedure is `name`.
    #[inline]
    pub fn get_callback(&self, name: &str) -> Option<&Callback> {
        self.integrations.callbacks.get(name)
    }
}

pub(super) fn validate_integrations(manifest: &Manifest) -> Validation {
    let (mut endpoints, mut presence_count) = (Vec::<(&Name, &Endpoint)>::new(), 0);
    for (name, integration) in &manifest.integrations {
        let require_range = |option: &str, value: Option<u64>, min: u64, max: u64| {
            require(value.is_none_or(|value| (min..=max).contains(&value)), name, || {
                format!("{option} is {}, expected {min} to {max}", value.unwrap_or_default())
            })
        };
        for (kind, _) in integration.list_callbacks() {
            let callback_name = kind.format_name(name);
            require(manifest.list_export_names().all(|other| **other != *callback_name), name, || {
                format!("another export has the reserved name {callback_name:?}")
            })?;
        }
        match integration {
            Integration::Action(limits) => {
                let is_task = manifest.tasks.iter().any(|task| task.name == *name);
                require(is_task, name, || "an action must be declared as a task too".into())?;
                require_range("timeoutMs", limits.timeout_ms, 1, MAX_ACTION_TIMEOUT_MS)?;
                require_range("concurrency", limits.concurrency, 1, MAX_ACTION_CONCURRENCY)?;
                require_range(
                    "concurrencyPerOrigin",
                    limits.concurrency_per_origin,
                    1,
                    MAX_ACTION_CONCURRENCY,
                )?;
            }
            Integration::Endpoint(endpoint) => {
                endpoint.validate_route(name)?;
                for (other_name, other) in &endpoints {
                    require(!endpoint.has_same_route(other), name, || {
                        format!("the endpoint {other_name} has the same method and path")
                    })?;
                }
                endpoints.push((name, endpoint));
            }
            Integration::Presence(presence) => {
                presence_count += 1;
                require_range("graceMs", presence.grace_ms, 0, MAX_PRESENCE_GRACE_MS)?;
                require_range("the number of presences", Some(presence_count), 1, MAX_PRESENCE_DECLARATIONS)?;
                require(presence.roles.as_ref().is_none_or(|roles| !roles.is_empty()), name, || {
                    "roles is empty; omit it to count every connection with a token".into()
                })?;
            }
            Integration::RateLimit(limit) => {
                let is_eligible = |procedure: &Procedure| {
                    procedure.name == *name
                        && procedure.kind == ProcedureKind::Mutation
                        && procedure.access != Access::Public
                };
                require(manifest.procedures.iter().any(is_eligible), name, || {
                    "rateLimit counts by subject, so it requires a mutation whose access is not \"public\""
                        .into()
                })?;
                require_range("rateLimit.count", Some(limit.count), 1, u32::MAX.into())?;
                require_range("rateLimit.windowMs", Some(limit.window_ms), 1, MAX_RATE_LIMIT_WINDOW_MS)?;
            }
        }
    }
    Ok(())
}

/// Appends one line for each integration that differs between `old` and `new`.
pub(super) fn describe_integration_changes(old: &Catalog, new: &Catalog, descriptions: &mut Vec<String>) {
    for (name, integration) in new.list_integrations() {
        let verb = match old.get_integration(name) {
            None => "add",
            Some(previous) if previous != integration => "change",
            Some(_) => continue,
        };
        descriptions.push(format!("{verb} {} {name}", integration.get_description()));
    }
    for (name, integration) in old.list_integrations().filter(|(name, _)| new.get_integration(name).is_none())
    {
        descriptions.push(format!("drop {} {name}", integration.get_description()));
    }
}

impl Manifest {
    /// Returns the name of every export.
    pub(super) fn list_export_names(&self) -> impl Iterator<Item = &Name> {
        let standalone = (self.integrations.iter()).filter(|(_, integration)| {
            matches!(integration, Integration::Endpoint(_) | Integration::Presence(_))
        });
        (self.tables.iter().map(|table| &table.name))
            .chain(self.rooms.iter().map(|room| &room.name))
            .chain(self.procedures.iter().map(|procedure| &procedure.name))
            .chain(self.tasks.iter().map(|task| &task.name))
            .chain(standalone.map(|(name, _)| name))
    }
}
