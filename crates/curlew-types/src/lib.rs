//! The vocabulary that every other crate shares: values, schemas, encodings, ids, limits and errors.

mod branch;
mod call;
mod cluster_version;
mod ended_branches;
mod error;
mod event;
mod ids;
pub mod inline;
pub mod json;
pub mod limits;
mod lineage;
pub mod msgpack;
mod number;
pub mod parallel;
mod payload;
mod schema;
mod secret;
mod shapes;
mod table;

pub use branch::Branch;
pub use call::{
    ADMIN_ROLE, AddressGroup, Arguments, Auth, CallId, CallResult, Dialect, Revocation, SessionCall,
};
pub use cluster_version::{ClusterVersion, HAS_TEST_VERSION, Release, UnsupportedVersion, VersionRange};
pub use ended_branches::EndedBranches;
pub use error::{CallError, ErrorOutcome, ErrorSource, SystemCode};
pub use event::{Event, Gap, GapReason, GapRooms, RoomAddress};
pub use ids::{Cursor, Epoch, LogIndex, NodeName, ParseIdError, Position, Seq, SessionId, Term};
pub use lineage::Lineage;
pub use msgpack::ValueError;
pub use number::is_rounded_integer;
pub use payload::Payload;
pub use schema::*;
pub use secret::{ClusterSecret, SecretError};
pub use shapes::{SHAPE_HEADER_BYTES, ShapeTable};
pub use table::*;

/// Returns `text` without a leading UTF-8 byte-order mark, which Windows editors write.
pub fn strip_byte_order_mark(text: &[u8]) -> &[u8] {
    text.strip_prefix("\u{feff}".as_bytes()).unwrap_or(text)
}
