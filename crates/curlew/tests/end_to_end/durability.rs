//! Calls happen once, and committed state survives failovers and restarts.

use serde_json::json;

use crate::support::*;

#[test]
fn a_retry_gets_the_original_outcome_on_any_node_and_after_a_failover() {
    let (mut cluster, admin) = start_cluster(3);
    let send_both = |url: &str| {
        [("increment", json!({})), ("acceptJob", json!({ "jobId": 1 }))].map(|(name, arguments)| {
            admin.with_url(url).send_with_headers(name, arguments, &[("Idempotency-Key", name)])
        })
    };
    let mut urls = cluster.urls();
    let original = send_both(&urls[0]);
    original[1].expect_error(422, "not_open", "rejected");
    // The rejected call would succeed if it ran again.
    admin.call("createJob", json!({ "zone": 1 }));
    urls.iter().for_each(|url| assert_eq!(send_both(url), original));

    let leader_index = cluster.wait_for_leader().unwrap();
    cluster.nodes_mut()[leader_index].kill().unwrap();
    urls.remove(leader_index);
    urls.iter().for_each(|url| assert_eq!(send_both(url), original));

    let (survivor, key) = (admin.with_url(&urls[0]), [("Idempotency-Key", "increment")]);
    survivor.send_with_headers("increment", json!({ "name": "other" }), &key).expect_error(
        422,
        "idempotency_key_reused",
        "not_executed",
    );
    let other_subject = create_caller(&cluster, "ann", "driver").with_url(&urls[1]);
    assert_eq!(other_subject.send_with_headers("increment", "{}", &key).body["result"], 2);
}

#[test]
fn a_read_on_any_node_or_gateway_sees_the_last_write() {
    let (mut cluster, admin) = start_cluster(3);
    cluster.add_gateway(Vec::new()).unwrap();
    cluster.wait_until_ready().unwrap();
    let callers: Vec<Caller> = cluster
        .nodes()
        .iter()
        .chain(cluster.gateways())
        .map(|server| admin.with_url(&server.url()))
        .collect();
    for index in 0..20 {
        let written = callers[index % 4].send("increment", "{}").body;
        let after = [("Curlew-After", written["cursor"].as_str().unwrap())];
        assert_eq!(
            callers[(index + 1) % 4].send_with_headers("getCount", "{}", &after).body["result"],
            index + 1
        );
        assert_eq!(callers[(index + 2) % 4].call("getCount", "{}"), index + 1);
    }
}

#[test]
fn a_full_restart_keeps_rows_tasks_outcomes_and_history() {
    let (mut cluster, admin) = start_cluster(3);
    let send_keyed = || admin.send_with_headers("increment", "{}", &[("Idempotency-Key", "k")]);
    let original = send_keyed();
    admin.call("createJob", json!({ "zone": 1 }));
    admin.call("scheduleTick", json!({ "schedule": { "key": "pending", "delayMs": 3_600_000 } }));
    let task = admin.call("getTask", json!({ "key": "pending" }));

    cluster.nodes_mut().iter_mut().for_each(|node| node.kill().unwrap());
    cluster.start_all().unwrap();
    assert_eq!(send_keyed(), original);
    assert_eq!(admin.call("getTask", json!({ "key": "pending" })), task);
    assert_eq!(admin.call("createJob", json!({ "zone": 1 }))["id"], 2);
    let query = format!("room=zone:1&after={}", original.body["cursor"].as_str().unwrap());
    let mut events = admin.open_events(&query, &[]).unwrap();
    assert_eq!([(); 2].map(|()| events.read_data()["jobId"].take()), [1, 2]);
    cluster.run_admin_command(["verify"]).unwrap();
}

#[test]
fn a_wiped_node_rejoins_with_the_same_state() {
    let (mut cluster, admin) = start_cluster(3);
    admin.call("increment", "{}");
    cluster.wipe_node(0).unwrap();
    cluster.start_all().unwrap();
    assert_eq!(admin.call("increment", "{}"), 2);
    cluster.run_admin_command(["verify"]).unwrap();
}
