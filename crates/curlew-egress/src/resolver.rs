//! Resolves host names to the addresses that the guard allows. The client connects to exactly those, so a name that
//! changes its address after the check gains nothing.

#[cfg(all(test, target_os = "linux"))]
mod known_issues;

use std::collections::HashMap;
use std::net::SocketAddr;
use std::pin::Pin;
use std::sync::{Arc, Weak};
use std::task::{Context, Poll};

use hyper_util::client::legacy::connect::dns::Name;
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
}

async fn look_up_host(guard: &AddressGuard, host: &str) -> Result<Vec<SocketAddr>, ResolveError> {
    let addresses =
        tokio::net::lookup_host((host, 0)).await.map_err(|error| ResolveError::Failed(error.to_string()))?;
    let allowed = Vec::from_iter(addresses.filter(|address| guard.allows_address(address.ip())));
    if allowed.is_empty() { Err(ResolveError::Forbidden) } else { Ok(allowed) }
}

impl tower_service::Service<Name> for GuardedResolver {
    type Response = std::vec::IntoIter<SocketAddr>;
    type Error = ResolveError;
    type Future = Pin<Box<dyn Future<Output = Result<Self::Response, ResolveError>> + Send>>;

    fn poll_ready(&mut self, _: &mut Context<'_>) -> Poll<Result<(), ResolveError>> {
        Poll::Ready(Ok(()))
    }

    fn call(&mut self, name: Name) -> Self::Future {
        let (guard, lookup) =
            (Arc::clone(&self.guard), self.lookups.get_or_create(name.as_str(), Lookup::new));
        Box::pin(async move {
            lookup.get_or_init(|| look_up_host(&guard, name.as_str())).await.clone().map(Vec::into_iter)
        })
    }
}
