//! Who may call a procedure or join a room.

use serde::{Deserialize, Serialize};

use super::Name;
use crate::{Auth, CallError, SystemCode};

/// An `access` rule. Its JSON is `"admin"`, `"public"`, `{"roles": ["driver"]}` or `"function"`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Access {
    /// Only admins.
    #[default]
    Admin,
    /// Everybody, even without a token.
    Public,
    /// Callers with one of these roles.
    Roles(Vec<Name>),
    /// Callers with a token whom the application's function allows.
    Function,
}

/// The verdict of a rule that does not refuse the caller outright.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[must_use]
pub enum AccessDecision {
    /// The caller is allowed.
    Allow,
    /// The application's function decides.
    RunFunction,
}

impl Access {
    /// Decides as much as is possible without running code. `name` is the procedure or room address.
    ///
    /// A function never runs without a token, because a rule such as
    /// `row.driverId === ctx.auth.subject` would then hold for every row whose field is null.
    pub fn check(&self, auth: &Auth, name: &str) -> Result<AccessDecision, CallError> {
        match self {
            Self::Public => Ok(AccessDecision::Allow),
            _ if auth.is_admin() => Ok(AccessDecision::Allow),
            _ if auth.subject.is_none() => {
                Err(CallError::system(SystemCode::Unauthenticated, format!("{name:?} requires a token")))
            }
            Self::Roles(roles) if roles.iter().any(|role| auth.roles.iter().any(|held| **held == **role)) => {
                Ok(AccessDecision::Allow)
            }
            Self::Function => Ok(AccessDecision::RunFunction),
            Self::Admin | Self::Roles(_) => Err(Self::create_denial(name)),
        }
    }

    /// Returns the error for a caller whom the rule of the procedure or room `name` refuses.
    pub fn create_denial(name: &str) -> CallError {
        CallError::system(SystemCode::AccessDenied, format!("the access rule of {name:?} refuses the caller"))
    }
}
