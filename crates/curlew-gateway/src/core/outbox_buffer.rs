//! The bytes that one connection's socket has yet to accept. Every change of them is counted in the [`OutputPool`].

use std::collections::VecDeque;

use super::block_store::BlockKey;
use super::byte_queue::ByteQueue;
use super::output_pool::OutputPool;

/// Larger output is cut into blocks of this size, from its end. Two connections' copies of one event or result differ
/// only at their starts, so their other blocks are equal.
const BLOCK_BYTES: usize = 16 << 10;
/// The size at which smaller frames together become a block, which bounds the unused capacity of the tail.
const MAX_TAIL_BYTES: usize = 64 << 10;

#[derive(Default)]
struct BlockQueue {
    keys: VecDeque<BlockKey>,
    /// The length of the consumed prefix of the first block.
    start: usize,
    remaining_bytes: usize,
}

#[derive(Default)]
pub(super) struct OutboxBuffer {
    /// `None` while there is no block, so that an idle connection is small.
    blocks: Option<Box<BlockQueue>>,
    /// The bytes after the blocks.
    tail: ByteQueue,
    /// The length of the prefix that ends with the last event.
    event_end: usize,
    /// The length of the prefix that ends with the last frame of the watches.
    watch_end: usize,
    /// What the socket's owner still holds of the consumed bytes, such as a TLS record that the kernel has refused.
    unsent_bytes: usize,
}

impl OutboxBuffer {
    pub fn len(&self) -> usize {
        self.tail.len() + self.blocks.as_ref().map_or(0, |blocks| blocks.remaining_bytes)
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// Returns all of its bytes, if they are contiguous.
    pub fn as_slice(&self) -> Option<&[u8]> {
        self.blocks.is_none().then(|| self.tail.as_slice())
    }

    /// Appends a prefix to `output`: all bytes, or at least `min_bytes`.
    pub fn copy_prefix(&self, pool: &OutputPool, min_bytes: usize, output: &mut Vec<u8>) {
        let min_length = output.len() + min_bytes;
        if let Some(blocks) = &self.blocks {
            for (index, &key) in blocks.keys.iter().enumerate() {
                let start = if index == 0 { blocks.start } else { 0 };
                output.extend_from_slice(&pool.blocks.get_bytes(key)[start..]);
                if output.len() >= min_length {
                    return;
                }
            }
        }
        output.extend_from_slice(self.tail.as_slice());
    }

    /// Returns its part of the size of `pool`. A shared block is divided equally between its references.
    pub fn measure_share(&self, pool: &OutputPool) -> usize {
        let keys = self.blocks.iter().flat_map(|blocks| &blocks.keys);
        self.tail.len()
            + self.unsent_bytes
            + keys.map(|&key| pool.blocks.measure_reference(key)).sum::<usize>()
    }

    /// Lets `write` append to it.
    pub fn append(&mut self, pool: &mut OutputPool, write: impl FnOnce(&mut Vec<u8>)) {
        let added_bytes = self.tail.append(write);
        pool.private_bytes += added_bytes;
        pool.appended_bytes = pool.appended_bytes.wrapping_add(added_bytes);
        if added_bytes > BLOCK_BYTES {
            self.move_tail_to_blocks(pool, added_bytes);
        } else if self.tail.len() >= MAX_TAIL_BYTES {
            self.move_tail_to_blocks(pool, 0);
        }
    }

    /// Only the last `shared_bytes` of the tail can share blocks with other outboxes.
    fn move_tail_to_blocks(&mut self, pool: &mut OutputPool, shared_bytes: usize) {
        let (tail, blocks) = (std::mem::take(&mut self.tail), self.blocks.get_or_insert_default());
        let (private, shared) = tail.as_slice().split_at(tail.len() - shared_bytes);
        blocks.keys.extend((!private.is_empty()).then(|| pool.blocks.insert_private_block(private)));
        blocks
            .keys
            .extend(shared.rchunks(BLOCK_BYTES).rev().map(|bytes| pool.blocks.insert_shared_block(bytes)));
        blocks.remaining_bytes += tail.len();
        pool.private_bytes -= tail.len();
    }

    /// Removes the first `byte_count` bytes.
    pub fn consume(&mut self, pool: &mut OutputPool, mut byte_count: usize) {
        self.event_end = self.event_end.saturating_sub(byte_count);
        self.watch_end = self.watch_end.saturating_sub(byte_count);
        if let Some(blocks) = &mut self.blocks {
            let block_bytes = byte_count.min(blocks.remaining_bytes);
            byte_count -= block_bytes;
            blocks.remaining_bytes -= block_bytes;
            blocks.start += block_bytes;
            while let Some(key) =
                blocks.keys.pop_front_if(|key| pool.blocks.get_bytes(*key).len() <= blocks.start)
            {
                blocks.start -= pool.blocks.get_bytes(key).len();
                pool.blocks.release_block(key);
            }
            self.blocks.take_if(|blocks| blocks.keys.is_empty());
        }
        self.tail.consume(byte_count);
        pool.private_bytes -= byte_count;
    }

    pub fn set_unsent_bytes(&mut self, pool: &mut OutputPool, size_bytes: usize) {
        pool.private_bytes =
            pool.private_bytes - std::mem::replace(&mut self.unsent_bytes, size_bytes) + size_bytes;
    }

    pub fn holds_memory(&self) -> bool {
        self.len() + self.unsent_bytes > 0
    }

    pub fn release_memory(&mut self, pool: &mut OutputPool) {
        self.consume(pool, self.len());
        self.set_unsent_bytes(pool, 0);
    }

    /// Records that its last bytes are events.
    pub fn mark_events(&mut self) {
        self.event_end = self.len();
    }

    pub fn has_events(&self) -> bool {
        self.event_end > 0
    }

    /// Records that its last bytes are frames of watches.
    pub fn mark_watch_frames(&mut self) {
        self.watch_end = self.len();
    }

    pub fn has_watch_frames(&self) -> bool {
        self.watch_end > 0
    }
}

#[cfg(test)]
mod tests {
    use curlew_types::ClusterSecret;
    use rand::{Rng, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;
    use crate::{GatewayConfig, TokenVerifier, Topology};

    #[test]
    fn outboxes_keep_their_bytes_share_equal_ends_and_release_all_memory() {
        let tokens = TokenVerifier::new(ClusterSecret::generate([7; 32]), None);
        let mut pool = OutputPool::new(&GatewayConfig::new("gateway".into(), tokens, Topology::Embedded));
        let mut rng = ChaCha8Rng::seed_from_u64(1);
        let message: Vec<u8> = (0..20 * BLOCK_BYTES).map(|_| rng.random()).collect();
        let mut outboxes: [(OutboxBuffer, Vec<u8>); 4] = Default::default();
        for (start, (outbox, expected)) in outboxes.iter_mut().enumerate() {
            outbox.append(&mut pool, |bytes| bytes.extend_from_slice(&message[start..]));
            expected.extend_from_slice(&message[start..]);
        }
        assert!((message.len()..message.len() + 4 * BLOCK_BYTES).contains(&pool.get_size_bytes()));

        for _ in 0..5_000 {
            let (outbox, expected) = &mut outboxes[rng.random_range(0..4)];
            let max_bytes = [100, BLOCK_BYTES, message.len()][rng.random_range(0..3)];
            let byte_count = rng.random_range(0..=max_bytes);
            if rng.random_bool(0.45) {
                let suffix = &message[message.len() - byte_count..];
                outbox.append(&mut pool, |bytes| bytes.extend_from_slice(suffix));
                expected.extend_from_slice(suffix);
            } else {
                let (byte_count, mut prefix) = (byte_count.min(expected.len()), Vec::new());
                outbox.copy_prefix(&pool, byte_count, &mut prefix);
                assert!(prefix.len() >= byte_count && expected.starts_with(&prefix));
                outbox.consume(&mut pool, byte_count);
                expected.drain(..byte_count);
            }
            assert_eq!(outbox.len(), expected.len());
        }
        outboxes.iter_mut().for_each(|(outbox, _)| outbox.release_memory(&mut pool));
        assert_eq!(pool.get_size_bytes(), 0);
    }
}
