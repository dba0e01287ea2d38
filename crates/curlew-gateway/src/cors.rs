//! Decides which web pages may use the gateway. A request from any other origin is refused before it runs,
//! because browsers send WebSocket handshakes and simple POSTs without asking first.

use std::str::FromStr;

use bytes::Bytes;
use curlew_types::{CallError, SystemCode};
use hyper::header::{self, HeaderValue};
use hyper::http::uri::Authority;
use hyper::{HeaderMap, Response, StatusCode};

/// `*`, `SCHEME://HOST`, `SCHEME://HOST:PORT` or `SCHEME://HOST:*`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct OriginPattern(String);

impl FromStr for OriginPattern {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let pattern = text.trim().trim_end_matches('/').to_ascii_lowercase();
        let is_valid = pattern.split_once("://").is_some_and(|(scheme, authority)| {
            let authority = authority.strip_suffix(":*").unwrap_or(authority);
            !scheme.is_empty() && !authority.contains(['*', '@']) && authority.parse::<Authority>().is_ok()
        });
        if !is_valid && pattern != "*" {
            return Err(format!(
                "the origin {text:?} must be *, SCHEME://HOST, SCHEME://HOST:PORT or SCHEME://HOST:*"
            ));
        }
        // Browsers omit the default port.
        let default_port = if pattern.starts_with("https:") { ":443" } else { ":80" };
        Ok(Self(pattern.strip_suffix(default_port).unwrap_or(&pattern).to_owned()))
    }
}

impl OriginPattern {
    /// Returns the pattern as sources of a Content-Security-Policy, for HTTP and for WebSockets. It returns none for
    /// another scheme, or for a host that a policy cannot express, such as an IPv6 address.
    pub(crate) fn list_connect_sources(&self) -> Vec<String> {
        let is_expressible =
            self.0.bytes().all(|byte| byte.is_ascii_alphanumeric() || b".-:/*".contains(&byte));
        match self.0.split_once("://") {
            None => vec![self.0.clone()],
            Some(("http" | "https", _)) if is_expressible => {
                vec![self.0.clone(), self.0.replacen("http", "ws", 1)]
            }
            Some(_) => Vec::new(),
        }
    }

    fn matches(&self, origin: &str) -> bool {
        let Some(host) = self.0.strip_suffix(":*") else { return self.0 == "*" || self.0 == origin };
        origin.strip_prefix(host).is_some_and(|rest| {
            rest.is_empty() || rest.strip_prefix(':').is_some_and(|port| port.parse::<u16>().is_ok())
        })
    }
}

/// Returns the request's `Origin`, if it has one, unless that is neither the gateway's own nor allowed.
pub(crate) fn check_origin(
    patterns: &[OriginPattern],
    headers: &HeaderMap,
) -> Result<Option<HeaderValue>, CallError> {
    let Some(value) = headers.get(header::ORIGIN) else { return Ok(None) };
    let origin = value.to_str().unwrap_or_default();
    // The scheme is not compared, because a proxy may have terminated TLS.
    let is_own = origin
        .split_once("://")
        .zip(headers.get(header::HOST))
        .is_some_and(|((_, authority), host)| host == authority);
    if is_own || patterns.iter().any(|pattern| pattern.matches(origin)) {
        return Ok(Some(value.clone()));
    }
    Err(CallError::system(
        SystemCode::AccessDenied,
        "the request's Origin is not allowed; see --allow-origin",
    ))
}

/// Lets the page at `origin` read a response. An endpoint's own values of the two list headers stay.
pub(crate) fn allow_origin(headers: &mut HeaderMap, origin: HeaderValue) {
    headers.insert(header::ACCESS_CONTROL_ALLOW_ORIGIN, origin);
    headers.append(header::ACCESS_CONTROL_EXPOSE_HEADERS, HeaderValue::from_static("Retry-After"));
    headers.append(header::VARY, HeaderValue::from_static("Origin"));
}

/// Allows every header that the preflight `request` names, because an endpoint can read any.
pub(crate) fn create_preflight_response(origin: HeaderValue, request: &HeaderMap) -> Response<Bytes> {
    let mut response = Response::new(Bytes::new());
    *response.status_mut() = StatusCode::NO_CONTENT;
    allow_origin(response.headers_mut(), origin);
    for (name, value) in [
        (header::ACCESS_CONTROL_ALLOW_METHODS, "GET, HEAD, POST, PUT, PATCH, DELETE"),
        (header::VARY, "Origin, Access-Control-Request-Headers"),
        (header::ACCESS_CONTROL_MAX_AGE, "7200"),
    ] {
        response.headers_mut().insert(name, HeaderValue::from_static(value));
    }
    for names in request.get_all(header::ACCESS_CONTROL_REQUEST_HEADERS) {
        response.headers_mut().append(header::ACCESS_CONTROL_ALLOW_HEADERS, names.clone());
    }
    response
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_response_keeps_its_own_vary_and_exposed_headers() {
        let cases = [
            (header::VARY, "x-api-key", "Origin"),
            (header::ACCESS_CONTROL_EXPOSE_HEADERS, "x-total", "Retry-After"),
        ];
        for (name, own_value, added_value) in cases {
            let mut headers = HeaderMap::from_iter([(name.clone(), HeaderValue::from_static(own_value))]);
            allow_origin(&mut headers, HeaderValue::from_static("https://app.example"));
            assert_eq!(Vec::from_iter(headers.get_all(name)), [own_value, added_value]);
        }
    }

    #[test]
    fn only_expressible_patterns_become_connect_sources() {
        for (pattern, expected) in [
            ("https://db1.example:7000", "https://db1.example:7000 wss://db1.example:7000"),
            ("http://localhost:*", "http://localhost:* ws://localhost:*"),
            ("*", "*"),
            ("http://[::1]:*", ""),
            ("http://a;b", ""),
            ("capacitor://localhost", ""),
        ] {
            assert_eq!(pattern.parse::<OriginPattern>().unwrap().list_connect_sources().join(" "), expected);
        }
    }

    #[test]
    fn a_pattern_matches_only_whole_origins() {
        for (pattern, origin, is_expected) in [
            ("https://App.example:443/", "https://app.example", true),
            ("https://app.example", "http://app.example", false),
            ("https://app.example", "https://app.example.other.example", false),
            ("https://app.example", "null", false),
            ("http://localhost:*", "http://localhost:5173", true),
            ("http://localhost:*", "http://localhost", true),
            ("http://localhost:*", "http://localhost.example", false),
            ("*", "null", true),
        ] {
            assert_eq!(
                pattern.parse::<OriginPattern>().unwrap().matches(origin),
                is_expected,
                "{pattern} {origin}"
            );
        }
        for pattern in ["app.example", "https://*.example", "https://app.example/path", "null", ""] {
            assert!(pattern.parse::<OriginPattern>().is_err(), "{pattern}");
        }
    }
}
