//! The blocks of bytes that a shard's outboxes refer to. Equal blocks are stored once, so the listeners of a large
//! event, and the watchers of a large result, share its bytes.

use std::collections::HashMap;

use slotmap::{SlotMap, new_key_type};
use xxhash_rust::xxh3::xxh3_64;

/// What a block counts besides its bytes.
const BLOCK_OVERHEAD_BYTES: usize = 96;

new_key_type! {
    /// One reference to a block, which [`BlockStore::release_block`] ends.
    pub(super) struct BlockKey;
}

struct Block {
    bytes: Box<[u8]>,
    /// Its key in [`BlockStore::keys_by_hash`], if it can be shared.
    hash: Option<u64>,
    reference_count: usize,
}

#[derive(Default)]
pub(super) struct BlockStore {
    blocks: SlotMap<BlockKey, Block>,
    /// Never iterated, so its order cannot affect behaviour.
    keys_by_hash: HashMap<u64, BlockKey>,
    size_bytes: usize,
}

impl BlockStore {
    /// Returns the size of the blocks and of the references to them.
    pub fn get_size_bytes(&self) -> usize {
        self.size_bytes
    }

    pub fn get_bytes(&self, key: BlockKey) -> &[u8] {
        &self.blocks[key].bytes
    }

    /// Returns the part of [`Self::get_size_bytes`] that one reference to block `key` accounts for.
    pub fn measure_reference(&self, key: BlockKey) -> usize {
        let Block { bytes, reference_count, .. } = &self.blocks[key];
        (BLOCK_OVERHEAD_BYTES + bytes.len()) / reference_count + size_of::<BlockKey>()
    }

    /// Returns a reference to a copy of `bytes` that no other reference shares.
    pub fn insert_private_block(&mut self, bytes: &[u8]) -> BlockKey {
        self.size_bytes += BLOCK_OVERHEAD_BYTES + bytes.len() + size_of::<BlockKey>();
        self.blocks.insert(Block { bytes: bytes.into(), hash: None, reference_count: 1 })
    }

    /// Returns a reference to a block that equals `bytes`, and copies them only if there is none.
    pub fn insert_shared_block(&mut self, bytes: &[u8]) -> BlockKey {
        let hash = xxh3_64(bytes);
        match self.keys_by_hash.get(&hash) {
            Some(&key) if *self.blocks[key].bytes == *bytes => {
                self.blocks[key].reference_count += 1;
                self.size_bytes += size_of::<BlockKey>();
                key
            }
            Some(_) => self.insert_private_block(bytes),
            None => {
                let key = self.insert_private_block(bytes);
                self.blocks[key].hash = Some(hash);
                self.keys_by_hash.insert(hash, key);
                key
            }
        }
    }

    pub fn release_block(&mut self, key: BlockKey) {
        self.size_bytes -= size_of::<BlockKey>();
        self.blocks[key].reference_count -= 1;
        if self.blocks[key].reference_count == 0 {
            let Block { bytes, hash, .. } = self.blocks.remove(key).expect("the block was just accessed");
            self.size_bytes -= BLOCK_OVERHEAD_BYTES + bytes.len();
            if let Some(hash) = hash {
                self.keys_by_hash.remove(&hash);
            }
        }
    }
}
