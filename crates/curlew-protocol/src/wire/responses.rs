//! Encodes and decodes a link's responses. The frequent ones are positional, and the others are tagged.

use std::borrow::Cow;
use std::cell::LazyCell;

use bytes::Bytes;
use curlew_types::{CallError, Cursor, Event, Gap, Payload, Position};
use serde::{Deserialize, Serialize};

use super::envelope::{Layout, append_message, decode_tagged, take_body};
use super::{EventList, binary};
use crate::CodecError;
use crate::link::{LinkResponse, StageTimes};
use crate::request_id::RequestId;
use crate::watch_link::WatchResponse;

/// The fields of the [`LinkResponse`] variants with the same names.
#[derive(Serialize, Deserialize)]
enum PositionalResponse<'a> {
    Reply(
        RequestId,
        #[serde(borrow)] Result<&'a serde_bytes::Bytes, Cow<'a, CallError>>,
        #[serde(with = "binary")] Option<Cursor>,
        u32,
        Option<StageTimes>,
    ),
    Events(Cow<'a, [Gap]>, Cow<'a, EventList>, Position),
    History(RequestId, Cow<'a, [Gap]>, Cow<'a, [Event]>, Position),
    Watch(Cow<'a, WatchResponse>),
}

/// Appends `response` to `output`.
pub fn append_response(response: &LinkResponse, output: &mut Vec<u8>) {
    let positional = match *response {
        LinkResponse::Reply { id, ref result, cursor, queue_delay_us, stage_times } => {
            let result =
                result.as_ref().map(|payload| serde_bytes::Bytes::new(&payload.0)).map_err(Cow::Borrowed);
            PositionalResponse::Reply(id, result, cursor, queue_delay_us, stage_times)
        }
        LinkResponse::Events { ref gaps, ref events, frontier } => {
            PositionalResponse::Events(gaps.into(), Cow::Borrowed(events), frontier)
        }
        LinkResponse::History { id, ref gaps, ref events, through } => {
            PositionalResponse::History(id, gaps.into(), events.into(), through)
        }
        LinkResponse::Watch(ref response) => PositionalResponse::Watch(Cow::Borrowed(response)),
        _ => return append_message(Layout::Tagged, response, output),
    };
    append_message(Layout::Positional, &positional, output);
}

/// Passes each response of `input` to `handle_response`. The results of the replies share one copy of `input`.
pub fn visit_responses(
    input: &[u8],
    mut handle_response: impl FnMut(LinkResponse),
) -> Result<(), CodecError> {
    let (buffer, mut rest) = (LazyCell::new(|| Bytes::copy_from_slice(input)), input);
    let share_result = |result: &serde_bytes::Bytes| {
        let offset = result.as_ptr().addr() - input.as_ptr().addr();
        Payload(buffer.slice(offset..offset + result.len()))
    };
    while !rest.is_empty() {
        handle_response(match take_body(&mut rest)? {
            (Layout::Tagged, body) => decode_tagged(body, &mut { usize::MAX })?,
            (Layout::Positional, body) => match postcard::from_bytes(body).map_err(CodecError::from_cause)? {
                PositionalResponse::Reply(id, result, cursor, queue_delay_us, stage_times) => {
                    LinkResponse::Reply {
                        id,
                        result: result.map(share_result).map_err(Cow::into_owned),
                        cursor,
                        queue_delay_us,
                        stage_times,
                    }
                }
                PositionalResponse::Events(gaps, events, frontier) => {
                    LinkResponse::Events { gaps: gaps.into(), events: events.into_owned(), frontier }
                }
                PositionalResponse::History(id, gaps, events, through) => {
                    LinkResponse::History { id, gaps: gaps.into(), events: events.into(), through }
                }
                PositionalResponse::Watch(response) => LinkResponse::Watch(response.into_owned()),
            },
        });
    }
    Ok(())
}

/// Decodes the responses that [`append_response`] appended to `input`.
pub fn decode_responses(input: &[u8]) -> Result<Vec<LinkResponse>, CodecError> {
    let mut responses = Vec::new();
    visit_responses(input, |response| responses.push(response)).map(|()| responses)
}
