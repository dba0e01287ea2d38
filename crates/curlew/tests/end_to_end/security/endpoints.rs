//! Every endpoint and message type, with every kind of credential that must not get through.
//!
//! The lists of endpoints, admin requests and frames come from the server's own error messages, so a new one
//! fails these tests until it is covered.

use std::collections::BTreeSet;

use curlew_protocol::admin::AdminRequest;
use curlew_protocol::frame::ClientFrame;
use reqwest::Method;
use serde::de::DeserializeOwned;

use super::*;

/// Stored in a row and in an outcome. No refusal may contain it.
const PRIVATE_TEXT: &str = "private-text";
const PUBLIC_PATHS: [&str; 5] = ["/console/", "/v1/status", "/metrics", "/healthz", "/readyz"];
const ADMIN_PROCEDURES: [&str; 12] = [
    "$describe",
    "$readRows",
    "$deploy",
    "$import",
    "$listTasks",
    "$runTask",
    "$retryTask",
    "$cancelTask",
    "$getDeployProgress",
    "$cancelDeploy",
    "scanJobs",
    "deleteJob",
];
const ADMIN_QUERIES: [&str; 5] = ["$describe", "$readRows", "$listTasks", "$getDeployProgress", "scanJobs"];

/// Returns the variants of `T`, from the error about an unknown one.
fn list_variants<T: DeserializeOwned>() -> BTreeSet<String> {
    let message = serde_json::from_str::<T>(r#"{"?": {}}"#).err().unwrap().to_string();
    message.split('`').skip(3).step_by(2).map(String::from).collect()
}

/// Returns each kind of token that lacks the `dispatcher` and `admin` roles, with the code of its refusal.
fn list_refused_tokens(cluster: &LocalCluster) -> Vec<(Option<String>, &'static str)> {
    let (secret, roles) = (read_secret(cluster), ["admin".to_owned()]);
    let expired_token = TokenKey::new(&secret).mint("ann", &roles, 1_000, Duration::from_secs(1)).unwrap();
    let (driver_token, admin_token) =
        (mint_token(&secret, "bob", "driver"), mint_token(&secret, "ann", "admin"));
    let (admin_body, driver_signature) =
        (admin_token.rsplit_once('.').unwrap().0, driver_token.rsplit_once('.').unwrap().1);
    // The header is `{"alg":"none"}`.
    let unsigned_token = format!("eyJhbGciOiJub25lIn0.{}.", admin_body.split_once('.').unwrap().1);
    vec![
        (None, "unauthenticated"),
        (Some(expired_token), "token_expired"),
        (Some(mint_token(&ClusterSecret::generate([1; 32]), "ann", "admin")), "invalid_token"),
        (Some(format!("{admin_body}.{driver_signature}")), "invalid_token"),
        (Some(unsigned_token), "invalid_token"),
        (Some(driver_token), "access_denied"),
    ]
}

fn check_http_endpoints(url: &str, token: Option<&str>, expected_code: &str) {
    let client = create_http_client();
    let send = |method, path: &str, body: String| {
        let request = client.request(method, format!("{url}{path}")).body(body);
        let text = token
            .iter()
            .fold(request, |request, token| request.bearer_auth(token))
            .send()
            .unwrap()
            .text()
            .unwrap();
        assert!(
            !text.contains(PRIVATE_TEXT) && token.is_none_or(|token| !text.contains(token)),
            "{path}: {text}"
        );
        text
    };
    let expect_refusal = |method, path: &str, body: Value| {
        assert_contains(send(method, path, body.to_string()), &format!(r#""code":"{expected_code}""#));
    };
    let listing = send(Method::GET, "/unknown", String::new());
    let paths: Vec<_> = listing.split([' ', ',', ';', '"']).filter(|word| word.starts_with('/')).collect();
    assert!(paths.len() > PUBLIC_PATHS.len(), "{listing}");
    for path in paths {
        match path {
            "/v1/call/NAME" => {
                // Only a session can call `$import`.
                for name in
                    ADMIN_PROCEDURES.into_iter().filter(|name| *name != "$import").chain(["createJob"])
                {
                    expect_refusal(Method::POST, &format!("/v1/call/{name}"), json!({"zone": 1}));
                }
            }
            "/v1/admin" => {
                for name in list_variants::<AdminRequest>() {
                    expect_refusal(Method::POST, path, json!({ name: {} }));
                }
            }
            "/v1/events" => {
                expect_refusal(Method::GET, "/v1/events?room=zone:1", Value::Null);
                let query = format!(
                    "room=zone:1{}",
                    token.map_or(String::new(), |token| format!("&access_token={token}"))
                );
                assert_eq!(
                    Caller::new(url).open_events(&query, &[]).unwrap_err().body["error"]["code"],
                    expected_code
                );
            }
            "/v1/watch/NAME" => {
                for name in ADMIN_QUERIES {
                    expect_refusal(Method::GET, &format!("/v1/watch/{name}"), Value::Null);
                }
            }
            "/v1/ws" => check_frames(url, token, expected_code),
            _ if PUBLIC_PATHS.contains(&path) => drop(send(Method::GET, path, String::new())),
            // Any other endpoint is for admins.
            _ => expect_refusal(Method::GET, path, Value::Null),
        }
    }
}

pub(super) fn create_mutation(welcome: &Value, name: &str, arguments: Value) -> Value {
    json!({"mutate": {
        "id": 1, "name": name, "args": arguments, "session": format!("{:032x}", rand::random::<u128>()),
        "epoch": welcome["epoch"], "firstSentMs": welcome["timeMs"], "previous": 0, "lowest": 1,
    }})
}

fn check_frames(url: &str, token: Option<&str>, expected_code: &str) {
    let cursor = Caller::new(url).send("getCount", "{}").body["cursor"].take();
    let welcome = Socket::open(url, None).read_frame("welcome");
    let is_token_valid = matches!(expected_code, "unauthenticated" | "access_denied");
    for kind in list_variants::<ClientFrame>() {
        // Each frame, with the frame that refuses it if the connection lacks the role.
        let cases = match kind.as_str() {
            "hello" => continue,
            "authenticate" => {
                // An anonymous connection cannot take on a subject, whether or not the token is valid.
                let mut socket = Socket::open(url, None);
                socket.read_frame("welcome");
                socket.send(json!({"authenticate": {"token": token.unwrap_or_default()}}));
                socket.expect_error("closed", if is_token_valid { "invalid_token" } else { expected_code });
                vec![(json!({"authenticate": {"token": ""}}), None)]
            }
            "query" => vec![(json!({"query": {"id": 1, "name": "scanJobs"}}), Some("reply"))],
            "mutate" => ADMIN_PROCEDURES
                .map(|name| (create_mutation(&welcome, name, json!({})), Some("reply")))
                .into(),
            "join" => vec![
                (json!({"join": {"id": 1, "rooms": ["zone:1"]}}), Some("reply")),
                (
                    json!({"join": {"id": 1, "rooms": ["ticks"], "query": {"name": "scanJobs"}}}),
                    Some("reply"),
                ),
            ],
            "resume" => {
                vec![(json!({"resume": {"id": 1, "rooms": ["zone:1"], "cursor": cursor}}), Some("left"))]
            }
            "leave" => vec![(json!({"leave": {"rooms": ["zone:1"]}}), None)],
            "watch" => ADMIN_QUERIES
                .map(|name| (json!({"watch": {"id": 1, "name": name}}), Some("unwatched")))
                .into(),
            "unwatch" => vec![(json!({"unwatch": {"id": 1}}), None)],
            "ping" => vec![(json!({"ping": {}}), None)],
            "stay" => vec![(json!({"stay": {}}), None)],
            _ => panic!("the frame {kind} is not covered"),
        };
        for (frame, refusal_kind) in cases {
            let mut socket = Socket::connect_from(url, None).unwrap();
            socket.send(frame.clone());
            socket.expect_error("closed", "malformed_request");

            let mut socket = Socket::open(url, token);
            socket.send(frame);
            if !is_token_valid {
                socket.expect_error("closed", expected_code);
            } else if let Some(refusal_kind) = refusal_kind {
                socket.read_frame("welcome");
                socket.expect_error(refusal_kind, expected_code);
            }
        }
    }
}

#[test]
fn nothing_gets_through_without_the_right_token_and_no_log_holds_one() {
    let mut cluster = start_cluster_with_flags(1, &[]);
    cluster.nodes_mut()[0].environment.push(("CURLEW_LOG".into(), "trace".into()));
    cluster.nodes_mut()[0].restart().unwrap();
    cluster.wait_until_ready().unwrap();
    let (_gateway, gateway_url) = start_restricted_gateway(&cluster);
    let admin = create_caller(&cluster, "root", "admin");
    admin.call("createJob", json!({"zone": 1, "code": PRIVATE_TEXT}));
    let tokens = list_refused_tokens(&cluster);
    for url in [&cluster.urls()[0], &gateway_url] {
        for (token, expected_code) in &tokens {
            check_http_endpoints(url, token.as_deref(), expected_code);
        }
    }
    assert_eq!(admin.call("scanJobs", "{}"), json!([1]));
    let node_log = std::fs::read_to_string(cluster.nodes()[0].log_file()).unwrap();
    let logs = node_log + &cluster.run_admin_command(["log"]).unwrap();
    for text in tokens.into_iter().filter_map(|(token, _)| token).chain([read_secret(&cluster).expose_text()])
    {
        assert!(!logs.contains(&text));
    }
}

#[test]
fn another_subjects_session_or_idempotency_key_reveals_nothing() {
    let cluster = start_cluster_with_flags(1, &[]);
    let (url, secret) = (&cluster.urls()[0], read_secret(&cluster));
    let welcome = Socket::open(url, None).read_frame("welcome");
    let mutation = create_mutation(&welcome, "increment", json!({"name": "session"}));
    for (subject, expected_count) in [(Some("ann"), 1), (Some("bob"), 2), (None, 3), (Some("ann"), 1)] {
        let token = subject.map(|subject| mint_token(&secret, subject, "driver"));
        let caller = Caller::new(url).with_token(token.as_deref());
        assert_eq!(
            caller.send_with_headers("increment", "{}", &[("Idempotency-Key", "key")]).body["result"],
            expected_count
        );
        let mut socket = Socket::open(url, token.as_deref());
        socket.send(mutation.clone());
        socket.read_frame("welcome");
        assert_eq!(socket.read_frame("reply")["result"], expected_count);
    }
}

#[test]
fn only_allowed_origins_reach_any_endpoint() {
    let cluster = start_cluster_with_flags(1, &["--allow-origin=https://app.example"]);
    let (url, client) = (&cluster.urls()[0], create_http_client());
    for (origin, is_allowed) in
        [("https://app.example", true), (url, true), ("https://other.example", false), ("null", false)]
    {
        for (method, path) in [
            (Method::OPTIONS, "call/increment"),
            (Method::POST, "call/increment"),
            (Method::GET, "events?room=ticks"),
            (Method::GET, "watch/getCount"),
        ] {
            let response =
                client.request(method, format!("{url}/v1/{path}")).header("Origin", origin).send().unwrap();
            let is_readable = response
                .headers()
                .get("Access-Control-Allow-Origin")
                .is_some_and(|value| value == origin || value == "*");
            assert_eq!(
                (response.status().is_success(), is_readable),
                (is_allowed, is_allowed),
                "{origin} {path}"
            );
        }
        assert_eq!(Socket::connect_from(url, Some(origin)).err(), (!is_allowed).then_some(403));
    }
    assert_eq!(Caller::new(url).call("getCount", "{}"), 2);
}

#[test]
fn a_preflight_allows_the_requested_headers_only_for_an_allowed_origin() {
    const HEADER_NAMES: &str = "authorization,baggage,traceparent,tracestate,x-signature";
    let cluster = start_cluster_with_flags(1, &["--allow-origin=https://app.example"]);
    for (origin, expected) in [("https://app.example", Some(HEADER_NAMES)), ("https://other.example", None)] {
        let request =
            create_http_client().request(Method::OPTIONS, format!("{}/v1/call/increment", cluster.urls()[0]));
        let response = request
            .header("Origin", origin)
            .header("Access-Control-Request-Headers", HEADER_NAMES)
            .send()
            .unwrap();
        let allowed_names = response.headers().get("Access-Control-Allow-Headers");
        assert_eq!(allowed_names.map(|names| names.to_str().unwrap()), expected, "{origin}");
    }
}

#[test]
fn a_node_without_the_secret_cannot_join() {
    let mut cluster = start_cluster_with_flags(3, &[]);
    let (caller, other_cluster) = (Caller::new(&cluster.urls()[0]), start_empty_cluster(1));
    let other_file = other_cluster.secret_file();
    cluster.nodes_mut()[2].kill().unwrap();
    caller.send_with_headers("increment", "{}", &[("Idempotency-Key", "key")]);
    let peers: Vec<_> =
        (0..3).map(|index| format!("n{}={}", index + 1, cluster.peer_address(index))).collect();
    let mut command = cluster.create_command();
    command.args([
        "node",
        "--name=n3",
        "--listen=127.0.0.1:0",
        "--peer-listen=127.0.0.1:0",
        "--peers",
        &peers.join(","),
    ]);
    command.arg("--data-dir").arg(cluster.data_directory(2)).arg("--secret-file").arg(other_file);
    let impostor = BackgroundCommand::spawn(&mut command);
    let impostor_url = format!("http://{}", impostor.wait_for_notice("listening for clients address="));
    impostor.wait_for_notice("authentication failed");
    let response = create_http_client().post(format!("{impostor_url}/v1/call/getCount")).send().unwrap();
    assert_eq!(response.status(), 503);
    assert_eq!(caller.call("getCount", "{}"), 1);
}

#[test]
fn only_an_admin_sees_peer_addresses() {
    let mut cluster = start_cluster_with_flags(1, &[]);
    cluster.add_gateway(Vec::new()).unwrap();
    cluster.wait_until_ready().unwrap();
    let (_gateway, restricted_url) = start_restricted_gateway(&cluster);
    let (secret, address) = (read_secret(&cluster), cluster.peer_address(0).to_string());
    let [user_token, admin_token] = ["driver", "admin"].map(|role| mint_token(&secret, role, role));
    let read_text = |url: &str, path: &str, token: &str| {
        let request = create_http_client().get(format!("{url}{path}"));
        let response = if token.is_empty() { request } else { request.bearer_auth(token) }.send().unwrap();
        assert!(path != "/v1/status" || response.status() == 200);
        response.text().unwrap()
    };
    let urls = [cluster.urls().remove(0), cluster.gateways()[0].url(), restricted_url];
    for url in &urls[..2] {
        wait_until("an admin sees the address", || {
            let text = read_text(url, "/v1/status", &admin_token);
            text.contains(&address) && text.contains(&urls[0])
        });
    }
    for has_node in [true, false] {
        for url in &urls[usize::from(!has_node)..] {
            for (path, token) in PUBLIC_PATHS
                .map(|path| (path, ""))
                .into_iter()
                .chain([("/v1/status", &*user_token), ("/v1/status", "invalid")])
            {
                let text = read_text(url, path, token);
                assert!(!text.contains(&address) && !text.contains(&urls[0]), "{url}{path}");
            }
        }
        cluster.nodes_mut()[0].kill().unwrap();
    }
}

#[test]
fn a_followed_log_without_new_records_ends_when_its_client_leaves() {
    use std::io::{Read, Write};

    let cluster = start_empty_cluster(1);
    let token = mint_token(&read_secret(&cluster), "root", "admin");
    let mut stream = TcpStream::connect(cluster.urls()[0].trim_start_matches("http://")).unwrap();
    stream.set_read_timeout(Some(TIMEOUT)).unwrap();
    write!(stream, "GET /v1/log?follow HTTP/1.1\r\nHost: test\r\nAuthorization: Bearer {token}\r\n\r\n")
        .unwrap();
    let mut status_line = [0; 12];
    stream.read_exact(&mut status_line).unwrap();
    assert_eq!(&status_line, b"HTTP/1.1 200");
    stream.shutdown(std::net::Shutdown::Write).unwrap();
    stream.read_to_end(&mut Vec::new()).expect("the gateway closes the connection");
}
