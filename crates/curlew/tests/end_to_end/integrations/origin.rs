//! A server on loopback that stands in for another system. The test takes each request, and decides its response.

use std::collections::BTreeMap;
use std::io::{BufRead, BufReader, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::sync::mpsc::{Receiver, channel};
use std::time::Duration;

use crate::support::TIMEOUT;

pub struct Origin {
    pub url: String,
    requests: Receiver<Request>,
}

/// Dropping it closes its connection without a response.
#[derive(Debug)]
pub struct Request {
    pub path: String,
    pub headers: BTreeMap<String, String>,
    pub body: String,
    stream: TcpStream,
}

impl Origin {
    pub fn start() -> Self {
        let (listener, (sender, requests)) = (TcpListener::bind("127.0.0.1:0").unwrap(), channel());
        let url = format!("http://{}", listener.local_addr().unwrap());
        std::thread::spawn(move || {
            listener
                .incoming()
                .flatten()
                .filter_map(Request::read)
                .try_for_each(|request| sender.send(request).ok())
        });
        Self { url, requests }
    }

    #[track_caller]
    pub fn take_request(&self) -> Request {
        self.requests.recv_timeout(TIMEOUT).expect("no request has arrived")
    }

    /// Returns a request that arrives within 300 ms.
    pub fn poll_request(&self) -> Option<Request> {
        self.requests.recv_timeout(Duration::from_millis(300)).ok()
    }
}

impl Request {
    fn read(stream: TcpStream) -> Option<Self> {
        let mut reader = BufReader::new(&stream);
        let mut lines = (&mut reader).lines().map_while(Result::ok);
        let path = lines.next()?.split(' ').nth(1)?.to_owned();
        let parse_header =
            |line: String| line.split_once(": ").map(|(name, value)| (name.to_owned(), value.to_owned()));
        let headers = BTreeMap::from_iter(lines.map_while(parse_header));
        let mut body = vec![0; headers.get("content-length")?.parse().ok()?];
        reader.read_exact(&mut body).ok()?;
        Some(Self { path, headers, body: String::from_utf8(body).ok()?, stream })
    }

    pub fn get_key(&self) -> String {
        self.headers["idempotency-key"].clone()
    }

    /// Sends a response, and returns the request's idempotency key.
    pub fn respond(self, status: u16, body: &str) -> String {
        self.respond_with_headers(status, "", body)
    }

    /// Like [`Self::respond`]. Each line of `headers` ends with CRLF.
    pub fn respond_with_headers(mut self, status: u16, headers: &str, body: &str) -> String {
        // A test may have killed the sender.
        _ = write!(
            self.stream,
            "HTTP/1.1 {status} X\r\n{headers}connection: close\r\ncontent-length: {}\r\n\r\n{body}",
            body.len()
        );
        self.get_key()
    }
}
