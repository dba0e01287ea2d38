//! The declaration of a query or a mutation.

use serde::{Deserialize, Serialize};

use super::{Access, Field, Name, Type};

/// Whether a procedure may write.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum ProcedureKind {
    /// It only reads, on any node.
    Query,
    /// It runs on the leader and commits a record.
    Mutation,
}

/// A `query(...)` or `mutation(...)` declaration.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Procedure {
    /// The export's name.
    pub name: Name,
    /// Whether it may write.
    pub kind: ProcedureKind,
    /// The type of its arguments: an object.
    pub args: Type,
    /// The type of its result, if it declares one.
    pub returns: Option<Type>,
    /// Who may call it.
    #[serde(default)]
    pub access: Access,
}

/// Declares a procedure that takes [`encode_arguments`](crate::internal_calls::encode_arguments), and checks its
/// caller itself.
pub(super) fn declare_internal_procedure(name: &str, kind: ProcedureKind) -> Procedure {
    let args = Type::Object(vec![Field::new("data", Type::Bytes)]);
    Procedure { name: name.into(), kind, args, returns: None, access: Access::Public }
}
