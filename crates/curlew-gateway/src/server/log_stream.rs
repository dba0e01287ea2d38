//! `GET /v1/log`: the committed records as JSON Lines, read one page at a time as the client takes them.

use std::convert::Infallible;
use std::sync::Arc;

use bytes::Bytes;
use curlew_protocol::admin::LogReader;
use curlew_protocol::http::ClockReading;
use curlew_types::json::escape_line_separators;
use curlew_types::{CallError, Seq, SystemCode};
use futures_util::{StreamExt, stream};
use http_body_util::combinators::UnsyncBoxBody;
use http_body_util::{BodyExt, Either, Full, StreamBody};
use hyper::body::Frame;
use hyper::header::{CONNECTION, CONTENT_TYPE, HeaderValue};
use hyper::{Response, StatusCode};
use tokio::sync::watch;

use super::lifecycle::Lifecycle;
use super::mailbox::{Mailbox, ShardMessage};
use crate::TokenVerifier;
use crate::response::{create_call_response, create_json_response};
use crate::token::{Identity, read_unix_time_ms};
use crate::validation::create_malformed_error;

pub(super) type ResponseBody = Either<Full<Bytes>, UnsyncBoxBody<Bytes, Infallible>>;

/// The pages that follow a response's body. It is an extension of that response.
#[derive(Clone)]
struct LogStream {
    mailbox: Arc<Mailbox>,
    tokens: TokenVerifier,
    reader: LogReader,
    identity: Identity,
    is_followed: bool,
}

/// Answers an admin's request with its first page, so that a refusal gets its own status.
pub(super) async fn open_log_stream(
    mailbox: Arc<Mailbox>,
    tokens: TokenVerifier,
    query: &str,
    identity: Identity,
) -> Result<Response<Bytes>, CallError> {
    let (reader, is_followed) = parse_query(query)?;
    let mut log = LogStream { mailbox, tokens, reader, identity, is_followed };
    let mut response = create_json_response(StatusCode::OK, log.read_page().await?);
    response
        .headers_mut()
        .insert(CONTENT_TYPE, HeaderValue::from_static("application/x-ndjson; charset=utf-8"));
    response.headers_mut().insert("x-accel-buffering", HeaderValue::from_static("no"));
    if is_followed {
        response.headers_mut().insert(CONNECTION, HeaderValue::from_static("close"));
    }
    response.extensions_mut().insert(log);
    Ok(response)
}

/// Returns whether `response` follows the log until its client leaves.
pub(super) fn is_followed_log(response: &Response<Bytes>) -> bool {
    response.extensions().get::<LogStream>().is_some_and(|log| log.is_followed)
}

/// Returns `response` with its body, followed by the remaining pages if it is from [`open_log_stream`].
pub(super) fn create_response_body(
    mut response: Response<Bytes>,
    lifecycle: &watch::Receiver<Lifecycle>,
) -> Response<ResponseBody> {
    let Some(log) = response.extensions_mut().remove::<LogStream>() else {
        return response.map(|body| Either::Left(Full::new(body)));
    };
    let later_pages = stream::unfold(Some((log, lifecycle.clone())), async |state| {
        let (mut log, lifecycle) = state?;
        let delay = log.reader.get_delay()?;
        if !delay.is_zero() {
            tokio::time::sleep(delay).await;
        }
        let page = if matches!(*lifecycle.borrow(), Lifecycle::Serving) {
            log.read_page().await
        } else {
            Err(CallError::system(SystemCode::Unavailable, "the gateway is stopping"))
        };
        Some(match page {
            Ok(lines) => (lines, Some((log, lifecycle))),
            Err(error) => {
                let mut line = [create_call_response(Err(error), None, true).body(), &b"\n"[..]].concat();
                escape_line_separators(&mut line, 0);
                (line.into(), None)
            }
        })
    });
    response.map(|first_page| {
        let pages = stream::iter([first_page]).chain(later_pages);
        Either::Right(StreamBody::new(pages.map(|lines| Ok(Frame::data(lines)))).boxed_unsync())
    })
}

/// An unknown parameter is refused, because ignoring a misspelled `from` would repeat records.
fn parse_query(query: &str) -> Result<(LogReader, bool), CallError> {
    let (mut from, mut after, mut follow, mut tables) = (None, None, false, Vec::new());
    for (name, value) in form_urlencoded::parse(query.as_bytes()) {
        let create_error = || {
            create_malformed_error(
                "the parameters are either from=SEQ or after=CURSOR, table=NAME, and follow=true or false",
            )
        };
        match (&*name, &*value) {
            ("after", cursor) if from.is_none() => after = Some(cursor.parse().map_err(|_| create_error())?),
            ("from", seq) if after.is_none() => from = Some(Seq(seq.parse().map_err(|_| create_error())?)),
            ("table", name) => tables.push(name.to_owned()),
            ("follow", "" | "1" | "true") => follow = true,
            ("follow", "0" | "false") => follow = false,
            _ => return Err(create_error()),
        }
    }
    let reader = after.map_or(LogReader::new(from, follow), |cursor| LogReader::resume_after(cursor, follow));
    Ok((reader.with_tables(tables), follow))
}

impl LogStream {
    async fn read_page(&mut self) -> Result<Bytes, CallError> {
        let (auth, request) = (Arc::clone(&self.identity.auth), self.reader.create_request());
        let text = self
            .mailbox
            .request(|responder| ShardMessage::Admin(auth, request, ClockReading::now(), responder))
            .await?;
        self.tokens.check_expiry(&self.identity, read_unix_time_ms())?;
        self.tokens.check_key(&self.identity)?;
        let page = serde_json::from_str(&text).map_err(|error| {
            CallError::system(
                SystemCode::Unavailable,
                format!("cannot read the node's page of the log: {error}"),
            )
        })?;
        self.reader.accept_page(page).map(Bytes::from)
    }
}
