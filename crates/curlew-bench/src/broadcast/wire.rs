//! What a listener sends and receives in each transport, from Curlew or from the peer.

use std::io::Cursor as ByteCursor;
use std::ops::Range;

use curlew_protocol::Encoding;
use curlew_protocol::frame::{ClientFrame, PROTOCOL_VERSION, ServerFrame};
use curlew_types::{Cursor, RoomAddress, Seq};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tungstenite::protocol::frame::coding::{Data, OpCode};
use tungstenite::protocol::frame::{Frame, FrameHeader};

use super::schedule::Announcement;

const ROOM_PREFIX: &str = "channel:";
const EVENT_NAME: &str = "posted";
/// The key only guards against caching proxies, and there is none between a benchmark and its server.
const UPGRADE_HEADERS: &str = "connection: upgrade\r\nupgrade: websocket\r\nsec-websocket-version: 13\r\n\
    sec-websocket-key: Y3VybGV3LWJlbmNobWFyaw==\r\n";

/// How listeners receive events.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Transport {
    /// A WebSocket with MessagePack frames.
    #[value(name = "msgpack")]
    #[serde(rename = "msgpack")]
    MessagePack,
    /// A WebSocket with JSON frames.
    Json,
    /// Server-Sent Events.
    Sse,
}

impl Transport {
    pub(crate) fn get_encoding(self) -> Encoding {
        if self == Self::MessagePack { Encoding::MessagePack } else { Encoding::Json }
    }
}

/// What one message from the server means to a listener.
#[derive(Debug)]
pub enum Message {
    Welcome {
        heartbeat_ms: u64,
    },
    Joined(Option<Cursor>),
    /// The peer's events have neither a room nor a cursor.
    Event {
        room: Option<u32>,
        data: Announcement,
        cursor: Option<Cursor>,
    },
    Gap {
        rooms: Vec<u32>,
        seq: Seq,
    },
    Heartbeat(Option<Cursor>),
    /// The server ends the connection, and the listener should resume on another.
    Ended,
}

#[derive(Deserialize)]
struct SseEvent {
    room: RoomAddress,
    name: String,
    data: Announcement,
}

#[derive(Deserialize)]
struct SseGap {
    rooms: Vec<RoomAddress>,
    seq: Seq,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Protocol {
    pub transport: Transport,
    /// Whether the server is the peer, whose first message is empty and whose others are bare event data.
    pub is_peer: bool,
}

fn parse_room(address: &str) -> Result<u32, String> {
    let room = address.strip_prefix(ROOM_PREFIX).and_then(|key| key.parse().ok());
    room.ok_or_else(|| format!("the room {address:?}"))
}

fn build_event(room: &str, name: &str, data: Announcement, cursor: Cursor) -> Result<Message, String> {
    if name != EVENT_NAME {
        return Err(format!("an event named {name:?}"));
    }
    Ok(Message::Event { room: Some(parse_room(room)?), data, cursor: Some(cursor) })
}

fn build_gap(rooms: &[RoomAddress], seq: Seq) -> Result<Message, String> {
    Ok(Message::Gap { rooms: rooms.iter().map(|room| parse_room(room)).collect::<Result<_, _>>()?, seq })
}

fn find_bytes(input: &[u8], pattern: &[u8]) -> Option<usize> {
    input.windows(pattern.len()).position(|window| window == pattern)
}

/// Returns the status and the length of the response head that starts `input`, once it is complete.
pub fn parse_response_head(input: &[u8]) -> Option<(Option<u16>, usize)> {
    let length = find_bytes(input, b"\r\n\r\n")? + 4;
    let status =
        String::from_utf8_lossy(&input[..length]).split(' ').nth(1).and_then(|text| text.parse().ok());
    Some((status, length))
}

impl Protocol {
    /// Returns the HTTP request of a listener in `rooms`, which has read up to `cursor`.
    pub fn build_request(self, host: &str, token: &str, rooms: Range<u32>, cursor: Option<Cursor>) -> String {
        if self.is_peer {
            let Range { start, end } = rooms;
            return format!(
                "GET /?start={start}&end={end} HTTP/1.1\r\nhost: {host}\r\n{UPGRADE_HEADERS}\r\n"
            );
        }
        if self.transport != Transport::Sse {
            return format!("GET /v1/ws HTTP/1.1\r\nhost: {host}\r\n{UPGRADE_HEADERS}\r\n");
        }
        let parameters = rooms.map(|room| format!("room={ROOM_PREFIX}{room}"));
        let query =
            parameters.chain(cursor.map(|cursor| format!("after={cursor}"))).collect::<Vec<_>>().join("&");
        format!("GET /v1/events?{query} HTTP/1.1\r\nhost: {host}\r\nauthorization: Bearer {token}\r\n\r\n")
    }

    /// Returns what follows the response head, for the arguments of [`Self::build_request`].
    pub fn build_greeting(self, token: &str, rooms: Range<u32>, cursor: Option<Cursor>) -> Vec<u8> {
        if self.is_peer || self.transport == Transport::Sse {
            return Vec::new();
        }
        let rooms = rooms.map(|room| format!("{ROOM_PREFIX}{room}").into()).collect();
        let join = match cursor {
            Some(cursor) => ClientFrame::Resume { id: 1, rooms, cursor },
            None => ClientFrame::Join { id: 1, rooms, query: None, after: None },
        };
        let hello = ClientFrame::Hello { version: PROTOCOL_VERSION, token: Some(token.to_owned()) };
        [self.encode_frame(&hello), self.encode_frame(&join)].concat()
    }

    pub fn encode_frame(self, frame: &ClientFrame) -> Vec<u8> {
        let (mut payload, mut output) = (Vec::new(), Vec::new());
        self.transport.get_encoding().encode(frame, &mut payload).expect("the frame holds no payload");
        let kind = if self.transport == Transport::Json { Data::Text } else { Data::Binary };
        let mut message = Frame::message(payload, OpCode::Data(kind), true);
        message.header_mut().mask = Some(rand::random());
        message.format(&mut output).expect("a Vec accepts every write");
        output
    }

    /// Returns the message that starts `input` and its length, or `None` while it is incomplete. An error
    /// describes what a correct server never sends.
    pub fn parse_message(self, input: &[u8]) -> Result<Option<(Message, usize)>, String> {
        if self.transport == Transport::Sse {
            let Some(length) = find_bytes(input, b"\n\n") else { return Ok(None) };
            return Ok(Some((self.decode_sse_event(&input[..length])?, length + 2)));
        }
        let mut reader = ByteCursor::new(input);
        let parsed = FrameHeader::parse(&mut reader).map_err(|error| error.to_string())?;
        let Some((header, payload_bytes)) = parsed else { return Ok(None) };
        let header_bytes = reader.position() as usize;
        let Some(payload) = input[header_bytes..].get(..payload_bytes as usize) else { return Ok(None) };
        let message = match header.opcode {
            OpCode::Control(tungstenite::protocol::frame::coding::Control::Close) => Message::Ended,
            OpCode::Control(_) => Message::Heartbeat(None),
            OpCode::Data(Data::Text) => self.decode_payload(Encoding::Json, payload)?,
            OpCode::Data(_) => self.decode_payload(Encoding::MessagePack, payload)?,
        };
        Ok(Some((message, header_bytes + payload.len())))
    }

    fn decode_payload(self, encoding: Encoding, payload: &[u8]) -> Result<Message, String> {
        if self.is_peer {
            return Ok(match payload {
                [] => Message::Joined(None),
                _ => Message::Event { room: None, data: decode_value(encoding, payload)?, cursor: None },
            });
        }
        match decode_value(encoding, payload)? {
            ServerFrame::Event { room, name, data, seq, cursor } if seq == cursor.position.seq => {
                build_event(&room, &name, data.to_value().map_err(|error| error.to_string())?, cursor)
            }
            ServerFrame::Welcome { heartbeat_ms, .. } => Ok(Message::Welcome { heartbeat_ms }),
            ServerFrame::Joined { cursor, .. } => Ok(Message::Joined(Some(cursor))),
            ServerFrame::Gap { rooms, seq, .. } => build_gap(&rooms, seq),
            ServerFrame::Heartbeat { cursor, .. } => Ok(Message::Heartbeat(cursor)),
            ServerFrame::Unavailable { .. } => Ok(Message::Ended),
            ServerFrame::Reply { error: Some(error), .. }
                if matches!(&*error.code, "overloaded" | "unavailable") =>
            {
                Ok(Message::Ended)
            }
            frame => Err(format!("{frame:?}")),
        }
    }

    fn decode_sse_event(self, bytes: &[u8]) -> Result<Message, String> {
        let text = std::str::from_utf8(bytes).map_err(|error| error.to_string())?;
        let get_field =
            |name: &str| text.lines().find_map(|line| line.strip_prefix(name)?.strip_prefix(": "));
        let cursor =
            get_field("id").map(|id| id.parse().map_err(|_| format!("the id {id:?}"))).transpose()?;
        let data = get_field("data").unwrap_or_default().as_bytes();
        match (get_field("event").unwrap_or("message"), cursor) {
            ("message", Some(cursor)) => {
                let event: SseEvent = decode_value(Encoding::Json, data)?;
                build_event(&event.room, &event.name, event.data, cursor)
            }
            ("joined", Some(_)) => Ok(Message::Joined(cursor)),
            ("gap", _) => {
                decode_value(Encoding::Json, data).and_then(|gap: SseGap| build_gap(&gap.rooms, gap.seq))
            }
            ("heartbeat", _) => Ok(Message::Heartbeat(cursor)),
            ("unavailable", _) => Ok(Message::Ended),
            _ => Err(format!("{text:?}")),
        }
    }
}

fn decode_value<T: DeserializeOwned>(encoding: Encoding, bytes: &[u8]) -> Result<T, String> {
    encoding.decode(bytes).map_err(|error| error.to_string())
}
