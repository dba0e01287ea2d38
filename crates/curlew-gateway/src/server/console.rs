//! Serves the web console's files, which are the same for everybody and hold no data.

use bytes::Bytes;
use hyper::header::{self, HeaderValue};
use hyper::{Response, StatusCode};

use crate::response::create_json_response;

/// Only the console's own files run or load, no page may frame it, and no string can become markup.
const CONTENT_SECURITY_POLICY: &str = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; \
    connect-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'; \
    require-trusted-types-for 'script'";

macro_rules! embed_files {
    ($($name:literal),*) => {
        &[$(($name, include_str!(concat!("../../../../console/", $name)))),*]
    };
}

/// Each file's name in `console/`, and its text.
const FILES: &[(&str, &str)] = embed_files![
    "api.js",
    "chart.js",
    "dom.js",
    "format.js",
    "health.js",
    "icon.svg",
    "index.html",
    "main.js",
    "metrics.js",
    "mutations.js",
    "overview.js",
    "pager.js",
    "procedures.js",
    "rooms.js",
    "schema.js",
    "style.css",
    "tables.js",
    "tasks.js"
];

/// Returns the response for `path`, if it belongs to the console.
pub(super) fn serve_file(path: &str) -> Option<Response<Bytes>> {
    if path == "/console" {
        let mut response = create_json_response(StatusCode::PERMANENT_REDIRECT, "{}");
        response.headers_mut().insert(header::LOCATION, HeaderValue::from_static("console/"));
        return Some(response);
    }
    let name = Some(path.strip_prefix("/console/")?).filter(|name| !name.is_empty()).unwrap_or("index.html");
    let (name, text) = FILES.iter().find(|(known, _)| *known == name)?;
    let content_type = match name.rsplit('.').next() {
        Some("html") => "text/html; charset=utf-8",
        Some("css") => "text/css; charset=utf-8",
        Some("svg") => "image/svg+xml",
        _ => "text/javascript; charset=utf-8",
    };
    let mut response = create_json_response(StatusCode::OK, *text);
    for (name, value) in [
        (header::CONTENT_TYPE, content_type),
        (header::CONTENT_SECURITY_POLICY, CONTENT_SECURITY_POLICY),
        (header::REFERRER_POLICY, "same-origin"),
    ] {
        response.headers_mut().insert(name, HeaderValue::from_static(value));
    }
    Some(response)
}
