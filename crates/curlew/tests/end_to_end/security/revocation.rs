//! `ctx.revoke` on a cluster.

use super::*;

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

    let check_tokens = |cluster: &LocalCluster| {
        for url in &urls {
            let caller = Caller::new(url).with_token(Some(&old_token));
            for name in ["getCount", "increment"] {
                caller.send_with_headers(name, "{}", &[("Idempotency-Key", "key")]).expect_error(
                    401,
                    "token_revoked",
                    "not_executed",
                );
            }
            open_events(url, &old_token).unwrap_err().expect_error(401, "token_revoked", "not_executed");
            join_room(url, &old_token).expect_error("reply", "token_revoked");
            let new_token = mint_token(&secret, "ann", "dispatcher");
            let mut socket = join_room(url, &new_token);
            socket.read_frame("joined");
            socket.send(json!({"authenticate": {"token": old_token}}));
            socket.expect_error("closed", "token_revoked");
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
