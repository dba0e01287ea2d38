//! Plain HTTP calls and Server-Sent Events, without Curlew's client library.

use std::io::{BufRead, BufReader, Lines};
use std::time::Instant;

use reqwest::blocking::{Client, RequestBuilder, Response};
use serde_json::Value;

use super::{TIMEOUT, wait_until};

pub fn create_http_client() -> Client {
    Client::builder().no_proxy().timeout(TIMEOUT).build().unwrap()
}

#[derive(Clone)]
pub struct Caller {
    client: Client,
    url: String,
    token: Option<String>,
}

#[derive(Debug, PartialEq)]
pub struct CallResponse {
    pub status: u16,
    pub body: Value,
}

impl CallResponse {
    fn read(response: Response) -> Self {
        Self { status: response.status().as_u16(), body: serde_json::from_reader(response).unwrap() }
    }

    /// Checks the error's status, code and outcome, and returns its message.
    #[track_caller]
    pub fn expect_error(&self, status: u16, code: &str, outcome: &str) -> &str {
        let error = &self.body["error"];
        assert_eq!(
            (self.status, error["code"].as_str(), error["outcome"].as_str()),
            (status, Some(code), Some(outcome)),
            "{error}"
        );
        error["message"].as_str().unwrap()
    }
}

impl Caller {
    pub fn new(url: &str) -> Self {
        Self { client: create_http_client(), url: url.into(), token: None }
    }

    pub fn with_token(&self, token: Option<&str>) -> Self {
        Self { token: token.map(String::from), ..self.clone() }
    }

    pub fn with_url(&self, url: &str) -> Self {
        Self { url: url.into(), ..self.clone() }
    }

    fn send_request(&self, request: RequestBuilder, headers: &[(&str, &str)]) -> Response {
        let request = self.token.iter().fold(request, RequestBuilder::bearer_auth);
        headers.iter().fold(request, |request, (name, value)| request.header(*name, *value)).send().unwrap()
    }

    /// Calls a procedure. Like any client, it repeats an attempt that was refused as temporary, which
    /// happens on a busy machine, and one of unknown outcome if it has an idempotency key.
    pub fn send_with_headers(
        &self,
        name: &str,
        body: impl ToString,
        headers: &[(&str, &str)],
    ) -> CallResponse {
        let has_key = headers.iter().any(|(name, _)| *name == "Idempotency-Key");
        let mut final_response = None;
        wait_until("the call has a final response", || {
            let request = self.client.post(format!("{}/v1/call/{name}", self.url)).body(body.to_string());
            let response = CallResponse::read(
                self.send_request(request.header("Content-Type", "application/json"), headers),
            );
            let is_temporary = response.status == 503 || (response.status == 504 && has_key);
            final_response = Some(response);
            !is_temporary
        });
        final_response.unwrap()
    }

    pub fn send(&self, name: &str, body: impl ToString) -> CallResponse {
        self.send_with_headers(name, body, &[])
    }

    /// Returns the result of a call that must succeed.
    #[track_caller]
    pub fn call(&self, name: &str, body: impl ToString) -> Value {
        let mut response = self.send(name, body);
        assert_eq!(response.status, 200, "{name}: {}", response.body);
        response.body["result"].take()
    }

    /// Opens `/v1/events?{query}` and reads through `joined`, or returns the refusal.
    pub fn open_events(&self, query: &str, headers: &[(&str, &str)]) -> Result<EventStream, CallResponse> {
        let mut stream = self.request_events(query, headers)?;
        stream.read_event("joined");
        Ok(stream)
    }

    /// Like [`Self::open_events`], but reads no event.
    pub fn request_events(&self, query: &str, headers: &[(&str, &str)]) -> Result<EventStream, CallResponse> {
        self.open_stream(self.client.get(format!("{}/v1/events?{query}", self.url)), headers)
    }

    /// Opens `/v1/watch/{name}`, or returns the refusal.
    pub fn open_watch(&self, name: &str, arguments: &Value) -> Result<EventStream, CallResponse> {
        let request = self.client.get(format!("{}/v1/watch/{name}", self.url));
        self.open_stream(request.query(&[("args", arguments.to_string())]), &[])
    }

    fn open_stream(
        &self,
        request: RequestBuilder,
        headers: &[(&str, &str)],
    ) -> Result<EventStream, CallResponse> {
        let response = self.send_request(request, headers);
        if !response.status().is_success() {
            return Err(CallResponse::read(response));
        }
        Ok(EventStream { lines: BufReader::new(response).lines() })
    }
}

#[derive(Debug)]
pub struct EventStream {
    lines: Lines<BufReader<Response>>,
}

#[derive(Debug, Default)]
pub struct ServerSentEvent {
    pub id: String,
    pub data: Value,
}

impl EventStream {
    /// Returns the next event other than a heartbeat, which must be of `expected_kind`.
    #[track_caller]
    pub fn read_event(&mut self, expected_kind: &str) -> ServerSentEvent {
        let (kind, event) = self.read_any_event();
        assert_eq!(kind, expected_kind, "{event:?}");
        event
    }

    /// Returns the next event other than a heartbeat, with its kind.
    #[track_caller]
    pub fn read_any_event(&mut self) -> (String, ServerSentEvent) {
        let deadline = Instant::now() + TIMEOUT;
        let (mut kind, mut event) = ("message".to_owned(), ServerSentEvent::default());
        loop {
            assert!(Instant::now() < deadline, "timed out waiting for an event");
            let line = self.lines.next().expect("the stream has ended").unwrap();
            match line.split_once(':').map(|(field, value)| (field, value.trim_start())) {
                Some(("event", value)) => kind = value.into(),
                Some(("id", value)) => event.id = value.into(),
                Some(("data", value)) => event.data = serde_json::from_str(value).unwrap(),
                Some(_) => {}
                None if kind == "heartbeat" || event.data.is_null() => {
                    (kind, event) = ("message".into(), ServerSentEvent::default())
                }
                None => return (kind, event),
            }
        }
    }

    /// Returns the application's data in the next `message`.
    #[track_caller]
    pub fn read_data(&mut self) -> Value {
        self.read_event("message").data["data"].take()
    }
}
