//! What a refused mutation adds to the log, what its refusal says, and what becomes of the next one.

use std::time::Instant;

use super::*;

const APPLICATION: &str = r#"
    import { AppError } from "@curlew/server";
    export const counters = table({ id: t.int(), count: t.int() }, { primaryKey: "id" });
    const add = (ctx, { id }) => ctx.db.upsert(counters, { id, count: (ctx.db.get(counters, id)?.count ?? 0) + 1 }).count;
    export const increment = mutation({ args: { id: t.int() }, access: "public", handler: add });
    export const forDrivers = mutation({ args: { id: t.int() }, access: ["driver"], handler: add });
    export const forNobody = mutation({ args: { id: t.int() }, access: () => false, handler: add });
    export const throwsError = mutation({ args: { id: t.int() }, access: (ctx) => ctx.db.get(counters, 9).count > 0, handler: add });
    export const throwsAppError = mutation({ args: { id: t.int() }, access() { throw new AppError("suspended", "no"); }, handler: add });
    export const logOut = mutation({ access: ["driver"], handler: (ctx) => (ctx.revoke(ctx.auth.subject), "done") });
    export const spin = mutation({ access: ["driver"], handler() { SPIN_BODY } });
"#;

fn deploy_application(cluster: &LocalCluster, source: &str) {
    cluster.deploy(create_application(source).path()).unwrap();
}

fn start_cluster_with_application() -> LocalCluster {
    let cluster = start_empty_cluster(3);
    deploy_application(&cluster, &APPLICATION.replace("SPIN_BODY", "for (;;);"));
    cluster
}

/// Mints a driver's token as of a minute ago. A revocation compares that time with the cluster's clock.
fn mint_old_token(secret: &ClusterSecret, subject: &str, ttl_s: u64) -> String {
    let issued_ms = read_unix_time_ms() - 60_000;
    TokenKey::new(secret).mint(subject, &["driver".into()], issued_ms, Duration::from_secs(ttl_s)).unwrap()
}

/// A WebSocket that has been welcomed.
pub(super) struct Session {
    pub socket: Socket,
    welcome: Value,
}

impl Session {
    pub fn open(url: &str, token: Option<&str>) -> Self {
        let mut socket = Socket::open(url, token);
        Self { welcome: socket.read_frame("welcome"), socket }
    }

    pub fn send_mutation(&mut self, session: u64, (id, previous): (u64, u64), name: &str, args: Value) {
        let (epoch, time_ms) = (&self.welcome["epoch"], &self.welcome["timeMs"]);
        self.socket.send(json!({"mutate": {
            "id": id, "name": name, "args": args, "session": format!("{session:032x}"),
            "epoch": epoch, "firstSentMs": time_ms, "previous": previous, "lowest": 1,
        }}));
    }
}

/// Returns the number of records that answer a call.
fn count_logged_calls(cluster: &LocalCluster) -> usize {
    let log = cluster.run_admin_command(["log"]).unwrap();
    log.lines().filter(|line| line.parse::<Value>().unwrap()["procedure"].is_string()).count()
}

#[test]
fn a_caller_that_may_call_nothing_adds_nothing_to_the_log() {
    let cluster = start_cluster_with_application();
    let (start_count, token) = (count_logged_calls(&cluster), cluster.mint_token("eve", &[]).unwrap());
    let cases = [
        (None, "forDrivers", json!({"id": 1}), "unauthenticated", 401),
        (None, "absent", json!({}), "unknown_procedure", 404),
        (None, "$deploy", json!({}), "unauthenticated", 401),
        (None, "increment", json!({"id": "one"}), "invalid_arguments", 400),
        (Some(&*token), "forDrivers", json!({"id": 1}), "access_denied", 403),
        (Some(&*token), "forNobody", json!({"id": 1}), "access_denied", 403),
        (Some(&*token), "throwsError", json!({"id": 1}), "procedure_failed", 422),
        (Some(&*token), "throwsAppError", json!({"id": 1}), "suspended", 422),
    ];
    for url in cluster.urls() {
        for (token, name, args, code, status) in &cases {
            let mut session = Session::open(&url, *token);
            (1..=50).for_each(|index| session.send_mutation(index, (index, 0), name, args.clone()));
            (0..50).for_each(|_| session.socket.expect_error("reply", code));
            let caller = Caller::new(&url).with_token(*token);
            caller
                .send_with_headers(name, args, &[("Idempotency-Key", "key"), ("Curlew-Only-Attempt", "true")])
                .expect_error(*status, code, "not_executed");
            assert_eq!(count_logged_calls(&cluster), start_count, "the logged calls after {name}");
        }
    }
}

#[test]
fn a_call_whose_access_function_threw_does_not_run_once_the_function_allows_it() {
    let cluster = start_cluster_with_application();
    let (urls, token) = (cluster.urls(), cluster.mint_token("eve", &[]).unwrap());
    let mut session = Session::open(&urls[0], Some(&token));
    session.send_mutation(1, (1, 0), "throwsError", json!({"id": 1}));
    // It awaits the refused call, and writes the row that the access function reads.
    session.send_mutation(1, (2, 1), "increment", json!({"id": 9}));
    let mut replies = [session.socket.read_frame("reply"), session.socket.read_frame("reply")];
    replies.sort_by_key(|reply| reply["id"].as_u64());
    assert_eq!((&replies[0]["error"]["outcome"], &replies[1]["result"]), (&json!("not_executed"), &json!(1)));

    let mut late_session = Session::open(&urls[1], Some(&token));
    late_session.send_mutation(1, (1, 0), "throwsError", json!({"id": 1}));
    late_session.socket.expect_error("reply", "call_skipped");
    assert_eq!(Caller::new(&urls[0]).with_token(Some(&token)).call("throwsError", json!({"id": 1})), 1);
}

#[test]
fn the_mutation_behind_a_refused_one_runs() {
    let cluster = start_cluster_with_application();
    let long_name = "x".repeat(200);
    let cases = [
        (&*long_name, json!({}), "request_too_large"),
        ("absent", json!({}), "unknown_procedure"),
        ("increment", json!({"id": "one"}), "invalid_arguments"),
        ("forDrivers", json!({"id": 1}), "unauthenticated"),
    ];
    for (index, (name, args, code)) in (0..).zip(cases) {
        let mut session = Session::open(&cluster.urls()[index as usize % 3], None);
        session.send_mutation(index, (1, 0), name, args);
        session.send_mutation(index, (2, 1), "increment", json!({"id": index}));
        let mut replies = [session.socket.read_frame("reply"), session.socket.read_frame("reply")];
        replies.sort_by_key(|reply| reply["id"].as_u64());
        assert_eq!(
            (&replies[0]["error"]["code"], &replies[1]["result"]),
            (&json!(code), &json!(1)),
            "{replies:?}"
        );
    }
}

#[test]
fn a_retry_of_a_committed_mutation_is_never_reported_as_not_executed() {
    let cluster = start_cluster_with_application();
    let (secret, urls) = (read_secret(&cluster), cluster.urls());
    let call = |url: &str, token: &str, name: &str, key: &str| {
        let body = if name == "logOut" { "{}" } else { r#"{"id": 1}"# };
        // With the second header, only the leader's search for an outcome makes a refusal `unknown`.
        let headers = [("Idempotency-Key", key), ("Curlew-Only-Attempt", "true")];
        Caller::new(url).with_token(Some(token)).send_with_headers(name, body, &headers)
    };

    // The call revokes its own caller.
    let revoked_token = mint_old_token(&secret, "ann", 3600);
    let first = call(&urls[0], &revoked_token, "logOut", "out");
    assert_eq!(first.body["result"], "done");
    urls.iter().for_each(|url| assert_eq!(call(url, &revoked_token, "logOut", "out"), first));
    call(&urls[1], &revoked_token, "forDrivers", "unused").expect_error(401, "token_revoked", "not_executed");

    // A refused token does not get the result of a later token's call.
    let mut token = String::new();
    wait_until("a new token is accepted", || {
        token = mint_token(&secret, "ann", "driver");
        call(&urls[0], &token, "forDrivers", "later").status == 200
    });
    call(&urls[1], &revoked_token, "forDrivers", "later").expect_error(401, "token_revoked", "unknown");
    let expired_token = mint_old_token(&secret, "bob", 1);
    let committed = call(&urls[0], &mint_token(&secret, "bob", "driver"), "forDrivers", "first");
    call(&urls[2], &expired_token, "forDrivers", "first").expect_error(401, "token_expired", "unknown");
    call(&urls[2], &expired_token, "forDrivers", "unused").expect_error(401, "token_expired", "not_executed");

    // A deploy narrows the arguments and the access.
    deploy_application(
        &cluster,
        &APPLICATION.replace("SPIN_BODY", "").replace("{ id: t.int() }, access: [\"driver\"]", "{}"),
    );
    urls.iter().for_each(|url| {
        assert_eq!(call(url, &mint_token(&secret, "bob", "driver"), "forDrivers", "first"), committed)
    });
}

#[test]
fn a_mutation_that_revokes_its_caller_is_answered_before_the_connection_closes() {
    let cluster = start_cluster_with_application();
    for (index, url) in cluster.urls().iter().enumerate() {
        let token = mint_old_token(&read_secret(&cluster), &format!("driver{index}"), 3600);
        let mut session = Session::open(url, Some(&token));
        session.send_mutation(1, (1, 0), "logOut", json!({}));
        assert_eq!(session.socket.read_frame("reply")["result"], "done");
        session.socket.expect_error("closed", "token_revoked");
    }
}

#[test]
fn a_deploy_overtakes_the_callers_of_an_endless_mutation() {
    const CALLER_COUNT: usize = 100;
    let cluster = start_cluster_with_application();
    let (secret, urls) = (read_secret(&cluster), cluster.urls());
    let mut sessions: Vec<_> = (0..CALLER_COUNT)
        .map(|index| {
            Session::open(&urls[index % 3], Some(&mint_token(&secret, &format!("driver{index}"), "driver")))
        })
        .collect();
    let fixed_application = create_application(&APPLICATION.replace("SPIN_BODY", ""));
    let deadline = Instant::now() + TIMEOUT;
    let timeout_count: usize = std::thread::scope(|scope| {
        // Each calls until the fix has landed, as clients with a new call to make do.
        let call_until_fixed = |session: &mut Session| {
            let mut timeout_count = 0;
            for id in 1.. {
                assert!(Instant::now() < deadline, "the deploy has not landed");
                session.send_mutation(1, (id, 0), "spin", json!({}));
                let error = session.socket.read_frame("reply")["error"].take();
                timeout_count += usize::from(error["code"] == "time_limit_exceeded");
                if error.is_null() {
                    break;
                }
            }
            timeout_count
        };
        let callers: Vec<_> =
            sessions.iter_mut().map(|session| scope.spawn(move || call_until_fixed(session))).collect();
        wait_until("a call has timed out", || count_logged_calls(&cluster) > 1);
        cluster.deploy(fixed_application.path()).unwrap();
        callers.into_iter().map(|caller| caller.join().unwrap()).sum()
    });
    assert!((1..CALLER_COUNT / 4).contains(&timeout_count), "{timeout_count} calls ran before the deploy");
}
