//! Decodes a client's list of rooms in bounded memory.

use std::fmt;

use curlew_types::RoomAddress;
use curlew_types::limits::MAX_ROOMS_PER_CONNECTION;
use serde::Deserializer;
use serde::de::{IgnoredAny, SeqAccess, Visitor};

/// Keeps one room more than the limit, and skips the rest. One byte can name a room, so a frame could
/// otherwise take forty times its size. The excess is no decoding error, because the refusal of a
/// `join` needs the frame's `id`: the caller must check the list's length.
pub(crate) fn deserialize_rooms<'de, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<Vec<RoomAddress>, D::Error> {
    deserializer.deserialize_seq(RoomListVisitor)
}

struct RoomListVisitor;

impl<'de> Visitor<'de> for RoomListVisitor {
    type Value = Vec<RoomAddress>;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("an array of room addresses")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut items: A) -> Result<Self::Value, A::Error> {
        let mut rooms = Vec::new();
        while let Some(room) = items.next_element()? {
            rooms.push(room);
            if rooms.len() > MAX_ROOMS_PER_CONNECTION {
                return IgnoredAny.visit_seq(items).map(|_| rooms);
            }
        }
        Ok(rooms)
    }
}
