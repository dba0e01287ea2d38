//! Tokens of an outside login service, whose keys a mock server on loopback publishes.

mod providers;

use std::io::{BufRead, BufReader, Write};
use std::net::TcpListener;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Mutex};
use std::time::Instant;

use base64::Engine;
use base64::prelude::BASE64_URL_SAFE_NO_PAD;
use jsonwebtoken::{Algorithm, EncodingKey, Header};
use ring::rand::SystemRandom;
use ring::signature::{ECDSA_P256_SHA256_FIXED_SIGNING, EcdsaKeyPair, Ed25519KeyPair, KeyPair, RsaKeyPair};

use super::*;

struct SigningKey {
    header: Header,
    key: EncodingKey,
    public_key: Value,
}

impl SigningKey {
    fn generate(algorithm: Algorithm, id: &str) -> Self {
        let (random, encode) = (SystemRandom::new(), |bytes: &[u8]| BASE64_URL_SAFE_NO_PAD.encode(bytes));
        let (key, mut public_key) = match algorithm {
            Algorithm::EdDSA => {
                let document = Ed25519KeyPair::generate_pkcs8(&random).unwrap();
                let x = encode(Ed25519KeyPair::from_pkcs8(document.as_ref()).unwrap().public_key().as_ref());
                (EncodingKey::from_ed_der(document.as_ref()), json!({"kty": "OKP", "crv": "Ed25519", "x": x}))
            }
            Algorithm::ES256 => {
                let curve = &ECDSA_P256_SHA256_FIXED_SIGNING;
                let document = EcdsaKeyPair::generate_pkcs8(curve, &random).unwrap();
                let pair = EcdsaKeyPair::from_pkcs8(curve, document.as_ref(), &random).unwrap();
                let (x, y) = pair.public_key().as_ref()[1..].split_at(32);
                (
                    EncodingKey::from_ec_der(document.as_ref()),
                    json!({"kty": "EC", "crv": "P-256", "x": encode(x), "y": encode(y)}),
                )
            }
            // `ring` generates no RSA keys. This one was made for this test alone.
            _ => {
                let document = include_bytes!("rsa_test_key.der");
                let parts: ring::rsa::PublicKeyComponents<Vec<u8>> =
                    RsaKeyPair::from_der(document).unwrap().public().into();
                (
                    EncodingKey::from_rsa_der(document),
                    json!({"kty": "RSA", "alg": "RS256", "n": encode(&parts.n), "e": encode(&parts.e)}),
                )
            }
        };
        public_key["kid"] = id.into();
        Self { header: Header { kid: Some(id.into()), ..Header::new(algorithm) }, key, public_key }
    }

    /// Signs valid claims, in which `changes` replace fields.
    fn sign(&self, changes: Value) -> String {
        let now_s = read_unix_time_ms() / 1000;
        let mut claims = json!({"sub": "ann", "iss": "login", "aud": ["other", "app"], "iat": now_s, "nbf": now_s + 5, "exp": now_s + 3600});
        claims.as_object_mut().unwrap().extend(changes.as_object().unwrap().clone());
        jsonwebtoken::encode(&self.header, &claims, &self.key).unwrap()
    }
}

#[derive(Default)]
struct KeyServer {
    body: Mutex<String>,
    request_count: AtomicUsize,
}

impl KeyServer {
    fn publish_keys(&self, keys: &[&SigningKey]) {
        let keys: Vec<_> = keys.iter().map(|key| &key.public_key).collect();
        *self.body.lock().unwrap() = json!({"keys": keys}).to_string();
    }

    /// Starts the server, and returns it with its URL.
    fn listen(keys: &[&SigningKey]) -> (Arc<Self>, String) {
        let (server, listener) = (Arc::new(Self::default()), TcpListener::bind("127.0.0.1:0").unwrap());
        server.publish_keys(keys);
        let (url, shared) = (format!("http://{}/keys", listener.local_addr().unwrap()), server.clone());
        std::thread::spawn(move || {
            for mut stream in listener.incoming().flatten() {
                BufReader::new(&stream).lines().map_while(Result::ok).find(String::is_empty);
                shared.request_count.fetch_add(1, Ordering::Relaxed);
                let body = shared.body.lock().unwrap().clone();
                let _ = write!(stream, "HTTP/1.1 200 OK\r\nconnection: close\r\n\r\n{body}");
            }
        });
        (server, url)
    }

    /// Starts the server, and a cluster that uses it.
    fn start(keys: &[&SigningKey], refresh_flag: &str) -> (Arc<Self>, LocalCluster) {
        let (server, url) = Self::listen(keys);
        let url_flag = format!("--jwks-url={url}");
        (
            server,
            start_cluster_with_flags(
                1,
                &[&url_flag, "--jwt-issuer=login", "--jwt-audience=app", refresh_flag],
            ),
        )
    }
}

fn get_status(url: &str, token: &str) -> u16 {
    Caller::new(url).with_token(Some(token)).send("getContext", "{}").status
}

/// Unlike [`get_status`], it does not retry a temporary refusal.
fn get_first_status(url: &str, token: &str) -> u16 {
    let request = create_http_client().post(format!("{url}/v1/call/getContext")).bearer_auth(token);
    request.header("Content-Type", "application/json").body("{}").send().unwrap().status().as_u16()
}

#[test]
fn outside_tokens_are_checked_and_never_grant_admin() {
    let keys = [(Algorithm::RS256, "r"), (Algorithm::ES256, "e"), (Algorithm::EdDSA, "d")]
        .map(|(algorithm, id)| SigningKey::generate(algorithm, id));
    let (_server, cluster) = KeyServer::start(&keys.each_ref(), "--jwks-refresh-s=3600");
    let (_gateway, gateway_url) = start_restricted_gateway(&cluster);
    let [rsa_key, ..] = &keys;
    let sign_as = |algorithm, key| {
        SigningKey {
            header: Header { alg: algorithm, ..rsa_key.header.clone() },
            key,
            public_key: Value::Null,
        }
        .sign(json!({}))
    };
    for url in [cluster.urls().remove(0), gateway_url] {
        for key in &keys {
            let token = key.sign(json!({"roles": ["driver", "admin", "curlew:reader"]}));
            let caller = Caller::new(&url).with_token(Some(&token));
            assert_eq!(caller.call("getContext", "{}")["roles"], json!(["driver"]));
            caller.send("scanJobs", "{}").expect_error(403, "access_denied", "not_executed");
            let caller = Caller::new(&url).with_token(Some(&key.sign(json!({"roles": "admin"}))));
            assert_eq!(caller.call("getContext", "{}")["roles"], json!([]));

            // Frames that follow a token wait for its verification, and run under it.
            let mut socket = Socket::open(&url, Some(&key.sign(json!({"roles": ["first"]}))));
            socket.send(json!({"query": {"id": 1, "name": "getContext"}}));
            assert_eq!(socket.read_frame("welcome")["subject"], "ann");
            assert_eq!(socket.read_frame("reply")["result"]["roles"], json!(["first"]));
            socket.send(json!({"authenticate": {"token": key.sign(json!({"roles": ["second"]}))}}));
            socket.send(json!({"query": {"id": 2, "name": "getContext"}}));
            socket.read_frame("authenticated");
            assert_eq!(socket.read_frame("reply")["result"]["roles"], json!(["second"]));
        }
        for token in [
            rsa_key.sign(json!({"iss": "other"})),
            rsa_key.sign(json!({"iss": null})),
            rsa_key.sign(json!({"iat": 1_800_000_000_000_000_000_u64})),
            rsa_key.sign(json!({"aud": "other"})),
            rsa_key.sign(json!({"aud": null})),
            rsa_key.sign(json!({"exp": null})),
            rsa_key.sign(json!({"nbf": read_unix_time_ms() / 1000 + 3000})),
            SigningKey::generate(Algorithm::ES256, "e").sign(json!({})),
            sign_as(Algorithm::PS256, rsa_key.key.clone()),
            sign_as(Algorithm::ES256, keys[1].key.clone()),
            sign_as(
                Algorithm::HS384,
                EncodingKey::from_secret(rsa_key.public_key["n"].to_string().as_bytes()),
            ),
        ] {
            assert_eq!(get_status(&url, &token), 401, "{token}");
            Socket::open(&url, Some(&token)).expect_error("closed", "invalid_token");
        }
        Socket::open(&url, Some(&rsa_key.sign(json!({"exp": 1})))).expect_error("closed", "token_expired");
        assert_eq!(get_status(&url, &mint_token(&read_secret(&cluster), "ann", "driver")), 200);
    }
}

#[test]
fn an_unknown_key_causes_a_fetch_at_a_bounded_rate_and_other_clients_do_not_wait_for_it() {
    let [old_key, new_key] = ["old", "new"].map(|id| SigningKey::generate(Algorithm::EdDSA, id));
    let (server, cluster) = KeyServer::start(&[&old_key], "--jwks-refresh-s=3600");
    let url = &cluster.urls()[0];
    assert_eq!(get_status(url, &old_key.sign(json!({}))), 200);
    server.publish_keys(&[&new_key]);
    let (started_at, first_count) = (Instant::now(), server.request_count.load(Ordering::Relaxed));

    // The server does not answer while its body is locked.
    let body = server.body.lock().unwrap();
    let _waiting_socket = Socket::open(url, Some(&new_key.sign(json!({}))));
    wait_until("the fetch has started", || server.request_count.load(Ordering::Relaxed) > first_count);
    for _ in 0..8 {
        Socket::open(url, Some(&old_key.sign(json!({})))).read_frame("welcome");
    }
    drop(body);

    assert_eq!(get_status(url, &new_key.sign(json!({}))), 200);
    assert_eq!(get_status(url, &old_key.sign(json!({}))), 401);
    for index in 0..50 {
        let status = get_first_status(
            url,
            &SigningKey::generate(Algorithm::EdDSA, &index.to_string()).sign(json!({})),
        );
        assert!([401, 503].contains(&status), "{status}");
    }
    let fetch_count = server.request_count.load(Ordering::Relaxed) - first_count;
    assert!(fetch_count as u64 <= 1 + started_at.elapsed().as_secs() / 5, "{fetch_count} fetches");
}

#[test]
fn a_key_that_replaces_another_under_the_same_id_is_fetched_and_its_tokens_are_never_invalid() {
    let keys = [Algorithm::EdDSA, Algorithm::EdDSA, Algorithm::ES256]
        .map(|algorithm| SigningKey::generate(algorithm, "key"));
    let (server, cluster) = KeyServer::start(&[&keys[0]], "--jwks-refresh-s=3600");
    let (url, started_at) = (&cluster.urls()[0], Instant::now());
    // The last rotation falls between two fetches.
    for key in &keys {
        server.publish_keys(&[key]);
        assert_eq!(get_status(url, &key.sign(json!({}))), 200);
    }
    assert_eq!(get_first_status(url, &keys[1].sign(json!({"sub": "bob"}))), 401);
    for _ in 0..50 {
        let status = get_first_status(url, &SigningKey::generate(Algorithm::ES256, "key").sign(json!({})));
        assert!([401, 503].contains(&status), "{status}");
    }
    let fetch_count = server.request_count.load(Ordering::Relaxed);
    assert!(fetch_count as u64 <= 2 + started_at.elapsed().as_secs() / 5, "{fetch_count} fetches");
}

#[test]
fn a_token_that_may_become_valid_gets_a_retryable_refusal_on_every_transport() {
    let [old_key, new_key, unknown_key] =
        ["old", "new", "unknown"].map(|id| SigningKey::generate(Algorithm::EdDSA, id));
    let (server, cluster) = KeyServer::start(&[&old_key], "--jwks-refresh-s=3600");
    let (_gateway, gateway_url) = start_restricted_gateway(&cluster);
    let urls = [cluster.urls().remove(0), gateway_url];
    let early_token = old_key.sign(json!({"nbf": read_unix_time_ms() / 1000 + 200}));
    for url in &urls {
        let caller = Caller::new(url).with_token(Some(&early_token));
        assert_eq!(get_first_status(url, &early_token), 503);
        Socket::open(url, Some(&early_token)).read_frame("unavailable");
        caller.request_events("room=zone:1", &[]).ok().unwrap().read_event("unavailable");
    }

    assert_eq!(get_status(&urls[0], &unknown_key.sign(json!({}))), 401);
    server.publish_keys(&[&old_key, &new_key]);
    let token = new_key.sign(json!({}));
    wait_until("the new key is accepted", || {
        let statuses = urls.each_ref().map(|url| get_first_status(url, &token));
        assert!(statuses.iter().all(|status| [200, 503].contains(status)), "{statuses:?}");
        statuses == [200; 2]
    });
}

#[test]
fn keys_outlast_a_broken_server_and_a_removed_key_stops_working() {
    let key = SigningKey::generate(Algorithm::ES256, "key");
    let (server, cluster) = KeyServer::start(&[&key], "--jwks-refresh-s=1");
    let (url, token) = (&cluster.urls()[0], key.sign(json!({})));
    assert_eq!(get_status(url, &token), 200);
    *server.body.lock().unwrap() = "<html>".into();
    wait_until("a fetch has failed", || {
        cluster.nodes()[0].read_log_tail().contains("keeping the previous keys")
    });
    assert_eq!(get_status(url, &key.sign(json!({"sub": "bob"}))), 200);
    server.publish_keys(&[]);
    wait_until("the cached token is refused", || get_status(url, &token) == 401);
}

/// Connects with each of two keys, and removes the first. Returns the last frame that pings of its connection get.
fn remove_key_of_open_connection(has_gateway_credential: bool) -> Value {
    let keys = ["old", "new"].map(|id| SigningKey::generate(Algorithm::EdDSA, id));
    let (server, cluster) = KeyServer::start(&keys.each_ref(), "--jwks-refresh-s=1");
    let (_gateway, gateway_url) = start_restricted_gateway(&cluster);
    let node_url = &cluster.urls()[0];
    let url = if has_gateway_credential { &gateway_url } else { node_url };
    let [mut old_socket, mut new_socket] =
        keys.each_ref().map(|key| Socket::open(url, Some(&key.sign(json!({})))));
    old_socket.read_frame("welcome");
    new_socket.read_frame("welcome");
    server.publish_keys(&[&keys[1]]);
    wait_until("the key is removed", || get_status(node_url, &keys[0].sign(json!({}))) == 401);
    new_socket.send(json!({"query": {"id": 1, "name": "getContext"}}));
    assert_eq!(new_socket.read_frame("reply")["result"]["subject"], "ann");
    let (mut frame, mut ping_count) = (Value::Null, 0);
    wait_until("the connection gets another frame than a heartbeat", || {
        // Only a gateway with a credential has to wait for a node's verdict on the key.
        assert!(has_gateway_credential || ping_count < 20, "the node keeps the connection open");
        ping_count += 1;
        // The connection may be closed already.
        drop(old_socket.0.send(json!({"ping": {}}).to_string().into()));
        frame = serde_json::from_slice(&old_socket.0.read().unwrap().into_data()).unwrap();
        frame.get("heartbeat").is_none()
    });
    frame
}

#[test]
fn a_removed_key_closes_only_its_own_connections() {
    assert_eq!(remove_key_of_open_connection(false)["closed"]["error"]["code"], "token_expired");
}

#[test]
fn a_removed_key_closes_its_connections_to_a_gateway_with_a_gateway_credential() {
    assert_eq!(remove_key_of_open_connection(true)["closed"]["error"]["code"], "token_expired");
}

#[test]
fn each_provider_of_a_login_file_has_its_own_keys_roles_and_subjects() {
    let roles = json!(["driver", "admin", "curlew:reader"]);
    let providers = [
        (
            "auth0",
            json!("https://app.example/roles"),
            json!({ "https://app.example/roles": roles, "azp": "x" }),
        ),
        (
            "clerk",
            json!("o.rol"),
            json!({ "aud": null, "azp": "app", "o": { "id": "org_1", "rol": "driver" }, "v": 2 }),
        ),
        (
            "cognito",
            json!("cognito:groups"),
            json!({ "aud": null, "client_id": "app", "cognito:groups": roles }),
        ),
        ("entra", Value::Null, json!({ "aud": "app", "roles": roles, "ver": "2.0" })),
        (
            "firebase",
            json!("role"),
            json!({ "aud": "app", "role": "driver", "firebase": { "identities": {} } }),
        ),
        ("keycloak", json!("realm_access.roles"), json!({ "realm_access": { "roles": roles }, "roles": 1 })),
        (
            "keycloak-client",
            json!(["resource_access", "a.b", "roles"]),
            json!({ "resource_access": { "a.b": { "roles": roles } } }),
        ),
    ];
    let keys = providers.each_ref().map(|_| SigningKey::generate(Algorithm::ES256, "same-id"));
    let mut entries = Vec::from_iter(providers.iter().zip(&keys).map(|((issuer, roles_claim, _), key)| {
        json!({ "issuer": issuer, "jwksUrl": KeyServer::listen(&[key]).1, "audience": "app", "rolesClaim": roles_claim })
    }));
    entries.push(json!({ "issuer": "plain", "jwksUrl": entries[0]["jwksUrl"], "audience": ["app"], "subjectPrefix": "" }));
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, json!(entries).to_string()).unwrap();
    let cluster = start_cluster_with_flags(1, &[&format!("--login-file={}", file.path().display())]);
    let (_gateway, gateway_url) = start_restricted_gateway(&cluster);
    for url in [&cluster.urls()[0], &gateway_url] {
        let get_context = |token: String| Caller::new(url).with_token(Some(&token)).call("getContext", "{}");
        for ((issuer, _, mut claims), key) in providers.clone().into_iter().zip(&keys) {
            claims["iss"] = issuer.into();
            let context = get_context(key.sign(claims.clone()));
            assert_eq!(
                (&context["subject"], &context["roles"]),
                (&json!(format!("{issuer}|ann")), &json!(["driver"]))
            );
            claims["aud"] = "other".into();
            assert_eq!(get_status(url, &key.sign(claims)), 401, "{issuer}");
        }
        assert_eq!(get_context(keys[0].sign(json!({ "iss": "plain" })))["subject"], "ann");
        for claims in [
            json!({ "iss": "entra" }),
            json!({ "iss": "unknown" }),
            json!({ "iss": "auth0", "sub": "" }),
            json!({ "iss": "auth0", "aud": null }),
            json!({ "iss": "plain", "sub": "entra|ann" }),
        ] {
            assert_eq!(get_status(url, &keys[0].sign(claims.clone())), 401, "{claims}");
        }
    }
}

/// Connects the driver `ann` to a gateway with a credential, and restarts the node while the login service has no keys.
/// Checks her presence callbacks after `delay`, and again once the service has recovered.
fn check_presence_without_keys(is_deployed_first: bool, delay: Duration, expected_notes: Value) {
    let key = SigningKey::generate(Algorithm::ES256, "e");
    let (server, url) = KeyServer::listen(&[&key]);
    let flags = [&format!("--jwks-url={url}"), "--jwt-issuer=login", "--jwt-audience=app"];
    let config = ClusterConfig {
        timeout: TIMEOUT,
        node_arguments: flags.map(Into::into).into(),
        ..ClusterConfig::new(BINARY, 1)
    };
    let mut cluster = LocalCluster::start(config).unwrap();
    let (_gateway, gateway_url) = start_restricted_gateway(&cluster);
    let ann = Caller::new(&gateway_url).with_token(Some(&key.sign(json!({ "roles": ["driver"] }))));
    let (admin, application) =
        (create_caller(&cluster, "admin", "admin"), Path::new(crate::integrations::APP_DIRECTORY));
    let list_notes = || admin.call("listNotes", json!({ "topic": "ann" }));
    cluster
        .deploy(create_application("export const lobby = room({ key: null, access: 'public' });").path())
        .unwrap();
    let _stream = ann.open_events("room=lobby", &[]).unwrap();
    if is_deployed_first {
        cluster.deploy(application).unwrap();
        wait_until("ann is online", || list_notes() == json!(["online"]));
    }
    server.body.lock().unwrap().clear();
    cluster.nodes_mut()[0].restart().unwrap();
    cluster.wait_until_ready().unwrap();
    cluster.deploy(application).unwrap();
    std::thread::sleep(delay);
    assert_eq!(list_notes(), expected_notes);
    server.publish_keys(&[&key]);
    wait_until("ann is online", || list_notes() == json!(["online"]));
}

#[test]
fn a_connected_subject_stays_online_while_a_new_leader_cannot_verify_its_token() {
    let delay = Duration::from_millis(curlew_types::limits::MIN_RECONNECTION_GRACE_MS + 3000);
    check_presence_without_keys(true, delay, json!(["online"]));
}

#[test]
fn an_offline_subject_goes_online_only_once_the_leader_can_verify_its_token() {
    check_presence_without_keys(false, Duration::from_secs(2), json!([]));
}
