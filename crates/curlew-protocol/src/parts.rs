//! Large frames that arrive in several WebSocket messages.
//!
//! A browser reports only whole messages, so it could not tell a slow download from a dead connection.

use crate::frame::ServerFrame;
use crate::{CodecError, Encoding};

/// Far above any frame that a gateway sends.
const MAX_FRAME_BYTES: usize = 64 << 20;

/// Decodes a gateway's messages, and joins those that follow a `parts` frame.
#[derive(Debug, Default)]
pub struct FrameAssembler {
    remaining_count: u32,
    bytes: Vec<u8>,
}

impl FrameAssembler {
    /// Returns the frame that `message` holds or completes, or `progress` for any earlier part.
    pub fn decode_message(&mut self, encoding: Encoding, message: &[u8]) -> Result<ServerFrame, CodecError> {
        if self.remaining_count == 0 {
            let frame = encoding.decode(message)?;
            if let ServerFrame::Parts { count } = frame {
                self.remaining_count = count;
            }
            return Ok(frame);
        }
        if self.bytes.len() + message.len() > MAX_FRAME_BYTES {
            return Err(CodecError::Malformed(format!("its parts exceed {MAX_FRAME_BYTES} bytes").into()));
        }
        self.bytes.extend_from_slice(message);
        self.remaining_count -= 1;
        if self.remaining_count > 0 {
            return Ok(ServerFrame::Progress { needs_token: false });
        }
        encoding.decode(&std::mem::take(&mut self.bytes))
    }
}
