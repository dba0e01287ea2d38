//! The limits on requests that WebSocket and HTTP share.

use curlew_types::limits::{MAX_IDENTIFIER_BYTES, MAX_NAME_BYTES, MAX_ROOMS_PER_CONNECTION};
use curlew_types::{CallError, RoomAddress, SessionCall, SystemCode};

/// Refuses a `count` of `subject` that is above `limit`.
pub(crate) fn check_limit(subject: &str, count: usize, limit: usize) -> Result<(), CallError> {
    if count <= limit {
        return Ok(());
    }
    Err(CallError::system(
        SystemCode::RequestTooLarge,
        format!("{subject} is {count}, and the limit is {limit}"),
    ))
}

pub(crate) fn validate_procedure_name(name: &str) -> Result<(), CallError> {
    check_limit("the procedure name's length in bytes", name.len(), MAX_NAME_BYTES)
}

pub(crate) fn validate_idempotency_key(key: &str) -> Result<(), CallError> {
    if key.is_empty() {
        return Err(create_malformed_error("the Idempotency-Key header is empty"));
    }
    check_limit("the Idempotency-Key's length in bytes", key.len(), MAX_IDENTIFIER_BYTES)
}

pub(crate) fn validate_session_call(number: u64, order: SessionCall) -> Result<(), CallError> {
    if order.previous >= number || order.lowest > number {
        return Err(create_malformed_error("mutate requires previous < id and lowest <= id"));
    }
    Ok(())
}

pub(crate) fn validate_room_count(room_count: usize) -> Result<(), CallError> {
    check_limit("the connection's number of rooms", room_count, MAX_ROOMS_PER_CONNECTION)
}

pub(crate) fn validate_rooms(rooms: &[RoomAddress]) -> Result<(), CallError> {
    // Decoding cuts a longer list short, so its length is not reported.
    if rooms.len() > MAX_ROOMS_PER_CONNECTION {
        let message = format!("the request names more than {MAX_ROOMS_PER_CONNECTION} rooms");
        return Err(CallError::system(SystemCode::RequestTooLarge, message));
    }
    rooms.iter().try_for_each(|room| {
        check_limit("a room address's length in bytes", room.len(), MAX_IDENTIFIER_BYTES)
    })
}

pub(crate) fn create_malformed_error(message: impl Into<Box<str>>) -> CallError {
    CallError::system(SystemCode::MalformedRequest, message)
}
