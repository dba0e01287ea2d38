//! Mints and verifies tokens: JSON Web Tokens signed with HS256 under a key derived from the cluster secret.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher, Hash};
use std::net::IpAddr;
use std::sync::{Arc, LazyLock};
use std::time::{Duration, SystemTime};

use base64::Engine;
use base64::engine::{DecodePaddingMode, GeneralPurpose, GeneralPurposeConfig};
use curlew_types::limits::{ADDRESS_GROUP_COUNT, MAX_IDENTIFIER_BYTES, MAX_TOKEN_BYTES};
use curlew_types::{Auth, CallError, ClusterSecret, Payload, SystemCode};
use jsonwebtoken::errors::{Error, ErrorKind};
use jsonwebtoken::{Algorithm, DecodingKey, EncodingKey, Header, Validation};
use serde::{Deserialize, Serialize};

use crate::rate_limits::get_network;

const KEY_PURPOSE: &str = "token";

/// One for each group of addresses.
pub(crate) static ANONYMOUS_AUTHS: LazyLock<[Arc<Auth>; ADDRESS_GROUP_COUNT]> =
    LazyLock::new(|| std::array::from_fn(|index| Arc::new(Auth::from_address_group(index))));

/// A caller whose token, if it has one, was verified.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Identity {
    /// What procedures and access rules see.
    pub auth: Arc<Auth>,
    /// The Unix time from which the token is refused, or `None` without a token.
    pub expires_ms: Option<u64>,
    /// The key that verified the token.
    pub key_fingerprint: Option<KeyFingerprint>,
}

/// Identifies a verification key. It has too few bits to reveal one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct KeyFingerprint(u64);

impl KeyFingerprint {
    /// Computes the fingerprint of `key_material`.
    pub fn compute(key_material: impl Hash) -> Self {
        Self(BuildHasherDefault::<DefaultHasher>::new().hash_one(key_material))
    }
}

fn hash_network(address: IpAddr) -> u64 {
    BuildHasherDefault::<DefaultHasher>::new().hash_one(get_network(address))
}

/// Makes the outcome of a call with `auth`, if that has no token, also count for the network of `address`.
pub(crate) fn add_network(auth: &mut Arc<Auth>, address: IpAddr) {
    if auth.subject.is_none() {
        auth.set_network(Some((hash_network(address) >> u32::BITS) as u16));
    }
}

impl Identity {
    /// Returns the identity of a caller without a token at `address`.
    pub fn create_anonymous(address: IpAddr) -> Self {
        Self {
            auth: Arc::clone(&ANONYMOUS_AUTHS[hash_network(address) as usize % ADDRESS_GROUP_COUNT]),
            expires_ms: None,
            key_fingerprint: None,
        }
    }

    /// Checks, at the Unix time `now_ms`, the `claims` of a token whose signature is valid.
    pub fn from_claims(claims: &serde_json::Value, now_ms: u64) -> Result<Self, CallError> {
        let known = KnownClaims::deserialize(claims).map_err(|_| {
            create_invalid_token_error(
                "it needs a string `sub` and a numeric `exp`, and `roles` must be a string or a list of strings",
            )
        })?;
        check_subject(&known.sub)?;
        match convert_to_ms(known.nbf.unwrap_or(0.0)).saturating_sub(now_ms) {
            0 => {}
            1..=MAX_CLOCK_SKEW_MS => {
                return Err(CallError::system(
                    SystemCode::Unavailable,
                    "the token's `nbf` is not reached yet; retry",
                ));
            }
            _ => return Err(create_invalid_token_error("its `nbf` is in the future")),
        }
        let claims = Payload::from_value(claims)
            .map_err(|_| create_invalid_token_error("its claims are not a value"))?;
        let roles = match known.roles {
            None => Vec::new(),
            Some(RolesClaim::Single(role)) => vec![role],
            Some(RolesClaim::List(roles)) => roles,
        };
        let auth = Arc::new(Auth { subject: Some(known.sub), roles, claims, address_group: None });
        let expires_ms = Some(convert_to_ms(known.exp));
        check_expiry(expires_ms, now_ms).map(|()| Self { auth, expires_ms, key_fingerprint: None })
    }
}

/// Fails with `token_expired` from `expires_ms` on.
pub(crate) fn check_expiry(expires_ms: Option<u64>, time_ms: u64) -> Result<(), CallError> {
    if expires_ms.is_some_and(|expires_ms| time_ms >= expires_ms) {
        Err(create_expiry_error())
    } else {
        Ok(())
    }
}

#[derive(Deserialize)]
struct KnownClaims {
    sub: Arc<str>,
    roles: Option<RolesClaim>,
    exp: f64,
    nbf: Option<f64>,
}

#[derive(Deserialize)]
#[serde(untagged)]
enum RolesClaim {
    Single(String),
    List(Vec<String>),
}

/// Converts a claim's Unix time, which may be fractional, to milliseconds up to [`MAX_EXPIRY_S`].
pub(crate) fn convert_to_ms(time_s: f64) -> u64 {
    ((time_s * 1000.0) as u64).min(MAX_EXPIRY_S * 1000)
}

/// Returns the system clock's Unix time, for the `now_ms` parameters of this module.
pub fn read_unix_time_ms() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().map_or(0, |elapsed| elapsed.as_millis() as u64)
}

pub(crate) fn create_expiry_error() -> CallError {
    CallError::system(SystemCode::TokenExpired, "the token has expired")
}

/// Makes `token_expired` say `unknown`, for a call with a key whose earlier attempts nobody has looked for.
pub(crate) fn report_unchecked_expiry(error: CallError) -> CallError {
    if error.system_code() == Some(SystemCode::TokenExpired) { error.into_unknown() } else { error }
}

/// Returns `invalid_token`. `reason` never quotes the token, because errors reach logs.
pub fn create_invalid_token_error(reason: &str) -> CallError {
    CallError::system(SystemCode::InvalidToken, format!("the token is invalid: {reason}"))
}

fn check_subject(subject: &str) -> Result<(), CallError> {
    if (1..=MAX_IDENTIFIER_BYTES).contains(&subject.len()) {
        return Ok(());
    }
    Err(create_invalid_token_error(&format!("its subject must have 1 to {MAX_IDENTIFIER_BYTES} bytes")))
}

pub(crate) fn check_length(token: &str) -> Result<(), CallError> {
    if token.len() <= MAX_TOKEN_BYTES {
        return Ok(());
    }
    Err(create_invalid_token_error(&format!("it is longer than {MAX_TOKEN_BYTES} bytes")))
}

/// Decodes base64url with or without padding.
pub fn decode_base64url(text: &str) -> Option<Vec<u8>> {
    const ENGINE: GeneralPurpose = GeneralPurpose::new(
        &base64::alphabet::URL_SAFE,
        GeneralPurposeConfig::new().with_decode_padding_mode(DecodePaddingMode::Indifferent),
    );
    ENGINE.decode(text).ok()
}

/// A token of any algorithm, before its signature is checked. `jsonwebtoken` reads only the algorithms that it implements.
pub struct TokenParts<'a> {
    /// The header's `alg`.
    pub algorithm: String,
    /// The header's `kid`.
    pub key_id: Option<String>,
    /// The encoded header and claims.
    pub signed_text: &'a str,
    /// The claims, as JSON.
    pub claims: Vec<u8>,
    /// The signature of `signed_text`.
    pub signature: Vec<u8>,
}

impl<'a> TokenParts<'a> {
    /// Returns `None` unless `token` has the compact form of RFC 7515, and needs no extension.
    pub fn parse(token: &'a str) -> Option<Self> {
        #[derive(Deserialize)]
        struct KnownHeader {
            alg: String,
            kid: Option<String>,
            crit: Option<Vec<String>>,
            b64: Option<bool>,
        }
        let (signed_text, signature) = token.rsplit_once('.')?;
        let (header, claims) = signed_text.split_once('.')?;
        let KnownHeader { alg, kid, crit, b64 } = serde_json::from_slice(&decode_base64url(header)?).ok()?;
        let (claims, signature) = (decode_base64url(claims)?, decode_base64url(signature)?);
        (b64 != Some(false) && crit.iter().flatten().all(|name| name == "b64")).then_some(Self {
            algorithm: alg,
            key_id: kid,
            signed_text,
            claims,
            signature,
        })
    }
}

/// The key that signs and verifies a cluster's tokens.
#[derive(Clone)]
pub struct TokenKey {
    encoding_key: EncodingKey,
    decoding_keys: Vec<(KeyFingerprint, DecodingKey)>,
    validation: Validation,
}

impl TokenKey {
    /// Derives the key from `secret`.
    pub fn new(secret: &ClusterSecret) -> Self {
        let keys = secret.derive_accepted_keys(KEY_PURPOSE);
        Self {
            encoding_key: EncodingKey::from_secret(&keys[0]),
            decoding_keys: keys
                .iter()
                .map(|key| (KeyFingerprint::compute(key), DecodingKey::from_secret(key)))
                .collect(),
            validation: create_validation(),
        }
    }

    pub(crate) fn has_key(&self, fingerprint: KeyFingerprint) -> bool {
        self.decoding_keys.iter().any(|(accepted, _)| *accepted == fingerprint)
    }

    /// Creates a token that is valid for `ttl` from the Unix time `now_ms`, rounded up to a whole second.
    /// Fails if `subject` or the token passes its limit.
    pub fn mint(
        &self,
        subject: &str,
        roles: &[String],
        now_ms: u64,
        ttl: Duration,
    ) -> Result<String, CallError> {
        check_subject(subject)?;
        let expires_ms = u64::try_from(u128::from(now_ms) + ttl.as_millis()).unwrap_or(u64::MAX);
        let expires_s = expires_ms.div_ceil(1000).min(MAX_EXPIRY_S);
        let claims = serde_json::json!({ "sub": subject, "roles": roles, "iat": now_ms / 1000, "iat_ms": now_ms, "exp": expires_s });
        let token = jsonwebtoken::encode(&Header::new(Algorithm::HS256), &claims, &self.encoding_key)
            .expect("an HMAC key signs any JSON object");
        check_length(&token).map(|()| token)
    }

    /// Verifies `token` at the Unix time `now_ms`, with no leeway. The error is `invalid_token`,
    /// `token_expired`, or `unavailable` shortly before its `nbf`.
    pub fn verify(&self, token: &str, now_ms: u64) -> Result<Identity, CallError> {
        check_length(token)?;
        let decode = |(fingerprint, key): &(KeyFingerprint, DecodingKey)| {
            jsonwebtoken::decode(token, key, &self.validation).map(|data| (Some(*fingerprint), data.claims))
        };
        let is_other_key = |error: &Error| *error.kind() == ErrorKind::InvalidSignature;
        match self.decoding_keys.iter().map(decode).find(|result| !result.as_ref().is_err_and(is_other_key)) {
            Some(Ok((key_fingerprint, claims))) => {
                Ok(Identity { key_fingerprint, ..Identity::from_claims(&claims, now_ms)? })
            }
            Some(Err(error)) => Err(create_invalid_token_error(match error.kind() {
                ErrorKind::InvalidAlgorithm => "its algorithm is not HS256",
                _ => "it is not a JSON Web Token",
            })),
            None => Err(create_invalid_token_error("it was not signed with this cluster's secret")),
        }
    }
}

/// Returns the settings with which the library checks only the algorithm and the signature. Its time checks
/// read the system clock and allow a minute of leeway.
fn create_validation() -> Validation {
    let mut validation = Validation::new(Algorithm::HS256);
    validation.required_spec_claims.clear();
    (validation.validate_exp, validation.validate_aud) = (false, false);
    validation
}

/// A token whose `nbf` is at most this far ahead gets a retryable refusal.
const MAX_CLOCK_SKEW_MS: u64 = 300_000;
/// The end of the year 9999. A later expiry is read as this one, which every client can represent.
const MAX_EXPIRY_S: u64 = 253_402_300_799;

#[cfg(test)]
mod tests {
    use base64::prelude::BASE64_URL_SAFE_NO_PAD;
    use serde_json::json;

    use super::*;

    const NOW_MS: u64 = 1_700_000_000_000;
    const TTL: Duration = Duration::from_secs(60);

    fn create_key(seed: u8) -> TokenKey {
        TokenKey::new(&ClusterSecret::generate([seed; 32]))
    }

    fn get_error_code(result: Result<Identity, CallError>) -> Option<SystemCode> {
        result.unwrap_err().system_code()
    }

    #[test]
    fn token_is_valid_until_the_millisecond_of_its_expiry() {
        let key = create_key(1);
        let token = key.mint("ann", &["driver".into()], NOW_MS, TTL).unwrap();
        let cache = crate::TokenVerifier::new(ClusterSecret::generate([1; 32]), None);
        let identity = cache.verify(&token, NOW_MS + 59_999).unwrap();
        assert_eq!(
            (identity.auth.subject.as_deref(), identity.expires_ms),
            (Some("ann"), Some(NOW_MS + 60_000))
        );
        assert_eq!(
            identity.auth.claims.to_json().unwrap(),
            r#"{"sub":"ann","roles":["driver"],"iat":1700000000,"iat_ms":1700000000000,"exp":1700000060}"#
        );
        for result in [key.verify(&token, NOW_MS + 60_000), cache.verify(&token, NOW_MS + 60_000)] {
            assert_eq!(get_error_code(result), Some(SystemCode::TokenExpired));
        }
    }

    #[test]
    fn invalid_tokens_are_refused() {
        let key = create_key(1);
        let sign = |algorithm, claims| {
            jsonwebtoken::encode(&Header::new(algorithm), &claims, &key.encoding_key).unwrap()
        };
        let encode_part = |value: serde_json::Value| BASE64_URL_SAFE_NO_PAD.encode(value.to_string());
        let exp = NOW_MS / 1000 + 60;
        let tokens = [
            String::new(),
            "a.b.c".to_owned(),
            create_key(2).mint("ann", &[], NOW_MS, TTL).unwrap(),
            format!(
                "{}.{}.",
                encode_part(json!({"alg": "none"})),
                encode_part(json!({"sub": "ann", "exp": exp}))
            ),
            sign(Algorithm::HS384, json!({"sub": "ann", "exp": exp})),
            sign(Algorithm::HS256, json!({"sub": "ann"})),
            sign(Algorithm::HS256, json!({"exp": exp})),
            sign(Algorithm::HS256, json!({"sub": "", "exp": exp})),
            sign(Algorithm::HS256, json!({"sub": "ann", "exp": exp, "roles": ["driver", 1]})),
            sign(Algorithm::HS256, json!({"sub": "ann", "exp": exp + 3600, "nbf": exp + 3599})),
            sign(Algorithm::HS256, json!({"sub": "ann", "exp": exp, "padding": "x".repeat(MAX_TOKEN_BYTES)})),
        ];
        for token in tokens {
            assert_eq!(get_error_code(key.verify(&token, NOW_MS)), Some(SystemCode::InvalidToken), "{token}");
        }
        let early_token = sign(Algorithm::HS256, json!({"sub": "ann", "exp": exp, "nbf": exp - 1}));
        assert_eq!(get_error_code(key.verify(&early_token, NOW_MS)), Some(SystemCode::Unavailable));
    }

    #[test]
    fn roles_may_be_a_string_or_null_and_times_may_be_fractional() {
        for (roles, expected_roles) in [(json!("driver"), &["driver"][..]), (json!(null), &[])] {
            let claims =
                json!({"sub": "ann", "roles": roles, "exp": 1_700_000_000.5, "nbf": 1_699_999_999.5});
            let identity = Identity::from_claims(&claims, NOW_MS).unwrap();
            assert_eq!(identity.auth.roles, expected_roles);
            assert_eq!(identity.expires_ms, Some(NOW_MS + 500));
        }
    }

    #[test]
    fn issue_time_in_the_future_delays_or_refuses_a_token() {
        let (key, now_s) = (create_key(1), NOW_MS / 1000);
        let verifier = crate::TokenVerifier::new(ClusterSecret::generate([1; 32]), None);
        let get_delay = |name: &str, time: serde_json::Value| {
            let claims = json!({"sub": "ann", "exp": now_s + 3600, name: time});
            let token = jsonwebtoken::encode(&Header::default(), &claims, &key.encoding_key).unwrap();
            let identity = crate::delegation::delegate_token(&verifier, token, NOW_MS);
            let delay = identity.and_then(|identity| {
                verifier.get_activation_delay(&identity, NOW_MS, crate::verifier::MAX_ACTIVATION_DELAY)
            });
            delay.map(|delay| delay.as_millis()).map_err(|error| error.system_code().unwrap())
        };
        assert_eq!(get_delay("iat", json!(now_s)), Ok(0));
        assert_eq!(get_delay("iat", json!(-1)), Ok(0));
        assert_eq!(get_delay("iat", json!(now_s + 2)), Ok(2_005));
        assert_eq!(get_delay("iat_ms", json!(NOW_MS + 60_000)), Err(SystemCode::Unavailable));
        for time in [json!(NOW_MS), json!(NOW_MS * 1_000_000), json!(u64::MAX), json!(1e300)] {
            assert_eq!(get_delay("iat", time), Err(SystemCode::InvalidToken));
        }
        // A process whose clock is behind the cluster's accepts new tokens.
        verifier.record_cluster_time(NOW_MS + 600_000, NOW_MS);
        assert_eq!(get_delay("iat", json!(now_s + 600)), Ok(0));
    }

    #[test]
    fn token_that_needs_an_extension_is_refused() {
        for (header, expected) in [
            (r#"{"alg":"ES512","x5c":1,"crit":["b64"],"b64":true}"#, true),
            (r#"{"alg":"ES512","crit":["b64"],"b64":false}"#, false),
            (r#"{"alg":"ES512","crit":["other"],"other":1}"#, false),
        ] {
            let token = format!("{}.e30.AA", BASE64_URL_SAFE_NO_PAD.encode(header));
            assert_eq!(TokenParts::parse(&token).is_some(), expected, "{header}");
        }
    }

    #[test]
    fn mint_respects_the_limits_that_verify_enforces() {
        let key = create_key(1);
        assert!(key.mint("", &[], NOW_MS, TTL).is_err());
        assert!(key.mint("ann", &["r".repeat(MAX_TOKEN_BYTES)], NOW_MS, TTL).is_err());
        let token = key.mint("ann", &[], NOW_MS, Duration::MAX).unwrap();
        assert_eq!(key.verify(&token, NOW_MS).unwrap().expires_ms, Some(MAX_EXPIRY_S * 1000));
    }
}
