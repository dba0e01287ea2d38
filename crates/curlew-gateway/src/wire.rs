//! The forms in which server frames reach clients, ready for the socket.

use std::io::Cursor as ByteCursor;

use curlew_protocol::frame::{ErrorBody, ServerFrame};
use curlew_protocol::{CodecError, Encoding};
use curlew_types::{CallError, Cursor, Epoch, Event, GapReason, SystemCode};
use tungstenite::protocol::frame::FrameHeader;

use crate::{sse, websocket};

/// A connection's transport and encoding.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Format {
    WebSocket(Encoding),
    EventStream,
}

impl Format {
    pub const COUNT: usize = 3;

    pub fn get_index(self) -> usize {
        match self {
            Self::WebSocket(Encoding::Json) => 0,
            Self::WebSocket(Encoding::MessagePack) => 1,
            Self::EventStream => 2,
        }
    }

    pub fn encode_event(self, event: &Event, epoch: Epoch, output: &mut Vec<u8>) {
        let Event { position, room, name, data } = event.clone();
        let cursor = Cursor { epoch, position };
        self.encode_frame(&ServerFrame::Event { room, name, data, seq: position.seq, cursor }, output);
    }

    /// Appends `frame`. Nodes send valid values only, but if one is not, the client hears of the loss.
    pub fn encode_frame(self, frame: &ServerFrame, output: &mut Vec<u8>) {
        let Err(error) = self.try_encode_frame(frame, output) else { return };
        tracing::error!(%error, "a node sent an invalid value");
        let substitute = match frame {
            ServerFrame::Event { room, seq, .. } => {
                ServerFrame::Gap { rooms: vec![room.clone()], reason: GapReason::HistoryExpired, seq: *seq }
            }
            _ => ServerFrame::Closed {
                error: ErrorBody::new(
                    CallError::system(SystemCode::OutcomeUnknown, error.to_string()),
                    false,
                ),
            },
        };
        self.try_encode_frame(&substitute, output).expect("the substitute holds no payload");
    }

    fn try_encode_frame(self, frame: &ServerFrame, output: &mut Vec<u8>) -> Result<(), CodecError> {
        let start = output.len();
        let result = match self {
            Self::WebSocket(encoding) => websocket::write_message(encoding, frame, output),
            Self::EventStream => sse::write_frame(frame, output),
        };
        result.inspect_err(|_| output.truncate(start))
    }
}

/// Decodes what a [`Core`](crate::core::Core) writes to one WebSocket, for simulated clients.
#[derive(Debug, Default)]
pub struct FrameDecoder {
    partial_input: Vec<u8>,
}

impl FrameDecoder {
    /// Takes the next bytes after the handshake, and returns the frames that they complete. WebSocket
    /// control frames are skipped.
    pub fn decode(&mut self, bytes: &[u8]) -> Result<Vec<ServerFrame>, CodecError> {
        self.partial_input.extend_from_slice(bytes);
        let (mut frames, mut input) = (Vec::new(), &self.partial_input[..]);
        loop {
            let mut cursor = ByteCursor::new(input);
            let parsed = FrameHeader::parse(&mut cursor)
                .map_err(|error| CodecError::Malformed(error.to_string().into()))?;
            let Some((header, length)) = parsed else { break };
            let Some((payload, rest)) = input[cursor.position() as usize..].split_at_checked(length as usize)
            else {
                break;
            };
            if let Some(encoding) = websocket::get_encoding(header.opcode) {
                frames.push(encoding.decode(payload)?);
            }
            input = rest;
        }
        self.partial_input = input.to_vec();
        Ok(frames)
    }
}

#[cfg(test)]
mod tests {
    use curlew_types::{Payload, Position, Seq};
    use proptest::collection::vec;
    use proptest::prelude::*;
    use proptest::test_runner::RngSeed;

    use super::*;

    fn encode_event(encoding: Encoding, data: Payload) -> Vec<u8> {
        let event =
            Event { position: Position::end_of(Seq(5)), room: "a".into(), name: "changed".into(), data };
        let mut bytes = Vec::new();
        Format::WebSocket(encoding).encode_event(&event, Epoch(1), &mut bytes);
        bytes
    }

    #[test]
    fn event_with_an_invalid_value_becomes_a_gap() {
        let frames =
            FrameDecoder::default().decode(&encode_event(Encoding::Json, Payload::copy_from_slice(&[0xc1])));
        assert!(matches!(frames.unwrap()[..], [ServerFrame::Gap { seq: Seq(5), .. }]));
    }

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..ProptestConfig::default() })]

        #[test]
        fn decoder_holds_no_more_than_its_mutated_or_arbitrary_input(
            mutation in any::<(prop::sample::Index, u8)>(), noise in vec(any::<u8>(), 0..40),
        ) {
            let mut bytes = [encode_event(Encoding::MessagePack, Payload::NULL), noise].concat();
            *mutation.0.get_mut(&mut bytes) = mutation.1;
            let mut decoder = FrameDecoder::default();
            let frame_count = decoder.decode(&bytes).map_or(0, |frames| frames.len());
            prop_assert!(frame_count <= 1 && decoder.partial_input.len() <= bytes.len());
        }
    }
}
