//! One login service's settings, and the identity that the claims of its tokens stand for.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use curlew_gateway::token::{Identity, create_invalid_token_error};
use curlew_types::{ADMIN_ROLE, Auth, CallError, Payload};
use serde::Deserialize;
use serde_json::{Value, json};

/// How far the service's clock may be ahead. Services set `nbf` to the time of issue.
const NOT_BEFORE_LEEWAY_MS: u64 = 30_000;
/// Starts the built-in roles other than `admin`.
const BUILTIN_ROLE_PREFIX: &str = "curlew:";
/// The claim in which Clerk spells its role `org:admin` as `admin`.
const CLERK_ROLE_CLAIM: &str = "o.rol";
/// The hosts of Entra's issuers, whose `iat` precedes the time of issue by [`ENTRA_BACKDATING_MS`].
const ENTRA_HOSTS: [&str; 2] = ["login.microsoftonline.com", "sts.windows.net"];
const ENTRA_BACKDATING_MS: u64 = 300_000;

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
#[derive(Debug, Default, Deserialize)]
#[serde(rename_all = "camelCase", deny_unknown_fields)]
pub(super) struct Issuer {
    pub issuer: String,
    pub jwks_url: String,
    /// It may not be omitted. With `null`, only tokens without `aud` are accepted.
    #[serde(deserialize_with = "Option::deserialize")]
    pub audience: Option<Strings>,
    /// A claim's name, a path with dots, or a path as a list.
    pub roles_claim: Option<Strings>,
    /// Precedes each role, so that the service's own `admin` is no built-in role.
    pub role_prefix: Option<String>,
    pub subject_prefix: Option<String>,
    /// Whether a token needs `aud`, as with `--jwt-audience`.
    #[serde(skip)]
    pub requires_aud: bool,
    /// Whether one of its tokens was too new to have a backdated `iat`.
    #[serde(skip)]
    pub has_exact_issue_times: AtomicBool,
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
            .filter(|name| *name == "aud" || !self.requires_aud)
            .map(|name| &claims[name])
            .find(|claim| !claim.is_null())
            .unwrap_or(&Value::Null);
        let audiences = claim.as_array().map_or(std::slice::from_ref(claim), Vec::as_slice);
        audiences.iter().any(|audience| expected.as_slice().iter().any(|expected| audience == expected))
    }

    /// Returns the roles that `claims` grant, in the form of their claim.
    fn map_roles(&self, claims: &Value) -> Value {
        let (roles, path) = match &self.roles_claim {
            None => (claims.get("roles"), None),
            Some(Strings::One(path)) => (find_claim(claims, path), Some(path.clone())),
            Some(Strings::List(names)) => (names.iter().try_fold(claims, Value::get), Some(names.join("."))),
        };
        let map_role = |role: &Value| match (role.as_str(), &self.role_prefix) {
            (Some(name), Some(prefix)) => format!("{prefix}{name}").into(),
            (Some(ADMIN_ROLE), None) if path.as_deref() == Some(CLERK_ROLE_CLAIM) => "org:admin".into(),
            _ => role.clone(),
        };
        let mut roles = match roles {
            Some(Value::Array(roles)) => roles.iter().map(map_role).collect(),
            role => role.map(map_role).unwrap_or_default(),
        };
        remove_builtin_roles(&mut roles);
        roles
    }

    /// Returns the true issue time of a token whose `iat` is backdated. Entra does not document that. If it stopped, the
    /// corrected times would delay its tokens and let them survive revocations, so one such token ends the correction.
    fn correct_issue_time_ms(&self, claims: &Value, now_ms: u64) -> Option<u64> {
        let host = self.issuer.strip_prefix("https://")?.split('/').next()?;
        let iat_s =
            claims["iat"].as_u64().filter(|_| ENTRA_HOSTS.contains(&host) && claims["iat_ms"].is_null())?;
        let issue_time_ms = iat_s.checked_mul(1000)?.checked_add(ENTRA_BACKDATING_MS)?;
        let is_exact = issue_time_ms > now_ms + ENTRA_BACKDATING_MS / 2;
        let was_exact = self.has_exact_issue_times.fetch_or(is_exact, Ordering::Relaxed);
        (!is_exact && !was_exact).then_some(issue_time_ms)
    }

    /// Checks, at the Unix time `now_ms`, the `claims` of a token that the service has signed.
    pub fn create_identity(&self, mut claims: Value, now_ms: u64) -> Result<Identity, CallError> {
        if claims["iss"] != *self.issuer {
            return Err(create_issuer_error());
        } else if !self.includes_audience(&claims) {
            return Err(create_invalid_token_error(
                "its `aud` does not include --jwt-audience, or the audience in --login-file",
            ));
        } else if claims["sts"] == "pending" {
            // Clerk issues it before a required step, such as the set-up of a second factor.
            return Err(create_invalid_token_error("its `sts` is `pending`, so the login is not complete"));
        }
        if let Some(issue_time_ms) = self.correct_issue_time_ms(&claims, now_ms) {
            claims["iat_ms"] = issue_time_ms.into();
        }
        let leeway_range_ms = now_ms as f64..=(now_ms + NOT_BEFORE_LEEWAY_MS) as f64;
        if claims["nbf"].as_f64().is_some_and(|time_s| leeway_range_ms.contains(&(time_s * 1000.0))) {
            claims["nbf"] = (now_ms / 1000).into();
        }
        let roles = self.map_roles(&claims);
        claims.get_mut("roles").into_iter().for_each(remove_builtin_roles);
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

    const NOW_S: u64 = 1_800_000_000;

    fn create_issuer(issuer: &str) -> Issuer {
        Issuer { issuer: issuer.into(), ..Issuer::default() }
    }

    fn create_auth(issuer: &Issuer, mut claims: Value) -> Arc<Auth> {
        (claims["iss"], claims["sub"], claims["exp"]) =
            (json!(issuer.issuer), json!("ann"), json!(NOW_S + 3600));
        issuer.create_identity(claims, NOW_S * 1000).unwrap().auth
    }

    #[test]
    fn a_role_prefix_keeps_the_services_admin_role_and_never_forms_a_builtin_one() {
        for (prefix, expected_roles) in [
            ("staff:", &["staff:admin", "staff:min", "staff:curlew:reader"][..]),
            ("ad", &["adadmin", "adcurlew:reader"]),
            ("curlew:", &[]),
        ] {
            let issuer = Issuer { role_prefix: Some(prefix.into()), ..create_issuer("login") };
            let auth = create_auth(&issuer, json!({ "roles": ["admin", "min", "curlew:reader"] }));
            assert_eq!(auth.roles, expected_roles);
        }
    }

    #[test]
    fn only_entra_issue_times_are_corrected_and_only_until_one_is_exact() {
        let get_age_s = |issuer: &Issuer, iat_age_s| {
            NOW_S - create_auth(issuer, json!({ "iat": NOW_S - iat_age_s })).get_issue_time_ms() / 1000
        };
        for url in ["https://login.microsoftonline.com/tenant/v2.0", "https://sts.windows.net/tenant/"] {
            let issuer = create_issuer(url);
            assert_eq!([300, 400, 2, 400].map(|iat_age_s| get_age_s(&issuer, iat_age_s)), [0, 100, 2, 400]);
        }
        assert_eq!(get_age_s(&create_issuer("https://login.microsoftonline.com.example/tenant"), 400), 400);
    }
}
