//! Why a deploy is refused.

use super::Name;
use crate::{CallError, SystemCode};

/// Why a manifest cannot replace the current catalog.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum DeployError {
    /// A declaration is invalid, whatever is deployed now.
    #[error("{path}: {reason}")]
    InvalidDeclaration {
        /// The declaration, such as `jobs.state`.
        path: String,
        /// What is wrong with it.
        reason: String,
    },
    /// The change is possible only by dropping data, and `allow_drop` does not name that data.
    #[error("{reason}; to drop all data of {name} instead, deploy with --allow-drop {name}")]
    DropNotAllowed {
        /// The change.
        reason: String,
        /// The current name of the table or `table.field` whose data would be dropped.
        name: String,
    },
    /// A `renamedFrom` that was applied earlier would now move the data of another declaration.
    #[error(
        "{path}: an earlier deploy already applied renamedFrom {former_name:?}, and {former_name} now has other \
         data; remove the renamedFrom to leave that data in {former_name}, or to rename it too, use a name \
         that no earlier rename of {former_name} used"
    )]
    RepeatedRename {
        /// The declaration that has the `renamedFrom`, such as `jobs.state`.
        path: String,
        /// The value of its `renamedFrom`.
        former_name: Name,
    },
}

impl From<DeployError> for CallError {
    fn from(error: DeployError) -> Self {
        Self::system(SystemCode::InvalidDeploy, error.to_string())
    }
}

pub(super) type Validation = Result<(), DeployError>;

/// Fails with `reason` for the declaration at `path` unless `condition` holds.
pub(super) fn require(condition: bool, path: &str, reason: impl FnOnce() -> String) -> Validation {
    if condition {
        Ok(())
    } else {
        Err(DeployError::InvalidDeclaration { path: path.into(), reason: reason() })
    }
}
