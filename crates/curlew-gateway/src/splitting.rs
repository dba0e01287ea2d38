//! Splits large WebSocket messages into parts, for the clients that chose [`Features::progress`].
//!
//! [`Features::progress`]: curlew_protocol::frame::Features::progress

use curlew_protocol::Encoding;
use curlew_protocol::frame::ServerFrame;

use crate::websocket::{find_frame, get_encoding, write_message, write_message_header};

/// At 400 kbit/s such a message takes 250 ms, less than the shortest time that a client waits for the answer to
/// a ping. A full run of ordinary events stays below it.
const MAX_WHOLE_MESSAGE_BYTES: usize = 12 << 10;
const MAX_PART_BYTES: usize = 8 << 10;

/// Replaces each large message in `output[start..]`, which holds whole WebSocket frames, with its parts.
#[inline]
pub(crate) fn split_large_messages(output: &mut Vec<u8>, start: usize) {
    if output.len() - start > MAX_WHOLE_MESSAGE_BYTES {
        rewrite_messages(output, start);
    }
}

fn rewrite_messages(output: &mut Vec<u8>, start: usize) {
    let original = output.split_off(start);
    let mut input = &original[..];
    while let Ok(Some((opcode, payload, rest))) = find_frame(input) {
        match get_encoding(opcode).filter(|_| payload.len() > MAX_WHOLE_MESSAGE_BYTES) {
            Some(encoding) => write_parts(encoding, payload, output),
            None => output.extend_from_slice(&input[..input.len() - rest.len()]),
        }
        input = rest;
    }
    assert!(input.is_empty(), "the output holds whole WebSocket frames");
}

fn write_parts(encoding: Encoding, mut payload: &[u8], output: &mut Vec<u8>) {
    let mut parts = Vec::new();
    // The cuts are counted from the end, so that messages which differ only at their starts have equal parts, and
    // share the memory of their outboxes.
    while !payload.is_empty() {
        let mut start = payload.len().saturating_sub(MAX_PART_BYTES);
        // A text message must be UTF-8 by itself, so no part starts with a continuation byte.
        while encoding == Encoding::Json && payload[start] & 0xc0 == 0x80 {
            start += 1;
        }
        parts.extend(payload.split_off(start..));
    }
    write_message(encoding, &ServerFrame::Parts { count: parts.len() as u32 }, output)
        .expect("the frame holds no payload");
    for part in parts.into_iter().rev() {
        write_message_header(encoding, part.len(), output);
        output.extend_from_slice(part);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::wire::FrameDecoder;

    #[test]
    fn only_large_messages_are_split_and_no_character_is_divided() {
        for encoding in [Encoding::Json, Encoding::MessagePack] {
            let reasons = ["a".repeat(12_000), "é🐦".repeat(5_000), "b".into(), "c".repeat(16_384 - 29)];
            let frames = reasons.map(|reason| ServerFrame::Unavailable { reason });
            let mut output = Vec::new();
            frames.iter().for_each(|frame| write_message(encoding, frame, &mut output).unwrap());
            split_large_messages(&mut output, 0);

            let mut input = &output[..];
            while let Some((_, payload, rest)) = find_frame(input).unwrap() {
                assert!(payload.len() <= MAX_WHOLE_MESSAGE_BYTES);
                assert!(encoding == Encoding::MessagePack || str::from_utf8(payload).is_ok());
                input = rest;
            }
            let mut decoded = FrameDecoder::default().decode(&output).unwrap();
            decoded.retain(|frame| *frame != ServerFrame::Progress { needs_token: false });
            let [first, second, third, fourth] = frames;
            let (four_parts, two_parts) = (ServerFrame::Parts { count: 4 }, ServerFrame::Parts { count: 2 });
            assert_eq!(decoded, [first, four_parts, second, third, two_parts, fourth]);
        }
    }
}
