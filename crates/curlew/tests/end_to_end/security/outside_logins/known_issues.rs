//! The correct handling of outside tokens, where a known issue prevents it.

use super::*;

/// Starts a node whose `--login-file` has `entries`.
fn start_cluster_with_logins(entries: Value) -> LocalCluster {
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, entries.to_string()).unwrap();
    start_cluster_with_flags(1, &[&format!("--login-file={}", file.path().display()), "--jwks-refresh-s=1"])
}

/// Starts a node with the documented entry for Clerk. Returns it with a token that has `status` and `role`.
fn start_clerk_session(status: &str, role: &str) -> (LocalCluster, String) {
    let key = SigningKey::generate(Algorithm::RS256, "key");
    let url = KeyServer::listen(&[&key]).1;
    let entry = json!({ "issuer": "login", "jwksUrl": url, "audience": "app", "rolesClaim": "o.rol" });
    let cluster = start_cluster_with_logins(json!([entry]));
    let sign_session = |status, role| {
        key.sign(
            json!({ "aud": null, "azp": "app", "sts": status, "o": { "id": "org_1", "rol": role }, "v": 2 }),
        )
    };
    assert_eq!(get_status(&cluster.urls()[0], &sign_session("active", "member")), 200);
    (cluster, sign_session(status, role))
}

#[test]
#[should_panic(expected = "known issue: a pending Clerk session is accepted")]
fn a_pending_clerk_session_is_refused() {
    let (cluster, token) = start_clerk_session("pending", "member");
    assert_eq!(
        get_status(&cluster.urls()[0], &token),
        401,
        "known issue: a pending Clerk session is accepted"
    );
}

#[test]
#[should_panic(expected = "known issue: the admin of a Clerk organization has no role")]
fn the_admin_of_a_clerk_organization_has_a_role_other_than_the_builtin_one() {
    let (cluster, token) = start_clerk_session("active", "admin");
    let context = Caller::new(&cluster.urls()[0]).with_token(Some(&token)).call("getContext", "{}");
    let roles = context["roles"].as_array().unwrap();
    assert!(!roles.contains(&json!("admin")));
    assert!(!roles.is_empty(), "known issue: the admin of a Clerk organization has no role");
}

#[test]
#[should_panic(expected = "known issue: a revocation covers a later Entra login")]
fn an_entra_login_after_a_revocation_is_accepted() {
    const ISSUER: &str = "https://login.microsoftonline.com/tenant/v2.0";
    let key = SigningKey::generate(Algorithm::RS256, "key");
    let url = KeyServer::listen(&[&key]).1;
    let entry = json!({ "issuer": ISSUER, "jwksUrl": url, "audience": "app", "subjectPrefix": "" });
    let cluster = start_cluster_with_logins(json!([entry]));
    create_caller(&cluster, "root", "admin").call("revokeSubject", r#"{"subject": "ann"}"#);
    // The login is a minute after the revocation, and Entra subtracts 300 s from its time.
    let issue_time_s = read_unix_time_ms() / 1000 + 60 - 300;
    let get_login_status = |subject: &str| {
        let claims = json!({ "iss": ISSUER, "sub": subject, "iat": issue_time_s, "nbf": issue_time_s });
        get_status(&cluster.urls()[0], &key.sign(claims))
    };
    assert_eq!(get_login_status("bob"), 200);
    assert_eq!(get_login_status("ann"), 200, "known issue: a revocation covers a later Entra login");
}

#[test]
#[should_panic(expected = "known issue: --jwt-audience accepts a token without aud")]
fn the_audience_flag_requires_the_aud_claim() {
    let key = SigningKey::generate(Algorithm::EdDSA, "key");
    let (_server, cluster) = KeyServer::start(&[&key], "--jwks-refresh-s=3600");
    let statuses = ["azp", "client_id"]
        .map(|claim| get_status(&cluster.urls()[0], &key.sign(json!({ "aud": null, claim: "app" }))));
    assert_eq!(statuses, [401; 2], "known issue: --jwt-audience accepts a token without aud");
}

#[test]
#[should_panic(expected = "known issue: another issuer keeps a removed key's connection open")]
fn a_removed_key_closes_its_connections_although_another_issuer_publishes_it() {
    let key = SigningKey::generate(Algorithm::EdDSA, "key");
    let [(server, url), (_, other_url)] = [(); 2].map(|()| KeyServer::listen(&[&key]));
    let cluster = start_cluster_with_logins(json!([
        { "issuer": "login", "jwksUrl": url, "audience": "app" },
        { "issuer": "other", "jwksUrl": other_url, "audience": "app" },
    ]));
    let (url, token) = (&cluster.urls()[0], key.sign(json!({})));
    assert_eq!([&token, &key.sign(json!({ "iss": "other" }))].map(|token| get_status(url, token)), [200; 2]);
    let mut socket = Socket::open(url, Some(&token));
    socket.read_frame("welcome");
    server.publish_keys(&[]);
    wait_until("the key is removed", || get_status(url, &token) == 401);
    let is_closed = (0..20).any(|_| {
        std::thread::sleep(Duration::from_millis(20));
        // The connection may be closed already.
        drop(socket.0.send(json!({ "ping": {} }).to_string().into()));
        let frame: Value = serde_json::from_slice(&socket.0.read().unwrap().into_data()).unwrap();
        frame.get("closed").is_some()
    });
    assert!(is_closed, "known issue: another issuer keeps a removed key's connection open");
}
