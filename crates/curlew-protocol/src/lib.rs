//! The messages that cross process boundaries above the replica: client frames, the link between a
//! gateway and a node, and the bodies of administrative requests.

pub mod access;
pub mod admin;
mod argument_types;
pub mod codec;
pub mod event_run;
pub mod field_types;
pub mod flow_control;
pub mod frame;
pub mod http;
pub mod link;
pub mod parts;
pub mod patch;
pub mod permits;
pub mod presence;
mod request_id;
mod room_list;
pub mod watch_link;
pub mod wire;

pub use argument_types::decode_client_frame;
pub use codec::{CodecError, Encoding};
