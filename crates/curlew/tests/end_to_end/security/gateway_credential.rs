//! What the holder of a gateway credential can and cannot do.

use std::sync::Arc;

use curlew_node::transport::{Connection, TransportConfig, dial_gateway_link};
use curlew_protocol::admin::AdminRequest;
use curlew_protocol::flow_control::{Channel, Credits};
use curlew_protocol::link::{Call, CallMode, LinkRequest, LinkResponse};
use curlew_protocol::wire::{RequestEncoder, decode_responses};
use curlew_types::{Arguments, Auth, CallId, CallResult, Dialect, Epoch, Payload};

use super::*;

/// Sends `request` on `link`, and returns the first value that `select` finds in a response.
pub(super) fn send_link_request<T>(
    link: &mut Connection,
    request: &LinkRequest,
    select: impl Fn(LinkResponse) -> Option<T>,
) -> T {
    link.get_sender().send(RequestEncoder::default().encode_requests([request.clone()])).unwrap();
    await_response(link, select).expect("the node has closed the link")
}

/// Waits until the node has handled the earlier requests of `link`. Returns `None` if it closes the link instead.
pub(super) fn await_receipt(link: &mut Connection) -> Option<()> {
    let credits = Credits { channel: Channel::Requests, size_bytes: 0 };
    link.get_sender()
        .send(RequestEncoder::default().encode_requests([LinkRequest::SpentCredits(credits)]))
        .ok()?;
    await_response(link, |response| (response == LinkResponse::ReturnedCredits(credits)).then_some(()))
}

/// Returns the first value that `select` finds in a response, or `None` if `link` closes.
pub(super) fn await_response<T>(
    link: &mut Connection,
    select: impl Fn(LinkResponse) -> Option<T>,
) -> Option<T> {
    std::iter::from_fn(|| link.receive_message().ok())
        .flat_map(|bytes| decode_responses(&bytes).unwrap())
        .find_map(select)
}

/// Sends `request` on `link`, and returns the result of a call or the error of any request.
fn send_request(link: &mut Connection, request: &LinkRequest) -> CallResult {
    send_link_request(link, request, |response| match response {
        LinkResponse::Reply { result, .. } => Some(result),
        LinkResponse::Authorized { result, .. } => Some(Err(result.unwrap_err())),
        LinkResponse::Admin { result, .. } => Some(Err(result.unwrap_err())),
        _ => None,
    })
}

/// Opens a link to the first node with the gateway credential.
pub(super) fn dial_with_credential(cluster: &LocalCluster) -> Connection {
    let config = TransportConfig::new("gateway".into(), read_secret(cluster).to_gateway_credential());
    dial_gateway_link(&config, &cluster.peer_address(0).to_string()).unwrap()
}

#[test]
fn a_stolen_gateway_credential_claims_no_identity_whose_token_it_lacks() {
    let cluster = start_cluster_with_flags(1, &[]);
    let (secret, credential) = (read_secret(&cluster), read_secret(&cluster).to_gateway_credential());
    let link = &mut dial_with_credential(&cluster);
    let claim_admin = |subject: Option<&str>, token: &str| {
        let claims = Payload::from_value(&json!({"token": token, "iat_ms": 0})).unwrap();
        Arc::new(Auth {
            subject: subject.map(Arc::from),
            roles: vec!["admin".into()],
            claims,
            address_group: None,
        })
    };
    let create_call = |auth, name: &str| {
        let arguments = Arguments { payload: Payload::EMPTY_OBJECT, dialect: Dialect::Json };
        let mode = CallMode::Any {
            call_id: CallId::Generated(rand::random()),
            after: None,
            fingerprint: 0,
            epoch: Epoch::default(),
            sent_ms: 0,
        };
        LinkRequest::Call { id: 1, call: Call { auth, name: name.into(), arguments, mode, refusal: None } }
    };

    for (token, expected_code) in [
        // A node cannot tell these two from a token whose key it has removed.
        (String::new(), "token_expired"),
        (mint_token(&credential, "bob", "driver"), "token_expired"),
        (mint_token(&secret, "bob", "admin"), "access_denied"),
    ] {
        let auth = claim_admin(Some("bob"), &token);
        let join = LinkRequest::Authorize {
            id: 1,
            resumed_from: None,
            auth: auth.clone(),
            rooms: vec!["user:bob".into()],
            query: None,
            after: None,
        };
        for request in [create_call(auth.clone(), "getContext"), create_call(auth, "$deploy"), join] {
            assert_eq!(&*send_request(link, &request).unwrap_err().code, expected_code);
        }
    }
    for (auth, expected) in [
        (claim_admin(Some("bob"), &mint_token(&secret, "ann", "driver")), json!(["ann", ["driver"]])),
        (claim_admin(None, ""), json!([null, []])),
    ] {
        let context: Value =
            send_request(link, &create_call(auth, "getContext")).unwrap().to_value().unwrap();
        assert_eq!(json!([context["subject"], context["roles"]]), expected);
    }
    let request = LinkRequest::Admin { id: 1, auth: claim_admin(None, ""), request: AdminRequest::Verify {} };
    assert_eq!(&*send_request(link, &request).unwrap_err().code, "access_denied");
}

#[test]
fn a_gateway_with_a_credential_serves_users_and_no_admin() {
    let cluster = start_cluster_with_flags(1, &[]);
    let (_gateway, url) = start_restricted_gateway(&cluster);
    let dispatcher = create_caller(&cluster, "ann", "dispatcher").with_url(&url);
    let mut events = dispatcher.open_events("room=zone:1", &[]).unwrap();
    let job = dispatcher.call("createJob", r#"{"zone": 1}"#);
    assert_eq!(events.read_data()["jobId"], job["id"]);
    let admin = create_caller(&cluster, "root", "admin").with_url(&url);
    assert_contains(
        admin.send("scanJobs", "{}").expect_error(403, "access_denied", "not_executed"),
        "use a node",
    );

    let mut command = cluster.create_command();
    command.args(["token", "--subject=ann", "--secret-file"]).arg(cluster.directory().join("credential"));
    assert_contains(run_failing(&mut command), "it is a gateway credential");
}

#[test]
fn callers_with_large_tokens_keep_their_own_identities_across_a_link() {
    let cluster = start_cluster_with_flags(1, &[]);
    let (_gateway, url) = start_restricted_gateway(&cluster);
    let subjects = ["a", "b", "c"].map(|letter| letter.repeat(200));
    let callers =
        subjects.each_ref().map(|subject| create_caller(&cluster, subject, "driver").with_url(&url));
    for index in [0, 1, 0, 2, 1, 1, 2, 0] {
        assert_eq!(callers[index].call("getContext", "{}")["subject"], subjects[index]);
    }
}
