//! The query string of `GET /v1/events` and `GET /v1/watch/NAME`.

use std::borrow::Cow;

use curlew_types::RoomAddress;

/// The known parameters. Of a repeated one other than `room`, the last counts.
#[derive(Default)]
pub(crate) struct EventStreamQuery<'a> {
    pub rooms: Vec<RoomAddress>,
    pub after: Option<Cow<'a, str>>,
    pub access_token: Option<Cow<'a, str>>,
    pub arguments: Option<Cow<'a, str>>,
    pub marks_record_ends: bool,
}

impl<'a> EventStreamQuery<'a> {
    /// Parses `text`, which the limit on a request's head bounds.
    pub fn parse(text: &'a str) -> Self {
        let mut query = Self::default();
        for (name, value) in form_urlencoded::parse(text.as_bytes()) {
            match &*name {
                "room" => query.rooms.push(value.into()),
                "after" => query.after = Some(value),
                "access_token" => query.access_token = Some(value),
                "args" => query.arguments = Some(value),
                "record_ends" => query.marks_record_ends = value == "true",
                _ => {}
            }
        }
        query
    }
}
