//! One login service's settings, and the identity that the claims of its tokens stand for.

use std::sync::Arc;

use curlew_gateway::token::{Identity, create_invalid_token_error};
use curlew_types::{ADMIN_ROLE, Auth, CallError, Payload};
use serde::Deserialize;
use serde_json::{Value, json};

/// How far the service's clock may be ahead. Services set `nbf` to the time of issue.
const NOT_BEFORE_LEEWAY_MS: u64 = 30_000;
/// Starts the built-in roles other than `admin`.
const BUILTIN_ROLE_PREFIX: &str = "curlew:";

/// A JSON string, or a list of them.
#[derive(Clone, Debug, Deserialize)]
#[serde(untagged, expecting = "expected a string or a list of strings")]
pub(super) enum Strings {
    One(String),
    List(Vec<String>),
}

impl Strings {
    pub fn as_slice(&self) -> &[String] {
        match self {
            Self::One(text) => std::slice::from_ref(text),
            Self::List(texts) => texts,
        }
    }
}

/// An entry of `--login-file`.
#[derive(Clone, Debug, Deserialize)]
#[serde(rename_all = "camelCase", deny_unknown_fields)]
pub(super) struct Issuer {
    pub issuer: String,
    pub jwks_url: String,
    /// It may not be omitted. With `null`, only tokens without `aud` are accepted.
    #[serde(deserialize_with = "Option::deserialize")]
    pub audience: Option<Strings>,
    /// A claim's name, a path with dots, or a path as a list.
    pub roles_claim: Option<Strings>,
    pub subject_prefix: Option<String>,
}

/// Returns the member of `value` at `path`. A name may itself have dots, as a URL does.
fn find_claim<'a>(value: &'a Value, path: &str) -> Option<&'a Value> {
    let descend = |(index, _)| find_claim(value.get(&path[..index])?, &path[index + 1..]);
    value.get(path).or_else(|| path.match_indices('.').find_map(descend))
}

fn is_builtin_role(role: &Value) -> bool {
    role.as_str().is_some_and(|role| role == ADMIN_ROLE || role.starts_with(BUILTIN_ROLE_PREFIX))
}

fn remove_builtin_roles(roles: &mut Value) {
    match roles {
        Value::Array(roles) => roles.retain(|role| !is_builtin_role(role)),
        role if is_builtin_role(role) => *role = json!([]),
        _ => {}
    }
}

impl Issuer {
    /// Returns what precedes the `sub` of its tokens in their subjects.
    pub fn format_subject_prefix(&self) -> String {
        self.subject_prefix.clone().unwrap_or_else(|| format!("{}|", self.issuer))
    }

    /// Cognito's access tokens name their client in `client_id` instead of `aud`, and Clerk's in `azp`.
    fn includes_audience(&self, claims: &Value) -> bool {
        let Some(expected) = &self.audience else { return claims["aud"].is_null() };
        let claim = ["aud", "client_id", "azp"]
            .into_iter()
            .map(|name| &claims[name])
            .find(|claim| !claim.is_null())
            .unwrap_or(&Value::Null);
        let audiences = claim.as_array().map_or(std::slice::from_ref(claim), Vec::as_slice);
        audiences.iter().any(|audience| expected.as_slice().iter().any(|expected| audience == expected))
    }

    /// Checks, at the Unix time `now_ms`, the `claims` of a token that the service has signed.
    pub fn create_identity(&self, mut claims: Value, now_ms: u64) -> Result<Identity, CallError> {
        if claims["iss"] != *self.issuer {
            return Err(create_issuer_error());
        } else if !self.includes_audience(&claims) {
            return Err(create_invalid_token_error(
                "its `aud` does not include --jwt-audience, or the audience in --login-file",
            ));
        }
        let leeway_range_ms = now_ms as f64..=(now_ms + NOT_BEFORE_LEEWAY_MS) as f64;
        if claims["nbf"].as_f64().is_some_and(|time_s| leeway_range_ms.contains(&(time_s * 1000.0))) {
            claims["nbf"] = (now_ms / 1000).into();
        }
        claims.get_mut("roles").into_iter().for_each(remove_builtin_roles);
        let roles = match &self.roles_claim {
            None => claims.get("roles"),
            Some(Strings::One(path)) => find_claim(&claims, path),
            Some(Strings::List(names)) => names.iter().try_fold(&claims, Value::get),
        };
        let mut roles = roles.cloned().unwrap_or_default();
        remove_builtin_roles(&mut roles);
        let subject = claims["sub"]
            .as_str()
            .filter(|sub| !sub.is_empty())
            .map(|sub| self.format_subject_prefix() + sub);
        let mapped_claims =
            json!({ "sub": subject, "roles": roles, "exp": claims["exp"], "nbf": claims["nbf"] });
        let identity = Identity::from_claims(&mapped_claims, now_ms)?;
        let claims = Payload::from_value(&claims)
            .map_err(|_| create_invalid_token_error("its claims are not a value"))?;
        Ok(Identity { auth: Arc::new(Auth { claims, ..Auth::clone(&identity.auth) }), ..identity })
    }
}

pub(super) fn create_issuer_error() -> CallError {
    create_invalid_token_error("its `iss` is not --jwt-issuer, or an issuer in --login-file")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_documented_login_file_maps_a_token() {
        let block = include_str!("../../../../docs/guide/logins.md").split("```").nth(1).unwrap();
        let [staff, _]: [Issuer; 2] = serde_json::from_str(block.trim_start_matches("json")).unwrap();
        let claims = json!({ "iss": staff.issuer, "aud": "dispatch", "sub": "ann", "exp": 1, "realm_access": { "roles": ["desk"] } });
        let auth = staff.create_identity(claims, 0).unwrap().auth;
        assert_eq!((auth.subject.as_deref(), &auth.roles[..]), (Some("staff:ann"), &["desk".to_owned()][..]));
        assert!(serde_json::from_value::<Issuer>(json!({ "issuer": "a", "jwksUrl": "b" })).is_err());
    }
}
