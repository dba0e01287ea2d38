//! A token expires by the later of the gateway's clock and the cluster time.

use std::sync::Arc;
use std::time::Duration;

use curlew_gateway::core::Output;
use curlew_gateway::delegation::{check_request, delegate_token};
use curlew_gateway::token::read_unix_time_ms;
use curlew_gateway::{TokenVerifier, Topology};
use curlew_protocol::admin::AdminRequest;
use curlew_protocol::frame::ClientFrame;
use curlew_protocol::link::{Call, CallMode, LinkRequest, LinkResponse};
use curlew_types::{Arguments, CallId, Dialect, Epoch, Payload, SystemCode};

use crate::loopback::{TestGateway, wait_until};
use crate::model::{create_config, mint_token};
use crate::simulation::{START_UNIX_TIME_MS, Simulation};

const HOUR_MS: u64 = 3_600_000;
const SLOW_TIME_MS: u64 = START_UNIX_TIME_MS - HOUR_MS;

fn mint_expiring_token(roles: &[&str], expires_ms: u64) -> String {
    mint_token("ann", roles, expires_ms - 3 * HOUR_MS, Duration::from_millis(3 * HOUR_MS))
}

fn create_slow_gateway() -> (Simulation, TokenVerifier) {
    let config = create_config(Topology::Embedded);
    let (tokens, mut simulation) = (config.tokens.clone(), Simulation::new(config, 1));
    simulation.core.set_unix_time(Duration::ZERO, SLOW_TIME_MS);
    (simulation, tokens)
}

fn set_cluster_lag(simulation: &mut Simulation, lag_ms: u64) {
    simulation.map_response = Box::new(move |mut response| {
        if let LinkResponse::Status(status) = &mut response {
            status.time_ms -= lag_ms;
        }
        vec![response]
    });
}

#[test]
fn hello_and_refresh_refuse_an_expired_token_before_and_after_the_first_status() {
    let (mut simulation, _) = create_slow_gateway();
    let token = mint_expiring_token(&[], START_UNIX_TIME_MS);
    for index in 0..2 {
        simulation.add_client(Some(token.clone()));
        simulation.call_emit(index, "a");
        assert_eq!(simulation.read_transcript(index, 10), ["closed token_expired"]);
    }
    simulation.add_client(Some(mint_expiring_token(&[], START_UNIX_TIME_MS + HOUR_MS)));
    simulation.send(2, ClientFrame::Authenticate { token });
    assert_eq!(simulation.read_transcript(2, 10), ["closed token_expired"]);
    assert!(simulation.cluster.outcomes.is_empty());
}

#[test]
fn listener_closes_at_its_expiry_by_whichever_time_is_later() {
    for (unix_time_ms, cluster_lag_ms) in [(SLOW_TIME_MS, 0), (START_UNIX_TIME_MS, HOUR_MS)] {
        let (mut simulation, _) = create_slow_gateway();
        simulation.core.set_unix_time(Duration::ZERO, unix_time_ms);
        set_cluster_lag(&mut simulation, cluster_lag_ms);
        simulation.add_client(Some(mint_expiring_token(&[], START_UNIX_TIME_MS + 1_000)));
        simulation.join(0, &["a"]);
        assert_eq!(simulation.read_transcript(0, 995), ["joined 0"]);
        assert_eq!(simulation.read_transcript(0, 10), ["closed token_expired"]);
    }
}

#[test]
fn listener_whose_gateway_and_cluster_are_both_slow_closes_when_cluster_time_recovers() {
    let (mut simulation, _) = create_slow_gateway();
    set_cluster_lag(&mut simulation, HOUR_MS);
    simulation.add_client(Some(mint_expiring_token(&[], START_UNIX_TIME_MS)));
    simulation.join(0, &["a"]);
    assert_eq!(simulation.read_transcript(0, 10), ["joined 0"]);
    set_cluster_lag(&mut simulation, 0);
    assert_eq!(simulation.read_transcript(0, 110), ["closed token_expired"]);
}

#[test]
fn requests_that_were_accepted_before_the_first_status_do_not_run_under_an_expired_token() {
    let (mut simulation, tokens) = create_slow_gateway();
    let auth =
        tokens.verify(&mint_expiring_token(&["admin"], START_UNIX_TIME_MS), SLOW_TIME_MS).unwrap().auth;
    simulation.core.start_admin_request(simulation.now, Arc::clone(&auth), AdminRequest::Verify {});
    simulation.core.start_revocation_check(simulation.now, Arc::clone(&auth));
    let arguments = Arguments { payload: Payload::EMPTY_OBJECT, dialect: Dialect::Json };
    let (call_id, epoch) = (CallId::Generated(1), Epoch::default());
    let mode = CallMode::Any { call_id, after: None, fingerprint: 0, epoch, sent_ms: 0 };
    simulation
        .core
        .start_call(simulation.now, Call { auth, name: "emit".into(), arguments, mode, refusal: None });
    simulation.run_for_ms(100);
    let mut codes = Vec::from_iter(simulation.http_replies.iter().map(|reply| match reply {
        Output::CallReply { result: Err(error), .. } | Output::AdminReply { result: Err(error), .. } => {
            &*error.code
        }
        _ => "ok",
    }));
    codes.sort_unstable();
    assert_eq!(codes, ["token_expired", "token_expired", "unavailable"]);
    assert!(simulation.cluster.outcomes.is_empty());
}

#[test]
fn node_refuses_a_delegated_token_by_cluster_time_even_right_after_its_clock_steps_back() {
    let (mut simulation, tokens) = create_slow_gateway();
    let token = mint_expiring_token(&[], START_UNIX_TIME_MS);
    let auth = delegate_token(&tokens, token.clone(), SLOW_TIME_MS).unwrap().auth;
    simulation.run_for_ms(10);
    for now_ms in [SLOW_TIME_MS + 10, SLOW_TIME_MS - HOUR_MS] {
        let error = delegate_token(&tokens, token.clone(), now_ms).unwrap_err();
        assert_eq!(error.system_code(), Some(SystemCode::TokenExpired));
        let mut request = LinkRequest::CheckRevocation { id: 1, auth: Arc::clone(&auth) };
        assert!(check_request(&tokens, &mut request, now_ms).is_err());
    }
}

#[test]
fn node_with_a_fast_clock_accepts_a_delegated_token_until_it_expires_by_cluster_time() {
    let ((mut simulation, tokens), fast_time_ms) = (create_slow_gateway(), START_UNIX_TIME_MS + HOUR_MS);
    simulation.core.set_unix_time(Duration::ZERO, fast_time_ms);
    simulation.run_for_ms(10);
    let token = mint_expiring_token(&[], START_UNIX_TIME_MS + HOUR_MS / 2);
    let auth = delegate_token(&tokens, token, fast_time_ms + 10).unwrap().auth;
    let is_accepted = |now_ms| {
        check_request(&tokens, &mut LinkRequest::CheckRevocation { id: 1, auth: Arc::clone(&auth) }, now_ms)
            .is_ok()
    };
    assert!(is_accepted(fast_time_ms + 10) && !is_accepted(fast_time_ms + HOUR_MS));
}

#[test]
fn every_http_endpoint_refuses_a_token_that_has_expired_by_cluster_time() {
    let gateway = TestGateway::start_with_cluster_lead(HOUR_MS, |_| {});
    wait_until(|| gateway.send_request("GET /readyz", &[], b"").status == 200);
    let bearer = format!("Bearer {}", mint_expiring_token(&["admin"], read_unix_time_ms() + HOUR_MS / 2));
    for request_line in [
        "POST /v1/call/emit",
        "POST /v1/admin",
        "GET /v1/events?room=a",
        "GET /v1/log",
        "GET /metrics",
        "GET /console/session",
    ] {
        let response = gateway.send_request(request_line, &[("Authorization", &bearer)], b"");
        assert_eq!(response.into_error(), "401 token_expired", "{request_line}");
    }
}
