//! A contiguous queue of bytes that frees its memory once they are consumed.

#[derive(Default)]
pub(super) struct ByteQueue {
    bytes: Vec<u8>,
    /// The length of the consumed prefix of `bytes`.
    start: usize,
}

impl ByteQueue {
    pub fn as_slice(&self) -> &[u8] {
        &self.bytes[self.start..]
    }

    pub fn len(&self) -> usize {
        self.bytes.len() - self.start
    }

    pub fn capacity(&self) -> usize {
        self.bytes.capacity()
    }

    /// Lets `write` append to the queue, and returns the number of bytes that it added.
    pub fn append(&mut self, write: impl FnOnce(&mut Vec<u8>)) -> usize {
        let previous_length = self.bytes.len();
        write(&mut self.bytes);
        self.bytes.len() - previous_length
    }

    /// Removes all bytes, and keeps the memory.
    pub fn clear(&mut self) {
        self.bytes.clear();
        self.start = 0;
    }

    /// Removes the first `byte_count` bytes, in amortized time proportional to `byte_count`.
    pub fn consume(&mut self, byte_count: usize) {
        self.start += byte_count;
        if self.start >= self.len() {
            *self = Self { bytes: self.as_slice().to_vec(), start: 0 };
        }
    }
}
