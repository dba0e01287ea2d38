//! Counts the memory of a shard's outboxes, and decides whether a large message may enter one.
//!
//! A shard can always use its equal part of the gateway's pool. It may exceed that part while the shards together are
//! within the pool, so that one connection can hold as much with many shards as with one. The shards together
//! therefore hold less than twice the pool.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use curlew_queue::is_within_share;

use super::block_store::BlockStore;
use super::output::ConnectionId;
use crate::GatewayConfig;

/// A message of at most this size is never refused or postponed. It counts against the pool like any other.
pub(super) const MAX_SMALL_MESSAGE_BYTES: usize = 16 << 10;
/// How long a connection that lacks capacity waits for its next attempt.
const RETRY_DELAY: Duration = Duration::from_millis(50);
/// A smaller change is not reported to the other shards, which keeps small replies off their common counter.
const MIN_REPORTED_CHANGE_BYTES: usize = 64 << 10;

pub(super) struct OutputPool {
    pub blocks: BlockStore,
    /// The outboxes' bytes that are in no block, and those that their sockets have taken but not sent.
    pub private_bytes: usize,
    /// The bytes that have ever entered an outbox, modulo the range of the type.
    pub appended_bytes: usize,
    shard_limit_bytes: usize,
    gateway_limit_bytes: usize,
    /// The sum of `reported_bytes` over the shards.
    gateway_bytes: Arc<AtomicUsize>,
    reported_bytes: usize,
    /// The connections that lacked capacity since the last retry, each with the size of its message.
    waiters: BTreeMap<ConnectionId, usize>,
    retry_at: Option<Duration>,
}

impl OutputPool {
    pub fn new(config: &GatewayConfig) -> Self {
        Self {
            blocks: BlockStore::default(),
            private_bytes: 0,
            appended_bytes: 0,
            shard_limit_bytes: config.queue_bytes / config.shard_count.max(1),
            gateway_limit_bytes: config.queue_bytes,
            gateway_bytes: Arc::clone(&config.output_bytes),
            reported_bytes: 0,
            waiters: BTreeMap::new(),
            retry_at: None,
        }
    }

    pub fn get_size_bytes(&self) -> usize {
        self.private_bytes + self.blocks.get_size_bytes()
    }

    fn get_other_shards_bytes(&self) -> usize {
        self.gateway_bytes.load(Ordering::Relaxed) - self.reported_bytes
    }

    /// Returns the size up to which large messages may enter the shard's outboxes now.
    pub fn get_limit_bytes(&self) -> usize {
        self.shard_limit_bytes.max(self.gateway_limit_bytes.saturating_sub(self.get_other_shards_bytes()))
    }

    /// Returns the size that the shard's outboxes must not keep, if they exceed it. It ignores the other shards' equal
    /// parts, whose use must not reset a connection that was within the limit.
    pub fn find_exceeded_limit(&self) -> Option<usize> {
        if self.get_size_bytes() <= self.shard_limit_bytes {
            return None;
        }
        let other_parts_bytes = self.gateway_limit_bytes - self.shard_limit_bytes;
        let excess_bytes = self.get_other_shards_bytes().saturating_sub(other_parts_bytes);
        let limit_bytes = self.shard_limit_bytes.max(self.gateway_limit_bytes.saturating_sub(excess_bytes));
        (self.get_size_bytes() > limit_bytes).then_some(limit_bytes)
    }

    /// Tells the other shards the size of this one's outboxes.
    pub fn report_size(&mut self) {
        if self.get_size_bytes().abs_diff(self.reported_bytes) >= MIN_REPORTED_CHANGE_BYTES {
            let change_bytes = self.get_size_bytes().wrapping_sub(self.reported_bytes);
            self.gateway_bytes.fetch_add(change_bytes, Ordering::Relaxed);
            self.reported_bytes = self.get_size_bytes();
        }
    }

    /// Returns whether a message of `size_bytes` may enter an outbox of `outbox_bytes`. The free part of the pool must
    /// stay proportional to that outbox, so large messages lack capacity before smaller ones do.
    pub fn has_capacity(&self, outbox_bytes: usize, size_bytes: usize) -> bool {
        size_bytes <= MAX_SMALL_MESSAGE_BYTES
            || is_within_share(
                outbox_bytes + size_bytes,
                self.get_size_bytes() + size_bytes,
                self.get_limit_bytes(),
            )
    }

    /// As [`Self::has_capacity`], for connection `id`. If that lacks capacity, it is a waiter until the next retry.
    pub fn request_capacity(
        &mut self,
        now: Duration,
        id: ConnectionId,
        outbox_bytes: usize,
        size_bytes: usize,
    ) -> bool {
        self.report_size();
        let has_capacity = self.has_capacity(outbox_bytes, size_bytes);
        if !has_capacity {
            self.waiters.insert(id, size_bytes);
            self.retry_at.get_or_insert(now + RETRY_DELAY);
        }
        has_capacity
    }

    pub fn is_waiting(&self, id: ConnectionId) -> bool {
        self.waiters.contains_key(&id)
    }

    pub fn get_retry_time(&self) -> Option<Duration> {
        self.retry_at
    }

    /// Removes the waiters if their retry is due. Some of them may have closed.
    pub fn take_due_waiters(&mut self, now: Duration) -> BTreeMap<ConnectionId, usize> {
        let retry_at = self.retry_at.take_if(|retry_at| now >= *retry_at);
        retry_at.map(|_| std::mem::take(&mut self.waiters)).unwrap_or_default()
    }
}

impl Drop for OutputPool {
    fn drop(&mut self) {
        self.gateway_bytes.fetch_sub(self.reported_bytes, Ordering::Relaxed);
    }
}
