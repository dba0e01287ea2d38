//! The server's side of WebSocket framing (RFC 6455), on top of `tungstenite`'s frame headers.
//!
//! The library's own connection type keeps buffers for as long as it lives. This reader parses the
//! caller's shared buffer in place, and holds memory only while a message is incomplete.

use std::io::Cursor;

use curlew_protocol::frame::ServerFrame;
use curlew_protocol::{CodecError, Encoding};
use curlew_types::limits::MAX_REQUEST_BYTES;
use curlew_types::{CallError, SystemCode};
use tungstenite::protocol::frame::FrameHeader;
use tungstenite::protocol::frame::coding::{CloseCode, Control, Data, OpCode};

const MAX_CONTROL_PAYLOAD_BYTES: u64 = 125;

/// A complete message from a client. Pongs are not reported.
#[derive(Debug, PartialEq, Eq)]
pub(crate) enum Message<'a> {
    Data(Encoding, &'a [u8]),
    Ping(&'a [u8]),
    /// With the code to answer it with.
    Close(CloseCode),
}

/// Why a client's bytes are not acceptable WebSocket messages.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub(crate) enum FramingError {
    /// A frame breaks the protocol.
    #[error("invalid WebSocket frame: {0}")]
    Protocol(&'static str),
    /// A text message or a close reason is not UTF-8.
    #[error("the WebSocket message's text is not UTF-8")]
    InvalidText,
    /// A message passes the size limit.
    #[error("the WebSocket message is larger than {MAX_REQUEST_BYTES} bytes")]
    TooLarge,
}

impl FramingError {
    pub fn get_close_code(&self) -> CloseCode {
        match self {
            Self::Protocol(_) => CloseCode::Protocol,
            Self::InvalidText => CloseCode::Invalid,
            Self::TooLarge => CloseCode::Size,
        }
    }

    pub fn to_call_error(&self) -> CallError {
        let code =
            if *self == Self::TooLarge { SystemCode::RequestTooLarge } else { SystemCode::MalformedRequest };
        CallError::system(code, self.to_string())
    }
}

/// Assembles one client's messages.
#[derive(Default)]
pub(crate) struct MessageReader {
    partial: Option<Box<PartialInput>>,
}

#[derive(Default)]
struct PartialInput {
    /// The start of a frame that has not fully arrived.
    frame: Vec<u8>,
    /// The fragments so far of a fragmented message.
    message: Option<(Encoding, Vec<u8>)>,
}

impl MessageReader {
    pub fn get_buffered_bytes(&self) -> usize {
        let Some(partial) = &self.partial else { return 0 };
        partial.frame.len() + partial.message.as_ref().map_or(0, |(_, fragments)| fragments.len())
    }

    /// Passes each message that `input` completes to `handle`. After an error the reader is of no use.
    pub fn read(
        &mut self,
        input: &mut [u8],
        mut handle: impl FnMut(Message<'_>),
    ) -> Result<(), FramingError> {
        let PartialInput { mut frame, mut message } =
            self.partial.take().map(|partial| *partial).unwrap_or_default();
        if frame.is_empty() {
            let consumed_bytes = read_frames(input, &mut message, &mut handle)?;
            frame.extend_from_slice(&input[consumed_bytes..]);
        } else {
            frame.extend_from_slice(input);
            let consumed_bytes = read_frames(&mut frame, &mut message, &mut handle)?;
            if consumed_bytes > 0 {
                frame = frame[consumed_bytes..].to_vec();
            }
        }
        self.partial =
            (!frame.is_empty() || message.is_some()).then(|| Box::new(PartialInput { frame, message }));
        Ok(())
    }
}

/// Handles the complete frames at the start of `input`, and returns their length.
fn read_frames(
    input: &mut [u8],
    fragmented: &mut Option<(Encoding, Vec<u8>)>,
    handle: &mut impl FnMut(Message<'_>),
) -> Result<usize, FramingError> {
    let mut consumed_bytes = 0;
    loop {
        let mut cursor = Cursor::new(&input[consumed_bytes..]);
        let parsed =
            FrameHeader::parse(&mut cursor).map_err(|_| FramingError::Protocol("its opcode is reserved"))?;
        let Some((header, length)) = parsed else { return Ok(consumed_bytes) };
        let mask = check_header(&header, length, fragmented.as_ref().map(|(_, fragments)| fragments.len()))?;
        let start = consumed_bytes + cursor.position() as usize;
        let Some(payload) = input.get_mut(start..start + length as usize) else { return Ok(consumed_bytes) };
        consumed_bytes = start + payload.len();
        unmask(payload, mask);
        match (header.opcode, get_encoding(header.opcode)) {
            (_, Some(encoding)) if header.is_final => handle(check_text(encoding, payload)?),
            (_, Some(encoding)) => *fragmented = Some((encoding, payload.to_vec())),
            (OpCode::Data(_), None) => {
                let (encoding, fragments) =
                    fragmented.as_mut().expect("the header check found a first fragment");
                fragments.extend_from_slice(payload);
                if header.is_final {
                    handle(check_text(*encoding, fragments)?);
                    *fragmented = None;
                }
            }
            (OpCode::Control(Control::Ping), None) => handle(Message::Ping(payload)),
            (OpCode::Control(Control::Close), None) => handle(Message::Close(parse_close(payload)?)),
            (OpCode::Control(_), None) => {}
        }
    }
}

/// Checks a frame before its payload arrives, and returns its mask.
fn check_header(
    header: &FrameHeader,
    length: u64,
    fragment_bytes: Option<usize>,
) -> Result<[u8; 4], FramingError> {
    let violation = match header.opcode {
        _ if header.rsv1 || header.rsv2 || header.rsv3 => "it sets a reserved bit",
        OpCode::Control(_) if !header.is_final || length > MAX_CONTROL_PAYLOAD_BYTES => {
            "a control frame must be whole and at most 125 bytes"
        }
        OpCode::Data(data) if (data == Data::Continue) != fragment_bytes.is_some() => {
            "a fragment is out of order"
        }
        OpCode::Data(_) if length > (MAX_REQUEST_BYTES - fragment_bytes.unwrap_or(0)) as u64 => {
            return Err(FramingError::TooLarge);
        }
        _ => return header.mask.ok_or(FramingError::Protocol("it is not masked")),
    };
    Err(FramingError::Protocol(violation))
}

fn unmask(payload: &mut [u8], mask: [u8; 4]) {
    let (words, rest) = payload.as_chunks_mut::<4>();
    for word in words {
        *word = (u32::from_ne_bytes(*word) ^ u32::from_ne_bytes(mask)).to_ne_bytes();
    }
    rest.iter_mut().zip(mask).for_each(|(byte, mask_byte)| *byte ^= mask_byte);
}

fn check_text(encoding: Encoding, payload: &[u8]) -> Result<Message<'_>, FramingError> {
    if encoding == Encoding::Json && str::from_utf8(payload).is_err() {
        return Err(FramingError::InvalidText);
    }
    Ok(Message::Data(encoding, payload))
}

fn parse_close(payload: &[u8]) -> Result<CloseCode, FramingError> {
    if payload.is_empty() {
        return Ok(CloseCode::Normal);
    }
    let (code, reason) =
        payload.split_first_chunk().ok_or(FramingError::Protocol("its close code is cut short"))?;
    str::from_utf8(reason).map_err(|_| FramingError::InvalidText)?;
    match u16::from_be_bytes(*code) {
        // The codes that the IANA registry allows in a frame. `CloseCode::is_allowed` lacks 1014.
        code @ (1000..=1003 | 1007..=1014 | 3000..=4999) => Ok(code.into()),
        _ => Err(FramingError::Protocol("its close code is reserved")),
    }
}

/// Returns the encoding of the message that a frame with `opcode` starts, if it starts one.
pub(crate) fn get_encoding(opcode: OpCode) -> Option<Encoding> {
    match opcode {
        OpCode::Data(Data::Text) => Some(Encoding::Json),
        OpCode::Data(Data::Binary) => Some(Encoding::MessagePack),
        _ => None,
    }
}

/// A frame's opcode, its payload, and the input that follows it.
type FrameSlices<'a> = (OpCode, &'a [u8], &'a [u8]);

/// Finds the unmasked frame at the start of `input`, if it is complete.
pub(crate) fn find_frame(input: &[u8]) -> Result<Option<FrameSlices<'_>>, CodecError> {
    let mut cursor = Cursor::new(input);
    let parsed =
        FrameHeader::parse(&mut cursor).map_err(|error| CodecError::Malformed(error.to_string().into()))?;
    Ok(parsed.and_then(|(header, length)| {
        let (payload, rest) = input[cursor.position() as usize..].split_at_checked(length as usize)?;
        Some((header.opcode, payload, rest))
    }))
}

fn write_header(opcode: OpCode, length: usize, output: &mut Vec<u8>) {
    let header = FrameHeader { opcode, ..FrameHeader::default() };
    header.format(length as u64, output).expect("a Vec accepts every write");
}

/// Appends the header of a message of `length` bytes.
pub(crate) fn write_message_header(encoding: Encoding, length: usize, output: &mut Vec<u8>) {
    let kind = if encoding == Encoding::Json { Data::Text } else { Data::Binary };
    write_header(OpCode::Data(kind), length, output);
}

pub(crate) fn write_message(
    encoding: Encoding,
    frame: &ServerFrame,
    output: &mut Vec<u8>,
) -> Result<(), CodecError> {
    let start = output.len();
    output.reserve(256);
    encoding.encode(frame, output)?;
    let end = output.len();
    write_message_header(encoding, end - start, output);
    let header_bytes = output.len() - end;
    output[start..].rotate_right(header_bytes);
    Ok(())
}

fn write_control(control: Control, payload: &[u8], output: &mut Vec<u8>) {
    write_header(OpCode::Control(control), payload.len(), output);
    output.extend_from_slice(payload);
}

pub(crate) fn write_pong(payload: &[u8], output: &mut Vec<u8>) {
    write_control(Control::Pong, payload, output);
}

pub(crate) fn write_close(code: CloseCode, output: &mut Vec<u8>) {
    write_control(Control::Close, &u16::from(code).to_be_bytes(), output);
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;
    use proptest::test_runner::RngSeed;
    use tungstenite::protocol::frame::Frame;

    use super::*;

    fn encode_frame(opcode: OpCode, is_final: bool, payload: &[u8]) -> Vec<u8> {
        let header = FrameHeader { opcode, is_final, mask: Some([1, 2, 3, 4]), ..FrameHeader::default() };
        let mut bytes = Vec::new();
        Frame::from_payload(header, payload.to_vec().into()).format(&mut bytes).unwrap();
        bytes
    }

    /// Reads `bytes` in pieces of `piece_bytes`, and returns the messages in their `Debug` form.
    fn read_messages(mut bytes: Vec<u8>, piece_bytes: usize) -> Result<(Vec<String>, usize), FramingError> {
        let (mut reader, mut messages) = (MessageReader::default(), Vec::new());
        for piece in bytes.chunks_mut(piece_bytes) {
            reader.read(piece, |message| messages.push(format!("{message:?}")))?;
        }
        Ok((messages, reader.get_buffered_bytes()))
    }

    /// Splits each text into fragments, which may end inside a character, with a ping after each.
    fn encode_texts(texts: &[String], fragment_bytes: usize) -> (Vec<u8>, Vec<String>) {
        let (mut bytes, mut expected) = (Vec::new(), Vec::new());
        for text in texts {
            let fragment_count = text.len().div_ceil(fragment_bytes);
            for (index, fragment) in text.as_bytes().chunks(fragment_bytes).enumerate() {
                let opcode = OpCode::Data(if index == 0 { Data::Text } else { Data::Continue });
                bytes.extend(encode_frame(opcode, index + 1 == fragment_count, fragment));
                if index + 1 == fragment_count {
                    expected.push(format!("{:?}", Message::Data(Encoding::Json, text.as_bytes())));
                }
                bytes.extend(encode_frame(OpCode::Control(Control::Ping), true, b"ping"));
                expected.push(format!("{:?}", Message::Ping(b"ping")));
            }
        }
        (bytes, expected)
    }

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..ProptestConfig::default() })]

        #[test]
        fn messages_survive_any_fragmentation(
            texts in vec(".{1,200}", 0..5), fragment_bytes in 1..400usize, piece_bytes in 1..600usize,
        ) {
            let (bytes, expected) = encode_texts(&texts, fragment_bytes);
            prop_assert_eq!(read_messages(bytes, piece_bytes), Ok((expected, 0)));
        }

        #[test]
        fn result_of_mutated_or_arbitrary_bytes_does_not_depend_on_the_pieces(
            texts in vec(".{1,50}", 0..3), noise in vec(any::<u8>(), 1..40),
            mutation in any::<(prop::sample::Index, u8)>(), piece_bytes in 1..20usize,
        ) {
            let mut bytes = [encode_texts(&texts, 16).0, noise].concat();
            *mutation.0.get_mut(&mut bytes) = mutation.1;
            let whole_result = read_messages(bytes.clone(), bytes.len());
            prop_assert!(whole_result.as_ref().map_or(0, |(_, buffered_bytes)| *buffered_bytes) <= bytes.len());
            prop_assert_eq!(read_messages(bytes, piece_bytes), whole_result);
        }
    }

    #[test]
    fn registered_close_codes_are_echoed_and_reserved_ones_refused() {
        let echo_code = |code: u16| parse_close(&code.to_be_bytes()).ok().map(u16::from);
        for code in [1000, 1003, 1007, 1011, 1012, 1013, 1014, 3000, 3003, 3008, 4999] {
            assert_eq!(echo_code(code), Some(code));
        }
        for code in [0, 999, 1004, 1005, 1006, 1015, 1016, 2999, 5000] {
            assert_eq!(echo_code(code), None);
        }
    }

    #[test]
    fn violations_get_their_close_codes() {
        let (text, close) = (OpCode::Data(Data::Text), OpCode::Control(Control::Close));
        let continuation = OpCode::Data(Data::Continue);
        let full_fragment = encode_frame(text, false, &vec![b' '; MAX_REQUEST_BYTES]);
        let cases = [
            (vec![0x81, 0x00], CloseCode::Protocol),
            (vec![0xc1, 0x80, 0, 0, 0, 0], CloseCode::Protocol),
            (vec![0x83, 0x80, 0, 0, 0, 0], CloseCode::Protocol),
            (encode_frame(continuation, true, b""), CloseCode::Protocol),
            ([encode_frame(text, false, b"a"), encode_frame(text, true, b"b")].concat(), CloseCode::Protocol),
            (encode_frame(OpCode::Control(Control::Ping), false, b""), CloseCode::Protocol),
            (encode_frame(OpCode::Control(Control::Ping), true, &[0; 126]), CloseCode::Protocol),
            (encode_frame(close, true, &[3]), CloseCode::Protocol),
            (encode_frame(close, true, &1005u16.to_be_bytes()), CloseCode::Protocol),
            (encode_frame(close, true, &[3, 232, 0xff]), CloseCode::Invalid),
            (encode_frame(text, true, &[0xff]), CloseCode::Invalid),
            ([&[0x82, 0xff][..], &[0xff; 12]].concat(), CloseCode::Size),
            ([full_fragment, encode_frame(continuation, true, b" ")].concat(), CloseCode::Size),
        ];
        for (index, (bytes, expected)) in cases.into_iter().enumerate() {
            assert_eq!(read_messages(bytes, 4096).unwrap_err().get_close_code(), expected, "case {index}");
        }
    }
}
