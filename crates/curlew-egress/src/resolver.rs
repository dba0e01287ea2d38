//! Resolves host names to the addresses that the guard allows. The client connects to exactly those, so a name that
//! changes its address after the check gains nothing.

use std::collections::HashMap;
use std::net::SocketAddr;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use tokio::sync::OnceCell;

use crate::AddressGuard;

#[derive(Clone, Debug, thiserror::Error)]
pub(crate) enum ResolveError {
    #[error("the address is loopback, private or link-local, and --allow-egress does not name it")]
    Forbidden,
    #[error("{0}")]
    Failed(String),
}

type Lookup = OnceCell<Result<Vec<SocketAddr>, ResolveError>>;

/// Values that their concurrent users share by name, and that end with their last user.
pub(crate) struct SharedByName<T>(Mutex<HashMap<String, Weak<T>>>);

impl<T> SharedByName<T> {
    pub fn new() -> Self {
        Self(Mutex::default())
    }

    pub fn get_or_create(&self, name: &str, create: impl FnOnce() -> T) -> Arc<T> {
        let values = &mut *self.0.lock();
        values.get(name).and_then(Weak::upgrade).unwrap_or_else(|| {
            if values.len() == values.capacity() {
                values.retain(|_, value| value.strong_count() > 0);
                values.reserve(values.len());
            }
            let value = Arc::new(create());
            values.insert(name.to_owned(), Arc::downgrade(&value));
            value
        })
    }
}

#[derive(Clone)]
pub(crate) struct GuardedResolver {
    guard: Arc<AddressGuard>,
    /// A lookup blocks a thread. Sharing it keeps one slow name from taking them all.
    lookups: Arc<SharedByName<Lookup>>,
}

impl GuardedResolver {
    pub fn new(guard: Arc<AddressGuard>) -> Self {
        Self { guard, lookups: Arc::new(SharedByName::new()) }
    }

    /// Returns the allowed addresses of `host`, which may be an address itself, each with `port`.
    pub async fn resolve_host(&self, host: &str, port: u16) -> Result<Vec<SocketAddr>, ResolveError> {
        let lookup = self.lookups.get_or_create(host, Lookup::new);
        let mut addresses = lookup.get_or_init(|| look_up_host(&self.guard, host)).await.clone()?;
        addresses.iter_mut().for_each(|address| address.set_port(port));
        Ok(addresses)
    }
}

async fn look_up_host(guard: &AddressGuard, host: &str) -> Result<Vec<SocketAddr>, ResolveError> {
    let addresses =
        tokio::net::lookup_host((host, 0)).await.map_err(|error| ResolveError::Failed(error.to_string()))?;
    let allowed = Vec::from_iter(addresses.filter(|address| guard.allows_address(address.ip())));
    if allowed.is_empty() { Err(ResolveError::Forbidden) } else { Ok(allowed) }
}
