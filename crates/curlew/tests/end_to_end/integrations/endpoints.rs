//! Requests to an application's endpoints.

use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use base64::prelude::{BASE64_STANDARD, Engine};
use reqwest::blocking::Response;
use ring::hmac;

use super::*;
use crate::deploys::deploy_source;
use crate::security::start_restricted_gateway;

fn send_request(url: &str, target: &str, key: &str, body: &[u8]) -> Response {
    let signature =
        BASE64_STANDARD.encode(hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, key.as_bytes()), body));
    create_http_client()
        .post(format!("{url}/v1/http{target}"))
        .header("X-Signature", signature)
        .body(body.to_vec())
        .send()
        .unwrap()
}

#[test]
fn an_endpoint_gets_the_raw_request_and_answers_after_its_commit() {
    let (cluster, admin) = start_application(3, &[]);
    let (_gateway, gateway_url) = start_restricted_gateway(&cluster);
    let body = Vec::from_iter((0..300_000).map(|index| index as u8));
    for (index, url) in cluster.urls().iter().chain([&gateway_url]).enumerate() {
        let response = send_request(url, "/echo/a%2Fb?value=c+d", KEY, &body);
        let headers = ["x-value", "content-type", "content-security-policy", "x-content-type-options"];
        assert_eq!(response.status(), 201);
        assert_eq!(
            headers.map(|name| response.headers()[name].clone()),
            ["c d", "text/plain; charset=utf-8", "sandbox", "nosniff"]
        );
        assert_eq!(response.bytes().unwrap(), body);
        assert_eq!(list_notes(&admin, "echo"), vec!["a/b"; index + 1]);
    }
}

#[test]
fn a_response_header_that_is_not_ascii_is_sent_as_utf8() {
    let (cluster, _) = start_application(1, &[]);
    let response = send_request(&cluster.urls()[0], "/echo/a?value=Troms%C3%B8%F0%9F%9A%9A", KEY, b"");
    assert_eq!(response.status(), 201);
    assert_eq!(response.headers()["x-value"].as_bytes(), "Tromsø🚚".as_bytes());
}

#[test]
fn a_refused_or_failed_request_changes_nothing() {
    let (cluster, admin) = start_application(1, &[]);
    let url = &cluster.urls()[0];
    let get_status = |target, key| send_request(url, target, key, b"body").status();
    assert_eq!(
        [("/echo/a", "other"), ("/echo/", KEY), ("/echo/a/b", KEY), ("/echo/%ff", KEY)]
            .map(|(target, key)| get_status(target, key)),
        [401, 404, 404, 400]
    );
    assert_eq!(create_http_client().get(format!("{url}/v1/http/echo/a")).send().unwrap().status(), 404);
    for name in [
        "echo.handler",
        "echo.verify",
        "send.request",
        "send.handler",
        "driverPresence.onOnline",
        "$verifyRequest",
        "$listEndpoints",
        "$setPresence",
        "$claimAttempts",
    ] {
        for caller in [&admin, &admin.with_token(None)] {
            caller.send(name, json!({ "data": "" })).expect_error(404, "unknown_procedure", "not_executed");
        }
    }
    for line in run_command(&cluster, &["log"]).lines() {
        assert!(line.contains(r#""procedure":null"#) || line.contains(r#""procedure":"$"#), "{line}");
    }
    assert_eq!(get_status("/echo/literal", "other"), 200);
    assert_eq!(get_status("/echo/a?value=%0d%0aSet-Cookie:x", KEY), 422);
    for (flag, status) in [("echo", 422), ("closed", 401)] {
        admin.call("toggleFlag", json!({ "name": flag }));
        assert_eq!(get_status("/echo/a", KEY), status);
    }
    run_command(&cluster, &["pause", "echo"]);
    assert_eq!(get_status("/echo/a", KEY), 423);
    assert!(list_notes(&admin, "echo").is_empty());
}

#[test]
fn an_overloaded_endpoint_gets_no_request_to_another_refused() {
    const SOURCE: &str = r#"
        import { endpoint } from "@curlew/server";
        const verify = () => Array.from({ length: 100_000 }, (_, index) => String(index)).includes("");
        export const slow = endpoint({ method: "POST", path: "/slow/:id", verify, handler() {} });
        export const idle = endpoint({ method: "POST", path: "/idle", verify: () => true, handler() {} });"#;
    const PROBE_COUNT: usize = 100;
    let mut cluster = prepare_cluster(1, "", &["--query-threads=2"]);
    cluster.start_all().unwrap();
    deploy_source(&cluster, SOURCE, &[]).unwrap();
    let (client, url) = (create_http_client(), &cluster.urls()[0]);
    let is_refused = |path: &str| {
        let response = client.post(format!("{url}/v1/http/{path}")).send();
        std::thread::sleep(Duration::from_millis(20));
        response.is_ok_and(|response| response.status() == 429)
    };
    let (is_overloaded, probe_count, refusal_count) =
        (AtomicBool::new(false), AtomicUsize::new(0), AtomicUsize::new(0));
    let deadline = Instant::now() + TIMEOUT;
    let is_running = || probe_count.load(Ordering::Relaxed) < PROBE_COUNT && Instant::now() < deadline;
    std::thread::scope(|scope| {
        for _ in 0..150 {
            scope.spawn(|| {
                while is_running() {
                    is_overloaded
                        .fetch_or(is_refused(&format!("slow/{}", rand::random::<u32>())), Ordering::Relaxed);
                }
            });
        }
        for _ in 0..4 {
            scope.spawn(|| {
                while is_running() {
                    refusal_count.fetch_add(is_refused("idle").into(), Ordering::Relaxed);
                    probe_count.fetch_add(is_overloaded.load(Ordering::Relaxed).into(), Ordering::Relaxed);
                }
            });
        }
    });
    assert!(is_overloaded.into_inner());
    assert_eq!(refusal_count.into_inner(), 0);
}

#[test]
fn a_request_reaches_its_endpoint_right_after_a_deploy_changes_the_routes() {
    let cluster = start_empty_cluster(1);
    for (name, path) in [("first", "a"), ("renamed", "a"), ("renamed", "b")] {
        let source = format!(
            r#"import {{ endpoint }} from "@curlew/server";
            export const {name} = endpoint({{ method: "POST", path: "/{path}", verify: () => true, handler() {{}} }});"#
        );
        deploy_source(&cluster, &source, &[]).unwrap();
        for target in ["a", "b"] {
            let status = send_request(&cluster.urls()[0], &format!("/{target}"), KEY, b"").status();
            assert!(
                if target == path { status.is_success() } else { status == 404 },
                "{name} {target}: {status}"
            );
        }
    }
}
