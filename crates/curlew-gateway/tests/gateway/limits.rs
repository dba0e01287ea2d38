//! The limits on clients, over loopback.

use std::io::{Read, Write};

use curlew_types::limits::MAX_REQUEST_BYTES;

use crate::loopback::{HttpResponse, TestGateway};

#[test]
fn only_a_response_that_precedes_the_end_of_the_body_announces_a_close() {
    let gateway = TestGateway::start(|_| {});
    let oversized = format!("Content-Length: {}\r\n\r\n", MAX_REQUEST_BYTES + 1);
    for (path, rest, expected_status, expected_close) in [
        ("/v1/call/emit", &*oversized, 413, true),
        ("/v1/call/emit", "Authorization: Bearer x\r\nContent-Length: 9\r\n\r\n{", 401, true),
        ("/v1/other", "Transfer-Encoding: chunked\r\n\r\n", 404, true),
        ("/v1/other", "Content-Length: 0\r\n\r\n", 404, false),
        ("/v1/call/emit", "Content-Length: 1\r\n\r\n{", 400, false),
        ("/v1/call/emit", "Transfer-Encoding: chunked\r\n\r\n2\r\n{}\r\n0\r\n\r\n", 200, false),
    ] {
        let mut stream = gateway.connect();
        write!(stream, "POST {path} HTTP/1.1\r\nHost: test\r\n{rest}").unwrap();
        let response = HttpResponse::read(stream.try_clone().unwrap());
        let has_close = response.headers.contains(&"connection: close".to_owned());
        assert_eq!((response.status, has_close), (expected_status, expected_close), "{path} {rest}");
        if !has_close {
            stream.write_all(b"GET /healthz HTTP/1.1\r\nHost: test\r\nConnection: close\r\n\r\n").unwrap();
            let mut text = String::new();
            stream.read_to_string(&mut text).unwrap();
            assert!(text.contains("HTTP/1.1 200"), "{text}");
        }
    }
}
