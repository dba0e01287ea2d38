//! Both ends of the connections on which a gateway with a gateway credential has nodes verify tokens.
//! Each carries one token at a time, and then its result.
//!
//! A node that is slow to answer may be paused, so the next node is asked too, and the first result counts.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use curlew_gateway::delegation::delegate_token;
use curlew_gateway::token::{Identity, KeyFingerprint, read_unix_time_ms};
use curlew_gateway::{TokenAuthority, TokenVerifier};
use curlew_types::{CallError, SystemCode};
use parking_lot::Mutex;
use rand::seq::SliceRandom;
use rustix::event::{PollFd, PollFlags, Timespec, poll};

use crate::connector::decode_messages;
use crate::credential_budget::CredentialBudget;
use crate::link_messages::send_messages;
use crate::spawn::spawn_thread;
use crate::transport::{Connection, MessageSender, PolledConnection, TransportConfig, dial_token_checks};

/// How long tokens are refused at once after no node could be dialed.
const REDIAL_DELAY: Duration = Duration::from_millis(200);
/// A further node is asked after four times the duration of a connection's last check, within these bounds.
const MIN_HEDGE_DELAY: Duration = Duration::from_millis(150);
const MAX_HEDGE_DELAY: Duration = Duration::from_secs(1);
/// The learned addresses that are kept. Past it, they are learned anew.
const MAX_ADDRESS_COUNT: usize = 64;
/// How often a node is asked whether the keys of the gateway's tokens are still accepted.
const KEY_CHECK_INTERVAL: Duration = Duration::from_secs(1);

/// How long a node that does not serve keeps a token, in case it is only in an election.
const MAX_SERVING_WAIT: Duration = Duration::from_secs(2);
const SERVING_CHECK_INTERVAL: Duration = Duration::from_millis(20);

type TokenResult = Result<Identity, CallError>;

/// Serves the node's end until it closes. A node that does not serve may have been removed and have missed a change of
/// the keys, so it gives no result, and the gateway asks another.
pub(crate) fn serve_token_checks(
    tokens: &TokenVerifier,
    budget: &CredentialBudget,
    is_serving: impl Fn() -> bool,
    connection: Connection,
) {
    let sender = connection.get_sender();
    budget.receive_bytes(connection, |mut bytes| {
        let token = curlew_protocol::wire::take_message(&mut bytes)?;
        let deadline = Instant::now() + MAX_SERVING_WAIT;
        while !is_serving() {
            if Instant::now() >= deadline {
                sender.close();
                return Ok(());
            }
            std::thread::sleep(SERVING_CHECK_INTERVAL);
        }
        send_messages::<TokenResult>(&sender, &[delegate_token(tokens, token, read_unix_time_ms())]);
        Ok(())
    });
}

/// One connection of the gateway.
struct CheckConnection {
    address: Arc<str>,
    sender: MessageSender,
    reader: PolledConnection,
    sent_at: Instant,
    hedge_delay: Duration,
}

enum CheckFailure {
    TimedOut,
    Closed,
}

impl CheckConnection {
    fn dial(config: &TransportConfig, address: Arc<str>) -> Option<Self> {
        let connection = dial_token_checks(config, &address).ok()?;
        let (sender, reader) = (connection.get_sender(), PolledConnection::new(connection));
        Some(Self { address, sender, reader, sent_at: Instant::now(), hedge_delay: MIN_HEDGE_DELAY })
    }

    fn send_token(&mut self, token: &str) {
        self.sent_at = Instant::now();
        send_messages(&self.sender, &[token]);
    }

    /// Waits for the result, until the node has sent no byte for `timeout`.
    fn receive_result(&mut self, timeout: Duration) -> Result<TokenResult, CheckFailure> {
        let timeout = Timespec::try_from(timeout).ok();
        loop {
            if poll(&mut [PollFd::new(&self.reader, PollFlags::IN)], timeout.as_ref()) == Ok(0) {
                return Err(CheckFailure::TimedOut);
            }
            let mut decoded = None;
            self.reader
                .read_messages(|bytes| decoded = Some(decode_messages(bytes)))
                .map_err(|_| CheckFailure::Closed)?;
            if let Some(decoded) = decoded {
                self.hedge_delay = (4 * self.sent_at.elapsed()).clamp(MIN_HEDGE_DELAY, MAX_HEDGE_DELAY);
                return decoded.ok().and_then(|mut results| results.pop()).ok_or(CheckFailure::Closed);
            }
        }
    }
}

/// The gateway's end.
pub(crate) struct NodeAuthority {
    config: TransportConfig,
    configured_addresses: Vec<Arc<str>>,
    /// The members that the gateway's links have reached, which outlive the configured ones.
    learned_addresses: Mutex<BTreeSet<Arc<str>>>,
    /// At most one for each thread that verifies.
    idle_connections: Mutex<Vec<CheckConnection>>,
    /// The node that was last slow to answer. It is dialed last.
    slow_address: Mutex<Option<Arc<str>>>,
    redial_at: Mutex<Instant>,
    /// For each accepted key, the latest expiry of its verified tokens, and the token that has it.
    key_samples: Mutex<BTreeMap<KeyFingerprint, (u64, Arc<str>)>>,
    generation: AtomicU64,
}

impl NodeAuthority {
    fn new(config: TransportConfig, configured_addresses: Vec<Arc<str>>) -> Self {
        Self {
            config,
            configured_addresses,
            learned_addresses: Mutex::default(),
            idle_connections: Mutex::default(),
            slow_address: Mutex::default(),
            redial_at: Mutex::new(Instant::now()),
            key_samples: Mutex::default(),
            generation: AtomicU64::new(0),
        }
    }

    /// Creates an authority that notices the removal of a key, on a thread that lasts as long as the process.
    pub fn start(config: TransportConfig, configured_addresses: Vec<Arc<str>>) -> Arc<Self> {
        let authority = Arc::new(Self::new(config, configured_addresses));
        let shared_authority = Arc::clone(&authority);
        spawn_thread("key-checks", move || {
            loop {
                std::thread::sleep(KEY_CHECK_INTERVAL);
                shared_authority.forget_removed_keys();
            }
        });
        authority
    }

    /// Has a node verify one token of each key again. Only the key's removal makes it `invalid_token`.
    fn forget_removed_keys(&self) {
        let (samples, now_ms) = (self.key_samples.lock().clone(), read_unix_time_ms());
        for (fingerprint, sample) in samples {
            let is_removed = || {
                self.request_verification(&sample.1)
                    .is_err_and(|error| error.system_code() == Some(SystemCode::InvalidToken))
            };
            if sample.0 <= now_ms {
                self.key_samples.lock().retain(|_, other| *other != sample);
            } else if is_removed() {
                self.key_samples.lock().remove(&fingerprint);
                self.generation.fetch_add(1, Ordering::Release);
            }
        }
    }

    fn request_verification(&self, token: &str) -> TokenResult {
        let (connection, result) = self.check_token(token).ok_or_else(|| {
            CallError::system(SystemCode::Unavailable, "no node is reachable to verify the token")
        })?;
        self.idle_connections.lock().push(connection);
        result
    }

    pub fn record_address(&self, address: Arc<str>) {
        let mut addresses = self.learned_addresses.lock();
        if addresses.len() >= MAX_ADDRESS_COUNT {
            addresses.clear();
        }
        addresses.insert(address);
    }

    fn check_token(&self, token: &str) -> Option<(CheckConnection, TokenResult)> {
        let Some(mut connection) = self.idle_connections.lock().pop() else {
            return self.ask_nodes(token, None);
        };
        connection.send_token(token);
        match connection.receive_result(connection.hedge_delay) {
            Ok(result) => Some((connection, result)),
            Err(CheckFailure::Closed) => self.ask_nodes(token, None),
            Err(CheckFailure::TimedOut) => {
                self.idle_connections.lock().retain(|idle| idle.address != connection.address);
                *self.slow_address.lock() = Some(Arc::clone(&connection.address));
                self.ask_nodes(token, Some(connection))
            }
        }
    }

    /// Returns the addresses in the order in which they are dialed.
    fn list_addresses(&self) -> Vec<Arc<str>> {
        let mut addresses = self.learned_addresses.lock().clone();
        addresses.extend(self.configured_addresses.iter().cloned());
        let (mut addresses, slow_address) = (Vec::from_iter(addresses), self.slow_address.lock().clone());
        addresses.shuffle(&mut rand::rng());
        addresses.sort_by_key(|address| Some(address) == slow_address.as_ref());
        addresses
    }

    /// Asks one node after another, without giving up on the earlier ones or on `overdue`, which already has `token`.
    fn ask_nodes(
        &self,
        token: &str,
        overdue: Option<CheckConnection>,
    ) -> Option<(CheckConnection, TokenResult)> {
        if overdue.is_none() && Instant::now() < *self.redial_at.lock() {
            return None;
        }
        let ((sender, receiver), idle_timeout) = (mpsc::channel(), self.config.idle_timeout);
        let start_attempt = |open_connection: Box<dyn FnOnce() -> Option<CheckConnection> + Send>| {
            let sender = sender.clone();
            let run_attempt = move || {
                let answer = open_connection().and_then(|mut connection| {
                    connection.receive_result(idle_timeout).ok().map(|result| (connection, result))
                });
                // The send fails only if another node has answered.
                drop(sender.send(answer));
            };
            if let Err(error) = std::thread::Builder::new().name("token-check".to_owned()).spawn(run_attempt)
            {
                tracing::warn!(%error, "cannot start the thread of a token check");
            }
        };
        if overdue.is_some() {
            start_attempt(Box::new(move || overdue));
        }
        for address in self.list_addresses() {
            let (config, token) = (self.config.clone(), token.to_owned());
            start_attempt(Box::new(move || {
                let mut connection = CheckConnection::dial(&config, address)?;
                connection.send_token(&token);
                Some(connection)
            }));
            if let Ok(Some(answer)) = receiver.recv_timeout(MIN_HEDGE_DELAY) {
                return Some(answer);
            }
        }
        drop(sender);
        let answer = receiver.into_iter().flatten().next();
        if answer.is_none() {
            *self.redial_at.lock() = Instant::now() + REDIAL_DELAY;
        }
        answer
    }
}

impl TokenAuthority for NodeAuthority {
    fn verify_token(&self, token: &str, _now_ms: u64) -> TokenResult {
        let identity = self.request_verification(token)?;
        if let Identity { key_fingerprint: Some(fingerprint), expires_ms: Some(expires_ms), .. } = identity {
            let mut samples = self.key_samples.lock();
            if samples.get(&fingerprint).is_none_or(|sample| sample.0 < expires_ms) {
                samples.insert(fingerprint, (expires_ms, token.into()));
            }
        }
        Ok(identity)
    }

    fn has_key(&self, fingerprint: KeyFingerprint) -> bool {
        self.key_samples.lock().contains_key(&fingerprint)
    }

    fn get_generation(&self) -> u64 {
        self.generation.load(Ordering::Acquire)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::transport::test_node::{create_config, start_node};

    /// Starts a node that refuses the first `answer_count` tokens of a connection with `name` as the code, and then
    /// answers nothing.
    fn start_refusing_node(name: &'static str, answer_count: usize) -> Arc<str> {
        start_node(create_config(), move |connection| {
            let (sender, mut indexes) = (connection.get_sender(), 0..answer_count);
            crate::link_messages::receive_messages(connection, decode_messages, |_: Vec<String>| {
                if indexes.next().is_some() {
                    send_messages::<TokenResult>(&sender, &[Err(CallError::app(name, "", None))]);
                }
            });
        })
    }

    fn verify_for_code(authority: &NodeAuthority) -> Box<str> {
        authority.verify_token("token", 0).unwrap_err().code
    }

    #[test]
    fn a_token_goes_to_another_node_when_its_node_stops_answering() {
        let authority = NodeAuthority::new(create_config(), Vec::new());
        authority.record_address(start_refusing_node("first", 1));
        assert_eq!(&*verify_for_code(&authority), "first");
        authority.learned_addresses.lock().clear();
        authority.record_address(start_refusing_node("second", usize::MAX));
        assert_eq!(&*verify_for_code(&authority), "second");
    }

    #[test]
    fn a_token_goes_to_another_node_when_its_node_stops_serving() {
        let is_serving = Arc::new(std::sync::atomic::AtomicBool::new(true));
        let (shared_flag, tokens) =
            (Arc::clone(&is_serving), TokenVerifier::new(create_config().secret, None));
        let address = start_node(create_config(), move |connection| {
            let is_serving = || shared_flag.load(Ordering::Relaxed);
            serve_token_checks(&tokens, &CredentialBudget::new(0), is_serving, connection);
        });
        let authority = NodeAuthority::new(create_config(), vec![address]);
        assert_eq!(&*verify_for_code(&authority), "invalid_token");
        is_serving.store(false, Ordering::Relaxed);
        authority.record_address(start_refusing_node("member", usize::MAX));
        assert_eq!(&*verify_for_code(&authority), "member");
    }

    #[test]
    fn a_node_that_never_completes_a_handshake_blocks_no_token() {
        let paused_listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let working_address = start_refusing_node("working", usize::MAX);
        let addresses =
            vec![paused_listener.local_addr().unwrap().to_string().into(), Arc::clone(&working_address)];
        let authority = NodeAuthority::new(create_config(), addresses);
        *authority.slow_address.lock() = Some(working_address);
        assert_eq!(&*verify_for_code(&authority), "working");
    }
}
