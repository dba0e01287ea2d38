//! Verifies an outside login service's tokens with the keys that it publishes as a JSON Web Key Set.

mod issuer;
mod resolver;
mod services;

use std::collections::VecDeque;
use std::error::Error;
use std::hash::{BuildHasher, RandomState};
use std::io::Read;
use std::net::IpAddr;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Weak, mpsc};
use std::time::{Duration, Instant};

use curlew_client::Endpoints;
use curlew_gateway::TokenAuthority;
use curlew_gateway::token::{Identity, KeyFingerprint, TokenParts, create_invalid_token_error};
use curlew_types::{CallError, SystemCode};
use parking_lot::{Mutex, RwLock};
use reqwest::Url;
use reqwest::blocking::Client;
use reqwest::header::{ACCEPT, ACCEPT_ENCODING};
use serde_json::Value;

use self::issuer::Issuer;
use self::resolver::ProbingResolver;
pub(crate) use self::services::LoginServices;
use crate::NodeError;
use crate::public_keys::{PublicKey, is_algorithm_supported, parse_key_set};
use crate::spawn::spawn_thread;

/// The least time between two fetches that tokens cause, and between retries.
const REFETCH_INTERVAL: Duration = Duration::from_secs(5);
const FETCH_TIMEOUT: Duration = Duration::from_secs(3);
const MAX_KEY_SET_BYTES: u64 = 1 << 20;
/// The keys that one token's signature is checked against, of those that fit its `kid` and `alg`.
const MAX_CANDIDATE_KEY_COUNT: usize = 4;
const MAX_REMOVED_KEY_COUNT: usize = 64;
const MAX_UNVERIFIED_TOKEN_COUNT: usize = 1024;

struct KeySet {
    /// For the threads of fetches that outlast their callers.
    weak_self: Weak<Self>,
    client: Client,
    fetch_timeout: Duration,
    url: Url,
    issuer: Issuer,
    keys: RwLock<Arc<[PublicKey]>>,
    generation: AtomicU64,
    /// Locked for the length of a fetch.
    fetch_state: Mutex<FetchState>,
}

#[derive(Default)]
struct FetchState {
    /// The keys that the service has removed, newest first.
    removed_keys: VecDeque<PublicKey>,
    /// The hashes of the latest tokens that no key verified, each with `success_count` at its first arrival.
    unverified_tokens: VecDeque<(u64, u64)>,
    token_hasher: RandomState,
    /// The fetches that have succeeded.
    success_count: u64,
    /// When a token may next cause a fetch.
    refetch_at: Option<Instant>,
}

impl FetchState {
    /// Notes `token`, which no current key verifies. Returns whether a fetch has succeeded since it first arrived.
    fn record_unverified_token(&mut self, token: &TokenParts<'_>) -> bool {
        let hash = self.token_hasher.hash_one((token.signed_text, &token.signature));
        if let Some((_, success_count)) = self.unverified_tokens.iter().find(|(other, _)| *other == hash) {
            return *success_count < self.success_count;
        }
        self.unverified_tokens.push_front((hash, self.success_count));
        self.unverified_tokens.truncate(MAX_UNVERIFIED_TOKEN_COUNT);
        false
    }
}

fn find_signing_key<'a>(
    keys: impl IntoIterator<Item = &'a PublicKey>,
    token: &TokenParts<'_>,
) -> Option<&'a PublicKey> {
    let checks = keys.into_iter().filter_map(|key| Some((key, key.check_signature(token)?)));
    checks.take(MAX_CANDIDATE_KEY_COUNT).find_map(|(key, is_valid)| is_valid.then_some(key))
}

impl KeySet {
    fn new(issuer: Issuer, fetch_timeout: Duration) -> Result<Arc<Self>, NodeError> {
        let create_error = |error: &dyn Error| {
            NodeError::KeySet(format!("the key set's URL of {:?}: {error}", issuer.issuer))
        };
        let url = Url::parse(&issuer.jwks_url).map_err(|error| create_error(&error))?;
        let client = create_client(&url).map_err(|error| create_error(&*error))?;
        Ok(Arc::new_cyclic(|weak_self| Self {
            weak_self: weak_self.clone(),
            client,
            fetch_timeout,
            url,
            issuer,
            keys: RwLock::default(),
            generation: AtomicU64::new(0),
            fetch_state: Mutex::default(),
        }))
    }

    /// Returns the key set of `issuer`, and keeps it up to date. A service that is down does not stop the process.
    fn start(issuer: Issuer, refresh_interval: Duration) -> Result<Arc<Self>, NodeError> {
        let key_set = Self::new(issuer, FETCH_TIMEOUT)?;
        let shared_set = Arc::clone(&key_set);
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
        Ok(key_set)
    }

    fn fetch_keys(&self) -> Result<Arc<[PublicKey]>, Box<dyn Error>> {
        // The timeout of a request, unlike that of a client, covers the whole body.
        let response = (self.client.get(self.url.clone()).timeout(self.fetch_timeout))
            .header(ACCEPT, "application/json, application/jwk-set+json, */*;q=0.1")
            .header(ACCEPT_ENCODING, "identity")
            .send();
        let response = response.map_err(reqwest::Error::without_url)?;
        if !response.status().is_success() {
            return Err(format!("the response has status {}", response.status()).into());
        }
        let mut body = Vec::new();
        response.take(MAX_KEY_SET_BYTES).read_to_end(&mut body)?;
        Ok(parse_key_set(&body)?.into())
    }

    /// Returns whether the fetch succeeded. Otherwise the previous keys stay.
    fn update_keys(&self, state: &mut FetchState) -> bool {
        let result = self.fetch_keys();
        let has_succeeded = result.is_ok();
        match result {
            Ok(keys) => {
                let previous_keys = std::mem::replace(&mut *self.keys.write(), Arc::clone(&keys));
                for removed_key in previous_keys.iter().filter(|key| !keys.contains(key)) {
                    self.generation.fetch_add(1, Ordering::Release);
                    state.removed_keys.push_front(removed_key.clone());
                }
                state.removed_keys.truncate(MAX_REMOVED_KEY_COUNT);
                state.success_count += 1;
            }
            Err(error) => tracing::warn!(?error, "cannot fetch --jwks-url; keeping the previous keys"),
        }
        has_succeeded
    }

    /// Fetches the keys for `token`, which no current key verifies. Only keys that were fetched after a token arrived
    /// prove that it is invalid, so the error is retryable if the fetch fails, has to wait or outlasts `timeout`.
    fn refetch_keys(&self, token: &TokenParts<'_>, timeout: Duration) -> Result<(), CallError> {
        let create_error = || {
            CallError::system(SystemCode::Unavailable, "the login service's keys are not available; retry")
        };
        // Waiting for another thread's fetch would let unknown keys occupy every verifying thread.
        let mut state = self.fetch_state.try_lock().ok_or_else(create_error)?;
        let has_later_fetch = state.record_unverified_token(token);
        if Some(Instant::now()) < state.refetch_at {
            let is_decided = has_later_fetch || find_signing_key(&state.removed_keys, token).is_some();
            return if is_decided { Ok(()) } else { Err(create_error()) };
        }
        // No other caller starts a thread before this one has the lock.
        state.refetch_at = Some(Instant::now() + REFETCH_INTERVAL);
        drop(state);
        let (key_set, (sender, receiver)) =
            (self.weak_self.upgrade().ok_or_else(create_error)?, mpsc::channel());
        let run_fetch = move || {
            let mut state = key_set.fetch_state.lock();
            let has_succeeded = key_set.update_keys(&mut state);
            state.refetch_at = Some(Instant::now() + REFETCH_INTERVAL);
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
        let token = TokenParts::parse(token).ok_or_else(create_format_error)?;
        if !is_algorithm_supported(&token.algorithm) {
            return Err(create_invalid_token_error("its algorithm is not supported"));
        }
        let find_key = || {
            let keys = Arc::clone(&self.keys.read());
            find_signing_key(&*keys, &token).map(|key| key.compute_fingerprint(&self.issuer.issuer))
        };
        let mut fingerprint = find_key();
        // A service may replace a key and keep its `kid`.
        if fingerprint.is_none() {
            self.refetch_keys(&token, timeout)?;
            fingerprint = find_key();
        }
        let fingerprint = fingerprint.ok_or_else(|| {
            create_invalid_token_error(
                "no key of the login service has signed it with its `kid` and algorithm",
            )
        })?;
        let claims = Value::Object(serde_json::from_slice(&token.claims).map_err(|_| create_format_error())?);
        Ok(Identity { key_fingerprint: Some(fingerprint), ..self.issuer.create_identity(claims, now_ms)? })
    }

    fn has_key(&self, fingerprint: KeyFingerprint) -> bool {
        self.keys.read().iter().any(|key| key.compute_fingerprint(&self.issuer.issuer) == fingerprint)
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
    // Some firewalls refuse a request without a user agent.
    let builder = builder.user_agent(concat!("curlew/", env!("CARGO_PKG_VERSION")));
    let builder = builder.dns_resolver(Arc::new(ProbingResolver(url.clone())));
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
        let url = format!("http://{}/keys", listener.local_addr().unwrap());
        let issuer = serde_json::json!({ "issuer": "login", "jwksUrl": url, "audience": "app" });
        let key_set =
            KeySet::new(serde_json::from_value(issuer).unwrap(), Duration::from_secs(3600)).unwrap();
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
