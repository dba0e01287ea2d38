//! Token refreshes and revocations, in simulated time.

use std::cell::RefCell;
use std::io::Write;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use base64::Engine;
use base64::prelude::BASE64_URL_SAFE_NO_PAD;
use curlew_gateway::core::Output;
use curlew_gateway::token::{Identity, read_unix_time_ms};
use curlew_gateway::{GatewayConfig, TokenAuthority, TokenVerifier, Topology};
use curlew_protocol::access::{AccessResponse, AccessVerdict};
use curlew_protocol::frame::{ClientFrame, ServerFrame};
use curlew_protocol::link::{Call, CallMode, LinkResponse};
use curlew_types::{Arguments, CallError, CallId, ClusterSecret, Dialect, Epoch, Payload, SessionId};
use rand::Rng;
use rand::seq::IndexedRandom;
use serde_json::json;

use crate::loopback::{HttpResponse, TestGateway, create_token};
use crate::model::{create_config, create_secret, mint_token, to_addresses};
use crate::simulation::{START_UNIX_TIME_MS, Simulation};

const HOUR: Duration = Duration::from_secs(3600);
const OLD_TIME_MS: u64 = START_UNIX_TIME_MS - 1_000;

/// Accepts every token as one of `ann` without roles, issued at the start of the simulation.
struct LoginService;

impl TokenAuthority for LoginService {
    fn verify_token(&self, _token: &str, now_ms: u64) -> Result<Identity, CallError> {
        Identity::from_claims(&json!({"sub": "ann", "iat_ms": START_UNIX_TIME_MS, "exp": u32::MAX}), now_ms)
    }

    fn get_generation(&self) -> u64 {
        0
    }
}

fn create_outside_token() -> String {
    format!("{}.e30.AA", BASE64_URL_SAFE_NO_PAD.encode(r#"{"alg":"RS256"}"#))
}

fn verify_outside_tokens(simulation: &mut Simulation) {
    while let Some((id, token)) = simulation.core.poll_token() {
        let result = LoginService.verify_token(&token, START_UNIX_TIME_MS);
        simulation.core.handle_token_result(simulation.now, id, result);
    }
}

fn create_simulation(seed: u64) -> Simulation {
    let tokens = TokenVerifier::new(create_secret(), Some(Arc::new(LoginService)));
    Simulation::new(GatewayConfig { tokens, ..create_config(Topology::Embedded) }, seed)
}

/// Starts a gateway whose client 0 has the feature `progress`, and is in `room`.
fn start_listener(token: String, room: &str) -> Simulation {
    let mut simulation = create_simulation(1);
    simulation.add_client(None);
    simulation.clients[0].features.progress = true;
    simulation.reconnect(0, Some(token));
    simulation.join(0, &[room]);
    assert_eq!(simulation.read_transcript(0, 10), ["joined 0"]);
    simulation
}

fn create_query(id: u64) -> ClientFrame {
    ClientFrame::Query { id, name: "readSeq".into(), args: Payload::EMPTY_OBJECT, after: None }
}

fn start_revoked_listener_with_backlog() -> Simulation {
    let mut simulation = start_listener(mint_token("ann", &[], OLD_TIME_MS, HOUR), "a");
    simulation.set_capacity(0, 1_001);
    for _ in 0..100 {
        simulation.cluster.commit(&["a"], &json!("x".repeat(300)));
    }
    simulation.run_for_ms(200);
    simulation.cluster.revoke_subject("ann", OLD_TIME_MS);
    simulation.run_for_ms(10);
    simulation
}

#[test]
fn revoked_listener_gets_its_backlog_from_inside_a_frame() {
    let mut simulation = start_revoked_listener_with_backlog();
    simulation.set_capacity(0, usize::MAX);
    let mut expected: Vec<_> = (1..=100).map(|seq| format!("a {seq}")).collect();
    expected.push("closed token_revoked".to_owned());
    assert_eq!(simulation.read_transcript(0, 10), expected);
}

#[test]
fn revoked_listener_that_never_reads_is_reset() {
    let mut simulation = start_revoked_listener_with_backlog();
    simulation.run_for_ms(31_000);
    assert!(simulation.clients[0].connection.is_none());
}

#[test]
fn frames_behind_a_refresh_do_not_run_on_a_revoked_connection() {
    let mut simulation = start_listener(mint_token("ann", &[], OLD_TIME_MS, HOUR), "a");
    simulation.cluster.nodes[0].is_busy = true;
    simulation.send(0, create_query(100));
    simulation.join(0, &["b"]);
    simulation.send(0, ClientFrame::Authenticate { token: create_outside_token() });
    for room in ["c", "private"] {
        let rooms = to_addresses(&[room]);
        let id = simulation.register_join(0, &rooms);
        simulation.send_bytes(0, &ClientFrame::Join { id, rooms, query: None, after: None });
    }
    simulation.cluster.revoke_subject("ann", OLD_TIME_MS);
    simulation.run_for_ms(10);
    verify_outside_tokens(&mut simulation);
    simulation.run_for_ms(10);
    assert!(simulation.get_streaming_link().unwrap().rooms.is_empty(), "a join has started");
    simulation.cluster.nodes[0].is_busy = false;
    assert_eq!(simulation.read_transcript(0, 10), ["result 1", "closed token_revoked"]);
}

#[test]
fn calls_wait_for_the_check_of_a_new_token_and_pings_do_not() {
    for (is_revoked, expected) in
        [(true, &["closed token_revoked"][..]), (false, &["authenticated", "result 1"])]
    {
        let mut simulation = start_listener(mint_token("ann", &[], START_UNIX_TIME_MS, HOUR), "a");
        simulation.cluster.nodes[0].is_busy = true;
        if is_revoked {
            simulation.cluster.revoke_subject("ann", OLD_TIME_MS);
            simulation.run_for_ms(10);
        }
        simulation
            .send(0, ClientFrame::Authenticate { token: mint_token("ann", &["admin"], OLD_TIME_MS, HOUR) });
        simulation.call_emit(0, "b");
        simulation.send(0, ClientFrame::Ping { id: None });
        simulation.run_for_ms(100);
        assert!(simulation.cluster.outcomes.is_empty(), "the call ran under an unchecked token");
        assert!(matches!(simulation.clients[0].frames[..], [ServerFrame::Heartbeat { .. }]));
        simulation.cluster.nodes[0].is_busy = false;
        assert_eq!(simulation.read_transcript(0, 10), expected);
    }
}

#[test]
fn revocation_of_a_token_that_awaits_its_check_closes_the_connection() {
    let mut simulation = start_listener(mint_token("ann", &[], START_UNIX_TIME_MS, HOUR), "a");
    simulation.cluster.nodes[0].is_busy = true;
    simulation.send(0, ClientFrame::Authenticate { token: mint_token("ann", &[], OLD_TIME_MS, HOUR) });
    simulation.cluster.revoke_subject("ann", OLD_TIME_MS);
    assert_eq!(simulation.read_transcript(0, 10), ["closed token_revoked"]);
}

#[test]
#[should_panic(expected = "known issue: a refresh holds a revoked listener's last event")]
fn a_listener_that_is_revoked_during_a_token_refresh_gets_its_last_event() {
    let mut simulation = start_listener(mint_token("ann", &[], OLD_TIME_MS, HOUR), "a");
    simulation.cluster.nodes[0].is_busy = true;
    simulation.send(0, ClientFrame::Authenticate { token: mint_token("ann", &[], OLD_TIME_MS, HOUR * 2) });
    simulation.cluster.commit(&["a"], &json!(null));
    simulation.cluster.revoke_subject("ann", OLD_TIME_MS);
    simulation.run_for_ms(10);
    simulation.cluster.nodes[0].is_busy = false;
    let transcript = simulation.read_transcript(0, 2_000);
    assert_eq!(transcript.last().unwrap(), "closed token_revoked");
    assert!(transcript.len() > 1, "known issue: a refresh holds a revoked listener's last event");
    assert_eq!(transcript, ["a 1", "closed token_revoked"]);
}

/// Revokes a listener of room `a` whose event 2 awaits an access check. The node's verdicts wait in the result until
/// [`deliver_verdicts`] is called.
fn revoke_held_listener(is_banned: bool) -> (Simulation, Rc<RefCell<Vec<LinkResponse>>>) {
    let mut simulation = start_listener(mint_token("ann", &[], OLD_TIME_MS, HOUR), "a");
    simulation.cluster.is_banned = is_banned;
    // A deploy makes every listener's access due for a check.
    let cursor = simulation.cluster.commit(&[], &json!(null));
    let reset = AccessResponse::Reset { through: cursor.position.seq, cursor, rules: Default::default() };
    for link in simulation.list_links(0) {
        simulation.core.handle_link_response(simulation.now, link, LinkResponse::Access(reset.clone()));
    }
    let verdicts = Rc::new(RefCell::new(Vec::new()));
    let queue = Rc::clone(&verdicts);
    simulation.map_response = Box::new(move |response| match response {
        LinkResponse::Access(_) => {
            queue.borrow_mut().push(response);
            Vec::new()
        }
        response => vec![response],
    });
    simulation.cluster.commit(&["a"], &json!(null));
    simulation.run_for_ms(10);
    simulation.cluster.revoke_subject("ann", OLD_TIME_MS);
    simulation.run_for_ms(10);
    (simulation, verdicts)
}

fn deliver_verdicts(simulation: &mut Simulation, verdicts: &RefCell<Vec<LinkResponse>>) {
    simulation.map_response = Box::new(|response| vec![response]);
    for verdict in verdicts.take() {
        for link in simulation.list_links(0) {
            simulation.core.handle_link_response(simulation.now, link, verdict.clone());
        }
    }
}

#[test]
fn a_revoked_listener_gets_the_last_event_that_awaits_an_access_check() {
    let (mut simulation, verdicts) = revoke_held_listener(false);
    deliver_verdicts(&mut simulation, &verdicts);
    assert_eq!(simulation.read_transcript(0, 100), ["a 2", "closed token_revoked"]);
}

#[test]
fn a_revoked_listener_that_awaits_a_verdict_gets_no_later_event_and_runs_no_request() {
    let (mut simulation, verdicts) = revoke_held_listener(false);
    simulation.cluster.commit(&["a"], &json!(null));
    simulation.run_for_ms(10);
    simulation.cluster.revoke_subject("ann", OLD_TIME_MS);
    simulation.send(0, create_query(100));
    simulation.call_emit(0, "a");
    simulation.join(0, &["b"]);
    simulation.send(0, ClientFrame::Authenticate { token: mint_token("ann", &[], START_UNIX_TIME_MS, HOUR) });
    assert_eq!(simulation.read_transcript(0, 100), [""; 0]);
    // The next check then allows every record so far.
    deliver_verdicts(&mut simulation, &verdicts);
    assert_eq!(simulation.read_transcript(0, 100), ["a 2", "closed token_revoked"]);
    assert!(simulation.cluster.outcomes.is_empty(), "a call ran on the revoked connection");
}

#[test]
fn a_revoked_listener_gets_no_held_event_that_its_rule_refuses() {
    let (mut simulation, verdicts) = revoke_held_listener(true);
    deliver_verdicts(&mut simulation, &verdicts);
    assert_eq!(simulation.read_transcript(0, 100), ["left a access_denied", "closed token_revoked"]);
}

#[test]
fn a_revoked_listener_closes_without_its_held_event_if_no_verdict_arrives_in_1_s() {
    let (mut simulation, _) = revoke_held_listener(false);
    assert_eq!(simulation.read_transcript(0, 900), [""; 0]);
    simulation.cluster.revoke_subject("ann", OLD_TIME_MS);
    assert_eq!(simulation.read_transcript(0, 110), ["closed token_revoked"]);
}

#[test]
fn unchecked_token_does_not_extend_the_connection() {
    let token = mint_token("ann", &["member"], START_UNIX_TIME_MS, Duration::from_secs(1));
    let mut simulation = start_listener(token, "private");
    simulation.cluster.nodes[0].is_busy = true;
    simulation.join(0, &[]);
    simulation.send(0, ClientFrame::Authenticate { token: mint_token("ann", &[], START_UNIX_TIME_MS, HOUR) });
    assert_eq!(simulation.read_transcript(0, 1_000), ["closed token_expired"]);
}

#[test]
fn connection_closes_once_its_secret_is_no_longer_accepted() {
    let (secret, new_secret) = (create_secret(), ClusterSecret::generate([8; 32]));
    let tokens = TokenVerifier::new(secret.clone(), None);
    let mut simulation = Simulation::new(GatewayConfig { tokens, ..create_config(Topology::Embedded) }, 1);
    simulation.add_client(Some(mint_token("ann", &[], START_UNIX_TIME_MS, HOUR)));
    simulation.add_client(None);
    simulation.run_for_ms(10);
    secret
        .replace(&format!("{}\naccept {}", new_secret.expose_text(), secret.expose_text()).parse().unwrap());
    assert!(simulation.read_transcript(0, 10).is_empty());
    secret.replace(&new_secret);
    assert_eq!(simulation.read_transcript(0, 10), ["closed token_expired"]);
    assert!(simulation.clients[1].connection.is_some());
}

#[test]
fn websocket_token_takes_effect_at_its_issue_time() {
    let mut simulation = create_simulation(1);
    simulation.add_client(Some(mint_token("ann", &[], START_UNIX_TIME_MS + 2_000, HOUR)));
    simulation.join(0, &["a"]);
    assert!(simulation.read_transcript(0, 1_990).is_empty());
    assert_eq!(simulation.read_transcript(0, 20), ["joined 0"]);
    simulation.reconnect(0, Some(mint_token("ann", &[], START_UNIX_TIME_MS + 60_000, HOUR)));
    assert_eq!(simulation.read_transcript(0, 10), ["unavailable unreachable"]);
}

#[test]
fn old_token_serves_calls_until_the_distant_issue_time_of_the_new_one() {
    let token = mint_token("ann", &["member"], START_UNIX_TIME_MS, Duration::from_secs(12));
    let mut simulation = start_listener(token, "private");
    let token = mint_token("ann", &[], START_UNIX_TIME_MS + 10_000, HOUR);
    simulation.send(0, ClientFrame::Authenticate { token });
    simulation.call_emit(0, "b");
    assert_eq!(simulation.read_transcript(0, 10), ["result 1"]);
    assert!(simulation.read_transcript(0, 9_900).is_empty());
    assert_eq!(simulation.read_transcript(0, 3_000), ["left private access_denied", "authenticated"]);
}

#[test]
fn fast_gateway_clock_does_not_activate_a_token_before_the_cluster_time_is_known() {
    let mut simulation = create_simulation_with_fast_clock(60_000);
    simulation.add_client(Some(mint_token("ann", &[], START_UNIX_TIME_MS + 60_000, HOUR)));
    simulation.join(0, &["a"]);
    simulation.add_client(Some(mint_token("bob", &[], OLD_TIME_MS, HOUR)));
    simulation.join(1, &["a"]);
    assert_eq!(simulation.read_transcript(0, 10), ["unavailable unreachable"]);
    assert_eq!(simulation.read_transcript(1, 0), ["joined 0"]);
}

#[test]
fn held_http_call_is_refused_if_its_token_is_ahead_of_the_first_cluster_time() {
    let mut simulation = create_simulation_with_fast_clock(60_000);
    for (number, issue_time_ms) in [(1, START_UNIX_TIME_MS + 60_000), (2, OLD_TIME_MS)] {
        let claims = json!({"sub": "ann", "iat_ms": issue_time_ms, "exp": u32::MAX});
        let auth = Identity::from_claims(&claims, START_UNIX_TIME_MS + 60_000).unwrap().auth;
        let arguments = Arguments { payload: Payload::EMPTY_OBJECT, dialect: Dialect::Json };
        let (call_id, epoch) = (CallId::Generated(number), Epoch::default());
        let mode = CallMode::Any { call_id, after: None, fingerprint: 0, epoch, sent_ms: 0 };
        simulation
            .core
            .start_call(simulation.now, Call { auth, name: "emit".into(), arguments, mode, refusal: None });
    }
    simulation.run_for_ms(100);
    assert_eq!(Vec::from_iter(simulation.cluster.outcomes.keys()), [&CallId::Generated(2)]);
    assert!(matches!(
        &simulation.http_replies[..],
        [Output::CallReply { result: Err(error), .. }, Output::CallReply { result: Ok(_), .. }]
            if error.http_status() == 503
    ));
}

#[test]
fn http_token_takes_effect_at_its_issue_time() {
    let gateway = TestGateway::start(|_| {});
    let send_call = |issue_time_ms| {
        let bearer = format!("Bearer {}", mint_token("ann", &[], issue_time_ms, HOUR));
        gateway.send_request("POST /v1/call/emit", &[("Authorization", &bearer)], b"{}").status
    };
    let issue_time_ms = read_unix_time_ms() + 500;
    assert_eq!(send_call(issue_time_ms), 200);
    assert!(read_unix_time_ms() >= issue_time_ms);
    assert_eq!([issue_time_ms + 200_000, issue_time_ms * 1_000].map(send_call), [503, 401]);
}

#[test]
fn refusal_of_an_early_token_names_the_cluster_time() {
    let gateway = TestGateway::start(|_| {});
    let issue_time_ms = read_unix_time_ms() + 600_000;
    let bearer = format!("Bearer {}", mint_token("ann", &[], issue_time_ms, HOUR));
    let (_, body) =
        gateway.send_request("POST /v1/call/emit", &[("Authorization", &bearer)], b"").into_json();
    let time_ms = body["error"]["data"]["timeMs"].as_u64().unwrap();
    assert!(time_ms.abs_diff(read_unix_time_ms()) < 60_000, "{body}");
}

#[test]
fn refresh_keeps_the_connection_if_the_issuers_lead_exceeds_the_old_tokens_lifetime() {
    for (lifetime_ms, lead_ms) in [(5_000, 10_000), (1_000, 2_500), (1_000, 14_000)] {
        let token = mint_token("ann", &[], START_UNIX_TIME_MS, Duration::from_millis(lifetime_ms));
        let mut simulation = start_listener(token, "a");
        let token = mint_token("ann", &[], START_UNIX_TIME_MS + lead_ms, HOUR);
        simulation.send(0, ClientFrame::Authenticate { token });
        assert!(simulation.read_transcript(0, lifetime_ms + 100).is_empty());
        // No token is valid now, so the call waits.
        simulation.call_emit(0, "b");
        assert!(simulation.read_transcript(0, lead_ms - lifetime_ms - 500).is_empty());
        let mut transcript = simulation.read_transcript(0, 1_000);
        transcript.sort();
        assert_eq!(transcript, ["authenticated", "result 1"], "{lead_ms}");
    }
}

/// Returns a simulation whose gateway's clock is `lead_ms` ahead of the cluster time.
fn create_simulation_with_fast_clock(lead_ms: u64) -> Simulation {
    let mut simulation = create_simulation(1);
    simulation.core.set_unix_time(Duration::ZERO, START_UNIX_TIME_MS + lead_ms);
    simulation
}

#[test]
fn fast_gateway_clock_does_not_activate_a_token_ahead_of_the_cluster_time() {
    let mut simulation = create_simulation_with_fast_clock(60_000);
    simulation.run_for_ms(10);
    simulation.add_client(Some(mint_token("ann", &[], START_UNIX_TIME_MS + 60_000, HOUR)));
    simulation.join(0, &["a"]);
    assert_eq!(simulation.read_transcript(0, 10), ["unavailable unreachable"]);
    simulation.run_for_ms(58_000);
    simulation.reconnect(0, Some(mint_token("ann", &[], START_UNIX_TIME_MS + 60_000, HOUR)));
    simulation.join(0, &["a"]);
    assert!(simulation.read_transcript(0, 1_900).is_empty());
    assert_eq!(simulation.read_transcript(0, 200), ["joined 0"]);
}

#[test]
fn admin_token_from_a_later_time_is_accepted_only_until_the_cluster_time_is_known() {
    let mut simulation = create_simulation(1);
    for expected in ["joined 0", "unavailable unreachable"] {
        let index =
            simulation.add_client(Some(mint_token("ann", &["admin"], START_UNIX_TIME_MS + 60_000, HOUR)));
        simulation.join(index, &["a"]);
        assert_eq!(simulation.read_transcript(index, 10), [expected]);
    }
}

#[test]
fn http_request_is_refused_if_its_key_is_removed_while_its_body_arrives() {
    for (path, body) in [("/v1/call/emit", "{}"), ("/v1/admin", r#"{"readLog":{"from":1}}"#)] {
        let secret = create_secret();
        let gateway = TestGateway::start(|config| config.tokens = TokenVerifier::new(secret.clone(), None));
        let (mut stream, token) = (gateway.connect(), create_token(&["admin"], HOUR));
        let headers = format!("Authorization: Bearer {token}\r\nContent-Length: {}", body.len());
        write!(stream, "POST {path} HTTP/1.1\r\nHost: test\r\nExpect: 100-continue\r\n{headers}\r\n\r\n")
            .unwrap();
        // The gateway asks for the body only once it has accepted the token.
        assert_eq!(HttpResponse::read(stream.try_clone().unwrap()).status, 100);
        secret.replace(&ClusterSecret::generate([8; 32]));
        stream.write_all(body.as_bytes()).unwrap();
        assert_eq!(HttpResponse::read(stream).status, 401, "{path}");
    }
}

/// Starts a listener of `private` whose socket is full, and whose join of `b` waits for the backlog.
fn start_member_with_waiting_join(token_ttl: Duration) -> Simulation {
    let mut simulation = start_listener(mint_token("ann", &["member"], OLD_TIME_MS, token_ttl), "private");
    simulation.set_capacity(0, 0);
    for _ in 0..100 {
        simulation.cluster.commit(&["private"], &json!("x".repeat(3_000)));
    }
    simulation.run_for_ms(100);
    simulation.join(0, &["b"]);
    simulation.run_for_ms(10);
    simulation
}

#[test]
fn refresh_and_later_calls_do_not_wait_for_the_backlog_ahead_of_a_join() {
    let mut simulation = start_member_with_waiting_join(Duration::from_secs(2));
    simulation
        .send(0, ClientFrame::Authenticate { token: mint_token("ann", &["member"], OLD_TIME_MS, HOUR) });
    simulation.call_emit(0, "c");
    simulation.run_for_ms(100);
    assert_eq!(simulation.cluster.outcomes.len(), 1, "the call has not run");
    simulation.run_for_ms(2_000);
    simulation.set_capacity(0, usize::MAX);
    let transcript = simulation.read_transcript(0, 100);
    assert_eq!(transcript[transcript.len() - 2..], ["joined 100", "authenticated"]);
}

#[test]
fn waiting_joins_deliver_no_event_that_follows_a_refresh_which_refuses_its_room() {
    let mut simulation = start_member_with_waiting_join(HOUR);
    simulation.join(0, &["c"]);
    for _ in 0..2 {
        simulation.send(0, ClientFrame::Authenticate { token: mint_token("ann", &[], OLD_TIME_MS, HOUR) });
        simulation.run_for_ms(10);
        simulation.cluster.commit(&["private"], &json!(null));
        simulation.run_for_ms(10);
    }
    simulation.max_link_delay_ms = 5;
    simulation.set_capacity(0, usize::MAX);
    let transcript = simulation.read_transcript(0, 200);
    let expected = [
        "private 100",
        "joined 100",
        "gap private HistoryExpired 101",
        "left private access_denied",
        "authenticated",
        "authenticated",
        "joined 102",
    ];
    assert_eq!(transcript[99..], expected);
}

/// No token has the role `member`.
#[test]
fn random_refreshes_revocations_and_stalls_never_open_a_private_room() {
    for seed in 0..200 {
        let mut simulation = create_simulation(seed);
        simulation.max_link_delay_ms = seed % 10;
        simulation.add_client(None);
        simulation.clients[0].features.progress = true;
        for _ in 0..300 {
            let time_ms = OLD_TIME_MS + simulation.now.as_millis() as u64 / 2;
            let room = *["a", "b", "private"].choose(&mut simulation.rng).unwrap();
            if simulation.clients[0].needs_connection() {
                simulation.reconnect(0, Some(mint_token("ann", &[], time_ms, HOUR)));
            }
            match simulation.rng.random_range(0..40) {
                0 => simulation.cluster.revoke_subject("ann", time_ms),
                1..=3 => simulation.send(0, ClientFrame::Authenticate { token: create_outside_token() }),
                4 => simulation
                    .send(0, ClientFrame::Authenticate { token: mint_token("ann", &[], time_ms, HOUR) }),
                5..=8 => verify_outside_tokens(&mut simulation),
                9..=14 => {
                    let rooms = to_addresses(&[room]);
                    let id = simulation.register_join(0, &rooms);
                    simulation.send_bytes(0, &ClientFrame::Join { id, rooms, query: None, after: None });
                }
                15..=19 => simulation.send_bytes(0, &create_query(u64::MAX >> 12)),
                20..=24 => {
                    let capacity_bytes = *[777, 20_001, usize::MAX].choose(&mut simulation.rng).unwrap();
                    simulation.set_capacity(0, capacity_bytes);
                }
                25..=27 => simulation.cluster.nodes[0].is_busy ^= true,
                28..=33 => _ = simulation.cluster.commit(&[room], &json!("x".repeat(15_000))),
                _ => simulation.run_for_ms(5),
            }
            assert!(!simulation.clients[0].rooms.contains("private"), "seed {seed}");
        }
    }
}

/// Starts a listener of the room `private`, whose token expires during the 30 s that its large query takes to arrive.
/// An event commits after that expiry.
fn upload_past_expiry() -> Simulation {
    let token = mint_token("ann", &["member"], START_UNIX_TIME_MS, Duration::from_secs(2));
    let mut simulation = start_listener(token, "private");
    let args = Payload::from_value(&json!({ "text": "x".repeat(150_000) })).unwrap();
    let query = ClientFrame::Query { id: 9, name: "readSeq".into(), args, after: None };
    for (index, part) in simulation.encode_message(0, &query).chunks_mut(5_000).enumerate() {
        simulation.send_encoded(0, part);
        if index == 5 {
            simulation.cluster.commit(&["private"], &json!(null));
        }
        assert_eq!(simulation.read_transcript(0, 1_000), [""; 0]);
    }
    simulation
}

#[test]
fn upload_that_outlasts_its_token_and_the_next_one_runs_under_a_third() {
    let mut simulation = upload_past_expiry();
    let create_refresh = |lifetime| ClientFrame::Authenticate {
        token: mint_token("ann", &["member"], START_UNIX_TIME_MS, lifetime),
    };
    simulation.send_bytes(0, &create_refresh(Duration::from_secs(4)));
    assert_eq!(simulation.read_transcript(0, 100), ["needs token"]);
    simulation.send_bytes(0, &create_refresh(HOUR));
    let mut transcript = simulation.read_transcript(0, 100);
    transcript.sort();
    assert_eq!(transcript, ["authenticated", "private 1", "result 1"]);
}

#[test]
fn upload_that_outlasts_its_token_gains_nothing_from_that_token() {
    assert_eq!(upload_past_expiry().read_transcript(0, 10_000), ["closed token_expired"]);

    let mut simulation = upload_past_expiry();
    let token = mint_token("ann", &[], START_UNIX_TIME_MS, HOUR);
    simulation.send_bytes(0, &ClientFrame::Authenticate { token });
    let mut transcript = simulation.read_transcript(0, 100);
    transcript.sort();
    assert_eq!(
        transcript,
        ["authenticated", "gap private HistoryExpired 1", "left private access_denied", "result 1"]
    );

    let mut simulation = upload_past_expiry();
    let token = mint_token("bob", &["member"], START_UNIX_TIME_MS, HOUR);
    simulation.send_bytes(0, &ClientFrame::Authenticate { token });
    assert_eq!(simulation.read_transcript(0, 100), ["closed invalid_token"]);
}

#[test]
fn refresh_that_loses_a_room_gives_a_gap_notice_for_earlier_events_that_the_stream_lacked() {
    let mut simulation = start_listener(mint_token("ann", &["member"], START_UNIX_TIME_MS, HOUR), "private");
    simulation.cluster.commit(&["private"], &json!(null));
    simulation.send(0, ClientFrame::Authenticate { token: mint_token("ann", &[], START_UNIX_TIME_MS, HOUR) });
    assert_eq!(
        simulation.read_transcript(0, 300),
        ["gap private HistoryExpired 1", "left private access_denied", "authenticated"]
    );
}

#[test]
fn refresh_that_loses_a_room_first_delivers_its_earlier_events() {
    let mut simulation = start_listener(mint_token("ann", &["member"], START_UNIX_TIME_MS, HOUR), "private");
    simulation.set_capacity(0, 0);
    for _ in 0..200 {
        simulation.cluster.commit(&["private"], &json!("x".repeat(1_000)));
    }
    simulation.run_for_ms(300);
    simulation.send(0, ClientFrame::Authenticate { token: mint_token("ann", &[], START_UNIX_TIME_MS, HOUR) });
    simulation.run_for_ms(100);
    simulation.cluster.commit(&["private"], &json!("after the refresh"));
    simulation.set_capacity(0, usize::MAX);
    let events = (1..=200).map(|seq| format!("private {seq}"));
    let expected =
        Vec::from_iter(events.chain(["left private access_denied", "authenticated"].map(String::from)));
    assert_eq!(simulation.read_transcript(0, 300), expected);
}

/// Returns a call of 1 KB: a mutation that the client sent at `first_sent_ms`, or without that a query.
fn create_small_call(simulation: &Simulation, id: u64, first_sent_ms: Option<u64>) -> ClientFrame {
    let args = Payload::from_value(&json!({ "room": "a", "text": "x".repeat(1_000) })).unwrap();
    let (session, epoch) = (SessionId(0), simulation.cluster.epoch);
    match first_sent_ms {
        Some(first_sent_ms) => ClientFrame::Mutate {
            id,
            name: "emit".into(),
            args,
            session,
            epoch,
            first_sent_ms,
            previous: 0,
            lowest: 1,
        },
        None => ClientFrame::Query { id, name: "readSeq".into(), args, after: None },
    }
}

/// Sends 60 calls that each arrive whole, over 30 s, and then a new token. Returns whether each call got `progress`.
fn run_whole_calls_before_token(mut simulation: Simulation, first_sent_ms: Option<u64>) -> bool {
    for id in 10..70 {
        simulation.send_bytes(0, &create_small_call(&simulation, id, first_sent_ms));
        simulation.run_for_ms(500);
        if !simulation.clients[0].frames.contains(&ServerFrame::Progress { needs_token: false }) {
            return false;
        }
        assert_eq!(simulation.read_transcript(0, 0), [""; 0]);
    }
    let token = mint_token("ann", &["member"], START_UNIX_TIME_MS, HOUR);
    simulation.send_bytes(0, &ClientFrame::Authenticate { token });
    assert_eq!(
        simulation.read_transcript(0, 100).iter().filter(|line| line.starts_with("result")).count(),
        61
    );
    true
}

#[test]
fn small_calls_between_an_upload_and_its_new_token_get_progress_and_run() {
    assert!(run_whole_calls_before_token(upload_past_expiry(), Some(START_UNIX_TIME_MS + 500)));

    // These were sent long after the expiry, behind a token that has expired in the queue.
    let mut simulation = upload_past_expiry();
    let token = mint_token("ann", &["member"], START_UNIX_TIME_MS, Duration::from_secs(4));
    simulation.send_bytes(0, &ClientFrame::Authenticate { token });
    assert_eq!(simulation.read_transcript(0, 100), ["needs token"]);
    assert!(run_whole_calls_before_token(simulation, Some(START_UNIX_TIME_MS + 25_000)));
}

#[test]
#[should_panic(expected = "known issue: small queries between an upload and its new token get no progress")]
fn small_queries_between_an_upload_and_its_new_token_get_progress_and_run() {
    assert!(
        run_whole_calls_before_token(upload_past_expiry(), None),
        "known issue: small queries between an upload and its new token get no progress"
    );
}

/// Sends 60 small calls without a pause, over more than 20 s.
fn send_backlog(simulation: &mut Simulation, first_sent_ms: Option<u64>) {
    let encode_call = |id| simulation.encode_message(0, &create_small_call(simulation, id, first_sent_ms));
    let mut backlog = Vec::from_iter((10..70).flat_map(encode_call));
    // The segments of a backlog do not end with its messages.
    for segment in backlog.chunks_mut(1_460) {
        simulation.run_for_ms(500);
        simulation.send_encoded(0, segment);
    }
}

#[test]
fn calls_that_fill_the_link_do_not_keep_a_connection_without_a_token_suspended() {
    // The upload ends after 30 s. These calls were sent over 10 s after that.
    let mut simulation = upload_past_expiry();
    send_backlog(&mut simulation, Some(START_UNIX_TIME_MS + 42_000));
    assert_eq!(simulation.read_transcript(0, 0), ["closed token_expired"]);
}

#[test]
fn a_token_may_be_as_late_behind_mutations_as_on_an_idle_connection() {
    // The provider answers long after the expiry, but within 10 s of the upload's end.
    for first_sent_ms in [13_000, 29_000, 39_000] {
        let mut simulation = upload_past_expiry();
        send_backlog(&mut simulation, Some(START_UNIX_TIME_MS + first_sent_ms));
        assert_eq!(simulation.read_transcript(0, 0), [""; 0], "sent after {first_sent_ms} ms");
    }
    assert!(run_whole_calls_before_token(upload_past_expiry(), Some(START_UNIX_TIME_MS + 29_000)));

    // More calls from before the expiry follow the upload, until 52 s.
    let mut simulation = upload_past_expiry();
    send_backlog(&mut simulation, Some(START_UNIX_TIME_MS));
    send_backlog(&mut simulation, Some(START_UNIX_TIME_MS + 55_000));
    assert_eq!(simulation.read_transcript(0, 0), [""; 0]);
    send_backlog(&mut simulation, Some(START_UNIX_TIME_MS + 66_000));
    assert_eq!(simulation.read_transcript(0, 0), ["closed token_expired"]);
}

#[test]
#[should_panic(
    expected = "known issue: queries that fill the link keep a connection without a token suspended"
)]
fn queries_that_fill_the_link_do_not_keep_a_connection_without_a_token_suspended() {
    let mut simulation = upload_past_expiry();
    (0..6).for_each(|_| send_backlog(&mut simulation, None));
    assert!(
        simulation.read_transcript(0, 0) == ["closed token_expired"],
        "known issue: queries that fill the link keep a connection without a token suspended"
    );
}

#[test]
fn a_backlog_of_small_calls_between_an_upload_and_its_new_token_gets_progress_and_runs() {
    // The last are from a client whose provider answered 9 s after the expiry.
    for first_sent_ms in [None, Some(START_UNIX_TIME_MS), Some(START_UNIX_TIME_MS + 11_000)] {
        let mut simulation = upload_past_expiry();
        send_backlog(&mut simulation, first_sent_ms);
        let is_progress = |frame: &&ServerFrame| **frame == ServerFrame::Progress { needs_token: false };
        assert!(simulation.clients[0].frames.iter().filter(is_progress).count() >= 40);
        assert_eq!(simulation.read_transcript(0, 0), [""; 0]);
        let token = mint_token("ann", &["member"], START_UNIX_TIME_MS, HOUR);
        simulation.send_bytes(0, &ClientFrame::Authenticate { token });
        let is_result =
            |line: &&String| *line == "result 1" || (first_sent_ms.is_some() && line.starts_with("result"));
        assert_eq!(simulation.read_transcript(0, 100).iter().filter(is_result).count(), 61);
    }
}

#[test]
fn a_suspension_grants_no_later_event_to_the_join_or_the_recheck_that_it_interrupts() {
    for is_join in [true, false] {
        let create_token = |roles, lifetime| mint_token("ann", roles, START_UNIX_TIME_MS, lifetime);
        let mut simulation = start_listener(create_token(&["member"], Duration::from_secs(2)), "private");
        if is_join {
            simulation.cluster.nodes[0].is_busy = true;
            simulation.join(0, &["b"]);
        } else {
            // The node loses its answer about the rooms, so the recheck is running at the expiry.
            let mut answer_count = 0;
            simulation.map_response = Box::new(move |response| {
                let is_authorization = matches!(response, LinkResponse::Authorized { .. });
                answer_count += usize::from(is_authorization);
                if is_authorization && answer_count == 2 { Vec::new() } else { vec![response] }
            });
            let token = create_token(&["member"], Duration::from_secs(2));
            simulation.send(0, ClientFrame::Authenticate { token });
            simulation.run_for_ms(10);
        }
        let args = Payload::from_value(&json!({ "text": "x".repeat(20_000) })).unwrap();
        let query = ClientFrame::Query { id: 9, name: "readSeq".into(), args, after: None };
        let mut message = simulation.encode_message(0, &query);
        simulation.send_encoded(0, &mut message[..10_000]);
        let expected: &[&str] = if is_join { &["error unavailable"] } else { &[] };
        assert_eq!(simulation.read_transcript(0, 2_500), expected);
        simulation.cluster.commit(&["private"], &json!(null));
        resume_node(&mut simulation);
        assert_eq!(simulation.read_transcript(0, 100), [""; 0]);
        simulation.send_encoded(0, &mut message[10_000..]);
        simulation.send_bytes(0, &ClientFrame::Authenticate { token: create_token(&[], HOUR) });
        let mut transcript = simulation.read_transcript(0, 100);
        transcript.sort();
        transcript.dedup();
        assert_eq!(
            transcript,
            ["authenticated", "gap private HistoryExpired 1", "left private access_denied", "result 1"]
        );
    }
}

#[test]
fn frequent_calls_do_not_keep_a_connection_without_a_token_suspended() {
    let mut simulation = upload_past_expiry();
    let args = Payload::from_value(&json!({ "text": "x".repeat(1_000) })).unwrap();
    for id in 10..30 {
        simulation.send_bytes(
            0,
            &ClientFrame::Query { id, name: "readSeq".into(), args: args.clone(), after: None },
        );
        simulation.run_for_ms(500);
    }
    // A client does not count the time between `progress` frames towards its calls' timeouts.
    assert!(!simulation.clients[0].frames.contains(&ServerFrame::Progress { needs_token: false }));
    assert_eq!(simulation.read_transcript(0, 0), ["closed token_expired"]);
}

#[test]
fn large_calls_do_not_keep_a_connection_without_a_token_suspended() {
    // Sends a call in two parts every 5 s, for two minutes or until the connection closes.
    let is_closed = |part_bytes: usize| {
        let mut simulation = upload_past_expiry();
        let args = Payload::from_value(&json!({ "text": "x".repeat(2 * part_bytes) })).unwrap();
        (10..34).any(|id| {
            let query = ClientFrame::Query { id, name: "readSeq".into(), args: args.clone(), after: None };
            let mut message = simulation.encode_message(0, &query);
            simulation.send_encoded(0, &mut message[..part_bytes]);
            simulation.run_for_ms(10);
            simulation.send_encoded(0, &mut message[part_bytes..]);
            let transcript = simulation.read_transcript(0, 4_990);
            assert!(transcript.is_empty() || transcript == ["closed token_expired"], "{transcript:?}");
            !transcript.is_empty()
        })
    };
    assert!(is_closed(1_000));
    assert!(is_closed(5_000));
}

#[test]
fn occasional_calls_do_not_keep_a_connection_without_a_token_suspended() {
    let mut simulation = upload_past_expiry();
    for id in 10..25 {
        simulation.send_bytes(0, &create_query(id));
        simulation.run_for_ms(1_000);
    }
    assert_eq!(simulation.read_transcript(0, 0), ["closed token_expired"]);
}

/// Returns whether the large query of a listener of `guarded` runs, although its token expires halfway through it.
/// `before_expiry` runs ahead of the upload, and `after_expiry` ahead of its second half.
fn is_upload_answered(before_expiry: fn(&mut Simulation), after_expiry: fn(&mut Simulation)) -> bool {
    let token = mint_token("ann", &[], START_UNIX_TIME_MS, Duration::from_secs(2));
    let mut simulation = start_listener(token, "guarded");
    before_expiry(&mut simulation);
    let args = Payload::from_value(&json!({ "text": "x".repeat(20_000) })).unwrap();
    let query = ClientFrame::Query { id: 9, name: "readSeq".into(), args, after: None };
    let mut message = simulation.encode_message(0, &query);
    simulation.send_encoded(0, &mut message[..10_000]);
    simulation.run_for_ms(2_500);
    after_expiry(&mut simulation);
    simulation.run_for_ms(100);
    if simulation.clients[0].needs_connection() {
        return false;
    }
    simulation.send_encoded(0, &mut message[10_000..]);
    let token = mint_token("ann", &[], START_UNIX_TIME_MS, HOUR);
    simulation.send_bytes(0, &ClientFrame::Authenticate { token });
    simulation.read_transcript(0, 100).iter().any(|line| line.starts_with("result"))
}

fn resume_node(simulation: &mut Simulation) {
    simulation.cluster.nodes[0].is_busy = false;
}

#[test]
fn upload_outlasts_a_token_that_expires_during_a_join() {
    assert!(is_upload_answered(|simulation| simulation.join(0, &["b"]), resume_node));
    let start_slow_join = |simulation: &mut Simulation| {
        simulation.cluster.nodes[0].is_busy = true;
        simulation.join(0, &["b"]);
    };
    assert!(is_upload_answered(start_slow_join, resume_node));
}

#[test]
fn upload_outlasts_a_token_that_expires_during_the_check_of_the_next() {
    let start_slow_check = |simulation: &mut Simulation| {
        simulation.cluster.nodes[0].is_busy = true;
        simulation
            .send(0, ClientFrame::Authenticate { token: mint_token("ann", &[], START_UNIX_TIME_MS, HOUR) });
    };
    assert!(is_upload_answered(start_slow_check, resume_node));
}

#[test]
fn upload_outlasts_its_token_on_a_credential_gateway_that_rechecks_access() {
    assert!(is_upload_answered(
        |_| {},
        |simulation| _ = simulation.cluster.commit(&["guarded"], &json!(null))
    ));
    // A node verifies the token of each check of such a gateway, and answers `Failed` for an expired one.
    let fail_next_check = |simulation: &mut Simulation| {
        let mut failure = Some(vec![AccessVerdict::Failed]);
        simulation.map_response = Box::new(move |mut response| {
            if let LinkResponse::Access(AccessResponse::Checked { verdicts, .. }) = &mut response
                && let Some(failure) = failure.take()
            {
                *verdicts = failure;
            }
            vec![response]
        });
        simulation.cluster.commit(&["guarded"], &json!(null));
    };
    assert!(is_upload_answered(|_| {}, fail_next_check));
}

#[test]
fn a_check_that_fails_during_a_suspension_gets_its_verdict_under_the_next_token() {
    for (is_banned, expected) in
        [(false, &["guarded 1"][..]), (true, &["gap guarded HistoryExpired 1", "left guarded access_denied"])]
    {
        let token = mint_token("ann", &[], START_UNIX_TIME_MS, Duration::from_secs(2));
        let mut simulation = start_listener(token, "guarded");
        let args = Payload::from_value(&json!({ "text": "x".repeat(20_000) })).unwrap();
        let mut message = simulation
            .encode_message(0, &ClientFrame::Query { id: 9, name: "readSeq".into(), args, after: None });
        simulation.send_encoded(0, &mut message[..10_000]);
        // The event precedes the expiry, and its check is pending until after it.
        simulation.cluster.commit(&["guarded"], &json!(null));
        for verdict in [AccessVerdict::Postponed, AccessVerdict::Failed] {
            simulation.map_response = Box::new(move |mut response| {
                if let LinkResponse::Access(AccessResponse::Checked { verdicts, .. }) = &mut response {
                    verdicts.fill(verdict.clone());
                }
                vec![response]
            });
            assert_eq!(simulation.read_transcript(0, 2_500), [""; 0]);
        }
        simulation.cluster.is_banned = is_banned;
        simulation.map_response = Box::new(|response| vec![response]);
        simulation.send_encoded(0, &mut message[10_000..]);
        let token = mint_token("ann", &[], START_UNIX_TIME_MS, HOUR);
        simulation.send_bytes(0, &ClientFrame::Authenticate { token });
        let mut transcript = simulation.read_transcript(0, 500);
        transcript.sort();
        assert_eq!(transcript, [&["authenticated"], expected, &["result 1"]].concat());
    }
}
