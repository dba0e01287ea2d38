//! `HttpClient` against scripted HTTP servers.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use curlew_client::{CallOptions, Endpoints, HttpClient, HttpError, Reply};
use curlew_launcher::ReservedPort;
use curlew_protocol::Encoding;
use curlew_protocol::admin::AdminRequest;
use curlew_protocol::http::{CallResponse, ClockReading, SentTimeRefusal};
use curlew_types::{CallError, Cursor, Epoch, ErrorOutcome, Payload, Seq, SystemCode};
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};

use crate::bind_listener;

#[derive(Clone, Copy)]
enum Behaviour {
    Succeed,
    Refuse(SystemCode),
    /// Answers with the code as the stored outcome.
    Store(SystemCode),
    /// Refuses with `overloaded` and this `retryAfterMs`, and with the outcome `unknown` of a call with a key.
    Shed(u64),
    /// Answers with status 401 and the outcome `unknown`.
    RefuseRetry,
    /// Has a clock that is ahead by these milliseconds, and succeeds if the send time is within a minute of it.
    CheckSentTime(i64),
    DropConnection,
    /// Answers nothing, like a paused process.
    Freeze,
}

fn read_clock_ms(offset_ms: i64) -> u64 {
    ClockReading::now().get_unix_time_ms().saturating_add_signed(offset_ms)
}

fn format_response(behaviour: Behaviour) -> Vec<u8> {
    let cursor = Some(Cursor::end_of(Epoch(1), Seq(5)));
    let (result, cursor) = match behaviour {
        Behaviour::Succeed => (Ok(Payload::NULL), cursor),
        Behaviour::Refuse(code) => (Err(CallError::system(code, "scripted")), None),
        Behaviour::Store(code) => (Err(CallError::system(code, "scripted")), cursor),
        Behaviour::Shed(retry_after_ms) => {
            let data = Payload::from_value(&serde_json::json!({ "retryAfterMs": retry_after_ms })).ok();
            let outcome = ErrorOutcome::Unknown;
            (Err(CallError { data, outcome, ..CallError::system(SystemCode::Overloaded, "scripted") }), None)
        }
        Behaviour::RefuseRetry => {
            (Err(CallError::system(SystemCode::TokenExpired, "scripted").into_unknown()), None)
        }
        Behaviour::CheckSentTime(offset_ms) => {
            let data =
                Payload::from_value(&SentTimeRefusal { gateway_time_ms: read_clock_ms(offset_ms) }).ok();
            (Err(CallError { data, ..CallError::system(SystemCode::Unavailable, "scripted") }), None)
        }
        Behaviour::DropConnection | Behaviour::Freeze => return Vec::new(),
    };
    let status = result.as_ref().map_or_else(CallError::http_status, |_| 200);
    let mut response = format!("HTTP/1.1 {status} Scripted\r\nconnection: close\r\n\r\n").into_bytes();
    Encoding::Json.encode(&CallResponse::new(result, cursor, false), &mut response).unwrap();
    response
}

/// Starts one server for each behaviour. Returns their client, and the requests that they get.
async fn start_servers(behaviours: &[Behaviour]) -> (HttpClient, Arc<Mutex<Vec<String>>>) {
    let (mut urls, requests) = (Vec::new(), Arc::new(Mutex::new(Vec::new())));
    for &behaviour in behaviours {
        let ((listener, url), requests) = (bind_listener("http").await, requests.clone());
        urls.push(url);
        tokio::spawn(async move {
            while let Ok((stream, _)) = listener.accept().await {
                let (mut stream, mut request) = (BufReader::new(stream), Vec::new());
                if let Behaviour::Freeze = behaviour {
                    return std::future::pending().await;
                }
                if stream.fill_buf().await.unwrap().starts_with(b"GET /v1/status") {
                    stream
                        .write_all(&format_response(Behaviour::Refuse(SystemCode::Unavailable)))
                        .await
                        .unwrap();
                    continue;
                }
                stream.read_until(b'}', &mut request).await.unwrap();
                let lines = str::from_utf8(&request).unwrap().lines();
                let sent_ms =
                    lines.clone().find_map(|line| line.strip_prefix("curlew-sent-ms: ")?.parse().ok());
                let behaviour = match behaviour {
                    Behaviour::CheckSentTime(offset_ms)
                        if read_clock_ms(offset_ms).abs_diff(sent_ms.unwrap()) < 60_000 =>
                    {
                        Behaviour::Succeed
                    }
                    _ => behaviour,
                };
                let lines =
                    lines.filter(|line| !line.starts_with("host:") && !line.starts_with("curlew-sent-ms:"));
                requests.lock().unwrap().push(lines.collect::<Vec<_>>().join("\n"));
                stream.write_all(&format_response(behaviour)).await.unwrap();
            }
        });
    }
    (HttpClient::new(Endpoints::parse(urls).unwrap(), Some("secret")).unwrap(), requests)
}

async fn call_procedure(behaviours: &[Behaviour]) -> (Reply, Vec<String>) {
    let (client, requests) = start_servers(behaviours).await;
    let reply = client.call("a/b", &Payload::EMPTY_OBJECT, &CallOptions::default()).await.unwrap();
    (reply, requests.lock().unwrap().clone())
}

#[tokio::test]
async fn call_is_retried_on_other_nodes_with_one_key() {
    let behaviours =
        [Behaviour::DropConnection, Behaviour::Refuse(SystemCode::Unavailable), Behaviour::Succeed];
    let (reply, requests) = call_procedure(&behaviours).await;
    assert_eq!(reply.seq(), Some(Seq(5)));
    // The first attempt may still run when the others are sent.
    let retry = requests[0].replace("curlew-only-attempt: true\n", "");
    assert_ne!(retry, requests[0]);
    assert_eq!(requests[1..], [retry.as_str(); 2]);
    for expected in ["POST /v1/call/a%2Fb ", "idempotency-key: ", "authorization: Bearer secret"] {
        assert!(requests[0].contains(expected), "{expected} is not in {}", requests[0]);
    }
}

#[tokio::test]
async fn refusal_after_a_lost_response_is_unknown_unless_it_is_stored() {
    let (lost, code) = (Behaviour::DropConnection, SystemCode::AccessDenied);
    for (behaviours, expected) in [
        ([Behaviour::Refuse(SystemCode::Overloaded), Behaviour::Refuse(code)], ErrorOutcome::NotExecuted),
        ([lost, Behaviour::Refuse(code)], ErrorOutcome::Unknown),
        ([Behaviour::RefuseRetry, Behaviour::Refuse(code)], ErrorOutcome::Unknown),
        ([lost, Behaviour::Store(code)], ErrorOutcome::NotExecuted),
    ] {
        assert_eq!(call_procedure(&behaviours).await.0.result.unwrap_err().outcome, expected);
    }
}

#[tokio::test]
async fn retry_hint_is_honoured_within_the_budget() {
    let start = std::time::Instant::now();
    let (reply, requests) =
        call_procedure(&[Behaviour::Shed(300), Behaviour::Shed(4_800), Behaviour::Succeed]).await;
    assert!(start.elapsed() >= Duration::from_millis(300));
    assert_eq!((reply.result.unwrap_err().system_code(), requests.len()), (Some(SystemCode::Overloaded), 2));
}

#[tokio::test]
async fn overload_is_not_executed_only_if_the_client_made_the_key() {
    let (client, _) = start_servers(&[Behaviour::Shed(6_000)]).await;
    for (key, expected) in
        [(None, ErrorOutcome::NotExecuted), (Some("key".to_owned()), ErrorOutcome::Unknown)]
    {
        let options = CallOptions { idempotency_key: key, after: None };
        let reply = client.call("add", &Payload::EMPTY_OBJECT, &options).await.unwrap();
        assert_eq!(reply.result.unwrap_err().outcome, expected);
    }
}

#[tokio::test]
async fn clock_skew_costs_one_attempt_even_after_a_lost_response() {
    for offset_ms in [-3_600_000, 3_600_000] {
        let servers = [Behaviour::CheckSentTime(offset_ms), Behaviour::CheckSentTime(-offset_ms)];
        let (reply, requests) = call_procedure(&[Behaviour::DropConnection, servers[0], servers[1]]).await;
        assert_eq!((reply.result, requests.len()), (Ok(Payload::NULL), 3));
        let (client, requests) = start_servers(&servers).await;
        for _ in 0..2 {
            client
                .send_admin::<serde_json::Value>(&AdminRequest::Recover {
                    lost: Vec::new(),
                    from: None,
                    skip_damaged: false,
                    latest_copies: false,
                })
                .await
                .unwrap();
        }
        assert_eq!(requests.lock().unwrap().len(), 3);
    }
}

/// With a clock that is ahead, a delayed command would look new. So the first attempt must be one that no gateway runs.
#[tokio::test]
async fn command_can_run_only_with_a_time_that_its_gateway_has_reported() {
    let (client, requests) = start_servers(&[Behaviour::CheckSentTime(0); 2]).await;
    for (index, expected_request_count) in [(0, 2), (0, 1), (1, 2)] {
        client.select_endpoint(index);
        let request = AdminRequest::RemoveMember { name: "n2".into() };
        client.send_admin::<serde_json::Value>(&request).await.unwrap();
        assert_eq!(std::mem::take(&mut *requests.lock().unwrap()).len(), expected_request_count);
    }
}

#[tokio::test]
async fn no_attempt_is_sent_once_the_outcome_may_have_expired() {
    // The first call is too old from its start, and the second becomes so during its backoff.
    for (age_s, max_request_count) in [(300, 0), (299, 1)] {
        let (client, requests) = start_servers(&[Behaviour::Shed(1_200), Behaviour::Succeed]).await;
        // Only the wall clock advances while a machine is suspended.
        let mut retry_start = ClockReading::now();
        retry_start.wall -= Duration::from_secs(age_s);
        let options = CallOptions { idempotency_key: Some("key".to_owned()), after: None };
        let reply = client.with_retry_start(retry_start).call("add", &Payload::EMPTY_OBJECT, &options).await;
        assert_eq!(reply.unwrap().result.unwrap_err().outcome, ErrorOutcome::Unknown);
        assert!(requests.lock().unwrap().len() <= max_request_count);
    }
}

#[tokio::test]
async fn client_whose_clocks_stood_still_keeps_its_key_and_reports_its_expiry_as_unknown() {
    // The first gateway shares the client's clock. By the second attempt, the gateways' clocks have gained 11 minutes.
    let behaviours = [Behaviour::Refuse(SystemCode::OutcomeUnknown), Behaviour::CheckSentTime(660_000)];
    let (_, requests) = call_procedure(&behaviours).await;
    let retry = requests[0].replace("curlew-only-attempt: true\n", "");
    assert_eq!(requests[1..], [retry.as_str(); 2]);
    // A real cluster still has the fingerprint of that key.
    let (reply, requests) =
        call_procedure(&[behaviours[0], Behaviour::Refuse(SystemCode::CallExpired)]).await;
    assert_eq!((reply.result.unwrap_err().outcome, requests.len()), (ErrorOutcome::Unknown, 2));
}

#[tokio::test]
async fn large_deploy_is_retried_only_if_it_has_not_run() {
    let arguments = Payload::from_value(&serde_json::json!({ "code": "x".repeat(10 << 20) })).unwrap();
    for (behaviour, expected_request_count) in
        [(Behaviour::Refuse(SystemCode::Unavailable), 2), (Behaviour::DropConnection, 1)]
    {
        let (client, requests) = start_servers(&[behaviour, Behaviour::Succeed]).await;
        let reply = client.call("$deploy", &arguments, &CallOptions::default()).await;
        assert_eq!(requests.lock().unwrap().len(), expected_request_count);
        assert_eq!(reply.is_ok_and(|reply| reply.result.is_ok()), expected_request_count == 2);
    }
}

#[tokio::test]
async fn large_deploy_may_spend_its_remaining_retry_time_on_its_upload() {
    let arguments = Payload::from_value(&serde_json::json!({ "code": "x".repeat(5 << 20) })).unwrap();
    for (key, age_s, expected_minutes) in
        [(None, None, Some(5)), (Some("key"), Some(120), Some(3)), (Some("key"), None, None)]
    {
        let (mut client, requests) = start_servers(&[Behaviour::Succeed]).await;
        if let Some(age_s) = age_s {
            let mut retry_start = ClockReading::now();
            retry_start.wall -= Duration::from_secs(age_s);
            client = client.with_retry_start(retry_start);
        }
        let options = CallOptions { idempotency_key: key.map(str::to_owned), after: None };
        client.call("$deploy", &arguments, &options).await.unwrap().result.unwrap();
        let request = requests.lock().unwrap().remove(0);
        let upload_ms = request.lines().find_map(|line| line.strip_prefix("curlew-upload-ms: "));
        assert_eq!(upload_ms.map(|text| text.parse::<u64>().unwrap().div_ceil(60_000)), expected_minutes);
    }
}

#[tokio::test]
async fn admin_change_is_not_resent_after_a_lost_response() {
    let (client, requests) = start_servers(&[Behaviour::DropConnection, Behaviour::Succeed]).await;
    let result = client
        .send_admin::<serde_json::Value>(&AdminRequest::Recover {
            lost: Vec::new(),
            from: None,
            skip_damaged: false,
            latest_copies: false,
        })
        .await;
    assert!(matches!(result, Err(HttpError::NoResponse { .. })), "{result:?}");
    assert_eq!(requests.lock().unwrap().len(), 1);
    client.send_admin::<serde_json::Value>(&AdminRequest::Verify {}).await.unwrap();
}

#[tokio::test]
async fn admin_request_passes_over_a_frozen_endpoint() {
    let send_request = async |request| {
        let (client, requests) = start_servers(&[Behaviour::Freeze, Behaviour::Succeed]).await;
        client.with_timeout(Duration::from_secs(8)).send_admin::<serde_json::Value>(&request).await.unwrap();
        assert_eq!(requests.lock().unwrap().len(), 1);
    };
    tokio::join!(
        send_request(AdminRequest::ReadLog { from: None, epoch: None, tables: Vec::new() }),
        send_request(AdminRequest::Verify {}),
        send_request(AdminRequest::Recover {
            lost: Vec::new(),
            from: None,
            skip_damaged: false,
            latest_copies: false
        })
    );
}

#[tokio::test]
async fn call_to_a_stopped_cluster_is_unreachable() {
    let port = ReservedPort::reserve_any().unwrap();
    let client =
        HttpClient::new(Endpoints::parse([format!("http://{}", port.address())]).unwrap(), None).unwrap();
    let result = client.call("add", &Payload::EMPTY_OBJECT, &CallOptions::default()).await;
    assert!(matches!(result, Err(HttpError::Unreachable { .. })), "{result:?}");
}

#[tokio::test]
async fn slow_upload_and_download_outlast_the_timeout() {
    let (listener, url) = bind_listener("http").await;
    tokio::spawn(async move {
        let mut stream = BufReader::new(listener.accept().await.unwrap().0);
        // The time that the request's 100 KB take at 400 kbit/s.
        tokio::time::sleep(Duration::from_secs(2)).await;
        stream.read_until(b'}', &mut Vec::new()).await.unwrap();
        stream.write_all(&format_response(Behaviour::Succeed)).await.unwrap();
        for _ in 0..20 {
            tokio::time::sleep(Duration::from_millis(100)).await;
            stream.write_all(b" ").await.unwrap();
        }
    });
    let client = HttpClient::new(Endpoints::parse([url]).unwrap(), None).unwrap();
    let client = client.with_timeout(Duration::from_millis(1_500));
    let args = Payload::from_value(&serde_json::json!({ "text": "x".repeat(100_000) })).unwrap();
    assert_eq!(client.call("save", &args, &CallOptions::default()).await.unwrap().result, Ok(Payload::NULL));
}
