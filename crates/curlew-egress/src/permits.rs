//! A limited resource that origins share, of which one origin gets only a part.

use std::sync::Arc;

use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::resolver::SharedByName;

/// Some units of the resource, until it is dropped.
pub(crate) struct Permit([OwnedSemaphorePermit; 2]);

impl Permit {
    /// Releases all but `unit_count` of its units.
    pub fn shrink_to(&mut self, unit_count: usize) {
        for part in &mut self.0 {
            drop(part.split(part.num_permits().saturating_sub(unit_count)));
        }
    }
}

pub(crate) struct PermitPool {
    total: Arc<Semaphore>,
    origins: SharedByName<Semaphore>,
    count_per_origin: usize,
}

impl PermitPool {
    pub fn new(total_count: usize, count_per_origin: usize) -> Self {
        Self { total: Arc::new(Semaphore::new(total_count)), origins: SharedByName::new(), count_per_origin }
    }

    pub async fn acquire_permit(&self, origin: &str, unit_count: u32) -> Permit {
        let own = self.origins.get_or_create(origin, || Semaphore::new(self.count_per_origin));
        let own_part = own.acquire_many_owned(unit_count).await;
        let parts = [own_part, Arc::clone(&self.total).acquire_many_owned(unit_count).await];
        Permit(parts.map(|part| part.expect("the semaphores are never closed")))
    }
}
