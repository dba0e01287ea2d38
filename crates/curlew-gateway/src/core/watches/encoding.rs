//! Writes the frames and events of live queries, from patches and encodings that all watchers share.

use std::collections::HashMap;
use std::io::Write;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use curlew_protocol::field_types::read_field_types;
use curlew_protocol::frame::{ErrorBody, ServerFrame, WatchUpdate};
use curlew_protocol::patch::create_patch;
use curlew_protocol::{CodecError, Encoding};
use curlew_types::json::escape_line_separators;
use curlew_types::{CallError, CallResult, Cursor, Payload, Position, Seq, SystemCode, msgpack};

use super::results::SharedResult;
use crate::websocket;
use crate::wire::Format;

/// The cache is emptied when it has grown past this size, and when it has this age.
const MAX_CACHE_BYTES: usize = 32 << 20;
const MAX_CACHE_AGE: Duration = Duration::from_secs(1);
/// What an entry of the cache counts besides its bytes.
const ENTRY_OVERHEAD_BYTES: usize = 128;
/// How a [`WatchUpdate`] with the id 0 starts in JSON.
const JSON_ID_PREFIX: &[u8] = br#"{"id":0"#;
/// The length of that part in MessagePack: the map's header, the key and the id.
const MESSAGE_PACK_ID_PREFIX_BYTES: usize = 5;

/// A watch's next result.
pub(super) struct Update {
    pub id: u64,
    /// The result that the client has.
    pub base: Option<Arc<SharedResult>>,
    pub result: Arc<SharedResult>,
    /// Whether a frame names the watch even if its result is unchanged, because that makes it live.
    pub is_required: bool,
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum FrameKind {
    /// It is sent even without updates.
    Required,
    OmittedIfEmpty,
    /// It has `late`, and is omitted without updates.
    Late,
}

/// What the bytes of an update depend on, besides its results.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(in crate::core) struct Recipient {
    /// `None` for an event stream.
    pub encoding: Option<Encoding>,
    pub is_admin: bool,
}

/// The updates that were sent since the counts were last taken, by form, and the watches that were reported as behind.
#[derive(Default)]
pub(crate) struct WatchCounts {
    pub whole_count: u64,
    pub patch_count: u64,
    pub behind_count: u64,
}

/// An update for a WebSocket, with the id 0, or the `"result":..` or `"error":..` of an event's data.
#[derive(Clone)]
struct EncodedUpdate {
    bytes: Bytes,
    is_patch: bool,
    is_error: bool,
}

/// Recent patches and encoded updates, by the serial numbers of their base and their result. The maps are never
/// iterated, so their order cannot affect behaviour.
#[derive(Default)]
pub(super) struct UpdateCache {
    /// `None` if the whole result is smaller.
    patches: HashMap<(u64, u64), Option<Payload>>,
    /// `None` if the result equals the base.
    updates: HashMap<(Option<u64>, u64, Recipient), Option<EncodedUpdate>>,
    size_bytes: usize,
    expires_at: Duration,
}

impl UpdateCache {
    pub fn get_size_bytes(&self) -> usize {
        self.size_bytes
    }

    /// Empties the cache if it is too large or too old.
    pub fn enforce_limits(&mut self, now: Duration) {
        if self.size_bytes > MAX_CACHE_BYTES || now >= self.expires_at {
            *self = Self { expires_at: now + MAX_CACHE_AGE, ..Self::default() };
        }
    }

    /// Returns what turns `base` into `result`, or `None` if they are equal.
    fn get_update(
        &mut self,
        base: Option<&SharedResult>,
        result: &SharedResult,
        recipient: Recipient,
    ) -> Option<EncodedUpdate> {
        let recipient =
            Recipient { is_admin: recipient.is_admin && result.get_value().is_err(), ..recipient };
        let key = (base.map(SharedResult::get_serial_number), result.get_serial_number(), recipient);
        if key.0 == Some(key.1) {
            return None;
        }
        if let Some(update) = self.updates.get(&key) {
            return update.clone();
        }
        let update = match base {
            None => Some(self.encode_update(result.get_value(), None, recipient)),
            Some(base) if base.get_value() == result.get_value() => None,
            Some(base) => match recipient.encoding.and_then(|_| self.get_patch(base, result)) {
                Some(patch) => Some(self.encode_update(result.get_value(), Some(patch), recipient)),
                None => self.get_update(None, result, recipient),
            },
        };
        self.size_bytes += ENTRY_OVERHEAD_BYTES;
        self.updates.insert(key, update.clone());
        update
    }

    fn get_patch(&mut self, base: &SharedResult, result: &SharedResult) -> Option<Payload> {
        if let Some(patch) = result.get_patch(base) {
            return Some(patch.clone());
        }
        let (Ok(old), Ok(new)) = (base.get_value(), result.get_value()) else { return None };
        let entry = self.patches.entry((base.get_serial_number(), result.get_serial_number()));
        entry
            .or_insert_with(|| create_patch(old, new).inspect(|patch| self.size_bytes += patch.0.len()))
            .clone()
    }

    /// Nodes send valid values only, but if `value` is not, the client gets an error in its place.
    fn encode_update(
        &mut self,
        value: &CallResult,
        patch: Option<Payload>,
        recipient: Recipient,
    ) -> EncodedUpdate {
        let update = try_encode_update(value, patch, recipient).unwrap_or_else(|error| {
            tracing::error!(%error, "a node sent an invalid result of a live query");
            let error = CallError::system(SystemCode::Unavailable, error.to_string());
            try_encode_update(&Err(error), None, recipient).expect("the substitute holds no payload")
        });
        self.size_bytes += update.bytes.len();
        update
    }
}

fn try_encode_update(
    value: &CallResult,
    patch: Option<Payload>,
    recipient: Recipient,
) -> Result<EncodedUpdate, CodecError> {
    let typed_rows = value.as_ref().ok().filter(|_| recipient.encoding == Some(Encoding::Json));
    let update = WatchUpdate {
        id: 0,
        result: value.as_ref().ok().filter(|_| patch.is_none()).cloned(),
        patch,
        error: value.as_ref().err().map(|error| ErrorBody::new(error.clone(), recipient.is_admin)),
        field_types: typed_rows
            .and_then(|rows| read_field_types(rows).ok())
            .filter(|types| !types.is_empty()),
    };
    let mut bytes = Vec::new();
    recipient.encoding.unwrap_or(Encoding::Json).encode(&update, &mut bytes)?;
    let range = if recipient.encoding.is_some() {
        0..bytes.len()
    } else {
        escape_line_separators(&mut bytes, 0);
        JSON_ID_PREFIX.len() + 1..bytes.len() - 1
    };
    Ok(EncodedUpdate {
        bytes: Bytes::from(bytes).slice(range),
        is_patch: update.patch.is_some(),
        is_error: value.is_err(),
    })
}

/// Collects what one connection is sent in one advance.
pub(super) struct FrameWriter<'a> {
    cache: &'a mut UpdateCache,
    counts: &'a mut WatchCounts,
    recipient: Recipient,
    /// Gives the frames' cursors their epoch and branch. Without it, no watch has a result.
    link_cursor: Option<Cursor>,
    output: Vec<u8>,
}

impl<'a> FrameWriter<'a> {
    pub fn new(
        cache: &'a mut UpdateCache,
        counts: &'a mut WatchCounts,
        recipient: Recipient,
        link_cursor: Option<Cursor>,
    ) -> Self {
        Self { cache, counts, recipient, link_cursor, output: Vec::new() }
    }

    pub fn into_output(self) -> Vec<u8> {
        self.output
    }

    pub fn accepts_patches(&self) -> bool {
        self.recipient.encoding.is_some()
    }

    /// Returns the encoded size of what turns `base` into `result`. The cache keeps that encoding.
    pub fn measure_update(&mut self, base: Option<&SharedResult>, result: &SharedResult) -> usize {
        self.cache.get_update(base, result, self.recipient).map_or(0, |update| update.bytes.len())
    }

    pub fn write_behind(&mut self, ids: Vec<u64>) {
        self.counts.behind_count += ids.len() as u64;
        if let Some(encoding) = self.recipient.encoding.filter(|_| !ids.is_empty()) {
            Format::WebSocket(encoding).encode_frame(&ServerFrame::Behind { ids }, &mut self.output);
        }
    }

    /// Writes the `updates` that tell the client something, and returns whether there was a frame to write.
    pub fn write_results(&mut self, seq: Seq, kind: FrameKind, updates: &[Update]) -> bool {
        let link_cursor = self.link_cursor.expect("a result follows the link's first round");
        let cursor = Cursor { position: Position::end_of(seq), ..link_cursor };
        let mut changes = Vec::new();
        for Update { id, base, result, is_required } in updates {
            let change = self.cache.get_update(base.as_deref(), result, self.recipient);
            match &change {
                Some(update) if update.is_patch => self.counts.patch_count += 1,
                Some(_) => self.counts.whole_count += 1,
                None if *is_required => {}
                None => continue,
            }
            changes.push((*id, change));
        }
        if changes.is_empty() && kind != FrameKind::Required {
            return false;
        }
        match self.recipient.encoding {
            Some(encoding) => {
                write_frame(encoding, cursor, kind == FrameKind::Late, &changes, &mut self.output)
            }
            None => changes
                .iter()
                .flat_map(|(_, change)| change)
                .for_each(|update| write_event(cursor, update, &mut self.output)),
        }
        true
    }
}

fn write_event(cursor: Cursor, update: &EncodedUpdate, output: &mut Vec<u8>) {
    let name = if update.is_error { "error" } else { "result" };
    write!(output, "event: {name}\nid: {cursor}\ndata: {{").expect("a Vec accepts every write");
    output.extend_from_slice(&update.bytes);
    write!(output, ",\"seq\":{}}}\n\n", cursor.position.seq).expect("a Vec accepts every write");
}

/// Appends a `results` frame as a WebSocket message. It is the frame without updates, with `changes` spliced in.
fn write_frame(
    encoding: Encoding,
    cursor: Cursor,
    late: bool,
    changes: &[(u64, Option<EncodedUpdate>)],
    output: &mut Vec<u8>,
) {
    const HAS_NO_PAYLOAD: &str = "the value holds no payload";
    let start = output.len();
    let frame = ServerFrame::Results { seq: cursor.position.seq, cursor, late, updates: Vec::new() };
    encoding.encode(&frame, output).expect(HAS_NO_PAYLOAD);
    let (id_prefix_bytes, separator, tail): (_, &[u8], &[u8]) = match encoding {
        Encoding::Json => (JSON_ID_PREFIX.len(), b",", b"]}}"),
        Encoding::MessagePack => {
            output.pop();
            msgpack::write_array_len(output, changes.len() as u32);
            (MESSAGE_PACK_ID_PREFIX_BYTES, b"", b"")
        }
    };
    output.truncate(output.len() - tail.len());
    for (index, (id, change)) in changes.iter().enumerate() {
        output.extend_from_slice(if index > 0 { separator } else { b"" });
        if let Some(EncodedUpdate { bytes, .. }) = change {
            output.extend_from_slice(&bytes[..id_prefix_bytes - 1]);
            encoding.encode(id, output).expect(HAS_NO_PAYLOAD);
            output.extend_from_slice(&bytes[id_prefix_bytes..]);
        } else {
            encoding
                .encode(&WatchUpdate { id: *id, ..WatchUpdate::default() }, output)
                .expect(HAS_NO_PAYLOAD);
        }
    }
    output.extend_from_slice(tail);
    let end = output.len();
    websocket::write_message_header(encoding, end - start, output);
    let header_bytes = output.len() - end;
    output[start..].rotate_right(header_bytes);
}
