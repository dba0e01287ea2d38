//! `ctx.revoke` on a cluster.

use std::io::{BufRead, BufReader};
use std::time::Instant;

use rustix::process::Signal;

use super::refusals::Session;
use super::withdrawn_access::{SOURCE, expect_message, join_rooms, post_message};
use super::*;
use crate::backups::{create_bulk_command, take_backup};

fn send_get(url: &str, path: &str, token: &str) -> reqwest::blocking::Response {
    create_http_client().get(format!("{url}{path}")).bearer_auth(token).send().unwrap()
}

#[track_caller]
fn expect_revoked(url: &str, path: &str, token: &str) {
    let response = send_get(url, path, token);
    assert_eq!(response.status(), 401, "{url}{path}");
    assert_contains(response.text().unwrap(), "token_revoked");
}

#[test]
fn a_revoked_subjects_earlier_tokens_are_refused_everywhere_and_after_restarts() {
    let mut cluster = start_cluster_with_flags(3, &[]);
    let (_gateway, gateway_url) = start_restricted_gateway(&cluster);
    let (secret, admin) = (read_secret(&cluster), create_caller(&cluster, "root", "admin"));
    let (old_token, old_admin_token) =
        (mint_token(&secret, "ann", "dispatcher"), mint_token(&secret, "ann", "admin"));
    let urls = [cluster.urls(), vec![gateway_url]].concat();
    let open_events =
        |url: &str, token: &str| Caller::new(url).with_token(Some(token)).open_events("room=zone:1", &[]);
    let join_room = |url: &str, token: &str| {
        let mut socket = Socket::open(url, Some(token));
        socket.read_frame("welcome");
        socket.send(json!({"join": {"id": 1, "rooms": ["zone:2"]}}));
        socket
    };
    let mut listeners = Vec::new();
    for url in &urls {
        let mut socket = join_room(url, &old_token);
        socket.read_frame("joined");
        listeners.push((socket, open_events(url, &old_token).unwrap()));
    }
    let mut other_events = open_events(&urls[3], &mint_token(&secret, "bob", "dispatcher")).unwrap();
    let log = send_get(&urls[0], "/v1/log?follow", &old_admin_token).error_for_status().unwrap();

    admin.call("revokeSubject", r#"{"subject": "ann"}"#);
    let job = admin.call("createJob", r#"{"zone": 1}"#);
    for (mut socket, mut events) in listeners {
        socket.expect_error("closed", "token_revoked");
        assert_eq!(events.read_data()["jobId"], -1);
        assert_eq!(events.read_event("closed").data["code"], "token_revoked");
    }
    assert_eq!(
        [other_events.read_data(), other_events.read_data()],
        [json!({"jobId": -1}), json!({"jobId": job["id"]})]
    );
    let last_line = BufReader::new(log).lines().map(Result::unwrap).last().unwrap();
    assert_contains(last_line, "token_revoked");

    let check_tokens = |cluster: &LocalCluster| {
        for url in &urls {
            let caller = Caller::new(url).with_token(Some(&old_token));
            for name in ["getCount", "increment"] {
                caller
                    .send_with_headers(
                        name,
                        "{}",
                        &[("Idempotency-Key", "key"), ("Curlew-Only-Attempt", "true")],
                    )
                    .expect_error(401, "token_revoked", "not_executed");
            }
            open_events(url, &old_token).unwrap_err().expect_error(401, "token_revoked", "not_executed");
            Socket::open(url, Some(&old_token)).expect_error("closed", "token_revoked");
            expect_revoked(url, "/metrics", &old_token);
            let new_token = mint_token(&secret, "ann", "dispatcher");
            let mut socket = join_room(url, &new_token);
            socket.read_frame("joined");
            let mut roomless_socket = Socket::open(url, Some(&new_token));
            roomless_socket.read_frame("welcome");
            for mut socket in [socket, roomless_socket] {
                socket.send(json!({"authenticate": {"token": old_token}}));
                socket.expect_error("closed", "token_revoked");
            }
            assert_eq!(send_get(url, "/metrics", &new_token).status(), 200);
        }
        for path in ["/metrics", "/v1/log", "/console/session"] {
            expect_revoked(&urls[0], path, &old_admin_token);
        }
        let mut command = cluster.create_command();
        assert_contains(
            run_failing(command.args(["verify", "--url", &urls[0], "--token", &old_admin_token])),
            "revoked",
        );
    };
    check_tokens(&cluster);
    cluster.wipe_node(2).unwrap();
    cluster.start_all().unwrap();
    cluster.nodes_mut().iter_mut().for_each(|node| node.kill().unwrap());
    cluster.start_all().unwrap();
    check_tokens(&cluster);
    cluster.run_admin_command(["verify"]).unwrap();
}

const REVOKING_SOURCE: &str = r#"
export const countBans = query({ access: "public", handler: (ctx) => ctx.db.count(bans) });
export const revokeSubject = mutation({
  args: { subject: t.string() },
  handler(ctx, { subject }) {
    emitAll(ctx, { addresses: ["desk", "lobby"], text: "revoked" });
    ctx.revoke(subject);
  },
});
"#;

/// Returns whether `socket` gets the event of `revokeSubject` before it closes with `token_revoked`.
fn read_last_event(socket: &mut Socket) -> bool {
    let mut has_event = false;
    loop {
        let frame = socket.read_any_frame();
        has_event |= frame["events"]["items"][0][3] == "revoked";
        if let Some(closed) = frame.get("closed") {
            assert_eq!(closed["error"]["code"], "token_revoked");
            return has_event;
        }
    }
}

/// Revokes at least 20 listeners at `url` in turn, each just after a write to the row that its room's rule reads. Returns
/// how many were closed within 1 s without the event of the revoking record. It returns 0 only once a listener got it.
fn count_missed_events(cluster: &LocalCluster, url: &str, has_watch: bool) -> usize {
    let (secret, admin) = (read_secret(cluster), create_caller(cluster, "root", "admin"));
    let mut session = Session::open(&cluster.urls()[0], Some(&mint_token(&secret, "root", "admin")));
    let (mut delivered_count, mut missed_count) = (0, 0);
    // Returns whether any round so far was conclusive.
    let mut run_round = |round: u64| {
        let subject = format!("user{round}");
        let seat = |id: u64| json!({"id": id, "subject": subject, "isActive": true});
        admin.call("putSeat", seat(2 * round + 1));
        let mut socket = join_rooms(url, Some(&mint_token(&secret, &subject, "driver")), &["desk"]);
        post_message(&admin, &["desk"], "before");
        expect_message(&mut socket, "desk", "before");
        if has_watch {
            socket.send(json!({"watch": {"id": 2, "name": "countBans", "args": {}}}));
            socket.read_any_frame();
        }
        let sent_at = Instant::now();
        session.send_mutation(round, (1, 0), "putSeat", seat(2 * round));
        session.send_mutation(round, (2, 1), "revokeSubject", json!({"subject": subject}));
        (0..2).for_each(|_| assert_eq!(session.socket.read_frame("reply")["error"], Value::Null));
        let has_event = read_last_event(&mut socket);
        delivered_count += usize::from(has_event);
        // A gateway waits for only 1 s, which an overloaded machine can exceed.
        missed_count += usize::from(!has_event && sent_at.elapsed() < Duration::from_secs(1));
        delivered_count + missed_count > 0
    };
    let mut rounds = 0..;
    for round in rounds.by_ref().take(19) {
        run_round(round);
    }
    wait_until("a listener gets its last event", || run_round(rounds.next().unwrap()));
    missed_count
}

fn start_revoking_application() -> LocalCluster {
    let cluster = start_empty_cluster(1);
    cluster.deploy(create_application(&format!("{SOURCE}{REVOKING_SOURCE}")).path()).unwrap();
    cluster
}

#[test]
fn a_revoked_listener_gets_its_last_event_after_a_write_that_its_rule_reads() {
    for has_watch in [false, true] {
        let cluster = start_revoking_application();
        assert_eq!(count_missed_events(&cluster, &cluster.urls()[0], has_watch), 0, "has_watch: {has_watch}");
    }
}

#[test]
fn a_revoked_listener_of_a_gateway_credential_gets_its_last_event_after_a_write_that_its_rule_reads() {
    for has_watch in [false, true] {
        let cluster = start_revoking_application();
        let (_gateway, url) = start_restricted_gateway(&cluster);
        assert_eq!(count_missed_events(&cluster, &url, has_watch), 0, "has_watch: {has_watch}");
    }
}

#[test]
#[should_panic(expected = "known issue: a revoked token gets no new permit for its last events")]
fn a_revoked_listener_of_a_gateway_credential_gets_its_last_event_after_a_node_restart() {
    let mut cluster = start_revoking_application();
    let (gateway, url) = start_restricted_gateway(&cluster);
    let (secret, admin) = (read_secret(&cluster), create_caller(&cluster, "root", "admin"));
    let mut socket = join_rooms(&url, Some(&mint_token(&secret, "ann", "driver")), &["lobby"]);
    post_message(&admin, &["lobby"], "before");
    expect_message(&mut socket, "lobby", "before");
    // The revocation commits before the gateway has its new link.
    gateway.send_signal(Signal::STOP);
    cluster.nodes_mut()[0].kill().unwrap();
    cluster.start_all().unwrap();
    cluster.wait_until_ready().unwrap();
    create_caller(&cluster, "root", "admin").call("revokeSubject", json!({"subject": "ann"}));
    gateway.send_signal(Signal::CONT);
    assert!(
        read_last_event(&mut socket),
        "known issue: a revoked token gets no new permit for its last events"
    );
}

#[test]
fn a_revocation_reaches_a_node_through_a_checkpoint() {
    let mut cluster = start_cluster_with_flags(3, &["--log-retention=1KiB"]);
    let (secret, admin) = (read_secret(&cluster), create_caller(&cluster, "root", "admin"));
    let (old_token, admin_token) =
        (mint_token(&secret, "ann", "metrics"), mint_token(&secret, "root", "admin"));
    let urls = cluster.urls();
    admin.call("revokeSubject", r#"{"subject": "ann"}"#);
    let statuses = cluster.get_statuses().unwrap();
    let revocation_seq = statuses.iter().flatten().map(|status| status.applied_seq.0).max().unwrap();
    wait_until("no node retains the revoking record", || {
        (0..20).for_each(|_| drop(admin.call("createJob", r#"{"zone": 1}"#)));
        urls.iter().all(|url| {
            let text = send_get(url, "/v1/log", &admin_token).text().unwrap();
            let oldest_record: Value = text.lines().next().map_or(Value::Null, |line| line.parse().unwrap());
            oldest_record["seq"].as_u64() > Some(revocation_seq)
        })
    });

    cluster.wipe_node(2).unwrap();
    cluster.start_all().unwrap();
    cluster.wait_until_ready().unwrap();
    let metrics = send_get(&urls[2], "/metrics", &admin_token).text().unwrap();
    let install_count =
        metrics.lines().find_map(|line| line.strip_prefix("curlew_checkpoint_installs_total "));
    assert_ne!(install_count.unwrap(), "0");
    // A node checks a scrape against its own state, even while its gateway uses another node.
    expect_revoked(&urls[2], "/metrics", &old_token);
    Socket::open(&urls[2], Some(&old_token)).expect_error("closed", "token_revoked");
    Socket::open(&urls[2], Some(&mint_token(&secret, "ann", "metrics"))).read_frame("welcome");
    cluster.run_admin_command(["verify"]).unwrap();
}

#[test]
fn a_used_token_is_revoked_even_if_the_issuers_clock_is_ahead() {
    let cluster = start_cluster_with_flags(1, &[]);
    let key = TokenKey::new(&read_secret(&cluster));
    let create_caller_ahead = |subject: &str, lead_ms: u64| {
        let token =
            key.mint(subject, &["admin".into()], read_unix_time_ms() + lead_ms, Duration::from_secs(3600));
        Caller::new(&cluster.urls()[0]).with_token(Some(&token.unwrap()))
    };
    let admin = create_caller(&cluster, "root", "admin");
    let (start_ms, other_caller) = (read_unix_time_ms(), create_caller_ahead("bob", 2_000));
    other_caller.call("getCount", "{}");
    assert!(read_unix_time_ms() >= start_ms + 2_000, "the token was used before its issue time");
    admin.call("revokeSubject", r#"{"subject": "bob"}"#);
    other_caller.send("getCount", "{}").expect_error(401, "token_revoked", "not_executed");

    let caller = create_caller_ahead("ann", 2_000);
    caller.call("revokeSubject", r#"{"subject": "ann"}"#);
    caller.send("getCount", "{}").expect_error(401, "token_revoked", "not_executed");
    // Another caller's revocation must not make the token valid again.
    admin.call("revokeSubject", r#"{"subject": "ann"}"#);
    caller.send("getCount", "{}").expect_error(401, "token_revoked", "not_executed");

    // A clock that is an hour ahead neither grants access nor locks the subject out for that hour.
    let token =
        key.mint("bob", &["admin".into()], read_unix_time_ms() + 3_600_000, Duration::from_secs(3600));
    let request = create_http_client().post(format!("{}/v1/call/revokeSubject", cluster.urls()[0]));
    let response = request.bearer_auth(token.unwrap()).body(r#"{"subject": "bob"}"#).send().unwrap();
    assert_eq!(response.status(), 503);
    create_caller_ahead("bob", 1_000).call("getCount", "{}");
}

#[test]
fn no_reply_overtakes_the_check_of_a_hello() {
    let cluster = start_cluster_with_flags(1, &[]);
    let token = mint_token(&read_secret(&cluster), "ann", "dispatcher");
    let mut socket = Socket::connect_from(&cluster.urls()[0], None).unwrap();
    let hello = json!({"hello": {"version": curlew_protocol::frame::PROTOCOL_VERSION, "token": token}});
    // Both frames leave in one write. The gateway refuses the query's name without asking a node.
    socket.0.write(hello.to_string().into()).unwrap();
    socket.send(json!({"query": {"id": 1, "name": "x".repeat(200)}}));
    socket.read_frame("welcome");
    socket.expect_error("reply", "request_too_large");
}

/// Returns the status of a call with `token` of the admin `ann`, and checks that another revocation covers the token.
fn get_status_before_next_revocation(cluster: &LocalCluster, token: &str) -> u16 {
    let caller = Caller::new(&cluster.urls()[0]).with_token(Some(token));
    let status = caller.send("getContext", "{}").status;
    assert!([200, 401].contains(&status), "{status}");
    create_caller(cluster, "root", "admin").call("revokeSubject", r#"{"subject": "ann"}"#);
    caller.send("getContext", "{}").expect_error(401, "token_revoked", "not_executed");
    status
}

#[test]
#[should_panic(expected = "known issue: a restore undoes a revocation")]
fn a_revocation_outlasts_the_restore_of_an_earlier_backup() {
    let source = start_cluster_with_flags(1, &[]);
    let (directory, _) = take_backup(&source);
    let token = mint_token(&read_secret(&source), "ann", "admin");
    Caller::new(&source.urls()[0]).with_token(Some(&token)).call("revokeSubject", r#"{"subject": "ann"}"#);

    let mut cluster =
        LocalCluster::prepare(ClusterConfig { timeout: TIMEOUT, ..ClusterConfig::new(BINARY, 1) }).unwrap();
    std::fs::copy(source.secret_file(), cluster.secret_file()).unwrap();
    drop(source);
    cluster.nodes_mut()[0].start().unwrap();
    run_successful(&mut create_bulk_command(&cluster, "restore", directory.path()));
    let status = get_status_before_next_revocation(&cluster, &token);
    assert_eq!(status, 401, "known issue: a restore undoes a revocation");
}

#[test]
#[should_panic(expected = "known issue: a revocation misses an unused token from a fast clock")]
fn a_revocation_covers_an_unused_token_from_a_fast_clock() {
    let cluster = start_cluster_with_flags(1, &[]);
    let (key, admin) = (TokenKey::new(&read_secret(&cluster)), create_caller(&cluster, "root", "admin"));
    let mut token = String::new();
    wait_until("a revocation has committed within the clock's lead", || {
        let issue_time_ms = read_unix_time_ms() + 2_000;
        token = key.mint("ann", &["admin".into()], issue_time_ms, Duration::from_secs(3600)).unwrap();
        admin.call("revokeSubject", r#"{"subject": "ann"}"#);
        read_unix_time_ms() + 500 < issue_time_ms
    });
    let status = get_status_before_next_revocation(&cluster, &token);
    assert_eq!(status, 401, "known issue: a revocation misses an unused token from a fast clock");
}

#[test]
fn a_revoked_token_never_reads_the_stored_result_of_a_later_call() {
    let cluster = start_cluster_with_flags(1, &[]);
    let (admin, old_caller) =
        (create_caller(&cluster, "root", "admin"), create_caller(&cluster, "ann", "admin"));
    let send_keyed_call =
        |caller: &Caller| caller.send_with_headers("increment", "{}", &[("Idempotency-Key", "key")]);
    old_caller.call("getCount", "{}");
    admin.call("revokeSubject", r#"{"subject": "ann"}"#);
    wait_until("a later token has committed the call", || {
        send_keyed_call(&create_caller(&cluster, "ann", "admin")).status == 200
    });
    assert_eq!(send_keyed_call(&old_caller).body["error"]["code"], "token_revoked");
    admin.call("revokeSubject", r#"{"subject": "ann"}"#);
    let response = send_keyed_call(&old_caller);
    assert_eq!(
        response.status, 401,
        "a second revocation reveals a stored result to a revoked token: {response:?}"
    );
}
