//! Serves the web console's files, which are the same for everybody and hold no data.

use bytes::Bytes;
use hyper::header::{self, HeaderValue};
use hyper::{Response, StatusCode};

use crate::cors::OriginPattern;
use crate::response::create_json_response;

/// Returns a Content-Security-Policy under which only the console's own files run or load, no page may frame it, and no
/// string can become markup. It may connect to `allowed_origins`, so that it can move to a member among them.
fn create_security_policy(allowed_origins: &[OriginPattern]) -> HeaderValue {
    let sources = allowed_origins.iter().flat_map(OriginPattern::list_connect_sources);
    let sources = Vec::from_iter(std::iter::once("'self'".to_owned()).chain(sources)).join(" ");
    let policy = format!(
        "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src {sources}; \
         base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'"
    );
    policy.try_into().expect("the sources are printable ASCII")
}

macro_rules! embed_files {
    ($($name:literal),*) => {
        &[$(($name, include_str!(concat!("../../../../console/", $name)))),*]
    };
}

/// Each file's name in `console/`, and its text.
const FILES: &[(&str, &str)] = embed_files![
    "api.js",
    "chart.js",
    "console-links.js",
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
    "servers.js",
    "style.css",
    "tables.js",
    "tasks.js"
];

/// Returns the response for `path`, if it belongs to the console.
pub(super) fn serve_file(path: &str, allowed_origins: &[OriginPattern]) -> Option<Response<Bytes>> {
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
    let headers = response.headers_mut();
    headers.insert(header::CONTENT_TYPE, HeaderValue::from_static(content_type));
    headers.insert(header::CONTENT_SECURITY_POLICY, create_security_policy(allowed_origins));
    headers.insert(header::REFERRER_POLICY, HeaderValue::from_static("same-origin"));
    Some(response)
}
