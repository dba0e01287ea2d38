//! The claims and keys of particular login services.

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
fn a_pending_clerk_session_is_refused() {
    let (cluster, token) = start_clerk_session("pending", "member");
    assert_eq!(get_status(&cluster.urls()[0], &token), 401, "a pending Clerk session is accepted");
}

#[test]
fn the_admin_of_a_clerk_organization_has_a_role_other_than_the_builtin_one() {
    let (cluster, token) = start_clerk_session("active", "admin");
    let context = Caller::new(&cluster.urls()[0]).with_token(Some(&token)).call("getContext", "{}");
    assert_eq!(context["roles"], json!(["org:admin"]));
}

#[test]
fn an_entra_login_after_a_revocation_is_accepted() {
    const ISSUER: &str = "https://login.microsoftonline.com/tenant/v2.0";
    let key = SigningKey::generate(Algorithm::RS256, "key");
    let url = KeyServer::listen(&[&key]).1;
    let entry = json!({ "issuer": ISSUER, "jwksUrl": url, "audience": "app", "subjectPrefix": "" });
    let cluster = start_cluster_with_logins(json!([entry]));
    let (_gateway, gateway_url) = start_restricted_gateway(&cluster);
    // Entra subtracts 300 s from the time of issue.
    let sign_login = || {
        let iat_s = read_unix_time_ms() / 1000 - 300;
        key.sign(json!({ "iss": ISSUER, "iat": iat_s, "nbf": iat_s }))
    };
    let earlier_token = sign_login();
    assert_eq!(get_status(&gateway_url, &earlier_token), 200);
    create_caller(&cluster, "root", "admin").call("revokeSubject", r#"{"subject": "ann"}"#);
    let revocation_time_s = read_unix_time_ms() / 1000;
    wait_until("the revocation's second has ended", || read_unix_time_ms() / 1000 > revocation_time_s);
    let tokens = [earlier_token, sign_login()];
    for url in [&cluster.urls()[0], &gateway_url] {
        assert_eq!(tokens.each_ref().map(|token| get_status(url, token)), [401, 200]);
    }
}

#[test]
fn the_audience_flag_requires_the_aud_claim() {
    let key = SigningKey::generate(Algorithm::EdDSA, "key");
    let (_server, cluster) = KeyServer::start(&[&key], "--jwks-refresh-s=3600");
    let statuses = ["azp", "client_id"]
        .map(|claim| get_status(&cluster.urls()[0], &key.sign(json!({ "aud": null, claim: "app" }))));
    assert_eq!(statuses, [401; 2], "--jwt-audience accepts a token without aud");
}

#[test]
fn a_removed_key_closes_its_connections_although_another_issuer_publishes_it() {
    let key = SigningKey::generate(Algorithm::EdDSA, "key");
    let [(server, url), (_, other_url)] = [(); 2].map(|()| KeyServer::listen(&[&key]));
    let cluster = start_cluster_with_logins(json!([
        { "issuer": "login", "jwksUrl": url, "audience": "app" },
        { "issuer": "other", "jwksUrl": other_url, "audience": "app" },
    ]));
    let (_gateway, gateway_url) = start_restricted_gateway(&cluster);
    // A gateway with a credential has one token of each key checked again, and prefers the one that expires last.
    let other_token = key.sign(json!({ "iss": "other", "exp": read_unix_time_ms() / 1000 + 7200 }));
    let (urls, token) = ([&cluster.urls()[0], &gateway_url], key.sign(json!({})));
    let sockets = urls.map(|url| {
        [&token, &other_token].map(|token| {
            assert_eq!(get_status(url, token), 200);
            let mut socket = Socket::open(url, Some(token));
            socket.read_frame("welcome");
            socket
        })
    });
    server.publish_keys(&[]);
    for [mut socket, mut other_socket] in sockets {
        let send_ping = |socket: &mut Socket| {
            // The connection may be closed already.
            drop(socket.0.send(json!({ "ping": {} }).to_string().into()));
            serde_json::from_slice::<Value>(&socket.0.read().unwrap().into_data()).unwrap()
        };
        wait_until("the connection is closed", || {
            send_ping(&mut socket)["closed"]["error"]["code"] == "token_expired"
        });
        assert!(send_ping(&mut other_socket).get("heartbeat").is_some());
    }
}
