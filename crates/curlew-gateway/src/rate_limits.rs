//! Limits each caller's calls and joins per second, over all threads of a gateway.

use std::hash::{BuildHasher, RandomState};
use std::net::{IpAddr, Ipv6Addr};
use std::sync::Arc;

use curlew_types::limits::{DEFAULT_MAX_CALLS_PER_S, DEFAULT_MAX_JOINS_PER_S};
use curlew_types::{Auth, CallError, Payload, SystemCode, msgpack};
use hashbrown::HashMap;
use parking_lot::Mutex;

/// The counts are split by caller, so that shards rarely wait for the same lock.
const WINDOW_COUNT: usize = 32;

/// The keyed hash of a [`Caller`], or `None` for an admin. A connection keeps it, so that a call reads no identity.
pub(crate) type CallerHash = Option<u64>;

#[derive(Clone, Copy)]
pub(crate) enum RequestClass {
    Call,
    /// A join, a resume or a token refresh, each of which runs access rules.
    Join,
}

#[derive(Clone, PartialEq, Eq, Hash)]
pub(crate) enum Caller {
    Subject(Arc<str>),
    Anonymous(IpAddr),
}

impl Caller {
    /// Returns the caller without a token at `address`.
    pub fn from_address(address: IpAddr) -> Self {
        Self::Anonymous(get_network(address))
    }

    /// Returns the caller whose limits apply, or `None` for an admin.
    pub fn identify(auth: &Auth, address: IpAddr) -> Option<Self> {
        let identify_network = || Self::from_address(address);
        (!auth.is_admin()).then(|| auth.subject.clone().map_or_else(identify_network, Self::Subject))
    }
}

/// The limits and the counts of the current second. A clone shares the counts.
#[derive(Clone)]
pub struct RateLimits {
    /// By [`RequestClass`].
    limits_per_s: [u32; 2],
    hasher: RandomState,
    windows: Arc<[Mutex<Window>; WINDOW_COUNT]>,
}

/// It is cleared each second, so its size is bounded by the gateway's throughput.
#[derive(Default)]
struct Window {
    unix_time_s: u64,
    /// By [`RequestClass`]. Never iterated, so its order cannot affect behaviour.
    counts: HashMap<u64, [u32; 2]>,
}

impl Default for RateLimits {
    fn default() -> Self {
        Self::new(DEFAULT_MAX_CALLS_PER_S, DEFAULT_MAX_JOINS_PER_S)
    }
}

impl RateLimits {
    /// Creates limits for each subject, and for each address without a token. Admins have none.
    pub fn new(calls_per_s: u32, joins_per_s: u32) -> Self {
        Self { limits_per_s: [calls_per_s, joins_per_s], hasher: RandomState::new(), windows: Arc::default() }
    }

    /// Counts a request, or refuses it.
    pub(crate) fn count_request(
        &self,
        unix_time_ms: u64,
        auth: &Auth,
        address: IpAddr,
        class: RequestClass,
    ) -> Result<(), CallError> {
        self.count_hashed_request(unix_time_ms, self.hash_caller(auth, address), class)
    }

    pub(crate) fn hash_caller(&self, auth: &Auth, address: IpAddr) -> CallerHash {
        Caller::identify(auth, address).map(|caller| self.hasher.hash_one(caller))
    }

    pub(crate) fn count_hashed_request(
        &self,
        unix_time_ms: u64,
        caller: CallerHash,
        class: RequestClass,
    ) -> Result<(), CallError> {
        let Some(caller) = caller else { return Ok(()) };
        let (time_s, limit) = (unix_time_ms / 1000, self.limits_per_s[class as usize]);
        let mut window = self.windows[caller as usize % WINDOW_COUNT].lock();
        // Another thread may have read the clock a moment later. A larger difference is a clock step.
        if time_s != window.unix_time_s && time_s + 1 != window.unix_time_s {
            window.unix_time_s = time_s;
            window.counts.clear();
        }
        let count = &mut window.counts.entry(caller).or_default()[class as usize];
        if *count < limit {
            *count += 1;
            return Ok(());
        }
        drop(window);
        let noun = match class {
            RequestClass::Call => "calls",
            RequestClass::Join => "joins",
        };
        let message = format!("a caller can make at most {limit} {noun} a second through one gateway");
        // The delay is constant, so the retries arrive as spread out as the refused requests did.
        Err(add_retry_hint(CallError::system(SystemCode::Overloaded, message), || 1000))
    }
}

/// Returns the /64 network of an IPv6 address, all of which one host usually has.
pub(crate) fn get_network(address: IpAddr) -> IpAddr {
    match address.to_canonical() {
        IpAddr::V6(address) => Ipv6Addr::from_bits(address.to_bits() >> 64 << 64).into(),
        address => address,
    }
}

/// Gives an `overloaded` error the data `{retryAfterMs}`, unless it has that already.
pub(crate) fn add_retry_hint(mut error: CallError, draw_delay_ms: impl FnOnce() -> u32) -> CallError {
    if error.data.is_none() && error.system_code() == Some(SystemCode::Overloaded) {
        let mut bytes = Vec::new();
        msgpack::write_map_len(&mut bytes, 1);
        msgpack::write_str(&mut bytes, "retryAfterMs");
        msgpack::write_int(&mut bytes, draw_delay_ms().into());
        error.data = Some(Payload(bytes.into()));
    }
    error
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn counts_are_per_network_and_per_second() {
        let limits = RateLimits::new(1, 1);
        let cases = [
            (5_000, "10.0.0.1", true),
            (5_999, "::ffff:10.0.0.1", false),
            (5_999, "10.0.0.2", true),
            (6_000, "10.0.0.1", true),
            (5_999, "10.0.0.1", false),
            (6_000, "2001:db8::1", true),
            (6_000, "2001:db8::2", false),
            (1_000, "2001:db8::2", true),
        ];
        for (time_ms, address, expected) in cases {
            let result =
                limits.count_request(time_ms, &Auth::ANONYMOUS, address.parse().unwrap(), RequestClass::Call);
            assert_eq!(result.is_ok(), expected, "{address} at {time_ms}");
        }
    }
}
