//! Holds the client's token and decides when to fetch another.

use std::sync::Arc;
use std::time::Duration;

use base64::Engine;
use base64::prelude::BASE64_URL_SAFE_NO_PAD;
use rand::Rng;

use crate::failure::draw_backoff;

/// How long the provider may take before it is asked again.
const FETCH_TIMEOUT: Duration = Duration::from_secs(10);
/// The most that a refresh precedes the expiry.
const MAX_REFRESH_LEAD: Duration = Duration::from_secs(120);
/// Bounds the rate of refreshes when the provider keeps returning a token that is about to expire.
const MIN_REFRESH_DELAY: Duration = Duration::from_millis(250);

pub(crate) struct TokenClaims {
    /// It is empty if the token has none.
    pub(crate) iss: Arc<str>,
    pub(crate) sub: Arc<str>,
}

/// Returns the claims of `token` unverified, or `None` if it has no `sub`, in which case nodes refuse it.
pub(crate) fn read_claims(token: &str) -> Option<TokenClaims> {
    let claims = BASE64_URL_SAFE_NO_PAD.decode(token.split('.').nth(1)?).ok()?;
    let claims: serde_json::Value = serde_json::from_slice(&claims).ok()?;
    Some(TokenClaims {
        iss: claims["iss"].as_str().unwrap_or("").into(),
        sub: claims["sub"].as_str()?.into(),
    })
}

pub(crate) struct Token {
    value: Option<String>,
    has_provider: bool,
    /// Whether the current connection has yet to see `value`.
    is_unsent: bool,
    fetch_at: Option<Duration>,
    fetch_count: u32,
    failure_count: u32,
    /// Whether a node has refused a token as invalid since one was last accepted.
    was_invalid: bool,
}

impl Token {
    pub(crate) fn from_value(value: Option<String>) -> Self {
        Self {
            value,
            has_provider: false,
            is_unsent: false,
            fetch_at: None,
            fetch_count: 0,
            failure_count: 0,
            was_invalid: false,
        }
    }

    pub(crate) fn from_provider() -> Self {
        Self { has_provider: true, fetch_at: Some(Duration::ZERO), ..Self::from_value(None) }
    }

    pub(crate) fn has_provider(&self) -> bool {
        self.has_provider
    }

    /// Returns whether a connection must wait for the provider.
    pub(crate) fn is_missing(&self) -> bool {
        self.has_provider && self.value.is_none()
    }

    pub(crate) fn next_timeout(&self) -> Option<Duration> {
        self.fetch_at
    }

    /// Returns whether to ask the provider now.
    pub(crate) fn start_due_fetch(&mut self, now: Duration) -> bool {
        let is_due = self.fetch_at.is_some_and(|time| now >= time);
        if is_due {
            self.fetch_at = Some(now + FETCH_TIMEOUT);
            self.fetch_count = self.fetch_count.saturating_add(1);
        }
        is_due
    }

    pub(crate) fn has_repeated_fetch(&self) -> bool {
        self.fetch_count > 1
    }

    pub(crate) fn set_value(&mut self, value: String) {
        self.value = Some(value);
        self.is_unsent = true;
        self.fetch_at = None;
    }

    pub(crate) fn retry_fetch(&mut self, now: Duration, rng: &mut impl Rng) {
        self.fetch_at = Some(now + draw_backoff(rng, self.failure_count));
        self.failure_count = self.failure_count.saturating_add(1);
    }

    pub(crate) fn cancel_backoff(&mut self, now: Duration) {
        if std::mem::take(&mut self.failure_count) > 0 {
            self.fetch_at = self.fetch_at.map(|_| now);
        }
    }

    /// Records a refusal as invalid, and returns whether to try one new token. The refused one may have outlived
    /// its signing key while the client was offline, unless it is malformed.
    pub(crate) fn record_invalid(&mut self) -> bool {
        let was_invalid = std::mem::replace(&mut self.was_invalid, true);
        self.has_provider && !was_invalid && self.value.as_deref().and_then(read_claims).is_some()
    }

    /// Drops the token that a node refused as expired, unless a newer one has replaced it. The next one is
    /// fetched at `connect_at`, because a token that was fetched before a backoff may expire in it.
    pub(crate) fn discard_expired(&mut self, connect_at: Duration) {
        if !self.is_unsent {
            (self.value, self.fetch_at) = (None, Some(connect_at));
        }
    }

    pub(crate) fn get_value(&self) -> Option<String> {
        self.value.clone()
    }

    pub(crate) fn take_for_hello(&mut self) -> Option<String> {
        self.is_unsent = false;
        self.get_value()
    }

    pub(crate) fn take_unsent(&mut self) -> Option<String> {
        if self.is_unsent { self.take_for_hello() } else { None }
    }

    /// Schedules the refresh of a token that a node has accepted for `lifetime` more.
    pub(crate) fn schedule_refresh(&mut self, now: Duration, lifetime: Option<Duration>, rng: &mut impl Rng) {
        self.failure_count = 0;
        self.was_invalid = false;
        self.fetch_at = lifetime.filter(|_| self.has_provider).map(|lifetime| {
            let max_lead = (lifetime / 2).min(MAX_REFRESH_LEAD);
            now + (lifetime - rng.random_range(max_lead / 2..=max_lead)).max(MIN_REFRESH_DELAY)
        });
    }
}
