//! Encrypts a stream of length-prefixed messages into Noise records, and decrypts it.
//!
//! A record is a 16-bit length and a ciphertext. Small messages share a record, and a large one spans
//! several. A record with an empty plaintext is a keepalive.

use std::io::Read;
use std::sync::Arc;

use curlew_gateway::process_counters::CLUSTER_SENT_BYTES;
use snow::StatelessTransportState;

use super::TransportError;
use super::error::MAX_MESSAGE_BYTES;

const TAG_BYTES: usize = 16;
const MAX_CIPHERTEXT_BYTES: usize = u16::MAX as usize;
pub(super) const MAX_PLAINTEXT_BYTES: usize = MAX_CIPHERTEXT_BYTES - TAG_BYTES;

/// Appends a record of at most `max_bytes` to `output`. `write` fills it and returns its length.
pub(super) fn append_record(
    output: &mut Vec<u8>,
    max_bytes: usize,
    write: impl FnOnce(&mut [u8]) -> Result<usize, snow::Error>,
) -> Result<(), snow::Error> {
    let start = output.len() + size_of::<u16>();
    output.resize(start + max_bytes.min(MAX_CIPHERTEXT_BYTES), 0);
    let length = write(&mut output[start..])?;
    output[start - size_of::<u16>()..start].copy_from_slice(&(length as u16).to_le_bytes());
    output.truncate(start + length);
    Ok(())
}

/// Replaces the contents of `record` with the next record of `input`.
pub(super) fn read_record(input: &mut impl Read, record: &mut Vec<u8>) -> std::io::Result<()> {
    let mut length = [0; size_of::<u16>()];
    input.read_exact(&mut length)?;
    record.resize(u16::from_le_bytes(length).into(), 0);
    input.read_exact(record)
}

pub(super) struct Encoder {
    cipher: Arc<StatelessTransportState>,
    nonce: u64,
    plaintext: Vec<u8>,
    /// Sealed records that have not been written to the socket.
    pub output: Vec<u8>,
}

impl Encoder {
    pub fn new(cipher: Arc<StatelessTransportState>) -> Self {
        Self { cipher, nonce: 0, plaintext: Vec::new(), output: Vec::new() }
    }

    /// Starts a message of `length` bytes, which [`Encoder::append_bytes`] then supplies.
    pub fn begin_message(&mut self, length: usize) {
        self.append_bytes(&(length as u32).to_le_bytes());
    }

    pub fn append_bytes(&mut self, mut bytes: &[u8]) {
        while let Some(head) = bytes.split_off(..MAX_PLAINTEXT_BYTES - self.plaintext.len()) {
            self.plaintext.extend_from_slice(head);
            self.seal_record();
        }
        self.plaintext.extend_from_slice(bytes);
    }

    /// Moves the appended bytes to `output` as one record.
    pub fn seal_record(&mut self) {
        append_record(&mut self.output, self.plaintext.len() + TAG_BYTES, |record| {
            self.cipher.write_message(self.nonce, &self.plaintext, record)
        })
        .expect("the plaintext is within Noise's size limit");
        self.nonce += 1;
        CLUSTER_SENT_BYTES.add_amount((size_of::<u16>() + self.plaintext.len() + TAG_BYTES) as u64);
        self.plaintext.clear();
    }
}

pub(super) struct Decoder {
    cipher: Arc<StatelessTransportState>,
    nonce: u64,
    ciphertext: Vec<u8>,
    plaintext: Vec<u8>,
    consumed_bytes: usize,
}

impl Decoder {
    pub fn new(cipher: Arc<StatelessTransportState>) -> Self {
        Self { cipher, nonce: 0, ciphertext: Vec::new(), plaintext: Vec::new(), consumed_bytes: 0 }
    }

    pub fn read_message(&mut self, input: &mut impl Read) -> Result<Vec<u8>, TransportError> {
        let length = self.read_length(input)?;
        self.read_body(input, length)
    }

    /// Reads the length of the next message. [`Self::read_body`] must follow.
    pub fn read_length(&mut self, input: &mut impl Read) -> Result<usize, TransportError> {
        let mut length = [0; size_of::<u32>()];
        let mut filled_bytes = 0;
        self.read_plaintext(input, length.len(), |part| {
            length[filled_bytes..][..part.len()].copy_from_slice(part);
            filled_bytes += part.len();
        })?;
        let length = u32::from_le_bytes(length) as usize;
        if length > MAX_MESSAGE_BYTES {
            return Err(TransportError::MessageTooLarge(length));
        }
        Ok(length)
    }

    pub fn read_body(&mut self, input: &mut impl Read, length: usize) -> Result<Vec<u8>, TransportError> {
        let mut message = Vec::with_capacity(length);
        self.read_plaintext(input, length, |part| message.extend_from_slice(part))?;
        Ok(message)
    }

    fn read_plaintext(
        &mut self,
        input: &mut impl Read,
        mut remaining_bytes: usize,
        mut consume: impl FnMut(&[u8]),
    ) -> Result<(), TransportError> {
        while remaining_bytes > 0 {
            if self.consumed_bytes == self.plaintext.len() {
                self.open_record(input)?;
            }
            let length = remaining_bytes.min(self.plaintext.len() - self.consumed_bytes);
            consume(&self.plaintext[self.consumed_bytes..][..length]);
            self.consumed_bytes += length;
            remaining_bytes -= length;
        }
        Ok(())
    }

    /// Appends the plaintext of the complete records that start `input`, and returns their length.
    pub fn open_complete_records(
        &mut self,
        input: &[u8],
        output: &mut Vec<u8>,
    ) -> Result<usize, TransportError> {
        let mut rest = input;
        while let Some((length, record)) = rest.split_first_chunk()
            && let Some((record, remainder)) = record.split_at_checked(u16::from_le_bytes(*length).into())
        {
            let start = output.len();
            output.resize(start + record.len(), 0);
            let length = self.cipher.read_message(self.nonce, record, &mut output[start..]);
            output.truncate(start + length.as_ref().unwrap_or(&0));
            length?;
            (self.nonce, rest) = (self.nonce + 1, remainder);
        }
        Ok(input.len() - rest.len())
    }

    /// Reads and authenticates the next record.
    pub fn open_record(&mut self, input: &mut impl Read) -> Result<(), TransportError> {
        read_record(input, &mut self.ciphertext)?;
        // With room for the tag too, snow decrypts in place instead of allocating.
        self.plaintext.resize(self.ciphertext.len(), 0);
        let length = self.cipher.read_message(self.nonce, &self.ciphertext, &mut self.plaintext)?;
        self.plaintext.truncate(length);
        self.nonce += 1;
        self.consumed_bytes = 0;
        Ok(())
    }
}
