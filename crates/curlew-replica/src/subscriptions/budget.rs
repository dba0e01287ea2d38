//! Counts the watches and the memory of each caller and of the node, against their limits.

use std::collections::BTreeSet;

use curlew_queue::{Caller, is_within_share};
use curlew_types::limits::{MAX_WATCH_BYTES_PER_SUBJECT, MAX_WATCHES_PER_NODE, MAX_WATCHES_PER_SUBJECT};
use curlew_types::{Auth, CallError, SystemCode};
use hashbrown::HashMap;

use super::watch_table::WatchKey;

/// New watches leave the node's memory divided by this to the growth of existing results.
const GROWTH_RESERVE_DIVISOR: usize = 8;

#[derive(Default)]
struct Usage {
    watches: BTreeSet<WatchKey>,
    size_bytes: usize,
}

pub(super) struct WatchBudget {
    /// The map's order is never used.
    callers: HashMap<Caller, Usage>,
    watch_count: usize,
    size_bytes: usize,
    max_bytes: usize,
}

impl WatchBudget {
    pub fn new(max_bytes: usize) -> Self {
        Self { callers: HashMap::new(), watch_count: 0, size_bytes: 0, max_bytes }
    }

    pub fn get_size_bytes(&self) -> usize {
        self.size_bytes
    }

    pub fn list_watches(&self, caller: &Caller) -> Vec<WatchKey> {
        self.callers.get(caller).into_iter().flat_map(|usage| &usage.watches).copied().collect()
    }

    /// Adds a watch of `size_bytes`, unless its caller or the node is at a limit.
    pub fn add_watch(&mut self, auth: &Auth, key: WatchKey, size_bytes: usize) -> Result<(), CallError> {
        let own_count = self.callers.get(auth.get_caller()).map_or(0, |usage| usage.watches.len());
        if auth.subject.is_some() && own_count >= MAX_WATCHES_PER_SUBJECT {
            let message = format!("a subject may have {MAX_WATCHES_PER_SUBJECT} live queries on one node");
            return Err(CallError::system(SystemCode::LimitExceeded, message));
        }
        if !is_within_share(own_count, self.watch_count, MAX_WATCHES_PER_NODE) {
            let message = format!(
                "the node has {} of at most {MAX_WATCHES_PER_NODE} live queries, and {own_count} are the caller's",
                self.watch_count
            );
            return Err(CallError::system(SystemCode::Overloaded, message));
        }
        self.check_growth(auth, size_bytes, self.max_bytes - self.max_bytes / GROWTH_RESERVE_DIVISOR)?;
        let usage = self.callers.entry(auth.get_caller().clone()).or_default();
        usage.watches.insert(key);
        usage.size_bytes += size_bytes;
        (self.watch_count, self.size_bytes) = (self.watch_count + 1, self.size_bytes + size_bytes);
        Ok(())
    }

    /// Removes a watch that was added with `size_bytes`, and has no other charge.
    pub fn remove_watch(&mut self, auth: &Auth, key: WatchKey, size_bytes: usize) {
        self.release_bytes(auth, size_bytes);
        self.watch_count -= 1;
        let watches = &mut self.get_usage(auth).watches;
        if watches.remove(&key) && watches.is_empty() {
            self.callers.remove(auth.get_caller());
        }
    }

    /// Changes a charge of a caller who has a watch from `old_bytes` to `new_bytes`, unless that passes a limit.
    pub fn replace_bytes(
        &mut self,
        auth: &Auth,
        old_bytes: usize,
        new_bytes: usize,
    ) -> Result<(), CallError> {
        if new_bytes > old_bytes {
            self.check_growth(auth, new_bytes - old_bytes, self.max_bytes)?;
        }
        self.get_usage(auth).size_bytes += new_bytes;
        self.size_bytes += new_bytes;
        self.release_bytes(auth, old_bytes);
        Ok(())
    }

    pub fn release_bytes(&mut self, auth: &Auth, size_bytes: usize) {
        self.get_usage(auth).size_bytes -= size_bytes;
        self.size_bytes -= size_bytes;
    }

    fn get_usage(&mut self, auth: &Auth) -> &mut Usage {
        self.callers.get_mut(auth.get_caller()).expect("only a caller with a watch is charged")
    }

    fn check_growth(&self, auth: &Auth, added_bytes: usize, max_bytes: usize) -> Result<(), CallError> {
        let own_bytes = added_bytes + self.callers.get(auth.get_caller()).map_or(0, |usage| usage.size_bytes);
        let total_bytes = added_bytes + self.size_bytes;
        if auth.subject.is_some() && own_bytes > MAX_WATCH_BYTES_PER_SUBJECT {
            let message = format!(
                "the subject's live queries would use {own_bytes} bytes on one node, and the limit is {MAX_WATCH_BYTES_PER_SUBJECT}"
            );
            return Err(CallError::system(SystemCode::LimitExceeded, message));
        }
        if !is_within_share(own_bytes, total_bytes, max_bytes) {
            let message = format!(
                "the node's live queries would use {total_bytes} of {max_bytes} bytes, and the caller's {own_bytes}"
            );
            return Err(CallError::system(SystemCode::Overloaded, message));
        }
        Ok(())
    }
}
