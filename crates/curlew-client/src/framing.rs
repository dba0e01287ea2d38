//! The client's side of WebSocket framing, without I/O.
//!
//! It holds memory only while bytes are in transit. A library's stream keeps two buffers for each
//! connection, which are out of cache at nearly every use in a process that has thousands.

use std::borrow::Cow;
use std::io::Cursor;

use tungstenite::protocol::frame::FrameHeader;
use tungstenite::protocol::frame::coding::{Control, Data, OpCode};

/// Twice the largest value, so that no valid message reaches it.
const MAX_MESSAGE_BYTES: usize = 64 << 20;

#[derive(Debug, thiserror::Error)]
pub(crate) enum FramingError {
    #[error(transparent)]
    Header(#[from] tungstenite::Error),
    #[error("the WebSocket frame {0:?} is not allowed here")]
    UnexpectedFrame(FrameHeader),
    #[error("a WebSocket message has more than {MAX_MESSAGE_BYTES} bytes")]
    TooLarge,
}

#[derive(Debug, PartialEq)]
pub(crate) enum Message<'a> {
    Binary(Cow<'a, [u8]>),
    Text(Cow<'a, [u8]>),
    Ping(&'a [u8]),
    Close,
}

/// Appends a masked frame that holds all of `payload`.
pub(crate) fn append_frame(output: &mut Vec<u8>, opcode: OpCode, payload: &[u8]) {
    let mask: [u8; 4] = rand::random();
    let header = FrameHeader { opcode, mask: Some(mask), ..FrameHeader::default() };
    output.reserve(header.len(payload.len() as u64) + payload.len());
    header.format(payload.len() as u64, output).expect("writing to a vector succeeds");
    let start = output.len();
    output.extend_from_slice(payload);
    let (words, rest) = output[start..].as_chunks_mut::<4>();
    words
        .iter_mut()
        .for_each(|word| *word = (u32::from_ne_bytes(*word) ^ u32::from_ne_bytes(mask)).to_ne_bytes());
    rest.iter_mut().zip(mask).for_each(|(byte, mask_byte)| *byte ^= mask_byte);
}

/// Splits received bytes into messages.
#[derive(Default)]
pub(crate) struct MessageReader {
    input: Vec<u8>,
    consumed_bytes: usize,
    /// Whether the unfinished message is text, and its fragments so far.
    fragments: Option<(bool, Vec<u8>)>,
}

impl MessageReader {
    pub(crate) fn append_bytes(&mut self, bytes: &[u8]) {
        self.input.drain(..std::mem::take(&mut self.consumed_bytes));
        self.input.extend_from_slice(bytes);
    }

    /// Returns the next message, or `None` until all of it has arrived.
    pub(crate) fn read_message(&mut self) -> Result<Option<Message<'_>>, FramingError> {
        loop {
            if self.consumed_bytes == self.input.len() {
                (self.input, self.consumed_bytes) = (Vec::new(), 0);
                return Ok(None);
            }
            let mut cursor = Cursor::new(&self.input[self.consumed_bytes..]);
            let Some((header, length)) = FrameHeader::parse(&mut cursor)? else { return Ok(None) };
            let earlier_bytes = self.fragments.as_ref().map_or(0, |(_, bytes)| bytes.len());
            if length > (MAX_MESSAGE_BYTES - earlier_bytes) as u64 {
                return Err(FramingError::TooLarge);
            }
            let start = self.consumed_bytes + cursor.position() as usize;
            let range = start..start + length as usize;
            if range.end > self.input.len() {
                return Ok(None);
            }
            self.consumed_bytes = range.end;
            if header.mask.is_some() || header.rsv1 || header.rsv2 || header.rsv3 {
                return Err(FramingError::UnexpectedFrame(header));
            }
            let (is_text, bytes) = match (header.opcode, header.is_final) {
                (OpCode::Control(Control::Ping), true) => return Ok(Some(Message::Ping(&self.input[range]))),
                (OpCode::Control(Control::Pong), true) => continue,
                (OpCode::Control(Control::Close), true) => return Ok(Some(Message::Close)),
                (OpCode::Data(kind @ (Data::Binary | Data::Text)), is_final) if self.fragments.is_none() => {
                    if !is_final {
                        self.fragments = Some((kind == Data::Text, self.input[range].to_vec()));
                        continue;
                    }
                    (kind == Data::Text, Cow::Borrowed(&self.input[range]))
                }
                (OpCode::Data(Data::Continue), is_final) if let Some((_, bytes)) = &mut self.fragments => {
                    bytes.extend_from_slice(&self.input[range]);
                    let Some((is_text, bytes)) = self.fragments.take_if(|_| is_final) else { continue };
                    (is_text, Cow::Owned(bytes))
                }
                _ => return Err(FramingError::UnexpectedFrame(header)),
            };
            return Ok(Some(if is_text { Message::Text(bytes) } else { Message::Binary(bytes) }));
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};
    use rand_chacha::ChaCha8Rng;
    use tungstenite::protocol::frame::Frame;

    use super::*;

    /// Feeds `bytes` in random pieces, and returns a description of each message.
    fn read_all(rng: &mut ChaCha8Rng, mut bytes: &[u8]) -> Result<Vec<String>, FramingError> {
        let (mut reader, mut messages) = (MessageReader::default(), Vec::new());
        while !bytes.is_empty() {
            let max_length = bytes.len().min(1 << rng.random_range(0..16));
            reader.append_bytes(bytes.split_off(..rng.random_range(1..=max_length)).unwrap());
            while let Some(message) = reader.read_message()? {
                messages.push(format!("{message:?}"));
            }
        }
        Ok(messages)
    }

    #[test]
    fn messages_survive_any_fragments_pings_and_reads_and_damage_never_panics() {
        for seed in 0..200 {
            let mut rng = ChaCha8Rng::seed_from_u64(seed);
            let (mut wire, mut expected) = (Vec::new(), Vec::new());
            for _ in 0..4 {
                let payload = vec![rng.random(); [0, 5, 125, 126, 300, 70_000][rng.random_range(0..6)]];
                let is_text = rng.random();
                let (mut kind, mut rest) = (if is_text { Data::Text } else { Data::Binary }, &payload[..]);
                while rng.random() {
                    let fragment = rest.split_off(..rng.random_range(0..=rest.len())).unwrap();
                    Frame::message(fragment.to_vec(), OpCode::Data(kind), false).format(&mut wire).unwrap();
                    Frame::ping(vec![7]).format(&mut wire).unwrap();
                    Frame::pong(vec![8]).format(&mut wire).unwrap();
                    expected.push(format!("{:?}", Message::Ping(&[7])));
                    kind = Data::Continue;
                }
                Frame::message(rest.to_vec(), OpCode::Data(kind), true).format(&mut wire).unwrap();
                let message =
                    if is_text { Message::Text(payload.into()) } else { Message::Binary(payload.into()) };
                expected.push(format!("{message:?}"));
            }
            assert!(read_all(&mut rng, &wire).unwrap() == expected, "seed {seed}");
            wire[rng.random_range(0..4)] = rng.random();
            drop(read_all(&mut rng, &wire));
        }
    }

    #[test]
    fn frames_that_break_the_protocol_are_refused() {
        let huge = [0x82, 127, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff];
        let (masked, lone_continuation, interleaved) =
            ([0x82, 0x80, 0, 0, 0, 0], [0x80, 0], [0x02, 0, 0x82, 0]);
        for bytes in [&huge[..], &masked, &lone_continuation, &interleaved, &[0xc2, 0], &[0x09, 0]] {
            assert!(read_all(&mut ChaCha8Rng::seed_from_u64(0), bytes).is_err(), "{bytes:?}");
        }
    }
}
