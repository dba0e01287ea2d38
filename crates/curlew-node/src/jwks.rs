//! Verifies an outside login service's tokens with the keys that it publishes as a JSON Web Key Set.

use std::collections::VecDeque;
use std::error::Error;
use std::io::Read;
use std::net::IpAddr;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Weak, mpsc};
use std::time::{Duration, Instant};

use curlew_client::Endpoints;
use curlew_gateway::TokenAuthority;
use curlew_gateway::token::{Identity, KeyFingerprint, create_invalid_token_error, create_validation};
use curlew_types::{ADMIN_ROLE, CallError, SystemCode};
use jsonwebtoken::errors::ErrorKind;
use jsonwebtoken::{Algorithm, DecodingKey, Header};
use parking_lot::{Mutex, RwLock};
use reqwest::Url;
use reqwest::blocking::Client;
use serde_json::Value;

use crate::NodeError;
use crate::machine_thread::spawn_thread;
use crate::options::LoginOptions;

/// The least time between two fetches that tokens with unknown keys cause, and between retries.
const REFETCH_INTERVAL: Duration = Duration::from_secs(5);
const FETCH_TIMEOUT: Duration = Duration::from_secs(3);
const MAX_KEY_SET_BYTES: u64 = 1 << 20;
/// The keys that one token's signature is checked against, if it names none.
const MAX_CANDIDATE_KEY_COUNT: usize = 4;
/// The ids of removed keys that are remembered.
const MAX_REMOVED_ID_COUNT: usize = 64;
/// How far the service's clock may be ahead. Services set `nbf` to the time of issue.
const NOT_BEFORE_LEEWAY_MS: u64 = 30_000;

/// A published key for signatures.
struct PublicKey {
    /// The key as published, by which a change is detected.
    source: Value,
    algorithms: Vec<Algorithm>,
    key: DecodingKey,
    fingerprint: KeyFingerprint,
}

impl PublicKey {
    /// Returns `None` for a symmetric key, a key for encryption, and one of an unknown type.
    fn parse(source: &Value) -> Option<Self> {
        use Algorithm::{ES256, ES384, EdDSA, PS256, PS384, PS512, RS256, RS384, RS512};
        let get_field = |name: &str| source[name].as_str();
        let create_curve_key = || DecodingKey::from_ec_components(get_field("x")?, get_field("y")?).ok();
        let (mut algorithms, key) = match (get_field("kty")?, get_field("crv")) {
            ("RSA", _) => (
                vec![RS256, RS384, RS512, PS256, PS384, PS512],
                DecodingKey::from_rsa_components(get_field("n")?, get_field("e")?).ok()?,
            ),
            ("EC", Some("P-256")) => (vec![ES256], create_curve_key()?),
            ("EC", Some("P-384")) => (vec![ES384], create_curve_key()?),
            ("OKP", Some("Ed25519")) => (vec![EdDSA], DecodingKey::from_ed_components(get_field("x")?).ok()?),
            _ => return None,
        };
        algorithms.retain(|algorithm| get_field("alg").is_none_or(|name| name.parse() == Ok(*algorithm)));
        get_field("use").is_none_or(|purpose| purpose == "sig").then(|| Self {
            source: source.clone(),
            algorithms,
            key,
            fingerprint: KeyFingerprint::compute(["n", "e", "x", "y"].map(get_field)),
        })
    }

    fn has_id(&self, id: Option<&str>) -> bool {
        id.is_none() || self.source["kid"].as_str() == id
    }
}

pub(crate) struct KeySet {
    /// For the threads of fetches that outlast their callers.
    weak_self: Weak<Self>,
    client: Client,
    fetch_timeout: Duration,
    url: Url,
    issuer: String,
    audiences: Vec<String>,
    keys: RwLock<Arc<[PublicKey]>>,
    generation: AtomicU64,
    /// Locked for the length of a fetch.
    fetch_state: Mutex<FetchState>,
}

struct FetchState {
    /// The ids of the keys that the service has removed, oldest first.
    removed_ids: VecDeque<String>,
    /// When an unknown key may next cause a fetch.
    refetch_at: Instant,
}

impl KeySet {
    fn new(
        url: &Url,
        issuer: &str,
        audiences: &[String],
        fetch_timeout: Duration,
    ) -> Result<Arc<Self>, NodeError> {
        let client = create_client(url).map_err(|error| NodeError::KeySet(error.to_string()))?;
        Ok(Arc::new_cyclic(|weak_self| Self {
            weak_self: weak_self.clone(),
            client,
            fetch_timeout,
            url: url.clone(),
            issuer: issuer.to_owned(),
            audiences: audiences.to_vec(),
            keys: RwLock::default(),
            generation: AtomicU64::new(0),
            fetch_state: Mutex::new(FetchState { removed_ids: VecDeque::new(), refetch_at: Instant::now() }),
        }))
    }

    /// Returns the key set that `options` name, if any, and keeps it up to date. A service that is down does
    /// not stop the process.
    pub fn start(options: &LoginOptions) -> Result<Option<Arc<dyn TokenAuthority>>, NodeError> {
        let (Some(url), Some(issuer)) = (&options.jwks_url, &options.jwt_issuer) else { return Ok(None) };
        let key_set = Self::new(url, issuer, &options.jwt_audience, FETCH_TIMEOUT)?;
        let (shared_set, refresh_interval) =
            (Arc::clone(&key_set), Duration::from_secs(options.jwks_refresh_s));
        spawn_thread("jwks", move || {
            loop {
                let has_succeeded = shared_set.update_keys(&mut shared_set.fetch_state.lock());
                std::thread::sleep(if has_succeeded {
                    refresh_interval
                } else {
                    refresh_interval.min(REFETCH_INTERVAL)
                });
            }
        });
        Ok(Some(key_set))
    }

    fn fetch_keys(&self) -> Result<Arc<[PublicKey]>, Box<dyn Error>> {
        // The timeout of a request, unlike that of a client, covers the whole body.
        let response = self.client.get(self.url.clone()).timeout(self.fetch_timeout).send();
        let response = response.map_err(reqwest::Error::without_url)?;
        if !response.status().is_success() {
            return Err(format!("the response has status {}", response.status()).into());
        }
        let mut body = Vec::new();
        response.take(MAX_KEY_SET_BYTES).read_to_end(&mut body)?;
        let document: Value = serde_json::from_slice(&body)?;
        let keys = document["keys"].as_array().ok_or("the response has no array `keys`")?;
        Ok(keys.iter().filter_map(PublicKey::parse).collect())
    }

    /// Returns whether the fetch succeeded. Otherwise the previous keys stay.
    fn update_keys(&self, state: &mut FetchState) -> bool {
        let result = self.fetch_keys();
        let has_succeeded = result.is_ok();
        match result {
            Ok(keys) => {
                let previous_keys = std::mem::replace(&mut *self.keys.write(), Arc::clone(&keys));
                let is_removed = |previous: &&PublicKey| keys.iter().all(|key| key.source != previous.source);
                for removed_key in previous_keys.iter().filter(is_removed) {
                    self.generation.fetch_add(1, Ordering::Release);
                    state.removed_ids.extend(removed_key.source["kid"].as_str().map(str::to_owned));
                }
                state.removed_ids.drain(..state.removed_ids.len().saturating_sub(MAX_REMOVED_ID_COUNT));
            }
            Err(error) => tracing::warn!(?error, "cannot fetch --jwks-url; keeping the previous keys"),
        }
        has_succeeded
    }

    /// Fetches the keys for a token whose key `id` is unknown. Only keys that were fetched after a token arrived
    /// prove that it is invalid, so the error is retryable if the fetch fails, has to wait or outlasts `timeout`.
    fn refetch_keys(&self, id: Option<&str>, timeout: Duration) -> Result<(), CallError> {
        let create_error = || {
            CallError::system(SystemCode::Unavailable, "the login service's keys are not available; retry")
        };
        // Waiting for another thread's fetch would let unknown keys occupy every verifying thread.
        let mut state = self.fetch_state.try_lock().ok_or_else(create_error)?;
        if Instant::now() < state.refetch_at {
            let is_removed = state.removed_ids.iter().any(|removed_id| Some(&**removed_id) == id);
            return if is_removed { Ok(()) } else { Err(create_error()) };
        }
        // No other caller starts a thread before this one has the lock.
        state.refetch_at = Instant::now() + REFETCH_INTERVAL;
        drop(state);
        let (key_set, (sender, receiver)) =
            (self.weak_self.upgrade().ok_or_else(create_error)?, mpsc::channel());
        let run_fetch = move || {
            let mut state = key_set.fetch_state.lock();
            let has_succeeded = key_set.update_keys(&mut state);
            state.refetch_at = Instant::now() + REFETCH_INTERVAL;
            drop(state);
            // The send fails only if the caller's timeout has passed.
            _ = sender.send(has_succeeded);
        };
        std::thread::Builder::new()
            .name("jwks-fetch".to_owned())
            .spawn(run_fetch)
            .map_err(|_| create_error())?;
        (receiver.recv_timeout(timeout) == Ok(true)).then_some(()).ok_or_else(create_error)
    }

    /// Returns the claims of `token` and its key, or `None` if none of the current keys has signed it.
    fn decode_claims(
        &self,
        token: &str,
        header: &Header,
    ) -> Result<Option<(Value, KeyFingerprint)>, CallError> {
        let (keys, validation) = (self.keys.read().clone(), create_validation(header.alg));
        let candidates = keys
            .iter()
            .filter(|key| key.has_id(header.kid.as_deref()) && key.algorithms.contains(&header.alg));
        for candidate in candidates.take(MAX_CANDIDATE_KEY_COUNT) {
            match jsonwebtoken::decode::<Value>(token, &candidate.key, &validation) {
                Ok(data) => return Ok(Some((data.claims, candidate.fingerprint))),
                Err(error) if *error.kind() == ErrorKind::InvalidSignature => {}
                Err(_) => return Err(create_format_error()),
            }
        }
        Ok(None)
    }

    /// Checks the claims that only outside tokens need, and removes what they may not claim.
    fn restrict_claims(&self, claims: &mut Value, now_ms: u64) -> Result<(), CallError> {
        if claims["iss"] != *self.issuer {
            return Err(create_invalid_token_error("its `iss` is not --jwt-issuer"));
        }
        let audiences = claims["aud"].as_array().map_or(std::slice::from_ref(&claims["aud"]), Vec::as_slice);
        if !audiences.iter().any(|audience| self.audiences.iter().any(|expected| audience == expected)) {
            return Err(create_invalid_token_error("its `aud` does not include --jwt-audience"));
        }
        let leeway_range_ms = now_ms as f64..=(now_ms + NOT_BEFORE_LEEWAY_MS) as f64;
        if claims["nbf"].as_f64().is_some_and(|time_s| leeway_range_ms.contains(&(time_s * 1000.0))) {
            claims["nbf"] = (now_ms / 1000).into();
        }
        match claims.get_mut("roles") {
            Some(Value::Array(roles)) => roles.retain(|role| role != ADMIN_ROLE),
            Some(role) if role == ADMIN_ROLE => *role = Value::Array(Vec::new()),
            _ => {}
        }
        Ok(())
    }
}

impl TokenAuthority for KeySet {
    fn verify_token(&self, token: &str, now_ms: u64) -> Result<Identity, CallError> {
        self.verify_token_within(token, now_ms, Duration::MAX)
    }

    fn verify_token_within(
        &self,
        token: &str,
        now_ms: u64,
        timeout: Duration,
    ) -> Result<Identity, CallError> {
        let header = jsonwebtoken::decode_header(token).map_err(|_| create_format_error())?;
        let id = header.kid.as_deref();
        // A token without an id may be from a new key too.
        let is_key_known = id.is_some() && self.keys.read().iter().any(|key| key.has_id(id));
        let mut claims = self.decode_claims(token, &header)?;
        if claims.is_none() && !is_key_known {
            self.refetch_keys(id, timeout)?;
            claims = self.decode_claims(token, &header)?;
        }
        let (mut claims, fingerprint) = claims.ok_or_else(|| {
            create_invalid_token_error(
                "no key of the login service has signed it with its `kid` and algorithm",
            )
        })?;
        self.restrict_claims(&mut claims, now_ms)?;
        Ok(Identity { key_fingerprint: Some(fingerprint), ..Identity::from_claims(&claims, now_ms)? })
    }

    fn has_key(&self, fingerprint: KeyFingerprint) -> bool {
        self.keys.read().iter().any(|key| key.fingerprint == fingerprint)
    }

    fn get_generation(&self) -> u64 {
        self.generation.load(Ordering::Acquire)
    }
}

fn create_format_error() -> CallError {
    create_invalid_token_error("it is not a JSON Web Token")
}

fn create_client(url: &Url) -> Result<Client, Box<dyn Error>> {
    let host = url.host_str().unwrap_or_default().trim_matches(['[', ']']);
    let is_loopback =
        host == "localhost" || host.parse::<IpAddr>().is_ok_and(|address| address.is_loopback());
    if url.scheme() != "https" && !(url.scheme() == "http" && is_loopback) {
        return Err("it must use https, unless its host is loopback".into());
    }
    let tls_config = Arc::unwrap_or_clone(Endpoints::parse([url])?.tls_config().clone());
    // A redirect could lead to plain text.
    let builder =
        Client::builder().use_preconfigured_tls(tls_config).redirect(reqwest::redirect::Policy::none());
    Ok(if is_loopback { builder.no_proxy() } else { builder }.build()?)
}

#[cfg(test)]
mod tests {
    use std::net::TcpListener;

    use curlew_gateway::TokenVerifier;
    use curlew_gateway::delegation::{Refusal, check_request};
    use curlew_protocol::link::{LinkRequest, LinkResponse};
    use curlew_types::{Auth, ClusterSecret, Payload};

    use super::*;

    #[test]
    fn a_link_does_not_wait_for_a_silent_login_service() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let url = format!("http://{}/keys", listener.local_addr().unwrap()).parse().unwrap();
        let key_set = KeySet::new(&url, "login", &[], Duration::from_secs(3600)).unwrap();
        let tokens = TokenVerifier::new(ClusterSecret::generate([1; 32]), Some(key_set));
        // The header is {"alg":"RS256"}.
        let claims = serde_json::json!({ "token": "eyJhbGciOiJSUzI1NiJ9.e30.AA", "iat_ms": 0 });
        let claims = Payload::from_value(&claims).unwrap();
        let auth = Arc::new(Auth { subject: Some("ann".into()), claims, ..Auth::ANONYMOUS });
        let (sender, receiver) = mpsc::channel();
        std::thread::spawn(move || {
            sender.send(check_request(&tokens, &mut LinkRequest::CheckRevocation { id: 1, auth }, 0))
        });
        let _unanswered_fetch = listener.accept().unwrap();
        let Ok(Err(Refusal::Respond(response))) = receiver.recv_timeout(Duration::from_secs(30)) else {
            panic!("check_request waits for the fetch");
        };
        let LinkResponse::RevocationChecked { result: Err(error), .. } = *response else {
            panic!("{response:?}")
        };
        assert_eq!(error.system_code(), Some(SystemCode::Unavailable));
    }
}
