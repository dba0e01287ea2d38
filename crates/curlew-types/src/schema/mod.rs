//! Declared types, an application's declarations, and how a deploy turns them into a catalog.

mod access;
mod builtins;
mod catalog;
mod catalog_format;
pub(crate) mod check;
mod compatibility;
mod cron;
mod deploy;
mod deploy_error;
mod deploy_rooms;
mod endpoint;
mod environment;
mod evolve;
pub mod http;
mod integrations;
pub mod internal_calls;
mod manifest;
mod procedure;
mod references;
mod repeated_renames;
mod rollback;
mod room;
mod staging;
mod type_error;
mod types;
mod validate;

pub use self::deploy_error::DeployError;
pub use self::procedure::{Procedure, ProcedureKind};
pub use access::{Access, AccessDecision};
pub use builtins::*;
pub use catalog::{Catalog, TaskId, TaskSchema};
pub use check::{check_payload, check_value};
pub use cron::{CronSchedule, DEFAULT_TIME_ZONE, ScheduleError, find_time_zone};
pub use deploy::{DeployPlan, IndexChange, TaskChange, plan_deploy};
pub use deploy_rooms::{DEPLOY_EVENT, DEPLOYS_ROOM};
pub use endpoint::Endpoint;
pub use environment::Environment;
pub use integrations::{ActionLimits, Callback, CallbackKind, Integration, Presence, RateLimit};
pub use manifest::{
    IndexDefinition, Manifest, PrimaryKey, ReferenceDefinition, RetryPolicy, TableDefinition, TaskDefinition,
};
pub use repeated_renames::check_repeated_renames;
pub use rollback::plan_rollback;
pub use room::{Room, RoomKey, get_room_name};
pub use type_error::TypeError;
pub use types::{Field, Name, Type};
