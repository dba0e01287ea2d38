//! The login services of `--login-file` and `--jwks-url`, and the choice of the one that verifies a token.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use curlew_gateway::TokenAuthority;
use curlew_gateway::token::{Identity, KeyFingerprint, TokenParts, create_invalid_token_error};
use curlew_types::{CallError, strip_byte_order_mark};
use serde_json::Value;

use super::issuer::{Issuer, Strings, create_issuer_error};
use super::{KeySet, create_format_error};
use crate::NodeError;
use crate::options::LoginOptions;

/// Each service has its own keys, so none can sign for another, and one that is down delays no other.
pub(crate) struct LoginServices(Vec<Arc<KeySet>>);

fn read_login_file(path: &Path) -> Result<Vec<Issuer>, String> {
    let bytes = std::fs::read(path).map_err(|error| error.to_string())?;
    serde_json::from_slice(strip_byte_order_mark(&bytes)).map_err(|error| error.to_string())
}

impl LoginServices {
    /// Returns the services that `options` name, if any, and keeps their keys up to date.
    pub fn start(options: &LoginOptions) -> Result<Option<Arc<dyn TokenAuthority>>, NodeError> {
        let mut issuers = match &options.login_file {
            Some(path) => read_login_file(path)
                .map_err(|reason| NodeError::KeySet(format!("{}: {reason}", path.display())))?,
            None => Vec::new(),
        };
        issuers.extend(options.jwks_url.as_ref().zip(options.jwt_issuer.clone()).map(|(url, issuer)| {
            Issuer {
                issuer,
                jwks_url: url.to_string(),
                audience: Some(Strings::List(options.jwt_audience.clone())),
                subject_prefix: Some(String::new()),
                requires_aud: true,
                ..Issuer::default()
            }
        }));
        let mut key_sets = Vec::<Arc<KeySet>>::new();
        for issuer in issuers {
            if key_sets.iter().any(|other| other.issuer.issuer == issuer.issuer) {
                return Err(NodeError::KeySet(format!("the issuer {:?} is listed twice", issuer.issuer)));
            } else if issuer.audience.as_ref().is_some_and(|audience| audience.as_slice().is_empty()) {
                return Err(NodeError::KeySet(format!(
                    "the audience of the issuer {:?} is empty",
                    issuer.issuer
                )));
            }
            key_sets.push(KeySet::start(issuer, Duration::from_secs(options.jwks_refresh_s))?);
        }
        Ok((!key_sets.is_empty()).then(|| Arc::new(Self(key_sets)) as _))
    }
}

impl TokenAuthority for LoginServices {
    fn verify_token(&self, token: &str, now_ms: u64) -> Result<Identity, CallError> {
        self.verify_token_within(token, now_ms, Duration::MAX)
    }

    fn verify_token_within(
        &self,
        token: &str,
        now_ms: u64,
        timeout: Duration,
    ) -> Result<Identity, CallError> {
        let claims =
            TokenParts::parse(token).and_then(|parts| serde_json::from_slice::<Value>(&parts.claims).ok());
        let claims = claims.ok_or_else(create_format_error)?;
        let key_set = self.0.iter().find(|key_set| claims["iss"] == *key_set.issuer.issuer);
        let key_set = key_set.ok_or_else(create_issuer_error)?;
        let identity = key_set.verify_token_within(token, now_ms, timeout)?;
        // A service with a short prefix could otherwise name the users of one with a longer prefix.
        let (subject, own_prefix) =
            (identity.auth.subject.as_deref().unwrap_or_default(), key_set.issuer.format_subject_prefix());
        let mut prefixes = self.0.iter().map(|other| other.issuer.format_subject_prefix());
        if prefixes.any(|prefix| prefix.len() > own_prefix.len() && subject.starts_with(&prefix)) {
            return Err(create_invalid_token_error("its subject has the subjectPrefix of another issuer"));
        }
        Ok(identity)
    }

    fn has_key(&self, fingerprint: KeyFingerprint) -> bool {
        self.0.iter().any(|key_set| key_set.has_key(fingerprint))
    }

    fn get_generation(&self) -> u64 {
        self.0.iter().map(|key_set| key_set.get_generation()).sum()
    }
}
