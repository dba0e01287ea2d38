//! What clients, gateways and the operator get after forced recoveries.

use std::io::{BufRead, BufReader};
use std::time::Duration;

use curlew_launcher::LocalCluster;
use curlew_protocol::link::{NodeStatus, Role};
use serde_json::Value;

use crate::commands::create_admin_command;
use crate::support::*;

/// Starts node `index` of two, once the other is down, and waits until it answers.
fn start_alone(cluster: &mut LocalCluster, index: usize) {
    cluster.nodes_mut()[1 - index].kill().unwrap();
    cluster.nodes_mut()[index].start().unwrap();
    cluster.wait_for_statuses("the node to answer", |statuses| statuses[index].clone()).unwrap();
}

/// Returns the first line of a resume from `cursor` at `url` that is a gap notice or a refusal of its epoch.
fn read_resume_verdict(cluster: &LocalCluster, url: &str, cursor: &str) -> String {
    let request = create_http_client().get(format!("{url}/v1/events?room=zone:1"));
    let request = request.bearer_auth(cluster.mint_admin_token().unwrap()).header("Last-Event-ID", cursor);
    let mut lines = BufReader::new(request.send().unwrap()).lines().map(Result::unwrap);
    lines.find(|line| line == "event: gap" || line.contains("unknown_epoch")).unwrap()
}

#[test]
fn a_cursor_of_an_abandoned_recovery_gets_a_gap_notice() {
    let (mut cluster, admin) = start_cluster(2);
    cluster.add_gateway(Vec::new()).unwrap();
    cluster.start_all().unwrap();
    let gateway_url = cluster.gateways()[0].url();
    cluster.nodes_mut().iter_mut().for_each(|node| node.kill().unwrap());
    // Each node recovers alone, and the second never hears of the first's epoch. The gateway follows both.
    let [abandoned_cursor, later_cursor] = [(0, "--lost=n2"), (1, "--lost=n1")].map(|(index, flag)| {
        start_alone(&mut cluster, index);
        cluster.run_admin_command(["recover", "--accept-data-loss", flag]).unwrap();
        cluster
            .wait_for_statuses("the node and the gateway to serve one epoch", |statuses| {
                let (node, gateway) = (statuses[index].as_ref()?, statuses[2].as_ref()?);
                (node.ready && gateway.ready && node.epoch == gateway.epoch).then_some(())
            })
            .unwrap();
        let response = admin.with_url(&cluster.nodes()[index].url()).send("increment", "{}");
        response.body["cursor"].as_str().unwrap().to_owned()
    });
    for url in [cluster.nodes()[1].url(), gateway_url] {
        assert_eq!(read_resume_verdict(&cluster, &url, &abandoned_cursor), "event: gap");
        let response = admin.with_url(&url).send_with_headers("getCount", "{}", &[("Curlew-After", &abandoned_cursor)]);
        assert_eq!(response.status, 200, "{}", response.body);
    }

    // The first node is a lost member of the later recovery.
    start_alone(&mut cluster, 0);
    cluster.wait_for_leader().unwrap();
    assert_contains(read_resume_verdict(&cluster, &cluster.nodes()[0].url(), &later_cursor), "unknown_epoch");
}

#[test]
fn a_recovery_names_the_serial_keys_of_the_unconfirmed_records_that_it_commits() {
    // The leader takes calls for as long as its election timeout after it has lost its follower.
    let mut cluster = start_cluster_with_flags(2, &["--election-timeout-ms=2000"]);
    cluster.run_admin_command(["leader", "transfer", "n1"]).unwrap();
    let (url, token) = (cluster.nodes()[0].url(), cluster.mint_admin_token().unwrap());
    let create_job = |timeout| {
        let request = create_http_client().post(format!("{url}/v1/call/createJob")).bearer_auth(&token);
        request.body(r#"{"zone": 1}"#).timeout(timeout).send().map(|response| response.status())
    };
    assert_eq!(create_job(TIMEOUT).unwrap(), 200);
    cluster.nodes_mut()[1].pause().unwrap();
    assert!(create_job(Duration::from_secs(1)).is_err());
    cluster.nodes_mut()[1].kill().unwrap();

    let output = create_admin_command(&cluster, &["recover", "--accept-data-loss", "--lost=n2"]).output().unwrap();
    assert!(output.status.success(), "{output:?}");
    assert_contains(String::from_utf8(output.stderr).unwrap(), r#"these serial keys of "jobs": 2."#);
}

fn parse_records(lines: &str) -> Vec<Value> {
    lines.lines().map(|line| line.parse().unwrap()).collect()
}

#[test]
fn readmission_counts_the_missing_records_of_a_compacted_log_that_replaced_the_recovered_tail() {
    let mut cluster = start_cluster_with_flags(3, &["--election-timeout-ms=2000", "--log-retention=1KiB"]);
    cluster.run_admin_command(["leader", "transfer", "n1"]).unwrap();
    let (admin, token, urls) =
        (create_caller(&cluster, "root", "admin"), cluster.mint_admin_token().unwrap(), cluster.urls());
    let shared_seq = admin.send("increment", "{}").body["seq"].as_u64().unwrap();
    cluster.nodes_mut()[1..].iter_mut().for_each(|node| node.pause().unwrap());
    let request = create_http_client().post(format!("{}/v1/call/increment", urls[0])).bearer_auth(&token);
    assert!(request.body("{}").timeout(Duration::from_secs(1)).send().is_err());
    cluster.nodes_mut()[1..].iter_mut().for_each(|node| node.kill().unwrap());
    cluster.run_admin_command(["recover", "--accept-data-loss", "--lost=n2,n3"]).unwrap();
    cluster.wait_for_leader().unwrap();

    cluster.nodes_mut()[0].pause().unwrap();
    cluster.nodes_mut()[1..].iter_mut().for_each(|node| node.start().unwrap());
    let get = |path: &str| create_http_client().get(format!("{}{path}", urls[1])).bearer_auth(&token).send();
    wait_until("n2 serves", || get("/readyz").is_ok_and(|response| response.status() == 200));
    wait_until("n2 has compacted the first record of the lost members", || {
        (0..20).for_each(|_| drop(admin.with_url(&urls[1]).call("createJob", r#"{"zone": 1}"#)));
        let records = parse_records(&get("/v1/log").unwrap().text().unwrap());
        records.first().is_some_and(|oldest| oldest["seq"].as_u64() > Some(shared_seq + 10))
    });
    cluster.nodes_mut()[0].resume().unwrap();
    let is_sealed = |status: &NodeStatus| status.role == Role::Sealed;
    cluster.wait_for_statuses("n2 to be sealed", |statuses| statuses[1].clone().filter(is_sealed)).unwrap();

    let report = cluster.run_admin_command(["member", "readmit", "n2"]).unwrap();
    let kept_path = cluster.data_directory(1).join(report.rsplit_once("DIR/").unwrap().1.trim());
    let kept_log = run_successful(cluster.create_command().args(["log", "--data-dir"]).arg(kept_path));
    let last_seq = parse_records(&kept_log).last().unwrap()["seq"].as_u64().unwrap();
    assert_contains(report, &format!("lacks {} of its records", last_seq - shared_seq));
}
