//! Decides who verifies a token, follows rotations of the secret, and remembers verified tokens.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicI64, AtomicU64, Ordering};
use std::time::Duration;

use curlew_types::{CallError, ClusterSecret, Payload, SystemCode};
use jsonwebtoken::Algorithm;
use parking_lot::RwLock;

use crate::token::{
    Identity, KeyFingerprint, TokenKey, TokenParts, check_expiry, check_length, convert_to_ms,
    create_invalid_token_error,
};

/// The total length of the cached tokens. The cache is emptied when it is full.
const MAX_CACHED_TOKEN_BYTES: usize = 8 << 20;
/// The longest that a request waits for its token's issue time. It is below every client's timeout.
pub(crate) const MAX_ACTIVATION_DELAY: Duration = Duration::from_secs(3);
/// The longest that a WebSocket's new token waits for its issue time, while the old one applies.
pub(crate) const MAX_REFRESH_DELAY: Duration = Duration::from_secs(300);
/// Added to a delay, because the estimate of the cluster time is a sum of several rounded times.
const ROUNDING_MARGIN_MS: u64 = 5;
/// The cluster time's lead until a node has served the process.
const UNKNOWN_LEAD_MS: i64 = i64::MIN;

/// Verifies the tokens that a process's own secret cannot: an outside login service's, or all of them if it
/// has only a gateway credential.
pub trait TokenAuthority: Send + Sync {
    /// Verifies `token` at the Unix time `now_ms`. It may block on the network. The error is
    /// `invalid_token`, `token_expired`, or else temporary.
    fn verify_token(&self, token: &str, now_ms: u64) -> Result<Identity, CallError>;

    /// Like [`Self::verify_token`], for a caller that can wait only `timeout` for a login service. The error is
    /// temporary if that passes.
    fn verify_token_within(
        &self,
        token: &str,
        now_ms: u64,
        _timeout: Duration,
    ) -> Result<Identity, CallError> {
        self.verify_token(token, now_ms)
    }

    /// Returns a number that grows whenever a token that was valid may have become invalid.
    fn get_generation(&self) -> u64;

    /// Returns whether the key with `fingerprint` still verifies tokens. An authority whose identities have no
    /// fingerprint has no such key.
    fn has_key(&self, _fingerprint: KeyFingerprint) -> bool {
        false
    }
}

/// The verifier of one process. Clones share its cache.
#[derive(Clone)]
pub struct TokenVerifier {
    secret: ClusterSecret,
    authority: Option<Arc<dyn TokenAuthority>>,
    state: Arc<RwLock<VerifierState>>,
    cluster_time: Arc<ClusterTime>,
}

/// The cluster time that a shard last recorded.
struct ClusterTime {
    /// It bounds the time from below if this process's clock steps back before the next record.
    recorded_ms: AtomicU64,
    /// How far it was ahead of this process's clock. It is negative if it was behind.
    lead_ms: AtomicI64,
}

/// What was derived from one generation of the keys.
struct VerifierState {
    generation: u64,
    /// A gateway credential has none.
    key: Option<TokenKey>,
    /// An HTTP client presents the same token with every request.
    identities: HashMap<Box<str>, Identity>,
    token_bytes: usize,
}

impl VerifierState {
    fn new(secret: &ClusterSecret, generation: u64) -> Self {
        let key = (!secret.is_gateway_credential()).then(|| TokenKey::new(secret));
        Self { generation, key, identities: HashMap::new(), token_bytes: 0 }
    }
}

pub(crate) fn create_removed_key_error() -> CallError {
    CallError::system(SystemCode::TokenExpired, "the key that signed the token was removed")
}

impl TokenVerifier {
    /// Creates a verifier.
    ///
    /// # Panics
    /// If `secret` is a gateway credential and there is no `authority`.
    pub fn new(secret: ClusterSecret, authority: Option<Arc<dyn TokenAuthority>>) -> Self {
        assert!(
            authority.is_some() || !secret.is_gateway_credential(),
            "a gateway credential needs an authority"
        );
        let state = Arc::new(RwLock::new(VerifierState::new(&secret, 0)));
        let cluster_time = Arc::new(ClusterTime { recorded_ms: 0.into(), lead_ms: UNKNOWN_LEAD_MS.into() });
        Self { state, secret, authority, cluster_time }
    }

    /// Returns whether the process has only a gateway credential, so that nodes verify its tokens again.
    pub fn is_delegating(&self) -> bool {
        self.secret.is_gateway_credential()
    }

    /// Records that the cluster time was `cluster_time_ms` at this process's Unix time `now_ms`.
    pub(crate) fn record_cluster_time(&self, cluster_time_ms: u64, now_ms: u64) {
        self.cluster_time.recorded_ms.store(cluster_time_ms, Ordering::Relaxed);
        self.cluster_time
            .lead_ms
            .store(cluster_time_ms.wrapping_sub(now_ms).cast_signed(), Ordering::Relaxed);
    }

    /// Returns the time against which `exp` and `nbf` are checked: the later of this process's Unix time `now_ms` and the
    /// cluster time. So neither a slow clock here nor a cluster time that stands still prolongs a token.
    pub(crate) fn get_token_time_ms(&self, now_ms: u64) -> u64 {
        let ClusterTime { recorded_ms, lead_ms } = &*self.cluster_time;
        now_ms
            .saturating_add_signed(lead_ms.load(Ordering::Relaxed).max(0))
            .max(recorded_ms.load(Ordering::Relaxed))
    }

    /// Fails if the verified `identity` has expired by this process's Unix time `now_ms`, or by the cluster time.
    pub(crate) fn check_expiry(&self, identity: &Identity, now_ms: u64) -> Result<(), CallError> {
        check_expiry(identity.expires_ms, self.get_token_time_ms(now_ms))
    }

    /// Returns how long after the Unix time `now_ms` the verified `identity` may first be used, or its refusal
    /// if that exceeds `max_delay`. A token that was used before its issue time would survive a revocation.
    pub(crate) fn get_activation_delay(
        &self,
        identity: &Identity,
        now_ms: u64,
        max_delay: Duration,
    ) -> Result<Duration, CallError> {
        let issue_time_ms = identity.auth.get_issue_time_ms();
        // Only this refusal is final, because the other may be due to this process's clock.
        if identity.expires_ms.is_some_and(|expires_ms| issue_time_ms > expires_ms) {
            return Err(create_invalid_token_error(
                "its issue time is after its `exp`; `iat` is in Unix seconds, and `iat_ms` in milliseconds",
            ));
        }
        // A revocation has the cluster time, so the process's own clock stands in only until that is known.
        let time_ms = match self.cluster_time.lead_ms.load(Ordering::Relaxed) {
            // `init` and `recover` must work on a node with a slow clock, and there is no cluster time before them.
            UNKNOWN_LEAD_MS if identity.auth.is_admin() => return Ok(Duration::ZERO),
            UNKNOWN_LEAD_MS => now_ms,
            lead_ms => now_ms.saturating_add_signed(lead_ms),
        };
        match issue_time_ms.saturating_sub(time_ms) {
            0 => Ok(Duration::ZERO),
            delay_ms if Duration::from_millis(delay_ms) <= max_delay => {
                Ok(Duration::from_millis(delay_ms + ROUNDING_MARGIN_MS))
            }
            delay_ms => {
                let message = format!(
                    "the token's issue time is {delay_ms} ms in the future; retry, or correct its issuer's clock"
                );
                let data = Payload::from_value(&serde_json::json!({ "timeMs": time_ms })).ok();
                Err(CallError { data, ..CallError::system(SystemCode::Unavailable, message) })
            }
        }
    }

    /// Verifies `token` at this process's Unix time `now_ms`, or at the cluster time if that is later. It blocks if
    /// the authority does.
    pub fn verify(&self, token: &str, now_ms: u64) -> Result<Identity, CallError> {
        self.verify_at(token, self.get_token_time_ms(now_ms), Duration::MAX)
    }

    /// Verifies `token` for another gateway, and waits at most `timeout` for a login service. That gateway has applied
    /// its own clock and cannot leave the leader, so the Unix time `now_ms` counts only until cluster time is known.
    pub(crate) fn verify_delegated_token(
        &self,
        token: &str,
        now_ms: u64,
        timeout: Duration,
    ) -> Result<Identity, CallError> {
        let ClusterTime { recorded_ms, lead_ms } = &*self.cluster_time;
        let time_ms = match lead_ms.load(Ordering::Relaxed) {
            UNKNOWN_LEAD_MS => now_ms,
            lead_ms => now_ms.saturating_add_signed(lead_ms).max(recorded_ms.load(Ordering::Relaxed)),
        };
        self.verify_at(token, time_ms, timeout)
    }

    fn verify_at(&self, token: &str, time_ms: u64, timeout: Duration) -> Result<Identity, CallError> {
        self.verify_locally_at(token, time_ms, true).unwrap_or_else(|| {
            let generation = self.update_generation();
            let authority =
                self.authority.as_ref().expect("without an authority every token is verified locally");
            let identity = authority.verify_token_within(token, time_ms, timeout)?;
            self.cache_identity(generation, token, &identity);
            // A node that verifies for this process uses its own time.
            check_expiry(identity.expires_ms, time_ms).map(|()| identity)
        })
    }

    /// Verifies `token` in microseconds, or returns `None` if it needs the authority. `is_repeated` says
    /// whether the client is going to present it again soon.
    pub(crate) fn verify_locally(
        &self,
        token: &str,
        now_ms: u64,
        is_repeated: bool,
    ) -> Option<Result<Identity, CallError>> {
        self.verify_locally_at(token, self.get_token_time_ms(now_ms), is_repeated)
    }

    fn verify_locally_at(
        &self,
        token: &str,
        time_ms: u64,
        is_repeated: bool,
    ) -> Option<Result<Identity, CallError>> {
        if let Err(error) = check_length(token) {
            return Some(Err(error));
        }
        let generation = self.update_generation();
        let state = self.state.read();
        if let Some(identity) = state.identities.get(token) {
            return Some(check_expiry(identity.expires_ms, time_ms).map(|()| identity.clone()));
        }
        let is_outside =
            || !jsonwebtoken::decode_header(token).is_ok_and(|header| header.alg == Algorithm::HS256);
        let key = state.key.as_ref().filter(|_| self.authority.is_none() || !is_outside())?;
        let result = key.verify(token, time_ms);
        drop(state);
        if is_repeated && let Ok(identity) = &result {
            self.cache_identity(generation, token, identity);
        }
        Some(result)
    }

    /// Returns whom the expired `token` named, if its signature is valid. It blocks if the authority does.
    pub(crate) fn identify_expired(&self, token: &str) -> Option<Identity> {
        #[derive(serde::Deserialize)]
        struct Expiry {
            exp: f64,
        }
        // Only the time comes from the unverified claims. The verification at that time checks the signature.
        let Expiry { exp } = serde_json::from_slice(&TokenParts::parse(token)?.claims).ok()?;
        self.verify_at(token, convert_to_ms(exp).checked_sub(1)?, Duration::MAX).ok()
    }

    /// Fails if the key that verified `identity` has since been removed. The error is `token_expired`, after
    /// which a client fetches another token.
    pub(crate) fn check_key(&self, identity: &Identity) -> Result<(), CallError> {
        let Some(fingerprint) = identity.key_fingerprint else { return Ok(()) };
        self.update_generation();
        if self.state.read().key.as_ref().is_some_and(|key| key.has_key(fingerprint))
            || self.authority.as_ref().is_some_and(|authority| authority.has_key(fingerprint))
        {
            return Ok(());
        }
        Err(create_removed_key_error())
    }

    /// Returns a number that grows whenever a key may have been removed.
    pub fn get_generation(&self) -> u64 {
        self.secret.get_generation()
            + self.authority.as_ref().map_or(0, |authority| authority.get_generation())
    }

    /// Drops what earlier keys have verified, and returns the current generation.
    fn update_generation(&self) -> u64 {
        let generation = self.get_generation();
        if self.state.read().generation < generation {
            let mut state = self.state.write();
            if state.generation < generation {
                *state = VerifierState::new(&self.secret, generation);
            }
        }
        generation
    }

    fn cache_identity(&self, generation: u64, token: &str, identity: &Identity) {
        let mut state = self.state.write();
        if state.token_bytes >= MAX_CACHED_TOKEN_BYTES {
            (state.identities, state.token_bytes) = (HashMap::new(), 0);
        }
        if state.generation == generation {
            state.token_bytes += token.len();
            state.identities.insert(token.into(), identity.clone());
        }
    }
}
