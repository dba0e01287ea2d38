//! Declared types, an application's declarations, and how a deploy turns them into a catalog.

mod access;
mod catalog;
pub(crate) mod check;
mod deploy;
mod evolve;
mod manifest;
mod room;
mod type_error;
mod types;
mod validate;

pub use access::{Access, AccessDecision};
pub use catalog::{Catalog, TaskId, TaskSchema};
pub use check::{check_payload, check_value};
pub use deploy::{DeployError, DeployPlan, IndexChange, TaskChange, plan_deploy};
pub use manifest::{
    IndexDefinition, Manifest, PrimaryKey, Procedure, ProcedureKind, RetryPolicy, TableDefinition,
    TaskDefinition,
};
pub use room::{Room, RoomKey};
pub use type_error::TypeError;
pub use types::{Field, Name, Type};
