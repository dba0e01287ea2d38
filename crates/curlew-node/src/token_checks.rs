//! Both ends of the connections on which a gateway with a gateway credential has nodes verify tokens.
//! Each carries one token at a time, and then its result.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::{Duration, Instant};

use curlew_gateway::delegation::delegate_token;
use curlew_gateway::token::{Identity, read_unix_time_ms};
use curlew_gateway::{TokenAuthority, TokenVerifier};
use curlew_types::{CallError, SystemCode};
use parking_lot::Mutex;
use rand::seq::SliceRandom;

use crate::connector::{decode_messages, receive_messages, send_messages};
use crate::transport::{Connection, TransportConfig, dial_token_checks};

/// How long tokens are refused at once after no node could be dialed.
const REDIAL_DELAY: Duration = Duration::from_millis(200);
/// The learned addresses that are kept. Past it, they are learned anew.
const MAX_ADDRESS_COUNT: usize = 64;

type TokenResult = Result<Identity, CallError>;

/// Serves the node's end until it closes.
pub(crate) fn serve_token_checks(tokens: &TokenVerifier, connection: Connection) {
    let sender = connection.get_sender();
    receive_messages(connection, |batch: Vec<String>| {
        for token in batch {
            send_messages::<TokenResult>(&sender, &[delegate_token(tokens, token, read_unix_time_ms())]);
        }
    });
}

/// The gateway's end.
pub(crate) struct NodeAuthority {
    config: TransportConfig,
    configured_addresses: Vec<Arc<str>>,
    /// The members that the gateway's links have reached, which outlive the configured ones.
    learned_addresses: Mutex<BTreeSet<Arc<str>>>,
    /// At most one for each thread that verifies.
    idle_connections: Mutex<Vec<Connection>>,
    redial_at: Mutex<Instant>,
}

impl NodeAuthority {
    pub fn new(config: TransportConfig, configured_addresses: Vec<Arc<str>>) -> Self {
        Self {
            config,
            configured_addresses,
            learned_addresses: Mutex::default(),
            idle_connections: Mutex::default(),
            redial_at: Mutex::new(Instant::now()),
        }
    }

    pub fn record_address(&self, address: Arc<str>) {
        let mut addresses = self.learned_addresses.lock();
        if addresses.len() >= MAX_ADDRESS_COUNT {
            addresses.clear();
        }
        addresses.insert(address);
    }

    /// Returns `None`, and closes `connection`, if it fails.
    fn send_token(&self, mut connection: Connection, token: &str) -> Option<TokenResult> {
        send_messages(&connection.get_sender(), &[token]);
        let result = decode_messages(&connection.receive_message().ok()?).ok()?.pop()?;
        self.idle_connections.lock().push(connection);
        Some(result)
    }

    fn dial_and_send_token(&self, token: &str) -> Option<TokenResult> {
        if Instant::now() < *self.redial_at.lock() {
            return None;
        }
        let mut addresses = self.learned_addresses.lock().clone();
        addresses.extend(self.configured_addresses.iter().cloned());
        let mut addresses = Vec::from_iter(addresses);
        addresses.shuffle(&mut rand::rng());
        let result = addresses
            .iter()
            .find_map(|address| self.send_token(dial_token_checks(&self.config, address).ok()?, token));
        if result.is_none() {
            *self.redial_at.lock() = Instant::now() + REDIAL_DELAY;
        }
        result
    }
}

impl TokenAuthority for NodeAuthority {
    fn verify_token(&self, token: &str, _now_ms: u64) -> TokenResult {
        let connection = self.idle_connections.lock().pop();
        let result = connection.and_then(|connection| self.send_token(connection, token));
        result.or_else(|| self.dial_and_send_token(token)).unwrap_or_else(|| {
            Err(CallError::system(SystemCode::Unavailable, "no node is reachable to verify the token"))
        })
    }

    /// A stale result does no harm, because nodes verify the token of every request again.
    fn get_generation(&self) -> u64 {
        0
    }
}
